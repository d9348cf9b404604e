//! What `up` does about `--engines`: it checks them, waits for them, and says how they stand.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use quillpath_bridge::{Source, Stage, Standing};
use quillpath_core::ledger::Ledger;
use quillpath_load::{AdminClient, printable};
use quillpath_node::state::StateFile;
use tokio::time::{Instant, sleep};

use super::folder::nodes_in;
use super::{Args, Node, Role};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Once one engine serves, those that answer get so long to follow. Any can join later.
const STRAGGLERS: Duration = Duration::from_secs(10);

/// A router that took the port of an engine which is still loading would pass for that engine.
pub fn check_ports(args: &Args) -> anyhow::Result<()> {
    let first = u32::from(args.port);
    let ours = first..first + 3 * u32::from(args.routers);
    for source in args.engines.iter().filter(|_| first > 0) {
        let (Source::One(target) | Source::Dns(target)) = source;
        let is_here = ["localhost", "127.0.0.1", "0.0.0.0"].contains(&&*target.host);
        ensure!(
            !(is_here && ours.contains(&target.port.into())),
            "a router would take the port of {target}; choose another --port"
        );
    }
    Ok(())
}

/// Stand-ins answer with nonsense, so they take the place of engines only if they were asked for.
pub fn check_stand_ins(args: &Args) -> anyhow::Result<()> {
    if args.asks_for_workers || args.workers == 0 {
        return Ok(());
    }
    ensure!(
        !args.has_empty_engines,
        "the list of engines is empty. Name an engine, or give --workers to start stand-ins"
    );
    let model = &args.model.model;
    for router in fs::read_dir(args.dir.join("routers")).into_iter().flatten().flatten() {
        let ledger = StateFile::new(&router.path(), "ledger.json").peek::<Ledger>();
        ensure!(
            !ledger
                .and_then(|it| it.definition(model))
                .is_some_and(|it| it.spec(model).is_engine()),
            "engines have served {model} in {}. Give --engines, or --workers for stand-ins to \
             answer under that name",
            args.dir.display()
        );
    }
    Ok(())
}

async fn standings(client: &AdminClient, bridge: &Node) -> anyhow::Result<Vec<Standing>> {
    Ok(serde_json::from_slice(client.get(&bridge.admin, "/engines").await?.as_ref())?)
}

/// A line on each engine of the `up` in `dir` of which no router can know.
pub async fn not_joined(client: &AdminClient, dir: &Path) -> Vec<String> {
    let nodes = nodes_in(dir).map(|(nodes, _)| nodes).unwrap_or_default();
    let Some(bridge) = nodes.iter().find(|it| it.role == Role::Bridge) else { return Vec::new() };
    let engines = standings(client, bridge).await.unwrap_or_default();
    engines.iter().filter(|it| it.model.is_none()).map(describe).collect()
}

/// One line on an engine.
pub fn describe(Standing { url, state, model, problem, .. }: &Standing) -> String {
    let has_problem = problem.is_some();
    let (model, problem) =
        (model.as_deref().unwrap_or(""), problem.as_deref().unwrap_or("no answer yet"));
    printable(&match state {
        Stage::Barred => format!("{url} has {model}, but serves nobody: {problem}"),
        Stage::Serving if has_problem => {
            format!("{url} serves {model} without its cache: {problem}")
        }
        Stage::Serving => format!("{url} serves {model}"),
        Stage::Drained => {
            format!("{url} has {model}, and is drained: see `quillpath drain --undo`")
        }
        Stage::Joined => format!("{url} has {model}, and is being tried or is down"),
        Stage::Awaited => format!("{url} does not answer as an engine yet: {problem}"),
        Stage::Unfit if !model.is_empty() => format!("{url} is misconfigured: {problem}"),
        Stage::Unfit => format!("{url} cannot be served: {problem}"),
    })
}

fn is_up(engine: &Standing) -> bool {
    matches!(engine.state, Stage::Serving | Stage::Drained)
}

/// Whether a bridge with these engines becomes ready.
pub(super) fn has_any_come(engines: &[Standing]) -> bool {
    engines.iter().any(|it| is_up(it) || it.state == Stage::Barred)
}

/// Returns once an engine serves or waits to be emptied, and the others do too or have shown why not.
///
/// If none does in time, it fails, unless one of the `routers` has another host's engine.
pub async fn wait(
    client: &AdminClient,
    bridge: &Node,
    routers: &[&Node],
    limit: Duration,
) -> anyhow::Result<Vec<Standing>> {
    let (began, mut first_served, mut told) = (Instant::now(), None, Vec::new());
    loop {
        let engines = standings(client, bridge).await.unwrap_or_default();
        let is_settled = |it: &Standing| is_up(it) || it.problem.is_some();
        if has_any_come(&engines) {
            let waited = first_served.get_or_insert_with(Instant::now).elapsed();
            if engines.iter().all(is_settled) || waited >= STRAGGLERS {
                return Ok(engines);
            }
        } else if began.elapsed() >= limit
            || !engines.is_empty() && engines.iter().all(|it| it.state == Stage::Unfit)
        {
            for router in routers {
                if super::ready::check_engines(router, client).await.is_ok() {
                    return Ok(engines);
                }
            }
            let lines = String::from_iter(engines.iter().map(|it| format!("\n  {}", describe(it))));
            bail!(
                "no engine serves after {:.0?}; see {}{lines}",
                began.elapsed(),
                bridge.log.display()
            );
        }
        for line in engines.iter().filter(|it| it.problem.is_some()).map(describe) {
            if !told.contains(&line) {
                tracing::warn!("{line}");
                told.push(line);
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
