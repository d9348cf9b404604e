//! What the tree keeps of a block's short hash, and how it names a run.

use super::shards::spread;
use quillpath_core::ShortHash;
use quillpath_core::wire::packed::chain::KEPT_BYTES;

/// The 40 bits of a short hash that events carry. Most of the index's memory is these.
///
/// It is only ever compared with blocks at the same place in the tree. Where 100,000 prompts part
/// ways, one new prompt in ten million is credited with a block too many, which costs it a round
/// trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fingerprint([u8; KEPT_BYTES]);

impl Fingerprint {
    pub fn of(short_hash: ShortHash) -> Self {
        Self(std::array::from_fn(|at| short_hash.0.to_le_bytes()[at]))
    }

    /// A short hash that has this fingerprint, and so can stand for its block anywhere but at a prompt's start.
    pub fn short_hash(self) -> ShortHash {
        let mut bytes = [0; 8];
        bytes[..KEPT_BYTES].copy_from_slice(&self.0);
        ShortHash(u64::from_le_bytes(bytes))
    }
}

/// Finds a run among all the millions, which takes 64 bits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Name(u64);

impl Name {
    /// The name of a run that begins with `first`, after the block `before` unless it begins a prompt.
    pub fn new(before: Option<Fingerprint>, first: ShortHash) -> Self {
        Self(before.map_or(first.0, |before| {
            spread(before.short_hash().0) ^ Fingerprint::of(first).short_hash().0
        }))
    }

    pub fn hash(self) -> u64 {
        spread(self.0)
    }
}
