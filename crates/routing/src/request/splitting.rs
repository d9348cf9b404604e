//! Taking a request from its prefiller to its decoder.
//!
//! Each is the lead in turn, so all that holds for one engine holds for both. Once the prefiller has
//! given its ticket it is the *source*, and is watched until the answer begins. If it fails, the
//! decoder is cancelled and it fails as the lead. If the decoder that has the ticket is left, the
//! source is cancelled, and the request begins again.

use std::mem::swap;
use std::sync::Arc;
use std::time::Duration;

use super::{
    AttemptError, AttemptId, Command, Fate, Input, MAX_FAULTS, Output, Request, SILENCE,
    Surroundings,
};
use crate::sides::Pairing;
use crate::{Candidate, Obstacle, Route};
use quillpath_core::Time;
use quillpath_core::offer::Offer;
use quillpath_core::wire::{KvTicket, Leg, Slot, Update};

/// A decoder that has had its ticket for so long should have met its prefiller.
const MEETING: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct Split {
    /// A prefiller has said so, or a decoder has failed with a ticket.
    is_ruled_out: bool,
    /// Only a decoder can free the blocks of a ticket that is not used.
    decoder: Option<Slot>,
    handover: Option<Box<Handover>>,
}

/// It lasts as long as the source does.
struct Handover {
    offer: Arc<Offer>,
    expires: Time,
    is_ready: bool,
    /// Exactly one of these is set, unless the ticket was given up.
    ticket: Option<Box<KvTicket>>,
    taker: Option<AttemptId>,
    taken_at: Time,
}

impl Split {
    /// A stream that `is_moving` is tried in several ways, so it is split only if it must be.
    pub fn route(&mut self, mut pairing: Pairing<'_>, is_moving: bool) -> Result<Route, Obstacle> {
        let now = pairing.query.now;
        let fresh = self.handover.as_ref().filter(|it| it.ticket.is_some() && now < it.expires);
        match fresh.map(|it| pairing.decoder_for(&it.offer)) {
            None | Some(Err(Obstacle::NoWorker)) => {
                let (route, partner) = pairing.begin(!self.is_ruled_out && !is_moving)?;
                self.decoder = partner.or(self.decoder);
                Ok(route)
            }
            Some(outcome) => outcome.inspect(|route| self.decoder = Some(route.slot)),
        }
    }

    pub fn concerns(&self, input: &Input) -> bool {
        use Update::{EngineError, NeedTicket, Prefilled, Unsplit};
        self.handover.is_some()
            || matches!(
                input,
                Input::Update(_, Prefilled(_) | Unsplit | NeedTicket | EngineError(_))
            )
    }
}

impl Request {
    /// The prefiller's attempt, once it has given a ticket.
    pub fn source(&self) -> Option<AttemptId> {
        self.attempts.source.as_ref().map(|it| it.id)
    }

    /// Gives up a ticket that pins blocks and has not been used. When the request is over, its driver
    /// must call this and carry it out, as for a [`Command::Release`].
    pub fn unused_ticket(&mut self) -> Option<(Slot, Box<KvTicket>)> {
        let ticket = self.split.handover.as_mut()?.ticket.take();
        self.split.decoder.zip(ticket.filter(|it| it.is_ready))
    }

