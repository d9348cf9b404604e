//! Requests that could be held, cut or refused while the fleet has room.

use super::request::{Rig, SECOND, at_pace, began, full, request};
use super::*;
use crate::admission::Share;
use quillpath_core::model::Seed;
use quillpath_core::scheduler::{Claim, Occupancy, Priority};
use quillpath_core::wire::{InFlightPrefix, Update};

impl Rig {
    /// Its answer has begun, and returns on which worker.
    pub fn begin_answer(&mut self, is_accepted: bool) -> Slot {
        let slot = self.start(Cue::Timer).slot;
        self.step(Cue::Update(began(Duration::ZERO)));
        if is_accepted {
            self.request.delivered(self.router.now);
        }
        slot
    }

    fn places_a_new_request(&mut self) -> bool {
        let mut new = request(self.router.now, Duration::ZERO);
        matches!(new.step(Cue::Timer, &mut self.router), Action::Start(_))
    }

    /// Half a second passes, after which the job's worker says this, and so do the workers' reports.
    fn hear(&mut self, update: Update) -> Action {
        self.router.now += SECOND / 2;
        self.report_now(&at_pace(1.0));
        match self.step(Cue::Timer) {
            Action::Wait => self.step(Cue::Update(update)),
            action => action,
        }
    }
}

#[test]
fn an_answer_that_is_not_accepted_holds_back_neither_itself_nor_others_after_a_cut() {
    for (is_accepted, input) in [(false, Cue::LinkLost), (true, Cue::Overrun)] {
        let mut rig = Rig::new(2);
        rig.begin_answer(is_accepted);
        (rig.router.workers, rig.router.now) = (0..0, Time::ZERO + 3 * SECOND);
        assert!(matches!(rig.step(input), Action::Wait));
        rig.router.workers = 0..2;
        assert!(rig.places_a_new_request());
        assert!(matches!(rig.wake(), Action::Start(_)));
    }
}

#[test]
fn a_moved_stream_holds_new_requests_only_until_its_worker_speaks_over_sound_links() {
    let mut rig = Rig::new(8);
    rig.begin_answer(true);
    rig.router.now += 2 * SECOND;
    rig.report_now(&at_pace(1.0));
    rig.start(Cue::LinkLost);
    for reports in 1..20 {
        assert!(matches!(rig.hear(Update::Progress(SECOND / 2 * reports)), Action::Wait));
        assert_eq!(rig.places_a_new_request(), reports >= 8, "after {reports} reports");
        (0..8).for_each(|slot| rig.router.pool.pong(rig.router.now, Slot(slot), rig.router.now));
    }
}

#[test]
fn a_token_may_take_longer_to_decode_than_a_request_may_wait() {
    let mut rig = Rig::new(1);
    rig.start(Cue::Timer);
    rig.step(Cue::Update(began(20 * SECOND)));
    for _ in 0..39 {
        assert!(matches!(rig.hear(Update::Progress(Duration::ZERO)), Action::Wait));
    }
    assert!(matches!(rig.hear(Update::Tokens(vec![Seed([0; 32]).token(1)])), Action::Tokens));
    while let Action::Wait = rig.hear(Update::Progress(Duration::ZERO)) {}
    assert_eq!((rig.router.now - Time::ZERO).as_secs(), 20 + 20 + 9);
}

#[test]
fn a_job_that_is_overtaken_moves_only_to_a_worker_that_is_much_sooner() {
    let mut rig = Rig::new(2);
    let first = rig.start(Cue::Timer).slot;
    let overtaken = || Cue::Update(Update::Overtaken(SECOND));
    rig.report_all(&Load { latency: 0.6, ..at_pace(1.0) });
    assert!(matches!(rig.step(overtaken()), Action::Wait));
    rig.report_all(&at_pace(1.0));
    assert_ne!(rig.start(overtaken()).slot, first);
}

#[test]
fn a_request_that_its_holders_cannot_pin_goes_to_a_worker_with_room_for_all_of_it() {
    for holders in [2, 50] {
        let mut rig = Rig::new(holders + 1).with_prompt(100_000);
        let keys = &rig.router.keys;
        let in_flight = Vec::from_iter(InFlightPrefix::of(Rank(0), keys));
        let holding = Load { memory: Occupancy::new(2_000, 8_000), in_flight, ..at_pace(1.0) };
        let empty = Load { memory: Occupancy::new(0, 8_000), crowding: 1.0, ..at_pace(1.0) };
        let mut action = Action::Wait;
        for _ in 0..20 {
            rig.report_now(&holding);
            rig.router.pool.report(rig.router.now, Slot(holders), empty.clone());
            action = match action {
                Action::Start(route) if route.slot == Slot(holders) => Action::Start(route),
                Action::Start(_) => rig.step(Cue::Update(Update::Refused(Box::default()))),
                _ => rig.wake(),
            };
        }
        assert!(matches!(action, Action::Start(route) if route.slot == Slot(holders)));
    }
}

