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
        use crate::knob;
        let sum = |long: bool| {
            load.backlog.iter().filter(|&&t| (t >= Load::SHORT_TOKENS) == long).sum::<u32>() as f32
                / load.paces.compute
        };
        let link_wait = load.inbound.min(copy * knob(1));
        let time = copy + link_wait + lane_wait + compute;
        let score = if tokens.computed >= Load::SHORT_TOKENS {
            time + knob(0) * copy + knob(7) * load.short_share * compute
        } else {
            time + knob(0) * copy
                + knob(2)
                    * sum(true).min(knob(10))
                    * if knob(11) > 0.0 {
                        load.short_share.max(compute).min(knob(11)) / knob(11)
                    } else {
                        1.0
                    }
                + knob(3) * sum(false)
                + knob(8) * load.short_share
        };
        Self { slot, held, tokens, lane_wait, time, score }
    }
}
