//! Whether each request is being computed or is waiting, as far as the engine lets that be seen.
//!
//! Only the first kind of time is set aside from a request's deadline. A prediction alone earns a
//! bounded share of it, and the engine's steps and counts earn the rest. An answer that has begun, or
//! [whole work](super::whole), earns all the time in which its engine shows life.

use std::time::Duration;

use super::job::{Answer, QueuedJob};
use super::{Queue, Ticket, seconds};
use crate::pulse::{LONGEST_STALL, Pulse};
use quillpath_core::PROMISED_WAIT;
use quillpath_core::Time;
use quillpath_core::scheduler::Priority;

/// A first token is due within the deadline, its compute included, unless the prompt has more
/// tokens to compute than this, or is predicted or seen to need more seconds.
pub(super) const LARGE: (u32, f32) = (45_000, 4.0);
/// While nothing shows, a prompt's own time may be so many times the prediction.
const MOST_OVERRUN: f32 = 10.0;
/// A job that has waited this long is taken to have as long again to go. Moving it any sooner would
/// set off recomputes over every cold prompt.
pub(super) const HELD_UP: Duration = Duration::from_secs(3);
/// A request that is sent so long after a step has begun has no part in it.
const NEXT_STEP: Duration = Duration::from_millis(100);
/// An unstreamed answer can begin again elsewhere, so it waits for an engine only as long as that
/// would cost, up to this.
pub const WHOLE_PATIENCE: Duration = Duration::from_secs(6);
/// Two readings of the gauges fit in this, so an engine that decodes has shown a step.
const QUIET: Duration = Duration::from_millis(900);
/// A step may take so many times its prediction, as it does deep in a context.
const STEP_MARGIN: f32 = 2.5;
/// A small prompt that has lost this much time with its bridge can still be computed elsewhere.
const MOST_STARVED: Duration = Duration::from_secs(2);
/// A request may take so long to reach the engine's scheduler.
pub(super) const ARRIVAL: Duration = Duration::from_millis(300);
/// An unstreamed request has this much time of its own as it begins, which tells its router so.
pub const BEGUN: Duration = Duration::from_micros(1);
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

/// What a request is to do about a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// It is in the engine, and may be the cause. Or every engine may be as short of CPU.
    AskAnother,
    /// It came to the engine after the stall had begun, and may ask any number of others.
    AskOthers,
    /// It has not reached the engine, and is expected to lose so much time by staying.
    Move(Duration),
}

/// How long a small prompt waits for work of so many seconds. It must leave time for another engine.
fn small_patience(predicted_s: f32) -> Duration {
    seconds(1.0 + 1.5 * predicted_s)
}

impl QueuedJob {
    fn is_large(&self) -> bool {
        self.is_large_at(self.size.1)
    }

    fn is_large_at(&self, predicted_s: f32) -> bool {
        let seen = self.proven.saturating_sub(self.starved);
        self.size.0 > LARGE.0 || predicted_s.max(seen.as_secs_f32()) > LARGE.1
    }

    /// The most time that may be set aside unless more is seen.
    pub(super) fn most_allowed(&self) -> Duration {
        let unseen = seconds(MOST_OVERRUN * self.size.1).min(LONGEST_STALL);
        if self.is_large() { self.proven + unseen } else { Duration::ZERO }
    }

    /// The part of its time so far that does not count against its deadline.
    pub(super) fn allowance(&self) -> Duration {
        self.own.min(self.most_allowed())
    }

    /// Its router's, as far as this bridge can tell.
    pub(super) fn deadline(&self) -> Time {
        self.arrived + self.entry.time_left + self.allowance()
    }

    /// The silence that its own prompt explains.
    pub(super) fn patience(&self) -> Duration {
        let sure = self.sure_seconds;
        if self.is_large_at(sure) { seconds(3.0 + 4.0 * sure) } else { small_patience(sure) }
    }
}

impl Queue {
    /// The time so far in which a request was not waiting, as [`Update::Progress`] reports it.
    ///
    /// [`Update::Progress`]: quillpath_core::wire::Update::Progress
    pub fn own_time(&mut self, now: Time, ticket: Ticket) -> Duration {
        self.accrue(now);
        let whole = self.whole(ticket).map(|it| it.own_time(now));
        let answering = self.answers.get(&ticket).map(|it| it.own + (now - it.began));
        whole.or(answering).or(self.jobs.get(&ticket).map(QueuedJob::allowance)).unwrap_or_default()
    }

