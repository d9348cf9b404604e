//! Streams at a router that prefers its own workers.

use quillpath_core::wire::{Event, ExtentId};

use super::request::{Rig, Router, at_pace, full};
use super::waits::streaming_among;
use super::*;

const FLEET: u32 = 400;
const HOLDER: Slot = Slot(0);
const OWN: Slot = Slot(7);

/// Another router's worker holds the prompt.
fn held_elsewhere(rig: Rig, tokens: usize) -> Rig {
    let rig = rig.with_prompt(tokens);
    let Router { keys, index, leases, pool, now, workers, .. } = &rig.router;
    let short_hashes = keys.iter().map(|key| key.short_hash()).collect();
    let stored = Event::Stored { extent: ExtentId(0), parent: None, start: 0, short_hashes };
    index.apply(HOLDER, &[stored]).unwrap();
    workers.clone().for_each(|slot| leases.answered(Slot(slot), *now));
    pool.errands(*now, leases);
    pool.prefer(vec![OWN]);
    rig
}

fn chosen(mut rig: Rig) -> Slot {
    let Action::Start(route) = rig.step(Cue::Timer) else { panic!("the request was held") };
    route.slot
}

#[test]
fn a_stream_copies_a_usual_prompt_to_an_own_worker_and_leaves_a_very_long_one_where_it_is() {
    assert_eq!(chosen(held_elsewhere(streaming_among(FLEET), 30_000)), OWN);
    assert_eq!(chosen(held_elsewhere(streaming_among(FLEET), 60_000)), HOLDER);
}

#[test]
fn a_stream_moves_to_an_own_worker_though_the_network_queues() {
    let rig = held_elsewhere(streaming_among(FLEET), 30_000);
    for slot in rig.router.workers.clone() {
        let load = Load { fetch_delay: 0.1, ..at_pace(1.0) };
        rig.router.pool.report(rig.router.now, Slot(slot), load);
    }
    assert_eq!(chosen(rig), OWN);
}

#[test]
fn a_whole_answer_or_a_short_stream_stays_with_the_holder() {
    let (mut rig, (rank, share, extra_wait, needs)) = (Rig::new(FLEET), Default::default());
    let demands = Demands { rank, share, extra_wait, output: 0..16, is_streamed: true, needs };
    rig.request = Driver::new(Time::ZERO, demands);
    assert_eq!(chosen(held_elsewhere(rig, 30_000)), HOLDER);
    assert_eq!(chosen(held_elsewhere(Rig::new(FLEET), 30_000)), HOLDER);
}

#[test]
fn a_stream_is_not_held_for_own_workers_that_are_full() {
    let rig = held_elsewhere(streaming_among(FLEET), 30_000);
    rig.router.pool.report(rig.router.now, OWN, full());
    assert_eq!(chosen(rig), HOLDER);
}

#[test]
fn a_stream_is_not_held_for_an_own_worker_while_the_router_lacks_credit() {
    let mut rig = streaming_among(FLEET);
    // The others answer probes, but have no credit.
    rig.router.workers = 0..FLEET / 4;
    let mut rig = held_elsewhere(rig, 30_000);
    (rig.router.workers, rig.router.now) = (0..FLEET, Time::ZERO + Stalls::TICK);
    assert_eq!(chosen(rig), HOLDER);
}
