//! Reading the store on behalf of peers.
//!
//! A worker takes blocks from a peer twice as fast as from the store, so two idle peers that read
//! the store and pass the blocks on halve the time to bring a context back. Every chunk pays for
//! both links here, and counts against fast memory in between. It is passed on as it is: the peer
//! has the keys, and checks it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::outbox::{Caller, Outbox, Output};
use crate::store::Placement;
use crate::wire::{FetchId, FromPeer, HomedRead, RelayTerms};
use crate::{CHUNK_BLOCKS, Time};

/// The most fetches that are relayed at once, and the most chunks in hand for one.
const MAX_RELAYS: usize = 4;
const MAX_CHUNKS: usize = 8;
/// A peer has long gone elsewhere for chunks that it asked for this long ago.
const EXPIRY: Duration = Duration::from_millis(500);

/// One peer's fetch.
pub struct Relay {
    caller: Caller,
    id: FetchId,
    /// Names this worker's own reads.
    pub read_id: FetchId,
    pub terms: RelayTerms,
    expires: Time,
    /// The chunks that the store has not sent, and those that wait for the inbound link.
    asked: Vec<u32>,
    arrived: VecDeque<(u32, Bytes)>,
}

/// A chunk between the two links.
pub struct Passing {
    caller: Caller,
    id: FetchId,
    chunk: u32,
    records: Bytes,
    pub blocks: usize,
}

impl Passing {
    pub fn into_message(self) -> Output {
        let Self { caller, id, chunk, records, .. } = self;
        Output::FromPeer(caller, FromPeer::Relayed { id, chunk, records })
    }
}

#[derive(Default)]
pub struct Relays {
    open: Vec<Relay>,
    /// Chunks that wait for the outbound link.
    passing: VecDeque<Passing>,
}

impl Relays {
    /// Reads more chunks for a peer, unless that would crowd this worker.
    pub fn ask(
        &mut self,
        now: Time,
        (caller, id): (Caller, FetchId),
        (reads, terms): (Vec<HomedRead>, RelayTerms),
        placement: &Placement,
        out: &mut Outbox,
    ) {
        let found = self.open.iter().position(|it| (it.caller, it.id) == (caller, id));
        let in_hand = found.map_or(0, |at| self.open[at].asked.len() + self.open[at].arrived.len());
        let is_full = found.is_none() && self.open.len() >= MAX_RELAYS;
        if is_full
            || in_hand + reads.len() + self.passing.len() > MAX_CHUNKS
            || placement.is_empty()
        {
            self.close(caller, Some(id));
            return out.send(Output::FromPeer(caller, FromPeer::End(id)));
        }
        let at = found.unwrap_or_else(|| {
            let (read_id, asked, arrived) = (out.fetch_id(), Vec::new(), VecDeque::new());
            self.open.push(Relay { caller, id, read_id, terms, expires: now, asked, arrived });
            self.open.len() - 1
        });
        let relay = &mut self.open[at];
        (relay.terms, relay.expires) = (terms, now + EXPIRY);
        relay.asked.extend(reads.iter().map(|HomedRead(_, read)| read.chunk));
        out.read(placement, relay.read_id, reads);
    }

    pub fn store_sent(&mut self, id: FetchId, chunk: u32, records: &Bytes) {
        let Some(relay) = self.open.iter_mut().find(|relay| relay.read_id == id) else { return };
        if let Some(at) = relay.asked.iter().position(|&asked| asked == chunk) {
            relay.asked.swap_remove(at);
            relay.arrived.push_back((chunk, records.clone()));
        }
    }

    /// Ends one of a caller's fetches, or all of them.
    pub fn close(&mut self, caller: Caller, id: Option<FetchId>) {
        let is_meant = |of: Caller, other: FetchId| of == caller && id.is_none_or(|id| id == other);
        self.open.retain(|relay| !is_meant(relay.caller, relay.id));
        self.passing.retain(|chunk| !is_meant(chunk.caller, chunk.id));
    }

    /// The fetches that have a chunk for the inbound link, oldest first.
    pub fn ready(&self) -> impl Iterator<Item = &Relay> {
        self.open.iter().filter(|relay| !relay.arrived.is_empty())
    }

    /// The next chunk of one that is [ready](Self::ready).
    pub fn take(&mut self, read_id: FetchId, record_bytes: usize) -> Option<Passing> {
        let relay = self.open.iter_mut().find(|relay| relay.read_id == read_id)?;
        let (chunk, records) = relay.arrived.pop_front()?;
        let blocks = (records.len() / record_bytes).min(CHUNK_BLOCKS);
        let records = records.slice(..blocks * record_bytes);
        Some(Passing { caller: relay.caller, id: relay.id, chunk, records, blocks })
    }

    /// The inbound link has better things to do. The peers whose chunks wait for it are told at
    /// once, so that they can ask elsewhere.
    pub fn decline_all_but(&mut self, kept: Option<FetchId>, out: &mut Outbox) {
        let loses = |relay: &mut Relay| !relay.arrived.is_empty() && Some(relay.read_id) != kept;
        for Relay { caller, id, .. } in self.open.extract_if(.., loses) {
            self.passing.retain(|chunk| (chunk.caller, chunk.id) != (caller, id));
            out.send(Output::FromPeer(caller, FromPeer::End(id)));
        }
    }

    /// A chunk has passed the inbound link.
    pub fn pass(&mut self, chunk: Passing) {
        if self.open.iter().any(|relay| (relay.caller, relay.id) == (chunk.caller, chunk.id)) {
            self.passing.push_back(chunk);
        }
    }

    pub fn next_to_send(&mut self) -> Option<Passing> {
        self.passing.pop_front()
    }

    /// Whether it works for a turn that can be in time.
    pub fn is_pressing(&self) -> bool {
        self.open.iter().any(|it| !it.terms.is_late && it.asked.len() + it.arrived.len() > 0)
    }

    /// The blocks in fast memory.
    pub fn blocks(&self) -> usize {
        self.passing.iter().map(|chunk| chunk.blocks).sum()
    }

    /// Forgets the fetches that have ended.
    pub fn expire(&mut self, now: Time) {
        self.open.retain(|relay| now < relay.expires);
    }
}
