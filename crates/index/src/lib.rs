//! Which node holds which blocks: a radix tree for workers, and a set of chunk hashes for stores.
//!
//! Any number of threads may look up and apply at once. Each holds one small lock of the shared
//! tables at a time, for one run or one chunk hash, but for writers that read ahead. So a snapshot or a
//! dead worker delays no reader for longer than an ordinary event does.
//!
//! Start reading at `tree.rs`.

mod chunk_hashes;
mod extents;
mod fingerprint;
mod holders;
mod lookup;
mod memory;
pub mod partition;
mod run;
mod shards;
mod stranded;
mod tree;

#[cfg(test)]
mod tests;

pub mod stream;
#[cfg(test)]
mod wire_tests;

pub use quillpath_core::wire::Slot;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use chunk_hashes::ChunkHashes;
use extents::{Editor, Extents};
pub use lookup::{Holdings, Lookup};
use memory::{Memory, Meter, Tier};
use quillpath_core::wire::{Event, ExtentId};
use quillpath_core::{BlockKey, CHUNK_BLOCKS};
use tree::{Tree, WARMED_EVENTS};

/// A full index has about this much in each shard, of which the table is a small part.
const BYTES_PER_SHARD: usize = 256 << 10;
const MAX_SHARDS: usize = 1 << 14;

/// Why a holder must be forgotten and asked for a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    #[error("an event names extent {}, which does not exist", .0.0)]
    UnknownExtent(ExtentId),
    #[error("an event's id or positions do not fit extent {}", .0.0)]
    Misplaced(ExtentId),
    #[error("extent {} repeats a block that the worker already holds", .0.0)]
    Duplicate(ExtentId),
    #[error("the index has no more than 65,536 slots")]
    NoSuchSlot,
    #[error("the index dropped blocks at its memory limit, and now has room for them")]
    Incomplete,
    #[error("the index needs a store's room for workers' fast memory")]
    Crowded,
}

/// What is known of the holder in one slot.
#[derive(Default)]
struct Holder {
    extents: Extents,
    chunks: u64,
    is_store: bool,
    gives_names: bool,
    /// Blocks were dropped for lack of memory, so later events may name what the index never saw.
    is_partial: bool,
}

/// Holders are made a page at a time, and never move, so finding one takes no lock.
type Page = [Mutex<Holder>; 256];

pub struct Index {
    tree: Tree,
    chunk_hashes: ChunkHashes,
    /// The names of engines' chunks, and the [`names_mark`] of each store that gives them. A reader
    /// may lock this while it holds `chunk_hashes`.
    names: ChunkHashes,
    holders: Box<[OnceLock<Box<Page>>]>,
    totals: Totals,
    pause: fn(),
}

fn names_mark(store: Slot) -> quillpath_core::ShortHash {
    quillpath_core::ShortHash(store.0.into())
}

/// What writers change often, kept off the cache lines that every reader needs.
#[repr(align(128))]
struct Totals {
    memory: Memory,
    blocks: AtomicU64,
    chunks: AtomicU64,
}

impl Index {
    /// At its memory limit the index ignores new blocks, and so gives less credit. It always obeys evictions.
    pub fn new(memory_limit_bytes: usize) -> Self {
        Self::with_pause(memory_limit_bytes, || ())
    }

    /// Writers call `pause` every few microseconds of their work, while no reader can be waiting.
    pub fn with_pause(memory_limit_bytes: usize, pause: fn()) -> Self {
        let shards =
            (memory_limit_bytes / BYTES_PER_SHARD).clamp(1, MAX_SHARDS).next_power_of_two();
        Self {
            tree: Tree::new(shards),
            // Marks are small, and arrive in bulk: fewer shards put more of them under each lock.
            chunk_hashes: ChunkHashes::new(shards.div_ceil(16), pause),
            names: ChunkHashes::new(shards.div_ceil(16), pause),
            holders: (0..256).map(|_| OnceLock::new()).collect(),
            totals: Totals {
                memory: Memory::new(memory_limit_bytes),
                blocks: 0.into(),
                chunks: 0.into(),
            },
            pause,
        }
    }

