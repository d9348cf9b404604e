//! Quillpath's state machines and wire messages.
//!
//! Nothing here opens a socket, reads a clock or draws ambient randomness. Time and seeds are
//! arguments, so the servers and the simulator drive the same code.

pub mod address;
pub mod admission;
pub mod engine;
pub mod index;
mod key;
pub mod ledger;
pub mod model;
pub mod names;
pub mod quota;
pub mod routing;
pub mod scheduler;
mod sha;
pub mod store;
pub mod stream;
mod time;
pub mod wire;
pub mod worker;

pub use key::{
    BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Generation, Namespace, Owner, ShortHash, Span, Tenant,
    TenantTag,
};
pub use sha::has_wide_vectors;
pub use time::Time;

/// The longest prompt that is served, in tokens.
pub const MAX_PROMPT_TOKENS: usize = 262_144;
/// The longest answer that is served, in tokens.
pub const MAX_OUTPUT_TOKENS: u32 = 131_072;
