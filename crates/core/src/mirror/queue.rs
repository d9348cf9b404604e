//! The queue that a bridge keeps in front of its engine.
//!
//! Engines compute prompts first come first served, so whatever they are given can no longer be
//! passed. The bridge gives them just enough to stay busy and chooses the order itself. While
//! other requests are about, it has a cold prompt computed in *slices*, each a longer prefix that
//! the engine's cache keeps, so that hits pass between them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::{Claim, Load, Paces, Terms};
use crate::{BLOCK_TOKENS, CHUNK_BLOCKS, Hint, Time};

const CHUNK_TOKENS: u32 = (CHUNK_BLOCKS * BLOCK_TOKENS) as u32;
/// The compute time that an engine may hold before it is given more, and the length of a slice.
const WINDOW: Duration = Duration::from_millis(100);
/// An engine that has had no other request for this long is given a cold prompt whole.
const QUIET: Duration = Duration::from_secs(2);
/// The seconds over which the share of short jobs is averaged.
const SHORT_MEMORY: f32 = 3.0;
const MAX_JOBS: usize = 1024;
const MAX_WAITING_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// What the queue needs to know of a request.
pub struct Entry {
    pub prompt_tokens: u32,
    /// The tokens that are expected to be in the engine's cache.
    pub cached: u32,
    pub marks: Vec<Hint>,
    pub body_bytes: usize,
    pub terms: Terms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Have the engine compute the prompt's first `to` tokens, of which it should hold `cached`.
    Slice { cached: u32, to: u32 },
    /// Send the request itself.
    Whole { cached: u32 },
}

struct Job {
    entry: Entry,
    /// Jobs run in this order. A long job is passed by short ones for a while, then by none.
    due: Time,
    /// Whether it may be computed in slices. It takes no turn until that is known.
    sliceable: Option<bool>,
    running: Option<Running>,
}

struct Running {
    sent: Time,
    to: u32,
}

impl Job {
    fn remaining(&self) -> u32 {
        self.entry.prompt_tokens.saturating_sub(self.entry.cached)
    }

    /// The uncached tokens of its turn in the engine, if it has one.
    fn given(&self) -> u32 {
        self.running.as_ref().map_or(0, |running| running.to.saturating_sub(self.entry.cached))
    }
}

/// A job is [admitted](Queue::admit), gets [turns](Queue::next_turn), reports each as
/// [computed](Queue::computed), and [leaves](Queue::leave) at its first token or failure.
pub struct Queue {
    jobs: BTreeMap<Ticket, Job>,
    tickets: u64,
    /// The last two arrivals, the later first.
    arrivals: [Option<Time>; 2],
    /// When the engine last finished a turn.
    free_since: Time,
    /// Decaying sums of tokens computed and of the seconds that they took.
    work: (f32, f32),
    measured: Option<Time>,
    /// A decaying sum of the seconds spent on short jobs, and its date.
    short: (f32, Time),
}

impl Default for Queue {
    fn default() -> Self {
        Self {
            jobs: BTreeMap::new(),
            tickets: 0,
            arrivals: [None; 2],
            free_since: Time::ZERO,
            // A guess of 10,000 tokens a second, so light that the first measurement outweighs it.
            work: (100.0, 0.01),
            measured: None,
            short: (0.0, Time::ZERO),
        }
    }
}

impl Queue {
    /// The engine's speed in uncached tokens a second, as measured so far.
    pub fn speed(&self) -> f32 {
        self.work.0 / self.work.1
    }

    pub fn time_for(&self, tokens: u32) -> Duration {
        Duration::from_secs_f32(tokens as f32 / self.speed())
    }

    fn slice_tokens(&self) -> u32 {
        // Every slice resends the prefix, so tiny ones would cost more than they save.
        ((self.speed() * WINDOW.as_secs_f32()) as u32).max(512).next_multiple_of(256)
    }

    /// Whether so many uncached tokens are enough to be worth slicing.
    pub fn is_long(&self, tokens: u32) -> bool {
        tokens > 2 * self.slice_tokens()
    }

    /// Each job, and the tokens that it has yet to compute and that no earlier job will.
    fn owed(&self) -> impl Iterator<Item = (&Job, u32)> {
        let mut coming = foldhash::HashSet::default();
        self.jobs.values().map(move |job| {
            let Entry { marks, prompt_tokens, cached, .. } = &job.entry;
            let shared = marks.partition_point(|mark| coming.contains(mark));
            coming.extend(marks[shared..].iter().copied());
            (job, prompt_tokens.saturating_sub((*cached).max(shared as u32 * CHUNK_TOKENS)))
        })
    }

    /// Takes a job, unless it would wait longer than its terms allow or the queue is full.
    pub fn admit(&mut self, now: Time, entry: Entry) -> Option<Ticket> {
        let terms = entry.terms;
        let mut job = Job { entry, due: now, sliceable: None, running: None };
        let cost = self.time_for(job.remaining());
        job.due += (8 * cost).min(cost + Duration::from_secs(3));
        if terms.over_share {
            job.due += Duration::from_secs(2);
        }
        let ahead =
            |(other, owed): (&Job, u32)| if other.due > job.due { other.given() } else { owed };
        let wait = self.time_for(self.owed().map(ahead).sum());
        let bytes: usize = self.jobs.values().map(|job| job.entry.body_bytes).sum();
        if wait > terms.max_wait || self.jobs.len() >= MAX_JOBS || bytes >= MAX_WAITING_BYTES {
            return None;
        }
        self.arrivals = [Some(now), self.arrivals[0]];
        self.tickets += 1;
        self.jobs.insert(Ticket(self.tickets), job);
        Some(Ticket(self.tickets))
    }

