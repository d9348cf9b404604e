//! A map whose copies share what they have in common, so that a small change to a large ledger
//! costs little to make, to find and to pass on.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::tenure::hash_and_size;
use crate::TenantTag;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Shard<V> {
    entries: BTreeMap<TenantTag, Arc<V>>,
    #[serde(skip)]
    digest_and_size: OnceLock<(u64, usize)>,
}

impl<V: Serialize> Shard<V> {
    fn digest_and_size(&self) -> (u64, usize) {
        *self.digest_and_size.get_or_init(|| hash_and_size(&self.entries))
    }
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
        shard.digest_and_size.take();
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
        self.0.iter().map(|(&number, shard)| (number, shard.digest_and_size().0)).collect()
    }

    pub fn drop_known(&mut self, known: &Digests) {
        let ours = self.digests();
        self.0.retain(|number, _| ours.get(number) != known.get(number));
    }

    /// Takes whole shards away until they have `bytes` between them, if there are more than that.
    pub fn split_off(&mut self, bytes: usize) -> Option<Self> {
        let mut taken = 0;
        let mut numbers = self.0.iter().rev().map(|(number, it)| (*number, it.digest_and_size().1));
        let (first, _) = numbers.find(|(_, size)| {
            taken += size;
            taken > bytes
        })?;
        Some(Self(self.0.split_off(&first)))
    }
}
