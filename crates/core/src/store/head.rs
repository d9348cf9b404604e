//! The description of a run that lies on disk beside its records.

use bytemuck::{Pod, Zeroable};

use super::RunId;
use crate::{BlockKey, CHUNK_BLOCKS, Hint};

/// A quarter of a key. It only tells where two prompts with the same first key part: a false match
/// (one parting in 2^32) yields a record that fails the worker's check, never a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Print(u32);

impl Print {
    pub fn of(key: &BlockKey) -> Self {
        Self(bytemuck::pod_read_unaligned(&key.0[12..]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Fixed {
    pub first: BlockKey,
    /// The parent's first key and id, which mean nothing when `start` is 0.
    pub parent_first: BlockKey,
    pub parent_id: RunId,
    /// The hint of the last key: the chunk's mark, if the run reaches the chunk's end.
    pub last: Hint,
    pub record_bytes: u32,
    /// The position of the first block within its chunk.
    pub start: u32,
}

/// All that a [`Catalog`](super::Catalog) needs to take a run back after a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub(super) fixed: Fixed,
    /// One for each block. Never empty, and never reaches past the chunk's end.
    pub(super) prints: Box<[Print]>,
}

impl Head {
    pub fn encode(&self) -> Vec<u8> {
        [bytemuck::bytes_of(&self.fixed), bytemuck::cast_slice(&self.prints)].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (fixed, prints) = bytes.split_at_checked(size_of::<Fixed>())?;
        let fixed: Fixed = bytemuck::pod_read_unaligned(fixed);
        let (blocks, spare) = prints.as_chunks::<{ size_of::<Print>() }>();
        let room = CHUNK_BLOCKS.checked_sub(fixed.start as usize)?;
        (spare.is_empty() && (1..=room).contains(&blocks.len()))
            .then(|| Self { fixed, prints: bytemuck::pod_collect_to_vec(prints).into() })
    }
}
