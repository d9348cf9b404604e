//! A worker's fast memory: a radix tree of runs of blocks, evicted leaves first.
//!
//! A block is held only if every block before it is. No run crosses a chunk's end, and every run
//! is found by its first key.

mod clock;
mod discard;
mod eviction;
mod extents;
mod returns;
mod usage;

use bytes::Bytes;
use foldhash::HashMap;
use slab::Slab;

use self::clock::Clock;
pub use self::discard::Doomed;
use self::eviction::{Eviction, Rank};
use self::extents::{Extents, push_stored};
pub use self::usage::Origin;
use self::usage::{AnswerLength, History, Usage};
use super::kernel::Verified;
use quillpath_core::wire::{Event, ExtentId, Paces};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, Owner, Span, Time};

type RunId = u32;

struct Run {
    parent: Option<RunId>,
    start: u32,
    keys: Vec<BlockKey>,
    records: Vec<u8>,
    extent: ExtentId,
    children: u32,
    pins: u32,
    /// Its own pins, and its children that a pin keeps.
    holds: u32,
    owner: Owner,
    usage: Usage,
    /// Its place among the leaves, while it is evictable.
    rank: Rank,
}

impl Run {
    fn end(&self) -> usize {
        self.start as usize + self.keys.len()
    }

    fn is_evictable(&self) -> bool {
        self.children == 0 && self.pins == 0
    }
}

/// A place in a prompt. It keeps every block before it in the cache until [`Cache::release`].
#[must_use]
pub struct Pin {
    /// The run that ends here, unless nothing has been found yet.
    run: Option<RunId>,
    position: usize,
}

impl Pin {
    /// A pin on nothing, from which to look for the chunk that begins at `position`.
    pub fn before(position: usize) -> Self {
        Self { run: None, position }
    }

    pub fn position(&self) -> usize {
        self.position
    }

    /// Whether every block before the pin is held.
    pub fn is_rooted(&self) -> bool {
        self.run.is_some() || self.position == 0
    }
}

/// Some consecutive blocks as they lie in the cache, not yet checked.
#[derive(Clone, Copy)]
pub struct Stretch<'a> {
    pub start: usize,
    pub keys: &'a [BlockKey],
    pub records: &'a [u8],
}

/// A copy of a chunk's leading blocks, on its way to the store.
pub struct Chunk {
    pub span: Span,
    pub records: Bytes,
    pub owner: Owner,
    /// The requests that are known to have used its last block.
    pub uses: u8,
    /// Where the new blocks begin within the chunk, unless it is being evicted.
    pub fresh_from: Option<u8>,
}

pub struct Cache {
    capacity: usize,
    record_bytes: usize,
    blocks: usize,
    pinned: usize,
    runs: Slab<Run>,
    by_first_key: HashMap<BlockKey, RunId>,
    /// Blocks that are in fast memory outside the tree, on their way into it or to a peer.
    in_transit: usize,
    eviction: Eviction,
    clock: Clock,
    extents: Extents,
}

impl Cache {
    pub fn new(capacity: usize, record_bytes: usize, paces: &Paces) -> Self {
        Self {
            capacity,
            record_bytes,
            blocks: 0,
            pinned: 0,
            runs: Slab::new(),
            by_first_key: HashMap::default(),
            in_transit: 0,
            eviction: Eviction::new(capacity, paces),
            clock: Clock::new(paces.store),
            extents: Extents::default(),
        }
    }

