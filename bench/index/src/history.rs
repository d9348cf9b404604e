//! A seeded history of what workers cache, and the true answer to any lookup.
//!
//! A prompt is a system prompt, a prefix of a repository and a private tail. Each worker draws its
//! own requests, keeps these pieces in least-recently-used order, and evicts leaves first.

use std::collections::{BTreeMap, HashMap, VecDeque};

use fastrand::Rng;

pub const PROMPT_BLOCKS: u32 = 2250;
const SYSTEM_BLOCKS: u32 = 375;
/// What a worker that changes 5,000 blocks a second reports every 50 ms.
const BATCH_BLOCKS: u32 = 250;

#[derive(Clone, Copy)]
pub struct Shape {
    pub name: &'static str,
    /// Each has its own system prompt, and each worker serves one. Zero: prompts share nothing.
    pub tenants: u64,
    /// Repositories for every 480 million blocks of fast memory, with Zipf popularity.
    pub repositories: u64,
    /// The least and most blocks in a request's private tail.
    pub tail_blocks: (u32, u32),
    pub event_blocks: u32,
    pub memory_percent: u32,
}

impl Shape {
    pub fn is_mostly_private(&self) -> bool {
        self.tenants == 0 || self.tail_blocks.0 > PROMPT_BLOCKS / 2
    }
}

const FLEET: Shape = Shape {
    name: "fleet",
    tenants: 1,
    repositories: 48_000,
    tail_blocks: (130, 130),
    event_blocks: 135,
    memory_percent: 100,
};

pub const SHAPES: [Shape; 8] = [
    FLEET,
    // 200,000 blocks lie just past a doubling of SMG's tables.
    Shape { name: "fleet-95", memory_percent: 95, ..FLEET },
    Shape { name: "small-events", event_blocks: 16, ..FLEET },
    // Each request leaves its repository at a place of its own.
    Shape { name: "ragged", tail_blocks: (5, 255), ..FLEET },
    Shape { name: "many-tenants", tenants: 240, ..FLEET },
    Shape { name: "heavy-sharing", repositories: 300, ..FLEET },
    // Shorter tails would give the prefix more children than SMG's index can take.
    Shape { name: "one-prefix", repositories: 1, tail_blocks: (1250, 1250), ..FLEET },
    Shape { name: "no-sharing", tenants: 0, ..FLEET },
];

/// Names a piece of text together with all that precedes it.
pub type Text = u64;

/// The chained hash of a block.
pub fn block_hash(text: Text, position: u32) -> u64 {
    let mixed = (text ^ u64::from(position)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32)
}

fn text(kind: u64, number: u64) -> Text {
    Rng::with_seed(number << 2 | kind).u64(..)
}

/// Pieces of text, each with the position at which it ends. A piece may be empty.
#[derive(Clone, Copy)]
pub struct Prompt([(Text, u32); 4]);

impl Prompt {
    pub fn hashes(&self) -> impl Iterator<Item = u64> {
        self.pieces().flat_map(|(text, start, end)| {
            (start..end).map(move |position| block_hash(text, position))
        })
    }

    fn pieces(&self) -> impl Iterator<Item = (Text, u32, u32)> {
        let starts = std::iter::once(0).chain(self.0.map(|(_, end)| end));
        self.0
            .into_iter()
            .zip(starts)
            .map(|((text, end), start)| (text, start, end))
            .filter(|(_, start, end)| start < end)
    }

    /// The same prompt with its last few blocks changed.
    fn edited(mut self, rng: &mut Rng) -> Self {
        self.0[2].1 = (PROMPT_BLOCKS - rng.u32(1..50)).max(self.0[1].1);
        self.0[3].0 = rng.u64(..);
        self
    }
}

pub struct Traffic {
    shape: Shape,
    blocks_per_worker: u32,
    /// Cumulative popularity of one tenant's repositories.
    popularity: Vec<f64>,
}

impl Traffic {
    pub fn new(shape: Shape, workers: u32, blocks_per_worker: u32) -> Self {
        let repositories =
            shape.repositories * u64::from(workers) * u64::from(blocks_per_worker) / 480_000_000;
        let mut total = 0.0;
        let ranks = 1..=(repositories / shape.tenants.max(1)).max(1);
        let popularity = ranks.map(|rank| {
            total += 1.0 / rank as f64;
            total
        });
        let blocks_per_worker = blocks_per_worker / 100 * shape.memory_percent;
        Self { shape, blocks_per_worker, popularity: popularity.collect() }
    }

    fn prompt(&self, worker: u32, rng: &mut Rng) -> Prompt {
        let tail = (rng.u64(..), PROMPT_BLOCKS);
        let Some(tenant) = u64::from(worker).checked_rem(self.shape.tenants) else {
            return Prompt([(0, 0), (0, 0), tail, tail]);
        };
        let draw = rng.f64() * self.popularity[self.popularity.len() - 1];
        let rank = self.popularity.partition_point(|&sum| sum < draw) as u64;
        let tail_blocks = rng.u32(self.shape.tail_blocks.0..=self.shape.tail_blocks.1);
        let repository = (text(1, tenant << 32 | rank), PROMPT_BLOCKS - tail_blocks);
        Prompt([(text(0, tenant), SYSTEM_BLOCKS), repository, tail, tail])
    }

    /// Half are new requests, and half are edits of a prompt that a worker has served.
    pub fn queries(&self, workers: &[Worker], count: usize, rng: &mut Rng) -> Vec<Prompt> {
        let query = |_| {
            let worker = &workers[rng.usize(..workers.len())];
            match rng.bool() {
                true => self.prompt(worker.number, rng),
                false => worker.served[rng.usize(..worker.served.len())].edited(rng),
            }
        };
        (0..count).map(query).collect()
    }
}

