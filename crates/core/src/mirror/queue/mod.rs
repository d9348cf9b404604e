//! The queue that a bridge keeps in front of its engine.
//!
//! Engines compute prompts first come first served, so whatever they are given can no longer be
//! passed. The bridge gives them just enough to stay busy and chooses the order itself, which is
//! the one that routers predict in [`Load::estimate`]. It has a cold prompt computed in *slices*, each
//! a longer prefix that the engine's cache keeps, so that hits pass between them. A slice that
//! is expected from a cache that engines share is a *fetch*, and runs beside the computing.

mod job;
mod speed;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use foldhash::{HashMap, HashSet};

pub use self::job::Entry;
use self::job::{CHUNK_TOKENS, Job, Running};
use self::speed::{SharedTier, Speed};
use crate::scheduler::{Demand, FairQueue, SHORT_TOKENS, Work};
use crate::wire::{InFlightPrefix, Load, Paces, TokenSources};
use crate::{Hint, Time};

/// Tokens a second, until the first measurement.
const GUESSED_SPEED: f32 = 10_000.0;
/// The compute time of a slice.
const SLICE_S: f32 = 0.1;
/// Every slice resends the prefix, so tiny ones would cost more than they save. The upper bound
/// limits the harm of a speed that is no longer true.
const SLICE_TOKENS: [u32; 2] = [512, 4096];
/// Engines' usual block sizes divide this, so that no part of a slice is computed twice.
const ALIGNMENT: u32 = 256;
/// A job that has had the engine to itself for this long gets slices so many times longer.
const QUIET: (Duration, u32) = (Duration::from_secs(2), 4);
/// An engine that has had no job for this long is timed, and again after ever longer pauses.
const FIRST_TRIAL: Duration = Duration::from_secs(3);
/// A fetch is as long as so many slices, which is what it holds others up by if it misses.
const FETCH_SLICES: u32 = 4;
const MAX_JOBS: usize = 1024;
const MAX_WAITING_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Have the engine compute the prompt's first `to` tokens, of which it should hold `cached`.
    Slice { cached: u32, to: u32 },
    /// Send the request itself.
    Whole { cached: u32 },
}

/// A job is [admitted](Queue::admit), made [ready](Queue::ready), gets [turns](Queue::next_turn),
/// reports each as [computed](Queue::computed), and [leaves](Queue::leave) at its first token or
/// failure.
#[derive(Default)]
pub struct Queue {
    jobs: BTreeMap<Ticket, Job>,
    tickets: u64,
    speed: Speed,
    shared: SharedTier,
    /// When the engine last finished its oldest turn, and the tokens of later turns since.
    finished: (Time, u32),
    last_left: Option<Time>,
    /// When the engine is next to be timed if no job comes, and the pause that led up to that.
    trial: (Time, Duration),
    order: FairQueue,
}

impl Queue {
    /// The engine's speed in uncached tokens a second, as measured so far.
    pub fn speed(&self) -> f32 {
        self.speed.tokens_per_s().unwrap_or(GUESSED_SPEED)
    }

    pub fn time_for(&self, tokens: u32) -> Duration {
        Duration::from_secs_f32(tokens as f32 / self.speed())
    }

    fn slice_tokens(&self) -> u32 {
        let [fewest, most] = SLICE_TOKENS;
        ((self.speed() * SLICE_S) as u32).clamp(fewest, most).next_multiple_of(ALIGNMENT)
    }

    /// Whether so many uncached tokens are enough to be worth slicing.
    pub fn is_long(&self, tokens: u32) -> bool {
        tokens > 2 * self.slice_tokens()
    }

    /// Each job, and the tokens that it lacks and that no earlier job will bring.
    fn lacking(&self) -> impl Iterator<Item = (&Job, u32)> {
        let mut coming = HashSet::default();
        self.jobs.values().map(move |job| {
            let (entry, ahead) = (&job.entry, job.entry.ahead());
            let shared = ahead.iter().rposition(|mark| coming.contains(mark));
            coming.extend(ahead.iter().copied());
            let to = |last| (entry.cached / CHUNK_TOKENS + last as u32 + 1) * CHUNK_TOKENS;
            (job, entry.prompt_tokens.saturating_sub(shared.map_or(entry.cached, to)))
        })
    }

