//! A router's view of the workers and stores: their links, their leases and what they hold.
//!
//! Each link has a task that hands job updates and loads straight to the [`Watcher`], and queues
//! reports for one thread that alone writes the index. So no snapshot or departure holds up a job.

mod indexer;
mod members;
mod metrics;
mod session;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use quillpath_core::index::{Index, Slot};
use quillpath_core::model::ModelSpec;
use quillpath_core::stream::{Leases, Progress};
use quillpath_core::wire::{
    FromRouter, Incarnation, JobId, Load, Member, Order, Role, ToRouter, Update,
};
use tracing::warn;

use self::indexer::{Indexer, Queue, Summary};
use self::members::Members;
use crate::clock;
use crate::link::{Closed, Network, Sender};

const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct DirectoryArgs {
    /// Memory for the prefix index, in MiB. Past it, the router gives less credit
    #[arg(long, value_name = "MIB", default_value_t = Self::default().index_memory_mib)]
    pub index_memory_mib: usize,
    /// Running routers' --listen addresses. Their workers and stores then dial this router too
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub join: Vec<String>,
}

impl Default for DirectoryArgs {
    fn default() -> Self {
        Self { index_memory_mib: 8192, join: Vec::new() }
    }
}

/// Is told of workers, and not of stores. Calls about one slot are made in order.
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

    /// The worker's link has closed, or has been silent for long. The slot may be used again.
    fn left(&self, slot: Slot);
}

#[derive(Clone, Debug)]
pub struct WorkerLink(Sender<FromRouter>);

impl WorkerLink {
    pub fn send(&self, id: JobId, order: Order) -> Result<(), Closed> {
        self.0.send(&FromRouter::Job(id, order))
    }
}

#[derive(Clone, Debug)]
pub struct NodeStatus {
    pub slot: Slot,
    pub member: Member,
    pub role: Role,
    pub responsive: bool,
    pub credited: bool,
    /// The age of the newest echo that counts. There is none while the stream is out of step.
    pub lag: Option<Duration>,
    pub progress: Progress,
}

pub struct Directory {
    incarnation: Incarnation,
    join: Vec<String>,
    index: Arc<Index>,
    leases: Arc<Leases>,
    members: Mutex<Members>,
    queue: Queue,
    summary: Mutex<Summary>,
    ready: AtomicBool,
}

impl Directory {
    pub fn new(args: &DirectoryArgs) -> Arc<Self> {
        Arc::new(Self {
            incarnation: Incarnation(fastrand::u64(..)),
            join: args.join.clone(),
            index: Arc::new(Index::new(args.index_memory_mib.saturating_mul(1 << 20))),
            leases: Arc::default(),
            members: Mutex::default(),
            queue: Queue::default(),
            summary: Mutex::default(),
            ready: AtomicBool::new(false),
        })
    }

    /// Accepts nodes from now on, for as long as the runtime lives. Call once.
    pub async fn start(
        self: &Arc<Self>,
        network: Network,
        watcher: Arc<dyn Watcher>,
    ) -> Result<()> {
        let mut listener = network.listen().await?;
        Indexer::spawn(self)?;
        for router in &self.join {
            tokio::spawn(announce(network.clone(), router.clone()));
        }
        let directory = self.clone();
        tokio::spawn(async move {
            loop {
                let link = listener.accept().await;
                let address = network.advertised();
                tokio::spawn(session::run(directory.clone(), watcher.clone(), address, link));
            }
        });
        Ok(())
    }

    /// Whether the router has, since it started, caught up with all the nodes that answer.
    pub fn is_ready(&self) -> bool {
        self.ready.load(Ordering::Acquire)
    }

    /// What the nodes have reported. Believe it only of those that [`Leases::is_credited`] allows.
    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn leases(&self) -> &Leases {
        &self.leases
    }

    pub fn member(&self, slot: Slot) -> Option<Member> {
        self.members.lock().get(slot).map(|node| node.member.clone())
    }

    /// Every linked worker and store, in order of name.
    pub fn nodes(&self) -> Vec<NodeStatus> {
        let now = clock::now();
        let streams = self.summary.lock().streams.clone();
        let members = self.members.lock();
        let statuses = members.iter().map(|(slot, node)| NodeStatus {
            slot,
            member: node.member.clone(),
            role: node.role.clone(),
            responsive: self.leases.is_responsive(slot, now),
            credited: self.leases.is_credited(slot, now),
            lag: self.leases.confirmed_at(slot).map(|confirmed| now - confirmed),
            progress: (streams.binary_search_by_key(&slot, |&(slot, _)| slot))
                .map_or_else(|_| Progress::default(), |found| streams[found].1),
        });
        statuses.collect()
    }

    /// The addresses of the routers that this one has lately heard of, its own among them.
    pub fn routers(&self) -> Vec<Arc<str>> {
        self.members.lock().routers()
    }

    pub fn register_metrics(self: &Arc<Self>, registry: &mut Registry) {
        registry.register_collector(Box::new(metrics::Metrics(self.clone())));
    }
}

/// Tells another router of this one, so that it tells its nodes.
async fn announce(network: Network, router: String) {
    let mut failing = false;
    loop {
        match network.dial::<_, FromRouter>(&router).await {
            Ok((sender, _)) => {
                failing = false;
                let _ = sender.send(&ToRouter::Routers(vec![network.advertised()]));
            }
            Err(error) if !failing => {
                failing = true;
                warn!("--join: {error:#}");
            }
            Err(_) => {}
        }
        tokio::time::sleep(ANNOUNCE_INTERVAL).await;
    }
}
