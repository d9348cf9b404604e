//! What the lane and the relays do while a job reads the store.
//!
//! The lane computes onwards from the held prefix while the link loads from the far end, and the
//! job has its blocks wherever the two meet, as in Cake (Jin et al., 2024).

use super::fetch::{Fetch, Sources};
use super::job::{LaneNeed, PrefillJob};
use super::outbox::Outbox;
use quillpath_core::wire::RelayTerms;
use quillpath_core::{BLOCK_TOKENS, Time};

/// Time kept in hand for round trips, and for the link's other jobs.
pub const MARGIN_S: f32 = 0.08;

/// How much help a read needs to be in time. Reading directly is the cheapest way to get blocks,
/// so a job gets more only while that would make it late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    None,
    /// It will be in time with its idle lane, and with relays, which arrive at twice the pace.
    Helped,
    /// It will be late whatever it gets, so it has only what others leave idle.
    Late,
}

impl PrefillJob {
    /// Sends the reads that are due, and says what the lane can do. Returns when to decide again.
    pub(super) fn steer_store(
        &mut self,
        now: Time,
        sources: &Sources<'_>,
        out: &mut Outbox,
    ) -> Option<Time> {
        self.haste = self.judge_haste(now, sources);
        let (position, is_late) = (self.position(), self.haste == Haste::Late);
        let terms = RelayTerms { tenant: self.owner.tag, standing: self.terms.standing, is_late };
        let terms = (self.haste != Haste::None).then_some(terms);
        let Some(Fetch::Store(fetch)) = &mut self.fetch else { return None };
        if fetch.is_credited(self.awaited_to) {
            fetch.read_in_order();
        }
        let has_tokens = position >= self.tokens_from;
        let relays_due = fetch.ask(now, &self.span, terms, sources, out);
        let overdue = fetch.awaited_until(now, has_tokens, sources.delays).filter(|&it| now < it);
        let wake = overdue.into_iter().chain(relays_due).min();
        if !fetch.awaits(position) {
            return self.compute_at_pin(now, out).into_iter().chain(wake).min();
        }
        let tail = self.staging.last().map(|staged| staged.range().end);
        let tail = tail.filter(|end| (self.tokens_from..self.span.end()).contains(end));
        // Helping is a race too, which a store that is owed patience must not lose.
        let may_race = sources.delays.store.floor.is_zero();
        let is_helped = may_race && (self.haste != Haste::None || sources.is_link_shared);
        self.lane = match tail {
            Some(start) if fetch.lacks_all_from(start) => Some(LaneNeed::Tail),
            _ => {
                (is_helped && has_tokens && fetch.is_credited(position)).then_some(LaneNeed::Spare)
            }
        };
        wake
    }

    fn judge_haste(&self, now: Time, sources: &Sources<'_>) -> Haste {
        let Some(Fetch::Store(fetch)) = &self.fetch else { return Haste::None };
        let paces = sources.delays.slow(now, sources.paces);
        let fastest = if fetch.has_relays() { paces.peer } else { paces.store };
        // Nobody could have had the new tail sooner than its compute takes.
        let tail = self.end().saturating_sub(fetch.reach()) * BLOCK_TOKENS + self.rest().len();
        let left_s = (self.target - now).as_secs_f32() - (now - self.target).as_secs_f32()
            + tail as f32 / paces.compute;
        let stored = (fetch.expected_blocks() * BLOCK_TOKENS) as f32;
        let spare = (left_s * paces.compute - self.tokens_to_compute() as f32).max(0.0);
        if stored / paces.store + MARGIN_S <= left_s {
            Haste::None
        } else if (stored - spare) / fastest <= left_s {
            Haste::Helped
        } else {
            Haste::Late
        }
    }
}
