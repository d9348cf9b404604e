//! Engines' blocks in a catalog. Each is a run like any other, but weighs what its file does.

use foldhash::HashMap;

use super::{Arrival, Catalog, Extract, Rejected, Written};
use crate::eviction::MAX_WEIGHT;
use crate::{Filed, RunRef};
use quillpath_core::wire::{BlockName, ChunkWrite, Event};
use quillpath_core::{BlockKey, ShortHash};

/// What a file takes beyond its bytes: the rest of its last page, its name and its head.
const FILE_OVERHEAD: u64 = 8 << 10;

/// Kept apart from the runs, so that those of stand-ins stay small.
#[derive(Default)]
pub(super) struct Files {
    by_slot: HashMap<u32, Filed>,
    bytes: u64,
}

impl Files {
    pub fn of(&self, slot: u32) -> Option<Filed> {
        self.by_slot.get(&slot).copied()
    }

    pub fn add(&mut self, slot: u32, file: Filed) {
        self.bytes += u64::from(file.bytes);
        self.by_slot.insert(slot, file);
    }

    pub fn remove(&mut self, slot: u32) -> Option<Filed> {
        self.by_slot.remove(&slot).inspect(|file| self.bytes -= u64::from(file.bytes))
    }
}

impl Catalog {
    /// A catalog in which each block of `size` stands for `block_bytes` of disk.
    pub fn on_disk(size: u64, block_bytes: u64, max_runs: usize) -> Self {
        let new = Self::new(size);
        Self { block_bytes, max_runs: new.max_runs.min(max_runs), ..new }
    }

    /// What a file counts for against the size and its tenant's share.
    pub fn weight_of_file(&self, bytes: u32) -> u64 {
        (u64::from(bytes) + FILE_OVERHEAD).div_ceil(self.block_bytes).min(MAX_WEIGHT)
    }

    pub(super) fn weight(&self, blocks: usize, file: Option<Filed>) -> u64 {
        file.map_or(blocks as u64, |file| self.weight_of_file(file.bytes))
    }

    /// Takes one engine block. If that is held already, it keeps the file that it has.
    pub fn write_filed(
        &mut self,
        write: &ChunkWrite,
        file: Filed,
        arrival: Arrival,
    ) -> Result<Written, Rejected> {
        // It would evict everything, and then itself.
        if self.weight_of_file(file.bytes) > self.size {
            return Err(Rejected::Full);
        }
        self.admit(write, Some(file), arrival)
    }

    /// The run of an engine's block. This is not a use.
    pub fn filed(&self, BlockName { last, name }: BlockName) -> Option<Extract> {
        let is_it = |&slot: &u32| self.runs[slot].first == name && self.files.of(slot).is_some();
        let slot = self.runs.all_ending_with(last).filter(is_it).max_by_key(|&it| self.runs[it].id);
        self.whole(self.runs.reference(slot?))
    }

    /// That of an engine's block which completes a chunk, if routers are told of it.
    pub(super) fn shown_name(&self, slot: u32) -> Option<BlockName> {
        let last = self.shown_chunk(slot)?;
        self.files.of(slot).map(|_| BlockName { last, name: self.runs[slot].first })
    }

    pub(super) fn has_name(&self, name: BlockName) -> bool {
        self.runs.all_ending_with(name.last).any(|slot| self.shown_name(slot) == Some(name))
    }

    pub(super) fn shown_names(&self) -> Vec<ShortHash> {
        let names = self.files.by_slot.keys().filter_map(|&slot| self.shown_name(slot));
        let mut names: Vec<_> = names.map(|it| it.name.as_hash()).collect();
        names.sort_unstable();
        names.dedup();
        names
    }

    /// Withdraws the files' blocks from the routers for good, and keeps them.
    pub fn hide_files(&mut self) {
        if !std::mem::replace(&mut self.hides_files, true) {
            self.events = std::iter::once(Event::Cleared).chain(self.snapshot()).collect();
        }
    }

    pub fn file_bytes(&self) -> u64 {
        self.files.bytes
    }

    pub fn files(&self) -> impl ExactSizeIterator<Item = (RunRef, Filed)> + '_ {
        self.files.by_slot.iter().map(|(&slot, &file)| (self.runs.reference(slot), file))
    }

    /// How many leading keys of a chunk are held in files, of whatever layout.
    pub(super) fn count_filed(&self, keys: &[BlockKey]) -> usize {
        let file = |key: &BlockKey| self.files.of(self.runs.ending_with(key.short_hash())?);
        keys.iter().rposition(|key| file(key).is_some()).map_or(0, |last| last + 1)
    }
}
