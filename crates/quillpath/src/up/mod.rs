//! `quillpath up`: starts one process for each node, and stops them all together.

mod args;
mod capacity;
mod cells;
mod children;
pub mod engines;
mod folder;
mod identity;
mod listing;
mod migration;
mod owner;
mod plan;
mod ports;
mod ready;
mod restarted;

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use quillpath_bridge::Standing;
use quillpath_load::AdminClient;
use quillpath_migrate::caches::ensure_migrated;
use quillpath_node::args::ModelArgs;
use quillpath_node::{admin, shutdown};
use quillpath_prompt::Tokenizer;
use quillpath_tenants::Tenants;

pub use args::{Args, EXAMPLES};
pub use folder::{Node, Role, lock_of_up, routers_in};
pub use migration::{has_nodes, migrate};
pub use restarted::{report_back, watch};

use crate::cli::edits::Origin;
use crate::cli::{Cli, Command};
use children::{Children, log_excerpt};
use folder::Folder;
use ports::Ports;

const WORKER_GRACE: Duration = Duration::from_secs(25);

pub async fn run(args: Args, origin: Option<Origin>) -> anyhow::Result<()> {
    let args = Args { has_file: origin.is_some(), ..args };
    let mut stop = std::pin::pin!(shutdown::requested());
    let began = Instant::now();
    let mut cluster = tokio::select! {
        cluster = Cluster::start(&args) => cluster?,
        () = &mut stop => return Ok(()),
    };
    if let Some(origin) = origin {
        listing::follow(origin, &args, &cluster)?;
    }
    // Whoever started us may have closed the pipe, and the cluster is of use without it.
    writeln!(std::io::stdout(), "{}", cluster.summary(began.elapsed())).ok();
    loop {
        tokio::select! {
            (node, status) = cluster.children.next_exit() => {
                let log = node.log.display();
                tracing::warn!(node = node.name, %status, %log, "a node ended and stays down");
            }
            () = &mut stop => break,
        }
    }
    let stop_now = shutdown::requested();
    tracing::info!("draining; a second signal kills the nodes");
    tokio::select! {
        () = cluster.stop() => {}
        () = stop_now => {}
    }
    Ok(())
}

/// Running nodes. Dropping this kills them.
pub struct Cluster {
    nodes: Vec<Node>,
    /// As they stood when the cluster was ready.
    engines: Vec<Standing>,
    // Dropped in this order: the nodes end before their folder and ports are given up.
    children: Children,
    folder: Folder,
    _ports: Ports,
}

impl Cluster {
    /// Checks `args`, starts the nodes, waits until they are ready and writes `cluster.json`.
    ///
    /// If it fails or is cancelled, no node is left running.
    pub async fn start(args: &Args) -> anyhow::Result<Self> {
        check(args)?;
        let mut clusters = cells::split(args)?;
        let client = AdminClient::new(args.hosts.admin_token_file.as_deref())?;
        let folder = Folder::open(&args.dir)?;
        for cluster in &mut clusters {
            cluster.stores = args.stores.max(folder.stores_with_data(&cluster.prefix()));
            if cluster.stores > args.stores {
                tracing::warn!(
                    "starting {} stores, since no purge would reach the blocks of one that is left \
                     out. To have fewer, delete the last folders in {}, start again, and run \
                     `quillpath node forget NAME` for each",
                    cluster.stores,
                    folder.stores().display()
                );
            }
        }
        identity::draft(&clusters, &folder)?;
        let (mut nodes, ports) = plan::plan(&clusters, args.stores, &folder)?;
        for alike in nodes.chunk_by_mut(|a, b| a.role == b.role) {
            // Only the parsed flags tell whether --router-arg or a variable has asked for TLS.
            if let Command::Router(router) = parse_command_line(&alike[0])?
                && router.api.tls_cert.is_some()
            {
                for url in alike.iter_mut().filter_map(|router| router.url.as_mut()) {
                    *url = url.replacen("http:", "https:", 1);
                }
            }
        }
        checked_bridge(&nodes)?;
        let defines = args.hosts.join.is_empty();
        if defines {
            declare_model(args, &mut nodes)?;
        }
        for (args, nodes) in clusters.iter().zip(nodes.chunk_by_mut(|a, b| a.cell == b.cell)) {
            identity::settle(args, &folder, nodes).await?;
        }

        let mut cluster =
            Self { nodes, engines: Vec::new(), children: Children::new()?, folder, _ports: ports };
        let roles = Vec::from_iter(cluster.nodes.iter().map(|node| node.role));
        for node in &mut cluster.nodes {
            let alike = roles.iter().filter(|&&role| role == node.role).count();
            cluster.children.spawn(node, alike)?;
        }
        let limit = Duration::from_secs(args.ready_timeout.into());
        cluster.engines = tokio::select! {
            biased;
            (node, status) = cluster.children.next_exit() => {
                bail!("{} ended while starting ({status})\n{}", node.name, log_excerpt(&node.log))
            }
            ready = ready::wait(&cluster.nodes, &client, limit, defines) => ready?,
        };
        cluster.folder.publish(&cluster.nodes)?;
        Ok(cluster)
    }

