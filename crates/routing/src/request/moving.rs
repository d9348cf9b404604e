//! Taking an engine's begun stream to another engine.
//!
//! Its bridge sends a *trail* with the events, from which another bridge can go on. The request only
//! keeps that, and finds the other bridge. An attempt that is left while it is still open is
//! *parked*: its updates stay unread until the next attempt has proved itself, and it is taken up
//! again if that fails. So a move never cuts a stream that could have stayed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quillpath_core::Time;
use quillpath_core::offer::Offer;
use quillpath_core::wire::Update;

use super::placing::suspect;
use super::{
    AttemptError, AttemptId, Fate, Input, MAX_FAULTS, Output, Refusal, Request, Surroundings,
};
use crate::Candidate;

/// A stream gives up once it has lost so many bridges, or so many could not go on with it.
const MAX_SETBACKS: u8 = 4;
/// A stream that could not leave an open attempt stays for so long, and twice as long each time that
/// it has had to come back.
const REST: Duration = Duration::from_millis(250);
/// An engine has been silent for about so long when its bridge says that it has stalled.
const UNNOTICED: Duration = Duration::from_secs(3);
/// A stream that still flows leaves only for so short a queue. That spreads a drain's prompts out.
const SHORT_WAIT_S: f32 = 0.5;

#[derive(Clone, Copy, PartialEq)]
enum Reason {
    Drain,
    Silence,
    Stall,
}

#[derive(Default)]
pub(super) struct Journey {
    trail: Vec<u8>,
    /// What the latest attempt's engine offered.
    pub offer: Option<Arc<Offer>>,
    /// The attempt that wrote the end of the trail.
    writer: Option<AttemptId>,
    setbacks: u8,
    /// The lead has sent its head since the stream left the writer.
    has_new_head: bool,
    /// When the writer's engine fell silent. Its bridge sets that time aside, as for a slow step. It
    /// was a wait after all if the engine never goes on.
    stalled_at: Option<Time>,
    stays_until: Time,
    returns: u32,
    /// The parked attempt's engine counts among the request's faults, unless it recovers.
    blames_parked: bool,
    /// Why it was left. A bridge's silence is a setback if the stream leaves it for good.
    parked_for: Option<Reason>,
}

impl Request {
    /// What a new attempt is to go on from. It is empty until an engine's stream has begun.
    pub fn trail(&self) -> Bytes {
        Bytes::copy_from_slice(&self.journey.trail)
    }

    /// Whether it is an engine's stream that has begun, and that another engine could finish.
    pub fn is_movable(&self) -> bool {
        !self.journey.trail.is_empty()
    }

    /// Whether it has left the attempt that gave its last events.
    pub fn is_moving(&self) -> bool {
        self.is_movable() && !self.journey.writer.is_some_and(|id| self.attempts.is_lead(id))
    }

    /// The driver must leave such an attempt's news unread.
    pub fn is_parked(&self, id: AttemptId) -> bool {
        self.attempts.parked.as_ref().is_some_and(|it| it.id == id)
    }

    /// Takes the lead's [`Update::RelayTraced`].
    pub fn extend_trail(&mut self, kept: u32, more: &[u8]) {
        let is_setback = self.is_parked_for(Reason::Silence);
        let (journey, lead) = (&mut self.journey, self.attempts.lead.as_ref().map(|it| it.id));
        journey.stalled_at = None;
        journey.trail.truncate(kept as usize);
        journey.trail.extend_from_slice(more);
        if std::mem::replace(&mut journey.writer, lead) != lead {
            if let Some((needs, offer)) = self.demands.needs.as_mut().zip(journey.offer.clone()) {
                needs.keep_to(offer);
            }
            (journey.blames_parked, journey.has_new_head, journey.returns) = (false, false, 0);
            journey.setbacks += u8::from(is_setback);
            self.attempts.cancel_parked();
            self.failed.clone_from(&self.faults);
        }
    }

