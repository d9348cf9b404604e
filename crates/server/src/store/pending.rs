//! What the catalog has taken and the disk has not. Reads look here first, so a read just after a
//! write hits.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use quillpath_core::store::{RunId, RunRef};

/// Each change and removal can dirty a page of its own, so these bound a commit's share of the log.
const BATCH_RUNS: usize = 512;
const BATCH_BYTES: usize = 2 << 20;
/// About what a change costs in memory beside its records, so that tiny ones are bounded too.
const CHANGE_BYTES: usize = 512;

/// Records for a run: all of a new run's, or some that replace an old run's.
#[derive(Clone)]
pub struct Change {
    pub run: RunRef,
    /// Present for a new run.
    pub head: Option<Bytes>,
    pub offset: usize,
    pub records: Bytes,
}

impl Change {
    pub fn bytes(&self) -> Range<usize> {
        self.offset..self.offset + self.records.len()
    }

    fn cost(&self) -> usize {
        self.records.len() + CHANGE_BYTES
    }
}

/// One transaction.
#[derive(Default)]
pub struct Batch {
    pub removed: Vec<RunId>,
    pub changes: Vec<Change>,
}

#[derive(Default)]
pub struct Pending {
    /// In the order of ids, so that no run reaches the disk before its parent.
    changes: BTreeMap<RunId, Vec<Change>>,
    /// Never longer than the disk has runs.
    removed: VecDeque<RunId>,
    bytes: usize,
}

impl Pending {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && !self.has_removals()
    }

    pub fn has_removals(&self) -> bool {
        !self.removed.is_empty()
    }

    pub fn fills_a_batch(&self) -> bool {
        self.bytes >= BATCH_BYTES || self.changes.len().max(self.removed.len()) >= BATCH_RUNS
    }

    /// A run's changes, oldest first.
    pub fn of(&self, id: RunId) -> &[Change] {
        self.changes.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn push(&mut self, change: Change) {
        self.bytes += change.cost();
        self.changes.entry(change.run.id).or_insert_with(|| Vec::with_capacity(1)).push(change);
    }

    pub fn remove(&mut self, id: RunId) {
        self.bytes -= self.changes.remove(&id).iter().flatten().map(Change::cost).sum::<usize>();
        self.removed.push_back(id);
    }

    /// The next work for the disk. Its changes stay here until they are [`done`](Self::done).
    pub fn next_batch(&mut self, may_grow: bool) -> Batch {
        let removed = self.removed.drain(..self.removed.len().min(BATCH_RUNS)).collect();
        let mut bytes = 0;
        // Removals go first, so that the pages they free are used before the file grows.
        let limit = if may_grow && !self.has_removals() { BATCH_RUNS } else { 0 };
        let changes = self.changes.values().flatten().take(limit).take_while(|change| {
            let fits = bytes < BATCH_BYTES;
            bytes += change.records.len();
            fits
        });
        Batch { removed, changes: changes.cloned().collect() }
    }

    pub fn done(&mut self, batch: &Batch) {
        for Change { run, .. } in &batch.changes {
            // A run that was evicted meanwhile has no entry, and its removal is queued.
            let Some(changes) = self.changes.get_mut(&run.id) else { continue };
            self.bytes -= changes.remove(0).cost();
            if changes.is_empty() {
                self.changes.remove(&run.id);
            }
        }
    }
}
