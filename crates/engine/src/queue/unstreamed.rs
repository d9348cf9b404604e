//! The first token of an unstreamed request, which shows nothing until it ends.
//!
//! Its turn lasts until the engine's counts or events show that it is over, or else for as long as
//! is predicted once the prompts before it have been computed. A step must follow. All that has to
//! happen by its deadline, like a stream's first token, or the request goes back to its router.
//! But a prediction fails no request. One that has a seat, and whose prompt's end nothing would show, is
//! presumed to have begun.

use std::time::Duration;

use super::job::{QueuedJob, Running};
use super::progress::BEGUN;
use super::{Queue, Ticket, after, seconds};
use crate::Pulse;
use quillpath_core::{PROMISED_WAIT, Time};

/// A step may show so long after the deadline. That is under half of the slack in it.
const SHOWING: Duration = Duration::from_millis(300);
/// So long before the deadline, the bridge begins to watch closely for one.
const LAST_MOMENTS: Duration = Duration::from_millis(700);
/// A request that is presumed to have begun is kept so far from its deadline, for its next step to show.
const HEADROOM: Duration = Duration::from_millis(2500);

impl Queue {
    /// Keeps a request from counting as sent until it is [released](Self::release), since the bridge
    /// may have to check its engine once the turn has come.
    pub fn withhold(&mut self, ticket: Ticket) {
        self.jobs.entry(ticket).and_modify(|job| job.is_withheld = true);
    }

    /// The request is sent now. Whatever the engine has shown since its turn came was others' work.
    pub fn release(&mut self, now: Time, ticket: Ticket) {
        self.accrue(now);
        let Some(job) = self.jobs.get_mut(&ticket) else { return };
        job.is_withheld = false;
        let Some(turn) = job.hidden_turn() else { return };
        self.last_sent = after(self.last_sent, now);
        let ended = (self.computed - turn.ended_before) as u32;
        job.turn = Some(Running {
            sent: self.last_sent,
            due: turn.due + (now - turn.sent),
            ended_before: self.computed,
            done_before: turn.done_before.saturating_sub(ended),
            is_aside: false,
            runs: false,
            ran: false,
            is_under_way: false,
            ..turn
        });
        self.replan(now, None);
    }

    /// When an unstreamed request is to be handed back, unless it is seen to begin by then.
    pub fn given_up_at(&self, ticket: Ticket) -> Option<Time> {
        match self.jobs.get(&ticket) {
            Some(job) => job.form.is_some_and(|it| !it.is_streamed).then(|| job.deadline()),
            None => {
                let step = self.answers.get(&ticket)?.hidden?.owed_step?;
                (!step.has_shown).then_some(step.by + SHOWING)
            }
        }
    }

    /// Whether that time is near.
    pub fn is_pressed(&self, now: Time, ticket: Ticket) -> bool {
        self.given_up_at(ticket).is_some_and(|at| at - now < LAST_MOMENTS)
    }

    /// Whether a request in the engine cannot wait for the next regular look at it.
    pub fn needs_sign(&self, now: Time) -> bool {
        let sent = self.jobs.iter().filter(|(_, job)| job.is_in_engine()).map(|(it, _)| it);
        sent.chain(self.answers.keys()).any(|&it| self.is_pressed(now, it))
    }

    /// Puts off the deadlines that only a prediction says will be missed. The turns go on, so that the
    /// engine is sent no more than before.
    pub(super) fn presume_begun(&mut self, now: Time, pulse: &Pulse) {
        let hides_steps = self.hides_steps_with(self.decoding() + self.beginning(|_| true));
        for job in self.jobs.values_mut().filter(|job| job.block_tokens.is_none()) {
            let Some(turn) = job.hidden_turn() else { continue };
            let has_seat = self.seats.gauges.map_or(!self.seats.is_full(), |_| turn.is_under_way);
            let shows_life =
                pulse.stepped_at() > turn.sent || hides_steps && !pulse.had_hung_by(turn.sent);
            if has_seat && shows_life && turn.due > job.deadline() || !job.presumed.is_zero() {
                job.presumed += (now + HEADROOM - job.deadline()).max(BEGUN);
            }
        }
    }

