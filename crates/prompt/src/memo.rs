//! What the openings of earlier prompts came to.
//!
//! A source is divided into pages of a fixed size, whatever it holds. A page's name is a
//! cryptographic hash of the namespace and of every byte up to the page's end. Its entry takes
//! tokenising on to the last safe cut before that end. So the entry depends on nothing but what its
//! name covers, and serves every prompt that opens with those bytes.
//!
//! Large pages need fewer look-ups and less memory than small ones, but they leave more of a known
//! prefix to be tokenised again. So pages of the next size cover the two places where prompts part
//! ways: the first page that is new, and what follows the last.

use std::ops::Range;
use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use quillpath_core::ledger::Retired;
use quillpath_core::{BLOCK_TOKENS, BlockKey, Owner};

use crate::naming::{Namer, PageName};
use crate::source::Source;

const PAGE_BYTES: [usize; 3] = [16 * 1024, 2 * 1024, 512];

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
    pub owner: Owner,
    /// Bytes of the source between the checkpoint before the page and its own.
    pub bytes: usize,
    /// The keys of the blocks that end in those bytes.
    pub keys: Box<[BlockKey]>,
    pub end: Checkpoint,
}

impl Page {
    /// Smaller pages inside it may have given some of them already.
    pub fn add_keys(&self, keys: &mut Vec<BlockKey>) {
        keys.truncate(self.end.blocks - self.keys.len());
        keys.extend_from_slice(&self.keys);
    }
}

/// One page of a source.
pub(crate) struct Lookup {
    pub name: PageName,
    pub range: Range<usize>,
    pub known: Option<Arc<Page>>,
}

/// Pages, bounded in bytes.
///
/// The cache keeps new entries on probation in 3% of its room, so pages that are seen once cannot
/// push out those that recur.
pub(crate) struct Memo {
    pages: Cache<PageName, Arc<Page>, Footprint>,
    namer: Namer,
}

impl Memo {
    pub fn new(bytes: usize) -> Self {
        // In a small shard, probation would have no room for a large page, and so would not protect.
        let options = (OptionsBuilder::new().shards((bytes >> 22).clamp(1, 128)))
            .weight_capacity(bytes as u64)
            .build()
            .expect("the capacity is set");
        let pages = Cache::with_options(options, Footprint, Default::default(), Default::default());
        Self { pages, namer: Namer::new() }
    }

    /// The pages of `source`, in the order of their ends. Only a page that is not known has others
    /// inside it.
    pub fn recall(&self, root: BlockKey, source: &Source) -> Vec<Lookup> {
        let Some(reading) = source.reading() else { return Vec::new() };
        let start = PageName::start(root, reading.map(u64::to_le_bytes).as_flattened());
        let mut scratch = Vec::new();
        let mut name = |before, range| self.namer.name(before, source.bytes(range, &mut scratch));
        let large = PAGE_BYTES[0];
        let opening = source.opening().map(|opening| {
            opening.names.get_or_init(|| {
                let starts = (0..opening.text.len() / large).map(|page| page * large);
                let next = |before: &mut _, at| {
                    *before = name(*before, at..at + large);
                    Some(*before)
                };
                (start, starts.scan(start, next).collect())
            })
        });
        let named = opening.filter(|it| it.0 == start).map_or(&[][..], |it| &it.1);
        let mut name = |before, range: Range<usize>| {
            let known = named.get(range.start / large).filter(|_| range.len() == large);
            known.copied().unwrap_or_else(|| name(before, range))
        };
        let mut pages = Vec::with_capacity(source.len() / large + 16);
        self.divide(&PAGE_BYTES, start, 0..source.len(), &mut name, &mut pages);
        pages
    }

    /// Adds the pages in `part` that end short of its end.
    fn divide(
        &self,
        sizes: &[usize],
        mut before: PageName,
        mut part: Range<usize>,
        name_of: &mut impl FnMut(PageName, Range<usize>) -> PageName,
        pages: &mut Vec<Lookup>,
    ) {
        let [size, smaller @ ..] = sizes else { return };
        let mut all_known = true;
        while *size < part.len() {
            let range = part.start..part.start + size;
            let name = name_of(before, range.clone());
            let known = self.get(&name);
            if all_known && known.is_none() {
                all_known = false;
                self.divide(smaller, before, range.clone(), name_of, pages);
            }
            (before, part.start) = (name, range.end);
            pages.push(Lookup { name, range, known });
        }
        self.divide(smaller, before, part, name_of, pages);
    }

    pub fn get(&self, name: &PageName) -> Option<Arc<Page>> {
        self.pages.get(name)
    }

    pub fn insert(&self, name: PageName, page: Arc<Page>) {
        self.pages.insert(name, page);
    }

    pub fn retire(&self, retired: &Retired) {
        self.pages.retain(|_, page| !retired.covers(page.owner));
    }

    pub fn resize(&self, bytes: usize) {
        self.pages.set_capacity(bytes as u64);
    }

    pub fn bytes(&self) -> usize {
        self.pages.weight() as usize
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
