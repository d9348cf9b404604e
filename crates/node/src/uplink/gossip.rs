//! What a node tells each router of the others: their ledgers, and their addresses.
//!
//! Routers need not have joined each other, so the nodes are their go-betweens. Every node hears the
//! same, and could say it to every router. So a node passes on at once only what is
//! [pressing](Ledger::is_pressing_for). With the rest it waits, and keeps quiet if that router's own
//! word has meanwhile shown that it knows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::ledger::{Fingerprint, Ledger};
use quillpath_core::wire::{FleetSize, Incarnation, ToRouter, gossip_pause};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::ledger::{SharedLedger, in_parts};
use crate::link::Sender;

/// How often some nodes tell every router again of all the routers that they reach.
const VOUCH_INTERVAL: Duration = Duration::from_secs(10);
/// About so many do. As many pass routine news on when it is due, and the others only much later.
const WITNESSES: usize = 60;
const LATER: u32 = 10;

struct Router {
    address: Arc<str>,
    link: Sender<ToRouter>,
    /// A copy of this node's that has nothing which the router lacks.
    has: Arc<Ledger>,
    /// The routers that it lists, or has been told of since it last said.
    lists: Vec<Arc<str>>,
}

impl Router {
    fn tell(&mut self, ours: &Arc<Ledger>) {
        let news = ours.news_for(&self.has);
        self.has = ours.clone();
        if !news.is_empty() {
            self.link.send_parts(in_parts(news).map(ToRouter::Ledger));
        }
    }

    /// Returns whether there was any to name.
    fn name_unlisted(&mut self, all: &[Arc<str>]) -> bool {
        let unlisted = Vec::from_iter(all.iter().filter(|it| !self.lists.contains(it)).cloned());
        self.lists.extend_from_slice(&unlisted);
        !unlisted.is_empty() && self.link.send(&ToRouter::Routers(unlisted)).is_ok()
    }
}

pub struct Gossip {
    ledger: SharedLedger,
    /// Stores are few, and routers catch up from them, so they hold nothing back.
    is_store: bool,
    routers: Mutex<BTreeMap<Incarnation, Router>>,
    lists_changed: Notify,
}

fn addresses(routers: &BTreeMap<Incarnation, Router>) -> Vec<Arc<str>> {
    routers.values().map(|it| it.address.clone()).collect()
}

fn draws_witness(fleet: FleetSize) -> bool {
    fastrand::usize(..=fleet.least_nodes()) < WITNESSES
}

impl Gossip {
    pub fn new(ledger: SharedLedger, is_store: bool) -> Self {
        Self { ledger, is_store, routers: Mutex::default(), lists_changed: Notify::new() }
    }

    /// Call it once the router has been sent a hello, with the ledger that this was made from.
    pub fn add(
        &self,
        (router, address): (Incarnation, Arc<str>),
        link: Sender<ToRouter>,
        has: Arc<Ledger>,
    ) {
        let routers = &mut *self.routers.lock();
        let all = [addresses(routers), vec![address.clone()]].concat();
        let mut new = Router { address, link, has, lists: Vec::new() };
        new.name_unlisted(&all);
        new.tell(&self.ledger.get());
        routers.insert(router, new);
        self.lists_changed.notify_one();
    }

    pub fn remove(&self, router: Incarnation) {
        self.routers.lock().remove(&router);
    }

    /// Call it once the news that came with the router's `fingerprint` has been merged.
    pub fn heard(&self, router: Incarnation, fingerprint: Fingerprint) {
        let routers = &mut *self.routers.lock();
        let (ours, own_fingerprint) = self.ledger.fingerprinted();
        if let Some(router) = routers.get_mut(&router).filter(|_| fingerprint == own_fingerprint) {
            router.has = ours;
        }
    }

    /// Tells the router all that it may lack, now.
    pub fn tell(&self, router: Incarnation) {
        self.routers.lock().entry(router).and_modify(|it| it.tell(&self.ledger.get()));
    }

    pub fn note_list(&self, router: Incarnation, listed: &[Arc<str>]) {
        self.routers.lock().entry(router).and_modify(|it| it.lists = listed.to_vec());
        self.lists_changed.notify_one();
    }

    fn pause(&self) -> Duration {
        gossip_pause(self.routers.lock().len())
    }

    pub async fn pass_ledger_on(&self, fleet_size: impl Fn() -> FleetSize) {
        let (mut changes, mut due) = (self.ledger.subscribe(), None);
        let mut last = self.ledger.get();
        loop {
            let is_due = match due {
                Some(due) => timeout_at(due, changes.changed()).await.is_err(),
                None => changes.changed().await.is_err(),
            };
            // In that time a router has as a rule heard from its peers, and has had its turn to speak.
            let wait = || {
                let wait = self.pause().mul_f32(2.0 + fastrand::f32());
                if draws_witness(fleet_size()) { wait } else { LATER * wait }
            };
            due = (!is_due).then(|| due.unwrap_or_else(|| Instant::now() + wait()));
            let routers = &mut *self.routers.lock();
            let ours = self.ledger.get();
            if is_due || self.is_store || ours.is_pressing_for(&last) {
                let behind = routers.values_mut().filter(|it| !Arc::ptr_eq(&it.has, &ours));
                behind.for_each(|router| router.tell(&ours));
            }
            last = ours;
        }
    }

    pub async fn vouch(&self, fleet_size: impl Fn() -> FleetSize) {
        let mut next_round = Instant::now() + VOUCH_INTERVAL;
        loop {
            let is_round = timeout_at(next_round, self.lists_changed.notified()).await.is_err();
            let is_witness = is_round && draws_witness(fleet_size());
            if is_round {
                next_round = Instant::now() + VOUCH_INTERVAL;
            }
            let mut has_spoken = false;
            {
                let routers = &mut *self.routers.lock();
                let all = addresses(routers);
                for router in routers.values_mut() {
                    router.lists.retain(|_| !is_witness);
                    has_spoken |= router.name_unlisted(&all);
                }
            }
            if has_spoken {
                sleep(self.pause()).await;
            }
        }
    }
}