    /// Reacts to what concerns the split, or gives back an input that needs nothing more of it.
    pub(super) fn follow_split(
        &mut self,
        input: Input,
        router: &mut impl Surroundings,
    ) -> Result<Option<Output>, Input> {
        let now = router.now();
        let Some(id) = input.attempt() else { return Err(input) };
        if self.source() == Some(id) {
            return self.take_from_source(id, input, router);
        }
        let lead = self.attempts.lead.as_ref().filter(|it| it.id == id);
        let decoder = lead.filter(|it| it.leg == Leg::Decode).map(|it| it.slot);
        match input {
            Input::Update(_, Update::Prefilled(ticket)) if self.source().is_some() => {
                if let Some(slot) = self.split.decoder.filter(|_| ticket.is_ready) {
                    self.attempts.command(Command::Release(slot, ticket));
                }
                self.attempts.cancel_spare(id);
                Ok(None)
            }
            Input::Update(_, Update::Prefilled(ticket)) => Ok(self.prefilled(id, ticket, router)),
            Input::Update(_, Update::Unsplit) if lead.is_some() => {
                self.split.is_ruled_out = true;
                self.attempts.lead = None;
                self.attempts.command(Command::Forget(id));
                Ok(self.place(router))
            }
            Input::Update(_, Update::NeedTicket) if lead.is_some() => {
                self.send_ticket(now, id);
                Ok(None)
            }
            // The error may be the ticket's, and may quote it.
            Input::Update(_, Update::EngineError(_)) if decoder.is_some() && !self.is_movable() => {
                self.split.is_ruled_out = true;
                Err(Input::Update(id, Update::Failed))
            }
            // A decoder cannot tell its wait for the prefiller from a queue or a slow step.
            Input::Update(_, Update::Stalled { .. } | Update::Lagging(_))
                if self.split.handover.as_ref().is_some_and(|it| it.taker == Some(id))
                    && decoder.is_some_and(|slot| !has_stalled(slot, router)) =>
            {
                Ok(None)
            }
            // These come twice a second, so the source needs no timer.
            Input::Update(_, Update::Progress(own)) if !self.is_answering() => {
                let silent = |heard: Time| now - heard.max(self.woke) > SILENCE;
                match self.attempts.source.as_ref().filter(|it| silent(it.heard)) {
                    Some(source) => {
                        let (id, slot) = (source.id, source.slot);
                        router.query(|pool, _| pool.suspect(now, slot));
                        self.take_from_source(id, Input::LinkLost(id), router)
                    }
                    // An unstreamed answer has not begun while its prompt is being computed.
                    None if self.split.handover.as_ref().is_some_and(|it| !it.is_ready) => {
                        let decoder = self.attempts.get_mut(id).into_iter();
                        decoder.for_each(|it| (it.heard, it.own) = (now, own));
                        Ok(None)
                    }
                    None => Err(input),
                }
            }
            _ => Err(input),
        }
    }

    /// Whether the lead has begun to answer.
    fn is_answering(&self) -> bool {
        self.head.is_some() && !self.is_moving()
    }

    fn prefilled(
        &mut self,
        id: AttemptId,
        ticket: Box<KvTicket>,
        router: &mut impl Surroundings,
    ) -> Option<Output> {
        if !self.attempts.is_lead(id) {
            self.attempts.get_mut(id)?;
            self.attempts.promote(id);
        }
        let slot = self.attempts.lead_slot()?;
        let Some(offer) = router.query(|pool, _| pool.offer(slot)) else {
            return self.retry(AttemptError::LinkLost, router);
        };
        let source = self.attempts.source.insert(self.attempts.lead.take()?);
        source.heard = router.now();
        let (expires, is_ready) = (source.started + ticket.life, ticket.is_ready);
        let (ticket, taken_at) = (Some(ticket), Time::ZERO);
        let handover = Handover { offer, expires, is_ready, ticket, taker: None, taken_at };
        self.split.handover = Some(handover.into());
        // It has been let in, and its prompt paid for.
        self.displace();
        self.place(router)
    }

    fn send_ticket(&mut self, now: Time, to: AttemptId) {
        let fresh = self.split.handover.as_mut().filter(|it| now < it.expires);
        let ticket = fresh.and_then(|handover| {
            let mut ticket = handover.ticket.take()?;
            (ticket.life, handover.taker) = (handover.expires - now, Some(to));
            handover.taken_at = now;
            Some(ticket)
        });
        if ticket.is_none() {
            self.drop_source();
        }
        self.attempts.command(Command::SendTicket(to, ticket));
    }

