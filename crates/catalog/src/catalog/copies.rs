//! What a catalog does for a store whose blocks other stores keep too.

use super::{Arrival, Catalog, Path, Rejected, Written, blocks_in};
use crate::{Admit, RunRef};
use quillpath_core::ShortHash;
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkWrite};

/// Uses past this many are not passed on. It is far more than a busy store has between two looks.
const MAX_USED_RUNS: usize = 1 << 18;

impl Catalog {
    /// The runs that workers have written or used since the last call. Each stands for its
    /// ancestors too. What other stores pass on is not among them, so nothing goes in circles.
    pub fn take_used(&mut self) -> Vec<RunRef> {
        self.used.replace(Vec::new()).unwrap_or_default()
    }

    pub(super) fn note_use(&mut self, path: &Path) {
        self.adopt_in_use(path);
        self.note_used_run(path.last().map(|&(slot, _)| slot));
    }

    pub(super) fn note_used_run(&mut self, slot: Option<u32>) {
        if let Some(used) = self.used.as_mut().filter(|used| used.len() < MAX_USED_RUNS) {
            used.extend(slot.map(|slot| self.runs.reference(slot)));
        }
    }

    /// The runs that end with this block, of which there is one for each layout and block secret.
    pub fn runs_ending_with(&self, last: ShortHash) -> impl Iterator<Item = RunRef> + '_ {
        self.ending_under_any_secret(last).map(|slot| self.runs.reference(slot))
    }

    /// An offer that finds a run's blocks in any store, however that has cut them. Unless it is
    /// `by_keys`, it is the shortest.
    pub fn offer_of(&self, run: RunRef, by_keys: bool) -> Option<ChunkOffer> {
        let is_logged = self.files.of(run.slot).is_none();
        let name = match self.runs.get(run)?.chunk_hash() {
            Some(chunk_hash) if is_logged && !by_keys => ChunkName::Last(chunk_hash),
            _ => ChunkName::Keys(self.write_of(run)?.keys),
        };
        Some(ChunkOffer {
            name,
            label: self.eviction.label(run.slot),
            keying: self.keyings.of(run.slot),
        })
    }

    /// How many leading blocks of each chunk are held. Only chunks that are `in_use` count as used.
    pub fn offer_copies(&mut self, chunks: &[ChunkOffer], in_use: bool) -> Vec<u8> {
        if !in_use {
            return chunks.iter().map(|it| blocks_in(&self.path(&it.name)) as u8).collect();
        }
        if !self.provisional.is_empty() {
            chunks.iter().for_each(|chunk| self.adopt_in_use(&self.path(&chunk.name)));
        }
        self.offer(chunks)
    }

    pub fn write_copy(in_use: bool) -> Admit {
        if in_use { Self::write_used_copy } else { Self::write_idle_copy }
    }

    fn write_used_copy(&mut self, write: &ChunkWrite) -> Result<Written, Rejected> {
        self.admit(write, None, Arrival::UsedCopy)
    }

    fn write_idle_copy(&mut self, write: &ChunkWrite) -> Result<Written, Rejected> {
        self.admit(write, None, Arrival::IdleCopy)
    }
}
