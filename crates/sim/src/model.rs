//! A model that costs no CPU. Its records are two bytes, which still depend on the block's key and
//! its parent's, so a damaged or misfiled record fails its check and would change the answer.

use std::ops::Range;

use quillpath_core::model::Seed;
use quillpath_core::{BLOCK_TOKENS, BlockKey, Namespace};
use quillpath_load::{Request, mix, tenant_number};
use quillpath_stand_in::{After, Kernel};

pub const RECORD_BYTES: usize = 2;

pub struct Free;

fn key(number: u64) -> BlockKey {
    BlockKey((u128::from(number) | u128::from(number) << 64).to_le_bytes())
}

/// A block's key depends on its parent's, and on one word that stands for its tokens.
fn child(parent: u64, word: u64) -> u64 {
    let number = (parent ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    number ^ number >> 32
}

fn number(key: BlockKey) -> u64 {
    u128::from_le_bytes(key.0) as u64
}

fn keys_after(
    parent: BlockKey,
    words: impl Iterator<Item = u64>,
) -> impl Iterator<Item = BlockKey> {
    let mut last = number(parent);
    words.map(move |word| {
        last = child(last, word);
        key(last)
    })
}

fn record(parent: BlockKey, key: BlockKey) -> [u8; RECORD_BYTES] {
    (((number(parent) >> 7) ^ number(key)) as u16).to_le_bytes()
}

/// The records of `keys`, which follow `parent`.
pub fn records(
    mut parent: BlockKey,
    keys: &[BlockKey],
) -> impl Iterator<Item = [u8; RECORD_BYTES]> {
    keys.iter().map(move |&key| record(std::mem::replace(&mut parent, key), key))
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
        key(tenant_number(&namespace.tenant))
    }

    /// A block's first four tokens spell its word.
    fn chain(&self, parent: BlockKey, tokens: &[u32]) -> impl Iterator<Item = BlockKey> {
        let blocks = tokens.as_chunks::<BLOCK_TOKENS>().0.iter();
        keys_after(
            parent,
            blocks.map(|block| block[..4].iter().rfold(0, |word, &it| word << 16 | u64::from(it))),
        )
    }

    fn count_genuine(&self, mut parent: BlockKey, keys: &[BlockKey], held: &[u8]) -> usize {
        let held = held.as_chunks().0;
        let is_damaged = |(&key, held)| record(std::mem::replace(&mut parent, key), key) != held;
        let mut pairs = keys.iter().zip(held.iter().copied());
        pairs.position(is_damaged).unwrap_or(keys.len().min(held.len()))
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
    pub router: Option<usize>,
    /// The words of the blocks that end in each segment. They are the same in every tenant.
    words: Vec<Range<u64>>,
}

pub fn knob(name: &str) -> usize { std::env::var(name).map_or(0, |it| it.parse().unwrap()) }
pub static AFFINITY: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| knob("AFFINITY"));
pub fn router_of(request: &Request) -> Option<usize> {
    let opening = request.segments.iter().take(*AFFINITY).map(|it| it.id);
    let key = opening.fold(quillpath_load::tenant_number(&request.tenant), mix);
    (*AFFINITY > 0 && request.segments.len() > 1).then_some((mix(key, 1) % 35) as usize)
}

impl Prompt {
    pub fn new(request: &Request) -> Self {
        let namespace = Namespace { tenant: request.tenant.clone(), salt: String::new() };
        let (mut context, mut tokens) = (0, 0);
        let mut words = Vec::with_capacity(request.segments.len());
        let mut keys = Vec::with_capacity(request.prompt_tokens() as usize / BLOCK_TOKENS);
        for segment in &request.segments {
            let first = mix(context, segment.id) >> 1;
            tokens += segment.tokens as usize;
            let own = first..first + (tokens / BLOCK_TOKENS - keys.len()) as u64;
            let parent = keys.last().copied().unwrap_or_else(|| Free.root(&namespace));
            keys.extend(keys_after(parent, own.clone()));
            words.push(own);
            context = mix(first, segment.tokens.into());
        }
        Self { namespace, keys, tokens, words, router: router_of(request) }
    }

    pub fn tokens_from(&self, block: usize) -> Vec<u32> {
        let mut tokens = vec![0; self.tokens - block * BLOCK_TOKENS];
        let words = self.words.iter().cloned().flatten().skip(block);
        for (tokens, word) in tokens.chunks_exact_mut(BLOCK_TOKENS).zip(words) {
            (0..4).for_each(|at| tokens[at] = u32::from((word >> (16 * at)) as u16));
        }
        tokens
    }

    pub fn answer(&self) -> Seed {
        seed(records(Free.root(&self.namespace), &self.keys), self.tokens % BLOCK_TOKENS)
    }
}