    /// Applies one holder's events in order. After an error, forget the holder and ask it for a
    /// snapshot. An idle holder should be given no events now and then, since room comes and goes.
    pub fn apply(&self, slot: Slot, events: &[Event]) -> Result<(), ApplyError> {
        let id = u16::try_from(slot.0).map_err(|_| ApplyError::NoSuchSlot)?;
        let [page, entry] = id.to_be_bytes().map(usize::from);
        let page =
            self.holders[page].get_or_init(|| Box::new(std::array::from_fn(|_| Mutex::default())));
        let holder = &mut *page[entry].lock();

        let before = [holder.extents.blocks, holder.chunks];
        let memory = &self.totals.memory;
        let mut meter = memory.meter(Tier::Fast);
        let was_partial = holder.is_partial;
        let result = events.chunks(WARMED_EVENTS).try_for_each(|events| {
            holder.extents.warm(events, &self.tree);
            events.iter().try_for_each(|event| self.apply_one(id, holder, event, &mut meter))
        });
        drop(meter);
        self.totals.blocks.fetch_add(holder.extents.blocks.wrapping_sub(before[0]), Relaxed);
        if holder.chunks != before[1] {
            self.totals.chunks.fetch_add(holder.chunks.wrapping_sub(before[1]), Relaxed);
        }
        let is_roomy =
            if holder.is_store { memory.is_roomy_for_stores() } else { memory.is_roomy() };
        if was_partial && holder.is_partial && is_roomy {
            return Err(ApplyError::Incomplete);
        }
        if before[1] > 0 && holder.chunks > 0 && memory.is_crowded_by_stores() {
            return Err(ApplyError::Crowded);
        }
        result
    }

    fn apply_one(
        &self,
        id: u16,
        holder: &mut Holder,
        event: &Event,
        meter: &mut Meter,
    ) -> Result<(), ApplyError> {
        (self.pause)();
        let store_meter = || self.totals.memory.meter(Tier::Store);
        let mut editor =
            Editor { worker: id, extents: &mut holder.extents, tree: &self.tree, meter };
        let had_room = match event {
            Event::Stored { extent, parent, start, short_hashes } => {
                editor.store(*extent, *parent, *start, short_hashes)
            }
            Event::Evicted { extent, from } => editor.evict(*extent, *from),
            Event::ChunksStored(chunk_hashes) => {
                let (added, had_room) =
                    self.chunk_hashes.insert(id, chunk_hashes, &mut store_meter());
                holder.is_store = true;
                holder.chunks += added;
                Ok(had_room)
            }
            Event::ChunksEvicted(chunk_hashes) => {
                holder.chunks -= self.chunk_hashes.remove(id, chunk_hashes, &mut store_meter());
                Ok(true)
            }
            Event::NamesStored(names) => {
                let meter = &mut store_meter();
                if !std::mem::replace(&mut holder.gives_names, true) {
                    self.names.insert(id, &[names_mark(Slot(id.into()))], meter);
                }
                Ok(self.names.insert(id, names, meter).1)
            }
            Event::NamesEvicted(names) => {
                self.names.remove(id, names, &mut store_meter());
                Ok(true)
            }
            Event::Cleared => {
                editor.clear(self.pause);
                if holder.chunks > 0 {
                    self.chunk_hashes.clear(id, &mut store_meter());
                }
                if holder.gives_names {
                    self.names.clear(id, &mut store_meter());
                }
                *holder = Holder::default();
                Ok(true)
            }
        };
        match had_room {
            Ok(had_room) => holder.is_partial |= !had_room,
            // The index knows a prefix of each extent, so an event that misses it changes no credit.
            Err(ApplyError::UnknownExtent(_) | ApplyError::Misplaced(_)) if holder.is_partial => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Drops everything that the holder in `slot` reported.
    pub fn forget(&self, slot: Slot) {
        // Only a slot that is out of range fails, and that holds nothing.
        let _ = self.apply(slot, &[Event::Cleared]);
    }

    /// Looks up the prompt whose blocks have these keys.
    pub fn lookup<'a>(&'a self, keys: &'a [BlockKey]) -> Lookup<'a> {
        Lookup::new(self, keys)
    }

    /// The same, but as another router has `told`, if one has.
    pub fn lookup_as_told<'a>(
        &'a self,
        keys: &'a [BlockKey],
        told: Option<Arc<Holdings>>,
    ) -> Lookup<'a> {
        told.map_or_else(|| self.lookup(keys), |told| Lookup::as_told(self, keys, told))
    }

    /// Heap memory in use, less the allocator's overhead and a fixed few megabytes.
    pub fn memory_bytes(&self) -> usize {
        self.totals.memory.used()
    }

    /// Blocks in workers' fast memory that can be credited, counted once for each worker.
    pub fn worker_blocks(&self) -> u64 {
        self.totals.blocks.load(Relaxed)
    }

    /// Blocks in stores' whole chunks, counted once for each store.
    pub fn store_blocks(&self) -> u64 {
        self.totals.chunks.load(Relaxed) * CHUNK_BLOCKS as u64
    }
}
