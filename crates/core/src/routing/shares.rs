//! Which tenants take more than their share of the fleet's compute.

use std::time::Duration;

use foldhash::HashMap;

use crate::wire::Load;
use crate::{Tenant, Time};

const TICK: Duration = Duration::from_millis(100);
/// Use is averaged over about this long: several cold prompts' worth even for a small tenant.
const MEMORY_S: f32 = 5.0;
/// A tenant whose rate of requests over this short time has fallen to this part of its average has ended its
/// burst, and is served as usual at once.
const RECENT_S: f32 = 0.4;
const BACKED_OFF: f32 = 0.4;
/// Shares apply for this long after the last sign of overload.
const PRESSURE: Duration = Duration::from_secs(5);
/// The part of the fleet that is shared out. The rest is the slack that keeps those within their
/// share from queueing, and goes to the others whenever it is free.
const SHARED_OUT: f32 = 0.75;
/// The longest jobs fit in only this part of a share, and shorter ones in more, so a tenant loses
/// its misses before its hits.
const FOR_LONGEST_JOBS: f32 = 0.7;
const LONGEST_JOB_TOKENS: f32 = 32_768.0;
/// A tenant is held to its share only if it asks for this part of what the heaviest does, or for so
/// many shares. The slack is then at the cost of whoever causes the overload.
const NEAR_HEAVIEST: f32 = 0.75;
const MANY_SHARES: f32 = 3.0;
/// Short jobs are held back only for a tenant that asks for this part of the fleet. When many tenants
/// overload it together, refusing hits to make room for misses would only answer fewer requests.
const HOG: f32 = 0.2;
/// Asking for this many times the fleet is an overload beyond doubt. Below it nobody is held to a
/// share: queues then drain by themselves, and a refusal would only make its prefix come back cold.
const OVERLOAD: f32 = 1.15;
/// Short jobs are held back only above this many times the fleet. A few cold prompts, or the
/// requests that a dead router's clients send again, can pass for a small overload.
const GROSS_OVERLOAD: f32 = 1.75;
/// The most that a refused job counts for. A cold prefix that is refused comes back with each of
/// its requests, and at its full size would look like a flood.
const REFUSED_TOKENS: u32 = 8192;
/// Tenants past this many count as using nothing until others fade.
const MAX_TENANTS: usize = 65_536;

/// Tokens to compute a second.
#[derive(Default)]
struct Usage {
    asked: f32,
    /// Requests a second, on average and just now. Unlike tokens, one cold prompt hardly moves them.
    requests: f32,
    recent_requests: f32,
    within_share: f32,
}

/// Max-min fairness: under overload every tenant is due the same rate, and what small ones leave
/// unused is divided among the rest.
#[derive(Default)]
pub struct Shares {
    usage: HashMap<Tenant, Usage>,
    ticked: Time,
    pressed_until: Time,
    /// The rate that a tenant is due, if there is not enough for all.
    level: Option<f32>,
    heaviest: f32,
    capacity: f32,
    is_overloaded: bool,
    is_gross: bool,
}

impl Shares {
    /// Whether a job with `tokens` to compute would lie above its tenant's share.
    pub fn is_exceeded(&self, tenant: &Tenant, tokens: u32) -> bool {
        let Some((level, usage)) = self.level.and_then(|l| Some((l, self.usage.get(tenant)?)))
        else {
            return false;
        };
        let length = (tokens as f32 / LONGEST_JOB_TOKENS).min(1.0).sqrt();
        usage.asked >= (NEAR_HEAVIEST * self.heaviest).min(MANY_SHARES * level)
            && usage.recent_requests >= BACKED_OFF * usage.requests
            && (tokens >= Load::SHORT_TOKENS
                || (self.is_gross && usage.asked >= HOG * self.capacity))
            && usage.within_share > level * (1.0 - length * (1.0 - FOR_LONGEST_JOBS))
    }

    pub fn is_short_of_compute(&self) -> bool {
        self.is_overloaded
    }

