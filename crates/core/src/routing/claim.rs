//! Making room for a request that fits in no worker's memory.
//!
//! Small requests would take whatever comes free, so the oldest such request has its router steer
//! them away from one worker until that has drained. They still go there if no other has room.

use std::time::Duration;

use crate::Time;
use crate::index::Slot;
use crate::wire::Rank;

/// A claim outlasts two of its request's searches.
const TERM: Duration = Duration::from_millis(600);
/// What the worker costs others. It is more than the copy of a usual context, or the price of a
/// memory that is full.
const PRICE_S: f32 = 2.5;

#[derive(Clone, Copy, Default)]
pub(super) struct Claim(Option<(Rank, Slot, Time)>);

impl Claim {
    fn current(self, now: Time) -> Option<(Rank, Slot)> {
        self.0.filter(|&(.., until)| now < until).map(|(rank, slot, _)| (rank, slot))
    }

    /// A request has found no room, and `emptiest` has the least in use.
    pub fn make(&mut self, now: Time, rank: Rank, emptiest: Slot) {
        if self.current(now).is_none_or(|(holder, _)| rank <= holder) {
            self.0 = Some((rank, emptiest, now + TERM));
        }
    }

    pub fn penalty_s(self, now: Time, rank: Rank, slot: Slot) -> f32 {
        let is_claimed = self.current(now).is_some_and(|it| it.0 < rank && it.1 == slot);
        if is_claimed { PRICE_S } else { 0.0 }
    }
}
