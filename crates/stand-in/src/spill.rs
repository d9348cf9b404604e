//! Chunks on their way to the store.
//!
//! The outbound link should carry only what the store lacks, and asking should cost little. So the
//! ends of a job's new blocks are written unasked, and all else is first offered by its last block.
//! Nothing waits for a spill: what does not fit in the queue is dropped and counted.
//!
//! A worker that stops will offer nothing again. So it *finishes*: it waits longer for a store, and
//! ends with an empty offer to each that it has written to, whose answer shows that all has arrived.
//! It asks for such *receipts* while it runs too, so that a stop awaits only the latest writes.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use super::cache::Chunk;
use super::outbox::{Outbox, Output};
use quillpath_core::placement::Placement;
use quillpath_core::wire::{
    ChunkName, ChunkOffer, ChunkWrite, FetchId, Label, Member, ShortKey, ToStore,
};
use quillpath_core::{CHUNK_BLOCKS, ShortHash, Time};

/// Room for the longest prompt and a quarter more: about four seconds of the outbound link.
const QUEUE_BLOCKS: usize = 20_480;
/// New blocks gather for this long, so that a busy worker sends few messages.
const GATHER_NEW: Duration = Duration::from_millis(50);
/// The store nearly always holds evicted blocks already, so their offers can wait longer.
const GATHER_EVICTED: Duration = Duration::from_secs(2);
/// Everything is sent early once this many blocks have gathered.
const GATHER_BLOCKS: usize = 2_048;
/// While a store has left an offer unanswered for this long, its writes wait. The network or the
/// store is then congested, and requests need it more.
const OFFER_LATE: Duration = Duration::from_millis(200);
/// Past so many queued blocks, such writes of new blocks are dropped.
const SAVED_UP_BLOCKS: usize = 2_048;
/// Writes get no reply, so an empty offer follows so many blocks of them, to see if they arrive.
const UNCONFIRMED_BLOCKS: usize = 192;
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
const FINAL_OFFER_TIMEOUT: Duration = Duration::from_secs(10);
/// Writes gather for this long before a running worker asks for their receipts.
const GATHER_RECEIPTS: Duration = Duration::from_millis(500);
/// The latest unasked writes are kept, in case the store lacks the blocks before them.
const KEPT_WRITES: usize = 32;

struct Offer {
    id: FetchId,
    store: Member,
    sent: Time,
    is_late: bool,
    /// Whether the chunks were named by all of their keys, or by their last blocks alone.
    by_keys: bool,
    chunks: Vec<Chunk>,
    /// It is to confirm writes that were made while finishing.
    follows_writes: bool,
}

struct Write {
    store: Member,
    chunk: Chunk,
    skip: u8,
}

/// The writes to one store that are not known to have arrived.
struct Written {
    while_finishing: bool,
    /// The empty offer that has followed the last of them. Nothing waits for its answer.
    receipt: Option<FetchId>,
}

#[derive(Default)]
struct Gathering {
    chunks: Vec<Chunk>,
    blocks: usize,
    due: Option<Time>,
}

impl Gathering {
    fn push(&mut self, now: Time, wait: Duration, chunk: Chunk) {
        self.blocks += blocks_in(&chunk);
        self.chunks.push(chunk);
        self.due =
            if self.blocks >= GATHER_BLOCKS { Some(now) } else { self.due.or(Some(now + wait)) };
    }

    fn take_if_due(&mut self, now: Time) -> Vec<Chunk> {
        if self.due.is_some_and(|due| due <= now) {
            std::mem::take(self).chunks
        } else {
            Vec::new()
        }
    }
}

#[derive(Default)]
pub struct Spill {
    new: Gathering,
    evicted: Gathering,
    offers: VecDeque<Offer>,
    /// Evicted chunks that a store did not find by their last blocks. It may hold part of them.
    unfound: Vec<(Member, Vec<Chunk>)>,
    writes: VecDeque<Write>,
    kept: VecDeque<(FetchId, Write)>,
    /// The blocks written to each store since it was last offered any.
    unconfirmed: HashMap<Member, usize>,
    /// The blocks in every stage but `kept`.
    blocks: usize,
    /// A store gets at least so long to answer.
    pub patience: Duration,
    is_finishing: bool,
    written: HashMap<Member, Written>,
    /// Only a worker that may be told to finish has a use for receipts.
    pub wants_receipts: bool,
    receipts_due: Option<Time>,
    /// A store that was given up while finishing, and may lack blocks.
    missed: Option<Member>,
}

