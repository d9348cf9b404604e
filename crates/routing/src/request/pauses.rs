//! What a stall of the router itself means for a request.

use std::ops::Range;
use std::time::Duration;

use super::{Attempt, DEADLINE, PROMISED_WAIT, Request, SILENCE, Surroundings};
use crate::{Pool, Query};
use quillpath_core::Time;
use quillpath_core::scheduler::SMALL_PROMPT_TOKENS;

/// A shorter stall fits in the ten seconds.
const LONG: Duration = SILENCE.checked_div(2).unwrap();
/// The time that a woken router takes to read what its workers have said meanwhile.
const READING: Duration = Duration::from_millis(500);
/// The time that a refusal then needs to reach its client.
const REPLYING: Duration = Duration::from_millis(150);

impl Request {
    /// Call before each look for a worker. A router that stands still, or has just started, keeps
    /// requests from their first.
    pub(super) fn note_lateness(&mut self, now: Time) {
        self.is_belated = match self.ticket {
            None => now - self.waiting_since >= LONG,
            Some(_) => self.is_belated && self.head.is_none(),
        };
    }

    /// Whatever stopped the router may have stopped its workers too, and they may wake later.
    pub(super) fn may_workers_be_waking(&self, now: Time) -> bool {
        self.slept_until.is_some_and(|woke| now < woke + DEADLINE)
    }

    /// A stall is no silence of a worker, and does not break an answer that has begun.
    pub(super) fn note_stall(&mut self, stall: Range<Time>, router: &mut impl Surroundings) {
        if stall.end <= self.woke {
            return;
        }
        // Each thread that notices a stall gives it a slightly later end.
        let stall = stall.start.max(self.woke)..stall.end;
        let is_long = stall.end - stall.start >= LONG;
        self.woke = stall.end;
        self.slept_until = is_long.then_some(stall.end).or(self.slept_until);
        let part_since = |time: Time| stall.end - stall.start.max(time);
        for attempt in self.attempts.iter_mut() {
            attempt.heard += part_since(attempt.heard);
            attempt.seen_running = attempt.seen_running.map(|it| it + part_since(it));
        }
        // An engine's unstreamed answer has no head. That engine may have stood still too, and until
        // it wakes its bridge cannot report the time.
        let may_run =
            stall.end - stall.start >= SILENCE && self.attempts.iter().any(Attempt::may_run);
        if self.head.is_some() || may_run {
            self.waiting_since += part_since(self.waiting_since);
        } else if stall.end - stall.start >= SILENCE {
            // The news that it has begun may still be unread.
            self.attempts.iter_mut().for_each(|it| it.paused = part_since(self.waiting_since));
        }
        let may_be_spared = self.head.is_none() && is_long && !self.was_spared;
        if let Some(attempt) = self.attempts.lead.as_ref().filter(|_| may_be_spared) {
            // Those reports may hold the answer, or say that the time was all the request's own. A
            // small prompt has no such time, so it keeps its limit while that can be done.
            let mut until = stall.end + if may_run { SILENCE } else { READING };
            let limit = self.due() + (PROMISED_WAIT - DEADLINE);
            let is_small = |pool: &Pool, query: &Query<'_>| {
                pool.catalog().is_none() && query.tokens <= SMALL_PROMPT_TOKENS
            };
            if stall.end < limit && attempt.own.is_zero() && router.query(is_small) {
                until = until.min(limit - REPLYING);
            }
            let lacking = until - self.due();
            self.waiting_since += lacking;
            self.was_spared = !lacking.is_zero();
        }
    }
}
