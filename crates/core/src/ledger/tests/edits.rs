//! What each kind of edit keeps and erases.

use super::*;
use crate::ledger::book::REMEMBERED_DEAD;

const ALMOST: Duration = TIME_TO_REMOVE.saturating_sub(READING);

/// Two routers that have served `a1`.
pub(super) fn pair() -> (Node, Node, Tenant) {
    let [mut one, mut other] = ["a1 b9"; 2].map(Node::listing);
    let first = one.serve("a");
    one.meet(&mut other);
    (one, other, first)
}

/// A router that has served `a1`, and knows no other.
pub(super) fn single() -> (Node, Tenant) {
    let mut router = Node::listing("a1 b9");
    let first = router.serve("a");
    (router, first)
}

/// Files that follow `a1`, and whether the cache outlasts them.
pub(super) const EDITS: [(&[&str], bool); 7] = [
    (&["a12", "a2"], true),
    (&["a12", "a2", "a12", "a1"], true),
    (&["a", "", "a", "a13", "", "a3"], true),
    (&["a2"], false),
    (&["a", "a2"], false),
    (&["a2", "a1"], false),
    (&["a12", "a2", "a1"], false),
];

#[test]
fn keys_that_overlap_keep_the_cache_and_others_end_it() {
    for (files, is_kept) in EDITS {
        let (mut router, first) = single();
        files.iter().for_each(|file| _ = router.read(file));
        let last = router.serve("a");
        assert_eq!(
            [root(&last) == root(&first), !router.erases(&first)],
            [is_kept; 2],
            "{files:?}"
        );
        assert_eq!(router.ledger.is_one_holder(&first, &last), is_kept);
    }
}

#[test]
fn a_new_cache_changes_no_answer() {
    let (mut router, _, first) = pair();
    router.ledger.purge("a", START);
    let second = router.serve("a");
    assert!(root(&first) != root(&second) && router.ledger.is_one_holder(&first, &second));
    let link = |tenant| ModelSpec::light("m").first_link(&Namespace { tenant, salt: "".into() });
    assert_eq!(link(second), link(Tenant::new("a")));
}

/// Whether the cache is kept. `hear` is how the other router learns of the skip.
fn outlasts_a_missed_overlap(hears_first: bool, hear: fn(&mut Node, &Ledger)) -> bool {
    let (mut awake, mut absent, first) = pair();
    awake.read("a12");
    if hears_first {
        absent.hear_only(&awake.ledger);
    }
    absent.read("a2");
    hear(&mut awake, &absent.ledger);
    absent.hear(&awake.ledger);
    // So far it looks just like a hand-over to a key that was revoked unseen.
    assert!(absent.serve("a") != first && !absent.erases(&first) && !awake.erases(&first));
    awake.read("a2");
    awake.meet(&mut absent);
    absent.serve("a") == first && awake.serve("a") == first
}

#[test]
fn a_router_that_missed_the_overlap_does_not_undo_a_rotation() {
    assert!([true, false].into_iter().all(|it| outlasts_a_missed_overlap(it, Node::hear_only)));
}

/// The other router's readings are also those of a new holder that lets the old key in for a while.
#[test]
#[should_panic(expected = "lagging_router_skips_overlap")]
fn nor_does_it_while_another_routers_file_still_has_the_overlap() {
    let is_kept = [true, false].into_iter().any(|it| outlasts_a_missed_overlap(it, Node::hear));
    assert!(is_kept, "lagging_router_skips_overlap");
}

#[test]
fn a_key_that_was_dropped_unseen_is_a_strangers() {
    let (mut old, _, first) = pair();
    old.read("a12");
    for file in ["a2", "a1"] {
        let mut new = Node::listing(file);
        new.hear(&old.ledger);
        new.wait(READING);
        assert_eq!(new.serve("a") == first, file == "a2");
        old = new;
    }
}

