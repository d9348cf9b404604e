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

use super::{
    Action, AttemptError, Head, Input, MAX_FAULTS, Obstacle, Refusal, Request, Step, Surroundings,
};
use crate::{Candidate, Route};
use quillpath_core::DEADLINE;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{EngineResponse, TokenSources, Update};
use quillpath_core::{BLOCK_TOKENS, Time};

/// The pauses before an engine that has turned a request down is asked again, once no other is left.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(500), Duration::from_secs(2), Duration::from_secs(4)];

/// A request is turned down at most so often, or else twice as often as there are engines to ask.
const TRIES: usize = 4;
/// It is in at most so many stalled engines besides the one that it asked last.
const MOST_SPARES: usize = 3;
/// The last sound engine is asked when this much of the usual deadline is left, beyond twice the
/// time that it is predicted to need. A stall is reported twice a second.
const LAST_CALL: Duration = Duration::from_millis(2500);
/// It gets all new requests meanwhile, so with this share of its seats or memory in use it may have
/// no room by then.
const FILLING: f32 = 0.5;

/// What becomes of a spare attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spare {
    Kept,
    Dropped,
    /// It replaces the current attempt, and its update is the input of the next step.
    Promoted,
}

impl Request {
    /// How many spares there are. If a step has added one, that is the attempt which it ended. They
    /// are numbered from the oldest.
    pub fn spares(&self) -> usize {
        if self.head.as_ref().is_some_and(|it| it.relay.is_some()) { 0 } else { self.spares.len() }
    }

    /// Takes a spare's next update, or the end of its updates.
    pub fn hear_spare(&mut self, now: Time, number: usize, update: Option<&Update>) -> Spare {
        match (update, self.spares.get_mut(number)) {
            (Some(Update::Progress(own)), Some(spare)) => {
                let more = spare.report(now, *own);
                self.allow(now, more);
                Spare::Kept
            }
            (Some(Update::Stalled { .. } | Update::Lagging(_) | Update::NeedTokens), Some(_)) => {
                Spare::Kept
            }
            (Some(Update::RelayHead { .. } | Update::Tokens(_)), Some(_)) => {
                self.promote_spare(now, number);
                self.spares.clear();
                Spare::Promoted
            }
            (_, None) => Spare::Dropped,
            _ => {
                self.spares.remove(number);
                Spare::Dropped
            }
        }
    }

    /// Whether the latest spare replaces the current attempt, which this input ends. There is then no step
    /// to take.
    pub fn falls_back(&mut self, now: Time, input: &Input) -> bool {
        let has_failed = matches!(input, Input::Update(Update::Failed | Update::EngineError(_)));
        let falls_back = has_failed && self.head.is_none() && !self.spares.is_empty();
        if falls_back {
            self.faults.extend(self.attempt.as_ref().map(|attempt| attempt.slot));
            self.promote_spare(now, self.spares.len() - 1);
        }
        falls_back
    }

    fn promote_spare(&mut self, now: Time, number: usize) {
        (self.attempt, self.obstacle) = (Some(self.spares.remove(number)), None);
        self.attempt.iter_mut().for_each(|it| it.heard = now);
        self.ticket.iter().for_each(|ticket| ticket.step_aside(now));
    }

    /// If the request may be what stalled its engine, that counts as one of its faults.
    pub(super) fn stalled(&mut self, may_be_cause: bool, router: &mut impl Surroundings) -> Step {
        let stay = Step { ended: None, action: Action::Wait };
        let Some(attempt) = &mut self.attempt else { return stay };
        attempt.heard = router.now();
        let attempt = *attempt;
        let is_spent = self.faults.len() + usize::from(may_be_cause) >= MAX_FAULTS;
        if self.head.is_some() || is_spent || self.spares.len() == MOST_SPARES {
            return stay;
        }
        let asked = Vec::from_iter(self.spares.iter().chain([&attempt]).map(|it| it.slot));
        let is_new = |it: &Candidate| !it.is_suspect && !asked.contains(&it.slot);
        // For one that has earned time of its own, its bridge has already waited accordingly.
        if may_be_cause && attempt.own.is_zero() && self.spares_last_engine(router, is_new) {
            return stay;
        }
        self.displace();
        // Whoever is bringing its opening to another engine may have come from the same stall, and
        // be the cause of it.
        let follows = |it: &Candidate| it.tokens.fast > it.held * BLOCK_TOKENS as u32;
        let mut step = self.leave(AttemptError::Slow, router, |it| is_new(it) && !follows(it));
        if step.ended.is_none() {
            step = self.leave(AttemptError::Slow, router, is_new);
        }
        if step.ended.is_some() {
            self.faults.extend(may_be_cause.then_some(attempt.slot));
            self.spares.push(attempt);
        }
        step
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
    ) -> Step {
        self.faults.extend(self.attempt.as_ref().map(|attempt| attempt.slot));
        let faults = self.faults.clone();
        if faults.len() < MAX_FAULTS
            && let Some(route) = self.route_past(&faults, router)
        {
            return Step { ended: Some(AttemptError::Failed), action: Action::Start(route) };
        }
        Step { ended: None, action: self.pass_on(response) }
    }

    /// Engines say the same when they are paused or full, and when they will never serve a request.
    pub(super) fn declined(
        &mut self,
        response: EngineResponse,
        router: &mut impl Surroundings,
    ) -> Step {
        self.declined_by.extend(self.attempt.take().map(|attempt| attempt.slot));
        let (tries, engines) =
            (self.declined_by.len(), HashSet::from_iter(&self.declined_by).len());
        let pause = PAUSES.get(tries - engines).filter(|_| tries < TRIES.max(2 * engines));
        let route = self.route_past(&self.declined_by.clone(), router);
        self.retry_at = match (&route, pause) {
            (Some(_), _) => Time::ZERO,
            (None, Some(&pause)) => router.now() + pause,
            (None, None) => return Step { ended: None, action: self.pass_on(response) },
        };
        self.excuse = Some(response);
        Step {
            ended: Some(AttemptError::Refused),
            action: route.map_or(Action::Wait, Action::Start),
        }
    }

    /// A request that ran out of time after engines turned it down gets their reason.
    pub(super) fn explain_refusal(&mut self, action: &mut Action) {
        let is_late = matches!(
            action,
            Action::Refuse(Refusal::Late | Refusal::Held(Obstacle::Workers { .. }))
        );
        if let Some(response) = self.excuse.take_if(|_| is_late && self.head.is_none()) {
            *action = self.pass_on(response);
        }
    }

    /// Finds a worker other than these, and in another engine if there is one, since the ranks of
    /// one engine tend to fail together.
    fn route_past(&mut self, past: &[Slot], router: &mut impl Surroundings) -> Option<Route> {
        let ranks = router.query(|pool, _| pool.ranks_beside(past));
        let elsewhere = self.route(router, |it| !ranks.contains(&it.slot));
        elsewhere.or_else(|_| self.route(router, |it| !past.contains(&it.slot))).ok()
    }

    fn pass_on(&mut self, response: EngineResponse) -> Action {
        let EngineResponse { status, content_type, body } = response;
        let relay = Some((status, content_type));
        self.head = Some(Head { sources: TokenSources::default(), relay });
        self.demands.output = 0..0;
        Action::Relayed(body)
    }
}
