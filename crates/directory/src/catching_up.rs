//! Hearing other nodes' ledgers, and holding this router back until it has caught up.
//!
//! Until then it takes ledgers, but uses no node, gives none its own and saves nothing. So no node
//! can later pass a stale copy off as that of a listed disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use quillpath_control::{Awaited, Belief, CatchingUp, believable_news};
use quillpath_core::Time;
use quillpath_core::ledger::{Ledger, Outline, Witness};
use quillpath_core::stamp::DiskRole;
use quillpath_core::wire::{FromRouter, Role};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use super::joining::RETRY_INTERVAL;
use super::members::Node;
use super::{CHORE_INTERVAL, Directory};
use quillpath_node::clock;
use quillpath_node::link::Network;

/// How long a node or a command waits for the router to catch up, before it is told why not.
const HOLD: Duration = Duration::from_secs(3);
/// A store that is turned away dials twice a second. After so long it has stopped.
const LAPSE: Duration = Duration::from_secs(10);
const UNSEALED: &str = "its ledger has purges, removals or shares that no router has sealed with \
    this secret. To have them hold, start it once with the whole cluster secret. To drop them, move \
    its ledger.json away";

#[derive(Default)]
pub(super) struct Hearing {
    catching_up: Mutex<Option<CatchingUp>>,
    is_done: CancellationToken,
    /// Why other cells keep their ledgers from this router, and whether they do.
    refusal: Mutex<Option<String>>,
    is_refused: AtomicBool,
    /// When each store with an unsealed command last dialled.
    turned_away: Mutex<BTreeMap<Arc<str>, Time>>,
}

impl Hearing {
    fn stores(&self) -> MutexGuard<'_, BTreeMap<Arc<str>, Time>> {
        let mut stores = self.turned_away.lock();
        stores.retain(|_, seen_at| clock::now() - *seen_at < LAPSE);
        stores
    }

    /// Why each store is being turned away.
    pub fn problems(&self) -> BTreeMap<Arc<str>, String> {
        self.stores().keys().map(|name| (name.clone(), UNSEALED.into())).collect()
    }

    pub fn set_refusal(&self, reason: Option<String>) {
        let mut refusal = self.refusal.lock();
        if let (None, Some(reason)) = (&*refusal, &reason) {
            warn!("this router serves nobody, since other cells turn it away: {reason}");
        }
        self.is_refused.store(reason.is_some(), Relaxed);
        *refusal = reason;
    }

    pub fn drop_store(&self, name: &str) -> bool {
        self.stores().remove(name).is_some()
    }
}

impl Directory {
    /// Whether this router knows every command that was confirmed before it started.
    pub fn has_caught_up(&self) -> bool {
        self.hearing.is_done.is_cancelled()
    }

    /// Whether it may lack a command of its own cluster, or of the other cells.
    pub fn is_behind(&self) -> bool {
        !self.has_caught_up() || self.hearing.is_refused.load(Relaxed)
    }

    pub async fn caught_up(&self) {
        self.hearing.is_done.cancelled().await;
    }

    /// Why it serves nobody, in a sentence.
    pub fn why_behind(&self) -> Option<String> {
        let refusal = || self.hearing.refusal.lock().clone();
        let reason = self.awaited().map(|it| it.to_string()).or_else(refusal)?;
        Some(format!("The router serves nobody yet: {reason}"))
    }

    /// Waits a little for the router to catch up, and otherwise says why it has not.
    pub async fn ensure_caught_up(&self) -> Result<(), String> {
        _ = timeout(HOLD, self.caught_up()).await;
        self.why_behind().map_or(Ok(()), Err)
    }

    fn awaited(&self) -> Option<Awaited> {
        let (state, seat) = (self.hearing.catching_up.lock(), self.seat()?);
        state.as_ref()?.awaited(&seat, &self.ledger.get())
    }

    /// Call it before any link is accepted.
    pub(super) fn begin_catching_up(self: &Arc<Self>, network: &Network) {
        let mut state = self.seat().map(|seat| CatchingUp::new(&seat, &self.ledger.get()));
        if let Some(state) = state.as_mut().filter(|_| self.ledger.was_copied()) {
            info!("this router's folder is a copy, which may lack commands");
            state.doubt_folder();
        }
        *self.hearing.catching_up.lock() = state;
        self.review_standing();
        let (directory, network) = (self.clone(), network.clone());
        tokio::spawn(self.hearing.is_done.clone().run_until_cancelled_owned(async move {
            tokio::join!(directory.keep_reviewing_standing(), directory.keep_asking(&network));
        }));
    }

