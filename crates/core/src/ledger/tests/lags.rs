//! Routers that missed edits which others saw, or that no router saw.

use super::edits::{EDITS, pair, single};
use super::*;
use crate::ledger::roster::TIME_TO_GIVE_UP;

fn read_and_tell(router: &mut Node, file: &str, other: &mut Node) {
    router.read(file);
    router.meet(other);
    other.wait(READING);
    router.meet(other);
}

/// Reads `file` before it hears of anything, and says what it then knows.
fn come_back(absent: &mut Node, file: &str, awake: &mut Node) -> Retired {
    absent.restart(1, ClusterId::default());
    absent.read(file);
    let at_first = absent.ledger.retired();
    absent.meet(awake);
    absent.meet(awake);
    at_first
}

#[test]
fn a_router_that_was_down_for_a_rotation_never_ends_the_holder() {
    let (mut awake, mut absent, first) = pair();
    awake.read("a12");
    awake.read("a2");
    assert!(!come_back(&mut absent, "a2", &mut awake).covers(first.owner()));
    assert!(absent.serve("a") == first && awake.serve("a") == first);
}

#[test]
fn a_router_that_was_down_for_a_hand_over_does_not_revive_the_holder() {
    let (mut awake, mut absent, first) = pair();
    awake.read("a2");
    let next = awake.serve("a");
    awake.read("a21");
    come_back(&mut absent, "a21", &mut awake);
    assert!(absent.serve("a") == next && awake.serve("a") == next);
    // The other may be one step into a rotation, whose first this one skipped.
    awake.wait(TIME_TO_GIVE_UP + READING);
    assert!(awake.erases(&first));
}

#[test]
fn an_edit_that_a_router_finds_at_its_start_counts_at_once() {
    for (files, is_kept) in [(["a12", "a2"], true), (["a2", "a2"], false), (["a2", "a1"], false)] {
        let (mut router, first) = single();
        for file in files {
            router.restart(1, ClusterId::default());
            router.read(file);
        }
        assert_eq!(router.serve("a") == first, is_kept);
        assert_eq!(router.erases(&first), !is_kept);
    }
}

/// Whether the cache is kept throughout. `hear` is how the second router learns of the first one's files.
fn outlasts_a_put_back(hear: fn(&mut Node, &Ledger), (files, late): (&[&str], &[&str])) -> bool {
    let (mut prompt, mut lagging, first) = pair();
    for file in files {
        prompt.read(file);
        hear(&mut lagging, &prompt.ledger);
        prompt.hear(&lagging.ledger);
    }
    let is_kept = |file: &&str| {
        read_and_tell(&mut lagging, file, &mut prompt);
        prompt.serve("a") == first
    };
    late.iter().all(is_kept) && lagging.serve("a") == first
}

#[test]
fn a_key_that_was_put_back_does_not_make_an_old_file_look_new() {
    for late in [&["a13", "a3"][..], &["a3"]] {
        let files = ["a12", "a1", "a13", "a3"];
        assert!(outlasts_a_put_back(Node::hear_only, (&files, late)), "{late:?}");
    }
    for files in [&["a12", "a2", "a12", "a2"][..], &["a12", "a2", "a12"]] {
        assert!(outlasts_a_put_back(Node::hear_only, (files, &["a2"])), "{files:?}");
    }
    assert!(outlasts_a_put_back(Node::hear, (&["a12", "a1", "a13"], &["a12", "a13", "a3"])));
}

/// Each reading of the second router's first list is also that of a file which has revoked the others.
#[test]
#[should_panic(expected = "lagging_router_skips_overlap")]
fn nor_does_it_at_a_router_whose_file_lags_and_then_skips() {
    let histories = [
        (&["a12", "a2", "a12", "a2"][..], &["a2"][..]),
        (&["a12", "a2", "a12"], &["a2"]),
        (&["a12", "a1", "a13", "a3"], &["a12", "a3"]),
    ];
    let is_kept = histories.into_iter().any(|it| outlasts_a_put_back(Node::hear, it));
    assert!(is_kept, "lagging_router_skips_overlap");
}

