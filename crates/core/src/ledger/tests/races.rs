//! Routers that sample one file while it changes faster than their news travels.

use std::collections::VecDeque;

use fastrand::Rng;

use super::*;
use crate::ledger::trail::{LONGEST_LIST, MOST_ENTRIES};
use crate::wire::frame::MAX_FRAME_BYTES;

const EDITS: u32 = 100;

/// Key 0 stays throughout. Each edit adds a key, and drops the oldest if there are over `most` others.
fn keys_at(edit: u32, most: u32) -> Keys {
    // Ids are hashes, whose order is not that of the edits.
    (edit.saturating_sub(most) + 1..=edit).chain([0]).map(|it| key(it.reverse_bits())).collect()
}

/// Whether the cache is kept. Each router reads every fifth edit, from a file that is up to `lag`
/// edits behind. News takes up to `delay` edits.
fn race(seed: u64, routers: usize, most: u32, delay: u32, lag: u32) -> bool {
    race_over(|edit| keys_at(edit, most), seed, routers, delay, lag)
}

fn race_over(keys: impl Fn(u32) -> Keys, seed: u64, routers: usize, delay: u32, lag: u32) -> bool {
    let mut rng = Rng::with_seed(seed);
    let mut nodes = Vec::from_iter((0..routers).map(|_| Node::new(rng.u64(..), START)));
    let read = |node: &mut Node, edit| {
        node.file = [("a".into(), keys(edit))].into();
        node.wait(READING);
    };
    nodes.iter_mut().for_each(|node| read(node, 0));
    let first = nodes[0].serve("a");
    let (mut hub, mut past) = (nodes[0].ledger.clone(), VecDeque::new());
    nodes.iter_mut().for_each(|node| node.hear(&hub));
    let phases = Vec::from_iter((0..routers).map(|_| rng.u32(..5)));
    for edit in 1..=EDITS + 5 {
        nodes.iter().for_each(|node| hub.merge(&node.ledger));
        past.push_front(hub.clone());
        past.truncate(delay as usize + 1);
        for (node, phase) in nodes.iter_mut().zip(&phases) {
            node.hear(&past[rng.usize(..past.len())]);
            if edit % 5 == *phase {
                read(node, edit.saturating_sub(rng.u32(..=lag)).min(EDITS));
            }
            if node.serve("a") != first {
                return false;
            }
        }
    }
    true
}

#[test]
fn quick_edits_that_keep_a_key_keep_the_cache() {
    for (routers, most, delay) in [(2, 5, 2), (4, EDITS, 2), (8, 1, 5), (8, 5, 10)] {
        assert!((0..3).all(|seed| race(seed, routers, most, delay, 0)), "{routers} routers");
    }
}

#[test]
fn so_they_do_if_routers_files_lag() {
    assert!((0..3).all(|seed| race(seed, 4, EDITS, 2, 2)));
}

#[test]
fn so_they_do_if_other_keys_are_suspended_and_put_back() {
    let keys = |edit| {
        let (mut rng, mut keys) = (Rng::with_seed(0), Keys::from([key(0)]));
        (0..edit).for_each(|_| keys = &keys ^ &Keys::from([key(rng.u32(1..5))]));
        keys
    };
    assert!((0..3).all(|seed| race_over(keys, seed, 8, 5, 0)));
}

#[test]
fn a_tenant_that_is_given_many_keys_one_by_one_fits_a_message() {
    let mut router = Node::listing("a1");
    router.serve("a");
    for edit in 0..100 {
        router.file = [("a".into(), (0..20_000 + edit).map(key).collect())].into();
        router.wait(READING);
    }
    let size = |part: &Ledger| postcard::to_stdvec(part).unwrap().len();
    let largest = router.ledger.into_parts().iter().map(size).max();
    assert!(largest < Some(MAX_FRAME_BYTES));
}

#[test]
fn a_key_that_was_revoked_between_two_forks_is_a_strangers() {
    let (mut one, mut other, first) = super::edits::pair();
    for files in [["a12", "a13"], ["a1234", "a1234"], ["a14", "a15"], ["a145", "a145"]] {
        one.read(files[0]);
        other.read(files[1]);
        one.meet(&mut other);
    }
    assert_eq!(one.serve("a"), first);
    one.read("a2");
    one.meet(&mut other);
    assert!(one.serve("a") != first);
}

fn largest_part(ledger: &Ledger) -> usize {
    let size = |part: &Ledger| postcard::to_stdvec(part).unwrap().len();
    ledger.clone().into_parts().iter().map(size).max().unwrap()
}

#[test]
fn a_tenant_whose_keys_outgrow_a_trail_starts_afresh_and_fits_a_message() {
    let (mut router, mut caches) = (Node::listing("a1"), Vec::new());
    let step = LONGEST_LIST as u32 / 2;
    // Each edit keeps half of the keys, and the last is longer than a trail follows.
    for (edit, halves) in (0..40).map(|edit| (edit, 2)).chain([(40, 60)]) {
        router.file =
            [("a".into(), (edit * step..(edit + halves) * step).map(key).collect())].into();
        router.wait(READING);
        caches.push(router.serve("a"));
        assert!(largest_part(&router.ledger) < MAX_FRAME_BYTES / 4);
    }
    assert!(caches[0] == caches[8] && caches[0] != caches[MOST_ENTRIES / step as usize]);
}

#[test]
fn a_name_with_many_large_holders_travels_in_parts() {
    let (mut router, mut store) = (Node::listing("a1"), Ledger::default());
    let keys = |holder: u32| (holder << 16..(holder + 1) << 16).map(key).collect();
    (0..30).for_each(|holder| router.ledger.enrol("a", &keys(holder), START));
    router.ledger.purge("a", START);
    assert!(largest_part(&router.ledger) < MAX_FRAME_BYTES / 4);
    for part in router.ledger.clone().into_parts() {
        store.merge(&part);
        assert!(store.has_retirements());
    }
    assert!(router.ledger.news_for(&store).is_empty());
}

#[test]
fn keys_that_a_closed_trail_has_forgotten_do_not_lead_back_to_its_cache() {
    let (mut router, late) = (Node::listing("a1"), Keys::from([key(5000)]));
    let all = Keys::from_iter((0..=5000).map(key));
    let caches = [&late, &all, &[key(6000)].into(), &late].map(|keys| {
        router.file = [("a".into(), keys.clone())].into();
        router.wait(READING);
        router.serve("a")
    });
    assert!(caches[0] == caches[1] && caches[0] != caches[3]);
}
