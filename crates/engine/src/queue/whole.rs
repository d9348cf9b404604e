//! Work that shows nothing until it ends, such as an embedding or an answer that is not streamed.
//!
//! It has begun once it is sent, which it is only with a seat, and is kept while its engine shows
//! life. The prediction for its prompt only paces what is sent after it.

use std::time::Duration;

use super::job::QueuedJob;
use super::progress::BEGUN;
use super::{Queue, Ticket, seconds};
use crate::Pulse;
use crate::queue::load::MOST_GUESSED_S;
use quillpath_core::Time;

/// A step that shows so long after a request was sent is not one from before it.
const LATER_STEP: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct Whole {
    pub sent: Time,
    /// The own time that it had then, and the most that its prompt explains.
    before: Duration,
    most_allowed: Duration,
    /// The silence that its prompt explains, and what that adds to a step.
    pub patience: Duration,
    pub step: Duration,
    /// The engine has taken a step since, or may be unable to show any.
    pub is_served: bool,
}

impl Whole {
    pub fn own_time(&self, now: Time) -> Duration {
        let all = self.before + (now - self.sent);
        BEGUN + if self.is_served { all } else { all.min(self.most_allowed) }
    }
}

impl Queue {
    /// Keeps a request from counting as sent until it is [released](Self::release), since the bridge
    /// may have to check its engine once the turn has come.
    pub fn withhold(&mut self, ticket: Ticket) {
        self.jobs.entry(ticket).and_modify(|job| job.is_withheld = true);
    }

    /// A withheld job's turn is sent now. Its own time counts from then.
    pub fn send_turn(&mut self, now: Time, ticket: Ticket) {
        self.accrue(now);
        if let Some(turn) = self.jobs.get_mut(&ticket).and_then(|job| job.turn.as_mut()) {
            turn.is_unsent = false;
        }
    }

    /// The request itself is sent now.
    pub fn release(&mut self, now: Time, ticket: Ticket) {
        self.send_turn(now, ticket);
        let Some(job) = self.jobs.get_mut(&ticket) else { return };
        job.is_withheld = false;
        let is_whole = job.is_in_engine() && job.form.is_some_and(|it| !it.is_streamed);
        let Some(turn) = job.turn.filter(|_| is_whole) else { return };
        let (before, most_allowed) = (job.allowance(), job.most_allowed());
        let (patience, step) = (job.patience(), turn.step);
        job.whole =
            Some(Whole { sent: now, before, most_allowed, patience, step, is_served: false });
        if job.block_tokens.is_none() {
            // Nothing would correct the prediction, so it holds nobody up for long.
            let due = turn.due.min(now + seconds(MOST_GUESSED_S));
            job.turn.iter_mut().for_each(|turn| turn.due = due);
            if due < turn.due {
                self.trial_until = self.trial_until.max(turn.due);
            }
        }
    }

    pub(super) fn whole(&self, ticket: Ticket) -> Option<Whole> {
        let answer = || self.answers.get(&ticket)?.whole;
        self.jobs.get(&ticket).map_or_else(answer, |job| job.whole)
    }

    fn wholes(&self) -> impl Iterator<Item = Whole> {
        let answers = self.answers.values().filter_map(|it| it.whole);
        self.jobs.values().filter_map(|it| it.whole).chain(answers)
    }

    pub(super) fn end_unseen_turns(&mut self, now: Time) {
        let is_over = |job: &QueuedJob| job.unseen_turn().is_some_and(|turn| turn.due <= now);
        while let Some((&ticket, _)) = self.jobs.iter().find(|(_, job)| is_over(job)) {
            self.begin_answer(now, ticket, false);
        }
    }

    pub(super) fn note_life(&mut self, pulse: &Pulse) {
        // Without gauges, other clients may have the seat that a probe would need.
        let hides_steps = self.seats.gauges.is_none() || self.may_decode_unseen();
        let scored = self.being_scored();
        let answers = self.answers.values_mut().map(|it| &mut it.whole);
        for whole in self.jobs.values_mut().map(|it| &mut it.whole).chain(answers).flatten() {
            whole.is_served |= pulse.stepped_at() > whole.sent + LATER_STEP
                && scored.is_none_or(|it| it == whole.sent)
                || hides_steps && !pulse.had_hung_by(whole.sent);
        }
    }

    /// Whether the engine may be too full to take a probe, and has no counter to show its steps.
    pub fn may_decode_unseen(&self) -> bool {
        let taken = self.decoding() + self.beginning(|job| job.whole.is_some());
        // A stream would show its steps.
        let is_silent = self.answers.values().all(|it| it.whole.is_some());
        self.seats.gauges.is_none_or(|it| it.progress.is_none())
            && self.seats.known().map_or(taken > 0 && is_silent, |seats| seats <= taken)
    }

    /// When the request was sent that others wait behind, in an engine that only embeds or ranks.
    /// That has no seats, and works through one after another.
    fn being_scored(&self) -> Option<Time> {
        self.seats.gauges.filter(|it| it.only_scores && it.waiting > 0)?;
        self.wholes().map(|it| it.sent).min()
    }

    pub fn awaits_scoring(&self, ticket: Ticket) -> bool {
        self.being_scored().zip(self.whole(ticket)).is_some_and(|(scored, it)| scored < it.sent)
    }
}
