//! One holder of a tenant's name, who is known by its keys.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::origins::Origin;
use super::tenure::heir_of;
use crate::Generation;

/// Part of a bearer key's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(pub u64);

impl KeyId {
    pub fn from_hash(hash: &[u8; 32]) -> Self {
        Self(u64::from_le_bytes(*hash.first_chunk().expect("32 bytes")) | 1 << 63)
    }

    /// As much of it as earlier releases saved.
    pub(super) fn short(self) -> Self {
        Self(self.0 & u64::from(u32::MAX))
    }
}

/// The keys of one entry of a tenants file.
pub type Keys = BTreeSet<KeyId>;

/// The greater one wins, so a drop undoes the addition that it has seen, and no later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Standing {
    /// Above that of every key that the holder had when this one was added.
    rank: u32,
    is_dropped: bool,
}

/// A key joins a holder only by being listed beside one that the holder has. Nothing else leads to
/// its cache, so no edit has to be seen for a stranger to be kept out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Holder {
    pub id: u64,
    pub origin: Origin,
    /// The generation under which an earlier release kept its blocks.
    pub inherited: Option<Generation>,
    /// Unix times in milliseconds. They choose between caches of one holder, and say which dead
    /// holders to forget. Isolation does not depend on them.
    pub born: u64,
    pub changed: u64,
    is_removed: bool,
    /// In order of key.
    keys: Vec<(KeyId, Standing)>,
}

impl Holder {
    pub fn new(id: u64, origin: Origin, born: u64, keys: &Keys) -> Self {
        let keys = keys.iter().map(|&key| (key, Standing { rank: 0, is_dropped: false })).collect();
        Self { id, origin, inherited: None, born, changed: born, is_removed: false, keys }
    }

    /// The holder of what an earlier release kept under `generation`.
    pub fn heir(generation: Generation, keys: &Keys) -> Self {
        let holder = Self::new(heir_of(generation), Origin::Heritage, 0, keys);
        Self { inherited: Some(generation), ..holder }
    }

    pub fn merge(&mut self, other: &Self) {
        (self.born, self.changed) = (self.born.min(other.born), self.changed.max(other.changed));
        self.is_removed |= other.is_removed;
        other.keys.iter().for_each(|&(key, standing)| self.raise(key, standing));
    }

    fn raise(&mut self, key: KeyId, standing: Standing) {
        match self.keys.binary_search_by_key(&key, |it| it.0) {
            Ok(at) => self.keys[at].1 = standing.max(self.keys[at].1),
            Err(at) => self.keys.insert(at, (key, standing)),
        }
    }

    fn standing(&self, key: KeyId) -> Option<Standing> {
        self.keys.binary_search_by_key(&key, |it| it.0).ok().map(|at| self.keys[at].1)
    }

    /// `None` unless the holder has the key now.
    fn rank(&self, key: KeyId) -> Option<u32> {
        let standing = self.standing(key).or_else(|| self.standing(key.short()))?;
        (!standing.is_dropped && !self.is_removed).then_some(standing.rank)
    }

    fn top_rank(&self, keys: &Keys) -> Option<u32> {
        keys.iter().filter_map(|&key| self.rank(key)).max()
    }

    pub fn has_any(&self, keys: &Keys) -> bool {
        keys.iter().any(|&key| self.rank(key).is_some())
    }

    pub fn has_had(&self, key: KeyId) -> bool {
        self.standing(key).is_some()
    }

    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.keys.iter().filter(|(_, it)| !it.is_dropped && !self.is_removed).map(|it| it.0)
    }

    pub fn is_dead(&self) -> bool {
        self.keys().next().is_none()
    }

    /// A file lists `keys` under the holder's name. It may be out of date, so it drops only keys
    /// that are older than one that it has, and brings back none that was dropped.
    pub fn follow(&mut self, keys: &Keys) {
        let Some(top) = self.top_rank(keys) else { return };
        self.widen(keys);
        self.add(keys.iter().copied().filter(|&key| !self.has_had(key)).collect());
        self.drop_where(|key, rank| rank < top && !keys.contains(&key));
    }

    /// One router's file has gone from `old` to `new`.
    pub fn edit(&mut self, old: &Keys, new: &Keys) {
        self.widen(new);
        let (top, kept) = (self.top_rank(old), old & new);
        // A later key shows that the two were listed together, in a file that this router missed.
        if self.has_any(&kept) || self.top_rank(new) > top {
            self.add(new.difference(old).copied().filter(|&it| self.rank(it).is_none()).collect());
            self.drop_where(|key, rank| Some(rank) <= top && !new.contains(&key));
        } else if top.is_some() && kept.is_empty() {
            // No removal, since another router may know of such a key.
            self.drop_where(|_, _| true);
        }
    }

    pub fn remove(&mut self) {
        self.is_removed = true;
    }

    /// Completes the ids that an earlier release saved.
    fn widen(&mut self, keys: &Keys) {
        for &key in keys.iter().filter(|key| key.short() != **key) {
            if let Some(short) = self.standing(key.short()).filter(|it| !it.is_dropped) {
                self.raise(key, short);
                self.raise(key.short(), Standing { is_dropped: true, ..short });
            }
        }
    }

    fn add(&mut self, keys: Vec<KeyId>) {
        let rank = 1 + self.keys.iter().map(|(_, it)| it.rank).max().unwrap_or(0);
        keys.into_iter().for_each(|key| self.raise(key, Standing { rank, is_dropped: false }));
    }

    fn drop_where(&mut self, is_gone: impl Fn(KeyId, u32) -> bool) {
        self.keys.iter_mut().for_each(|(key, it)| it.is_dropped |= is_gone(*key, it.rank));
    }
}