    /// Notes that the bridge has just woken so much later than it meant to. Time that is lost for
    /// want of CPU is waiting, so it does not show a prompt to be large.
    pub fn woke_late(&mut self, now: Time, late: Duration) {
        self.accrue(now);
        let is_computing = self.computing();
        for (_, job) in self.jobs.iter_mut().filter(|(ticket, job)| is_computing(**ticket, job)) {
            job.starved = job.own.min(job.starved + late);
        }
    }

    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    /// Sets the engine's signs of life against the requests that it has. Call it often.
    pub fn review(&mut self, now: Time, pulse: &Pulse) {
        let was_stalled = std::mem::replace(&mut self.is_stalled, pulse.stalled_for(now).is_some());
        if self.is_stalled && !was_stalled {
            self.note_stall(now);
        }
        self.is_frozen = pulse.is_frozen(now);
        let step = pulse.longest_step();
        let patience = step.min(small_patience(step.as_secs_f32() / STEP_MARGIN));
        self.is_overdue = now - pulse.stepped_at() > QUIET.max(patience);
        self.is_quiet = now - pulse.stepped_at() > QUIET;
        if now - self.reviewed < REVIEW_INTERVAL {
            return;
        }
        self.accrue(now);
        let last = std::mem::replace(&mut self.reviewed, now);
        let (has_gauges, has_answers) = (self.seats.gauges.is_some(), !self.answers.is_empty());
        for job in self.jobs.values_mut() {
            // Others publish blocks too. So the engine must count it as running, or have shown no
            // work on anything else.
            let Some(turn) = job.turn else { continue };
            let is_first =
                !has_answers && turn.sent >= self.latest_computed && now >= self.own_blocks_until;
            let runs = if has_gauges { turn.runs && turn.ran } else { is_first };
            let is_unsent = job.is_in_engine() && job.is_withheld;
            if runs && !is_unsent && pulse.published_at() > last.max(turn.sent) {
                job.proven = job.own;
            }
        }
        self.note_life(pulse);
    }

