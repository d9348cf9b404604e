//! What a request does when a real engine stalls with it, turns it down or answers with an error.
//!
//! A slow step cannot be told from a hang until it ends. So a request whose engine has stalled asks
//! another and keeps the attempt as a *spare*. None is cancelled until one of them begins to answer.
//! An answer whose stand-in has fallen silent does the same.
//!
//! No cancel ends a step. So a request that may have caused the stall leaves the last sound engine
//! to other requests for as long as it can afford to.

use std::time::Duration;

use foldhash::HashSet;

use super::attempts::{Booking, MOST_SPARES};
use super::{
    AnswerHead, AttemptError, AttemptId, Fate, Input, MAX_FAULTS, Obstacle, Output, Refusal,
    Request, Surroundings,
};
use crate::Candidate;
use quillpath_core::DEADLINE;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{EngineResponse, TokenSources, Update};
use quillpath_core::{BLOCK_TOKENS, Time};

/// The pauses before an engine that has turned a request down is asked again, once no other is left.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(500), Duration::from_secs(2), Duration::from_secs(4)];

/// A request is turned down at most so often, or else twice as often as there are engines to ask.
const TRIES: usize = 4;
/// The last sound engine is asked when this much of the usual deadline is left, beyond twice the
/// time that it is predicted to need. A stall is reported twice a second.
const LAST_CALL: Duration = Duration::from_millis(2500);
/// It gets all new requests meanwhile, so with this share of its seats or memory in use it may have
/// no room by then.
const FILLING: f32 = 0.5;

impl Request {
    /// Takes news of any attempt but the lead. A spare that has begun to answer becomes the lead.
    pub(super) fn take_from_spare(&mut self, now: Time, id: AttemptId, input: &Input) {
        let Some(spare) = self.attempts.get_mut(id) else { return };
        match input {
            Input::Relinked(_, slot) => spare.slot = *slot,
            Input::Update(_, Update::Progress(own)) => {
                let more = spare.report(now, *own);
                self.allow(now, more);
            }
            Input::Update(_, Update::Stalled { .. } | Update::Lagging(_) | Update::NeedTokens) => {}
            Input::Update(_, Update::RelayHead { .. } | Update::Tokens(_)) => {
                self.promote(now, id);
                self.attempts.cancel_spares();
            }
            _ => self.attempts.cancel_spare(id),
        }
    }

    /// Whether a spare would take over if the lead failed.
    pub(super) fn can_fall_back(&self) -> bool {
        self.head.is_none() && !self.attempts.spares().is_empty()
    }

    /// The latest spare replaces the lead, which has failed.
    pub(super) fn fall_back(&mut self, now: Time) {
        self.faults.extend(self.attempts.lead_slot());
        self.attempts.give_up_lead(AttemptError::Failed, Fate::Ends);
        if let Some(latest) = self.attempts.spares().last() {
            self.promote(now, latest.id);
        }
    }

    pub(super) fn promote(&mut self, now: Time, spare: AttemptId) {
        self.attempts.promote(spare);
        self.attempts.lead.iter_mut().for_each(|it| it.heard = now);
        self.obstacle = None;
        self.ticket.iter().for_each(|ticket| ticket.step_aside(now));
    }

    /// Whether the request may be why the lead's bridge is gone, as when their host runs out of
    /// memory. A bridge that was dead or cut off already, or only had it waiting, proves nothing.
    pub(super) fn may_have_killed_lead(&self, router: &impl Surroundings) -> bool {
        let lead = self.attempts.lead.as_ref();
        lead.is_some_and(|it| !it.is_done && router.has_reached_engine(it.id))
    }

    /// The same for a lead that is silent. That may be a pause, unless its link has ended too.
    pub(super) fn may_have_silenced_lead(&self, router: &impl Surroundings) -> bool {
        self.may_have_killed_lead(router)
            && self.attempts.lead.as_ref().is_some_and(|it| router.is_unlinked(it.id))
    }

    /// A bridge that comes back had only lost its link, so it is no fault of the request's.
    pub(super) fn review_cuts(&mut self, router: &impl Surroundings) {
        for (_, slot) in self.cut_off.extract_if(.., |it| router.has_come_back(it.0)) {
            if let Some(at) = self.faults.iter().position(|&it| it == slot) {
                self.faults.remove(at);
            }
        }
        let Some(lead) = &self.attempts.lead else { return };
        // A fault in that slot may be a later attempt's from now on.
        self.cut_off.retain(|it| it.0 != lead.id && it.1 != lead.slot);
        if self.may_have_silenced_lead(router) {
            self.cut_off.push((lead.id, lead.slot));
        }
    }

    /// The lead's worker has lost the job, or its link for good.
    pub(super) fn lost(&mut self, router: &mut impl Surroundings) -> Option<Output> {
        if self.may_have_killed_lead(router) {
            if self.fault_count() + 1 >= MAX_FAULTS && self.can_fall_back() {
                self.fall_back(router.now());
                return None;
            }
            self.faults.extend(self.attempts.lead_slot());
        }
        self.retry(AttemptError::LinkLost, router)
    }

    /// A request that may reach no other engine waits for its bridge to come back.
    pub(super) fn leave_overdue(&mut self, router: &mut impl Surroundings) {
        let blamed = self.attempts.lead_slot().filter(|_| self.may_have_killed_lead(router));
        if blamed.is_none() || self.fault_count() + 1 < MAX_FAULTS {
            self.displace();
            if self.leave(AttemptError::LinkLost, Fate::Ends, router, |it| !it.is_suspect) {
                self.faults.extend(blamed);
            }
        }
    }