#[test]
fn a_key_that_was_revoked_as_the_router_was_replaced_is_a_strangers() {
    for is_replaced_again in [false, true] {
        let (mut old, _, first) = pair();
        old.read("a12");
        let mut new = Node::listing("a1");
        read_and_tell(&mut old, "a12", &mut new);
        assert_eq!(new.serve("a"), first);
        if is_replaced_again {
            new.roster = Roster::default();
        }
        new.read("a2");
        assert_ne!(new.serve("a"), first);
    }
}

#[test]
fn a_new_router_whose_file_lags_does_not_spoil_a_rotation() {
    for (early, late) in [(&["a12"][..], &["a12", "a2"][..]), (&["a12", "a2"], &["a2"])] {
        let (mut prompt, first) = single();
        early.iter().for_each(|file| _ = prompt.read(file));
        let mut lagging = Node::listing("a1");
        read_and_tell(&mut prompt, early.last().unwrap(), &mut lagging);
        read_and_tell(&mut prompt, "a2", &mut lagging);
        late.iter().for_each(|file| read_and_tell(&mut lagging, file, &mut prompt));
        assert!(prompt.serve("a") == first && lagging.serve("a") == first, "{early:?}");
    }
}

/// The second router's `a1` is a revocation that the first missed, or else a stale file.
#[test]
fn a_cache_that_may_have_changed_hands_is_out_of_reach_and_not_erased() {
    for is_new in [false, true] {
        let (mut prompt, mut other, first) = pair();
        read_and_tell(&mut prompt, "a12", &mut other);
        if is_new {
            other.roster = Roster::default();
        } else {
            read_and_tell(&mut other, "a12", &mut prompt);
            ["a1", "a12"].iter().for_each(|file| read_and_tell(&mut prompt, file, &mut other));
        }
        read_and_tell(&mut other, "a1", &mut prompt);
        read_and_tell(&mut prompt, "a2", &mut other);
        assert_ne!(prompt.serve("a"), first);
        read_and_tell(&mut other, "a2", &mut prompt);
        assert!(prompt.serve("a") != first && other.serve("a") == prompt.serve("a"));
        assert!(!prompt.erases(&first) && !other.erases(&first));
    }
}

#[test]
fn a_hand_over_is_erased_once_the_other_router_has_seen_it_or_left_or_is_given_up() {
    for ending in 0..3 {
        let (mut router, mut other, first) = pair();
        read_and_tell(&mut router, "a2", &mut other);
        router.wait(TIME_TO_GIVE_UP - READING * 2);
        assert!(router.serve("a") != first && !router.erases(&first));
        match ending {
            0 => _ = other.read("a2"),
            1 => other.roster.move_to(None, &mut other.ledger),
            _ => _ = router.wait(READING * 4),
        }
        router.meet(&mut other);
        assert!(router.erases(&first) && other.erases(&first));
    }
}

/// Whether the cache is kept. The old router and the new one run side by side for a while.
fn outlasts_roll_outs(files: &[&str], is_stopped: bool) -> bool {
    let (mut router, first) = single();
    for file in files {
        let mut old = std::mem::replace(&mut router, Node::listing(file));
        old.meet(&mut router);
        if is_stopped {
            old.meet(&mut router);
            old.roster.move_to(None, &mut old.ledger);
            old.meet(&mut router);
        }
    }
    router.serve("a") == first
}

/// The killed router may be the only one whose file is up to date.
#[test]
#[should_panic(expected = "killed_router_bars_later_keys")]
fn routers_that_are_killed_at_every_edit_keep_a_cache_while_keys_overlap() {
    let histories = [&["a12", "a1", "a12", "a2"][..], &["a12", "a2", "a12", "a1", "a13", "a3"]];
    let is_kept = histories.into_iter().any(|it| outlasts_roll_outs(it, false));
    assert!(is_kept, "killed_router_bars_later_keys");
}

#[test]
fn routers_that_are_replaced_at_every_edit_keep_a_cache_while_keys_overlap() {
    for (files, is_kept) in [
        (&["a12", "a1", "a12", "a2"][..], true),
        (&["a12", "a2", "a12", "a1", "a13", "a3"], true),
        (&["a12", "a1", "a2"], false),
        (&["a12", "a2", "a1"], false),
        (&["a2", "a12"], false),
    ] {
        assert_eq!(outlasts_roll_outs(files, true), is_kept, "{files:?}");
        assert!(is_kept || !outlasts_roll_outs(files, false), "{files:?}");
    }
}

