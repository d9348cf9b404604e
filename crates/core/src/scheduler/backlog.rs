//! A [queue](super::queue) in brief, and the wait that it predicts.

use serde::{Deserialize, Serialize};

use super::queue::flows;
use super::{Priority, Standing, Work};
use crate::TenantTag;

/// Once a short job or a long one has waited this long, it counts as ever shorter, so that others
/// cannot hold it back for ever. The tiniest jobs, which delay it least, are the last to give way.
const AGEING_AFTER_S: [f32; 2] = [2.0, 1.0];
/// After so much longer it counts as nothing, and such jobs go in the order of their arrival.
const AGEING_S: f32 = 2.0;
/// A lighter tenant's job never gives way to longer work of over so many seconds, however that has aged.
const BULKY_S: f32 = 3.0;

/// Short work or long work with so many times a job's usage does not keep it out in an overload.
/// Long jobs move usage in larger steps.
const FAR_HEAVIER: [f32; 2] = [1.1, 2.0];
/// Nor does another tenant's of so many times its length, and as many seconds. A label counts only
/// part of a huge prompt.
const VAST: f32 = 3.0;

/// One tenant's short jobs or its long ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Flow {
    tenant: TenantTag,
    pub priority: Priority,
    is_long: bool,
    seconds: f32,
    /// As its newest job has it. Of the flows that are overdue, the lightest goes first.
    usage: f32,
    new_work: Option<f32>,
    is_overloaded: bool,
    /// How long its most pressing job gives way to shorter ones, and how long it has. That is about
    /// its own length, or several times that for a cold prompt.
    slack: f32,
    waited: f32,
    /// Those by which its first job and its last are ordered.
    pub lengths: [f32; 2],
    /// Some job of it is.
    is_belated: bool,
}

impl Flow {
    pub fn of(work: &Work) -> Self {
        let Work { tenant, standing, seconds, is_long, waiters, waited } = *work;
        let (each, waited) = (seconds / waiters as f32, waited.as_secs_f32());
        let ageing_after = AGEING_AFTER_S[usize::from(is_long)].max(each / 2.0);
        let youth = (1.0 - (waited - ageing_after) / AGEING_S).clamp(0.0, 1.0).powi(4);
        // A fleet that is nearly full would otherwise sacrifice its cold prompts.
        let borne = if is_long && !standing.is_overloaded { youth.max(0.1) } else { 1.0 };
        Self {
            tenant,
            priority: standing.priority,
            is_long,
            seconds,
            // Its tenant may be served elsewhere meanwhile, so a label fades only so far.
            usage: standing.usage * (-waited / Standing::MEMORY_S).exp().max(0.3),
            new_work: (!standing.is_turn).then_some(standing.new_work * borne),
            is_overloaded: standing.is_overloaded,
            slack: (0.03 + each + 2.0 * each * each).min(2.0),
            waited,
            lengths: [each * youth; 2],
            is_belated: standing.is_belated,
        }
    }

    pub fn kind(&self) -> (TenantTag, u8, bool, bool) {
        (self.tenant, self.priority as u8, self.is_long, self.new_work.is_some())
    }

    pub fn is_like(&self, other: &Self) -> bool {
        self.kind() == other.kind()
    }

    pub fn add(&mut self, newer: &Self) {
        self.seconds += newer.seconds;
        self.is_overloaded = newer.is_overloaded;
        self.is_belated |= newer.is_belated;
        (self.usage, self.new_work) = (newer.usage, newer.new_work);
        if newer.slack - newer.waited < self.slack - self.waited {
            (self.slack, self.waited) = (newer.slack, newer.waited);
        }
        self.lengths =
            [self.lengths[0].min(newer.lengths[0]), self.lengths[1].max(newer.lengths[1])];
    }

    /// Its usage as a part of another's. Under 1, it is the lighter.
    pub fn usage_over(&self, other: &Self) -> f32 {
        let usage = |it: &Self, rival: &Self| {
            it.usage + it.new_work.filter(|_| rival.new_work.is_none()).unwrap_or(0.0)
        };
        usage(self, other) / usage(other, self)
    }

    /// How soon it goes ahead of another that is shorter, or has aged, if it ever does.
    pub fn passes_in(&self, other: &Self) -> Option<f32> {
        let (part, is_overloaded) =
            (self.usage_over(other), self.is_overloaded || other.is_overloaded);
        let is_rival = self.priority == other.priority
            && self.priority != Priority::Accepted
            && (self.tenant != other.tenant
                || is_overloaded && self.new_work.is_none() && other.new_work.is_some());
        // Passing sooner would cost a healthy fleet the gain of serving the shortest first.
        let slack = match (self.is_long, other.is_long) {
            (false, true) => 0.0,
            (true, true) if other.seconds > self.seconds.max(BULKY_S) => 0.0,
            _ if is_overloaded => self.slack * part,
            _ => self.slack,
        };
        (is_rival && part < 1.0).then_some((slack - self.waited).max(0.0))
    }

