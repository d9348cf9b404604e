//! Moving blocks between workers and stores.
//!
//! Blocks travel as *records*: a block's bytes and then its digest. Records lie end to end, and
//! prove nothing until a worker has checked each against the key that it asked for.

use std::sync::Arc;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Rank, SecretId, packed};
use crate::scheduler::Standing;
use crate::{BlockKey, Owner, ShortHash, Span, TenantTag};

/// Names one request among those that a worker sends to peers and stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FetchId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPeer {
    /// Asks for the span's blocks from the start of `blocks` on, as far as the peer holds them or a
    /// job of lower rank is about to. Those past the end of `blocks` wait for [`Self::More`].
    Fetch {
        id: FetchId,
        span: Span,
        blocks: std::ops::Range<u32>,
        rank: Rank,
    },
    /// Lets a fetch go on up to a position.
    More {
        id: FetchId,
        to: u32,
    },
    /// Asks the peer to read chunks from the store and pass them on. The same id may be used
    /// for more, until the peer declines with [`FromPeer::End`].
    Relay {
        id: FetchId,
        reads: Vec<HomedRead>,
        terms: RelayTerms,
    },
    Cancel(FetchId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromPeer {
    /// The next records. With none, it shows that more are on their way.
    Records {
        id: FetchId,
        records: Bytes,
        /// How long the peer had had the fetch. The rest of the time since it was asked was spent in the network.
        age: Duration,
    },
    /// The records from this position on come as they are computed.
    Computing {
        id: FetchId,
        from: u32,
    },
    /// What the store gave for one chunk of a [`ToPeer::Relay`].
    Relayed {
        id: FetchId,
        chunk: u32,
        records: Bytes,
    },
    End(FetchId),
}

/// Whom a relay's links work for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayTerms {
    pub tenant: TenantTag,
    pub standing: Standing,
    /// The job is late anyway, so it gets only a link that would be idle.
    pub is_late: bool,
}

/// The second half of a key, which is all that a store needs to find a block. A false match yields
/// a record that fails the worker's check, never a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct ShortKey(pub [u8; 8]);

impl ShortKey {
    /// An engine's block's name, as events and the index hold it.
    pub fn as_hash(self) -> ShortHash {
        ShortHash(u64::from_le_bytes(self.0))
    }

    pub fn of(keys: &[BlockKey]) -> Vec<Self> {
        keys.iter().map(|key| bytemuck::pod_read_unaligned(&key.0[8..])).collect()
    }
}

/// Names the leading blocks of one chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChunkName {
    /// The short hash of the last block, which stands for all before it. It finds them only if a write
    /// ended with that block, as one always has at a chunk's end.
    Last(#[serde(with = "short_hash")] ShortHash),
    /// One to 64 keys. They find as many leading blocks as the store holds.
    Keys(#[serde(with = "packed")] Vec<ShortKey>),
}

/// What decides how long a store keeps blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// Unknown only for blocks that release 0.1.0 stored.
    pub owner: Option<Owner>,
    /// More than one request has used them.
    pub reused: bool,
}

/// The block secret under which a stand-in's records were made. A store keeps one secret's records
/// under a chunk's plain name, and each other's in a *twin*, whose name is mixed with its secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keying {
    pub secret: SecretId,
    /// The name that goes with this is the twin's.
    pub is_twin: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkRead {
    /// The chunk's position in its prompt, which the reply repeats.
    pub chunk: u32,
    pub name: ChunkName,
    /// The leading blocks to leave out.
    pub skip: u8,
}

/// A read, and the short hash of its chunk's first key, which decides the store to ask.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HomedRead(#[serde(with = "short_hash")] pub ShortHash, pub ChunkRead);

