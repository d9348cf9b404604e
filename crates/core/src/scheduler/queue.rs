//! Fair queueing for a resource that serves one job at a time.
//!
//! Within a tenant, the job with the least left to do goes first. Between tenants, each one's first
//! job is ranked by its own length plus the tenant's *debt* and its other queued work, over its
//! weight. Served work adds to the debt, which drains only while the tenant has nothing queued.
//! So tenants that come and go are served shortest first, and one that keeps the resource busy goes
//! behind them, whether its jobs are few and long or many and tiny.
//!
//! Long work does not count against a tenant's short jobs. One cold prompt would otherwise hold up
//! its tenant's cache hits for seconds.

use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::backlog::{Backlog, Flow};
use super::meter::Meter;
use super::{Priority, Share, Work, knob};
use crate::{TenantTag, Time};

/// Once a job has waited this long, each further second counts as a second of its work done, so
/// short jobs cannot hold it back for ever. Ageing from the start would delay many for no gain.
pub(super) const AGEING_AFTER: Duration = Duration::from_secs(2);
/// The most debt, so that a flood is forgiven within as many seconds of its end.
const MAX_DEBT_S: f32 = 8.0;

/// Seconds of short work and of long work.
type ByLength = [f32; 2];

/// One tenant's short work or its long work.
#[derive(Clone, Copy, Default)]
struct Account {
    jobs: u32,
    queued: f32,
    /// Already divided by the tenant's weight, and as of `since`.
    debt: f32,
    since: Time,
}

impl Account {
    fn debt(&self, now: Time) -> f32 {
        let idle =
            if self.jobs == 0 { (now - self.since).as_secs_f32() * knob(0, 2.0) } else { 0.0 };
        (self.debt - idle).max(0.0)
    }
}

/// A job's place in a [`FairQueue`], to be handed back to [`FairQueue::charge`].
#[derive(Clone, Copy)]
#[must_use]
pub struct Admitted {
    account: (TenantTag, bool),
    weight: f32,
    queued: f32,
}

#[derive(Default)]
pub struct FairQueue {
    /// By tenant, and by whether the work is long.
    accounts: HashMap<(TenantTag, bool), Account>,
    short: Meter,
    light: Meter,
}

/// One tenant's jobs of one priority.
struct Group<T> {
    queued: ByLength,
    /// The first of its short jobs and of its long ones.
    first: [Option<(T, Work)>; 2],
}

/// The seconds by which a job is ordered within its tenant.
fn length(work: &Work) -> f32 {
    work.seconds / work.waiters as f32 - overdue(work)
}

fn overdue(work: &Work) -> f32 {
    work.waited.saturating_sub(AGEING_AFTER).as_secs_f32()
}

fn groups<T>(jobs: impl Iterator<Item = (T, Work)>) -> SmallVec<[Group<T>; 4]> {
    let mut owners = SmallVec::<[_; 4]>::new();
    let mut groups = SmallVec::<[Group<T>; 4]>::new();
    for (job, work) in jobs {
        let owner = (work.tenant, work.share.priority);
        let index = owners.iter().position(|&other| other == owner).unwrap_or_else(|| {
            owners.push(owner);
            groups.push(Group { queued: [0.0; 2], first: [None, None] });
            groups.len() - 1
        });
        let (group, class) = (&mut groups[index], usize::from(work.is_long));
        group.queued[class] += work.seconds;
        if group.first[class].as_ref().is_none_or(|(_, first)| length(&work) < length(first)) {
            group.first[class] = Some((job, work));
        }
    }
    groups
}

