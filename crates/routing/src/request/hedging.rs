//! Another try for a job whose stand-in is short of CPU.
//!
//! An idle worker cannot tell that it is short too, so the slow attempt is not given up. It goes on as
//! a *rival* of the new lead, and the client gets each token from whichever has it first. The race ends
//! once the lead is ahead, or is seen not to gain. A [budget](crate::retries) keeps a fleet that is slow
//! all over from multiplying its own work.

use std::time::Duration;

use super::attempts::MOST_SPARES;
use super::{AnswerHead, AttemptError, AttemptId, Fate, Input, Output, Request, Surroundings};
use crate::retries::PRESSING;
use quillpath_core::Time;
use quillpath_core::scheduler::Priority;
use quillpath_core::wire::{Shortage, Update};

/// A job tries only a worker that is this much faster than its own.
const FASTER: f32 = 1.25;
/// An answer that has lost half of its deadline bit by bit would lose the rest too, so it needs less.
const SLIGHTLY_FASTER: f32 = 1.01;
/// A stream's hedge goes before all new requests, and must not take their whole deadline.
const LONGEST_FOR_STREAM: Duration = Duration::from_millis(7_400);

impl Request {
    /// `left` is the delay that the lead's worker expects. Before the attempt's first token that
    /// includes the job's own compute, and no decoding.
    pub(super) fn leave_slow(&mut self, left: Duration, router: &mut impl Surroundings) {
        let (now, is_bound) = (router.now(), self.is_bound_to_engine());
        let Some(attempt) = self.attempts.lead.as_mut().filter(|_| !is_bound) else { return };
        attempt.heard = now;
        let (slot, left_s) = (attempt.slot, left.as_secs_f32());
        let (pace, is_engine) = router.query(|pool, _| (pool.pace(slot), pool.catalog().is_some()));
        if !is_engine {
            return self.hedge(left_s, pace, router);
        }
        // An engine lags for want of a seat, so what counts is whether another has one.
        self.leave(AttemptError::Slow, Fate::Ends, router, |it| {
            let has_seat = 4.0 * it.estimate.wait().max(it.estimate.seat_wait) < left_s;
            (has_seat || it.pace >= FASTER * pace)
                && !it.is_suspect
                && it.estimate.first_token() < left_s
        });
    }

    fn hedge(&mut self, mut left_s: f32, pace: f32, router: &mut impl Surroundings) {
        let (now, asked) = (router.now(), Vec::from_iter(self.attempts.iter().map(|it| it.slot)));
        let time_left = self.deadline() - now;
        let is_pressed = time_left < PRESSING;
        if asked.len() > MOST_SPARES || !router.query(|pool, _| pool.may_retry(now, time_left)) {
            return;
        }
        let faster =
            pace * if is_pressed && self.head.is_some() { SLIGHTLY_FASTER } else { FASTER };
        let Some(lead) = &mut self.attempts.lead else { return };
        lead.is_doubted = true;
        if lead.token_time.is_none() && !self.demands.is_streamed {
            let Shortage { share, token_s, .. } = router.query(|pool, _| pool.shortage(lead.slot));
            left_s += self.demands.output.len() as f32 * token_s * (1.0 / share - 1.0);
        }
        if self.demands.share.priority == Priority::Accepted {
            left_s = left_s.min(LONGEST_FOR_STREAM.as_secs_f32());
        }
        if self.leave(AttemptError::Slow, Fate::Rival, router, |it| {
            !asked.contains(&it.slot) && it.pace >= faster && it.estimate.first_token() < left_s
        }) {
            self.pay_for_lead(router);
        }
    }

    /// The lead has just begun, as a second try.
    pub(super) fn pay_for_lead(&self, router: &mut impl Surroundings) {
        if let Some(lead) = &self.attempts.lead {
            router.query(|pool, _| pool.spend_on_retry(lead.service_s));
        }
    }

    pub(super) fn take_from_rival(
        &mut self,
        id: AttemptId,
        input: Input,
        now: Time,
    ) -> Option<Output> {
        let rival = self.attempts.get_mut(id)?;
        rival.heard = now;
        let has_tokens = rival.token_time.is_some();
        if let Input::Update(_, Update::Progress(own) | Update::Began { own, .. }) = input {
            let more = rival.report(now, own);
            let earned = self.attempts.earn_once(id, more);
            self.allow(now, earned);
        }
        let outcome = match input {
            Input::Update(_, Update::Began { sources, tokens, token_time, .. }) => {
                self.attempts.get_mut(id)?.begin(token_time, self.demands.output.start);
                self.head.get_or_insert(AnswerHead { sources, relay: None });
                self.take_tokens(id, now, tokens)
            }
            Input::Update(_, Update::Tokens(tokens)) if has_tokens => {
                self.take_tokens(id, now, tokens)
            }
            Input::Update(
                _,
                Update::Progress(_)
                | Update::Lagging(_)
                | Update::Overtaken(_)
                | Update::NeedPlan { .. },
            ) => Ok(None),
            _ => Err(AttemptError::Failed),
        };
        let output = outcome.inspect_err(|_| self.attempts.cancel_spare(id)).ok()??;
        let given = self.demands.output.start;
        if self.is_finished() || self.attempts.lead.as_ref().is_none_or(|it| given > it.wins_by) {
            self.promote(now, id);
            self.attempts.cancel_spares();
            self.ticket.iter().for_each(|ticket| ticket.seated(now));
        }
        Some(output)
    }

    /// Ends the lead, if a rival can take its place.
    pub(super) fn yield_to_rival(&mut self, now: Time, error: AttemptError) -> bool {
        let rivals = self.attempts.spares().iter().filter(|it| it.is_rival);
        let rival =
            rivals.max_by_key(|it| (it.next_token, it.heard)).filter(|_| now < self.deadline());
        let Some((id, heard)) = rival.map(|it| (it.id, it.heard)) else { return false };
        self.attempts.give_up_lead(error, Fate::Ends);
        self.promote(now, id);
        self.attempts.lead.iter_mut().for_each(|it| it.heard = heard);
        true
    }
}
