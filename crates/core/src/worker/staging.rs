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
    /// Only the lane could give them, so the store needs them.
    pub is_new: bool,
}

#[derive(Default)]
pub struct Staging {
    /// By their first position.
    pieces: BTreeMap<usize, Piece>,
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
        self.pieces.insert(range.start, piece);
    }

    /// The first piece, if the job has reached it.
    pub fn take(&mut self, position: usize) -> Option<Piece> {
        let piece = self.pieces.first_entry().filter(|it| *it.key() <= position)?.remove();
        self.blocks -= piece.blocks.range().len();
        Some(piece)
    }

    pub fn ranges(&self) -> impl Iterator<Item = std::ops::Range<usize>> {
        self.pieces.values().map(|piece| piece.blocks.range())
    }

    pub fn last(&self) -> Option<&Verified> {
        self.pieces.values().next_back().map(|piece| &piece.blocks)
    }
}
