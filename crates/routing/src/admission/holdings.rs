//! Which tenants keep memory and seats for long, and so must leave the last of each to others.

use foldhash::HashMap;

use quillpath_core::scheduler::Answers;
use quillpath_core::{TenantTag, Time};

/// A tenant with nothing open is forgotten after so long.
const MEMORY_S: f32 = 40.0;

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
}

impl Holdings {
    /// Returns how many such requests the tenant now has.
    pub fn begin(&mut self, now: Time, tenant: TenantTag, weight: f32, since: Since) -> u32 {
        // Without a tenants file there is no end to their number.
        if self.accounts.len() == self.accounts.capacity() {
            self.accounts
                .retain(|_, it| it.ages[0].count > 0 || (now - it.ended).as_secs_f32() < MEMORY_S);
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
    /// Heavy is half of the mean in open requests, weighed by their ages. So a lone tenant is
    /// heavy, as are fifty that are alike, and one whose requests soon end is not. Answers last by the
    /// same measure, taken from their first tokens, if that comes to a second.
    pub fn judge(&self, now: Time, tenant: TenantTag, weight: f32) -> (bool, Answers) {
        let half_mean = self.ages.map(|all| all.at(now) / f64::from(2 * all.count.max(1)) - 1e-6);
        let account = &self.accounts[&tenant];
        let seated_s = |each: f32| account.ages[1].at(now) + f64::from(each / weight);
        let answers = match account.answer_s {
            Some(each) if seated_s(each) < half_mean[1].max(1.0) => Answers::Brief,
            None if account.ages[0].count <= 1 => Answers::Unknown,
            _ => Answers::Lasting,
        };
        (account.ages[0].at(now) >= half_mean[0], answers)
    }
}
