//! The radix tree that all workers share.
//!
//! Its nodes are [runs](Run), and a child may branch off after any block, so shared runs never split.
//! There are no edges: a chained key already names its whole ancestry, so a child is found in one table
//! by its [name](Name). Two rules make that enough.
//!
//! 1. A worker is listed for a block only while it is listed for every block before it. So any one
//!    run gives a true overlap by itself, and a run that has children always has holders.
//! 2. A block is in one run only.

use std::cell::Cell;
use std::hint::black_box;

use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::fingerprint::Name;
use super::holders::WorkerId;
use super::memory::Meter;
use super::run::Run;
use super::shards::{self, Shards};
use quillpath_core::ShortHash;

const PLACEMENT_LOCKS: usize = 256;
/// Events that are read ahead together. A busy worker's report has about as many.
pub(super) const WARMED_EVENTS: usize = 32;

/// A worker's holding in one run.
#[derive(Clone, Copy)]
pub(super) struct Segment {
    pub run: Name,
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
    /// decide under the lock for that run's name, which keeps rule 2. Readers never take these.
    placing: [Mutex<()>; PLACEMENT_LOCKS],
}

impl Tree {
    pub fn new(shards: usize) -> Self {
        Self { runs: Shards::new(shards), placing: [const { Mutex::new(()) }; PLACEMENT_LOCKS] }
    }

    pub fn read<R>(&self, name: Name, read: impl FnOnce(&Run) -> R) -> Option<R> {
        let hash = name.hash();
        self.runs.of(hash).read().find(hash, |run| run.name == name).map(read)
    }

    /// Reads the ends of holdings into the processor's cache, and the places of the runs that would
    /// branch off there with the given block.
    pub fn warm(&self, places: &[(Segment, Option<ShortHash>)]) {
        let mut branches = SmallVec::<[Name; WARMED_EVENTS]>::new();
        let names: SmallVec<[_; WARMED_EVENTS]> = places.iter().map(|place| place.0.run).collect();
        self.read_together(&names, |at, run| {
            let (segment, next) = places[at];
            black_box(run.holders.longest());
            let around = &run.fingerprints()[segment.offset(segment.end) - 1..];
            let own_next = around.get(1).map(|it| it.short_hash()).filter(|_| next.is_some());
            branches
                .extend(next.into_iter().chain(own_next).map(|it| Name::new(Some(around[0]), it)));
        });
        self.read_together(&branches, |_, _| ());
    }

    /// Works in passes, since taking a lock waits for every read before it. It skips runs whose lock
    /// is busy, so holding several cannot deadlock.
    fn read_together(&self, names: &[Name], mut read: impl FnMut(usize, &Run)) {
        let shards = || names.iter().map(|name| self.runs.of(name.hash()));
        shards().for_each(|shard| _ = black_box(shard.is_locked()));
        let tables: SmallVec<[_; WARMED_EVENTS]> = shards().map(|shard| shard.try_read()).collect();
        let runs: SmallVec<[_; WARMED_EVENTS]> = (tables.iter().zip(names))
            .map(|(table, &name)| table.as_ref()?.find(name.hash(), |run| run.name == name))
            .collect();
        for (at, run) in runs.into_iter().enumerate() {
            run.inspect(|run| read(at, run));
        }
    }

    /// Changes a run, and removes it if that leaves it empty.
    fn write<R>(
        &self,
        name: Name,
        meter: &mut Meter,
        write: impl FnOnce(&mut Run) -> R,
    ) -> Option<R> {
        let hash = name.hash();
        let table = &mut *self.runs.of(hash).write();
        let mut entry = table.find_entry(hash, |run| run.name == name).ok()?;
        let before = entry.get().bytes();
        let result = write(entry.get_mut());
        if entry.get().fingerprints().is_empty() {
            entry.remove();
            meter.change(before, 0);
            shards::shrink(table, meter);
        } else {
            meter.change(before, entry.get().bytes());
        }
        Some(result)
    }

