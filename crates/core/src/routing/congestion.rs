//! Keeps a router from sending more than its links, and the processors at both ends, can take.
//!
//! What waits in a socket cannot be called back, and makes every report and answer behind it late.
//! The router then knows less, so its orders grow, and the queue never drains. Workers' loads show
//! none of this. So a ping follows some orders on their job link. Once most of those queue, one
//! follows every order, and the router keeps a window on the work whose pings are unanswered. What
//! does not fit is refused at once.
//!
//! As in BBR, the window is the measured rate of delivery times the delay that is aimed for. Work is
//! counted in the tokens that a worker must compute or copy, since the bytes follow those.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use crate::scheduler::SHORT_TOKENS;
use crate::wire::TokenSources;
use crate::{TenantTag, Time};

/// With a shorter queueing delay than this there is no window.
const STANDING_S: f32 = 0.12;
/// The window holds so many seconds of work. It is half of the limit on extra wait.
const WINDOW_S: f32 = 0.25;
/// A request's fixed messages load the network as much as so many tokens.
const FIXED_TOKENS: u32 = 512;
/// An order fits if this part of it does. Refusing large orders first answers more requests in a
/// shortage, but their prompts all come back after it, and recovery takes longer.
const SIZE_BIAS: f32 = 0.1;
/// The part of the window that the tenants who ask for the most may use.
const HEAVY_SHARE: f32 = 0.75;
/// The least work in a window.
const LEAST_WINDOW: f32 = 8.0 * FIXED_TOKENS as f32;
/// A ping that speaks for the fleet follows an order this often, and so many of them are judged.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const SAMPLES: usize = 16;
/// The window changes this often.
const ROUND: Duration = Duration::from_millis(100);
/// An unanswered ping, a measured delay and a window that has refused nothing count for this long.
const MEMORY: Duration = Duration::from_secs(2);
/// A link in use is pinged at least this often.
const LINK_INTERVAL: Duration = Duration::from_secs(3);
/// A copy is charged the network's delay once for every so many tokens.
const TOKENS_PER_DELAY: f32 = 2048.0;
/// Shorter delays come and go on any busy machine.
const NOISE_S: f32 = 0.03;

/// The queueing on one job link.
#[derive(Default)]
pub(super) struct LinkDelay {
    /// The round trip with no queue, which distance alone sets.
    least: Option<Duration>,
    /// When each unanswered ping left, and the work of the order before it.
    pings: VecDeque<(Time, u32)>,
    last: (Time, Duration),
}

pub(super) struct Pong {
    sent: Time,
    work: u32,
    least: Duration,
}

impl LinkDelay {
    /// A queue that was seen some time ago has had that long to drain.
    fn seconds(&self, now: Time) -> f32 {
        let (seen_at, seen) = self.last;
        let oldest = self.pings.iter().map(|&(sent, ..)| now - sent).find(|&age| age < MEMORY);
        let unanswered = oldest.unwrap_or_default().saturating_sub(self.least.unwrap_or_default());
        unanswered.max(seen.saturating_sub(now - seen_at)).as_secs_f32()
    }

    /// Returns whether a ping is to follow an order for so many `tokens`.
    pub fn ping(&mut self, now: Time, tokens: u32, is_wanted: bool) -> bool {
        let (seen_at, seen) = self.last;
        while self.pings.pop_front_if(|(sent, ..)| now - *sent >= MEMORY).is_some() {}
        let is_due = now - seen_at >= LINK_INTERVAL || seen.as_secs_f32() > STANDING_S;
        // A long job is remembered until its ping is answered.
        let is_sent = is_wanted || tokens >= SHORT_TOKENS / 2 || is_due && self.pings.is_empty();
        self.pings.extend(is_sent.then_some((now, FIXED_TOKENS + tokens)));
        is_sent
    }

    pub fn pong(&mut self, now: Time, sent: Time) -> Pong {
        let least = *self.least.insert(self.least.map_or(now - sent, |it| it.min(now - sent)));
        self.last = (now, now - sent - least);
        let at = self.pings.iter().position(|ping| ping.0 == sent);
        let (_, work) = at.and_then(|at| self.pings.remove(at)).unwrap_or_default();
        Pong { sent, work, least }
    }
}

/// The queueing on all of a router's job links.
#[derive(Default)]
pub(super) struct Congestion {
    /// When the latest samples left, and how long those that are answered queued.
    samples: VecDeque<(Time, Option<Duration>)>,
    /// Their median, and their round trip with no queue.
    delay_s: f32,
    least: Duration,
    /// The work that has lately been sent each second, and that which it does not count yet.
    work_per_s: f32,
    work_since_sample: f32,
    /// The mean of the delays in the latest reports.
    fetch_delay_s: f32,
    next_ping: Time,
    /// The work whose pings are unanswered, by the round in which it was sent.
    in_flight: VecDeque<(Time, u32)>,
    window: Option<Window>,
}

