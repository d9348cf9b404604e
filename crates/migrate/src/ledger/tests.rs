//! What earlier releases had ended stays ended, and nothing else ends.

use quillpath_core::ledger::{Disk, Here};
use quillpath_core::{Tenant, TenantId};

use super::*;

const MARK: Mark = 5 << 50;

fn advised(file: &str) -> (Ledger, Advice) {
    let (saved, mut advice) = (serde_json::from_str::<Saved>(file).unwrap(), Advice::new());
    (saved.today([1; 16].into(), MARK, &mut advice).unwrap(), advice)
}

fn migrated(file: Value) -> Ledger {
    advised(&file.to_string()).0
}

fn of_acme(tenure: Value) -> Value {
    let tag = TenantTag::of("acme").0;
    json!({(tag as u8).to_string(): {tag.to_string(): tenure}})
}

/// A ledger of release 92908b1b, in which acme has this `tenure`.
fn with_holders(origins: Value, tenure: Value) -> Ledger {
    let book = json!({"origins": origins, "has_purge": false, "tenures": of_acme(tenure)});
    migrated(json!({"cluster": MARK, "books": {MARK.to_string(): book}}))
}

fn unused() -> Value {
    json!({"ranking": {"order": []}, "used": []})
}

fn holder(id: u64, is_removed: bool, is_tombstone: bool) -> Value {
    json!({"id": id, "inherited": null, "is_removed": is_removed, "is_tombstone": is_tombstone})
}

fn acme(ledger: &Ledger, id: u64) -> Tenant {
    ledger.tenant("acme".into(), TenantId::new(id))
}

/// Whether the blocks that a release before 0.2.0 stored for the tenant must go.
fn has_ended(ledger: &Ledger, tenant: &Tenant) -> bool {
    ledger.retired().covers(Owner { tag: tenant.tag(), generation: tenant.seal() })
}

#[test]
fn generations_below_a_floor_stay_ended_and_out_of_reach() {
    let ledger = migrated(json!({"tenants": {"acme": {"generation": 3, "purged": true}}}));
    let counted = |it| TenantId { number: 99, inherited: Some(Generation(it)) };
    let [stale, current] = [2, 3].map(|it| ledger.tenant("acme".into(), counted(it)));
    assert_eq!((current.seed(), current.seal()), (3, Generation(3)));
    assert_eq!(ledger.keyless("acme".into()), current);
    assert!(ledger.is_retired(&Tenant::of("acme".into(), Generation(2))));
    assert!(!has_ended(&ledger, &current) && ledger.retired().has_purge());
    // An entry that was migrated from a stale folder is served, and reaches neither cache.
    assert!(stale.seed() > 3 && !ledger.is_retired(&stale));
}

#[test]
fn a_dead_holders_id_is_barred_and_a_living_ones_blocks_stay() {
    let holders = [holder(1, true, false), holder(2, false, false)];
    let ledger = with_holders(unused(), json!({"holders": holders, "purges": {}, "former": null}));
    let [dead, living] = [1, 2].map(|it| acme(&ledger, it));
    assert!(ledger.bars(&dead) && has_ended(&ledger, &dead));
    assert!(!ledger.is_retired(&living) && !has_ended(&ledger, &living));
    assert_eq!(living.seal(), Generation(1 << 63 | 2));
    assert!(!ledger.is_retired(&Tenant::new("acme")) && ledger.has_earlier_caches());
}

#[test]
fn an_old_purge_ends_what_came_before_it_and_an_old_removal_what_nobody_inherited() {
    let unpurged = acme(&Ledger::default(), 2);
    let ledger = with_holders(unused(), json!({"holders": [], "purges": {"7": 1}}));
    assert!(has_ended(&ledger, &unpurged) && !has_ended(&ledger, &acme(&ledger, 2)));
    assert_ne!(acme(&ledger, 2).seed(), unpurged.seed());

    let ledger = with_holders(unused(), json!({"holders": [holder(1, true, true)], "purges": {}}));
    assert!(ledger.is_retired(&Tenant::new("acme")) && !has_ended(&ledger, &unpurged));
}

#[test]
fn keys_without_a_tenants_file_keep_the_id_that_served_them() {
    let drawn = json!({"Drawn": 7});
    for (used, keyless, is_drawn) in [
        (json!([[5, drawn]]), json!({"7": [1]}), true),
        (json!([[5, drawn]]), json!({}), false),
        (json!([[0, "Heritage"], [5, drawn]]), json!({"7": [1]}), false),
    ] {
        let origins = json!({"ranking": {"order": []}, "used": used, "keyless": keyless});
        let ledger = with_holders(origins, json!({"holders": [], "purges": {}}));
        assert_eq!(ledger.keyless_id("0123456789abcdef").inherited.is_none(), is_drawn);
        assert_eq!(ledger.keyless(Tenant::OPEN.into()).seed(), 0);
    }
}

fn book(tenure: Value, nonce: u64) -> Value {
    let nonce = json!({"drawn_at": nonce, "random": nonce});
    json!({"tenures": of_acme(tenure), "has_purge": true, "has_earlier_caches": false, "nonce": nonce})
}