    pub fn charge(&mut self, tenant: &Tenant, tokens: u32, over_share: bool) {
        if self.usage.len() < MAX_TENANTS || self.usage.contains_key(tenant) {
            let (usage, rate) =
                (self.usage.entry(tenant.clone()).or_default(), tokens as f32 / MEMORY_S);
            usage.asked += rate;
            usage.requests += 1.0 / MEMORY_S;
            usage.recent_requests += 1.0 / RECENT_S;
            usage.within_share += if over_share { 0.0 } else { rate };
        }
    }

    /// Notes a job that was refused.
    pub fn charge_refused(&mut self, tenant: &Tenant, tokens: u32) {
        self.charge(tenant, tokens.min(REFUSED_TOKENS), true);
    }

    /// Notes that a job was refused, or must wait long.
    pub fn press(&mut self, now: Time) {
        self.pressed_until = now + PRESSURE;
    }

    /// `capacity` gives the tokens a second that the fleet can compute for this router.
    pub fn tick(&mut self, now: Time, capacity: impl FnOnce() -> f32) {
        if now - self.ticked < TICK {
            return;
        }
        let elapsed = (now - self.ticked).as_secs_f32();
        let [keep, keep_recent] = [MEMORY_S, RECENT_S].map(|memory| (-elapsed / memory).exp());
        self.ticked = now;
        // When the fleet's speed changes, past use keeps its size as a part of the fleet.
        let before = std::mem::replace(&mut self.capacity, capacity());
        let keep_tokens = if before > 0.0 { keep * self.capacity / before } else { keep };
        self.usage.retain(|_, usage| {
            (usage.asked, usage.within_share) =
                (usage.asked * keep_tokens, usage.within_share * keep_tokens);
            usage.requests *= keep;
            usage.recent_requests *= keep_recent;
            usage.asked >= 1.0
        });
        let asked: f32 = self.usage.values().map(|usage| usage.asked).sum();
        self.is_overloaded = asked > OVERLOAD * self.capacity;
        self.is_gross = asked > GROSS_OVERLOAD * self.capacity;
        self.heaviest = self.usage.values().map(|usage| usage.asked).fold(0.0, f32::max);
        let is_pressed = self.is_overloaded && now < self.pressed_until;
        self.level = is_pressed.then(|| self.water_level(self.capacity * SHARED_OUT)).flatten();
    }

    fn water_level(&self, mut capacity: f32) -> Option<f32> {
        let mut rates: Vec<_> = self.usage.values().map(|usage| usage.asked).collect();
        rates.sort_unstable_by(f32::total_cmp);
        rates.iter().zip((1..=rates.len()).rev()).find_map(|(&rate, sharers)| {
            let level = capacity / sharers as f32;
            capacity -= rate;
            (rate > level).then_some(level)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_excess_of_a_large_tenant_is_marked_and_only_under_pressure() {
        let tenants = [(Tenant::new("small"), 1), (Tenant::new("large"), 8)];
        let (mut shares, mut now) = (Shares::default(), Time::ZERO);
        // The percentage of each tenant's jobs that were marked.
        let mut run = |seconds, is_pressed| {
            let mut marked = [0, 0];
            for _ in 0..seconds * 10 {
                now += TICK;
                if is_pressed {
                    shares.press(now);
                }
                shares.tick(now, || 10_000.0);
                for ((tenant, jobs), marked) in tenants.iter().zip(&mut marked) {
                    for _ in 0..*jobs {
                        let over_share = shares.is_exceeded(tenant, 250);
                        shares.charge(tenant, 250, over_share);
                        *marked += u32::from(over_share);
                    }
                }
            }
            [marked[0] * 10 / seconds, marked[1] * 10 / 8 / seconds]
        };
        assert_eq!(run(30, false), [0, 0]);
        assert!(matches!(run(300, true), [0, 74..=76]));
        run(6, false);
        assert_eq!(run(30, false), [0, 0]);
    }
}
