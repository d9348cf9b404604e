//! `quillpath status`: what the live page shows, in a terminal.

mod leftovers;
mod report;

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use quillpath_router::monitor::Level;

use self::leftovers::leftovers;
use self::report::{Reports, cell_of};
use crate::client::{RouterArgs, router_status};
use crate::up::engines;

pub const EXAMPLES: &str = "\
Examples:
  quillpath status --dir cluster
  quillpath status --admin router.example:8001 --admin-token-file admin.token --json

It exits with 1 in an outage, if a router has a bad tenants file, or if a router that it asks does
not answer or is not ready.";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    routers: RouterArgs,

    /// Print one line of JSON for each router
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (client, routers) = args.routers.connect()?;
    let (mut statuses, mut problems) = (Vec::new(), Vec::new());
    let answers = join_all(routers.iter().map(|admin| router_status(&client, admin))).await;
    let answering = routers.iter().zip(&answers).find(|it| it.1.is_ok()).map(|it| it.0);
    for answer in answers {
        match answer {
            Ok(status) => statuses.push(status),
            Err(error) => problems.push(format!("{error:#}")),
        }
    }
    // Every router describes its whole cell, so one report on each is enough.
    let cells = statuses.chunk_by(|a, b| cell_of(a) == cell_of(b));
    let worst =
        Vec::from_iter(cells.filter_map(|it| it.iter().rev().max_by_key(|it| it.health.level)));
    let mut lines: Vec<_> = match args.json {
        true => statuses.iter().map(serde_json::to_string).collect::<Result<_, _>>()?,
        false => Vec::from_iter((!worst.is_empty()).then(|| Reports(&worst).to_string())),
    };
    if let Some(dir) = args.routers.dir.as_deref().filter(|_| !args.json) {
        lines.extend(engines::not_joined(&client, dir).await);
    }
    if let Some(admin) = answering.filter(|_| !args.json) {
        lines.extend(leftovers(&client, admin).await);
    }
    match lines.iter().try_for_each(|text| writeln!(std::io::stdout(), "{text}")) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
        written => written.context("cannot write the status")?,
    }
    let unready = statuses.iter().filter(|status| !status.ready);
    problems.extend(unready.map(|status| format!("{} is not ready", status.name)));
    let all = statuses.iter().flat_map(|status| &status.cluster.routers);
    let bad =
        BTreeSet::from_iter(all.filter(|it| it.tenants_file.fault.is_some()).map(|it| &it.name));
    problems.extend(bad.iter().map(|name| format!("{name} has a bad tenants file")));
    if worst.iter().any(|status| status.health.level == Level::Outage) {
        problems.push("the cluster has an outage".into());
    }
    ensure!(problems.is_empty(), "{}", problems.join("\n       "));
    Ok(())
}
