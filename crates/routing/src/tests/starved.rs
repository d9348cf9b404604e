//! A large fleet in which some workers are short of CPU.

use quillpath_core::wire::{Event, ExtentId};

use super::request::at_pace;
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
