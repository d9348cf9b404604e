//! A stand-in worker: one fast memory, one compute lane, one inbound and one outbound link.
//!
//! Give it inputs through the handlers. After any of them, and at the time that the last call
//! returned, call [`Worker::poll`] and send what [`Worker::take_outputs`] returns.

mod cache;
mod decode;
mod extents;
mod feed;
mod fetch;
mod job;
mod kernel;
pub(crate) mod meter;
mod outbound;
mod outbox;
mod pace;
mod placement;
mod prefill;
mod spill;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod torture;

use std::ops::RangeInclusive;
use std::time::Duration;

pub use decode::Timing;
pub use kernel::{After, Kernel, StandIn};
pub use outbox::{Caller, Counts, Output, Ticket};

use self::cache::Cache;
use self::decode::Decoder;
use self::feed::Feed;
use self::job::Job;
use self::meter::Meter;
use self::outbound::Outbound;
use self::outbox::Outbox;
use self::pace::Paced;
use self::placement::Placement;
use self::prefill::Piece;
use self::spill::Spill;
use crate::wire::{
    self, Event, FetchId, FromPeer, FromStore, JobId, Load, Member, Order, PROGRESS_INTERVAL,
    Paces, ToPeer, Update,
};
use crate::{BLOCK_TOKENS, BlockKey, MAX_OUTPUT_TOKENS, MAX_PROMPT_TOKENS, Time};

/// The most jobs that may wait for their first token, and the most answers in progress.
const MAX_JOBS: usize = 1024;
const MAX_ANSWERS: usize = 65_536;
/// A router counts as one of those that share this worker for so long after its last job.
const ROUTER_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub blocks: usize,
    /// Multiplies every pace.
    pub speed: f32,
    pub decode_tokens_per_s: Option<f32>,
    pub tactics: Tactics,
}

/// The choices in which a Quillpath worker differs from a stock engine. Benchmarks vary them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tactics {
    pub discipline: Discipline,
    /// Write blocks to the store once computed, and not only once evicted.
    pub write_early: bool,
}

impl Tactics {
    pub const STOCK: Self = Self { discipline: Discipline::FirstCome, write_early: false };
    pub const QUILLPATH: Self = Self { discipline: Discipline::Shortest, write_early: true };
}

/// The order in which jobs get the compute lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discipline {
    FirstCome,
    Shortest,
}

/// How soon routers should hear from the worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    None,
    Routine,
    /// The worker took on long work, which other routers must not duplicate or queue behind.
    Urgent,
}

pub struct Worker<K> {
    kernel: K,
    tactics: Tactics,
    paces: Paces,
    base_decode_pace: Option<f32>,
    decode_pace: Option<f32>,
    cache: Cache,
    /// In order of rank.
    jobs: Vec<Job>,
    decoder: Decoder,
    lane: Paced<Piece>,
    /// The lane has had work ever since its last slice ended, so any gap is for want of CPU.
    lane_is_eager: bool,
    /// The count of computed tokens when age last decided who got the lane.
    overdue_turn_at: u64,
    meter: Meter,
    inbound: Paced<Piece>,
    outbound: Outbound,
    spill: Spill,
    placement: Placement,
    routers: Vec<(Caller, Time)>,
    is_emptying: bool,
    is_draining: bool,
    progress_at: Time,
    load_changed: bool,
    took_long_job: bool,
    out: Outbox,
}

impl<K: Kernel> Worker<K> {
    pub fn new(kernel: K, config: Config) -> Self {
        let mut worker = Self {
            cache: Cache::new(config.blocks, kernel.record_bytes()),
            kernel,
            tactics: config.tactics,
            paces: Paces::default(),
            base_decode_pace: config.decode_tokens_per_s,
            decode_pace: None,
            jobs: Vec::new(),
            decoder: Decoder::default(),
            lane: Paced::default(),
            lane_is_eager: false,
            overdue_turn_at: 0,
            meter: Meter::default(),
            inbound: Paced::default(),
            outbound: Outbound::default(),
            spill: Spill::default(),
            placement: Placement::default(),
            routers: Vec::new(),
            is_emptying: false,
            is_draining: false,
            progress_at: Time::ZERO,
            load_changed: false,
            took_long_job: false,
            out: Outbox::default(),
        };
        worker.set_speed(config.speed);
        worker
    }

