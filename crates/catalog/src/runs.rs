//! The runs of a catalog, linked by parent and found by their first or their last key.

use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::head::{Fingerprint, Head, Origin, Place, Size, agree};
use super::pages::Pages;
use quillpath_core::wire::ShortKey;
use quillpath_core::{CHUNK_BLOCKS, ShortHash};

/// One table of millions of runs would hold up every read while it grew.
const TABLES: usize = 256;
const NONE: u32 = u32::MAX;
const NOWHERE: Place = Place { segment: NONE, offset: NONE };

/// Names a run on disk. A run's id is above its parent's, and is not used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// Points to a run, and safely outlives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RunRef {
    pub id: RunId,
    pub(super) slot: u32,
}

/// Its size decides what a store of short prompts takes in memory.
pub(super) struct Run {
    pub id: RunId,
    pub first: ShortKey,
    pub last: ShortHash,
    pub fingerprints: SmallVec<[Fingerprint; 4]>,
    pub record_bytes: u32,
    place: Place,
    link: Link,
    child: u32,
}

const _: () = assert!(size_of::<Option<Run>>() == 80);

enum Link {
    /// The short hash of the chunk's first key.
    Root(ShortHash),
    Branch {
        start: u8,
        parent: u32,
        next: u32,
        previous: u32,
    },
    /// A branch whose parent's slot is not yet known.
    Loose {
        start: u8,
        parent: RunId,
    },
}

impl Run {
    /// The position of the first block within its chunk.
    pub fn start(&self) -> u8 {
        match self.link {
            Link::Root(_) => 0,
            Link::Branch { start, .. } | Link::Loose { start, .. } => start,
        }
    }

    pub fn end(&self) -> usize {
        usize::from(self.start()) + self.fingerprints.len()
    }

    pub fn parent(&self) -> Option<u32> {
        if let Link::Branch { parent, .. } = self.link { Some(parent) } else { None }
    }

    /// Absent until the records are on disk.
    pub fn place(&self) -> Option<Place> {
        (self.place != NOWHERE).then_some(self.place)
    }

    /// Returns the place before.
    pub fn move_to(&mut self, place: Place) -> Option<Place> {
        let before = self.place();
        self.place = place;
        before
    }

    /// The hash of the chunk that this run completes.
    pub fn chunk_hash(&self) -> Option<ShortHash> {
        (self.end() == CHUNK_BLOCKS).then_some(self.last)
    }

    pub fn size(&self) -> Size {
        Size { blocks: self.fingerprints.len() as u8, record_bytes: self.record_bytes }
    }

    fn first_hash(&self) -> u64 {
        first_hash(self.parent(), self.first)
    }
}

pub(super) struct Runs {
    slots: Pages<Option<Run>>,
    vacant: Vec<u32>,
    by_first: Tables,
    by_last: Tables,
}

struct Tables(Vec<HashTable<u32>>);

impl Tables {
    /// A table uses a hash's lowest and highest bits, so the middle ones choose it.
    fn index(hash: u64) -> usize {
        (hash >> 40) as usize % TABLES
    }

    fn candidates(&self, hash: u64) -> impl Iterator<Item = u32> + '_ {
        self.0[Self::index(hash)].iter_hash(hash).copied()
    }

    fn insert(&mut self, slot: u32, hash: impl Fn(&u32) -> u64) {
        self.0[Self::index(hash(&slot))].insert_unique(hash(&slot), slot, hash);
    }

    fn remove(&mut self, hash: u64, slot: u32) {
        let entry = self.0[Self::index(hash)].find_entry(hash, |&other| other == slot);
        entry.expect("every run is in both tables").remove();
    }
}

fn first_hash(parent: Option<u32>, first: ShortKey) -> u64 {
    FixedState::default().hash_one((parent.unwrap_or(NONE), Fingerprint::of(first)))
}

fn last_hash(last: ShortHash) -> u64 {
    FixedState::default().hash_one(last)
}

impl Index<u32> for Runs {
    type Output = Run;

    fn index(&self, slot: u32) -> &Run {
        held(&self.slots, slot)
    }
}

impl IndexMut<u32> for Runs {
    fn index_mut(&mut self, slot: u32) -> &mut Run {
        self.slots[slot].as_mut().expect("the slot is in use")
    }
}

fn held(slots: &Pages<Option<Run>>, slot: u32) -> &Run {
    slots[slot].as_ref().expect("the slot is in use")
}

impl Runs {
    pub fn new() -> Self {
        let tables = || Tables(vec![HashTable::new(); TABLES]);
        Self { slots: Pages::default(), vacant: Vec::new(), by_first: tables(), by_last: tables() }
    }

    pub fn len(&self) -> usize {
        self.slots.len() as usize - self.vacant.len()
    }

    /// Above every slot in use.
    pub fn slots(&self) -> u32 {
        self.slots.len()
    }

