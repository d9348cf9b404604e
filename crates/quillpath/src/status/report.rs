//! One router's status as text.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use quillpath_cells::{CellState, CellStatus};
use quillpath_load::printable;
use quillpath_router::admin::Status;
use quillpath_router::metrics::{Interval, Shares, Tokens};
use quillpath_router::monitor::{Cluster, DEGRADED_SHARE, Level, ModelStatus, NodeStatus, State};

use crate::table::write_rows;

/// Rows in the tables of nodes and of tenants. `--json` lists every node.
const NODE_ROWS: usize = 20;
const BUSIEST_ROWS: usize = 3;

/// One of each cell that was asked, and then the fleet as the first of them sees it.
pub struct Reports<'a>(pub &'a [&'a Status]);

impl Display for Reports<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (number, status) in self.0.iter().enumerate() {
            if let Some(cell) = cell_of(status) {
                f.write_str(if number == 0 { "" } else { "\n" })?;
                line(f, "", format!("== Cell {cell} =="))?;
            }
            Report(status).fmt(f)?;
        }
        let rows = self.0.iter().take(1).flat_map(|status| &status.cells).map(|cell| {
            let [requests, saturation, refused, forwarded] = match &cell.load {
                Some(it) => [
                    format!("{:.1}/s", it.requests_per_s),
                    format!("{:.0}%", 100.0 * it.saturation),
                    format!("{:.0}%", 100.0 * it.refused_share),
                    format!("{:.1}/s", it.forwarded_per_s),
                ],
                None => ["-"; 4].map(String::from),
            };
            [
                cell.name.to_string(),
                cell.region.as_deref().unwrap_or("-").into(),
                condition(cell),
                cell.routers.len().to_string(),
                cell.workers.to_string(),
                format!("{:.0}%", 100.0 * cell.fill),
                requests,
                saturation,
                refused,
                forwarded,
            ]
        });
        #[rustfmt::skip]
        let heads = [
            "Cell", "Region", "State", "Routers", "Workers", "Filled",
            "Requests", "Saturation", "Refused", "Forwards",
        ];
        write_table(f, heads, rows)
    }
}

/// A cell's state, unless its requests fare worse than that suggests.
fn condition(cell: &CellStatus) -> String {
    let refused = cell.load.as_ref().map_or(0.0, |it| it.refused_share);
    match cell.state {
        _ if cell.has_outage => "outage".into(),
        CellState::Live if f64::from(refused) >= DEGRADED_SHARE => "refusing".into(),
        state => crate::cell::words(state),
    }
}

pub fn cell_of(status: &Status) -> Option<&str> {
    status.cells.iter().find(|cell| cell.own).map(|cell| &*cell.name)
}

struct Report<'a>(&'a Status);

impl Display for Report<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Status { name, version, health, cluster, nodes, .. } = self.0;
        let level = match health.level {
            Level::Healthy => "Healthy",
            Level::Degraded => "DEGRADED",
            Level::Outage => "OUTAGE",
        };
        let (seconds, at) = (cluster.recent.seconds, date(self.0.time));
        line(
            f,
            "",
            format!("{level}: the {seconds:.0} s to {at}, seen from {name} (version {version})"),
        )?;
        health.problems.iter().try_for_each(|problem| line(f, "", format!("  {problem}")))?;
        self.0.advice.iter().try_for_each(|advice| line(f, "To gain most", advice.clone()))?;
        writeln!(f)?;
        write_traffic(f, cluster)?;
        let counts = ["worker", "store"].map(|role| {
            let all = || {
                nodes
                    .iter()
                    .chain(&self.0.gone)
                    .filter(|it| it.role == role && it.state != State::Left)
            };
            format!(
                "{} of {} {role}s live",
                all().filter(|it| it.state == State::Live).count(),
                all().count()
            )
        });
        line(f, "Nodes", counts.join(", "))?;
        write_versions(f, self.0)?;
        cluster.models.iter().try_for_each(|model| write_model(f, model, &cluster.recent))?;
        write_routers(f, self.0)?;
        write_nodes(f, self.0)?;
        write_tenants(f, cluster)
    }
}

fn line(f: &mut Formatter<'_>, title: &str, text: String) -> fmt::Result {
    let width = if title.is_empty() { 0 } else { 14 };
    writeln!(f, "{title:<width$}{}", printable(&text))
}

