//! Waits until a new cluster can be used.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{bail, ensure};
use quillpath_bridge::{Stage, Standing};
use quillpath_cells::CellState;
use quillpath_load::{AdminClient, printable};
use quillpath_router::admin::Redefine;
use quillpath_router::monitor::State;
use tokio::time::{Instant, sleep};

use super::children::log_excerpt;
use super::{Node, Role, engines};
use crate::client::{give_order, router_status};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const WARNING_INTERVAL: Duration = Duration::from_secs(15);

/// Returns once every node says that it is ready, and every router credits every other node.
/// It gives the bridge's engines, of which at least one serves, unless another host's does.
///
/// With `defines`, the workers' model becomes what its name stands for. That outlasts this run and
/// reaches other hosts, so it is done only once every node has shown that it can start.
pub async fn wait(
    nodes: &[Node],
    client: &AdminClient,
    limit: Duration,
    defines: bool,
) -> anyhow::Result<Vec<Standing>> {
    let began = Instant::now();
    let mut watch = Watch { began, limit, next_warning: began + WARNING_INTERVAL };
    let (mut engines, mut cells) = (Vec::new(), Vec::new());
    for cluster in nodes.chunk_by(|a, b| a.cell == b.cell) {
        engines.extend(wait_for_cluster(cluster, client, &mut watch, defines).await?);
        if let Some(cell) = cluster[0].cell.as_deref()
            && cluster[0].role == Role::Router
            && !is_wholly_drained(&cluster[0], client).await?
        {
            cells.push(cell);
        }
    }
    let has_workers = nodes.iter().any(|node| node.role == Role::Worker);
    for router in
        nodes.iter().filter(|it| it.role == Role::Router && has_workers && cells.len() > 1)
    {
        watch.until(router, || check_cells(router, &cells, client)).await?;
    }
    Ok(engines)
}

async fn wait_for_cluster(
    nodes: &[Node],
    client: &AdminClient,
    watch: &mut Watch,
    defines: bool,
) -> anyhow::Result<Vec<Standing>> {
    let (routers, holders): (Vec<_>, Vec<_>) = nodes.iter().partition(|n| n.role == Role::Router);
    let worker = holders.iter().find(|node| node.role == Role::Worker);
    if let Some((router, worker)) = routers.first().zip(worker).filter(|_| defines) {
        for node in nodes {
            // A worker cannot be ready while its name stands for something else.
            let path = if node.role == Role::Worker { "/live" } else { "/ready" };
            watch.until(node, || client.get(&node.admin, path)).await?;
        }
        let order = serde_json::to_string(&Redefine { like: worker.name.clone() })?;
        watch.until(worker, || give_order(client, &router.admin, "/redefine", &order)).await?;
    }
    let bridge = holders.iter().find(|node| node.role == Role::Bridge);
    let mut engines = match bridge {
        Some(bridge) => engines::wait(client, bridge, &routers, watch.limit).await?,
        None => Vec::new(),
    };
    let others = holders.iter().filter(|node| node.role != Role::Bridge).map(|node| &*node.name);
    let names = Vec::from_iter(others);
    // Routers come last: they can only know of nodes that are up.
    let is_awaited = |it: &&&Node| it.role != Role::Bridge || engines::has_any_come(&engines);
    for node in holders.iter().filter(is_awaited).chain(&routers) {
        watch.until(node, || check(node, &names, client)).await?;
    }
    if bridge.is_some() {
        for router in routers {
            watch.until(router, || check_engines(router, client)).await?;
            find_misfits(router, client, &mut engines).await?;
        }
    }
    Ok(engines)
}

struct Watch {
    began: Instant,
    limit: Duration,
    next_warning: Instant,
}

impl Watch {
    /// Blames `node` if the time runs out before an attempt succeeds.
    async fn until<T, F>(&mut self, node: &Node, attempt: impl Fn() -> F) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        while let Err(cause) = attempt().await {
            if self.began.elapsed() >= self.limit {
                let (limit, excerpt) = (self.limit, log_excerpt(&node.log));
                bail!("{} was not ready within {limit:?}: {cause:#}\n{excerpt}", node.name);
            }
            if Instant::now() >= self.next_warning {
                self.next_warning += WARNING_INTERVAL;
                tracing::warn!("still waiting for {}; {}", node.name, log_excerpt(&node.log));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

async fn check(node: &Node, holders: &[&str], client: &AdminClient) -> anyhow::Result<()> {
    client.get(&node.admin, "/ready").await?;
    if node.role == Role::Router {
        let status = router_status(client, &node.admin).await?;
        let credited: HashSet<&str> =
            status.nodes.iter().filter(|known| known.credited).map(|known| &*known.name).collect();
        if let Some(missing) = holders.iter().find(|holder| !credited.contains(*holder)) {
            bail!("it has not caught up with {missing}");
        }
    }
    Ok(())
}

/// Other cells would then wait in vain for it to take requests.
async fn is_wholly_drained(router: &Node, client: &AdminClient) -> anyhow::Result<bool> {
    let nodes = router_status(client, &router.admin).await?.nodes;
    let mut workers = nodes.iter().filter(|it| it.role == "worker" && !it.state.is_gone());
    Ok(workers.all(|it| it.state == State::Draining))
}

async fn check_cells(router: &Node, cells: &[&str], client: &AdminClient) -> anyhow::Result<()> {
    let mut seen = router_status(client, &router.admin).await?.cells;
    seen.retain(|it| it.state != CellState::Down && it.trouble().is_none());
    match cells.iter().find(|cell| seen.iter().all(|it| *it.name != ***cell)) {
        Some(missing) => bail!("it sends no requests to the cell {missing}"),
        None => Ok(()),
    }
}

/// A bridge is ready a moment before routers hear that its engine has passed its trial.
pub(super) async fn check_engines(router: &Node, client: &AdminClient) -> anyhow::Result<()> {
    let status = router_status(client, &router.admin).await?;
    let models = status.cluster.models;
    let is_drained = status.nodes.iter().any(|it| it.state == State::Draining);
    ensure!(
        is_drained || models.iter().any(|model| model.workers > 0),
        "it has no engine that serves"
    );
    Ok(())
}

/// Marks the engines that are misconfigured, which only routers know. Fails if all are.
async fn find_misfits(
    router: &Node,
    client: &AdminClient,
    engines: &mut [Standing],
) -> anyhow::Result<()> {
    let status = router_status(client, &router.admin).await?;
    for engine in engines {
        // A data-parallel rank adds its number to its engine's name.
        let is_its = |worker: &str| {
            worker.strip_prefix(&engine.name).is_some_and(|it| it.is_empty() || it.starts_with('.'))
        };
        if let Some((_, problem)) = status.misconfigured.iter().find(|it| is_its(it.0)) {
            (engine.state, engine.problem) = (Stage::Unfit, Some(problem.clone()));
        }
    }
    let mut workers = status.nodes.iter().filter(|it| it.role == "worker");
    let is_any_used = workers.any(|it| !status.misconfigured.contains_key(&it.name));
    for (worker, problem) in status.misconfigured {
        tracing::warn!("{}", printable(&format!("{worker} is misconfigured: {problem}")));
    }
    ensure!(is_any_used, "no engine serves, since each is misconfigured");
    Ok(())
}
