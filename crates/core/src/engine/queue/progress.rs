//! Whether each request is being computed or is waiting, as far as the engine lets that be seen.
//!
//! Only the first kind of time is set aside from a request's deadline. A prediction alone earns a
//! bounded share of it, and the engine's steps and counts earn the rest.

use std::time::Duration;

use super::job::{Answer, QueuedJob};
use super::{Queue, Ticket, seconds};
use crate::Time;
use crate::engine::pulse::{LONGEST_STALL, Pulse};
use crate::routing::PROMISED_WAIT;
use crate::scheduler::Priority;

/// A first token is due within the deadline, its compute included, unless the prompt has more
/// tokens to compute than this, or is predicted or seen to need more seconds.
const LARGE: (u32, f32) = (45_000, 4.0);
/// While nothing shows, a prompt's own time may be so many times the prediction.
const MOST_OVERRUN: f32 = 10.0;
/// A job that has waited this long is taken to have as long again to go. Moving it any sooner would
/// set off recomputes over every cold prompt.
const HELD_UP: Duration = Duration::from_secs(3);
/// An unstreamed answer that the engine has not counted as waiting for so long has its seat. Those
/// who wait later may be its other clients.
const SEATED: Duration = Duration::from_secs(2);
/// An unstreamed answer can begin again elsewhere, so it waits for an engine only as long as that
/// would cost, up to this.
pub const WHOLE_PATIENCE: Duration = Duration::from_secs(6);
/// Two readings of the gauges fit in this, so an engine that decodes has shown a step.
const QUIET: Duration = Duration::from_millis(900);
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

/// What a request is to do about a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// It is in the engine, and may be the cause.
    AskAnother,
    /// It has not reached the engine, and is expected to lose so much time by staying.
    Move(Duration),
}

impl QueuedJob {
    fn is_large(&self) -> bool {
        self.size.0 > LARGE.0 || self.size.1.max(self.proven.as_secs_f32()) > LARGE.1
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

    /// The silence that its own prompt explains. A small one must leave time for another engine.
    pub(super) fn patience(&self) -> Duration {
        seconds(if self.is_large() { 3.0 + 4.0 * self.size.1 } else { 1.0 + 1.5 * self.size.1 })
    }
}

impl Answer {
    fn own_time(&self, now: Time) -> Duration {
        let since = now - self.began;
        let Some(hidden) = self.hidden else { return self.own + since };
        (self.own + hidden.served).max((self.own + since).min(hidden.most_allowed))
    }
}

impl Queue {
    /// The time so far in which a request was not waiting, as [`Update::Progress`] reports it.
    ///
    /// [`Update::Progress`]: crate::wire::Update::Progress
    pub fn own_time(&mut self, now: Time, ticket: Ticket) -> Duration {
        self.accrue(now);
        let answering = self.answers.get(&ticket).map(|answer| answer.own_time(now));
        answering.or(self.jobs.get(&ticket).map(QueuedJob::allowance)).unwrap_or_default()
    }