#[test]
fn a_long_prompt_is_copied_once_its_holder_is_busy_with_reading() {
    for (reading, chosen) in [(0.0, 0), (1.0, 1)] {
        let mut rig = Rig::new(2).with_prompt(260_000);
        let in_flight = Vec::from_iter(InFlightPrefix::of(Rank(0), &rig.router.keys));
        rig.router.pool.report(Time::ZERO, Slot(0), Load { reading, in_flight, ..at_pace(1.0) });
        assert_eq!(rig.start(Cue::Timer).slot, Slot(chosen));
    }
}

#[test]
fn newer_requests_leave_one_worker_to_a_prompt_that_fits_nowhere_unless_they_must_use_it() {
    let mut rig = Rig::new(2).with_prompt(150_000);
    let using = |blocks| Load { memory: Occupancy::new(blocks, 10_000), ..at_pace(1.0) };
    rig.router.pool.report(Time::ZERO, Slot(0), using(1_000));
    rig.router.pool.report(Time::ZERO, Slot(1), using(2_000));
    assert!(matches!(rig.step(Cue::Timer), Action::Wait));
    rig.router.keys.truncate(100);
    for (used, chosen) in [(2_000, 1), (10_000, 0)] {
        rig.router.pool.report(Time::ZERO, Slot(1), using(used));
        let search = Search { rank: Rank(2), left: DEADLINE, ..Search::default() };
        let route = rig.router.query(|pool, query| {
            pool.route(
                query,
                search,
                &pool.door.enter(query.now, query.tenant.tag(), 1.0, false),
                |_| true,
            )
        });
        assert_eq!(route.unwrap().slot, Slot(chosen));
    }
}

/// Small requests keep coming, and each pins 100 blocks for 2 s. Is a prompt placed that needs 99%
/// of a worker?
fn is_long_prompt_placed_among_small_ones(workers: u32, priority: Priority) -> bool {
    let mut rig = Rig::new(workers).with_prompt(159_000);
    let new = |now, rank| {
        let (share, extra_wait) = (Share { priority, ..Share::default() }, Duration::ZERO);
        let (rank, output) = (Rank(rank), 0..1);
        let demands = Demands { rank, share, extra_wait, output, is_streamed: false, needs: None };
        Driver::new(now, demands)
    };
    let (long_keys, mut pins) = (rig.router.keys.clone(), Vec::new());
    for turn in 0..100 {
        rig.router.now += SECOND / 4;
        let now = rig.router.now;
        rig.router.keys = BlockKey([2; 16]).chain(&[turn as u32; 1_600]).collect();
        if let Action::Start(route) = new(now, turn).step(Cue::Timer, &mut rig.router) {
            pins.push((route.slot, now + 2 * SECOND));
        }
        for slot in (0..workers).map(Slot) {
            let used = 100 * pins.iter().filter(|it| it.0 == slot && now < it.1).count();
            let memory = Occupancy::new(used, 10_000);
            rig.router.pool.report(
                now,
                slot,
                Load { memory, crowding: used as f32 / 1e4, ..at_pace(1.0) },
            );
        }
        rig.router.keys = long_keys.clone();
        if turn == 12 {
            rig.request = new(now, turn);
        }
        match (turn >= 12).then(|| rig.step(Cue::Timer)) {
            Some(Action::Start(_)) => return true,
            Some(Action::Refuse(_)) => return false,
            _ => {}
        }
    }
    panic!("it was held past its deadline");
}

#[test]
fn a_long_prompt_gets_one_of_two_workers_from_small_ones() {
    assert!(is_long_prompt_placed_among_small_ones(2, Priority::Interactive));
}

#[test]
fn a_long_prompt_gets_the_only_worker_from_small_ones() {
    let is_placed = is_long_prompt_placed_among_small_ones(1, Priority::Interactive);
    assert!(is_placed, "long_prompt_starved_at_one_router");
}

#[test]
fn a_long_batch_prompt_gets_a_worker_from_small_batch_ones() {
    let is_placed = is_long_prompt_placed_among_small_ones(2, Priority::Batch);
    assert!(is_placed, "long_prompt_starved_at_one_router");
}

#[test]
fn the_longer_a_patient_tenants_request_is_held_the_longer_a_queue_it_joins() {
    let placed_at = [3.0, 3.5, 4.0, 4.5].map(|latency| {
        let mut rig = Rig { request: request(Time::ZERO, 20 * SECOND), ..Rig::new(1) };
        rig.report_all(&Load { latency, ..at_pace(1.0) });
        assert!(matches!(rig.wake(), Action::Start(_)));
        rig.router.now - Time::ZERO
    });
    assert!(placed_at.is_sorted_by(|a, b| *a + SECOND < *b), "{placed_at:?}");
}

