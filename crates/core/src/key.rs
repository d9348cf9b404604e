//! The names of blocks, and of those who may use them.

use std::fmt;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use crate::model::ModelSpec;
use crate::sha;
use crate::wire::packed;

/// Tokens in a block. A prompt's last, shorter block is never cached.
pub const BLOCK_TOKENS: usize = 16;

/// Blocks in a chunk. Chunk `c` of a prompt is its blocks `64c..64c + 64`.
///
/// No cached run crosses a chunk's end, so whoever holds part of a chunk can find it by the
/// chunk's first key, with no table of single blocks. The key of a chunk's last block is its
/// *chunk hash*: stores and work in flight are indexed by chunk hashes alone.
pub const CHUNK_BLOCKS: usize = 64;

/// The unit of cache isolation, decided by the bearer key alone.
///
/// Each id of a name is another tenant, and so is an id after each purge.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant {
    name: Arc<str>,
    generation: Generation,
    /// What its block keys cover, besides the name.
    seed: u64,
    /// What the names and digests of its engines' blocks cover. It is the generation as it was before
    /// generations stood for their cluster, so that earlier releases' blocks still hit.
    seal: Generation,
}

impl Tenant {
    /// The name of the tenant of requests that carry no key.
    pub const OPEN: &str = "default";

    /// A name that has no history. [`Ledger::tenant`](crate::ledger::Ledger::tenant) gives the
    /// tenant that a request belongs to.
    pub fn new(name: &str) -> Self {
        Self::of(name.into(), Generation::FIRST)
    }

    pub fn of(name: Arc<str>, generation: Generation) -> Self {
        Self { name, generation, seed: generation.0, seal: generation }
    }

    pub fn seeded(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    pub fn sealed(self, seal: Generation) -> Self {
        Self { seal, ..self }
    }

    pub fn seal(&self) -> Generation {
        self.seal
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// The name, which is the same in every generation.
    pub fn as_str(&self) -> &str {
        &self.name
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn tag(&self) -> TenantTag {
        TenantTag::of(&self.name)
    }

    pub fn owner(&self) -> Owner {
        Owner { tag: self.tag(), generation: self.generation }
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

/// Tells a cache which of the tenants that have had one name a block belongs to. Answers do not
/// depend on it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation(pub u64);

impl Generation {
    pub const FIRST: Self = Self(0);
}

/// A short hash of a tenant's name. It may decide an order of work or what is dropped, and never
/// what is shared. Stores keep it on disk, so it must not change between releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TenantTag(pub u64);

impl TenantTag {
    pub fn of(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
    }
}

/// What a cache keeps with its blocks, to know whose they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Owner {
    pub tag: TenantTag,
    pub generation: Generation,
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
        // Zero adds nothing, so that blocks stored before there were seeds stay valid.
        if self.tenant.seed != 0 {
            hash.update(self.tenant.seed.to_le_bytes());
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
        // The SHA-256 of both, without the copying that a hasher of any length does.
        let [first @ .., last] = bytemuck::cast::<_, [[u8; 16]; 4]>(*tokens);
        let opening = bytemuck::cast([self.0, first[0], first[1], first[2]]);
        let mut state = sha::INITIAL;
        compress256(&mut state, &[opening, sha::last_block(&last, 80)]);
        Self(sha::half(&state))
    }

    /// The keys of the whole blocks of `tokens`, which follow this block.
    pub fn chain(mut self, tokens: &[u32]) -> impl ExactSizeIterator<Item = Self> {
        tokens.as_chunks().0.iter().map(move |block| {
            self = self.child(block);
            self
        })
    }

    pub fn short_hash(self) -> ShortHash {
        ShortHash(bytemuck::pod_read_unaligned(&self.0[..8]))
    }

    /// The hashes of the whole chunks of `keys`, which must begin where a chunk does.
    pub fn chunk_hashes(
        keys: &[Self],
    ) -> impl DoubleEndedIterator<Item = ShortHash> + ExactSizeIterator {
        keys.as_chunks::<CHUNK_BLOCKS>().0.iter().map(|chunk| chunk[CHUNK_BLOCKS - 1].short_hash())
    }
}

/// Half a key. It steers routing, and never decides what a block contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct ShortHash(pub u64);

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_half_the_sha_256_of_its_parent_and_tokens() {
        let (parent, tokens) = (BlockKey(*b"0123456789abcdef"), std::array::from_fn(|at| !0 << at));
        let hash = Sha256::new_with_prefix(parent.0).chain_update(bytemuck::bytes_of(&tokens));
        assert_eq!(parent.child(&tokens), BlockKey::truncate(hash));
    }
}
