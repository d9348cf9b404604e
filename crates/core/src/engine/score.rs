//! What a request would cost on an engine, in seconds.

use crate::scheduler::{Estimate, knob};
use crate::wire::Load;

pub fn score(estimate: &Estimate, load: &Load) -> f32 {
    let [short, long] = estimate.lane.rivals;
    let busy = load.compute.short_share.min(0.95);
    let mut work = estimate.lane.wait + knob(20, 1.0) * estimate.compute.seconds;
    if !estimate.compute.is_long {
        work += knob(22, 1.0) * short + knob(23, 0.0) * busy * long.min(1.0);
    }
    let decoding = knob(21, 0.2) * (load.seats.used as f32 / 8.0).ln_1p()
        + knob(25, 0.0) * load.seats.used as f32;
    estimate.latency
        + estimate.copy.seconds
        + work * (load.paces.compute / 10000.0).max(1.0)
        + decoding
        + knob(24, 0.0) * busy / (1.0 - busy)
        + 2.0 * load.memory.share().powi(2)
}
