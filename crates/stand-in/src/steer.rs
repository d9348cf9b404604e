//! Deciding where a job's next blocks come from: the plan's peer, then the store, then the lane.

use std::time::Duration;

use super::fetch::{Fetch, MOST_LAG, PeerFetch, Sources, StoreFetch};
use super::job::{LaneNeed, PrefillJob};
use super::outbox::Outbox;
use quillpath_core::Time;
use quillpath_core::scheduler::SHORT_TOKENS;
use quillpath_core::wire::{Member, Plan, Update};

/// The first pause between requests for a new plan. It doubles, since the danger is a twin that
/// arrived elsewhere at the same moment.
const FIRST_REPLAN: Duration = Duration::from_millis(10);

/// A job's dealings with its router about where to get blocks.
pub struct Planning {
    tried_peers: Vec<Member>,
    /// The time that peers have cost it, by its own fetches or by those that it waited for.
    peer_lag: Duration,
    replan_at: Option<Time>,
    pause: Duration,
}

impl Planning {
    pub fn new(now: Time) -> Self {
        let (tried_peers, peer_lag) = Default::default();
        Self { tried_peers, peer_lag, replan_at: Some(now + FIRST_REPLAN), pause: FIRST_REPLAN }
    }
}

impl PrefillJob {
    /// Turns to the plan's peer, if it is new and has more than this job is about to get anyway.
    pub fn replan(&mut self, plan: Plan, out: &mut Outbox) {
        let tried = &self.planning.tried_peers;
        let is_new = plan.peer.as_ref().is_some_and(|peer| !tried.contains(peer));
        let is_computing = self.lane == Some(LaneNeed::Next);
        if is_new && is_computing && plan.peer_to as usize > self.position() {
            self.plan = plan;
            self.drop_fetch(out);
        }
    }

    /// Notes that `leader` gets the next block for both, so that a slow peer is paid for only once.
    pub fn share_peer_lag(&mut self, now: Time, leader: &mut Self) {
        match &leader.fetch {
            Some(Fetch::Peer(fetch)) => self.set_peer_lag(fetch.lag(now).min(now - self.arrived)),
            Some(Fetch::Store(_)) => {}
            // It has just taken over.
            None => leader.set_peer_lag(leader.peer_lag(now).max(self.peer_lag(now))),
        }
    }

    fn peer_lag(&self, now: Time) -> Duration {
        match &self.fetch {
            Some(Fetch::Peer(fetch)) => fetch.lag(now),
            _ => self.planning.peer_lag,
        }
    }

    fn set_peer_lag(&mut self, lag: Duration) {
        self.planning.peer_lag = lag;
        if let Some(Fetch::Peer(fetch)) = &mut self.fetch {
            fetch.set_lag(lag);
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
                    fetch.ask(sources, out);
                    if fetch.next_arrival().is_some() {
                        return None;
                    }
                    let until = fetch.awaited_until(now, sources.delays);
                    if until.is_some_and(|it| now < it) {
                        return until;
                    }
                    self.planning.peer_lag = fetch.lag(now);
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
        // No other peer is tried either, since the slow link may be this worker's own.
        if self.planning.peer_lag >= MOST_LAG {
            (self.plan.peer, self.planning.replan_at) = (None, None);
        }
        if let Some(peer) = self.plan.peer.take().filter(|_| self.plan.peer_to as usize > from) {
            self.planning.tried_peers.push(peer.clone());
            let asked = (peer, self.terms.rank);
            let mut fetch = PeerFetch::new(now, asked, (&self.span, from), sources, out);
            fetch.set_lag(self.planning.peer_lag);
            return Fetch::Peer(fetch);
        }
        let mut fetch = StoreFetch::new(now, from..self.end(), &mut self.plan, sources, out);
        self.staging.ranges().for_each(|blocks| fetch.got(blocks));
        Fetch::Store(fetch.into())
    }

    pub(super) fn compute_at_pin(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        if self.position() < self.tokens_from {
            return self.ask_for_tokens(now, out);
        }
        self.lane = Some(LaneNeed::Next);
        if self.tokens_to_compute() < SHORT_TOKENS as usize {
            return None;
        }
        if self.planning.replan_at? <= now {
            out.update(self.ticket, Update::NeedPlan { held: self.position() as u32 });
            self.planning.pause *= 2;
            self.planning.replan_at = Some(now + self.planning.pause);
        }
        self.planning.replan_at
    }
}
