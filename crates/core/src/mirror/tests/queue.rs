use std::time::Duration;

use super::at;
use crate::mirror::{Entry, Queue, Ticket, Turn};
use crate::wire::{Load, Terms};
use crate::{Hint, Namespace, TenantTag};

fn tag(tenant: &str) -> TenantTag {
    Namespace::new(tenant, "").tenant.tag()
}

fn entry(prompt_tokens: u32, max_wait_ms: u64) -> Entry {
    let terms = Terms { max_wait: Duration::from_millis(max_wait_ms), ..Terms::default() };
    Entry {
        tenant: tag("acme"),
        prompt_tokens,
        cached: 0,
        cached_anywhere: 0,
        marks: vec![],
        body_bytes: 0,
        terms,
    }
}

/// A prompt of 30 chunks that others share, and 100 tokens more.
fn one_of_a_crowd() -> Entry {
    Entry { marks: (0..30).map(Hint).collect(), ..entry(30_820, 6000) }
}

fn admit(queue: &mut Queue, now: u64, entry: Entry) -> Option<Ticket> {
    let is_long = queue.is_long(entry.remaining());
    queue.admit(at(now), entry).inspect(|&ticket| queue.ready(ticket, is_long))
}

fn next(queue: &mut Queue, now: u64) -> Option<(Ticket, Turn)> {
    queue.next_turn(at(now), |_| false)
}

#[test]
fn hits_pass_between_the_slices_of_a_cold_prompt() {
    let mut queue = Queue::default();
    let cold = admit(&mut queue, 0, entry(30_000, 9000)).unwrap();
    let later = admit(&mut queue, 1, entry(30_000, 9000)).unwrap();
    assert_eq!(next(&mut queue, 1), Some((cold, Turn::Slice { cached: 0, to: 1024 })));
    assert_eq!(next(&mut queue, 1), None);
    let hit = admit(&mut queue, 2, entry(100, 200)).unwrap();
    assert_eq!(next(&mut queue, 2), Some((hit, Turn::Whole { cached: 0 })));
    queue.computed(at(102), cold, Some(0));
    assert_eq!(next(&mut queue, 102), Some((cold, Turn::Slice { cached: 1024, to: 2048 })));
    queue.leave(at(200), cold);
    assert_eq!(next(&mut queue, 200).unwrap().0, later);
}

#[test]
fn a_crowd_on_one_cold_prefix_counts_as_one_cold_prompt_and_goes_first() {
    let mut queue = Queue::default();
    admit(&mut queue, 0, entry(5000, 0)).unwrap();
    let crowd: Vec<_> = (0..20).map(|_| admit(&mut queue, 0, one_of_a_crowd()).unwrap()).collect();
    let load = queue.load(at(0));
    assert_eq!(queued_tokens(&load), 5000 + 30_720 + 20 * 100);
    assert_eq!(load.in_flight.len(), 2);
    assert_eq!(next(&mut queue, 0).unwrap().0, crowd[0]);
}

#[test]
fn a_crowd_goes_ahead_of_later_hits_once_its_prefix_is_there() {
    let mut queue = Queue::default();
    let follower = admit(&mut queue, 0, one_of_a_crowd()).unwrap();
    admit(&mut queue, 2500, entry(50, 6000)).unwrap();
    assert_eq!(
        queue.next_turn(at(2500), |_| true),
        Some((follower, Turn::Whole { cached: 30_720 }))
    );
}

#[test]
fn a_cold_prompt_that_has_waited_is_passed_no_more() {
    let mut queue = Queue::default();
    let cold = admit(&mut queue, 0, entry(10_000, 9000)).unwrap();
    admit(&mut queue, 5000, entry(100, 9000)).unwrap();
    assert_eq!(next(&mut queue, 5000).unwrap().0, cold);
}

#[test]
fn a_flood_goes_last() {
    let mut queue = Queue::default();
    for _ in 0..3 {
        admit(&mut queue, 0, Entry { tenant: tag("flood"), ..entry(20_000, 6000) }).unwrap();
    }
    let bystander = admit(&mut queue, 0, entry(30_000, 100)).unwrap();
    assert_eq!(next(&mut queue, 0).unwrap().0, bystander);
}

fn queued_tokens(load: &Load) -> u32 {
    (load.compute.seconds() * load.paces.compute).round() as u32
}

#[test]
fn a_hit_is_refused_behind_a_cold_prompt_that_went_whole() {
    let mut queue = Queue::default();
    let cold = queue.admit(at(0), entry(30_000, 0)).unwrap();
    queue.ready(cold, false);
    next(&mut queue, 0);
    assert_eq!(admit(&mut queue, 0, entry(100, 500)), None);
}

#[test]
fn slicing_stops_on_an_engine_that_does_not_keep_the_slices() {
    let mut queue = Queue::default();
    let cold = admit(&mut queue, 0, entry(30_000, 0)).unwrap();
    for now in [0, 100] {
        assert!(matches!(next(&mut queue, now), Some((_, Turn::Slice { .. }))));
        queue.computed(at(now + 100), cold, Some(0));
    }
    assert_eq!(next(&mut queue, 200), Some((cold, Turn::Whole { cached: 0 })));
}

