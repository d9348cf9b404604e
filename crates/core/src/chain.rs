//! How an engine's blocks are named in a store.
//!
//! An engine's block covers several keys and cannot be divided, so it is one run of its own, and
//! all of its places in the chunk carry one name. The run ends with the short hash of the block's
//! last key, which is what gives routers the same chunk hashes as for stand-ins.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::wire::{BlockName, ChunkWrite, Label, ShortKey};
use crate::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Generation, Owner, ShortHash, Tenant};

const CHUNK_TOKENS: usize = CHUNK_BLOCKS * BLOCK_TOKENS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsupportedLayout {
    #[error("blocks of {0} tokens are not supported: it must be a power of two from 16 to 1,024")]
    Tokens(usize),
    #[error("blocks of {0} bytes are not supported: it must be from 1 to {max}", max = Layout::MAX_BYTES)]
    Bytes(usize),
}

/// All that decides a block's bytes, apart from its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    id: [u8; 16],
    block_tokens: u32,
    block_bytes: u32,
}

impl Layout {
    pub const MAX_BYTES: usize = 64 << 20;

    /// Engines share blocks only if they give the same three arguments.
    pub fn new(identity: &[u8], tokens: usize, bytes: usize) -> Result<Self, UnsupportedLayout> {
        if !tokens.is_power_of_two() || !(BLOCK_TOKENS..=CHUNK_TOKENS).contains(&tokens) {
            return Err(UnsupportedLayout::Tokens(tokens));
        }
        if !(1..=Self::MAX_BYTES).contains(&bytes) {
            return Err(UnsupportedLayout::Bytes(bytes));
        }
        let id = bytemuck::pod_read_unaligned(&Sha256::digest(identity)[..16]);
        Ok(Self { id, block_tokens: tokens as u32, block_bytes: bytes as u32 })
    }

    /// The layout in which each of these blocks is a chunk, and so is stored without any other.
    pub fn in_whole_chunks(self) -> Self {
        Self { block_tokens: CHUNK_TOKENS as u32, ..self }
    }

    pub fn block_tokens(self) -> usize {
        self.block_tokens as usize
    }

    pub fn block_bytes(self) -> usize {
        self.block_bytes as usize
    }

    /// The first block of the chunk in which `block` lies.
    pub fn chunk_start(self, block: usize) -> usize {
        block - block % self.blocks_per_chunk()
    }

    pub fn keys_per_block(self) -> usize {
        self.block_tokens() / BLOCK_TOKENS
    }

    fn blocks_per_chunk(self) -> usize {
        CHUNK_TOKENS / self.block_tokens()
    }
}

/// Engines load each other's blocks only if those are of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockKind {
    pub layout: Layout,
    pub secret_id: u64,
}

impl BlockKind {
    pub fn namer(self, tenant: &Tenant) -> Namer {
        Namer::new(&Chain::empty(self.layout, tenant), self.secret_id)
    }
}

/// Names one tenant's blocks of one kind.
#[derive(Clone, Copy)]
pub struct Namer(u64);

impl Namer {
    fn new(chain: &Chain, secret_id: u64) -> Self {
        Self(xxh3_64(&chain.scope()) ^ secret_id)
    }

    pub fn name(self, key: BlockKey) -> BlockName {
        let name = ShortKey(xxh3_64_with_seed(&key.0, self.0).to_le_bytes());
        BlockName { last: key.short_hash(), name }
    }

    /// The name by which routers index a whole chunk of a prompt.
    pub fn of_chunk(self, keys: &[BlockKey], chunk: usize) -> ShortHash {
        self.name(keys[(chunk + 1) * crate::CHUNK_BLOCKS - 1]).name.as_hash()
    }

    pub fn of_chunks(self, keys: &[BlockKey]) -> impl Iterator<Item = ShortHash> {
        (0..keys.len() / crate::CHUNK_BLOCKS).map(move |chunk| self.of_chunk(keys, chunk))
    }
}

/// The engine blocks of one prompt, from its start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    pub layout: Layout,
    pub label: Label,
    /// See [`ChunkWrite::seed`].
    pub seed: u64,
    /// See [`Tenant::seal`](crate::Tenant::seal).
    pub seal: Generation,
    /// The key at the end of each block.
    #[serde(with = "crate::wire::packed")]
    pub keys: Vec<BlockKey>,
}

impl Chain {
    pub fn empty(layout: Layout, tenant: &Tenant) -> Self {
        let label = Label { owner: Some(tenant.owner()), reused: false };
        Self { layout, label, seed: tenant.seed(), seal: tenant.seal(), keys: Vec::new() }
    }

    /// The whole engine blocks of a prompt with these keys.
    pub fn of_prompt(layout: Layout, label: Label, prompt: &[BlockKey]) -> Self {
        let blocks = prompt.chunks_exact(layout.keys_per_block());
        let seal = label.owner.map_or(Generation::FIRST, |it| it.generation);
        let keys = blocks.map(|keys| keys[keys.len() - 1]).collect();
        Self { layout, label, seed: 0, seal, keys }
    }

    /// What a block's digest and its name cover, apart from its key.
    pub fn scope(&self) -> Vec<u8> {
        let owner = self.label.owner.map(|it| Owner { generation: self.seal, ..it });
        postcard::to_stdvec(&(self.layout, owner)).expect("these are plain numbers")
    }

    /// Divides `blocks` where chunks end.
    pub fn chunks(&self, blocks: Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
        let (step, end) = (self.layout.blocks_per_chunk(), blocks.end.min(self.keys.len()));
        let starts = (self.layout.chunk_start(blocks.start)..end).step_by(step);
        let chunks = starts.map(move |start| start.max(blocks.start)..end.min(start + step));
        chunks.filter(|chunk| !chunk.is_empty())
    }

    /// What decides the store of `block`'s chunk.
    pub fn home(&self, block: usize) -> ShortHash {
        self.keys[self.layout.chunk_start(block)].short_hash()
    }

    /// Names the blocks of `last`'s chunk, up to and with it. Those who give another `secret_id`
    /// do not find them, and so never take them for damaged.
    pub fn names(&self, last: usize, secret_id: u64) -> Vec<ShortKey> {
        let names = (self.layout.chunk_start(last)..=last).map(self.namer(secret_id));
        names.flat_map(|it| std::iter::repeat_n(it.name, self.layout.keys_per_block())).collect()
    }

    /// Names a block by its place in the chain.
    pub fn namer(&self, secret_id: u64) -> impl Fn(usize) -> BlockName + '_ {
        let namer = Namer::new(self, secret_id);
        move |block| namer.name(self.keys[block])
    }

    /// The write of one block. Its bytes travel apart from it.
    pub fn write(&self, block: usize, secret_id: u64) -> ChunkWrite {
        let keys = self.names(block, secret_id);
        let skip = (keys.len() - self.layout.keys_per_block()) as u8;
        let (first, last) = (self.home(block), self.keys[block].short_hash());
        let Self { label, seed, .. } = *self;
        ChunkWrite {
            label,
            first,
            last,
            keys,
            skip,
            records: <_>::default(),
            seed,
            used_at: 0,
            keying: None,
        }
    }
}
