//! What a request would cost on one worker, in seconds, and whether it may go there.
//!
//! The score is the request's own predicted time to its first token, plus the time that it takes
//! from others. The effect is that short jobs leave a worker while it computes a long one, and gather
//! on the rest. Long jobs then run at nearly full pace, and no worker idles while one waits.

use std::time::Duration;

use crate::index::Slot;
use crate::scheduler::{Demand, Estimate, Priority};
use crate::wire::{Load, TokenSources};

/// Short jobs answer for no more than this much of the long work that they hold up. Without the
/// cap, a fleet full of long work would drive them all onto too few workers.
const MOST_HELD_UP_S: f32 = 1.0;
/// The price of a worker whose memory or seats are all taken. It grows with the square of their
/// use, so a prefix is copied to an empty worker long before its holder is full.
const FULL_S: f32 = 2.0;
/// How long new blocks are taken to stay in fast memory.
const STAY_S: f32 = 20.0;
const MOST_DISPLACED: f32 = 2.0;
/// The part of a request's remaining time that a predicted wait may use up: 6 s at first. The rest
/// covers a small prompt's compute, and the prediction's error.
const AFFORDABLE: f32 = 0.65;

/// One worker that a request could go to.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub slot: Slot,
    /// The blocks that it holds now.
    pub held: u32,
    /// Where it would get the prompt. `fast` includes blocks that it is already getting.
    pub tokens: TokenSources,
    pub estimate: Estimate,
    /// The tokens a second that it computes.
    pub pace: f32,
    /// It has lately failed this request or others, and is used only if no other worker has room.
    pub is_suspect: bool,
    /// Lowest wins.
    pub score: f32,
}

impl Candidate {
    pub fn new(slot: Slot, held: u32, demand: &Demand, load: &Load, is_suspect: bool) -> Self {
        let estimate = load.estimate(demand);
        // A copy takes the same time from the link's other users, and a long job from the longer ones.
        let mut score = estimate.first_token() + estimate.copy.seconds + estimate.lane.overtaken;
        if !estimate.compute.is_long {
            // One short job delays others little, but the rest of its session follows it here. So
            // it answers for the delay that this worker's short jobs cause together.
            let [short, long] = estimate.lane.rivals;
            score += short + load.compute.short_share * long.min(MOST_HELD_UP_S);
        }
        score += FULL_S * load.memory.share().max(load.seats.share()).min(1.0).powi(2);
        // New blocks displace others, some of which will have to be read back.
        let added = demand.tokens.peer + demand.tokens.store + demand.tokens.computed;
        if load.paces.store > 0.0 {
            score += load.paces.copy_s(0, added as usize)
                * (load.eviction_cost * STAY_S).min(MOST_DISPLACED);
        }
        if load.offer.is_some() {
            score = crate::engine::score(&estimate, load);
        }
        let (tokens, pace) = (demand.tokens, load.paces.compute);
        Self { slot, held, tokens, estimate, pace, is_suspect, score }
    }

    pub fn order(&self, other: &Self) -> std::cmp::Ordering {
        self.is_suspect.cmp(&other.is_suspect).then(self.score.total_cmp(&other.score))
    }

    /// The longest wait at which a request with so much time `left` is taken here.
    pub fn max_wait_s(&self, left: Duration) -> f32 {
        match self.estimate.compute.share.priority {
            // It has no other hope.
            Priority::Accepted => f32::INFINITY,
            _ => (AFFORDABLE * left.as_secs_f32()).max(1.0),
        }
    }

    pub fn admits(&self, left: Duration) -> bool {
        self.estimate.has_room && self.estimate.wait() <= self.max_wait_s(left)
    }
}
