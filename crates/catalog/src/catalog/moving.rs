//! What moving runs needs, on one disk or between stores. None of it counts as a use.

use std::ops::Range;

use bytes::Bytes;
use quillpath_core::ShortHash;
use quillpath_core::wire::{ChunkName, ChunkRead, ChunkWrite, ShortKey};

use super::{Catalog, Extract, blocks_in};
use crate::head::{Head, Place};
use crate::runs::{Run, RunId, RunRef};

/// A run as [`Catalog::list`] found it.
#[derive(Clone, Copy, Debug)]
pub struct Listed {
    pub run: RunRef,
    /// The short hash of the chunk's first key.
    pub chunk: ShortHash,
    /// Higher for a later use, and so no lower for a parent than for its children.
    pub last_use: u64,
    pub blocks: u8,
}

impl Catalog {
    pub fn head(&self, run: RunRef) -> Option<Head> {
        let held = self.runs.get(run)?;
        Some(Head {
            id: run.id,
            origin: self.runs.origin(run.slot),
            first: held.first,
            last: held.last,
            label: self.eviction.label(run.slot),
            record_bytes: held.record_bytes,
            fingerprints: held.fingerprints.to_vec(),
            file: self.files.of(run.slot),
        })
    }

    /// How many leading blocks of a chunk are held.
    pub fn count(&self, keys: &[ShortKey]) -> usize {
        blocks_in(&self.path_of_keys(keys))
    }

    /// The runs that hold them.
    pub fn locate(&self, name: &ChunkName) -> Vec<Extract> {
        self.extracts(&self.path(name), 0)
    }

    /// What [`read`](Self::read) would give.
    pub fn peek(&self, read: &ChunkRead) -> Vec<Extract> {
        self.extracts(&self.path(&read.name), read.skip)
    }

    /// All of a run's records.
    pub fn whole(&self, run: RunRef) -> Option<Extract> {
        self.runs.get(run).map(|held| self.extract(run.slot, 0..held.fingerprints.len()))
    }

    /// The run that a head on disk describes, if its records still lie at `place`.
    pub fn run_at(&self, head: &Head, place: Place) -> Option<RunRef> {
        let mut slots = self.runs.all_ending_with(head.last);
        slots.find(|&slot| self.runs[slot].place() == Some(place)).map(|it| self.runs.reference(it))
    }

    /// Looks at every run.
    pub fn runs_in(&self, segment: u32) -> Vec<(Head, Place)> {
        let run = |slot| {
            let place = self.runs.at(slot)?.place().filter(|place| place.segment == segment)?;
            Some((self.head(self.runs.reference(slot))?, place))
        };
        (0..self.slots()).filter_map(run).collect()
    }

    /// Notes where a run's records now lie. Returns the place that they leave unused, which is the
    /// new one if the run has gone meanwhile.
    pub fn set_place(&mut self, run: RunRef, place: Place) -> Option<Place> {
        if self.runs.get(run).is_some() { self.runs[run.slot].move_to(place) } else { Some(place) }
    }

    /// The runs in a range of [`slots`](Self::slots), so that a long listing can be made in steps.
    pub fn list(&self, slots: Range<u32>) -> impl Iterator<Item = Listed> + '_ {
        slots.filter(|&slot| self.runs.at(slot).is_some()).map(|slot| self.listed(slot))
    }

    pub fn ancestors(&self, run: RunRef) -> impl Iterator<Item = Listed> + '_ {
        let parent = self.runs.get(run).and_then(Run::parent);
        parent.into_iter().flat_map(|it| self.runs.lineage(it)).map(|slot| self.listed(slot))
    }

    pub fn describe(&self, run: RunRef) -> Option<Listed> {
        self.runs.get(run).map(|_| self.listed(run.slot))
    }

    fn listed(&self, slot: u32) -> Listed {
        Listed {
            run: self.runs.reference(slot),
            chunk: self.runs.chunk(slot),
            last_use: self.eviction.last_use(slot),
            blocks: self.runs[slot].size().blocks,
        }
    }

    /// Above the id of every run so far.
    pub fn next_id(&self) -> RunId {
        RunId(self.next_id)
    }

    pub fn slots(&self) -> u32 {
        self.runs.slots()
    }

    /// The write that gives a run to a store that holds its ancestors, less the records.
    pub fn write_of(&self, run: RunRef) -> Option<ChunkWrite> {
        let held = self.runs.get(run)?;
        let mut keys = Vec::with_capacity(held.end());
        for (slot, blocks) in self.path_to(run.slot) {
            keys.push(self.runs[slot].first);
            keys.extend(
                self.runs[slot].fingerprints[1..blocks]
                    .iter()
                    .map(|fingerprint| fingerprint.widen()),
            );
        }
        let (label, records) = (self.eviction.label(run.slot), Bytes::new());
        Some(ChunkWrite {
            label,
            first: self.runs.chunk(run.slot),
            last: held.last,
            keys,
            skip: held.start(),
            records,
            seed: 0,
        })
    }
}
