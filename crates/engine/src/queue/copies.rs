//! Whether a decoder still waits for a prefiller's blocks.
//!
//! A copy between two healthy engines may neither end nor fail. vLLM counts the requests that wait so
//! as *deferred*, but does not name them. A stream shows by its first token that it is not one. An
//! unstreamed request is taken to be one only if no others could explain the count.

use std::time::Duration;

use super::job::{QueuedJob, Running};
use super::progress::{HELD_UP, LARGE};
use super::{Gauges, Queue, Ticket, seconds};
use quillpath_core::Time;

/// A request that was sent so lately may be deferred for a sound copy.
const YOUTH: Duration = Duration::from_secs(2);
/// The time that a request needs to begin again, its prompt aside.
const RETRY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Copies {
    /// When the counts last showed that no unstreamed request was deferred.
    none_at: Time,
    /// When they last showed that one had been for long.
    overdue_at: Time,
}

impl Queue {
    /// Takes a new reading of the gauges.
    pub(super) fn watch_copies(&mut self, now: Time) {
        let Some(Gauges { waiting, deferred, .. }) = self.seats.gauges else { return };
        // A probe of the bridge's own may have been taken off the wrong count.
        let waiting = waiting.max(deferred);
        let streams = self.jobs.values().filter(|job| job.hidden_turn().is_none());
        let streams = streams.filter_map(|job| job.turn);
        let waits = |turn: &Running| turn.is_overdue(now) && !turn.runs;
        if deferred == 0 || waiting as usize <= streams.clone().filter(waits).count() {
            self.copies.none_at = now;
            return;
        }
        let turns = self.jobs.values().filter_map(QueuedJob::hidden_turn).map(|it| it.sent);
        let sent = turns.chain(self.answers.values().filter_map(|it| Some(it.hidden?.sent)));
        if deferred as usize > streams.count() + sent.filter(|&it| now - it < YOUTH).count() {
            self.copies.overdue_at = now;
        }
    }

    /// How long a prefiller has put a request off for want of its decoder, if that is long.
    pub fn unmet_for(&self, now: Time, ticket: Ticket) -> Option<Duration> {
        let turn = self.jobs.get(&ticket)?.turn?;
        let is_deferred = turn.is_aside && self.seats.gauges?.deferred > 0;
        Some(now - turn.sent).filter(|&it| it > HELD_UP && is_deferred && !turn.is_under_way)
    }

    /// How long a copy may take, if the engine must otherwise compute so many tokens in the time `left`.
    pub fn copy_patience(&self, left: Duration, tokens: u32) -> Duration {
        let needed_s = self.speed.seconds(tokens);
        let is_set_aside = tokens > LARGE.0 || needed_s > LARGE.1;
        let computing = if is_set_aside { Duration::ZERO } else { seconds(needed_s) };
        left.saturating_sub(RETRY + computing).max(HELD_UP)
    }

    /// Whether a request that was `sent` with a ticket lacks its blocks, now that its patience is over.
    pub fn awaits_copy(&self, now: Time, ticket: Ticket, sent: Time) -> bool {
        if self.jobs.get(&ticket).is_some_and(|job| job.hidden_turn().is_none()) {
            return self.seats.gauges.is_some_and(|it| it.deferred > 0);
        }
        // The engine may have needed some of the time to read the request.
        let counted = sent + (now - sent) / 3;
        self.answers.get(&ticket).is_none_or(|it| it.hidden.is_some())
            && (self.copies.none_at..self.copies.overdue_at).contains(&counted)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{at, entry};
    use super::*;

    const PROBE_AT: u64 = 5000;

    /// Judges the first of some unstreamed requests, which come so many milliseconds apart.
    fn awaits(apart: u64, deferred: impl Fn(u64) -> u32) -> bool {
        let (mut queue, mut tickets) = (Queue::default(), Vec::new());
        for millis in (0..6000_u64).step_by(100) {
            let now = at(millis);
            if millis.is_multiple_of(apart) {
                let ticket = queue.admit(now, entry("acme", 2000).prefilled()).unwrap();
                queue.ready(*tickets.push_mut(ticket), false, false);
            }
            queue.next_turn(now, |_| false);
            let deferred = deferred(millis).min(tickets.len() as u32);
            let (running, waiting) = (tickets.len() as u32 - deferred, deferred);
            let waiting = waiting.saturating_sub(u32::from(millis == PROBE_AT));
            queue.observe(now, Some(Gauges { running, waiting, deferred, ..Gauges::default() }));
        }
        queue.awaits_copy(at(6000), tickets[0], at(0))
    }

    #[test]
    fn an_unstreamed_request_awaits_its_copy_only_if_no_others_explain_the_counts() {
        assert!(awaits(10_000, |_| 1));
        assert!(awaits(10_000, |millis| u32::from(millis > 1000)));
        assert!(awaits(3000, |_| 1));
        assert!(awaits(200, |_| u32::MAX));
        assert!(!awaits(10_000, |millis| u32::from(millis != 4000)));
        // A busy decoder always has a few copies under way.
        assert!(!awaits(200, |_| 4));
    }
}
