//! Routers that sample one file while it changes faster than their news travels.

use std::collections::VecDeque;

use fastrand::Rng;

use super::*;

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
#[should_panic(expected = "lagging_files_swell_ledger")]
fn so_they_do_if_routers_files_lag() {
    assert!((0..3).all(|seed| race(seed, 4, EDITS, 2, 2)), "lagging_files_swell_ledger");
}

#[test]
#[should_panic(expected = "toggled_keys_lose_cache")]
fn so_they_do_if_other_keys_are_suspended_and_put_back() {
    let keys = |edit| {
        let (mut rng, mut keys) = (Rng::with_seed(0), Keys::from([key(0)]));
        (0..edit).for_each(|_| keys = &keys ^ &Keys::from([key(rng.u32(1..5))]));
        keys
    };
    assert!((0..3).all(|seed| race_over(keys, seed, 8, 5, 0)), "toggled_keys_lose_cache");
}

#[test]
#[should_panic(expected = "key_history_stops_cluster")]
fn a_tenant_that_is_given_many_keys_one_by_one_fits_a_message() {
    let mut router = Node::listing("a1");
    router.serve("a");
    for edit in 0..100 {
        router.file = [("a".into(), (0..20_000 + edit).map(key).collect())].into();
        router.wait(READING);
    }
    let size = |part: &Ledger| postcard::to_stdvec(part).unwrap().len();
    let largest = router.ledger.into_parts().iter().map(size).max();
    assert!(largest < Some(crate::wire::frame::MAX_FRAME_BYTES), "key_history_stops_cluster");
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
