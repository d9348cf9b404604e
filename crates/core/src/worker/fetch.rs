//! One job's request to a peer or the store, and the records that have come of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use super::outbox::{Outbox, Output};
use super::pace::time_for;
use super::placement::Placement;
use crate::wire::{FetchId, Member, Rank, ToPeer, ToStore};
use crate::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Span, Time};

/// A peer that works on a fetch says so at least this often.
pub const KEEPALIVE: Duration = Duration::from_millis(100);
/// A peer that is silent for this long is given up, and the store is asked.
const PEER_SILENCE: Duration = Duration::from_millis(400);
/// A peer that sends only keepalives for this long is given up too.
const PEER_STALL: Duration = Duration::from_secs(4);
/// The store's head start in a race against recomputing is a quarter of the recompute, within
/// these bounds. A silent store costs no more than that.
const HEAD_START: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(400)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Peer,
    Store,
}

enum Asked {
    /// `next` is the position of the records to come, until the peer ends or is given up.
    Peer { peer: Member, next: Option<usize>, silent_at: Time, stalled_at: Time },
    /// The chunks that have no reply yet. `race_at` is when recomputing would have got as far as
    /// the store has, head start included.
    Store { awaited: BTreeSet<u32>, race_at: Time },
}

pub struct Fetch {
    pub id: FetchId,
    asked: Asked,
    from: usize,
    /// Records that wait for the inbound link, by the position of the first.
    arrived: BTreeMap<usize, Bytes>,
    record_bytes: usize,
}

/// The part of a prompt that a fetch asks for.
pub struct Wanted<'a> {
    /// The keys from the start of the chunk that holds `from`, to the prompt's end.
    pub keys: &'a [BlockKey],
    pub from: usize,
    pub record_bytes: usize,
}

impl Fetch {
    pub fn from_peer(
        now: Time,
        peer: Member,
        wanted: Wanted<'_>,
        rank: Rank,
        out: &mut Outbox,
    ) -> Self {
        let id = out.fetch_id();
        let span = Span { chunk: (wanted.from / CHUNK_BLOCKS) as u32, keys: wanted.keys.to_vec() };
        let fetch = ToPeer::Fetch { id, span, from: wanted.from as u32, rank };
        out.send(Output::ToPeer(peer.clone(), fetch));
        let (silent_at, stalled_at) = (now + PEER_SILENCE, now + PEER_STALL);
        Self::new(id, Asked::Peer { peer, next: Some(wanted.from), silent_at, stalled_at }, &wanted)
    }

    pub fn from_store(
        now: Time,
        placement: &Placement,
        wanted: Wanted<'_>,
        compute_pace: f32,
        out: &mut Outbox,
    ) -> Self {
        let id = out.fetch_id();
        let mut awaited = BTreeSet::new();
        for (store, chunks) in placement.reads(wanted.keys, wanted.from, 0) {
            awaited.extend(chunks.iter().map(|read| read.chunk));
            out.send(Output::ToStore(store, ToStore::Read { id, chunks }));
        }
        let recompute = time_for(wanted.keys.len() * BLOCK_TOKENS, compute_pace);
        let race_at = now + (recompute / 4).clamp(HEAD_START[0], HEAD_START[1]);
        Self::new(id, Asked::Store { awaited, race_at }, &wanted)
    }

    fn new(id: FetchId, asked: Asked, wanted: &Wanted<'_>) -> Self {
        let Wanted { from, record_bytes, .. } = *wanted;
        Self { id, asked, from, arrived: BTreeMap::new(), record_bytes }
    }

    pub fn source(&self) -> Source {
        match self.asked {
            Asked::Peer { .. } => Source::Peer,
            Asked::Store { .. } => Source::Store,
        }
    }

    pub fn peer(&self) -> Option<&Member> {
        match &self.asked {
            Asked::Peer { peer, .. } => Some(peer),
            Asked::Store { .. } => None,
        }
    }

    /// `end` is the prompt's, past which nothing is kept.
    pub fn peer_sent(&mut self, now: Time, records: Bytes, end: usize) {
        let Asked::Peer { next: Some(next), silent_at, stalled_at, .. } = &mut self.asked else {
            return;
        };
        *silent_at = now + PEER_SILENCE;
        let blocks = (records.len() / self.record_bytes).min(end - *next);
        if blocks > 0 {
            *stalled_at = now + PEER_STALL;
            self.arrived.insert(*next, records.slice(..blocks * self.record_bytes));
            *next += blocks;
        }
    }

    pub fn peer_ended(&mut self) {
        if let Asked::Peer { next, .. } = &mut self.asked {
            *next = None;
        }
    }

    pub fn store_sent(&mut self, chunk: u32, records: Bytes, end: usize, compute_pace: f32) {
        let Asked::Store { awaited, race_at } = &mut self.asked else { return };
        if !awaited.remove(&chunk) {
            return;
        }
        let chunk_start = chunk as usize * CHUNK_BLOCKS;
        let start = chunk_start.max(self.from);
        let asked = end.min(chunk_start + CHUNK_BLOCKS) - start;
        let blocks = (records.len() / self.record_bytes).min(asked);
        if blocks > 0 {
            self.arrived.insert(start, records.slice(..blocks * self.record_bytes));
            // Only an unbroken lead earns time, or one fast store would excuse a silent one.
            if awaited.first().is_none_or(|&first| first > chunk) {
                *race_at += time_for(blocks * BLOCK_TOKENS, compute_pace);
            }
        }
    }

    /// Until when the block at `position` is worth waiting for, if it is still to come.
    pub fn awaited_until(&self, position: usize) -> Option<Time> {
        match &self.asked {
            Asked::Peer { next, silent_at, stalled_at, .. } => {
                next.map(|_| *silent_at.min(stalled_at))
            }
            Asked::Store { awaited, race_at } => {
                awaited.contains(&((position / CHUNK_BLOCKS) as u32)).then_some(*race_at)
            }
        }
    }

    /// Forgets the records before `position`.
    pub fn skip_to(&mut self, position: usize) {
        while let Some(entry) = self.arrived.first_entry().filter(|entry| *entry.key() < position) {
            let (start, records) = entry.remove_entry();
            let skipped = (position - start) * self.record_bytes;
            if skipped < records.len() {
                self.arrived.insert(position, records.slice(skipped..));
            }
        }
    }

    /// The first records that have arrived, and their position.
    pub fn first_arrived(&self) -> Option<(usize, &Bytes)> {
        self.arrived.first_key_value().map(|(&start, records)| (start, records))
    }

    pub fn arrived_blocks(&self) -> usize {
        self.arrived.values().map(Bytes::len).sum::<usize>() / self.record_bytes
    }

    /// Drops the first records that arrived, which failed their check. A peer is not trusted for
    /// the rest, while a store's other chunks may lie on sound disks.
    pub fn reject_first(&mut self, out: &mut Outbox) {
        self.arrived.pop_first();
        if self.source() == Source::Peer {
            self.arrived.clear();
            self.cancel(out);
        }
    }

    pub fn cancel(&mut self, out: &mut Outbox) {
        if let Asked::Peer { peer, next: next @ Some(_), .. } = &mut self.asked {
            *next = None;
            out.send(Output::ToPeer(peer.clone(), ToPeer::Cancel(self.id)));
        }
    }
}
