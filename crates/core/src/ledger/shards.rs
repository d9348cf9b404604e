//! A map whose copies share what they have in common, so that a small change to a large ledger
//! costs little to make, to find and to pass on.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::TenantTag;

type Shard<V> = Arc<BTreeMap<TenantTag, Arc<V>>>;

/// A value that is the default is not kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Shards<V: Eq>(BTreeMap<u8, Shard<V>>);

fn shard_of(tag: TenantTag) -> u8 {
    tag.0 as u8
}

impl<V: Clone + Default + Eq> Shards<V> {
    pub fn get(&self, tag: TenantTag) -> Option<&V> {
        self.0.get(&shard_of(tag))?.get(&tag).map(|value| &**value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (TenantTag, &V)> {
        self.0.values().flat_map(|shard| shard.iter()).map(|(tag, value)| (*tag, &**value))
    }

    pub fn len(&self) -> usize {
        self.0.values().map(|shard| shard.len()).sum()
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
        if new != nothing {
            // A clone has no spare capacity.
            shard.insert(tag, Arc::new(new.clone()));
        } else if shard.remove(&tag).is_some() && shard.is_empty() {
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
            (ours.iter().take_while(move |_| !is_shared))
                .filter(move |(tag, value)| theirs.and_then(|it| it.get(tag)) != Some(value))
                .map(|(tag, value)| (*tag, &**value))
        })
    }
}
