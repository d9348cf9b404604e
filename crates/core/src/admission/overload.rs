//! Telling a burst, which is worth waiting out, from an overload, which is not.

use std::time::Duration;

use foldhash::HashMap;

use crate::{TenantTag, Time, knob};

/// A queue is overloaded once it has grown in so many periods in a row.
const PERIOD: Duration = Duration::from_secs(1);
const PERIODS: u32 = 2;
/// It has to grow by so many requests, and by this part of the work that passed. A queue that grows
/// more slowly is kept short enough by the deadline.
const LEAST_GROWTH: (i32, f32) = (4, 0.1);

/// Whether the requests that are held keep outnumbering those that are let go.
#[derive(Default)]
pub struct Overload {
    /// When the current period began. There is none until a request is held.
    since: Option<Time>,
    /// In this period: the requests and the work by which the queue grew, and all the work that passed.
    growth: (i32, f32),
    passed: f32,
    periods_grown: u32,
    /// The requests of each tenant that were held, in this period and the last, and those of all.
    held: HashMap<TenantTag, [u32; 2]>,
    all_held: u32,
}

impl Overload {
    /// How long a request of a tenant that is blamed may be held. The queue that is left keeps the
    /// scarce resource busy, and is gone at once when the overload ends.
    pub const PATIENCE: Duration = Duration::from_millis(250);

    fn advance(&mut self, now: Time) {
        let Some(since) = self.since.filter(|&since| now - since >= PERIOD) else { return };
        // A period that ended long ago says nothing of the present.
        let has_grown = now - since < 2 * PERIOD
            && self.growth.0 >= LEAST_GROWTH.0
            && self.growth.1 >= knob!("GROW", LEAST_GROWTH.1) * self.passed;
        if !has_grown {
            return *self = Self::default();
        }
        self.held.retain(|_, counts| {
            self.all_held -= counts[1];
            *counts = [0, counts[0]];
            counts[1] > 0
        });
        (self.since, self.growth, self.passed) = (Some(now), (0, 0.0), 0.0);
        self.periods_grown += 1;
    }

    /// A request of so much work has begun to wait.
    pub fn held(&mut self, now: Time, tenant: TenantTag, work: u32) {
        self.advance(now);
        self.held.entry(tenant).or_default()[0] += 1;
        self.all_held += 1;
        self.since.get_or_insert(now);
        self.growth = (self.growth.0 + 1, self.growth.1 + work as f32);
    }

    pub fn passed(&mut self, now: Time, work: u32, was_held: bool) {
        self.advance(now);
        if self.since.is_some() {
            self.passed += work as f32;
            if was_held {
                self.growth = (self.growth.0 - 1, self.growth.1 - work as f32);
            }
        }
    }

    /// Whether there is an overload, and this tenant has at least half of the mean part in it.
    pub fn blames(&mut self, now: Time, tenant: TenantTag) -> bool {
        self.advance(now);
        let is_large = |[new, old]: &[u32; 2]| {
            knob!("BL", 2.0) as u32 * (new + old) * self.held.len() as u32 >= self.all_held
        };
        self.periods_grown >= PERIODS && self.held.get(&tenant).is_some_and(is_large)
    }
}
