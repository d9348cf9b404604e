//! What a request would cost on one worker.

use crate::index::Slot;
use crate::wire::{Load, TokenSources};

/// One worker that a request could go to.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub slot: Slot,
    /// The blocks that it holds now.
    pub held: u32,
    /// Where it would get the prompt. `fast` includes blocks that it is already getting.
    pub tokens: TokenSources,
    /// Seconds that the request would wait for the compute lane.
    pub lane_wait: f32,
    /// Seconds to the first token.
    pub time: f32,
    /// Lowest wins.
    pub score: f32,
}

impl Candidate {
    pub fn new(slot: Slot, held: u32, tokens: TokenSources, load: &Load, over_share: bool) -> Self {
        let copy = load.paces.copy_s(tokens.peer as usize, tokens.store as usize);
        let compute = tokens.computed as f32 / load.paces.compute;
        let lane_wait = load.wait_s(tokens.computed, over_share);
        let backlog = load.backlog.iter().sum::<u32>() as f32 / load.paces.compute;
        let score = 4.0 * (copy + compute) + backlog;
        Self { slot, held, tokens, lane_wait, time: copy + lane_wait + compute, score }
    }
}
