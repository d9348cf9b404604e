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
    /// By their first position. None lies within another, so the last one also ends last.
    pieces: BTreeMap<usize, Piece>,
    blocks: usize,
}

impl Staging {
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    pub fn add(&mut self, piece: Piece) {
        let range = piece.blocks.range();
        let before = self.pieces.range(..=range.start).next_back();
        if range.is_empty() || before.is_some_and(|(_, it)| range.end <= it.blocks.range().end) {
            return;
        }
        let is_within = |_: &usize, other: &mut Piece| other.blocks.range().end <= range.end;
        let within = self.pieces.extract_if(range.clone(), is_within);
        self.blocks -= within.map(|(_, it)| it.blocks.range().len()).sum::<usize>();
        self.blocks += range.len();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::{After, Kernel, StandIn};
    use quillpath_core::model::ModelSpec;
    use quillpath_core::{BLOCK_TOKENS, Namespace};

    /// The lane and the link can both deliver the same blocks, and the tail goes on from the last.
    #[test]
    fn a_piece_within_another_is_dropped_whichever_comes_first() {
        let (kernel, namespace) =
            (StandIn::new(ModelSpec::light("m"), b""), Namespace::new("a", ""));
        let (parent, tokens) = (kernel.root(&namespace), [0; 64 * BLOCK_TOKENS]);
        let keys: Vec<_> = parent.chain(&tokens).collect();
        for ranges in [[0..64, 8..16, 60..70], [8..16, 60..70, 0..64]] {
            let mut staging = Staging::default();
            for range in ranges {
                let after = After { namespace: &namespace, parent, previous: None };
                let keys = &keys[..range.len()];
                let blocks = Verified::compute(&kernel, range.start, after, keys, &tokens);
                staging.add(Piece { blocks, source: None, is_new: true });
            }
            assert_eq!(staging.ranges().collect::<Vec<_>>(), [0..64, 60..70]);
            assert_eq!(staging.blocks(), 74);
        }
    }
}
