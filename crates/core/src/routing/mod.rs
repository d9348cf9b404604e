//! Choosing a worker for a request, and where that worker should get the blocks that it lacks.

mod admission;
mod claims;
pub mod excuse;
mod journey;
mod overload;
mod score;
mod seats;
mod shares;
mod stalls;
mod survey;

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub use claims::Claimant;
pub use journey::{Journey, PATIENCE, Setback, Shortage};
pub use score::Candidate;
pub use stalls::Stalls;
pub use survey::Holders;

use self::admission::Admission;
use self::claims::Claims;
use self::overload::Fleet;
use self::seats::{Seat, Seats};
use self::shares::Shares;
use self::survey::Survey;
use crate::index::{Lookup, Slot};
use crate::stream::Leases;
use crate::wire::{Claim, Load, Member, Outline, Paces, Plan, Rank, Terms};
use crate::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Span, Tenant, Time};

/// The most holders, and the most claimants, that are weighed for one request.
const SOURCES: usize = 8;
/// The other workers that are looked at for a short job and for a long one. Only long jobs are
/// worth a wide search, and a sample keeps routers from all picking the same worker.
const SAMPLES: [usize; 2] = [4, 96];
/// Of that sample, so many of the least busy are weighed in full.
const SHORTLIST: usize = 4;
/// How long a worker is avoided after a job fell silent on it. It doubles while that goes on.
const SUSPICION: Duration = Duration::from_secs(2);
/// Added to the score of a worker that is to be used only if there is no other.
const LAST_RESORT: f32 = 1000.0;
/// How often the fleet's loads are added up for the shares.
const TALLY_INTERVAL: Duration = Duration::from_millis(100);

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
    /// `spin` picks among holders of equal depth.
    pub fn holders(&self, spin: u64) -> Holders {
        Holders { deepest: self.lookup.deepest(SOURCES, spin, |slot| self.is_credited(slot)) }
    }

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
    /// The most blocks that any worker is thought to hold.
    pub held_anywhere: u32,
    pub plan: Plan,
    pub terms: Terms,
    /// The block at which computing is expected to begin.
    pub compute_from: u32,
}

impl Route {
    /// The prompt as this worker needs it. `tokens` are those from block `compute_from` on.
    pub fn outline(&self, keys: &[BlockKey], tokens: Vec<u32>) -> Outline {
        let chunk = self.held.saturating_sub(1) as usize / CHUNK_BLOCKS;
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
    seats: Seats,
    claims: Claims,
    /// Every decision takes this lock, so no seat, claim or index is searched under it.
    common: Mutex<Common>,
}

struct Common {
    /// Copied on change, so that a decision can go on sampling the old list.
    slots: Arc<Vec<Slot>>,
    shares: Shares,
    tallied: Time,
    rng: fastrand::Rng,
}

impl Pool {
    pub fn new(seed: u64) -> Self {
        let (seats, claims, slots, shares, tallied) = Default::default();
        let common =
            Mutex::new(Common { slots, shares, tallied, rng: fastrand::Rng::with_seed(seed) });
        Self { seats, claims, common }
    }

    pub fn is_empty(&self) -> bool {
        self.common.lock().slots.is_empty()
    }

    /// The worker gets no requests until it has reported its load.
    pub fn join(&self, slot: Slot, member: Member) {
        self.leave(slot);
        self.seats.fill(slot, Seat::new(member));
        let Common { slots, rng, .. } = &mut *self.common.lock();
        // Samples are runs of this list, and workers that join together tend to fail together.
        let at = rng.usize(..=slots.len());
        Arc::make_mut(slots).insert(at, slot);
    }

    pub fn leave(&self, slot: Slot) {
        if let Some(seat) = self.seats.empty(slot) {
            self.claims.replace(slot, &seat.load.claims, &[]);
            Arc::make_mut(&mut self.common.lock().slots).retain(|&other| other != slot);
        }
    }

    pub fn report(&self, slot: Slot, load: Load) {
        if load.is_plausible() {
            let _freed_outside_the_lock = self.seats.write(slot, |seat| {
                self.claims.replace(slot, &seat.load.claims, &load.claims);
                seat.took_job |= load.short_share > seat.load.short_share;
                Some(std::mem::replace(&mut seat.load, load))
            });
        }
    }

    /// A job fell silent. A worker that answers probes but not jobs looks idle, and would draw
    /// every request if it were not avoided.
    pub fn suspect(&self, now: Time, slot: Slot) {
        self.seats.write(slot, |seat| {
            (seat.suspect_until <= now).then(|| {
                let is_again = now - seat.suspect_until < 2 * SUSPICION + SUSPICION;
                seat.silences = if is_again { (seat.silences + 1).min(3) } else { 0 };
                seat.suspect_until = now + SUSPICION * (1 << seat.silences);
                seat.took_job = false;
            })
        });
    }