    /// Lists `worker` for at least the first of `short_hashes`, and for as many more as lie in the same
    /// run. They follow `after`, for which it is listed, or else begin a prompt.
    pub fn hold(
        &self,
        worker: WorkerId,
        after: Option<Segment>,
        short_hashes: &[ShortHash],
        meter: &mut Meter,
    ) -> Result<Segment, AlreadyHeld> {
        let before = Cell::new(None);
        let hold_in = |place: Segment, is_new: bool, meter: &mut Meter| {
            let offset = place.offset(place.end);
            let held = self.write(place.run, meter, |run| {
                before.set(run.fingerprints()[..offset].last().copied());
                if run.has(offset, short_hashes[0]) && run.holders.blocks_of(worker) != offset {
                    return Some(Err(AlreadyHeld));
                }
                let count = run.hold(worker, offset, short_hashes, is_new) as u32;
                (count > 0).then_some(Ok(Segment { end: place.end + count, ..place }))
            });
            held.flatten()
        };
        if let Some(held) = after.and_then(|parent| hold_in(parent, false, meter)) {
            return held;
        }

        let (name, base) =
            (Name::new(before.get(), short_hashes[0]), after.map_or(0, |parent| parent.end));
        let _placing = self.placing(name);
        let child = Segment { run: name, base, end: base };
        if let Some(held) = hold_in(child, false, meter).or_else(|| hold_in(after?, true, meter)) {
            return held;
        }
        Ok(self.insert(worker, child, short_hashes, meter))
    }

    fn placing(&self, name: Name) -> MutexGuard<'_, ()> {
        self.placing[name.hash() as usize % PLACEMENT_LOCKS].lock()
    }

    /// Makes the run that `empty` names, with as many of `short_hashes` as a run can take.
    fn insert(
        &self,
        worker: WorkerId,
        empty: Segment,
        short_hashes: &[ShortHash],
        meter: &mut Meter,
    ) -> Segment {
        let mut run = Run::new(empty.run);
        let count = run.hold(worker, 0, short_hashes, true) as u32;
        meter.change(0, run.bytes());
        shards::insert(&mut self.runs.of(empty.run.hash()).write(), run, meter);
        Segment { end: empty.base + count, ..empty }
    }

    /// Moves the blocks of `segment` from position `from` on, which lies within it, into a run of
    /// their own, if they are a [dead end](Run::dead_end). Returns the worker's holding there.
    pub fn set_aside(
        &self,
        worker: WorkerId,
        segment: Segment,
        from: u32,
        meter: &mut Meter,
    ) -> Option<Segment> {
        let (offset, end) = (segment.offset(from), segment.offset(segment.end));
        let (name, short_hashes) = self.read(segment.run, |run| {
            let fingerprints =
                run.dead_end(worker, offset).filter(|_| run.fingerprints().len() == end)?;
            let short_hashes: Vec<_> =
                fingerprints.iter().map(|fingerprint| fingerprint.short_hash()).collect();
            Some((Name::new(Some(run.fingerprints()[offset - 1]), short_hashes[0]), short_hashes))
        })??;
        // The copy comes first, so that a reader always finds the blocks in one place or the other.
        // No writer can reach it while this lock is held.
        let _placing = self.placing(name);
        if self.read(name, |_| ()).is_some() {
            return None;
        }
        let aside =
            self.insert(worker, Segment { run: name, base: from, end: from }, &short_hashes, meter);
        let moved = self.write(segment.run, meter, |run| {
            run.dead_end(worker, offset)?;
            run.release(worker, end, offset);
            run.branch(offset);
            Some(aside)
        });
        if moved.flatten().is_none() {
            self.release(worker, aside, from, meter);
        }
        moved.flatten()
    }

    /// Takes `worker` off the blocks of `segment` from position `from` on. It must not be listed
    /// for any that follow them.
    pub fn release(&self, worker: WorkerId, segment: Segment, from: u32, meter: &mut Meter) {
        self.write(segment.run, meter, |run| {
            run.release(worker, segment.offset(segment.end), segment.offset(from))
        });
    }
}
