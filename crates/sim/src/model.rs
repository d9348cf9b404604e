//! A model that costs no CPU. Its records are two bytes, which still depend on the block's key and
//! its parent's, so a damaged or misfiled record fails its check and would change the answer.

use quillpath_core::model::Seed;
use quillpath_core::worker::{After, Kernel};
use quillpath_core::{BLOCK_TOKENS, BlockKey, Namespace};
use quillpath_load::{Request, mix};

pub const RECORD_BYTES: usize = 2;

pub struct Free;

fn key(number: u64) -> BlockKey {
    BlockKey((u128::from(number) | u128::from(number) << 64).to_le_bytes())
}

fn record(parent: BlockKey, key: BlockKey) -> [u8; RECORD_BYTES] {
    (((parent.hint().0 >> 7) ^ key.hint().0) as u16).to_le_bytes()
}

/// The records of `keys`, which follow `parent`.
pub fn records(parent: BlockKey, keys: &[BlockKey]) -> impl Iterator<Item = [u8; RECORD_BYTES]> {
    let parents = std::iter::once(parent).chain(keys.iter().copied());
    parents.zip(keys).map(|(parent, &key)| record(parent, key))
}

fn seed(records: impl Iterator<Item = [u8; RECORD_BYTES]>, rest: usize) -> Seed {
    let sum: u64 = records.map(|record| u64::from(u16::from_le_bytes(record))).sum();
    let mut seed = Seed([0; 32]);
    seed.0[..8].copy_from_slice(&mix(sum, rest as u64).to_le_bytes());
    seed
}

impl Kernel for Free {
    fn record_bytes(&self) -> usize {
        RECORD_BYTES
    }

    fn slice_blocks(&self) -> usize {
        usize::MAX
    }

    fn root(&self, namespace: &Namespace) -> BlockKey {
        key(namespace.tenant.as_str().bytes().fold(0, |hash, byte| mix(hash, byte.into())))
    }

    /// A block's first two tokens spell its key.
    fn chain(&self, _: BlockKey, tokens: &[u32]) -> impl Iterator<Item = BlockKey> {
        let blocks = tokens.as_chunks::<BLOCK_TOKENS>().0.iter();
        blocks.map(|block| key(u64::from(block[0]) | u64::from(block[1]) << 32))
    }

    fn count_genuine(&self, parent: BlockKey, keys: &[BlockKey], held: &[u8]) -> usize {
        records(parent, keys).zip(held.as_chunks().0).take_while(|(a, b)| a == *b).count()
    }

    fn compute(&self, after: After<'_>, keys: &[BlockKey], _: &[u32]) -> Vec<u8> {
        records(after.parent, keys).flatten().collect()
    }

    fn read(&self, _: &Namespace, runs: &[&[u8]], rest: &[u32]) -> Seed {
        seed(runs.iter().flat_map(|run| run.as_chunks().0).copied(), rest.len())
    }
}

pub struct Prompt {
    pub namespace: Namespace,
    pub keys: Vec<BlockKey>,
    pub tokens: usize,
}

impl Prompt {
    /// A block's key follows from the segments before it and its place in the segment that it
    /// ends in, so equal prefixes get equal keys without their tokens being hashed.
    pub fn new(request: &Request) -> Self {
        let namespace = Namespace { tenant: request.tenant.clone(), salt: String::new() };
        let mut keys = Vec::with_capacity(request.prompt_tokens() as usize / BLOCK_TOKENS);
        let (mut context, mut tokens) = (Free.root(&namespace).hint().0, 0);
        for segment in &request.segments {
            context = mix(context, segment.id);
            tokens += segment.tokens as usize;
            let blocks = keys.len() as u64..(tokens / BLOCK_TOKENS) as u64;
            keys.extend(blocks.map(|block| key(scatter(context.wrapping_add(block)))));
            context = mix(context, segment.tokens.into());
        }
        Self { namespace, keys, tokens }
    }

    pub fn tokens_from(&self, block: usize) -> Vec<u32> {
        let mut tokens = vec![0; self.tokens - block * BLOCK_TOKENS];
        for (tokens, key) in tokens.chunks_exact_mut(BLOCK_TOKENS).zip(&self.keys[block..]) {
            (tokens[0], tokens[1]) = (key.hint().0 as u32, (key.hint().0 >> 32) as u32);
        }
        tokens
    }

    pub fn answer(&self) -> Seed {
        seed(records(Free.root(&self.namespace), &self.keys), self.tokens % BLOCK_TOKENS)
    }
}

fn scatter(number: u64) -> u64 {
    let number = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    number ^ number >> 32
}