#[test]
fn a_patient_tenants_request_joins_a_long_queue_only_when_its_deadline_is_near() {
    for (latency, placed_s) in [(4.0, 72), (5.5, 103)] {
        let mut rig = Rig { request: request(Time::ZERO, 100 * SECOND), ..Rig::new(1) };
        rig.report_all(&Load { latency, ..at_pace(1.0) });
        assert!(matches!(rig.wake(), Action::Start(_)));
        assert_eq!((rig.router.now - Time::ZERO).as_secs(), placed_s);
    }
}

#[test]
fn a_large_order_gets_the_round_trips_that_it_needs_while_its_worker_answers_probes() {
    for (round_trip_ms, is_frozen, moved_s) in [(700, false, 5), (1, false, 2), (700, true, 2)] {
        let mut rig = Rig::new(2).with_prompt(120_000);
        let round_trip = Duration::from_millis(round_trip_ms);
        for slot in [Slot(0), Slot(1)] {
            rig.router.leases.echoed(slot, Time::ZERO, Time::ZERO + round_trip);
        }
        let other = 1 - rig.start(Cue::Timer).slot.0;
        if is_frozen {
            rig.router.workers = other..other + 1;
        }
        assert!(matches!(rig.wake(), Action::Start(_)));
        assert_eq!((rig.router.now - Time::ZERO).as_secs(), moved_s);
    }
}

#[test]
fn a_router_that_is_cut_off_while_it_sheds_does_not_call_the_fleet_busy() {
    let (mut rig, mut held) = (Rig::new(2), Vec::new());
    let (cut, mut causes) = (Time::ZERO + 4 * SECOND, [Vec::new(), Vec::new()]);
    while rig.router.now < cut + 4 * SECOND {
        let now = rig.router.now;
        rig.router.workers = if now < cut { 0..2 } else { 0..0 };
        rig.report_now(&full());
        held.push((now, request(now, Duration::ZERO)));
        held.retain_mut(|(sent, it)| match it.step(Cue::Timer, &mut rig.router) {
            Action::Refuse(cause) => {
                causes[usize::from(*sent >= cut)].push(cause);
                false
            }
            _ => true,
        });
        rig.router.now += SECOND / 20;
    }
    assert!(matches!(causes[0][0], Refusal::Shed(_)));
    causes[1].dedup();
    assert_eq!(causes[1], [Refusal::Held(Obstacle::NoWorker)]);
}

#[test]
fn an_answer_leaves_a_slightly_slow_worker_once_it_has_lost_half_its_deadline() {
    let mut rig = Rig::new(2);
    let slow = rig.begin_answer(false);
    for (lost_s, moves) in [(4, false), (5, true)] {
        rig.router.now = Time::ZERO + lost_s * SECOND;
        rig.router.pool.report(rig.router.now, slow, at_pace(0.85));
        let action = rig.step(Cue::Update(Update::Lagging(5 * SECOND)));
        assert_eq!(matches!(action, Action::Start(_)), moves);
    }
}

#[test]
fn a_woken_router_waits_for_reports_unless_that_alone_would_break_the_ten_seconds() {
    let at = |ms| Time::ZERO + Duration::from_millis(ms);
    for (tokens, woke, until) in
        [(40_000, 9_750, 9_850), (40_000, 11_000, 11_500), (50_000, 9_750, 10_250)]
    {
        let mut rig = Rig::new(1).with_prompt(tokens);
        rig.start(Cue::Timer);
        rig.router.now = at(8_500);
        rig.step(Cue::Update(Update::Progress(Duration::ZERO)));
        (rig.router.now, rig.router.stall) = (at(woke), at(8_500)..at(woke));
        assert!(matches!(rig.step(Cue::Timer), Action::Wait));
        assert_eq!(rig.request.deadline(), at(until));
    }
}

#[test]
fn a_prompt_keeps_half_of_the_deadline_and_time_for_its_own_compute_from_a_claim() {
    for (tokens, held_ms) in [(1_600, 4_000..4_600), (15_000, 2_500..3_000), (42_000, 0..1)] {
        let mut rig = Rig::new(1).with_prompt(tokens);
        let (rank, priority, waited) = (Rank(0), Priority::Interactive, 20 * SECOND);
        let claim = Some(Claim { rank, priority, waited, blocks: 9_000, is_firm: true });
        rig.report_all(&Load { claim, memory: Occupancy::new(1_000, 10_000), ..at_pace(1.0) });
        assert!(matches!(rig.wake(), Action::Start(_)));
        let held = rig.router.now - Time::ZERO;
        assert!(held_ms.contains(&held.as_millis()), "{tokens} {held:?}");
    }
}

