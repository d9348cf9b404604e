//! A store's segments. Runs are appended to the newest, and a segment is deleted once none of its
//! runs is held.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quillpath_core::Owner;
use quillpath_core::store::{Head, Place, RunId, Size};
use rustix::io::Errno;

use super::folder::Folder;
use super::segment::{Records, Segment};

/// About the most that a power cut loses.
const UNSYNCED_BYTES: u64 = 32 << 20;

/// A little more than a run takes on disk, its head included.
fn cost(size: Size) -> u64 {
    (size.bytes() + 4 * usize::from(size.blocks) + 80) as u64
}

/// That would keep every later segment shut, and the node's links too.
fn is_out_of_files(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

struct Held {
    segment: Segment,
    /// The cost of the runs that are still held.
    live: u64,
}

pub struct Log {
    folder: Arc<Folder>,
    segment_bytes: u64,
    segments: BTreeMap<u32, Held>,
    /// The segment that takes the next runs. It may not exist yet.
    newest: u32,
    /// The segments that could not be opened. Their files are left alone.
    unread: Vec<u32>,
    unsynced: BTreeSet<u32>,
    unsynced_bytes: u64,
    /// The cost of the runs that were freed since the last notes.
    unnoted: u64,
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
            match Segment::open(&folder, number, count) {
                Ok(segment) => _ = segments.insert(number, Held { segment, live }),
                Err(error) if is_out_of_files(&error) => return Err(error),
                Err(error) => {
                    let [records, heads] =
                        folder.segment_files(number).map(|it| it.display().to_string());
                    tracing::error!(
                        "cannot open {records} or {heads}: {error}. Their blocks are not served, \
                         and no purge is confirmed, until you repair or delete them"
                    );
                    unread.push(number);
                }
            }
        }
        // An old segment may end in heads whose records were lost, so none is appended to.
        let (newest, unsynced) = (numbers.last().map_or(0, |last| last + 1), BTreeSet::new());
        Ok(Self {
            folder,
            segment_bytes,
            segments,
            newest,
            unread,
            unsynced,
            unsynced_bytes: 0,
            unnoted: 0,
        })
    }

    /// Whether every segment was read.
    pub fn is_whole(&self) -> bool {
        self.unread.is_empty()
    }

    /// Whether opening the log again would read a segment that this one could not.
    pub fn has_recovered(&self) -> bool {
        self.unread.iter().any(|&number| Segment::open(&self.folder, number, |_, _| ()).is_ok())
    }

    /// Above the ids in all segments so far, read or not, as none takes 2^32 of them.
    pub fn unused_id(&self) -> RunId {
        RunId(u64::from(self.newest) << 32)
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

    /// Returns where the runs lie, and the file that holds them all. After an error, the next runs
    /// begin a new segment, in case only this one is at fault.
    pub fn append(&mut self, runs: Vec<(Head, Bytes)>) -> io::Result<(Vec<Place>, Records)> {
        if self.unsynced_bytes >= UNSYNCED_BYTES {
            self.sync()?;
        }
        let number = self.newest;
        if !self.segments.contains_key(&number) {
            self.folder.create()?;
            let segment = Segment::open(&self.folder, number, |_, _| ())
                .inspect_err(|error| self.newest += u32::from(!is_out_of_files(error)))?;
            self.segments.insert(number, Held { segment, live: 0 });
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

    pub fn free(&mut self, place: Place, size: Size) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.live -= cost(size);
            self.unnoted += cost(size);
            held.segment.free(place.offset);
        }
    }

    pub fn label(&mut self, place: Place, head: Head) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.segment.label(place.offset, head);
        }
    }

    /// Whether a crash would bring back enough freed runs to take the store well beyond its size.
    pub fn needs_notes(&self) -> bool {
        self.unnoted >= self.segment_bytes
    }

    /// Notes changes on disk, apart from those of a segment whose runs are being moved: their
    /// new copies may not be durable yet.
    pub fn write_notes(&mut self, moving: Option<u32>) {
        self.unnoted = 0;
        let others = self.segments.iter_mut().filter(|(number, _)| Some(**number) != moving);
        others.for_each(|(_, held)| held.segment.write_notes());
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let mut segments = self.unsynced.iter().filter_map(|number| self.segments.get(number));
        segments.try_for_each(|held| held.segment.sync())?;
        self.unsynced.clear();
        self.unsynced_bytes = 0;
        self.folder.sync()
    }

    /// The segment of which the least is still held, and what part that is.
    pub fn emptiest(&self) -> Option<(u32, f64)> {
        let part = |held: &Held| held.live as f64 / held.segment.bytes().max(1) as f64;
        self.segments.iter().map(|(&it, held)| (it, part(held))).min_by(|a, b| a.1.total_cmp(&b.1))
    }

    pub fn smallest(&self) -> Option<u32> {
        self.segments.iter().min_by_key(|(_, held)| held.live).map(|(&number, _)| number)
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

    pub fn delete(&mut self, number: u32) -> io::Result<()> {
        self.segments[&number].segment.delete()?;
        self.segments.remove(&number);
        self.finish(number);
        Ok(())
    }

    /// Wipes the owners that are gone from one segment. Returns whether any had them.
    pub fn scrub(&mut self, is_gone: impl Fn(Option<Owner>) -> bool) -> io::Result<bool> {
        let mut segments = self.segments.values_mut().map(|held| &mut held.segment);
        let tainted = segments.find(|segment| segment.owners.iter().any(|&owner| is_gone(owner)));
        tainted.map_or(Ok(false), |segment| segment.scrub(is_gone).map(|()| true))
    }
}
