//! Engines' blocks in stores that keep copies.

use std::time::{Duration, Instant};

use quillpath_store::testing::Node;

use super::restarts::purge;
use super::rig::*;

fn with_two_copies() -> Rig {
    let mut rig = Rig::new();
    rig.copies = 2;
    rig
}

fn blocks(store: &Node, family: u32) -> usize {
    store.ranges(&prompt(family, family, 64)).iter().map(|it| it.len() / 8).sum()
}

#[test]
fn stores_can_be_lost_one_after_another() {
    let (rig, context) = (with_two_copies(), chain("t", 1, 1, 43));
    let mut stores = Vec::from(["a", "b", "c"].map(|name| rig.store(name, 100)));
    let client = rig.client();
    write(&client, &context);
    for _ in 0..2 {
        wait_until(|| stores.iter().map(|it| blocks(it, 1)).sum::<usize>() == 2 * 43);
        let lost = stores.remove(0).member.clone();
        assert_eq!((client.held(&context, 0, 40, patiently()), read(&client, &context)), (43, 43));
        rig.unlist(&lost.name);
    }
}

#[test]
fn a_lookup_that_a_frozen_store_holds_up_finds_the_copies() {
    let (rig, context) = (with_two_copies(), chain("t", 1, 1, 40));
    let ([frozen, other], client) = (["a", "b"].map(|name| rig.store(name, 100)), rig.client());
    write(&client, &context);
    wait_until(|| blocks(&other, 1) == 40);
    rig.list(rig.wire(&frozen.member, 0, Fault::Freeze));
    wait_until(|| client.held(&context, 0, 40, Instant::now() + Duration::from_millis(200)) == 40);
}

#[test]
fn the_copy_is_read_while_either_stores_disk_is_away() {
    for away in ["a/blocks-v3", "b/blocks-v3"] {
        let (rig, context) = (with_two_copies(), chain("t", 1, 1, 8));
        let stores = ["a", "b"].map(|name| rig.store(name, 100));
        write(&rig.client(), &context);
        wait_until(|| stores.iter().all(|it| blocks(it, 1) == 8));
        std::fs::rename(rig.data(away), rig.data("aside")).unwrap();
        assert_eq!(read(&rig.client(), &context), 8);
    }
}

#[test]
fn a_store_that_has_missed_a_purge_cannot_copy_the_tenant_back() {
    let rig = with_two_copies();
    let (_late, client) = (rig.store("late", 100), rig.client());
    write(&client, &chain("kept", 2, 2, 4));
    write(&client, &chain("gone", 1, 1, 4));
    let informed = rig.store("informed", 100);
    purge(&informed, "gone");
    wait_until(|| blocks(&informed, 2) == 4);
    assert_eq!((blocks(&informed, 1), rig.files("informed").len()), (0, 4));
}
