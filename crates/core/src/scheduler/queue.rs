//! Fair queueing for a resource that serves one job at a time.
//!
//! Within a tenant, the job with the least left to do goes first. Between tenants, each one's first
//! job is ranked by its length over the tenant's weight, plus a penalty for the tenant's
//! [debt](super::debt). So tenants that come and go are served shortest first, and one that keeps
//! the resource busy goes behind them, whether its jobs are few and long or many and tiny.

use std::time::Duration;

use smallvec::SmallVec;

use super::backlog::{Backlog, Flow, HEAVY_S};
use super::debt::{Admitted, Debts, YIELD_S};
use super::meter::Meter;
use super::{Priority, Work};
use crate::Time;

/// Once a job has waited this long, each further second counts as a second of its work done, so
/// short jobs cannot hold it back for ever. Ageing from the start would delay many for no gain.
const AGEING_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct FairQueue {
    debts: Debts,
    short: Meter,
    light: Meter,
}

/// A flow, and the job of it that goes first.
struct Head<T> {
    flow: Flow,
    job: T,
    /// The seconds by which that job is ordered within its tenant.
    length: f32,
}

impl FairQueue {
    /// The job to serve next, of those that are `ready`. Of equals, the earlier one wins.
    pub fn next<T>(&self, now: Time, ready: impl Iterator<Item = (T, Work)>) -> Option<T> {
        let mut heads = self.heads(now, ready);
        // A tenant that cannot even have its hits served loses its misses first.
        let order = |it: &Head<T>| {
            if it.flow.is_flood { f32::MIN } else { it.length }
        };
        let leads_tenant = |it: &Head<T>| {
            let is_own = |other: &&Head<T>| {
                (other.flow.tenant, other.flow.priority) == (it.flow.tenant, it.flow.priority)
            };
            heads.iter().filter(is_own).all(|other| order(it) <= order(other))
        };
        let leading = heads.iter().enumerate().filter(|(_, it)| leads_tenant(it));
        let (index, _) = leading.min_by(|(_, a), (_, b)| {
            a.flow.priority.cmp(&b.flow.priority).then(a.flow.ranks[0].total_cmp(&b.flow.ranks[0]))
        })?;
        Some(heads.swap_remove(index).job)
    }

    fn heads<T>(&self, now: Time, jobs: impl Iterator<Item = (T, Work)>) -> SmallVec<[Head<T>; 4]> {
        let mut heads = SmallVec::<[Head<T>; 4]>::new();
        for (job, Work { tenant, share, seconds, is_long, waiters, waited }) in jobs {
            let priority = share.priority;
            let is_same = |it: &&mut Head<T>| {
                (it.flow.tenant, it.flow.priority, it.flow.is_long) == (tenant, priority, is_long)
            };
            let head = heads.iter_mut().find(is_same);
            let penalty = head
                .as_ref()
                .map_or_else(|| self.debts.penalty(now, tenant, is_long), |it| it.flow.penalty);
            let overdue = waited.saturating_sub(AGEING_AFTER).as_secs_f32();
            // A heavy hitter's jobs age only among themselves, or its flood would get ahead by waiting.
            let yielded = penalty.min(YIELD_S).min(waited.as_secs_f32());
            let aged = if penalty < HEAVY_S { overdue + yielded } else { 0.0 };
            let rank = (penalty + seconds / share.weight) / waiters as f32 - aged;
            let length = seconds / waiters as f32 - overdue;
            let Some(head) = head else {
                let is_flood = !is_long && self.debts.is_flooded(tenant);
                let flow = Flow {
                    is_flood,
                    tenant,
                    priority,
                    is_long,
                    seconds,
                    penalty,
                    ranks: [rank; 2],
                };
                heads.push(Head { flow, job, length });
                continue;
            };
            head.flow.seconds += seconds;
            head.flow.ranks[1] = head.flow.ranks[1].max(rank);
            if length < head.length {
                (head.job, head.length, head.flow.ranks[0]) = (job, length, rank);
            }
        }
        heads
    }

    /// Notes a job that was taken, and whether its tenant was a heavy hitter then.
    pub fn admit(&mut self, now: Time, work: &Work, is_heavy: bool) -> Admitted {
        // Jobs count as they arrive, so these shares fall as soon as a burst ends.
        if work.share.priority != Priority::Batch {
            self.short.add(now, if work.is_long { 0.0 } else { work.seconds });
            self.light.add(now, if is_heavy { 0.0 } else { work.seconds });
        }
        self.debts.admit(now, work)
    }

    /// Charges for the `seconds` that a job was served, once it has ended. Charging as it ran would
    /// make long jobs take turns, and all end late.
    pub fn charge(&mut self, now: Time, job: Admitted, seconds: f32) {
        self.debts.charge(now, job, seconds);
    }

    /// The queue as routers see it. `jobs` include those that are not ready yet.
    pub fn backlog(&self, now: Time, jobs: impl Iterator<Item = Work>) -> Backlog {
        let jobs = jobs.filter(|it| it.seconds > 0.0).chain(self.debts.idle_heavy_hitters(now));
        let flows =
            self.heads(now, jobs.map(|it| ((), it))).into_iter().map(|it| it.flow).collect();
        let [short_share, light_share] = [self.short, self.light].map(|it| it.share(now).min(1.0));
        Backlog { flows, short_share, light_share }
    }
}