    fn take_from_source(
        &mut self,
        id: AttemptId,
        input: Input,
        router: &mut impl Surroundings,
    ) -> Result<Option<Output>, Input> {
        let (now, is_answering) = (router.now(), self.is_answering());
        let is_ready = self.split.handover.as_ref().is_some_and(|it| it.is_ready);
        let Some(source) = &mut self.attempts.source else { return Ok(None) };
        (source.heard, source.is_done) = (now, is_ready);
        let slot = source.slot;
        match input {
            Input::Relinked(_, slot) => source.slot = slot,
            Input::Update(_, Update::Progress(own)) => {
                let more = source.report(now, own);
                self.allow(now, more);
            }
            Input::Update(_, Update::Stalled { may_be_cause }) if !is_answering => {
                self.leave_stalled_source(slot, may_be_cause && !is_ready, router);
            }
            Input::Update(_, Update::Lagging(lag)) if !is_answering && !is_ready => {
                self.leave_pair(lag, router);
            }
            Input::Update(_, Update::Stalled { .. } | Update::Lagging(_)) | Input::Overdue(_) => {}
            Input::Update(_, Update::RelayEnd(_)) => self.drop_source(),
            _ if is_answering => self.drop_source(),
            input => {
                self.release_ticket();
                self.split.handover = None;
                self.attempts.return_to_source();
                return Err(match input {
                    // It had finished with the prompt, which therefore did it no harm.
                    _ if is_ready => Input::LinkLost(id),
                    Input::Update(_, Update::EngineError(_)) => Input::Update(id, Update::Failed),
                    input => input,
                });
            }
        }
        Ok(None)
    }

    fn leave_stalled_source(
        &mut self,
        slot: Slot,
        may_be_cause: bool,
        router: &mut impl Surroundings,
    ) {
        let is_taken = self.split.handover.as_ref().is_some_and(|it| it.taker.is_some());
        let is_spent = self.fault_count() + usize::from(may_be_cause) >= MAX_FAULTS;
        let may_leave = is_taken && !is_spent && has_stalled(slot, router);
        if may_leave && self.leave_source(router, |it| !it.is_suspect) {
            self.faults.extend(may_be_cause.then_some(slot));
        }
    }

    /// Two healthy engines may not reach each other, and nothing says which is at fault. So both are
    /// avoided, as far as there are others.
    fn leave_pair(&mut self, lag: Duration, router: &mut impl Surroundings) {
        let (now, decoder) = (router.now(), self.attempts.lead_slot());
        let taken = self.split.handover.as_ref().filter(|it| it.taker.is_some());
        if taken.is_none_or(|it| now - it.taken_at < MEETING) {
            return;
        }
        let is_better =
            |it: &Candidate| !it.is_suspect && it.estimate.first_token() < lag.as_secs_f32();
        if self.leave_source(router, is_better) {
            self.failed.extend(decoder);
        } else {
            self.leave(AttemptError::Slow, Fate::Ends, router, is_better);
        }
    }

    /// It is left as the lead, so that nothing is held against the decoder.
    fn leave_source(
        &mut self,
        router: &mut impl Surroundings,
        is_better: impl Fn(&Candidate) -> bool,
    ) -> bool {
        swap(&mut self.attempts.lead, &mut self.attempts.source);
        let has_left = self.leave(AttemptError::Slow, Fate::Ends, router, is_better);
        match has_left {
            true => self.drop_source(),
            false => swap(&mut self.attempts.lead, &mut self.attempts.source),
        }
        has_left
    }

    /// Lets the source go, if nothing needs it after this step.
    pub(super) fn settle_split(&mut self) {
        let Some(handover) = &self.split.handover else { return };
        let is_needed = match (handover.taker, &self.attempts.lead) {
            // A prefiller that is cancelled as it ends may not cache the prompt.
            (Some(taker), _) => {
                self.attempts.is_lead(taker) && !(handover.is_ready && self.is_answering())
            }
            (None, Some(lead)) => lead.leg == Leg::Decode && !self.is_answering(),
            (None, None) => true,
        };
        if !is_needed {
            self.drop_source();
        }
    }

    fn release_ticket(&mut self) {
        if let Some((slot, ticket)) = self.unused_ticket() {
            self.attempts.command(Command::Release(slot, ticket));
        }
    }

    fn drop_source(&mut self) {
        self.release_ticket();
        self.split.handover = None;
        self.attempts.cancel_source();
    }
}

fn has_stalled(slot: Slot, router: &mut impl Surroundings) -> bool {
    router.query(|pool, _| pool.endpoints.read(slot, |it| Some(it.load.stalled))) != Some(false)
}
