//! What a worker is given so that it can bring a long context back from the store in time.
//!
//! It is only offered: the worker decides from moment to moment how much of it to use.

use std::sync::Arc;

use super::{Candidate, Pool, Query};
use crate::BLOCK_TOKENS;
use crate::index::Slot;
use crate::wire::{Member, Paces, Plan};

/// A read that is expected to end within so many seconds needs no help from the lane, or relays.
const LANE_AFTER_S: f32 = 0.3;
const RELAYS_AFTER_S: f32 = 0.45;
/// Of so many workers, the least busy are named as relays. Some will have found other work.
const RELAY_SAMPLE: usize = 32;
const RELAYS_NAMED: usize = 8;
/// A worker with more seconds of copying than this is not asked.
const RELAY_BACKLOG_S: f32 = 3.0;
/// A relay takes the link from a copy that is late anyway, but not from one that is pressing.
const PRESSING_WEIGHT: f32 = 5.0;

impl Pool {
    /// Adds relays to the plan of a slow read. Returns the block from which to send tokens: the
    /// lane goes on from the blocks that come before the read.
    pub(super) fn hasten(
        &self,
        query: &Query<'_>,
        chosen: &Candidate,
        paces: &Paces,
        plan: &mut Plan,
    ) -> u32 {
        let from = (chosen.tokens.fast / BLOCK_TOKENS as u32).max(plan.peer_to);
        let stored = plan.store_to.saturating_sub(from);
        let seconds = chosen.estimate.link.wait + chosen.estimate.copy.seconds;
        if stored == 0 || seconds < LANE_AFTER_S {
            return from.max(plan.store_to);
        }
        if seconds >= RELAYS_AFTER_S && paces.peer > paces.store {
            plan.relays = self.relays(query, chosen.slot);
        }
        from
    }

    /// The sample is the worker's neighbours in the list, so that it keeps links to few peers.
    fn relays(&self, query: &Query<'_>, of: Slot) -> Vec<Member> {
        let slots = Arc::clone(&self.common.lock().slots);
        let (before, after) = slots.split_at(slots.iter().position(|&it| it == of).unwrap_or(0));
        let others = after.iter().skip(1).chain(before).take(RELAY_SAMPLE);
        let backlog = |&slot: &Slot| {
            self.endpoints.read(slot, |endpoint| {
                let load = &endpoint.load;
                let seconds =
                    load.inbound.seconds() + load.outbound + PRESSING_WEIGHT * load.pressing;
                let is_fit = endpoint.is_open() && endpoint.is_good_source(query.now);
                (is_fit && seconds < RELAY_BACKLOG_S).then(|| (seconds, endpoint.member.clone()))
            })
        };
        let alive = others.filter(|&&slot| query.leases.is_responsive(slot, query.now));
        let mut relays: Vec<_> = alive.filter_map(backlog).collect();
        relays.sort_by(|a, b| a.0.total_cmp(&b.0));
        relays.into_iter().take(RELAYS_NAMED).map(|(_, member)| member).collect()
    }
}
