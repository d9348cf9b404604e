//! Which tenants keep memory and seats for long, and so must leave the last of each to others.

use foldhash::HashMap;

use super::tuning::HOLDINGS_MEMORY_S;
use quillpath_core::scheduler::Answers;
use quillpath_core::{TenantTag, Time};

/// The two times from which a request holds something until it ends.
#[derive(Clone, Copy)]
pub(super) enum Since {
    /// Memory and a place in a queue.
    Arrival,
    /// A seat.
    FirstToken,
}

/// The sum of some requests' ages, each over its tenant's weight.
#[derive(Clone, Copy, Default)]
struct Ages {
    /// The requests of one tenant, or else the tenants that have any.
    count: u32,
    rate: f64,
    offset: f64,
}

impl Ages {
    fn add(&mut self, count: i32, since: Time, rate: f32) {
        self.count = self.count.strict_add_signed(count);
        self.rate += f64::from(rate);
        self.offset += f64::from(rate) * (since - Time::ZERO).as_secs_f64();
        // Starting afresh keeps rounding errors from adding up.
        if self.count == 0 {
            *self = Self::default();
        }
    }

    fn at(self, now: Time) -> f64 {
        self.rate * (now - Time::ZERO).as_secs_f64() - self.offset
    }
}

#[derive(Default)]
struct Account {
    ages: [Ages; 2],
    /// When a request last ended.
    ended: Time,
    /// How long its answers last, so that it is not taken for a quiet tenant while it has no seat.
    answer_s: Option<f32>,
}

#[derive(Default)]
pub(super) struct Holdings {
    accounts: HashMap<TenantTag, Account>,
    /// Of all tenants.
    ages: [Ages; 2],
    /// Each tenant's at other routers.
    elsewhere: HashMap<TenantTag, [f32; 2]>,
    /// The sum of those, and how many tenants had such requests only there.
    all_elsewhere: [(f64, u32); 2],
}

impl Holdings {
    /// Those of each tenant that has a request open at this router.
    pub fn ages(&self, now: Time) -> Vec<(TenantTag, [f32; 2])> {
        let open = self.accounts.iter().filter(|(_, it)| it.ages[0].count > 0);
        open.map(|(&tenant, it)| (tenant, it.ages.map(|it| it.at(now).max(0.0) as f32))).collect()
    }

    pub fn hear(&mut self, elsewhere: HashMap<TenantTag, [f32; 2]>) {
        self.all_elsewhere = [0, 1].map(|kind| {
            let is_here = |it| self.accounts.get(it).is_some_and(|it| it.ages[kind].count > 0);
            let open = elsewhere.iter().filter(|(_, ages)| ages[kind] > 0.0);
            open.fold((0.0, 0), |(sum, count), (tenant, ages)| {
                (sum + f64::from(ages[kind]), count + u32::from(!is_here(tenant)))
            })
        });
        self.elsewhere = elsewhere;
    }

    /// Returns how many such requests the tenant now has.
    pub fn begin(&mut self, now: Time, tenant: TenantTag, weight: f32, since: Since) -> u32 {
        // Without a tenants file there is no end to their number.
        if self.accounts.len() == self.accounts.capacity() {
            self.accounts.retain(|_, it| {
                it.ages[0].count > 0 || (now - it.ended).as_secs_f32() < HOLDINGS_MEMORY_S
            });
            self.accounts.reserve(self.accounts.len());
        }
        let own = &mut self.accounts.entry(tenant).or_default().ages[since as usize];
        own.add(1, now, 1.0 / weight);
        self.ages[since as usize].add((own.count == 1).into(), now, 1.0 / weight);
        own.count
    }

    /// Returns how many such requests the tenant has left.
    pub fn end(
        &mut self,
        now: Time,
        tenant: TenantTag,
        weight: f32,
        since: Since,
        began: Time,
    ) -> u32 {
        let account = self.accounts.entry(tenant).or_default();
        account.ended = now;
        if let Since::FirstToken = since {
            let seconds = (now - began).as_secs_f32();
            account.answer_s = Some(seconds.midpoint(account.answer_s.unwrap_or(seconds)));
        }
        let own = &mut account.ages[since as usize];
        own.add(-1, began, -1.0 / weight);
        self.ages[since as usize].add(-i32::from(own.count == 0), began, -1.0 / weight);
        own.count
    }

    /// Whether a tenant with a request open is heavy, and how long its answers last.
    ///
    /// Heavy is half of the mean in open requests at all routers, weighed by their ages. So a lone
    /// tenant is heavy, as are fifty that are alike, and one whose requests soon end is not. Answers last by the
    /// same measure, taken from their first tokens, if that comes to a second.
    pub fn judge(&self, now: Time, tenant: TenantTag, weight: f32) -> (bool, Answers) {
        let half_mean = [0, 1].map(|kind| {
            let (here, (sum, count)) = (self.ages[kind], self.all_elsewhere[kind]);
            (here.at(now) + sum) / f64::from(2 * (here.count + count).max(1)) - 1e-6
        });
        let account = &self.accounts[&tenant];
        let elsewhere = self.elsewhere.get(&tenant).copied().unwrap_or_default();
        let ages = [0, 1].map(|kind| account.ages[kind].at(now) + f64::from(elsewhere[kind]));
        let seated_s = |each: f32| ages[1] + f64::from(each / weight);
        let answers = match account.answer_s {
            Some(each) if seated_s(each) < half_mean[1].max(1.0) => Answers::Brief,
            None if account.ages[0].count <= 1 => Answers::Unknown,
            _ => Answers::Lasting,
        };
        (ages[0] >= half_mean[0], answers)
    }
}
