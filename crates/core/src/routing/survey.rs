//! Where in the fleet one prompt's blocks are, or are about to be.

use super::Query;
use super::claims::Claimant;
use super::seats::Seats;
use crate::BLOCK_TOKENS;
use crate::index::Slot;
use crate::wire::{Paces, Plan, TokenSources};

/// What the index says of one prompt.
pub struct Holders {
    /// Credited workers by the blocks that they hold, deepest first.
    pub(super) deepest: Vec<(Slot, u32)>,
}

/// The holders and claimants of one prompt.
pub(super) struct Survey {
    pub holders: Vec<(Slot, u32)>,
    pub claimants: Vec<Claimant>,
    /// How far the best of them reaches.
    pub peer_to: u32,
    /// How far the store reaches on from there.
    pub store_to: u32,
}

impl Survey {
    pub fn new(query: &Query<'_>, holders: &Holders, claimants: Vec<Claimant>) -> Self {
        let mut survey =
            Self { holders: holders.deepest.clone(), claimants, peer_to: 0, store_to: 0 };
        survey.peer_to = survey.sources().map(|(_, to)| to).max().unwrap_or(0);
        survey.store_to = query.stored_to(survey.peer_to);
        survey
    }

    pub fn sources(&self) -> impl Iterator<Item = (Slot, u32)> {
        let claimants = self.claimants.iter().map(|claimant| (claimant.slot, claimant.to));
        self.holders.iter().copied().chain(claimants)
    }

    /// The tokens that nobody holds or is getting.
    pub fn uncached(&self, query: &Query<'_>) -> u32 {
        query.tokens as u32 - self.store_to * BLOCK_TOKENS as u32
    }

    /// How far a worker that holds `held` blocks will get without this request.
    pub fn coming(&self, slot: Slot, held: u32) -> u32 {
        let claimed = self.claimants.iter().find(|claimant| claimant.slot == slot);
        claimed.map_or(held, |claimant| claimant.to.max(held))
    }

    /// Where a worker with the first `own` blocks would get a prompt.
    pub fn tokens(&self, query: &Query<'_>, own: u32, paces: &Paces) -> TokenSources {
        let peer_to = if paces.peer > 0.0 { self.peer_to.max(own) } else { own };
        let store_to = if paces.store > 0.0 { query.stored_to(peer_to) } else { peer_to };
        let [fast, peer, store] =
            [own, peer_to - own, store_to - peer_to].map(|blocks| blocks * BLOCK_TOKENS as u32);
        TokenSources { fast, peer, store, computed: query.tokens as u32 - fast - peer - store }
    }

    /// The quickest way for the worker in `to` to get the blocks after its first `own`.
    pub fn plan(
        &self,
        query: &Query<'_>,
        (to, own): (Slot, u32),
        paces: &Paces,
        seats: &Seats,
    ) -> (Plan, Option<Slot>) {
        let tokens = |from: u32, to: u32| to.saturating_sub(from) as usize * BLOCK_TOKENS;
        // What a peer leaves over comes from the store as far as that reaches, and is then computed.
        let rest_s = |from: u32| {
            let stored_to = query.stored_to(from);
            paces.copy_s(0, tokens(from, stored_to))
                + tokens(stored_to, self.store_to) as f32 / paces.compute
        };
        let mut best = (f32::INFINITY, None);
        for (slot, reach) in self.sources().filter(|&(slot, reach)| slot != to && reach > own) {
            let Some((outbound, source)) = seats.read(slot, |seat| {
                seat.is_good_source(query.now).then(|| (seat.load.outbound, seat.member.clone()))
            }) else {
                continue;
            };
            let copy = outbound + paces.copy_s(tokens(own, reach), 0);
            let seconds = if copy < best.0 { copy + rest_s(reach) } else { copy };
            if seconds < best.0 {
                best = (seconds, Some((slot, source, reach)));
            }
        }
        match best {
            (seconds, Some((slot, source, peer_to)))
                if paces.peer > 0.0 && seconds < rest_s(own) =>
            {
                let peer = Some(source);
                (Plan { peer, peer_to, store_to: query.stored_to(peer_to) }, Some(slot))
            }
            _ => (Plan { peer: None, peer_to: 0, store_to: query.stored_to(own) }, None),
        }
    }
}
