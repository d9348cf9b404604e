//! Whether a job leaves a worker that is short of CPU.
//!
//! That worker may be unable to hand over the blocks, and an idle one cannot tell that it is short
//! too. So a job that would keep its deadline where it is moves only if it would also keep it without
//! those blocks, and never to a worker whose probes suggest that it stalls. If the move turns out
//! badly all the same, it goes back. A job that is sure to be late where it is has nothing to lose.
//!
//! Every move takes a copy out of the deadline. So a prompt that lags again after one move no longer
//! takes an idle worker's word for its pace, and moves on only if it is sure to be late.

use std::time::Duration;

use super::{Action, AttemptError, Request, Step, Surroundings};
use crate::routing::{Candidate, DEADLINE};
use crate::scheduler::Priority;

/// A job leaves a worker that has fallen behind only for one that is this much faster, so a fleet
/// that is slow all over does not multiply its own work.
const FASTER: f32 = 1.25;
/// An answer that has lost half of its deadline bit by bit would lose the rest too, so it needs less.
const SLIGHTLY_FASTER: f32 = 1.01;
/// The allowance for error in an estimate that has to keep a deadline.
const MARGIN: f32 = 1.25;
/// A prompt that has moved in vain bets on a worker that may stall only if that claims to be so many
/// times as fast as the one that it left. Otherwise it does better there, since a shortage may pass.
const FAR_FASTER: f32 = 3.0;
/// An unstreamed answer of more tokens needs much of the deadline itself, at a pace that is not known
/// before it begins. So its prompt is never taken to have time to spare on a second slow worker.
const SHORT_ANSWER: usize = 32;

impl Request {
    /// `left` is the delay that the worker expects, if the job stays. Before the attempt's first token
    /// that includes the job's own compute.
    pub(super) fn leave_slow(&mut self, left: Duration, router: &mut impl Surroundings) -> Step {
        let (now, is_bound) = (router.now(), self.is_bound_to_engine());
        let stay = Step { ended: None, action: Action::Wait };
        let Some(attempt) = self.attempt.as_mut().filter(|_| !is_bound) else { return stay };
        attempt.heard = now;
        let (slot, has_tokens) = (attempt.slot, attempt.token_time.is_some());
        let has_own_time = !attempt.own.is_zero();
        let (pace, is_engine) = router.query(|pool, _| (pool.pace(slot), pool.catalog().is_some()));
        let (left_s, time_s) = (left.as_secs_f32(), (self.deadline() - now).as_secs_f32());
        let is_pressed = self.head.is_some() && self.deadline() - now < DEADLINE / 2;
        let faster = if is_pressed && !is_engine { SLIGHTLY_FASTER } else { FASTER };
        // Each of its tokens renews the deadline.
        let is_flowing = has_tokens && self.demands.share.priority == Priority::Accepted;
        let can_stay = !is_engine && (is_flowing || MARGIN * left_s < time_s);
        let left_behind = self.left_behind.filter(|_| !is_engine);
        if can_stay && left_behind == Some(slot) {
            return stay;
        }
        self.attempt.iter_mut().for_each(|it| it.is_doubted = can_stay);
        let has_moved = self.has_left_slow
            && (self.demands.is_streamed || self.demands.output.len() <= SHORT_ANSWER);
        let fallback = left_behind.filter(|_| has_moved);
        let fallback_pace = fallback.map_or(0.0, |it| router.query(|pool, _| pool.pace(it)));
        let is_better = |it: &Candidate| {
            if Some(it.slot) == left_behind && !has_tokens {
                return 2.0 * it.estimate.first_token() < left_s;
            }
            let gain_s = left_s * (1.0 - pace / it.pace);
            let is_late = (if has_own_time { gain_s } else { left_s }) > MARGIN * time_s;
            let arrives_in_time = it.estimate.wait() + it.estimate.copy.seconds < time_s;
            if has_moved && !(is_late && arrives_in_time) {
                return false;
            }
            // An engine lags for want of a seat, so what counts is whether another has one.
            let wait = it.estimate.wait().max(it.estimate.seat_wait);
            let has_seat = is_engine && 4.0 * wait < left_s;
            let first_token_s = it.estimate.first_token();
            let is_gamble = match it.may_stall && !is_engine {
                true if can_stay => true,
                true => {
                    let is_doomed =
                        gain_s > MARGIN * time_s && it.pace > FAR_FASTER * fallback_pace;
                    !is_doomed && 2.0 * (first_token_s + it.tokens.peer as f32 / it.pace) > time_s
                }
                false => can_stay && MARGIN * first_token_s > time_s,
            };
            (has_seat || it.pace >= faster * pace)
                && !it.is_suspect
                && !is_gamble
                && first_token_s < left_s
        };
        let step = self.leave(AttemptError::Slow, router, is_better);
        self.has_left_slow |= step.ended.is_some() && !is_engine && !has_tokens;
        step
    }
}
