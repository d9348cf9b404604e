//! The description of a run that lies on disk beside its records.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::RunId;
use quillpath_core::wire::{Keying, Label, ShortKey, packed, short_hash};
use quillpath_core::{CHUNK_BLOCKS, ShortHash};

/// The last quarter of a key. It only tells where two prompts with the same first key part: a false
/// match (one parting in 2^32) yields a record that fails the worker's check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Fingerprint([u8; 4]);

impl Fingerprint {
    pub(super) fn of(key: ShortKey) -> Self {
        bytemuck::cast::<_, [Self; 2]>(key)[1]
    }

    /// A short key whose other half is zero, for unknown. A store that hands a chunk over has no
    /// more than that of the keys within its runs.
    pub(super) fn widen(self) -> ShortKey {
        bytemuck::cast([Self::zeroed(), self])
    }
}

/// Whether two short keys agree as far as both are known.
pub(super) fn agree(one: ShortKey, other: ShortKey) -> bool {
    one == other || one == Fingerprint::of(other).widen() || other == Fingerprint::of(one).widen()
}

/// Where a run's records lie on disk. The catalog only keeps this for its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub segment: u32,
    pub offset: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    pub blocks: u8,
    pub record_bytes: u32,
}

impl Size {
    /// Of all of the run's records.
    pub fn bytes(self) -> usize {
        usize::from(self.blocks) * self.record_bytes as usize
    }
}

/// The file that holds the record of an engine's block. Its run has no records in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Filed {
    pub number: u64,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The run begins a chunk, whose first key has this short hash.
    Chunk(#[serde(with = "short_hash")] ShortHash),
    /// The run follows block `start - 1` of the chunk, which lies in `parent`.
    Branch { parent: RunId, start: u8 },
}

/// All that a [`Catalog`](super::Catalog) needs to take a run back after a restart. Its encoding in
/// postcard is part of the format on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub id: RunId,
    pub origin: Origin,
    pub first: ShortKey,
    /// The short hash of the last key: the chunk's hash, if the run reaches the chunk's end.
    #[serde(with = "short_hash")]
    pub last: ShortHash,
    pub label: Label,
    pub record_bytes: u32,
    /// One for each block.
    #[serde(with = "packed")]
    pub fingerprints: Vec<Fingerprint>,
    /// On disk it follows the rest only if there is one, so other heads are as they always were.
    #[serde(skip)]
    pub file: Option<Filed>,
    /// On disk it is noted apart from the heads.
    #[serde(skip)]
    pub keying: Option<Keying>,
}

impl Head {
    /// The position of the first block within its chunk.
    pub(super) fn start(&self) -> u8 {
        match self.origin {
            Origin::Chunk(_) => 0,
            Origin::Branch { start, .. } => start,
        }
    }

    pub(super) fn is_sound(&self) -> bool {
        self.fingerprints.first() == Some(&Fingerprint::of(self.first))
            && usize::from(self.start()) + self.fingerprints.len() <= CHUNK_BLOCKS
            && self.id.0 < u64::MAX / 2
    }

    pub fn size(&self) -> Size {
        Size { blocks: self.fingerprints.len() as u8, record_bytes: self.record_bytes }
    }
}
