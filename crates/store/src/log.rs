//! A store's segments. Runs are appended to the newest, and a segment is deleted once none of its
//! runs is held.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use quillpath_catalog::{Head, Place, RunId, Size};
use rustix::io::Errno;

use super::folder::{Folder, Mark};
use super::segment::{Records, Segment};
use super::shard::Gone;
use super::tag::TAG_BYTES;

/// About the most that a power cut loses.
const UNSYNCED_BYTES: u64 = 32 << 20;
/// What is missing may still be put back, until other programs have left the folder alone for this
/// long since the opening.
pub const DOUBT: Duration = Duration::from_secs(600);
/// The same for a purge, if corruption explains why heads are missing. It leaves room for a repair
/// that is under way.
pub const REPAIR: Duration = Duration::from_secs(20);
/// The value of [`Mark::Appending`] between writes.
const NOT_APPENDING: u64 = u64::MAX;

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
    /// It was there at the opening.
    was_found: bool,
    /// It has runs that are not held, and have not been given up either.
    has_shelved: bool,
    /// The runs that another program has damaged, with the size of their records.
    withdrawn: Vec<(RunId, Place, usize)>,
}

impl Held {
    fn new(segment: Segment, live: u64, dead: u64) -> Self {
        Self { segment, live, dead, was_found: false, has_shelved: false, withdrawn: Vec::new() }
    }

    /// Whether it may have runs that are not held, and that a missing file would bring back.
    fn may_hold_more(&self) -> bool {
        self.has_shelved || self.segment.is_torn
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
    /// More of it may be held once a missing file is back, so only a lack of room deletes it.
    pub may_hold_more: bool,
    /// That is so, and the folder has lately been opened or written to by others.
    pub is_doubtful: bool,
    /// It may be the first part of a copy that is under way, even if its two files fit each other.
    pub may_grow: bool,
}

pub struct Log {
    folder: Arc<Folder>,
    segment_bytes: u64,
    segments: BTreeMap<u32, Held>,
    /// When it was opened, or last found that somebody else had written to it, until the doubt ends.
    doubted: Option<Instant>,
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
    /// The digest of the last purge that has ended, be it before the opening.
    last_purge: Option<u64>,
    /// Some of the heads were corrupt at the opening.
    is_corrupt: bool,
}

impl Log {
    /// Gives `found` the runs that the folder holds. Each counts as held until it is freed.
    pub fn open(
        folder: Arc<Folder>,
        segment_bytes: u64,
        mut found: impl FnMut(Head, Place),
    ) -> io::Result<Self> {
        if let Some(mark) = folder.mark(Mark::Appending).filter(|&it| it != NOT_APPENDING) {
            // If this fails, the records are in doubt like any others that have no head.
            _ = Segment::undo_append(&folder, (mark >> 32) as u32, mark as u32);
            folder.set_mark(Mark::Appending, NOT_APPENDING);
        }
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
                    let held = Held { was_found: true, ..Held::new(segment, live, dead) };
                    segments.insert(number, held);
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
            last_purge: folder.mark(Mark::LastPurge),
            folder,
            segment_bytes,
            is_corrupt: segments.values().any(|held| held.segment.is_corrupt),
            inherited: segments.keys().copied().collect(),
            segments,
            doubted: Some(Instant::now()),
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

    /// Whether what was missing at the opening may still be put back.
    pub fn is_in_doubt(&self) -> bool {
        self.doubted.is_some()
    }

    /// Whether the doubt has lasted its time.
    pub fn has_waited(&self) -> bool {
        self.doubted.is_some_and(|since| since.elapsed() >= DOUBT)
    }

    pub fn renew_doubt(&mut self) {
        self.doubted = Some(Instant::now());
    }

    pub fn end_doubt(&mut self) {
        self.doubted = None;
    }

    /// Whether what has no known owner may stay for now. A purge that has ended left nothing of its
    /// tenants, so that is likely to be another's, whose heads are on their way back.
    pub fn spares_strays(&self, gone: &Gone) -> bool {
        self.is_in_doubt() && self.last_purge == Some(gone.digest)
    }

    /// Whether it is too early for a purge to give up on missing heads, and erase what they may name.
    pub fn awaits_heads(&self, gone: &Gone) -> bool {
        let may_come = |since: Instant| !self.is_corrupt || since.elapsed() < REPAIR;
        self.doubted.is_some_and(may_come) || self.spares_strays(gone) || !self.is_whole()
    }

    /// Whether any segment may still have records of the owners that are gone.
    pub fn is_tainted(&self, gone: &Gone) -> bool {
        let spares_strays = self.spares_strays(gone);
        self.segments.values().any(|held| held.segment.is_tainted(gone, spares_strays))
    }

    /// A segment in the folder that is not open, such as one whose other file is still to be copied.
    pub fn unopened(&self) -> io::Result<Option<u32>> {
        let is_it =
            |it: &u32| !self.segments.contains_key(it) && !Segment::is_remnant(&self.folder, *it);
        Ok(self.folder.segments()?.into_iter().find(is_it))
    }

    #[cfg(test)]
    pub fn let_pass(&mut self, time: Duration) {
        self.doubted = self.doubted.map(|it| it - time.min(DOUBT.saturating_sub(it.elapsed())));
    }

    pub fn note_purged(&mut self, gone: &Gone) {
        if self.last_purge.replace(gone.digest) != Some(gone.digest) {
            self.folder.set_mark(Mark::LastPurge, gone.digest);
        }
    }

    /// The lengths of each segment's records and heads that this log has synced.
    #[cfg(test)]
    pub fn synced(&self) -> impl Iterator<Item = (u32, [u64; 2])> + '_ {
        self.segments.iter().map(|(&number, held)| (number, held.segment.synced))
    }