    /// Sets the engine's signs of life against the requests that it has. Call it often.
    pub fn review(&mut self, now: Time, pulse: &Pulse) {
        self.is_stalled = pulse.stalled_for(now).is_some();
        self.is_quiet = now - pulse.stepped_at() > QUIET;
        if now - self.reviewed < REVIEW_INTERVAL {
            return;
        }
        self.accrue(now);
        let last = std::mem::replace(&mut self.reviewed, now);
        let turns = self.jobs.iter().filter_map(|(&ticket, job)| Some((job.turn?.sent, ticket)));
        let hidden = self.answers.iter().filter_map(|(&ticket, answer)| {
            answer.hidden.filter(|it| it.served < SEATED).map(|it| (it.sent, ticket))
        });
        let mut unseated = Vec::from_iter(turns.chain(hidden));
        unseated.sort_unstable();
        // Engines take requests in order, so those that they count as waiting are the latest.
        let gauges = self.seats.gauges;
        let mut count = gauges.map_or(0, |it| it.waiting);
        let is_counted = |(_, ticket): &&(Time, Ticket)| {
            let seats =
                self.jobs.get(ticket).map_or_else(|| self.answers[ticket].seats, |it| it.seats);
            count.checked_sub(seats).inspect(|&left| count = left).is_some()
        };
        let waiting = unseated.iter().rev().take_while(is_counted).count();
        let (taken, waiting) = unseated.split_at(unseated.len() - waiting);
        // Answers publish blocks too, so then the engine must count the prompts as running.
        let is_running =
            self.answers.is_empty() || gauges.is_some_and(|it| it.running > self.decoding());
        for (sent, ticket) in taken {
            if let Some(job) = self.jobs.get_mut(ticket)
                && is_running
                && pulse.published_at() > last.max(*sent)
            {
                job.proven = job.own;
            }
        }
        for (&ticket, job) in &mut self.jobs {
            if let Some(turn) = &mut job.turn {
                turn.is_taken =
                    gauges.is_some() && taken.binary_search(&(turn.sent, ticket)).is_ok();
            }
        }
        let may_decode_unseen = self.may_decode_unseen();
        for (ticket, answer) in &mut self.answers {
            let Some(hidden) = &mut answer.hidden else { continue };
            hidden.is_waiting = waiting.binary_search(&(hidden.sent, *ticket)).is_ok();
            let has_stepped = pulse.stepped_at() > hidden.sent
                || may_decode_unseen && !pulse.had_hung_by(hidden.sent);
            if hidden.served >= SEATED || has_stepped && !hidden.is_waiting {
                hidden.served += now - last.max(answer.began);
            }
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Whether the engine may be too full to take a probe, and has no counter to show its steps.
    fn may_decode_unseen(&self) -> bool {
        let answers = self.decoding();
        match self.seats.gauges {
            Some(gauges) if gauges.progress.is_some() => false,
            Some(gauges) if gauges.max_running.is_some() => gauges.max_running <= Some(answers),
            _ => answers > 1,
        }
    }

    /// What a request with no token is to do, now that the engine has been silent for so long.
    pub fn advice(&self, now: Time, ticket: Ticket, silence: Duration) -> Option<Advice> {
        if let Some(answer) = self.answers.get(&ticket) {
            let Some(hidden) = answer.hidden else { return Some(Advice::AskAnother) };
            let invested = hidden.served.saturating_sub(silence).min(WHOLE_PATIENCE);
            let is_full = self.seats.limit().is_some() && self.may_decode_unseen();
            let is_over = silence.min(now - hidden.sent) > hidden.patience.max(invested);
            return (is_over && !is_full).then_some(Advice::AskAnother);
        }
        let job = self.jobs.get(&ticket)?;
        if self.computing()(ticket, job) && silence.min(job.own) <= job.patience() {
            return None;
        }
        Some(match job.turn {
            Some(_) => Advice::AskAnother,
            None => Advice::Move(LONGEST_STALL),
        })
    }

    /// How long a job is expected to take yet, if it is waiting for a seat or behind long prompts.
    pub fn lag(&self, now: Time, ticket: Ticket) -> Option<Duration> {
        // Such moves are not counted, so a request that stalls engines would reach them all.
        if self.is_quiet && self.jobs.get(&ticket).is_none_or(|job| job.turn.is_some()) {
            return None;
        }
        let held_up = self.jobs.get(&ticket).map(|job| self.held_up(now, job));
        let hidden = self.answers.get(&ticket).and_then(|answer| answer.hidden);
        let queued = hidden.filter(|it| it.is_waiting).map(|it| now - it.sent);
        let lag = held_up.or(queued).filter(|&time| time > HELD_UP);
        self.seat_lag(now, ticket).or(self.last_chance(now, ticket)).or(lag)
    }

    /// A job that has lost half its time to others' turns, and is still losing it, is better off at
    /// any engine that could begin it, however slow that is predicted to be.
    fn last_chance(&self, now: Time, ticket: Ticket) -> Option<Duration> {
        let job = self.jobs.get(&ticket).filter(|job| job.turn.is_none())?;
        let is_patient = job.entry.terms.standing.priority == Priority::Batch;
        let waited = (now - job.arrived).saturating_sub(job.own);
        (!is_patient && waited > PROMISED_WAIT / 2).then_some(LONGEST_STALL)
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
        let is_barred = |job: &QueuedJob| job.turn.is_none() && self.is_barred(now, job);
        let job = self.jobs.get(&ticket).filter(|job| self.seats.is_full || is_barred(job))?;
        if job.turn.is_some_and(|turn| turn.is_taken) {
            return None;
        }
        let ahead = self.jobs.range(..ticket).filter(|(_, it)| it.claim() <= job.claim());
        let wait = self.seat_wait(now, ahead.count());
        Some(seconds(wait + self.speed.seconds(job.remaining())).max(now - job.arrived))
    }

    /// Tells the jobs that the engine is computing: that whose turn is the oldest, and those that
    /// wait for its blocks. An engine that lets prompts pass computes all its turns.
    fn computing(&self) -> impl Fn(Ticket, &QueuedJob) -> bool + use<> {
        let running = self.jobs.iter().filter_map(|(&ticket, job)| Some((job.turn?.sent, ticket)));
        let oldest = running.min().filter(|_| !self.seats.is_full).map(|(_, ticket)| ticket);
        let chunk_hashes = oldest.map_or(Vec::new(), |it| self.jobs[&it].entry.ahead().to_vec());
        let passes = oldest.is_some() && self.slicing.lets_hits_pass();
        move |ticket, job| {
            Some(ticket) == oldest
                || passes && job.turn.is_some()
                || job.entry.ahead().first().is_some_and(|it| chunk_hashes.contains(it))
        }
    }

    /// Counts the time since the last call as their own for the jobs that are being computed.
    pub(super) fn accrue(&mut self, now: Time) {
        let (passed, is_computing) =
            (now - std::mem::replace(&mut self.accrued, now), self.computing());
        for (&ticket, job) in &mut self.jobs {
            if is_computing(ticket, job) {
                job.own += passed;
            }
        }
    }
}
