//! A router's view of the workers and stores: their links, their leases and what they hold.
//!
//! Job links are read on the runtime that serves clients. Stream links are read on a thread of their
//! own, which passes reports to the threads that write the index, and loads to a courier. So no
//! report, snapshot or departure holds up a request, and no request holds up a lease.

mod berths;
mod catching_up;
mod cells;
mod courier;
mod groups;
mod indexer;
mod inquiry;
mod joining;
mod leftovers;
mod members;
mod membership;
mod metrics;
mod names;
mod notices;
mod pace;
mod partitions;
mod peers;
mod purging;
mod reader;
mod reception;
mod session;
mod stock;
mod trading;
mod trunks;

pub mod quota;
#[cfg(test)]
mod uplink_tests;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
pub use quillpath_control::{PurgeReceipt, Receipt};
use quillpath_core::ledger::Presence;
use quillpath_core::model::ModelSpec;
use quillpath_core::names::Census;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{FromRouter, Incarnation, JobId, Load, Member, Order, Role, Update};
use quillpath_core::{TenantTag, Time};
use quillpath_index::Index;
use quillpath_index::partition::Ownership;
use quillpath_index::stream::{Leases, Progress};

use self::catching_up::Hearing;
pub use self::cells::OtherCells;
use self::indexer::{QUEUES, Queue};
use self::inquiry::Informant;
pub use self::inquiry::RemovalReceipt;
use self::members::Members;
use self::names::Tokenizers;
use self::pace::Pace;
use self::partitions::Followed;
use self::peers::Peers;
use self::purging::Purging;
use self::reception::Reception;
pub use self::trading::trade_ledgers;
use self::trunks::Trunks;
use crate::quota::Quotas;
use quillpath_node::admin::on_scrape;
use quillpath_node::args::Profile;
use quillpath_node::ledger::SharedLedger;
use quillpath_node::link::{Closed, InLine, Network, Sender};
use quillpath_node::{clock, mint};

const CHORE_INTERVAL: Duration = Ownership::TICK;
/// Nodes redial twice a second or more, so by now all that are alive have dialled.
const SHORTEST_START: Duration = Duration::from_secs(1);
/// Snapshots wait no longer for more nodes to join.
const LONGEST_LINKING: Duration = Duration::from_secs(12);
/// Nodes that keep joining, or whose snapshots keep failing, do not hold a router back for ever.
const LONGEST_START: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, clap::Args)]
pub struct DirectoryArgs {
    /// Memory for the prefix index, in MiB. Past it, the router gives less credit [default: a fifth
    /// of memory, and at most 8192]
    #[arg(long, value_name = "MIB")]
    pub index_memory_mib: Option<usize>,
    /// With this many workers, routers divide the index between them, and relay workers' reports
    #[arg(long, value_name = "N", default_value_t = Self::default().partition_from_workers)]
    pub partition_from_workers: usize,
    /// The balancer keeps each conversation on one router. In a large fleet, each router then
    /// streams from its own share of the stand-ins, which saves packets
    // It saves a third of the packets between nodes. It is off by default, since without such a
    // balancer most turns are copied. Turn it on where packets are scarce: journal/own-workers.md.
    #[arg(long)]
    pub sticky_conversations: bool,
    /// Running routers' --listen addresses. The nodes of either router then find both
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = quillpath_node::args::host_and_port)]
    pub join: Vec<String>,
    /// What the stand-ins of a name must offer, as in stand-in=light, until the cluster has defined
    /// it. May be repeated or separated by commas. Engines need none
    #[arg(long, value_name = "MODEL=PROFILE", value_delimiter = ',', value_parser = expected_model)]
    pub expect_model: Vec<ModelSpec>,
}

fn expected_model(text: &str) -> Result<ModelSpec, String> {
    let (model, profile) = text.rsplit_once('=').ok_or("expected MODEL=PROFILE")?;
    Ok(<Profile as clap::ValueEnum>::from_str(profile, false)?.spec(model))
}

impl DirectoryArgs {
    fn index_bytes(&self) -> usize {
        let usual = || (quillpath_node::host::memory_bytes() / 5).min(8 << 30) >> 20;
        self.index_memory_mib.unwrap_or_else(usual).saturating_mul(1 << 20)
    }
}

impl Default for DirectoryArgs {
    fn default() -> Self {
        Self {
            index_memory_mib: None,
            partition_from_workers: 960,
            sticky_conversations: false,
            join: Vec::new(),
            expect_model: Vec::new(),
        }
    }
}

