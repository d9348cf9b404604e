//! Requests at a router that has lost the credit of many workers.

use std::ops::Range;

use quillpath_core::wire::{Event, ExtentId};
use quillpath_index::stream::LEASE;

use super::request::{Rig, SECOND, request};
use super::waits::streaming_among;
use super::*;

const FLEET: u32 = 100;
const HOLDER: Slot = Slot(FLEET - 1);

/// The last worker holds the prompt.
fn conversation() -> Rig {
    let mut rig = streaming_among(FLEET).with_prompt(30_000);
    let short_hashes = rig.router.keys.iter().map(|key| key.short_hash()).collect();
    let stored = Event::Stored { extent: ExtentId(0), parent: None, start: 0, short_hashes };
    rig.router.index.apply(HOLDER, &[stored]).unwrap();
    rig.pass(0..FLEET, Stalls::TICK);
    rig
}

impl Rig {
    /// Lets time pass in which only these workers answer, until the request does more than wait.
    fn follow(&mut self, workers: Range<u32>, time: Duration) -> Action {
        for _ in 0..time.div_duration_f32(Stalls::TICK).round() as u32 {
            self.pass(workers.clone(), Stalls::TICK);
            match self.step(Cue::Timer) {
                Action::Wait => {}
                action => return action,
            }
        }
        Action::Wait
    }

    /// The same, with no request.
    fn pass(&mut self, workers: Range<u32>, time: Duration) {
        let router = &mut self.router;
        (router.workers, router.now) = (workers.clone(), router.now + time);
        workers.for_each(|slot| router.leases.answered(Slot(slot), router.now));
        router.pool.errands(router.now, &router.leases);
    }

    fn ask(&mut self) -> Action {
        self.request = request(self.router.now, Duration::ZERO);
        self.step(Cue::Timer)
    }
}

fn goes_to_holder(action: Action) -> bool {
    matches!(action, Action::Start(route) if route.slot == HOLDER)
}

#[test]
fn after_a_stall_a_turn_waits_for_its_worker_and_no_longer() {
    let mut rig = conversation();
    rig.pass(0..0, 4 * SECOND);
    rig.pass(0..30, Stalls::TICK);
    assert!(matches!(rig.ask(), Action::Wait));
    assert!(matches!(rig.follow(0..60, SECOND / 2), Action::Wait));
    assert!(goes_to_holder(rig.follow(60..FLEET, SECOND / 3)));
}

#[test]
fn a_turn_whose_worker_stays_away_after_a_stall_goes_elsewhere_once_the_rest_are_steady() {
    let mut rig = conversation();
    rig.pass(0..0, 4 * SECOND);
    rig.pass(0..70, Stalls::TICK);
    rig.ask();
    assert!(matches!(rig.follow(0..70, 3 * SECOND), Action::Start(_)));
}

#[test]
fn a_miss_waits_while_the_index_lacks_many_live_workers_but_is_not_refused_for_that() {
    for (unindexed, waits) in [(5, false), (50, true)] {
        let mut rig = conversation();
        let leases = &rig.router.leases;
        (FLEET - unindexed..FLEET).for_each(|slot| leases.credit_until(Slot(slot), Time::ZERO));
        rig.pass(0..FLEET, Stalls::TICK);
        assert_eq!(matches!(rig.ask(), Action::Wait), waits);
        assert!(!waits || matches!(rig.follow(0..FLEET, 6 * SECOND), Action::Start(_)));
    }
}

#[test]
fn nothing_waits_for_workers_that_fell_silent_beside_steady_ones() {
    for frozen in [1, 8, 60] {
        let mut rig = conversation();
        assert_eq!(rig.begin_answer(true), HOLDER);
        assert!(matches!(rig.follow(0..FLEET - frozen, 2 * SECOND), Action::Start(_)));
        rig.pass(0..FLEET - frozen, LEASE);
        assert!(matches!(rig.ask(), Action::Start(_)));
    }
}

#[test]
fn a_stream_sits_out_a_stall_and_its_worker_is_not_suspected() {
    let mut rig = conversation();
    rig.begin_answer(true);
    assert!(matches!(rig.follow(0..0, 4 * SECOND), Action::Wait));
    // A worker's echo may come back before its tokens do.
    assert!(matches!(rig.follow(0..FLEET, SECOND), Action::Wait));
    assert!(goes_to_holder(rig.ask()));
}

#[test]
fn a_stream_that_is_running_out_of_time_takes_the_first_worker_to_come_back() {
    let mut rig = conversation();
    rig.begin_answer(true);
    assert!(matches!(rig.follow(0..0, 8 * SECOND), Action::Wait));
    assert!(matches!(rig.follow(0..1, SECOND / 4), Action::Start(_)));
}