impl FairQueue {
    /// The job to serve next, of those that are `ready`. Of equals, the earlier one wins.
    pub fn next<T>(&self, now: Time, ready: impl Iterator<Item = (T, Work)>) -> Option<T> {
        let firsts = groups(ready).into_iter().filter_map(|Group { queued, first }| {
            let [short, long] = first.map(|it| it.map(|(job, work)| (self.flow(now, queued, &work), length(&work), job)));
            match (short, long) {
                // A tenant that cannot even have its hits served loses its misses first.
                (Some(short), Some(long)) if short.0.owed < Flow::heavy_s() && long.1 < short.1 => Some(long),
                (short, long) => short.or(long),
            }
        }).map(|(flow, _, job)| (flow.priority, flow.rank, job));
        firsts.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., job)| job)
    }

    fn flow(&self, now: Time, queued: ByLength, first: &Work) -> Flow {
        let Work { tenant, share, seconds, is_long, waiters, .. } = *first;
        let debt = self.accounts.get(&(tenant, is_long)).map_or(0.0, |it| it.debt(now));
        let owed = (debt - 0.5).clamp(0.0, 0.2) + (debt - knob(1, 8.0)).max(0.0);
        // A heavy hitter's jobs age only among themselves, or its flood would get ahead by waiting.
        let aged = if owed < Flow::heavy_s() || knob(3, 0.0) > 0.0 { overdue(first) } else { 0.0 };
        let rank = owed + seconds / waiters as f32 / share.weight - aged;
        Flow {
            tenant,
            priority: share.priority,
            is_long,
            seconds: queued[usize::from(is_long)],
            owed,
            rank,
        }
    }

    /// Notes a job that was taken, and whether its tenant was a heavy hitter then.
    pub fn admit(&mut self, now: Time, work: &Work, is_heavy: bool) -> Admitted {
        // Jobs count as they arrive, so these shares fall as soon as a burst ends.
        if work.share.priority != Priority::Batch {
            self.short.add(now, if work.is_long { 0.0 } else { work.seconds });
            self.light.add(now, if is_heavy { 0.0 } else { work.seconds });
        }
        let queued = work.seconds.min(2.0) / work.share.weight;
        let admitted = Admitted { account: (work.tenant, work.is_long), weight: work.share.weight, queued };
        let account = self.accounts.entry(admitted.account).or_default();
        *account = Account { jobs: account.jobs + 1, queued: account.queued + queued, debt: account.debt(now), since: now };
        let keys = [false, true].map(|it| (work.tenant, it));
        if keys.iter().filter_map(|key| self.accounts.get(key)).map(|it| it.queued).sum::<f32>() > knob(10, 4.1) {
            for key in keys {
                let account = self.accounts.entry(key).or_default();
                (account.debt, account.since) = (account.debt(now).max(knob(1, 8.0) + 5.0), now);
            }
        }
        admitted
    }

    /// Charges for the `seconds` that a job was served, once it has ended. Charging as it ran would
    /// make long jobs take turns, and all end late.
    pub fn charge(&mut self, now: Time, job: Admitted, seconds: f32) {
        let Some(account) = self.accounts.get_mut(&job.account) else { return };
        *account = Account {
            jobs: account.jobs - 1,
            queued: account.queued - job.queued,
            debt: account.debt + seconds / job.weight,
            since: now,
        };
        // Taking the same from all keeps the differences between tenants, which decide their order.
        let excess = (account.debt - knob(1, 8.0) - 8.0).max(0.0);
        self.accounts.retain(|&(_, is_long), account| {
            account.debt =
                (account.debt - if is_long == job.account.1 { excess } else { 0.0 }).max(0.0);
            account.jobs > 0 || account.debt(now) > 0.0
        });
    }

    /// The queue as routers see it. `jobs` include those that are not ready yet.
    pub fn backlog(&self, now: Time, jobs: impl Iterator<Item = Work>) -> Backlog {
        let mut flows = Vec::new();
        for Group { queued, first } in groups(jobs.filter(|it| it.seconds > 0.0).map(|it| ((), it)))
        {
            flows.extend(first.iter().flatten().map(|((), work)| self.flow(now, queued, work)));
        }
        for (&(tenant, is_long), account) in self.accounts.iter().filter(|(_, it)| it.jobs == 0) {
            let none = Work::new(tenant, Share::default(), 0.0, 0.0);
            let is_listed =
                flows.iter().any(|it: &Flow| (it.tenant, it.is_long) == (tenant, is_long));
            if account.debt(now) > knob(1, 8.0) && !is_listed {
                flows.push(self.flow(now, [0.0; 2], &Work { is_long, ..none }));
            }
        }
        let [short_share, light_share] = [self.short, self.light].map(|it| it.share(now).min(1.0));
        Backlog { flows, short_share, light_share }
    }
}
