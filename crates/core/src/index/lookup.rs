//! The reader's side of the index.

use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use smallvec::SmallVec;

use super::holders::{Holders, WorkerId};
use super::{Index, Slot};
use crate::{BlockKey, CHUNK_BLOCKS};

/// Who holds the blocks of one prompt.
///
/// It holds no lock between calls, so events go on being applied. Whatever it credits was held at
/// some moment since it was made, and whatever was held all that time is credited. The `usable`
/// filters run under a lock: they must be quick, and must not call the index.
pub struct Lookup<'a> {
    index: &'a Index,
    keys: &'a [BlockKey],
    /// The positions that each run on the prompt's path matched.
    path: SmallVec<[Range<u32>; 16]>,
}

impl<'a> Lookup<'a> {
    pub(super) fn new(index: &'a Index, keys: &'a [BlockKey]) -> Self {
        let mut lookup = Self { index, keys, path: SmallVec::new() };
        let mut start = 0;
        while let Some(matched) =
            lookup.visit(&(start..keys.len() as u32), |_, matched| matched as u32)
        {
            lookup.path.push(start..start + matched);
            start += matched;
        }
        lookup
    }

    /// Shows `read` the holders of the run that begins `positions`, and how many of those match it.
    /// They are counted at each visit, since the run may have been cut and regrown differently.
    fn visit<R>(
        &self,
        positions: &Range<u32>,
        read: impl FnOnce(&Holders, usize) -> R,
    ) -> Option<R> {
        let keys = &self.keys[positions.start as usize..positions.end as usize];
        let name = keys.first()?.hint();
        self.index
            .tree
            .read(name, |run| read(&run.holders, 1 + run.matching(1, &keys[1..], |key| key.hint())))
    }

    /// The `limit` usable workers with the most overlap, deepest first. `spin` picks among equals.
    pub fn deepest(
        &self,
        limit: usize,
        spin: u64,
        usable: impl Fn(Slot) -> bool,
    ) -> Vec<(Slot, u32)> {
        let mut found = Vec::with_capacity(limit.min(32));
        let mut seen = HashSet::with_capacity_and_hasher(found.capacity(), FixedState::default());
        for step in self.path.iter().rev() {
            if found.len() == limit {
                break;
            }
            self.visit(step, |holders, matched| {
                holders.offer(matched, spin, |worker, blocks| {
                    if usable(Slot(worker.into())) && seen.insert(worker) {
                        found.push((Slot(worker.into()), step.start + blocks as u32));
                    }
                    found.len() < limit
                });
            });
        }
        found
    }

    /// How many blocks the worker holds with no gap from the start of the prompt.
    pub fn overlap(&self, slot: Slot) -> u32 {
        let Ok(worker) = WorkerId::try_from(slot.0) else { return 0 };
        let (mut overlap, mut path) = (0, &self.path[..]);
        // A worker is listed in the path's first few runs and in no others, so bisect.
        while !path.is_empty() {
            let middle = (path.len() - 1) / 2;
            let step = &path[middle];
            let held =
                self.visit(step, |holders, matched| holders.blocks_of(worker).min(matched) as u32);
            match held.unwrap_or(0) {
                0 => path = &path[..middle],
                held if step.start + held < step.end => return step.start + held,
                _ => (overlap, path) = (step.end, &path[middle + 1..]),
            }
        }
        overlap
    }

    /// How far whole chunks in usable stores reach on from block `from`, or `from` if not at all.
    pub fn stored_to(&self, from: u32, usable: impl Fn(Slot) -> bool) -> u32 {
        let first = from as usize / CHUNK_BLOCKS;
        let marks = BlockKey::marks(self.keys.get(first * CHUNK_BLOCKS..).unwrap_or_default());
        let chunks = marks.take_while(|&mark| self.index.marks.any(mark, &usable)).count();
        from.max(((first + chunks) * CHUNK_BLOCKS) as u32)
    }

    /// Each usable store's runs of whole chunks, in blocks, ordered by slot and position.
    pub fn store_ranges(&self, usable: impl Fn(Slot) -> bool) -> Vec<(Slot, Range<u32>)> {
        let mut chunks = Vec::new();
        for (start, mark) in (0..).step_by(CHUNK_BLOCKS).zip(BlockKey::marks(self.keys)) {
            self.index.marks.any(mark, |store| {
                chunks.extend(usable(store).then_some((store, start)));
                false
            });
        }
        chunks.sort_unstable();
        chunks.dedup();
        let length = CHUNK_BLOCKS as u32;
        let runs = chunks.chunk_by(|a, b| (a.0, a.1 + length) == *b);
        runs.map(|run| (run[0].0, run[0].1..run[run.len() - 1].1 + length)).collect()
    }
}