    pub fn loads(&self) -> impl Iterator<Item = (Slot, Load)> {
        let slots = Arc::clone(&self.common.lock().slots);
        let load = |slot| self.seats.read(slot, |seat| Some((slot, seat.load.clone())));
        (0..slots.len()).filter_map(move |at| load(slots[at]))
    }

    /// Places a request, and counts it against its worker until that reports again.
    pub fn route(
        &self,
        query: &Query<'_>,
        holders: &Holders,
        journey: &mut Journey,
    ) -> Result<Route, Shortage> {
        if journey.is_tired() {
            return Err(Shortage::BUSY);
        }
        let (mut rng, slots, is_tally_due) = {
            let Common { slots, tallied, rng, .. } = &mut *self.common.lock();
            let is_due = query.now - *tallied >= TALLY_INTERVAL;
            *tallied = if is_due { query.now } else { *tallied };
            (rng.fork(), Arc::clone(slots), is_due)
        };
        if is_tally_due {
            self.tally(query, &slots);
        }
        let survey = self.survey(query, holders, journey.rank, rng.u64(..));
        let standing = self.common.lock().shares.standing(query.tenant, survey.uncached(query));
        journey.over_share = standing.over_share && !journey.is_failing_over();
        let candidates = self.candidates(query, &survey, journey, &slots, &mut rng);
        let admission = Admission::new(query.now, journey, standing);
        let allowed = candidates.iter().filter(|candidate| admission.allows(candidate));
        let Some(best) = allowed.min_by(|a, b| a.score.total_cmp(&b.score)) else {
            let retry_after = admission.retry_after(&candidates).ok_or(Shortage::NoWorker)?;
            let shares = &mut self.common.lock().shares;
            if !journey.was_placed {
                shares.charge_refused(query.tenant, query.keys, survey.uncached(query));
            }
            shares.press(query.now);
            return Err(Shortage::Busy { retry_after });
        };
        let terms = admission.terms(best);
        let Some((route, paces)) = self.commit(query, &survey, best, terms) else {
            // The worker has left since it was weighed.
            return self.route(query, holders, journey);
        };
        let shares = &mut self.common.lock().shares;
        if admission.is_strained(best) {
            shares.press(query.now);
        }
        if !journey.was_placed {
            shares.charge(query.tenant, best.tokens.computed, journey.over_share);
        }
        journey.placed(query.now, excuse::on_worker(query.tokens, best, &paces, &candidates));
        Ok(route)
    }

    /// A new plan for a job that has `held` blocks, if a job of lower rank has begun on the rest.
    pub fn replan(
        &self,
        query: &Query<'_>,
        holders: &Holders,
        (slot, held): (Slot, u32),
        rank: Rank,
    ) -> Option<Plan> {
        let spin = self.common.lock().rng.u64(..);
        let survey = self.survey(query, holders, rank, spin);
        let is_worth_it = survey.peer_to as usize >= held as usize + CHUNK_BLOCKS;
        let paces = self.seats.read(slot, |seat| is_worth_it.then_some(seat.load.paces))?;
        let (plan, source) = survey.plan(query, (slot, held), &paces, &self.seats);
        self.book_copy(source?, plan.peer_to - held);
        Some(plan)
    }

    /// The work in flight that routing would credit, and the candidates, best first.
    pub fn explain(&self, query: &Query<'_>) -> (Vec<(Slot, Range<u32>)>, Vec<Candidate>) {
        let journey = Journey::new(query.now, Rank(u64::MAX));
        let survey = self.survey(query, &query.holders(0), journey.rank, 0);
        let common = self.common.lock();
        let (slots, mut rng) = (Arc::clone(&common.slots), common.rng.clone());
        drop(common);
        let mut candidates = self.candidates(query, &survey, &journey, &slots, &mut rng);
        candidates.sort_by(|a, b| a.score.total_cmp(&b.score));
        let claimants =
            self.claims.deepest(query.keys, usize::MAX, 0, |slot, _| query.is_credited(slot));
        let in_flight = claimants.iter().map(|c| (c.slot, query.lookup.overlap(c.slot)..c.to));
        (in_flight.filter(|(_, blocks)| !blocks.is_empty()).collect(), candidates)
    }

    /// Shows `read` the worker's seat, if it takes requests.
    fn if_open<R>(
        &self,
        query: &Query<'_>,
        slot: Slot,
        read: impl FnOnce(&Seat) -> R,
    ) -> Option<R> {
        if !query.leases.is_responsive(slot, query.now) {
            return None;
        }
        self.seats.read(slot, |seat| seat.is_open().then(|| read(seat)))
    }

    fn tally(&self, query: &Query<'_>, slots: &[Slot]) {
        let mut fleet = Fleet::default();
        for &slot in slots {
            self.if_open(query, slot, |seat| fleet.add(&seat.load));
        }
        self.common.lock().shares.tick(query.now, fleet);
    }

