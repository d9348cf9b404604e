//! A [`FairQueue`](super::FairQueue) in brief, and the wait that it predicts.

use serde::{Deserialize, Serialize};

use super::{Priority, Work, knob};
use crate::TenantTag;

/// Work that is overtaken by all else is expected to get at least this part of the resource.
const LEAST_SHARE: f32 = 0.1;

/// One tenant's short jobs or its long ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Flow {
    pub tenant: TenantTag,
    pub priority: Priority,
    pub is_long: bool,
    pub seconds: f32,
    /// The tenant's debt and the work behind its first job, over its weight.
    pub owed: f32,
    /// The lowest is served first.
    pub rank: f32,
}

impl Flow {
    /// A tenant with this much debt is a heavy hitter. One cold prompt does not make it one.
    pub fn heavy_s() -> f32 {
        knob(4, 2.5)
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
    /// Its tenant is a heavy hitter here.
    pub is_heavy: bool,
    /// The short and the long work that it competes with. Heavier hitters do not count.
    pub rivals: [f32; 2],
    pub passed: f32,
    pub is_shed: bool,
}

impl Backlog {
    /// All the work that is queued.
    pub fn seconds(&self) -> f32 {
        self.flows.iter().fold(0.0, |sum, flow| sum + flow.seconds)
    }

    pub fn is_empty(&self) -> bool {
        self.seconds() == 0.0
    }

    pub fn is_plausible(&self) -> bool {
        [self.short_share, self.light_share].iter().all(|share| (0.0..=1.0).contains(share))
            && self
                .flows
                .iter()
                .all(|it| it.seconds >= 0.0 && (it.seconds + it.owed + it.rank).is_finite())
    }

    /// Counts work that the worker has not reported yet.
    pub fn add(&mut self, work: &Work) {
        let Work { tenant, seconds, is_long, .. } = *work;
        let (priority, rank) = (work.share.priority, self.rank_of(work));
        let is_same =
            |it: &&mut Flow| (it.tenant, it.priority, it.is_long) == (tenant, priority, is_long);
        match self.flows.iter_mut().find(is_same) {
            Some(flow) => {
                                (flow.seconds, flow.rank) = (flow.seconds + seconds, rank);
            }
            None if seconds > 0.0 => {
                let owed = rank - seconds / work.share.weight;
                self.flows.push(Flow { tenant, priority, is_long, seconds, owed, rank });
            }
            None => {}
        }
    }

    /// The tenant's own flow that `work` would join or follow.
    fn flow_of(&self, work: &Work) -> Option<&Flow> {
        self.flows.iter().find(|it| (it.tenant, it.is_long) == (work.tenant, work.is_long))
    }

    fn rank_of(&self, work: &Work) -> f32 {
        self.flow_of(work).map_or(0.0, |flow| flow.owed) + work.seconds / work.share.weight
    }

    pub fn outlook(&self, work: &Work) -> Outlook {
        let (rank, owed) = (self.rank_of(work), self.flow_of(work).map_or(0.0, |flow| flow.owed));
        let mut passed = 0.0;
        let is_shed = self.flow_of(&Work { is_long: false, ..*work }).is_some_and(|it| it.owed >= Flow::heavy_s() && it.seconds > knob(9, 1.0) / (1.0 + work.seconds / knob(15, 0.03)));
        let (mut ahead, mut rivals) = (0.0, [0.0; 2]);
        for flow in self.flows.iter().filter(|flow| flow.priority <= work.share.priority) {
            let is_first = flow.priority < work.share.priority;
            let is_own = flow.tenant == work.tenant;
            let is_rival = is_first || is_own || flow.owed < owed + Flow::heavy_s();
            let goes_before = match (is_own, flow.is_long && work.is_long) {
                (true, _) => flow.is_long <= work.is_long || flow.rank < 0.0,
                // Long jobs age while this one waits, so their length does not let it pass them.
                (false, true) => flow.rank < rank + Flow::heavy_s(),
                (false, false) => flow.rank <= rank,
            };
            ahead += if is_first || goes_before { flow.seconds * if is_own && !work.is_long && !is_first { knob(11, 1.0) } else { 1.0 } } else { 0.0 };
            passed += if is_rival && !is_first && !goes_before && flow.is_long && work.is_long { flow.seconds } else { 0.0 };
            rivals[usize::from(flow.is_long)] += if is_rival { flow.seconds } else { 0.0 };
        }
        // Work that is yet to come may go first too. Routers move short jobs away from long ones,
        // so only about half of them stay.
        let is_heavy = owed >= Flow::heavy_s();
        let short = if work.is_long { self.short_share } else { 0.0 };
        let overtaking = match work.share.priority {
            Priority::Accepted => 0.0,
            Priority::Interactive if !is_heavy => short.min(self.light_share) / 2.0,
            Priority::Interactive => (self.light_share * knob(5, 0.6)).max(short / 2.0),
            Priority::Batch => self.light_share.max(self.short_share),
        };
        let wait = (ahead + work.seconds) / (1.0 - overtaking).max(LEAST_SHARE) - work.seconds;
        Outlook { wait, is_heavy, rivals, passed, is_shed }
    }
}
