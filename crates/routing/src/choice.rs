//! Finding the best worker for a request, and whether it may go there now.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::claim::PRICE_S;
use super::endpoints::{Endpoint, Unacknowledged};
use super::score::{JOINING_S, OWN_WORKER_S, decoding_s, level_engines, reading_s, starved_copy_s};
use super::sessions::Part;
use super::sides::Scope;
use super::survey::Survey;
use super::{Candidate, Common, LAST_RESORT, Pool, Query, Route};
use crate::admission::tuning::{
    GAIN, LAST_CALL, LEAST_SPARE, LINK_QUEUE_S, QUEUE_S, SHORT_HEADROOM, SMALL_PROMPT_S, SURPRISE_S,
};
use crate::admission::{Cost, Network, Ticket};
use quillpath_core::DEADLINE;
use quillpath_core::names::Needs;
use quillpath_core::scheduler::{Claim, Demand, Estimate, Priority, SHORT_TOKENS, Standing};
use quillpath_core::wire::Slot;
use quillpath_core::wire::{InFlightPrefix, Leg, Load, Paces, Plan, Rank, Terms};
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, TenantTag, Time};
use quillpath_index::stream::Leases;

/// The other workers that are looked at for a short job and for a long one. Only long jobs are
/// worth a wide search, and a sample keeps routers from all picking the same worker. A wide sample
/// is cut down to the size of a small one before it is weighed in full.
const SAMPLES: [usize; 2] = [4, 96];

/// An accepted answer that has waited for so long takes the memory of running ones, if it has to. The
/// rest of its time is for the others that do the same.
const DISPLACING_AFTER: Duration = Duration::from_secs(3);

/// The batches of a shorter stream take fewer packets than a copy of its prompt would.
const LONG_STREAM_TOKENS: usize = 50;

/// Why a request is not placed now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Obstacle {
    /// No worker has room, or the best one's queue is too long by so many seconds.
    Workers {
        excess_s: f32,
    },
    /// It is in line for the window.
    Network,
    /// It gives way to answers that have begun, or to an older request's claim.
    Stranded,
    /// The router is short of credit, and sees no worker that has the prompt.
    Credit,
    NoWorker,
}

/// The terms on which a request looks for a worker.
#[derive(Clone, Copy, Default)]
pub struct Search<'a> {
    pub rank: Rank,
    pub standing: Standing,
    /// The time that it has waited, and the time until its deadline.
    pub waited: Duration,
    pub left: Duration,
    /// The service of a request behind it in line that would be let in now, if any.
    pub offered_s: f32,
    /// There is an overload, and the request is not spared by it.
    pub is_shedding: bool,
    /// Whether a worker should hand the job back if it is much busier than the router thinks.
    pub is_choosy: bool,
    /// Only a stream is accepted before its end.
    pub is_streamed: bool,
    /// The tokens that its answer may have, or none if its client is resuming it.
    pub new_tokens: usize,
    /// It has not looked before.
    pub is_first: bool,
    /// It has a worker, and only looks for a better one.
    pub is_placed: bool,
    /// The worker that it is leaving, if that can be counted on for a copy although it has `failed`.
    pub lender: Option<Slot>,
    pub failed: &'a [Slot],
    pub needs: Option<&'a Needs>,
    pub scope: Option<Scope<'a>>,
}