    pub fn handle_order(&mut self, now: Time, ticket: Ticket, order: Order) {
        let job = self.jobs.iter_mut().find(|job| job.ticket == ticket);
        match (order, job) {
            (Order::Run(job), None) if !self.decoder.has(ticket) => {
                self.take_job(now, ticket, *job)
            }
            (Order::Tokens(tokens), Some(job)) => {
                if job.learn_tokens(tokens, &self.kernel) {
                    job.advance(&mut self.cache);
                } else {
                    self.fail(now, ticket);
                }
            }
            (Order::Plan(plan), Some(job)) => job.replan(plan, &mut self.out),
            (Order::Cancel, _) => self.abandon(now, ticket..=ticket),
            (Order::Relay(_), _) => self.fail(now, ticket),
            (Order::Run(_), _) | (Order::Tokens(_) | Order::Plan(_), None) => {}
        }
    }

    fn take_job(&mut self, now: Time, ticket: Ticket, job: wire::Job) {
        if job.prompt.token_count() > MAX_PROMPT_TOKENS || job.output.end > MAX_OUTPUT_TOKENS {
            return self.out.update(ticket, Update::Failed);
        }
        self.routers.retain(|&(router, heard)| router != ticket.0 && now - heard < ROUTER_MEMORY);
        self.routers.push((ticket.0, now));
        for other in self.jobs.iter_mut().filter(|_| job.terms.overload.is_some()) {
            let tokens = other.tokens_to_compute() as u32;
            other.terms.follow(&job.terms, other.namespace.tenant.tag(), tokens);
        }
        let mut job = Job::new(now, ticket, self.out.counts.jobs_taken, job, &self.kernel);
        job.advance(&mut self.cache);
        let others = self.jobs.iter().filter(|other| !other.is_stuck(now));
        job.shared_to = others.map(|other| job.common_blocks(other)).max().unwrap_or(0);
        let load = self.load(now);
        let is_full = self.jobs.len() >= MAX_JOBS
            || self.decoder.len() >= MAX_ANSWERS
            || self.cache.is_over_capacity();
        let tokens = job.tokens_to_compute() as u32;
        let wait = load.wait_s(tokens, job.terms.over_share);
        if self.is_draining || is_full || wait > job.terms.max_wait.as_secs_f32() {
            self.cache.release(job.pin);
            self.out.counts.jobs_refused += 1;
            return self.out.update(ticket, Update::Refused(Box::new(load)));
        }
        let is_short = tokens < Load::SHORT_TOKENS && !job.terms.over_share;
        self.meter.job(now, tokens as f32 / load.paces.compute, is_short);
        self.out.counts.jobs_taken += 1;
        self.load_changed = true;
        self.took_long_job |= job.claim().is_some();
        if self.jobs.is_empty() {
            self.progress_at = now + PROGRESS_INTERVAL;
        }
        let place = self.jobs.partition_point(|other| other.terms.rank <= job.terms.rank);
        self.jobs.insert(place, job);
    }

    fn fail(&mut self, now: Time, ticket: Ticket) {
        self.out.update(ticket, Update::Failed);
        self.abandon(now, ticket..=ticket);
    }

    fn abandon(&mut self, now: Time, tickets: RangeInclusive<Ticket>) {
        let is_meant = |job: &mut Job| tickets.contains(&job.ticket);
        for mut job in self.jobs.extract_if(.., is_meant).collect::<Vec<_>>() {
            self.wind_up(now, &mut job);
            self.cache.release(job.pin);
            self.out.counts.jobs_abandoned += 1;
        }
        self.decoder.cancel(tickets, &mut self.cache);
    }

