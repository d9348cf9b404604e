//! A lossy record of evicted runs, which tells the misses that a larger store would have spared.

use super::head::Fingerprint;
use quillpath_core::CHUNK_BLOCKS;
use quillpath_core::wire::ShortKey;

/// With runs of about 30 blocks, most of one turnover's evictions are still remembered.
const BLOCKS_PER_ENTRY: u64 = 8;
const LENGTH: u32 = CHUNK_BLOCKS as u32 - 1;

/// Each entry is 26 bits of a run's first key and 6 of its length. A later run takes its place.
pub(super) struct Ghosts(Vec<u32>);

impl Ghosts {
    pub fn new(capacity: u64) -> Self {
        Self(vec![0; (capacity / BLOCKS_PER_ENTRY).clamp(1 << 10, 1 << 26) as usize])
    }

    fn locate(&self, first: ShortKey) -> (usize, u32) {
        let index = u64::from_le_bytes(first.0) % self.0.len() as u64;
        (index as usize, bytemuck::cast::<_, u32>(Fingerprint::of(first)) & !LENGTH)
    }

    pub fn add(&mut self, first: ShortKey, blocks: usize) {
        let (index, name) = self.locate(first);
        self.0[index] = name | (blocks as u32 - 1);
    }

    /// Forgets the runs that [`count`](Self::count) finds.
    pub fn forget(&mut self, keys: &[ShortKey]) {
        let mut at = 0;
        while let Some((index, name)) = keys.get(at).map(|&key| self.locate(key))
            && self.0[index] & !LENGTH == name
        {
            at += (std::mem::take(&mut self.0[index]) & LENGTH) as usize + 1;
        }
    }

    /// About how many of the leading `keys` were evicted.
    pub fn count(&self, keys: &[ShortKey]) -> usize {
        let mut at = 0;
        while let Some((index, name)) = keys.get(at).map(|&key| self.locate(key))
            && self.0[index] & !LENGTH == name
        {
            at += (self.0[index] & LENGTH) as usize + 1;
        }
        at.min(keys.len())
    }
}