fn blocks_in(chunk: &Chunk) -> usize {
    chunk.span.keys.len()
}

fn first(chunk: &Chunk) -> ShortHash {
    chunk.span.keys[0].short_hash()
}

fn last(chunk: &Chunk) -> ShortHash {
    chunk.span.keys[blocks_in(chunk) - 1].short_hash()
}

fn label(chunk: &Chunk) -> Label {
    Label { owner: Some(chunk.owner), reused: chunk.uses > 1 }
}

impl Spill {
    pub fn is_empty(&self) -> bool {
        let is_confirmed = self.written.is_empty() && self.offers.is_empty();
        self.blocks == 0 && (is_confirmed || !self.is_finishing)
    }

    pub fn finish(&mut self, placement: &Placement) {
        self.is_finishing = true;
        self.written.retain(|store, _| placement.stores().contains(store));
    }

    /// While finishing, a store that has not confirmed all that was meant for it.
    pub fn unconfirmed_store(&self) -> Option<&Member> {
        let awaited = self.offers.iter().map(|it| &it.store);
        self.missed.iter().chain(awaited).chain(self.writes.iter().map(|it| &it.store)).next()
    }

    /// Call it when no write is on the outbound link, which an offer would pass. It returns when to
    /// call again.
    pub fn confirm_writes(
        &mut self,
        now: Time,
        placement: &Placement,
        out: &mut Outbox,
    ) -> Option<Time> {
        if !self.is_finishing {
            return self.ask_for_receipts(now, placement, out);
        }
        if self.blocks == 0 {
            for (store, Written { while_finishing: follows_writes, .. }) in
                std::mem::take(&mut self.written)
            {
                let (id, chunks) = (out.fetch_id(), Vec::new());
                out.send(Output::ToStore(store.clone(), ToStore::Offer { id, chunks: Vec::new() }));
                let (sent, is_late, by_keys) = (now, false, false);
                self.offers.push_back(Offer {
                    id,
                    store,
                    sent,
                    is_late,
                    by_keys,
                    chunks,
                    follows_writes,
                });
            }
        }
        None
    }

    fn ask_for_receipts(
        &mut self,
        now: Time,
        placement: &Placement,
        out: &mut Outbox,
    ) -> Option<Time> {
        if self.receipts_due.take_if(|due| *due <= now).is_some() {
            for store in placement.stores() {
                if let Some(Written { receipt: receipt @ None, .. }) = self.written.get_mut(store) {
                    let id = *receipt.insert(out.fetch_id());
                    out.send(Output::ToStore(
                        store.clone(),
                        ToStore::Offer { id, chunks: Vec::new() },
                    ));
                }
            }
        }
        self.receipts_due
    }

    /// No answer can come any more. A store that has merely stopped first has missed nothing.
    pub fn link_ended(&mut self, store: &Member, out: &mut Outbox) {
        let mut has_missed = self.written.remove(store).is_some_and(|it| it.while_finishing);
        if self.is_finishing {
            let (ended, open): (VecDeque<_>, _) =
                std::mem::take(&mut self.offers).into_iter().partition(|it| it.store == *store);
            self.offers = open;
            for offer in ended {
                has_missed |= offer.follows_writes || !offer.chunks.is_empty();
                self.give_up(offer.chunks, out);
            }
            self.missed = self.missed.take().or(has_missed.then(|| store.clone()));
        }
    }

    fn offer_timeout(&self) -> Duration {
        if self.is_finishing { FINAL_OFFER_TIMEOUT } else { OFFER_TIMEOUT }.max(self.patience)
    }