impl ChunkRead {
    /// A chunk that a router credits the stores with is asked for by its chunk hash alone.
    pub fn new(chunk: usize, keys: &[BlockKey], skip: usize, is_credited: bool) -> Self {
        let name = match BlockKey::chunk_hashes(keys).next() {
            Some(chunk_hash) if is_credited => ChunkName::Last(chunk_hash),
            _ => ChunkName::Keys(ShortKey::of(keys)),
        };
        Self { chunk: chunk as u32, name, skip: skip as u8 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkOffer {
    pub name: ChunkName,
    pub label: Label,
    /// As in [`ChunkWrite`].
    #[serde(default)]
    pub keying: Option<Keying>,
}

impl ChunkOffer {
    pub fn new(name: ChunkName, label: Label) -> Self {
        Self { name, label, keying: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkWrite {
    pub label: Label,
    /// The short hash of the first key, which decides the store that the chunk belongs on.
    #[serde(with = "short_hash")]
    pub first: ShortHash,
    #[serde(with = "short_hash")]
    pub last: ShortHash,
    /// One to 64 keys, from the chunk's first on.
    #[serde(with = "packed")]
    pub keys: Vec<ShortKey>,
    /// The leading blocks that the store is known to hold.
    pub skip: u8,
    /// Those of the blocks after `skip`.
    pub records: Bytes,
    /// That of the owner's block keys, which a store needs for `/explain`. Zero if it is not known.
    pub seed: u64,
    /// When the store that sends them last used the blocks, in nanoseconds of Unix time. Zero if it
    /// is not known.
    pub used_at: u64,
    /// Only stores give it, and not for engines' blocks or those that 0.3.0 or earlier took.
    #[serde(default)]
    pub keying: Option<Keying>,
}

impl ChunkWrite {
    /// `keys` must not be empty.
    pub fn new(label: Label, keys: &[BlockKey], skip: u8, records: Bytes) -> Self {
        let (first, last) = (keys[0].short_hash(), keys[keys.len() - 1].short_hash());
        let keys = ShortKey::of(keys);
        Self { label, first, last, keys, skip, records, seed: 0, used_at: 0, keying: None }
    }

    /// The blocks whose records it carries.
    pub fn blocks(&self) -> usize {
        self.keys.len().saturating_sub(self.skip.into())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToStore {
    /// Asks for each chunk's records. Every chunk gets one [`FromStore::Records`]. A store looks
    /// on the other stores for a chunk that is named by its last block and that it lacks.
    Read { id: FetchId, chunks: Vec<ChunkRead> },
    /// Asks how many leading blocks of each chunk the store holds, and counts as a use of those.
    Offer { id: FetchId, chunks: Vec<ChunkOffer> },
    /// There is no reply, unless it skips more than the store holds. Then it counts as an offer.
    Write { id: FetchId, chunk: ChunkWrite },
    /// A read that is not passed on to other stores. A store gives the `secret` of the worker that
    /// it asks for.
    Find {
        id: FetchId,
        chunks: Vec<ChunkRead>,
        #[serde(default)]
        secret: Option<SecretId>,
    },
    /// An offer from another store. The reply waits until there is room for the writes, and has no
    /// counts at all if this store cannot take them.
    HandOver { id: FetchId, chunks: Vec<ChunkOffer> },
    /// A write from another store, which keeps its own copy. It evicts nothing, and has no reply.
    Provisional(ChunkWrite),
    /// Like `HandOver`, but the reply waits until the store named `home` has what it counts on disk.
    /// If that is `for_good`, the sender will delete those blocks, and they stop being provisional.
    Keep { id: FetchId, home: Arc<str>, chunks: Vec<ChunkOffer>, for_good: bool },
    /// A worker's first message, which keeps its records apart from those of other block secrets.
    Secret(SecretId),
    /// Only the store of this name replies, with no counts.
    Greet { id: FetchId, name: Arc<str> },
    /// Like `HandOver`, for chunks that this store is to keep as well. If they are `in_use`, it
    /// counts as a use of those that are held.
    OfferCopies { id: FetchId, chunks: Vec<ChunkOffer>, in_use: bool },
    /// The write that follows. Unless it is `in_use`, it takes only free room. There is no reply.
    Copy { chunk: ChunkWrite, in_use: bool },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromStore {
    /// The records after `skip`, up to the first block that the store lacks. There may be none.
    Records { id: FetchId, chunk: u32, records: Bytes },
    /// One count for each chunk offered.
    Held { id: FetchId, blocks: Vec<u8> },
}

/// Eight plain bytes, where a variable-length integer would take nine or ten.
pub mod short_hash {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::ShortHash;

    pub fn serialize<S: Serializer>(
        short_hash: &ShortHash,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        short_hash.0.to_le_bytes().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ShortHash, D::Error> {
        <[u8; 8]>::deserialize(deserializer).map(|bytes| ShortHash(u64::from_le_bytes(bytes)))
    }
}
