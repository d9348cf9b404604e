//! How much a catalog holds, and making room.
//!
//! A run that another store sends is *provisional*: the sender has it too, and may only be
//! restarting. Such runs displace nothing. They take free room and a tenth of the size beyond it,
//! and they are the first to go, until they are used, or the sender gives up its copy or stays away.
//! Blocks that take their place beyond the size count as excess.
//!
//! Engines' files get no such tenth. But a chunk lies in one store, so the end of each store's room
//! would be of no use to a handover. A chunk that is begun is therefore finished, and that *overhang*
//! goes only as new blocks push it out.
//!
//! The disk does not say which runs are provisional, so a restart may find more than the size. That
//! *excess* is the store's own, and only new blocks push it out.

use super::{Arrival, Catalog, Path, blocks_in};
use crate::Filed;
use crate::eviction::RoomClaim;
use quillpath_core::CHUNK_BLOCKS;
use quillpath_core::wire::{ChunkOffer, ChunkWrite};

/// Memory goes mostly to runs, so they are bounded too: one for so many blocks of the size.
pub(super) const BLOCKS_PER_RUN: u64 = 4;
/// About a megabyte of runs, which even the smallest store may have.
pub(super) const SPARE_RUNS: usize = 8_192;
/// The most memory that a block of the size takes, as it does when runs are of `BLOCKS_PER_RUN`.
pub const MEMORY_PER_BLOCK: u64 = 36;
/// Bounds the time that one call takes.
const BLOCKS_PER_STEP: u64 = 16_384;

impl Catalog {
    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn provisional_blocks(&self) -> u64 {
        self.provisional_blocks
    }

    fn own_blocks(&self) -> u64 {
        self.blocks() - self.provisional_blocks
    }

    /// The most that is held without an eviction.
    fn limit(&self) -> u64 {
        self.capacity + self.overhang
    }

    /// Whether so many more blocks and runs would be too many even for provisional ones.
    fn overflows(&self, blocks: u64, runs: usize) -> bool {
        self.blocks() + blocks > self.limit().max(self.size + self.size / 10)
            || self.runs() + runs > self.max_runs
    }

    /// The tenth beyond the size is disk that only the log has to spare, so files get none of it.
    pub(super) fn has_room_for(
        &self,
        arrival: Arrival,
        write: &ChunkWrite,
        file: Option<Filed>,
    ) -> bool {
        let weight = self.weight(write.blocks(), file);
        match arrival {
            Arrival::FromWorker | Arrival::UsedCopy => true,
            Arrival::Provisional if file.is_some() => {
                let chunk = weight * (CHUNK_BLOCKS / write.blocks()) as u64;
                // Not from `size`, which would then grow by a chunk at each restart.
                let room = if write.skip > 0 { self.given_size + chunk } else { 0 };
                self.blocks() + weight <= self.capacity.max(room) && self.runs() < self.max_runs
            }
            Arrival::Provisional => !self.overflows(weight, 1),
            Arrival::IdleCopy => self.blocks() + weight <= self.size && !self.overflows(weight, 1),
        }
    }

    /// Call it when another store's file has been taken.
    pub(super) fn allow_overhang(&mut self) {
        self.overhang = self.blocks().saturating_sub(self.capacity);
    }

    /// Call it when a new run of this `weight` has been added. It pushes out as much again.
    pub(super) fn reduce_overhang(&mut self, weight: u64) {
        let before = (self.blocks() - weight).saturating_sub(self.capacity);
        self.overhang = self.overhang.min(before).saturating_sub(weight);
    }

    /// Makes room for blocks that have just been written, so that none of the store's own goes while
    /// it has provisional ones.
    pub(super) fn displace_copies(&mut self) {
        self.allow_excess();
        while self.own_blocks() > self.limit() && self.drop_provisional_run() {}
    }

    /// A copy that is used has proved its worth, and competes with the store's own blocks from then on.
    pub(super) fn adopt_in_use(&mut self, path: &Path) {
        if !self.provisional.is_empty() {
            self.adopt_path(path);
            self.allow_excess();
        }
    }

    /// Files cannot lie beyond the size, so a store with any is allowed none.
    fn allow_excess(&mut self) {
        if self.file_bytes() == 0 {
            let most = self.capacity.max(self.size + self.size / 10);
            self.capacity = self.own_blocks().clamp(self.capacity, most);
        }
    }

    pub(super) fn make_room(&mut self, claim: RoomClaim) {
        while self.are_files_beyond_capacity() && self.drop_provisional_run() {}
        while self.own_blocks() > self.limit() {
            self.evict_run(claim);
        }
        while self.overflows(0, 0) {
            // The store's own blocks are within its capacity, so they can only be too many runs.
            if !self.drop_provisional_run() {
                let slot = self.eviction.victim_among_runs(claim, self.runs());
                self.evict_slot(slot.expect("a run is held"));
            }
        }
    }

    fn are_files_beyond_capacity(&self) -> bool {
        self.blocks() > self.limit()
            && self.provisional.last().is_some_and(|run| self.files.of(run.slot).is_some())
    }

