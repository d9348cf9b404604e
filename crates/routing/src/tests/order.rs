//! Who gets the room that comes free in a full fleet.

use std::task::Waker;

use quillpath_core::scheduler::Occupancy;

use super::request::{Rig, SECOND, at_pace, full, request};
use super::*;

/// The rig's request has waited for over a second when so many blocks come free, and a newer one that
/// needs 800 finds them. Returns that one, once the first has had its turn.
fn offer(blocks: usize) -> (Rig, Action, Driver) {
    let mut rig = Rig::new(1).with_prompt(16_000);
    while rig.router.now < Time::ZERO + 3 * SECOND / 2 {
        rig.router.now += SECOND / 4;
        rig.report_now(&full());
        assert!(matches!(rig.step(Cue::Timer), Action::Wait));
    }
    rig.report_now(&Load { memory: Occupancy::new(12_000 - blocks, 13_000), ..at_pace(1.0) });
    let rest = rig.router.keys.split_off(800);
    let mut finder = request(rig.router.now, Duration::ZERO);
    assert!(matches!(finder.step(Cue::Timer, &mut rig.router), Action::Wait));
    assert!(rig.request.is_called(Waker::noop()) && !finder.is_called(Waker::noop()));
    rig.router.keys.extend(rest);
    let action = rig.step(Cue::Timer);
    rig.router.keys.truncate(800);
    (rig, action, finder)
}

#[test]
fn room_goes_to_the_first_in_line_whoever_finds_it() {
    assert!(matches!(offer(1000).1, Action::Start(_)));
}

#[test]
fn room_that_the_first_in_line_cannot_use_goes_back_to_its_finder_at_once() {
    let (mut rig, first, mut finder) = offer(800);
    assert!(matches!(first, Action::Wait) && finder.is_called(Waker::noop()));
    assert!(matches!(finder.step(Cue::Timer, &mut rig.router), Action::Start(_)));
}

#[test]
fn a_backlog_leaves_the_searching_to_its_front() {
    let mut rig = Rig::new(1).with_prompt(160);
    let mut backlog = Vec::from_iter((0..4000).map(|_| request(rig.router.now, 600 * SECOND)));
    let mut looks = vec![0; backlog.len()];
    while rig.router.now < Time::ZERO + 10 * SECOND {
        rig.router.now += SECOND / 20;
        rig.report_now(&full());
        let is_settled = rig.router.now > Time::ZERO + 2 * SECOND;
        for (request, looks) in backlog.iter_mut().zip(&mut looks) {
            if request.wake_at() <= rig.router.now {
                assert!(matches!(request.step(Cue::Timer, &mut rig.router), Action::Wait));
                *looks += usize::from(is_settled);
            }
        }
    }
    // Four looks a second for each would be 128,000.
    assert!(looks.iter().sum::<usize>() < 24_000, "{}", looks.iter().sum::<usize>());
    assert!(looks[..100].iter().all(|&it| it >= 25) && looks.iter().all(|&it| it >= 1));
}

#[test]
fn the_last_of_a_backlog_soon_finds_room_when_those_before_it_leave() {
    for extra_wait in [600 * SECOND, SECOND / 100] {
        let mut rig = Rig::new(1).with_prompt(160);
        let mut backlog = Vec::from_iter((0..10_000).map(|_| request(Time::ZERO, 600 * SECOND)));
        backlog.push(request(Time::ZERO + SECOND / 100, extra_wait));
        for _ in 0..4 {
            rig.router.now += SECOND / 4;
            rig.report_now(&full());
            let now = rig.router.now;
            for request in backlog.iter_mut().filter(|it| it.wake_at() <= now) {
                assert!(matches!(request.step(Cue::Timer, &mut rig.router), Action::Wait));
            }
        }
        let mut last = backlog.pop().unwrap();
        drop(backlog);
        let pause = last.wake_at() - rig.router.now;
        assert!(SECOND < pause && pause <= 3 * SECOND, "{pause:?}");
        rig.router.now += pause;
        rig.report_now(&at_pace(1.0));
        assert!(matches!(last.step(Cue::Timer, &mut rig.router), Action::Start(_)));
    }
}