    /// Whether a request that has waited long would now wait behind a long prompt. If that overran,
    /// its steps could pass for the request's own, so the request waits here until the prompt has ended.
    pub(super) fn would_hide_late(&self, now: Time, job: &QueuedJob) -> bool {
        // Behind a prompt whose end would not show, a wrong prediction would fail it.
        let shows_end = |it: &&QueuedJob| it.hidden_turn().is_none() || it.block_tokens.is_some();
        let mut shown = self.jobs.values().filter(shows_end);
        job.deadline() - now < PROMISED_WAIT / 2
            && job.form.is_some_and(|form| !form.is_streamed)
            && self.keeps_order(job)
            && shown.any(|it| it.turn.is_some_and(|turn| turn.is_long && !turn.is_aside))
    }

    /// Whether that is predicted to be too late, so that others need not wait behind it.
    pub(super) fn is_hopeless(&self, now: Time, job: &QueuedJob) -> bool {
        self.free_at() + SHOWING > job.deadline() && self.would_hide_late(now, job)
    }

    /// Whether a turn is known to wait for the prompts that were sent before it.
    fn keeps_order(&self, job: &QueuedJob) -> bool {
        let has_signs = self.seats.gauges.is_some() || job.block_tokens.is_some();
        has_signs && !self.slicing.lets_hits_pass()
    }

    pub(super) fn end_hidden_turns(&mut self, now: Time) {
        while let Some((&ticket, _)) = self.jobs.iter().find(|(_, job)| self.is_over(now, job)) {
            self.begin_answer(now, ticket, false);
        }
    }

    fn is_over(&self, now: Time, job: &QueuedJob) -> bool {
        let Some(turn) = job.hidden_turn() else { return false };
        if !self.keeps_order(job) {
            return turn.due <= now;
        }
        let is_passed = turn.sent < self.latest_computed
            || self.turns().any(|it| it.sent > turn.sent && it.is_under_way);
        let is_behind = || self.turns().any(|it| it.sent < turn.sent && it.runs);
        is_passed && turn.first_seen.is_none()
            || turn.due <= now && (turn.is_under_way || !is_behind())
    }

    /// Brings the ends of hidden turns forward if less is now before them, and puts them off if a
    /// prompt that was sent at `overrun` has only just ended.
    pub(super) fn replan(&mut self, now: Time, overrun: Option<Time>) {
        let plan = |(&ticket, job): (&Ticket, &QueuedJob)| {
            let (turn, keeps_order) = (job.hidden_turn()?, self.keeps_order(job));
            let waits = keeps_order && !turn.is_under_way;
            let share = |it: Running| if waits { it.tokens } else { it.tokens.min(turn.tokens) };
            let tokens = self.turns().filter(|it| it.sent <= turn.sent).map(share).sum();
            let read = if job.to_read() > 0 { self.read_until } else { now };
            let end = (now + self.time_for(tokens)).max(read) + seconds(self.speed.latency());
            let is_put_off = waits && overrun.is_some_and(|sent| sent < turn.sent);
            Some((ticket, if is_put_off { end } else { turn.due.min(end.max(turn.ends)) }))
        };
        for (ticket, due) in Vec::from_iter(self.jobs.iter().filter_map(plan)) {
            let turn = self.jobs.get_mut(&ticket).and_then(|job| job.turn.as_mut());
            turn.into_iter().for_each(|turn| turn.due = due);
        }
    }