#[test]
fn a_router_that_lags_leaves_the_next_holder_alone() {
    let (mut prompt, mut lagging, first) = pair();
    let hand_over = |router: &mut Node| {
        router.read("b9");
        router.wait(TIME_TO_REMOVE);
        router.read("a2 b9");
    };
    hand_over(&mut prompt);
    let next = prompt.serve("a");
    lagging.meet(&mut prompt);
    let stale = lagging.serve("a");
    assert!(stale != first && stale != next);
    hand_over(&mut lagging);
    lagging.meet(&mut prompt);
    assert!(prompt.serve("a") == next && lagging.serve("a") == next && prompt.erases(&stale));
}

#[test]
fn a_removal_is_not_undone_by_a_router_that_takes_it_for_a_rotation() {
    let (mut prompt, mut absent, first) = pair();
    prompt.read("b9");
    assert_eq!(prompt.wait(TIME_TO_REMOVE), [Movement::Overdue, Movement::Removed]);
    absent.read("a12 b9");
    absent.meet(&mut prompt);
    assert!(absent.serve("a") != first && prompt.erases(&first));
}

#[test]
fn a_removal_ends_the_cache_that_a_late_store_brings_though_the_tenant_is_back() {
    let (mut earlier, first) = single();
    let (other, mut router) = (earlier.serve("b"), Node::new(7, START + TIME_TO_REMOVE));
    router.read("a1 b9");
    router.serve("b");
    router.read("b9");
    router.wait(TIME_TO_REMOVE);
    router.read("a1 b9");
    let next = router.serve("a");
    router.hear(&earlier.ledger);
    assert!(router.erases(&first) && !router.erases(&other) && router.serve("a") == next);
}

/// Whether a late store's cache of `a12` ends, after these files and a removal.
fn is_ended_after(files: &[&str]) -> bool {
    let (mut earlier, mut router) = (Node::listing("a12"), Node::new(7, START + READING));
    let first = earlier.serve("a");
    files.iter().for_each(|file| _ = router.read(file));
    router.read("b9");
    router.wait(TIME_TO_REMOVE);
    router.read("a1 b9");
    router.hear(&earlier.ledger);
    router.erases(&first) && router.serve("a") != first
}

#[test]
fn so_it_does_if_keys_were_revoked_before_the_removal() {
    assert!(is_ended_after(&["a12", "a2"]) && is_ended_after(&["a12", "a2", "a23", "a3"]));
}

/// The store's holder is just like a next one, under a slow clock, that has let the old key in.
#[test]
#[should_panic(expected = "removal_after_revocation_misses_late_store")]
fn so_it_does_if_one_was_revoked_while_every_router_was_down() {
    assert!(is_ended_after(&["a2"]), "removal_after_revocation_misses_late_store");
}

/// The other cluster's store is just like the late one of a cluster whose first router was paused.
#[test]
#[should_panic(expected = "moved_tenant_erased_by_old_disk")]
fn another_clusters_removal_ends_no_cache_in_this_one() {
    let ((mut live, first), mut other) = (single(), Node::listing("a1 b9"));
    other.read("b9");
    other.wait(TIME_TO_REMOVE);
    live.hear(&other.ledger);
    assert!(!live.erases(&first), "moved_tenant_erased_by_old_disk");
}

/// A router that has seen `a1` go with some 20,000 others, of which only one has sent a request.
fn after_a_clean_up() -> Node {
    let mut router = Node::new(1, START + READING);
    router.file = (0..20_480).map(|it| (it.to_string().into(), [key(it)].into())).collect();
    router.file.remove("1");
    router.file.extend(file("a1"));
    router.wait(READING);
    let served = router.serve("0");
    router.read("b9");
    router.wait(TIME_TO_REMOVE);
    assert!(router.erases(&served));
    router
}

#[test]
fn a_clean_up_leaves_no_entry_for_names_that_were_idle() {
    assert_eq!(after_a_clean_up().ledger.tenant_count(), 1);
}

