//! Making room for a request that fits in no worker's memory.
//!
//! Small requests would take whatever comes free. So the oldest such request at a router claims one
//! worker, which tells every router, and they steer newer requests away until it has drained.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Occupancy, Priority};
use crate::Time;
use crate::wire::Rank;

/// A claim outlasts two of its request's searches.
const TERM: Duration = Duration::from_millis(600);

/// A request that wants memory.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub rank: Rank,
    pub priority: Priority,
    /// This orders claims, since ranks come from the clocks of different routers.
    pub waited: Duration,
    pub blocks: u64,
    /// Requests that are in its way wait for a while, even if they have no other worker.
    pub is_firm: bool,
}

impl Claim {
    /// The longest that others are held for it. Holding for longer would drain no more, since the
    /// first held would have to go.
    pub const DRAIN: Duration = Duration::from_millis(4_500);

    fn precedes(&self, other: &Self) -> bool {
        let place = |it: &Self| (it.priority, Reverse(it.waited), it.rank);
        self.rank != other.rank && place(self) < place(other)
    }

    /// Whether `other` comes after it, and would leave it no room in this memory.
    pub fn is_hindered_by(&self, other: &Self, memory: &Occupancy) -> bool {
        let wanted = memory.used.saturating_add(self.blocks).saturating_add(other.blocks);
        self.precedes(other) && wanted > memory.limit - memory.reserved_blocks()
    }
}

/// The foremost of the claims that are still being made, and when it last was.
#[derive(Clone, Copy, Default)]
pub struct FirstClaim(Option<(Claim, Time)>);

impl FirstClaim {
    pub fn get(&self, now: Time) -> Option<Claim> {
        let (claim, made) = self.0.filter(|&(_, made)| now < made + TERM)?;
        Some(Claim { waited: claim.waited.saturating_add(now - made), ..claim })
    }

    pub fn ends(&self, now: Time) -> Option<Time> {
        self.0.map(|(_, made)| made + TERM).filter(|&end| now < end)
    }

    /// Returns whether it is now the foremost.
    pub fn make(&mut self, now: Time, claim: Claim) -> bool {
        let is_first = self.get(now).is_none_or(|held| !held.precedes(&claim));
        if is_first {
            self.0 = Some((claim, now));
        }
        is_first
    }

    /// Ends the claim of a request that has its place, or any that has run out. Returns whether
    /// there was one.
    pub fn end(&mut self, now: Time, placed: Option<Rank>) -> bool {
        self.0.take_if(|(claim, made)| Some(claim.rank) == placed || *made + TERM <= now).is_some()
    }
}
