//! Keeping a seat free in a shared engine that does not tell how many it has.
//!
//! Such an engine shows its limit only when it is full, and an answer that its client has begun to
//! read cannot be taken back. So a lasting stream that leaves the engine as full as it has ever been
//! is held back until a probe, or the next stream, has found one more seat.

use std::time::Duration;

use super::job::{Answer, QueuedJob};
use super::places::ARRIVAL;
use super::seats::reserve;
use super::{Queue, Ticket};
use quillpath_core::Time;
use quillpath_core::scheduler::Answers;

/// A probe that waits shows in two readings of the gauges within this.
const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// In an engine that has not been found full, a hold ends so long before the request's deadline.
const MARGIN: Duration = Duration::from_millis(2300);

/// What is noted of a stream that may have taken the last seat.
#[derive(Clone, Copy)]
pub struct Hold {
    /// The seats that were claimed when it began.
    taken: u32,
    until: Time,
}

/// What is to become of a stream of which nothing has been passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seating {
    Stay,
    Hold,
    /// It has taken the last seat, which is kept for briefer answers.
    Leave,
}

impl Queue {
    pub fn seating(&self, now: Time, ticket: Ticket) -> Seating {
        match self.answers.get(&ticket).filter(|it| self.is_held(now, it)) {
            None => Seating::Stay,
            Some(_) if self.seats.is_full => Seating::Leave,
            Some(_) => Seating::Hold,
        }
    }

    /// The seats that are in use by the answers that had begun by then.
    pub(super) fn seated_since(&self, then: Time) -> u32 {
        let seated = |it: &Answer| it.hidden.is_none_or(|it| it.sighting.is_seated());
        let answers = self.answers.values().filter(|it| it.began <= then && seated(it));
        answers.map(|it| it.seats - it.unseated).sum()
    }

    /// Those in use, and those that streams' other choices have not yet been seen to take.
    fn claimed(&self, now: Time) -> u32 {
        let streams = self.answers.values().filter(|it| it.hidden.is_none());
        self.seated_since(now) + streams.map(|it| it.unseated).sum::<u32>()
    }

    /// Notes that a stream has begun, and finds whether it may have to be held.
    pub(super) fn take_seat(&mut self, now: Time, job: &QueuedJob) -> Option<Hold> {
        let is_untold = self.seats.gauges.is_some_and(|it| it.max_running.is_none());
        if !is_untold {
            return None;
        }
        self.seats.proven = self.seats.proven.max(self.seated_since(now) + 1);
        let taken = self.claimed(now) + job.seats;
        // A tenant's first request can be the last to begin, and it is no newcomer by then.
        let has_others = self.answers.values().any(|it| it.tenant == job.entry.tenant);
        let answers = match job.answers() {
            Answers::Unknown if has_others => Answers::Lasting,
            answers => answers,
        };
        // A large prompt would lose too much by leaving, and a lone request would never be served.
        let may_leave =
            job.most_allowed().is_zero() && taken > job.seats && reserve(taken, answers) > 0;
        let until = match self.seats.limit() {
            Some(_) => now + LONGEST_HOLD,
            None => (now + LONGEST_HOLD).min(job.arrived + job.entry.time_left - MARGIN),
        };
        (may_leave && now < self.shared_until).then_some(Hold { taken, until })
    }

    pub(super) fn is_held(&self, now: Time, answer: &Answer) -> bool {
        answer.hold.is_some_and(|Hold { taken, until }| {
            now < until
                && taken >= self.seats.proven
                && taken <= self.claimed(now)
                // A probe would wait behind a long prompt, seat or no seat.
                && !self.turns().any(|turn| turn.is_long)
        })
    }

    /// When the latest of the streams that are held began.
    pub(super) fn held_since(&self, now: Time) -> Option<Time> {
        self.answers.values().filter(|it| self.is_held(now, it)).map(|it| it.began).max()
    }

    /// Whether the engine has no seat for the probe that a held stream waits for.
    pub(super) fn lacks_next_seat(&self, now: Time) -> bool {
        self.seats.gauges.is_some_and(|it| it.excused > 0)
            && self.probes.is_ahead_of(now - ARRIVAL, self.latest_served)
            && self.held_since(now).is_some()
    }
}