/// Is told of workers, and not of stores. Loads come in order, and so do updates, but from
/// different threads. Both come only between `joined` and `left`.
pub trait Watcher: Send + Sync + 'static {
    /// An error turns the worker away with that reason.
    fn joined(
        &self,
        slot: Slot,
        member: Member,
        model: ModelSpec,
        link: WorkerLink,
    ) -> Result<(), String>;

    fn load(&self, slot: Slot, load: Load);

    fn update(&self, slot: Slot, id: JobId, update: Update);

    /// The worker has answered [`WorkerLink::ping`].
    fn pong(&self, _slot: Slot, _sent: Time) {}

    /// The worker has said that it is stopping.
    fn leaving(&self, _slot: Slot) {}

    /// Whether any request is under way that this worker, or one like it, may have to finish.
    fn is_needed(&self, _slot: Slot) -> bool {
        false
    }

    /// The same for a worker that offers `spec`, and is yet to join.
    fn is_in_use(&self, _spec: &ModelSpec) -> bool {
        false
    }

    /// Comes after the worker's last update on this link, and before [`left`](Self::left).
    fn link_ended(&self, _slot: Slot, _end: LinkEnd) {}

    /// The worker's link has closed, or has been silent for long. The slot may be used again.
    fn left(&self, slot: Slot);
}

#[derive(Clone, Copy, Debug)]
pub struct LinkEnd {
    /// The worker or a proxy closed it. Otherwise this end gave it up.
    pub was_hung_up: bool,
    pub is_proxied: bool,
    pub round_trip: Duration,
}

#[derive(Clone, Debug)]
pub struct WorkerLink(Sender<FromRouter>, Incarnation);

impl WorkerLink {
    /// The run of the worker that it leads to.
    pub fn incarnation(&self) -> Incarnation {
        self.1
    }

    /// Must be sent to a bridge before all else. See [`FromRouter::Resume`].
    pub fn resume(&self, taken: Vec<(JobId, u64)>) {
        _ = self.0.send(&FromRouter::Resume(taken));
    }

    pub fn send(&self, id: JobId, order: Order) -> Result<(), Closed> {
        self.0.send(&FromRouter::Job(id, order))
    }

    pub fn send_in_turn(&self, tenant: TenantTag, id: JobId, order: Order) -> Option<InLine> {
        let weight = size_of::<Order>() + order.weight();
        self.0.send_in_turn(tenant, FromRouter::Job(id, order), weight)
    }

    pub fn ping(&self, now: Time) -> Result<(), Closed> {
        self.0.send(&FromRouter::Ping(now))
    }
}

#[derive(Clone, Debug)]
pub struct NodeStatus {
    pub slot: Slot,
    pub member: Member,
    pub role: Role,
    pub release: quillpath_core::wire::Release,
    pub responsive: bool,
    pub credited: bool,
    /// The age of the newest echo that counts. There is none while the stream is out of step.
    pub lag: Option<Duration>,
    pub progress: Progress,
    /// It has said that it is stopping.
    pub is_leaving: bool,
}

/// A node whose link has closed.
pub struct Departure {
    pub name: Arc<str>,
    pub was_planned: bool,
}

pub struct Directory {
    incarnation: Incarnation,
    join: Vec<String>,
    index: Arc<Index>,
    leases: Arc<Leases>,
    partition_from_workers: usize,
    sticky_conversations: bool,
    followed: Followed,
    peers: Arc<Peers>,
    ledger: SharedLedger,
    /// Other routers reach it on the same port as nodes do.
    pub quotas: Arc<Quotas>,
    tokenizers: OnceLock<Tokenizers>,
    listed: OnceLock<leftovers::Listed>,
    departed: OnceLock<leftovers::Departed>,
    informant: OnceLock<Informant>,
    purging: OnceLock<Purging>,
    cells: OnceLock<Arc<dyn OtherCells>>,
    members: Mutex<Members>,
    hearing: Hearing,
    heard: Mutex<notices::Heard>,
    queues: [Queue; QUEUES],
    stores_joined: AtomicUsize,
    trunks: Trunks,
    pace: Arc<Pace>,
    /// A fleet is still dialling this router. Snapshots would slow that fivefold, and until it has met
    /// its peers they would be of every partition. So it asks for none yet.
    is_linking: AtomicBool,
    ready: AtomicBool,
}

impl Directory {
    pub fn new(args: &DirectoryArgs) -> Arc<Self> {
        let mut members = Members::default();
        members.vetting.expect(args.expect_model.clone());
        Arc::new(Self {
            incarnation: mint::incarnation(),
            join: args.join.clone(),
            index: Arc::new(Index::with_pause(args.index_bytes(), pace::give_way)),
            leases: Arc::default(),
            partition_from_workers: args.partition_from_workers,
            sticky_conversations: args.sticky_conversations,
            followed: Followed::default(),
            peers: Arc::default(),
            ledger: SharedLedger::default(),
            quotas: Quotas::new(),
            tokenizers: OnceLock::new(),
            members: Mutex::new(members),
            hearing: Hearing::default(),
            listed: OnceLock::new(),
            departed: OnceLock::new(),
            informant: OnceLock::new(),
            purging: OnceLock::new(),
            cells: OnceLock::new(),
            heard: Mutex::default(),
            queues: Default::default(),
            stores_joined: Default::default(),
            trunks: Trunks::default(),
            pace: Arc::default(),
            is_linking: AtomicBool::new(false),
            ready: AtomicBool::new(false),
        })
    }

