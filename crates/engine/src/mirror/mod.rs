//! A copy of an engine's cache, in our own keys.
//!
//! Engines publish numbered batches of events and can replay the recent ones. They have no
//! heartbeat, snapshot or restart marker. [`Mirror`] makes up for those with a *probe*: a replay
//! from a batch that it has applied. Batches carry a timestamp, so equal bytes prove that the same
//! process is still there, and the rest of the reply holds whatever the live stream lost.

mod cache;
mod event;
mod room;
mod runs;
mod salt;
mod served;
mod slots;
#[cfg(test)]
mod tests;
mod tree;
mod windows;

pub use quillpath_core::PROOF_LIFE;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use sha2::{Digest, Sha256};

use self::cache::Cache;
pub use self::event::BadBatch;
use self::room::Room;
use self::salt::Salts;
pub use self::salt::trial_salt;
pub use self::served::Stamp;
use crate::{Counts, Gauges};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{CacheUse, Event};
use quillpath_core::{BLOCK_TOKENS, Namespace, ShortHash, Time};

/// New salts cost the engine its cache, so a run of losses earns them only at its start, and after
/// this long without another.
const CALM: Duration = Duration::from_secs(10);

/// The most batches that are applied from the live stream between two probes.
const MAX_UNPROVEN: usize = 4096;

/// An engine that does not give the size of its blocks is taken to have none larger than this.
const LARGE_BLOCK_TOKENS: u32 = 128;
/// It can miss two blocks of a prompt that it holds: one that is not full, and one for speculation.
const FEWEST_TELLING_BLOCKS: u32 = 3;

/// How often the cache's blocks are weighed by their age, which takes a pass over its extents.
const WEIGHING_INTERVAL: Duration = Duration::from_millis(500);

/// One of an engine's messages.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub sequence: u64,
    pub payload: Bytes,
}

/// A question to the engine's replay socket.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// The first batch to ask for.
    pub from: u64,
    /// Whether that batch has been applied, so that the engine must know it.
    anchored: bool,
    sent: Time,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// The mirror is current. It took this many batches from the reply.
    Current { recovered: usize },
    /// The reply had a hole or no end. Probe again.
    Incomplete,
    /// Another process now stands behind the socket. Probe again.
    Restarted,
    /// Batches are gone for good. Requests get new salts, so the engine rebuilds its cache in
    /// view of the mirror. Otherwise a prefix too popular ever to be evicted would stay
    /// invisible, with everything below it.
    Lost,
    /// A batch could not be read, which is treated as a loss.
    Unreadable(BadBatch),
}

/// How the contents of an engine's cache become known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    Events,
    /// Only from the prompts that it has served, which any number of requests can hit.
    Served,
    /// The same, but one request at a time can hit each.
    Slots,
}

/// Turns an engine's events into ours.
///
/// Give it every live batch, probe several times in each [`PROOF_LIFE`], one probe at a time, and
/// call [`Mirror::expire`] as often. It credits nothing until a probe has succeeded. For
/// an engine without events, it credits only what was [served](Mirror::served).
pub struct Mirror {
    evidence: Evidence,
    room: Room,
    cache: Cache,
    /// For each open request that goes on from the end of a served prompt, that prompt's date.
    continuing: HashMap<Stamp, Stamp>,
    weighed: Time,
    salts: Salts,
    /// Digests of the batches just before `next`, back to the last that a probe returned.
    recent: VecDeque<[u8; 32]>,
    next: u64,
    proven: Option<Time>,
    /// Probes sent until then prove nothing.
    doubted: Option<Time>,
    last_loss: Option<Time>,
    /// Whether the engine may hold blocks under today's salts that the mirror has not seen.
    needs_era: bool,
    /// Another bridge has had the engine, and its blocks are worth more than exact credit.
    is_successor: bool,
    /// The engine's past was read under other salts.
    must_reread: bool,
    /// Whether routers have been told of the cache.
    shown: bool,
    events: Vec<Event>,
    random: fastrand::Rng,
}

