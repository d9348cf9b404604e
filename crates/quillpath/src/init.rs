//! `quillpath init`: begins a cluster, by minting its id and writing its first ledger.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use quillpath_directory::trade_ledgers;
use quillpath_node::args::{host_and_port, node_name};
use quillpath_node::ledger::{SharedLedger, found_in, unix_time};
use quillpath_node::link::{LinkArgs, Network};
use quillpath_node::mint::mint;
use tokio::net::lookup_host;

use crate::output::{remark, say};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub const EXAMPLES: &str = "\
Example:
  export QUILLPATH_CLUSTER_ID=$(quillpath init --data router-0)

Run it once for a cluster or a cell, and give the id that it prints to every router and store.
`quillpath up` does this by itself.

With --cluster-id it begins that cluster's ledger again. Do that only if every copy is lost, since
removed keys work again wherever a tenants file still has them.";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("place").required(true))]
pub struct Args {
    /// The first router's --data folder
    #[arg(long, value_name = "DIR", group = "place")]
    data: Option<PathBuf>,

    /// The first router's --name, if it has no --data
    #[arg(long, value_parser = node_name, group = "place")]
    name: Option<String>,

    /// The --listen addresses of routers that run already, and wait for a ledger. It changes
    /// nothing if one of them has a ledger
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = host_and_port)]
    #[arg(group = "place", requires = "cluster_id")]
    routers: Vec<String>,

    #[command(flatten)]
    link: LinkArgs,
}

pub async fn run(Args { data, name, routers, link }: Args) -> Result<()> {
    let folder = data.map(Ok).or(name.as_deref().map(quillpath_router::default_folder));
    let cluster = link.cluster_id.unwrap_or_else(mint);
    match folder {
        Some(folder) => found_in(&folder?, cluster)?,
        None => found_at(&routers, &Network::new(&link)?.for_routers()).await,
    }
    say!("{cluster}");
    Ok(())
}

async fn found_at(routers: &[String], network: &Network) {
    let ledger = SharedLedger::default();
    ledger.belong_to(network);
    trade_with_all(&ledger, network, routers).await;
    if ledger.get().nonce().is_some() {
        return remark!("The cluster has a ledger already.");
    }
    ledger.change(|it| it.found(quillpath_node::mint::number(), unix_time()));
    trade_with_all(&ledger, network, routers).await;
}

/// Tries until every address behind those names has answered.
async fn trade_with_all(ledger: &SharedLedger, network: &Network, routers: &[String]) {
    let trade = async |name: &String| {
        let found = lookup_host(name).await.with_context(|| format!("cannot resolve {name}"))?;
        let trades = found.map(async |it| trade_ledgers(ledger, network, &it.to_string()).await);
        try_join_all(trades).await
    };
    let mut told = String::new();
    while let Err(error) = try_join_all(routers.iter().map(trade)).await {
        if std::mem::replace(&mut told, format!("{error:#}")) != told {
            remark!("{told}; trying again every second");
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