#[test]
fn a_routers_expectation_gives_way_to_what_the_engine_holds() {
    let mut entry = Entry { cached: 30_000, ..one_of_a_crowd() };
    entry.correct(|mark| mark.0 < 29);
    assert_eq!(entry.cached, 30_000);
    entry.correct(|mark| mark.0 < 5);
    assert_eq!(entry.cached, 5120);
}

#[test]
fn the_engines_speed_is_learnt_and_decides_refusals() {
    let mut queue = Queue::default();
    let first = admit(&mut queue, 0, entry(2000, 0)).unwrap();
    next(&mut queue, 0);
    queue.computed(at(2000), first, None);
    queue.leave(at(2000), first);
    assert_eq!(queue.load(at(2000)).paces.compute, 1000.0);
    admit(&mut queue, 2000, entry(4000, 9000)).unwrap();
    assert_eq!(admit(&mut queue, 2000, entry(4000, 3000)), None);
}

#[test]
fn a_slowdown_shows_within_three_turns_and_one_pause_not_at_all() {
    let mut queue = Queue::default();
    let turn = |queue: &mut Queue, tokens, ms| {
        queue.learn(tokens, Duration::from_millis(ms));
        queue.speed().round()
    };
    (0..100).for_each(|_| _ = turn(&mut queue, 4000, 5));
    (0..2).for_each(|_| _ = turn(&mut queue, 300, 20));
    assert_eq!(turn(&mut queue, 600, 40), 15_000.0);
    (0..5).for_each(|_| _ = turn(&mut queue, 1500, 100));
    assert_eq!(turn(&mut queue, 1500, 3000), 15_000.0);
}

#[test]
fn a_hit_that_passes_a_slice_in_the_engine_does_not_make_it_seem_fast() {
    let mut queue = Queue::default();
    let cold = admit(&mut queue, 0, entry(30_000, 0)).unwrap();
    next(&mut queue, 0);
    let hit = admit(&mut queue, 50, entry(976, 9000)).unwrap();
    next(&mut queue, 50);
    queue.computed(at(900), hit, None);
    queue.computed(at(1000), cold, Some(0));
    assert_eq!(queue.speed(), 2000.0);
}

#[test]
fn a_prompt_that_was_given_up_on_shows_that_the_engine_is_slow() {
    let mut queue = Queue::default();
    let late = admit(&mut queue, 0, entry(2000, 0)).unwrap();
    next(&mut queue, 0);
    queue.leave(at(9000), late);
    assert!(queue.time_for(2000) > Duration::from_secs(8));
}

#[test]
fn an_engine_that_routers_avoid_is_timed_ever_more_rarely() {
    let mut queue = Queue::default();
    let last = admit(&mut queue, 0, entry(2000, 0)).unwrap();
    queue.learn(2000, Duration::from_secs(2));
    assert!(!queue.begin_trial(at(0)));
    queue.leave(at(0), last);
    let trials: Vec<_> = (0..60).filter(|second| queue.begin_trial(at(1000 * second))).collect();
    assert_eq!(trials, [3, 9, 21, 45]);
    queue.end_trial(at(60_000), 500, Duration::from_millis(50));
    assert_eq!(queue.speed().round(), 10_000.0);
    assert!(!queue.begin_trial(at(63_000)));
    queue.end_trial(at(63_000), 500, Duration::from_secs(3));
    assert!(queue.begin_trial(at(66_000)));
}

/// Admits a prompt of which another engine holds 20,480 tokens, and ends its first slice.
fn try_shared_tier(queue: &mut Queue, has_hit: bool) -> Ticket {
    let ticket = admit(queue, 0, Entry { cached_anywhere: 20_480, ..entry(20_600, 9000) }).unwrap();
    let Some((_, Turn::Slice { to, .. })) = next(queue, 0) else { panic!("it is long") };
    let (took, hit) = if has_hit { (to / 64, to - 16) } else { (to / 10, 0) };
    queue.computed(at(took.into()), ticket, Some(hit));
    ticket
}

#[test]
fn routers_hear_of_a_shared_tier_only_while_it_hits() {
    let mut queue = Queue::default();
    for (has_hit, pace) in [(false, 0), (true, 0), (true, 64_000), (false, 64_000), (false, 0)] {
        let ticket = try_shared_tier(&mut queue, has_hit);
        queue.leave(at(0), ticket);
        let paces = queue.load(at(0)).paces;
        assert_eq!((paces.peer.round() as u32, (paces.compute / 1000.0).round()), (pace, 10.0));
    }
}

#[test]
fn a_fetch_is_no_backlog_and_runs_beside_a_slice_until_it_misses() {
    let mut queue = Queue::default();
    let moved = try_shared_tier(&mut queue, true);
    let cold = admit(&mut queue, 16, entry(30_000, 9000)).unwrap();
    assert_eq!(queued_tokens(&queue.load(at(16))), 120 + 30_000);
    assert_eq!(next(&mut queue, 16), Some((moved, Turn::Slice { cached: 1024, to: 5120 })));
    assert_eq!(next(&mut queue, 16), Some((cold, Turn::Slice { cached: 0, to: 1024 })));
    queue.computed(at(500), moved, Some(1024));
    assert_eq!(queued_tokens(&queue.load(at(500))), 20_600 - 5120 + 30_000);
    assert_eq!(next(&mut queue, 500), None);
}
