//! Extents that lie beyond a hole. They are kept out of the tree until the hole is filled.

use std::collections::{BTreeMap, BTreeSet};

use super::fingerprint::Fingerprint;
use super::memory::Meter;
use crate::Hint;
use crate::wire::ExtentId;

/// An estimate of what the two trees spend on an extent.
const OVERHEAD_BYTES: usize = 128;

pub(super) struct Strand {
    /// The block at `start - 1`.
    pub after: Fingerprint,
    pub start: u32,
    pub hints: Vec<Hint>,
}

impl Strand {
    pub fn end(&self) -> u32 {
        self.start + self.hints.len() as u32
    }

    pub fn hint_at(&self, position: u32) -> Option<Hint> {
        self.hints.get(position.checked_sub(self.start)? as usize).copied()
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.hints.capacity() * size_of::<Hint>()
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

    /// The extents that directly follow one of `hints`, of which the first is at position `start`.
    pub fn following(&self, start: u32, hints: &[Hint]) -> impl Iterator<Item = ExtentId> {
        let waiting = |(&hint, next)| {
            let fingerprint = Fingerprint::of(hint);
            self.by_missing_block
                .range((fingerprint, next, ExtentId(0))..=(fingerprint, next, ExtentId(u32::MAX)))
        };
        hints.iter().zip(start + 1..).flat_map(waiting).map(|&(_, _, id)| id)
    }
}
