//! Choosing a worker for a request, and where that worker should get the blocks that it lacks.

mod choice;
mod claim;
mod endpoints;
mod errands;
mod guesses;
mod history;
mod in_flight;
mod memory;
mod newcomers;
mod offers;
mod popularity;
mod request;
mod restore;
mod retries;
mod score;
mod sessions;
mod sides;
mod stalls;
mod survey;

#[cfg(test)]
mod tests;

pub mod admission;
#[cfg(test)]
mod scheduler_tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub use choice::{Obstacle, Search};
pub use errands::Errand;
pub use request::{
    AttemptError, AttemptId, Bypass, Command, DEADLINE, Demands, Head, Input, MAX_FAULTS, Output,
    PROMISED_WAIT, Refusal, Request, Surroundings,
};
pub use score::Candidate;
pub use stalls::{MOST_AGEING, Stalls};

use self::claim::OwnClaim;
use self::endpoints::{Endpoint, Endpoints};
use self::guesses::Guesses;
use self::history::History;
use self::in_flight::InFlight;
use self::memory::MemoryShortage;
use self::offers::Offers;
use self::popularity::Popularity;
use self::retries::Retries;
use self::sessions::Sessions;
use self::survey::Survey;
use crate::admission::{Door, MOST_DISTANCE};
use quillpath_core::catalog::Catalog;
use quillpath_core::chain::{BlockKind, Namer};
use quillpath_core::offer::Offer;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Leg, Load, Member, Outline, Plan, Rank, Shortage, Terms};
use quillpath_core::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Span, Tenant, Time};
use quillpath_index::Lookup;
use quillpath_index::stream::Leases;

/// The most holders, and the most producers, that are weighed for one request.
const SOURCES: usize = 8;
/// How long a worker is avoided after a job fell silent on it, unless another job speaks.
const SUSPICION: Duration = Duration::from_secs(6);
/// A request waits for lost credit to come back until it has only so long left to wait at a worker.
const LAST_RESORT: Duration = Duration::from_secs(3);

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
        self.leases.credits(self.lookup, slot, self.now)
    }

    /// Sets the blocks that each of `workers` is credited with.
    fn find_held(&self, workers: &mut [(Slot, u32)]) {
        self.lookup.overlaps(workers);
        workers.iter_mut().filter(|it| !self.is_credited(it.0)).for_each(|it| it.1 = 0);
    }

    /// By when a worker should have the prompt from block `from` on, if that is sent now. On a link that was idle, TCP
    /// begins with ten packets and doubles that in each round trip. The first is in every wait.
    fn delivered_by(&self, slot: Slot, from: usize) -> Time {
        const FIRST_FLIGHT_BYTES: usize = 14_000;
        let bytes = (self.tokens - from * BLOCK_TOKENS) * size_of::<u32>();
        let flights = (1 + bytes / FIRST_FLIGHT_BYTES).ilog2();
        self.now + self.leases.round_trip(slot).min(MOST_DISTANCE) * flights
    }

    fn stored_to(&self, from: u32, kinds: &[BlockKind]) -> u32 {
        let kinds = Vec::from_iter(kinds.iter().map(|it| it.namer(self.tenant)));
        self.lookup.loadable_to(from, &kinds, |slot| self.is_credited(slot))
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
    /// The blocks that a cache behind the engines may hold.
    pub shared: u32,
    pub plan: Plan,
    pub terms: Terms,
    /// The block at which computing is expected to begin.
    pub compute_from: u32,
    /// The seconds of copying and computing that it is expected to need.
    pub service_s: f32,
    /// Send this ping after the order, and tell [`Pool::pong`] of the answer.
    pub ping: Option<Time>,
    pub leg: Leg,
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
    sessions: Mutex<Sessions>,
    history: Mutex<History>,
    pub door: Door,
    /// Every decision takes this lock, so no endpoint or index is searched under it.
    common: Mutex<Common>,
}

struct Common {
    /// Copied on change, so that a decision can go on sampling the old list.
    slots: Arc<Vec<Slot>>,
    rng: fastrand::Rng,
    /// The whole fleet is not searched again before this.
    search_at: Time,
    memory: MemoryShortage,
    retries: Retries,
    guesses: Guesses,
    claim: OwnClaim,
}

