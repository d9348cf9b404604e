//! What a worker tells routers about its queues.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Effort, Rank, packed};
use crate::offer::Offer;
use crate::scheduler::{Backlog, Claim, Occupancy, SHORT_TOKENS};
use crate::{BLOCK_TOKENS, BlockKey, ShortHash};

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
    /// A turn should wait no longer than this for blocks that were computed before.
    pub const TARGET_S: f32 = 0.49;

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

/// A stand-in's want of CPU.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shortage {
    /// The part of its full pace that it keeps.
    pub share: f32,
    /// The seconds in which it would decode a token at full pace.
    pub token_s: f32,
    /// The part of the time that its answers lose, or would if it had any.
    pub slip: f32,
}

impl Shortage {
    pub const NONE: Self = Self { share: 1.0, token_s: 0.0, slip: 0.0 };
    /// With no more slip than this, an answer of ten seconds ends within 0.2 s of its pace.
    pub const SLIGHT: f32 = 0.02;
}

/// A worker's state at one moment. Each report replaces the one before, so none needs repair.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub paces: Paces,
    /// Why the pace of its compute is below the full one, if it is.
    pub shortage: Option<Shortage>,
    /// The work that waits for the compute lane, and for the inbound link.
    pub compute: Backlog,
    pub inbound: Backlog,
    /// Seconds of copying that wait for the outbound link.
    pub outbound: f32,
    /// The blocks that jobs have pinned or are about to.
    pub memory: Occupancy,
    /// A request that waits at some router for that memory to drain.
    pub claim: Option<Claim>,
    /// The jobs that are decoding or are about to.
    pub seats: Occupancy,
    /// The jobs that wait for their first token.
    pub queue: Occupancy,
    /// The seconds to a first token that no queue above accounts for, such as an engine's steps.
    pub latency: f32,
    /// The seconds until a full engine has a seat for a quiet tenant, and for one that keeps seats.
    pub seat_wait: [f32; 2],
    /// The seconds that one more answer would take from the others in its batch.
    pub crowding: f32,
    /// How far the verifying and reading of held blocks has lately gone past a modest rate, as a
    /// multiple of that rate. No queue above shows that work.
    pub reading: f32,
    /// The seconds that peers have lately taken to reply.
    pub fetch_delay: f32,
    pub in_flight: Vec<InFlightPrefix>,
    /// The first block that each short job has yet to compute.
    #[serde(with = "packed")]
    pub next_blocks: Vec<ShortHash>,
    /// The worker finishes its jobs and takes no more.
    pub draining: bool,
    /// The worker is a bridge whose engine is dead, hung or not yet tried.
    pub down: bool,
    /// Its engine answers health checks but takes no step. It gets only what no other would take.
    pub stalled: bool,
    /// The shares of an engine's memory and seats that requests use or wait for. They may pass 1.
    pub engine_use: Option<[f32; 2]>,
    /// What a bridge's engine serves.
    pub offer: Option<Arc<Offer>>,
    pub engine: Option<Bridged>,
    pub effort: Effort,
}

/// What only a bridge has to report, so that a stand-in's reports do not grow with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bridged {
    /// Its engine passes its health checks, so if it is down, it only awaits a step or a trial.
    pub is_healthy: bool,
    /// Stands for the engine of a worker in a group, whose name changes with its bridge.
    pub shared_id: Option<u32>,
    /// Its engine is down, but only silent. It holds requests that have nowhere else to go.
    pub may_wake: bool,
}

impl Load {
    /// The pace at which its compute is priced. Engines' measured rates differ by chance, and would
    /// otherwise decide where every cold prompt goes.
    pub fn priced_pace(&self) -> f32 {
        const FASTEST_ENGINE: f32 = 10_000.0;
        self.paces.compute.min(if self.offer.is_some() { FASTEST_ENGINE } else { f32::INFINITY })
    }

    /// The part of its full pace that the worker keeps.
    pub fn share(&self) -> f32 {
        self.shortage.map_or(1.0, |it| it.share)
    }

    /// The part of the time that its answers lose.
    pub fn slip(&self) -> f32 {
        self.shortage.map_or(0.0, |it| it.slip)
    }

    /// Whether the worker is likely to begin a short job soon, whatever routers send it meanwhile.
    /// An engine's figures say too little about that.
    pub fn has_slack(&self) -> bool {
        self.offer.is_none()
            && self.compute.short_share < 0.5
            && self.compute.seconds() + self.inbound.seconds() < 0.1
            && self.memory.share() < 0.5
    }

    /// Whether predictions can be made from these numbers.
    pub fn is_plausible(&self) -> bool {
        let Paces { compute, peer, store } = self.paces;
        [
            compute,
            peer,
            store,
            self.latency,
            self.seat_wait[0],
            self.seat_wait[1],
            self.crowding,
            self.reading,
            self.fetch_delay,
            self.outbound,
        ]
        .iter()
        .all(|n| n.is_finite() && *n >= 0.0)
            && self.shortage.is_none_or(|Shortage { share, token_s, slip }| {
                share > 0.0 && share <= 1.0 && token_s >= 0.0 && (0.0..=1.0).contains(&slip)
            })
            && self.compute.is_plausible()
            && self.inbound.is_plausible()
    }
}

/// Chunks that a worker lacks, but is computing or copying for one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InFlightPrefix {
    pub rank: Rank,
    #[serde(with = "packed")]
    pub chunk_hashes: Vec<ShortHash>,
}

impl InFlightPrefix {
    /// The chunks of `keys`, which begin where a chunk does, unless that is a short job.
    pub fn of(rank: Rank, keys: &[BlockKey]) -> Option<Self> {
        let is_long = keys.len() * BLOCK_TOKENS >= SHORT_TOKENS as usize;
        is_long.then(|| Self { rank, chunk_hashes: BlockKey::chunk_hashes(keys).collect() })
    }
}
