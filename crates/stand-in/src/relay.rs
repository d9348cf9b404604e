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
use quillpath_core::placement::Placement;
use quillpath_core::wire::{FetchId, FromPeer, HomedRead, RelayTerms};
use quillpath_core::{CHUNK_BLOCKS, Time};

/// The most chunks in hand.
const MAX_CHUNKS: usize = 8;
/// A peer has long gone elsewhere for chunks that it asked for this long ago.
const EXPIRY: Duration = Duration::from_millis(500);

/// Names one peer's fetch.
pub type Asker = (Caller, FetchId);

struct Reading {
    asker: Asker,
    /// Names this worker's own reads.
    read_id: FetchId,
    terms: RelayTerms,
    expires: Time,
    /// The chunks that the store has not sent, and those that wait for the inbound link.
    asked: Vec<u32>,
    arrived: VecDeque<(u32, Bytes)>,
}

impl Reading {
    fn chunks(&self) -> usize {
        self.asked.len() + self.arrived.len()
    }
}

/// A chunk between the two links.
pub struct Passing {
    pub message: Output,
    pub blocks: usize,
}

/// It works for one fetch at a time, which fills its inbound link.
#[derive(Default)]
pub struct Relay {
    reading: Option<Reading>,
    /// Chunks that wait for the outbound link.
    pub passing: VecDeque<Passing>,
}

impl Relay {
    /// The fetch that it is working for.
    pub fn current(&self, now: Time) -> Option<(Asker, RelayTerms)> {
        let reading = self.reading.as_ref().filter(|it| it.chunks() > 0 && now < it.expires)?;
        Some((reading.asker, reading.terms))
    }

    /// Reads chunks for a fetch, in place of any other. Returns false if that would crowd it.
    pub fn read(
        &mut self,
        now: Time,
        (asker, terms): (Asker, RelayTerms),
        reads: Vec<HomedRead>,
        placement: &Placement,
        out: &mut Outbox,
    ) -> bool {
        if self.reading.as_ref().is_some_and(|it| it.asker != asker) {
            self.decline(out);
        }
        let reading = self.reading.get_or_insert_with(|| {
            let (read_id, asked, arrived) = (out.fetch_id(), Vec::new(), VecDeque::new());
            Reading { asker, read_id, terms, expires: now, asked, arrived }
        });
        if reading.chunks() + reads.len() + self.passing.len() > MAX_CHUNKS {
            return false;
        }
        (reading.terms, reading.expires) = (terms, now + EXPIRY);
        reading.asked.extend(reads.iter().map(|HomedRead(_, read)| read.chunk));
        out.read(placement, reading.read_id, reads);
        true
    }

    pub fn store_sent(&mut self, id: FetchId, chunk: u32, records: &Bytes) {
        let Some(reading) = self.reading.as_mut().filter(|it| it.read_id == id) else { return };
        if let Some(at) = reading.asked.iter().position(|&asked| asked == chunk) {
            reading.asked.swap_remove(at);
            reading.arrived.push_back((chunk, records.clone()));
        }
    }

    /// Ends one of a caller's fetches, or any of them.
    pub fn close(&mut self, caller: Caller, id: Option<FetchId>) {
        self.reading.take_if(|it| it.asker == (caller, id.unwrap_or(it.asker.1)));
    }

    /// The terms of the chunk that waits for the inbound link, if one does.
    pub fn ready(&self) -> Option<RelayTerms> {
        self.reading.as_ref().filter(|it| !it.arrived.is_empty()).map(|it| it.terms)
    }

    /// The chunk that is [ready](Self::ready).
    pub fn take(&mut self, record_bytes: usize) -> Option<Passing> {
        let Reading { asker: (caller, id), arrived, .. } = self.reading.as_mut()?;
        let (chunk, records) = arrived.pop_front()?;
        let blocks = (records.len() / record_bytes).min(CHUNK_BLOCKS);
        let records = records.slice(..blocks * record_bytes);
        let message = Output::FromPeer(*caller, FromPeer::Relayed { id: *id, chunk, records });
        Some(Passing { message, blocks })
    }

    /// The inbound link has better things to do. A peer whose chunks wait for it is told at once,
    /// so that it can ask elsewhere.
    pub fn decline(&mut self, out: &mut Outbox) {
        if let Some((caller, id)) =
            self.reading.take().filter(|it| it.chunks() > 0).map(|it| it.asker)
        {
            out.send(Output::FromPeer(caller, FromPeer::End(id)));
        }
    }

    /// The blocks in fast memory.
    pub fn blocks(&self) -> usize {
        self.passing.iter().map(|chunk| chunk.blocks).sum()
    }
}
