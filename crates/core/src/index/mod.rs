//! Which node holds which blocks: a radix tree for workers, and sets of chunk marks for stores.

mod tree;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashSet;
use parking_lot::{RwLock, RwLockReadGuard};

use crate::wire::{Event, ExtentId};
use crate::{BlockKey, CHUNK_BLOCKS, Hint};
use tree::Tree;

/// A holder's small, dense number. It may be given to another holder after [`Index::forget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

/// Why an event was refused. Events before it in the batch have been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    #[error("an event names extent {}, which does not exist", .0.0)]
    UnknownExtent(ExtentId),
    #[error("an event's positions do not fit extent {}", .0.0)]
    Misplaced(ExtentId),
    #[error("the index has reached its memory limit")]
    Full,
}

#[derive(Default)]
struct State {
    tree: Tree,
    stores: BTreeMap<Slot, HashSet<Hint>>,
}

impl State {
    fn forget(&mut self, slot: Slot) {
        self.tree.forget(slot);
        self.stores.remove(&slot);
    }

    fn marks(&self) -> usize {
        self.stores.values().map(HashSet::len).sum()
    }

    fn memory_bytes(&self) -> usize {
        self.tree.memory_bytes() + 16 * self.marks()
    }
}

pub struct Index {
    state: RwLock<State>,
    memory_limit: usize,
}

impl Index {
    pub fn new(memory_limit_bytes: usize) -> Self {
        Self { state: RwLock::default(), memory_limit: memory_limit_bytes }
    }

    /// Applies one holder's events in order. After an error, forget the holder and ask it for a
    /// snapshot.
    pub fn apply(&self, slot: Slot, events: &[Event]) -> Result<(), ApplyError> {
        let state = &mut *self.state.write();
        for event in events {
            match event {
                Event::Stored { .. } | Event::ChunksStored(_)
                    if state.memory_bytes() > self.memory_limit =>
                {
                    return Err(ApplyError::Full);
                }
                Event::Stored { extent, parent, start, hints } => {
                    state.tree.store(slot, *extent, *parent, *start, hints)?;
                }
                Event::Evicted { extent, from } => state.tree.evict(slot, *extent, *from)?,
                Event::ChunksStored(marks) => state.stores.entry(slot).or_default().extend(marks),
                Event::ChunksEvicted(marks) => {
                    let held = state.stores.entry(slot).or_default();
                    for mark in marks {
                        held.remove(mark);
                    }
                }
                Event::Cleared => state.forget(slot),
            }
        }
        Ok(())
    }

    /// Drops everything that the holder in `slot` reported.
    pub fn forget(&self, slot: Slot) {
        self.state.write().forget(slot);
    }

    pub fn memory_bytes(&self) -> usize {
        self.state.read().memory_bytes()
    }

    /// Blocks in workers' fast memory, counted once for each worker.
    pub fn worker_blocks(&self) -> u64 {
        self.state.read().tree.blocks()
    }

    /// Blocks in stores' whole chunks, counted once for each store.
    pub fn store_blocks(&self) -> u64 {
        (self.state.read().marks() * CHUNK_BLOCKS) as u64
    }

    /// Looks up the prompt whose blocks have these keys. Drop the result before calling any other
    /// method of the index on the same thread.
    pub fn lookup<'a>(&'a self, keys: &'a [BlockKey]) -> Lookup<'a> {
        let state = self.state.read();
        Lookup { overlaps: state.tree.overlaps(keys), state, keys }
    }
}

/// Who holds the blocks of one prompt.
pub struct Lookup<'a> {
    state: RwLockReadGuard<'a, State>,
    keys: &'a [BlockKey],
    overlaps: BTreeMap<Slot, u32>,
}

impl Lookup<'_> {
    /// The `limit` usable workers with the most overlap, deepest first. `spin` picks among equals.
    pub fn deepest(
        &self,
        limit: usize,
        spin: u64,
        usable: impl Fn(Slot) -> bool,
    ) -> Vec<(Slot, u32)> {
        let mut found: Vec<_> = self
            .overlaps
            .iter()
            .map(|(&slot, &depth)| (slot, depth))
            .filter(|&(slot, _)| usable(slot))
            .collect();
        found.sort_by_key(|&(_, depth)| std::cmp::Reverse(depth));
        for equals in found.chunk_by_mut(|a, b| a.1 == b.1) {
            equals.rotate_left((spin % equals.len() as u64) as usize);
        }
        found.truncate(limit);
        found
    }

    /// How many blocks the worker holds with no gap from the start of the prompt.
    pub fn overlap(&self, slot: Slot) -> u32 {
        self.overlaps.get(&slot).copied().unwrap_or(0)
    }

    /// How far whole chunks in usable stores reach on from block `from`, or `from` if not at all.
    pub fn stored_to(&self, from: u32, usable: impl Fn(Slot) -> bool) -> u32 {
        let first = from as usize / CHUNK_BLOCKS;
        let held = |mark: &Hint| {
            self.state.stores.iter().any(|(&slot, marks)| marks.contains(mark) && usable(slot))
        };
        let chunks = BlockKey::marks(self.keys).skip(first).take_while(held).count();
        from.max(((first + chunks) * CHUNK_BLOCKS) as u32)
    }

    /// Each usable store's runs of whole chunks, in blocks, ordered by slot and position.
    pub fn store_ranges(&self, usable: impl Fn(Slot) -> bool) -> Vec<(Slot, Range<u32>)> {
        let mut ranges: Vec<(Slot, Range<u32>)> = Vec::new();
        for (&slot, marks) in self.state.stores.iter().filter(|&(&slot, _)| usable(slot)) {
            for (chunk, _) in
                BlockKey::marks(self.keys).enumerate().filter(|(_, mark)| marks.contains(mark))
            {
                let blocks = (chunk * CHUNK_BLOCKS) as u32..((chunk + 1) * CHUNK_BLOCKS) as u32;
                match ranges.last_mut() {
                    Some((last, range)) if *last == slot && range.end == blocks.start => {
                        range.end = blocks.end
                    }
                    _ => ranges.push((slot, blocks)),
                }
            }
        }
        ranges
    }
}
