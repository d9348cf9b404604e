//! What a request would cost on an engine, in seconds.
//!
//! Unlike a worker, an engine cannot copy a prefix. A session that leaves it is computed again,
//! which holds up the next engine's sessions until they leave too. So computing is priced well
//! above waiting, and what spreads the load is where new sessions go and which prefixes are hot.

use crate::scheduler::Estimate;
use crate::wire::Load;

/// A second of computing costs so many of waiting.
pub const COMPUTE_WEIGHT: f32 = 3.0;
/// Faster engines' work is priced as if at this many tokens a second. Measured rates differ by
/// chance, and would otherwise decide where every cold prompt goes.
const PRICED_PACE: f32 = 10_000.0;
/// Every answer slows the others in its batch. The first few cost the most, so that answers spread
/// while that is cheap: the prefill that a move costs holds up the whole batch too.
const DECODING_S: (f32, f32) = (0.2, 0.005);
const SMALL_BATCH: f32 = 8.0;
/// The price of memory that is all pinned.
const FULL_S: f32 = 2.0;

pub fn price_s(tokens: u32, pace: f32) -> f32 {
    tokens as f32 / pace.min(PRICED_PACE)
}

pub fn score(estimate: &Estimate, load: &Load) -> f32 {
    // The rest of a hit's session follows it, so it answers for the delay that hits cause together.
    let hits = if estimate.compute.is_long { 0.0 } else { estimate.lane.rivals[0] };
    let work = estimate.lane.wait + hits + COMPUTE_WEIGHT * estimate.compute.seconds;
    let (pace, batch) = (load.paces.compute, load.seats.used as f32);
    estimate.latency
        + estimate.copy.seconds
        + price_s((work * pace) as u32, pace)
        + DECODING_S.0 * (batch / SMALL_BATCH).ln_1p()
        + DECODING_S.1 * batch
        + FULL_S * load.memory.share().powi(2)
}