struct Window {
    work: f32,
    /// The work that has arrived since the window last changed, and when that was.
    arrived: (u32, Time),
    ends: Time,
    /// The work that each tenant has lately asked for, and the most of any.
    demand: (HashMap<TenantTag, f32>, f32),
}

impl Window {
    fn new(now: Time, work: f32) -> Self {
        Self {
            work: work.max(LEAST_WINDOW),
            arrived: (0, now),
            ends: now + MEMORY,
            demand: Default::default(),
        }
    }

    /// `least` is a round trip with no queue.
    fn arrived(&mut self, now: Time, work: u32, least: Duration) {
        self.arrived.0 = self.arrived.0.saturating_add(work);
        if now - self.arrived.1 >= ROUND {
            let rate = self.arrived.0 as f32 / (now - self.arrived.1).as_secs_f32();
            let fitting = rate * (WINDOW_S + least.as_secs_f32());
            // It grows by half in a round at most, which bounds a burst when the queues empty.
            self.work += (fitting.clamp(LEAST_WINDOW, 3.0 * self.work) - self.work) / 4.0;
            self.arrived = (0, now);
            let (tenants, most) = &mut self.demand;
            *most *= 0.9;
            tenants.values_mut().for_each(|work| *work *= 0.9);
            tenants.retain(|_, work| *work >= FIXED_TOKENS as f32);
        }
    }

    fn work_for(&self, tenant: TenantTag) -> f32 {
        let is_heavy = self.demand.0.get(&tenant).is_some_and(|&work| work > self.demand.1 / 4.0);
        self.work * if is_heavy { HEAVY_SHARE } else { 1.0 }
    }
}

impl Congestion {
    pub fn observe(&mut self, now: Time, Pong { sent, work, least }: Pong) {
        if let Some((_, left)) = self.in_flight.iter_mut().rfind(|(from, _)| *from <= sent) {
            *left = left.saturating_sub(work);
        }
        self.window.iter_mut().for_each(|window| window.arrived(now, work, least));
        if let Some(sample) = self.samples.iter_mut().rfind(|it| it.0 == sent) {
            (sample.1, self.least) = (Some(now - sent - least), least);
        }
    }

    /// Judges the samples that have had time to return. One that has not counts at its age, since
    /// in a flood the answers come far too late to act on.
    fn judge(&mut self, now: Time) {
        while self.samples.pop_front_if(|(sent, _)| now - *sent >= MEMORY / 2).is_some() {}
        let delay_s = |&(sent, delay): &(Time, Option<Duration>)| {
            let age = (now - sent).saturating_sub(self.least);
            (age.as_secs_f32() > STANDING_S).then(|| delay.unwrap_or(age).as_secs_f32())
        };
        let mut delays: Vec<_> =
            self.samples.iter().rev().filter_map(delay_s).take(SAMPLES).collect();
        delays.sort_unstable_by(f32::total_cmp);
        // Fewer say little of the fleet, and so little traffic needs no window.
        self.delay_s = if delays.len() < SAMPLES { 0.0 } else { delays[SAMPLES / 2] };
        if self.delay_s > 0.0 && delays[SAMPLES / 4] > STANDING_S {
            // It begins at the usual traffic, so that a short hiccup of the network refuses nothing.
            let work = self.work_per_s * WINDOW_S;
            self.window.get_or_insert_with(|| Window::new(now, work));
        }
    }

    /// Counts an order for so many tokens, and the ping that follows it, if any.
    pub fn sent(&mut self, now: Time, tenant: TenantTag, tokens: u32, is_pinged: bool) {
        let work = FIXED_TOKENS + tokens;
        self.asked(now, tenant, tokens, true);
        self.work_since_sample += work as f32;
        if !is_pinged {
            return;
        }
        match self.in_flight.back_mut() {
            Some((from, sum)) if now - *from < ROUND => *sum = sum.saturating_add(work),
            _ => self.in_flight.push_back((now, work)),
        }
        if now >= self.next_ping {
            let passed = now - self.next_ping + SAMPLE_INTERVAL;
            let kept = (-passed.div_duration_f32(MEMORY)).exp();
            let added = std::mem::take(&mut self.work_since_sample) / MEMORY.as_secs_f32();
            self.work_per_s = kept * self.work_per_s + added;
            self.next_ping = now + SAMPLE_INTERVAL;
            self.samples.push_back((now, None));
            self.judge(now);
        }
    }

    pub fn observe_fetches(&mut self, delay_s: f32) {
        self.fetch_delay_s += (delay_s - self.fetch_delay_s) / 256.0;
    }

    /// Notes a tenant's order. One that did not fit shows that the window is still needed.
    pub fn asked(&mut self, now: Time, tenant: TenantTag, tokens: u32, did_fit: bool) {
        let Some(Window { ends, demand: (tenants, most), .. }) = &mut self.window else { return };
        let work = tenants.entry(tenant).or_default();
        *work += (FIXED_TOKENS + tokens) as f32;
        *most = most.max(*work);
        *ends = if did_fit { *ends } else { now + MEMORY };
    }

