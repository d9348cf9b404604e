//! A job whose stand-in is short of CPU.

use std::ops::Range;

use quillpath_core::model::Seed;
use quillpath_core::wire::Update;

use super::request::{Rig, SECOND, at_pace, began, request};
use super::waits::streaming_among;
use super::*;

impl Rig {
    /// The lead's worker, in `slot`, lags at half of its pace.
    fn lag(&mut self, slot: Slot) -> Option<Slot> {
        self.router.pool.report(self.router.now, slot, at_pace(0.5));
        let Action::Start(route) = self.step(Cue::Update(Update::Lagging(40 * SECOND))) else {
            return None;
        };
        Some(route.slot)
    }

    /// Returns how many tokens the client has had, once an attempt has sent these.
    fn give(&mut self, id: AttemptId, tokens: Range<u32>) -> u32 {
        self.hear_from(id, Update::Tokens(tokens.map(|it| Seed([0; 32]).token(it)).collect()));
        self.request.output().start
    }
}

fn racing_prompt() -> (Rig, [AttemptId; 2]) {
    let mut rig = Rig::new(2).with_prompt(240_000);
    let slow = rig.start(Cue::Timer).slot;
    rig.lag(slow);
    let attempts = rig.request.open[..].try_into().unwrap();
    (rig, attempts)
}

/// The slow attempt has given five tokens, and the other has begun with the second.
fn racing_stream() -> (Rig, [AttemptId; 2]) {
    racing_stream_among(2)
}

fn racing_stream_among(workers: u32) -> (Rig, [AttemptId; 2]) {
    let mut rig = streaming_among(workers);
    let slot = rig.begin_answer(true);
    rig.lag(slot);
    let [slow, fast] = rig.request.open[..] else { panic!("there is no race") };
    assert_eq!(rig.give(slow, 1..5), 5);
    assert!(matches!(rig.hear_from(fast, began(Duration::ZERO)), Action::Wait));
    (rig, [slow, fast])
}

#[test]
fn a_slow_prompt_tries_each_faster_worker_once_and_gives_none_up() {
    for (workers, tries) in [(3, 3), (7, 4)] {
        let mut rig = Rig::new(workers).with_prompt(240_000);
        let first = rig.start(Cue::Timer).slot;
        let tried =
            foldhash::HashSet::from_iter(std::iter::successors(Some(first), |&it| rig.lag(it)));
        assert_eq!((tried.len(), rig.request.open.len()), (tries, tries));
    }
}

#[test]
fn either_try_may_give_the_first_token_but_only_the_faster_ends_the_race() {
    for (winner, open) in [(0, 2), (1, 1)] {
        let (mut rig, attempts) = racing_prompt();
        assert!(matches!(rig.hear_from(attempts[winner], began(Duration::ZERO)), Action::Tokens));
        assert_eq!(
            (&rig.request.chosen[..], rig.request.open.len()),
            (&[attempts[winner]][..], open)
        );
    }
}

#[test]
fn tries_that_compute_side_by_side_put_the_deadline_off_once() {
    let (mut rig, [slow, fast]) = racing_prompt();
    rig.router.now += 5 * SECOND;
    for seconds in 1..=4 {
        rig.router.now += SECOND;
        rig.hear_from(slow, Update::Progress(seconds * SECOND / 2));
        rig.hear_from(fast, Update::Progress(seconds * SECOND));
    }
    assert_eq!(rig.request.deadline(), Time::ZERO + 4 * SECOND + DEADLINE);
}

#[test]
fn the_slow_try_goes_on_alone_if_the_other_fails() {
    for cue in [Cue::LinkLost, Cue::Update(Update::Refused(Box::default()))] {
        let (mut rig, [slow, _]) = racing_stream();
        assert!(matches!(rig.step(cue), Action::Wait));
        assert_eq!((rig.give(slow, 5..6), &rig.request.open[..]), (6, &[slow][..]));
    }
}

