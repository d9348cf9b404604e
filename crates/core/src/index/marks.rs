//! The store tier: which stores hold which whole chunks.
//!
//! A store may get a chain's tail long before its head, so this is a flat set and not a tree. One
//! set serves all stores, so that a lookup costs the same however many there are.

use super::Slot;
use super::memory::Meter;
use super::shards::{self, Hashed, Shards, spread};
use crate::Hint;

/// A store's slot in the low 16 bits, under 48 bits of a mark. The other 16 choose the shard.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry(u64);

impl Entry {
    fn new(mark: Hint, store: u16) -> Self {
        Self(mark.0 << 16 | u64::from(store))
    }

    fn store(self) -> u16 {
        self.0 as u16
    }
}

impl Hashed for Entry {
    fn hash(&self) -> u64 {
        spread(self.0 >> 16)
    }
}

pub(super) struct Marks(Shards<Entry>);

impl Marks {
    pub fn new(shards: usize) -> Self {
        Self(Shards::new(shards))
    }

    /// Returns whether the mark is new to the store.
    pub fn insert(&self, store: u16, mark: Hint, meter: &mut Meter) -> bool {
        let entry = Entry::new(mark, store);
        let table = &mut *self.0.of(spread(mark.0)).write();
        let is_new = table.find(entry.hash(), |&other| other == entry).is_none();
        if is_new {
            shards::insert(table, entry, meter);
        }
        is_new
    }

    /// Returns whether the store had the mark.
    pub fn remove(&self, store: u16, mark: Hint, meter: &mut Meter) -> bool {
        let entry = Entry::new(mark, store);
        let table = &mut *self.0.of(spread(mark.0)).write();
        let found = table
            .find_entry(entry.hash(), |&other| other == entry)
            .map(|found| found.remove().0)
            .is_ok();
        shards::shrink(table, meter);
        found
    }

    pub fn clear(&self, store: u16, meter: &mut Meter) {
        for shard in self.0.iter() {
            let table = &mut *shard.write();
            table.retain(|entry| entry.store() != store);
            shards::shrink(table, meter);
        }
    }

    /// Offers the stores that hold a chunk to `accept`, and returns whether it accepted one.
    pub fn any(&self, mark: Hint, mut accept: impl FnMut(Slot) -> bool) -> bool {
        let holds = |&entry: &Entry| {
            entry == Entry::new(mark, entry.store()) && accept(Slot(entry.store().into()))
        };
        self.0.of(spread(mark.0)).read().find(Entry::new(mark, 0).hash(), holds).is_some()
    }
}
