//! Matching, admission and removal for one store.

mod capacity;
mod copies;
mod filed;
mod restore;
mod twins;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

pub use self::capacity::MEMORY_PER_BLOCK;
use self::capacity::{BLOCKS_PER_RUN, SPARE_RUNS};
use self::filed::Files;
pub use self::restore::Restore;
use self::twins::Keyings;
pub use self::twins::{Purpose, Twin};
use super::eviction::{Eviction, RoomClaim};
use super::ghosts::Ghosts;
use super::head::{Filed, Fingerprint, Head, Origin, Place, Size};
use super::runs::{Run, RunId, RunRef, Runs};
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkRead, ChunkWrite, Event, Label, ShortKey};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, Owner, ShortHash};

/// Keeps a frame of a snapshot small, however large the store.
const MARKS_PER_EVENT: usize = 16_384;

/// Consecutive records of one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extract {
    pub run: RunRef,
    pub place: Option<Place>,
    /// Counted from the run's first block.
    pub blocks: Range<usize>,
    pub record_bytes: usize,
    /// The size of all of the run's records.
    pub run_bytes: usize,
    pub file: Option<Filed>,
}

impl Extract {
    /// Where the records lie among the run's.
    pub fn bytes(&self) -> Range<usize> {
        self.blocks.start * self.record_bytes..self.blocks.end * self.record_bytes
    }
}

/// Where the records of a write belong, in their order.
#[derive(Debug)]
pub struct Written {
    /// Blocks that were held already. They take the new records, so that damage heals.
    pub replaced: Vec<Extract>,
    /// The run that holds the rest.
    pub added: Option<RunRef>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    #[error("a write needs 1 to 64 keys, and a record of one size for each key after `skip`")]
    Malformed,
    #[error("only {held} of the blocks before those written are held")]
    Detached { held: u8 },
    #[error("there is no room for these blocks")]
    Full,
}

/// How blocks come to a store, which decides what they may evict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    FromWorker,
    /// From a store that is leaving, or that they do not belong on.
    Provisional,
    /// A copy of blocks that a worker has just written or used.
    UsedCopy,
    /// A copy of blocks that may be older than all that is here.
    IdleCopy,
}

impl Arrival {
    pub fn of_copy(in_use: bool) -> Self {
        if in_use { Self::UsedCopy } else { Self::IdleCopy }
    }

    pub fn may_evict(self) -> bool {
        matches!(self, Self::FromWorker | Self::UsedCopy)
    }
}

/// [`Catalog::write`] or another of its kind.
pub type Admit = fn(&mut Catalog, &ChunkWrite) -> Result<Written, Rejected>;

/// A run that has gone, and the disk that it leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Removed {
    pub id: RunId,
    pub place: Option<Place>,
    pub size: Size,
    pub file: Option<Filed>,
    pub owner: Option<Owner>,
}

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

/// The runs that hold a chunk's leading blocks, in order, each with its count of those blocks.
type Path = SmallVec<[(u32, usize); 4]>;

fn blocks_in(path: &Path) -> usize {
    path.iter().map(|(_, blocks)| blocks).sum()
}

/// The blocks that a store holds, bounded in number. An engine's block counts as the stand-in
/// blocks whose disk it takes.
///
/// [`read`](Self::read), [`offer`](Self::offer) and [`write`](Self::write) count as uses. Read a
/// message's chunks last first, so that a prompt's later chunks are evicted before its earlier
/// ones. After any change, drain [`take_removed`](Self::take_removed),
/// [`take_labelled`](Self::take_labelled) and [`take_events`](Self::take_events).
pub struct Catalog {
    runs: Runs,
    eviction: Eviction,
    ghosts: Ghosts,
    given_size: u64,
    /// The given size, or more if the store [keeps what it found](Self::keep_excess).
    size: u64,
    /// The blocks that a restart found. Copies that came later never raise the size.
    found: u64,
    /// The size, or more for a while if a restart found more or copies have made way.
    capacity: u64,
    /// What is held beyond the capacity to finish a chunk of another store's files.
    overhang: u64,
    is_excess_released: bool,
    /// Some blocks have been in more than one run since the restart.
    found_overlaps: bool,
    max_runs: usize,
    /// The disk that one block of the size stands for.
    block_bytes: u64,
    files: Files,
    keyings: Keyings,
    /// The files cannot be read, so routers are not told of their blocks.
    hides_files: bool,
    provisional: BTreeSet<RunRef>,
    provisional_blocks: u64,
    next_id: u64,
    evicted_blocks: u64,
    missed_evicted_blocks: u64,
    events: Vec<Event>,
    removed: Vec<Removed>,
    labelled: Vec<RunRef>,
    /// Absent until [`Self::take_used`] is first called.
    used: Option<Vec<RunRef>>,
}

