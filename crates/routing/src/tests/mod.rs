//! The pool under threads. The simulator tests its decisions.

mod attempts;
mod bypass;
mod credit;
mod driver;
mod engine;
mod hedging;
mod order;
mod own;
mod request;
mod starved;
mod waits;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use self::driver::{Action, Cue, Driver};
use super::*;
use quillpath_core::wire::Paces;
use quillpath_index::Index;

const WORKERS: u32 = 6;

fn member(slot: Slot) -> Member {
    Member { name: slot.0.to_string().into(), address: "nowhere".into() }
}

fn idle() -> Load {
    Load { paces: Paces::stand_in(1e6), ..Load::default() }
}

#[test]
fn requests_are_placed_and_no_prefix_is_left_in_flight_while_workers_report_come_and_go() {
    let (pool, index, leases) = (&Pool::new(1), &Index::new(usize::MAX), &Leases::default());
    let (tenant, done) = (&Tenant::new("tenant"), &AtomicBool::new(false));
    let prompts: &[Vec<_>] = &[1, 2, 3].map(|n| BlockKey([n; 16]).chain(&[0; 4096]).collect());
    for slot in (0..WORKERS).map(Slot) {
        leases.answered(slot, Time::ZERO);
        leases.credit_until(slot, Time::ZERO + quillpath_index::stream::LEASE);
        pool.join(slot, member(slot));
        pool.report(Time::ZERO, slot, idle());
    }
    let decide = move |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        for _ in 0..20_000 {
            let keys = &prompts[rng.usize(..prompts.len())];
            let lookup = &index.lookup(keys);
            let query = Query { now: Time::ZERO, tenant, keys, tokens: 4096, lookup, leases };
            let search = Search { rank: Rank(rng.u64(..)), left: DEADLINE, ..Search::default() };
            let ticket = pool.door.enter(Time::ZERO, tenant.tag(), 1.0, false);
            let route = pool.route(&query, search, &ticket, |_| true).expect("worker 0 stays");
            assert!(route.plan.peer.is_none_or(|peer| peer != member(route.slot)));
            pool.report(Time::ZERO, Slot(rng.u32(..WORKERS)), idle());
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for slot in (1..WORKERS).map(Slot).cycle().take_while(|_| !done.load(Relaxed)) {
                pool.leave(slot);
                pool.join(slot, member(slot));
                pool.report(Time::ZERO, slot, idle());
            }
        });
        let deciders = [1, 2, 3].map(|seed| scope.spawn(move || decide(seed)));
        let outcomes = deciders.map(|decider| decider.join());
        done.store(true, Relaxed);
        assert!(outcomes.iter().all(Result::is_ok));
    });
    assert_eq!(pool.loads().count(), WORKERS as usize);
    (0..WORKERS).for_each(|slot| pool.pong(Time::ZERO, Slot(slot), Time::ZERO));
    (0..WORKERS).for_each(|slot| pool.report(Time::ZERO, Slot(slot), idle()));
    for keys in prompts {
        assert_eq!(pool.in_flight.deepest(keys, usize::MAX, 0, |_, _| true), []);
    }
}

#[test]
fn a_turn_joins_the_busier_worker_at_which_its_sessions_last_turn_is_queued() {
    let (pool, index, leases) = (Pool::new(1), Index::new(usize::MAX), &Leases::default());
    let (now, tenant) = (Time::ZERO, &Tenant::new("tenant"));
    let keys: &Vec<_> = &BlockKey([1; 16]).chain(&[0; 320]).collect();
    let query = Query { now, tenant, keys, tokens: 320, lookup: &index.lookup(keys), leases };
    for slot in [Slot(0), Slot(1)] {
        leases.answered(slot, now);
        pool.join(slot, member(slot));
    }
    for (queued, chosen) in [(keys[1], Slot(0)), (keys[0], Slot(1))] {
        pool.report(now, Slot(0), idle());
        pool.report(
            now,
            Slot(1),
            Load { latency: 0.5, next_blocks: vec![queued.short_hash()], ..idle() },
        );
        let search = Search { left: DEADLINE, ..Search::default() };
        let ticket = pool.door.enter(now, tenant.tag(), 1.0, false);
        assert_eq!(pool.route(&query, search, &ticket, |_| true).unwrap().slot, chosen);
    }
}