    /// Gives up about this many blocks, and only provisional ones if there are any.
    pub fn evict(&mut self, blocks: u64) {
        let (keep, is_own) = (self.blocks().saturating_sub(blocks), self.provisional.is_empty());
        while self.blocks() > keep && self.drop_provisional_run() {}
        while self.blocks() > keep && is_own {
            self.evict_run(RoomClaim::New);
        }
    }

    /// Gives up one engine's block, if there is any.
    pub fn evict_file(&mut self) {
        let is_filed = |slot: &u32| self.files.of(*slot).is_some();
        let provisional = self.provisional.iter().rev().map(|run| run.slot).find(is_filed);
        let next = provisional.or_else(|| self.eviction.victim(RoomClaim::New).filter(is_filed));
        let oldest =
            || self.files().map(|it| it.0.slot).min_by_key(|&it| self.eviction.last_use(it));
        if let Some(slot) = next.or_else(oldest) {
            self.evict_slot(slot);
        }
    }

    fn evict_run(&mut self, claim: RoomClaim) {
        let slot = self.eviction.victim(claim).expect("a run is held");
        self.evict_slot(slot);
    }

    fn evict_slot(&mut self, slot: u32) {
        let before = self.blocks();
        self.ghosts.add(self.runs[slot].first, self.runs[slot].fingerprints.len());
        self.remove(slot);
        self.evicted_blocks += before - self.blocks();
    }

    /// The latest goes, because a store sends its most recently used runs first.
    fn drop_provisional_run(&mut self) -> bool {
        self.provisional.last().copied().map(|run| self.remove(run.slot)).is_some()
    }

    /// How many leading blocks of each chunk another store may count on, [for good](Self::keep) or not.
    pub fn confirm(&mut self, chunks: &[ChunkOffer], for_good: bool) -> Vec<u8> {
        if for_good { self.keep(chunks) } else { self.offer_copies(chunks, false) }
    }

    /// An offer from a store that will delete its copies of the blocks that are counted. It evicts
    /// nothing either: provisional runs that do not fit within the size go back to being the sender's.
    pub fn keep(&mut self, chunks: &[ChunkOffer]) -> Vec<u8> {
        let mut kept = vec![0; chunks.len()];
        for (kept, chunk) in kept.iter_mut().zip(chunks).rev() {
            let path = self.path(&chunk.name);
            // Only the order of the offers tells the age of a run that came without a date.
            if path.last().is_some_and(|&(slot, _)| !self.eviction.is_dated(slot)) {
                self.touch(&path, chunk.label);
            }
            self.forget_ghosts(&chunk.name, blocks_in(&path));
            let is_provisional = |slot| self.provisional.contains(&self.runs.reference(slot));
            let new = path.iter().filter(|&&(slot, _)| is_provisional(slot));
            let blocks: u64 = new.map(|&(slot, _)| self.eviction.weight(slot)).sum();
            if self.own_blocks() + blocks <= self.limit() {
                *kept = blocks_in(&path) as u8;
                self.adopt_path(&path);
            } else {
                *kept = 0;
                let &(slot, blocks) = path.last().expect("it has provisional runs");
                if blocks == self.runs[slot].fingerprints.len() {
                    self.discard_leaf(self.runs.reference(slot));
                }
            }
        }
        kept
    }

    pub(super) fn adopt_path(&mut self, path: &Path) {
        path.iter().for_each(|&(slot, _)| self.adopt_run(slot));
    }

    fn adopt_run(&mut self, slot: u32) {
        if self.provisional.remove(&self.runs.reference(slot)) {
            self.provisional_blocks -= self.eviction.weight(slot);
        }
    }

    /// Makes some provisional runs this store's own. Returns whether any are left.
    pub fn adopt(&mut self) -> bool {
        let keep = self.provisional_blocks.saturating_sub(BLOCKS_PER_STEP);
        while let Some(run) = self.provisional.first().filter(|_| self.provisional_blocks > keep) {
            self.adopt_run(run.slot);
        }
        self.make_room(RoomClaim::New);
        !self.provisional.is_empty()
    }

    /// From now on, each new block also evicts one of the excess. Returns whether there is more of
    /// it than provisional runs and a crash can leave, which shows that the size has been lowered.
    pub fn release_excess(&mut self) -> bool {
        self.is_excess_released = true;
        self.reduce_excess(0);
        self.capacity > self.size + self.size / 5
    }

    pub(super) fn reduce_excess(&mut self, blocks: u64) {
        let held = self.capacity.min(self.own_blocks());
        self.capacity = self.size.max(held.saturating_sub(blocks));
    }

    /// Evicts some of the excess at once. Returns whether more is left.
    pub fn shrink(&mut self) -> bool {
        self.reduce_excess(BLOCKS_PER_STEP);
        self.make_room(RoomClaim::New);
        self.capacity > self.size
    }

    /// Makes room in the size for what a restart found and is still held, and for no more.
    pub fn keep_excess(&mut self) {
        self.found = self.found.min(self.capacity).min(self.own_blocks());
        self.size = self.given_size.max(self.found);
    }
}
