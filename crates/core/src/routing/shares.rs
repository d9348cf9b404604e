//! Which tenants ask for more than their share of the fleet's compute.

use std::time::Duration;

use foldhash::HashMap;

use crate::{Tenant, Time};

const TICK: Duration = Duration::from_millis(100);
/// Demand is averaged over about this long: several cold prompts' worth even for a small tenant.
const MEMORY_S: f32 = 5.0;
/// Shares apply for this long after the last sign of overload.
const PRESSURE: Duration = Duration::from_secs(5);
/// The part of the fleet that is shared out. The rest is the slack that keeps those within their
/// share from queueing, and goes to the others whenever it is free.
const SHARED_OUT: f32 = 0.75;
/// Tenants past this many count as asking for nothing until others fade.
const MAX_TENANTS: usize = 65_536;

/// Max-min fairness: under overload every tenant is due the same rate, and what small ones leave
/// unused is divided among the rest.
#[derive(Default)]
pub struct Shares {
    /// Tokens to compute that each tenant offers a second, refused ones included.
    demand: HashMap<Tenant, f32>,
    ticked: Time,
    pressed_until: Time,
    /// The rate that a tenant is due, if there is not enough for all.
    level: Option<f32>,
}

impl Shares {
    pub fn offer(&mut self, tenant: &Tenant, tokens: u32) {
        let rate = tokens as f32 / MEMORY_S;
        if let Some(demand) = self.demand.get_mut(tenant) {
            *demand += rate;
        } else if self.demand.len() < MAX_TENANTS {
            self.demand.insert(tenant.clone(), rate);
        }
    }

    /// Notes a sign of overload.
    pub fn press(&mut self, now: Time) {
        self.pressed_until = now + PRESSURE;
    }

    /// `capacity` gives the tokens a second that the fleet can compute for this router.
    pub fn tick(&mut self, now: Time, capacity: impl FnOnce() -> f32) {
        let is_pressed = now < self.pressed_until;
        if now - self.ticked < if is_pressed { TICK } else { 10 * TICK } {
            return;
        }
        let keep = (-(now - self.ticked).as_secs_f32() / MEMORY_S).exp();
        self.ticked = now;
        self.demand.retain(|_, demand| {
            *demand *= keep;
            *demand >= 1.0
        });
        self.level = is_pressed.then(|| self.water_level(capacity() * SHARED_OUT)).flatten();
    }

    fn water_level(&self, mut capacity: f32) -> Option<f32> {
        let mut demands: Vec<_> = self.demand.values().copied().collect();
        demands.sort_unstable_by(f32::total_cmp);
        demands.iter().zip((1..=demands.len()).rev()).find_map(|(&demand, sharers)| {
            let level = capacity / sharers as f32;
            capacity -= demand;
            (demand > level).then_some(level)
        })
    }

    /// The part of a tenant's demand that lies above its share.
    pub fn excess(&self, tenant: &Tenant) -> f32 {
        let both = self.level.and_then(|level| Some((level, self.demand.get(tenant)?)));
        both.map_or(0.0, |(level, demand)| (1.0 - level / demand).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_excess_of_a_large_tenant_is_marked_and_only_under_pressure() {
        let [small, large] = ["small", "large"].map(Tenant::new);
        let (mut shares, mut now) = (Shares::default(), Time::ZERO);
        let mut run = |seconds, is_pressed| {
            for _ in 0..seconds * 10 {
                now += TICK;
                shares.offer(&small, 250);
                shares.offer(&large, 2_000);
                if is_pressed {
                    shares.press(now);
                }
                shares.tick(now, || 10_000.0);
            }
            [&small, &large].map(|tenant| (shares.excess(tenant) * 100.0).round())
        };
        assert_eq!(run(30, false), [0.0, 0.0]);
        assert_eq!(run(30, true), [0.0, 75.0]);
        assert_eq!(run(7, false), [0.0, 0.0]);
    }
}
