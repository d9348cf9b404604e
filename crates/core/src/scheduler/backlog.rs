//! A [`FairQueue`](super::FairQueue) in brief, and the wait that it predicts.

use serde::{Deserialize, Serialize};

use super::{Priority, Work};
use crate::TenantTag;

/// A tenant whose penalty is this large is a heavy hitter. It is about the length of a cold prompt,
/// so such a tenant goes behind nearly all other work.
pub(super) const HEAVY_S: f32 = 2.5;
/// The queue of short work that a flood may keep for a job of no length, so that little is
/// left to drain when it ends. It is halved for a job as long as the second, which is a
/// usual cache hit, and so on: dear jobs are refused first.
const FLOOD_QUEUE_S: [f32; 2] = [0.6, 0.03];

/// One tenant's short jobs or its long ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Flow {
    pub tenant: TenantTag,
    pub priority: Priority,
    pub is_long: bool,
    pub seconds: f32,
    /// What the tenant's debt adds to its jobs' ranks.
    pub penalty: f32,
    /// These are the short jobs of a tenant that asks for more than the fleet can do.
    pub is_flood: bool,
    /// The ranks of its first job and its last. The lowest is served first.
    pub ranks: [f32; 2],
}

impl Flow {
    /// The seconds of its work that rank before `rank`, if they are spread evenly.
    fn before(&self, rank: f32) -> f32 {
        let [first, last] = self.ranks;
        if rank >= last {
            self.seconds
        } else {
            self.seconds * ((rank - first) / (last - first)).max(0.0)
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    pub(super) flows: Vec<Flow>,
    /// The share of the resource that the short jobs of the last few seconds asked for.
    pub short_share: f32,
    /// The same for all jobs but those of heavy hitters.
    pub(super) light_share: f32,
}

/// What new work would meet in a queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    pub wait: f32,
    /// The short and the long work that it competes with. Heavier hitters do not count.
    pub rivals: [f32; 2],
    /// The part of its long rivals that it would go ahead of.
    pub overtaken: f32,
    /// Its tenant is a heavy hitter here.
    pub is_heavy: bool,
    /// Its tenant is flooding, and has all the work queued that it may.
    pub is_full: bool,
}

impl Backlog {
    /// All the work that is queued.
    pub fn seconds(&self) -> f32 {
        self.flows.iter().fold(0.0, |sum, flow| sum + flow.seconds)
    }

    /// The same by tenant. A tenant may come more than once.
    pub fn by_tenant(&self) -> impl Iterator<Item = (TenantTag, f32)> {
        self.flows.iter().map(|flow| (flow.tenant, flow.seconds))
    }

    pub fn is_empty(&self) -> bool {
        self.seconds() == 0.0
    }

    pub fn is_plausible(&self) -> bool {
        let is_sound = |it: &Flow| {
            it.seconds >= 0.0 && (it.seconds + it.penalty + it.ranks[0] + it.ranks[1]).is_finite()
        };
        [self.short_share, self.light_share].iter().all(|share| (0.0..=1.0).contains(share))
            && self.flows.iter().all(is_sound)
    }

    /// Counts work that the worker has not reported yet.
    pub fn add(&mut self, work: &Work) {
        let Work { tenant, seconds, is_long, share, .. } = *work;
        let (priority, penalty) = (share.priority, self.penalty(work));
        let rank = penalty + seconds / share.weight;
        let is_same =
            |it: &&mut Flow| (it.tenant, it.priority, it.is_long) == (tenant, priority, is_long);
        if let Some(flow) = self.flows.iter_mut().find(is_same) {
            flow.seconds += seconds;
            flow.ranks = [flow.ranks[0].min(rank), flow.ranks[1].max(rank)];
        } else if seconds > 0.0 {
            self.flows.push(Flow {
                tenant,
                priority,
                is_long,
                seconds,
                penalty,
                is_flood: false,
                ranks: [rank; 2],
            });
        }
    }

    fn flow(&self, tenant: TenantTag, is_long: bool) -> Option<&Flow> {
        self.flows.iter().find(|it| (it.tenant, it.is_long) == (tenant, is_long))
    }

    fn penalty(&self, work: &Work) -> f32 {
        self.flow(work.tenant, work.is_long).map_or(0.0, |flow| flow.penalty)
    }

    pub fn outlook(&self, work: &Work) -> Outlook {
        let (penalty, priority) = (self.penalty(work), work.share.priority);
        let rank = penalty + work.seconds / work.share.weight;
        let (mut ahead, mut rivals, mut overtaken) = (0.0, [0.0; 2], 0.0);
        for flow in self.flows.iter().filter(|flow| flow.priority <= priority) {
            let before = match (flow.is_long, work.is_long) {
                _ if flow.priority < priority => flow.seconds,
                // Long jobs age while this one waits, so a little length does not let it pass them.
                (true, true) => flow.before(rank + HEAVY_S),
                (false, true) if flow.tenant == work.tenant => flow.seconds,
                (true, false) if flow.tenant == work.tenant => flow.before(0.0),
                _ => flow.before(rank),
            };
            ahead += before;
            if flow.priority < priority || flow.penalty < penalty + HEAVY_S {
                rivals[usize::from(flow.is_long)] += flow.seconds;
                overtaken += if flow.is_long && work.is_long { flow.seconds - before } else { 0.0 };
            }
        }
        // Work that is yet to come may go first too. Routers move short jobs away from long ones,
        // so only about half of them stay.
        let is_heavy = penalty >= HEAVY_S;
        let short = if work.is_long { self.short_share } else { 0.0 };
        let overtaking = match priority {
            Priority::Accepted => 0.0,
            Priority::Interactive if !is_heavy => short.min(self.light_share),
            Priority::Interactive | Priority::Batch => short.max(self.light_share),
        };
        let wait = (ahead + work.seconds) / (1.0 - overtaking / 2.0) - work.seconds;
        let allowed = FLOOD_QUEUE_S[0] / (1.0 + work.seconds / FLOOD_QUEUE_S[1]);
        let own = self.flow(work.tenant, false).filter(|_| priority != Priority::Accepted);
        let is_full = own.is_some_and(|own| own.is_flood && own.seconds > allowed);
        Outlook { wait, rivals, overtaken, is_heavy, is_full }
    }
}
