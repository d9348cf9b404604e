//! Blocks that a job has before it has all those before them.
//!
//! The cache holds only whole prefixes, so these wait here. They count against fast memory.

use std::collections::BTreeMap;

use super::fetch::Source;
use super::kernel::Verified;

/// Checked blocks, and the link that they came over unless the lane computed them.
pub struct Piece {
    pub blocks: Verified,
    pub source: Option<Source>,
}

#[derive(Default)]
pub struct Staging {
    /// By their first position.
    pieces: BTreeMap<usize, Piece>,
    /// The last record of each unbroken stretch of pieces, by the position after it.
    ends: BTreeMap<usize, bytes::Bytes>,
    blocks: usize,
}

impl Staging {
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    pub fn add(&mut self, piece: Piece) {
        let range = piece.blocks.range();
        let longest = self.pieces.get(&range.start).map_or(0, |other| other.blocks.range().len());
        if range.len() <= longest {
            return;
        }
        self.blocks += range.len() - longest;
        self.ends.retain(|end, _| !range.contains(end));
        // No piece is longer than a chunk or a slice, so one that goes on from here is near.
        let mut near = self.pieces.range(..=range.end).rev().take(16);
        if !near.any(|(_, other)| other.blocks.range().contains(&range.end)) {
            self.ends.insert(range.end, piece.blocks.last_record());
        }
        self.pieces.insert(range.start, piece);
    }

    /// The first piece, if the job has reached it.
    pub fn take(&mut self, position: usize) -> Option<Piece> {
        let piece = self.pieces.first_entry().filter(|it| *it.key() <= position)?.remove();
        self.blocks -= piece.blocks.range().len();
        self.ends.remove(&piece.blocks.range().end);
        Some(piece)
    }

    pub fn ranges(&self) -> impl Iterator<Item = std::ops::Range<usize>> {
        self.pieces.values().map(|piece| piece.blocks.range())
    }

    /// The positions from which the lane could go on, last first.
    pub fn ends(&self) -> impl Iterator<Item = usize> {
        self.ends.keys().rev().copied()
    }

    /// The record before one of [`Self::ends`].
    pub fn record_before(&self, end: usize) -> Option<&[u8]> {
        self.ends.get(&end).map(|record| &record[..])
    }
}