#[test]
fn another_secrets_removals_hold_and_its_purges_and_nonce_change_no_cache() {
    let own = || book(json!({"purges": [], "closed": [1], "floor": 0}), 9);
    let former = book(json!({"purges": [[7, 1]], "closed": [2], "floor": 4}), 3);
    let alone = migrated(json!({"facts": {MARK.to_string(): own()}}));
    let both = json!({"facts": {MARK.to_string(): own(), "1": former}});
    let ledger = migrated(both);
    assert_eq!([1, 2, 3].map(|id| ledger.bars(&acme(&ledger, id))), [true, true, false]);
    assert_eq!(acme(&ledger, 3).seed(), acme(&alone, 3).seed());
    assert_eq!(ledger.keyless("acme".into()).seed(), alone.keyless("acme".into()).seed());
    assert_eq!(ledger.nonce(), Some(9));
}

#[test]
fn a_purge_under_an_earlier_secret_holds_if_the_cluster_goes_back_to_that() {
    let former = book(json!({"purges": [[7, 1]], "closed": [], "floor": 0}), 3);
    let mut ledger = migrated(json!({"facts": {"1": former}}));
    let mut before_the_purge = Ledger::default();
    (ledger.secret.0, before_the_purge.secret.0) = (1, 1);
    let is_out_of_reach = acme(&ledger, 3).seed() != acme(&before_the_purge, 3).seed();
    assert!(is_out_of_reach);
    assert!(ledger.is_retired(&acme(&before_the_purge, 3)));
    assert!(!ledger.is_retired(&acme(&ledger, 3)));
}

#[test]
fn only_a_ledger_that_a_cluster_has_begun_gets_a_nonce() {
    let former = book(json!({"purges": [], "closed": [], "floor": 0}), 3);
    assert_eq!(migrated(json!({"facts": {}})).nonce(), None);
    assert!(migrated(json!({"facts": {"1": former}})).nonce().is_some_and(|it| it != 3));
    assert!(migrated(json!({"tenants": {}})).nonce().is_some());
}

#[test]
fn a_name_gets_its_largest_window_and_keeps_the_shares_and_lots_of_its_model() {
    let sighting = |window| {
        let traits = json!({"sense": "Own", "window": window, "share": null, "only_tenant": null});
        json!({"traits": traits, "presence": "Here"})
    };
    let listing = json!({"edition": 1, "place": 0, "sightings": [sighting(4096), sighting(8192)]});
    let model = json!({
        "origin": {"Proposed": 1}, "definition": {"work_per_token": 0, "block_bytes": 0},
        "names": {"coder": listing},
        "shares": {"v2": {"set_at": 1, "percent": 30}, "": {"set_at": 1, "lots": {"v2": "LOTS"}}},
    });
    let file = json!({"facts": {}, "models": {"coder": model}}).to_string();
    let (ledger, advice) = advised(&file.replace("\"LOTS\"", &(1u128 << 99).to_string()));
    assert_eq!(ledger.shares()["coder"]["v2"], 30);
    assert_eq!(ledger.lots("coder").unwrap()["v2"], 1 << 99);
    assert_eq!(ledger.window("coder").unwrap().tokens(), Some(8192));
    assert_eq!(ledger.listings().map(|it| it.1.sightings.len()).sum::<usize>(), 1);
    assert!(advice.iter().any(|it| it.contains("--window coder=4096")));
}

#[test]
fn copies_of_the_members_that_were_migrated_apart_merge_by_their_old_dates() {
    let entry = |edition, is_listed| json!({"edition": edition, "is_listed": is_listed});
    let with = |stores, folders| {
        let members = json!({"stores": {"": stores}, "folders": {"": folders}});
        migrated(json!({"facts": {}, "members": members}))
    };
    let (on, off) = (|it| entry(it, true), |it| entry(it, false));
    let mut early =
        with(json!({"gone": on(1), "back": off(2)}), json!({"s:/1": on(1), "s:/2": on(2)}));
    let late = with(
        json!({"gone": off(3), "back": on(4), "s": on(1)}),
        json!({"s:/1": off(3), "s:/2": on(2), "s:/3": on(5)}),
    );
    early.merge(&late);
    let listed = |it: &Ledger| Vec::from_iter(it.members.disks.listed().map(|it| it.full_name()));
    assert_eq!(listed(&early), listed(&late));
    assert_eq!(listed(&early).len(), 3);

    // Each folder takes its own place, and no other disk of that name takes any.
    let here = Here { cluster: [1; 16].into(), cell: "".into() };
    for (place, left) in [("/elsewhere", 3), ("/2", 2), ("/2", 2), ("/3", 1)] {
        let disk = Disk { node: "s".into(), id: disk_first_opened_at(place) };
        early.members.disks.claim(&here, &disk);
        assert_eq!(listed(&early).len(), left);
    }
    assert_eq!(listed(&early), ["back:unmigrated"]);
    assert!(early.members.disks.stores_of(Some(here.cluster)).eq([&"back".into()]));
}

#[test]
fn a_cells_only_router_is_listed_although_it_signed_off() {
    let off = json!({"edition": 1, "is_listed": false});
    let routers = json!({"a": {"only": off}, "b": {"one": off, "other": off}});
    let ledger = migrated(json!({"facts": {}, "members": {"routers": routers}}));
    assert!(ledger.members.disks.listed().map(|it| it.full_name()).eq(["only:unmigrated-a"]));
}