    /// If the request may be what stalled its engine, that counts as one of its faults.
    pub(super) fn stalled(&mut self, may_be_cause: bool, router: &mut impl Surroundings) {
        let Some(attempt) = &mut self.attempts.lead else { return };
        attempt.heard = router.now();
        let (slot, own) = (attempt.slot, attempt.own);
        let is_spent = self.fault_count() + usize::from(may_be_cause) >= MAX_FAULTS;
        if self.head.is_some() || is_spent || self.attempts.spares().len() == MOST_SPARES {
            return;
        }
        let asked = Vec::from_iter(self.attempts.iter().map(|it| it.slot));
        let is_new = |it: &Candidate| !it.is_suspect && !asked.contains(&it.slot);
        // For one that has earned time of its own, its bridge has already waited accordingly.
        if may_be_cause && own < LAST_CALL && self.spares_last_engine(router, is_new) {
            return;
        }
        self.displace();
        // Whoever is bringing its opening to another engine may have come from the same stall, and
        // be the cause of it.
        let follows = |it: &Candidate| it.tokens.fast > it.held * BLOCK_TOKENS as u32;
        let (slow, spare) = (AttemptError::Slow, Fate::Spare);
        if self.leave(slow, spare, router, |it| is_new(it) && !follows(it))
            || self.leave(slow, spare, router, is_new)
        {
            self.faults.extend(may_be_cause.then_some(slot));
        }
    }

    /// Whether only one engine is `sound`, and that could still answer if it were asked later.
    fn spares_last_engine(
        &self,
        router: &mut impl Surroundings,
        sound: impl Fn(&Candidate) -> bool,
    ) -> bool {
        let spare_time = self.waiting_since + (DEADLINE - LAST_CALL) - router.now();
        router.query(|pool, query| {
            let (_, mut others) = pool.explain(query);
            others.retain(sound);
            let [last] = others[..] else { return false };
            let used = pool.endpoints.read(last.slot, |it| it.load.engine_use).unwrap_or_default();
            used.iter().all(|&share| share < FILLING)
                && 2.0 * last.estimate.first_token() < spare_time.as_secs_f32()
        })
    }

    /// The fault may be the engine's or the request's, so one other engine is asked. After that the
    /// client gets the error as it is.
    pub(super) fn erred(
        &mut self,
        response: EngineResponse,
        router: &mut impl Surroundings,
    ) -> Option<Output> {
        self.faults.extend(self.attempts.lead_slot());
        let faults = self.faults.clone();
        if self.fault_count() < MAX_FAULTS
            && let Some(booking) = self.route_past(&faults, router)
        {
            self.attempts.give_up_lead(AttemptError::Failed, Fate::Ends);
            self.attempts.start(booking);
            return None;
        }
        Some(self.pass_on(response))
    }

    /// Engines say the same when they are paused or full, and when they will never serve a request.
    pub(super) fn declined(
        &mut self,
        response: EngineResponse,
        router: &mut impl Surroundings,
    ) -> Option<Output> {
        let attempt = self.attempts.lead.take()?;
        self.declined_by.push(attempt.slot);
        let (tries, engines) =
            (self.declined_by.len(), HashSet::from_iter(&self.declined_by).len());
        // No pause would change a 400.
        let may_relent = response.status != 400 && tries < TRIES.max(2 * engines);
        let pause = PAUSES.get(tries - engines).filter(|_| may_relent);
        let booking = self.route_past(&self.declined_by.clone(), router);
        self.retry_at = match (&booking, pause) {
            (Some(_), _) => Time::ZERO,
            (None, Some(&pause)) => router.now() + pause,
            (None, None) => {
                self.attempts.lead = Some(attempt);
                return Some(self.pass_on(response));
            }
        };
        self.excuse = Some(response);
        self.attempts.end(attempt, AttemptError::Refused);
        booking.into_iter().for_each(|it| self.attempts.start(it));
        None
    }

    /// A request that ran out of time after engines turned it down gets their reason.
    pub(super) fn explain(&mut self, refusal: Refusal) -> Output {
        let is_late = matches!(refusal, Refusal::Late | Refusal::Held(Obstacle::Workers { .. }));
        match self.excuse.take_if(|_| is_late && self.head.is_none()) {
            Some(response) => self.pass_on(response),
            None => Output::Refuse(refusal),
        }
    }

    /// Finds a worker other than these, and in another engine if there is one, since the ranks of
    /// one engine tend to fail together.
    fn route_past(&mut self, past: &[Slot], router: &mut impl Surroundings) -> Option<Booking> {
        let ranks = router.query(|pool, _| pool.ranks_beside(past));
        let elsewhere = self.route(router, |it| !ranks.contains(&it.slot));
        elsewhere.or_else(|_| self.route(router, |it| !past.contains(&it.slot))).ok()
    }

    fn pass_on(&mut self, response: EngineResponse) -> Output {
        let EngineResponse { status, content_type, body } = response;
        let relay = Some((status, content_type));
        self.head = Some(AnswerHead { sources: TokenSources::default(), relay });
        self.demands.output = 0..0;
        Output::Relayed(body)
    }
}
