//! Copies for a worker that has joined a busy fleet.
//!
//! Requests follow their blocks, and none gains enough to pay for a copy until its worker's queue
//! is long. So a new worker would get only cold prompts. Instead it fetches the prefixes that some
//! requests find elsewhere, which are the hot ones by that very fact, and later turns may choose it.

use std::sync::Arc;
use std::time::Duration;

use super::endpoints::Endpoint;
use super::{Pool, Query, Route};
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::names::Needs;
use quillpath_core::scheduler::{Priority, SHORT_TOKENS, Standing};
use quillpath_core::wire::{Plan, Slot, Terms};

/// It is compared with so many workers.
const SAMPLE: usize = 64;
/// A fleet that computes for less of its time than this has no need of help. Workers count by their
/// work, or many newcomers would make it seem idle.
const BUSY: f32 = 0.3;
/// It has its share with this part of the mean worker's turns.
const ENOUGH: f32 = 0.8;
/// Neither link may have more copying than this before it.
const MOST_BACKLOG_S: f32 = 0.1;
const MOST_WAIT: Duration = Duration::from_secs(2);

impl Pool {
    /// Whether a worker lacks its share of a busy fleet's turns, and could fetch something now.
    pub fn lacks_work(&self, slot: Slot) -> bool {
        let work = |it: &Endpoint| {
            let busy = it.load.effort.compute();
            it.is_open().then_some([1.0, busy, busy * busy, it.load.compute.short_share])
        };
        let slots = Arc::clone(&self.common.lock().slots);
        let sample = slots.iter().filter_map(|&it| self.endpoints.read(it, work)).take(SAMPLE);
        let add = |sums: [f32; 4], it: [f32; 4]| std::array::from_fn(|at| sums[at] + it[at]);
        let [workers, computing, weighted, turns] = sample.fold([0.0; 4], add);
        let is_idle = |it: &Endpoint| {
            let can_fetch = it.load.paces.peer > 0.0 && it.load.inbound.seconds() < MOST_BACKLOG_S;
            Some(
                it.is_open() && can_fetch && it.load.compute.short_share < ENOUGH * turns / workers,
            )
        };
        weighted > BUSY * computing && self.endpoints.read(slot, is_idle) == Some(true)
    }

    /// Notice for a `newcomer` of the blocks that a request found on its `route`, unless it has them
    /// or could not answer that request. The route is to the end of those blocks.
    pub fn introduce(
        &self,
        query: &Query<'_>,
        needs: &Needs,
        route: &Route,
        newcomer: Slot,
    ) -> Option<Route> {
        let held = query.lookup.overlap(newcomer);
        let [lacking, found] =
            [route.held.saturating_sub(held), route.held].map(|it| it * BLOCK_TOKENS as u32);
        let is_able = |it: &Endpoint| {
            // An engine is sent the whole request, and computes the rest of its prompt.
            Some(it.load.offer.as_ref().is_none_or(|offer| {
                let is_turn = query.tokens as u32 - found < SHORT_TOKENS;
                is_turn
                    && offer.moves_blocks
                    && offer.role.is_none()
                    && offer.serves(query.tenant)
                    && needs.are_met_by(offer)
            }))
        };
        if lacking < SHORT_TOKENS
            || !query.is_credited(newcomer)
            || !self.endpoints.read(newcomer, is_able)?
        {
            return None;
        }
        let peer = self.endpoints.read(route.slot, |it| {
            let is_free = it.is_good_source(query, route.slot) && it.load.outbound < MOST_BACKLOG_S;
            is_free.then(|| it.member.clone())
        })?;
        let standing = Standing { priority: Priority::Batch, ..route.terms.standing };
        Some(Route {
            slot: newcomer,
            held,
            expected: held,
            plan: Plan {
                peer: Some(peer),
                peer_to: route.held,
                store_to: route.held,
                ..Plan::default()
            },
            terms: Terms { max_wait: MOST_WAIT, standing, ..route.terms },
            compute_from: route.held,
            ping: None,
            ..route.clone()
        })
    }
}
