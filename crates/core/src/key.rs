//! The names of blocks, and of those who may use them.

use std::fmt;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::model::ModelSpec;
use crate::wire::packed;

/// Tokens in a block. A prompt's last, shorter block is never cached.
pub const BLOCK_TOKENS: usize = 16;

/// Blocks in a chunk. Chunk `c` of a prompt is its blocks `64c..64c + 64`.
///
/// No cached run crosses a chunk's end, so whoever holds part of a chunk can find it by the
/// chunk's first key, with no table of single blocks. The key of a chunk's last block is its
/// *mark*: stores and work in flight are indexed by marks alone.
pub const CHUNK_BLOCKS: usize = 64;

/// The unit of cache isolation, decided by the bearer key alone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant(Arc<str>);

impl Tenant {
    pub fn new(name: &str) -> Self {
        Self(name.into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn tag(&self) -> TenantTag {
        TenantTag(xxhash_rust::xxh3::xxh3_64(self.0.as_bytes()))
    }
}

/// A short hash of a tenant's name. It may decide an order of work, and never what is shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantTag(u64);

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// A tenant's cache, or the part of it that a `cache_salt` splits off.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Namespace {
    pub tenant: Tenant,
    pub salt: String,
}

impl Namespace {
    pub fn new(tenant: &str, salt: &str) -> Self {
        Self { tenant: Tenant::new(tenant), salt: salt.to_owned() }
    }

    /// The parent of every first block in this namespace.
    pub fn root(&self, model: &ModelSpec) -> BlockKey {
        let mut hash = Sha256::new_with_prefix(b"quillpath-block-key-1");
        hash.update(model.key_seed.0);
        hash.update(model.work_per_token.to_le_bytes());
        hash.update(model.block_bytes.to_le_bytes());
        for field in [&model.name, self.tenant.as_str(), &self.salt] {
            hash.update((field.len() as u64).to_le_bytes());
            hash.update(field);
        }
        BlockKey::truncate(hash)
    }
}

/// Names one block: a hash of the model, the namespace and every token up to the block's end.
///
/// Two prompts with the same key at a position have the same keys at every earlier position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct BlockKey(pub [u8; 16]);

impl BlockKey {
    fn truncate(hash: Sha256) -> Self {
        Self(bytemuck::pod_read_unaligned(&hash.finalize()[..16]))
    }

    /// The key of the block that follows this one and holds `tokens`.
    pub fn child(self, tokens: &[u32; BLOCK_TOKENS]) -> Self {
        Self::truncate(Sha256::new_with_prefix(self.0).chain_update(bytemuck::bytes_of(tokens)))
    }

    /// The keys of the whole blocks of `tokens`, which follow this block.
    pub fn chain(mut self, tokens: &[u32]) -> impl ExactSizeIterator<Item = Self> {
        tokens.as_chunks().0.iter().map(move |block| {
            self = self.child(block);
            self
        })
    }

    pub fn hint(self) -> Hint {
        Hint(bytemuck::pod_read_unaligned(&self.0[..8]))
    }

    /// The marks of the whole chunks of `keys`, which must begin where a chunk does.
    pub fn marks(keys: &[Self]) -> impl DoubleEndedIterator<Item = Hint> + ExactSizeIterator {
        keys.as_chunks::<CHUNK_BLOCKS>().0.iter().map(|chunk| chunk[CHUNK_BLOCKS - 1].hint())
    }
}

/// Half a key. It steers routing, and never decides what a block contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Hint(pub u64);

/// Consecutive keys of one prompt, from the first block of a chunk on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub chunk: u32,
    #[serde(with = "packed")]
    pub keys: Vec<BlockKey>,
}

impl Span {
    /// The position of the first key.
    pub fn start(&self) -> usize {
        self.chunk as usize * CHUNK_BLOCKS
    }

    /// The position after the last key.
    pub fn end(&self) -> usize {
        self.start() + self.keys.len()
    }
}
