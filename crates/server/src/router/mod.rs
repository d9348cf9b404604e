//! The router: any number run side by side, each with the whole index.

pub mod admin;
pub mod api;
pub mod directory;
mod dispatch;
pub mod metrics;
mod page;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;

use self::api::{Api, ApiArgs};
use self::directory::{Directory, DirectoryArgs};
use self::dispatch::Dispatcher;
use self::metrics::Metrics;
use crate::args::NodeArgs;
use crate::link::Network;
use crate::shutdown;
use crate::tenants::Tenants;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: NodeArgs,

    /// Folder in which to remember models' definitions and removed tenants across restarts
    /// [default: learn them again from the workers and stores]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,

    #[command(flatten)]
    pub api: ApiArgs,

    #[command(flatten)]
    pub directory: DirectoryArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let stop = shutdown::requested();
    let directory = Directory::new(&args.directory);
    let ledger = directory.ledger().clone();
    args.data.as_deref().map(|folder| ledger.keep_in(folder)).transpose()?;
    let tenants = Tenants::open(args.api.tenants.as_deref())?;
    let api = Api::new(&args.api, tenants.in_cluster(ledger.clone(), args.data.as_deref())?)?;
    let memos = api.clone();
    tokio::spawn(ledger.follow_retirements(move |retired| {
        let memos = memos.clone();
        tokio::task::spawn_blocking(move || memos.retire(&retired));
    }));
    let mut registry = crate::admin::registry();
    let dispatcher = Arc::new(Dispatcher::new(directory.clone(), &mut registry));
    directory.start(Network::new(&args.node.link)?, dispatcher.workers()).await?;

    let metrics = Metrics::new();
    let parts = admin::Parts {
        api: api.clone(),
        directory,
        metrics: metrics.clone(),
        dispatcher: dispatcher.clone(),
    };
    admin::serve(&args.node, parts, registry).await?;
    tracing::info!("serving clients on {}", api.address());
    api.serve(dispatcher, metrics, stop).await;
    Ok(())
}
