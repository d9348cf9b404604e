//! Fair admission to something that is held until a request ends, such as pinned memory.
//!
//! An answer that has begun is never taken back, so room for quiet tenants has to be left in
//! advance. It is a fixed reserve, because one that shrinks as more tenants press on it would not
//! hold a long context beside fifty of them.

use serde::{Deserialize, Serialize};

use super::{Priority, SMALL_PROMPT_TOKENS};
use crate::BLOCK_TOKENS;

/// Heavy tenants leave one part in so many free.
pub const RESERVE: u64 = 13;
/// To hold a long prompt, the reserve of a small memory may be one part in as few as this.
const LARGEST_RESERVE: u64 = 7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Occupancy {
    pub used: u64,
    /// Zero if there is no limit, or none is known.
    pub limit: u64,
    /// The most that one job holds, where that is known. It is needed only at the limit.
    pub largest: u64,
}

impl Occupancy {
    pub fn new(used: usize, limit: usize) -> Self {
        Self { used: used as u64, limit: limit as u64, largest: 0 }
    }

    /// The part that is in use.
    pub fn share(&self) -> f32 {
        if self.limit == 0 { 0.0 } else { self.used as f32 / self.limit as f32 }
    }

    /// Whether a job that takes so much more leaves the `awaited` amount, even to heavy tenants.
    pub fn leaves(&self, amount: u64, awaited: u64) -> bool {
        self.has_memory(Priority::Batch, true, amount.saturating_add(awaited))
    }

    /// The blocks of memory that heavy tenants leave free.
    pub fn reserved_blocks(&self) -> u64 {
        let prompt = SMALL_PROMPT_TOKENS.div_ceil(BLOCK_TOKENS) as u64;
        prompt.clamp(self.limit / RESERVE, self.limit / LARGEST_RESERVE)
    }

    /// Whether a job may pin so many more blocks.
    pub fn has_memory(&self, priority: Priority, is_heavy: bool, blocks: u64) -> bool {
        self.fits(priority, blocks, if is_heavy { self.reserved_blocks() } else { 0 })
    }

    /// Whether a job may take so much more.
    pub fn has_room(&self, priority: Priority, is_heavy: bool, amount: u64) -> bool {
        self.fits(priority, amount, if is_heavy { self.limit / RESERVE } else { 0 })
    }

    fn fits(&self, priority: Priority, amount: u64, reserve: u64) -> bool {
        // What could never fit is served alone, rather than refused for ever.
        if self.limit == 0 || self.used == 0 {
            return true;
        }
        let reserve = if amount > 0 { reserve } else { 0 };
        match priority {
            // These may pass the limit by one job, so they get whatever comes free before any new job
            // can. That job is the largest, or it would shut out small ones by coming first.
            Priority::Accepted => {
                let rest =
                    self.used.saturating_add(amount) - amount.max(self.largest.min(self.used));
                amount == 0 || rest < self.limit
            }
            _ => self.used.saturating_add(amount) <= self.limit - reserve,
        }
    }
}
