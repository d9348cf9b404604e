//! What names stand for: each tenant's current generation, and each model's definition.
//!
//! These are the only facts in a cluster that cannot be recomputed. Every node keeps a copy and
//! merges in what it hears. Merging only moves forward, and in any order gives the same result, so
//! no consensus is needed, and a node that was down learns what it missed from any other.

mod listing;
mod models;
mod roster;
mod table;
mod tenure;
mod vetting;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

pub use self::listing::{Listing, Presence, Sense, Sighting, Traits};
pub use self::models::{Models, TokenizerId};
pub use self::roster::{
    Movement, READING_INTERVAL, READINGS_TO_END_REQUESTS, READINGS_TO_REMOVE, Roster,
};
use self::table::{Entry, Table, merge, news};
use self::tenure::Tenure;
pub use self::tenure::{KeyId, Keys};
pub use self::vetting::{Applicant, Verdict, Vetting};
use crate::{Generation, Owner, Tenant, TenantTag};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// Only the names that have vanished from a tenants file, or have been purged.
    tenants: Table<Tenure>,
    models: Models,
}

/// A number above `last`. The time makes it win over changes that this copy has not yet heard of.
fn after(last: u64, unix_time: Duration) -> u64 {
    (last + 1).max(unix_time.as_millis() as u64)
}

impl Ledger {
    pub fn is_empty(&self) -> bool {
        self.tenants.is_empty() && self.models.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        merge(&mut self.tenants, &other.tenants);
        self.models.merge(&other.models);
    }

    pub fn without_models(self) -> Self {
        Self { models: Models::default(), ..self }
    }

    /// The part of this ledger that would change `known`.
    pub fn news_for(&self, known: &Self) -> Self {
        Self {
            tenants: news(&self.tenants, &known.tenants),
            models: self.models.news_for(&known.models),
        }
    }

    /// The tenant that now has `name` and these `keys`.
    pub fn tenant(&self, name: Arc<str>, keys: &Keys) -> Tenant {
        let generation = self.tenants.get(&name).map(|tenure| tenure.generation_of(keys));
        Tenant::of(name, generation.unwrap_or(Generation::FIRST))
    }

    /// The tenants that `name` may now stand for, on a node that does not know its keys.
    pub fn tenants(&self, name: &str) -> Vec<Tenant> {
        let Some(tenure) = self.tenants.get(name) else { return vec![Tenant::new(name)] };
        tenure.generations().map(|generation| Tenant::of(name.into(), generation)).collect()
    }

    pub fn is_retired(&self, tenant: &Tenant) -> bool {
        self.tenants.get(tenant.as_str()).is_some_and(|it| tenant.generation() < it.generation)
    }

    pub fn has_retirements(&self) -> bool {
        self.retirements().next().is_some()
    }

    pub fn retired(&self) -> Retired {
        let floors = self.retirements().map(|(name, it)| (TenantTag::of(name), it.generation));
        Retired { floors: floors.collect(), has_purge: self.tenants.values().any(|it| it.purged) }
    }

    fn retirements(&self) -> impl Iterator<Item = (&Arc<str>, &Tenure)> {
        self.tenants.iter().filter(|(_, tenure)| tenure.generation != Generation::FIRST)
    }

    /// Ends the cache of the tenant that has `name`.
    pub fn purge(&mut self, name: &str, unix_time: Duration) {
        self.tenure(name).purge(unix_time);
    }

    fn tenure(&mut self, name: &str) -> &mut Tenure {
        self.tenants.entry(name.into()).or_default()
    }
}

/// Whose blocks a cache must drop, and never take again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retired {
    floors: HashMap<TenantTag, Generation>,
    has_purge: bool,
}

impl Retired {
    pub fn covers(&self, owner: Owner) -> bool {
        self.floors.get(&owner.tag).is_some_and(|&floor| owner.generation < floor)
    }

    /// Whether an operator has ever purged a tenant. Blocks of unknown owners must then go too.
    pub fn has_purge(&self) -> bool {
        self.has_purge
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::Namespace;
    use crate::model::ModelSpec;

    const NOW: Duration = Duration::from_secs(1_800_000_000);

    fn remove(ledger: &mut Ledger, name: &str, key: u32, time: Duration) {
        ledger.tenure(name).doubt("r", &[KeyId(key)].into(), time);
        ledger.tenure(name).remove();
    }

    #[test]
    fn a_removed_name_gets_new_keys_and_the_same_answers() {
        let (mut ledger, model) = (Ledger::default(), ModelSpec::light("m"));
        let old = ledger.tenant("acme".into(), &[KeyId(1)].into());
        assert_eq!(old, Tenant::new("acme"));
        remove(&mut ledger, "acme", 1, NOW);
        let [stale, new] = [1, 2].map(|key| ledger.tenant("acme".into(), &[KeyId(key)].into()));

        let retired = ledger.retired();
        assert_eq!([&old, &stale, &new].map(|it| retired.covers(it.owner())), [true, false, false]);
        assert!(!retired.covers(Tenant::new("other").owner()) && !retired.has_purge());
        let spaces = [old, stale, new].map(|tenant| Namespace { tenant, salt: String::new() });
        assert_eq!(BTreeSet::from(spaces.each_ref().map(|it| it.root(&model))).len(), 3);
        assert!(spaces.iter().all(|it| model.first_link(it) == model.first_link(&spaces[0])));
    }

    #[test]
    fn a_purge_counts_even_if_the_clock_went_back() {
        let mut ledger = Ledger::default();
        remove(&mut ledger, "acme", 1, NOW);
        let before = ledger.tenants("acme");
        ledger.purge("acme", Duration::ZERO);
        assert!(before.len() == 2 && before.iter().all(|tenant| ledger.is_retired(tenant)));
    }

    fn ledgers() -> impl Strategy<Value = Ledger> {
        prop::collection::vec((0..6, "[ab]", any::<bool>(), 0..3u32), 0..6).prop_map(|steps| {
            let mut ledger = Ledger::default();
            for (step, name, is_light, number) in steps {
                let spec = if is_light { ModelSpec::light(&name) } else { ModelSpec::full(&name) };
                let time = Duration::from_millis(number.into());
                let router = if is_light { "r" } else { "s" };
                match step {
                    0 => remove(&mut ledger, &name, number, time),
                    1 => ledger.purge(&name, time),
                    2 => ledger.propose(&spec, time),
                    3 => ledger.tenure(&name).doubt(router, &[KeyId(number)].into(), time),
                    4 => ledger.tenure(&name).reappear(router, &[KeyId(number)].into(), time),
                    _ => ledger.define(&spec, time),
                }
            }
            ledger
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
}
