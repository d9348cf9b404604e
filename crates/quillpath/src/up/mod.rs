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
use std::os::unix::process::ExitStatusExt;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use quillpath_bridge::Standing;
use quillpath_load::AdminClient;
use quillpath_migrate::caches::ensure_migrated;
use quillpath_node::args::ModelArgs;
use quillpath_node::{admin, shutdown};
use quillpath_prompt::Tokenizer;
use quillpath_tenants::Tenants;
use rustix::process::Signal;

pub use args::{Args, EXAMPLES};
pub use folder::{Node, Role, lock_of_up, routers_in};
pub use migration::{has_nodes, migrate};
pub use restarted::{report_back, watch};

use crate::cli::edits::Origin;
use crate::cli::{Cli, Command};
use children::{Children, log_excerpt};
use folder::Folder;
use ports::Ports;

/// For a stand-in's whole drain, and for what a bridge does after its `--drain-s`.
const WORKER_GRACE: Duration = Duration::from_secs(25);

pub async fn run(args: Args, origin: Option<Origin>) -> anyhow::Result<()> {
    let args = Args { has_file: origin.is_some(), ..args };
    let mut stop = std::pin::pin!(shutdown::requested());
    let began = Instant::now();
    let mut cluster = tokio::select! {
        cluster = Cluster::spawn(&args) => cluster?,
        () = &mut stop => return Ok(()),
    };
    // A router may serve before the cluster is ready, so from here on every way out drains.
    let served = tokio::select! {
        biased;
        () = &mut stop => Ok(()),
        failed = serve(&mut cluster, &args, origin, began) => failed,
    };
    let stop_now = shutdown::requested();
    tracing::info!("draining; a second signal kills the nodes");
    let stopped = tokio::select! {
        stopped = cluster.stop() => stopped,
        () = stop_now => Err(anyhow!("a second signal killed the nodes that were still draining")),
    };
    if let (Err(_), Err(also)) = (&served, &stopped) {
        tracing::warn!("{also:#}");
    }
    served.and(stopped)
}

/// Returns only if the start fails.
async fn serve(
    cluster: &mut Cluster,
    args: &Args,
    origin: Option<Origin>,
    began: Instant,
) -> anyhow::Result<()> {
    cluster.become_ready(args).await?;
    if let Some(origin) = origin {
        listing::follow(origin, args, cluster)?;
    }
    // Whoever started us may have closed the pipe, and the cluster is of use without it.
    writeln!(std::io::stdout(), "{}", cluster.summary(began.elapsed())).ok();
    loop {
        let (node, status) = cluster.children.next_exit().await;
        let log = node.log.display();
        tracing::warn!(node = node.name, %status, %log, "a node ended and stays down");
    }
}

/// Running nodes. Dropping this kills them.
pub struct Cluster {
    nodes: Vec<Node>,
    /// As they stood when the cluster was ready.
    engines: Vec<Standing>,
    /// No other host can have joined them.
    is_whole: bool,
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
        let mut cluster = Self::spawn(args).await?;
        cluster.become_ready(args).await?;
        Ok(cluster)
    }

    async fn spawn(args: &Args) -> anyhow::Result<Self> {
        check(args)?;
        let mut clusters = cells::split(args)?;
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
        if args.hosts.join.is_empty() {
            declare_model(args, &mut nodes)?;
        }
        for (args, nodes) in clusters.iter().zip(nodes.chunk_by_mut(|a, b| a.cell == b.cell)) {
            identity::settle(args, &folder, nodes).await?;
        }

        let (is_whole, children) = (args.hosts.advertise.is_none(), Children::new()?);
        let mut cluster =
            Self { nodes, engines: Vec::new(), is_whole, children, folder, _ports: ports };
        let roles = Vec::from_iter(cluster.nodes.iter().map(|node| node.role));
        for node in &mut cluster.nodes {
            let alike = roles.iter().filter(|&&role| role == node.role).count();
            cluster.children.spawn(node, alike)?;
        }
        Ok(cluster)
    }

    async fn become_ready(&mut self, args: &Args) -> anyhow::Result<()> {
        let client = AdminClient::new(args.hosts.admin_token_file.as_deref())?;
        let limit = Duration::from_secs(args.ready_timeout.into());
        self.engines = tokio::select! {
            biased;
            (node, status) = self.children.next_exit() => {
                bail!("{} ended while starting ({status})\n{}", node.name, log_excerpt(&node.log))
            }
            ready = ready::wait(&self.nodes, &client, limit, args.hosts.join.is_empty()) => ready?,
        };
        self.folder.publish(&self.nodes)
    }

    /// Cell by cell: routers first, then stores, then workers or the bridge.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Drains the nodes, and kills those that take too long. It fails unless all have ended well.
    ///
    /// Routers finish their answers while the workers still run, and workers their writes while the
    /// stores do.
    pub async fn stop(mut self) -> anyhow::Result<()> {
        let (mut exits, mut problems) = (Vec::new(), Vec::new());
        for role in [Role::Router, Role::Worker, Role::Bridge, Role::Store] {
            let alike = Vec::from_iter(self.nodes.iter().filter(|node| node.role == role));
            let Some(grace) = alike.first().map(|node| grace_of(node)) else { continue };
            let children = self.children.drain(role, &mut exits);
            let ended = async { tokio::join!(children, restarted::drain(alike)) };
            if tokio::time::timeout(grace, ended).await.is_err() {
                let role = role.as_str();
                problems.push(format!("a {role} had not drained after {grace:?}, and is killed"));
            }
        }
        for (node, status) in exits {
            // The signal itself ends only a node that is too new to have any work.
            let is_done = status.success() || status.signal() == Some(Signal::TERM.as_raw());
            // When the whole cluster stops, no store stays to take blocks over, or needs to.
            let has_no_heir = self.is_whole && node.role == Role::Store && status.code() == Some(1);
            if !is_done && !has_no_heir {
                let excerpt = log_excerpt(&node.log);
                problems.push(format!("{} did not stop well ({status})\n{excerpt}", node.name));
            }
        }
        ensure!(problems.is_empty(), "{}", problems.join("\n"));
        Ok(())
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

/// How long a node may take to drain.
fn grace_of(node: &Node) -> Duration {
    match parse_command_line(node) {
        Ok(Command::Worker(_)) => WORKER_GRACE,
        Ok(Command::Bridge(bridge)) => Duration::from_secs(bridge.drain_s.into()) + WORKER_GRACE,
        Ok(Command::Store(crate::cli::Store::Run(store))) => store.stop_limit(),
        // A router keeps to its own `--drain-s`.
        _ => Duration::MAX,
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