    pub fn at(&self, slot: u32) -> Option<&Run> {
        self.slots.get(slot)?.as_ref()
    }

    pub fn reference(&self, slot: u32) -> RunRef {
        RunRef { id: self[slot].id, slot }
    }

    pub fn get(&self, run: RunRef) -> Option<&Run> {
        self.at(run.slot).filter(|held| held.id == run.id)
    }

    /// The runs that hang from `parent` and begin with `first` at position `start`.
    pub fn starting_with(
        &self,
        parent: Option<u32>,
        start: usize,
        first: ShortKey,
    ) -> impl Iterator<Item = u32> + '_ {
        self.by_first.candidates(first_hash(parent, first)).filter(move |&slot| {
            let run = &self[slot];
            run.parent() == parent && usize::from(run.start()) == start && agree(run.first, first)
        })
    }

    pub fn all_ending_with(&self, last: ShortHash) -> impl Iterator<Item = u32> + '_ {
        self.by_last.candidates(last_hash(last)).filter(move |&slot| self[slot].last == last)
    }

    /// The newest, if there are several.
    pub fn ending_with(&self, last: ShortHash) -> Option<u32> {
        self.all_ending_with(last).max_by_key(|&slot| self[slot].id)
    }

    /// A run and then its ancestors.
    pub fn lineage(&self, slot: u32) -> impl Iterator<Item = u32> + '_ {
        std::iter::successors(Some(slot), |&slot| self[slot].parent())
    }

    pub fn origin(&self, slot: u32) -> Origin {
        match self[slot].link {
            Link::Root(first) => Origin::Chunk(first),
            Link::Branch { start, parent, .. } => Origin::Branch { parent: self[parent].id, start },
            Link::Loose { start, parent } => Origin::Branch { parent, start },
        }
    }

    /// The short hash of the first key of a linked run's chunk.
    pub fn chunk(&self, slot: u32) -> ShortHash {
        let root = |slot| if let Link::Root(first) = self[slot].link { Some(first) } else { None };
        self.lineage(slot).find_map(root).expect("a linked run has a root")
    }

    pub fn any_child(&self, slot: u32) -> Option<u32> {
        Some(self[slot].child).filter(|&child| child != NONE)
    }

    /// Gives a run a slot. Nothing finds it until it is [linked](Self::link).
    pub fn add_unlinked(&mut self, head: Head, place: Option<Place>) -> u32 {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(Run {
            id: head.id,
            first: head.first,
            last: head.last,
            fingerprints: SmallVec::from_slice(&head.fingerprints),
            record_bytes: head.record_bytes,
            place: place.unwrap_or(NOWHERE),
            link: match head.origin {
                Origin::Chunk(first) => Link::Root(first),
                Origin::Branch { parent, start } => Link::Loose { start, parent },
            },
            child: NONE,
        });
        slot
    }

    /// Sizes the tables for all the runs, none of which may be linked yet.
    pub fn reserve_links(&mut self) {
        let tables =
            || Tables((0..TABLES).map(|_| HashTable::with_capacity(self.len() / TABLES)).collect());
        (self.by_first, self.by_last) = (tables(), tables());
    }

    /// A branch must have a parent.
    pub fn link(&mut self, slot: u32, parent: Option<u32>) {
        if let Some(parent) = parent {
            let (start, next) =
                (self[slot].start(), std::mem::replace(&mut self[parent].child, slot));
            self[slot].link = Link::Branch { start, parent, next, previous: NONE };
            if let Some(Link::Branch { previous, .. }) = self.link_at(next) {
                *previous = slot;
            }
        }
        let Self { slots, by_first, by_last, .. } = self;
        by_first.insert(slot, |&slot| held(slots, slot).first_hash());
        by_last.insert(slot, |&slot| last_hash(held(slots, slot).last));
    }

    pub fn remove_unlinked(&mut self, slot: u32) -> Run {
        self.vacant.push(slot);
        self.slots[slot].take().expect("the slot is in use")
    }

    pub fn remove_leaf(&mut self, slot: u32) -> Run {
        let run = self.remove_unlinked(slot);
        debug_assert_eq!(run.child, NONE);
        if let Link::Branch { parent, next: after, previous: before, .. } = run.link {
            if let Some(Link::Branch { previous, .. }) = self.link_at(after) {
                *previous = before;
            }
            match self.link_at(before) {
                Some(Link::Branch { next, .. }) => *next = after,
                _ => self[parent].child = after,
            }
        }
        self.by_first.remove(run.first_hash(), slot);
        self.by_last.remove(last_hash(run.last), slot);
        run
    }

    fn link_at(&mut self, slot: u32) -> Option<&mut Link> {
        Some(&mut self.slots.get_mut(slot)?.as_mut()?.link)
    }
}