    /// A router's connection closed, so nobody waits for its jobs.
    pub fn router_lost(&mut self, now: Time, router: Caller) {
        // Its clients go to the other routers, which must not take that for an overload.
        self.routers.retain(|&(other, _)| other != router);
        self.load_changed = true;
        self.abandon(now, (router, JobId(0))..=(router, JobId(u64::MAX)));
    }

    pub fn handle_peer_request(&mut self, now: Time, peer: Caller, request: ToPeer) {
        match request {
            ToPeer::Fetch { id, span, from, rank } => {
                let feed = Feed::new(now, peer, id, span, from, rank);
                self.outbound.open(feed, &self.paces, &mut self.out);
                self.load_changed = true;
            }
            ToPeer::Cancel(id) => self.outbound.close(peer, Some(id), &mut self.cache),
        }
    }

    /// The connection of a peer that fetched from this worker closed.
    pub fn caller_lost(&mut self, peer: Caller) {
        self.outbound.close(peer, None, &mut self.cache);
    }

    pub fn handle_peer_reply(&mut self, now: Time, reply: FromPeer) {
        match reply {
            FromPeer::Records { id, records } => {
                self.with_fetch(id, |fetch, end| fetch.peer_sent(now, records, end));
            }
            FromPeer::End(id) => self.with_fetch(id, |fetch, _| fetch.peer_ended()),
        }
    }

    /// The connection to a peer failed, so there is no point in waiting for it.
    pub fn peer_lost(&mut self, peer: &Member) {
        let fetches = self.jobs.iter_mut().filter_map(|job| job.fetch.as_mut());
        fetches.filter(|fetch| fetch.peer() == Some(peer)).for_each(|fetch| fetch.peer_ended());
    }

    pub fn handle_store_reply(&mut self, reply: FromStore) {
        let pace = self.paces.compute;
        match reply {
            FromStore::Records { id, chunk, records } => {
                self.with_fetch(id, |fetch, end| fetch.store_sent(chunk, records, end, pace));
            }
            FromStore::Held { id, blocks } => self.spill.held(id, &blocks),
        }
    }

    fn with_fetch(&mut self, id: FetchId, change: impl FnOnce(&mut fetch::Fetch, usize)) {
        for job in &mut self.jobs {
            let (position, end) = (job.position(), job.end());
            if let Some(fetch) = job.fetch.as_mut().filter(|fetch| fetch.id == id) {
                change(fetch, end);
                return fetch.skip_to(position);
            }
        }
    }

    pub fn set_stores(&mut self, stores: Vec<Member>) {
        self.placement = Placement::new(stores);
    }

    pub fn set_speed(&mut self, speed: f32) {
        self.paces = Paces::stand_in(speed);
        self.decode_pace = self.base_decode_pace.map(|pace| pace * speed);
        self.meter = Meter::default();
        self.load_changed = true;
    }

    /// Drops the fast memory without spilling. Jobs in progress get their blocks again.
    pub fn reset(&mut self) {
        self.discard(self.cache.begin_clear());
    }

    /// Begins to evict everything that is not pinned, no faster than the store can be written.
    pub fn spill_all(&mut self) {
        self.is_emptying = true;
    }

    /// Whether blocks are still on their way to the store.
    pub fn is_spilling(&self) -> bool {
        self.is_emptying || !self.spill.is_empty() || !self.outbound.is_idle()
    }

    /// Damages a byte in every cached block, for tests.
    pub fn corrupt(&mut self) {
        self.cache.corrupt();
    }

