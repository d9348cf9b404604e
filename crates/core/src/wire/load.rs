//! What a worker tells routers about its queues.

use serde::{Deserialize, Serialize};

use super::{Rank, packed};
use crate::Hint;

/// A worker's speeds, in tokens a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Paces {
    pub compute: f32,
    /// Zero if the worker cannot copy blocks from or to a peer.
    pub peer: f32,
    /// Zero if the worker cannot use the store.
    pub store: f32,
}

impl Paces {
    /// The stand-in's hardware, at `speed` times its usual pace.
    pub fn stand_in(speed: f32) -> Self {
        Self { compute: 15_000.0 * speed, peer: 150_000.0 * speed, store: 75_000.0 * speed }
    }
}

/// A worker's state at one moment. Each report replaces the one before, so none needs repair.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub paces: Paces,
    /// The tokens that each waiting or running job has yet to compute.
    pub backlog: Vec<u32>,
    /// The share of the last few seconds that the compute lane spent on short jobs.
    pub short_share: f32,
    /// Seconds of copying that wait for the inbound link.
    pub inbound: f32,
    /// Seconds of copying that wait for the outbound link.
    pub outbound: f32,
    pub claims: Vec<Claim>,
    /// The worker finishes its jobs and takes no more.
    pub draining: bool,
}

/// Chunks that a worker lacks, but is computing or copying for one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub rank: Rank,
    #[serde(with = "packed")]
    pub marks: Vec<Hint>,
}
