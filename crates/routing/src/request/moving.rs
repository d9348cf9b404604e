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

use super::{
    AttemptError, AttemptId, Fate, Input, MAX_FAULTS, Output, Refusal, Request, SILENCE,
    Surroundings,
};

/// A stream gives up once it has lost so many bridges, or so many could not go on with it.
const MAX_SETBACKS: u8 = 4;
/// After going back to a parked attempt, a stream stays for so long unless that attempt ends.
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Journey {
    trail: Vec<u8>,
    /// What the latest attempt's engine offered.
    pub offer: Option<Arc<Offer>>,
    /// The attempt that wrote the end of the trail.
    writer: Option<AttemptId>,
    setbacks: u8,
    stays_until: Time,
    /// The parked attempt's engine counts among the request's faults, unless it recovers.
    blames_parked: bool,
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
        let (journey, lead) = (&mut self.journey, self.attempts.lead.as_ref().map(|it| it.id));
        journey.trail.truncate(kept as usize);
        journey.trail.extend_from_slice(more);
        if std::mem::replace(&mut journey.writer, lead) != lead {
            if let Some((needs, offer)) = self.demands.needs.as_mut().zip(journey.offer.clone()) {
                needs.keep_to(offer);
            }
            journey.blames_parked = false;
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
                self.allow(now, REST / 4);
                AttemptError::Late
            }
            Input::Timer if now >= self.deadline() => return Err(input),
            Input::Timer => match &self.attempts.lead {
                Some(lead) if lead.owed_from.is_none() => {
                    let slot = lead.slot;
                    router.query(|pool, _| pool.suspect(now, slot));
                    self.move_on(AttemptError::Silent, false, router);
                    return Ok(None);
                }
                _ => return Err(input),
            },
            Input::Update(_, Update::Leaving) | Input::Overdue(_) => {
                self.move_on(AttemptError::Slow, false, router);
                return Ok(None);
            }
            &Input::Update(_, Update::Stalled { may_be_cause }) => {
                self.move_on(AttemptError::Slow, may_be_cause, router);
                return Ok(None);
            }
            Input::Update(_, Update::Lagging(_) | Update::Overtaken(_)) => return Ok(None),
            Input::Update(_, Update::RelayHead { status: 200, .. }) if is_moving => {
                self.attempts.lead.iter_mut().for_each(|it| (it.heard, it.owed_from) = (now, None));
                self.obstacle = None;
                self.ticket.iter().for_each(|ticket| ticket.step_aside(now));
                self.ticket.iter().for_each(|ticket| ticket.served(now, super::ENGINE_STEPS));
                return Ok(None);
            }
            Input::Update(_, Update::Refused(_) | Update::Declined(_)) => AttemptError::Refused,
            Input::Update(_, Update::Failed) => AttemptError::Failed,
            // The first two come from a bridge that could not prove its continuation.
            Input::Update(_, Update::RelayHead { .. } | Update::EngineError(_) | Update::Lost)
            | Input::LinkLost(_) => {
                self.journey.setbacks += u8::from(self.attempts.parked.is_none());
                AttemptError::LinkLost
            }
            _ => return Err(input),
        };
        self.usage = None;
        if self.attempts.parked.is_some() {
            self.go_back(now, error);
            return Ok(None);
        }
        Ok(match self.journey.setbacks < MAX_SETBACKS {
            true => self.retry(error, router),
            false => Some(Output::Refuse(Refusal::Broken)),
        })
    }

    /// Leaves an attempt that is still open, if another engine takes the stream.
    pub(super) fn move_on(
        &mut self,
        error: AttemptError,
        may_be_cause: bool,
        router: &mut impl Surroundings,
    ) {
        let (now, Some(slot)) = (router.now(), self.attempts.lead_slot()) else { return };
        let is_spent = self.faults.len() + usize::from(may_be_cause) >= MAX_FAULTS;
        if is_spent || now < self.journey.stays_until {
            self.retry_at = now + SILENCE / 8;
            return;
        }
        let fate = if self.is_moving() { Fate::Ends } else { Fate::Parked };
        self.displace();
        if self.leave(error, fate, router, |it| !it.is_suspect) {
            self.faults.extend(may_be_cause.then_some(slot));
            self.journey.blames_parked |= may_be_cause && fate == Fate::Parked;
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
        self.journey.stays_until =
            now + if error == AttemptError::Refused { REST / 10 } else { REST };
    }
}