/// Blocks `start..end` of `text`, which a worker calls `extent`, were stored or evicted.
#[derive(Clone, Copy)]
pub struct Change {
    pub text: Text,
    pub extent: u32,
    pub start: u32,
    pub end: u32,
    pub kind: Kind,
}

#[derive(Clone, Copy)]
pub enum Kind {
    /// With the text and extent of the block before `start`.
    Stored(Option<(Text, u32)>),
    Evicted,
}

impl Change {
    pub fn hashes(self) -> impl DoubleEndedIterator<Item = u64> {
        (self.start..self.end).map(move |position| block_hash(self.text, position))
    }

    pub fn parent_hash(self) -> Option<u64> {
        let Kind::Stored(parent) = self.kind else { return None };
        parent.map(|(text, _)| block_hash(text, self.start - 1))
    }
}

struct Piece {
    parent: Option<(Text, u32)>,
    extent: u32,
    start: u32,
    end: u32,
    used: u64,
}

pub struct Worker {
    pub number: u32,
    rng: Rng,
    pieces: HashMap<Text, Piece>,
    by_use: BTreeMap<u64, Text>,
    clock: u64,
    free_extents: Vec<u32>,
    held: u32,
    /// What the current request has yet to store, and up to where.
    pending: VecDeque<(Text, u32)>,
    served: VecDeque<Prompt>,
}

impl Worker {
    pub fn new(number: u32) -> Self {
        let rng = Rng::with_seed(text(2, number.into()));
        let (pieces, by_use, free_extents, pending, served) = Default::default();
        Self { number, rng, pieces, by_use, clock: 0, free_extents, held: 0, pending, served }
    }

    pub fn overlap(&self, prompt: &Prompt) -> u32 {
        let held = |text, start| self.pieces.get(&text).map_or(start, |piece| piece.end);
        let mut ends = prompt.pieces().map(|(text, start, end)| (held(text, start), end));
        ends.find(|(held, end)| held < end).map_or(PROMPT_BLOCKS, |(held, _)| held)
    }

    /// Replaces `changes` with the worker's next report, and returns how many blocks it covers.
    pub fn next_batch(&mut self, traffic: &Traffic, changes: &mut Vec<Change>) -> u64 {
        changes.clear();
        let (step, mut blocks) = (traffic.shape.event_blocks, 0);
        while blocks < BATCH_BLOCKS {
            let is_full = self.held + step > traffic.blocks_per_worker;
            let change = if is_full { self.evict(step) } else { self.store(traffic, step) };
            blocks += change.end - change.start;
            changes.push(change);
        }
        blocks.into()
    }

    /// Changes that rebuild the worker's contents from nothing, parents first.
    pub fn snapshot(&self) -> Vec<Change> {
        let change = |(&text, piece): (&Text, &Piece)| {
            let &Piece { parent, extent, start, end, .. } = piece;
            (start < end).then_some(Change { text, extent, start, end, kind: Kind::Stored(parent) })
        };
        let mut changes: Vec<_> = self.pieces.iter().filter_map(change).collect();
        changes.sort_by_key(|change| change.start);
        changes
    }

    fn store(&mut self, traffic: &Traffic, step: u32) -> Change {
        if self.pending.is_empty() {
            self.begin_request(traffic);
        }
        let (text, goal) = self.pending[0];
        let piece = self.pieces.get_mut(&text).expect("the newest pieces are never evicted");
        let (start, end) = (piece.end, goal.min(piece.end + step));
        let parent = if start == piece.start { piece.parent } else { Some((text, piece.extent)) };
        piece.end = end;
        self.held += end - start;
        if end == goal {
            self.pending.pop_front();
        }
        Change { text, extent: piece.extent, start, end, kind: Kind::Stored(parent) }
    }

    fn begin_request(&mut self, traffic: &Traffic) {
        let prompt = traffic.prompt(self.number, &mut self.rng);
        self.served.push_front(prompt);
        self.served.truncate((traffic.blocks_per_worker / PROMPT_BLOCKS / 2) as usize);
        self.clock += 4;
        let mut parent = None;
        // A parent counts as used later than its child, so the oldest piece is always a leaf.
        for ((text, start, end), used) in prompt.pieces().zip((0..self.clock).rev()) {
            let unused = self.pieces.len() as u32;
            let piece = self.pieces.entry(text).or_insert_with(|| Piece {
                parent,
                extent: self.free_extents.pop().unwrap_or(unused),
                start,
                end: start,
                used,
            });
            self.by_use.remove(&std::mem::replace(&mut piece.used, used));
            self.by_use.insert(used, text);
            if piece.end < end {
                self.pending.push_back((text, end));
            }
            parent = Some((text, piece.extent));
        }
    }

    fn evict(&mut self, step: u32) -> Change {
        let oldest = self.by_use.first_entry().expect("a full worker holds something");
        let text = *oldest.get();
        let piece = self.pieces.get_mut(&text).expect("both maps have the same pieces");
        let (extent, start, end) =
            (piece.extent, piece.end.saturating_sub(step).max(piece.start), piece.end);
        piece.end = start;
        self.held -= end - start;
        if start == piece.start {
            oldest.remove();
            self.pieces.remove(&text);
            self.free_extents.push(extent);
        }
        Change { text, extent, start, end, kind: Kind::Evicted }
    }
}
