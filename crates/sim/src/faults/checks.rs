//! The five promises, and that nothing is left behind.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::wire::Slot;
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, Tenant, Time};
use quillpath_load::measure::Outcome;
use quillpath_load::{Request, Segment};
use quillpath_stand_in::Worker;

use super::Schedule;
use crate::Cluster;
use crate::message::NodeId;
use crate::model::Prompt;
use crate::nodes::{Audit, Body, Exchange, Node, Router};

const LONGEST_WAIT: Duration = Duration::from_secs(10);
const STALEST_CREDIT: Duration = Duration::from_secs(5);
/// A router that has just started or woken may have heard from no worker yet.
const CATCHING_UP: Duration = Duration::from_secs(1);
const SHOWN_BREACHES: usize = 20;

/// What one or many schedules showed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Findings {
    pub breaches: Vec<String>,
    pub faults: usize,
    pub answered: usize,
    /// Refusals, and streams that ended in an error.
    pub refused: usize,
    /// Requests that were answered by a later worker or router than their first.
    pub failed_over: usize,
    pub longest_wait: Duration,
    pub stalest_credit: Duration,
}

impl Findings {
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.breaches.extend(other.breaches);
        Self {
            breaches: self.breaches,
            faults: self.faults + other.faults,
            answered: self.answered + other.answered,
            refused: self.refused + other.refused,
            failed_over: self.failed_over + other.failed_over,
            longest_wait: self.longest_wait.max(other.longest_wait),
            stalest_credit: self.stalest_credit.max(other.stalest_credit),
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.breaches.iter().take(SHOWN_BREACHES).try_for_each(|it| writeln!(f, "{it}"))?;
        let Self { faults, answered, refused, failed_over, longest_wait, stalest_credit, .. } =
            self;
        write!(
            f,
            "{} breaches in {faults} faults. {answered} requests answered ({failed_over} after \
             failing over), {refused} refused. Longest wait {longest_wait:.2?}, stalest credit \
             {stalest_credit:.2?}.",
            self.breaches.len()
        )
    }
}

pub struct Checker<'a> {
    schedule: &'a Schedule,
    start: Time,
    /// The openings, and last one of them in a tenant that sends nothing.
    markers: Vec<Arc<Prompt>>,
    /// One for each worker and store.
    audits: Vec<Audit>,
    findings: Findings,
}

/// The blocks of a prompt with which a router would credit each node.
fn credit(router: &Router, prompt: &Prompt, now: Time) -> Vec<(Slot, Range<u32>)> {
    let lookup = router.view.index.lookup(&prompt.keys);
    let usable = |slot| router.view.leases.is_credited(slot, now);
    let workers = lookup.deepest(usize::MAX, 0, usable).into_iter();
    workers.map(|(slot, held)| (slot, 0..held)).chain(lookup.store_ranges(usable)).collect()
}

fn in_flight(router: &Router, prompt: &Prompt, now: Time) -> Vec<(Slot, Range<u32>)> {
    router.view.query(now, prompt, |query| router.requests.pools[0].explain(query).0)
}

/// The leading tokens that two requests have in common.
fn common_tokens(a: &Request, b: &Request) -> u32 {
    let mut tokens = 0;
    for (a, b) in a.segments.iter().zip(&b.segments).take_while(|(a, b)| a.id == b.id) {
        tokens += a.tokens.min(b.tokens);
        if a.tokens != b.tokens {
            break;
        }
    }
    tokens
}

impl<'a> Checker<'a> {
    pub fn new(schedule: &'a Schedule, cluster: &Cluster) -> Self {
        let stranger = Request { tenant: Tenant::new("stranger"), ..schedule.openings[0].clone() };
        let markers = schedule.openings.iter().chain([&stranger]);
        let markers: Vec<_> = markers.map(|request| Arc::new(Prompt::new(request))).collect();
        let never = |prompt: &Arc<Prompt>| (prompt.clone(), vec![Time::ZERO; prompt.keys.len()]);
        let audit = |_| Arc::new(Mutex::new(markers.iter().map(never).collect()));
        let audits = (0..cluster.stores.end).map(audit).collect();
        let findings = Findings { faults: schedule.strikes.len(), ..Findings::default() };
        Self { schedule, start: cluster.world.now(), markers, audits, findings }
    }

    fn breach(&mut self, at: Time, what: String) {
        self.findings.breaches.push(format!("at {:.3?}, {what}", at - self.start));
    }

