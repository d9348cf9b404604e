//! Whether a job leaves a worker that is short of CPU.
//!
//! That worker may be unable to hand over the blocks, and an idle one cannot tell that it is short
//! too. So a job that is sure to keep its deadline where it is moves only if that risks nothing. Any
//! other goes where its chance of keeping the deadline is best, which may be where it is or where it was.
//! Each move costs a copy, and makes it likelier that the next worker is no better.

use std::cell::Cell;
use std::time::Duration;

use super::{Attempt, AttemptError, Fate, Request, Surroundings};
use crate::Candidate;
use quillpath_core::DEADLINE;
use quillpath_core::Time;
use quillpath_core::scheduler::{Priority, SMALL_PROMPT_TOKENS};
use quillpath_core::wire::Slot;
use quillpath_core::wire::{PROGRESS_INTERVAL, Shortage};

/// A job leaves a worker that has fallen behind only for one that is this much faster, so a fleet
/// that is slow all over does not multiply its own work.
const FASTER: f32 = 1.25;
/// An answer that has lost half of its deadline bit by bit would lose the rest too, so it needs less.
const SLIGHTLY_FASTER: f32 = 1.01;
/// A job that expects to lose the first of these parts of its time is sure to keep its deadline, and
/// at the second it is sure to miss it.
const IN_DOUBT: [f32; 2] = [0.8, 1.05];
/// How long a worker's shortage is held against it.
const MEMORY: Duration = Duration::from_secs(30);
/// A worker whose probes' round trips vary by so many seconds is feared to run for half of the time.
const HALVING_JITTER_S: f32 = 0.25;

/// What a job has learnt of the workers that it left while they still had it.
#[derive(Default)]
pub(super) struct Trail {
    /// Each with the share of its pace that it then kept, and the time.
    left: Vec<(Slot, f32, Time)>,
    /// How often it has left for lag since its deadline was last renewed.
    pub moves: u32,
}

impl Trail {
    pub fn add(&mut self, now: Time, slot: Slot, shortage: Shortage) {
        self.forget(now);
        self.left.push((slot, shortage.share, now));
    }

    fn forget(&mut self, now: Time) {
        self.left.retain(|&(.., at)| now - at < MEMORY);
    }

    /// The share that a worker last kept, and how often it has been left.
    fn of(&self, slot: Slot) -> Option<(f32, f32)> {
        let visits = || self.left.iter().filter(|it| it.0 == slot);
        Some((visits().next_back()?.1, visits().count() as f32))
    }
}

/// A lagging job's place and needs. Times are in seconds.
struct Prospects<'a> {
    trail: &'a Trail,
    /// Its worker's share of its pace.
    share: f32,
    /// The time until its deadline.
    time_s: f32,
    /// Whether computing its prompt at full pace is its own time, which costs it nothing.
    owns_compute: bool,
    /// The decoding that shares that deadline, at full pace.
    decoding_s: f32,
}

impl Prospects<'_> {
    /// The chance of keeping the deadline, if so much of it is expected to be lost.
    fn chance(&self, loss_s: f32) -> f32 {
        let ([safe, late], part) = (IN_DOUBT, loss_s / self.time_s.max(f32::EPSILON));
        ((late - part) / (late - safe)).clamp(0.0, 1.0)
    }

    /// What the job would lose on a worker that turns out to keep this share of its pace, and to
    /// compute so many tokens.
    fn loss_s(&self, it: &Candidate, share: f32, computed: u32) -> f32 {
        let compute_s = computed as f32 / it.pace * it.share;
        let own_s = self.decoding_s + if self.owns_compute { compute_s } else { 0.0 };
        let all_s = it.estimate.wait() * it.share + it.estimate.copy.seconds + compute_s;
        (all_s + self.decoding_s) / share - own_s
    }

    /// The chance that a worker against which nothing is known is as fast as it says.
    fn trust(&self) -> f32 {
        0.5 / (1 + self.trail.moves) as f32
    }

    /// A job that has come back has bet that the shortage will pass, and still may win.
    fn of_staying(&self, slot: Slot, loss_s: f32) -> f32 {
        let hope = self.trail.of(slot).map_or(0.0, |(share, visits)| share / (1.0 + visits));
        self.chance(loss_s).max(self.trust() * hope)
    }

    /// The worker is either sound, or as slow as there is reason to fear.
    fn on(&self, it: &Candidate) -> f32 {
        let steady = 1.0 / (1.0 + it.jitter.as_secs_f32() / HALVING_JITTER_S);
        let (hope, hoped, feared) = match self.trail.of(it.slot) {
            Some((share, visits)) => (share / visits, 1.0, share),
            None => (1.0, it.share, self.share),
        };
        let hope = self.trust() * hope.min(steady);
        let feared = feared.min(it.share).min(steady);
        // A copy is given up at the first long stall.
        let uncopied = if it.jitter.is_zero() { 0 } else { it.tokens.peer };
        let computed = it.tokens.computed;
        hope * self.chance(self.loss_s(it, hoped, computed))
            + (1.0 - hope) * self.chance(self.loss_s(it, feared, computed + uncopied))
    }
}

