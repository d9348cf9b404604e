//! The reader's side of the index.

pub use quillpath_core::wire::Holdings;
use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::fingerprint::{Fingerprint, Name};
use super::holders::{Holders, WorkerId};
use super::{Index, names_mark};
use quillpath_core::chain::Namer;
use quillpath_core::wire::Slot;
use quillpath_core::{BlockKey, CHUNK_BLOCKS};

/// In chunks. It bounds what a new prompt's lookup costs. With a third of the stores lost, one hole
/// in 6,000 is longer.
const LONGEST_HOLE: usize = 8;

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
    /// Another router's answer, which stands in for the path.
    told: Option<Arc<Holdings>>,
    is_unfollowed: bool,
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
        Self { index, keys, path, told: None, is_unfollowed: false, stores: OnceCell::new() }
    }

    pub(super) fn as_told(index: &'a Index, keys: &'a [BlockKey], told: Arc<Holdings>) -> Self {
        Self { keys, told: Some(told), ..Self::new(index, &[]) }
    }

    /// For a prompt in a partition that the index does not have whole.
    pub fn unfollowed(self) -> Self {
        Self { is_unfollowed: true, ..self }
    }

    /// Whether it leaves out many live holders, unless that is for this router's leases to say.
    pub(super) fn is_partial(&self) -> Option<bool> {
        self.told.as_ref().map(|it| it.is_partial).or(self.is_unfollowed.then_some(true))
    }

    /// Whether another router has told of this node.
    pub fn is_vouched_for(&self, slot: Slot) -> bool {
        self.told_overlap(slot).is_some()
            || self.told_stores().is_some_and(|stores| stores.iter().any(|it| it.0 == slot))
    }

    fn told_overlap(&self, slot: Slot) -> Option<u32> {
        self.told.as_ref()?.workers.iter().find(|it| it.0 == slot).map(|it| it.1)
    }

    fn told_stores(&self) -> Option<&[(Slot, Range<u32>)]> {
        self.told.as_ref()?.stores.as_deref()
    }

    /// Offers the stores that hold a chunk to `accept`, and returns whether it accepted one.
    fn any_store(&self, chunk: usize, mut accept: impl FnMut(Slot) -> bool) -> bool {
        let last = (chunk + 1) * CHUNK_BLOCKS - 1;
        match self.told_stores() {
            Some(told) => told.iter().any(|it| it.1.contains(&(last as u32)) && accept(it.0)),
            None => self.index.chunk_hashes.any(self.keys[last].short_hash(), accept),
        }
    }

    /// Whether a store is known to hold a chunk only in kinds other than `kinds`, if there are any.
    fn is_foreign(&self, store: Slot, chunk: usize, kinds: &[Namer]) -> bool {
        let has = |name| self.index.names.any(name, |it| it == store);
        let last = || self.keys[(chunk + 1) * CHUNK_BLOCKS - 1];
        !kinds.is_empty()
            && self.told_stores().is_none()
            && !kinds.iter().any(|it| has(it.name(last()).name.as_hash()))
            && has(names_mark(store))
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
        if let Some(told) = &self.told {
            return told
                .workers
                .iter()
                .copied()
                .filter(|&(slot, _)| usable(slot))
                .take(limit)
                .collect();
        }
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
        workers
            .iter_mut()
            .for_each(|(slot, overlap)| *overlap = self.told_overlap(*slot).unwrap_or(0));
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

    fn is_stored(&self, chunk: usize, usable: impl Fn(Slot) -> bool) -> bool {
        let count = self.keys.len() / CHUNK_BLOCKS;
        let known = self.stores.get_or_init(|| vec![Cell::new(Stores::Unknown); count].into());
        known.get(chunk).is_some_and(|known| match known.get() {
            Stores::None => false,
            Stores::Include(store) if usable(store) => true,
            _ => {
                known.set(Stores::None);
                self.any_store(chunk, |store| {
                    known.set(Stores::Include(store));
                    usable(store)
                })
            }
        })
    }

    /// How far whole chunks in usable stores reach on from block `from`, or `from` if not at all.
    pub fn stored_to(&self, from: u32, usable: impl Fn(Slot) -> bool) -> u32 {
        self.loadable_to(from, &[], usable)
    }

    /// The same, for engines that load these kinds of block.
    pub fn loadable_to(&self, from: u32, kinds: &[Namer], usable: impl Fn(Slot) -> bool) -> u32 {
        let first = from as usize / CHUNK_BLOCKS;
        let is_loadable = |&chunk: &usize| {
            self.is_stored(chunk, |store| usable(store) && !self.is_foreign(store, chunk, kinds))
        };
        let chunks = (first..).take_while(is_loadable).count();
        from.max(((first + chunks) * CHUNK_BLOCKS) as u32)
    }

    /// The runs of whole chunks in usable stores that follow the chunk of block `hole`.
    pub fn stored_past(&self, hole: u32, usable: impl Fn(Slot) -> bool) -> Vec<Range<u32>> {
        let after = |hole: u32| {
            let mut chunks = (hole as usize / CHUNK_BLOCKS + 1..).take(LONGEST_HOLE);
            let start = (chunks.find(|&it| self.is_stored(it, &usable))? * CHUNK_BLOCKS) as u32;
            Some(start..self.stored_to(start, &usable))
        };
        std::iter::successors(after(hole), |run| after(run.end)).collect()
    }

    /// Each usable store's runs of whole chunks, in blocks, ordered by slot and position.
    pub fn store_ranges(&self, usable: impl Fn(Slot) -> bool) -> Vec<(Slot, Range<u32>)> {
        self.loadable_ranges(&[], usable)
    }

    /// The same, for engines that load these kinds of block.
    pub fn loadable_ranges(
        &self,
        kinds: &[Namer],
        usable: impl Fn(Slot) -> bool,
    ) -> Vec<(Slot, Range<u32>)> {
        let mut chunks = Vec::new();
        for chunk in 0..self.keys.len() / CHUNK_BLOCKS {
            self.any_store(chunk, |store| {
                let counts = usable(store) && !self.is_foreign(store, chunk, kinds);
                chunks.extend(counts.then_some((store, (chunk * CHUNK_BLOCKS) as u32)));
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