#[test]
fn routers_on_three_versions_of_a_file_begin_few_holders() {
    let mut routers = ["a1", "a12", "a2"].map(Node::listing);
    let mut served = std::collections::BTreeSet::new();
    for _ in 0..20 {
        served.insert(routers[0].serve("a"));
        let [first, others @ ..] = &mut routers;
        others.iter_mut().for_each(|other| first.meet(other));
        routers.rotate_left(1);
    }
    assert!(served.len() <= 4, "{served:?}");
}

#[test]
fn a_late_reading_of_a_keys_addition_does_not_undo_its_revocation() {
    for (files, late) in [
        (&["a12", "a1"][..], &["a12"][..]),
        (&["a12", "a123", "a13", "a1"], &["a12", "a123"]),
        (&["a13", "a1", "a12", "a1", "a14"], &["a13", "a1", "a12"]),
    ] {
        let (mut prompt, mut lagging, first) = pair();
        files.iter().for_each(|file| read_and_tell(&mut prompt, file, &mut lagging));
        late.iter().for_each(|file| read_and_tell(&mut lagging, file, &mut prompt));
        read_and_tell(&mut prompt, "a2", &mut lagging);
        read_and_tell(&mut lagging, "a2", &mut prompt);
        assert!(prompt.serve("a") != first && lagging.serve("a") != first, "{files:?}");
        prompt.wait(TIME_TO_GIVE_UP + READING);
        assert!(prompt.erases(&first), "{files:?}");
    }
}

#[test]
fn nor_does_one_at_a_router_that_met_the_holder_after_the_addition() {
    for is_met_after_revocation in [false, true] {
        let [mut prompt, mut lagging] = ["a1"; 2].map(Node::listing);
        prompt.meet(&mut lagging);
        prompt.read("a12");
        let first = prompt.serve("a");
        if !is_met_after_revocation {
            read_and_tell(&mut prompt, "a12", &mut lagging);
        }
        read_and_tell(&mut prompt, "a1", &mut lagging);
        read_and_tell(&mut lagging, "a12", &mut prompt);
        read_and_tell(&mut prompt, "a2", &mut lagging);
        read_and_tell(&mut lagging, "a2", &mut prompt);
        assert!(prompt.serve("a") != first && lagging.serve("a") != first);
    }
}

#[test]
fn a_stale_file_does_not_excuse_a_hand_over_to_a_key_that_was_seen_to_be_revoked() {
    for way in ["new folder", "unseen list", "first request"] {
        let [mut prompt, mut lagging] = ["a123"; 2].map(Node::listing);
        if way != "first request" {
            prompt.serve("a");
        }
        prompt.meet(&mut lagging);
        read_and_tell(&mut prompt, "a1", &mut lagging);
        let first = prompt.serve("a");
        match way {
            "new folder" => lagging = Node::listing("a123"),
            "unseen list" => _ = lagging.read("a12"),
            _ => {}
        }
        lagging.meet(&mut prompt);
        prompt.meet(&mut lagging);
        read_and_tell(&mut prompt, "a2", &mut lagging);
        read_and_tell(&mut lagging, "a2", &mut prompt);
        assert!(prompt.serve("a") != first && lagging.serve("a") != first, "{way}");
    }
}

#[test]
fn a_new_router_on_a_stale_file_keeps_a_revoked_key_from_the_cache_by_itself() {
    let (mut prompt, first) = single();
    ["a12", "a1"].iter().for_each(|file| _ = prompt.read(file));
    let mut new = Node::listing("a12");
    new.meet(&mut prompt);
    new.read("a2");
    assert!(new.serve("a") != first);
}