    /// Whether a long job that has just been admitted is likely to hold up others.
    pub fn is_shared(&self, now: Time) -> bool {
        self.jobs.len() > 1 || self.arrivals[1].is_some_and(|arrival| now - arrival < QUIET)
    }

    /// Lets a job take turns. It is sliceable if its tokens are at hand.
    pub fn ready(&mut self, ticket: Ticket, sliceable: bool) {
        if let Some(job) = self.jobs.get_mut(&ticket) {
            job.sliceable = Some(sliceable);
        }
    }

    /// The next job to send, if the engine has room. `credits` says which blocks it holds now.
    pub fn next_turn(
        &mut self,
        now: Time,
        credits: impl Fn(Hint) -> bool,
    ) -> Option<(Ticket, Turn)> {
        let given: u32 = self.jobs.values().map(Job::given).sum();
        let slice = self.slice_tokens();
        for job in self.jobs.values_mut().filter(|job| job.running.is_none()) {
            // Another job may have computed the same prefix meanwhile.
            let chunks = job.entry.marks.partition_point(|&mark| credits(mark)) as u32;
            job.entry.cached = job.entry.cached.max(chunks * CHUNK_TOKENS);
        }
        // A short job may join a slice in the engine, where it is next in any case. A long one
        // waits until the engine has nearly run dry.
        let fits = |job: &Job| given < slice / 4 || given + job.remaining() <= 2 * slice;
        let waiting = self
            .jobs
            .iter_mut()
            .filter(|(_, job)| job.running.is_none() && job.sliceable.is_some());
        let (&ticket, job) = waiting.min_by_key(|(_, job)| job.due).filter(|(_, job)| fits(job))?;
        let (cached, mut to) = (job.entry.cached, job.entry.prompt_tokens);
        let turn = if job.sliceable == Some(true) && job.remaining() > 2 * slice {
            // Engines' block sizes divide 256, so that no part of a slice is computed twice.
            to = (cached + slice) / 256 * 256;
            Turn::Slice { cached, to }
        } else {
            Turn::Whole { cached }
        };
        job.running = Some(Running { sent: now, to });
        Some((ticket, turn))
    }

    /// Ends a job's turn. Returns the time that the engine spent on it.
    pub fn computed(&mut self, now: Time, ticket: Ticket) -> Option<Duration> {
        let job = self.jobs.get_mut(&ticket)?;
        let running = job.running.take()?;
        let is_short = job.remaining() < Load::SHORT_TOKENS && job.sliceable == Some(false);
        job.entry.cached = running.to;
        let took = now - running.sent.max(self.free_since);
        self.free_since = now;
        if is_short {
            self.short = (self.short_seconds(now) + took.as_secs_f32(), now);
        }
        Some(took)
    }

    /// Learns from a turn in which the engine computed `tokens`.
    pub fn learn(&mut self, tokens: u32, took: Duration) {
        // In a shorter turn, the time is mostly overhead.
        if tokens >= 256 {
            let kept = (tokens as f32 / -50_000.0).exp();
            let seconds = took.as_secs_f32().max(1e-4);
            self.work = (self.work.0 * kept + tokens as f32, self.work.1 * kept + seconds);
            self.measured = Some(self.free_since);
        }
    }

    /// How long the engine should need for all that it has been given.
    pub fn given(&self) -> Duration {
        self.time_for(self.jobs.values().map(Job::given).sum())
    }

    pub fn leave(&mut self, now: Time, ticket: Ticket) {
        let Some(job) = self.jobs.remove(&ticket) else { return };
        let Some(running) = &job.running else { return };
        // An engine so slow that every long prompt is given up on would otherwise teach nothing.
        let took = now - running.sent.max(self.free_since);
        if took > 2 * self.time_for(job.given()) + Duration::from_secs(3) {
            self.free_since = now;
            self.learn(job.given(), took);
        }
    }

    fn short_seconds(&self, now: Time) -> f32 {
        self.short.0 * (-(now - self.short.1).as_secs_f32() / SHORT_MEMORY).exp()
    }

    /// The speed to tell routers. They avoid an engine that seems slow, so a low guess or an old
    /// measurement would never be corrected unless it drifted upwards.
    fn hoped_speed(&self, now: Time) -> f32 {
        let hope = match self.measured {
            _ if self.jobs.values().any(|job| self.is_long(job.remaining())) => 1.0,
            Some(measured) => ((now - measured).as_secs_f32() / 2.0).clamp(1.0, 4.0),
            None => 100.0,
        };
        self.speed() * hope
    }

    pub fn load(&self, now: Time) -> Load {
        let claim = |job: &Job| {
            let marks = job.entry.marks.get((job.entry.cached / CHUNK_TOKENS) as usize..)?;
            let is_long = job.remaining() >= Load::SHORT_TOKENS;
            is_long.then(|| Claim { rank: job.entry.terms.rank, marks: marks.to_vec() })
        };
        let mut load = Load {
            paces: Paces { compute: self.hoped_speed(now), peer: 0.0, store: 0.0 },
            short_share: (self.short_seconds(now) / SHORT_MEMORY).min(1.0),
            claims: self.jobs.values().filter_map(claim).collect(),
            ..Load::default()
        };
        for (job, owed) in self.owed() {
            load.enqueue(owed, job.entry.terms.over_share);
        }
        load
    }
}