    pub fn is_half_empty(&self) -> bool {
        self.blocks < QUEUE_BLOCKS / 2
    }

    pub fn offer(&mut self, now: Time, chunk: Chunk, out: &mut Outbox) {
        if self.admit(&chunk, out) {
            match chunk.fresh_from {
                Some(_) => self.new.push(now, GATHER_NEW, chunk),
                None => self.evicted.push(now, GATHER_EVICTED, chunk),
            }
        }
    }

    /// Writes chunks whatever the store holds, because its copies failed their check.
    pub fn overwrite(&mut self, chunks: Vec<Chunk>, placement: &Placement, out: &mut Outbox) {
        for (store, chunks) in placement.group(chunks, first) {
            for chunk in chunks {
                if self.admit(&chunk, out) {
                    self.queue_write(&store, chunk, 0);
                }
            }
        }
    }

    fn admit(&mut self, chunk: &Chunk, out: &mut Outbox) -> bool {
        let fits = self.blocks + blocks_in(chunk) <= QUEUE_BLOCKS;
        if fits {
            self.blocks += blocks_in(chunk);
        } else {
            out.counts.blocks_spill_dropped += blocks_in(chunk) as u64;
        }
        fits
    }

    fn give_up(&mut self, chunks: impl IntoIterator<Item = Chunk>, out: &mut Outbox) {
        let blocks: usize = chunks.into_iter().map(|chunk| blocks_in(&chunk)).sum();
        self.blocks -= blocks;
        out.counts.blocks_spill_dropped += blocks as u64;
    }

    /// Sends what is due, and gives up on a store that has not answered.
    pub fn poll(&mut self, now: Time, placement: &Placement, out: &mut Outbox) {
        let timeout = self.offer_timeout();
        while let Some(offer) = self.offers.pop_front_if(|it| it.sent + timeout <= now) {
            if self.is_finishing {
                self.written.remove(&offer.store);
                self.missed = Some(offer.store.clone());
            }
            let writes = std::mem::take(&mut self.writes).into_iter();
            let (lost, others): (VecDeque<_>, _) = writes.partition(|it| it.store == offer.store);
            self.writes = others;
            self.give_up(offer.chunks.into_iter().chain(lost.into_iter().map(|it| it.chunk)), out);
        }
        let late = self.offers.iter_mut().take_while(|offer| offer.sent + OFFER_LATE <= now);
        late.for_each(|offer| offer.is_late = true);
        if let Some(late) = self.offers.front().filter(|offer| offer.is_late)
            && self.blocks > SAVED_UP_BLOCKS
            && !self.is_finishing
        {
            // New blocks are offered again when they are evicted. Saved up, they would all leave
            // just as the network recovers.
            let is_shed = |it: &Write| it.store == late.store && it.chunk.fresh_from.is_some();
            let shed: VecDeque<_>;
            (shed, self.writes) = std::mem::take(&mut self.writes).into_iter().partition(is_shed);
            self.give_up(shed.into_iter().map(|it| it.chunk), out);
        }
        for (store, chunks) in std::mem::take(&mut self.unfound) {
            self.send_offer(now, store, chunks, true, out);
        }
        let mut gathered = self.new.take_if_due(now);
        gathered.extend(self.evicted.take_if_due(now));
        if placement.is_empty() {
            return self.give_up(gathered, out);
        }
        for (store, chunks) in placement.group(gathered, first) {
            let mut offered = Vec::new();
            for chunk in chunks {
                // The whole chunks between a job's first and last new blocks may be the store's own.
                match chunk.fresh_from {
                    Some(from) if blocks_in(&chunk) - usize::from(from) < CHUNK_BLOCKS => {
                        self.queue_write(&store, chunk, from);
                    }
                    _ => offered.push(chunk),
                }
            }
            self.send_offer(now, store, offered, false, out);
        }
    }

