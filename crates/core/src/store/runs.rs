//! The runs of a catalog, linked by parent and found by their first or their last key.

use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::head::{Fingerprint, Head, Origin, Place, Size, agree};
use crate::wire::ShortKey;
use crate::{CHUNK_BLOCKS, ShortHash};

/// One table of millions of runs would hold up every read while it grew.
const TABLES: usize = 256;
const NONE: u32 = u32::MAX;

/// Names a run on disk. A run's id is above its parent's, and is not used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// Points to a run, and safely outlives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunRef {
    pub id: RunId,
    pub(super) slot: u32,
}

pub(super) struct Run {
    pub id: RunId,
    /// The short hash of the chunk's first key.
    pub chunk: ShortHash,
    pub first: ShortKey,
    pub last: ShortHash,
    pub fingerprints: Box<[Fingerprint]>,
    pub record_bytes: u32,
    pub start: u8,
    /// Absent until the records are on disk.
    pub place: Option<Place>,
    parent: u32,
    child: u32,
    next_sibling: u32,
    previous_sibling: u32,
}

impl Run {
    pub fn end(&self) -> usize {
        usize::from(self.start) + self.fingerprints.len()
    }

    pub fn parent(&self) -> Option<u32> {
        some(self.parent)
    }

    /// The hash of the chunk that this run completes.
    pub fn chunk_hash(&self) -> Option<ShortHash> {
        (self.end() == CHUNK_BLOCKS).then_some(self.last)
    }

    pub fn size(&self) -> Size {
        Size { blocks: self.fingerprints.len() as u8, record_bytes: self.record_bytes }
    }

    fn first_hash(&self) -> u64 {
        first_hash(self.parent, self.first)
    }
}

pub(super) struct Runs {
    slab: Slab<Run>,
    by_first: Tables,
    by_last: Tables,
}

struct Tables(Vec<HashTable<u32>>);

impl Tables {
    /// A table uses a hash's lowest and highest bits, so the middle ones choose it.
    fn index(hash: u64) -> usize {
        (hash >> 40) as usize % TABLES
    }

    fn find(&self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Option<u32> {
        self.0[Self::index(hash)].find(hash, |&slot| is_wanted(slot)).copied()
    }

    fn insert(&mut self, slot: u32, hash: impl Fn(&u32) -> u64) {
        self.0[Self::index(hash(&slot))].insert_unique(hash(&slot), slot, hash);
    }

    fn remove(&mut self, hash: u64, slot: u32) {
        let entry = self.0[Self::index(hash)].find_entry(hash, |&other| other == slot);
        entry.expect("every run is in both tables").remove();
    }
}

fn first_hash(parent: u32, first: ShortKey) -> u64 {
    FixedState::default().hash_one((parent, Fingerprint::of(first)))
}

fn last_hash(last: ShortHash) -> u64 {
    FixedState::default().hash_one(last)
}

impl Index<u32> for Runs {
    type Output = Run;

    fn index(&self, slot: u32) -> &Run {
        &self.slab[slot as usize]
    }
}

impl IndexMut<u32> for Runs {
    fn index_mut(&mut self, slot: u32) -> &mut Run {
        &mut self.slab[slot as usize]
    }
}

fn some(slot: u32) -> Option<u32> {
    (slot != NONE).then_some(slot)
}

impl Runs {
    pub fn new() -> Self {
        let tables = || Tables(vec![HashTable::new(); TABLES]);
        Self { slab: Slab::new(), by_first: tables(), by_last: tables() }
    }

    pub fn len(&self) -> usize {
        self.slab.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &Run)> {
        self.slab.iter().map(|(slot, run)| (slot as u32, run))
    }

    /// Above every slot in use.
    pub fn slots(&self) -> u32 {
        self.slab.capacity() as u32
    }

    pub fn has(&self, slot: u32) -> bool {
        self.slab.contains(slot as usize)
    }

    pub fn reference(&self, slot: u32) -> RunRef {
        RunRef { id: self[slot].id, slot }
    }

    pub fn get(&self, run: RunRef) -> Option<&Run> {
        self.slab.get(run.slot as usize).filter(|held| held.id == run.id)
    }

    /// The run that hangs from `parent` and begins with `first` at position `start`.
    pub fn starting_with(&self, parent: Option<u32>, start: usize, first: ShortKey) -> Option<u32> {
        let parent = parent.unwrap_or(NONE);
        self.by_first.find(first_hash(parent, first), |slot| {
            let run = &self[slot];
            run.parent == parent && usize::from(run.start) == start && agree(run.first, first)
        })
    }

    pub fn ending_with(&self, last: ShortHash) -> Option<u32> {
        self.by_last.find(last_hash(last), |slot| self[slot].last == last)
    }

    /// A run and then its ancestors.
    pub fn lineage(&self, slot: u32) -> impl Iterator<Item = u32> + '_ {
        std::iter::successors(Some(slot), |&slot| self[slot].parent())
    }

    pub fn any_child(&self, slot: u32) -> Option<u32> {
        some(self[slot].child)
    }

    /// Adds a run, whose first and last keys must be new. A branch must have a parent.
    pub fn insert(&mut self, head: Head, parent: Option<u32>, place: Option<Place>) -> u32 {
        let next_sibling = parent.map_or(NONE, |parent| self[parent].child);
        let chunk = match head.origin {
            Origin::Chunk(first) => first,
            Origin::Branch { .. } => self[parent.expect("a branch has a parent")].chunk,
        };
        let slot = self.slab.insert(Run {
            id: head.id,
            chunk,
            first: head.first,
            last: head.last,
            record_bytes: head.record_bytes,
            start: head.start(),
            fingerprints: head.fingerprints.into(),
            place,
            parent: parent.unwrap_or(NONE),
            child: NONE,
            next_sibling,
            previous_sibling: NONE,
        }) as u32;
        let Self { slab, by_first, by_last } = self;
        by_first.insert(slot, |&slot| slab[slot as usize].first_hash());
        by_last.insert(slot, |&slot| last_hash(slab[slot as usize].last));
        if let Some(sibling) = self.at(next_sibling) {
            sibling.previous_sibling = slot;
        }
        if let Some(parent) = parent {
            self[parent].child = slot;
        }
        slot
    }

    pub fn remove_leaf(&mut self, slot: u32) -> Run {
        let run = self.slab.remove(slot as usize);
        debug_assert_eq!(run.child, NONE);
        if let Some(sibling) = self.at(run.next_sibling) {
            sibling.previous_sibling = run.previous_sibling;
        }
        if let Some(sibling) = self.at(run.previous_sibling) {
            sibling.next_sibling = run.next_sibling;
        } else if let Some(parent) = self.at(run.parent) {
            parent.child = run.next_sibling;
        }
        self.by_first.remove(run.first_hash(), slot);
        self.by_last.remove(last_hash(run.last), slot);
        run
    }

    fn at(&mut self, slot: u32) -> Option<&mut Run> {
        self.slab.get_mut(slot as usize)
    }
}