    fn survey(&self, query: &Query<'_>, holders: &Holders, rank: Rank, spin: u64) -> Survey {
        let usable = |slot, other| other < rank && query.is_credited(slot);
        Survey::new(query, holders, self.claims.deepest(query.keys, SOURCES, spin, usable))
    }

    fn candidates(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        journey: &Journey,
        slots: &[Slot],
        rng: &mut fastrand::Rng,
    ) -> Vec<Candidate> {
        let over_share = journey.over_share;
        let weigh = |(slot, held): (Slot, u32)| {
            self.if_open(query, slot, |seat| {
                let tokens = survey.tokens(query, survey.coming(slot, held), &seat.load.paces);
                let mut candidate = Candidate::new(slot, held, tokens, &seat.load, over_share);
                if query.now < seat.suspect_until || journey.was_failed_by(slot) {
                    candidate.score += LAST_RESORT;
                }
                candidate
            })
        };
        let idle = self.least_busy(query, survey, journey, slots, rng);
        let mut others = Vec::with_capacity(SOURCES + SHORTLIST);
        for slot in survey.claimants.iter().map(|claimant| claimant.slot).chain(idle) {
            if survey.holders.iter().chain(&others).all(|&(other, _)| other != slot) {
                others.push((slot, 0));
            }
        }
        query.find_held(&mut others);
        survey.holders.iter().copied().chain(others).filter_map(weigh).collect()
    }

    /// The least busy of a random sample of the workers that take requests.
    fn least_busy(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        journey: &Journey,
        slots: &[Slot],
        rng: &mut fastrand::Rng,
    ) -> impl Iterator<Item = Slot> + use<> {
        let (over_share, count) = (journey.over_share, slots.len());
        let own = survey.holders.first().map_or(0, |&(_, held)| held);
        let is_thorough = query.tokens as u32 - own * BLOCK_TOKENS as u32 >= Load::SHORT_TOKENS
            || !journey.is_choosy();
        let (first, last) = slots.split_at(rng.usize(..count.max(1)));
        let mut tokens = None;
        let busyness = |&slot: &Slot| {
            self.if_open(query, slot, |seat| {
                let is_avoided = query.now < seat.suspect_until || journey.was_failed_by(slot);
                let tokens =
                    *tokens.get_or_insert_with(|| survey.tokens(query, 0, &seat.load.paces));
                let score = Candidate::new(slot, 0, tokens, &seat.load, over_share).score;
                (score + if is_avoided { LAST_RESORT } else { 0.0 }, slot)
            })
        };
        let sample = last.iter().chain(first).filter_map(busyness);
        let mut sample: Vec<_> = sample.take(SAMPLES[usize::from(is_thorough)]).collect();
        sample.sort_by(|a, b| a.0.total_cmp(&b.0));
        sample.into_iter().take(SHORTLIST).map(|(_, slot)| slot)
    }

    /// Returns `None`, and changes nothing, if the worker no longer takes requests.
    fn commit(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        best: &Candidate,
        terms: Terms,
    ) -> Option<(Route, Paces)> {
        let Candidate { slot, held, tokens, .. } = *best;
        let own = tokens.fast / BLOCK_TOKENS as u32;
        let claim =
            Claim::of(terms.rank, &query.keys[own as usize / CHUNK_BLOCKS * CHUNK_BLOCKS..]);
        let paces = self.seats.write(slot, |seat| {
            let load = seat.is_open().then_some(&mut seat.load)?;
            load.inbound += load.paces.copy_s(tokens.peer as usize, tokens.store as usize);
            load.enqueue(tokens.computed, terms.over_share);
            if let Some(claim) = claim {
                self.claims.add(slot, &claim);
                load.claims.push(claim);
            }
            Some(load.paces)
        })?;
        let (plan, source) = match tokens.peer + tokens.store {
            0 => (Plan::default(), None),
            _ => survey.plan(query, (slot, own), &paces, &self.seats),
        };
        if let Some(source) = source {
            self.book_copy(source, plan.peer_to - own);
        }
        let compute_from = own.max(plan.peer_to).max(plan.store_to);
        let held_anywhere = survey.holders.first().map_or(0, |&(_, held)| held);
        Some((Route { slot, held, held_anywhere, plan, terms, compute_from }, paces))
    }

    fn book_copy(&self, source: Slot, blocks: u32) {
        self.seats.write(source, |seat| {
            // Another worker, that cannot copy, may have taken the seat since the plan was made.
            let load = (seat.load.paces.peer > 0.0).then_some(&mut seat.load)?;
            load.outbound += load.paces.copy_s(blocks as usize * BLOCK_TOKENS, 0);
            Some(())
        });
    }
}
