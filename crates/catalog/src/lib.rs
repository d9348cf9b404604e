//! What one store node holds, apart from the bytes themselves.
//!
//! A store holds leading blocks of chunks. Many prompts share a chunk's first blocks and then
//! part, so a chunk is a small trie of *runs*: the blocks that one write added. A run never changes
//! its extent. It hangs from any block of its parent and is found by its first key, so a lookup
//! costs the same however many prompts part at one block.
//!
//! A restart can bring back a run whose blocks were written again meanwhile. Both then stay, each
//! with its own children, until they are evicted. A lookup follows the one that goes furthest.

mod catalog;
mod eviction;
mod ghosts;
mod head;
mod in_memory;
mod pages;
mod runs;
#[cfg(test)]
mod tests;

pub use catalog::{
    Admit, Arrival, Catalog, Extract, Listed, MEMORY_PER_BLOCK, Purpose, Rejected, Removed,
    Restore, Twin, Written,
};
pub use head::{Filed, Fingerprint, Head, Origin, Place, Size};
pub use in_memory::InMemory;
pub use quillpath_core::chain::{Chain, Layout, UnsupportedLayout};
pub use quillpath_core::placement::Placement;
pub use runs::{RunId, RunRef};
