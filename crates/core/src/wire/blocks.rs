//! Moving blocks between workers and stores.
//!
//! Blocks travel as *records*: a block's bytes and then its digest. Records lie end to end, and
//! prove nothing until a worker has checked each against the key that it asked for.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Rank;
use crate::Span;

/// Names one request among those that a worker sends to peers and stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FetchId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPeer {
    /// Asks for the span's blocks from position `from` on, as far as the peer holds them or a job
    /// of lower rank is about to.
    Fetch {
        id: FetchId,
        span: Span,
        from: u32,
        rank: Rank,
    },
    Cancel(FetchId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromPeer {
    /// The next records. With none, it shows that more are on their way.
    Records {
        id: FetchId,
        records: Bytes,
    },
    End(FetchId),
}

/// The first blocks of one chunk, and how many of them to leave out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkPart {
    /// One to 64 keys.
    pub span: Span,
    pub skip: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToStore {
    /// Asks for each part's records. Every part gets one [`FromStore::Records`].
    Read { id: FetchId, parts: Vec<ChunkPart> },
    /// Asks how many leading blocks of each chunk the store holds, and counts as a use of those.
    Offer { id: FetchId, chunks: Vec<Span> },
    /// Gives the records of each part's blocks after `skip`. There is no reply.
    Write(Vec<(ChunkPart, Bytes)>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromStore {
    /// The records after `skip`, up to the first block that the store lacks. There may be none.
    Records { id: FetchId, chunk: u32, records: Bytes },
    /// One count for each chunk offered.
    Held { id: FetchId, blocks: Vec<u8> },
}
