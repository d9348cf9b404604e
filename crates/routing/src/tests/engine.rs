//! One request against engines that stall, turn it down or fail.

use bytes::Bytes;

use super::request::{Rig, SECOND, at_pace, full, request};
use super::*;
use quillpath_core::wire::{EngineResponse, InFlightPrefix, TokenSources, Update};

fn error(status: u16) -> EngineResponse {
    EngineResponse { status, content_type: String::new(), body: Bytes::from_static(b"why") }
}

fn stalled() -> Cue {
    Cue::Update(Update::Stalled { may_be_cause: true })
}

#[test]
fn a_request_whose_engine_stalls_asks_one_other_and_takes_the_first_answer() {
    let mut rig = Rig::new(4);
    let first = rig.start(Cue::Timer).slot;
    assert_ne!(rig.start(stalled()).slot, first);
    assert!(matches!(rig.step(stalled()), Action::Wait) && rig.spares() == 1);
    let sources = TokenSources::default();
    let head = Update::RelayHead { status: 200, content_type: String::new(), sources };
    let [spare, lead] = rig.request.open[..] else { unreachable!() };
    rig.hear_from(spare, head);
    assert!(matches!(rig.step(Cue::Update(Update::RelayEnd(Bytes::new()))), Action::Relayed(_)));
    assert_eq!((rig.request.chosen, rig.request.cancelled), (vec![spare], vec![lead]));
}

#[test]
fn only_a_request_that_may_have_caused_a_stall_leaves_the_last_engine_to_others_for_a_while() {
    for (may_be_cause, expected) in [(true, 6..7), (false, 3..4)] {
        let mut rig = Rig::new(2);
        rig.start(Cue::Timer);
        rig.router.now += 3 * SECOND;
        while rig.spares() == 0 {
            rig.router.now += SECOND / 10;
            rig.step(Cue::Update(Update::Stalled { may_be_cause }));
        }
        let asked = rig.router.now - Time::ZERO;
        assert!(expected.contains(&asked.as_secs()), "{may_be_cause}: {asked:?}");
    }
}

#[test]
fn such_a_request_asks_the_last_engine_before_that_fills() {
    for (seats, spares) in [(0.4, 0), (0.5, 1)] {
        let mut rig = Rig::new(2);
        rig.start(Cue::Timer);
        rig.report_all(&Load { engine_use: Some([0.1, seats]), ..at_pace(1.0) });
        rig.step(stalled());
        assert_eq!(rig.spares(), spares);
    }
}

#[test]
fn a_request_goes_back_from_a_stalled_engine_to_one_that_has_recovered() {
    let engine = |stalled| Load { offer: Some(Arc::default()), stalled, ..at_pace(1.0) };
    let queued = || Cue::Update(Update::Lagging(90 * SECOND));
    let blameless = || Cue::Update(Update::Stalled { may_be_cause: false });
    for news in [queued, blameless] {
        let mut rig = Rig::new(2);
        rig.report_all(&engine(false));
        let first = rig.start(Cue::Timer).slot;
        rig.router.pool.report(Time::ZERO, first, engine(true));
        rig.start(queued());
        rig.report_all(&engine(true));
        assert!(matches!(rig.step(news()), Action::Wait));
        rig.router.pool.report(Time::ZERO, first, engine(false));
        assert_eq!(rig.start(news()).slot, first);
    }
}

#[test]
fn a_request_does_not_go_back_to_an_engine_that_it_left_for_want_of_a_seat() {
    let mut rig = Rig::new(2);
    rig.report_all(&Load { offer: Some(Arc::default()), ..at_pace(1.0) });
    rig.start(Cue::Timer);
    rig.start(Cue::Update(Update::Lagging(4 * SECOND)));
    assert!(matches!(rig.step(Cue::Update(Update::Lagging(4 * SECOND))), Action::Wait));
}

#[test]
fn a_stall_that_a_request_cannot_have_caused_does_not_use_up_its_engines() {
    let mut rig = Rig::new(4);
    rig.start(Cue::Timer);
    rig.start(Cue::Update(Update::Stalled { may_be_cause: false }));
    rig.start(stalled());
    assert!(matches!(rig.step(stalled()), Action::Wait) && rig.spares() == 2);
}

#[test]
fn a_request_takes_to_another_cell_only_the_stalls_that_it_may_have_caused() {
    let mut rig = Rig::new(4);
    rig.router.has_reached_engine = true;
    for (cue, if_blameless, if_blamed) in [(Cue::Timer, 0, Some(1)), (stalled(), 1, None)] {
        rig.start(cue);
        let lead = *rig.request.open.last().unwrap();
        let faults = |it| rig.request.faults_on_leaving(&Input::Update(lead, it), &rig.router);
        assert_eq!(faults(Update::Stalled { may_be_cause: false }), Some(if_blameless));
        assert_eq!(faults(Update::Lagging(SECOND)), Some(if_blameless));
        assert_eq!(faults(Update::Stalled { may_be_cause: true }), if_blamed);
    }
}

