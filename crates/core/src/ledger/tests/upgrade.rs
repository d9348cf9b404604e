//! Folders of releases that filed blocks by their tenant's name and a number.

use super::*;
use crate::Generation;

/// `a` was removed with key 1, `p` purged, and `d` is missing from a file, with key 4.
const LEDGER: &str = r#"{"models":{},"tenants":{
    "a":{"generation":8,"removed_keys":[49],"purged":false},
    "p":{"generation":6,"removed_keys":[],"purged":true},
    "d":{"generation":0,"removed_keys":[],"purged":false,"removed_holders":{},
         "absence":{"successor":20,"keys":[52],"has_returned":false},
         "losses":{"router-0":{"revision":5,"holders":[[52]]}}}}}"#;

pub(super) fn old_store() -> Ledger {
    serde_json::from_str::<Saved>(LEDGER).unwrap().in_cluster(ClusterId::default())
}

fn upgraded(roster: &str, text: &str) -> Node {
    let mut node = Node { ledger: old_store(), ..Node::default() };
    node.ledger.found(1);
    let old = serde_json::from_str(roster).unwrap();
    node.roster = Roster::upgrade(old, &file(text).iter().collect(), &mut node.ledger);
    node.read(text);
    node
}

fn old(name: &str, generation: u64) -> Tenant {
    Tenant::of(name.into(), Generation(generation))
}

/// 4998ff3 forgot the keys of a tenant that was shut out.
const SHUT_OUT: &str = r#"{"n":[]}"#;

#[test]
fn a_folder_that_is_upgraded_late_gives_a_new_holder_no_old_cache() {
    let mut router = upgraded(SHUT_OUT, "n");
    router.read("n7");
    let mut late = upgraded(SHUT_OUT, "n7");
    late.meet(&mut router);
    assert!(late.serve("n") != old("n", 0) && router.serve("n") != old("n", 0));
}

#[test]
#[should_panic(expected = "upgrade_drops_tenant_that_was_shut_out")]
fn the_cache_of_a_tenant_whose_keys_an_old_roster_lacks_is_kept() {
    let is_kept = upgraded(SHUT_OUT, "n6 x8").serve("n") == old("n", 0);
    assert!(is_kept, "upgrade_drops_tenant_that_was_shut_out");
}

#[test]
fn the_cache_of_a_tenant_whose_keys_an_old_roster_lacks_is_erased_with_its_entry() {
    let mut router = upgraded(SHUT_OUT, "n6 x8");
    router.read("x8");
    router.wait(TIME_TO_REMOVE);
    assert!(router.erases(&old("n", 0)) && !router.erases(&old("x", 0)));
}

#[test]
fn an_old_store_that_comes_late_gives_its_caches_only_to_those_who_had_the_names_at_first() {
    for (first, later, is_kept) in [
        ("n6", &["n67", "n", "n7"][..], true),
        ("n6", &["n7"], false),
        ("n6", &["", "n7"], false),
        ("n6", &["", "n6"], false),
        ("n", &["n7"], false),
        ("", &["n7"], false),
    ] {
        let mut router = Node::listing(&format!("x8 {first}"));
        for entry in later {
            router.read(&format!("x8 {entry}"));
            router.wait(TIME_TO_REMOVE);
        }
        let mut new = Node::listing(&format!("x8 {}", later.last().unwrap()));
        new.hear(&router.ledger);
        for node in [&mut router, &mut new] {
            node.hear(&old_store());
            assert_eq!(
                [node.serve("n") == old("n", 0), node.serve("x") == old("x", 0)],
                [is_kept, true]
            );
            assert_eq!(node.erases(&old("n", 0)), later.contains(&""), "{later:?}");
        }
    }
}

#[test]
fn a_first_tenants_file_gets_no_cache_of_clients_without_keys() {
    let mut router = Node { ledger: old_store(), ..Node::default() };
    router.ledger.note_no_file();
    let names = [Tenant::OPEN, "0123456789abcdef", "named"];
    router.file = names.into_iter().zip(1..).map(|it| (it.0.into(), [key(it.1)].into())).collect();
    router.ledger.found(1);
    router.wait(READING);
    assert_eq!(names.map(|name| router.serve(name) == old(name, 0)), [false, false, true]);
}

