use serde_json::{Value, json};
use tempfile::TempDir;

use super::*;
use crate::tenants::file::hash;

/// A node's folder with these files.
fn folder(files: &[(&str, Value)]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, it)| StateFile::new(folder.path(), name).save(it).unwrap());
    folder
}

fn plan(folders: &[&TempDir], text: &str) -> Plan {
    let folders = Vec::from_iter(folders.iter().map(|it| it.path().to_owned()));
    let listing = file::parse(Path::new(""), Ok(text.into())).unwrap();
    OldCaches::read(&folders).unwrap().plan(&listing)
}

fn id(folders: &[&TempDir], keys: &[&str]) -> Option<TenantId> {
    plan(folders, &format!("tenants.acme.keys = {keys:?}")).ids.remove("acme")
}

fn holder(id: u64, lists: &[&[&str]], changes: Value) -> Value {
    let long = |key: &&str| u64::from_le_bytes(*hash(key.as_bytes()).first_chunk().unwrap());
    let claim = |list: &&[&str]| json!({"list": std::collections::BTreeSet::from_iter(list.iter().map(|it| long(it) | 1 << 63))});
    let mut holder = json!({
        "id": id, "origin": {"Drawn": 1}, "inherited": null, "born": id,
        "is_removed": false, "is_tombstone": false,
        "trail": {"claims": Vec::from_iter(lists.iter().map(claim)), "breaks": []},
    });
    for (path, value) in changes.as_object().into_iter().flatten() {
        *holder.pointer_mut(path).unwrap() = value.clone();
    }
    holder
}

fn with_holders(holders: &[Value]) -> TempDir {
    let tag = quillpath_core::TenantTag::of("acme").0;
    let book = json!({
        "origins": {"ranking": {"order": [{"Drawn": 2}]}, "used": [[5, {"Drawn": 1}]]},
        "heritage": "Claimed",
        "newcomers": {},
        "tenures": {(tag as u8).to_string(): {tag.to_string(): {"holders": holders}}},
    });
    folder(&[(LEDGER, json!({"cluster": 7, "books": {"7": book}}))])
}

#[test]
fn a_holder_is_found_only_by_keys_that_all_reached_it() {
    let node = with_holders(&[holder(9, &[&["a", "b"], &["a", "b", "c"]], json!({}))]);
    for keys in [&["a", "b"][..], &["a", "b", "c"], &["b"], &[]] {
        assert_eq!(id(&[&node], keys), Some(TenantId::new(9)), "{keys:?}");
    }
    for keys in [&["a", "stranger"][..], &["stranger"], &["c"]] {
        assert_eq!(id(&[&node], keys), None, "{keys:?}");
    }
}

#[test]
fn a_holder_that_any_folder_knows_to_be_gone_is_not_found() {
    let stale = with_holders(&[holder(9, &[&["a"]], json!({}))]);
    let later = with_holders(&[holder(9, &[], json!({"/is_removed": true}))]);
    assert_eq!(id(&[&stale, &later], &["a"]), None);
    let oldest = folder(&[(LEDGER, json!({"tenants": {}}))]);
    assert_eq!(id(&[&oldest, &later], &["a"]), None);

    let seen = json!({"/trail/breaks": [[{"Seen": {"from": 1, "to": 2}}, [3, false]]]});
    assert_eq!(id(&[&with_holders(&[holder(9, &[&["a"]], seen)])], &[]), None);
}

#[test]
fn of_rival_caches_the_one_in_use_is_kept() {
    let preferred = holder(9, &[&["a"]], json!({"/origin": {"Drawn": 2}}));
    let node = with_holders(&[holder(8, &[&["a"]], json!({})), preferred]);
    assert_eq!(id(&[&node], &["a"]), Some(TenantId::new(9)));
}

#[test]
fn a_generation_follows_the_latest_ledger_and_the_keys_that_routers_last_read() {
    let short = |key: &str| generations::short(&hash(key.as_bytes()));
    let ledger =
        |it: u64| json!({"tenants": {"acme": {"generation": it, "removed_keys": [short("back")]}}});
    let (stale, store) = (folder(&[(LEDGER, ledger(10))]), folder(&[(KEPT_LEDGER, ledger(20))]));
    let generation = |folders, key| id(folders, &[key]).map(|it| it.inherited.unwrap().0);
    let stores = [&store, &stale];
    assert_eq!([generation(&stores, "a"), generation(&stores, "back")], [Some(20), Some(21)]);

    let router = folder(&[(LEDGER, ledger(20)), (ROSTERS[0], json!({"acme": [short("a")]}))]);
    let both = [&store, &router];
    assert_eq!([generation(&both, "a"), generation(&both, "stranger")], [Some(20), None]);
}

#[test]
fn only_the_id_of_an_old_cache_shows_that_a_file_has_been_migrated() {
    let node = folder(&[(LEDGER, json!({"tenants": {}}))]);
    let with =
        |id| plan(&[&node], &format!("[tenants]\na.keys = ['a']\nb = {{keys = [], id = '{id}'}}"));
    let added = with("0000000000000001");
    assert!(!added.is_done && added.ids.contains_key("a") && added.cold == ["b".into()]);
    assert!(with("old-0-0000000000000001").is_done);
}