#[test]
fn a_job_that_has_a_worker_claims_no_memory() {
    let mut rig = Rig::new(1).with_prompt(100_000);
    rig.start(Cue::Timer);
    rig.report_all(&Load { memory: Occupancy::new(6_250, 10_000), ..at_pace(0.5) });
    for news in [Update::Lagging(10 * SECOND), Update::Overtaken(10 * SECOND)] {
        assert!(matches!(rig.step(Cue::Update(news)), Action::Wait));
        assert_eq!(rig.router.pool.errands(Time::ZERO, &rig.router.leases), []);
    }
}

#[test]
fn a_stream_goes_back_to_a_worker_that_was_silent_if_the_next_lags() {
    let mut rig = Rig::new(2);
    let first = rig.begin_answer(true);
    rig.router.now += 2 * SECOND;
    assert_ne!(rig.start(Cue::Timer).slot, first);
    // Until this token, the silent attempt is itself still open.
    rig.step(Cue::Update(began(Duration::ZERO)));
    rig.router.pool.report(rig.router.now, Slot(1 - first.0), at_pace(0.5));
    assert_eq!(rig.start(Cue::Update(Update::Lagging(20 * SECOND))).slot, first);
}

#[test]
fn a_stream_does_not_count_on_its_slow_worker_to_hand_the_prompt_over() {
    for (tokens, moves) in [(100_000, true), (200_000, false)] {
        let mut rig = Rig::new(2).with_prompt(tokens);
        let slow = rig.begin_answer(true);
        let in_flight = Vec::from_iter(InFlightPrefix::of(Rank(0), &rig.router.keys));
        rig.router.pool.report(Time::ZERO, slow, Load { in_flight, ..at_pace(0.1) });
        let action = rig.step(Cue::Update(Update::Lagging(100 * SECOND)));
        assert_eq!(matches!(action, Action::Start(_)), moves, "{tokens}");
    }
}

pub(super) fn streaming() -> Rig {
    streaming_among(2)
}

pub(super) fn streaming_among(workers: u32) -> Rig {
    let (mut rig, (share, extra_wait, needs)) = (Rig::new(workers), Default::default());
    let (rank, output) = (Rank(1), 0..1000);
    let demands = Demands { rank, share, extra_wait, output, is_streamed: true, needs };
    rig.request = Driver::new(rig.router.now, demands);
    rig
}

#[test]
fn a_stream_whose_tokens_are_held_back_goes_back_to_a_silent_worker_only_once() {
    let mut rig = streaming();
    rig.begin_answer(false);
    rig.router.now += 2 * SECOND;
    rig.start(Cue::Timer);
    rig.router.now += SECOND;
    let next = Update::Tokens(vec![Seed([0; 32]).token(1)]);
    assert!(matches!(rig.hear_from(rig.request.open[0], next), Action::Tokens));
    rig.router.now += 2 * SECOND;
    rig.start(Cue::Timer);
    assert_eq!(rig.spares(), 0);
}

#[test]
fn a_silent_worker_goes_on_with_its_stream_unless_the_next_has_sent_a_token() {
    let next = Update::Tokens(vec![Seed([0; 32]).token(1)]);
    for has_begun in [false, true] {
        let mut rig = streaming();
        rig.begin_answer(true);
        rig.router.now += 2 * SECOND;
        rig.start(Cue::Timer);
        let [silent, other] = rig.request.open[..] else { panic!("there is no spare") };
        if has_begun {
            rig.step(Cue::Update(began(Duration::ZERO)));
        }
        assert_eq!(matches!(rig.hear_from(silent, next.clone()), Action::Tokens), !has_begun);
        assert_eq!(rig.request.open, [if has_begun { other } else { silent }]);
    }
}

#[test]
fn an_unstreamed_answer_does_not_go_back_to_a_silent_worker() {
    let mut rig = Rig::new(2);
    rig.begin_answer(false);
    rig.router.now += 2 * SECOND;
    rig.start(Cue::Timer);
    assert_eq!(rig.spares(), 0);
}

#[test]
fn a_move_is_not_priced_as_a_copy_from_the_silent_worker() {
    let mut rig = Rig::new(2).with_prompt(100_000);
    let silent = rig.begin_answer(true);
    let in_flight = Vec::from_iter(InFlightPrefix::of(Rank(0), &rig.router.keys));
    rig.router.pool.report(Time::ZERO, silent, Load { in_flight, ..at_pace(1.0) });
    rig.router.now += 2 * SECOND;
    let next = rig.start(Cue::Timer).slot;
    let load = rig.router.pool.endpoints.read(next, |it| Some(it.load.clone())).unwrap();
    assert_eq!(load.inbound, Load::default().inbound);
    assert_ne!(load.compute, Load::default().compute);
}