/// The readings are also those of a rotation that is retried by a roll-out.
#[test]
#[should_panic(expected = "hand_over_looks_like_rotation")]
fn a_revoked_key_is_a_strangers_after_a_stale_file_though_its_witness_has_stopped() {
    let (mut prompt, first) = single();
    ["a12", "a1"].iter().for_each(|file| _ = prompt.read(file));
    prompt.roster.move_to(None, &mut prompt.ledger);
    let mut new = Node::listing("a12");
    new.hear(&prompt.ledger);
    new.read("a2");
    assert!(new.serve("a") != first, "hand_over_looks_like_rotation");
}

#[test]
fn a_reading_from_before_a_restart_brings_no_revoked_key_back() {
    let [mut prompt, mut stopped] = ["a12"; 2].map(Node::listing);
    prompt.meet(&mut stopped);
    prompt.read("a1");
    let first = prompt.serve("a");
    stopped.restart(1, ClusterId::default());
    stopped.read("a2");
    stopped.hear(&prompt.ledger);
    assert_ne!(stopped.serve("a"), first);
}

#[test]
fn a_router_that_is_out_of_touch_does_not_take_itself_for_the_only_one() {
    let (mut absent, first) = single();
    let mut new = Node::listing("a1");
    new.hear(&absent.ledger);
    ["a12", "a2"].iter().for_each(|file| _ = new.read(file));
    absent.roster.is_out_of_touch = true;
    absent.read("a2");
    absent.wait(TIME_TO_GIVE_UP + READING);
    absent.meet(&mut new);
    absent.roster.is_out_of_touch = false;
    absent.wait(READING);
    assert!(absent.serve("a") == first && new.serve("a") == first);
}

#[test]
fn a_holder_that_began_beside_a_stale_file_is_erased_after_the_next_hand_over() {
    for is_stopped in [false, true] {
        let (mut prompt, mut lagging, _) = pair();
        prompt.read("a2");
        let second = prompt.serve("a");
        prompt.meet(&mut lagging);
        if is_stopped {
            read_and_tell(&mut lagging, "a2", &mut prompt);
            lagging.roster.move_to(None, &mut lagging.ledger);
        }
        read_and_tell(&mut prompt, "a3", &mut lagging);
        if !is_stopped {
            read_and_tell(&mut lagging, "a3", &mut prompt);
        }
        assert!(prompt.erases(&second));
    }
}

#[test]
fn a_stale_file_erases_no_holder_that_another_router_lists() {
    let (mut prompt, first) = single();
    let mut stale = Node::listing("a7");
    for file in ["a7", "a78"] {
        read_and_tell(&mut stale, file, &mut prompt);
        stale.wait(TIME_TO_GIVE_UP + READING);
        assert!(!stale.erases(&first));
    }
    prompt.roster.move_to(None, &mut prompt.ledger);
    read_and_tell(&mut stale, "a78", &mut prompt);
    assert_eq!(prompt.serve("a"), first);
}

#[test]
fn a_hand_over_that_only_new_routers_find_is_erased_in_the_end() {
    let (mut old, first) = single();
    let mut new = Node::listing("a2");
    old.roster.move_to(None, &mut old.ledger);
    new.hear(&old.ledger);
    assert!(new.serve("a") != first && !new.erases(&first));
    new.wait(TIME_TO_GIVE_UP + READING);
    assert!(new.erases(&first));
}

#[test]
fn a_hand_over_that_only_new_routers_find_is_erased_though_the_name_is_then_shut_out() {
    let is_erased_beside = |file| {
        let (mut old, first) = single();
        let mut new = Node::listing("a2 b9");
        old.roster.move_to(None, &mut old.ledger);
        new.hear(&old.ledger);
        new.read("b9");
        new.wait(TIME_TO_REMOVE);
        new.read(file);
        new.wait(TIME_TO_GIVE_UP + READING);
        new.erases(&first)
    };
    assert!(is_erased_beside("b9") && is_erased_beside("a3 b9"));
    assert!(is_erased_beside("a b9"), "shut_out_name_keeps_earlier_holder");
}

#[test]
fn a_name_that_goes_back_to_its_first_key_keeps_what_it_caches_next() {
    let (mut prompt, mut lagging, first) = pair();
    for file in ["a12", "a2"] {
        read_and_tell(&mut prompt, file, &mut lagging);
        read_and_tell(&mut lagging, file, &mut prompt);
    }
    prompt.read("a1");
    let next = prompt.serve("a");
    read_and_tell(&mut prompt, "a1", &mut lagging);
    assert!(next != first && prompt.serve("a") == next);
    read_and_tell(&mut lagging, "a1", &mut prompt);
    assert!(lagging.serve("a") == next && prompt.erases(&first));
}