#[test]
#[should_panic(expected = "stale_old_folder_loses_cache_at_upgrade")]
fn an_old_roster_that_missed_a_rotation_does_not_spoil_it() {
    let [mut router, mut stale] = [r#"{"n":[55]}"#, r#"{"n":[54]}"#].map(|it| upgraded(it, "n7"));
    assert_eq!(router.serve("n"), old("n", 0));
    stale.meet(&mut router);
    assert!(router.serve("n") == old("n", 0), "stale_old_folder_loses_cache_at_upgrade");
}

/// Key 7 was rotated out while one router was stopped, and is given the name during the upgrade. The
/// folders and the file are those of the last test, with the other folder as the stale one.
#[test]
fn an_old_roster_that_missed_a_revocation_does_not_excuse_a_hand_over() {
    let [mut stale, mut router] = [r#"{"n":[55]}"#, r#"{"n":[54]}"#].map(|it| upgraded(it, "n7"));
    stale.meet(&mut router);
    assert!(router.serve("n") != old("n", 0) && stale.serve("n") != old("n", 0));
}

#[test]
fn each_tenant_keeps_the_generation_that_it_had_even_at_a_router_with_no_folder() {
    for (entry, generation) in [("a2", 8), ("a1", 9), ("p3", 6), ("d4", 0), ("d5", 20), ("n6", 0)] {
        let mut router = Node::listing(entry);
        router.hear(&old_store());
        router.wait(READING);
        assert_eq!(router.serve(&entry[..1]), old(&entry[..1], generation));
        assert!(router.erases(&old("a", 0)) && router.ledger.retired().has_purge());
    }
}

#[test]
fn old_caches_are_given_out_once() {
    let mut router = upgraded(r#"{"n":[54]}"#, "n6");
    let mut next = Node::listing("n7 x8");
    next.hear(&router.ledger);
    next.hear(&old_store());
    next.wait(READING);
    assert!(next.serve("n") != old("n", 0) && next.serve("x") != old("x", 0));
    router.ledger.purge("n", START);
    assert!(router.erases(&old("n", 0)) && router.serve("n") != old("n", 0));
}

#[test]
fn edits_made_during_the_upgrade_count() {
    let roster = r#"{"n":[54],"r":[55],"s":[56],"d":{"keys":[52]},"g":[57]}"#;
    let mut router = upgraded(roster, "n1 r72 s d4");
    router.wait(TIME_TO_REMOVE);
    router.read("n1 r2 s8 d4");
    router.read("n1 r2 s83 d4");
    router.read("n1 r2 s3 d4");
    assert!(["r", "s", "d"].iter().all(|name| router.serve(name) == old(name, 0)));
    assert!(router.serve("n") != old("n", 0));
    assert!(router.erases(&old("n", 0)) && router.erases(&old("g", 0)));
}

#[test]
fn tenants_without_a_file_keep_their_caches() {
    let mut router = upgraded("{}", "");
    assert_eq!(["p", "k"].map(|name| router.serve(name)), [old("p", 6), old("k", 0)]);
}

#[test]
fn an_old_store_that_links_before_the_clusters_own_gives_a_new_holder_no_cache() {
    for later in [&["x8", "x8 n7"][..], &["x8 n7"], &["x8", "x8 n6"]] {
        let mut stopped = Node::listing("x8 n6");
        for file in later {
            stopped.read(file);
            stopped.wait(TIME_TO_REMOVE);
        }
        let own = stopped.serve("n");
        let mut router = Node::listing(later.last().unwrap());
        router.hear(&old_store());
        router.hear(&stopped.ledger);
        assert_eq!([router.serve("n"), router.serve("x")], [own.clone(), old("x", 0)]);
        assert_eq!(router.ledger.rivals(&own, &router.file["n"]), []);
    }
}

/// Until the cluster's own ledger is heard, this is a plain upgrade with new folders for the routers.
#[test]
#[should_panic(expected = "old_store_first_gives_cache_to_new_holder")]
fn nor_does_it_while_the_clusters_own_is_still_down() {
    let mut router = Node::listing("x8 n7");
    router.hear(&old_store());
    assert!(router.serve("n") != old("n", 0), "old_store_first_gives_cache_to_new_holder");
}

/// Whether 60 tenants all find their caches in an old store that comes after so many sign-ups.
fn keeps_old_caches_beside(sign_ups: u32) -> bool {
    let entry = |number: u32| (format!("t{number}").into(), [key(number)].into());
    let mut router = Node::new(1, START);
    for count in [60, 60 + sign_ups] {
        router.file = (0..count).map(entry).collect();
        router.wait(READING);
    }
    router.hear(&old_store());
    let has_old_cache = |number| {
        let name = format!("t{number}");
        router.ledger.tenant(name.as_str().into(), &[key(number)].into()) == old(&name, 0)
    };
    assert!(!(60..60 + sign_ups).any(has_old_cache));
    (0..60).all(has_old_cache)
}

#[test]
fn sign_ups_cost_other_tenants_no_old_cache() {
    assert!(keeps_old_caches_beside(16_000));
}

#[test]
#[should_panic(expected = "signups_cost_old_caches")]
fn nor_do_very_many() {
    assert!(keeps_old_caches_beside(30_000), "signups_cost_old_caches");
}

/// The ledger is the same if the router is replaced and the name is not handed over.
#[test]
#[should_panic(expected = "unseen_hand_over_gets_old_stores_cache")]
fn a_hand_over_while_the_router_is_replaced_gives_no_cache_in_an_old_store_that_comes_later() {
    let (stopped, mut router) = (Node::listing("n6"), Node::listing("n7"));
    router.hear(&stopped.ledger);
    router.hear(&old_store());
    assert!(router.serve("n") != old("n", 0), "unseen_hand_over_gets_old_stores_cache");
}

#[test]
fn a_key_that_is_put_back_before_a_new_router_has_linked_keeps_its_inherited_cache() {
    let mut router = Node::listing("x8 n6");
    router.hear(&old_store());
    assert_eq!(router.serve("n"), old("n", 0));
    for first in ["x8 n", "x8"] {
        let (mut router, mut new) = (router.clone(), Node::listing(first));
        new.read("x8 n6");
        new.meet(&mut router);
        assert!(router.serve("n") == old("n", 0), "new_router_voids_upgraded_caches");
    }
}

/// A new router's view after `n6` has gone with so many others, and an old store has come.
fn after_removal_with(others: u32, file: &str) -> Node {
    let mut router = Node::listing("x8 n6");
    router.file.extend((0..others).map(|it| (format!("t{it}").into(), [key(1000 + it)].into())));
    router.wait(READING);
    router.read("x8");
    router.wait(TIME_TO_REMOVE);
    let mut new = Node::listing(file);
    new.hear(&router.ledger);
    new.hear(&old_store());
    new
}

#[test]
fn a_clean_up_gives_the_next_holder_nothing_from_a_late_old_store() {
    let inherits = |others| after_removal_with(others, "x8 n7").serve("n") == old("n", 0);
    assert!(!inherits(100));
    assert!(!inherits(1100), "clean_up_spares_old_store");
}

#[test]
#[should_panic(expected = "clean_up_spares_old_store")]
fn a_clean_up_erases_what_a_late_old_store_brings() {
    assert!(after_removal_with(100, "x8").erases(&old("n", 0)));
    assert!(after_removal_with(1100, "x8").erases(&old("n", 0)), "clean_up_spares_old_store");
}

#[test]
#[should_panic(expected = "old_store_first_gives_cache_to_new_holder")]
fn an_old_store_that_links_first_gives_no_cache_to_a_name_that_was_added_later() {
    let mut stopped = Node::listing("x8");
    stopped.read("x8 n7");
    let mut router = Node::listing("x8 n7");
    router.hear(&old_store());
    router.hear(&stopped.ledger);
    assert!(router.serve("n") != old("n", 0), "old_store_first_gives_cache_to_new_holder");
}
