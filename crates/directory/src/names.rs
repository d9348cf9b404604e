//! A router's part in the ledger: passing it on, vetting workers by it, and operators' changes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quillpath_control::Receipt;
use quillpath_core::Time;
use quillpath_core::ledger::{Ledger, TokenizerId, Verdict};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{Confirmations, FromRouter};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{info, warn};

use super::joining::RETRY_INTERVAL;
use super::members::Members;
use super::{CHORE_INTERVAL, Directory, Watcher};
use quillpath_node::clock;
use quillpath_node::ledger::{SharedLedger, unix_time};

/// How long an operator's command waits for the nodes to confirm it.
pub(super) const CONFIRMATION_TIME: Duration = Duration::from_secs(5);

/// The tokeniser that this router has for each model.
pub type Tokenizers = Box<dyn Fn(&str) -> TokenizerId + Send + Sync>;

impl Directory {
    pub fn ledger(&self) -> &SharedLedger {
        &self.ledger
    }

    /// Call it before [`start`](Self::start).
    pub fn set_tokenizers(&self, tokenizers: Tokenizers) {
        self.tokenizers.get_or_init(|| tokenizers);
    }

    /// Whether this router would turn text into other tokens than the model is defined with.
    pub fn has_odd_tokenizer(&self, model: &str) -> bool {
        let both = self.ledger.get().tokenizer(model).zip(self.tokenizers.get());
        both.is_some_and(|(defined, ours)| defined != ours(model))
    }

    /// A stand-in's new definition takes this router's tokeniser.
    fn set_meaning(&self, spec: &ModelSpec, set: fn(&mut Ledger, &ModelSpec, Duration)) {
        self.ledger.change(|ledger| {
            set(ledger, spec, unix_time());
            if let Some(ours) = self.tokenizers.get() {
                ledger.note_tokenizer(spec, ours(&spec.name), unix_time());
            }
        });
    }

    /// What is wrong with each misconfigured worker or store, by its name.
    pub fn problems(&self) -> BTreeMap<Arc<str>, String> {
        let mut problems = self.members.lock().vetting.problems().clone();
        problems.extend(self.hearing.problems());
        problems
    }

    pub fn stores_holding_up_purges(&self) -> std::collections::BTreeSet<Arc<str>> {
        self.members.lock().holding_up_purges(quillpath_node::clock::now())
    }

    pub fn stores_lacking_disks(&self) -> std::collections::BTreeSet<Arc<str>> {
        let members = self.members.lock();
        members.iter().filter(|it| it.1.lacks_disk).map(|it| it.1.member.name.clone()).collect()
    }

    /// The stores that some worker cannot dial.
    pub fn unreached_stores(&self) -> std::collections::BTreeSet<Arc<str>> {
        self.members.lock().iter().flat_map(|(_, node)| node.unreached.clone()).collect()
    }

    /// Makes the name of `worker`'s model stand for what it offers, if there is such a worker.
    pub async fn redefine(&self, worker: &str) -> Option<(ModelSpec, Receipt)> {
        let spec = self.members.lock().vetting.offer_of(worker)?.clone();
        // It overrules the orders that it has heard of, whatever their clocks said.
        self.routers_that_do_not_trade().await;
        info!("`{}` now stands for {}", spec.name, spec.definition());
        self.set_meaning(&spec, Ledger::define);
        let (mut receipt, routers) = tokio::join!(self.receipt(), self.routers_that_do_not_trade());
        receipt.pending.extend(routers);
        Some((spec, receipt))
    }

    /// For all that the ledger has now, from this router's own nodes.
    async fn receipt(&self) -> Receipt {
        let Confirmations { confirmed, pending, is_saved, .. } = self.confirmations().await;
        Receipt { confirmed: confirmed.len(), pending, durable: is_saved }
    }

    /// Waits for the nodes to act on all that the ledger has now.
    pub(super) async fn confirmations(&self) -> Confirmations {
        let edition = {
            let (members, now) = (&mut *self.members.lock(), clock::now());
            self.spread(members, now);
            members.ask_for_notes(now)
        };
        settle(self.ledger.saved(), || self.members.lock().confirmations(edition)).await
    }

    /// A change after a quiet spell does not wait for the next chores.
    pub(super) async fn spread_promptly(self: Arc<Self>) {
        let mut changes = self.ledger.subscribe();
        while changes.changed().await.is_ok() {
            self.spread(&mut self.members.lock(), clock::now());
            sleep(CHORE_INTERVAL).await;
        }
    }

    /// Sends the nodes whatever is new in the ledger.
    pub(super) fn spread(&self, members: &mut Members, now: Time) {
        if members.tell_ledger(self.ledger.fingerprinted(), now) {
            members.vetting.review_by(now);
        }
    }

    pub(super) fn vet(&self, members: &mut Members, watcher: &dyn Watcher, now: Time) {
        for verdict in members.vetting.review(&self.ledger.get(), now) {
            match verdict {
                Verdict::Propose(spec) => self.set_meaning(&spec, Ledger::propose),
                // It gets no new request, but only workers like it can finish the earlier ones.
                Verdict::TurnAway(slot, _) if watcher.is_needed(slot) => {
                    members.vetting.review_by(now + RETRY_INTERVAL);
                }
                Verdict::TurnAway(slot, reason) => {
                    members.note_leaving(slot);
                    if let Some(node) = members.get(slot) {
                        let _ = node.sender.send(&FromRouter::TurnedAway(reason));
                    }
                }
                Verdict::Report { name, slot, problem } => {
                    warn!("{name} is misconfigured: {problem}");
                    if let Some(node) = slot.and_then(|slot| members.get(slot)) {
                        let _ = node.sender.send(&FromRouter::Warning(problem));
                    }
                }
            }
        }
    }
}

/// A node that has just joined is pending for a moment, so the look that ends the wait is the result.
async fn settle(
    saved: impl Future<Output = bool>,
    look: impl Fn() -> Confirmations,
) -> Confirmations {
    let deadline = Instant::now() + CONFIRMATION_TIME;
    let is_saved = timeout_at(deadline, saved).await == Ok(true);
    loop {
        let seen = look();
        if seen.pending.is_empty() || Instant::now() >= deadline {
            return Confirmations { is_saved, ..seen };
        }
        sleep(CHORE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The ledger is saved after a second, and a node is pending in these milliseconds.
    async fn settle_beside(pending: Range<u128>) -> (Confirmations, Duration) {
        let start = Instant::now();
        let saved = async {
            sleep(Duration::from_secs(1)).await;
            true
        };
        let look = || {
            let name = pending.contains(&start.elapsed().as_millis()).then(|| "late".into());
            Confirmations { pending: Vec::from_iter(name), ..Default::default() }
        };
        (settle(saved, look).await, start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_joins_just_as_the_ledger_is_saved_is_awaited() {
        let (seen, _) = settle_beside(990..1010).await;
        assert!(seen.is_saved && seen.pending.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_never_confirms_is_named_in_time() {
        let (seen, took) = settle_beside(0..u128::MAX).await;
        assert_eq!(seen.pending, ["late".into()]);
        assert!(took <= CONFIRMATION_TIME + CHORE_INTERVAL);
    }
}
