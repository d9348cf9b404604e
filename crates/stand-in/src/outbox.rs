//! What a worker asks its surroundings to send.

use quillpath_core::placement::Placement;
use quillpath_core::wire::{FetchId, FromPeer, HomedRead, JobId, Member, ToPeer, ToStore, Update};

/// Names a connection that brings the worker requests, from a router or from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller(pub u64);

/// Names a job among those of all routers.
pub type Ticket = (Caller, JobId);

#[derive(Debug, PartialEq)]
pub enum Output {
    Update(Ticket, Update),
    ToPeer(Member, ToPeer),
    FromPeer(Caller, FromPeer),
    ToStore(Member, ToStore),
}

/// Totals since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub jobs_taken: u64,
    pub jobs_refused: u64,
    pub jobs_abandoned: u64,
    pub tokens_fast: u64,
    pub tokens_peer: u64,
    pub tokens_store: u64,
    pub tokens_computed: u64,
    /// Read from the store for peers.
    pub blocks_relayed: u64,
    pub blocks_evicted: u64,
    pub blocks_written: u64,
    pub blocks_spill_dropped: u64,
    /// The times that a record failed its check.
    pub checks_failed: u64,
}

#[derive(Default)]
pub struct Outbox {
    pub messages: Vec<Output>,
    pub counts: Counts,
    fetches: u64,
}

impl Outbox {
    pub fn send(&mut self, message: Output) {
        self.messages.push(message);
    }

    pub fn update(&mut self, ticket: Ticket, update: Update) {
        self.send(Output::Update(ticket, update));
    }

    /// Sends each read to the store that the short hash of its chunk's first key belongs on.
    pub fn read(
        &mut self,
        placement: &Placement,
        id: FetchId,
        reads: impl IntoIterator<Item = HomedRead>,
    ) {
        for (store, reads) in placement.group(reads, |read| read.0) {
            let chunks = reads.into_iter().map(|HomedRead(_, read)| read).collect();
            self.send(Output::ToStore(store, ToStore::Read { id, chunks }));
        }
    }

    pub fn fetch_id(&mut self) -> FetchId {
        self.fetches += 1;
        FetchId(self.fetches)
    }
}
