mod histories;
mod operator;
mod upgrade;

use std::time::Duration;

use proptest::prelude::*;

use super::*;
use crate::{TenantId, TenantTag};

fn founded(cluster: u64, random: u64) -> Ledger {
    let mut ledger = Ledger { cluster: ClusterId(cluster << 48), ..Ledger::default() };
    ledger.found(random, Duration::ZERO);
    ledger
}

/// What a node has after a restart.
fn reopened(ledger: &Ledger, cluster: ClusterId) -> Ledger {
    let saved: Saved = serde_json::from_str(&serde_json::to_string(ledger).unwrap()).unwrap();
    saved.in_cluster(cluster)
}

fn ledgers() -> impl Strategy<Value = Ledger> {
    let steps = prop::collection::vec((0..4, "[ab]", any::<bool>(), 0..3u64), 0..8);
    (0..3u64, steps).prop_map(|(random, steps)| {
        let mut ledger = founded(0, random);
        for (step, name, is_light, number) in steps {
            let spec = if is_light { ModelSpec::light(&name) } else { ModelSpec::full(&name) };
            match (step, Duration::from_millis(number)) {
                (0, _) => ledger.purge(&name),
                (1, time) => ledger.propose(&spec, time),
                (2, time) => ledger.define(&spec, time),
                _ => ledger.remove(TenantTag::of(&name), TenantId::new(number)),
            }
        }
        Ledger { writer: 0, ..ledger }
    })
}

proptest! {
    #[test]
    fn copies_that_trade_news_agree_in_any_order(a in ledgers(), b in ledgers(), c in ledgers()) {
        let hear = |mut ours: Ledger, others: [&Ledger; 2]| {
            others.into_iter().for_each(|other| ours.merge(&other.news_for(&ours)));
            ours
        };
        let merged = hear(a.clone(), [&b, &c]);
        prop_assert_eq!(&merged, &hear(c.clone(), [&b, &a]));
        prop_assert_eq!(&merged, &hear(b.clone(), [&a, &c]));
        prop_assert!([a, b, c].iter().all(|old| old.news_for(&merged).is_empty()));
    }
}

#[test]
fn a_large_ledger_comes_in_parts_with_its_nonce_last() {
    let (mut large, mut copy) = (founded(1, 7), Ledger::default());
    (0..40_000).for_each(|name| large.purge_tag(TenantTag(name)));
    copy.cluster = large.cluster;
    let parts = large.beyond(&copy.outline()).into_parts();
    assert!(parts.len() > 1);
    for part in parts {
        assert_eq!(copy.nonce(), None);
        copy.merge(&part);
    }
    assert!(large.news_for(&copy).is_empty() && large.beyond(&copy.outline()).name_count() == 0);
}

#[test]
fn another_secrets_word_ends_its_own_blocks_and_none_of_ours() {
    let (id, tag) = (TenantId::parse("acme's"), TenantTag::of("acme"));
    let (mut old, mut new) = (founded(1, 1), founded(2, 2));
    let (first, bystander) = (old.tenant("acme".into(), id), old.tenant("globex".into(), id));
    old.purge("acme");
    let second = old.tenant("acme".into(), id);
    old.remove(tag, id);
    new.merge(&reopened(&old, new.cluster));
    assert!(new.is_retired(&first) && new.is_retired(&second) && !new.is_retired(&bystander));
    for _ in 0..2 {
        let ours = new.tenant("acme".into(), id);
        assert!(!new.is_retired(&ours) && !new.is_removed(&ours));
        new.purge("acme");
    }
    assert_eq!(new.nonce(), Some(2));
}

#[test]
fn a_name_without_a_tenants_file_is_never_refused() {
    let mut ledger = founded(1, 1);
    for _ in 0..3 {
        let before = ledger.keyless("default".into());
        ledger.remove(before.tag(), ledger.keyless_id("default"));
        let after = ledger.keyless("default".into());
        assert!(ledger.is_removed(&before) && !ledger.is_retired(&after));
    }
}
