//! Matching, admission and eviction for one store.

use std::ops::Range;

use bytemuck::Zeroable;

use super::head::{Fixed, Head, Print};
use super::runs::{Run, RunId, RunRef, Runs};
use crate::wire::{ChunkPart, Event};
use crate::{BlockKey, CHUNK_BLOCKS, Hint, Span};

/// Keeps a frame of a snapshot small, however large the store.
const MARKS_PER_EVENT: usize = 16_384;

/// Consecutive records of one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extract {
    pub run: RunRef,
    /// Counted from the run's first block.
    pub blocks: Range<usize>,
    pub record_bytes: usize,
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
    pub added: Option<(RunRef, Head)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    #[error("a write needs 1 to 64 keys, and a record of one size for each key after `skip`")]
    Malformed,
    #[error("the blocks before those written are not held")]
    Detached,
}

/// The blocks that a store holds, bounded in number and evicted least recently used first.
///
/// [`read`](Self::read), [`offer`](Self::offer) and [`write`](Self::write) count as uses. Give them
/// a message's chunks last first, so that a prompt's later chunks are evicted before its earlier
/// ones. After any change, drain [`take_removed`](Self::take_removed) and
/// [`take_events`](Self::take_events).
pub struct Catalog {
    runs: Runs,
    blocks: u64,
    capacity: u64,
    next_id: u64,
    events: Vec<Event>,
    removed: Vec<RunId>,
}

impl Catalog {
    pub fn new(capacity: u64) -> Self {
        let (events, removed) = Default::default();
        Self { runs: Runs::new(), blocks: 0, capacity, next_id: 0, events, removed }
    }

    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    /// The runs that hold a chunk's leading `keys`, each with its count of matching blocks.
    fn path<'a>(&'a self, keys: &'a [BlockKey]) -> impl Iterator<Item = (u32, usize)> + 'a {
        let (mut at, mut parent) = (0, None);
        std::iter::from_fn(move || {
            let slot = self.runs.find(keys.get(at)?)?;
            let run = &self.runs[slot];
            let pairs = run.prints.iter().zip(&keys[at..]);
            let matching = pairs.take_while(|(print, key)| **print == Print::of(key)).count();
            (usize::from(run.start) == at && run.parent() == parent && matching > 0).then(|| {
                (at, parent) = (at + matching, Some(slot));
                (slot, matching)
            })
        })
    }

    /// How many of a chunk's leading `keys` are held, and the run that holds the last of those.
    fn reach(&self, keys: &[BlockKey]) -> (usize, Option<u32>) {
        self.path(keys).fold((0, None), |(held, _), (slot, blocks)| (held + blocks, Some(slot)))
    }

    /// How many leading blocks of a chunk are held.
    pub fn offer(&mut self, chunk: &Span) -> u8 {
        let (held, last) = self.reach(&chunk.keys);
        if let Some(last) = last {
            self.runs.touch(last);
        }
        held as u8
    }

    /// Where the part's records lie, up to the first block that is not held.
    pub fn read(&mut self, part: &ChunkPart) -> Vec<Extract> {
        let mut extracts = Vec::new();
        let mut last = None;
        for (slot, matching) in self.path(&part.span.keys) {
            let run = &self.runs[slot];
            let blocks = usize::from(part.skip.saturating_sub(run.start))..matching;
            if !blocks.is_empty() {
                let record_bytes = run.record_bytes as usize;
                extracts.push(Extract { run: RunRef { id: run.id, slot }, blocks, record_bytes });
            }
            last = Some(slot);
        }
        if let Some(last) = last {
            self.runs.touch(last);
        }
        extracts
    }

    /// Takes a part whose records come to `bytes`, which a simulation may leave at 0.
    pub fn write(&mut self, part: &ChunkPart, bytes: usize) -> Result<Written, Rejected> {
        let (keys, skip) = (&part.span.keys, usize::from(part.skip));
        let given = keys.len().saturating_sub(skip);
        if given == 0 || keys.len() > CHUNK_BLOCKS || !bytes.is_multiple_of(given) {
            return Err(Rejected::Malformed);
        }
        let record_bytes = u32::try_from(bytes / given).map_err(|_| Rejected::Malformed)?;
        // A key fixes its record's size, so held records of another size are wrong.
        let wrong = self.path(keys).find(|(slot, _)| self.runs[*slot].record_bytes != record_bytes);
        if let Some((slot, _)) = wrong {
            self.remove(slot);
        }
        let (held, parent) = self.reach(keys);
        if held < skip {
            return Err(Rejected::Detached);
        }
        let replaced = self.read(part);
        let Some(&first) = keys.get(held) else {
            return Ok(Written { replaced, added: None });
        };
        // Only damage, or keys that are no true chain, can have filed this key elsewhere.
        if let Some(misplaced) = self.runs.find(&first) {
            self.remove(misplaced);
            return self.write(part, bytes);
        }
        let (parent_first, parent_id) = parent
            .map_or((BlockKey::zeroed(), RunId(0)), |at| (self.runs[at].first, self.runs[at].id));
        let (last, start) = (keys[keys.len() - 1].hint(), held as u32);
        let head = Head {
            fixed: Fixed { first, parent_first, parent_id, last, record_bytes, start },
            prints: keys[held..].iter().map(Print::of).collect(),
        };
        let id = RunId(self.next_id);
        self.next_id += 1;
        let run = self.insert(id, head.clone(), parent);
        Ok(Written { replaced, added: self.runs.is_live(run).then_some((run, head)) })
    }