/// Each version that is running, with its first few nodes.
fn write_versions(f: &mut Formatter<'_>, status: &Status) -> fmt::Result {
    let routers = status.cluster.routers.iter().map(|it| (it.state, &it.version, &*it.name));
    let others = status.nodes.iter().map(|it| (it.state, &it.version, &*it.name));
    let mut versions = BTreeMap::<_, Vec<_>>::new();
    for (_, version, name) in routers.chain(others).filter(|(state, ..)| !state.is_gone()) {
        versions.entry(version).or_default().push(name);
    }
    versions.iter().try_for_each(|(version, names)| {
        let nodes = match names.split_at_checked(NODE_ROWS) {
            _ if versions.len() == 1 => "every node".into(),
            Some((first, rest @ [_, ..])) => {
                format!("{} and {} more", first.join(", "), rest.len())
            }
            _ => names.join(", "),
        };
        line(f, "Version", format!("{version} on {nodes}"))
    })
}

fn rate(count: u64, interval: &Interval) -> String {
    format!("{:.1}", count as f32 / interval.seconds.max(1.0))
}

fn cached(tokens: &Tokens) -> String {
    percent(tokens.total() - tokens.computed, tokens.total())
}

/// The counts that are not zero, largest first, as shares of them all.
fn parts<'a>(counts: impl Iterator<Item = (&'a str, u64)>) -> String {
    let mut counts: Vec<_> = counts.filter(|(_, count)| *count > 0).collect();
    counts.sort_by_key(|&(_, count)| Reverse(count));
    let all = counts.iter().map(|(_, count)| count).sum();
    let part = |&(name, count): &(&str, u64)| {
        format!("{} {}", percent(count, all), name.replace('_', " "))
    };
    counts.iter().map(part).collect::<Vec<_>>().join(", ")
}

fn write_traffic(
    f: &mut Formatter<'_>,
    Cluster { recent, in_flight, held, .. }: &Cluster,
) -> fmt::Result {
    let requests = recent.requests;
    let [answered, refused, failed, rejected, cancelled] = [
        requests.answered,
        requests.refused(),
        requests.failed,
        requests.invalid,
        requests.cancelled,
    ]
    .map(|n| rate(n, recent));
    let text = format!(
        "{answered} answered, {refused} refused, {failed} failed, {rejected} rejected, \
         {cancelled} cancelled"
    );
    line(f, "Requests/s", text)?;
    line(f, "Open now", format!("{in_flight}, of which {held} are held at routers' doors"))?;
    if !recent.refusals.is_empty() {
        line(f, "Refused for", parts(recent.refusals.iter().map(|(cause, n)| (&**cause, *n))))?;
    }
    if let Some(wait) = recent.first_token_seconds {
        let [p50, p90, p99] = [wait.p50, wait.p90, wait.p99].map(time);
        line(f, "First token", format!("p50 {p50}, p90 {p90}, p99 {p99}"))?;
    }
    if recent.prompt_tokens.total() > 0 {
        let tokens = &recent.prompt_tokens;
        line(f, "Hit rate", format!("{} ({})", cached(tokens), parts(tokens.labelled())))?;
    }
    Ok(())
}

fn write_model(f: &mut Formatter<'_>, model: &ModelStatus, recent: &Interval) -> fmt::Result {
    writeln!(f)?;
    line(f, "Model", format!("{}, on {} workers", model.name, model.workers))?;
    let demand =
        model.demand.labelled().map(|(name, share)| format!("{name} {:.0}%", 100.0 * share));
    line(f, "Saturation", format!("{:.0}% ({})", 100.0 * model.saturation, demand.join(", ")))?;
    if model.abandoned_share > 0.0 {
        let share = 100.0 * model.abandoned_share;
        line(
            f,
            "Abandoned",
            format!("{share:.1}% of compute, for clients that left with no token"),
        )?;
    }
    let tokens = &model.prompt_tokens;
    if tokens.computed > 0 {
        let (speed, share) =
            (rate(tokens.computed, recent), percent(tokens.computed, tokens.total()));
        line(
            f,
            "Computed",
            format!(
                "{speed} tokens/s, {share} of all: {}",
                parts(model.computed_tokens.labelled())
            ),
        )?;
        let breaks = model.breaks.iter().map(|it| {
            format!("token {} ({})", it.after_tokens, percent(it.computed_tokens, tokens.computed))
        });
        line(f, "Breaks after", breaks.collect::<Vec<_>>().join(", "))?;
    }
    let rows = model.versions.iter().map(|it| {
        let all = it.requests.total();
        [
            if it.name.is_empty() { "(unnamed)".into() } else { it.name.clone() },
            it.percent.map_or("the rest".into(), |percent| format!("{percent}%")),
            all.to_string(),
            percent(it.requests.failed, all),
            percent(it.requests.invalid, all),
            percent(it.requests.refused(), all),
            percent(it.abandoned, all),
            it.first_token_seconds.map_or("-".into(), |wait| time(wait.p99)),
            it.between_tokens_seconds.map_or("-".into(), time),
            it.unstreamed_seconds.map_or("-".into(), |wait| time(wait.p99)),
            cached(&it.prompt_tokens),
        ]
    });
    let heads = [
        "Weights",
        "Sessions",
        "Requests (60 s)",
        "Failed",
        "Rejected",
        "Refused",
        "Abandoned",
        "p99",
        "A token",
        "Unstreamed p99",
        "Cached",
    ];
    write_table(f, heads, rows)
}

