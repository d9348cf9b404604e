//! A hash table cut into many small ones, each behind its own lock.
//!
//! A lock covers so little that readers and writers seldom meet, and a table that grows or
//! shrinks moves only a few hundred entries.

use hashbrown::HashTable;
use parking_lot::RwLock;

use super::memory::Meter;

/// Spreads any bits over all 64, so that keys which are not hashes cannot crowd one shard.
pub(super) fn spread(bits: u64) -> u64 {
    let product = u128::from(bits) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// An entry that can say where it belongs within its shard.
pub(super) trait Hashed {
    fn hash(&self) -> u64;
}

/// Aligned, so that taking one lock never disturbs the cache line of another.
#[repr(align(64))]
struct Shard<T>(RwLock<HashTable<T>>);

pub(super) struct Shards<T>(Box<[Shard<T>]>);

impl<T> Shards<T> {
    /// `count` is a power of two.
    pub fn new(count: usize) -> Self {
        Self((0..count).map(|_| Shard(RwLock::default())).collect())
    }

    /// A table picks its bucket by the low bits of a hash, and its tag by the top seven.
    pub fn number(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.0.len() - 1)
    }

    pub fn numbered(&self, number: usize) -> &RwLock<HashTable<T>> {
        &self.0[number].0
    }

    pub fn of(&self, hash: u64) -> &RwLock<HashTable<T>> {
        self.numbered(self.number(hash))
    }

    pub fn iter(&self) -> impl Iterator<Item = &RwLock<HashTable<T>>> {
        self.0.iter().map(|shard| &shard.0)
    }
}

/// Adds an entry that the table does not have.
pub(super) fn insert<T: Hashed>(table: &mut HashTable<T>, entry: T, meter: &mut Meter) {
    let before = table.allocation_size();
    table.insert_unique(entry.hash(), entry, T::hash);
    meter.change(before, table.allocation_size());
}

/// Gives back the memory of a table that is mostly empty.
pub(super) fn shrink<T: Hashed>(table: &mut HashTable<T>, meter: &mut Meter) {
    let before = table.allocation_size();
    if table.len() * size_of::<T>() * 8 < before {
        table.shrink_to(table.len() * 2, T::hash);
        meter.change(before, table.allocation_size());
    }
}
