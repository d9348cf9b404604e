//! Deciding where a job's next blocks come from: the plan's peer, then the store, then the lane.

use std::time::Duration;

use super::fetch::{Fetch, Haste, PeerFetch, Sources, StoreFetch, Target};
use super::job::{LaneNeed, PrefillJob};
use super::outbox::Outbox;
use super::pace::time_for;
use crate::scheduler::SHORT_TOKENS;
use crate::wire::{Member, Paces, Plan, RelayTerms, Update};
use crate::{BLOCK_TOKENS, Time};

/// The first pause between requests for a new plan. It doubles, since the danger is a twin that
/// arrived elsewhere at the same moment.
const FIRST_REPLAN: Duration = Duration::from_millis(10);

/// A job's dealings with its router about where to get blocks.
pub struct Planning {
    tried_peers: Vec<Member>,
    replan_at: Time,
    pause: Duration,
}

impl Planning {
    pub fn new(now: Time) -> Self {
        Self { tried_peers: Vec::new(), replan_at: now + FIRST_REPLAN, pause: FIRST_REPLAN }
    }
}

impl PrefillJob {
    /// Turns to the plan's peer, if it is new and has more than this job is about to get anyway.
    pub fn replan(&mut self, plan: Plan, out: &mut Outbox) {
        let tried = &self.planning.tried_peers;
        let is_new = plan.peer.as_ref().is_some_and(|peer| !tried.contains(peer));
        let is_computing = self.lane == Some(LaneNeed::Required(self.position()));
        if is_new && is_computing && plan.peer_to as usize > self.position() {
            self.plan = plan;
            self.drop_fetch(out);
        }
    }

    pub fn drop_fetch(&mut self, out: &mut Outbox) {
        if let Some(mut fetch) = self.fetch.take() {
            fetch.cancel(out);
        }
    }

    /// Decides what the job needs next when no other job here gets its next block. Returns when to
    /// decide again.
    pub fn steer(&mut self, now: Time, sources: &Sources<'_>, out: &mut Outbox) -> Option<Time> {
        (self.lane, self.shared_to) = (None, 0);
        if !self.is_located() {
            return self.ask_for_tokens(now, out);
        }
        while self.position() < self.end() {
            match &mut self.fetch {
                Some(Fetch::Store(_)) => return self.steer_store(now, sources, out),
                Some(Fetch::Peer(fetch)) => {
                    fetch.ask(now, sources, out);
                    if fetch.next_arrival().is_some() {
                        return None;
                    }
                    if let Some(until) = fetch.awaited_until(sources.delays).filter(|&it| now < it)
                    {
                        return Some(until);
                    }
                }
                None => {}
            }
            self.drop_fetch(out);
            self.fetch = Some(self.next_fetch(now, sources, out));
        }
        self.compute_at_pin(now, out)
    }

    fn next_fetch(&mut self, now: Time, sources: &Sources<'_>, out: &mut Outbox) -> Fetch {
        let from = self.position();
        if let Some(peer) = self.plan.peer.take().filter(|_| self.plan.peer_to as usize > from) {
            self.planning.tried_peers.push(peer.clone());
            let asked = (peer, self.terms.rank);
            return Fetch::Peer(PeerFetch::new(now, asked, (&self.span, from), sources, out));
        }
        let credit = (self.plan.store_to as usize, std::mem::take(&mut self.plan.relays));
        let mut fetch = StoreFetch::new(now, from..self.end(), credit, sources, out);
        self.staging.ranges().for_each(|blocks| fetch.got(blocks));
        Fetch::Store(fetch.into())
    }

    fn steer_store(&mut self, now: Time, sources: &Sources<'_>, out: &mut Outbox) -> Option<Time> {
        self.haste = self.judge_haste(now, sources);
        let (position, is_late) = (self.position(), self.haste == Haste::Late);
        let terms = RelayTerms { tenant: self.owner.tag, share: self.terms.share, is_late };
        let Some(Fetch::Store(fetch)) = &mut self.fetch else { return None };
        let is_helped = self.haste != Haste::None || sources.is_link_shared;
        let computable = self.tokens_from.max(if is_helped { 0 } else { fetch.stored_to() });
        fetch.ask_anchors(&self.span, computable, sources, out);
        let relays_due = fetch.ask(now, &self.span, (self.haste, terms), sources, out);

        let has_tokens = position >= self.tokens_from;
        let awaited = fetch.awaited_until(now, position, has_tokens, sources.delays);
        let awaited = awaited.filter(|&until| now < until);
        if awaited.is_none() && fetch.unfetched_from(position) > 0 {
            return self.compute_at_pin(now, out).into_iter().chain(relays_due).min();
        }
        let need = |end: usize| match fetch.lacks(end) {
            true => Some(LaneNeed::Required(end)),
            false => (end >= computable && end < fetch.stored_to()).then_some(LaneNeed::Spare(end)),
        };
        let ends =
            self.staging.ends().filter(|&end| (self.tokens_from..self.span.end()).contains(&end));
        self.lane = ends.filter(|&end| fetch.lacking_from(end) > 0).find_map(need);
        awaited.into_iter().chain(relays_due).min()
    }

    fn judge_haste(&self, now: Time, sources: &Sources<'_>) -> Haste {
        let Some(Fetch::Store(fetch)) = &self.fetch else { return Haste::None };
        let paces = sources.delays.slow(now, sources.paces);
        let paces =
            Paces { peer: if fetch.has_relays() { paces.peer } else { paces.store }, ..paces };
        // Nobody could have had the new tail sooner than its compute takes.
        let new = self.end().saturating_sub(fetch.reach()) * BLOCK_TOKENS + self.rest().len();
        let target = Target(self.target.0 + time_for(new, paces.compute));
        target.haste(now, fetch.expected_blocks() * BLOCK_TOKENS, self.tokens_to_compute(), &paces)
    }

    fn compute_at_pin(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        if self.position() < self.tokens_from {
            return self.ask_for_tokens(now, out);
        }
        self.lane = Some(LaneNeed::Required(self.position()));
        if self.tokens_to_compute() < SHORT_TOKENS as usize {
            return None;
        }
        if self.planning.replan_at <= now {
            out.update(self.ticket, Update::NeedPlan { held: self.position() as u32 });
            self.planning.pause *= 2;
            self.planning.replan_at = now + self.planning.pause;
        }
        Some(self.planning.replan_at)
    }
}
