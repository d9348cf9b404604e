//! Pings on one job link.

use std::collections::VecDeque;
use std::time::Duration;

use super::tuning::{FIXED_TOKENS, MEMORY};
use super::window::Network;
use quillpath_core::Time;
use quillpath_core::scheduler::SHORT_TOKENS;

/// No more unanswered pings of one link speak for the network, or a frozen worker would look like
/// congestion.
pub(super) const SAMPLES_A_LINK: usize = 3;

/// The queueing on one job link.
#[derive(Default)]
pub struct LinkDelay {
    /// The round trip with no queue, which distance alone sets.
    least: Option<Duration>,
    /// When each unanswered ping left, and the work of the order before it.
    pings: VecDeque<(Time, u32, Ping)>,
    last: (Time, Duration),
}

#[derive(Clone, Copy)]
pub struct Ping {
    /// It may speak for the network.
    pub(super) is_sample: bool,
}

pub struct Pong {
    pub(super) sent: Time,
    pub(super) work: u32,
    pub(super) least: Duration,
}

impl LinkDelay {
    /// A queue that was seen some time ago has had that long to drain.
    pub(super) fn seconds(&self, now: Time) -> f32 {
        let (seen_at, seen) = self.last;
        let oldest = self.pings.iter().map(|&(sent, ..)| now - sent).find(|&age| age < MEMORY);
        let unanswered = oldest.unwrap_or_default().saturating_sub(self.least.unwrap_or_default());
        unanswered.max(seen.saturating_sub(now - seen_at)).as_secs_f32()
    }

    /// The ping that is to follow an order for so many `tokens`, if any.
    pub fn ping(&mut self, now: Time, tokens: u32, network: &Network) -> Option<Ping> {
        while self.pings.pop_front_if(|(sent, ..)| now - *sent >= MEMORY).is_some() {}
        let is_sample = self.pings.iter().filter(|it| it.2.is_sample).count() < SAMPLES_A_LINK;
        let is_due = network.wants_sample || now - self.last.0 >= MEMORY;
        // A long job is remembered until its ping is answered.
        let is_sent = network.is_limited || tokens >= SHORT_TOKENS / 2 || is_due && is_sample;
        self.pings.extend(is_sent.then_some((now, FIXED_TOKENS + tokens, Ping { is_sample })));
        is_sent.then_some(Ping { is_sample })
    }

    pub fn pong(&mut self, now: Time, sent: Time) -> Pong {
        let least = *self.least.insert(self.least.map_or(now - sent, |it| it.min(now - sent)));
        self.last = (now, now - sent - least);
        let at = self.pings.iter().position(|ping| ping.0 == sent);
        let work = at.and_then(|at| self.pings.remove(at)).map_or(0, |it| it.1);
        Pong { sent, work, least }
    }
}