#[test]
#[should_panic(expected = "clean_up_misses_late_store")]
fn a_clean_up_ends_the_cache_that_a_late_store_brings_though_the_tenant_is_back() {
    let ((earlier, first), mut router) = (single(), after_a_clean_up());
    router.read("a1 b9");
    router.hear(&earlier.ledger);
    assert!(router.erases(&first), "clean_up_misses_late_store");
}

#[test]
fn routers_that_see_one_removal_leave_one_word_of_it() {
    let (mut one, mut other, _) = pair();
    for router in [&mut one, &mut other] {
        router.read("a1");
    }
    one.wait(TIME_TO_REMOVE);
    other.hear(&one.ledger);
    other.wait(TIME_TO_REMOVE);
    let tenure = other.ledger.book().tenures.get(crate::TenantTag::of("b")).unwrap();
    assert_eq!(tenure.holders.len(), 1);
}

#[test]
fn a_rewrite_erases_nothing_for_as_long_as_it_goes_on_filling_the_file() {
    for is_restarted in [false, true] {
        let mut router = Node::listing("a1 b2 c3 d4");
        let before = ["a", "b", "c", "d"].map(|name| router.serve(name));
        for file in ["a1", "a1 b2", "a1 b2 c38", "a1 b2 c38 d"] {
            if is_restarted && file.ends_with('d') {
                router.restart(1, ClusterId::default());
                router.read(file);
                router.wait(2 * ALMOST);
            }
            router.read(file);
            router.wait(ALMOST);
        }
        router.read("a1 b2 c8 d4");
        assert_eq!(["a", "b", "c", "d"].map(|name| router.serve(name)), before);
        assert!(!router.ledger.has_retirements());
    }
}

#[test]
fn other_edits_and_rewrites_do_not_put_off_a_removal() {
    let mut router = Node::listing("a1 b2 c3");
    let [b, c] = ["b", "c"].map(|name| router.serve(name));
    for file in ["a1 b2", "a1", "a1 b2 d4", "a1 b2 e5"].into_iter().cycle().take(31) {
        assert!(!router.erases(&c));
        router.read(file);
    }
    assert!(router.erases(&c) && !router.erases(&b));
}

#[test]
fn a_tenant_that_is_shut_out_survives_short_absences_and_not_a_long_one() {
    let (mut old, _, first) = pair();
    let mut new = Node::listing("a b9");
    for _ in 0..10 {
        for (file, time) in [("b9", ALMOST), ("a b9", READING)] {
            for router in [&mut old, &mut new] {
                router.read(file);
                router.wait(time);
            }
            old.meet(&mut new);
        }
    }
    old.read("a1 b9");
    assert_eq!(old.serve("a"), first);
    new.read("b9");
    new.wait(TIME_TO_REMOVE);
    assert!(new.erases(&first));
}

#[test]
fn an_empty_file_ends_requests_and_erases_nothing() {
    let (mut router, _, first) = pair();
    router.read("");
    assert_eq!(router.wait(10 * TIME_TO_REMOVE), [Movement::Overdue; 2]);
    router.read("c3");
    router.read("a1 b9");
    assert_eq!(router.serve("a"), first);
}

#[test]
fn a_new_router_with_a_slow_clock_changes_no_cache() {
    let (mut router, _, first) = pair();
    let keyless = router.serve("k");
    let mut new = Node::new(7, Duration::ZERO);
    new.read("a1");
    new.meet(&mut router);
    assert!(new.serve("a") == first && new.serve("k") == keyless);
}

#[test]
fn a_purged_cache_stays_out_of_reach_once_every_ledger_is_lost() {
    for name in ["a", "keyless"] {
        assert_ne!(root(&Node::listing("a1").serve(name)), root(&Node::listing("a1").serve(name)));
    }
}