impl Pool {
    pub fn new(seed: u64) -> Self {
        let (endpoints, in_flight, slots) = Default::default();
        let common = Mutex::new(Common {
            slots,
            rng: fastrand::Rng::with_seed(seed),
            search_at: Time::ZERO,
            memory: MemoryShortage::default(),
            retries: Retries::default(),
            guesses: Guesses::default(),
            claim: OwnClaim::default(),
        });
        Self {
            endpoints,
            in_flight,
            offers: Offers::default(),
            popularity: Mutex::default(),
            sessions: Mutex::default(),
            history: Mutex::default(),
            door: Door::default(),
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

    /// Names a tenant's blocks in each kind that its engines can load.
    pub fn namers(&self, tenant: &Tenant) -> Vec<Namer> {
        self.catalog().map_or(Vec::new(), |it| it.namers(tenant))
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

    pub fn report(&self, now: Time, slot: Slot, mut load: Load) {
        if load.is_plausible() {
            self.door.observe(now, &load);
            let _freed_outside_the_lock = self.endpoints.write(slot, |endpoint| {
                endpoint.complete(now, &mut load);
                self.offers.report(slot, &load);
                self.in_flight.replace(slot, &endpoint.load.in_flight, &load.in_flight);
                Some(std::mem::replace(&mut endpoint.load, load))
            });
        }
    }

    /// Takes the load with which a worker handed a job back. It came by another link than the
    /// worker's reports, and may be far older than the last, so it can only say how busy that is.
    pub fn handed_back(&self, now: Time, slot: Slot, load: Load) {
        if load.is_plausible() {
            self.door.observe(now, &load);
            self.endpoints.write(slot, |endpoint| {
                let mut old = std::mem::replace(&mut endpoint.load, load);
                let new = &mut endpoint.load;
                endpoint.unacknowledged.iter().for_each(|job| {
                    if new.in_flight.iter().all(|it| it.rank != job.prefix.rank) {
                        new.add(&job.demand);
                    }
                });
                std::mem::swap(&mut new.in_flight, &mut old.in_flight);
                std::mem::swap(&mut new.next_blocks, &mut old.next_blocks);
                std::mem::swap(&mut new.offer, &mut old.offer);
                new.down |= old.down;
                new.stalled |= old.stalled;
                new.draining |= old.draining;
                Some(old)
            });
        }
    }

    /// These workers, and the other ranks of their engines.
    fn ranks_beside(&self, workers: &[Slot]) -> Vec<Slot> {
        let address = |slot| self.endpoints.read(slot, |it| Some(it.member.address.clone()));
        let addresses = Vec::from_iter(workers.iter().map(|&slot| address(slot)));
        let slots = Arc::clone(&self.common.lock().slots);
        slots.iter().copied().filter(|&slot| addresses.contains(&address(slot))).collect()
    }

    /// A worker has answered the ping that was `sent` then, so it has every order before that.
    pub fn pong(&self, now: Time, slot: Slot, sent: Time) {
        let pong = self.endpoints.write(slot, |endpoint| {
            endpoint.unacknowledged.retain(|job| job.sent > sent);
            Some(endpoint.delay.pong(now, sent))
        });
        pong.into_iter().for_each(|pong| self.door.pong(now, pong));
    }

    /// A job fell silent. A worker that answers probes but not jobs looks idle, and would draw
    /// every request if it were not avoided.
    pub fn suspect(&self, now: Time, slot: Slot) {
        self.set_suspect_until(slot, now + SUSPICION);
    }

    /// Some job on this worker has sent an update.
    pub fn heard(&self, slot: Slot) {
        if self.endpoints.read(slot, |it| Some(it.suspect_until > Time::ZERO)) == Some(true) {
            self.set_suspect_until(slot, Time::ZERO);
        }
    }

    fn set_suspect_until(&self, slot: Slot, until: Time) {
        self.endpoints.write(slot, |it| Some(std::mem::replace(&mut it.suspect_until, until)));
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

    fn shortage(&self, slot: Slot) -> Shortage {
        self.endpoints.read(slot, |endpoint| endpoint.load.shortage).unwrap_or(Shortage::NONE)
    }

    pub fn offer(&self, slot: Slot) -> Option<Arc<Offer>> {
        self.endpoints.read(slot, |endpoint| endpoint.load.offer.clone())
    }

    /// A new plan for a job that has `held` blocks, if a job of lower rank has begun on the rest.
    pub fn replan(&self, query: &Query<'_>, (slot, held): (Slot, u32), rank: Rank) -> Option<Plan> {
        let spin = self.common.lock().rng.u64(..);
        let survey = self.survey(query, &Search { rank, ..Search::default() }, spin);
        let is_worth_it = survey.peer_to as usize >= held as usize + CHUNK_BLOCKS;
        let paces =
            self.endpoints.read(slot, |endpoint| is_worth_it.then_some(endpoint.load.paces))?;
        let (plan, source) = survey.plan(query, (slot, held), &paces, &self.endpoints, &[]);
        self.book_copy(source?, plan.peer_to - held);
        Some(plan)
    }

    /// The tokens of a prompt that no node holds or is computing.
    pub fn uncached_tokens(&self, query: &Query<'_>) -> u32 {
        self.survey(query, &Search { rank: Rank(u64::MAX), ..Search::default() }, 0)
            .uncached_tokens(query)
    }

    /// `spin` picks among sources of equal depth.
    fn survey(&self, query: &Query<'_>, search: &Search<'_>, spin: u64) -> Survey {
        let counts = |slot| search.covers(slot) && query.is_credited(slot);
        let holders = query.lookup.deepest(SOURCES, spin, counts);
        let usable = |slot, other| other < search.rank && counts(slot);
        let producers = self.in_flight.deepest(query.keys, SOURCES, spin, usable);
        let catalog = self.catalog();
        let kinds = catalog.as_ref().map_or(&[][..], |it| &it.block_kinds);
        let survey = Survey::new(query, holders, producers, kinds);
        let Some(catalog) = catalog else { return survey };
        // The store says what it holds, so nothing needs guessing.
        let shared_to = match catalog.moves_blocks {
            true => 0,
            false => self.history.lock().computed(query.now, query.keys),
        };
        Survey { shared_to, past_holes: 0, is_of_engines: true, ..survey }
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

#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |it| it.parse().unwrap())); *V }} }