#[test]
fn edits_that_every_router_reads_keep_the_cache_or_erase_it_at_once() {
    for (files, is_kept) in EDITS {
        let (mut one, mut other, first) = pair();
        for file in files {
            read_and_tell(&mut one, file, &mut other);
            read_and_tell(&mut other, file, &mut one);
        }
        for router in [&mut one, &mut other] {
            assert_eq!(router.erases(&first), !is_kept, "{files:?}");
            let last = router.serve("a");
            assert_eq!(root(&last) == root(&first), is_kept, "{files:?}");
            assert_eq!(router.ledger.is_one_holder(&first, &last), is_kept, "{files:?}");
        }
    }
}

#[test]
#[should_panic(expected = "replaced_holder_waits_an_hour")]
fn a_hand_over_is_erased_at_once_beside_a_router_that_was_killed() {
    let (mut router, _killed, first) = pair();
    router.read("a2");
    assert_ne!(router.serve("a"), first);
    assert!(router.erases(&first), "replaced_holder_waits_an_hour");
}

/// The last router's readings are also those of a file that revoked key 2 and then gave it the name.
#[test]
#[should_panic(expected = "stale_new_router_erases_rotated_tenant")]
fn a_new_router_that_skips_the_overlap_does_not_spoil_a_rotation() {
    let (mut prompt, first) = single();
    prompt.read("a12");
    let mut lagging = Node::listing("a1");
    read_and_tell(&mut prompt, "a12", &mut lagging);
    read_and_tell(&mut prompt, "a2", &mut lagging);
    read_and_tell(&mut lagging, "a2", &mut prompt);
    assert!(prompt.serve("a") == first, "stale_new_router_erases_rotated_tenant");
}

/// The absent router's readings are also those of a file that revoked key 2 and then gave it the name.
#[test]
#[should_panic(expected = "stale_reading_breaks_rotation")]
fn a_router_that_missed_a_holders_beginning_may_be_the_first_to_read_its_rotation() {
    let is_kept = |is_first: bool| {
        let (mut prompt, mut absent) = (Node::listing("a1"), Node::listing("a1"));
        prompt.meet(&mut absent);
        prompt.read("a12");
        let first = prompt.serve("a");
        absent.read("a2");
        if is_first {
            absent.meet(&mut prompt);
        }
        read_and_tell(&mut prompt, "a2", &mut absent);
        prompt.serve("a") == first
    };
    assert!(is_kept(false));
    assert!(is_kept(true), "stale_reading_breaks_rotation");
}

/// The first router has seen key 2 revoked, and then given the name. The second's file may be late.
#[test]
#[should_panic(expected = "put_back_at_newer_router")]
fn a_rotation_is_retried_at_a_router_that_missed_the_first_attempt() {
    let is_kept = |is_added_later: bool, is_away: bool| {
        let (mut older, mut newer, first) = pair();
        for file in ["a12", "a1"] {
            read_and_tell(&mut older, file, &mut newer);
            read_and_tell(&mut newer, file, &mut older);
        }
        if is_added_later {
            newer.roster.move_to(None, &mut newer.ledger);
            older.hear(&newer.ledger);
            newer = Node::listing("a1");
            newer.meet(&mut older);
        }
        if !is_away {
            read_and_tell(&mut older, "a12", &mut newer);
        }
        ["a12", "a2"].iter().for_each(|file| _ = newer.read(file));
        come_back(&mut older, "a2", &mut newer);
        newer.serve("a") == first
    };
    assert!(is_kept(false, false) && is_kept(true, false));
    assert!(is_kept(false, true) || is_kept(true, true), "put_back_at_newer_router");
}

/// The first router's readings are also those of a hand-over to key 2, before key 1 was let in again.
#[test]
#[should_panic(expected = "rotation_finished_at_start_goes_cold")]
fn a_router_finds_a_rotations_last_step_at_its_start_while_the_other_is_down() {
    let (mut absent, mut other, first) = pair();
    other.read("a12");
    absent.restart(1, ClusterId::default());
    absent.read("a2");
    absent.hear(&other.ledger);
    assert!(absent.serve("a") == first, "rotation_finished_at_start_goes_cold");
}