impl Search<'_> {
    /// The longest wait at a worker that is worth beginning now. It grows as the request is held,
    /// so that newer requests cannot keep passing it.
    fn max_wait_s(&self, estimate: &Estimate) -> f32 {
        let patience_s = QUEUE_S + estimate.service() + self.gain().as_secs_f32();
        patience_s.min(self.left_s(estimate))
    }

    /// What being held has gained it. In a full fleet that is only its turn in line, so that the workers'
    /// queues stay short.
    fn gain(&self) -> Duration {
        if self.is_last_call() {
            self.left
        } else if self.is_paced() {
            Duration::from_secs_f32(self.offered_s.min(SMALL_PROMPT_S))
        } else {
            GAIN.mul_f32(self.waited.div_duration_f32((self.waited + self.left).max(DEADLINE)))
        }
    }

    fn is_last_call(&self) -> bool {
        self.left < LAST_CALL && !(self.is_paced() && self.is_shedding)
    }

    /// The seconds until a worker grants its link. A predicted wait leaves out the copies that a job
    /// would pass, so by that alone jobs would keep entering, and starve those where none is shed.
    fn link_excess_s(&self, estimate: &Estimate) -> f32 {
        let asks = estimate.copy.is_long && self.is_new() && !self.is_last_call();
        let queued_s: f32 = estimate.link.peers.iter().sum();
        if asks { queued_s - LINK_QUEUE_S } else { f32::NEG_INFINITY }
    }

    /// Work that has a worker, or has lost one, has been let in before.
    fn is_new(&self) -> bool {
        !self.is_placed && self.standing.priority >= Priority::Interactive
    }

    /// Only long streams send many packets, and one that has had a setback takes the quickest worker.
    fn may_prefer(&self) -> bool {
        let is_long = self.is_streamed && self.new_tokens >= LONG_STREAM_TOKENS;
        is_long && self.is_new() && self.failed.is_empty()
    }

    fn may_displace(&self) -> bool {
        self.standing.priority == Priority::Accepted && self.waited >= DISPLACING_AFTER
    }

    fn is_paced(&self) -> bool {
        self.standing.is_overloaded && self.is_new()
    }

    /// The longest wait at a worker that keeps the deadline.
    fn left_s(&self, estimate: &Estimate) -> f32 {
        let compute = estimate.compute.seconds;
        let counts = compute <= SMALL_PROMPT_S && self.standing.priority != Priority::Accepted;
        (self.left.as_secs_f32() - if counts { compute } else { 0.0 }).max(0.0)
    }

    fn takes(&self, candidate: &Candidate) -> bool {
        let estimate = &candidate.estimate;
        // Short jobs could go on passing one another, and leave seconds of work to drain. So all
        // of them count in a full fleet, and new work leaves room for turns.
        let most_s = QUEUE_S / if self.standing.is_turn { 2.0 } else { 5.0 };
        let is_full = self.is_paced()
            && !estimate.compute.is_long
            && estimate.lane.peers[0] > most_s + self.gain().as_secs_f32() / 2.0;
        let is_full = is_full || self.link_excess_s(estimate) > 0.0;
        !is_full && !candidate.is_claimed && estimate.is_within(self.max_wait_s(estimate))
    }
}

/// One decision's inputs.
struct Choice<'a> {
    pool: &'a Pool,
    query: &'a Query<'a>,
    survey: Survey,
    search: Search<'a>,
    slots: Arc<Vec<Slot>>,
    /// The router's own workers, if this request should prefer them.
    own: Option<Arc<[Slot]>>,
    rng: fastrand::Rng,
    /// This router's own, which its worker may not have reported yet.
    claim: Option<(Slot, Claim)>,
    /// The memory that the request must leave free.
    awaited_blocks: u64,
    /// The part of the time that the median worker's answers lose.
    usual_slip: f32,
    part: Option<Part>,
}

impl Pool {
    fn begin_choice<'a>(&'a self, query: &'a Query<'a>, search: Search<'a>) -> Choice<'a> {
        let (mut rng, slots, own, claim, usual_slip) = {
            let Common { slots, own, rng, claim, retries, .. } = &mut *self.common.lock();
            let own = (!own.is_empty() && search.may_prefer()).then(|| Arc::clone(own));
            (rng.fork(), Arc::clone(slots), own, claim.get(query.now), retries.usual_slip)
        };
        let slots = search.scope.map_or(slots, |it| it.side.slots.clone());
        let mut survey = self.survey(query, &search, rng.u64(..));
        if !search.failed.is_empty() && !survey.is_of_engines {
            survey.shun(query, &[], |slot| {
                search.failed.contains(&slot) && search.lender != Some(slot)
            });
        }
        let (pool, awaited_blocks, part) = (self, 0, None);
        Choice {
            pool,
            query,
            survey,
            search,
            slots,
            own,
            rng,
            claim,
            awaited_blocks,
            usual_slip,
            part,
        }
    }

    /// The workers that a search would begin with.
    pub(super) fn weigh(&self, query: &Query<'_>, search: Search<'_>) -> Vec<Candidate> {
        self.begin_choice(query, search).candidates()
    }

