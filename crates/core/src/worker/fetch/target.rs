//! How much help a read from the store needs to be in time.
//!
//! Reading directly is the cheapest way to get blocks. A job gets more only while that would make
//! it late: first its own idle lane, and then peers, whose relays arrive at twice the pace.

use std::time::Duration;

use crate::Time;
use crate::wire::Paces;

/// Time kept in hand for round trips, and for the link's other jobs.
const MARGIN_S: f32 = 0.08;
/// The part of an idle lane that a job counts on, since other jobs' work goes first.
const LANE_SHARE: f32 = 0.8;
/// A job that cannot be in time gives way to those that can, unless it would be this much later.
const GRACE_S: f32 = 1.9;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Haste {
    /// It will be in time as it is.
    #[default]
    None,
    /// It will be in time if the lane computes some of its blocks.
    Lane,
    /// It needs relays too.
    Relays,
    /// It will be late whatever it gets, so it has only what others leave idle.
    Late,
}

/// When a job's blocks should all be there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target(pub Time);

impl Target {
    /// A turn should wait no longer than this for blocks that were computed before.
    pub const WAIT: Duration = Duration::from_millis((Paces::TARGET_S * 1e3) as u64);
    /// The time that a notice is taken to give.
    pub const NOTICE: Duration = Duration::from_secs(2);

    /// For a job with so many tokens left to fetch, and so many that only the lane can give.
    pub fn haste(self, now: Time, stored: usize, new: usize, paces: &Paces) -> Haste {
        let left = (self.0 - now).as_secs_f32() - (now - self.0).as_secs_f32();
        let lane_tokens = (left * paces.compute - new as f32).max(0.0) * LANE_SHARE;
        let with_lane = stored as f32 - lane_tokens;
        if stored as f32 / paces.store + MARGIN_S <= left {
            Haste::None
        } else if with_lane / paces.store + MARGIN_S <= left {
            Haste::Lane
        } else if with_lane / paces.peer <= left || with_lane / paces.store > left + GRACE_S {
            Haste::Relays
        } else {
            Haste::Late
        }
    }
}