#[test]
fn another_clusters_ledger_erases_only_its_own_blocks() {
    for is_routers in [false, true] {
        let [(mut live, _, ours), (mut staging, _, theirs)] = [(); 2].map(|()| pair());
        let (kept, open) = (staging.serve("b"), Tenant::new("default"));
        staging.ledger.purge("a", START);
        staging.ledger.purge("default", START);
        live.ledger.books = [(ClusterId(1), live.ledger.book().clone())].into();
        live.ledger.cluster = ClusterId(1);
        staging.ledger.propose(&ModelSpec::light("m"), START);
        match is_routers {
            true => staging.restart(1, ClusterId(1)),
            false => staging.ledger = staging.saved().in_cluster(ClusterId(1)),
        }
        live.hear(&staging.ledger);
        assert!(
            live.serve("a") == ours && !live.erases(&open) && !live.ledger.retired().has_purge()
        );
        assert!(
            live.erases(&theirs) && !live.erases(&kept) && live.ledger.definition("m").is_none()
        );
        live.read("a1");
        live.wait(TIME_TO_REMOVE);
        assert!(live.erases(&kept));
    }
}

#[test]
fn a_purge_outlasts_a_change_of_the_secret() {
    let mut router = Node::listing("a1");
    let mut old = Vec::from(["a", "keyless", Tenant::OPEN].map(|name| router.serve(name)));
    old.push(Tenant::new("inherited"));
    old.iter().for_each(|tenant| router.ledger.purge(tenant.as_str(), START));
    router.restart(1, ClusterId(1));
    assert!(old.iter().all(|tenant| router.erases(tenant)));
    assert!(old.iter().all(|tenant| router.serve(tenant.as_str()) != *tenant));
}

#[test]
fn only_an_erasure_changes_what_is_retired() {
    let (mut router, _) = single();
    let before = router.ledger.retired();
    router.serve("b");
    router.read("a12 b9");
    assert_eq!(router.ledger.retired(), before);
    router.read("a3 b9");
    assert_ne!(router.ledger.retired(), before);
}

#[test]
fn a_large_ledger_travels_in_parts_and_only_where_it_differs() {
    let (mut router, mut store) = (Node::listing("a1"), Ledger::default());
    (0..20_000).for_each(|it| router.ledger.enrol(&it.to_string(), &[key(it)].into(), START));
    router.ledger.propose(&ModelSpec::light("m"), START);
    for most in [20_000, 200] {
        let parts = router.ledger.beyond(&store.outline()).into_parts();
        assert!(parts.iter().all(|part| part.tenant_count() < 5000));
        assert!(parts.iter().map(Ledger::tenant_count).sum::<usize>() <= most);
        assert!(parts.iter().rev().skip(1).all(|part| !part.has_begun() && !part.has_models()));
        parts.iter().for_each(|part| store.merge(part));
        assert!(router.ledger.news_for(&store).is_empty());
        router.ledger.purge("7", START);
    }
}

#[test]
fn the_ledger_forgets_old_holders_and_no_purge() {
    let (mut router, mut store) = (Node::listing("a1 b9"), Node::default());
    let purged = router.serve("a");
    router.ledger.purge("a", router.clock);
    for batch in 0..4 {
        let trial = |number| (format!("{batch}-{number}").into(), [key(number)].into());
        let trials: File = (100..100 + REMEMBERED_DEAD as u32).map(trial).collect();
        router.file.extend(trials.clone());
        router.wait(READING);
        // Every other name never sends a request, and leaves no trace.
        let served: Vec<_> = trials.keys().step_by(2).map(|name| router.serve(name)).collect();
        router.clock += Duration::from_secs(48 * 3600);
        router.read("b9");
        router.wait(TIME_TO_REMOVE);
        store.meet(&mut router);
        assert!(served.iter().all(|tenant| store.erases(tenant)));
    }
    assert_eq!(store.ledger.book().tenures.iter().count(), 1 + REMEMBERED_DEAD);
    assert!(store.erases(&purged));
}
