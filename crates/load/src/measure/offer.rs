//! What a step asks of the fleet, whatever the fleet then does.

use std::time::Duration;

use serde::Serialize;

use super::Demand;
use crate::Fleet;

const BUSIEST_WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize)]
pub struct Offer {
    pub seconds: f64,
    pub requests: u64,
    /// Requests a second.
    pub rate: f64,
    pub mean_prompt_tokens: f64,
    pub mean_never_seen: f64,
    pub mean_store_reads: f64,
    /// The fleet's compute pace over the mean never-seen tokens.
    pub compute_ceiling: f64,
    /// The rate over the share of a pooled fast memory that running answers pin.
    pub memory_ceiling: f64,
    /// The lowest of those two and the rate at which the links carry a pooled cache's store reads.
    pub ceiling: f64,
    /// The never-seen tokens of the busiest 5 s, as a share of what the fleet computes in 5 s.
    pub busiest_share: f64,
}

impl Offer {
    /// `demands` come with their scheduled times, in any order.
    pub fn of(
        demands: impl Iterator<Item = (Duration, Demand)>,
        duration: Duration,
        fleet: &Fleet,
    ) -> Self {
        let mut demands: Vec<_> = demands.collect();
        demands.sort_unstable_by_key(|(at, _)| *at);
        let mean = |field: fn(&Demand) -> u32| {
            let total: u64 = demands.iter().map(|(_, demand)| u64::from(field(demand))).sum();
            total as f64 / demands.len().max(1) as f64
        };
        let (mean_never_seen, mean_store_reads) = (mean(|d| d.never_seen), mean(|d| d.store_reads));
        let workers = f64::from(fleet.workers);
        let compute_ceiling = workers * fleet.compute_pace() / mean_never_seen;
        let memory_ceiling = fleet.fast_tokens() as f64 / mean(|d| d.pinned);
        let links_ceiling = workers * fleet.store_pace() / mean_store_reads;
        let window = BUSIEST_WINDOW.min(duration);
        Self {
            seconds: duration.as_secs_f64(),
            requests: demands.len() as u64,
            rate: demands.len() as f64 / duration.as_secs_f64(),
            mean_prompt_tokens: mean(|d| d.prompt_tokens),
            mean_never_seen,
            mean_store_reads,
            compute_ceiling,
            memory_ceiling,
            ceiling: compute_ceiling.min(memory_ceiling).min(links_ceiling),
            busiest_share: busiest(&demands, window) as f64
                / (workers * fleet.compute_pace() * window.as_secs_f64()),
        }
    }

    pub fn share_of_ceiling(&self) -> f64 {
        self.rate / self.ceiling
    }
}

/// The most never-seen tokens within any `window`.
fn busiest(demands: &[(Duration, Demand)], window: Duration) -> u64 {
    let (mut oldest, mut within, mut most) = (0, 0, 0);
    for (at, demand) in demands {
        within += u64::from(demand.never_seen);
        while demands[oldest].0 + window < *at {
            within -= u64::from(demands[oldest].1.never_seen);
            oldest += 1;
        }
        most = most.max(within);
    }
    most
}
