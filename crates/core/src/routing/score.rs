//! What a request would cost on one worker, in seconds.
//!
//! The score is the request's own predicted time to its first token, plus the time that it takes
//! from others. Everything is in seconds at the worker's reported paces, so there is nothing to tune.
//!
//! The effect is that short jobs leave a worker while it computes a long one, and gather on the
//! rest. Long jobs then run at nearly full pace, and no lane idles while one waits.

use crate::index::Slot;
use crate::wire::{Load, TokenSources};

/// A copy goes ahead of longer ones on the link, so it waits at most about this many times its
/// own length however long the queue is.
const COPY_STRETCH: f32 = 10.0;
/// Short jobs answer for no more than this much of the long work that they hold up. Without the
/// cap, a fleet full of long work would drive them all onto too few workers.
const MOST_HELD_UP_S: f32 = 1.0;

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
    /// Seconds that it would then compute.
    pub compute: f32,
    /// Seconds to the first token.
    pub time: f32,
    /// Lowest wins.
    pub score: f32,
}

impl Candidate {
    pub fn new(slot: Slot, held: u32, tokens: TokenSources, load: &Load, over_share: bool) -> Self {
        let copy = load.paces.copy_s(tokens.peer as usize, tokens.store as usize);
        let link_wait = load.inbound.min(copy * COPY_STRETCH);
        let lane_wait = load.wait_s(tokens.computed, over_share);
        let compute = tokens.computed as f32 / load.paces.compute;
        let time = link_wait + copy + lane_wait + compute;
        // A copy takes the same time from the link's other users.
        let mut score = time + crate::knob!("CW", 1.0) * copy;
        if tokens.computed < Load::SHORT_TOKENS {
            // One short job delays others little, but the rest of its session follows it here. So
            // it answers for the delay that this worker's short jobs cause together.
            let (short, long) = load.backlog_s();
            score += crate::knob!("SW", 1.0) * short
                + crate::knob!("LW", 1.0) * load.short_share * long.min(crate::knob!("HELD", 1.0));
        }
        Self { slot, held, tokens, lane_wait, compute, time, score }
    }
}
