//! An answer is owed the largest window. It makes do with one that is nearly as large if it would
//! otherwise fail.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::names::Claim;
use quillpath_core::wire::HeldEnd;

use super::attempts::Booking;
use super::{Output, Refusal, Request, Surroundings};

/// A stream that cannot move takes the largest window if its queue is so short.
const SHORT_WAIT_S: f32 = 0.5;
/// An answer waits for the largest until it has so little time left, in which to begin again.
const LAST_MOMENT: Duration = Duration::from_secs(2);

impl Request {
    /// An answer that fills a smaller window is to go on elsewhere.
    pub fn full_window(&self) -> u32 {
        self.demands.needs.as_ref().map_or(0, |it| it.full_window())
    }

    fn has_claim(&self, claim: Claim) -> bool {
        self.demands.needs.as_ref().is_some_and(|it| it.claim == claim)
    }

    fn set_claim(&mut self, claim: Claim) {
        self.demands.needs.iter_mut().for_each(|it| it.claim = claim);
    }

    /// Books the largest window for a stream that cannot move, unless that has been tried in vain.
    pub(super) fn claim_room_early(&mut self, router: &mut impl Surroundings) -> Option<Booking> {
        (self.has_claim(Claim::Early) && self.refusals == 0).then_some(())?;
        self.set_claim(Claim::Made);
        let booking = self.route(router, |it| !it.is_suspect && it.estimate.wait() < SHORT_WAIT_S);
        self.set_claim(Claim::Early);
        booking.ok()
    }

    /// Its answer has filled a smaller window.
    pub(super) fn outgrow(&mut self, end: HeldEnd) {
        // It had a seat, so the time that it has earned is not taken back as after other refusals.
        self.attempts.lead.iter_mut().for_each(|it| it.own = Duration::ZERO);
        self.journey.held_end = self.is_movable().then(|| end.into());
        self.set_claim(Claim::Made);
        self.displace();
    }

    /// Lets an answer begin again in a smaller window. Returns whether that is news.
    fn waive_room(&mut self) -> bool {
        let is_news = self.has_claim(Claim::Made) && !self.is_movable();
        is_news.then(|| self.set_claim(Claim::Waived)).is_some()
    }

    pub(super) fn waive_room_if_late(&mut self, now: Time) {
        if self.deadline() - now <= LAST_MOMENT {
            self.waive_room();
        }
    }

    /// Refuses a request that is held, unless it has only been waiting for the largest window.
    pub(super) fn turn_away(
        &mut self,
        refusal: Refusal,
        router: &mut impl Surroundings,
    ) -> Option<Output> {
        if self.waive_room() { self.place(router) } else { Some(Output::Refuse(refusal)) }
    }

    /// Ends a stream that could not move as its own engine did.
    pub(super) fn give_held_end(&mut self) -> Option<Output> {
        let HeldEnd { events, usage } = *self.journey.held_end.take()?;
        self.attempts.cancel_all();
        (self.usage, self.demands.output) = (usage, 0..0);
        Some(Output::Relayed(events))
    }
}