    /// Whether the engine may have run dry with nothing to show that. A rate that is too low would
    /// then starve it, and no first token would correct the rate.
    pub(super) fn may_be_dry(&self) -> bool {
        let is_unseen = |it: Running| it.is_under_way && it.first_seen.is_none();
        let mut sent = self.jobs.values().filter(|job| job.turn.is_some());
        self.seats.gauges.is_some_and(|it| it.waiting == 0)
            && sent.all(|job| job.hidden_turn().is_some_and(is_unseen))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{at, entry};
    use super::*;
    use crate::Gauges;

    const PACE: u32 = 15_000;

    /// An engine with events, which keeps order, gets a prompt at `sent`, over which it takes so
    /// long, and then an unstreamed request that came at 0. Returns when that is handed back, and
    /// whether its router was ever told that it had begun.
    fn behind(is_streamed: bool, sent: u64, takes: u64, tokens: u32) -> (Option<u64>, bool) {
        let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
        queue.timed(at(0), PACE, Duration::from_secs(1));
        queue.observe(at(0), Some(Gauges::default()));
        let late = queue.admit(at(0), entry("acme", tokens)).unwrap();
        let first = queue.admit(at(sent), entry("other", 2 * PACE)).unwrap();
        queue.ready(first, false, is_streamed);
        queue.next_turn(at(sent), |_| false).unwrap();
        queue.set_block_tokens(late, Some(16));
        queue.ready(late, false, false);
        let mut was_told = false;
        let handed_back = (sent..15_000).step_by(100).find(|&millis| {
            let (now, has_ended) = (at(millis), millis >= sent + takes);
            if is_streamed && millis == sent + takes {
                queue.began(now, first);
            }
            queue.next_turn(now, |_| false);
            let all = queue.decoding() + queue.beginning(|_| true);
            let running = if has_ended { all } else { 1 };
            queue.observe(
                now,
                Some(Gauges { running, waiting: all - running, ..Gauges::default() }),
            );
            pulse.stepped(now);
            queue.review(now, &pulse);
            was_told |= !queue.own_time(now, late).is_zero();
            queue.given_up_at(late).is_some_and(|it| it <= now)
        });
        (handed_back, was_told)
    }

    #[test]
    fn a_request_has_not_begun_while_it_waits_in_the_engine_for_a_long_prompt() {
        for is_streamed in [true, false] {
            assert_eq!(behind(is_streamed, 8600, 2000, 500), (Some(9300), false));
            assert_eq!(behind(is_streamed, 7000, 2000, 500), (None, true));
        }
    }

    /// When a request that never leaves an idle engine's queue is handed back, if the readings at
    /// these times count a probe in its place.
    fn handed_back_beside_probes(blurred: &[u64]) -> Option<u64> {
        let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
        let ticket = queue.admit(at(0), entry("acme", 300)).unwrap();
        queue.ready(ticket, false, false);
        (0..15_000).step_by(100).find(|millis| {
            let (now, running) = (at(*millis), u32::from(blurred.contains(millis)));
            let (waiting, progress) = (1 - running, Some(*millis));
            queue.next_turn(now, |_| false);
            queue.observe(now, Some(Gauges { running, waiting, progress, ..Gauges::default() }));
            pulse.stepped(now);
            queue.review(now, &pulse);
            queue.given_up_at(ticket).is_some_and(|it| it <= now)
        })
    }

    #[test]
    fn a_probes_step_is_not_that_of_a_request_which_goes_on_waiting() {
        for blurred in [&[9200][..], &[9600], &[9000, 9100, 9200]] {
            assert_eq!(handed_back_beside_probes(blurred), Some(9600), "{blurred:?}");
        }
    }

    /// When a request is found to have hung an engine that steps for a stream until 2 s, and then
    /// stalls. The engine counts so many as `running`, if it has gauges.
    fn found_hung(running: Option<u32>, publishes: bool, lacks_prompt: bool) -> Option<u64> {
        let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
        let [stream, whole] = [true, false].map(|is_streamed| {
            let ticket = queue.admit(at(0), entry("acme", 300)).unwrap();
            queue.set_block_tokens(ticket, Some(16));
            queue.ready(ticket, false, is_streamed);
            queue.next_turn(at(0), |_| false).unwrap().0
        });
        queue.began(at(0), stream);
        (100..15_000).step_by(100).find(|&millis| {
            let now = at(millis);
            queue.next_turn(now, |_| false);
            queue.observe(now, running.map(|running| Gauges { running, ..Gauges::default() }));
            match millis <= 2000 {
                true if publishes => pulse.published(now, now),
                true => pulse.stepped(now),
                false => {}
            }
            pulse.begin_replay();
            pulse.replayed();
            queue.review(now, &pulse);
            queue.has_hung_unbegun(now, whole, &pulse, lacks_prompt)
        })
    }

    #[test]
    fn a_request_has_hung_only_if_neither_counts_nor_events_have_shown_it() {
        assert_eq!(found_hung(Some(1), false, false), Some(9300));
        assert_eq!(found_hung(Some(1), true, true), Some(9300));
        assert_eq!(found_hung(None, false, false), Some(9300));
        assert_eq!(found_hung(Some(2), false, true), None);
        assert_eq!(found_hung(Some(1), true, false), None);
        assert_eq!(found_hung(None, true, true), None);
    }

    /// A long prompt that is predicted to end after the deadline of an unstreamed request.
    fn late_behind(is_streamed: bool) -> (Queue, Ticket, Ticket) {
        let mut queue = Queue::default();
        queue.timed(at(0), PACE, Duration::from_secs(1));
        queue.observe(at(0), Some(Gauges::default()));
        let late = queue.admit(at(0), entry("acme", 300)).unwrap();
        let first = queue.admit(at(7800), entry("other", 2 * PACE)).unwrap();
        queue.ready(first, false, is_streamed);
        queue.next_turn(at(7800), |_| false).unwrap();
        queue.ready(late, false, false);
        (queue, first, late)
    }

    #[test]
    fn no_request_is_held_behind_a_prompt_whose_end_would_not_show() {
        let (mut queue, _, late) = late_behind(false);
        assert_eq!(queue.next_turn(at(7900), |_| false).map(|it| it.0), Some(late));
    }

    #[test]
    fn a_request_that_would_be_late_behind_a_long_prompt_is_sent_once_that_has_ended() {
        let (mut queue, first, late) = late_behind(true);
        assert!(queue.next_turn(at(7900), |_| false).is_none());
        queue.began(at(8500), first);
        assert_eq!(queue.next_turn(at(8500), |_| false).map(|it| it.0), Some(late));
    }

    /// The engine publishes the long prompt's blocks, while its counts are from before that began.
    #[test]
    fn a_late_request_does_not_pass_for_begun_behind_a_prompt_that_overruns() {
        for running in 0..3 {
            let (mut queue, mut pulse) = (Queue::default(), Pulse::new(at(0), true));
            queue.timed(at(0), PACE, Duration::from_secs(1));
            let late = queue.admit(at(0), entry("acme", 500)).unwrap();
            let first = queue.admit(at(6500), entry("other", 2 * PACE)).unwrap();
            queue.ready(first, false, true);
            queue.next_turn(at(6500), |_| false).unwrap();
            queue.set_block_tokens(late, Some(16));
            queue.ready(late, false, false);
            for now in (6500..=9700).step_by(100).map(at) {
                queue.observe(now, Some(Gauges { running, ..Gauges::default() }));
                queue.next_turn(now, |_| false);
                pulse.published(now, now);
                queue.review(now, &pulse);
            }
            assert!(queue.given_up_at(late).is_some_and(|it| it <= at(9700)), "{running} run");
        }
    }

    #[test]
    fn a_late_request_keeps_its_place_while_a_long_prompt_ends() {
        let mut queue = Queue::default();
        queue.timed(at(0), PACE, Duration::from_secs(1));
        queue.observe(at(0), Some(Gauges::default()));
        let late = queue.admit(at(0), entry("acme", 300)).unwrap();
        let [first, _] = [(); 2].map(|()| {
            let ticket = queue.admit(at(5000), entry("other", 2 * PACE)).unwrap();
            queue.ready(ticket, false, true);
            ticket
        });
        queue.next_turn(at(5000), |_| false).unwrap();
        queue.ready(late, false, false);
        assert!(queue.next_turn(at(7100), |_| false).is_none());
        queue.began(at(7200), first);
        assert_eq!(queue.next_turn(at(7200), |_| false).map(|it| it.0), Some(late));
    }

    #[test]
    fn that_prompts_end_counts_and_not_its_prediction() {
        assert_eq!(behind(true, 7000, 4000, 500).0, Some(9300));
        for is_streamed in [true, false] {
            assert_eq!(behind(is_streamed, 8000, 500, 500), (None, true));
        }
    }

    #[test]
    fn a_small_prompts_own_compute_must_fit_in_its_deadline() {
        assert_eq!(behind(true, 6000, 2000, 36_000), (Some(9300), false));
        assert_eq!(behind(true, 4500, 2000, 36_000), (None, true));
        assert_eq!(behind(true, 6000, 2000, 60_000), (None, true));
    }
}