#[test]
fn a_streams_second_try_takes_over_at_the_first_token_that_the_client_lacks() {
    let (mut rig, [slow, fast]) = racing_stream();
    assert_eq!([rig.give(fast, 2..4), rig.give(slow, 5..6)], [5, 6]);
    let tokens = |numbers: Range<u32>| Vec::from_iter(numbers.map(|it| Seed([0; 32]).token(it)));
    let input = Input::Update(fast, Update::Tokens(tokens(4..8)));
    let output = Request::step(&mut rig.request, input, &mut rig.router);
    assert!(matches!(output, Some(Output::Tokens(it)) if it == tokens(6..8)));
    rig.request.obey();
    assert_eq!(rig.request.open, [fast]);
}

#[test]
fn a_second_try_that_does_not_catch_up_is_cancelled() {
    let (mut rig, [slow, fast]) = racing_stream();
    assert_eq!([rig.give(slow, 5..20), rig.give(fast, 2..17)], [20, 20]);
    // It began four behind the fifth token, and has five times that gap and 16 more to catch up.
    assert_eq!((rig.give(slow, 20..41), rig.request.open.len()), (41, 2));
    assert_eq!((rig.give(slow, 41..42), &rig.request.open[..]), (42, &[slow][..]));
}

#[test]
fn a_stream_goes_on_at_a_worker_that_was_silent_if_the_next_lags_before_its_first_token() {
    let mut rig = streaming_among(2);
    let first = rig.begin_answer(true);
    let silent = rig.request.open[0];
    rig.router.now += 2 * SECOND;
    assert_ne!(rig.start(Cue::Timer).slot, first);
    rig.step(Cue::Update(Update::Lagging(20 * SECOND)));
    assert_eq!([rig.give(silent, 1..2), rig.give(silent, 2..1000)], [2, 1000]);
}

#[test]
fn a_racer_that_falls_silent_while_it_is_behind_never_replaces_the_try_that_is_ahead() {
    let (mut rig, [slow, fast]) = racing_stream_among(3);
    rig.router.now += 2 * SECOND;
    assert_eq!(rig.give(slow, 5..10), 10);
    rig.step(Cue::Timer);
    if rig.request.open.contains(&fast) {
        rig.give(fast, 2..4);
    }
    assert_eq!(rig.give(slow, 10..11), 11);
}

#[test]
fn a_silent_try_that_a_rival_has_passed_never_replaces_it() {
    let (mut rig, [slow, fast]) = racing_stream_among(3);
    assert_eq!(rig.give(fast, 2..5), 5);
    rig.router.now += 2 * SECOND;
    rig.start(Cue::Timer);
    assert_eq!(rig.give(slow, 5..10), 10);
    if rig.request.open.contains(&fast) {
        rig.give(fast, 5..7);
    }
    assert_eq!(rig.give(slow, 10..11), 11);
}

#[test]
fn a_fleet_that_is_slow_all_over_spends_a_twentieth_of_its_time_on_second_tries() {
    let (mut rig, mut hedges) = (Rig::new(4).with_prompt(150_000), 0);
    for _ in 0..200 {
        rig.router.now += 5 * SECOND;
        (0..4).for_each(|slot| rig.router.pool.pong(rig.router.now, Slot(slot), rig.router.now));
        rig.report_now(&at_pace(1.0));
        rig.request = request(rig.router.now, Duration::ZERO);
        let slot = rig.start(Cue::Timer).slot;
        hedges += usize::from(rig.lag(slot).is_some());
    }
    // Each takes 10 s, and the first minute's worth is free.
    assert_eq!(hedges, 6 + 20);
}

#[test]
fn a_job_that_is_running_out_of_time_gets_another_try_after_others_have_spent_the_budget() {
    let mut rig = Rig::new(2).with_prompt(150_000);
    let stuck = (0..10).find_map(|_| {
        (0..2).for_each(|slot| rig.router.pool.pong(rig.router.now, Slot(slot), rig.router.now));
        rig.report_now(&at_pace(0.75));
        rig.request = request(rig.router.now, Duration::ZERO);
        let slot = rig.start(Cue::Timer).slot;
        rig.lag(slot).is_none().then_some(slot)
    });
    rig.router.now += 5 * SECOND;
    rig.report_now(&at_pace(1.0));
    assert!(rig.lag(stuck.unwrap()).is_some());
}
