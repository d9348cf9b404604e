//! Which workers are about to hold which chunks.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

use quillpath_core::wire::Slot;
use quillpath_core::wire::{InFlightPrefix, Rank};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, ShortHash};

const SHARDS: usize = 256;
const COUNTERS: usize = 1 << 16;

/// A worker that is getting a prompt's blocks up to position `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Producer {
    pub slot: Slot,
    pub rank: Rank,
    pub to: u32,
}

type Producers = SmallVec<[(Slot, Rank); 1]>;

#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<HashMap<ShortHash, Producers>>);

/// One worker's prefixes must be changed by one thread at a time.
pub struct InFlight {
    shards: Box<[Shard]>,
    /// Counts the entries whose hashes end in the same bits. Most of a prompt's chunks have none,
    /// and a zero here says so without a lock.
    counters: Box<[AtomicU32]>,
}

impl Default for InFlight {
    fn default() -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Shard::default()).collect(),
            counters: (0..COUNTERS).map(|_| AtomicU32::new(0)).collect(),
        }
    }
}

impl InFlight {
    fn place(&self, chunk_hash: ShortHash) -> (&AtomicU32, &Shard) {
        (
            &self.counters[chunk_hash.0 as usize % COUNTERS],
            &self.shards[chunk_hash.0 as usize % SHARDS],
        )
    }

    pub fn add(&self, slot: Slot, prefix: &InFlightPrefix) {
        for &chunk_hash in &prefix.chunk_hashes {
            let (counter, shard) = self.place(chunk_hash);
            counter.fetch_add(1, Relaxed);
            shard.0.lock().entry(chunk_hash).or_default().push((slot, prefix.rank));
        }
    }

    fn remove(&self, chunk_hash: ShortHash, producer: (Slot, Rank)) {
        let (counter, shard) = self.place(chunk_hash);
        counter.fetch_sub(1, Relaxed);
        let mut shard = shard.0.lock();
        let producers = shard.get_mut(&chunk_hash).expect("every old prefix was added");
        let index = producers.iter().position(|&other| other == producer);
        producers.swap_remove(index.expect("as above"));
        if producers.is_empty() {
            shard.remove(&chunk_hash);
        }
    }

    /// Follows a worker from one report to the next.
    pub fn replace(&self, slot: Slot, old: &[InFlightPrefix], new: &[InFlightPrefix]) {
        // A prefix usually just loses its first chunks, as they are done.
        let goes_on = |old: &InFlightPrefix, new: &InFlightPrefix| {
            old.rank == new.rank && old.chunk_hashes.ends_with(&new.chunk_hashes)
        };
        let mut fresh: Vec<_> = new.iter().collect();
        for prefix in old {
            let next = fresh.iter().position(|new| goes_on(prefix, new));
            let kept = next.map_or(0, |index| fresh.swap_remove(index).chunk_hashes.len());
            for &chunk_hash in &prefix.chunk_hashes[..prefix.chunk_hashes.len() - kept] {
                self.remove(chunk_hash, (slot, prefix.rank));
            }
        }
        fresh.into_iter().for_each(|prefix| self.add(slot, prefix));
    }

    /// Up to `limit` usable producers of a prompt, deepest first. `spin` picks among equals.
    pub fn deepest(
        &self,
        keys: &[BlockKey],
        limit: usize,
        spin: u64,
        usable: impl Fn(Slot, Rank) -> bool,
    ) -> Vec<Producer> {
        let mut found: Vec<Producer> = Vec::new();
        for (chunk, chunk_hash) in BlockKey::chunk_hashes(keys).enumerate().rev() {
            let (counter, shard) = self.place(chunk_hash);
            if counter.load(Relaxed) == 0 {
                continue;
            }
            let shard = shard.0.lock();
            let Some(producers) = shard.get(&chunk_hash) else { continue };
            let (first, last) = producers.split_at(spin as usize % producers.len());
            for &(slot, rank) in last.iter().chain(first) {
                if found.len() == limit {
                    return found;
                }
                if found.iter().all(|other| other.slot != slot) && usable(slot, rank) {
                    found.push(Producer { slot, rank, to: ((chunk + 1) * CHUNK_BLOCKS) as u32 });
                }
            }
        }
        found
    }
}
