//! Chunks on their way to the store.
//!
//! Each is offered by its keys first, so the outbound link carries only what the store lacks.
//! Nothing waits for a spill: what does not fit in the queue is dropped and counted.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::cache::Chunk;
use super::outbox::{Outbox, Output};
use super::placement::Placement;
use crate::Time;
use crate::wire::{ChunkPart, FetchId, Member, ToStore};

/// Room for the longest prompt and a quarter more: about four seconds of the outbound link.
const QUEUE_BLOCKS: usize = 20_480;
/// Offers gather for this long, so that a busy worker sends few messages.
const GATHER: Duration = Duration::from_millis(50);
/// An offer is sent early once this many blocks have gathered.
const GATHER_BLOCKS: usize = 1024;
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);

struct Offer {
    id: FetchId,
    store: Member,
    expires: Time,
    chunks: Vec<Chunk>,
}

pub struct Write {
    pub store: Member,
    pub part: ChunkPart,
    pub records: Bytes,
}

impl Write {
    pub fn blocks(&self) -> usize {
        self.part.span.keys.len() - usize::from(self.part.skip)
    }
}

#[derive(Default)]
pub struct Spill {
    gathered: Vec<Chunk>,
    offer_at: Option<Time>,
    offers: VecDeque<Offer>,
    writes: VecDeque<Write>,
    /// The blocks in all three stages.
    blocks: usize,
}

fn blocks_in(chunks: &[Chunk]) -> usize {
    chunks.iter().map(|chunk| chunk.span.keys.len()).sum()
}

impl Spill {
    pub fn is_empty(&self) -> bool {
        self.blocks == 0
    }

    pub fn is_half_empty(&self) -> bool {
        self.blocks < QUEUE_BLOCKS / 2
    }

    pub fn offer(&mut self, now: Time, chunk: Chunk, out: &mut Outbox) {
        if self.admit(&chunk, out) {
            self.gathered.push(chunk);
            let due = self.offer_at.get_or_insert(now + GATHER);
            if blocks_in(&self.gathered) >= GATHER_BLOCKS {
                *due = now;
            }
        }
    }

    /// Writes chunks whatever the store holds, because its copies failed their check.
    pub fn overwrite(&mut self, chunks: Vec<Chunk>, placement: &Placement, out: &mut Outbox) {
        for (store, chunks) in placement.group(chunks, |chunk| chunk.span.keys[0]) {
            for chunk in chunks {
                if self.admit(&chunk, out) {
                    self.queue_write(&store, chunk, 0);
                }
            }
        }
    }

    fn admit(&mut self, chunk: &Chunk, out: &mut Outbox) -> bool {
        let blocks = chunk.span.keys.len();
        let fits = self.blocks + blocks <= QUEUE_BLOCKS;
        if fits {
            self.blocks += blocks;
        } else {
            out.counts.blocks_spill_dropped += blocks as u64;
        }
        fits
    }

    /// Sends the offers that are due, and gives up on those that a store has not answered.
    pub fn poll(&mut self, now: Time, placement: &Placement, out: &mut Outbox) {
        let mut dropped = 0;
        while let Some(offer) = self.offers.pop_front_if(|offer| offer.expires <= now) {
            dropped += blocks_in(&offer.chunks);
        }
        if self.offer_at.take_if(|due| *due <= now).is_some() {
            if placement.is_empty() {
                dropped += blocks_in(&self.gathered);
            }
            let gathered = std::mem::take(&mut self.gathered);
            for (store, chunks) in placement.group(gathered, |chunk| chunk.span.keys[0]) {
                let id = out.fetch_id();
                let spans = chunks.iter().map(|chunk| chunk.span.clone()).collect();
                out.send(Output::ToStore(store.clone(), ToStore::Offer { id, chunks: spans }));
                self.offers.push_back(Offer { id, store, expires: now + OFFER_TIMEOUT, chunks });
            }
        }
        self.blocks -= dropped;
        out.counts.blocks_spill_dropped += dropped as u64;
    }

    pub fn due(&self) -> Option<Time> {
        self.offer_at.into_iter().chain(self.offers.front().map(|offer| offer.expires)).min()
    }

    /// The store answered an offer with how much of each chunk it holds.
    pub fn held(&mut self, id: FetchId, held: &[u8]) {
        let index = self.offers.iter().position(|offer| offer.id == id);
        let Some(offer) = index.and_then(|index| self.offers.remove(index)) else { return };
        for (index, chunk) in offer.chunks.into_iter().enumerate() {
            self.queue_write(&offer.store, chunk, held.get(index).copied().unwrap_or(0));
        }
    }

    fn queue_write(&mut self, store: &Member, chunk: Chunk, skip: u8) {
        let blocks = chunk.span.keys.len();
        let skipped = usize::from(skip).min(blocks);
        self.blocks -= skipped;
        if skipped < blocks {
            let records = chunk.records.slice(skipped * (chunk.records.len() / blocks)..);
            let part = ChunkPart { span: chunk.span, skip };
            self.writes.push_back(Write { store: store.clone(), part, records });
        }
    }

    pub fn next_write(&mut self) -> Option<Write> {
        self.writes.pop_front().inspect(|write| self.blocks -= write.blocks())
    }
}
