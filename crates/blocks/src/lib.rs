//! Moving an engine's blocks, by way of the plug-in that it has loaded.
//!
//! A request goes to the engine with a *permit*, by which the plug-in names it. The plug-in sends
//! the tokens that the engine really has, and the keys follow from those and the permit's
//! namespace. So nothing here depends on a router having rendered the prompt as the engine does.

mod export;
mod hybrid;
mod load;
mod metrics;
mod plugin;
mod protocol;
mod record;
mod session;
mod socket;
mod staging;
pub mod transfer;

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::chain::BlockKind;
use quillpath_core::wire::{Member, Plan, Relay, TokenSources};
use quillpath_core::{BlockKey, Tenant};
use quillpath_engine::Ticket;
use serde_json::{Value, json};
use tokio::sync::watch;

use self::export::Save;
pub use self::metrics::BlockMetrics;
use self::plugin::Plugin;
use self::record::Record;
pub use self::socket::{Socket, listen};
use self::transfer::Transfer;
use quillpath_node::link::Network;

const SLICE_MARK: &str = " slice";
const SAVERS: usize = 4;
/// A store says what it holds from memory, so one that takes longer than this is frozen.
const LOOKUP_TIME: Duration = Duration::from_millis(500);
/// Bytes a second, until blocks have moved: a link of 10 Gbit/s.
const GUESSED_SPEED: f64 = 1e9;

/// The bridge of the engine whose blocks are moved.
pub trait Host: Sync {
    fn weights_version(&self) -> Option<&str>;

    /// Blocks can now be moved, or no longer.
    fn plugin_changed(&self);

    /// The plug-in's link has broken, so the engine may have restarted.
    fn plugin_lost(&self);

    fn stepped(&self);

    fn time_to_compute(&self, tokens: u32) -> Duration;

    /// The engine has begun on a job, of which it need not compute `cached` tokens.
    fn began(&self, ticket: Ticket, cached: u32);

    /// Makes an idle engine take a step.
    fn take_step(&self) -> impl Future<Output = ()> + Send;
}

pub struct Mover {
    socket: Socket,
    /// Its data-parallel rank, and that one's name as a worker.
    rank: u16,
    name: String,
    pub transfer: Arc<Transfer>,
    stores: watch::Receiver<Vec<Member>>,
    plugin: Mutex<Option<Arc<Plugin>>>,
    permits: Mutex<HashMap<u64, Weak<Permit>>>,
    /// Those that are running.
    loads: AtomicUsize,
    /// The least time that a holder gets, however fast the engine computes.
    patience: Duration,
    peers_record: Record,
    stores_record: Record,
    savers: [flume::Sender<Save>; SAVERS],
    metrics: BlockMetrics,
}

/// One job's right to its tenant's blocks, and the account of where the engine got them.
pub struct Permit {
    id: u64,
    /// Asking for blocks costs a request one of the engine's steps, so it computes this many instead.
    fewest_tokens: u32,
    ticket: Ticket,
    root: BlockKey,
    tenant: Tenant,
    plan: Plan,
    found: Mutex<Found>,
}

#[derive(Clone, Copy, Default)]
pub struct Found {
    /// The tokens that were loaded for the job, its slices included.
    pub loaded: TokenSources,
    pub loaded_at: Option<quillpath_core::Time>,
    /// The tokens that the engine did not have to compute, when it last began on the job.
    pub cached: Option<u32>,
}

impl Permit {
    /// The request's `kv_transfer_params`.
    pub fn params(&self) -> Value {
        self.params_with("")
    }

    /// Those for a slice of its prompt. What that computes is saved only after the first token.
    pub fn slice_params(&self) -> Value {
        self.params_with(SLICE_MARK)
    }

    fn params_with(&self, mark: &str) -> Value {
        let permit = format!("{}{mark}", self.id);
        json!({"quillpath": {"permit": permit, "fewest_tokens": self.fewest_tokens}})
    }

    pub fn found(&self) -> Found {
        *self.found.lock()
    }
}

