//! How each model's workers are doing: what they compute and why, and how full they are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{NodeStatus, State, VersionStatus};
use crate::metrics::{Capacity, Misses, ModelCounts, Requests, Shares, Tokens};

/// Queued work counts as the load that would clear it in this long, which is the longest wait.
pub(super) const CLEARING_S: f32 = 10.0;
/// What unserved requests would have cost is a guess, so they at most double the figure.
const MOST_UNMET: f32 = 2.0;
/// In a fleet that is this full, any client that leaves before its first token has timed out.
const FULL: f32 = 0.9;
/// Decoding is full when answers lose this much of their time, and so run at a third of their pace.
const MOST_SLOWED: f32 = 2.0 / 3.0;
const LISTED_BREAKS: usize = 3;

/// One model in the last ten seconds, through all routers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModelStatus {
    pub name: String,
    /// Those that take requests.
    pub workers: usize,
    /// Its last worker went without saying that it was stopping.
    #[serde(default)]
    pub is_lost: bool,
    pub requests: Requests,
    /// Those of the cancelled whose clients had waited long, and in vain, for a first token.
    #[serde(default)]
    pub timed_out: u64,
    /// The part of its workers' compute that went to clients that left before a first token.
    #[serde(default)]
    pub abandoned_share: f32,
    /// The same in tokens, which are not among the `prompt_tokens`.
    #[serde(default)]
    pub abandoned_tokens: u64,
    pub prompt_tokens: Tokens,
    pub computed_tokens: Misses,
    /// Where computing most often began.
    pub breaks: Vec<Break>,
    /// Demand over capacity for each resource, and for the one that is fullest.
    pub demand: Shares,
    pub saturation: f32,
    #[serde(default)]
    pub versions: Vec<VersionStatus>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Break {
    pub after_tokens: u32,
    pub computed_tokens: u64,
}

/// What the `workers` do and have queued. They say so themselves, but those that have just gone
/// cannot, so it is no less than the work of the answers that have `begun`.
fn demand(workers: &[&NodeStatus], begun: Shares) -> Shares {
    let (mut done, mut waiting) = (Shares::default(), Shares::default());
    // The work of one that drains is about to fall to the others.
    let working =
        workers.iter().filter(|it| it.state.takes_requests() || it.state == State::Draining);
    for load in working.filter_map(|worker| worker.load) {
        done.compute += load.computing_share;
        done.links += load.copying_share;
        waiting += Shares {
            compute: load.queued_seconds / CLEARING_S,
            decoding: load.slowed_share / MOST_SLOWED,
            links: load.copying_seconds / CLEARING_S,
            memory: load.memory_share,
            seats: load.seat_share,
        };
    }
    let open = workers.iter().filter(|it| it.state.takes_requests()).count();
    let [done, mut demand] = [done, waiting].map(|it| it.times(1.0 / open.max(1) as f32));
    demand.compute = with_queue(done.compute.max(begun.compute), demand.compute);
    demand.links = with_queue(done.links.max(begun.links), demand.links);
    demand
}

/// Some work is always under way, and will count once it is done. So a queue adds only what the idle
/// time could not clear.
fn with_queue(done: f32, queued: f32) -> f32 {
    let idle = (1.0 - done).max(0.0);
    (done + (queued - idle).max(0.0)).max(queued)
}

/// Idle engines are no help to full ones that have another role, or another version's sessions.
/// The work of a version that has wholly closed falls to the largest that has not.
fn kinds<'a>(workers: impl Iterator<Item = &'a NodeStatus> + Clone) -> Vec<Vec<&'a NodeStatus>> {
    let (mut open, mut kinds) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
    for it in workers.clone().filter(|it| it.state.takes_requests()) {
        *open.entry((&it.engine_role, &it.weights)).or_default() += 1;
    }
    for worker in workers {
        let own = (&worker.engine_role, &worker.weights);
        let able = open.iter().filter(|(kind, _)| kind.0 == own.0);
        let heir = able.max_by_key(|&(kind, count)| (*kind == own, count));
        kinds.entry(heir.map_or(own, |it| *it.0)).or_default().push(worker);
    }
    kinds.into_values().collect()
}

impl ModelStatus {
    /// `counts` are of so many `seconds`.
    pub(super) fn new(
        name: &str,
        (counts, seconds): (&ModelCounts, f32),
        capacity: Capacity,
        nodes: &[NodeStatus],
    ) -> Self {
        let kinds = kinds(nodes.iter().filter(|it| it.model.as_deref() == Some(name)));
        let begun = capacity.of_work(&counts.prompt_tokens, seconds);
        let demand =
            kinds.iter().map(|workers| demand(workers, begun)).fold(Shares::default(), Shares::max);
        let is_full = demand.dominant().1 >= FULL;
        let timed_out = counts.timed_out.max(if is_full { counts.abandoned } else { 0 });
        let requests = counts.requests;
        let unserved = requests.refused() + timed_out;
        let unmet = unserved as f32 / (requests.total() - unserved).max(1) as f32;
        let demand = demand.times((1.0 + unmet).min(MOST_UNMET));
        let is_stranded = capacity.workers == 0 && requests.refused() > 0;
        let abandoned = Tokens { computed: counts.abandoned_tokens, ..Tokens::default() };
        let breaks = counts.worst_breaks(LISTED_BREAKS).into_iter().filter(|it| it.1 > 0);
        Self {
            name: name.to_owned(),
            workers: capacity.workers,
            is_lost: false,
            versions: Vec::new(),
            requests,
            timed_out,
            abandoned_share: capacity.of_work(&abandoned, seconds).compute,
            abandoned_tokens: counts.abandoned_tokens,
            prompt_tokens: counts.prompt_tokens,
            computed_tokens: counts.computed_tokens,
            breaks: breaks
                .map(|(after_tokens, computed_tokens)| Break { after_tokens, computed_tokens })
                .collect(),
            demand,
            saturation: if is_stranded { MOST_UNMET } else { demand.dominant().1 },
        }
    }
}
