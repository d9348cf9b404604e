//! A worker's, store's or bridge's links to every router.

mod dialler;
mod gossip;
mod reach;
mod reporter;
mod serving;
mod tie;
mod ties;

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::ledger::{Drainee, Retired};
use quillpath_core::stamp::Pedigree;
use quillpath_core::wire::{
    Event, FleetSize, Incarnation, JobId, Load, Member, Order, Remains, Role, SecretId, Stock,
    ToRouter, Update,
};
use quillpath_core::{ShortHash, Time};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use self::dialler::Dialler;
use self::reporter::Reporter;
use self::tie::Tie;
use self::ties::Ties;
use crate::ledger::SharedLedger;
use crate::link::{Network, Sender};
use crate::mint;

/// A node that holds blocks. Its methods may call any of [`Uplink`]'s.
pub trait Holder: Send + Sync + 'static {
    /// Every event since the last call.
    fn take_events(&self) -> Vec<Event>;

    /// In one atomic step: [`take_events`](Self::take_events), and events that rebuild the
    /// node's contents from nothing, parents first.
    fn snapshot(&self) -> (Vec<Event>, Vec<Event>);

    fn load(&self) -> Option<Load> {
        None
    }

    /// A time, not before `from`, at which the node expects to be awake anyway.
    fn next_tick(&self, _from: Time) -> Option<Time> {
        None
    }

    fn order(&self, _router: &RouterLink, _id: JobId, _order: Order) {}

    /// The router's jobs are cancelled. A stand-in's go with their link, and a bridge's outlive it.
    fn router_lost(&self, _router: RouterId) {}

    /// Drops the blocks of tenants that were removed or purged. Called before the first link, if
    /// there are any, and whenever there are more of them. It may be called again with the same.
    fn retire(&self, _retired: &Retired) {}

    /// Whether the last [`retire`](Self::retire) is still at work.
    fn is_retiring(&self) -> bool {
        false
    }

    /// What [`retire`](Self::retire) has to leave.
    fn remains(&self) -> Remains {
        Remains::Nothing
    }

    /// Has a store copy the chunks that end with these blocks to one of another cell.
    fn copy(&self, _to: Member, _chunks: &[ShortHash]) {}

    /// What it has on disk. A name may come several times.
    fn stock(&self) -> Vec<Stock> {
        Vec::new()
    }
}

/// Names one connection to a router, or all that a bridge's jobs go on over. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RouterId(pub u64);

#[derive(Clone)]
pub struct RouterLink {
    id: RouterId,
    way: Way,
}

#[derive(Clone)]
enum Way {
    /// Any other worker can go on with a stand-in's answer, so its updates are not kept.
    Link(Sender<ToRouter>),
    Tie(Arc<Tie>),
}

impl RouterLink {
    pub fn id(&self) -> RouterId {
        self.id
    }

    /// If it cannot reach the router, [`Holder::router_lost`] follows.
    pub fn send(&self, id: JobId, update: Update) {
        match &self.way {
            Way::Link(link) => _ = link.send(&ToRouter::Job(id, update)),
            Way::Tie(tie) => tie.send(id, update),
        }
    }

    /// Like [`send`](Self::send), but a bridge waits until there is room for its engine's bytes.
    pub async fn send_in_turn(&self, id: JobId, update: Update) {
        match &self.way {
            Way::Link(_) => self.send(id, update),
            Way::Tie(tie) => tie.send_in_turn(id, update).await,
        }
    }
}

/// What the holder and the uplink's tasks share. No lock here is held while the holder is called.
struct Shared {
    network: Network,
    seeds: Vec<String>,
    member: Member,
    role: Role,
    incarnation: Incarnation,
    block_secret: OnceLock<SecretId>,
    folder: OnceLock<Pedigree>,
    ledger: SharedLedger,
    /// The holder has changed since the last report.
    changed: AtomicBool,
    report_due: Notify,
    report_urgent: Notify,
    batches_to_drop: AtomicU64,
    fleet_size: Mutex<FleetSize>,
    stores: watch::Sender<Vec<Member>>,
    links: watch::Sender<Vec<LinkedRouter>>,
    /// Names and addresses on which the node's first try has not yet ended.
    untried: Mutex<HashSet<Arc<str>>>,
    started: AtomicBool,
    /// What the node has said of its stopping, which routers that it links to later are told too.
    farewells: Mutex<Vec<ToRouter>>,
    ties: Arc<Ties>,
    closed: CancellationToken,
}

impl Shared {
    /// Runs a task until the uplink is closed.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(task));
    }
}

struct LinkedRouter {
    incarnation: Incarnation,
    address: Arc<str>,
    jobs: Sender<ToRouter>,
    caught_up: bool,
}

#[derive(Clone)]
pub struct Uplink(Arc<Shared>);

