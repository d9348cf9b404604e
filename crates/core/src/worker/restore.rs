//! What the lane and the relays do while a job reads the store.
//!
//! The lane computes onwards from the held prefix while the link loads from the far end, and the
//! job has its blocks wherever the two meet, as in Cake (Jin et al., 2024).

use super::fetch::{Fetch, Haste, Sources, Target};
use super::job::{LaneNeed, PrefillJob};
use super::outbox::Outbox;
use super::pace::time_for;
use crate::wire::{Paces, RelayTerms};
use crate::{BLOCK_TOKENS, Time};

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
        let terms = RelayTerms { tenant: self.owner.tag, share: self.terms.share, is_late };
        let Some(Fetch::Store(fetch)) = &mut self.fetch else { return None };
        if self.is_awaited {
            fetch.read_in_order();
        }
        let has_tokens = position >= self.tokens_from;
        let relays_due = fetch.ask(now, &self.span, (self.haste, terms), sources, out);
        let overdue = fetch.awaited_until(now, has_tokens, sources.delays).filter(|&it| now < it);
        let wake = overdue.into_iter().chain(relays_due).min();
        if !fetch.awaits(position) {
            return self.compute_at_pin(now, out).into_iter().chain(wake).min();
        }
        let tail = self.staging.last().map(|staged| staged.range().end);
        let tail = tail.filter(|end| (self.tokens_from..self.span.end()).contains(end));
        let is_helped = self.haste != Haste::None || sources.is_link_shared;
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
        let paces =
            Paces { peer: if fetch.has_relays() { paces.peer } else { paces.store }, ..paces };
        // Nobody could have had the new tail sooner than its compute takes.
        let new = self.end().saturating_sub(fetch.reach()) * BLOCK_TOKENS + self.rest().len();
        let target = Target(self.target.0 + time_for(new, paces.compute));
        target.haste(now, fetch.expected_blocks() * BLOCK_TOKENS, self.tokens_to_compute(), &paces)
    }
}
