//! The reader's side of the index.

use std::cell::{Cell, OnceCell};
use std::ops::Range;

use smallvec::SmallVec;

use super::fingerprint::{Fingerprint, Name};
use super::holders::{Holders, WorkerId};
use super::{Index, Slot};
use crate::{BlockKey, CHUNK_BLOCKS, ShortHash};

/// Who holds the blocks of one prompt.
///
/// It holds no lock between calls, so events go on being applied. Whatever it credits was held at
/// some moment since it was made. Whatever was held all that time is credited, unless a run lost
/// most of its holders and then had its last few blocks moved to a run of their own meanwhile.
/// The `usable` filters run under a lock: they must be quick, and must not call the index.
pub struct Lookup<'a> {
    index: &'a Index,
    keys: &'a [BlockKey],
    path: SmallVec<[Step; 6]>,
    /// By chunk. A scorer asks about the same chunks for one candidate after another.
    stores: OnceCell<Box<[Cell<Stores>]>>,
}

/// One run on the prompt's path.
struct Step {
    run: Name,
    /// The positions that it matched.
    start: u32,
    end: u32,
    /// Most runs have a holder or two. Copying those saves coming back for them.
    holders: Option<Holders>,
}

/// What a lookup has learnt of the stores that hold a chunk.
#[derive(Clone, Copy)]
enum Stores {
    Unknown,
    None,
    Include(Slot),
}

impl<'a> Lookup<'a> {
    pub(super) fn new(index: &'a Index, keys: &'a [BlockKey]) -> Self {
        let (mut path, mut start) = (SmallVec::new(), 0);
        while let Some((first, rest)) = keys[start as usize..].split_first() {
            let before = keys[..start as usize].last().map(|key| Fingerprint::of(key.short_hash()));
            let may_go_on = index.tree.read(Name::new(before, first.short_hash()), |run| {
                // Asked for now, the holders arrive in the cache during the search.
                std::hint::black_box(run.holders.longest());
                let matched = 1 + run.search(1, rest, |key| key.short_hash());
                let end = start + matched as u32;
                let holders = run.holders.is_few().then(|| run.holders.clone());
                path.push(Step { run: run.name, start, end, holders });
                start = end;
                run.may_branch(matched)
            });
            if may_go_on != Some(true) {
                break;
            }
        }
        Self { index, keys, path, stores: OnceCell::new() }
    }

    #[cfg(test)]
    pub(super) fn runs(&self) -> usize {
        self.path.len()
    }

    /// Shows `read` the holders of a step's run, and how many of the step's blocks match it. These
    /// are counted afresh, since the run may have been cut and regrown with other blocks.
    fn visit<R>(&self, step: &Step, read: impl FnOnce(&Holders, usize) -> R) -> Option<R> {
        let keys = &self.keys[step.start as usize..step.end as usize];
        if let Some(holders) = &step.holders {
            return Some(read(holders, keys.len()));
        }
        self.index.tree.read(step.run, |run| {
            read(&run.holders, 1 + run.confirm(1, &keys[1..], |key| key.short_hash()))
        })
    }

    /// The `limit` usable workers with the most overlap, deepest first. `spin` picks among equals.
    pub fn deepest(
        &self,
        limit: usize,
        spin: u64,
        usable: impl Fn(Slot) -> bool,
    ) -> Vec<(Slot, u32)> {
        let mut found = Vec::with_capacity(limit.min(32));
        for step in self.path.iter().rev() {
            if found.len() == limit {
                break;
            }
            // A run lists a worker once, so only those found in deeper runs can come up again.
            let mut deeper: SmallVec<[Slot; 16]> = found.iter().map(|&(slot, _)| slot).collect();
            deeper.sort_unstable();
            self.visit(step, |holders, matched| {
                holders.offer(matched, spin, |worker, blocks| {
                    let slot = Slot(worker.into());
                    if deeper.binary_search(&slot).is_err() && usable(slot) {
                        found.push((slot, step.start + blocks as u32));
                    }
                    found.len() < limit
                });
            });
        }
        found
    }

    /// How many blocks the worker holds with no gap from the start of the prompt.
    pub fn overlap(&self, slot: Slot) -> u32 {
        let mut worker = [(slot, 0)];
        self.overlaps(&mut worker);
        worker[0].1
    }

    /// Sets the [`overlap`](Self::overlap) of each of `workers`, with one visit to each run.
    pub fn overlaps(&self, workers: &mut [(Slot, u32)]) {
        workers.iter_mut().for_each(|(_, overlap)| *overlap = 0);
        for step in &self.path {
            if workers.iter().all(|&(_, overlap)| overlap < step.start) {
                break;
            }
            self.visit(step, |holders, matched| {
                for (slot, overlap) in workers.iter_mut().filter(|(_, to)| *to == step.start) {
                    let held = WorkerId::try_from(slot.0).map_or(0, |id| holders.blocks_of(id));
                    *overlap += held.min(matched) as u32;
                }
            });
        }
    }

    /// How far whole chunks in usable stores reach on from block `from`, or `from` if not at all.
    pub fn stored_to(&self, from: u32, usable: impl Fn(Slot) -> bool) -> u32 {
        let first = from as usize / CHUNK_BLOCKS;
        let count = self.keys.len() / CHUNK_BLOCKS;
        let known = self.stores.get_or_init(|| vec![Cell::new(Stores::Unknown); count].into());
        let chunk_hashes =
            BlockKey::chunk_hashes(self.keys.get(first * CHUNK_BLOCKS..).unwrap_or_default());
        let is_stored = |&(chunk_hash, known): &(ShortHash, &Cell<Stores>)| match known.get() {
            Stores::None => false,
            Stores::Include(store) if usable(store) => true,
            _ => {
                known.set(Stores::None);
                self.index.chunk_hashes.any(chunk_hash, |store| {
                    known.set(Stores::Include(store));
                    usable(store)
                })
            }
        };
        let chunks = chunk_hashes.zip(known.iter().skip(first)).take_while(is_stored).count();
        from.max(((first + chunks) * CHUNK_BLOCKS) as u32)
    }

    /// Each usable store's runs of whole chunks, in blocks, ordered by slot and position.
    pub fn store_ranges(&self, usable: impl Fn(Slot) -> bool) -> Vec<(Slot, Range<u32>)> {
        let mut chunks = Vec::new();
        for (start, chunk_hash) in
            (0..).step_by(CHUNK_BLOCKS).zip(BlockKey::chunk_hashes(self.keys))
        {
            self.index.chunk_hashes.any(chunk_hash, |store| {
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
