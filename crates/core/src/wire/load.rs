//! What a worker tells routers about its queues.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Rank, packed};
use crate::{BLOCK_TOKENS, BlockKey, Hint};

/// A worker's speeds, in tokens a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Paces {
    pub compute: f32,
    /// Zero if the worker cannot get the blocks that a peer holds.
    pub peer: f32,
    /// Zero if the worker cannot use the store.
    pub store: f32,
}

impl Paces {
    /// The stand-in's hardware, at `speed` times its usual pace.
    pub fn stand_in(speed: f32) -> Self {
        Self { compute: 15_000.0 * speed, peer: 150_000.0 * speed, store: 75_000.0 * speed }
    }

    /// Seconds of the inbound link that so many tokens from a peer and from the store take.
    pub fn copy_s(&self, peer: usize, store: usize) -> f32 {
        let seconds = |tokens, pace| if tokens == 0 { 0.0 } else { tokens as f32 / pace };
        seconds(peer, self.peer) + seconds(store, self.store)
    }
}

/// A worker's state at one moment. Each report replaces the one before, so none needs repair.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub paces: Paces,
    /// The tokens that each waiting or running job has yet to compute.
    pub backlog: Vec<u32>,
    /// The same for the jobs of tenants that are over their share. They go last.
    pub deferred: Vec<u32>,
    /// The share of the compute lane that the short jobs of the last few seconds asked for.
    pub short_share: f32,
    /// The same for all the jobs that it took. It passes 1 while the backlog grows.
    pub taken_share: f32,
    /// Seconds of copying that wait for the inbound link.
    pub inbound: f32,
    /// Seconds of copying that wait for the outbound link.
    pub outbound: f32,
    pub claims: Vec<Claim>,
    /// The routers that have lately sent jobs, among which the worker's compute is divided.
    pub routers: u16,
    /// The worker finishes its jobs and takes no more.
    pub draining: bool,
}

impl Load {
    /// Jobs with fewer tokens than this to compute are short.
    pub const SHORT_TOKENS: u32 = 2048;
    /// Shares of the lane forget with this time constant: long enough to span many short jobs, and
    /// short enough to follow a change in routing.
    pub const MEMORY_S: f32 = 2.0;
    /// Once a job has waited this long, each further second counts as a second of its compute done,
    /// so short jobs cannot hold it back for ever. Ageing from the start would delay many for no
    /// gain. A job above its tenant's share goes last while the overload lasts, and after it until
    /// it has waited twice as long.
    pub const AGEING_AFTER: Duration = Duration::from_secs(2);
    /// A router counts in `routers` for this long after its last job.
    pub const ROUTER_MEMORY: Duration = Duration::from_secs(10);

    /// Whether predictions can be made from these numbers.
    pub fn is_plausible(&self) -> bool {
        let Paces { compute, peer, store } = self.paces;
        [compute, peer, store, self.taken_share, self.inbound, self.outbound]
            .iter()
            .all(|n| n.is_finite() && *n >= 0.0)
            && (0.0..=1.0).contains(&self.short_share)
    }

    pub fn enqueue(&mut self, tokens: u32, over_share: bool) {
        let queue = if over_share { &mut self.deferred } else { &mut self.backlog };
        queue.extend((tokens > 0).then_some(tokens));
    }

    /// The seconds of compute that wait in short jobs and in long ones.
    pub fn backlog_s(&self) -> (f32, f32) {
        self.backlog.iter().fold((0.0, 0.0), |(short, long), &tokens| {
            let seconds = tokens as f32 / self.paces.compute;
            if tokens < Self::SHORT_TOKENS {
                (short + seconds, long)
            } else {
                (short, long + seconds)
            }
        })
    }

    /// The seconds that a new job with `tokens` to compute would spend waiting for the lane.
    ///
    /// It waits for the jobs that are shorter. A long job also waits for the other long ones,
    /// which have aged, and gets only the time that the short jobs to come leave over.
    pub fn wait_s(&self, tokens: u32, over_share: bool) -> f32 {
        let is_long = tokens >= Self::SHORT_TOKENS;
        let sum = |queue: &[u32], all: bool| -> f32 {
            queue.iter().filter(|&&other| all || other <= tokens).map(|&other| other as f32).sum()
        };
        if over_share {
            // What is yet to come goes first too, but nothing is promised to these jobs.
            return (sum(&self.backlog, true) + sum(&self.deferred, is_long)) / self.paces.compute;
        }
        let ahead = sum(&self.backlog, is_long);
        // Routers move short jobs away from long ones, so only about half of them stay.
        let left = if is_long { 1.0 - self.short_share / 2.0 } else { 1.0 };
        ((ahead + tokens as f32) / left - tokens as f32) / self.paces.compute
    }
}

/// Chunks that a worker lacks, but is computing or copying for one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub rank: Rank,
    #[serde(with = "packed")]
    pub marks: Vec<Hint>,
}

impl Claim {
    /// Claims the chunks of `keys`, which begin where a chunk does, unless that is a short job.
    pub fn of(rank: Rank, keys: &[BlockKey]) -> Option<Self> {
        let is_long = keys.len() * BLOCK_TOKENS >= Load::SHORT_TOKENS as usize;
        is_long.then(|| Self { rank, marks: BlockKey::marks(keys).collect() })
    }
}