impl Mover {
    pub fn start(
        socket: &Socket,
        (rank, name): (u16, &str),
        network: &Network,
        stores: watch::Receiver<Vec<Member>>,
        patience: Duration,
        metrics: BlockMetrics,
    ) -> Result<Arc<Self>> {
        let secret = socket.secret.unmarked().unwrap_or(socket.secret.as_saved());
        let transfer = Transfer::with_patience(network, stores.clone(), secret, patience);
        let queues: [_; SAVERS] = std::array::from_fn(|_| flume::bounded(export::WAITING_SAVES));
        let mover = Arc::new(Self {
            socket: socket.clone(),
            rank,
            name: name.into(),
            transfer,
            stores,
            plugin: Mutex::default(),
            permits: Mutex::default(),
            loads: AtomicUsize::default(),
            patience,
            peers_record: Record::default(),
            stores_record: Record::default(),
            savers: queues.each_ref().map(|it| it.0.clone()),
            metrics,
        });
        for (_, saves) in queues {
            export::start_saver(Arc::downgrade(&mover), saves).context("cannot start a thread")?;
        }
        socket.ranks.add(&mover);
        Ok(mover)
    }

    fn plugin(&self) -> Option<Arc<Plugin>> {
        self.plugin.lock().clone()
    }

    /// Staging memory does not know whose blocks it has held, so all of them go.
    pub fn scrub(&self) {
        self.plugin().inspect(|plugin| plugin.staging.scrub());
    }

    pub fn is_scrubbing(&self) -> bool {
        self.plugin().is_some_and(|plugin| plugin.staging.is_scrubbing())
    }

    /// Those that the engine can load.
    pub fn block_kinds(&self) -> Vec<BlockKind> {
        let layouts = self.plugin().into_iter().flat_map(|it| [Some(it.layout), it.former_layout]);
        layouts.flatten().map(|it| self.transfer.kind_of(it)).collect()
    }

    fn has_stores(&self) -> bool {
        !self.stores.borrow().is_empty()
    }

    /// The tokens a second that come from peers and from the store, while blocks can be moved.
    pub fn speeds(&self) -> Option<[f32; 2]> {
        let plugin = self.plugin()?;
        let token_bytes = plugin.hello.block_bytes as f64 / plugin.hello.block_tokens as f64;
        let (now, copy) = (Instant::now(), plugin.copy_speed().unwrap_or(f64::INFINITY));
        let speed = |path, record: &Record, is_there: bool| {
            let read = self.transfer.speed(path).unwrap_or(GUESSED_SPEED);
            let is_used = is_there && !record.is_losing(now);
            if is_used { (read.min(copy) / token_bytes) as f32 } else { 0.0 }
        };
        let plugins = self.socket.ranks.all().into_iter().filter_map(|it| it.plugin());
        self.metrics.slots_in_use.set(plugins.map(|it| it.staging.in_use() as i64).sum());
        Some([
            speed(transfer::Path::PeerRead, &self.peers_record, plugin.hello.reaches.is_empty()),
            speed(transfer::Path::StoreRead, &self.stores_record, self.has_stores()),
        ])
    }

    /// Serves the plug-in. The first rank's mover also serves the peers of them all.
    pub async fn serve(self: &Arc<Self>, host: &impl Host) -> Result<()> {
        let ranks = &self.socket.ranks;
        let is_first = ranks.all().first().is_some_and(|first| Arc::ptr_eq(first, self));
        tokio::select! {
            result = self.transfer.serve(ranks.clone()), if is_first => result,
            result = self.serve_plugins(host) => result,
        }
    }

    /// A job's permit, if blocks can be moved. `root` is that of the job's namespace.
    pub fn issue_permit(
        &self,
        ticket: Ticket,
        relay: &Relay,
        root: BlockKey,
        fewest_tokens: u32,
    ) -> Option<Arc<Permit>> {
        self.plugin().filter(|_| relay.adapter.is_none())?;
        let id = fastrand::u64(..);
        let permit = Arc::new(Permit {
            id,
            fewest_tokens,
            ticket,
            root,
            tenant: relay.namespace.tenant.clone(),
            plan: relay.plan.clone(),
            found: Mutex::default(),
        });
        let mut permits = self.permits.lock();
        permits.retain(|_, permit| permit.strong_count() > 0);
        permits.insert(id, Arc::downgrade(&permit));
        Some(permit)
    }
}
