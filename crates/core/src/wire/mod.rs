//! What nodes say to each other. Each frame on a link is one of these messages, in postcard.
//!
//! | Link | Dialled by | Dialler sends | Listener sends |
//! |---|---|---|---|
//! | to a router | workers, stores, bridges | [`ToRouter`] | [`FromRouter`] |
//! | to a worker | workers | [`ToPeer`] | [`FromPeer`] |
//! | to a store | workers | [`ToStore`] | [`FromStore`] |
//! | bulk, to a store or a bridge | bridges, stores | [`ToBulk`] | counts and records |

mod blocks;
mod bulk;
mod fleet;
pub mod frame;
mod job;
mod load;
pub mod packed;
mod stream;

pub use blocks::*;
pub use bulk::*;
pub use fleet::*;
pub use job::*;
pub use load::*;
pub use stream::*;

/// Changes whenever a message does. Nodes with different versions refuse each other.
pub const VERSION: u32 = 9;