    pub fn blocks(&self) -> usize {
        self.blocks
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// The blocks that lie before some pin, and so cannot be evicted.
    pub fn pinned(&self) -> usize {
        self.pinned
    }

    /// Stays true after eviction only while pins hold more than fits.
    pub fn is_over_capacity(&self) -> bool {
        self.blocks + self.in_transit > self.capacity
    }

    /// Tells the cache the time, which dates its uses and ages its blocks.
    pub fn tick(&mut self, now: Time) {
        self.clock.tick(now);
        self.eviction.review(self.clock.now(), &mut self.runs, self.blocks);
    }

    pub fn holds(&self, owner: Owner) -> bool {
        self.eviction.holds(owner)
    }

    /// Whose blocks are arriving, and so need the room.
    pub fn note_demand(&mut self, owner: Owner) {
        self.eviction.newest = Some(owner);
    }

    pub fn set_in_transit(&mut self, blocks: usize) {
        self.in_transit = blocks;
    }

    /// Moves `pin` over as many of `keys` as are held. The first of them is at the pin.
    pub fn advance(&mut self, pin: &mut Pin, mut keys: &[BlockKey]) {
        let (mut reached, mut position) = (None, pin.position);
        while let Some((mut id, shared)) = self.find(position, keys) {
            if shared < self.run(id).keys.len() {
                id = self.split(id, shared);
            }
            (reached, position, keys) = (Some(id), position + shared, &keys[shared..]);
        }
        if reached.is_some() {
            self.repin(pin, reached);
        }
    }

    /// How many of a prompt's leading blocks are held. It changes nothing.
    pub fn held(&self, keys: &[BlockKey]) -> usize {
        let mut position = 0;
        while let Some((_, shared)) = self.find(position, &keys[position..]) {
            position += shared;
        }
        position
    }

    /// Adds those of `blocks` that follow a rooted `pin` and are new, moves the pin past them, and
    /// returns their number. The cache may then be over capacity.
    pub fn append(
        &mut self,
        pin: &mut Pin,
        blocks: &Verified,
        owner: Owner,
        origin: Origin,
    ) -> usize {
        if let Some((keys, _)) = blocks.starting_at(pin.position) {
            self.advance(pin, keys);
        }
        let before = pin.position;
        while let Some((keys, records)) = blocks.starting_at(pin.position) {
            let count = keys.len().min(CHUNK_BLOCKS - pin.position % CHUNK_BLOCKS);
            let (keys, records) = (&keys[..count], &records[..count * self.record_bytes]);
            self.append_within_chunk(
                pin,
                Stretch { start: pin.position, keys, records },
                owner,
                origin,
            );
        }
        pin.position - before
    }

    fn append_within_chunk(
        &mut self,
        pin: &mut Pin,
        new: Stretch<'_>,
        owner: Owner,
        origin: Origin,
    ) {
        let (start, keys, records) = (new.start as u32, new.keys, new.records);
        let extent = self.extents.stored(pin.run.map(|id| self.run(id).extent), start, keys);
        self.blocks += keys.len();
        // A false outline may lead into another tenant's blocks, but a tree has one owner.
        let owner = pin.run.map_or(owner, |id| self.run(id).owner);
        self.clock.added(keys.len());
        self.eviction.added(owner, keys.len());
        let within_chunk = !pin.position.is_multiple_of(CHUNK_BLOCKS);
        if let Some(run) = pin.run.map(|id| &mut self.runs[id as usize])
            && within_chunk
            && (run.children, run.pins) == (0, 1)
        {
            // Exact growth: doubling would waste up to half of the worker's memory.
            run.keys.reserve_exact(keys.len());
            run.keys.extend_from_slice(keys);
            run.records.reserve_exact(records.len());
            run.records.extend_from_slice(records);
            pin.position += keys.len();
            self.pinned += keys.len();
            return;
        }
        let id = self.runs.insert(Run {
            parent: pin.run,
            start,
            keys: keys.to_vec(),
            records: records.to_vec(),
            extent,
            children: 0,
            pins: 0,
            holds: 0,
            owner,
            usage: Usage::new(self.clock.now(), origin),
            rank: Rank::default(),
        }) as RunId;
        self.by_first_key.insert(keys[0], id);
        if let Some(parent) = pin.run {
            self.update(parent, |run| run.children += 1);
        }
        self.repin(pin, Some(id));
    }

    pub fn release(&mut self, pin: Pin) {
        if let Some(id) = pin.run {
            self.update(id, |run| run.pins -= 1);
        }
        let mut next = pin.run;
        while let Some(run) = next.map(|id| &mut self.runs[id as usize]) {
            run.holds -= 1;
            if run.holds > 0 {
                break;
            }
            (self.pinned, next) = (self.pinned - run.keys.len(), run.parent);
        }
    }

    /// Counts the use of the blocks before `pin` by a request for so many tokens of answer.
    pub fn note_use(&mut self, pin: &Pin, answer_tokens: u32) {
        let (now, answer) = (self.clock.now(), AnswerLength::of(answer_tokens));
        self.eviction.returns.note_prompt(pin.position);
        let mut next = pin.run;
        while let Some(run) = next.map(|id| &mut self.runs[id as usize]) {
            self.eviction.returns.used(now, &run.usage, run.keys.len());
            run.usage = run.usage.after_use(now, answer, pin.position as u32);
            run.usage.is_observed = !self.clock.is_ahead();
            next = run.parent;
        }
    }

    /// A peer has copied the blocks from position `from` up to `pin`.
    pub fn note_copy(&mut self, pin: &Pin, from: usize) {
        let mut next = pin.run;
        while let Some(run) =
            next.map(|id| &mut self.runs[id as usize]).filter(|run| run.end() > from)
        {
            if run.usage.uses > 0 && run.usage.history != History::Copied {
                self.eviction.returns.left(self.clock.now(), &run.usage, run.keys.len());
                (run.usage.history, run.usage.last) = (History::Copied, self.clock.now());
            }
            next = run.parent;
        }
    }

    /// The blocks before `pin`, last stretch first.
    pub fn before(&self, pin: &Pin) -> impl Iterator<Item = Stretch<'_>> {
        self.lineage(pin.run).map(|(_, run)| Stretch {
            start: run.start as usize,
            keys: &run.keys,
            records: &run.records,
        })
    }

