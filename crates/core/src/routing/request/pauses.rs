//! What a stall of the router itself means for a request.

use std::ops::Range;
use std::time::Duration;

use super::{DEADLINE, PROMISED_WAIT, Request, SILENCE, Surroundings};
use crate::Time;
use crate::scheduler::SMALL_PROMPT_TOKENS;

/// A shorter stall fits in the ten seconds.
const LONG: Duration = SILENCE.checked_div(2).unwrap();
/// The time that a woken router takes to read what its workers have said meanwhile.
const READING: Duration = Duration::from_millis(500);

impl Request {
    /// A stall is no silence of a worker, and does not break an answer that has begun.
    pub(super) fn note_stall(&mut self, stall: Range<Time>, router: &mut impl Surroundings) {
        if stall.end <= self.woke {
            return;
        }
        let is_long = stall.end - stall.start >= LONG;
        (self.woke, self.is_belated) = (stall.end, is_long && self.waiting_since < stall.end);
        let part_since = |time: Time| stall.end - stall.start.max(time);
        self.attempt.iter_mut().for_each(|it| it.heard += part_since(it.heard));
        if self.head.is_some() {
            self.waiting_since += part_since(self.waiting_since);
        } else if is_long && !self.was_spared && self.gains_by_reports(stall.end, router) {
            // The time may all have been the request's own, and only those reports can say so.
            let lacking = stall.end + READING - self.deadline();
            self.waiting_since += lacking;
            self.was_spared = !lacking.is_zero();
        }
    }

    /// No report can extend a small prompt's time, so it waits for none while its limit can be kept.
    fn gains_by_reports(&self, woke: Time, router: &mut impl Surroundings) -> bool {
        let Some(attempt) = self.attempt else { return false };
        woke >= self.deadline() + (PROMISED_WAIT - DEADLINE)
            || !attempt.own.is_zero()
            || router
                .query(|pool, query| pool.catalog().is_some() || query.tokens > SMALL_PROMPT_TOKENS)
    }
}
