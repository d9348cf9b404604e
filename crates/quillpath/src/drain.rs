//! `quillpath drain`: takes a worker or an engine out of service, or puts it back.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use quillpath_bridge::Target;
use quillpath_router::admin::{Drain, Drained, Status};
use quillpath_router::monitor::{NodeStatus, State};
use tokio::time::{Instant, sleep};

use crate::client::{RouterArgs, router_status};
use crate::names::{ask, check};
use crate::output::{remark, say};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub const EXAMPLES: &str = "\
Examples:
  quillpath drain worker-3 --dir cluster
  quillpath drain http://gpu-1:8000 --dir cluster
  quillpath drain worker-3 --undo --admin router:8001

A drain lasts until --undo, through any restart of the worker, its bridge or the routers.";

#[derive(clap::Args)]
pub struct Args {
    /// A worker or engine, as `quillpath status` names it, or the URL of an engine of --engines
    name: String,

    /// Give it work again
    #[arg(long)]
    undo: bool,

    /// Exit with 1 if it has not followed by then. The order stands
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait_s: u32,

    #[command(flatten)]
    routers: RouterArgs,
}

pub async fn run(Args { name, undo, wait_s, routers }: Args) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(wait_s.into());
    let name = name.parse::<Target>().map_or(name, |url| url.to_string());
    let order = Drain { name: name.clone(), undo };
    let Drained { workers, receipt } = ask(&routers, "/drain", &order).await?;
    let (client, admins) = routers.connect()?;
    let mut has_told = false;
    while !workers.is_empty() {
        let views = join_all(admins.iter().map(|it| router_status(&client, it))).await;
        let views = Vec::from_iter(views.into_iter().flatten());
        let Some(obstacle) = obstacle(&views, &workers, undo)? else { break };
        ensure!(Instant::now() < deadline, "{obstacle} after {wait_s} s. The order stands");
        if !std::mem::replace(&mut has_told, true) {
            remark!("Waiting, since {obstacle}.");
        }
        sleep(LOOK_INTERVAL).await;
    }
    check(&receipt)?;
    match (undo, workers.is_empty()) {
        (false, false) => {
            say!("{name} has no work, and gets none until you repeat this with --undo.")
        }
        (true, false) => say!("{name} is no longer drained."),
        (true, true) => say!("{name} is not linked, and will get work when it returns."),
        (false, true) => say!("{name} is not linked, and stays drained when it returns."),
    }
    Ok(())
}

/// What is yet to happen. A worker's own report counts all routers' jobs, and once it says that it
/// drains, it refuses any more.
fn obstacle(views: &[Status], workers: &[Arc<str>], undo: bool) -> Result<Option<String>> {
    for worker in workers {
        let all = views.iter().flat_map(|it| it.nodes.iter().chain(&it.gone));
        let (gone, linked): (Vec<_>, Vec<_>) =
            all.filter(|it| it.name == *worker).partition(|it| it.state.is_gone());
        if linked.is_empty() && gone.is_empty() {
            return Ok(Some(format!("no router lists {worker}")));
        }
        if linked.is_empty() && gone.iter().all(|it| it.state == State::Lost) {
            bail!("{worker} has been lost, so its work is unknown. The order stands");
        }
        let lag = |it: &NodeStatus| match it.load.filter(|_| it.state != State::Silent) {
            Some(load) if load.draining != undo => {
                (!undo && load.jobs > 0).then(|| format!("{worker} has {} job(s)", load.jobs))
            }
            Some(_) if undo => Some(format!("{worker} is still draining")),
            _ => Some(format!("{worker} has not answered")),
        };
        if let Some(lag) = linked.into_iter().find_map(lag) {
            return Ok(Some(lag));
        }
    }
    Ok(None)
}