#[test]
fn every_stalled_attempt_stays_open_up_to_a_bound_and_any_may_answer() {
    let mut rig = Rig::new(8);
    let blameless = || Cue::Update(Update::Stalled { may_be_cause: false });
    rig.start(Cue::Timer);
    (0..3).for_each(|_| _ = rig.start(blameless()));
    assert!(matches!(rig.step(blameless()), Action::Wait) && rig.spares() == 3);
    let open = rig.request.open.clone();
    rig.request.take(Input::LinkLost(open[0]), &mut rig.router);
    assert_eq!(rig.request.open, open[1..]);
    let sources = TokenSources::default();
    let head = Update::RelayHead { status: 200, content_type: String::new(), sources };
    rig.hear_from(open[2], head);
    assert_eq!(rig.request.open, [open[2]]);
}

#[test]
fn the_time_of_an_unstreamed_request_that_is_handed_back_counts_as_waiting() {
    let mut rig = Rig::new(1);
    rig.report_all(&Load { offer: Some(Arc::default()), ..at_pace(1.0) });
    rig.start(Cue::Timer);
    rig.router.now += SECOND;
    rig.step(Cue::Update(Update::Progress(SECOND)));
    assert_eq!(rig.request.deadline(), Time::ZERO + SECOND + DEADLINE);
    rig.step(Cue::Update(Update::Refused(Box::default())));
    assert_eq!(rig.request.deadline(), Time::ZERO + DEADLINE);
}

#[test]
fn an_unstreamed_answer_that_began_just_in_time_has_the_usual_silence_while_it_runs() {
    let mut rig = Rig::new(1);
    rig.report_all(&Load { offer: Some(Arc::default()), ..at_pace(1.0) });
    rig.start(Cue::Timer);
    rig.router.now += 9 * SECOND;
    let mut time_left = |halves: u32| {
        rig.router.now += SECOND / 2;
        rig.step(Cue::Update(Update::Progress(halves * SECOND / 2)));
        (rig.request.deadline() - rig.router.now).as_millis()
    };
    // It begins, runs, and then earns no more.
    assert_eq!([1, 2, 3, 3, 3, 3, 3].map(&mut time_left), [2000, 2000, 2000, 1500, 1000, 500, 0]);
}

#[test]
fn after_its_routers_pause_such_an_answer_has_the_usual_silence_too() {
    let mut rig = Rig::new(1);
    rig.report_all(&Load { offer: Some(Arc::default()), ..at_pace(1.0) });
    rig.start(Cue::Timer);
    rig.router.now += 8 * SECOND;
    for halves in 1..=4 {
        rig.router.now += SECOND / 2;
        rig.step(Cue::Update(Update::Progress(halves * SECOND / 2)));
    }
    rig.router.stall = rig.router.now..rig.router.now + 3 * SECOND;
    rig.router.now = rig.router.stall.end;
    assert!(!matches!(rig.step(Cue::Timer), Action::Refuse(_)));
    assert_eq!(rig.request.deadline() - rig.router.now, 2 * SECOND);
    // Another thread notices the same pause a moment later.
    rig.router.now += SECOND / 1000;
    rig.router.stall.end = rig.router.now;
    rig.step(Cue::Timer);
    assert_eq!(rig.request.deadline() - rig.router.now, 2 * SECOND);
}

#[test]
fn after_its_routers_pause_an_answer_that_runs_as_a_spare_has_the_usual_silence() {
    let mut rig = Rig::new(3);
    rig.report_all(&Load { offer: Some(Arc::default()), ..at_pace(1.0) });
    rig.start(Cue::Timer);
    rig.start(stalled());
    rig.router.now += 8 * SECOND;
    for halves in 1..=4 {
        rig.router.now += SECOND / 2;
        rig.step(Cue::Update(Update::Progress(Duration::ZERO)));
        rig.hear_from(rig.request.open[0], Update::Progress(halves * SECOND / 2));
    }
    rig.router.stall = rig.router.now..rig.router.now + 3 * SECOND;
    rig.router.now = rig.router.stall.end;
    assert!(!matches!(rig.step(Cue::Timer), Action::Refuse(_)));
    assert_eq!(rig.request.deadline() - rig.router.now, 2 * SECOND);
}