    /// Places a request on a worker that is wanted, and counts it there until that reports again.
    pub fn route(
        &self,
        query: &Query<'_>,
        search: Search<'_>,
        ticket: &Ticket,
        is_wanted: impl Fn(&Candidate) -> bool,
    ) -> Result<Route, Obstacle> {
        let mut choice = self.begin_choice(query, search);
        let uncached = choice.survey.uncached_tokens(query);
        let stored =
            (choice.survey.store_to.saturating_sub(choice.survey.peer_to)) * BLOCK_TOKENS as u32;
        // One worker's pace prices every request, so that tenants pay alike wherever they are served.
        let full_pace =
            |it: &Endpoint| it.is_open().then(|| it.load.paces.compute / it.load.share());
        let pace = choice.slots.iter().find_map(|&slot| self.endpoints.read(slot, full_pace));
        let pace = pace.unwrap_or(Paces::stand_in(1.0).compute);
        ticket.price(Cost {
            computed: uncached,
            cached: query.tokens as u32 - uncached,
            stored,
            pace,
        });
        // Most that have to wait for credit are spared the search.
        let compute_s = uncached as f32 / pace;
        choice.check_guess(choice.survey.peer_to * BLOCK_TOKENS as u32, compute_s)?;
        let network;
        (choice.search.standing, network) = ticket.look(query.now, search.standing.priority);
        choice.search.is_shedding = network.is_shedding;
        choice.awaited_blocks = network.awaited_blocks;
        // A job that is handed back has to be sent twice.
        choice.search.is_choosy &= !network.is_limited;
        let keeps_order = choice.search.is_paced();
        if keeps_order {
            choice.search.offered_s = ticket.offered_s();
        }
        // A copy that is not needed must not add to a shortage.
        choice.own.take_if(|_| keeps_order || network.is_limited);
        let best = choice.best(ticket, &network, &is_wanted)?;
        choice.check_guess(best.tokens.fast, compute_s)?;
        if network.lacks_seat && choice.search.is_new() {
            ticket.await_grant();
            return Err(Obstacle::Workers { excess_s: 0.0 });
        }
        choice.check_pace(&best)?;
        if keeps_order && ticket.gives_way(query.now) {
            return Err(Obstacle::Workers { excess_s: f32::EPSILON });
        }
        let lacking = query.tokens as u32 - best.tokens.fast;
        if !ticket.pass(query.now, choice.search.standing, lacking) {
            return Err(Obstacle::Network);
        }
        // Without a route, the worker has left since it was weighed.
        let Some(route) = choice.commit(&best) else {
            return self.route(query, search, ticket, is_wanted);
        };
        let ping = self.send(query.now, best.slot, ticket, &network, lacking);
        Ok(Route { ping, ..route })
    }

    /// Counts an order for so many tokens, and returns the ping that is to follow it.
    pub(super) fn send(
        &self,
        now: Time,
        slot: Slot,
        ticket: &Ticket,
        network: &Network,
        tokens: u32,
    ) -> Option<Time> {
        let ping = self.endpoints.write(slot, |it| it.delay.ping(now, tokens, network));
        ticket.sent(now, tokens, ping);
        ping.map(|_| now)
    }

    /// Whether any worker is known to be within reach at this moment.
    pub(super) fn is_in_reach(&self, now: Time, leases: &Leases) -> bool {
        let slots = Arc::clone(&self.common.lock().slots);
        !self.door.is_cut_off(now) && slots.iter().any(|&slot| leases.is_fresh(slot, now))
    }

    /// Whether to [shed](crate::admission::Door::turns_away) a request unread. A router that is cut
    /// off does not, since it has to say that instead.
    pub fn turns_away(&self, now: Time, tenant: TenantTag, leases: &Leases) -> bool {
        self.door.turns_away(now, tenant) && self.is_in_reach(now, leases)
    }

    pub fn is_shedding(&self, now: Time, tenant: TenantTag) -> bool {
        self.door.is_shedding(now, tenant)
    }

    /// The work in flight that routing would credit, and the candidates, best first.
    pub fn explain(&self, query: &Query<'_>) -> (Vec<(Slot, Range<u32>)>, Vec<Candidate>) {
        let search = Search { rank: Rank(u64::MAX), is_choosy: true, ..Search::default() };
        let mut candidates = self.weigh(query, search);
        candidates.sort_by(Candidate::order);
        let producers =
            self.in_flight.deepest(query.keys, usize::MAX, 0, |slot, _| query.is_credited(slot));
        let in_flight = producers.iter().map(|c| (c.slot, query.lookup.overlap(c.slot)..c.to));
        (in_flight.filter(|(_, blocks)| !blocks.is_empty()).collect(), candidates)
    }
}