/// The second router's readings are also those of a file that has yet to get key 2.
#[test]
fn a_router_that_missed_a_keys_addition_is_the_only_one_to_read_its_revocation() {
    let (mut one, mut other, first) = pair();
    one.read("a12");
    come_back(&mut other, "a1", &mut one);
    come_back(&mut one, "a2", &mut other);
    assert!(one.serve("a") != first);
}

/// The first router's readings are also those of a file that skipped to the end of a rotation.
#[test]
fn a_new_holder_keeps_its_own_cache_when_the_last_holders_key_is_let_in_for_a_while() {
    let (mut one, mut other, _) = pair();
    read_and_tell(&mut other, "a12", &mut one);
    one.read("a3");
    let next = one.serve("a");
    come_back(&mut other, "a13", &mut one);
    read_and_tell(&mut other, "a3", &mut one);
    assert!(one.serve("a") == next);
}

#[test]
fn ten_rotations_beside_files_that_lag_leave_a_small_entry() {
    let (mut rng, mut steps) = (fastrand::Rng::with_seed(3), [0; 6]);
    let mut routers = steps.map(|_| Node::new(rng.u64(..), START));
    while let Some(slowest) = steps.into_iter().min().filter(|&it| it < 20) {
        let at = rng.choice(Vec::from_iter((0..6).filter(|&it| steps[it] < slowest + 3))).unwrap();
        let keys = (0..=steps[at] % 2).map(|it| key(steps[at] / 2 + it)).collect();
        (routers[at].file, steps[at]) = ([("a".into(), keys)].into(), steps[at] + 1);
        routers[at].wait(READING);
        routers[at].serve("a");
        for (from, to) in (1..6).map(|it| (it, 0)).chain((1..6).map(|it| (0, it))) {
            let news = routers[from].ledger.clone();
            routers[to].hear(&news);
        }
    }
    let bytes = serde_json::to_vec(&routers[0].ledger).unwrap().len();
    assert!(bytes < 30_000, "{bytes} bytes");
}

/// Every edit keeps a key, and one router sees each. The other skips and restarts. Unless it `lags`, it
/// is away between its readings, and no key is used twice. Says whether the cache is kept throughout.
fn rotate_at_random(seed: u64, lags: bool) -> bool {
    let (mut rng, (mut prompt, other, first)) = (fastrand::Rng::with_seed(seed), pair());
    let (mut files, mut lagging, mut version) = (vec![file("a1")], other, 0);
    let mut is_kept = true;
    for step in 0..40 {
        match rng.u8(..8) {
            0..4 => {
                let mut keys = prompt.file["a"].clone();
                if keys.len() > 1 && rng.u8(..3) > 0 {
                    keys.remove(&rng.choice(keys.clone()).unwrap());
                } else {
                    keys.insert(key(if !lags || rng.bool() {
                        100 + step
                    } else {
                        rng.u32(49..52)
                    }));
                }
                prompt.file = [("a".into(), keys)].into();
                files.push(prompt.file.clone());
            }
            4 => lagging.restart(rng.u64(..), ClusterId::default()),
            _ => {
                version = files.len() - 1;
            }
        }
        lagging.file = files[version].clone();
        for _ in 0..2 {
            prompt.wait(READING);
            if lags {
                prompt.meet(&mut lagging);
            }
            if lags || version == files.len() - 1 {
                lagging.wait(READING);
            }
        }
        prompt.hear(&lagging.ledger);
        (if lags { Node::hear } else { Node::hear_only })(&mut lagging, &prompt.ledger);
        assert!(!prompt.erases(&first) && !lagging.erases(&first), "with seed {seed}: {files:?}");
        is_kept &= prompt.serve("a") == first;
    }
    is_kept
}

#[test]
fn a_router_that_skips_any_edits_of_a_rotation_erases_nothing() {
    (0..2000).for_each(|seed| _ = rotate_at_random(seed, true));
}