    /// How long a healthy step may take, with the prompts that the engine has been given.
    pub fn longest_step(&self) -> Duration {
        let unseen = self.answers.values().filter_map(|it| it.whole).filter(|it| !it.is_served);
        let steps = self.turns().map(|turn| turn.step).chain(unseen.map(|it| it.step));
        let full = seconds(self.speed.step_seconds(u32::MAX));
        (steps.sum::<Duration>() + self.trial_step).min(full).mul_f32(STEP_MARGIN)
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// What a request with no token is to do, if the engine has stalled, is starved or is slow.
    pub fn advice(&self, now: Time, ticket: Ticket, pulse: &Pulse) -> Option<Advice> {
        let is_unsent = |job: &QueuedJob| !job.is_in_engine() || job.is_withheld;
        if self.is_frozen && self.jobs.get(&ticket).is_some_and(is_unsent) {
            return pulse.awaited_until(now).is_none().then_some(Advice::Move(LONGEST_STALL));
        }
        let Some(silence) = pulse.stalled_for(now) else {
            // Its host may be short of CPU or its steps slow, and nothing says whether that will pass.
            let job = self.jobs.get(&ticket).filter(|job| job.turn.is_some() && !job.is_large())?;
            let is_late =
                self.is_overdue && now - job.arrived > HELD_UP.max(job.entry.time_left / 2);
            return (is_late || job.starved > MOST_STARVED).then_some(Advice::AskAnother);
        };
        if let Some(answer) = self.answers.get(&ticket) {
            // What has been decoded would have to be decoded again.
            let invested = (pulse.stepped_at() - answer.began).min(WHOLE_PATIENCE);
            let Some(whole) = answer.whole else {
                return (silence > invested).then_some(Advice::AskAnother);
            };
            let is_full = self.seats.limit().is_some() && self.may_decode_unseen();
            let is_over = silence.min(now - whole.sent) > whole.patience.max(invested);
            return (is_over && !is_full).then(|| self.blame(whole.sent, pulse));
        }
        let job = self.jobs.get(&ticket)?;
        if self.computing()(ticket, job) && silence.min(job.own) <= job.patience() {
            return None;
        }
        Some(match job.turn.filter(|it| !it.is_unsent) {
            Some(turn) => self.blame(turn.sent, pulse),
            None => Advice::Move(LONGEST_STALL),
        })
    }

    /// The advice for a request that was sent at this time to an engine that has now stalled.
    fn blame(&self, sent: Time, pulse: &Pulse) -> Advice {
        // The step had begun if an earlier stream was in it. One that has sat through a step, or
        // in the engine's queue, is held up by something else.
        let streams = self.jobs.values().filter(|job| job.whole.is_none());
        let began = streams
            .filter_map(|job| job.turn)
            .filter(|turn| !turn.has_waited && turn.sent + ARRIVAL > pulse.stepped_at())
            .map(|turn| turn.sent.max(pulse.stepped_at()))
            .min();
        // An engine that owes a stream its next token begins each step as the last one ends.
        let is_cut_short =
            |it: &Answer| it.whole.is_none() && it.heard + NEXT_STEP > pulse.stepped_at();
        let is_later = pulse.had_hung_by(sent)
            || began.is_some_and(|it| sent > it + NEXT_STEP)
            || sent > pulse.stepped_at() + ARRIVAL && self.answers.values().any(is_cut_short);
        if is_later { Advice::AskOthers } else { Advice::AskAnother }
    }

    /// How long a job is expected to take yet, if it is waiting for a seat or behind long prompts.
    pub fn lag(&self, now: Time, ticket: Ticket) -> Option<Duration> {
        // Such moves are not counted, so a request that stalls engines would reach them all.
        if self.is_quiet && self.jobs.get(&ticket).is_none_or(QueuedJob::is_in_engine) {
            return None;
        }
        let held_up = self.jobs.get(&ticket).map(|job| self.held_up(now, job));
        let lag = held_up.filter(|&time| time > HELD_UP);
        self.seat_lag(now, ticket).or(self.last_chance(now, ticket)).or(lag)
    }

    /// A job that has lost half its time to others' turns, and is still losing it, is better off at
    /// any engine that could begin it, however slow that is predicted to be.
    fn last_chance(&self, now: Time, ticket: Ticket) -> Option<Duration> {
        let job = self.jobs.get(&ticket).filter(|job| !job.is_in_engine())?;
        let is_patient = job.entry.terms.standing.priority == Priority::Batch;
        let waited = (now - job.arrived).saturating_sub(job.own);
        let is_losing = job.turn.is_none() || !self.computing()(ticket, job);
        (!is_patient && is_losing && waited > PROMISED_WAIT / 2).then_some(LONGEST_STALL)
    }

    /// The time for which others' long prompts have kept a job from being computed.
    fn held_up(&self, now: Time, job: &QueuedJob) -> Duration {
        let is_behind = |sent| self.turns().any(|it| it.is_long && it.sent < sent);
        match job.turn {
            // Between slices its turn may come at any moment, and it would lose its place by moving.
            None if self.free_at() - now > HELD_UP => (now - job.arrived).saturating_sub(job.own),
            Some(turn) if !turn.is_long && !turn.may_read && is_behind(turn.sent) => {
                now - turn.sent
            }
            _ => Duration::ZERO,
        }
    }

    fn seat_lag(&self, now: Time, ticket: Ticket) -> Option<Duration> {
        let is_barred = |job: &QueuedJob| job.turn.is_none() && !self.seatable(now)(job);
        let job = self.jobs.get(&ticket).filter(|job| self.seats.is_full() || is_barred(job))?;
        if job.turn.is_some_and(|turn| turn.runs) {
            return None;
        }
        let ahead = self.jobs.range(..ticket).filter(|(_, it)| it.claim() <= job.claim());
        let wait = self.seat_wait(now, ahead.count());
        Some(seconds(wait + self.speed.seconds(job.remaining())).max(now - job.arrived))
    }

    /// Tells the jobs that the engine is computing: that whose turn is the oldest, and those that
    /// wait for its blocks. An engine that lets prompts pass computes all its turns.
    fn computing(&self) -> impl Fn(Ticket, &QueuedJob) -> bool + use<> {
        let turns = self.jobs.iter().filter_map(|(&ticket, job)| Some((job.turn?, ticket)));
        let turns = turns.filter(|(turn, _)| !turn.is_unsent);
        let running = turns.filter(|(turn, _)| !self.seats.is_full() || turn.runs);
        let oldest = running.map(|(turn, ticket)| (turn.sent, ticket)).min().map(|it| it.1);
        let chunk_hashes = oldest.map_or(Vec::new(), |it| self.jobs[&it].entry.ahead().to_vec());
        let passes = !self.seats.is_full() && self.slicing.lets_hits_pass();
        move |ticket, job| {
            Some(ticket) == oldest
                || passes && job.turn.is_some_and(|it| !it.is_unsent)
                || job.entry.ahead().first().is_some_and(|it| chunk_hashes.contains(it))
        }
    }

    /// Counts the time since the last call as their own for the jobs that are being computed.
    pub(super) fn accrue(&mut self, now: Time) {
        self.note_effort(self.accrued, now);
        let (passed, is_computing) =
            (now - std::mem::replace(&mut self.accrued, now), self.computing());
        for (&ticket, job) in &mut self.jobs {
            if is_computing(ticket, job) {
                job.own += passed;
            }
        }
    }
}
