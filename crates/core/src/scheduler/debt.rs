//! How much each tenant has lately had of one resource.
//!
//! Served work, over the tenant's weight, adds to its debt, which drains only while the tenant has
//! nothing queued. Short and long work have separate debts, or one cold prompt would hold up its
//! tenant's cache hits for seconds.

use foldhash::HashMap;

use super::backlog::HEAVY_S;
use super::{Share, Work};
use crate::{TenantTag, Time};

/// The seconds of debt that drain in an idle second. So debt grows only for a tenant that keeps
/// the resource busy for over two thirds of the time.
const DRAIN: f32 = 2.0;
/// Debt below this has no effect. Every tenant has a little after each job.
const LEAST_DEBT_S: f32 = 0.5;
/// So much of the rest counts at once, and wanes as a job waits. That puts a flood of tiny jobs
/// behind other tenants' cache hits, and holds no job of a mere crowd back for longer.
pub(super) const YIELD_S: f32 = 0.2;
/// More counts only past this. A crowd that the fleet can carry by holding cold prompts back a
/// little stays below it.
const GRACE_S: f32 = 8.0;
/// The most debt, so that a flood is forgiven within seconds of its end.
const MAX_DEBT_S: f32 = 2.0 * GRACE_S;
/// Routers even out queues, so a tenant with this much queued on one worker has more than the fleet
/// can do, and gets no grace. It takes at least three jobs.
const FLOOD_S: f32 = 3.6;

#[derive(Clone, Copy, Default)]
struct Account {
    jobs: u32,
    /// It takes no account of weight, which says nothing of whether the fleet has room.
    queued: f32,
    /// It is divided by the tenant's weight.
    debt: f32,
    /// When `debt` was last brought up to date.
    since: Time,
    /// The tenant has reached [`FLOOD_S`], and this queue of its jobs has not run empty since.
    is_flooded: bool,
}

impl Account {
    fn debt(&self, now: Time) -> f32 {
        let idle = if self.jobs == 0 { (now - self.since).as_secs_f32() } else { 0.0 };
        (self.debt - DRAIN * idle).max(0.0)
    }

    fn penalty(&self, now: Time) -> f32 {
        let debt = self.debt(now);
        (debt - LEAST_DEBT_S).clamp(0.0, YIELD_S) + (debt - GRACE_S).max(0.0)
    }
}

/// A job's place in a [`FairQueue`](super::FairQueue), to be handed back when the job ends.
#[derive(Clone, Copy)]
#[must_use]
pub struct Admitted {
    tenant: TenantTag,
    is_long: bool,
    weight: f32,
    queued: f32,
}

/// Each tenant's account of short work and of long work.
#[derive(Default)]
pub(super) struct Debts(HashMap<TenantTag, [Account; 2]>);

impl Debts {
    /// The seconds that are added to the ranks of a tenant's jobs.
    pub fn penalty(&self, now: Time, tenant: TenantTag, is_long: bool) -> f32 {
        self.0.get(&tenant).map_or(0.0, |accounts| accounts[usize::from(is_long)].penalty(now))
    }

    pub fn is_flooded(&self, tenant: TenantTag) -> bool {
        self.0.get(&tenant).is_some_and(|[short, _]| short.is_flooded)
    }

    /// Work of no length for each, so that routers know of them.
    pub fn idle_heavy_hitters(&self, now: Time) -> impl Iterator<Item = Work> {
        self.0.iter().flat_map(move |(&tenant, accounts)| {
            let idle = [false, true].into_iter().zip(accounts).filter(|(_, it)| it.jobs == 0);
            let heavy = idle.filter(move |(_, it)| it.penalty(now) >= HEAVY_S);
            heavy.map(move |(is_long, _)| Work {
                is_long,
                ..Work::new(tenant, Share::default(), 0.0, 0.0)
            })
        })
    }

    pub fn admit(&mut self, now: Time, work: &Work) -> Admitted {
        let Work { tenant, is_long, share: Share { weight, .. }, .. } = *work;
        let queued = work.seconds.min(FLOOD_S / 2.5);
        let accounts = self.0.entry(tenant).or_default();
        let is_flood = accounts[0].queued + accounts[1].queued + queued > FLOOD_S;
        // Below the most, which leaves room for floods to differ by their weights.
        let least = if is_flood { GRACE_S + 2.0 * HEAVY_S } else { 0.0 };
        accounts.iter_mut().for_each(|it| (it.debt, it.since) = (it.debt(now).max(least), now));
        let account = &mut accounts[usize::from(is_long)];
        (account.jobs, account.queued) = (account.jobs + 1, account.queued + queued);
        accounts.iter_mut().for_each(|it| it.is_flooded |= is_flood && it.jobs > 0);
        Admitted { tenant, is_long, weight, queued }
    }

    pub fn charge(&mut self, now: Time, job: Admitted, seconds: f32) {
        let class = usize::from(job.is_long);
        let Some(account) = self.0.get_mut(&job.tenant).map(|it| &mut it[class]) else { return };
        (account.jobs, account.since) = (account.jobs - 1, now);
        account.is_flooded &= account.jobs > 0;
        account.queued = if account.jobs == 0 { 0.0 } else { account.queued - job.queued };
        account.debt += seconds / job.weight;
        // Taking the same from all keeps the differences between tenants, which decide their order.
        let excess = (account.debt - MAX_DEBT_S).max(0.0);
        self.0.retain(|_, accounts| {
            accounts[class].debt = (accounts[class].debt - excess).max(0.0);
            accounts.iter().any(|it| it.jobs > 0 || it.debt(now) > 0.0)
        });
    }
}