    /// Promise 4, and promise 3 for credit. Paused routers are looked at too: they may wake now.
    pub fn watch(&mut self, cluster: &mut Cluster) {
        for (id, audit) in self.audits.iter().enumerate() {
            if let Some(Node::Holder(holder)) = cluster.world.node_mut(id) {
                holder.uplink.audit.get_or_insert_with(|| audit.clone());
            }
        }
        let now = cluster.world.now();
        for (id, router) in cluster.routers.clone().filter_map(|id| Some((id, cluster.router(id)?)))
        {
            let mut stalest = (Duration::ZERO, 0);
            for (marker, prompt) in self.markers.iter().enumerate() {
                for (Slot(node), blocks) in credit(router, prompt, now) {
                    let audit = self.audits[node as usize].lock();
                    let last_held = &audit[marker].1[blocks.start as usize..blocks.end as usize];
                    // A chunk's last block is the first of it to go.
                    let ends = last_held.chunks(CHUNK_BLOCKS).filter_map(<[_]>::last);
                    stalest = stalest.max((now - *ends.min().unwrap_or(&now), node as NodeId));
                }
            }
            let claims = self.markers.iter().map(|prompt| in_flight(router, prompt, now));
            for (marker, claims) in claims.enumerate() {
                for (Slot(node), _) in claims {
                    let is_leased = router.view.leases.is_credited(Slot(node), now);
                    if !is_leased || marker + 1 == self.markers.len() {
                        let what =
                            format!("router {id} credited node {node} with work on {marker}");
                        self.findings.breaches.push(what);
                    }
                }
            }
            for node in 0..cluster.stores.end {
                let ways = [(id, node), (node, id)].map(|way| cluster.world.network.cuts.get(&way));
                for cut in ways.into_iter().flatten().filter(|cut| cut.contains(&now)) {
                    if router.view.leases.is_credited(Slot(node as u32), now) {
                        stalest = stalest.max((now - cut.start, node));
                    }
                }
            }
            let (age, node) = stalest;
            if age >= STALEST_CREDIT && self.findings.stalest_credit < STALEST_CREDIT {
                self.breach(now, format!("router {id} credited node {node}, {age:.1?} too late"));
            }
            self.findings.stalest_credit = self.findings.stalest_credit.max(age);
        }
    }

    /// Promises 1, 2, 3 and 5, as clients saw them.
    pub fn check_exchanges(&mut self, cluster: &Cluster, ended: &[Exchange]) {
        if cluster.open_requests() > 0 {
            self.breach(cluster.world.now(), "a request never ended".into());
        }
        for exchange in ended {
            let Exchange { number, longest_wait, .. } = *exchange;
            self.findings.longest_wait = self.findings.longest_wait.max(longest_wait);
            let is_late = longest_wait > LONGEST_WAIT;
            let lateness = is_late.then(|| format!("waited {longest_wait:.2?}"));
            for fault in self.judge(exchange).into_iter().chain(lateness) {
                self.breach(exchange.time.end, format!("request {number} {fault}"));
            }
        }
    }

    fn judge(&mut self, exchange: &Exchange) -> Option<String> {
        match exchange.outcome? {
            Outcome::Wrong => Some("got a wrong answer".into()),
            Outcome::Failed if self.schedule.has_room => {
                Some("ended in an error, though a worker could have finished it".into())
            }
            Outcome::Refused | Outcome::Failed => {
                self.findings.refused += 1;
                let had_room = self.schedule.has_room && !self.router_was_out(exchange);
                had_room.then(|| "was refused, though the fleet had room".into())
            }
            Outcome::Answered { first_token, sources } => {
                self.findings.answered += 1;
                self.findings.failed_over += usize::from(exchange.attempts > 1);
                // A later attempt may find the blocks of the first.
                let cached = sources.filter(|_| exchange.attempts == 1)?.cached();
                let own = self.own_tokens(exchange.number, first_token);
                (cached > own).then(|| format!("hit {cached} tokens, but its tenant sent {own}"))
            }
        }
    }

    fn router_was_out(&self, exchange: &Exchange) -> bool {
        let (sent, ended) = (exchange.time.start - self.start, exchange.time.end - self.start);
        self.schedule.strikes.iter().any(|strike| {
            let overlaps = strike.time.start < ended && sent < strike.time.end + CATCHING_UP;
            strike.node == exchange.router && strike.stops_node() && overlaps
        })
    }