    /// Takes a job, unless it would wait longer than its terms allow or the queue is full.
    pub fn admit(&mut self, now: Time, entry: Entry) -> Option<Ticket> {
        let bytes: usize = self.jobs.values().map(|job| job.entry.body_bytes).sum();
        if self.jobs.len() >= MAX_JOBS || bytes >= MAX_WAITING_BYTES {
            return None;
        }
        let (tenant, terms, before) = (entry.tenant, entry.terms, self.backlog(now));
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        let (sliceable, had_slice, fetch_to, running, admitted) = Default::default();
        let mut job =
            Job { entry, waiting_since: now, sliceable, had_slice, fetch_to, running, admitted };
        if self.shared.tokens_per_s().is_some() {
            job.plan_fetch();
        }
        self.jobs.insert(ticket, job);
        let owed = self.lacking().last().map_or(0, |(job, lacks)| job.to_compute(lacks));
        // A long turn is a prompt that could not be sliced, and nothing passes it.
        let turns = self.jobs.values().map(Job::given).filter(|&given| self.is_long(given));
        let blocked = self.time_for(turns.sum()).as_secs_f32();
        let tokens = TokenSources { computed: owed, ..TokenSources::default() };
        let estimate = before.estimate(&Demand { tenant, share: terms.share, tokens });
        if estimate.wait().max(blocked) > terms.max_wait.as_secs_f32() {
            self.jobs.remove(&ticket);
            return None;
        }
        let admitted = self.order.admit(now, &estimate.compute, estimate.lane.is_heavy);
        self.jobs
            .entry(ticket)
            .and_modify(|job| job.admitted = Some((admitted, estimate.compute.seconds)));
        Some(ticket)
    }

    /// Lets a job take turns. It is sliceable if its tokens are at hand.
    pub fn ready(&mut self, ticket: Ticket, sliceable: bool) {
        if let Some(job) = self.jobs.get_mut(&ticket) {
            (job.sliceable, job.running) = (Some(sliceable), None);
        }
    }

    /// The next job to send, if the engine has room. `holds` says which blocks it has now.
    pub fn next_turn(&mut self, now: Time, holds: impl Fn(Hint) -> bool) -> Option<(Ticket, Turn)> {
        for job in self.jobs.values_mut().filter(|job| job.running.is_none()) {
            job.entry.catch_up(&holds);
        }
        let is_fetching = self.jobs.values().any(|job| job.running.is_some_and(|it| it.is_fetch));
        if let Some(ticket) = (!is_fetching).then(|| self.most_urgent(now, true)).flatten() {
            let most = FETCH_SLICES * self.slice_tokens();
            let job = self.jobs.get_mut(&ticket)?;
            let cached = job.entry.cached;
            let to = job.fetch_to.min((cached + most) / CHUNK_TOKENS * CHUNK_TOKENS);
            job.running = Some(Running { sent: now, to, is_fetch: true });
            return Some((ticket, Turn::Slice { cached, to }));
        }
        let ticket = self.most_urgent(now, false)?;
        let given: u32 = self.jobs.values().map(Job::given).sum();
        let is_quiet = self.jobs.len() == 1
            && self.speed.tokens_per_s().is_some()
            && self.last_left.is_none_or(|left| now - left > QUIET.0);
        let slice = self.slice_tokens() * if is_quiet { QUIET.1 } else { 1 };
        let job = self.jobs.get_mut(&ticket)?;
        let (cached, remaining) = (job.entry.cached, job.entry.remaining());
        // A short job may join a slice in the engine, where it is next in any case. A long one
        // waits until the engine has nearly run dry.
        if given >= slice / 4 && given + remaining > 2 * slice {
            return None;
        }
        let (to, turn) = if job.sliceable == Some(true) && remaining > 2 * slice {
            let to = (cached + slice) / ALIGNMENT * ALIGNMENT;
            (to, Turn::Slice { cached, to })
        } else {
            (job.entry.prompt_tokens, Turn::Whole { cached })
        };
        job.running = Some(Running { sent: now, to, is_fetch: false });
        Some((ticket, turn))
    }

    fn work(&self, now: Time, job: &Job, tokens: u32) -> Work {
        let seconds = self.time_for(tokens).as_secs_f32();
        let work = Work::new(job.entry.tenant, job.entry.terms.share, seconds, self.speed());
        Work { waited: now - job.waiting_since, ..work }
    }

    /// Of the jobs that need the same chunk next, only the
    /// earliest takes turns, and it counts as shorter in proportion.
    fn most_urgent(&self, now: Time, to_fetch: bool) -> Option<Ticket> {
        let mut crowds: HashMap<Hint, (Ticket, u32)> = HashMap::default();
        for (&ticket, job) in &self.jobs {
            if let Some(&mark) = job.entry.ahead().first() {
                crowds.entry(mark).or_insert((ticket, 0)).1 += 1;
            }
        }
        let ready = self.jobs.iter().filter_map(|(&ticket, job)| {
            let (first, waiters) =
                job.entry.ahead().first().map_or((ticket, 1), |mark| crowds[mark]);
            let waits = job.running.is_none() && job.sliceable.is_some() && first == ticket;
            let work = || Work { waiters, ..self.work(now, job, job.entry.remaining()) };
            (waits && job.needs_fetch() == to_fetch).then(|| (ticket, work()))
        });
        self.order.next(now, ready)
    }

