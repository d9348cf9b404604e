//! Requests of one token, with which the bridge sounds its engine's queue.
//!
//! A probe needs a seat and nothing else, and shows when it gets one. So whatever it passes does not
//! wait for a seat, and whatever is sent behind it has none for as long as the probe has none.

use std::time::Duration;

use super::Queue;
use super::places::ARRIVAL;
use quillpath_core::Time;

/// Requests that are sent closer together may reach the scheduler in either order.
const HEAD_START: Duration = Duration::from_millis(100);
/// The time between the probes that mark places in a queue which no gauges explain.
const SPACING: Duration = Duration::from_secs(1);
/// The least time between any two, since they may fail at once.
const RETRY: Duration = Duration::from_millis(300);
/// A prompt's blocks may show so long after it has been answered.
const PUBLISHING: Duration = Duration::from_secs(1);
/// They span a request's deadline.
const MOST_PROBES: usize = 12;

#[derive(Default)]
pub struct Probes {
    /// When each of the bridge's own requests in the engine was sent, and its tokens.
    open: Vec<(Time, usize)>,
    /// When one was last sent, and when one last ended.
    last: Time,
    ended: Option<Time>,
    /// By when the blocks of those that have ended will have shown.
    published_by: Time,
}

impl Probes {
    /// Whether new blocks may be those of a trial that has just ended. One token makes none, and
    /// a trial that is still open may be waiting.
    pub fn may_publish(&self, now: Time) -> bool {
        now < self.published_by
    }

    /// When each that is open was sent.
    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.open.iter().map(|it| it.0)
    }

    /// How many of them a reading of the gauges may include.
    pub fn may_count(&self, now: Time) -> u32 {
        self.open.len() as u32 + u32::from(self.ended.is_some_and(|it| now - it < ARRIVAL))
    }

    /// Whether one still waits ahead of what was `sent` then. One that has been passed, by what was
    /// `served` last, shows nothing. Nor does a longer prompt, which may be being computed.
    pub fn is_ahead_of(&self, sent: Time, served: Time) -> bool {
        self.open
            .iter()
            .any(|&(probe, tokens)| tokens == 1 && probe > served && probe + HEAD_START <= sent)
    }
}

impl Queue {
    pub fn probes(&self) -> u32 {
        self.probes.open.len() as u32
    }

    pub fn wants_probe(&self, now: Time) -> bool {
        let is_due = now - self.probes.last >= SPACING && self.probes.open.len() < MOST_PROBES;
        let is_awaited = self.held_since(now).is_some_and(|began| self.probes.last < began);
        match self.seats.gauges {
            _ if is_awaited && self.probes.open.len() < MOST_PROBES => true,
            None => is_due && self.jobs.len() + self.answers.len() > 0,
            Some(gauges) if gauges.waiting == 0 => false,
            Some(_) if is_due && self.census.strangers() > 0 => true,
            Some(_) => {
                self.probes() == 0 && now - self.probes.last >= RETRY && self.has_untried_order(now)
            }
        }
    }

    /// Whether a request may be waiting that nothing has tried to pass.
    fn has_untried_order(&self, now: Time) -> bool {
        let hidden = self.answers.values().filter_map(|answer| answer.hidden);
        let overdue = self.turns().filter(|turn| turn.is_overdue(now));
        (hidden.map(|it| (it.sent, it.sighting)).chain(overdue.map(|it| (it.sent, it.sighting))))
            .any(|(sent, it)| !it.is_seated() && (self.latest_served..it.read).contains(&sent))
    }

    pub fn begin_probe(&mut self, now: Time, tokens: usize) {
        self.probes.open.push((now, tokens));
        self.probes.last = now;
    }

    /// Call it however the probe has ended.
    pub fn end_probe(&mut self, now: Time, sent: Time) {
        self.probes.ended = Some(now);
        if !self.probes.open.contains(&(sent, 1)) {
            self.probes.published_by = now + PUBLISHING;
        }
        self.probes.open.retain(|it| it.0 != sent);
    }

    /// The engine has answered a request of the bridge's own, which needed a seat like any other.
    pub fn probed(&mut self, sent: Time) {
        self.latest_served = self.latest_served.max(sent);
        self.seats.proven = self.seats.proven.max(self.seated_since(sent) + 1);
    }
}
