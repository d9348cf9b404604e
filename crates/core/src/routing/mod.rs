//! Choosing a worker for a request, and where that worker should get the blocks that it lacks.

mod congestion;
mod endpoints;
mod in_flight;
mod memory;
mod offers;
mod popularity;
mod request;
mod restore;
mod score;
mod stalls;
mod survey;

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub use request::{Action, AttemptError, DEADLINE, Head, Input, Request, Step, Surroundings};
pub use score::Candidate;
pub use stalls::Stalls;

use self::congestion::{Conditions, Congestion};
use self::endpoints::{Endpoint, Endpoints, Unacknowledged};
use self::in_flight::InFlight;
use self::memory::MemoryShortage;
use self::offers::Offers;
use self::popularity::Popularity;
use self::survey::Survey;
use crate::engine::{Catalog, Needs};
use crate::index::{Lookup, Slot};
use crate::scheduler::{Demand, Priority, SHORT_TOKENS, Share};
use crate::stream::Leases;
use crate::wire::{InFlightPrefix, Load, Member, Outline, Plan, Rank, Terms};
use crate::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Span, Tenant, Time};

/// The most holders, and the most producers, that are weighed for one request.
const SOURCES: usize = 8;
/// The other workers that are looked at for a short job and for a long one. Only long jobs are
/// worth a wide search, and a sample keeps routers from all picking the same worker.
const SAMPLES: [usize; 2] = [4, 96];
/// Of that sample, so many of the least busy are weighed in full.
const SHORTLIST: usize = 4;
/// How long a worker is avoided after a job fell silent on it. It doubles while that goes on.
const SUSPICION: Duration = Duration::from_secs(2);
/// A worker hands a job back if it would wait this much longer than the router predicted.
const SURPRISE_S: f32 = 0.4;

/// Why a request is not placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    Busy {
        retry_after: Duration,
        is_over_share: bool,
    },
    /// Workers have room, but the way to them is congested.
    Congested,
    NoWorker,
}

impl Shortage {
    const BUSY: Self = Self::Busy { retry_after: Duration::from_secs(1), is_over_share: false };
}

/// The terms on which a request looks for a worker.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    pub rank: Rank,
    pub share: Share,
    /// The time until its deadline.
    pub left: Duration,
    /// Whether a worker should hand the job back if it is much busier than the router thinks.
    pub is_choosy: bool,
    pub failed: &'a [Slot],
    pub needs: Option<&'a Needs>,
}

impl Search<'_> {
    /// That of a request which has just arrived.
    pub fn new(rank: Rank) -> Self {
        Self {
            rank,
            share: Share::default(),
            left: DEADLINE,
            is_choosy: true,
            failed: &[],
            needs: None,
        }
    }
}

/// One prompt, and the router's knowledge at one moment.
pub struct Query<'a> {
    pub now: Time,
    pub tenant: &'a Tenant,
    pub keys: &'a [BlockKey],
    pub tokens: usize,
    pub lookup: &'a Lookup<'a>,
    pub leases: &'a Leases,
}

impl Query<'_> {
    fn is_credited(&self, slot: Slot) -> bool {
        self.leases.is_credited(slot, self.now)
    }

    /// Sets the blocks that each of `workers` is credited with.
    fn find_held(&self, workers: &mut [(Slot, u32)]) {
        self.lookup.overlaps(workers);
        workers.iter_mut().filter(|it| !self.is_credited(it.0)).for_each(|it| it.1 = 0);
    }

    fn stored_to(&self, from: u32) -> u32 {
        self.lookup.stored_to(from, |slot| self.is_credited(slot))
    }
}

/// A request's place.
#[derive(Clone, Debug)]
pub struct Route {
    pub slot: Slot,
    /// The blocks that the worker is thought to hold.
    pub held: u32,
    /// Those, and the ones that it is getting for other jobs.
    pub expected: u32,
    /// The most blocks that any worker is thought to hold.
    pub held_anywhere: u32,
    pub plan: Plan,
    pub terms: Terms,
    /// The block at which computing is expected to begin.
    pub compute_from: u32,
    /// Send this ping after the order, and tell [`Pool::pong`] of the answer.
    pub ping: Option<Time>,
    /// The worker is suspect, and was chosen for want of another.
    is_last_resort: bool,
}

impl Route {
    /// The prompt as this worker needs it. `tokens` are those from block `compute_from` on.
    pub fn outline(&self, keys: &[BlockKey], tokens: Vec<u32>) -> Outline {
        let chunk = self.expected.saturating_sub(1) as usize / CHUNK_BLOCKS;
        let keys = keys[chunk * CHUNK_BLOCKS..self.compute_from as usize].to_vec();
        Outline { span: Span { chunk: chunk as u32, keys }, tokens }
    }
}

