//! Where in the fleet one prompt's blocks are, or are about to be.

use std::ops::Range;

use super::Query;
use super::endpoints::{Endpoint, Endpoints};
use super::in_flight::Producer;
use quillpath_core::chain::BlockKind;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Load, Paces, Plan, TokenSources};
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS};

/// The holders and producers of one prompt.
pub(super) struct Survey {
    /// Credited workers by the blocks that they hold, deepest first.
    pub holders: Vec<(Slot, u32)>,
    pub producers: Vec<Producer>,
    /// How far the best of them reaches.
    pub peer_to: u32,
    /// How far the store reaches on from there.
    pub store_to: u32,
    /// The blocks that it holds beyond holes.
    pub past_holes: u32,
    /// How far a cache behind the engines may reach.
    pub shared_to: u32,
    /// Engines pass on only what they hold, and not what they are still computing.
    pub is_of_engines: bool,
}

fn block_kinds(load: &Load) -> &[BlockKind] {
    load.offer.as_ref().map_or(&[], |it| &it.block_kinds)
}

impl Survey {
    pub fn new(
        query: &Query<'_>,
        holders: Vec<(Slot, u32)>,
        producers: Vec<Producer>,
        kinds: &[BlockKind],
    ) -> Self {
        let (peer_to, store_to, past_holes, shared_to, is_of_engines) = Default::default();
        let mut survey =
            Self { holders, producers, peer_to, store_to, past_holes, shared_to, is_of_engines };
        survey.shun(query, kinds, |_| false);
        survey
    }

    /// Counts on no copy from the stand-ins that are shunned. Each can still use its own blocks.
    pub fn shun(
        &mut self,
        query: &Query<'_>,
        kinds: &[BlockKind],
        is_shunned: impl Fn(Slot) -> bool,
    ) {
        let others = self.sources().filter(|&(slot, _)| !is_shunned(slot));
        self.peer_to = others.map(|(_, to)| to).max().unwrap_or(0);
        self.store_to = query.stored_to(self.peer_to, kinds);
        self.past_holes =
            self.runs_past(query, self.store_to).iter().map(|it| it.end - it.start).sum();
    }

    /// An engine loads only a prefix, so nothing beyond a hole is of use to it.
    fn runs_past(&self, query: &Query<'_>, hole: u32) -> Vec<Range<u32>> {
        if self.is_of_engines {
            return Vec::new();
        }
        query.lookup.stored_past(hole, |slot| query.is_credited(slot))
    }

    /// The tokens that no node holds or is computing.
    pub fn uncached_tokens(&self, query: &Query<'_>) -> u32 {
        query.tokens as u32
            - (self.store_to.max(self.peer_to) + self.past_holes) * BLOCK_TOKENS as u32
    }

    pub fn sources(&self) -> impl Iterator<Item = (Slot, u32)> {
        let producers = self.producers.iter().map(|producer| (producer.slot, producer.to));
        self.holders.iter().copied().chain(producers)
    }

    /// The sources that others can copy from.
    fn lenders(&self) -> impl Iterator<Item = (Slot, u32)> {
        self.sources().take(if self.is_of_engines { self.holders.len() } else { usize::MAX })
    }

    /// How far a worker that holds `held` blocks will get without this request.
    pub fn coming(&self, slot: Slot, held: u32) -> u32 {
        let producer = self.producers.iter().find(|producer| producer.slot == slot);
        producer.map_or(held, |producer| producer.to.max(held))
    }

    /// Where a worker with the first `own` blocks would get a prompt.
    pub fn tokens(&self, query: &Query<'_>, own: u32, load: &Load) -> TokenSources {
        let (paces, kinds) = (&load.paces, block_kinds(load));
        let held = self.holders.first().map_or(0, |&(_, held)| held);
        let lent_to = if self.is_of_engines { held } else { self.peer_to };
        let peer_to = if paces.peer > 0.0 { lent_to.max(own) } else { own };
        // A cache that takes only evicted blocks lacks those that another engine still holds.
        let shared_to =
            if self.peer_to < peer_to + CHUNK_BLOCKS as u32 { self.shared_to } else { 0 };
        let store_to = if paces.store > 0.0 {
            query.stored_to(peer_to, kinds).max(shared_to)
        } else {
            peer_to
        };
        let past_holes =
            if paces.store > 0.0 && store_to == self.store_to { self.past_holes } else { 0 };
        let [fast, peer, store] = [own, peer_to - own, store_to - peer_to + past_holes]
            .map(|blocks| blocks * BLOCK_TOKENS as u32);
        TokenSources { fast, peer, store, computed: query.tokens as u32 - fast - peer - store }
    }

    /// The quickest way for the worker in `to` to get the blocks after its first `own`.
    pub fn plan(
        &self,
        query: &Query<'_>,
        (to, own): (Slot, u32),
        paces: &Paces,
        endpoints: &Endpoints,
        failed: &[Slot],
    ) -> (Plan, Option<Slot>) {
        let tokens = |from: u32, to: u32| to.saturating_sub(from) as usize * BLOCK_TOKENS;
        let kinds =
            &endpoints.read(to, |it| Some(block_kinds(&it.load).to_vec())).unwrap_or_default();
        let own_share = endpoints.read(to, |it| Some(it.load.share())).unwrap_or(1.0);
        // What a peer leaves over comes from the store as far as that reaches, and is then computed.
        let rest_s = |from: u32| {
            let stored_to = query.stored_to(from, kinds);
            paces.copy_s(0, tokens(from, stored_to))
                + tokens(stored_to, self.store_to) as f32 / paces.compute
        };
        let mut best = (f32::INFINITY, None);
        let others = self.lenders().filter(|(slot, _)| *slot != to && !failed.contains(slot));
        for (slot, reach) in others.filter(|&(_, reach)| reach > own) {
            let Some((outbound, share, source)) = endpoints.read(slot, |endpoint| {
                let Endpoint { load, member, .. } = endpoint;
                let is_good = endpoint.is_good_source(query, slot);
                is_good.then(|| (load.outbound, load.share(), member.clone()))
            }) else {
                continue;
            };
            // A copy goes at the pace of its slower end.
            let copy =
                (outbound + paces.copy_s(tokens(own, reach), 0)) * (own_share / share).max(1.0);
            let seconds = if copy < best.0 { copy + rest_s(reach) } else { copy };
            if seconds < best.0 {
                best = (seconds, Some((slot, source, reach)));
            }
        }
        let from_store = |from| {
            let store_to = query.stored_to(from, kinds);
            Plan { store_to, past_holes: self.runs_past(query, store_to), ..Plan::default() }
        };
        match best {
            (seconds, Some((slot, source, peer_to)))
                if paces.peer > 0.0 && seconds < rest_s(own) =>
            {
                (Plan { peer: Some(source), peer_to, ..from_store(peer_to) }, Some(slot))
            }
            _ => (from_store(own), None),
        }
    }
}
