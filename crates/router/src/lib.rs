//! The router: any number run side by side, and each takes any request.

pub mod admin;
mod dispatch;
pub mod metrics;
pub mod monitor;
mod page;
mod roster;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::FutureExt;

pub use self::dispatch::DeclaredWindow;
use self::dispatch::Dispatcher;
use self::metrics::Metrics;
use self::monitor::Monitor;
use self::roster::Roster;
use quillpath_api::{Api, ApiArgs};
use quillpath_cells::{CellArgs, Cells};
use quillpath_core::stamp::DiskRole;
use quillpath_directory::{Directory, DirectoryArgs};
use quillpath_node::args::NodeArgs;
use quillpath_node::clock;
use quillpath_node::link::Network;
use quillpath_node::{shutdown, stamp};
use quillpath_tenants::Tenants;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: NodeArgs,

    /// Folder in which to remember models' definitions, purges and usage across restarts
    /// [default: ~/.local/state/quillpath/routers/NAME]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,

    /// The most tokens of a prompt and its answer, for one model of real engines or for all. Engines
    /// that hold fewer are turned away. May be repeated [default: the least of a model's first engines]
    #[arg(long, value_name = "[MODEL=]TOKENS", value_delimiter = ',')]
    pub window: Vec<DeclaredWindow>,

    #[command(flatten)]
    pub api: ApiArgs,

    #[command(flatten)]
    pub directory: DirectoryArgs,

    #[command(flatten)]
    pub cells: CellArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let stop = shutdown::requested();
    let directory = Directory::new(&args.directory);
    let ledger = directory.ledger().clone();
    let network = Network::new(&args.node.link)?.for_routers();
    ledger.belong_to(&network);
    let cluster = network.declared_cluster()?;
    let data = &args.data.clone().map_or_else(|| default_folder(&args.node.name), Ok)?;
    let stamp = stamp::open(data, cluster, DiskRole::Router)?;
    ledger.read_from(data)?;
    ledger.change(|ledger| ledger.write_as(quillpath_node::mint::number()));
    let tenants = Tenants::open_for_router(args.api.tenants.as_deref())?.in_cluster(ledger.clone());
    let tenants = tenants.saving_in(data);
    let cells = Cells::new(&args.cells, &network, &directory, data)?;
    let api = Api::new(&args.api, tenants, directory.quotas.clone(), Some(data))?;
    let (memos, encoders) = (api.clone(), api.clone());
    directory
        .set_tokenizers(Box::new(move |model| encoders.tokenizers.given(model).tokenizer().id));
    let listing = api.clone();
    directory.set_listed(Box::new(move || {
        let api = listing.clone();
        Box::pin(async move {
            api.tenants().fresh(None).await;
            tokio::task::spawn_blocking(move || api.tenants().tags()).await.ok()?
        })
    }));
    let roster = Roster::start(api.clone(), ledger.clone(), data)?;
    directory.set_departed(Arc::new(move || roster.departed()));
    let asked = api.clone();
    directory.set_informant(Box::new(move |inquiry| {
        let api = asked.clone();
        Box::pin(async move { api.tenants().affirms(&inquiry).await })
    }));
    let (purged, known) = (api.clone(), ledger.clone());
    directory.take_purges((&args.node.name, stamp), network.clone(), move || {
        purged.tenants().end_retired();
        let (memos, retired) = (purged.clone(), known.get().retired());
        tokio::task::spawn_blocking(move || memos.retire(&retired)).map(drop).boxed()
    });
    tokio::spawn(ledger.follow_retirements(move |retired| {
        let memos = memos.clone();
        memos.tenants().end_retired();
        tokio::task::spawn_blocking(move || memos.retire(&retired));
    }));
    let mut registry = quillpath_node::admin::registry();
    let metrics = Metrics::new(clock::now());
    let dispatcher = Arc::new(Dispatcher::new(
        directory.clone(),
        cells.clone(),
        args.window,
        metrics.clone(),
        &mut registry,
    ));
    let quotas = directory.quotas.clone();
    let usage_file = Some(quotas.restore(data)?);
    directory.start(network.clone(), dispatcher.workers()).await?;
    if let Some(cells) = &cells {
        let dispatcher = dispatcher.clone();
        api.belong_to(cells);
        cells.start(move || dispatcher.survey(), &mut registry);
    }
    let members = directory.clone();
    let peers = move || (members.routers(), members.is_ready());
    tokio::spawn(quotas.clone().link(network.clone(), peers));

    let monitor = Monitor::new(
        &args.node.name,
        network,
        directory.clone(),
        metrics.clone(),
        dispatcher.clone(),
        api.clone(),
        cells.clone(),
    );
    let parts = admin::Parts {
        api: api.clone(),
        directory: directory.clone(),
        metrics: metrics.clone(),
        monitor: monitor.clone(),
        dispatcher: dispatcher.clone(),
        cells,
    };
    let admin = admin::serve(&args.node, parts, registry).await?;
    tokio::spawn(quillpath_node::weight::follow_lateness());
    tracing::info!("serving clients on {}", api.address());
    let leaving = monitor.clone();
    let stop = stop.map(|()| leaving.note_leaving());
    monitor.run_while(admin, quotas.saving(usage_file, api.serve(dispatcher, metrics, stop))).await;
    directory.sign_off().await;
    Ok(())
}

/// The folder of a router that has no `--data`.
pub fn default_folder(name: &str) -> Result<PathBuf> {
    let state = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
        .filter(|folder| folder.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    Ok(state
        .context("give --data, since this user has no home folder")?
        .join("quillpath/routers")
        .join(name))
}
