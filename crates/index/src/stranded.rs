//! Extents that lie beyond a hole. They are kept out of the tree until the hole is filled.

use std::collections::{BTreeMap, BTreeSet};

use super::fingerprint::Fingerprint;
use super::memory::Meter;
use quillpath_core::ShortHash;
use quillpath_core::wire::ExtentId;

/// An estimate of what the two trees spend on an extent.
const OVERHEAD_BYTES: usize = 128;

pub(super) struct Strand {
    /// The block at `start - 1`.
    pub after: Fingerprint,
    pub start: u32,
    pub short_hashes: Vec<ShortHash>,
}

impl Strand {
    pub fn end(&self) -> u32 {
        self.start + self.short_hashes.len() as u32
    }

    pub fn short_hash_at(&self, position: u32) -> Option<ShortHash> {
        self.short_hashes.get(position.checked_sub(self.start)? as usize).copied()
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.short_hashes.capacity() * size_of::<ShortHash>()
    }
}

#[derive(Default)]
pub(super) struct Stranded {
    strands: BTreeMap<ExtentId, Strand>,
    by_missing_block: BTreeSet<(Fingerprint, u32, ExtentId)>,
}

impl Stranded {
    pub fn is_empty(&self) -> bool {
        self.strands.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.strands.values().map(Strand::bytes).sum()
    }

    pub fn get(&self, id: ExtentId) -> Option<&Strand> {
        self.strands.get(&id)
    }

    pub fn insert(&mut self, id: ExtentId, strand: Strand, meter: &mut Meter) {
        meter.change(0, strand.bytes());
        self.by_missing_block.insert((strand.after, strand.start, id));
        self.strands.insert(id, strand);
    }

    pub fn remove(&mut self, id: ExtentId, meter: &mut Meter) -> Option<Strand> {
        let strand = self.strands.remove(&id)?;
        self.by_missing_block.remove(&(strand.after, strand.start, id));
        meter.change(strand.bytes(), 0);
        Some(strand)
    }

    /// The extents that directly follow one of `short_hashes`, of which the first is at position `start`.
    pub fn following(
        &self,
        start: u32,
        short_hashes: &[ShortHash],
    ) -> impl Iterator<Item = ExtentId> {
        let waiting = |(&short_hash, next)| {
            let fingerprint = Fingerprint::of(short_hash);
            self.by_missing_block
                .range((fingerprint, next, ExtentId(0))..=(fingerprint, next, ExtentId(u32::MAX)))
        };
        short_hashes.iter().zip(start + 1..).flat_map(waiting).map(|&(_, _, id)| id)
    }
}
