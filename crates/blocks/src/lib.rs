//! Moving an engine's blocks, by way of the plug-in that it has loaded.
//!
//! A request goes to the engine with a *permit*, by which the plug-in names it. The plug-in sends
//! the tokens that the engine really has, and the keys follow from those and the permit's
//! namespace. So nothing here depends on a router having rendered the prompt as the engine does.

mod metrics;
mod moves;
mod plugin;
mod protocol;
mod session;
mod staging;
pub mod transfer;

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::chain::Chain;
use quillpath_core::wire::{Member, Plan, Relay, TokenSources};
use quillpath_core::{BlockKey, Tenant};
use quillpath_engine::Ticket;
use serde_json::{Value, json};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;

pub use self::metrics::BlockMetrics;
use self::plugin::Plugin;
use self::protocol::EngineHash;
use self::transfer::Transfer;
use quillpath_node::link::Network;
use quillpath_node::secret::Secret;

const SAVERS: usize = 4;
/// The saves that wait for each saver. More are dropped.
const WAITING_SAVES: usize = 64;
/// Bytes a second, until blocks have moved: a link of 10 Gbit/s.
const GUESSED_SPEED: f64 = 1e9;

/// The blocks of one of the engine's requests.
type Save = (Weak<Plugin>, String, Chain, Vec<EngineHash>);

/// The bridge of the engine whose blocks are moved.
pub trait Host: Sync {
    fn weights_version(&self) -> Option<&str>;

    /// Blocks can now be moved, or no longer.
    fn plugin_changed(&self);

    /// The plug-in's link has broken, so the engine may have restarted.
    fn plugin_lost(&self);

    /// The engine, in a step, has asked for so many tokens. Returns how long computing them takes.
    fn asked_for(&self, tokens: u32) -> Duration;

    /// The engine has begun on a job, of which it need not compute `cached` tokens.
    fn began(&self, ticket: Ticket, cached: u32);

    /// Makes an idle engine take a step.
    fn take_step(&self) -> impl Future<Output = ()> + Send;
}

/// What is set up before the engine has loaded, so that a wrong flag shows at once.
pub struct Socket {
    listener: UnixListener,
    secret: Secret,
}

pub struct Mover {
    listener: UnixListener,
    pub transfer: Arc<Transfer>,
    stores: watch::Receiver<Vec<Member>>,
    plugin: Mutex<Option<Arc<Plugin>>>,
    permits: Mutex<HashMap<u64, Weak<Permit>>>,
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
    /// The tokens that the engine did not have to compute, when it last began on the job.
    pub cached: Option<u32>,
}

impl Permit {
    /// The request's `kv_transfer_params`.
    pub fn params(&self) -> Value {
        json!({"quillpath": {"permit": self.id.to_string(), "fewest_tokens": self.fewest_tokens}})
    }

    pub fn found(&self) -> Found {
        *self.found.lock()
    }
}

pub async fn listen(path: &Path) -> std::io::Result<UnixListener> {
    let is_socket = fs::metadata(path).is_ok_and(|it| it.file_type().is_socket());
    if is_socket && UnixStream::connect(path).await.is_err() {
        // An earlier bridge left it. If it cannot be removed, binding says so.
        _ = fs::remove_file(path);
    }
    UnixListener::bind(path)
}

impl Socket {
    pub async fn bind(path: &Path, secret_file: &Path) -> Result<Self> {
        let secret = Secret::read("--block-secret-file", secret_file)?;
        let context = || format!("cannot listen at --engine-socket {}", path.display());
        let listener = listen(path).await.with_context(context)?;
        fs::set_permissions(path, Permissions::from_mode(0o600)).with_context(context)?;
        Ok(Self { listener, secret })
    }
}

impl Mover {
    pub fn start(
        Socket { listener, secret }: Socket,
        network: &Network,
        stores: watch::Receiver<Vec<Member>>,
        metrics: BlockMetrics,
    ) -> Arc<Self> {
        let transfer =
            Transfer::new(network, stores.clone(), secret.unmarked().unwrap_or(secret.as_saved()));
        Arc::new_cyclic(|this: &Weak<Self>| {
            let savers = std::array::from_fn(|_| {
                let ((sender, saves), this) = (flume::bounded::<Save>(WAITING_SAVES), this.clone());
                std::thread::spawn(move || {
                    for (plugin, request, chain, hashes) in saves {
                        let Some(this) = this.upgrade() else { return };
                        if let Some(plugin) = plugin.upgrade() {
                            this.save(&plugin, &chain, &hashes);
                            // The engine has kept them in use until now.
                            plugin.remember(&chain, &hashes);
                            plugin.saved(request);
                        }
                        this.metrics.open_saves.dec();
                    }
                });
                sender
            });
            let (plugin, permits) = Default::default();
            Self { listener, transfer, stores, plugin, permits, savers, metrics }
        })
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

    fn has_stores(&self) -> bool {
        !self.stores.borrow().is_empty()
    }

    /// The tokens a second that come from peers and from the store, while blocks can be moved.
    pub fn speeds(&self) -> Option<[f32; 2]> {
        let plugin = self.plugin()?;
        let token_bytes = plugin.hello.block_bytes as f64 / plugin.hello.block_tokens as f64;
        let speed = |path| self.transfer.speed(path).unwrap_or(GUESSED_SPEED) / token_bytes;
        let [peer, store] = [transfer::Path::PeerRead, transfer::Path::StoreRead].map(speed);
        self.metrics.slots_in_use.set(plugin.staging.in_use() as i64);
        Some([peer as f32, if self.has_stores() { store as f32 } else { 0.0 }])
    }

    /// Serves the plug-in and the peers.
    pub async fn serve(self: &Arc<Self>, host: &impl Host) -> Result<()> {
        tokio::select! {
            result = self.transfer.serve(self.clone()) => result,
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
