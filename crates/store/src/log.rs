//! A store's segments. Runs are appended to the newest, and a segment is deleted once none of its
//! runs is held.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use quillpath_catalog::{Head, Place, RunId, Size};
use rustix::io::Errno;

use super::folder::Folder;
use super::segment::{Records, Segment};
use super::shard::Gone;
use super::tag::TAG_BYTES;

/// About the most that a power cut loses.
const UNSYNCED_BYTES: u64 = 32 << 20;

/// A little more than a run takes on disk, its head and its tag included.
pub fn cost(size: Size) -> u64 {
    (size.bytes() + 4 * usize::from(size.blocks) + 80) as u64 + TAG_BYTES
}

/// That would keep every later segment shut, and the node's links too.
fn is_out_of_files(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

struct Held {
    segment: Segment,
    /// The cost of the runs that are still held.
    live: u64,
    /// About the bytes that no run needs.
    dead: u64,
    /// The opening found runs in it that are of no use, such as first copies of runs that had moved.
    has_unusable: bool,
}

impl Held {
    fn new(segment: Segment, live: u64, dead: u64) -> Self {
        Self { segment, live, dead, has_unusable: false }
    }

    fn release(&mut self, size: Size) {
        self.live -= cost(size);
        self.dead += cost(size);
    }
}

/// What the cleaner knows of a segment.
#[derive(Clone, Copy)]
pub struct Usage {
    pub number: u32,
    /// At most so many bytes must move before it can be deleted.
    pub live: u64,
    /// The part of it that is held.
    pub held: f64,
    pub has_dead: bool,
    /// It takes the next runs.
    pub is_open: bool,
    /// It has bytes that the opening could not use and nothing has evicted.
    pub has_unusable: bool,
}

pub struct Log {
    folder: Arc<Folder>,
    segment_bytes: u64,
    segments: BTreeMap<u32, Held>,
    /// The segment that takes the next runs. It may not exist yet.
    newest: u32,
    /// The segments that could not be opened. Their files are left alone.
    unread: Vec<u32>,
    /// The segments that have taken runs since the last sync.
    unsynced: BTreeSet<u32>,
    unsynced_bytes: u64,
    /// The segments that were found, and not synced since. Their writer may have been killed.
    inherited: BTreeSet<u32>,
    /// Places that runs have left. They are noted as free once the new ones are durable.
    vacated: Vec<Place>,
}

impl Log {
    /// Gives `found` the runs that the folder holds. Each counts as held until it is freed.
    pub fn open(
        folder: Arc<Folder>,
        segment_bytes: u64,
        mut found: impl FnMut(Head, Place),
    ) -> io::Result<Self> {
        let (numbers, mut segments, mut unread) = (folder.segments()?, BTreeMap::new(), Vec::new());
        for &number in &numbers {
            let mut live = 0;
            let count = |head: Head, place| {
                live += cost(head.size());
                found(head, place);
            };
            let [records, heads] = folder.segment_files(number).map(|it| it.display().to_string());
            match Segment::open(&folder, number, count) {
                Ok(segment) => {
                    if segment.is_damaged {
                        tracing::error!("{heads} is damaged, so some of its blocks are lost");
                    }
                    let dead = segment.bytes().saturating_sub(live);
                    segments.insert(number, Held::new(segment, live, dead));
                }
                Err(error) if is_out_of_files(&error) => return Err(error),
                Err(_) if Segment::is_remnant(&folder, number) => {}
                Err(error) => {
                    tracing::error!(
                        "cannot open {records} or {heads}: {error}. Their blocks are not served, \
                         and no purge is confirmed, until you repair or delete them"
                    );
                    unread.push(number);
                }
            }
        }
        Ok(Self {
            // An old segment may end in heads whose records were lost, so none is appended to.
            newest: folder.next_segment(&numbers),
            folder,
            segment_bytes,
            inherited: segments.keys().copied().collect(),
            segments,
            unread,
            unsynced: BTreeSet::new(),
            unsynced_bytes: 0,
            vacated: Vec::new(),
        })
    }

    /// Whether every segment was read.
    pub fn is_whole(&self) -> bool {
        self.unread.is_empty()
    }

    /// The records of the first segment that was not.
    pub(crate) fn first_unread(&self) -> Option<PathBuf> {
        self.unread.first().map(|&number| self.folder.segment_files(number)[0].clone())
    }

    /// The lengths of each segment's records and heads that this log has synced.
    #[cfg(test)]
    pub fn synced(&self) -> impl Iterator<Item = (u32, [u64; 2])> + '_ {
        self.segments.iter().map(|(&number, held)| (number, held.segment.synced))
    }

    pub fn damaged_segments(&self) -> usize {
        self.segments.values().filter(|held| held.segment.is_damaged).count()
    }

    /// Whether a segment that could not be opened can be now, or has been deleted.
    pub fn is_repaired(&self) -> bool {
        let is_gone = |number| self.folder.segments().is_ok_and(|all| !all.contains(&number));
        let opens = |number| Segment::open(&self.folder, number, |_, _| ()).is_ok();
        self.unread.iter().any(|&number| opens(number) || is_gone(number))
    }

    /// A segment that another program has added or written to.
    pub fn foreign(&mut self) -> io::Result<Option<u32>> {
        let is_foreign = |number: &u32| match self.segments.get_mut(number) {
            Some(held) => held.segment.is_touched(),
            None => !self.unread.contains(number) && !Segment::is_remnant(&self.folder, *number),
        };
        Ok(self.folder.segments()?.into_iter().find(is_foreign))
    }

    pub fn is_intact(&self, id: RunId, place: Place, bytes: usize) -> bool {
        let read = |held: &Held| held.segment.records.read_at(id, place, bytes);
        matches!(self.segments.get(&place.segment).map(read), Some(Ok(Some(_))))
    }

    /// A segment whose files another program has deleted or replaced.
    pub fn unlinked(&self) -> Option<u32> {
        self.segments.iter().find(|(_, held)| held.segment.is_unlinked()).map(|it| *it.0)
    }

    /// The size of the files.
    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|held| held.segment.bytes()).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.segments.values().map(|held| held.live).sum()
    }

    pub(crate) fn len(&self) -> usize {
        self.segments.len()
    }

    pub fn files(&self) -> impl Iterator<Item = (u32, Records)> + '_ {
        self.segments.iter().map(|(&number, held)| (number, held.segment.records.clone()))
    }

    /// Whether the next runs need new files.
    pub fn needs_segment(&self) -> bool {
        !self.segments.contains_key(&self.newest)
    }

    /// Returns where the runs lie, and the file that holds them all. After an error, the next runs
    /// begin a new segment, in case only this one is at fault.
    pub fn append(&mut self, runs: Vec<(Head, Bytes)>) -> io::Result<(Vec<Place>, Records)> {
        if self.unsynced_bytes >= UNSYNCED_BYTES {
            self.sync()?;
        }
        let number = self.newest;
        if self.needs_segment() {
            self.folder.create()?;
            let segment = Segment::create(&self.folder, number)
                .inspect_err(|error| self.newest += u32::from(!is_out_of_files(error)))?;
            self.folder.mark_next_segment(number + 1);
            self.segments.insert(number, Held::new(segment, 0, 0));
        }
        let held = self.segments.get_mut(&number).expect("it was just opened");
        let added: u64 = runs.iter().map(|(head, _)| cost(head.size())).sum();
        let places = held.segment.append(runs).inspect_err(|_| self.newest += 1)?;
        held.live += added;
        self.unsynced.insert(number);
        self.unsynced_bytes += added;
        self.newest += u32::from(held.segment.bytes() >= self.segment_bytes);
        Ok((places, held.segment.records.clone()))
    }

    /// The run that lay there has gone.
    pub fn free(&mut self, place: Place, size: Size) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.release(size);
            held.segment.free(place.offset);
        }
    }

    /// The run that lay there has just been appended again.
    pub fn vacate(&mut self, place: Place, size: Size) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.release(size);
            self.vacated.push(place);
        }
    }

    /// The run that was found there is of no use as things are. The next opening finds it again.
    pub fn ignore(&mut self, place: Place, size: Size) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.release(size);
            held.has_unusable = true;
        }
    }

    pub fn label(&mut self, place: Place, head: Head) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.segment.label(place.offset, head);
        }
    }

    /// Notes changes on disk. Those of a tainted segment wait until it has been scrubbed: after a
    /// crash it would seem empty, and be deleted before the store had heard of the purge.
    pub(crate) fn write_notes(&mut self, purge: Option<&Gone>) {
        for Held { segment, .. } in self.segments.values_mut() {
            if !purge.is_some_and(|gone| segment.is_tainted(gone)) {
                segment.write_notes();
            }
        }
    }

    fn sync_one(&mut self, number: u32) -> io::Result<()> {
        self.segments.get_mut(&number).map_or(Ok(()), |held| held.segment.sync())
    }

    /// Makes the runs that this log has appended durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.unsynced.clone().into_iter().try_for_each(|number| self.sync_one(number))?;
        self.folder.sync()?;
        self.unsynced.clear();
        self.unsynced_bytes = 0;
        for place in self.vacated.drain(..) {
            if let Some(held) = self.segments.get_mut(&place.segment) {
                held.segment.free(place.offset);
            }
        }
        Ok(())
    }

    /// Syncs one of the segments that were found. Returns whether any was left.
    pub fn sync_inherited(&mut self) -> io::Result<bool> {
        let Some(&number) = self.inherited.last() else { return Ok(false) };
        self.sync_one(number)?;
        Ok(self.inherited.remove(&number))
    }

    /// Makes every run durable.
    pub fn sync_runs(&mut self) -> io::Result<()> {
        while self.sync_inherited()? {}
        self.sync()
    }

    /// Makes every run and every note durable, the newest runs first.
    pub(crate) fn sync_all(&mut self, purge: Option<&Gone>) -> io::Result<()> {
        let synced = self.sync();
        self.write_notes(purge);
        let segments = self.segments.values_mut().rev().map(|held| &mut held.segment);
        segments.filter(|it| !it.is_synced()).map(Segment::sync).fold(synced, Result::and)
    }

    pub fn usage(&self) -> impl Iterator<Item = Usage> + Clone + '_ {
        self.segments.iter().map(|(&number, held)| Usage {
            number,
            live: held.live.min(held.segment.bytes()),
            held: held.live as f64 / held.segment.bytes().max(held.live + held.dead).max(1) as f64,
            has_dead: held.dead > 0,
            is_open: number == self.newest,
            has_unusable: (held.has_unusable || held.segment.is_torn) && held.segment.bytes() > 0,
        })
    }

    pub fn is_empty(&self, number: u32) -> bool {
        self.segments[&number].live == 0
    }

    /// Keeps new runs out of a segment.
    pub fn finish(&mut self, number: u32) {
        self.newest = self.newest.max(number + 1);
    }

    pub fn runs_of(&self, number: u32) -> io::Result<Vec<(Head, Place)>> {
        self.segments[&number].segment.runs()
    }

    /// Deletes a segment that holds no run, once those that have left it are durable elsewhere.
    pub(crate) fn delete(&mut self, number: u32, purge: Option<&Gone>) -> io::Result<()> {
        if self.segments[&number].has_unusable {
            self.sync_runs()?;
        } else if self.vacated.iter().any(|place| place.segment == number) {
            self.sync()?;
        }
        let segment = &self.segments[&number].segment;
        if purge.is_some_and(|gone| segment.is_tainted(gone)) {
            segment.wipe()?;
        }
        segment.delete()?;
        self.segments.remove(&number);
        self.finish(number);
        Ok(())
    }

    /// Wipes the owners that are gone from one segment. Returns whether any had them. It fails only
    /// once all that can be wiped have been. It passes over [foreign](Self::foreign) ones.
    pub(crate) fn scrub(
        &mut self,
        gone: &Gone,
        runs_in: impl Fn(u32) -> Vec<(Head, Place)>,
    ) -> anyhow::Result<bool> {
        let mut outcome = Ok(false);
        for (&number, Held { segment, .. }) in &mut self.segments {
            if segment.is_tainted(gone) && !segment.is_touched() {
                let Err(error) = segment.scrub(|it| gone.covers(it), || runs_in(number)) else {
                    return Ok(true);
                };
                let [records, _] = self.folder.segment_files(number);
                outcome = Err(error).with_context(|| format!("cannot erase {}", records.display()));
            }
        }
        outcome
    }
}
