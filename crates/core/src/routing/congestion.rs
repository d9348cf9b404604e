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

use crate::Time;
use crate::wire::TokenSources;

/// With a shorter queueing delay than this there is no window.
const STANDING_S: f32 = 0.12;
/// The window holds so many seconds of work. It is half of the limit on extra wait.
const WINDOW_S: f32 = 0.25;
/// A request's fixed messages load the network as much as so many tokens.
const FIXED_TOKENS: u32 = 512;
/// The delay is a median of at least so many pings, and it and the window change this often.
const ROUND: (usize, Duration) = (8, Duration::from_millis(100));
/// An unanswered ping, a measured delay and a window that has refused nothing count for this long.
const MEMORY: Duration = Duration::from_secs(2);
/// A link in use is pinged at least this often.
const LINK_INTERVAL: Duration = Duration::from_secs(3);
/// A copy is charged the network's delay once for every so many tokens.
const TOKENS_PER_DELAY: f32 = 2048.0;
/// Shorter delays come and go on any busy machine.
const NOISE_S: f32 = 0.03;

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
        let oldest = self.pings.iter().map(|&(sent, _)| now - sent).find(|&age| age < MEMORY);
        let unanswered = oldest.unwrap_or_default().saturating_sub(self.least.unwrap_or_default());
        unanswered.max(seen.saturating_sub(now - seen_at)).as_secs_f32()
    }

    /// Returns whether a ping is to follow an order for so many `tokens`.
    pub fn ping(&mut self, now: Time, tokens: u32, is_wanted: bool) -> bool {
        let (seen_at, seen) = self.last;
        while self.pings.pop_front_if(|(sent, _)| now - *sent >= MEMORY).is_some() {}
        let is_due = now - seen_at >= LINK_INTERVAL || seen.as_secs_f32() > STANDING_S;
        let is_sent = is_wanted || is_due && self.pings.is_empty();
        self.pings.extend(is_sent.then_some((now, FIXED_TOKENS + tokens)));
        is_sent
    }

    pub fn pong(&mut self, now: Time, sent: Time) -> Pong {
        let least = *self.least.insert(self.least.map_or(now - sent, |it| it.min(now - sent)));
        self.last = (now, now - sent - least);
        let at = self.pings.iter().position(|ping| ping.0 == sent);
        Pong { sent, work: at.and_then(|at| self.pings.remove(at)).map_or(0, |it| it.1), least }
    }
}

/// The queueing on all of a router's job links.
#[derive(Default)]
pub(super) struct Congestion {
    /// The delays of this round's pings, and when it began.
    round: (Vec<Duration>, Time),
    /// The last round's median.
    delay_s: f32,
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
}

impl Congestion {
    pub fn observe(&mut self, now: Time, Pong { sent, work, least }: Pong) {
        if let Some((_, left)) = self.in_flight.iter_mut().rfind(|(from, _)| *from <= sent) {
            *left = left.saturating_sub(work);
        }
        if let Some(window) = &mut self.window {
            window.arrived.0 = window.arrived.0.saturating_add(work);
            if now - window.arrived.1 >= ROUND.1 {
                let rate = window.arrived.0 as f32 / (now - window.arrived.1).as_secs_f32();
                let fitting = rate * (knob(20, WINDOW_S) + least.as_secs_f32());
                window.work +=
                    (fitting.min(knob(21, 3.0) * window.work) - window.work) / knob(24, 4.0);
                window.arrived = (0, now);
            }
        }
        let (delays, began) = &mut self.round;
        // So few pings say little of the fleet, and so little traffic needs no window.
        if now - *began > MEMORY / 2 {
            (self.delay_s, *began) = (0.0, now);
            delays.clear();
        }
        delays.push(now - sent - least);
        if delays.len() >= ROUND.0 && now - *began >= ROUND.1 {
            let middle = delays.len() / 2;
            let median = delays.select_nth_unstable(middle).1.as_secs_f32();
            delays.clear();
            *began = now;
            // One slow round is a burst, or a pause of the router. Two are a standing queue.
            if median.min(std::mem::replace(&mut self.delay_s, median)) > knob(26, STANDING_S) {
                let work = (knob(27, 32.0) as u32 * FIXED_TOKENS) as f32;
                self.window.get_or_insert(Window { work, arrived: (0, now), ends: now + MEMORY });
            }
        }
    }

    pub fn observe_fetches(&mut self, delay_s: f32) {
        self.fetch_delay_s += (delay_s - self.fetch_delay_s) / 256.0;
    }

    /// A ping follows an order for so many tokens.
    pub fn pinged(&mut self, now: Time, tokens: u32) {
        self.next_ping = now + ROUND.1 / (ROUND.0 as u32 + 2);
        match self.in_flight.back_mut() {
            Some((from, work)) if now - *from < ROUND.1 => {
                *work = work.saturating_add(FIXED_TOKENS + tokens)
            }
            _ => self.in_flight.push_back((now, FIXED_TOKENS + tokens)),
        }
    }

    /// Something did not fit, so the window is still needed.
    pub fn refused(&mut self, now: Time) {
        self.window.iter_mut().for_each(|window| window.ends = now + MEMORY);
    }

    /// What one decision is to go by.
    pub fn conditions(&mut self, now: Time) -> Conditions {
        while self.in_flight.pop_front_if(|(from, _)| now - *from >= MEMORY).is_some() {}
        self.window.take_if(|window| {
            window.ends <= now && self.delay_s < STANDING_S || window.ends + MEMORY <= now
        });
        let in_flight = || self.in_flight.iter().map(|&(_, work)| work as f32).sum::<f32>();
        let delay_s = if now - self.round.1 < MEMORY { self.delay_s } else { 0.0 };
        let least_s = self.window.as_ref().map_or(0.0, |_| STANDING_S);
        Conditions {
            room: self
                .window
                .as_ref()
                .map(|it| it.work.max((8 * FIXED_TOKENS) as f32) - in_flight()),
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
        self.room.is_none_or(|room| tokens as f32 * knob(22, 0.1) < room)
    }

    /// The seconds that the network adds to a candidate's score.
    ///
    /// A link counts only if it is much slower than the rest, or chance would move sessions about.
    /// A copy slows everything else down, so it is made only for a large gain.
    pub fn penalty_s(&self, now: Time, link: &LinkDelay, tokens: TokenSources) -> f32 {
        let copied = (tokens.peer + tokens.store) as f32;
        (link.seconds(now) - STANDING_S - 2.0 * self.delay_s).max(0.0)
            + (self.delay_s - NOISE_S).max(0.0) * copied / knob(23, TOKENS_PER_DELAY)
    }
}