#[test]
fn a_router_that_is_away_for_any_edits_of_a_rotation_costs_no_cache() {
    (0..2000).for_each(|seed| assert!(rotate_at_random(seed, false), "seed {seed}"));
}

#[test]
#[should_panic(expected = "lagging_router_skips_overlap")]
fn nor_does_one_whose_file_lags_and_skips() {
    assert!((0..2000).all(|seed| rotate_at_random(seed, true)), "lagging_router_skips_overlap");
}

/// A new router, whose file lacks the name that `other` has served.
fn new_router_without_the_name(other: &mut Node) -> Node {
    let mut new = Node::listing("b9");
    new.meet(other);
    new.wait(TIME_TO_REMOVE + READING);
    new.meet(other);
    new
}

#[test]
fn a_name_that_no_router_lists_is_erased_and_one_that_some_router_lists_is_not() {
    for has_caught_up in [false, true] {
        let (mut old, first) = single();
        let mut new = new_router_without_the_name(&mut old);
        new.wait(TIME_TO_GIVE_UP + READING);
        assert!(!new.erases(&first) && !old.erases(&first));
        if has_caught_up {
            read_and_tell(&mut new, "a1 b9", &mut old);
        }
        old.roster.move_to(None, &mut old.ledger);
        new.hear(&old.ledger);
        let mut last = new_router_without_the_name(&mut new);
        // The old router may only be restarting.
        assert!(!last.erases(&first) && !new.erases(&first));
        last.wait(TIME_TO_GIVE_UP + READING);
        assert_eq!(last.erases(&first), !has_caught_up);
    }
}

/// The killed router may only be cut off, with a newer file.
#[test]
#[should_panic(expected = "new_router_misses_removal")]
fn a_name_that_is_deleted_as_its_router_is_killed_for_good_is_erased() {
    let (killed, first) = single();
    let mut new = new_router_without_the_name(&mut killed.clone());
    new.wait(TIME_TO_GIVE_UP + READING);
    assert!(new.erases(&first), "new_router_misses_removal");
}

#[test]
fn a_cache_that_a_late_store_brings_follows_the_edits_that_were_read_meanwhile() {
    // A holder of the last list may have begun with it.
    for (files, is_kept) in EDITS.into_iter().filter(|it| it.0.last() != Some(&"a1")) {
        let ((earlier, first), mut router) = (single(), Node::listing("a1 b9"));
        router.serve("b");
        files.iter().for_each(|file| _ = router.read(file));
        router.hear(&earlier.ledger);
        assert_eq!(router.serve("a") == first, is_kept, "{files:?}");
    }
}

#[test]
fn a_removal_ends_the_caches_that_a_late_router_began_for_earlier_keys() {
    let (mut prompt, mut late, _) = pair();
    read_and_tell(&mut prompt, "a2 b9", &mut late);
    let caches = [(); 3].map(|()| {
        let cache = late.serve("a");
        read_and_tell(&mut prompt, "a2 b9", &mut late);
        cache
    });
    prompt.read("b9");
    prompt.wait(TIME_TO_REMOVE);
    assert!(caches.iter().all(|it| prompt.erases(it)));
}

/// The second router reads key 1 alone, and the first reads key 2 alone before it hears of that. Both
/// then read `a12`, and the second reads what is `later`.
fn is_kept_after_disjoint_readings(later: &[&str]) -> bool {
    let (mut one, mut other) = (Node::listing("a12"), Node::listing("a1"));
    let first = one.serve("a");
    other.hear(&one.ledger);
    one.read("a2");
    one.meet(&mut other);
    read_and_tell(&mut one, "a12", &mut other);
    ["a12"].iter().chain(later).for_each(|file| read_and_tell(&mut other, file, &mut one));
    one.serve("a") == first
}

/// The file goes `a1`, `a12`, `a2`, `a12`.
#[test]
fn a_router_that_is_two_edits_late_with_a_rotation_that_is_rolled_back_costs_no_cache() {
    assert!(is_kept_after_disjoint_readings(&["a2", "a12"]));
}