    /// Takes back a run from before a restart. Runs come in the order of their ids, before any
    /// write. One that is unreadable, or has lost its parent, is reported as removed.
    pub fn restore(&mut self, id: RunId, head: Option<Head>) {
        let Some(head) = head else { return self.removed.push(id) };
        self.next_id = self.next_id.max(id.0 + 1);
        let Fixed { first, parent_first, parent_id, start, .. } = head.fixed;
        let start = start as usize;
        let parent = self.runs.find(&parent_first).filter(|&slot| {
            let run = &self.runs[slot];
            run.id == parent_id && usize::from(run.start) < start && start <= run.end()
        });
        if parent.is_some() == (start > 0) && self.runs.find(&first).is_none() {
            self.insert(id, head, parent);
        } else {
            self.removed.push(id);
        }
    }

    fn insert(&mut self, id: RunId, head: Head, parent: Option<u32>) -> RunRef {
        self.blocks += head.prints.len() as u64;
        let slot = self.runs.insert(id, head, parent);
        if let Some(mark) = self.runs[slot].mark() {
            match self.events.last_mut() {
                Some(Event::ChunksStored(marks)) if marks.len() < MARKS_PER_EVENT => {
                    marks.push(mark)
                }
                _ => self.events.push(Event::ChunksStored(vec![mark])),
            }
        }
        self.evict(self.blocks.saturating_sub(self.capacity));
        RunRef { id, slot }
    }

    /// Evicts at least this many blocks, or all.
    pub fn evict(&mut self, blocks: u64) {
        let keep = self.blocks.saturating_sub(blocks);
        while self.blocks > keep {
            self.remove(self.runs.oldest().expect("blocks lie in runs"));
        }
    }

    /// Removes a run whose records cannot be read, and all that hangs from it. Returns whether it
    /// was still held.
    pub fn lose(&mut self, run: RunRef) -> bool {
        let held = self.runs.is_live(run);
        if held {
            self.remove(run.slot);
        }
        held
    }

    fn remove(&mut self, slot: u32) {
        // A child starts later in the chunk than its parent, so this goes at most 64 deep.
        while let Some(child) = self.runs.any_child(slot) {
            self.remove(child);
        }
        let run = self.runs.remove_leaf(slot);
        self.blocks -= run.prints.len() as u64;
        self.removed.push(run.id);
        if let Some(mark) = run.mark() {
            match self.events.last_mut() {
                Some(Event::ChunksEvicted(marks)) if marks.len() < MARKS_PER_EVENT => {
                    marks.push(mark)
                }
                _ => self.events.push(Event::ChunksEvicted(vec![mark])),
            }
        }
    }

    /// Forgets everything, for a disk that starts afresh. Nothing is reported as removed.
    pub fn clear(&mut self) {
        let (next_id, events) = (self.next_id, vec![Event::Cleared]);
        *self = Self { next_id, events, ..Self::new(self.capacity) };
    }

    /// The runs that have gone since the last call, children before their parents.
    pub fn take_removed(&mut self) -> Vec<RunId> {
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
        let marks: Vec<Hint> = self.runs.iter().filter_map(Run::mark).collect();
        marks.chunks(MARKS_PER_EVENT).map(|marks| Event::ChunksStored(marks.to_vec())).collect()
    }

    /// Exactly which blocks of a prompt are held. This is not a use.
    pub fn ranges(&self, prompt: &[BlockKey]) -> Vec<Range<usize>> {
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for (chunk, keys) in prompt.chunks(CHUNK_BLOCKS).enumerate() {
            let start = chunk * CHUNK_BLOCKS;
            let end = start + self.reach(keys).0;
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ if start < end => ranges.push(start..end),
                _ => {}
            }
        }
        ranges
    }
}