    /// The seconds of its work that are shorter than `length`, if they are spread evenly.
    fn shorter_than(&self, length: f32) -> f32 {
        let [first, last] = self.lengths;
        self.seconds
            * if length >= last { 1.0 } else { ((length - first) / (last - first)).max(0.0) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    flows: Vec<Flow>,
    /// The share of the resource that the short jobs of the last few seconds asked for.
    pub short_share: f32,
}

/// What new work would meet in a queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    pub wait: f32,
    /// The short and the long work that it competes with.
    pub rivals: [f32; 2],
    /// The same, less that of far heavier tenants.
    pub peers: [f32; 2],
    /// How long the short peers have waited, and the long ones that are turns.
    pub waited: [f32; 2],
    /// The share of the resource that short jobs leave.
    pub spare: f32,
    /// The part of its long rivals that it would go ahead of.
    pub overtaken: f32,
}

impl Backlog {
    /// `jobs` are in the order of their arrival, and include those that are not ready yet.
    pub fn new(jobs: impl Iterator<Item = Work>, short_share: f32) -> Self {
        let flows = flows(jobs.filter(|it| it.seconds > 0.0).map(|it| ((), it)));
        let flows = flows.into_iter().map(|(flow, ())| flow).collect();
        Self { flows, short_share: short_share.min(1.0) }
    }

    /// All the work that is queued.
    pub fn seconds(&self) -> f32 {
        self.flows.iter().fold(0.0, |sum, flow| sum + flow.seconds)
    }

    /// The same by tenant. A tenant may come more than once.
    pub fn by_tenant(&self) -> impl Iterator<Item = (TenantTag, f32)> {
        self.flows.iter().map(|flow| (flow.tenant, flow.seconds))
    }

    /// Whether any of it is [belated](Standing::is_belated).
    pub fn has_belated(&self) -> bool {
        self.flows.iter().any(|flow| flow.is_belated)
    }

    pub fn is_empty(&self) -> bool {
        self.seconds() == 0.0
    }

    pub fn is_plausible(&self) -> bool {
        let is_sound = |it: &Flow| {
            it.seconds >= 0.0
                && (it.seconds
                    + it.usage
                    + it.new_work.unwrap_or(0.0)
                    + it.slack
                    + it.waited
                    + it.lengths[1])
                    .is_finite()
        };
        (0.0..=1.0).contains(&self.short_share) && self.flows.iter().all(is_sound)
    }

    /// Counts work that the worker has not reported yet.
    pub fn add(&mut self, work: &Work) {
        let new = Flow::of(work);
        match self.flows.iter_mut().find(|flow| flow.is_like(&new)) {
            Some(flow) => flow.add(&new),
            None => self.flows.extend((work.seconds > 0.0).then_some(new)),
        }
    }

    pub fn outlook(&self, work: &Work) -> Outlook {
        let new = Flow::of(work);
        // What it must wait for, and what it passes once it is overdue.
        let mut due = 0.0_f32;
        let (mut ahead, mut heavier, mut outlook) = (0.0, 0.0, Outlook::default());
        for flow in self.flows.iter().filter(|flow| flow.priority <= new.priority) {
            let shorter = flow.shorter_than(new.seconds);
            let is_passed = flow.passes_in(&new).is_some_and(|soon| soon < new.seconds);
            let (both_long, passes_in) = (flow.is_long && new.is_long, new.passes_in(flow));
            let before = match passes_in {
                _ if flow.priority < new.priority || is_passed => flow.seconds,
                Some(_) => 0.0,
                // Long jobs age while this one waits, so a little length does not let it pass them.
                None if both_long => flow.shorter_than(new.seconds + AGEING_S),
                None => shorter,
            };
            due = due.max(passes_in.unwrap_or(0.0));
            ahead += before;
            heavier += if passes_in > Some(0.0) { shorter } else { 0.0 };
            outlook.rivals[usize::from(flow.is_long)] += flow.seconds;
            let is_far_heavier =
                FAR_HEAVIER[usize::from(flow.is_long)] * new.usage_over(flow) < 1.0;
            let is_vast = flow.tenant != new.tenant && flow.seconds > VAST * new.seconds.max(1.0);
            if !is_far_heavier && !is_vast {
                outlook.peers[usize::from(flow.is_long)] += flow.seconds;
                let waited = &mut outlook.waited[usize::from(flow.is_long)];
                if !flow.is_long || flow.new_work.is_none() {
                    *waited = waited.max(flow.waited);
                }
            }
            outlook.overtaken += if both_long { flow.seconds - before.max(shorter) } else { 0.0 };
        }
        // Short work that is yet to come goes first too. Routers move it away from long jobs, so
        // under half of it stays.
        let is_passed = new.is_long && new.priority >= Priority::Interactive;
        let passing = if is_passed { self.short_share * 0.4 } else { 0.0 };
        let wait = (ahead + heavier.min(due) + new.seconds) / (1.0 - passing) - new.seconds;
        Outlook { wait, spare: 1.0 - self.short_share, ..outlook }
    }
}