    pub fn damaged_segments(&self) -> usize {
        self.segments.values().filter(|held| held.segment.is_damaged).count()
    }

    /// Whether somebody has put files back, or deleted those that could not be opened.
    pub fn is_outdated(&self) -> bool {
        let Ok(numbers) = self.folder.segments() else { return false };
        let has_news = |&number: &u32| match self.segments.get(&number) {
            Some(held) => held.segment.has_grown() || held.segment.is_replaced(),
            None => Segment::open(&self.folder, number, |_, _| ()).is_ok(),
        };
        numbers.iter().any(has_news) || self.unread.iter().any(|it| !numbers.contains(it))
    }

    pub fn is_intact(&self, id: RunId, place: Place, bytes: usize) -> bool {
        let read = |held: &Held| held.segment.records.read_at(id, place, bytes);
        matches!(self.segments.get(&place.segment).map(read), Some(Ok(Some(_))))
    }

    /// Returns whether somebody else has written to any segment, and may be restoring them.
    pub fn look_for_changes(&mut self) -> bool {
        self.segments.values_mut().for_each(|it| it.segment.look_for_change());
        let has_any = self.segments.values().any(|it| it.segment.is_changed);
        if has_any {
            self.renew_doubt();
        }
        has_any
    }

    /// One of those segments.
    pub fn take_changed(&mut self) -> Option<u32> {
        let mut segments = self.segments.iter_mut();
        segments
            .find_map(|(&number, it)| std::mem::take(&mut it.segment.is_changed).then_some(number))
    }

    /// Returns whether the run can be read and is damaged. The caller must then shelve it.
    pub fn withdraw_if_damaged(&mut self, head: &Head, place: Place) -> bool {
        let Some(held) = self.segments.get_mut(&place.segment) else { return false };
        let bytes = head.size().bytes();
        let is_damaged = matches!(held.segment.records.read_at(head.id, place, bytes), Ok(None));
        if is_damaged {
            held.withdrawn.push((head.id, place, bytes));
        }
        is_damaged
    }

    /// Returns whether a segment that was changed now has records of an owner that is gone.
    pub fn note_tags(&mut self, number: u32, gone: &Gone) -> bool {
        let Some(held) = self.segments.get_mut(&number) else { return false };
        held.segment.note_tags();
        held.segment.is_tainted(gone, true)
    }

    pub fn has_healed(&self, number: u32) -> bool {
        let mut withdrawn = self.segments[&number].withdrawn.iter();
        withdrawn.any(|&(id, place, bytes)| self.is_intact(id, place, bytes))
    }

    /// A segment that must be scrubbed, and cannot be because its heads are gone. All that it keeps
    /// for others is held.
    pub fn headless(&self, gone: &Gone) -> Option<u32> {
        let (spares_strays, awaits_heads) = (self.spares_strays(gone), self.awaits_heads(gone));
        let is_it = |it: &Held| {
            it.segment.is_tainted(gone, spares_strays)
                && it.segment.lacks_heads()
                && !(awaits_heads && it.may_hold_more())
        };
        self.segments.iter().find(|(_, held)| is_it(held)).map(|it| *it.0)
    }

