//! One verdict on the cluster, with its reasons, for the page's badge and `quillpath status`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Cluster, NodeStatus, State};
use crate::metrics::{TenantTraffic, hastiest};
use quillpath_api::RefusalKind;

/// The shares of requests that may be refused or fail before the service is degraded, and is out.
pub const DEGRADED_SHARE: f64 = 0.01;
const OUTAGE_SHARE: f64 = 0.5;
/// A replacement may have another name, so a lost node stops counting against health after a while.
const MOURNING_S: u64 = 3600;
/// Every node resyncs briefly when it joins.
const RESYNC_S: u64 = 10;
const NAMED: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Healthy,
    Degraded,
    Outage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    pub level: Level,
    /// Whole sentences, the worst first.
    pub problems: Vec<String>,
}

/// Such as "2 workers are lost: a, b."
fn listing(kind: &str, predicate: &str, names: &[&str]) -> Option<String> {
    let (count, named) = (names.len(), names[..names.len().min(NAMED)].join(", "));
    match count {
        0 => None,
        1 => Some(format!("1 {kind} is {predicate}: {named}.")),
        2..=NAMED => Some(format!("{count} {kind}s are {predicate}: {named}.")),
        _ => Some(format!("{count} {kind}s are {predicate}: {named} and {} more.", count - NAMED)),
    }
}

impl Health {
    /// Adds the `stores` that answer routers, and of which `predicate` says what else is wrong.
    pub fn note_stores(
        &mut self,
        nodes: &[NodeStatus],
        stores: &BTreeSet<Arc<str>>,
        predicate: &str,
    ) {
        let troubled =
            nodes.iter().filter(|it| it.state.takes_requests() && stores.contains(&it.name));
        let names = Vec::from_iter(troubled.map(|it| &*it.name));
        if let Some(problem) = listing("store", predicate, &names) {
            self.level = self.level.max(Level::Degraded);
            self.problems.push(problem);
        }
    }

    /// `now` is in Unix seconds.
    pub fn judge(
        now: u64,
        cluster: &Cluster,
        nodes: &[NodeStatus],
        misconfigured: &[&str],
    ) -> Self {
        let is_news = |state, since: u64| match state {
            State::Lost => now.saturating_sub(since) < MOURNING_S,
            State::Resyncing => now.saturating_sub(since) >= RESYNC_S,
            _ => state.is_broken(),
        };
        let troubled: Vec<_> = nodes.iter().filter(|it| is_news(it.state, it.since)).collect();
        let mut problems = Vec::new();

        let has_workers = cluster.models.iter().any(|model| model.workers > 0);
        if !has_workers && cluster.can_forward {
            let text = "No worker of this cell takes requests, so they go to other cells.";
            problems.push((Level::Degraded, text.into()));
        } else if !has_workers {
            problems.push((Level::Outage, "No worker takes requests.".into()));
        }
        let is_abroad = |name: &str| cluster.models_abroad.iter().any(|it| **it == *name);
        let is_own = |name| has_workers || cluster.can_forward && !is_abroad(name);
        for model in cluster.models.iter().filter(|it| it.workers == 0 && is_own(&it.name)) {
            // Otherwise it was retired on purpose.
            let is_missed = troubled.iter().any(|it| it.model.as_ref() == Some(&model.name));
            if is_missed || model.is_lost || model.requests.refused() > 0 {
                problems.push((Level::Outage, format!("No worker serves {}.", model.name)));
            }
        }
        let states = || cluster.routers.iter().map(|it| it.state);
        if states().any(|it| it == State::Draining) && !states().any(State::takes_requests) {
            problems.push((Level::Outage, "Every router that is left is draining.".into()));
        }
        problems.extend(unserved(cluster));

        let routers = cluster.routers.iter().filter(|it| is_news(it.state, it.since));
        let all = routers.map(|it| ("router", it.state, it.name.as_str()));
        let all: Vec<_> =
            all.chain(troubled.iter().map(|it| (&*it.role, it.state, &*it.name))).collect();
        let mut lists = Vec::new();
        for kind in ["router", "worker", "store"] {
            for (state, predicate) in [
                (State::Lost, "lost"),
                (State::Down, "down, with an engine that does not answer"),
                (State::Silent, "silent"),
                (State::Resyncing, "slow to resync"),
            ] {
                let names = all.iter().filter(|it| (it.0, it.1) == (kind, state)).map(|it| it.2);
                lists.push(listing(kind, predicate, &names.collect::<Vec<_>>()));
            }
        }
        let live = || cluster.routers.iter().filter(|it| it.state == State::Live);
        let most = live().map(|it| it.workers).max().unwrap_or(0);
        let cut_off: Vec<_> =
            live().filter(|it| 2 * it.workers < most).map(|it| &*it.name).collect();
        lists.push(listing("router", "cut off from most workers", &cut_off));
        let odd = Vec::from_iter(live().filter(|it| it.has_odd_tokenizer).map(|it| &*it.name));
        lists.push(listing("router", "refusing text, for want of a model's tokeniser", &odd));
        let expired = live().filter(|it| it.has_expired_certificate).map(|it| &*it.name);
        lists.push(listing("router", "using an expired certificate", &Vec::from_iter(expired)));
        lists.push(listing("worker", "misconfigured", misconfigured));
        problems.extend(lists.into_iter().flatten().map(|text| (Level::Degraded, text)));
        problems.extend(tenants_files(cluster));

        problems.sort_by_key(|(level, _)| std::cmp::Reverse(*level));
        Self {
            level: problems.first().map_or(Level::Healthy, |(level, _)| *level),
            problems: problems.into_iter().map(|(_, text)| text).collect(),
        }
    }
}

