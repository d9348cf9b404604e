//! Getting one job's blocks from a peer or the store.

mod delay;
mod peer;
mod silence;
mod store;

use std::time::Duration;

use bytes::Bytes;

pub use self::delay::Delays;
pub use self::peer::{KEEPALIVE, MOST_LAG, PeerFetch};
pub use self::store::StoreFetch;
use super::outbox::Outbox;
use quillpath_core::placement::Placement;
use quillpath_core::wire::Paces;
use quillpath_core::{BlockKey, Span};

/// On a sound network, a peer or a store that is silent for this long is waited for no more.
const SILENCE: Duration = Duration::from_millis(400);

/// The kind of link that blocks came over, which decides their pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Peer,
    Store,
}

impl Source {
    pub fn pace(self, paces: &Paces) -> f32 {
        match self {
            Self::Peer => paces.peer,
            Self::Store => paces.store,
        }
    }
}

/// What a fetch knows of its worker.
pub struct Sources<'a> {
    pub placement: &'a Placement,
    pub record_bytes: usize,
    /// The hardware's paces, whatever the network does to them.
    pub paces: Paces,
    pub delays: &'a Delays,
    /// More than one job has blocks to copy.
    pub is_link_shared: bool,
}

/// Records that have arrived and wait for the inbound link. Nothing is known of them yet.
pub struct Arrival {
    pub start: usize,
    pub records: Bytes,
    pub source: Source,
}

/// A job asks the plan's peer first, and then the store.
pub enum Fetch {
    Peer(PeerFetch),
    Store(Box<StoreFetch>),
}

impl Fetch {
    /// The records that should have the inbound link next.
    pub fn next_arrival(&self) -> Option<Arrival> {
        match self {
            Self::Peer(fetch) => fetch.next_arrival(),
            Self::Store(fetch) => fetch.next_arrival(),
        }
    }

    /// The records that [`Self::next_arrival`] gave failed their check from position `at` on.
    pub fn reject(&mut self, at: usize, out: &mut Outbox) {
        match self {
            Self::Peer(fetch) => fetch.reject(out),
            Self::Store(fetch) => fetch.reject(at, out),
        }
    }

    /// The job needs these blocks no more.
    pub fn got(&mut self, blocks: std::ops::Range<usize>) {
        match self {
            Self::Peer(fetch) => fetch.got(blocks),
            Self::Store(fetch) => fetch.got(blocks),
        }
    }

    pub fn cancel(&mut self, out: &mut Outbox) {
        match self {
            Self::Peer(fetch) => fetch.cancel(out),
            Self::Store(fetch) => fetch.cancel(out),
        }
    }
}

/// The keys of a span from the start of `chunk` on.
fn keys_from(span: &Span, chunk: usize) -> &[BlockKey] {
    &span.keys[chunk * quillpath_core::CHUNK_BLOCKS - span.start()..]
}