/// The file goes `a12`, `a1`, `a2`, `a12`. If it goes on, the readings are those of the last test.
#[test]
#[should_panic(expected = "further_seeds_find_leaks")]
fn a_hand_over_of_which_two_routers_each_read_one_side_outlasts_the_old_keys_return() {
    assert!(!is_kept_after_disjoint_readings(&[]), "further_seeds_find_leaks");
}

/// The readings are also those of a new router whose file is from before the holder's time.
#[test]
#[should_panic(expected = "further_seeds_find_leaks")]
fn a_key_that_gets_its_name_back_starts_empty_though_only_a_new_router_saw_it_go() {
    let (mut away, first) = single();
    let mut new = Node::listing("a2");
    new.hear(&away.ledger);
    away.hear_only(&new.ledger);
    away.read("a1");
    assert!(away.serve("a") != first, "further_seeds_find_leaks");
}

/// The readings are also those of a name whose first request came after the last edit.
#[test]
#[should_panic(expected = "hand_over_looks_like_rotation")]
fn a_key_that_gets_its_name_back_starts_empty_though_its_first_request_went_unheard() {
    let [mut cut_off, mut other] = ["a1"; 2].map(Node::listing);
    cut_off.meet(&mut other);
    cut_off.meet(&mut other);
    let first = cut_off.serve("a");
    ["a2", "a1"].iter().for_each(|file| _ = other.read(file));
    assert!(other.serve("a") != first, "hand_over_looks_like_rotation");
}

/// The readings are also those of a file that went `a12`, `a1`, `a2` while the two were apart.
#[test]
#[should_panic(expected = "late_store_misses_rotation_begun_while_down")]
fn a_cache_that_a_late_store_brings_follows_a_rotation_that_began_while_all_were_down() {
    let ((earlier, first), mut router) = (single(), Node::listing("a12"));
    router.serve("a");
    router.read("a2");
    router.hear(&earlier.ledger);
    let served = router.serve("a");
    let mut caches = router.ledger.rivals(&served, &router.file["a"]).into_iter().chain([served]);
    assert!(caches.any(|it| it == first), "late_store_misses_rotation_begun_while_down");
}

fn start_and_link(router: &mut Node, file: &str, cluster: &Ledger) {
    router.restart(1, ClusterId::default());
    router.roster.is_out_of_touch = true;
    router.read(file);
    router.roster.is_out_of_touch = false;
    router.hear(cluster);
}

#[test]
#[should_panic(expected = "restored_router_erases_rotated_tenant")]
fn a_router_that_missed_a_whole_rotation_may_be_the_first_to_read_the_next_key() {
    let (mut router, first) = single();
    let mut restored = router.clone();
    ["a12", "a2"].iter().for_each(|file| _ = router.read(file));
    start_and_link(&mut restored, "a23", &router.ledger);
    assert!(restored.serve("a") == first, "restored_router_erases_rotated_tenant");
}

#[test]
#[should_panic(expected = "restored_router_delays_erasure")]
fn a_hand_over_that_a_restored_router_reads_first_is_erased_at_once() {
    let (mut router, first) = single();
    let mut restored = router.clone();
    router.read("a12");
    start_and_link(&mut restored, "a3", &router.ledger);
    assert_ne!(restored.serve("a"), first);
    restored.wait(TIME_TO_REMOVE);
    let is_erased = restored.erases(&first);
    restored.wait(TIME_TO_GIVE_UP + READING);
    assert!(restored.erases(&first));
    assert!(is_erased, "restored_router_delays_erasure");
}

#[test]
#[should_panic(expected = "late_store_keeps_replaced_holder")]
fn a_late_stores_holder_is_erased_at_once_though_it_got_a_key_before_the_hand_over() {
    let is_erased_after = |files: &[&str]| {
        let ((mut earlier, first), mut router) = (single(), Node::listing("a1"));
        earlier.roster.move_to(None, &mut earlier.ledger);
        files.iter().for_each(|file| _ = router.read(file));
        router.hear(&earlier.ledger);
        assert_ne!(router.serve("a"), first);
        router.wait(TIME_TO_REMOVE);
        router.erases(&first)
    };
    assert!(is_erased_after(&["a3"]));
    assert!(is_erased_after(&["a12", "a3"]), "late_store_keeps_replaced_holder");
}