/// Routers' copies of the file may differ. Each trouble is named once.
fn tenants_files(cluster: &Cluster) -> Vec<(Level, String)> {
    let (mut faults, mut notices) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for router in &cluster.routers {
        notices.extend(&router.tenants_file.notice);
        if let Some(fault) = &router.tenants_file.fault {
            faults.entry(fault).or_default().push(&*router.name);
        }
    }
    let faults = faults.into_iter().filter_map(|(fault, routers)| {
        let who = listing("router", "taking only revocations from a bad file", &routers)?;
        Some((Level::Degraded, format!("{who} The error: {fault}.")))
    });
    faults.chain(notices.into_iter().map(|notice| (Level::Healthy, notice.clone()))).collect()
}

/// The requests that were refused, failed or timed out, if they are many.
fn unserved(cluster: &Cluster) -> Vec<(Level, String)> {
    let (requests, mut causes) = (cluster.recent.requests, cluster.recent.refusals.clone());
    causes.remove(RefusalKind::TenantLimit.name());
    let refused = cluster.recent.refused_within_limits();
    let timed_out: u64 = cluster.models.iter().map(|model| model.timed_out).sum();
    // One user who changes their mind says nothing of the cluster.
    let timed_out = if timed_out > 1 { timed_out } else { 0 };
    let unserved = refused + requests.failed + timed_out;
    let share = |count| count as f64 / (requests.answered + unserved).max(1) as f64;
    let level = match share(unserved) {
        OUTAGE_SHARE.. if !serves_all_but_one(cluster, refused, timed_out) => Level::Outage,
        DEGRADED_SHARE.. => Level::Degraded,
        _ => return Vec::new(),
    };
    let main = causes.iter().max_by_key(|(_, count)| **count);
    let kind =
        main.and_then(|(cause, _)| RefusalKind::ALL.into_iter().find(|it| it.name() == cause));
    let reason = kind.map(|kind| match (kind, &cluster.cache_loss) {
        (RefusalKind::Queues | RefusalKind::OverShare, Some(loss)) => loss.reason(),
        _ => kind.message().replace("this tenant", "a tenant"),
    });
    let why = reason.map_or(String::new(), |reason| format!(", mostly because {reason}"));
    let percent = |count| (100.0 * share(count)).ceil();
    let texts = [
        (refused, format!("{}% of requests are refused{why}.", percent(refused))),
        (requests.failed, format!("{}% of requests fail.", percent(requests.failed))),
        (timed_out, format!("{}% of requests time out before a first token.", percent(timed_out))),
    ];
    texts.into_iter().filter(|(count, _)| *count > 0).map(|(_, text)| (level, text)).collect()
}

/// Whether one tenant cancels most of the cancelled requests, and the others are mostly answered.
/// A client that gives up at once can ask again at once, and so outnumber everyone.
fn serves_all_but_one(cluster: &Cluster, refused: u64, timed_out: u64) -> bool {
    let Cluster { tenants, recent, .. } = cluster;
    let Some(hasty) = hastiest(tenants) else { return false };
    let count = |rate: f32| (rate * recent.seconds).round() as u64;
    let answers = |it: &TenantTraffic| {
        count(it.requests_per_second - it.refused_per_second - it.cancelled_per_second)
    };
    let its_cancelled = count(hasty.cancelled_per_second);
    let cancelled = recent.requests.cancelled.saturating_sub(its_cancelled);
    let unserved = refused + recent.requests.failed + timed_out.min(cancelled);
    its_cancelled > cancelled
        && tenants.iter().any(|it| it.name != hasty.name && answers(it) > 0)
        && unserved < recent.requests.answered.saturating_sub(answers(hasty))
}
