//! Pings on one job link.

use std::collections::VecDeque;
use std::time::Duration;

use super::{FIXED_TOKENS, MEMORY, STANDING_S};
use crate::Time;
use crate::scheduler::SHORT_TOKENS;

/// A link in use is pinged at least this often.
const LINK_INTERVAL: Duration = Duration::from_secs(3);

/// The queueing on one job link.
#[derive(Default)]
pub struct LinkDelay {
    /// The round trip with no queue, which distance alone sets.
    least: Option<Duration>,
    /// When each unanswered ping left, and the work of the order before it.
    pings: VecDeque<(Time, u32)>,
    last: (Time, Duration),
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
