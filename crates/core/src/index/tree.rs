//! The radix tree that all workers share.
//!
//! Its nodes are [runs](Run), and a child may branch off after any block, so runs never split. There
//! are no edges: a chained key already names its whole ancestry, so a child is found in one table
//! by its first hint. Two rules make that enough.
//!
//! 1. A worker is listed for a block only while it is listed for every block before it. So any one
//!    run gives a true overlap by itself, and a run that has children always has holders.
//! 2. A block is in one run only.

use parking_lot::Mutex;

use super::holders::WorkerId;
use super::memory::Meter;
use super::run::Run;
use super::shards::{self, Shards, spread};
use crate::Hint;

const PLACEMENT_LOCKS: usize = 256;

/// A worker's holding in one run.
#[derive(Clone, Copy)]
pub(super) struct Segment {
    pub run: Hint,
    /// The position of the run's first block.
    pub base: u32,
    /// The position after the holding's last block.
    pub end: u32,
}

impl Segment {
    pub fn offset(&self, position: u32) -> usize {
        (position - self.base) as usize
    }
}

/// The worker is already listed for the block.
pub(super) struct AlreadyHeld;

pub(super) struct Tree {
    runs: Shards<Run>,
    /// A block that may be new goes either at its parent's end or into a run of its own. Writers
    /// decide under the lock for its hint, which keeps rule 2. Readers never take these.
    placing: [Mutex<()>; PLACEMENT_LOCKS],
}

impl Tree {
    pub fn new(shards: usize) -> Self {
        Self { runs: Shards::new(shards), placing: [const { Mutex::new(()) }; PLACEMENT_LOCKS] }
    }

    pub fn read<R>(&self, name: Hint, read: impl FnOnce(&Run) -> R) -> Option<R> {
        let hash = spread(name.0);
        self.runs.of(hash).read().find(hash, |run| run.name == name).map(read)
    }

    /// Changes a run, and removes it if that leaves it empty.
    fn write<R>(
        &self,
        name: Hint,
        meter: &mut Meter,
        write: impl FnOnce(&mut Run) -> R,
    ) -> Option<R> {
        let hash = spread(name.0);
        let table = &mut *self.runs.of(hash).write();
        let mut entry = table.find_entry(hash, |run| run.name == name).ok()?;
        let before = entry.get().bytes();
        let result = write(entry.get_mut());
        if entry.get().hints().is_empty() {
            entry.remove();
            meter.change(before, 0);
            shards::shrink(table, meter);
        } else {
            meter.change(before, entry.get().bytes());
        }
        Some(result)
    }

    /// Lists `worker` for at least the first of `hints`, and for as many more as lie in the same
    /// run. They follow `after`, for which it is listed, or else begin a prompt.
    pub fn hold(
        &self,
        worker: WorkerId,
        after: Option<Segment>,
        hints: &[Hint],
        meter: &mut Meter,
    ) -> Result<Segment, AlreadyHeld> {
        let hold_in = |place: Segment, is_new: bool, meter: &mut Meter| {
            let offset = place.offset(place.end);
            let held = self.write(place.run, meter, |run| {
                let has_block = run.hints().get(offset) == Some(&hints[0]);
                if has_block && run.holders.blocks_of(worker) != offset {
                    return Some(Err(AlreadyHeld));
                }
                let count = run.hold(worker, offset, hints, is_new) as u32;
                (count > 0).then_some(Ok(Segment { end: place.end + count, ..place }))
            });
            held.flatten()
        };
        if let Some(held) = after.and_then(|parent| hold_in(parent, false, meter)) {
            return held;
        }

        let (name, base) = (hints[0], after.map_or(0, |parent| parent.end));
        let hash = spread(name.0);
        let _placing = self.placing[hash as usize % PLACEMENT_LOCKS].lock();
        let child = Segment { run: name, base, end: base };
        if let Some(held) = hold_in(child, false, meter).or_else(|| hold_in(after?, true, meter)) {
            return held;
        }
        let mut run = Run::new(name);
        let count = run.hold(worker, 0, hints, true) as u32;
        meter.change(0, run.bytes());
        shards::insert(&mut self.runs.of(hash).write(), run, meter);
        Ok(Segment { end: base + count, ..child })
    }

    /// Takes `worker` off the blocks of `segment` from position `from` on. It must not be listed
    /// for any that follow them.
    pub fn release(&self, worker: WorkerId, segment: Segment, from: u32, meter: &mut Meter) {
        self.write(segment.run, meter, |run| {
            run.release(worker, segment.offset(segment.end), segment.offset(from))
        });
    }
}