impl Mirror {
    /// `seed` must differ from that of any earlier bridge of the same engine.
    pub fn new(model: ModelSpec, version: Option<&str>, evidence: Evidence, seed: u64) -> Self {
        Self {
            evidence,
            room: Room::default(),
            cache: Cache::default(),
            continuing: HashMap::default(),
            weighed: Time::ZERO,
            salts: Salts::new(model, version),
            recent: VecDeque::new(),
            next: 0,
            proven: None,
            doubted: None,
            last_loss: None,
            needs_era: false,
            is_successor: false,
            must_reread: false,
            shown: false,
            events: Vec::new(),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// For SGLang, which holds each block once however often it announces it.
    pub fn of_radix_tree(mut self, is_radix_tree: bool) -> Self {
        self.cache.is_radix_tree = is_radix_tree;
        self
    }

    /// Keeps the salts of an earlier bridge, even if replay does not reach back to its blocks. Those
    /// are then credited as they are [served](Self::served) again.
    pub fn succeed(&mut self, drawn_era: Option<u64>) {
        self.is_successor = true;
        drawn_era.into_iter().for_each(|era| self.salts.begin_era(era));
    }

    pub fn drawn_era(&self) -> Option<u64> {
        self.salts.drawn_era()
    }

    /// The `cache_salt` to send the engine.
    pub fn salt(&mut self, namespace: &Namespace) -> String {
        if !self.salts.used {
            self.cache.served.begin();
        }
        self.salts.for_engine(namespace)
    }

    /// Takes the ledger's nonce. Once salts are in use, another would turn the engine cold, so it
    /// is followed only if the engine `shares_cache` with others. Returns whether the salts changed.
    pub fn follow_nonce(&mut self, nonce: u64, shares_cache: bool) -> bool {
        let is_change = (shares_cache || !self.salts.used) && self.salts.follow(nonce);
        if is_change {
            // An earlier bridge may have used this nonce.
            self.must_reread = !self.salts.used;
            self.cache.clear();
            self.collect();
        }
        is_change
    }

    pub fn has_events(&self) -> bool {
        self.evidence == Evidence::Events
    }

    /// Whether requests that run together can use each other's blocks.
    pub fn shares_blocks(&self) -> bool {
        self.evidence != Evidence::Slots
    }

    /// The size of the engine's blocks, once its events have shown one.
    pub fn block_tokens(&self) -> Option<u32> {
        Some(self.cache.block_size as u32).filter(|&tokens| tokens > 0)
    }

    /// `host` is the tokens of a tier behind the engine's GPU, or 0 if it has one of untold size.
    /// It `was_busy` if it has had a client's request since the last reading.
    pub fn observe(&mut self, gauges: Gauges, host: Option<u64>, was_busy: bool) {
        self.room.observe(gauges, host, was_busy);
    }

    pub fn cache_use(&self) -> CacheUse {
        let (recent, limit) = (self.cache.tree.recent() as u64, self.room.blocks() as u64);
        CacheUse { recent, limit, is_untold: self.room.tokens.is_none() }
    }

    /// The blocks of a prompt that should hit.
    pub fn expect(&self, short_hashes: &[ShortHash]) -> usize {
        match self.shares_blocks() {
            true => short_hashes.partition_point(|&it| self.holds(it)),
            false => self.cache.slots.find(short_hashes).map_or(0, |(blocks, _)| blocks),
        }
    }

    /// The date of the served prompt that this one has all of, and nothing after.
    fn continued(&self, short_hashes: &[ShortHash]) -> Option<Stamp> {
        let Cache { tree, served, slots, .. } = &self.cache;
        let last = *short_hashes[..self.expect(short_hashes)].last()?;
        slots.ending_with(last).or(tree.served_at(last).filter(|_| served.ends_at(last)))
    }

    /// A date that is later than every request's so far.
    pub fn stamp(&mut self) -> Stamp {
        self.cache.served.stamp()
    }

    /// Dates a request as it is admitted. It must be [released](Self::release) in the end.
    pub fn admit(&mut self, short_hashes: &[ShortHash]) -> Stamp {
        let stamp = self.stamp();
        self.continuing.extend(self.continued(short_hashes).map(|it| (stamp, it)));
        if !self.shares_blocks() {
            self.cache.slots.take(&mut self.cache.tree, short_hashes, stamp);
            self.collect();
        }
        stamp
    }

    /// A request has left the engine. Returns whether that brings new credit.
    pub fn release(&mut self, stamp: Stamp) -> bool {
        self.continuing.remove(&stamp);
        let is_news = self.cache.slots.release(&mut self.cache.tree, stamp, self.room.blocks());
        self.collect();
        is_news
    }

    /// The engine has computed a prompt. Credits what its events do not show of it.
    pub fn served(&mut self, short_hashes: &[ShortHash], stamp: Stamp) {
        self.serve(short_hashes, stamp, None);
    }

    /// The same, when it has said which of the prompt's tokens it has `computed`, up to the last.
    pub fn answered(&mut self, short_hashes: &[ShortHash], stamp: Stamp, computed: Range<u32>) {
        let size = self.block_tokens().unwrap_or(1);
        let has_stored = self.has_events() && computed.start / size < computed.end / size;
        self.serve(short_hashes, stamp, has_stored.then_some(computed));
    }

    fn serve(&mut self, short_hashes: &[ShortHash], stamp: Stamp, computed: Option<Range<u32>>) {
        if !self.shares_blocks() {
            return self.cache.slots.computed(short_hashes, stamp);
        }
        let room = self.room.most_blocks(self.has_events());
        let Cache { tree, served, block_size, .. } = &mut self.cache;
        // An engine keeps only whole blocks of its own size.
        let kept = short_hashes.len().saturating_sub(block_size.saturating_sub(1) / BLOCK_TOKENS);
        if short_hashes[..kept].last().is_some_and(|&last| !tree.contains(last)) {
            served.add(tree, &short_hashes[..kept], stamp, computed, room);
            self.collect();
        } else {
            tree.serve(&short_hashes[..kept], stamp);
        }
    }

    /// Takes routers' counts of an open request's prompt, and the engine's.
    ///
    /// Only a prompt that goes on from another's end can show an eviction. A hybrid model keeps its
    /// state at ends alone, so one that leaves another halfway misses by design.
    pub fn compare(&mut self, stamp: Stamp, ours: Counts, engine: Counts) {
        self.room.compare(ours, engine);
        let block = self.room.block_tokens.unwrap_or(LARGE_BLOCK_TOKENS);
        let expected = Counts { cached: None, ..engine }.computed(ours).start;
        if let Some(&served) = self.continuing.get(&stamp)
            && expected / FEWEST_TELLING_BLOCKS >= block
            && let Some(lost) =
                self.cache.served.witness(served, stamp, engine.misses_most_of(ours))
        {
            self.evicted(lost);
        }
    }

    /// The engine has lost what was last served at `stamp`, and so all that is older.
    pub fn evicted(&mut self, stamp: Stamp) {
        if !self.has_events() {
            self.cache.served.evict_to(&mut self.cache.tree, stamp);
            self.cache.slots.evict_to(&mut self.cache.tree, stamp);
            self.collect();
        }
    }

    /// Applies a live batch if it is the next one. If not, only a probe can tell why.
    pub fn receive(&mut self, batch: &Batch) -> bool {
        let in_turn = batch.sequence == self.next && self.recent.len() < MAX_UNPROVEN;
        in_turn && self.apply(batch).is_ok() || self.has_applied(batch) == Some(true)
    }

    pub fn probe(&self, now: Time) -> Probe {
        let from = self.next - self.recent.len() as u64;
        Probe { from, anchored: !self.recent.is_empty(), sent: now }
    }

    /// Takes the reply to a probe. It is whole if it reached the engine's last batch.
    pub fn replayed(&mut self, probe: Probe, reply: &[Batch], is_whole: bool) -> Verdict {
        if std::mem::take(&mut self.must_reread) && self.next > 0 {
            self.start_at(0);
            return Verdict::Incomplete;
        }
        let verdict = match self.reconcile(probe, reply) {
            Verdict::Current { .. } if !is_whole => Verdict::Incomplete,
            verdict => verdict,
        };
        let is_calm = self.last_loss.is_none_or(|loss| probe.sent - loss > CALM);
        match verdict {
            Verdict::Current { .. } => {
                self.proven = Some(probe.sent);
                self.cache.mend();
                self.cache.trim();
                self.cache.served.probed(&mut self.cache.tree);
                self.collect();
            }
            Verdict::Incomplete => {}
            Verdict::Restarted => self.start_at(0),
            Verdict::Lost | Verdict::Unreadable(_) => {
                if !self.is_successor || self.salts.used {
                    (self.last_loss, self.needs_era) = (Some(probe.sent), true);
                }
                if let Some(last) = reply.last() {
                    self.start_at(last.sequence + 1);
                    self.recent.push_back(digest(last));
                }
            }
        }
        if is_calm && std::mem::take(&mut self.needs_era) {
            self.salts.begin_era(self.random.u64(1..));
            self.cache.clear();
            self.collect();
        }
        verdict
    }

    fn reconcile(&mut self, probe: Probe, reply: &[Batch]) -> Verdict {
        let (Some(first), Some(last)) = (reply.first(), reply.last()) else {
            return if probe.anchored {
                Verdict::Restarted
            } else {
                Verdict::Current { recovered: 0 }
            };
        };
        match self.has_applied(first) {
            Some(false) => return Verdict::Restarted,
            None if (first.sequence, self.next) != (0, 0) => return Verdict::Lost,
            _ => {}
        }
        let mut recovered = 0;
        for batch in reply {
            if batch.sequence > self.next {
                return Verdict::Incomplete;
            } else if batch.sequence == self.next {
                if let Err(error) = self.apply(batch) {
                    return Verdict::Unreadable(error);
                }
                recovered += 1;
            }
        }
        let kept = (self.next - last.sequence) as usize;
        self.recent.drain(..self.recent.len().saturating_sub(kept));
        Verdict::Current { recovered }
    }

    /// Whether the batch applied under this one's number was this one, if that is remembered.
    fn has_applied(&self, batch: &Batch) -> Option<bool> {
        let age = self.next.checked_sub(batch.sequence)?;
        let index = (self.recent.len() as u64).checked_sub(age)?;
        Some(*self.recent.get(index as usize)? == digest(batch))
    }

    fn apply(&mut self, batch: &Batch) -> Result<(), BadBatch> {
        for event in event::decode(&batch.payload)? {
            self.cache.apply(&event, &self.salts);
        }
        self.recent.push_back(digest(batch));
        self.next += 1;
        self.collect();
        Ok(())
    }

    fn start_at(&mut self, next: u64) {
        self.cache.clear();
        self.collect();
        self.recent.clear();
        self.next = next;
    }

    fn collect(&mut self) {
        let events = self.cache.tree.take_events();
        if self.shown {
            self.events.extend(events);
        }
    }

    /// The engine has failed a health check. The next to pass one may be another process.
    pub fn doubt(&mut self, now: Time) {
        self.doubted = Some(now);
        if !self.has_events() {
            self.start_at(0);
        }
    }

    /// Withdraws all credit if the proof is too old or the engine is not serving, and restores it
    /// once that has passed. Returns whether either happened.
    pub fn expire(&mut self, now: Time, is_serving: bool) -> bool {
        self.cache.served.keep_time(now);
        if now - self.weighed >= WEIGHING_INTERVAL {
            self.weighed = now;
            self.cache.tree.weigh(now);
        }
        let proven = self.proven.filter(|&sent| Some(sent) > self.doubted);
        let is_proven = proven.is_some_and(|sent| now - sent < PROOF_LIFE);
        let shown = is_serving && (is_proven || !self.has_events());
        let changed = std::mem::replace(&mut self.shown, shown) != shown;
        if changed {
            self.events = vec![Event::Cleared];
            self.events.extend(self.contents());
        }
        changed
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Events that build the credited blocks from nothing.
    pub fn contents(&self) -> Vec<Event> {
        if self.shown { self.cache.tree.contents() } else { Vec::new() }
    }

    pub fn credited_blocks(&self) -> usize {
        if self.shown { self.cache.tree.len() } else { 0 }
    }

    /// Whether a block is credited. If it is, so is every earlier block of its prompt.
    pub fn credits(&self, short_hash: ShortHash) -> bool {
        self.shown && self.holds(short_hash)
    }

    /// Whether the engine held a block when it was last heard from, however long ago.
    pub fn holds(&self, short_hash: ShortHash) -> bool {
        self.cache.tree.contains(short_hash) || self.cache.tree.served_at(short_hash).is_some()
    }
}

fn digest(batch: &Batch) -> [u8; 32] {
    Sha256::digest(&batch.payload).into()
}