#[test]
fn an_overload_sheds_an_unstreamed_request_that_waits_for_a_seat_and_none_that_may_run() {
    for (own, expected) in [(Duration::ZERO, true), (SECOND, false)] {
        let (mut rig, mut held) = (Rig::new(2), Vec::new());
        rig.report_all(&Load { offer: Some(Arc::default()), ..at_pace(1.0) });
        rig.start(Cue::Timer);
        rig.report_all(&Load { offer: Some(Arc::default()), ..full() });
        let is_shed = |action: Action| matches!(action, Action::Refuse(Refusal::Shed(_)));
        while !held.iter_mut().any(|it: &mut Driver| is_shed(it.step(Cue::Timer, &mut rig.router)))
        {
            held.push(request(rig.router.now, Duration::ZERO));
            rig.pass_in_silence(SECOND / 20);
            assert!(rig.router.now < Time::ZERO + 3 * SECOND, "nothing was shed");
        }
        assert_eq!(is_shed(rig.step(Cue::Update(Update::Progress(own)))), expected);
    }
}

#[test]
fn a_request_goes_back_to_its_stalled_engine_if_the_other_fails() {
    let mut rig = Rig::new(4);
    rig.start(Cue::Timer);
    rig.start(stalled());
    let first = rig.request.open[0];
    assert!(matches!(rig.step(Cue::Update(Update::Failed)), Action::Wait));
    assert_eq!(rig.request.open, [first]);
    assert!(matches!(rig.step(stalled()), Action::Wait) && rig.spares() == 0);
}

#[test]
fn a_stalled_engine_is_the_last_resort() {
    let mut rig = Rig::new(2);
    rig.report_all(&Load { stalled: true, ..at_pace(1.0) });
    rig.start(Cue::Timer);
    assert!(matches!(rig.step(stalled()), Action::Wait));
    rig.router.pool.report(Time::ZERO, Slot(1), at_pace(0.01));
    rig.request = Rig::new(0).request;
    assert_eq!(rig.start(Cue::Timer).slot, Slot(1));
}

#[test]
fn a_request_that_every_engine_turns_down_gets_the_reason_after_it_has_paused_and_asked_again() {
    for (workers, expected) in [(1, 4), (2, 4), (3, 6), (6, 9)] {
        let (mut rig, mut tries) = (Rig::new(workers), 0);
        let mut action = rig.step(Cue::Timer);
        while let Action::Start(_) = action {
            tries += 1;
            action = match rig.step(Cue::Update(Update::Declined(error(503)))) {
                Action::Wait => rig.wake(),
                action => action,
            };
        }
        assert!(matches!(action, Action::Relayed(body) if body == "why"));
        assert_eq!(tries, expected);
        assert!(rig.router.now >= Time::ZERO + 2 * SECOND);
    }
}

#[test]
fn after_an_error_another_engine_is_asked_and_not_another_rank() {
    let mut rig = Rig::new(8);
    let pool = &rig.router.pool;
    pool.join(Slot(7), Member { address: "elsewhere".into(), ..member(Slot(7)) });
    pool.report(Time::ZERO, Slot(7), Load { crowding: 1.0, ..at_pace(1.0) });
    assert_ne!(rig.start(Cue::Timer).slot, Slot(7));
    assert_eq!(rig.start(Cue::Update(Update::EngineError(error(500)))).slot, Slot(7));
}

#[test]
fn an_unstreamed_answer_that_has_begun_waits_for_the_only_bridge() {
    let mut rig = Rig::new(1);
    rig.report_all(&Load { offer: Some(Arc::default()), ..at_pace(1.0) });
    rig.start(Cue::Timer);
    rig.router.now += SECOND;
    rig.step(Cue::Update(Update::Progress(SECOND)));
    rig.router.workers = 0..0;
    rig.wake();
    assert_eq!(rig.router.now, Time::ZERO + SECOND + DEADLINE);
}

#[test]
fn a_prompt_that_waits_at_a_stalled_engine_is_no_work_in_flight() {
    for stalled in [false, true] {
        let mut rig = Rig::new(1).with_prompt(8000);
        rig.report_all(&Load { stalled, ..at_pace(1.0) });
        rig.start(Cue::Timer);
        assert!(rig.router.pool.loads().all(|(_, load)| load.in_flight.is_empty() == stalled));
    }
}

#[test]
fn an_old_load_that_comes_with_a_job_brings_back_no_work_in_flight() {
    let pool = Rig::new(1).router.pool;
    pool.report(Time::ZERO, Slot(0), Load { down: true, ..at_pace(1.0) });
    let keys = Vec::from_iter(BlockKey([1; 16]).chain(&[0; 4096]));
    let in_flight = Vec::from_iter(InFlightPrefix::of(Rank(0), &keys));
    pool.handed_back(Time::ZERO, Slot(0), Load { in_flight, ..at_pace(1.0) });
    assert!(pool.loads().all(|(_, load)| load.down && load.in_flight.is_empty()));
}
