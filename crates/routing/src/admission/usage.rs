//! One number for each tenant: the service that it has lately had, over its weight.

use std::time::Duration;

use foldhash::HashMap;

use super::tuning::IDLE_HASTE;
use quillpath_core::scheduler::{Meter, Standing};
use quillpath_core::{TenantTag, Time};

/// An amount that is forgotten with time, and may be added to at a steady rate.
#[derive(Clone, Copy, Default)]
pub(super) struct Fading {
    amount: f32,
    per_s: f32,
    since: Time,
    /// It is forgotten faster from then on.
    idle_from: Option<Time>,
}

impl Fading {
    pub fn at(self, now: Time) -> f32 {
        let fade = |amount: f32, time: Duration, memory_s: f32| match time.is_zero() {
            true => amount,
            false => {
                let kept = (-time.as_secs_f32() / memory_s).exp();
                amount * kept + self.per_s * memory_s * (1.0 - kept)
            }
        };
        let idle_from = self.idle_from.map_or(now, |it| it.min(now)).max(self.since);
        let amount = fade(self.amount, idle_from - self.since, Standing::MEMORY_S);
        fade(amount, now - idle_from, Standing::MEMORY_S / IDLE_HASTE)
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
pub(super) struct Account {
    pub served: Fading,
    /// The charges of its turns in line, and of its other requests there.
    pub queued: [f32; 2],
    /// The charges that were shed.
    pub shed: Meter,
    waiting: u32,
    /// A request that was shed would still be waiting until then.
    pub wanting_until: Time,
}

impl Account {
    fn is_live(&self, now: Time) -> bool {
        let Self { served, waiting, .. } = *self;
        waiting > 0 || served.per_s > 0.0 || served.at(now) > served.amount / 1000.0
    }

    /// So many more of its requests wait, in line or at a worker.
    pub fn add_waiting(&mut self, now: Time, count: i32) {
        self.waiting = self.waiting.strict_add_signed(count);
        if self.served.idle_from.is_some() != (self.waiting == 0) {
            self.served.add(now, 0.0);
            self.served.idle_from = (self.waiting == 0).then_some(self.wanting_until);
            self.queued = [0.0; 2];
        }
    }
}

#[derive(Default)]
pub(super) struct Usage(HashMap<TenantTag, Account>);

impl Usage {
    pub fn of(&self, now: Time, tenant: TenantTag) -> f32 {
        self.0.get(&tenant).map_or(0.0, |it| it.served.at(now))
    }

    pub fn all(&self, now: Time) -> Vec<(TenantTag, f32)> {
        let live = self.0.iter().filter(|(_, it)| it.is_live(now));
        live.map(|(&tenant, it)| (tenant, it.served.at(now))).collect()
    }

    pub fn account(&mut self, now: Time, tenant: TenantTag) -> &mut Account {
        // Without a tenants file there is no end to their number.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, it| it.is_live(now));
            self.0.reserve(self.0.len());
        }
        self.0.entry(tenant).or_default()
    }
}