    /// The records of positions `range`, which lie before `pin`.
    pub fn copy(&self, pin: &Pin, range: std::ops::Range<usize>) -> Bytes {
        self.gather(pin.run, range).1
    }

    /// Copies of the chunks that hold the blocks from position `from` up to `pin`.
    pub fn chunks(&self, pin: &Pin, from: usize) -> Vec<Chunk> {
        let ends = self
            .lineage(pin.run)
            .take_while(|(_, run)| run.end() > from)
            .filter(|(_, run)| run.end() == pin.position || run.end().is_multiple_of(CHUNK_BLOCKS));
        let mut chunks: Vec<_> = ends.map(|(id, _)| self.chunk_ending_with(id)).collect();
        chunks.reverse();
        for chunk in &mut chunks {
            chunk.fresh_from = Some(from.saturating_sub(chunk.span.start()) as u8);
        }
        chunks
    }

    /// Evicts the leaf of least worth, and returns its chunk as far as the leaf's end.
    pub fn evict(&mut self) -> Option<Chunk> {
        let id = self.eviction.victim(self.clock.now(), &self.runs)?;
        let chunk = self.chunk_ending_with(id);
        self.remove(id);
        Some(chunk)
    }

    /// Damages a byte in every block, for tests.
    pub fn corrupt(&mut self) {
        for (_, run) in &mut self.runs {
            for byte in run.records.iter_mut().step_by(self.record_bytes) {
                *byte = byte.wrapping_add(1);
            }
        }
    }

    pub fn has_events(&self) -> bool {
        self.extents.has_events()
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        self.extents.take_events()
    }

    /// Events that rebuild the present contents from nothing.
    pub fn snapshot(&self) -> Vec<Event> {
        // An extent starts deeper than its parent does, so this order has parents first.
        let mut runs: Vec<_> = self.runs.iter().map(|(_, run)| run).collect();
        runs.sort_by_cached_key(|run| (self.extents.start(run.extent), run.extent, run.start));
        let mut events = Vec::new();
        for run in runs {
            let parent = run.parent.map(|id| self.run(id).extent);
            push_stored(&mut events, run.extent, parent, run.start, &run.keys);
        }
        events
    }

    fn run(&self, id: RunId) -> &Run {
        &self.runs[id as usize]
    }

    fn lineage(&self, last: Option<RunId>) -> impl Iterator<Item = (RunId, &Run)> {
        std::iter::successors(last, |&id| self.run(id).parent).map(|id| (id, self.run(id)))
    }

