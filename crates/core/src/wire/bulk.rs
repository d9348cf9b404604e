//! Moving engines' blocks, which are too large to be copied into frames.
//!
//! A bulk link carries one request at a time. An engine's *record* is a block's bytes and then its
//! digest, and records follow their frames as they are.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ChunkOffer, ChunkRead, ChunkWrite, ShortKey, short_hash};
use crate::ShortHash;
use crate::chain::Chain;

/// One block in a store, as engines of one layout and secret know it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockName {
    /// The short hash of its last key, which other layouts and secrets share.
    #[serde(with = "short_hash")]
    pub last: ShortHash,
    pub name: ShortKey,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToBulk {
    /// Asks a store how many leading keys of each chunk it holds, for someone who would read
    /// them. The reply is a `Vec<u8>`.
    Look(Vec<ChunkRead>),
    /// The same, but it does not count as a hit or a miss.
    Offer(Vec<ChunkOffer>),
    /// Asks a store for blocks. For each, the reply is the byte 1 and its record. The byte 0 ends
    /// it early.
    Read { blocks: Vec<BlockName>, record_bytes: u32 },
    /// Gives a store the record that follows. There is no reply.
    Write { block: ChunkWrite, record_bytes: u32, is_provisional: bool },
    /// The same, but the store replies with one byte when it has read the block, and the digest
    /// follows that.
    Lend { block: ChunkWrite, record_bytes: u32 },
    /// Tells a store that a record failed its check. There is no reply.
    Damaged(BlockName),
    /// Asks a peer for blocks, which need not be consecutive. The reply is as to a `Read`.
    Copy { node: Arc<str>, blocks: Chain },
    /// A `Write` from another store, on the terms of [`ToStore::Copy`](super::ToStore::Copy).
    WriteCopy { block: ChunkWrite, record_bytes: u32, in_use: bool },
}