impl Uplink {
    /// `routers` are `host:port` pairs. A DNS name stands for all of its addresses.
    pub fn new(network: Network, routers: Vec<String>, member: Member, role: Role) -> Self {
        let ledger = SharedLedger::default();
        ledger.belong_to(&network);
        Self(Arc::new(Shared {
            untried: Mutex::new(routers.iter().map(|seed| seed.as_str().into()).collect()),
            network: network.for_routers(),
            seeds: routers,
            member,
            role,
            incarnation: mint::incarnation(),
            block_secret: OnceLock::new(),
            folder: OnceLock::new(),
            ledger,
            changed: AtomicBool::new(false),
            report_due: Notify::new(),
            report_urgent: Notify::new(),
            batches_to_drop: AtomicU64::new(0),
            fleet_size: Mutex::default(),
            stores: watch::Sender::default(),
            links: watch::Sender::default(),
            started: AtomicBool::new(false),
            farewells: Mutex::default(),
            ties: Arc::default(),
            closed: CancellationToken::new(),
        }))
    }

    /// Lets routers see if this worker's block secret is not the others'. Call before `start`.
    pub fn declare_block_secret(&self, id: SecretId) {
        self.0.block_secret.get_or_init(|| id);
    }

    /// A store says which folder it runs on. Call it before [`start`](Self::start).
    pub fn declare_folder(&self, folder: Pedigree) {
        self.0.folder.get_or_init(|| folder);
    }

    /// Waits for `stop`, and then tells the routers, so that they do not report this node as lost.
    pub async fn leave_at(&self, stop: impl Future<Output = ()>) {
        stop.await;
        self.bid(ToRouter::Leaving);
    }

    /// Whether an operator has ordered this worker to take no jobs.
    pub fn is_drained(&self, shared_id: Option<u32>) -> bool {
        let worker = |cluster| Drainee { cluster, name: &self.0.member.name, shared_id };
        self.0
            .network
            .cluster()
            .is_some_and(|it| self.0.ledger.get().members.is_drained(worker(it)))
    }

    /// Has routers stop listing this store.
    pub fn withdraw(&self) {
        self.bid(ToRouter::Withdrawn);
    }

    fn bid(&self, farewell: ToRouter) {
        self.0.farewells.lock().push(farewell.clone());
        self.0.links.borrow().iter().for_each(|link| _ = link.jobs.send(&farewell));
    }

    pub fn ledger(&self) -> &SharedLedger {
        &self.0.ledger
    }

    pub fn incarnation(&self) -> Incarnation {
        self.0.incarnation
    }

    /// Dials the routers and reports to them, until [`close`](Self::close). Call once.
    pub fn start(&self, holder: Arc<dyn Holder>) {
        let reporter = Arc::new(Reporter::new(self.0.clone(), holder.clone()));
        self.0.spawn(reporter.clone().run());
        Dialler::start(self.0.clone(), holder, reporter);
    }

    /// Ends every link and lets go of the holder, in a process that goes on without it.
    pub fn close(&self) {
        self.0.closed.cancel();
        self.0.ties.end_all();
        self.0.links.send_replace(Vec::new()).iter().for_each(|link| link.jobs.close());
    }

    /// The holder's events or load have changed. They are reported at once after a quiet spell,
    /// and otherwise within the interval that the routers ask for.
    pub fn changed(&self) {
        if !self.0.changed.swap(true, Ordering::AcqRel) {
            self.0.report_due.notify_one();
        }
    }

    /// Like [`changed`](Self::changed), but as a rule does not wait out the interval.
    pub fn changed_urgently(&self) {
        self.0.report_urgent.notify_one();
        self.changed();
    }

    /// The live stores, in order of name.
    pub fn stores(&self) -> watch::Receiver<Vec<Member>> {
        self.0.stores.subscribe()
    }

    /// Whether a router has caught up with this node. At the start, every router that answers must.
    pub fn is_ready(&self) -> bool {
        let shared = &self.0;
        let tried = shared.untried.lock().is_empty();
        let links = shared.links.borrow();
        if tried && !links.is_empty() && links.iter().all(|link| link.caught_up) {
            shared.started.store(true, Ordering::Relaxed);
        }
        shared.started.load(Ordering::Relaxed) && links.iter().any(|link| link.caught_up)
    }

    /// For tests: loses the next `count` batches of events on the way to every router.
    pub fn drop_batches(&self, count: u64) {
        self.0.batches_to_drop.fetch_add(count, Ordering::AcqRel);
    }

    /// Waits until every router has all job updates, or has been given up. What is only with the
    /// kernel may be lost when the process exits. Call before that.
    pub async fn flush(&self) {
        self.0.ties.settle().await;
        let senders: Vec<_> = self.0.links.borrow().iter().map(|link| link.jobs.clone()).collect();
        let delivered = futures_util::future::join_all(senders.iter().map(Sender::delivered));
        // Another worker can finish a stand-in's answers.
        _ = tokio::time::timeout(Duration::from_secs(1), delivered).await;
    }
}