    /// The run that begins with the first of `keys`, and how many of them it holds.
    fn find(&self, position: usize, keys: &[BlockKey]) -> Option<(RunId, usize)> {
        let id = *self.by_first_key.get(keys.first()?)?;
        let run = self.run(id);
        let shared = run.keys.iter().zip(keys).take_while(|(held, key)| held == key).count();
        (run.start as usize == position).then_some((id, shared))
    }

    /// Cuts the first `count` blocks off a run and returns them as its new parent. The rest keeps
    /// the id, so children and pins stay valid.
    fn split(&mut self, id: RunId, count: usize) -> RunId {
        let head_id = self.runs.vacant_key() as RunId;
        let run = &mut self.runs[id as usize];
        let head = Run {
            parent: run.parent.replace(head_id),
            start: run.start,
            keys: run.keys[..count].to_vec(),
            records: run.records[..count * self.record_bytes].to_vec(),
            children: 1,
            pins: 0,
            holds: run.holds.min(1),
            ..*run
        };
        run.start += count as u32;
        run.keys = run.keys[count..].to_vec();
        run.records = run.records[count * self.record_bytes..].to_vec();
        self.by_first_key.insert(run.keys[0], id);
        self.by_first_key.insert(head.keys[0], head_id);
        self.runs.insert(head);
        head_id
    }

    fn repin(&mut self, pin: &mut Pin, to: Option<RunId>) {
        if let Some(id) = to {
            self.update(id, |run| run.pins += 1);
        }
        let mut next = to;
        while let Some(run) = next.map(|id| &mut self.runs[id as usize]) {
            run.holds += 1;
            if run.holds > 1 {
                break;
            }
            (self.pinned, next) = (self.pinned + run.keys.len(), run.parent);
        }
        let position = to.map_or(0, |id| self.run(id).end());
        self.release(std::mem::replace(pin, Pin { run: to, position }));
    }

    /// Changes a run, and keeps the set of evictable ones in step.
    fn update(&mut self, id: RunId, change: impl FnOnce(&mut Run)) {
        let run = &mut self.runs[id as usize];
        if run.is_evictable() {
            self.eviction.withdraw(id, run);
        }
        change(run);
        if run.is_evictable() {
            self.eviction.offer(self.clock.now(), id, run);
        }
    }

    fn remove(&mut self, id: RunId) {
        let run = self.runs.remove(id as usize);
        debug_assert!(run.is_evictable());
        self.eviction.removed(self.clock.now(), id, &run);
        self.by_first_key.remove(&run.keys[0]);
        self.blocks -= run.keys.len();
        self.extents.evicted(run.extent, run.start);
        if let Some(parent) = run.parent {
            self.update(parent, |parent| parent.children -= 1);
        }
    }

    fn chunk_ending_with(&self, id: RunId) -> Chunk {
        let chunk = self.run(id).start as usize / CHUNK_BLOCKS;
        let (keys, records) = self.gather(Some(id), chunk * CHUNK_BLOCKS..self.run(id).end());
        let (owner, uses) = (self.run(id).owner, self.run(id).usage.known_uses());
        Chunk { span: Span { chunk: chunk as u32, keys }, records, owner, uses, fresh_from: None }
    }

    fn gather(&self, last: Option<RunId>, range: std::ops::Range<usize>) -> (Vec<BlockKey>, Bytes) {
        let runs: Vec<_> = (self.lineage(last).map(|(_, run)| run))
            .skip_while(|run| run.start as usize >= range.end)
            .take_while(|run| run.end() > range.start)
            .collect();
        let mut keys = Vec::with_capacity(range.len());
        let mut records = Vec::with_capacity(range.len() * self.record_bytes);
        for run in runs.into_iter().rev() {
            let from = range.start.saturating_sub(run.start as usize);
            let to = range.end.min(run.end()) - run.start as usize;
            keys.extend_from_slice(&run.keys[from..to]);
            records
                .extend_from_slice(&run.records[from * self.record_bytes..to * self.record_bytes]);
        }
        (keys, records.into())
    }
}
