//! Choosing a worker for a request, and where that worker should get the blocks that it lacks.

mod admission;
mod claims;
mod journey;
mod overload;
mod score;
mod shares;
mod stalls;
mod survey;

use std::ops::Range;
use std::time::Duration;

pub use claims::Claimant;
pub use journey::{Journey, PATIENCE, Setback, Shortage};
pub use score::Candidate;
pub use stalls::Stalls;
pub use survey::Holders;

use self::admission::Admission;
use self::claims::Claims;
use self::shares::Shares;
use self::survey::Survey;
use crate::index::{Lookup, Slot};
use crate::stream::Leases;
use crate::wire::{Claim, Load, Member, Outline, Plan, Rank, Terms};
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

    fn held(&self, slot: Slot) -> u32 {
        if self.is_credited(slot) { self.lookup.overlap(slot) } else { 0 }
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

struct Seat {
    member: Member,
    /// The last report, plus what this router has sent since.
    load: Load,
    suspect_until: Time,
    silences: u32,
    /// It has taken a job since its last silence, so peers may copy from it even while it is avoided.
    took_job: bool,
}

impl Seat {
    fn is_good_source(&self, now: Time) -> bool {
        self.load.paces.peer > 0.0 && (self.suspect_until <= now || self.took_job)
    }
}

/// One router's view of the workers that serve one model.
pub struct Pool {
    seats: Vec<Option<Seat>>,
    slots: Vec<Slot>,
    claims: Claims,
    shares: Shares,
    rng: fastrand::Rng,
}

impl Pool {
    pub fn new(seed: u64) -> Self {
        let (claims, shares) = Default::default();
        Self {
            seats: Vec::new(),
            slots: Vec::new(),
            claims,
            shares,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// The worker gets no requests until it has reported its load.
    pub fn join(&mut self, slot: Slot, member: Member) {
        self.leave(slot);
        self.seats.resize_with(self.seats.len().max(slot.0 as usize + 1), || None);
        let load = Load::default();
        let seat = Seat { member, load, suspect_until: Time::ZERO, silences: 0, took_job: false };
        self.seats[slot.0 as usize] = Some(seat);
        // Samples are runs of this list, and workers that join together tend to fail together.
        self.slots.insert(self.rng.usize(..=self.slots.len()), slot);
    }

    pub fn leave(&mut self, slot: Slot) {
        if let Some(seat) = self.seats.get_mut(slot.0 as usize).and_then(Option::take) {
            self.claims.replace(slot, &seat.load.claims, &[]);
            self.slots.retain(|&other| other != slot);
        }
    }

    pub fn report(&mut self, slot: Slot, load: Load) {
        if let Some(Some(seat)) = self.seats.get_mut(slot.0 as usize)
            && load.is_plausible()
        {
            self.claims.replace(slot, &seat.load.claims, &load.claims);
            seat.took_job |= load.short_share > seat.load.short_share;
            seat.load = load;
        }
    }

    /// A job fell silent. A worker that answers probes but not jobs looks idle, and would draw
    /// every request if it were not avoided.
    pub fn suspect(&mut self, now: Time, slot: Slot) {
        if let Some(seat) = self.seat_mut(slot).filter(|seat| seat.suspect_until <= now) {
            let is_again = now - seat.suspect_until < 2 * SUSPICION + SUSPICION;
            seat.silences = if is_again { (seat.silences + 1).min(3) } else { 0 };
            seat.suspect_until = now + SUSPICION * (1 << seat.silences);
            seat.took_job = false;
        }
    }

    pub fn loads(&self) -> impl Iterator<Item = (Slot, &Load)> {
        self.slots.iter().filter_map(|&slot| Some((slot, &self.seat(slot)?.load)))
    }

    /// Places a request, and counts it against its worker until that reports again.
    pub fn route(
        &mut self,
        query: &Query<'_>,
        holders: &Holders,
        journey: &mut Journey,
    ) -> Result<Route, Shortage> {
        let mut rng = self.rng.fork();
        let survey = self.survey(query, holders, journey.rank, rng.u64(..));
        let over_share = self.is_over_share(query, &survey) && !journey.is_failing_over();
        journey.over_share = over_share;
        let candidates = self.candidates(query, &survey, journey, &mut rng);
        let admission = Admission::new(query.now, journey);
        let allowed = candidates.iter().filter(|candidate| admission.allows(candidate));
        let Some(best) = allowed.min_by(|a, b| a.score.total_cmp(&b.score)) else {
            let retry_after = admission.retry_after(&candidates).ok_or(Shortage::NoWorker)?;
            if !journey.was_placed {
                self.shares.charge_refused(query.tenant, query.keys, survey.uncached(query));
            }
            self.shares.press(query.now);
            return Err(Shortage::Busy { retry_after });
        };
        if admission.is_strained(best) {
            self.shares.press(query.now);
        }
        let terms = admission.terms(best, self.shares.culprit());
        let paces = self.seat(best.slot).expect("candidates are seated").load.paces;
        if !journey.was_placed {
            self.shares.charge(query.tenant, best.tokens.computed, over_share);
        }
        journey.placed(query.tokens, &paces);
        Ok(self.commit(query, &survey, best, terms))
    }

    /// A new plan for a job that has `held` blocks, if a job of lower rank has begun on the rest.
    pub fn replan(
        &mut self,
        query: &Query<'_>,
        holders: &Holders,
        (slot, held): (Slot, u32),
        rank: Rank,
    ) -> Option<Plan> {
        let spin = self.rng.u64(..);
        let survey = self.survey(query, holders, rank, spin);
        let is_worth_it = survey.peer_to as usize >= held as usize + CHUNK_BLOCKS;
        let paces = self.seat(slot).filter(|_| is_worth_it)?.load.paces;
        let (plan, source) = survey.plan(query, (slot, held), &paces, |slot| self.seat(slot));
        self.book_copy(source?, plan.peer_to - held);
        Some(plan)
    }

    pub fn should_move(
        &mut self,
        query: &Query<'_>,
        holders: &Holders,
        (slot, held): (Slot, u32),
        behind: u32,
        journey: &mut Journey,
    ) -> bool {
        let gain = crate::knob!("MOVE", 99.0);
        if gain > 50.0 || journey.over_share {
            return false;
        }
        let mut rng = self.rng.fork();
        let survey = self.survey(query, holders, journey.rank, rng.u64(..));
        let Some(seat) = self.seat(slot) else { return false };
        let own = (query.tokens as u32 - held * 16) as f32;
        let here = (behind as f32 + own)
            / (1.0 - seat.load.short_share * crate::knob!("HALF", 0.5))
            / seat.load.paces.compute;
        let candidates = self.candidates(query, &survey, journey, &mut rng);
        let w = crate::knob!("VICT", 1.0);
        let moves = candidates
            .iter()
            .any(|c| c.slot != slot && c.score + (w - 1.0) * c.lane_wait + gain < here);
        if moves {
            journey.left = Some(slot);
        }
        moves
    }

    /// The work in flight that routing would credit, and the candidates, best first.
    pub fn explain(&self, query: &Query<'_>) -> (Vec<(Slot, Range<u32>)>, Vec<Candidate>) {
        let journey = Journey::new(query.now, Rank(u64::MAX));
        let survey = self.survey(query, &query.holders(0), journey.rank, 0);
        let mut candidates = self.candidates(query, &survey, &journey, &mut self.rng.clone());
        candidates.sort_by(|a, b| a.score.total_cmp(&b.score));
        let claimants =
            self.claims.deepest(query.keys, usize::MAX, 0, |slot, _| query.is_credited(slot));
        let in_flight = claimants.iter().map(|c| (c.slot, query.held(c.slot)..c.to));
        (in_flight.filter(|(_, blocks)| !blocks.is_empty()).collect(), candidates)
    }

    fn seat(&self, slot: Slot) -> Option<&Seat> {
        self.seats.get(slot.0 as usize)?.as_ref()
    }

    fn seat_mut(&mut self, slot: Slot) -> Option<&mut Seat> {
        self.seats.get_mut(slot.0 as usize)?.as_mut()
    }

    fn open_seat(&self, query: &Query<'_>, slot: Slot) -> Option<&Seat> {
        let is_open = |seat: &&Seat| seat.load.paces.compute > 0.0 && !seat.load.draining;
        self.seat(slot).filter(is_open).filter(|_| query.leases.is_responsive(slot, query.now))
    }

    fn survey(&self, query: &Query<'_>, holders: &Holders, rank: Rank, spin: u64) -> Survey {
        let usable = |slot, other| other < rank && query.is_credited(slot);
        Survey::new(query, holders, self.claims.deepest(query.keys, SOURCES, spin, usable))
    }

    fn is_over_share(&mut self, query: &Query<'_>, survey: &Survey) -> bool {
        let seats = self.slots.iter().filter(|&&slot| query.leases.is_responsive(slot, query.now));
        let seats = seats.filter_map(|slot| self.seats[slot.0 as usize].as_ref());
        self.shares.tick(query.now, || seats.map(|seat| &seat.load).collect());
        self.shares.is_exceeded(query.tenant, survey.uncached(query))
    }

    fn candidates(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        journey: &Journey,
        rng: &mut fastrand::Rng,
    ) -> Vec<Candidate> {
        let over_share = journey.over_share;
        let weigh = |slot: Slot, held: Option<u32>| {
            let seat = self.open_seat(query, slot)?;
            let held = held.unwrap_or_else(|| query.held(slot));
            let tokens = survey.tokens(query, survey.coming(slot, held), &seat.load.paces);
            let mut candidate = Candidate::new(slot, held, tokens, &seat.load, over_share);
            if query.now < seat.suspect_until
                || (journey.was_failed_by(slot) || journey.left == Some(slot))
            {
                candidate.score += LAST_RESORT;
            }
            Some(candidate)
        };
        let mut candidates = Vec::with_capacity(2 * SOURCES + SHORTLIST);
        candidates
            .extend(survey.holders.iter().filter_map(|&(slot, held)| weigh(slot, Some(held))));
        let others = self.least_busy(query, survey, journey, rng);
        for slot in survey.claimants.iter().map(|claimant| claimant.slot).chain(others) {
            if candidates.iter().all(|other: &Candidate| other.slot != slot) {
                candidates.extend(weigh(slot, None));
            }
        }
        candidates
    }

    /// The least busy of a random sample of the workers that take requests.
    fn least_busy(
        &self,
        query: &Query<'_>,
        survey: &Survey,
        journey: &Journey,
        rng: &mut fastrand::Rng,
    ) -> impl Iterator<Item = Slot> + use<> {
        let (over_share, count) = (journey.over_share, self.slots.len());
        let own = survey.holders.first().map_or(0, |&(_, held)| held);
        let is_thorough = query.tokens as u32 - own * BLOCK_TOKENS as u32 >= Load::SHORT_TOKENS
            || !journey.is_choosy();
        let (first, last) = self.slots.split_at(rng.usize(..count.max(1)));
        let mut tokens = None;
        let busyness = |&slot: &Slot| {
            let seat = self.open_seat(query, slot)?;
            let is_avoided = query.now < seat.suspect_until || journey.was_failed_by(slot);
            let tokens = *tokens.get_or_insert_with(|| survey.tokens(query, 0, &seat.load.paces));
            let score = Candidate::new(slot, 0, tokens, &seat.load, over_share).score;
            Some((score + if is_avoided { LAST_RESORT } else { 0.0 }, slot))
        };
        let sample = last.iter().chain(first).filter_map(busyness);
        let mut sample: Vec<_> = sample.take(SAMPLES[usize::from(is_thorough)]).collect();
        sample.sort_by(|a, b| a.0.total_cmp(&b.0));
        sample.into_iter().take(SHORTLIST).map(|(_, slot)| slot)
    }

    fn commit(
        &mut self,
        query: &Query<'_>,
        survey: &Survey,
        best: &Candidate,
        terms: Terms,
    ) -> Route {
        let Candidate { slot, held, tokens, .. } = *best;
        let own = tokens.fast / BLOCK_TOKENS as u32;
        let paces = self.seat(slot).expect("candidates are seated").load.paces;
        let (plan, source) = match tokens.peer + tokens.store {
            0 => (Plan::default(), None),
            _ => survey.plan(query, (slot, own), &paces, |slot| self.seat(slot)),
        };
        if let Some(source) = source {
            self.book_copy(source, plan.peer_to - own);
        }
        let load = &mut self.seats[slot.0 as usize].as_mut().expect("as above").load;
        load.inbound += paces.copy_s(tokens.peer as usize, tokens.store as usize);
        load.enqueue(tokens.computed, terms.over_share);
        if let Some(claim) =
            Claim::of(terms.rank, &query.keys[own as usize / CHUNK_BLOCKS * CHUNK_BLOCKS..])
        {
            self.claims.add(slot, &claim);
            load.claims.push(claim);
        }
        let compute_from = own.max(plan.peer_to).max(plan.store_to);
        Route { slot, held, plan, terms, compute_from }
    }

    fn book_copy(&mut self, source: Slot, blocks: u32) {
        if let Some(Seat { load, .. }) = self.seat_mut(source) {
            load.outbound += load.paces.copy_s(blocks as usize * BLOCK_TOKENS, 0);
        }
    }
}
