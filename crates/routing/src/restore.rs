//! What a worker is given so that it can bring a long context back from the store in time.
//!
//! It is only offered: the worker decides from moment to moment how much of it to use.

use std::sync::Arc;

use super::{Candidate, Pool, Query};
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Member, Paces, Plan};

/// So many relays are named. A read uses three at a time, and busy ones decline at once.
const RELAYS_NAMED: usize = 24;
/// A relay has at least this part of the reader's own pace, since the read ends with its slowest part.
const RELAYS_PACE: f32 = 0.85;

impl Pool {
    /// Adds relays to a plan that reads the store. Returns the block from which to send tokens,
    /// which is the first that no worker holds, since the lane may compute onwards from there.
    pub(super) fn hasten(
        &self,
        query: &Query<'_>,
        chosen: &Candidate,
        paces: &Paces,
        plan: &mut Plan,
    ) -> u32 {
        let from = (chosen.tokens.fast / BLOCK_TOKENS as u32).max(plan.peer_to);
        let reads = plan.store_to > from || !plan.past_holes.is_empty();
        if reads && paces.peer > paces.store && self.catalog().is_none() {
            plan.relays = self.relays(query, chosen.slot);
        }
        from
    }

    /// The worker's neighbours in the list, so that it keeps links to few peers, least busy first.
    fn relays(&self, query: &Query<'_>, of: Slot) -> Vec<Member> {
        let slots = Arc::clone(&self.common.lock().slots);
        let (before, after) = slots.split_at(slots.iter().position(|&it| it == of).unwrap_or(0));
        let others = after.iter().skip(1).chain(before).take(RELAYS_NAMED);
        let least_share = RELAYS_PACE * self.shortage(of).share;
        let backlog = |&slot: &Slot| {
            self.endpoints.read(slot, |endpoint| {
                let seconds = endpoint.load.inbound.seconds() + endpoint.load.outbound;
                let is_fit = endpoint.is_open()
                    && endpoint.is_good_source(query, slot)
                    && endpoint.load.share() >= least_share;
                is_fit.then(|| (seconds, endpoint.member.clone()))
            })
        };
        let alive = others.filter(|&&slot| query.leases.is_responsive(slot, query.now));
        let mut relays: Vec<_> = alive.filter_map(backlog).collect();
        relays.sort_by(|a, b| a.0.total_cmp(&b.0));
        relays.into_iter().map(|(_, member)| member).collect()
    }
}
