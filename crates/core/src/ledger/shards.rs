//! A map whose copies share what they have in common, so that a small change to a large ledger
//! costs little to make, to find and to pass on.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::tenure::hash;
use crate::TenantTag;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Shard<V> {
    entries: BTreeMap<TenantTag, Arc<V>>,
    #[serde(skip)]
    digest: OnceLock<u64>,
}

impl<V: Eq> PartialEq for Shard<V> {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl<V: Eq> Eq for Shard<V> {}

/// Of each shard, by its number.
pub(super) type Digests = BTreeMap<u8, u64>;

/// A value that is the default is not kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Shards<V: Eq>(BTreeMap<u8, Arc<Shard<V>>>);

fn shard_of(tag: TenantTag) -> u8 {
    tag.0 as u8
}

impl<V: Clone + Default + Eq> Shards<V> {
    pub fn get(&self, tag: TenantTag) -> Option<&V> {
        self.0.get(&shard_of(tag))?.entries.get(&tag).map(|value| &**value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (TenantTag, &V)> {
        self.0.values().flat_map(|shard| shard.entries.iter()).map(|(tag, value)| (*tag, &**value))
    }

    pub fn len(&self) -> usize {
        self.0.values().map(|shard| shard.entries.len()).sum()
    }

    /// Copies stay shared if `change` changes nothing.
    pub fn update(&mut self, tag: TenantTag, change: impl FnOnce(&mut V)) {
        let (old, nothing) = (self.get(tag), V::default());
        let mut new = old.cloned().unwrap_or_default();
        change(&mut new);
        if new == *old.unwrap_or(&nothing) {
            return;
        }
        let shard = Arc::make_mut(self.0.entry(shard_of(tag)).or_default());
        shard.digest.take();
        if new != nothing {
            // A clone has no spare capacity.
            shard.entries.insert(tag, Arc::new(new.clone()));
        } else if shard.entries.remove(&tag).is_some() && shard.entries.is_empty() {
            self.0.remove(&shard_of(tag));
        }
    }

    /// The entries that `other` lacks, or has with another value.
    pub fn differing_from<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (TenantTag, &'a V)> {
        self.0.iter().flat_map(|(number, ours)| {
            let theirs = other.0.get(number);
            let is_shared = theirs.is_some_and(|theirs| Arc::ptr_eq(ours, theirs));
            (ours.entries.iter().take_while(move |_| !is_shared))
                .filter(move |(tag, value)| {
                    theirs.and_then(|it| it.entries.get(tag)) != Some(value)
                })
                .map(|(tag, value)| (*tag, &**value))
        })
    }
}

impl<V: Clone + Default + Eq + Serialize> Shards<V> {
    pub fn digests(&self) -> Digests {
        let digest = |shard: &Shard<V>| *shard.digest.get_or_init(|| hash(&shard.entries));
        self.0.iter().map(|(&number, shard)| (number, digest(shard))).collect()
    }

    pub fn drop_known(&mut self, known: &Digests) {
        let ours = self.digests();
        self.0.retain(|number, _| ours.get(number) != known.get(number));
    }

    /// Takes whole shards away until they have `entries` between them, if there are more than that.
    pub fn split_off(&mut self, entries: usize) -> Option<Self> {
        let mut taken = 0;
        let mut numbers = self.0.iter().rev().map(|(number, it)| (*number, it.entries.len()));
        let (first, _) = numbers.find(|(_, count)| {
            taken += count;
            taken > entries
        })?;
        Some(Self(self.0.split_off(&first)))
    }
}
