//! A store's segments. Runs are appended to the newest, and a segment is deleted once none of its
//! runs is held.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quillpath_core::Owner;
use quillpath_core::store::{Head, Place, Size};

use super::folder::Folder;
use super::segment::{Records, Segment};

/// About the most that a power cut loses.
const UNSYNCED_BYTES: u64 = 32 << 20;

/// A little more than a run takes on disk, its head included.
fn cost(size: Size) -> u64 {
    (size.bytes() + 4 * usize::from(size.blocks) + 80) as u64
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
    unsynced: BTreeSet<u32>,
    unsynced_bytes: u64,
}

impl Log {
    /// Returns the runs that the folder holds too. Each counts as held until it is freed.
    pub fn open(folder: Arc<Folder>, segment_bytes: u64) -> io::Result<(Self, Vec<(Head, Place)>)> {
        let (mut segments, mut all) = (BTreeMap::new(), Vec::new());
        for number in folder.segments()? {
            let (segment, runs) = Segment::open(&folder, number)?;
            let live = runs.iter().map(|(head, _)| cost(head.size())).sum();
            segments.insert(number, Held { segment, live });
            all.extend(runs);
        }
        // An old segment may end in heads whose records were lost, so none is appended to.
        let newest = segments.keys().last().map_or(0, |last| last + 1);
        let unsynced = BTreeSet::new();
        Ok((Self { folder, segment_bytes, segments, newest, unsynced, unsynced_bytes: 0 }, all))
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

    /// Returns where the runs lie, and the file that holds them all.
    pub fn append(&mut self, runs: Vec<(Head, Bytes)>) -> io::Result<(Vec<Place>, Records)> {
        if self.unsynced_bytes >= UNSYNCED_BYTES {
            self.sync()?;
        }
        let number = self.newest;
        if !self.segments.contains_key(&number) {
            let (segment, _) = Segment::open(&self.folder, number)?;
            self.segments.insert(number, Held { segment, live: 0 });
        }
        let held = self.segments.get_mut(&number).expect("it was just opened");
        let added: u64 = runs.iter().map(|(head, _)| cost(head.size())).sum();
        let places = held.segment.append(runs)?;
        held.live += added;
        self.unsynced.insert(number);
        self.unsynced_bytes += added;
        self.newest += u32::from(held.segment.bytes() >= self.segment_bytes);
        Ok((places, held.segment.records.clone()))
    }

    pub fn free(&mut self, place: Place, size: Size) {
        if let Some(held) = self.segments.get_mut(&place.segment) {
            held.live -= cost(size);
            held.segment.free(place.offset);
        }
    }

    /// Notes freed runs on disk, apart from those of a segment whose runs are being moved: their
    /// new copies may not be durable yet.
    pub fn write_freed(&mut self, moving: Option<u32>) {
        let others = self.segments.iter_mut().filter(|(number, _)| Some(**number) != moving);
        others.for_each(|(_, held)| held.segment.write_freed());
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let mut segments = self.unsynced.iter().filter_map(|number| self.segments.get(number));
        segments.try_for_each(|held| held.segment.sync())?;
        self.unsynced.clear();
        self.unsynced_bytes = 0;
        self.folder.sync()
    }

    /// The finished segment that holds least, and how much that is.
    pub fn emptiest(&self) -> Option<(u32, u64)> {
        let finished = self.segments.range(..self.newest);
        finished.map(|(&number, held)| (number, held.live)).min_by_key(|&(_, live)| live)
    }

    /// Makes the next runs begin a new segment.
    pub fn finish_newest(&mut self) {
        self.newest += u32::from(self.segments.contains_key(&self.newest));
    }

    pub fn runs_of(&self, number: u32) -> io::Result<Vec<(Head, Place)>> {
        self.segments[&number].segment.runs()
    }

    pub fn delete(&mut self, number: u32) -> io::Result<()> {
        self.segments.remove(&number).map_or(Ok(()), |held| held.segment.delete())
    }

    /// Wipes the owners that are gone from one segment. Returns whether any had them.
    pub fn scrub(&mut self, is_gone: impl Fn(Option<Owner>) -> bool) -> io::Result<bool> {
        let mut segments = self.segments.values_mut().map(|held| &mut held.segment);
        let tainted = segments.find(|segment| segment.owners.iter().any(|&owner| is_gone(owner)));
        tainted.map_or(Ok(false), |segment| segment.scrub(is_gone).map(|()| true))
    }
}