    fn send_offer(
        &mut self,
        now: Time,
        store: Member,
        chunks: Vec<Chunk>,
        by_keys: bool,
        out: &mut Outbox,
    ) {
        if chunks.is_empty()
            && self.unconfirmed.get(&store).is_none_or(|&it| it < UNCONFIRMED_BLOCKS)
        {
            return;
        }
        self.unconfirmed.remove(&store);
        let offer = |chunk: &Chunk| {
            let keys = || ChunkName::Keys(ShortKey::of(&chunk.span.keys));
            let name = if by_keys { keys() } else { ChunkName::Last(last(chunk)) };
            ChunkOffer::new(name, label(chunk))
        };
        let (id, offers) = (out.fetch_id(), chunks.iter().map(offer).collect());
        out.send(Output::ToStore(store.clone(), ToStore::Offer { id, chunks: offers }));
        let (sent, is_late, follows_writes) = (now, false, false);
        self.offers.push_back(Offer { id, store, sent, is_late, by_keys, chunks, follows_writes });
    }

    pub fn due(&self) -> Option<Time> {
        let expiry = self.offers.front().map(|offer| offer.sent + self.offer_timeout());
        [self.new.due, self.evicted.due, expiry].into_iter().flatten().min()
    }

    /// The store answered an offer or a write with how much of each chunk it holds.
    pub fn held(&mut self, id: FetchId, held: &[u8]) {
        let index = self.kept.iter().position(|(kept, _)| *kept == id);
        if let Some((_, write)) = index.and_then(|index| self.kept.remove(index)) {
            return self.write_again(write, held.first().copied().unwrap_or(0));
        }
        let index = self.offers.iter().position(|offer| offer.id == id);
        let Some(offer) = index.and_then(|index| self.offers.remove(index)) else {
            return self.written.retain(|_, it| it.receipt != Some(id));
        };
        let mut unfound = Vec::new();
        for (index, chunk) in offer.chunks.into_iter().enumerate() {
            match held.get(index).copied().unwrap_or(0) {
                0 if !offer.by_keys && chunk.fresh_from.is_none() => unfound.push(chunk),
                held => self.queue_write(&offer.store, chunk, held),
            }
        }
        self.unfound.push((offer.store, unfound));
    }

    /// The store could not take a write, because it holds only `held` of the blocks before it.
    fn write_again(&mut self, Write { store, chunk, skip }: Write, held: u8) {
        if held < skip && self.blocks + blocks_in(&chunk) <= QUEUE_BLOCKS {
            self.blocks += blocks_in(&chunk);
            self.queue_write(&store, chunk, held);
        }
    }

    fn queue_write(&mut self, store: &Member, chunk: Chunk, skip: u8) {
        if usize::from(skip) < blocks_in(&chunk) {
            self.writes.push_back(Write { store: store.clone(), chunk, skip });
        } else {
            self.blocks -= blocks_in(&chunk);
        }
    }

    /// The next message for the outbound link, and the blocks that it carries.
    pub fn next_write(&mut self, now: Time, out: &mut Outbox) -> Option<(Output, usize)> {
        let late = || self.offers.iter().take_while(|offer| offer.is_late);
        let index =
            self.writes.iter().position(|it| late().all(|offer| offer.store != it.store))?;
        let next = self.writes.remove(index)?;
        let Write { store, chunk, skip } = &next;
        self.blocks -= blocks_in(chunk);
        let skipped = usize::from(*skip) * (chunk.records.len() / blocks_in(chunk));
        let records = chunk.records.slice(skipped..);
        let write = ChunkWrite::new(label(chunk), &chunk.span.keys, *skip, records);
        let (id, blocks) = (out.fetch_id(), write.blocks());
        out.counts.blocks_written += blocks as u64;
        *self.unconfirmed.entry(store.clone()).or_default() += blocks;
        self.written
            .insert(store.clone(), Written { while_finishing: self.is_finishing, receipt: None });
        if self.wants_receipts {
            self.receipts_due.get_or_insert(now + GATHER_RECEIPTS);
        }
        let message = Output::ToStore(store.clone(), ToStore::Write { id, chunk: write });
        if next.skip > 0 {
            self.kept.truncate(KEPT_WRITES - 1);
            self.kept.push_front((id, next));
        }
        Some((message, blocks))
    }
}
