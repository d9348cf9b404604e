//! One number for each tenant: the service that it has lately had, over its weight.

use foldhash::HashMap;

use quillpath_core::scheduler::{Meter, Standing};
use quillpath_core::{TenantTag, Time};

/// An amount that is forgotten with time, and may be added to at a steady rate.
#[derive(Clone, Copy, Default)]
pub(super) struct Fading {
    amount: f32,
    per_s: f32,
    since: Time,
}

impl Fading {
    pub fn at(self, now: Time) -> f32 {
        let settled = self.per_s * Standing::MEMORY_S;
        let kept = (-(now - self.since).as_secs_f32() / Standing::MEMORY_S).exp();
        self.amount * kept + settled * (1.0 - kept)
    }

    pub fn add(&mut self, now: Time, amount: f32) {
        (self.amount, self.since) = ((self.at(now) + amount).max(0.0), self.since.max(now));
    }

    pub fn set_rate(&mut self, now: Time, per_s: f32) {
        self.add(now, 0.0);
        self.per_s = per_s;
    }

    /// Takes back what is left of an amount that was added `then`.
    pub fn take_back(&mut self, now: Time, then: Time, amount: f32) {
        self.add(now, -Self { amount, per_s: 0.0, since: then }.at(now));
    }

    fn is_remembered(self, now: Time) -> bool {
        self.per_s > 0.0 || self.at(now) > self.amount / 1000.0
    }
}

/// Work that was held and has not been served. It tells a tenant that wants more than its share from
/// one whose usage is as high only by chance, or because the floods have just begun.
#[derive(Clone, Copy, Default)]
pub(super) struct Unserved {
    pub all: Fading,
    /// One request is no flood, so the largest is left out.
    largest: Fading,
}

impl Unserved {
    pub fn at(self, now: Time) -> f32 {
        (self.all.at(now) - self.largest.at(now)).max(0.0)
    }

    pub fn add(&mut self, now: Time, charge: f32) {
        self.all.add(now, charge);
        self.largest.add(now, (charge - self.largest.at(now)).max(0.0));
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Account {
    pub served: Fading,
    pub unserved: Unserved,
    pace: Meter,
}

impl Account {
    pub fn serve(&mut self, now: Time, charge: f32) {
        self.served.add(now, charge);
        self.pace.add(now, charge);
    }

    /// Its service, or what that will come to at the pace of the last few seconds.
    pub fn settled(&self, now: Time) -> f32 {
        self.served.at(now).max(self.pace.share(now) * Standing::MEMORY_S)
    }
}

#[derive(Default)]
pub(super) struct Usage(HashMap<TenantTag, Account>);

impl Usage {
    pub fn of(&self, tenant: TenantTag) -> Option<&Account> {
        self.0.get(&tenant)
    }

    pub fn account(&mut self, now: Time, tenant: TenantTag) -> &mut Account {
        // Without a tenants file there is no end to their number.
        if self.0.len() == self.0.capacity() {
            self.0
                .retain(|_, it| it.served.is_remembered(now) || it.unserved.all.is_remembered(now));
            self.0.reserve(self.0.len());
        }
        self.0.entry(tenant).or_default()
    }
}
