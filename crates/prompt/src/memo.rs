//! What the openings of earlier prompts came to.
//!
//! A source is divided into pages of a fixed size, whatever it holds. A page's name is a
//! cryptographic hash of the namespace and of every byte up to the page's end. Its entry takes
//! tokenising on to the last safe cut before that end. So the entry depends on nothing but what its
//! name covers, and serves every prompt that opens with those bytes.

use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use quillpath_core::{BLOCK_TOKENS, BlockKey};

use crate::source::Source;

/// Larger pages hash faster, as BLAKE3 works on their 1 KiB chunks side by side, but leave more of
/// a known prefix to be tokenised again.
pub(crate) const PAGE_BYTES: usize = 8 * 1024;

/// A cut, and what is needed to go on from it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Checkpoint {
    /// Bytes of the source before the cut.
    pub offset: usize,
    /// Whole blocks before the cut.
    pub blocks: usize,
    spare: [u32; BLOCK_TOKENS - 1],
    spare_count: u8,
}

impl Checkpoint {
    pub fn new(offset: usize, blocks: usize, spare_tokens: &[u32]) -> Self {
        let mut spare = [0; BLOCK_TOKENS - 1];
        spare[..spare_tokens.len()].copy_from_slice(spare_tokens);
        Self { offset, blocks, spare, spare_count: spare_tokens.len() as u8 }
    }

    /// The tokens between the last whole block and the cut.
    pub fn spare_tokens(&self) -> &[u32] {
        &self.spare[..self.spare_count.into()]
    }
}

pub(crate) struct Page {
    /// Bytes of the source between the previous page's checkpoint and this one's.
    pub bytes: usize,
    /// The keys of the blocks that end in those bytes.
    pub keys: Box<[BlockKey]>,
    pub end: Checkpoint,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct PageName(blake3::Hash);

/// Pages of one tokeniser, bounded in bytes.
///
/// The cache keeps new entries on probation in 3% of its room, so pages that are seen once cannot
/// push out those that recur.
pub(crate) struct Memo(Cache<PageName, Arc<Page>, Footprint>);

impl Memo {
    pub fn new(bytes: usize) -> Self {
        // A page of code comes to about 140 keys.
        let pages = bytes / (140 * size_of::<BlockKey>());
        Self(Cache::with_weighter(pages, bytes as u64, Footprint))
    }

    /// The name of each whole page of `source`, and its entry if there is one.
    pub fn recall(&self, root: BlockKey, source: &Source) -> Vec<(PageName, Option<Arc<Page>>)> {
        let Some(reading) = source.reading() else { return Vec::new() };
        let mut hash = blake3::Hasher::new().update(&root.0).update(&[reading]).finalize();
        let pages = source.bytes().chunks_exact(PAGE_BYTES).map(|page| {
            hash = blake3::keyed_hash(hash.as_bytes(), page);
            (PageName(hash), self.0.get(&PageName(hash)))
        });
        pages.collect()
    }

    pub fn insert(&self, name: PageName, page: Page) {
        self.0.insert(name, Arc::new(page));
    }

    pub fn bytes(&self) -> usize {
        self.0.weight() as usize
    }
}

#[derive(Clone)]
struct Footprint;

impl Weighter<PageName, Arc<Page>> for Footprint {
    fn weight(&self, _: &PageName, page: &Arc<Page>) -> u64 {
        const TABLE_BYTES: usize = 128;
        // Allocators round sizes up, by an eighth on average.
        ((size_of_val(&*page.keys) + size_of::<Page>()) * 9 / 8 + TABLE_BYTES) as u64
    }
}
