//! The [claim](Claim) that one router makes, and what any claim means for its other requests.

use std::ops::Range;

use super::Search;
use quillpath_core::DEADLINE;
use quillpath_core::Time;
use quillpath_core::scheduler::{Claim, Estimate, FirstClaim, Priority};
use quillpath_core::wire::Rank;
use quillpath_core::wire::Slot;

/// What the worker costs others. It is more than the copy of a usual context, or the price of a
/// memory that is full.
pub(super) const PRICE_S: f32 = 2.5;
/// A price holds nothing back where there is no other worker, so a claim is firm for these seconds
/// of each cycle.
const FIRM_S: Range<f32> = 1.0..1.0 + Claim::DRAIN.as_secs_f32();
const CYCLE_S: f32 = 15.0;

#[derive(Clone, Copy, Default)]
pub(super) struct OwnClaim {
    first: FirstClaim,
    /// The worker, and since when the present request has had the claim.
    on: Option<(Slot, Time)>,
}

impl OwnClaim {
    pub fn get(&self, now: Time) -> Option<(Slot, Claim)> {
        let ((slot, since), claim) = self.on.zip(self.first.get(now))?;
        let is_firm = FIRM_S.contains(&((now - since).as_secs_f32() % CYCLE_S));
        Some((slot, Claim { is_firm, ..claim }))
    }

    /// A request has found no room, and `emptiest` has the least in use.
    pub fn make(&mut self, now: Time, claim: Claim, emptiest: Slot) {
        let is_renewed = self.first.get(now).is_some_and(|it| it.rank == claim.rank);
        if self.first.make(now, claim) {
            let since = self.on.filter(|_| is_renewed).map_or(now, |(_, since)| since);
            self.on = Some((emptiest, since));
        }
    }

    pub fn placed(&mut self, now: Time, rank: Rank) {
        self.first.end(now, Some(rank));
    }
}

impl Search<'_> {
    pub(super) fn claim(&self, blocks: u64) -> Claim {
        let Self { rank, waited, standing, .. } = *self;
        Claim { rank, priority: standing.priority, waited, blocks, is_firm: false }
    }

    /// Whether it waits for a firm claim. One tenant's long prompts never hold up a quiet tenant.
    ///
    /// It keeps half of the usual time for the others that are let go with it, and on top of that
    /// twice its own service, since shorter jobs will pass it.
    pub(super) fn gives_way(&self, estimate: &Estimate) -> bool {
        let kept_s = DEADLINE.as_secs_f32() / 2.0 + 2.0 * estimate.service();
        self.standing.is_heavy
            && self.standing.priority != Priority::Accepted
            && self.left.as_secs_f32() > kept_s
    }
}