impl Catalog {
    pub fn new(size: u64) -> Self {
        Self {
            runs: Runs::new(),
            eviction: Eviction::default(),
            ghosts: Ghosts::new(size),
            given_size: size,
            size,
            found: 0,
            capacity: size,
            overhang: 0,
            is_excess_released: false,
            found_overlaps: false,
            max_runs: (size / BLOCKS_PER_RUN) as usize + SPARE_RUNS,
            block_bytes: 1,
            files: Files::default(),
            keyings: Keyings::default(),
            hides_files: false,
            provisional: BTreeSet::new(),
            provisional_blocks: 0,
            next_id: 0,
            evicted_blocks: 0,
            missed_evicted_blocks: 0,
            events: Vec::new(),
            removed: Vec::new(),
            labelled: Vec::new(),
            used: None,
        }
    }

    pub fn blocks(&self) -> u64 {
        self.eviction.blocks()
    }

    pub fn reused_blocks(&self) -> u64 {
        self.eviction.reused_blocks()
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    /// The blocks that have been evicted to make room.
    pub fn evicted_blocks(&self) -> u64 {
        self.evicted_blocks
    }

    /// About how many blocks reads have asked for after those were evicted.
    pub fn missed_evicted_blocks(&self) -> u64 {
        self.missed_evicted_blocks
    }

    fn path_of_keys(&self, keys: &[ShortKey]) -> Path {
        let mut path = self.path_below(None, 0, keys);
        path.reverse();
        path
    }

    /// The longest path for the keys from `at` on, last run first. The newer run wins a tie.
    fn path_below(&self, parent: Option<u32>, at: usize, keys: &[ShortKey]) -> Path {
        let Some(&first) = keys.get(at) else { return Path::new() };
        let through = |slot| {
            let pairs = self.runs[slot].fingerprints.iter().zip(&keys[at..]);
            let matching = pairs
                .take_while(|(fingerprint, key)| **fingerprint == Fingerprint::of(**key))
                .count();
            let mut path = self.path_below(Some(slot), at + matching, keys);
            path.push((slot, matching));
            (self.runs[slot].id, path)
        };
        let paths = self.runs.starting_with(parent, at, first).map(through);
        paths.max_by_key(|(id, path)| (blocks_in(path), *id)).map_or_else(Path::new, |it| it.1)
    }

    fn path_to(&self, last: u32) -> Path {
        let mut end = self.runs[last].end();
        let step = |slot| {
            let start = usize::from(self.runs[slot].start());
            (slot, std::mem::replace(&mut end, start) - start)
        };
        let mut path: Path = self.runs.lineage(last).map(step).collect();
        path.reverse();
        path
    }

    fn path(&self, name: &ChunkName) -> Path {
        match name {
            ChunkName::Keys(keys) => self.path_of_keys(keys),
            ChunkName::Last(last) => {
                self.runs.ending_with(*last).map_or_else(Path::new, |slot| self.path_to(slot))
            }
        }
    }

    fn touch(&mut self, path: &Path, label: Label) {
        for &(slot, _) in path.iter().rev() {
            if self.eviction.touch(slot, label) {
                self.labelled.push(self.runs.reference(slot));
            }
        }
    }

    fn extract(&self, slot: u32, blocks: Range<usize>) -> Extract {
        let size = self.runs[slot].size();
        let (record_bytes, run_bytes) = (size.record_bytes as usize, size.bytes());
        let (run, place) = (self.runs.reference(slot), self.runs[slot].place());
        Extract { run, place, blocks, record_bytes, run_bytes, file: self.files.of(slot) }
    }

    fn extracts(&self, path: &Path, skip: u8) -> Vec<Extract> {
        let extract = |&(slot, blocks): &(u32, usize)| {
            self.extract(slot, skip.saturating_sub(self.runs[slot].start()).into()..blocks)
        };
        path.iter().map(extract).filter(|extract| !extract.blocks.is_empty()).collect()
    }

    /// How many leading blocks of each chunk are held. It takes the chunks last first by itself.
    pub fn offer(&mut self, chunks: &[ChunkOffer]) -> Vec<u8> {
        let mut held = vec![0; chunks.len()];
        for (held, chunk) in held.iter_mut().zip(chunks).rev() {
            let path = self.path(&chunk.name);
            self.touch(&path, chunk.label);
            *held = blocks_in(&path) as u8;
            self.forget_ghosts(&chunk.name, blocks_in(&path));
        }
        held
    }

    /// Only a node that still has the blocks offers them by their keys, so nobody has missed them.
    fn forget_ghosts(&mut self, offered: &ChunkName, held: usize) {
        if let ChunkName::Keys(keys) = offered {
            self.ghosts.forget(&keys[held..]);
        }
    }

    /// An offer from a worker. Unlike another store's, it shows that the blocks are in use.
    pub fn offer_in_use(&mut self, chunks: &[ChunkOffer]) -> Vec<u8> {
        if !self.provisional.is_empty() || self.used.is_some() {
            chunks.iter().for_each(|chunk| self.note_use(&self.path(&chunk.name)));
        }
        self.offer(chunks)
    }

    /// Where the chunk's records lie, up to the first block that is not held.
    pub fn read(&mut self, read: &ChunkRead) -> Vec<Extract> {
        let path = self.path(&read.name);
        self.touch(&path, Label { owner: None, reused: true });
        self.note_use(&path);
        if let ChunkName::Keys(keys) = &read.name {
            let held = blocks_in(&path);
            let evicted_to = held + self.ghosts.count(&keys[held..]);
            let missed = evicted_to.saturating_sub(held.max(read.skip.into()));
            self.missed_evicted_blocks += missed as u64;
        }
        self.extracts(&path, read.skip)
    }

    pub fn write(&mut self, write: &ChunkWrite) -> Result<Written, Rejected> {
        self.admit(write, None, Arrival::FromWorker)
    }

    /// A write from another store. It evicts nothing.
    pub fn write_provisional(&mut self, write: &ChunkWrite) -> Result<Written, Rejected> {
        self.admit(write, None, Arrival::Provisional)
    }

    fn admit(
        &mut self,
        write: &ChunkWrite,
        file: Option<Filed>,
        arrival: Arrival,
    ) -> Result<Written, Rejected> {
        let ChunkWrite { mut label, last, ref keys, skip, .. } = *write;
        let (given, bytes) = (write.blocks(), file.map_or(write.records.len(), |_| 0));
        if given == 0 || keys.len() > CHUNK_BLOCKS || !bytes.is_multiple_of(given) {
            return Err(Rejected::Malformed);
        }
        let record_bytes = u32::try_from(bytes / given).map_err(|_| Rejected::Malformed)?;
        if !self.has_room_for(arrival, write, file) {
            return Err(Rejected::Full);
        }
        let path = self.path_of_keys(keys);
        let held = blocks_in(&path);
        // A key fixes its record's size and its place in the trie. Only damage, or keys that are no
        // true chain, can have filed it otherwise.
        let mut slots = path.iter().map(|&(slot, _)| slot);
        let wrong_size = slots.find(|&slot| self.runs[slot].record_bytes != record_bytes);
        let same_end = self.runs.ending_with(last).filter(|_| held < keys.len());
        // An engine's block has a name for each layout and secret, and all of them end alike.
        let misplaced = same_end.filter(|&slot| file.or(self.files.of(slot)).is_none());
        if let Some(wrong) = wrong_size.or(misplaced) {
            self.remove(wrong);
            return self.admit(write, file, arrival);
        }
        if held < skip.into() {
            return Err(Rejected::Detached { held: held as u8 });
        }
        self.found_overlaps |= same_end.is_some();
        let replaced = self.extracts(&path, skip);
        let was_missed = arrival.may_evict() && self.ghosts.count(&keys[held..]) > 0;
        let is_dated =
            arrival == Arrival::IdleCopy || arrival == Arrival::Provisional && write.used_at != 0;
        if is_dated {
            let is_reused = |&(parent, _): &(u32, usize)| self.eviction.label(parent).reused;
            label.reused &= write.used_at != 0 && path.last().is_none_or(is_reused);
        }
        label.reused |= was_missed;
        let added = keys.get(held).map(|&first| {
            let parent = path.last().map(|&(slot, _)| slot);
            let origin = parent.map_or(Origin::Chunk(write.first), |parent| Origin::Branch {
                parent: self.runs[parent].id,
                start: held as u8,
            });
            let fingerprints = keys[held..].iter().copied().map(Fingerprint::of).collect();
            let head = Head {
                id: RunId(self.next_id),
                origin,
                first,
                last,
                label,
                record_bytes,
                fingerprints,
                file,
                keying: write.keying,
            };
            let slot = self.add_unlinked(head, None);
            self.link(slot, parent);
            self.runs.reference(slot)
        });
        if !is_dated {
            self.touch(&path, label);
        } else if let Some(run) = added {
            self.eviction.date(self.runs.lineage(run.slot), write.used_at);
        }
        if arrival == Arrival::IdleCopy {
            self.adopt_path(&path);
            return Ok(Written { replaced, added });
        }
        if arrival == Arrival::FromWorker {
            self.note_used_run(added.map(|run| run.slot).or(path.last().map(|it| it.0)));
        }
        let is_provisional = arrival == Arrival::Provisional;
        if added.is_none() && !is_provisional {
            self.adopt_in_use(&path);
        }
        if let Some(run) = added {
            let weight = self.eviction.weight(run.slot);
            if is_provisional {
                self.provisional.insert(run);
                self.provisional_blocks += weight;
                file.inspect(|_| self.allow_overhang());
            } else {
                self.reduce_overhang(weight);
                self.adopt_path(&path);
                if !self.provisional.is_empty() {
                    self.displace_copies();
                } else if self.is_excess_released {
                    self.reduce_excess(weight);
                }
                let claim =
                    if was_missed { RoomClaim::Missed } else { self.eviction.claim(run.slot) };
                self.make_room(claim);
            }
        }
        Ok(Written { replaced, added: added.filter(|&run| self.runs.get(run).is_some()) })
    }

    fn add_unlinked(&mut self, head: Head, place: Option<Place>) -> u32 {
        let (label, file, keying) = (head.label, head.file, head.keying);
        let weight = self.weight(head.fingerprints.len(), file);
        self.next_id = self.next_id.max(head.id.0 + 1);
        let slot = self.runs.add_unlinked(head, place);
        self.eviction.add(slot, weight, label);
        self.keyings.set(slot, keying);
        file.into_iter().for_each(|file| self.files.add(slot, file));
        slot
    }

    /// The chunk that a run completes, if routers are told of it.
    fn shown_chunk(&self, slot: u32) -> Option<ShortHash> {
        let is_hidden = self.hides_files && self.files.of(slot).is_some();
        let last = self.runs[slot].chunk_hash().filter(|_| !is_hidden)?;
        Some(self.keyings.plain_last(slot, last))
    }

    fn has_chunk(&self, chunk_hash: ShortHash) -> bool {
        let is_shown = |slot| self.shown_chunk(slot) == Some(chunk_hash);
        self.ending_under_any_secret(chunk_hash).any(is_shown)
    }

    fn link(&mut self, slot: u32, parent: Option<u32>) {
        parent.inspect(|&parent| self.keyings.inherit(slot, parent));
        let chunk_hash = self.shown_chunk(slot).filter(|&it| !self.has_chunk(it));
        let name = self.shown_name(slot).filter(|&it| !self.has_name(it));
        self.runs.link(slot, parent);
        // The name goes first and leaves last, so the chunk is never credited to other kinds.
        self.events.extend(name.map(|it| Event::NamesStored(vec![it.name.as_hash()])));
        if let Some(chunk_hash) = chunk_hash {
            match self.events.last_mut() {
                Some(Event::ChunksStored(chunk_hashes)) if chunk_hashes.len() < MARKS_PER_EVENT => {
                    chunk_hashes.push(chunk_hash)
                }
                _ => self.events.push(Event::ChunksStored(vec![chunk_hash])),
            }
        }
    }

    /// Uses are dated by this from now on, so that stores can compare their blocks' ages.
    pub fn set_time(&mut self, unix_time: Duration) {
        self.eviction.advance_to(unix_time.as_nanos() as u64);
    }

    /// Call it once an hour, so that tenants that have left lose their shares.
    pub fn hour_passed(&mut self) {
        self.eviction.hour_passed();
    }

    pub fn has_unowned(&self) -> bool {
        self.eviction.oldest_of(None).is_some()
    }

    pub fn holds(&self, owner: Owner) -> bool {
        self.eviction.oldest_of(Some(owner)).is_some()
    }

    /// How much of the capacity each known owner takes, in blocks.
    pub fn holdings(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.eviction.holdings()
    }

    /// Removes about `runs` runs of the owners that are gone, and returns whether any may be left.
    pub fn purge(&mut self, is_gone: impl Fn(Option<Owner>) -> bool, runs: usize) -> bool {
        let Some(owner) = self.eviction.owners().find(|&owner| is_gone(owner)) else {
            return false;
        };
        for _ in 0..runs {
            let Some(slot) = self.eviction.oldest_of(owner) else { break };
            self.remove(slot);
        }
        true
    }

    /// Removes a run and all that hangs from it. Returns whether it was still held.
    pub fn discard(&mut self, run: RunRef) -> bool {
        self.runs.get(run).is_some().then(|| self.remove(run.slot)).is_some()
    }

    /// Removes a run unless another hangs from it.
    pub fn discard_leaf(&mut self, run: RunRef) {
        if self.runs.get(run).is_some() && self.runs.any_child(run.slot).is_none() {
            self.remove(run.slot);
        }
    }

    fn remove(&mut self, slot: u32) {
        // A child starts later in the chunk than its parent, so this goes at most 64 deep.
        while let Some(child) = self.runs.any_child(slot) {
            self.remove(child);
        }
        let name = self.shown_name(slot);
        let (shown, run) = (self.shown_chunk(slot), self.runs.remove_leaf(slot));
        self.forget(slot, &run);
        if let Some(chunk_hash) = shown.filter(|&it| !self.has_chunk(it)) {
            match self.events.last_mut() {
                Some(Event::ChunksEvicted(chunk_hashes))
                    if chunk_hashes.len() < MARKS_PER_EVENT =>
                {
                    chunk_hashes.push(chunk_hash)
                }
                _ => self.events.push(Event::ChunksEvicted(vec![chunk_hash])),
            }
        }
        let name = name.filter(|&it| !self.has_name(it));
        self.events.extend(name.map(|it| Event::NamesEvicted(vec![it.name.as_hash()])));
    }

    fn forget(&mut self, slot: u32, run: &Run) {
        if self.provisional.remove(&RunRef { id: run.id, slot }) {
            self.provisional_blocks -= self.eviction.weight(slot);
        }
        let (file, owner) = (self.files.remove(slot), self.eviction.label(slot).owner);
        self.eviction.remove(slot);
        self.removed.push(Removed {
            id: run.id,
            place: run.place(),
            size: run.size(),
            file,
            owner,
        });
    }

    /// Takes the place of a catalog that routers may have heard of.
    pub fn succeed(&mut self, old: &Self) {
        self.events.insert(0, Event::Cleared);
        self.next_id = self.next_id.max(old.next_id);
    }

    /// The runs that had no owner, and have been given one since the last call.
    pub fn take_labelled(&mut self) -> Vec<RunRef> {
        std::mem::take(&mut self.labelled)
    }

    /// The runs that have gone since the last call, children before their parents.
    pub fn take_removed(&mut self) -> Vec<Removed> {
        std::mem::take(&mut self.removed)
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Events that rebuild the contents from nothing.
    pub fn snapshot(&self) -> Vec<Event> {
        let held = (0..self.slots()).filter(|&slot| self.runs.at(slot).is_some());
        let mut chunk_hashes: Vec<_> = held.filter_map(|slot| self.shown_chunk(slot)).collect();
        if self.found_overlaps || self.keyings.twins().next().is_some() {
            chunk_hashes.sort_unstable();
            chunk_hashes.dedup();
        }
        chunk_hashes
            .chunks(MARKS_PER_EVENT)
            .map(|chunk_hashes| Event::ChunksStored(chunk_hashes.to_vec()))
            .chain(
                self.shown_names().chunks(MARKS_PER_EVENT).map(|it| Event::NamesStored(it.into())),
            )
            .collect()
    }

    /// Exactly which blocks of a prompt are held. This is not a use.
    pub fn ranges(&self, prompt: &[BlockKey]) -> Vec<Range<usize>> {
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for (chunk, keys) in prompt.chunks(CHUNK_BLOCKS).enumerate() {
            let start = chunk * CHUNK_BLOCKS;
            let logged = self.count_under_any_secret(&ShortKey::of(keys));
            let end = start + logged.max(self.count_filed(keys));
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ if start < end => ranges.push(start..end),
                _ => {}
            }
        }
        ranges
    }
}

/// What moving runs needs, on one disk or between stores. None of it counts as a use.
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
            keying: self.keyings.of(run.slot),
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

    pub fn size_of(&self, run: RunRef) -> Option<Size> {
        self.runs.get(run).map(Run::size)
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
            used_at: 0,
            keying: self.keyings.of(run.slot),
        })
    }
}