impl Request {
    /// `left` is the delay that the worker expects, if the job stays. Before the attempt's first token
    /// that includes the job's own compute, and no decoding.
    pub(super) fn leave_slow(&mut self, left: Duration, router: &mut impl Surroundings) {
        let (now, is_bound) = (router.now(), self.is_bound_to_engine());
        let Some(attempt) = self.attempts.lead.as_mut().filter(|_| !is_bound) else { return };
        attempt.heard = now;
        let (slot, left_s) = (attempt.slot, left.as_secs_f32());
        let (pace, is_engine) = router.query(|pool, _| (pool.pace(slot), pool.catalog().is_some()));
        if !is_engine {
            return self.leave_starved(left_s, pace, router);
        }
        // An engine lags for want of a seat, so what counts is whether another has one.
        self.leave(AttemptError::Slow, Fate::Ends, router, |it| {
            let has_seat = 4.0 * it.estimate.wait().max(it.estimate.seat_wait) < left_s;
            (has_seat || it.pace >= FASTER * pace)
                && !it.is_suspect
                && it.estimate.first_token() < left_s
        });
    }

    fn leave_starved(&mut self, left_s: f32, pace: f32, router: &mut impl Surroundings) {
        let Some(Attempt { slot, own, token_time, .. }) = self.attempts.lead else { return };
        let (now, has_tokens) = (router.now(), token_time.is_some());
        let (Shortage { share, token_s }, tokens) =
            router.query(|pool, query| (pool.shortage(slot), query.tokens));
        let is_accepted = self.demands.share.priority == Priority::Accepted;
        let owed = if self.demands.is_streamed { 0 } else { self.demands.output.len() };
        let mut trail = std::mem::take(&mut self.trail);
        trail.forget(now);
        let owns_compute = is_accepted || tokens > SMALL_PROMPT_TOKENS || !own.is_zero();
        // Its own compute puts the deadline off only once it is reported, so the last of it does not.
        let unreported = PROGRESS_INTERVAL * u32::from(owns_compute && !has_tokens);
        let prospects = Prospects {
            trail: &trail,
            share,
            time_s: (self.deadline() - (now + unreported)).as_secs_f32(),
            owns_compute,
            decoding_s: owed as f32 * token_s,
        };
        let in_decoding_s =
            if has_tokens { 0.0 } else { prospects.decoding_s * (1.0 / share - 1.0) };
        let loss_s = match has_tokens {
            // Each of its tokens renews the deadline.
            true if is_accepted => 0.0,
            true => left_s,
            false => {
                let compute_s = share * left_s.min(tokens as f32 / pace);
                let own_s = if prospects.owns_compute { compute_s } else { 0.0 };
                left_s - own_s + in_decoding_s
            }
        };
        let staying = prospects.of_staying(slot, loss_s);
        let is_pressed = self.head.is_some() && self.deadline() - now < DEADLINE / 2;
        let faster = pace * if is_pressed { SLIGHTLY_FASTER } else { FASTER };
        let is_safe = staying == 1.0;
        self.attempts.lead.iter_mut().for_each(|it| it.is_doubted = is_safe);

        let has_moved = if !is_safe {
            self.leave_for_best(staying, router, |it| {
                let was_left = trail.of(it.slot).is_some();
                let is_ahead = was_left && !has_tokens && 2.0 * it.estimate.first_token() < left_s;
                let is_eligible = (was_left || !it.is_suspect) && (is_ahead || it.pace >= faster);
                if is_eligible { prospects.on(it) } else { 0.0 }
            })
        } else if trail.moves == 0 {
            self.leave(AttemptError::Slow, Fate::Ends, router, |it| {
                let first_token_s = it.estimate.first_token();
                // A client that has had tokens would notice all of it.
                let loss_s = if has_tokens {
                    first_token_s
                } else {
                    prospects.loss_s(it, it.share, it.tokens.computed)
                };
                let is_doubtful =
                    it.is_suspect || !it.jitter.is_zero() || trail.of(it.slot).is_some();
                !is_doubtful
                    && it.pace >= faster
                    && first_token_s < left_s + in_decoding_s
                    && prospects.chance(loss_s) == 1.0
            })
        } else {
            false
        };
        trail.moves += u32::from(has_moved);
        trail.left.append(&mut self.trail.left);
        self.trail = trail;
    }

    /// Moves the job to a worker whose `chance` is about the best, if that is better than `staying`.
    fn leave_for_best(
        &mut self,
        staying: f32,
        router: &mut impl Surroundings,
        chance: impl Fn(&Candidate) -> f32,
    ) -> bool {
        let best = Cell::new(0.0_f32);
        self.leave(AttemptError::Slow, Fate::Ends, router, |it| {
            best.set(best.get().max(chance(it)));
            false
        });
        // The best may have no room.
        [staying.max(0.9 * best.get()), staying].into_iter().any(|least| {
            best.get() > least
                && self.leave(AttemptError::Slow, Fate::Ends, router, |it| chance(it) > least)
        })
    }
}
