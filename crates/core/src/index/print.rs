//! What the tree keeps of a block's hint, and how it names a run.

use super::shards::spread;
use crate::Hint;

/// 48 bits of a hint. Most of the index's memory is these.
///
/// It is only ever compared with blocks at the same place in the tree, so 48 bits are plenty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Print([u8; 6]);

impl Print {
    pub fn of(hint: Hint) -> Self {
        let [low @ .., _, _] = hint.0.to_le_bytes();
        Self(low)
    }

    /// A hint that has this print, and so can stand for its block anywhere but at a prompt's start.
    pub fn hint(self) -> Hint {
        let mut bytes = [0; 8];
        bytes[..6].copy_from_slice(&self.0);
        Hint(u64::from_le_bytes(bytes))
    }
}

/// Finds a run among all the millions, which takes 64 bits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Name(u64);

impl Name {
    /// The name of a run that begins with `first`, after the block `before` unless it begins a prompt.
    pub fn new(before: Option<Print>, first: Hint) -> Self {
        Self(before.map_or(first.0, |before| spread(before.hint().0) ^ Print::of(first).hint().0))
    }

    pub fn hash(self) -> u64 {
        spread(self.0)
    }
}
