//! How much work may be on its way to the workers.

use std::time::Duration;

use foldhash::HashMap;

use super::{FIXED_TOKENS, MEMORY, ROUND, STANDING_S, WINDOW_S};
use crate::{TenantTag, Time};

/// The part of the window that the tenants who ask for the most may use.
const HEAVY_SHARE: f32 = 0.75;
/// The least work in a window.
const LEAST_WINDOW: f32 = 8.0 * FIXED_TOKENS as f32;
/// A queue that has stood for this long is tested, by cutting the window to a quarter.
const TEST_AFTER: Duration = Duration::from_secs(1);

pub struct Window {
    work: f32,
    /// The work that has arrived since the window last changed, and when that was.
    arrived: (u32, Time),
    pub ends: Time,
    /// One tenant asks for most of the work, so a test need not touch the others.
    is_lopsided: bool,
    /// When the queue was last short.
    drained: Time,
    /// While it is being tested: the delay at the start, and when the test ends.
    test: Option<(f32, Time)>,
    /// The work that each tenant has lately asked for, and the most of any.
    demand: (HashMap<TenantTag, f32>, f32),
}

impl Window {
    pub fn new(now: Time, work: f32) -> Self {
        Self {
            work: work.max(LEAST_WINDOW),
            arrived: (0, now),
            ends: now + MEMORY,
            is_lopsided: false,
            drained: now,
            test: None,
            demand: Default::default(),
        }
    }

    /// Returns true if a test has just shown that sending less does not shorten the delay.
    pub fn is_only_far(&mut self, now: Time, delay_s: f32) -> bool {
        let ended = self.test.take_if(|(_, ends)| *ends <= now);
        if delay_s <= STANDING_S || ended.is_some() {
            (self.drained, self.test) = (now, None);
        } else if self.test.is_none() && now - self.drained >= TEST_AFTER {
            self.test = Some((delay_s, now + Duration::from_secs_f32(WINDOW_S + 2.0 * delay_s)));
        }
        ended.is_some_and(|(before, _)| delay_s > 0.9 * before)
    }

    /// `distance_s` is a round trip with no queue.
    pub fn arrived(&mut self, now: Time, work: u32, distance_s: f32) {
        self.arrived.0 = self.arrived.0.saturating_add(work);
        if now - self.arrived.1 >= ROUND {
            let rate = self.arrived.0 as f32 / (now - self.arrived.1).as_secs_f32();
            let fitting = rate * (WINDOW_S + distance_s);
            // It grows by half in a round at most, which bounds a burst when the queues empty.
            let step = (fitting.clamp(LEAST_WINDOW, 3.0 * self.work) - self.work) / 4.0;
            self.work += if self.test.is_none() { step } else { 0.0 };
            self.arrived = (0, now);
            let (tenants, most) = &mut self.demand;
            self.is_lopsided = 2.0 * *most > tenants.values().sum();
            *most *= 0.9;
            tenants.values_mut().for_each(|work| *work *= 0.9);
            tenants.retain(|_, work| *work >= FIXED_TOKENS as f32);
        }
    }

    /// Notes a tenant's order. One that did not fit shows that the window is still needed.
    pub fn asked(&mut self, now: Time, tenant: TenantTag, tokens: u32, did_fit: bool) {
        let (tenants, most) = &mut self.demand;
        let work = tenants.entry(tenant).or_default();
        *work += (FIXED_TOKENS + tokens) as f32;
        *most = most.max(*work);
        self.ends = if did_fit { self.ends } else { now + MEMORY };
    }

    pub fn work_for(&self, tenant: TenantTag) -> f32 {
        let is_heavy = self.demand.0.get(&tenant).is_some_and(|&work| work > self.demand.1 / 4.0);
        let is_tested = self.test.is_some() && (is_heavy || !self.is_lopsided);
        let work = if is_tested { LEAST_WINDOW.max(self.work / 4.0) } else { self.work };
        work * if is_heavy { HEAVY_SHARE } else { 1.0 }
    }
}