    async fn keep_reviewing_standing(&self) {
        let (began, mut told) = (clock::now(), None);
        loop {
            sleep(CHORE_INTERVAL).await;
            self.review_standing();
            let reason = self.why_behind();
            if clock::now() - began >= HOLD && reason != told {
                told = reason.inspect(|it| warn!("{it}"));
            }
        }
    }

    /// Those that have lately been heard of, and those of this cell that the ledger lists.
    pub(super) fn likely_routers(&self) -> Vec<Arc<str>> {
        let (ledger, seat) = (self.ledger.get(), self.seat());
        let listed = ledger.members.disks.listed();
        let ours = listed.filter(|it| seat.as_ref().is_some_and(|seat| seat.here.has(it)));
        let routers = ours.filter_map(|it| Some(it.post()?.address.clone()));
        BTreeSet::from_iter(routers.chain(self.routers())).into_iter().collect()
    }

    async fn keep_asking(&self, network: &Network) {
        loop {
            join_all(self.likely_routers().iter().map(|it| self.trade_ledgers(network, it))).await;
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn review_standing(&self) {
        if !self.has_caught_up() && self.awaited().is_none() {
            *self.hearing.catching_up.lock() = None;
            self.enrol_self();
            self.ledger.keep_saved();
            self.hearing.is_done.cancel();
            info!("this router has its cluster's ledger");
        }
    }

    /// Call it once the ledgers of these have been merged.
    pub(super) fn note_heard(&self, witnesses: impl IntoIterator<Item = Witness>) {
        if let Some(state) = &mut *self.hearing.catching_up.lock() {
            witnesses.into_iter().for_each(|it| state.heard(it));
        }
        self.review_standing();
    }

    pub(super) fn witness(&self) -> Option<Witness> {
        let is_staying = !self.members.lock().is_signing_off;
        match &*self.hearing.catching_up.lock() {
            Some(state) => Some(state.witness()),
            None => Some(self.seat()?.witness(&self.ledger.get(), is_staying)),
        }
    }

    /// Takes what may be believed of a node's hello, and then waits until the node may be used. An
    /// error is the reason to turn it away.
    pub(super) async fn hear_hello(
        &self,
        node: &Node,
        has_whole_secret: bool,
        (theirs, outline): (&Ledger, &Outline),
        network: &Network,
    ) -> Result<(), String> {
        let is_signed = |seal: &_| network.has_signed(seal);
        let weigh =
            || Belief::in_store(&self.ledger.get(), (theirs, outline), has_whole_secret, is_signed);
        let name = &node.member.name;
        let mut belief = weigh();
        if !self.has_caught_up() {
            self.believe(node, theirs, &belief);
            let outcome = self.ensure_caught_up().await;
            belief = weigh();
            if belief != Belief::Unsealed {
                outcome?;
            }
        }
        self.believe(node, theirs, &belief);
        match belief {
            Belief::Unsealed => {
                if self.hearing.stores().insert(name.clone(), clock::now()).is_none() {
                    warn!("{name} is turned away: {UNSEALED}");
                }
                return Err(UNSEALED.into());
            }
            Belief::Harmless { has_more: true, .. } => {
                _ = node.sender.send(&FromRouter::Disbelieved)
            }
            _ => {}
        }
        if node.role == Role::Store {
            self.hearing.drop_store(name);
        }
        Ok(())
    }

    fn believe(&self, node: &Node, theirs: &Ledger, belief: &Belief) {
        if let Belief::Proved(news) | Belief::Harmless { news, .. } = belief {
            self.ledger.merge(news);
            self.note_heard(node.disk.iter().map(|it| theirs.witness(DiskRole::Store, it)));
        }
    }

    /// Takes what may be believed of what a linked node has heard from other routers.
    pub(super) fn hear_news(&self, news: Ledger, has_whole_secret: bool, network: &Network) {
        self.ledger.merge(&match has_whole_secret {
            true => news.without_seal(),
            false => believable_news(&self.ledger.get(), news, |it| network.has_signed(it)),
        });
        let mut members = self.members.lock();
        members.ledger_messages += 1;
        // An engine that it lists must get its cell even if its bridge is lost now.
        self.enrol(&mut members);
    }
}
