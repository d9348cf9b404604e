//! A stand-in worker: one fast memory, one compute lane, one inbound and one outbound link.
//!
//! Give it inputs through the handlers. After any of them, and at the time that the last call
//! returned, call [`Worker::poll`] and send what [`Worker::take_outputs`] returns.

mod cache;
mod config;
mod decode;
mod feed;
mod fetch;
mod inbound;
mod job;
mod kernel;
mod load;
mod orders;
mod outbound;
mod outbox;
mod pace;
mod prefill;
mod relay;
mod restore;
mod seal;
mod spill;
mod staging;
mod steer;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod torture;

pub use config::{Config, Discipline, Tactics};
pub use decode::Timing;
pub use kernel::{After, DIGEST_BYTES, Kernel, StandIn};
pub use outbox::{Caller, Counts, Output, Ticket};

use std::collections::BTreeSet;
use std::time::Duration;

use self::cache::Cache;
use self::decode::Decoder;
use self::feed::Feed;
use self::fetch::Delays;
use self::inbound::Transfer;
use self::job::PrefillJob;
use self::outbound::Outbound;
use self::outbox::Outbox;
use self::pace::Paced;
use self::prefill::Slice;
use self::spill::Spill;
use quillpath_core::ledger::Retired;
use quillpath_core::placement::Placement;
use quillpath_core::scheduler::{Efficiency, FirstClaim, Meter};
use quillpath_core::wire::{Event, Member, Paces, ToPeer};
use quillpath_core::{BlockKey, Owner, Time};

/// A spill may wait so much longer, to share the wake-up for a batch of tokens.
const SPILL_SLACK: std::time::Duration = std::time::Duration::from_millis(100);

/// How soon routers should hear from the worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    None,
    Routine,
    /// The worker drains, or took on long work that other routers must not repeat or queue behind.
    Urgent,
}

pub struct Worker<K> {
    kernel: K,
    tactics: Tactics,
    paces: Paces,
    base_decode_pace: Option<f32>,
    decode_pace: Option<f32>,
    cache: Cache,
    claim: FirstClaim,
    /// In order of rank.
    jobs: Vec<PrefillJob>,
    decoder: Decoder,
    retired: Retired,
    /// Jobs that may have added to a cache after it was ended.
    stragglers: BTreeSet<Ticket>,
    lane: Paced<Slice>,
    /// The lane has had work ever since its last slice ended, so any gap is for want of CPU.
    lane_is_eager: bool,
    /// The compute that short jobs have lately asked for.
    short_work: Meter,
    /// The whole prompts of the latest jobs, in the seconds that computing them would take.
    reading: Meter,
    efficiency: Efficiency,
    inbound: Paced<Transfer>,
    delays: Delays,
    outbound: Outbound,
    spill: Spill,
    placement: Placement,
    is_emptying: bool,
    is_draining: bool,
    progress_at: Time,
    load_changed: bool,
    /// Whether the next news is [`News::Urgent`].
    is_urgent: bool,
    out: Outbox,
}

impl<K: Kernel> Worker<K> {
    pub fn new(kernel: K, config: Config) -> Self {
        let mut worker = Self {
            cache: Cache::new(config.blocks, kernel.record_bytes(), &Paces::stand_in(config.speed)),
            claim: FirstClaim::default(),
            kernel,
            tactics: config.tactics,
            paces: Paces::default(),
            base_decode_pace: config.decode_tokens_per_s,
            decode_pace: None,
            jobs: Vec::new(),
            decoder: Decoder::default(),
            retired: Retired::default(),
            stragglers: BTreeSet::new(),
            lane: Paced::default(),
            lane_is_eager: false,
            short_work: Meter::default(),
            reading: Meter::default(),
            efficiency: Efficiency::default(),
            inbound: Paced::default(),
            delays: Delays::default(),
            outbound: Outbound::default(),
            spill: Spill::default(),
            placement: Placement::default(),
            is_emptying: false,
            is_draining: false,
            progress_at: Time::ZERO,
            load_changed: false,
            is_urgent: false,
            out: Outbox::default(),
        };
        worker.set_speed(config.speed);
        worker
    }

    pub fn handle_peer_request(&mut self, now: Time, peer: Caller, request: ToPeer) {
        match request {
            ToPeer::Fetch { id, span, blocks, rank } => {
                let feed = Feed::new(now, peer, id, span, blocks, rank);
                self.outbound.open(feed, &self.paces, &mut self.out);
                self.load_changed = true;
            }
            ToPeer::More { id, to } => self.outbound.allow(peer, id, to),
            ToPeer::Relay { id, reads, terms } => {
                self.handle_relay_request(now, ((peer, id), terms), reads);
            }
            ToPeer::Cancel(id) => self.outbound.close(peer, Some(id), &mut self.cache),
        }
    }

    /// The connection of a peer that fetched from this worker closed.
    pub fn caller_lost(&mut self, peer: Caller) {
        self.outbound.close(peer, None, &mut self.cache);
    }

