//! Ledgers that were begun apart, and have caches for the same keys.

use super::upgrade::old_store;
use super::*;

/// A tenant that has a key, and one of a router without a file.
fn caches(router: &mut Node) -> [Tenant; 2] {
    ["a", "keyless"].map(|name| router.serve(name))
}

fn router_at(clock: Duration) -> Node {
    let mut router = Node::new(fastrand::u64(..), clock);
    router.read("a1");
    caches(&mut router);
    router
}

fn store_with(ledger: Ledger) -> Node {
    let mut store = Node { ledger, ..Node::default() };
    store.ledger.note_store();
    store
}

fn settle(one: &mut Node, other: &mut Node) {
    for _ in 0..2 {
        one.meet(other);
        one.wait(READING);
    }
}

#[test]
fn a_disk_from_another_cluster_changes_no_cache() {
    let mut contested = router_at(Duration::ZERO);
    contested.weight = u64::MAX;
    contested.hear(&router_at(START).ledger);
    for disk in [router_at(Duration::ZERO).ledger, contested.ledger, old_store()] {
        let mut router = router_at(START);
        router.meet(&mut store_with(Ledger::default()));
        let (before, mut store) = (caches(&mut router), store_with(disk));
        // A new router hears the disk first, and takes its side.
        let mut new = Node::listing("a1");
        new.meet(&mut store);
        router.wait(TIME_TO_REMOVE);
        settle(&mut router, &mut store);
        assert_eq!(caches(&mut router), before);
        settle(&mut router, &mut new);
        assert!(caches(&mut router) == before && caches(&mut new) == before);
    }
}

#[test]
fn a_store_that_is_late_after_a_restart_brings_its_caches_back() {
    let mut earlier = router_at(START);
    let mut store = store_with(earlier.ledger.clone());
    let mut router = router_at(Duration::ZERO);
    settle(&mut router, &mut store);
    assert_eq!(caches(&mut router), caches(&mut earlier));
}

#[test]
fn a_late_store_brings_back_the_caches_of_tenants_that_were_not_served_meanwhile() {
    let mut earlier = router_at(START);
    let (mut store, mut router) = (store_with(earlier.ledger.clone()), Node::listing("a1"));
    router.meet(&mut store_with(Ledger::default()));
    let served = router.serve("another");
    settle(&mut router, &mut store);
    assert!(caches(&mut router) == caches(&mut earlier) && router.serve("another") == served);
}

#[test]
fn a_request_at_a_new_router_with_a_slow_clock_changes_no_cache() {
    let (mut router, mut new) = (router_at(START), router_at(Duration::ZERO));
    router.wait(TIME_TO_REMOVE);
    let before = caches(&mut router);
    settle(&mut router, &mut new);
    assert!(caches(&mut router) == before && caches(&mut new) == before);
}