    /// Ends a job's turn, of which the engine says that `hit` tokens were cached.
    pub fn computed(&mut self, now: Time, ticket: Ticket, hit: Option<u32>) {
        let Some(job) = self.jobs.get_mut(&ticket) else { return };
        let Some(Running { sent, to, is_fetch }) = job.running.take() else { return };
        let expected = std::mem::replace(&mut job.entry.cached, to);
        let is_first = !std::mem::replace(&mut job.had_slice, true);
        // The last block or two of a turn may be computed however much is cached.
        let elsewhere = to.min(job.entry.cached_anywhere).saturating_sub(ALIGNMENT);
        if let Some(hit) = hit.filter(|_| elsewhere > expected + ALIGNMENT) {
            if is_first {
                self.shared.tried(hit >= elsewhere);
            }
            if hit >= elsewhere {
                self.shared.learn(to - expected, now - sent);
            } else {
                job.entry.cached_anywhere = 0;
            }
            job.plan_fetch();
        }
        let is_foreign = hit.map_or(elsewhere > expected, |hit| hit > expected + ALIGNMENT);
        let hit = hit.unwrap_or(expected);
        // An engine that has not kept the last slice would compute every prefix afresh.
        if !is_first && hit < expected / 2 {
            (job.sliceable, job.entry.cached) = (Some(false), hit);
        }
        if !is_fetch {
            job.waiting_since += now - sent.max(self.finished.0);
            self.measure(sent..now, to.saturating_sub(hit.min(expected)), is_foreign);
        }
    }

    /// Learns from a turn. Those that overlap are measured together, when the oldest ends.
    fn measure(&mut self, turn: Range<Time>, tokens: u32, is_foreign: bool) {
        self.finished.1 += tokens;
        let mut others = self.jobs.values().filter_map(|job| job.running);
        if others.any(|other| other.sent < turn.start && !other.is_fetch) {
            return;
        }
        let (since, tokens) = std::mem::replace(&mut self.finished, (turn.end, 0));
        let took = turn.end - turn.start.max(since);
        // Reading from another tier is no slower than computing, and shows nothing more.
        if !is_foreign || took > self.time_for(tokens) {
            self.speed.learn(tokens, took);
        }
    }

    /// Learns from a request that the engine had to itself.
    pub fn learn(&mut self, tokens: u32, took: Duration) {
        self.speed.learn(tokens, took);
    }

    /// Whether to time the engine on a made-up prompt now. Routers avoid an engine that seems slow,
    /// so their requests would never correct a low guess or an old measurement.
    pub fn begin_trial(&mut self, now: Time) -> bool {
        let is_due = self.jobs.is_empty() && now >= self.trial.0;
        if is_due {
            let pause = (2 * self.trial.1).max(FIRST_TRIAL);
            self.trial = (now + pause, pause);
        }
        is_due
    }

    pub fn end_trial(&mut self, now: Time, tokens: u32, took: Duration) {
        // A pause may have spoilt it, and routers would avoid the engine until the next.
        if took > 2 * self.time_for(tokens) {
            self.trial = (now + FIRST_TRIAL, FIRST_TRIAL);
        }
        self.speed = Speed::default();
        self.speed.learn(tokens, took);
    }

    /// The turns that are in the engine.
    pub fn turns(&self) -> usize {
        self.jobs.values().filter(|job| job.running.is_some()).count()
    }

    /// How long the engine should need for all that it has been given.
    pub fn given(&self) -> Duration {
        self.time_for(self.jobs.values().map(Job::given).sum())
    }

    pub fn leave(&mut self, now: Time, ticket: Ticket) {
        let Some(job) = self.jobs.remove(&ticket) else { return };
        (self.last_left, self.trial) = (Some(now), (now + FIRST_TRIAL, FIRST_TRIAL));
        job.admitted.inspect(|&(admitted, seconds)| self.order.charge(now, admitted, seconds));
        let Some(running) = job.running.filter(|running| !running.is_fetch) else { return };
        // An engine so slow that every long prompt is given up on would otherwise teach nothing.
        let took = now - running.sent.max(self.finished.0);
        if took > 2 * self.time_for(job.given()) + Duration::from_secs(1) {
            self.speed.learn(job.given(), took);
        }
        self.finished = (now, 0);
    }

    fn backlog(&self, now: Time) -> Load {
        let peer = self.shared.tokens_per_s().unwrap_or(0.0);
        let (mut compute, mut inbound) = (Vec::new(), Vec::new());
        for (job, lacks) in self.lacking() {
            let owed = job.to_compute(lacks);
            compute.push(self.work(now, job, owed));
            let seconds = if peer > 0.0 { (lacks - owed) as f32 / peer } else { 0.0 };
            inbound.push(Work { seconds, ..self.work(now, job, lacks - owed) });
        }
        Load {
            paces: Paces { compute: self.speed(), peer, store: 0.0 },
            compute: self.order.backlog(now, compute.into_iter()),
            inbound: FairQueue::default().backlog(now, inbound.into_iter()),
            ..Load::default()
        }
    }

    pub fn load(&self, now: Time) -> Load {
        let prefix = |(Job { entry, .. }, lacks): (&Job, u32)| {
            let is_long = lacks >= SHORT_TOKENS;
            is_long
                .then(|| InFlightPrefix { rank: entry.terms.rank, marks: entry.ahead().to_vec() })
        };
        let in_flight = self.lacking().filter_map(prefix).collect();
        Load { in_flight, ..self.backlog(now) }
    }
}
