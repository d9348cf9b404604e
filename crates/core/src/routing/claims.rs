//! Which workers are about to hold which chunks.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::index::Slot;
use crate::wire::{Claim, Rank};
use crate::{BlockKey, CHUNK_BLOCKS, Hint};

const SHARDS: usize = 256;
const COUNTERS: usize = 1 << 16;

/// A worker that is getting a prompt's blocks up to position `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claimant {
    pub slot: Slot,
    pub rank: Rank,
    pub to: u32,
}

type Claimants = SmallVec<[(Slot, Rank); 1]>;

#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<HashMap<Hint, Claimants>>);

/// One worker's claims must be changed by one thread at a time.
pub struct Claims {
    shards: Box<[Shard]>,
    /// The claims on the marks that end in the same bits. Nobody claims most of a prompt's chunks,
    /// and a zero here says so without a lock.
    counters: Box<[AtomicU32]>,
}

impl Default for Claims {
    fn default() -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Shard::default()).collect(),
            counters: (0..COUNTERS).map(|_| AtomicU32::new(0)).collect(),
        }
    }
}

impl Claims {
    fn place(&self, mark: Hint) -> (&AtomicU32, &Shard) {
        (&self.counters[mark.0 as usize % COUNTERS], &self.shards[mark.0 as usize % SHARDS])
    }

    pub fn add(&self, slot: Slot, claim: &Claim) {
        for &mark in &claim.marks {
            let (counter, shard) = self.place(mark);
            counter.fetch_add(1, Relaxed);
            shard.0.lock().entry(mark).or_default().push((slot, claim.rank));
        }
    }

    fn remove(&self, mark: Hint, claimant: (Slot, Rank)) {
        let (counter, shard) = self.place(mark);
        counter.fetch_sub(1, Relaxed);
        let mut shard = shard.0.lock();
        let claimants = shard.get_mut(&mark).expect("every old claim was added");
        let index = claimants.iter().position(|&other| other == claimant);
        claimants.swap_remove(index.expect("as above"));
        if claimants.is_empty() {
            shard.remove(&mark);
        }
    }

    /// Follows a worker from one report to the next.
    pub fn replace(&self, slot: Slot, old: &[Claim], new: &[Claim]) {
        // A claim usually just loses its first chunks, as they are done.
        let goes_on =
            |old: &Claim, new: &Claim| old.rank == new.rank && old.marks.ends_with(&new.marks);
        let mut fresh: Vec<_> = new.iter().collect();
        for claim in old {
            let next = fresh.iter().position(|new| goes_on(claim, new));
            let kept = next.map_or(0, |index| fresh.swap_remove(index).marks.len());
            for &mark in &claim.marks[..claim.marks.len() - kept] {
                self.remove(mark, (slot, claim.rank));
            }
        }
        fresh.into_iter().for_each(|claim| self.add(slot, claim));
    }

    /// Up to `limit` usable claimants of a prompt, deepest first. `spin` picks among equals.
    pub fn deepest(
        &self,
        keys: &[BlockKey],
        limit: usize,
        spin: u64,
        usable: impl Fn(Slot, Rank) -> bool,
    ) -> Vec<Claimant> {
        let mut found: Vec<Claimant> = Vec::new();
        for (chunk, mark) in BlockKey::marks(keys).enumerate().rev() {
            let (counter, shard) = self.place(mark);
            if counter.load(Relaxed) == 0 {
                continue;
            }
            let shard = shard.0.lock();
            let Some(claimants) = shard.get(&mark) else { continue };
            let (first, last) = claimants.split_at(spin as usize % claimants.len());
            for &(slot, rank) in last.iter().chain(first) {
                if found.len() == limit {
                    return found;
                }
                if found.iter().all(|other| other.slot != slot) && usable(slot, rank) {
                    found.push(Claimant { slot, rank, to: ((chunk + 1) * CHUNK_BLOCKS) as u32 });
                }
            }
        }
        found
    }
}
