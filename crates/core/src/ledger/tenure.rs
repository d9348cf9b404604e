//! Who has one tenant's name, and which of its generations are over.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Entry, Table, after, merge};
use crate::Generation;

/// A few bits of a bearer key's hash: enough to recognise the key, and too few to find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(pub u32);

/// One tenant's keys. Two sets that have a key in common are the same tenant's.
pub type Keys = BTreeSet<KeyId>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tenure {
    /// Earlier generations are over. It is even, which leaves odd ones for `removed_keys`.
    pub generation: Generation,
    /// The keys that the name had when it was removed, and those that they were rotated to.
    removed_keys: Keys,
    pub purged: bool,
    #[serde(default)]
    absence: Absence,
    /// Numbers the removed holders by their keys, from 0 for those that are not listed here.
    #[serde(default)]
    removed_holders: BTreeMap<KeyId, u64>,
    /// By router.
    #[serde(default)]
    losses: Table<Losses>,
}

/// The holders that have left one router's file, and have not come back to it. Only that router
/// writes this, and its later word wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Losses {
    revision: u64,
    holders: BTreeSet<Keys>,
}

impl Entry for Losses {
    fn merge(&mut self, other: &Self) {
        if *other > *self {
            *self = other.clone();
        }
    }
}

/// The last time that the name vanished from a router's tenants file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Absence {
    /// The generation that follows, if this proves to be a removal.
    successor: Generation,
    keys: Keys,
    /// To some router's file, which may be an out-of-date one.
    has_returned: bool,
}

impl Entry for Tenure {
    fn merge(&mut self, other: &Self) {
        self.generation = self.generation.max(other.generation);
        self.removed_keys.extend(&other.removed_keys);
        self.purged |= other.purged;
        for (&key, &holder) in &other.removed_holders {
            let known = self.removed_holders.entry(key).or_default();
            *known = holder.max(*known);
        }
        merge(&mut self.losses, &other.losses);
        match self.absence.successor.cmp(&other.absence.successor) {
            Ordering::Less => self.absence = other.absence.clone(),
            Ordering::Equal => {
                self.absence.keys.extend(&other.absence.keys);
                self.absence.has_returned |= other.absence.has_returned;
            }
            Ordering::Greater => {}
        }
    }
}

impl Tenure {
    /// Other keys than those of a tenant in doubt are a newcomer's, and get its successor.
    ///
    /// A key from before a removal may be the old holder's, at a router whose tenants file is out
    /// of date. So it gets a generation of its own, which no other holder of the name shares.
    pub fn generation_of(&self, keys: &Keys) -> Generation {
        let is_newcomer =
            self.is_in_doubt() && !keys.is_empty() && keys.is_disjoint(&self.absence.keys);
        let current = if is_newcomer { self.absence.successor } else { self.generation };
        Generation(current.0 + self.removed_holder(keys).map_or(0, |holder| 2 * holder + 1))
    }

    fn removed_holder(&self, keys: &Keys) -> Option<u64> {
        let holder = |key| self.removed_holders.get(key).copied().unwrap_or(0);
        keys.intersection(&self.removed_keys).map(holder).max()
    }

    fn removed_count(&self) -> u64 {
        self.removed_holder(&self.removed_keys).map_or(0, |last| last + 1)
    }

    fn add_removed(&mut self, keys: &Keys, holder: u64) {
        self.removed_keys.extend(keys);
        self.removed_holders.extend(keys.iter().map(|&key| (key, holder)));
    }

    /// Those that some keys may have now.
    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        let former = (0..self.removed_count()).map(|it| Generation(self.generation.0 + 2 * it + 1));
        let newcomer = self.is_in_doubt().then_some(self.absence.successor);
        [self.generation].into_iter().chain(former).chain(newcomer)
    }

    /// A return counts only once every router that lost the tenant has it again. Until then the
    /// file that has it may be the one that lags.
    fn has_returned(&self) -> bool {
        let mut lost = self.losses.values().flat_map(|losses| &losses.holders);
        self.absence.has_returned && lost.all(|keys| keys.is_disjoint(&self.absence.keys))
    }

    fn is_in_doubt(&self) -> bool {
        self.absence.successor > self.generation && !self.has_returned()
    }

    /// Whether the last absence ended in a removal.
    pub fn is_removed(&self) -> bool {
        let successor = self.absence.successor;
        successor != Generation::FIRST && successor <= self.generation && !self.has_returned()
    }

    /// The tenant with these keys is missing from `router`'s file. That deletes nothing of its own.
    pub fn doubt(&mut self, router: &str, keys: &Keys, unix_time: Duration) {
        let is_known = *keys == self.absence.keys || !keys.is_disjoint(&self.absence.keys);
        if !(self.is_in_doubt() && is_known) {
            // Someone else has had the name since an earlier absence.
            self.remove();
            let successor = self.next_generation(unix_time);
            self.absence = Absence { successor, keys: keys.clone(), has_returned: false };
        }
        self.revise(router, unix_time, |holders| _ = holders.insert(keys.clone()));
    }

    /// `router`'s file lacked the name and has it again, with these keys.
    pub fn reappear(&mut self, router: &str, keys: &Keys, unix_time: Duration) {
        self.absence.has_returned |= !keys.is_disjoint(&self.absence.keys);
        self.revise(router, unix_time, |holders| holders.retain(|lost| lost.is_disjoint(keys)));
    }

    fn revise(&mut self, router: &str, time: Duration, change: impl FnOnce(&mut BTreeSet<Keys>)) {
        let old = self.losses.get(router).cloned().unwrap_or_default();
        let mut holders = old.holders.clone();
        change(&mut holders);
        if holders != old.holders {
            let revision = after(old.revision, time);
            self.losses.insert(router.into(), Losses { revision, holders });
        }
    }

    /// The new keys keep the generation of the old, unless the router may have missed a removal.
    pub fn rotate(&mut self, old: &Keys, new: &Keys) {
        let was_absent = !old.is_disjoint(&self.absence.keys);
        if old.is_disjoint(new) && !(was_absent && self.has_returned()) {
            return;
        }
        if let Some(holder) = self.removed_holder(old) {
            self.add_removed(new, holder);
        }
        if was_absent {
            self.absence.keys.extend(new);
        }
    }

    /// Ends the tenant that is in doubt, if one is.
    pub fn remove(&mut self) {
        if self.is_in_doubt() {
            self.generation = self.absence.successor;
            let keys = self.absence.keys.clone();
            self.add_removed(&keys, self.removed_holder(&keys).unwrap_or(self.removed_count()));
        }
    }

    pub fn purge(&mut self, unix_time: Duration) {
        self.remove();
        (self.generation, self.purged) = (self.next_generation(unix_time), true);
    }

    fn next_generation(&self, unix_time: Duration) -> Generation {
        let last = self.generation.max(self.absence.successor).0 / 2 + self.removed_count();
        Generation(2 * after(last, unix_time))
    }
}
