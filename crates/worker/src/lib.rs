//! The stand-in worker node.

mod host;
mod routes;
mod run_queue;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use quillpath_core::Time;
use quillpath_core::ledger::Retired;
use quillpath_core::wire::{Event, JobId, Load, Order, Role, Shortage};
use quillpath_stand_in::{Caller, Config, News, StandIn, Tactics, Worker};

pub use self::host::{Host, Reply};
use quillpath_node::args::{HolderArgs, ModelArgs, positive};
use quillpath_node::link::Network;
use quillpath_node::secret::Secret;
use quillpath_node::uplink::{Holder, RouterId, RouterLink, Uplink};
use quillpath_node::{admin, shutdown};

/// Routers finish elsewhere whatever a worker has not finished by then.
const DRAIN_LIMIT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub holder: HolderArgs,

    #[command(flatten)]
    pub model: ModelArgs,

    /// File with the lasting secret that seals blocks. All workers share it; stores never get it
    #[arg(long, value_name = "FILE")]
    pub block_secret_file: PathBuf,

    /// Multiplies every pace
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    pub speed: f32,

    /// The size of the fast tier, in blocks of 16 tokens
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub blocks_per_worker: u32,

    /// Paces each answer's tokens [default: decoding is free]
    #[arg(long, value_parser = positive)]
    pub decode_tokens_per_s: Option<f32>,

    /// Serve the /test/ routes, which damage the cache and change the paces
    #[arg(long)]
    pub test_hooks: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let stop = shutdown::requested();
    let secret = Secret::read("--block-secret-file", &args.block_secret_file)?;
    let config = Config {
        blocks: args.blocks_per_worker as usize,
        speed: args.speed,
        decode_tokens_per_s: args.decode_tokens_per_s,
        tactics: Tactics::QUILLPATH,
    };
    let network = Network::new(&args.holder.node.link)?;
    let model = network.keyed(args.model.spec());
    let kernel = match secret.unmarked() {
        Some(unmarked) => StandIn::new(model.clone(), unmarked).also_accepting(secret.as_saved()),
        None => StandIn::new(model.clone(), secret.as_saved()),
    };
    let uplink = args.holder.uplink(&network, Role::Worker(model.clone()));
    let secret_id = kernel.secret_id();
    uplink.declare_block_secret(secret_id);
    let mut worker = Worker::new(kernel, config);
    worker.set_patience(args.holder.patience());
    worker.want_receipts();

    let reporter = uplink.clone();
    let host = Host::start(worker, &network, move |news| match news {
        News::None => {}
        News::Routine => reporter.changed(),
        News::Urgent => reporter.changed_urgently(),
    })?;
    host.declare_block_secret(secret_id);
    tokio::spawn(host.clone().serve_peers(network.listen().await?));
    tokio::spawn(follow_stores(host.clone(), uplink.clone()));
    tokio::spawn(uplink.clone().report_unreached_stores());
    let orders = tokio::spawn(follow_drains(host.clone(), uplink.clone()));
    uplink.start(host.clone());

    let (routes, reporter) = (routes::routes(&args, model, &host, &uplink), uplink.clone());
    admin::serve(&args.holder.node, routes::metrics(&host), move || reporter.is_ready(), routes)
        .await?;

    uplink.leave_at(stop).await;
    orders.abort();
    host.change(|worker, _| {
        worker.set_draining(true);
        worker.finish_spilling();
    });
    let drained = host.until(|worker| worker.jobs() == 0 && !worker.is_spilling());
    if tokio::time::timeout(DRAIN_LIMIT, drained).await.is_err() {
        tracing::warn!("stopping with unfinished jobs, which routers will take elsewhere");
    }
    uplink.flush().await;
    match host.inspect(|worker, _| worker.unconfirmed_store().cloned()) {
        Some(store) => bail!(
            "{} has not confirmed this worker's last blocks, so they may be computed again",
            store.name
        ),
        None => Ok(()),
    }
}

async fn follow_drains(host: Arc<Host>, uplink: Uplink) {
    let mut changes = uplink.ledger().subscribe();
    loop {
        let is_drained = uplink.is_drained(None);
        host.change(|worker, _| worker.set_draining(is_drained));
        changes.changed().await.expect("the uplink has the ledger");
    }
}

async fn follow_stores(host: Arc<Host>, uplink: Uplink) {
    let mut stores = uplink.stores();
    loop {
        let live = stores.borrow_and_update().clone();
        host.change(|worker, _| worker.set_stores(live));
        if stores.changed().await.is_err() {
            return;
        }
    }
}

impl Holder for Host {
    fn take_events(&self) -> Vec<Event> {
        self.inspect(|worker, _| worker.take_events())
    }

    fn snapshot(&self) -> (Vec<Event>, Vec<Event>) {
        self.inspect(|worker, _| (worker.take_events(), worker.snapshot()))
    }

    fn load(&self) -> Option<Load> {
        let (now, mut load) = self.inspect(|worker, now| (now, worker.load(now)));
        if let Some(it) = load.shortage.as_mut().filter(|it| it.slip > Shortage::SLIGHT / 2.0) {
            it.crowded = it.slip.min(self.run_queue.lock().share(now).unwrap_or(1.0));
        }
        Some(load)
    }

    fn next_tick(&self, from: Time) -> Option<Time> {
        self.inspect(|worker, _| worker.next_batch(from))
    }

    fn order(&self, router: &RouterLink, id: JobId, order: Order) {
        let reply = || -> Reply {
            let router = router.clone();
            Box::new(move |id, update| router.send(id, update))
        };
        Host::order(self, Caller(router.id().0), reply, id, order);
    }

    fn router_lost(&self, router: RouterId) {
        Host::router_lost(self, Caller(router.0));
    }

    fn retire(&self, retired: &Retired) {
        self.change(|worker, _| worker.retire(retired));
    }
}
