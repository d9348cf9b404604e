//! One number for each tenant: the service that it has lately had, over its weight.

use foldhash::HashMap;

use quillpath_core::scheduler::Standing;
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
}

#[derive(Default)]
pub(super) struct Usage(HashMap<TenantTag, Fading>);

impl Usage {
    pub fn of(&self, now: Time, tenant: TenantTag) -> f32 {
        self.0.get(&tenant).map_or(0.0, |it| it.at(now))
    }

    pub fn account(&mut self, now: Time, tenant: TenantTag) -> &mut Fading {
        // Without a tenants file there is no end to their number.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, it| it.per_s > 0.0 || it.at(now) > it.amount / 1000.0);
            self.0.reserve(self.0.len());
        }
        self.0.entry(tenant).or_default()
    }
}