    /// Accepts nodes from now on, for as long as the runtime lives. Call once.
    pub async fn start(
        self: &Arc<Self>,
        network: Network,
        watcher: Arc<dyn Watcher>,
    ) -> Result<()> {
        self.members.lock().sealer = Some(network.clone());
        let mut listener = network.listen().await?;
        self.begin_catching_up(&network);
        let (reader, reading) = reader::spawn(self.pace.clone())?;
        listener.serve_patient_links_on(reader.clone());
        let reception = Reception::new(self.clone(), watcher.clone(), network.clone(), reader)?;
        self.spawn_indexers()?;
        tokio::spawn(self.clone().keep_house(network.clone(), watcher));
        tokio::spawn(self.clone().spread_promptly());
        for entry in &self.join {
            tokio::spawn(self.clone().announce(network.clone(), entry.clone()));
        }
        tokio::spawn(async move {
            let _reading = reading;
            loop {
                reception.receive(listener.accept().await);
            }
        });
        Ok(())
    }

    async fn keep_house(self: Arc<Self>, network: Network, watcher: Arc<dyn Watcher>) {
        self.caught_up().await;
        let (started, mut has_indexed, mut is_large) = (clock::now(), false, false);
        loop {
            tokio::time::sleep(CHORE_INTERVAL).await;
            let (mut members, now) = (self.members.lock(), clock::now());
            let is_linking = now - started < LONGEST_LINKING && members.is_linking(now);
            self.enrol(&mut members);
            // In this order, workers have been told of a store by the time that it is ready.
            members.tell(is_linking, now);
            self.vet(&mut members, &*watcher, now);
            self.spread(&mut members, now);
            members.welcome_credited(&self.leases, now);
            self.pace.suit(members.count());
            let (age, workers) = (now - started, self.followed.workers());
            let is_early = age < SHORTEST_START
                || age < Census::LINKING && workers == 0 && self.expects_workers();
            has_indexed |= !is_early && members.is_settled(now) || age >= LONGEST_START;
            if !self.is_ready() {
                let linked =
                    members.have_all_joined(now).then(|| (workers as u32, self.followed.stores()));
                let is_ready = self.peers.allow_serving(has_indexed, linked);
                self.ready.store(is_ready || age >= LONGEST_START, Ordering::Release);
            }
            is_large |= workers >= self.partition_from_workers;
            if is_large {
                self.peers.link(&network, members.routers());
            }
            drop(members);
            self.trunks.paths.lock().is_large = is_large;
            self.trunks.post(FromRouter::Fingerprint(self.ledger.fingerprinted().1));
            // In this order, workers know their partitions before they are asked for snapshots.
            self.review_partitions(has_indexed, is_linking, now);
            self.is_linking.store(is_linking, Ordering::Relaxed);
        }
    }

    /// Whether the ledger knows of workers that no router has seen go.
    fn expects_workers(&self) -> bool {
        let ledger = self.ledger.get();
        let mut sightings = ledger.listings().flat_map(|(_, it)| &it.sightings);
        sightings.any(|it| it.presence == Presence::Here)
    }

    /// Whether the router has, since it started, caught up with all the nodes that answer, or found
    /// other routers to ask meanwhile.
    pub fn is_ready(&self) -> bool {
        self.ready.load(Ordering::Acquire)
    }

    /// What the nodes have reported to this router, which may be only some partitions.
    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn leases(&self) -> &Leases {
        &self.leases
    }

    /// The workers to prefer for streams: those whose relay this router is, if conversations stay here.
    pub fn own_workers(&self) -> Vec<Slot> {
        let share = || self.trunks.paths.lock().share_of(self.incarnation);
        self.sticky_conversations.then(share).unwrap_or_default()
    }

    pub fn member(&self, slot: Slot) -> Option<Member> {
        self.members.lock().get(slot).map(|node| node.member.clone())
    }

    /// Every linked worker and store, in order of name.
    pub fn nodes(&self) -> Vec<NodeStatus> {
        let now = clock::now();
        let streams: HashMap<_, _> =
            self.queues.iter().flat_map(|queue| queue.summary().streams.to_vec()).collect();
        let members = self.members.lock();
        let statuses = members.iter().map(|(slot, node)| NodeStatus {
            slot,
            member: node.member.clone(),
            role: node.role.clone(),
            release: node.sender.release(),
            responsive: self.leases.is_responsive(slot, now),
            credited: self.leases.is_credited(slot, now),
            lag: self.leases.confirmed_at(slot).map(|confirmed| now - confirmed),
            is_leaving: node.is_leaving,
            progress: streams.get(&slot).copied().unwrap_or_default(),
        });
        statuses.collect()
    }

    /// The addresses of the routers that this one has lately heard of, its own among them.
    pub fn routers(&self) -> Vec<Arc<str>> {
        self.members.lock().routers()
    }

    pub fn take_departures(&self) -> Vec<Departure> {
        std::mem::take(&mut self.members.lock().departures)
    }

    pub fn register_metrics(self: &Arc<Self>, registry: &mut Registry) {
        let directory = self.clone();
        on_scrape(registry, move |scrape| metrics::write(&directory, scrape));
    }
}