    /// The most that a request shares with another of its tenant, sent before its first token.
    fn own_tokens(&self, number: usize, first_token: Duration) -> u32 {
        let requests = self.schedule.requests.iter().map(|(request, _)| request).enumerate();
        let request = &self.schedule.requests[number].0;
        let others = requests.filter(|&(index, other)| {
            index != number && other.tenant == request.tenant && other.at < request.at + first_token
        });
        others.map(|(_, other)| common_tokens(request, other)).max().unwrap_or(0)
    }

    /// Why the cluster is not yet at rest, with every router's credit exact.
    pub fn unrest(&self, cluster: &Cluster) -> Option<String> {
        let now = cluster.world.now();
        let bodies = (0..cluster.stores.end).filter_map(|id| Some((id, &cluster.holder(id)?.body)));
        for (id, body) in bodies.clone() {
            if matches!(body, Body::Worker(worker) if worker.jobs() > 0 || worker.is_spilling()) {
                return Some(format!("worker {id} was still busy"));
            }
        }
        for (id, router) in cluster.routers.clone().filter_map(|id| Some((id, cluster.router(id)?)))
        {
            let is_credited = |node| router.view.leases.is_credited(Slot(node as u32), now);
            let idle = router.requests.pools[0].loads().filter(|(_, load)| {
                let is_empty = load.compute.is_empty() && load.inbound.is_empty();
                let is_open = load.paces.compute > 0.0 && !load.draining;
                is_open
                    && is_empty
                    && load.in_flight.is_empty()
                    && load.outbound == 0.0
                    && load.memory.used + load.seats.used == 0
            });
            if idle.count() < cluster.workers.len() || !router.requests.is_empty() {
                return Some(format!("router {id} still counted load"));
            }
            if !(0..cluster.stores.end).all(is_credited) {
                return Some(format!("router {id} did not credit every node"));
            }
            for prompt in &self.markers {
                let mut credited = credit(router, prompt, now);
                credited.sort_by_key(|(slot, blocks)| (*slot, blocks.start));
                let held = bodies.clone().flat_map(|(id, body)| creditable(id, body, prompt));
                if !held.eq(credited) || !in_flight(router, prompt, now).is_empty() {
                    return Some(format!("router {id} did not credit exactly what was held"));
                }
            }
        }
        None
    }

    /// Checks that the healed cluster serves and hits again, and that no block is left pinned.
    pub fn finish(mut self, cluster: &mut Cluster) -> Findings {
        if let Some(unrest) = self.unrest(cluster) {
            self.breach(cluster.world.now(), unrest);
        }
        let stranger = self.markers.len() - 1;
        if self.audits.iter().any(|it| it.lock()[stranger].1.iter().any(|&at| at > Time::ZERO)) {
            self.breach(cluster.world.now(), "a node held a block for a stranger".into());
        }
        let small = cluster.setup.fleet.blocks_per_worker * BLOCK_TOKENS as u32 / 2;
        // A fresh prompt, since damage to old blocks stays until they are used.
        let segments = vec![Segment { id: u64::MAX, tokens: small.min(1_024) }];
        let request = Request { segments, ..self.schedule.openings[0].clone() };
        let (whole, mut cached) = (request.prompt_tokens(), None);
        for _ in 0..2 {
            cached = match cluster.play([request.clone()].into_iter(), None)[..] {
                [Outcome::Answered { sources, .. }] => sources.map(|it| it.cached()),
                _ => None,
            };
        }
        if cached.is_none_or(|cached| cached + (BLOCK_TOKENS as u32) <= whole) {
            self.breach(cluster.world.now(), format!("a repeat hit {cached:?} of {whole} tokens"));
        }
        cluster.workers.clone().for_each(|id| cluster.change_worker(id, Worker::spill_all));
        cluster.run_for(Duration::from_secs(2));
        for id in cluster.workers.clone() {
            if matches!(&cluster.holder(id).map(|it| &it.body), Some(Body::Worker(it)) if it.blocks() > 0)
            {
                self.breach(cluster.world.now(), format!("worker {id} had blocks left pinned"));
            }
        }
        self.findings
    }
}

/// What a router should credit: all that a worker holds, and a store's whole chunks.
fn creditable(id: NodeId, body: &Body, prompt: &Prompt) -> Vec<(Slot, Range<u32>)> {
    let unit = if matches!(body, Body::Store(_)) { CHUNK_BLOCKS } else { 1 };
    let whole = |held: Range<usize>| held.start as u32..(held.end / unit * unit) as u32;
    let ranges = body.ranges(&prompt.keys).into_iter().map(whole);
    ranges.filter(|held| !held.is_empty()).map(|held| (Slot(id as u32), held)).collect()
}