impl Choice<'_> {
    /// The worker with the lowest score, if its queue is short enough. A worse one is not taken
    /// instead, since waiting for the best costs less, unless that would miss the deadline. A suspect one is the last resort.
    fn best(
        &mut self,
        ticket: &Ticket,
        network: &Network,
        is_wanted: &impl Fn(&Candidate) -> bool,
    ) -> Result<Candidate, Obstacle> {
        let Self { pool, query, search, .. } = *self;
        let mut candidates = self.candidates();
        let is_sound = |it: &Candidate| search.takes(it) && is_wanted(it) && !it.is_suspect;
        if !candidates.iter().any(is_sound) && self.may_search_all() {
            let others = self.sample().filter(|it| search.takes(it) && is_wanted(it));
            let others = shortlist(others.take(SAMPLES[1])).collect();
            candidates.extend(self.weigh(others));
        }
        if candidates.is_empty() {
            return Err(Obstacle::NoWorker);
        }
        if network.must_yield {
            return Err(Obstacle::Stranded);
        }
        if pool.catalog().is_some() {
            level_engines(&mut candidates);
            if !search.is_prefilled() {
                self.price_prefixes(&mut candidates);
            }
        } else if !search.is_placed
            && !candidates.iter().any(|it| it.can_pin_all || it.estimate.has_room && is_wanted(it))
        {
            self.claim_memory(&candidates);
            ticket.await_memory(query.now, query.keys.len() as u64);
        }
        candidates.retain(|it| it.estimate.has_room && is_wanted(it));
        // Such a wait is short, and no sign of an overload.
        let gives_way = candidates.extract_if(.., |it| it.is_claimed).count() > 0;
        if gives_way && candidates.is_empty() && !search.is_shedding {
            return Err(Obstacle::Stranded);
        }
        let (memory, loss) = {
            let Common { memory, retries, .. } = &*pool.common.lock();
            (*memory, retries.loss)
        };
        let first_new = query.keys.get(self.survey.store_to as usize).map(|key| key.short_hash());
        for it in &mut candidates {
            let penalty = |to: &Endpoint| {
                let joins = first_new.is_some_and(|it| to.load.next_blocks.contains(&it));
                Some(
                    network.penalty_s(query.now, &to.delay, it.tokens)
                        + memory.penalty_s(it, &to.load)
                        + starved_copy_s(it, loss)
                        + reading_s(&to.load, query.tokens, network)
                        - if joins { JOINING_S } else { 0.0 },
                )
            };
            it.score += pool.endpoints.read(it.slot, penalty).unwrap_or(0.0);
            if self.is_preferred(it) {
                // This copy saves more packets than it takes, so queues are no reason against it.
                it.score -= OWN_WORKER_S + network.copy_penalty_s(it.tokens.peer + it.tokens.store);
            }
        }
        let best = |is_suspect| {
            let is_late = |it: &Candidate| it.estimate.wait() > search.left_s(&it.estimate);
            let alike = candidates.iter().filter(|it| it.is_suspect == is_suspect);
            alike.min_by(|a, b| is_late(a).cmp(&is_late(b)).then(a.order(b)))
        };
        let best = [best(false), best(true)].into_iter().flatten();
        let excess = |it: &Candidate| {
            let estimate = &it.estimate;
            (estimate.wait() - search.max_wait_s(estimate)).max(search.link_excess_s(estimate))
        };
        if best.clone().next().is_some_and(|it| search.link_excess_s(&it.estimate) > 0.0) {
            ticket.await_grant();
        }
        let excess_s = best.clone().map(excess).next().unwrap_or(0.0);
        best.copied().find(|it| search.takes(it)).ok_or(Obstacle::Workers { excess_s })
    }

    /// No request is held for the sake of the router's own workers.
    fn is_preferred(&self, candidate: &Candidate) -> bool {
        self.own.as_ref().is_some_and(|own| own.binary_search(&candidate.slot).is_ok())
            && self.search.takes(candidate)
            && !self.is_guess(candidate.tokens.fast)
    }

    /// A hit is a fact, but a miss is one only if the lookup could see the fleet. A conversation that
    /// is placed blindly is copied or computed again, and that work costs yet more credit.
    fn is_guess(&self, held_tokens: u32) -> bool {
        let Self { query, search, .. } = self;
        query.tokens as u32 - held_tokens >= SHORT_TOKENS
            && !search.is_placed
            && search.standing.priority != Priority::Accepted
            && query.leases.may_overlook(query.lookup, query.now)
            && !query.leases.sight(query.now).is_cut_off()
    }

    /// A guess is the last resort, and is rationed.
    fn check_guess(&self, held_tokens: u32, compute_s: f32) -> Result<(), Obstacle> {
        let spare_s = self.search.left.as_secs_f32() - compute_s.min(SMALL_PROMPT_S);
        let may_guess = || {
            spare_s <= LAST_RESORT.as_secs_f32()
                && self.pool.common.lock().guesses.has_one(self.query.now)
        };
        if self.is_guess(held_tokens) && !may_guess() { Err(Obstacle::Credit) } else { Ok(()) }
    }

    /// Adds to engines' scores what the choice means for the requests that will follow this one.
    fn price_prefixes(&mut self, engines: &mut [Candidate]) {
        let Self { pool, query, survey, search, rng, part, .. } = self;
        let sharing = {
            let sessions = &mut pool.sessions.lock();
            *part =
                sessions.part(query, survey, search.needs.map(|it| it.task).unwrap_or_default());
            part.inspect(|&part| sessions.reprice(query.now, part, engines, rng));
            part.map(|part| sessions.sharing(part, engines))
        };
        let by_sessions = |it: &Candidate| sharing.as_ref().map_or(0.0, |tokens| tokens(it));
        pool.popularity.lock().reprice(query, survey, engines, search.is_first, by_sessions);
    }

    /// In a full fleet, a cold prompt waits until the compute that short jobs leave would soon finish
    /// the fleet's backlog. Some workers then stay free for the short ones.
    fn check_pace(&mut self, best: &Candidate) -> Result<(), Obstacle> {
        let (search, estimate) = (self.search, &best.estimate);
        if !search.is_paced()
            || search.standing.is_turn
            || !estimate.compute.is_long
            || search.offered_s > 0.0
        {
            return Ok(());
        }
        let (mut work_s, mut spare) = ([0.0; 2], [f32::EPSILON; 2]);
        // The workers that have no long job, less those that short jobs need.
        let mut idle = 0.0;
        for Candidate { estimate: Estimate { lane, .. }, .. } in self.sample().take(SAMPLES[1]) {
            idle += f32::from(lane.rivals[1] == 0.0) - SHORT_HEADROOM * (1.0 - lane.spare);
            for length in 0..2 {
                work_s[length] += lane.peers[length];
                spare[length] += lane.spare.max(LEAST_SPARE[length]);
            }
        }
        let drain_s = work_s[0] / spare[0] + work_s[1] / spare[1];
        let patience_s = QUEUE_S + estimate.service().min(SMALL_PROMPT_S) / 2.0;
        let excess_s = drain_s - patience_s - search.gain().as_secs_f32();
        if excess_s > 0.0 && idle < 0.75 { Err(Obstacle::Workers { excess_s }) } else { Ok(()) }
    }

    fn claim_memory(&self, candidates: &[Candidate]) {
        let Self { pool, query, search, .. } = self;
        let used = |it: &Candidate| {
            pool.endpoints.read(it.slot, |to| Some((to.load.memory.used, it.slot)))
        };
        if let Some((_, slot)) = candidates.iter().filter_map(used).min_by_key(|&(used, _)| used) {
            pool.common.lock().claim.make(query.now, search.claim(query.keys.len() as u64), slot);
        }
    }

    /// A sample can miss the few workers that have room. A search of all takes about a tenth of a
    /// microsecond for each, and so gets at most a tenth of a core however much is being held.
    fn may_search_all(&self) -> bool {
        let search_at = &mut self.pool.common.lock().search_at;
        if *search_at <= self.query.now {
            *search_at = self.query.now + Duration::from_micros(self.slots.len() as u64);
            return true;
        }
        self.slots.len() <= SAMPLES[1]
    }

    /// The holders, the producers, and the least busy of samples of the rest and of the router's own.
    fn candidates(&mut self) -> Vec<Candidate> {
        let own = self.survey.holders.first().map_or(0, |&(_, held)| held.min(self.survey.peer_to));
        let is_thorough = self.query.tokens as u32 - own * BLOCK_TOKENS as u32 >= SHORT_TOKENS;
        let count = SAMPLES[usize::from(is_thorough)];
        let sample = shortlist(self.sample().take(count));
        let start = self.own.as_ref().map(|it| self.rng.usize(..it.len()));
        let preferred = self.own.iter().zip(start).flat_map(|(it, at)| self.run_of(it, at));
        let sample = sample.chain(shortlist(preferred.take(count)));
        let mut workers = self.survey.holders.clone();
        for other in self.survey.producers.iter().map(|producer| (producer.slot, 0)).chain(sample) {
            if workers.iter().all(|&(slot, _)| slot != other.0) {
                workers.push(other);
            }
        }
        self.weigh(workers)
    }

    /// Weighs workers in full. Those that are given with no blocks are looked up first.
    fn weigh(&self, mut workers: Vec<(Slot, u32)>) -> Vec<Candidate> {
        let Self { query, survey, .. } = self;
        let known = workers.partition_point(|&(_, held)| held > 0);
        query.find_held(&mut workers[known..]);
        let tenant = query.tenant.tag();
        let weigh = |(slot, held)| {
            self.candidate(slot, held, |load| Demand {
                tenant,
                standing: self.search.standing,
                tokens: survey.tokens(query, survey.coming(slot, held), load),
            })
        };
        workers.into_iter().filter_map(weigh).collect()
    }

    /// Every worker from a random one on, as if it held none of the prompt.
    fn sample(&mut self) -> impl Iterator<Item = Candidate> {
        let start = self.rng.usize(..self.slots.len().max(1));
        self.run_of(&self.slots, start)
    }

    fn run_of(&self, slots: &[Slot], start: usize) -> impl Iterator<Item = Candidate> {
        let (first, last) = slots.split_at(start);
        let (tenant, standing, mut tokens) = (self.query.tenant.tag(), self.search.standing, None);
        last.iter().chain(first).filter_map(move |&slot| {
            self.candidate(slot, 0, |load| {
                let new = || self.survey.tokens(self.query, 0, load);
                Demand { tenant, standing, tokens: *tokens.get_or_insert_with(new) }
            })
        })
    }

    /// The request on one worker, if that takes requests.
    fn candidate(
        &self,
        slot: Slot,
        held: u32,
        demand: impl FnOnce(&Load) -> Demand,
    ) -> Option<Candidate> {
        let Self { query, search, .. } = self;
        if !query.leases.is_responsive(slot, query.now) {
            return None;
        }
        self.pool.endpoints.read(slot, |endpoint| {
            let is_able = endpoint.load.offer.as_ref().is_none_or(|offer| {
                let suits = |it: &Needs| it.are_met_by(offer);
                offer.serves(query.tenant)
                    && search.needs.is_none_or(suits)
                    && search.scope.is_none_or(|it| (it.suits)(offer))
            });
            let load = (is_able && endpoint.is_open()).then_some(&endpoint.load)?;
            // Workers tend to fail together.
            let has_failed = search.failed.contains(&slot)
                || !search.failed.is_empty() && !query.leases.is_fresh(slot, query.now);
            let is_suspect = has_failed || load.stalled || query.now < endpoint.suspect_until;
            let mut demand = demand(load);
            demand.tokens = search.work(demand.tokens);
            let mut candidate = Candidate::new(slot, held, &demand, load, is_suspect);
            candidate.score += decoding_s(load, self.usual_slip);
            if search.may_displace() && load.offer.is_none() && !candidate.can_pin_all {
                (candidate.estimate.has_room, candidate.can_pin_all) = (true, true);
                candidate.score += DISPLACING_AFTER.as_secs_f32();
            } else if self.awaited_blocks > 0 {
                candidate.estimate.has_room &=
                    load.memory.leaves(demand.blocks(), self.awaited_blocks);
            }
            let own = self.claim.filter(|&(claimed, _)| claimed == slot).map(|(_, claim)| claim);
            // Once the worker reports it, the worker has judged whether a drain can meet it.
            let own = own.filter(|own| load.claim.is_none_or(|it| it.rank != own.rank));
            let hinders =
                |it: &Claim| it.is_hindered_by(&search.claim(demand.blocks()), &load.memory);
            let is_firm =
                own.into_iter().chain(load.claim).filter(hinders).map(|it| it.is_firm).max();
            candidate.score += is_firm.map_or(0.0, |_| PRICE_S);
            candidate.is_claimed = is_firm == Some(true) && search.gives_way(&candidate.estimate);
            Some(candidate)
        })
    }

    /// Returns `None`, and changes nothing, if the worker no longer takes requests.
    fn commit(&self, best: &Candidate) -> Option<Route> {
        let Self { pool, query, survey, search, .. } = self;
        let Candidate { slot, held, tokens, estimate, .. } = *best;
        let Search { rank, standing, .. } = *search;
        let own = tokens.fast / BLOCK_TOKENS as u32;
        let prefix =
            InFlightPrefix::of(rank, &query.keys[own as usize / CHUNK_BLOCKS * CHUNK_BLOCKS..]);
        let paces = pool.endpoints.write(slot, |endpoint| {
            let load = endpoint.is_open().then_some(&mut endpoint.load)?;
            let demand = Demand { tenant: estimate.compute.tenant, standing, tokens };
            load.add(&demand);
            // A stalled engine is a last resort, which computes nothing and so earns no credit.
            if let Some(prefix) = prefix.filter(|_| !load.stalled) {
                pool.in_flight.add(slot, &prefix);
                load.in_flight.push(prefix.clone());
                let job = Unacknowledged { demand, prefix, sent: query.now };
                endpoint.unacknowledged.push(job);
            }
            Some(load.paces)
        })?;
        let (mut plan, source) = match tokens.peer + tokens.store {
            0 => (Plan::default(), None),
            _ => survey.plan(query, (slot, own), &paces, &pool.endpoints, search.failed),
        };
        if let Some(source) = source {
            pool.book_copy(source, plan.peer_to - own);
        }
        let max_wait_s = match search.is_choosy {
            true => estimate.wait(),
            false => search.max_wait_s(&estimate),
        };
        let seconds = |seconds| Duration::try_from_secs_f32(seconds).unwrap_or(Duration::MAX);
        let max_wait = seconds(max_wait_s + SURPRISE_S);
        let patience_s = estimate.compute.is_long.then(|| search.left_s(&estimate));
        let terms = Terms {
            rank,
            max_wait,
            standing,
            patience_s,
            may_displace: search.may_displace(),
            takes_turns: search.is_streamed,
        };
        let is_guess = self.is_guess(tokens.fast);
        {
            let Common { memory, claim, guesses, .. } = &mut *pool.common.lock();
            memory.observe(paces.copy_s(0, tokens.store as usize));
            claim.placed(query.now, rank);
            guesses.note_placed(is_guess);
        }
        let compute_from = pool.hasten(query, best, &paces, &mut plan);
        if pool.catalog().is_some() {
            pool.history.lock().add(query.now, query.keys);
        }
        self.part.inspect(|&part| pool.sessions.lock().placed(query.now, slot, part));
        let held_anywhere = survey.holders.first().map_or(0, |&(_, held)| held);
        Some(Route {
            slot,
            held,
            expected: own,
            held_anywhere,
            shared: survey.shared_to,
            plan,
            terms,
            compute_from,
            service_s: estimate.service(),
            ping: None,
            leg: Leg::Whole,
        })
    }
}

/// Those of a sample that are worth a look at the index: the best few, and the emptiest engine.
fn shortlist<I: Iterator<Item = Candidate>>(sample: I) -> std::vec::IntoIter<(Slot, u32)> {
    let fill = |it: &Candidate| it.cache.filter(|_| !it.is_suspect).map(|_| it.fill_with(0.0));
    let mut sample: Vec<_> =
        sample.map(|it| (it.is_suspect, it.score, it.slot, fill(&it))).collect();
    sample.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let (best, rest) = sample.split_at(SAMPLES[0].min(sample.len()));
    let emptiest =
        rest.iter().filter_map(|it| Some((it.3?, it))).min_by(|a, b| a.0.total_cmp(&b.0));
    Vec::from_iter(best.iter().chain(emptiest.map(|it| it.1)).map(|it| (it.2, 0))).into_iter()
}
