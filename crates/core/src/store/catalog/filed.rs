//! Engines' blocks in a catalog. Each is a run like any other, but weighs what its file does.

use std::collections::BTreeMap;

use super::{Catalog, Rejected, Written};
use crate::BlockKey;
use crate::store::eviction::MAX_WEIGHT;
use crate::store::head::{FILED, Size};
use crate::store::{RunId, RunRef};
use crate::wire::ChunkWrite;

/// What a file takes beyond its bytes: the rest of its last page, its name and its head.
const FILE_OVERHEAD: u64 = 8 << 10;

/// Totals of the filed runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Filed {
    pub runs: u64,
    pub bytes: u64,
}

impl Filed {
    pub(super) fn add(&mut self, size: Size) {
        if let Some(bytes) = size.file_bytes() {
            (self.runs, self.bytes) = (self.runs + 1, self.bytes + u64::from(bytes));
        }
    }

    pub(super) fn remove(&mut self, size: Size) {
        if let Some(bytes) = size.file_bytes() {
            (self.runs, self.bytes) = (self.runs - 1, self.bytes - u64::from(bytes));
        }
    }
}

impl Catalog {
    /// A catalog in which each block of `size` stands for `block_bytes` of disk.
    pub fn on_disk(size: u64, block_bytes: u64, max_runs: usize) -> Self {
        let new = Self::new(size);
        Self { block_bytes, max_runs: new.max_runs.min(max_runs), ..new }
    }

    pub fn weight_of_file(&self, bytes: u32) -> u64 {
        (u64::from(bytes) + FILE_OVERHEAD).div_ceil(self.block_bytes).min(MAX_WEIGHT)
    }

    /// What a run counts for against the size and its tenant's share.
    pub(super) fn weight(&self, size: Size) -> u64 {
        size.file_bytes().map_or(size.blocks.into(), |bytes| self.weight_of_file(bytes))
    }

    pub(super) fn weight_of(&self, slot: u32) -> u64 {
        self.weight(self.runs[slot].size())
    }

    /// Takes one engine block, whose record is a file of `bytes`. If the block is held already, it
    /// keeps its file.
    pub fn write_filed(
        &mut self,
        write: &ChunkWrite,
        bytes: u32,
        is_provisional: bool,
    ) -> Result<Written, Rejected> {
        match bytes {
            FILED.. => Err(Rejected::Malformed),
            // It would evict everything, and then itself.
            _ if self.weight_of_file(bytes) > self.size => Err(Rejected::Full),
            _ => self.admit(write, FILED | bytes, is_provisional),
        }
    }

    pub fn filed_totals(&self) -> Filed {
        self.filed
    }

    /// Looks at every run, if any is filed.
    pub fn filed(&self) -> BTreeMap<RunId, RunRef> {
        let is_filed = |&slot: &u32| self.runs.at(slot).is_some_and(|it| it.record_bytes >= FILED);
        let slots = (0..self.slots()).filter(is_filed).take(self.filed.runs as usize);
        slots.map(|slot| (self.runs[slot].id, self.runs.reference(slot))).collect()
    }

    /// How many leading keys of a chunk are held in filed runs, of whatever layout.
    pub(super) fn count_filed(&self, keys: &[BlockKey]) -> usize {
        let ends_a_run = |key: &BlockKey| {
            let slot = self.runs.ending_with(key.short_hash());
            slot.is_some_and(|slot| self.runs[slot].record_bytes >= FILED)
        };
        keys.iter().rposition(ends_a_run).map_or(0, |last| last + 1)
    }
}