    /// Reacts for a movable stream, or gives back an input that needs nothing special.
    pub(super) fn steer(
        &mut self,
        input: Input,
        router: &mut impl Surroundings,
    ) -> Result<Option<Output>, Input> {
        let (now, is_moving) = (router.now(), self.is_moving());
        let error = match &input {
            Input::Timer if now < self.wake_at() => return Ok(None),
            Input::Timer if now >= self.deadline() && self.attempts.parked.is_some() => {
                // Its unread updates must be looked at before the stream is given up.
                self.allow(now, REST);
                AttemptError::Late
            }
            Input::Timer if now >= self.deadline() => return Err(input),
            Input::Timer => match &self.attempts.lead {
                Some(lead) if lead.owed_from.is_none() => {
                    suspect(lead.slot, router);
                    if self.sits_out_silence(router) {
                        self.retry_at = now + REST;
                    } else {
                        self.move_on(Reason::Silence, self.may_have_silenced_lead(router), router);
                    }
                    return Ok(None);
                }
                _ => return Err(input),
            },
            Input::Overdue(_) => {
                self.move_on(Reason::Silence, self.may_have_killed_lead(router), router);
                return Ok(None);
            }
            Input::Update(_, Update::Leaving) => {
                self.move_on(Reason::Drain, false, router);
                return Ok(None);
            }
            &Input::Update(_, Update::Stalled { may_be_cause }) => {
                self.journey.stalled_at.get_or_insert(now - UNNOTICED);
                self.move_on(Reason::Stall, may_be_cause, router);
                if self.is_moving() {
                    self.waiting_since = self.waiting_since.min(now - UNNOTICED);
                }
                return Ok(None);
            }
            Input::Update(_, Update::Lagging(_) | Update::Overtaken(_)) => return Ok(None),
            &Input::Update(_, Update::Progress(own)) if self.waits_needlessly(now, own) => {
                AttemptError::Slow
            }
            Input::Update(_, Update::RelayHead { status: 200, .. }) if is_moving => {
                self.attempts.lead.iter_mut().for_each(|it| (it.heard, it.owed_from) = (now, None));
                (self.obstacle, self.journey.has_new_head) = (None, true);
                self.ticket.iter().for_each(|ticket| ticket.step_aside(now));
                self.ticket.iter().for_each(|ticket| ticket.seated(now));
                return Ok(None);
            }
            Input::Update(_, Update::Refused(_) | Update::Declined(_)) => {
                // Its keep-alives have put the deadline off, so that would never end such tries.
                self.journey.setbacks += u8::from(self.journey.has_new_head);
                AttemptError::Refused
            }
            Input::Update(_, Update::Failed) => AttemptError::Failed,
            // The first two come from a bridge that could not prove its continuation.
            Input::Update(_, Update::RelayHead { .. } | Update::EngineError(_) | Update::Lost)
            | Input::LinkLost(_) => {
                let is_second_loss =
                    self.is_parked_for(Reason::Silence) && matches!(input, Input::LinkLost(_));
                self.journey.setbacks += u8::from(self.attempts.parked.is_none() || is_second_loss);
                let has_died = matches!(input, Input::LinkLost(_) | Input::Update(_, Update::Lost));
                let may_be_cause = has_died && self.may_have_killed_lead(router);
                self.faults.extend(self.attempts.lead_slot().filter(|_| may_be_cause));
                AttemptError::LinkLost
            }
            _ => return Err(input),
        };
        (self.usage, self.journey.has_new_head) = (None, false);
        if self.attempts.parked.is_some() {
            self.go_back(now, error);
            return Ok(None);
        }
        self.waiting_since = self.waiting_since.min(self.journey.stalled_at.take().unwrap_or(now));
        Ok(match self.journey.setbacks < MAX_SETBACKS {
            true => self.retry(error, router),
            false => Some(Output::Refuse(Refusal::Broken)),
        })
    }

    /// Whether a stream that still flows at a draining bridge has met a queue after all. Nobody can
    /// foresee when a full engine frees a seat.
    fn waits_needlessly(&self, now: Time, own: Duration) -> bool {
        self.is_parked_for(Reason::Drain)
            && !self.journey.has_new_head
            && self.attempts.lead.as_ref().is_some_and(|it| own <= it.own)
            && (now - self.waiting_since).as_secs_f32() > SHORT_WAIT_S
    }

    fn is_parked_for(&self, reason: Reason) -> bool {
        self.attempts.parked.is_some() && self.journey.parked_for == Some(reason)
    }

    /// Leaves an attempt that is still open, if another engine takes the stream.
    fn move_on(&mut self, reason: Reason, may_be_cause: bool, router: &mut impl Surroundings) {
        let (now, Some(slot)) = (router.now(), self.attempts.lead_slot()) else { return };
        let is_spent = self.fault_count() + usize::from(may_be_cause) >= MAX_FAULTS
            || reason == Reason::Silence && self.journey.setbacks + 1 >= MAX_SETBACKS;
        if is_spent || now < self.journey.stays_until {
            self.retry_at = now + REST;
            return;
        }
        let fate = if self.is_moving() { Fate::Ends } else { Fate::Parked };
        self.displace();
        let error =
            if reason == Reason::Silence { AttemptError::Silent } else { AttemptError::Slow };
        let is_better = |it: &Candidate| {
            !it.is_suspect && (reason != Reason::Drain || it.estimate.wait() < SHORT_WAIT_S)
        };
        if self.leave(error, fate, router, is_better) {
            self.faults.extend(may_be_cause.then_some(slot));
            self.journey.blames_parked |= may_be_cause && fate == Fate::Parked;
            if fate == Fate::Parked {
                self.journey.parked_for = Some(reason);
            }
        } else {
            self.journey.stays_until = now + REST;
        }
    }

    fn go_back(&mut self, now: Time, error: AttemptError) {
        let tried = self.attempts.lead_slot();
        self.failed.extend(tried);
        self.faults.extend(tried.filter(|_| error == AttemptError::Failed));
        self.attempts.give_up_lead(error, Fate::Ends);
        self.attempts.lead = self.attempts.parked.take();
        if std::mem::take(&mut self.journey.blames_parked) {
            let slot = self.attempts.lead_slot();
            self.faults.retain(|&it| Some(it) != slot);
        }
        self.journey.returns += u32::from(error != AttemptError::Refused);
        self.journey.stays_until = now + REST * (1 << self.journey.returns.min(4));
    }
}