    /// What one decision is to go by.
    pub fn conditions(&mut self, now: Time, tenant: TenantTag) -> Conditions {
        // Work that is far later than the rest is stuck on a few links, and must not fill the window.
        let stuck = Duration::from_secs_f32(2.0 * (WINDOW_S + self.delay_s)).min(MEMORY);
        while self.in_flight.pop_front_if(|(from, _)| now - *from >= stuck).is_some() {}
        self.window.take_if(|window| {
            window.ends <= now && self.delay_s < STANDING_S || window.ends + MEMORY <= now
        });
        let in_flight = || self.in_flight.iter().map(|&(_, work)| work as f32).sum::<f32>();
        let delay_s = if now - self.next_ping < MEMORY { self.delay_s } else { 0.0 };
        let least_s = self.window.as_ref().map_or(0.0, |_| STANDING_S);
        Conditions {
            room: self.window.as_ref().map(|it| it.work_for(tenant) - in_flight()),
            delay_s: delay_s.max(self.fetch_delay_s).max(least_s),
            wants_ping: now >= self.next_ping || self.window.is_some(),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Conditions {
    /// What is left of the window, if there is one.
    room: Option<f32>,
    delay_s: f32,
    pub wants_ping: bool,
}

impl Conditions {
    pub fn is_congested(&self) -> bool {
        self.room.is_some()
    }

    /// Whether there is room to have so many tokens computed or copied.
    pub fn allow(&self, tokens: u32) -> bool {
        self.room.is_none_or(|room| tokens as f32 * SIZE_BIAS < room)
    }

    /// The seconds that the network adds to a candidate's score.
    ///
    /// A link counts only if it is much slower than the rest, or chance would move sessions about.
    /// A copy slows everything else down, so it is made only for a large gain.
    pub fn penalty_s(&self, now: Time, link: &LinkDelay, tokens: TokenSources) -> f32 {
        let copied = (tokens.peer + tokens.store) as f32;
        (link.seconds(now) - STANDING_S - 2.0 * self.delay_s).max(0.0)
            + (self.delay_s - NOISE_S).max(0.0) * copied / TOKENS_PER_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tenant;

    const STEP: Duration = Duration::from_millis(1);

    /// A thousand orders a second, of which every fiftieth is a quiet tenant's, share one queue.
    #[derive(Default)]
    struct Path {
        now: Time,
        congestion: Congestion,
        link: LinkDelay,
        /// When the queue will have drained, and when each ping in it leaves and was sent.
        free_at: Time,
        pings: VecDeque<(Time, Time)>,
    }

    impl Path {
        /// Returns the refusals of the loud tenant and of the quiet one.
        fn run(&mut self, seconds: u32, each_order: Duration) -> [u32; 2] {
            let mut refused = [0; 2];
            for step in 0..1000 * seconds {
                self.now += STEP;
                let (now, who) = (self.now, usize::from(step % 50 == 0));
                while let Some((_, sent)) = self.pings.pop_front_if(|(due, _)| *due <= now) {
                    self.congestion.observe(now, self.link.pong(now, sent));
                }
                let tenant = Tenant::new(["loud", "quiet"][who]).tag();
                let network = self.congestion.conditions(now, tenant);
                if !network.allow(200) {
                    self.congestion.asked(now, tenant, 200, false);
                    refused[who] += 1;
                    continue;
                }
                self.free_at = self.free_at.max(now) + each_order;
                let is_pinged = self.link.ping(now, 200, network.wants_ping);
                self.congestion.sent(now, tenant, 200, is_pinged);
                if is_pinged {
                    self.pings.push_back((self.free_at, now));
                }
            }
            refused
        }
    }

    #[test]
    fn a_shortage_is_used_in_full_behind_a_short_queue_and_spares_a_quiet_tenant() {
        let mut path = Path::default();
        assert_eq!(path.run(2, STEP * 4 / 5), [0, 0]);
        path.run(3, 2 * STEP);
        let [loud, quiet] = path.run(10, 2 * STEP);
        assert!((4_900..5_200).contains(&loud) && quiet == 0, "{loud} {quiet}");
        assert!(path.free_at - path.now < Duration::from_millis(300));
        path.run(1, STEP * 4 / 5);
        assert_eq!(path.run(5, STEP * 4 / 5), [0, 0]);
        assert!(path.congestion.window.is_none());
    }

    #[test]
    fn a_network_that_nearly_stops_is_noticed_before_any_answer_shows_it() {
        let mut path = Path::default();
        path.run(5, STEP / 2);
        let [loud, _] = path.run(1, 100 * STEP);
        assert!(loud > 400, "{loud}");
    }

    #[test]
    fn a_pause_of_the_router_refuses_nothing() {
        let mut path = Path::default();
        path.run(2, STEP / 2);
        path.now += Duration::from_millis(700);
        assert_eq!(path.run(2, STEP / 2), [0, 0]);
    }
}
