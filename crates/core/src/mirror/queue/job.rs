//! One request in the queue.

use crate::scheduler::Admitted;
use crate::wire::Terms;
use crate::{BLOCK_TOKENS, CHUNK_BLOCKS, Hint, TenantTag, Time};

pub const CHUNK_TOKENS: u32 = (CHUNK_BLOCKS * BLOCK_TOKENS) as u32;

/// What the queue needs to know of a request.
pub struct Entry {
    pub tenant: TenantTag,
    pub prompt_tokens: u32,
    /// The tokens that are expected to be in the engine's cache.
    pub cached: u32,
    /// The most tokens that any engine holds.
    pub cached_anywhere: u32,
    pub marks: Vec<Hint>,
    pub body_bytes: usize,
    pub terms: Terms,
}

impl Entry {
    /// Corrects a router's expectation by the blocks that the engine `holds` now.
    pub fn correct(&mut self, holds: impl Fn(Hint) -> bool) {
        let chunks = self.marks.partition_point(|&mark| holds(mark));
        if chunks < self.marks.len() && self.cached / CHUNK_TOKENS > chunks as u32 {
            self.cached = 0;
        }
        self.catch_up(holds);
    }

    /// Counts the blocks that other jobs have brought meanwhile.
    pub(super) fn catch_up(&mut self, holds: impl Fn(Hint) -> bool) {
        let chunks = self.marks.partition_point(|&mark| holds(mark)) as u32;
        self.cached = self.cached.max(chunks * CHUNK_TOKENS);
    }

    pub fn remaining(&self) -> u32 {
        self.prompt_tokens.saturating_sub(self.cached)
    }

    /// The marks of the chunks that are not yet cached.
    pub(super) fn ahead(&self) -> &[Hint] {
        self.marks.get((self.cached / CHUNK_TOKENS) as usize..).unwrap_or_default()
    }
}

pub struct Job {
    pub entry: Entry,
    /// Its arrival, moved on by the time of its own slices.
    pub waiting_since: Time,
    /// Whether it may be computed in slices. It takes no turn until that is known.
    pub sliceable: Option<bool>,
    pub had_slice: bool,
    /// The tokens before this position are expected from the shared tier.
    pub fetch_to: u32,
    pub running: Option<Running>,
    /// Its place in the fair queue, and the seconds of compute that it needed then.
    pub admitted: Option<(Admitted, f32)>,
}

#[derive(Clone, Copy)]
pub struct Running {
    pub sent: Time,
    pub to: u32,
    pub is_fetch: bool,
}

impl Job {
    /// The tokens that the engine is computing for it.
    pub fn given(&self) -> u32 {
        let computing = self.running.filter(|running| !running.is_fetch);
        computing.map_or(0, |running| running.to.saturating_sub(self.entry.cached))
    }

    /// Has it fetch whatever whole chunks another engine holds, short of the prompt's end.
    pub fn plan_fetch(&mut self) {
        let reach = self.entry.cached_anywhere.min(self.entry.prompt_tokens.saturating_sub(1));
        self.fetch_to = reach / CHUNK_TOKENS * CHUNK_TOKENS;
    }

    pub fn needs_fetch(&self) -> bool {
        self.sliceable != Some(false) && self.entry.cached < self.fetch_to
    }

    /// Of the tokens that it `lacks`, those that are to be computed.
    pub fn to_compute(&self, lacks: u32) -> u32 {
        lacks.min(self.entry.prompt_tokens - self.fetch_to)
    }
}
