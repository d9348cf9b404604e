//! Whether the fleet is short of fast memory, judged by how many requests wait for the store.
//!
//! While it is, a second copy of a prefix displaces blocks that will be read back. So a context
//! joins the worker that has its opening, even if another worker is less busy.

use super::Candidate;
use quillpath_core::wire::{Load, Paces, TokenSources};

/// The price of a turn that waits too long for its blocks.
const LATE_TURN_S: f32 = 3.0;
/// A request that reads the store for this many seconds has lost its context.
const MISS_S: f32 = 0.1;
/// The share of such requests is taken over about this many.
const REQUESTS: f32 = 256.0;
/// The price rises from nothing to its most between these shares. Losing some workers causes fewer
/// misses than the first, and the others must then stay free to copy.
const SHORT_FROM: f32 = 0.08;
const SHORT_TO: f32 = 0.2;
/// What adding a block to a worker then costs, in reads of a block from the store.
const MOST_PRICE: f32 = 4.0;

#[derive(Clone, Copy, Default)]
pub(super) struct MemoryShortage {
    missing_share: f32,
}

impl MemoryShortage {
    /// Notes a request that was placed, and will read the store for so many seconds.
    pub fn observe(&mut self, store_s: f32) {
        self.missing_share +=
            (f32::from(u8::from(store_s >= MISS_S)) - self.missing_share) / REQUESTS;
    }

    /// What to add to the score of a candidate whose worker has this load.
    pub fn penalty_s(self, candidate: &Candidate, load: &Load) -> f32 {
        let (TokenSources { peer, store, computed, .. }, paces) = (candidate.tokens, load.paces);
        if paces.store == 0.0 {
            return 0.0;
        }
        let shortage =
            ((self.missing_share - SHORT_FROM) / (SHORT_TO - SHORT_FROM)).clamp(0.0, 1.0);
        // With relays and its own lane, the worker would have the blocks after this long.
        let soonest =
            candidate.estimate.link.wait + (peer + store) as f32 / (paces.peer + paces.compute);
        let is_late =
            peer + store > 0 && soonest > Paces::TARGET_S + candidate.estimate.compute.seconds;
        let reads_s = paces.copy_s(0, (peer + store + computed) as usize);
        shortage * (MOST_PRICE * reads_s + if is_late { LATE_TURN_S } else { 0.0 })
    }
}
