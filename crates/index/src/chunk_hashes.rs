//! The store tier: which stores hold which whole chunks.
//!
//! A store may get a chain's tail long before its head, so this is a flat set and not a tree. One
//! set serves all stores, so that a lookup costs the same however many there are.

use hashbrown::HashTable;

use super::memory::Meter;
use super::shards::{self, Hashed, Shards, spread};
use quillpath_core::ShortHash;
use quillpath_core::wire::Slot;

const MARKS_PER_PAUSE: usize = 32;

/// A store's slot in the low 16 bits, under 48 bits of a chunk hash. The other 16 choose the shard.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry(u64);

impl Entry {
    fn new(chunk_hash: ShortHash, store: u16) -> Self {
        Self(chunk_hash.0 << 16 | u64::from(store))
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

pub(super) struct ChunkHashes {
    shards: Shards<Entry>,
    pause: fn(),
}

impl ChunkHashes {
    pub fn new(shards: usize, pause: fn()) -> Self {
        Self { shards: Shards::new(shards), pause }
    }

    /// Returns how many chunk hashes are new to the store, and whether there was room for all.
    pub fn insert(&self, store: u16, chunk_hashes: &[ShortHash], meter: &mut Meter) -> (u64, bool) {
        let (mut added, mut had_room) = (0, true);
        self.by_shard(store, chunk_hashes, |table, entries| {
            for &(_, entry) in entries {
                let is_full = table.len() == table.capacity();
                had_room &= meter.has_room(if is_full { table.allocation_size() } else { 0 });
                if had_room && table.find(entry.hash(), |&other| other == entry).is_none() {
                    shards::insert(table, entry, meter);
                    added += 1;
                }
            }
        });
        (added, had_room)
    }

    /// Returns how many of the chunk hashes the store had.
    pub fn remove(&self, store: u16, chunk_hashes: &[ShortHash], meter: &mut Meter) -> u64 {
        let mut removed = 0;
        self.by_shard(store, chunk_hashes, |table, entries| {
            for &(_, entry) in entries {
                if let Ok(found) = table.find_entry(entry.hash(), |&other| other == entry) {
                    found.remove();
                    removed += 1;
                }
            }
            shards::shrink(table, meter);
        });
        removed
    }

    /// Takes each lock once for several chunk hashes, so that the cache misses of a snapshot overlap.
    fn by_shard(
        &self,
        store: u16,
        chunk_hashes: &[ShortHash],
        mut write: impl FnMut(&mut HashTable<Entry>, &[(usize, Entry)]),
    ) {
        let place = |&chunk_hash: &ShortHash| {
            (self.shards.number(spread(chunk_hash.0)), Entry::new(chunk_hash, store))
        };
        let mut entries: Vec<_> = chunk_hashes.iter().map(place).collect();
        entries.sort_unstable_by_key(|&(shard, _)| shard);
        for some in entries.chunks(MARKS_PER_PAUSE) {
            for entries in some.chunk_by(|a, b| a.0 == b.0) {
                write(&mut self.shards.numbered(entries[0].0).write(), entries);
            }
            (self.pause)();
        }
    }

    pub fn clear(&self, store: u16, meter: &mut Meter) {
        for shard in self.shards.iter() {
            (self.pause)();
            let table = &mut *shard.write();
            table.retain(|entry| entry.store() != store);
            shards::shrink(table, meter);
        }
    }

    /// Offers the stores that hold a chunk to `accept`, and returns whether it accepted one.
    pub fn any(&self, chunk_hash: ShortHash, mut accept: impl FnMut(Slot) -> bool) -> bool {
        let holds = |&entry: &Entry| {
            entry == Entry::new(chunk_hash, entry.store()) && accept(Slot(entry.store().into()))
        };
        self.shards
            .of(spread(chunk_hash.0))
            .read()
            .find(Entry::new(chunk_hash, 0).hash(), holds)
            .is_some()
    }
}