    /// A segment whose name now belongs to another file.
    pub fn replaced(&self) -> Option<u32> {
        self.segments.iter().find(|(_, held)| held.segment.is_replaced()).map(|it| *it.0)
    }

    /// The size of the files.
    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|held| held.segment.bytes()).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.segments.values().map(|held| held.live).sum()
    }

    pub fn len(&self) -> usize {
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
            self.folder.set_mark(Mark::NextSegment, u64::from(number) + 1);
            self.segments.insert(number, Held::new(segment, 0, 0));
        }
        let held = self.segments.get_mut(&number).expect("it was just opened");
        let added: u64 = runs.iter().map(|(head, _)| cost(head.size())).sum();
        self.folder.set_mark(Mark::Appending, u64::from(number) << 32 | held.segment.records_end());
        let places = held.segment.append(runs);
        self.folder.set_mark(Mark::Appending, NOT_APPENDING);
        let places = places.inspect_err(|_| self.newest += 1)?;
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
    pub fn shelve(&mut self, place: Place, size: Size) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.release(size);
            held.has_shelved = true;
        }
    }

    pub fn label(&mut self, place: Place, head: Head) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.segment.label(place.offset, head);
        }
    }

    /// Notes changes on disk. Those of a tainted segment wait until it has been scrubbed: after a
    /// crash it would seem empty, and be deleted before the store had heard of the purge.
    pub fn write_notes(&mut self, purge: Option<&Gone>) {
        let spares_strays = purge.is_some_and(|gone| self.spares_strays(gone));
        for Held { segment, .. } in self.segments.values_mut() {
            if !purge.is_some_and(|gone| segment.is_tainted(gone, spares_strays)) {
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
    pub fn sync_all(&mut self, purge: Option<&Gone>) -> io::Result<()> {
        let synced = self.sync();
        self.write_notes(purge);
        let segments = self.segments.values_mut().rev().map(|held| &mut held.segment);
        segments.filter(|it| !it.is_synced()).map(Segment::sync).fold(synced, Result::and)
    }

    pub fn usage(&self) -> impl Iterator<Item = Usage> + Clone + '_ {
        let may_doubt = self.is_in_doubt();
        self.segments.iter().map(move |(&number, held)| Usage {
            number,
            live: held.live.min(held.segment.bytes()),
            held: held.live as f64 / held.segment.bytes().max(held.live + held.dead).max(1) as f64,
            has_dead: held.dead > 0,
            is_open: number == self.newest,
            may_hold_more: held.may_hold_more() && held.segment.bytes() > 0,
            is_doubtful: may_doubt && held.may_hold_more(),
            may_grow: may_doubt && (held.was_found || held.may_hold_more()),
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
    pub fn delete(&mut self, number: u32, purge: Option<&Gone>) -> io::Result<()> {
        if self.segments[&number].has_shelved {
            self.sync_runs()?;
        } else if self.vacated.iter().any(|place| place.segment == number) {
            self.sync()?;
        }
        let segment = &self.segments[&number].segment;
        if purge.is_some_and(|gone| segment.is_tainted(gone, false)) {
            segment.wipe()?;
        }
        segment.delete()?;
        self.segments.remove(&number);
        self.finish(number);
        Ok(())
    }

    /// Wipes the owners that are gone from one segment. Returns whether any had them. It fails only
    /// once all that can be wiped have been.
    pub fn scrub(
        &mut self,
        gone: &Gone,
        runs_in: impl Fn(u32) -> Vec<(Head, Place)>,
    ) -> anyhow::Result<bool> {
        let (spares_strays, mut outcome) = (self.spares_strays(gone), Ok(false));
        let (awaits_heads, is_whole) = (self.awaits_heads(gone), self.is_whole());
        for (&number, held) in &mut self.segments {
            // Otherwise the runs that are not held have been given up, and need no heads.
            let awaits_heads = awaits_heads && (held.may_hold_more() || !is_whole);
            let segment = &mut held.segment;
            if segment.is_tainted(gone, spares_strays || awaits_heads && segment.has_spared) {
                let Err(error) =
                    segment.scrub(|it| gone.covers(it), || runs_in(number), awaits_heads)
                else {
                    return Ok(true);
                };
                let [records, _] = self.folder.segment_files(number);
                outcome = Err(error).with_context(|| format!("cannot erase {}", records.display()));
            }
        }
        outcome
    }
}
