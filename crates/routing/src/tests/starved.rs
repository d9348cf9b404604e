//! A large fleet in which some workers are short of CPU.

use quillpath_core::scheduler::Occupancy;
use quillpath_core::wire::{Event, ExtentId, Update};

use super::request::{Rig, SECOND, at_pace, request};
use super::waits::streaming_among;
use super::*;

const FLEET: u32 = 400;

/// So many workers run at a fifth of their pace, and each holds one long prefix. Those prefixes get
/// all the traffic. Returns how many of the last hundred turns go to an idle worker.
fn turns_that_leave(starved: u32) -> usize {
    let (pool, index, leases) = (Pool::new(1), Index::new(usize::MAX), &Leases::default());
    let (now, tenant) = (Time::ZERO, &Tenant::new("tenant"));
    let load = |slot: Slot| at_pace(if slot.0 < starved { 0.2 } else { 1.0 });
    for slot in (0..FLEET).map(Slot) {
        leases.answered(slot, now);
        leases.credit_until(slot, now + quillpath_index::stream::LEASE);
        pool.join(slot, member(slot));
        pool.report(now, slot, load(slot));
    }
    let hold = |holder| {
        let keys: Vec<_> = BlockKey([1; 16]).chain(&vec![holder; 35_200]).collect();
        let short_hashes = keys[..2000].iter().map(|key| key.short_hash()).collect();
        let stored = Event::Stored { extent: ExtentId(0), parent: None, start: 0, short_hashes };
        index.apply(Slot(holder), &[stored]).unwrap();
        keys
    };
    let prompts: Vec<_> = (0..starved).map(hold).collect();
    let leaves = |keys: &Vec<BlockKey>| {
        let query =
            Query { now, tenant, keys, tokens: 35_200, lookup: &index.lookup(keys), leases };
        let search = Search { is_first: true, left: DEADLINE, ..Search::default() };
        let ticket = pool.door.enter(now, tenant.tag(), 1.0, false);
        let slot = pool.route(&query, search, &ticket, |_| true).unwrap().slot;
        pool.pong(now, slot, now);
        pool.report(now, slot, load(slot));
        slot.0 >= starved
    };
    let left: Vec<_> = prompts.iter().cycle().take(1000).map(leaves).collect();
    left[900..].iter().filter(|&&it| it).count()
}

#[test]
fn turns_leave_the_few_starved_holders_of_hot_prefixes() {
    assert_eq!([1, 3, 12].map(turns_that_leave), [100; 3]);
}

#[test]
fn turns_stay_when_most_of_the_fleet_is_starved() {
    assert_eq!(turns_that_leave(300), 0);
}

/// Where a short prompt goes, if the first of three workers is the nearest by 0.5 s.
fn chosen_among(slips: [f32; 3]) -> Slot {
    let mut rig = Rig::new(3);
    for (slot, slip) in (0..).map(Slot).zip(slips) {
        let shortage = Some(Shortage { share: 1.0 - slip, token_s: 0.02, slip });
        let latency = if slot.0 == 0 { 0.0 } else { 0.5 };
        rig.router.leases.answered(slot, Time::ZERO);
        rig.router.pool.report(Time::ZERO, slot, Load { shortage, latency, ..idle() });
    }
    rig.router.pool.errands(Time::ZERO, &rig.router.leases);
    let Action::Start(route) = rig.step(Cue::Timer) else { panic!("it was not placed") };
    route.slot
}

#[test]
fn an_answer_avoids_a_worker_that_decodes_late_unless_most_do() {
    assert_ne!(chosen_among([0.3, 0.0, 0.0]), Slot(0));
    assert_eq!(chosen_among([0.3, 0.2, 0.2]), Slot(0));
}

impl Rig {
    /// A fifth of the workers are idle, and so look sound. The others have this share of their pace.
    fn run_at(&mut self, share: f32) {
        let (now, pool) = (self.router.now, &self.router.pool);
        for slot in self.router.workers.clone().map(Slot) {
            let busy = Load { seats: Occupancy::new(4, 1000), ..at_pace(share) };
            self.router.leases.answered(slot, now);
            pool.pong(now, slot, now);
            pool.report(now, slot, if slot.0 % 5 == 0 { at_pace(1.0) } else { busy });
        }
        pool.errands(now, &self.router.leases);
    }

    fn run_for(&mut self, seconds: u32, share: f32) {
        for _ in 0..seconds {
            self.router.now += SECOND;
            self.run_at(share);
        }
    }
}

/// How many of 200 streams start a second try at this cue, after two seconds without a token.
fn second_tries(share: f32, cue: impl Fn() -> Cue) -> usize {
    let mut rig = streaming_among(FLEET).with_prompt(3000);
    let streams = Vec::from_iter((0..200).map(|_| {
        for slot in (0..FLEET).step_by(5) {
            rig.router.pool.report(Time::ZERO, Slot(slot), Load { draining: true, ..at_pace(1.0) });
        }
        rig.begin_answer(true);
        rig.run_at(1.0);
        std::mem::replace(&mut rig.request, streaming_among(0).request)
    }));
    rig.run_for(2, share);
    let step = |mut stream: Driver| stream.step(cue(), &mut rig.router);
    streams.into_iter().map(step).filter(|it| matches!(it, Action::Start(_))).count()
}

#[test]
fn all_silent_streams_move_in_a_sound_fleet_and_few_in_a_starved_one() {
    assert_eq!(second_tries(0.9, || Cue::Timer), 200);
    assert!(second_tries(0.1, || Cue::Timer) < 10);
}

#[test]
fn few_streams_race_at_the_idle_workers_of_a_starved_fleet() {
    let races = second_tries(0.1, || Cue::Update(Update::Lagging(40 * SECOND)));
    assert!((1..10).contains(&races), "{races}");
}

#[test]
fn a_stream_leaves_a_frozen_worker_in_time_though_a_starved_fleets_budget_is_spent() {
    let mut rig = streaming_among(FLEET);
    rig.router.workers = 0..1;
    rig.begin_answer(true);
    rig.router.workers = 1..FLEET;
    rig.run_for(5, 0.1);
    (0..100).for_each(|_| rig.router.pool.spend_on_retry(60.0));
    rig.start(Cue::Timer);
}

#[test]
fn new_requests_wait_while_most_workers_are_starved_and_no_longer() {
    let mut rig = Rig::new(FLEET);
    let mut open = Vec::new();
    let mut is_placed = |rig: &mut Rig| {
        let is_placed = matches!(rig.step(Cue::Timer), Action::Start(_));
        let last = std::mem::replace(&mut rig.request, request(rig.router.now, Duration::ZERO));
        open.extend(is_placed.then_some(last));
        is_placed
    };
    assert!((0..100).all(|_| is_placed(&mut rig)));
    for (share, seconds, placed) in [(0.97, 3, true), (0.8, 2, false), (1.0, 2, true)] {
        rig.run_for(seconds, share);
        rig.request = request(rig.router.now, Duration::ZERO);
        assert_eq!(is_placed(&mut rig), placed, "{share}");
    }
}
