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
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum State {
    Held,
    /// A new router's file lacked it. It leads nowhere, unless that file turns out to have lagged.
    Doubted,
    Dropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    key: KeyId,
    /// The rank that it had at first. A key may be put back, and a file that lists it may still be
    /// from its first time.
    first_rank: u32,
    standing: Standing,
}

impl Record {
    fn held(key: KeyId, rank: u32) -> Self {
        Self { key, first_rank: rank, standing: Standing { rank, state: State::Held } }
    }

    fn is_held(&self) -> bool {
        self.standing.state == State::Held
    }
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
    keys: Vec<Record>,
}

impl Holder {
    pub fn new(id: u64, origin: Origin, born: u64, keys: &Keys) -> Self {
        let keys = keys.iter().map(|&key| Record::held(key, 0)).collect();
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
        other.keys.iter().for_each(|&record| self.raise(record));
    }

    fn raise(&mut self, new: Record) {
        match self.keys.binary_search_by_key(&new.key, |it| it.key) {
            Ok(at) => {
                let old = &mut self.keys[at];
                old.first_rank = old.first_rank.min(new.first_rank);
                old.standing = old.standing.max(new.standing);
            }
            Err(at) => self.keys.insert(at, new),
        }
    }

    fn record(&self, key: KeyId) -> Option<Record> {
        self.keys.binary_search_by_key(&key, |it| it.key).ok().map(|at| self.keys[at])
    }

    /// `None` unless the holder has the key now.
    fn held(&self, key: KeyId) -> Option<Record> {
        let record = self.record(key).or_else(|| self.record(key.short()))?;
        (record.is_held() && !self.is_removed).then_some(record)
    }

    /// A file that lists `keys` is no older than the key of this rank.
    fn earliest_rank(&self, keys: &Keys) -> Option<u32> {
        keys.iter().filter_map(|&key| self.held(key)).map(|it| it.first_rank).max()
    }

    pub fn has_any(&self, keys: &Keys) -> bool {
        keys.iter().any(|&key| self.held(key).is_some())
    }

    pub fn has_had(&self, key: KeyId) -> bool {
        self.record(key).is_some()
    }

    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.keys.iter().filter(|it| it.is_held() && !self.is_removed).map(|it| it.key)
    }

    pub fn is_dead(&self) -> bool {
        self.keys().next().is_none()
    }

    /// A file lists `keys` under the holder's name. It may be out of date, so it drops only keys
    /// that are older than one that it has, and brings back none that was dropped.
    pub fn follow(&mut self, keys: &Keys) {
        let Some(top) = self.earliest_rank(keys) else { return };
        self.widen(keys);
        self.add(keys.iter().copied().filter(|&key| !self.has_had(key)).collect());
        self.drop_where(|key, rank| rank < top && !keys.contains(&key));
    }

    /// A router that remembers no earlier file has one that lists `keys`. The holder's other keys
    /// may have been revoked with no router to see it.
    pub fn doubt_all_but(&mut self, keys: &Keys) {
        if self.has_any(keys) {
            self.widen(keys);
            let others = self.keys.iter_mut().filter(|it| it.is_held() && !keys.contains(&it.key));
            others.for_each(|it| it.standing.state = State::Doubted);
        }
    }

    /// One router's file has gone from `old` to `new`.
    pub fn edit(&mut self, old: &Keys, new: &Keys) {
        self.widen(new);
        let (top, kept) = (self.earliest_rank(old), old & new);
        if top.is_some() {
            let is_doubted = |it: &Record| it.standing.state == State::Doubted;
            let doubted = kept.iter().filter_map(|&key| self.record(key)).filter(is_doubted);
            self.add(doubted.map(|it| it.key).collect());
        }
        let has_overlap = self.has_any(&kept);
        // A later key shows that the two were listed together, in a file that this router missed.
        let is_later = |&key| self.held(key).is_some_and(|it| Some(it.standing.rank) > top);
        if has_overlap || new.iter().any(is_later) {
            self.add(new.difference(old).copied().filter(|&it| self.held(it).is_none()).collect());
            self.drop_where(|key, rank| {
                !new.contains(&key) && (Some(rank) <= top || has_overlap && old.contains(&key))
            });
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
            if let Some(mut short) = self.record(key.short()).filter(Record::is_held) {
                self.raise(Record { key, ..short });
                short.standing.state = State::Dropped;
                self.raise(short);
            }
        }
    }

    fn add(&mut self, keys: Vec<KeyId>) {
        let rank = 1 + self.keys.iter().map(|it| it.standing.rank).max().unwrap_or(0);
        keys.into_iter().for_each(|key| self.raise(Record::held(key, rank)));
    }

    fn drop_where(&mut self, is_gone: impl Fn(KeyId, u32) -> bool) {
        let gone = self.keys.iter_mut().filter(|it| is_gone(it.key, it.standing.rank));
        gone.for_each(|it| it.standing.state = State::Dropped);
    }
}
