//! A router's part in the ledger: passing it on, vetting workers by it, and operators' changes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quillpath_control::Receipt;
use quillpath_core::Time;
use quillpath_core::ledger::{Ledger, TokenizerId, Verdict};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{Confirmations, FromRouter};
use tokio::time::{sleep, timeout};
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
        let confirmed = async {
            while !self.members.lock().confirmations(edition).pending.is_empty() {
                sleep(CHORE_INTERVAL).await;
            }
        };
        let (_, saved) = tokio::join!(
            timeout(CONFIRMATION_TIME, confirmed),
            timeout(CONFIRMATION_TIME, self.ledger.saved())
        );
        Confirmations { is_saved: saved == Ok(true), ..self.members.lock().confirmations(edition) }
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