    pub fn set_stores(&mut self, stores: Vec<Member>) {
        let gone = self.placement.without(&stores);
        gone.stores().iter().for_each(|store| self.store_lost(store));
        self.placement = Placement::new(stores);
    }

    /// Peers and stores get at least so long to answer.
    pub fn set_patience(&mut self, least: Duration) {
        (self.delays.peer.floor, self.delays.store.floor) = (least, least);
        self.spill.patience = least;
    }

    pub fn set_speed(&mut self, speed: f32) {
        self.paces = Paces::stand_in(speed);
        self.decode_pace = self.base_decode_pace.map(|pace| pace * speed);
        self.efficiency = Efficiency::default();
        self.load_changed = true;
    }

    /// Drops the fast memory without spilling. Jobs in progress get their blocks again.
    pub fn reset(&mut self) {
        self.discard(self.cache.begin_clear());
    }

    /// Drops every block of the tenants that are retired.
    pub fn retire(&mut self, retired: &Retired) {
        let late = self.jobs.iter().filter(|job| retired.covers(job.owner));
        self.stragglers.extend(late.map(|job| job.ticket));
        self.retired = retired.clone();
        self.drop_retired();
    }

    fn drop_retired(&mut self) {
        self.discard(self.cache.begin_retire(|owner| self.retired.covers(owner)));
    }

    /// Begins to evict everything that is not pinned, no faster than the store can be written.
    pub fn spill_all(&mut self) {
        self.is_emptying = true;
    }

    /// Has stores confirm writes as it goes, for a worker that may be told to stop.
    pub fn want_receipts(&mut self) {
        self.spill.wants_receipts = true;
    }

    /// The worker is about to stop, so it waits for the stores to confirm its writes.
    pub fn finish_spilling(&mut self) {
        self.spill.finish(&self.placement);
    }

    /// After that, a store that may lack some of them.
    pub fn unconfirmed_store(&self) -> Option<&Member> {
        self.spill.unconfirmed_store()
    }

    pub fn store_link_ended(&mut self, store: &Member) {
        self.store_lost(store);
        self.spill.link_ended(store, &mut self.out);
    }

    /// Whether blocks are still on their way to the store.
    pub fn is_spilling(&self) -> bool {
        self.is_emptying || !self.spill.is_empty() || !self.outbound.is_idle()
    }

    /// Damages a byte in every cached block, for tests.
    pub fn corrupt(&mut self) {
        self.cache.corrupt();
    }

    /// While it drains, it refuses every job.
    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_urgent |= std::mem::replace(&mut self.is_draining, is_draining) != is_draining;
    }

    /// The jobs that wait for their first token or are sending the rest.
    pub fn jobs(&self) -> usize {
        self.jobs.len() + self.decoder.len()
    }

    /// Does all that is due, and returns when to call again.
    pub fn poll(&mut self, now: Time) -> Option<Time> {
        self.cache.tick(now);
        let has_reported = self.report_progress(now);
        let prefill = self.poll_prefill(now);
        if has_reported {
            self.report_lag(now);
        }
        let answers = self.decoder.len();
        let decode = self.decoder.poll(now, &mut self.cache, &mut self.out);
        self.load_changed |= self.decoder.len() != answers;
        self.load_changed |= self.claim.end(now, None);
        self.make_room(now);
        self.spill.poll(now, &self.placement, &mut self.out);
        let held = (&mut self.cache, &mut self.spill);
        let outbound = self.outbound.poll(now, held, &self.jobs, &self.paces, &mut self.out);
        let receipts = if self.outbound.is_idle() {
            self.spill.confirm_writes(now, &self.placement, &mut self.out)
        } else {
            None
        };
        let emptying = (self.is_emptying && self.spill.is_half_empty()).then_some(now);
        let progress = Some(self.progress_at).filter(|_| !self.jobs.is_empty());
        let spill = self
            .spill
            .due()
            .map(|due| decode.filter(|&tick| tick <= due + SPILL_SLACK).unwrap_or(due));
        [progress, prefill, decode, outbound, emptying, spill, receipts, self.claim.ends(now)]
            .into_iter()
            .flatten()
            .min()
    }

    /// When it next expects to send a batch of tokens, not before `from`.
    pub fn next_batch(&self, from: Time) -> Option<Time> {
        self.decoder.next_batch(from)
    }

    fn make_room(&mut self, now: Time) {
        let staged: usize = self.jobs.iter().map(|job| job.staging.blocks()).sum();
        self.cache.set_in_transit(staged + self.outbound.relay.blocks());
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
        match (std::mem::take(&mut self.is_urgent), is_routine) {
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

    /// How many of a prompt's leading blocks the fast memory holds.
    pub fn held(&self, keys: &[BlockKey]) -> usize {
        self.cache.held(keys)
    }

    /// Whether the fast memory has any block of `owner`'s.
    pub fn holds(&self, owner: Owner) -> bool {
        self.cache.holds(owner)
    }

    pub fn blocks(&self) -> usize {
        self.cache.blocks()
    }

    pub fn counts(&self) -> Counts {
        self.out.counts
    }
}
