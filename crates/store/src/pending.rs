//! What the catalog has taken and the disk has not. Reads look here first, so a read just after a
//! write hits.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use quillpath_catalog::{Place, Removed, RunId, RunRef, Size};
use smallvec::SmallVec;

use super::files::Unused;

/// About what a change costs in memory beside its records, so that tiny ones are bounded too.
const CHANGE_BYTES: usize = 256;

/// Records for a run: all of a new run's, or some that replace an old run's.
#[derive(Clone)]
pub struct Change {
    pub offset: usize,
    pub records: Bytes,
}

impl Change {
    fn cost(&self) -> usize {
        self.records.len() + CHANGE_BYTES
    }
}

pub type Changes = SmallVec<[Change; 1]>;

struct Queued {
    run: RunRef,
    changes: Changes,
    /// What it will add to the runs that the log holds.
    disk: u64,
}

#[derive(Default)]
pub struct Pending {
    /// In the order of ids, so that no run reaches the disk before its parent.
    changes: BTreeMap<RunId, Queued>,
    /// Places that no run needs any more. Never longer than the disk has runs.
    pub freed: Vec<(Place, Size)>,
    /// Runs whose heads on disk lack their owner.
    pub labelled: Vec<RunRef>,
    /// Oldest first.
    pub unused: VecDeque<Unused>,
    bytes: usize,
    disk: u64,
}

impl Pending {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What the new runs will take in the log.
    pub fn disk(&self) -> u64 {
        self.disk
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
            && self.freed.is_empty()
            && self.labelled.is_empty()
            && self.unused.is_empty()
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// A run's changes, oldest first.
    pub fn of(&self, id: RunId) -> Changes {
        self.changes.get(&id).map_or_else(Changes::new, |it| it.changes.clone())
    }

    /// The runs that have changes. They stay here until they are [`done`](Self::done).
    pub fn runs(&self) -> impl Iterator<Item = RunRef> + '_ {
        self.changes.values().map(|it| it.run)
    }

    pub fn push(&mut self, run: RunRef, change: Change) {
        self.bytes += change.cost();
        let empty = || Queued { run, changes: Changes::new(), disk: 0 };
        self.changes.entry(run.id).or_insert_with(empty).changes.push(change);
    }

    /// Queues all of a new run's records, which will take so much `disk`.
    pub fn push_new(&mut self, run: RunRef, records: Bytes, disk: u64) {
        let change = Change { offset: 0, records };
        self.bytes += change.cost();
        self.disk += disk;
        self.changes.insert(run.id, Queued { run, changes: [change].into(), disk });
    }

    pub fn remove(&mut self, run: Removed) {
        self.done(run.id, usize::MAX);
        self.freed.extend(run.place.map(|place| (place, run.size)));
        self.unused.extend(run.file.map(|file| Unused { file, owner: run.owner }));
    }

    /// Forgets a run's first `count` changes.
    pub fn done(&mut self, id: RunId, count: usize) {
        let Some(Queued { changes, disk, .. }) = self.changes.get_mut(&id) else { return };
        self.disk -= std::mem::take(disk);
        self.bytes -= changes.drain(..count.min(changes.len())).map(|it| it.cost()).sum::<usize>();
        if changes.is_empty() {
            self.changes.remove(&id);
        }
    }
}