fn write_routers(f: &mut Formatter<'_>, status: &Status) -> fmt::Result {
    let rows = status.cluster.routers.iter().map(|router| {
        let recent = &router.recent;
        [
            router.name.clone(),
            router.state.name().into(),
            since(router.since, status.time),
            router.workers.to_string(),
            rate(recent.requests.answered, recent),
            rate(recent.requests.refused(), recent),
            router.held.to_string(),
            recent.first_token_seconds.map_or("-".into(), |wait| time(wait.p99)),
            cached(&recent.prompt_tokens),
        ]
    });
    write_table(
        f,
        ["Router", "State", "Since", "Workers", "Answered/s", "Refused/s", "Held", "p99", "Cached"],
        rows,
    )
}

/// Lists the nodes in trouble, worst and latest first, then the workers with the longest queues.
fn write_nodes(f: &mut Formatter<'_>, status: &Status) -> fmt::Result {
    let queued = |node: &NodeStatus| node.load.map_or(0.0, |load| load.queued_seconds);
    let (mut live, mut troubled): (Vec<_>, Vec<_>) =
        status.nodes.iter().chain(&status.gone).partition(|node| node.state == State::Live);
    troubled.sort_by_key(|node| (node.state, Reverse(node.since)));
    live.retain(|node| queued(node) >= 0.1);
    live.sort_by(|a, b| queued(b).total_cmp(&queued(a)));
    let listed = troubled.iter().take(NODE_ROWS).chain(live.iter().take(BUSIEST_ROWS));
    let rows = listed.map(|node| {
        let [jobs, queued] = node.load.map_or(["-".into(), "-".into()], |load| {
            [load.jobs.to_string(), time(load.queued_seconds)]
        });
        let since = since(node.since, status.time);
        [
            node.name.to_string(),
            node.state.name().into(),
            since,
            node.address.to_string(),
            jobs,
            queued,
        ]
    });
    write_table(f, ["Node", "State", "Since", "Address", "Jobs", "Queued"], rows)?;
    for (worker, problem) in status.misconfigured.iter().take(NODE_ROWS) {
        line(f, "", format!("MISCONFIGURED {worker}: {problem}"))?;
    }
    match [troubled.len(), status.misconfigured.len()].map(|n| n.saturating_sub(NODE_ROWS)) {
        [0, 0] => Ok(()),
        [some, others] => writeln!(f, "and {} more, which --json lists", some + others),
    }
}

fn write_tenants(f: &mut Formatter<'_>, cluster: &Cluster) -> fmt::Result {
    let uses =
        |share: &Shares| format!("{:.1}% of {}", 100.0 * share.dominant().1, share.dominant().0);
    let rows = cluster.tenants.iter().map(|tenant| {
        [
            tenant.name.clone(),
            uses(&tenant.share),
            uses(&tenant.share_last_minute),
            format!("{:.1}", tenant.requests_per_second),
            format!("{:.1}", tenant.refused_per_second),
            format!("{:.1}", tenant.cancelled_per_second),
            tenant.open_requests.to_string(),
            time(tenant.queued_seconds),
            cached(&tenant.recent_prompt_tokens),
        ]
    });
    write_table(
        f,
        [
            "Tenant",
            "Share",
            "Share (60 s)",
            "Requests/s",
            "Refused/s",
            "Cancelled/s",
            "Open now",
            "Queued now",
            "Cached",
        ],
        rows,
    )
}

fn write_table<const N: usize>(
    f: &mut Formatter<'_>,
    heads: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let mut rows = Vec::from_iter(rows);
    if rows.is_empty() {
        return Ok(());
    }
    rows.insert(0, heads.map(String::from));
    writeln!(f)?;
    write_rows(f, 1, &rows)
}

fn date(unix: u64) -> String {
    jiff::Timestamp::from_second(unix as i64).unwrap_or_default().to_string()
}

fn since(then: u64, now: u64) -> String {
    format!("{} ({})", date(then), time(now.saturating_sub(then).max(1) as f32))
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
    if whole == 0 { "-".into() } else { format!("{:.1}%", 100.0 * part as f64 / whole as f64) }
}