/// One router's view of the workers that serve one model.
///
/// Any number of threads may route and report at once. Two decisions that overlap do not see each
/// other, like those of two routers, and workers settle that in the same way. One worker's `join`
/// and `leave` must not overlap.
pub struct Pool {
    endpoints: Endpoints,
    in_flight: InFlight,
    offers: Offers,
    popularity: Mutex<Popularity>,
    /// Every decision takes this lock, so no endpoint or index is searched under it.
    common: Mutex<Common>,
}

struct Common {
    /// Copied on change, so that a decision can go on sampling the old list.
    slots: Arc<Vec<Slot>>,
    rng: fastrand::Rng,
    /// The whole fleet is not searched again before this.
    search_at: Time,
    congestion: Congestion,
    memory: MemoryShortage,
}

impl Pool {
    pub fn new(seed: u64) -> Self {
        let (endpoints, in_flight, slots) = Default::default();
        let common = Mutex::new(Common {
            slots,
            rng: fastrand::Rng::with_seed(seed),
            search_at: Time::ZERO,
            congestion: Congestion::default(),
            memory: MemoryShortage::default(),
        });
        Self {
            endpoints,
            in_flight,
            offers: Offers::default(),
            popularity: Mutex::default(),
            common,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.common.lock().slots.is_empty()
    }

    /// What its workers offer, if they are engines.
    pub fn catalog(&self) -> Option<Arc<Catalog>> {
        self.offers.catalog()
    }

    /// The worker gets no requests until it has reported its load.
    pub fn join(&self, slot: Slot, member: Member) {
        self.leave(slot);
        self.endpoints.fill(slot, Endpoint::new(member));
        let Common { slots, rng, .. } = &mut *self.common.lock();
        // Samples are runs of this list, and workers that join together tend to fail together.
        let at = rng.usize(..=slots.len());
        Arc::make_mut(slots).insert(at, slot);
    }

    pub fn leave(&self, slot: Slot) {
        if let Some(endpoint) = self.endpoints.empty(slot) {
            self.offers.leave(slot);
            self.in_flight.replace(slot, &endpoint.load.in_flight, &[]);
            Arc::make_mut(&mut self.common.lock().slots).retain(|&other| other != slot);
        }
    }

    pub fn report(&self, slot: Slot, mut load: Load) {
        if load.is_plausible() {
            // A mean can do without the reports that would have to wait for a decision.
            self.common
                .try_lock()
                .iter_mut()
                .for_each(|it| it.congestion.observe_fetches(load.fetch_delay));
            let _freed_outside_the_lock = self.endpoints.write(slot, |endpoint| {
                endpoint.complete(&mut load);
                self.offers.report(slot, &load);
                self.in_flight.replace(slot, &endpoint.load.in_flight, &load.in_flight);
                endpoint.took_job |= load.compute.short_share > endpoint.load.compute.short_share;
                Some(std::mem::replace(&mut endpoint.load, load))
            });
        }
    }

    /// A worker has answered the ping that was `sent` then, so it has every order before that.
    pub fn pong(&self, now: Time, slot: Slot, sent: Time) {
        let pong = self.endpoints.write(slot, |endpoint| {
            endpoint.unacknowledged.retain(|job| job.sent > sent);
            Some(endpoint.delay.pong(now, sent))
        });
        pong.into_iter().for_each(|pong| self.common.lock().congestion.observe(now, pong));
    }

    /// A job fell silent. A worker that answers probes but not jobs looks idle, and would draw
    /// every request if it were not avoided.
    pub fn suspect(&self, now: Time, slot: Slot) {
        self.endpoints.write(slot, |endpoint| {
            (endpoint.suspect_until <= now).then(|| {
                let is_again = now - endpoint.suspect_until < 2 * SUSPICION + SUSPICION;
                endpoint.silences = if is_again { (endpoint.silences + 1).min(3) } else { 0 };
                endpoint.suspect_until = now + SUSPICION * (1 << endpoint.silences);
                endpoint.took_job = false;
            })
        });
    }

    pub fn loads(&self) -> impl Iterator<Item = (Slot, Load)> {
        let slots = Arc::clone(&self.common.lock().slots);
        let load = |slot| self.endpoints.read(slot, |endpoint| Some((slot, endpoint.load.clone())));
        (0..slots.len()).filter_map(move |at| load(slots[at]))
    }

    /// The tokens a second that a worker computes, or zero if it has left.
    pub fn pace(&self, slot: Slot) -> f32 {
        self.endpoints.read(slot, |endpoint| Some(endpoint.load.paces.compute)).unwrap_or(0.0)
    }

    /// Places a request on a worker that is wanted, and counts it there until that reports again.
    pub fn route(
        &self,
        query: &Query<'_>,
        search: &Search<'_>,
        is_wanted: impl Fn(&Candidate) -> bool,
    ) -> Result<Route, Shortage> {
        let (network, memory, mut rng, slots) = {
            let Common { slots, rng, congestion, memory, .. } = &mut *self.common.lock();
            (
                congestion.conditions(query.now, query.tenant.tag()),
                *memory,
                rng.fork(),
                Arc::clone(slots),
            )
        };
        // An answer that has begun has no other hope.
        let fits = |tokens| network.allow(tokens) || search.share.priority == Priority::Accepted;
        if !fits(0) {
            return Err(self.congested(query));
        }
        // A job that is handed back has to be sent twice.
        let search = &Search { is_choosy: search.is_choosy && !network.is_congested(), ..*search };
        let survey = self.survey(query, search.rank, rng.u64(..));
        let admits = |it: &Candidate| it.admits(search.left) && is_wanted(it);
        let mut candidates = self.candidates(query, &survey, search, &slots, &mut rng);
        if !candidates.iter().any(|it| admits(it) && !it.is_suspect)
            && self.may_search_all(query.now)
        {
            let all = self.sample(query, &survey, search, &slots, &mut rng);
            let others = all.filter(admits).take(SAMPLES[1]);
            candidates.extend(self.weigh(query, &survey, search, shortlist(others).collect()));
        }
        if self.catalog().is_some() {
            self.popularity.lock().reprice(query, &survey, &mut candidates);
        }
        for it in &mut candidates {
            let penalty = |to: &Endpoint| {
                Some(
                    network.penalty_s(query.now, &to.delay, it.tokens)
                        + memory.penalty_s(it, &to.load),
                )
            };
            it.score += self.endpoints.read(it.slot, penalty).unwrap_or(0.0);
        }
        let lacking = |it: &Candidate| query.tokens as u32 - it.tokens.fast;
        let allowed = candidates.iter().filter(|it| admits(it) && fits(lacking(it)));
        let Some(best) = allowed.min_by(|a, b| a.order(b)) else {
            if candidates.iter().any(admits) {
                return Err(self.congested(query));
            }
            let excess =
                candidates.iter().map(|it| it.estimate.wait() - it.max_wait_s(search.left));
            let seconds = excess.reduce(f32::min).ok_or(Shortage::NoWorker)?.clamp(0.5, 5.0);
            let is_over_share = candidates.iter().any(|it| it.estimate.is_over_share);
            return Err(Shortage::Busy {
                retry_after: Duration::from_secs_f32(seconds),
                is_over_share,
            });
        };
        // Without a route, the worker has left since it was weighed.
        let Some(route) = self.commit(query, &survey, search, best) else {
            return self.route(query, search, is_wanted);
        };
        Ok(Route { ping: self.ping(query, route.slot, lacking(best), &network), ..route })
    }

    /// Whether the network could take a tenant's request. Asking before its prompt is read spares
    /// the router's own processors, which may be what messages are queueing for.
    pub fn has_way(&self, now: Time, tenant: &Tenant) -> bool {
        let congestion = &mut self.common.lock().congestion;
        let has_way = congestion.conditions(now, tenant.tag()).allow(0);
        if !has_way {
            congestion.asked(now, tenant.tag(), 0, false);
        }
        has_way
    }

    /// Counts an order for so many tokens, and returns the ping that is to follow it, if any.
    fn ping(
        &self,
        query: &Query<'_>,
        slot: Slot,
        tokens: u32,
        network: &Conditions,
    ) -> Option<Time> {
        let now = query.now;
        let ping =
            |it: &mut Endpoint| it.delay.ping(now, tokens, network.wants_ping).then_some(now);
        let ping = self.endpoints.write(slot, ping);
        self.common.lock().congestion.sent(now, query.tenant.tag(), tokens, ping.is_some());
        ping
    }

    /// Admits so many more tokens for a job, and returns the ping that is to follow them.
    fn resend(&self, query: &Query<'_>, slot: Slot, tokens: u32) -> Result<Option<Time>, Shortage> {
        let network = self.common.lock().congestion.conditions(query.now, query.tenant.tag());
        match network.allow(tokens) {
            true => Ok(self.ping(query, slot, tokens, &network)),
            false => Err(self.congested(query)),
        }
    }

    fn congested(&self, query: &Query<'_>) -> Shortage {
        self.common.lock().congestion.asked(query.now, query.tenant.tag(), 0, false);
        Shortage::Congested
    }

    /// A sample can miss the few workers that have room. A search of all takes about a tenth of a
    /// microsecond for each, and so gets at most a tenth of a core however much is being refused.
    fn may_search_all(&self, now: Time) -> bool {
        let Common { slots, search_at, .. } = &mut *self.common.lock();
        if *search_at <= now {
            *search_at = now + Duration::from_micros(slots.len() as u64);
            return true;
        }
        slots.len() <= SAMPLES[1]
    }

    /// A new plan for a job that has `held` blocks, if a job of lower rank has begun on the rest.
    pub fn replan(&self, query: &Query<'_>, (slot, held): (Slot, u32), rank: Rank) -> Option<Plan> {
        let spin = self.common.lock().rng.u64(..);
        let survey = self.survey(query, rank, spin);
        let is_worth_it = survey.peer_to as usize >= held as usize + CHUNK_BLOCKS;
        let paces =
            self.endpoints.read(slot, |endpoint| is_worth_it.then_some(endpoint.load.paces))?;
        let (plan, source) = survey.plan(query, (slot, held), &paces, &self.endpoints, &[]);
        self.book_copy(source?, plan.peer_to - held);
        Some(plan)
    }

    /// The work in flight that routing would credit, and the candidates, best first.
    pub fn explain(&self, query: &Query<'_>) -> (Vec<(Slot, Range<u32>)>, Vec<Candidate>) {
        let search = Search::new(Rank(u64::MAX));
        let survey = self.survey(query, search.rank, 0);
        let common = self.common.lock();
        let (slots, mut rng) = (Arc::clone(&common.slots), common.rng.clone());
        drop(common);
        let mut candidates = self.candidates(query, &survey, &search, &slots, &mut rng);
        candidates.sort_by(Candidate::order);
        let producers =
            self.in_flight.deepest(query.keys, usize::MAX, 0, |slot, _| query.is_credited(slot));
        let in_flight = producers.iter().map(|c| (c.slot, query.lookup.overlap(c.slot)..c.to));
        (in_flight.filter(|(_, blocks)| !blocks.is_empty()).collect(), candidates)
    }

    /// `spin` picks among sources of equal depth.
    /// The tokens of a prompt that no node holds or is computing.
    pub fn uncached_tokens(&self, query: &Query<'_>) -> u32 {
        let survey = self.survey(query, Rank(u64::MAX), 0);
        query.tokens as u32 - survey.store_to.max(survey.peer_to) * BLOCK_TOKENS as u32
    }

    fn survey(&self, query: &Query<'_>, rank: Rank, spin: u64) -> Survey {
        let holders = query.lookup.deepest(SOURCES, spin, |slot| query.is_credited(slot));
        let usable = |slot, other| other < rank && query.is_credited(slot);
        Survey::new(query, holders, self.in_flight.deepest(query.keys, SOURCES, spin, usable))
    }

    /// The request on one worker, if that takes requests.
    fn candidate(
        &self,
        query: &Query<'_>,
        search: &Search<'_>,
        (slot, held): (Slot, u32),
        demand: impl FnOnce(&Load) -> Demand,
    ) -> Option<Candidate> {
        if !query.leases.is_responsive(slot, query.now) {
            return None;
        }
        self.endpoints.read(slot, |endpoint| {
            let is_able = endpoint.load.offer.as_ref().is_none_or(|offer| {
                offer.serves(query.tenant) && search.needs.is_none_or(|it| it.are_met_by(offer))
            });
            let load = (is_able && endpoint.is_open()).then_some(&endpoint.load)?;
            let is_suspect = query.now < endpoint.suspect_until || search.failed.contains(&slot);
            Some(Candidate::new(slot, held, &demand(load), load, is_suspect))
        })
    }

    /// The holders, the producers, and the least busy of a sample of the rest.
    fn candidates(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        search: &Search<'_>,
        slots: &[Slot],
        rng: &mut fastrand::Rng,
    ) -> Vec<Candidate> {
        let own = survey.holders.first().map_or(0, |&(_, held)| held);
        let is_thorough =
            query.tokens as u32 - own * BLOCK_TOKENS as u32 >= SHORT_TOKENS || !search.is_choosy;
        let sample =
            self.sample(query, survey, search, slots, rng).take(SAMPLES[usize::from(is_thorough)]);
        let mut workers = survey.holders.clone();
        for other in
            survey.producers.iter().map(|producer| (producer.slot, 0)).chain(shortlist(sample))
        {
            if workers.iter().all(|&(slot, _)| slot != other.0) {
                workers.push(other);
            }
        }
        self.weigh(query, survey, search, workers)
    }

    /// Weighs workers in full. Those that are given with no blocks are looked up first.
    fn weigh(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        search: &Search<'_>,
        mut workers: Vec<(Slot, u32)>,
    ) -> Vec<Candidate> {
        let known = workers.partition_point(|&(_, held)| held > 0);
        query.find_held(&mut workers[known..]);
        let (tenant, share) = (query.tenant.tag(), search.share);
        let weigh = |(slot, held)| {
            self.candidate(query, search, (slot, held), |load| Demand {
                tenant,
                share,
                tokens: survey.tokens(query, survey.coming(slot, held), &load.paces),
            })
        };
        workers.into_iter().filter_map(weigh).collect()
    }

    /// Every worker from a random one on, as if it held none of the prompt.
    fn sample<'a>(
        &'a self,
        query: &'a Query<'_>,
        survey: &'a Survey,
        search: &'a Search<'_>,
        slots: &'a [Slot],
        rng: &mut fastrand::Rng,
    ) -> impl Iterator<Item = Candidate> + 'a {
        let (first, last) = slots.split_at(rng.usize(..slots.len().max(1)));
        let (tenant, share, mut tokens) = (query.tenant.tag(), search.share, None);
        last.iter().chain(first).filter_map(move |&slot| {
            self.candidate(query, search, (slot, 0), |load| {
                let tokens = *tokens.get_or_insert_with(|| survey.tokens(query, 0, &load.paces));
                Demand { tenant, share, tokens }
            })
        })
    }

    /// Returns `None`, and changes nothing, if the worker no longer takes requests.
    fn commit(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        search: &Search<'_>,
        best: &Candidate,
    ) -> Option<Route> {
        let Candidate { slot, held, tokens, .. } = *best;
        let Search { rank, share, .. } = *search;
        let own = tokens.fast / BLOCK_TOKENS as u32;
        let prefix =
            InFlightPrefix::of(rank, &query.keys[own as usize / CHUNK_BLOCKS * CHUNK_BLOCKS..]);
        let paces = self.endpoints.write(slot, |endpoint| {
            let load = endpoint.is_open().then_some(&mut endpoint.load)?;
            let demand = Demand { tenant: best.estimate.compute.tenant, share, tokens };
            load.add(&demand);
            if let Some(prefix) = prefix {
                self.in_flight.add(slot, &prefix);
                load.in_flight.push(prefix.clone());
                endpoint.unacknowledged.push(Unacknowledged {
                    demand,
                    prefix,
                    sent: query.now,
                    reports: 0,
                });
            }
            Some(load.paces)
        })?;
        let (mut plan, source) = match tokens.peer + tokens.store {
            0 => (Plan::default(), None),
            _ => survey.plan(query, (slot, own), &paces, &self.endpoints, search.failed),
        };
        if let Some(source) = source {
            self.book_copy(source, plan.peer_to - own);
        }
        let expected =
            if search.is_choosy { best.estimate.wait() + SURPRISE_S } else { f32::INFINITY };
        let max_wait = Duration::try_from_secs_f32(expected.min(best.max_wait_s(search.left)));
        let terms = Terms { rank, max_wait: max_wait.unwrap_or(Duration::MAX), share };
        self.common.lock().memory.observe(paces.copy_s(0, tokens.store as usize));
        let compute_from = self.hasten(query, best, &paces, &mut plan);
        let held_anywhere = survey.holders.first().map_or(0, |&(_, held)| held);
        Some(Route {
            slot,
            held,
            expected: own,
            held_anywhere,
            plan,
            terms,
            compute_from,
            ping: None,
            is_last_resort: best.is_suspect,
        })
    }

    fn book_copy(&self, source: Slot, blocks: u32) {
        self.endpoints.write(source, |endpoint| {
            // Another worker, that cannot copy, may have taken the endpoint since the plan was made.
            let load = (endpoint.load.paces.peer > 0.0).then_some(&mut endpoint.load)?;
            load.outbound += load.paces.copy_s(blocks as usize * BLOCK_TOKENS, 0);
            Some(())
        });
    }
}

/// The best few of a sample, which are worth a look at the index.
fn shortlist(sample: impl Iterator<Item = Candidate>) -> impl Iterator<Item = (Slot, u32)> {
    let mut sample: Vec<_> = sample.map(|it| (it.is_suspect, it.score, it.slot)).collect();
    sample.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    sample.into_iter().take(SHORTLIST).map(|(.., slot)| (slot, 0))
}