    /// Cell by cell: routers first, then stores, then workers or the bridge.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Drains the nodes, and kills those that take too long.
    ///
    /// Routers finish their answers while the workers still run, and workers their writes while the
    /// stores do. A router keeps to its own `--drain-s`, which may be of any length.
    pub async fn stop(mut self) {
        let store = self.nodes.iter().find(|node| node.role == Role::Store);
        let store_grace = match store.map(parse_command_line) {
            Some(Ok(Command::Store(crate::cli::Store::Run(store)))) => store.stop_limit(),
            _ => Duration::ZERO,
        };
        let graces = [Duration::MAX, WORKER_GRACE, WORKER_GRACE, store_grace];
        for (role, grace) in
            [Role::Router, Role::Worker, Role::Bridge, Role::Store].into_iter().zip(graces)
        {
            let alike = self.nodes.iter().filter(|node| node.role == role).collect();
            let ended = async { tokio::join!(self.children.drain(role), restarted::drain(alike)) };
            if tokio::time::timeout(grace, ended).await.is_err() {
                tracing::warn!(role = role.as_str(), ?grace, "some nodes did not drain in time");
            }
        }
    }

    fn summary(&self, took: Duration) -> String {
        let mut lines = vec![format!("{} nodes are ready after {took:.1?}.", self.nodes.len())];
        for Node { name, url, admin, address, .. } in self.nodes() {
            if let Some(url) = url {
                lines.push(format!("  {name}: API {url}/v1, live page {admin}, nodes {address}"));
            }
        }
        lines.extend(self.engines.iter().map(|it| format!("  {}", engines::describe(it))));
        lines.push(format!("{} lists them. Ctrl-C stops them.", self.folder.manifest().display()));
        lines.join("\n")
    }
}

/// Finds the mistakes that would otherwise show only in some node's log.
pub fn check(args: &Args) -> anyhow::Result<()> {
    let hosts = &args.hosts;
    ensure!(
        [args.routers, args.workers, args.stores, args.bridges()] != [0; 4],
        "there is nothing to start: --routers, --workers and --stores are all 0"
    );
    ensure!(
        args.routers > 0 || !hosts.join.is_empty(),
        "--routers 0 needs --join, to name the routers on other hosts"
    );
    ensure!(
        args.workers == 0 || hosts.join.is_empty() || hosts.block_secret_file.is_some(),
        "workers that --join need the --block-secret-file of the cluster's other workers"
    );
    ensure!(
        args.stores == 0
            || args.stores >= args.copies.store_copies.into()
            || hosts.advertise.is_some(),
        "--store-copies {} needs as many --stores",
        args.copies.store_copies
    );
    ensure!(args.workers == 0 || args.engines.is_empty(), "--engines starts no --workers");
    hosts.admin_token_file.as_deref().map(admin::read_token).transpose()?;
    Tenants::open(args.tenants.as_deref())?;
    args.tenants.iter().try_for_each(|file| ensure_migrated(file, &args.dir))?;
    Tokenizer::load(args.model.tokenizer.as_deref())?;
    engines::check_ports(args)?;
    engines::check_stand_ins(args)?;
    capacity::check_open_files(args)?;
    Ok(())
}

/// Plans the nodes in a scratch folder, which checks their flags. Gives the bridge's.
pub fn rehearse(args: &Args) -> anyhow::Result<Option<quillpath_bridge::Args>> {
    let scratch = tempfile::tempdir()?;
    // Free ports and disk are for the real start to find.
    let mut args = Args { port: 0, store_blocks: None, store_bytes: None, ..args.clone() };
    (args.hosts.bind, args.hosts.port_range) = (None, None);
    let folder = Folder::open(scratch.path())?;
    checked_bridge(&plan::plan(&cells::split(&args)?, args.stores, &folder)?.0)
}

fn checked_bridge(nodes: &[Node]) -> anyhow::Result<Option<quillpath_bridge::Args>> {
    match nodes.last().map(parse_command_line).transpose()? {
        Some(Command::Bridge(bridge)) => bridge.check().map(|()| Some(*bridge)),
        _ => Ok(None),
    }
}

/// Tells the routers what the stand-ins' model is. An `up` that joins a cluster has no such say.
fn declare_model(args: &Args, nodes: &mut [Node]) -> anyhow::Result<()> {
    let worker = nodes.iter().find(|node| node.role == Role::Worker);
    let ModelArgs { model, profile, .. } = match worker.map(parse_command_line).transpose()? {
        Some(Command::Worker(worker)) => worker.model,
        // Its workers may be on other hosts.
        _ if args.engines.is_empty() => args.model.clone(),
        _ => return Ok(()),
    };
    for router in nodes.iter_mut().filter(|node| node.role == Role::Router) {
        // Before the user's own, since the last for a name counts.
        router.argv.insert(2, format!("--expect-model={model}={}", profile.as_str()));
    }
    Ok(())
}

fn parse_command_line(node: &Node) -> anyhow::Result<Command> {
    Cli::read(node.argv.iter().map(Into::into)).map(|cli| cli.command).map_err(|error| {
        anyhow!("a {} would not start: {}", node.role.as_str(), crate::cli::cause(&error))
    })
}
