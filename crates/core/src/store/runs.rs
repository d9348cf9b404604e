//! The runs of a catalog, linked by first key, by parent and by age.

use std::hash::BuildHasher;
use std::ops::Index;

use bytemuck::{Pod, Zeroable};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use slab::Slab;

use super::head::{Head, Print};
use crate::{BlockKey, CHUNK_BLOCKS, Hint};

/// One table of millions of runs would hold up every read while it grew.
const TABLES: usize = 256;
const NONE: u32 = u32::MAX;

/// Names a run's records on disk. A run's id is above its parent's, and is not used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct RunId(pub u64);

/// Points to a run, and safely outlives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunRef {
    pub id: RunId,
    pub(super) slot: u32,
}

pub(super) struct Run {
    pub id: RunId,
    pub first: BlockKey,
    pub prints: Box<[Print]>,
    pub record_bytes: u32,
    pub start: u8,
    last: Hint,
    parent: u32,
    child: u32,
    siblings: Links,
    by_age: Links,
}

/// A run's neighbours in a list.
#[derive(Clone, Copy)]
struct Links {
    newer: u32,
    older: u32,
}

impl Run {
    pub fn end(&self) -> usize {
        usize::from(self.start) + self.prints.len()
    }

    pub fn parent(&self) -> Option<u32> {
        some(self.parent)
    }

    /// The mark of the chunk that this run completes.
    pub fn mark(&self) -> Option<Hint> {
        (self.end() == CHUNK_BLOCKS).then_some(self.last)
    }
}

/// Every run is newer than its descendants, so the oldest run is always a leaf.
pub(super) struct Runs {
    slab: Slab<Run>,
    by_first: Vec<HashTable<u32>>,
    hasher: FixedState,
    newest: u32,
    oldest: u32,
}

impl Index<u32> for Runs {
    type Output = Run;

    fn index(&self, slot: u32) -> &Run {
        &self.slab[slot as usize]
    }
}

fn some(slot: u32) -> Option<u32> {
    (slot != NONE).then_some(slot)
}

impl Runs {
    pub fn new() -> Self {
        Self {
            slab: Slab::new(),
            by_first: vec![HashTable::new(); TABLES],
            hasher: FixedState::default(),
            newest: NONE,
            oldest: NONE,
        }
    }

    pub fn len(&self) -> usize {
        self.slab.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Run> {
        self.slab.iter().map(|(_, run)| run)
    }

    pub fn is_live(&self, run: RunRef) -> bool {
        self.slab.get(run.slot as usize).is_some_and(|held| held.id == run.id)
    }

    pub fn find(&self, first: &BlockKey) -> Option<u32> {
        let table = &self.by_first[usize::from(first.0[0])];
        table.find(self.hasher.hash_one(first), |&slot| self[slot].first == *first).copied()
    }

    pub fn oldest(&self) -> Option<u32> {
        some(self.oldest)
    }

    pub fn any_child(&self, slot: u32) -> Option<u32> {
        some(self[slot].child)
    }

    /// Adds a run, whose first key must be new, and counts that as a use.
    pub fn insert(&mut self, id: RunId, head: Head, parent: Option<u32>) -> u32 {
        let Head { fixed, prints } = head;
        let sibling = parent.map_or(NONE, |parent| self[parent].child);
        let slot = self.slab.insert(Run {
            id,
            first: fixed.first,
            prints,
            record_bytes: fixed.record_bytes,
            start: fixed.start as u8,
            last: fixed.last,
            parent: parent.unwrap_or(NONE),
            child: NONE,
            siblings: Links { newer: NONE, older: sibling },
            by_age: Links { newer: NONE, older: NONE },
        }) as u32;
        let Self { slab, by_first, hasher, .. } = self;
        let hash = |slot: &u32| hasher.hash_one(slab[*slot as usize].first);
        by_first[usize::from(fixed.first.0[0])].insert_unique(hash(&slot), slot, hash);
        if let Some(sibling) = self.at(sibling) {
            sibling.siblings.newer = slot;
        }
        self.link_as_newest(slot);
        if let Some(parent) = parent {
            self.slab[parent as usize].child = slot;
            self.touch(parent);
        }
        slot
    }

    /// Counts a use of a run, and then of its ancestors.
    pub fn touch(&mut self, mut slot: u32) {
        while slot != NONE {
            self.unlink_by_age(slot);
            self.link_as_newest(slot);
            slot = self[slot].parent;
        }
    }

    pub fn remove_leaf(&mut self, slot: u32) -> Run {
        self.unlink_by_age(slot);
        let run = self.slab.remove(slot as usize);
        debug_assert_eq!(run.child, NONE);
        let Links { newer, older } = run.siblings;
        if let Some(sibling) = self.at(older) {
            sibling.siblings.newer = newer;
        }
        if let Some(sibling) = self.at(newer) {
            sibling.siblings.older = older;
        } else if let Some(parent) = self.at(run.parent) {
            parent.child = older;
        }
        self.by_first[usize::from(run.first.0[0])]
            .find_entry(self.hasher.hash_one(run.first), |&other| other == slot)
            .expect("every run is filed under its first key")
            .remove();
        run
    }

    fn at(&mut self, slot: u32) -> Option<&mut Run> {
        self.slab.get_mut(slot as usize)
    }

    fn link_as_newest(&mut self, slot: u32) {
        let older = std::mem::replace(&mut self.newest, slot);
        self.slab[slot as usize].by_age = Links { newer: NONE, older };
        match self.at(older) {
            Some(run) => run.by_age.newer = slot,
            None => self.oldest = slot,
        }
    }

    fn unlink_by_age(&mut self, slot: u32) {
        let Links { newer, older } = self[slot].by_age;
        match self.at(newer) {
            Some(run) => run.by_age.older = older,
            None => self.newest = older,
        }
        match self.at(older) {
            Some(run) => run.by_age.newer = newer,
            None => self.oldest = newer,
        }
    }
}
