//! Who goes next on a worker, how long new work would wait, and whether there is room for it.
//!
//! A worker runs out of two kinds of thing. Its compute and its inbound link serve one job at a
//! time, so each has a [`FairQueue`]. Its memory, its decoding seats and its queue's slots are held
//! until a job ends, so each has an [`Occupancy`]. Stand-in workers and bridges report all of them in
//! one [`Load`](crate::wire::Load), from which they and the routers make the same [`Estimate`].

mod backlog;
mod debt;
mod estimate;
mod meter;
mod occupancy;
mod queue;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::backlog::Backlog;
pub use self::debt::Admitted;
pub use self::estimate::{Demand, Estimate};
pub use self::meter::Efficiency;
pub use self::occupancy::Occupancy;
pub use self::queue::FairQueue;
use crate::TenantTag;

/// Work that takes less time than computing so many tokens is short. Cache hits fall well below it
/// and cold prompts well above.
pub const SHORT_TOKENS: u32 = 2048;

/// Each class is served only while the ones before it have nothing to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// An answer that has begun, and has lost its worker.
    Accepted,
    #[default]
    Interactive,
    Batch,
}

/// A tenant's claim on the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// Busy tenants of one priority get compute and links in proportion to this.
    pub weight: f32,
    pub priority: Priority,
}

impl Default for Share {
    fn default() -> Self {
        Self { weight: 1.0, priority: Priority::default() }
    }
}

/// What one job needs of the compute or of the link.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    pub tenant: TenantTag,
    pub share: Share,
    pub seconds: f32,
    pub is_long: bool,
    /// The jobs that wait for this work, its own included.
    pub waiters: u32,
    /// The time since the job arrived, less the time in which it was served.
    pub waited: Duration,
}

impl Work {
    /// Work that has just arrived on a worker which computes so many tokens a second.
    pub fn new(tenant: TenantTag, share: Share, seconds: f32, compute_pace: f32) -> Self {
        let is_long = seconds * compute_pace >= SHORT_TOKENS as f32 - 0.5;
        Self { tenant, share, seconds, is_long, waiters: 1, waited: Duration::ZERO }
    }
}