    /// Refuses every job from now on.
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.took_long_job = true;
    }

    /// The jobs that wait for their first token or are sending the rest.
    pub fn jobs(&self) -> usize {
        self.jobs.len() + self.decoder.len()
    }

    /// Does all that is due, and returns when to call again.
    pub fn poll(&mut self, now: Time) -> Option<Time> {
        let progress = self.report_progress(now);
        let prefill = self.poll_prefill(now);
        let decode = self.decoder.poll(now, &mut self.cache, &mut self.out);
        self.make_room(now);
        self.spill.poll(now, &self.placement, &mut self.out);
        let held = (&mut self.cache, &mut self.spill);
        let outbound = self.outbound.poll(now, held, &self.jobs, &self.paces, &mut self.out);
        let emptying = (self.is_emptying && self.spill.is_half_empty()).then_some(now);
        let progress = progress.filter(|_| !self.jobs.is_empty());
        [progress, prefill, decode, outbound, emptying, self.spill.due()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Shows routers that waiting jobs are alive, and drops those that they have given up on. A
    /// stuck job falls silent, so that its router takes it elsewhere.
    fn report_progress(&mut self, now: Time) -> Option<Time> {
        if self.progress_at <= now {
            self.progress_at = now + PROGRESS_INTERVAL;
            let (pace, mut late) = (self.compute_pace(now), Vec::new());
            for job in &self.jobs {
                if job.waited(now, pace) > job.terms.deadline {
                    late.push(job.ticket);
                } else if !job.is_stuck(now) {
                    self.out.update(job.ticket, Update::Progress);
                }
            }
            late.into_iter().for_each(|ticket| self.fail(now, ticket));
        }
        Some(self.progress_at)
    }

    fn make_room(&mut self, now: Time) {
        while self.cache.is_over_capacity() || (self.is_emptying && self.spill.is_half_empty()) {
            let before = self.cache.blocks();
            let Some(chunk) = self.cache.evict() else {
                self.is_emptying = false;
                break;
            };
            self.out.counts.blocks_evicted += (before - self.cache.blocks()) as u64;
            self.spill.offer(now, chunk, &mut self.out);
        }
    }

    pub fn take_outputs(&mut self) -> std::vec::Drain<'_, Output> {
        self.out.messages.drain(..)
    }

    pub fn take_news(&mut self) -> News {
        let is_routine = std::mem::take(&mut self.load_changed) || self.cache.has_events();
        match (std::mem::take(&mut self.took_long_job), is_routine) {
            (true, _) => News::Urgent,
            (false, true) => News::Routine,
            (false, false) => News::None,
        }
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        self.cache.take_events()
    }

    /// Events that rebuild the fast memory's contents from nothing.
    pub fn snapshot(&self) -> Vec<Event> {
        self.cache.snapshot()
    }

    /// What the lane achieves on this machine.
    fn compute_pace(&self, now: Time) -> f32 {
        self.paces.compute * self.meter.efficiency(now)
    }

    pub fn load(&self, now: Time) -> Load {
        let mut load = Load {
            paces: Paces { compute: self.compute_pace(now), ..self.paces },
            short_share: self.meter.short_share(now),
            taken_share: self.meter.taken_share(now),
            outbound: self.outbound.promised_s(&self.paces),
            claims: self.jobs.iter().filter_map(Job::claim).collect(),
            routers: self.routers.len() as u16,
            draining: self.is_draining,
            ..Load::default()
        };
        for job in &self.jobs {
            let (peer, store) = job.blocks_to_copy();
            load.inbound += self.paces.copy_s(peer * BLOCK_TOKENS, store * BLOCK_TOKENS);
            load.enqueue(job.tokens_to_compute() as u32, job.terms.over_share);
        }
        load
    }

    /// How many of a prompt's leading blocks the fast memory holds.
    pub fn held(&self, keys: &[BlockKey]) -> usize {
        self.cache.held(keys)
    }

    pub fn blocks(&self) -> usize {
        self.cache.blocks()
    }

    pub fn counts(&self) -> Counts {
        self.out.counts
    }
}
