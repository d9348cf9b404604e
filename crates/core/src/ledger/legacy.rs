//! What earlier releases saved about tenants. 4998ff3 and 9bb35fe told them apart by numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::holder::{KeyId, Keys};
use crate::Generation;

/// An entry of `tenants` in their `ledger.json`.
#[derive(Deserialize)]
pub(super) struct OldTenure {
    generation: Generation,
    removed_keys: Keys,
    pub purged: bool,
    #[serde(default)]
    absence: OldAbsence,
    #[serde(default)]
    removed_holders: BTreeMap<KeyId, u64>,
    #[serde(default)]
    losses: BTreeMap<String, OldLosses>,
}

#[derive(Default, Deserialize)]
struct OldAbsence {
    successor: Generation,
    keys: Keys,
    has_returned: bool,
}

#[derive(Deserialize)]
struct OldLosses {
    holders: BTreeSet<Keys>,
}

/// Enough of an [`OldTenure`] to say which generation any keys had. The greater one is the later.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Former {
    /// Earlier generations are over.
    pub floor: Generation,
    /// The name was missing from a file. Other keys than these had this generation.
    doubt: Option<(Generation, Keys)>,
    /// The keys of removed holders, and each holder's number.
    removed: Vec<(KeyId, u64)>,
}

impl OldTenure {
    /// `None` if all keys had the first generation.
    pub fn former(self) -> Option<Box<Former>> {
        let OldAbsence { successor, keys, has_returned } = self.absence;
        let mut lost = self.losses.values().flat_map(|losses| &losses.holders);
        let is_back = has_returned && lost.all(|lost| lost.is_disjoint(&keys));
        let number = |key| (key, self.removed_holders.get(&key).copied().unwrap_or(0));
        let former = Former {
            floor: self.generation,
            doubt: (successor > self.generation && !is_back).then_some((successor, keys)),
            removed: self.removed_keys.iter().copied().map(number).collect(),
        };
        (former != Former::default()).then(|| former.into())
    }
}

impl Former {
    pub fn generation_of(&self, keys: &Keys) -> Generation {
        let keys: Keys = keys.iter().map(|key| key.short()).collect();
        let current = match &self.doubt {
            Some((successor, missing)) if keys.is_disjoint(missing) => *successor,
            _ => self.floor,
        };
        let numbers = self.removed.iter().filter(|(key, _)| keys.contains(key)).map(|it| it.1);
        Generation(current.0 + numbers.max().map_or(0, |holder| 2 * holder + 1))
    }
}

/// A router's `tenants.json`: the keys that each name last had.
#[derive(Deserialize)]
#[serde(transparent)]
pub struct OldRoster(BTreeMap<Arc<str>, OldSighting>);

#[derive(Deserialize)]
#[serde(untagged)]
enum OldSighting {
    Listed(Keys),
    Missing { keys: Keys },
}

impl OldRoster {
    pub(super) fn entries(self) -> impl Iterator<Item = (Arc<str>, Keys)> {
        let keys = |(OldSighting::Listed(keys) | OldSighting::Missing { keys })| keys;
        self.0.into_iter().map(move |(name, sighting)| (name, keys(sighting)))
    }
}
