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

mod link;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

pub use self::link::LinkDelay;
use self::link::Pong;
use self::window::Window;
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
const SIZE_BIAS: f32 = 0.2;
/// A ping that speaks for the fleet follows an order this often, and so many of them are judged.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const SAMPLES: usize = 16;
/// The window changes this often.
const ROUND: Duration = Duration::from_millis(100);
/// A longer delay is never put down to distance, which keeps it well within a lease.
const MOST_DISTANCE_S: f32 = 0.8;
/// An unanswered ping, a measured delay and a window that has refused nothing count for this long.
const MEMORY: Duration = Duration::from_secs(2);
/// A copy is charged the network's delay once for every so many tokens.
const TOKENS_PER_DELAY: f32 = 2048.0;
/// Shorter delays come and go on any busy machine.
const NOISE_S: f32 = 0.03;

/// The queueing on all of a router's job links.
#[derive(Default)]
pub(super) struct Congestion {
    /// When the latest samples left, and how long those that are answered queued.
    samples: VecDeque<(Time, Option<Duration>)>,
    /// Their median, and their round trip with no queue.
    delay_s: f32,
    least: Duration,
    /// Delay that sending less does not shorten, such as that of a route which has grown longer.
    distance_s: f32,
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

impl Congestion {
    pub fn observe(&mut self, now: Time, Pong { sent, work, least }: Pong) {
        if let Some((_, left)) = self.in_flight.iter_mut().rfind(|(from, _)| *from <= sent) {
            *left = left.saturating_sub(work);
        }
        let distance_s = least.as_secs_f32() + self.distance_s;
        self.window.iter_mut().for_each(|window| window.arrived(now, work, distance_s));
        if let Some(sample) = self.samples.iter_mut().rfind(|it| it.0 == sent) {
            (sample.1, self.least) = (Some(now - sent - least), least);
        }
    }

    /// Judges the samples that have had time to return. One that has not counts at its age, since
    /// in a flood the answers come far too late to act on.
    fn judge(&mut self, now: Time) {
        while self.samples.pop_front_if(|(sent, _)| now - *sent >= MEMORY).is_some() {}
        let delay_s = |&(sent, delay): &(Time, Option<Duration>)| {
            let age = (now - sent).saturating_sub(self.least);
            (age.as_secs_f32() > STANDING_S + self.distance_s)
                .then(|| delay.unwrap_or(age).as_secs_f32())
        };
        let mut delays: Vec<_> =
            self.samples.iter().rev().filter_map(delay_s).take(SAMPLES).collect();
        delays.sort_unstable_by(f32::total_cmp);
        // Fewer say little of the fleet, and so little traffic needs no window.
        if delays.len() < if self.window.is_some() { SAMPLES / 4 } else { SAMPLES } {
            return self.delay_s = 0.0;
        }
        let [quartile, median] = [4, 2].map(|part| delays[delays.len() / part]);
        self.distance_s = self.distance_s.min(median);
        let answered = self.samples.iter().rev().filter_map(|&(_, delay)| delay).take(SAMPLES / 4);
        if let Some((window, seen)) = self.window.as_mut().zip(answered.min())
            && window.is_only_far(now, seen.as_secs_f32() - self.distance_s)
        {
            self.distance_s = seen.as_secs_f32().min(MOST_DISTANCE_S);
            self.window.take_if(|_| seen.as_secs_f32() <= MOST_DISTANCE_S);
        }
        self.delay_s = (median - self.distance_s).max(0.0);
        if quartile - self.distance_s > STANDING_S {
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

    /// Notes a tenant's order, and whether the window had room for it.
    pub fn asked(&mut self, now: Time, tenant: TenantTag, tokens: u32, did_fit: bool) {
        self.window.iter_mut().for_each(|window| window.asked(now, tenant, tokens, did_fit));
    }

    /// What one decision is to go by.
    pub fn conditions(&mut self, now: Time, tenant: TenantTag) -> Conditions {
        // Work that is far later than the rest is stuck on a few links, and must not fill the window.
        let stuck =
            Duration::from_secs_f32(2.0 * (WINDOW_S + self.delay_s + self.distance_s)).min(MEMORY);
        while self.in_flight.pop_front_if(|(from, _)| now - *from >= stuck).is_some() {}
        self.window.take_if(|window| {
            window.ends <= now && self.delay_s < STANDING_S || window.ends + MEMORY <= now
        });
        let in_flight = || self.in_flight.iter().map(|&(_, work)| work as f32).sum::<f32>();
        let delay_s = if now - self.next_ping < MEMORY { self.delay_s } else { 0.0 };
        let least_s = self.window.as_ref().map_or(0.0, |_| STANDING_S);
        Conditions {
            room: self.window.as_ref().map(|it| it.work_for(tenant) - in_flight()),
            delay_s: delay_s.max(self.fetch_delay_s - self.distance_s).max(least_s),
            distance_s: self.distance_s,
            wants_ping: now >= self.next_ping || self.window.is_some(),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Conditions {
    /// What is left of the window, if there is one.
    room: Option<f32>,
    delay_s: f32,
    distance_s: f32,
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
        (link.seconds(now) - self.distance_s - STANDING_S - 2.0 * self.delay_s).max(0.0)
            + (self.delay_s - NOISE_S).max(0.0) * copied / TOKENS_PER_DELAY
    }
}
