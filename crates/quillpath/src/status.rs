//! `quillpath status`: what the live page shows, in a terminal.

use std::fmt::{self, Display, Formatter};
use std::io::{ErrorKind, Write};

use anyhow::{Context, ensure};
use quillpath_server::router::admin::{NodeStatus, Status};
use quillpath_server::router::metrics::Traffic;

use crate::client::{RouterArgs, router_status};

pub const EXAMPLES: &str = "\
Examples:
  quillpath status --dir cluster
  quillpath status --admin router.example:8001 --admin-token-file admin.token --json

It exits with 1 if a router does not answer or is not ready.";

/// Rows in each table. `--json` lists every node.
const ROWS: usize = 5;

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
    let mut problems = Vec::new();
    for admin in &routers {
        let status = match router_status(&client, admin).await {
            Ok(status) => status,
            Err(error) => {
                problems.push(format!("{error:#}"));
                continue;
            }
        };
        let text =
            if args.json { serde_json::to_string(&status)? } else { Report(&status).to_string() };
        match writeln!(std::io::stdout(), "{text}") {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
            written => written.context("cannot write the status")?,
        }
        problems.extend((!status.ready).then(|| format!("{} is not ready", status.name)));
    }
    ensure!(problems.is_empty(), "{}", problems.join("\n       "));
    Ok(())
}

struct Report<'a>(&'a Status);

impl Display for Report<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Status { name, version, ready, models, traffic, index, nodes, misconfigured } = self.0;
        let ready = if *ready { "ready" } else { "NOT READY" };
        let uptime = time(traffic.since_start.seconds);
        writeln!(f, "{name}: {ready}, version {version}, up {uptime}")?;
        writeln!(f, "  Models        {}", models.join(", "))?;
        write_traffic(f, traffic)?;
        for (title, role) in [("Workers", "worker"), ("Stores", "store")] {
            let linked = || nodes.iter().filter(|node| node.role == role);
            let credited = linked().filter(|node| node.credited).count();
            let lag = linked().filter_map(|node| node.lag_seconds).reduce(f32::max);
            writeln!(
                f,
                "  {title:<14}{credited} of {} credited, longest lag {}, {} resyncs",
                linked().count(),
                lag.map_or("-".into(), time),
                linked().map(|node| node.resyncs).sum::<u64>(),
            )?;
        }
        writeln!(
            f,
            "  Index         {} fast and {} stored blocks in {} MiB",
            index.worker_blocks,
            index.store_blocks,
            index.memory_bytes.div_ceil(1 << 20),
        )?;
        for (worker, problem) in misconfigured.iter().take(ROWS) {
            writeln!(f, "  MISCONFIGURED {worker}: {}", problem.escape_debug())?;
        }
        if misconfigured.len() > ROWS {
            writeln!(f, "  MISCONFIGURED and {} more", misconfigured.len() - ROWS)?;
        }
        write_nodes(f, nodes)?;
        write_tenants(f, traffic)
    }
}

fn write_traffic(f: &mut Formatter<'_>, traffic: &Traffic) -> fmt::Result {
    let recent = &traffic.recent;
    let rate = |count: u64| count as f32 / recent.seconds.max(1.0);
    writeln!(
        f,
        "  Requests/s    {:.1} answered, {:.1} refused, {:.1} failed in the last {:.0} s; {} in flight",
        rate(recent.requests.answered),
        rate(recent.requests.refused()),
        rate(recent.requests.failed),
        recent.seconds,
        traffic.in_flight,
    )?;
    let Some(wait) = recent.first_token_seconds else { return Ok(()) };
    let [p50, p90, p99] = [wait.p50, wait.p90, wait.p99].map(time);
    writeln!(f, "  First token   p50 {p50}, p90 {p90}, p99 {p99}")?;
    let tokens = &recent.prompt_tokens;
    let shares =
        tokens.labelled().map(|(source, n)| format!("{} {source}", percent(n, tokens.total())));
    writeln!(f, "  Tokens        {}", shares.join(", "))
}

/// Lists the nodes in trouble first, then the workers with the longest queues.
fn write_nodes(f: &mut Formatter<'_>, nodes: &[NodeStatus]) -> fmt::Result {
    let queued = |node: &NodeStatus| node.load.map_or(0.0, |load| load.queued_seconds);
    let mut nodes: Vec<_> = nodes.iter().filter(|n| !n.credited || queued(n) > 0.0).collect();
    nodes.sort_by(|a, b| a.credited.cmp(&b.credited).then(queued(b).total_cmp(&queued(a))));
    let rows = nodes.iter().map(|node| {
        let jobs = node.load.map_or(0, |load| load.jobs);
        [node.name.to_string(), node.state.clone(), jobs.to_string(), time(queued(node))]
    });
    write_table(f, ["Node", "State", "Jobs", "Queued"], rows)
}

fn write_tenants(f: &mut Formatter<'_>, traffic: &Traffic) -> fmt::Result {
    let rows = traffic.busiest_tenants.iter().map(|tenant| {
        let (counts, tokens) = (&tenant.counts, &tenant.counts.prompt_tokens);
        [
            tenant.name.as_str().escape_debug().to_string(),
            format!("{:.1}", counts.requests_per_second),
            counts.requests.refused().to_string(),
            percent(tokens.total() - tokens.computed, tokens.total()),
        ]
    });
    write_table(f, ["Tenant", "Requests/s", "Refused", "Cached"], rows)
}

fn write_table(
    f: &mut Formatter<'_>,
    heads: [&str; 4],
    rows: impl Iterator<Item = [String; 4]>,
) -> fmt::Result {
    let rows: Vec<_> = rows.take(ROWS).collect();
    let Some(longest) = rows.iter().map(|row| row[0].len()).max() else { return Ok(()) };
    let width = longest.max(16);
    writeln!(f)?;
    for [name, a, b, c] in [heads.map(String::from)].iter().chain(&rows) {
        writeln!(f, "  {name:<width$} {a:>11} {b:>9} {c:>9}")?;
    }
    Ok(())
}

fn time(seconds: f32) -> String {
    match seconds {
        ..1.0 => format!("{:.0} ms", seconds * 1000.0),
        ..120.0 => format!("{seconds:.1} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.0} h", seconds / 3600.0),
    }
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.1}%", 100.0 * part as f64 / whole.max(1) as f64)
}
