//! Keeps a router from sending more than its links, and the processors at both ends, can take.
//!
//! What waits in a socket cannot be called back, and makes every report and answer behind it late.
//! The router then knows less, so its orders grow, and the queue never drains. Workers' loads show
//! none of this. So the router times pings on the job links, and once most of them queue, it refuses
//! a share of new requests that grows with the delay. Requests that would move the most go first.

use std::time::Duration;

use crate::Time;

/// Nothing is refused up to the first queueing delay, and nearly everything from the second.
const DELAY_S: [f32; 2] = [0.1, 0.6];
/// A few requests always go through, and their pings show when the queues have drained.
const MOST_PRESSURE: f32 = 0.95;
/// Computing or copying so many tokens loads the network as much as a request's fixed messages.
const TOKENS_PER_UNIT: f32 = 1024.0;
/// The fleet's delay is the median of at least so many pings, over at least so long.
const ROUND: (usize, Duration) = (8, Duration::from_millis(100));
/// A round that is older than this says nothing about now.
const ROUND_LIFE: Duration = Duration::from_secs(1);
/// A link in use is pinged at least this often.
const LINK_INTERVAL: Duration = Duration::from_secs(3);

pub fn knob(index: usize, default: f32) -> f32 {
    static KNOBS: std::sync::LazyLock<Vec<Option<f32>>> = std::sync::LazyLock::new(|| {
        std::env::var("CK").unwrap_or_default().split(',').map(|it| it.parse().ok()).collect()
    });
    KNOBS.get(index - 20).copied().flatten().unwrap_or(default)
}

/// The queueing on one job link.
#[derive(Default)]
pub(super) struct LinkDelay {
    /// The round trip with no queue, which distance alone sets.
    least: Option<Duration>,
    /// When the ping that is under way was sent.
    pinged: Option<Time>,
    last: (Time, Duration),
}

impl LinkDelay {
    /// How much worse the link is than the `fleet`'s delay explains. Moving a session is dear, so
    /// links that are all slow must not look different by chance.
    pub fn excess_s(&self, now: Time, fleet: f32) -> f32 {
        (self.seconds(now) - DELAY_S[0] - 2.0 * fleet).max(0.0)
    }

    /// A queue that was seen some time ago has had that long to drain.
    fn seconds(&self, now: Time) -> f32 {
        let (seen_at, seen) = self.last;
        let unanswered = self.pinged.map_or(Duration::ZERO, |sent| now - sent);
        let unanswered = unanswered.saturating_sub(self.least.unwrap_or_default());
        unanswered.max(seen.saturating_sub(now - seen_at)).as_secs_f32()
    }

    /// Returns whether to send a ping ahead of an order.
    pub fn ping(&mut self, now: Time, is_wanted: bool) -> bool {
        let (seen_at, seen) = self.last;
        let is_due = is_wanted || now - seen_at >= LINK_INTERVAL || seen.as_secs_f32() > DELAY_S[0];
        let is_sent = is_due && self.pinged.is_none();
        self.pinged = self.pinged.or(is_sent.then_some(now));
        is_sent
    }

    /// Returns how long the ping queued.
    pub fn pong(&mut self, now: Time) -> Option<Duration> {
        let round_trip = now - self.pinged.take()?;
        let least = *self.least.insert(self.least.map_or(round_trip, |it| it.min(round_trip)));
        self.last = (now, round_trip - least);
        Some(self.last.1)
    }
}

/// The queueing on most of a router's job links.
#[derive(Default)]
pub(super) struct Congestion {
    round: Vec<Duration>,
    round_began: Time,
    /// The medians of the last two rounds. Only a delay that both show is a standing queue, and not
    /// a burst or a pause of the router.
    medians: [f32; 2],
    next_ping: Time,
    /// The mean of the delays in the latest reports.
    fetch_delay_s: f32,
}

impl Congestion {
    pub fn observe(&mut self, now: Time, delay: Duration) {
        if now - self.round_began > ROUND_LIFE {
            (self.medians, self.round_began) = ([0.0; 2], now);
            self.round.clear();
        }
        self.round.push(delay);
        if self.round.len() >= ROUND.0 && now - self.round_began >= ROUND.1 {
            let middle = self.round.len() / 2;
            let median = self.round.select_nth_unstable(middle).1.as_secs_f32();
            (self.medians, self.round_began) = ([self.medians[1], median], now);
            self.round.clear();
        }
    }

    pub fn observe_fetches(&mut self, delay_s: f32) {
        self.fetch_delay_s += (delay_s - self.fetch_delay_s) / 256.0;
    }

    fn seconds(&self, now: Time) -> f32 {
        if now - self.round_began > ROUND_LIFE { 0.0 } else { self.medians[0].min(self.medians[1]) }
    }

    /// What one decision is to go by. An answer that has begun `is_exempt` from being refused.
    pub fn sample(&mut self, now: Time, is_exempt: bool, rng: &mut fastrand::Rng) -> Conditions {
        let (delay_s, wants_ping) = (self.seconds(now), now >= self.next_ping);
        let ramp =
            |x: f32, low: f32, high: f32| ((x - low) / (high - low)).clamp(0.0, MOST_PRESSURE);
        let pressure = ramp(delay_s, knob(20, DELAY_S[0]), knob(21, DELAY_S[1]));
        let bulk = ramp(self.fetch_delay_s, knob(23, 0.05), knob(24, 0.5)).max(pressure);
        // Each unit of a request's cost gets through with the same chance.
        let luck = -(1.0 - rng.f32()).ln() + (1.0 - pressure).ln();
        let allowance = if is_exempt || bulk <= 0.0 {
            f32::INFINITY
        } else {
            knob(22, TOKENS_PER_UNIT) * luck / -(1.0 - bulk).ln()
        };
        if wants_ping && allowance > 0.0 {
            self.next_ping = now + ROUND.1 / (ROUND.0 as u32 + 2);
        }
        Conditions { delay_s, wants_ping: wants_ping || pressure > 0.0, allowance }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    pub delay_s: f32,
    pub wants_ping: bool,
    /// How many tokens the request's worker may lack.
    allowance: f32,
}

impl Conditions {
    pub fn allow(&self, tokens: u32) -> bool {
        tokens as f32 <= self.allowance
    }
}
