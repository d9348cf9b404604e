//! What nodes say to each other. Each frame on a link is one of these messages, in our [`codec`].
//!
//! | Link | Dialled by | Dialler sends | Listener sends |
//! |---|---|---|---|
//! | to a router | workers, stores, bridges | [`ToRouter`] | [`FromRouter`] |
//! | to a worker | workers | [`ToPeer`] | [`FromPeer`] |
//! | to a store | workers | [`ToStore`] | [`FromStore`] |
//! | bulk, to a store or a bridge | bridges, stores | [`ToBulk`] | counts and records |
//!
//! # Changing a message
//!
//! A release works beside the one before it and the one after it, so a cluster is upgraded, or
//! rolled back, one node at a time. These rules hold for every type inside a message.
//!
//! 1. **A new field goes last, with `#[serde(default)]`.** An older node skips it, and one from an
//!    older node has the default, which must therefore mean what that node does.
//! 2. **A new variant goes last.** An older node passes over the whole message that holds it, or just
//!    the item in a list of [`codec::known_items`]. The link goes on.
//! 3. **Nothing is removed, moved, or given another type or meaning.** To rename something, keep its
//!    old name with `#[serde(rename)]`.
//! 4. **If ignoring it would do harm, add a [`Feature`],** and send it only where the link `knows`
//!    that. This covers a request that awaits a reply, and a field that changes an answer. Otherwise
//!    do as the previous release did, choose another node, or refuse.
//! 5. **An older node drops what it does not know from all that it relays or saves.** So a new field
//!    of the ledger must merge with its default as the least value. If losing it would do harm, one
//!    release only reads, merges and saves it, and the next begins to set it. The ledger's enums gain
//!    no variant, since one would make a whole ledger unreadable.
//!
//! Raw records may follow a request on a bulk link, so an unknown one ends that link at once.
//!
//! `tests/pins` holds the messages to the last release's. Record them again with each release.

mod blocks;
mod bulk;
mod cells;
pub mod codec;
mod effort;
mod fleet;
pub mod frame;
mod greeting;
mod group;
mod job;
mod load;
pub mod packed;
mod relay;
mod split;
mod stream;
mod traffic;
mod tries;

pub use blocks::*;
pub use bulk::*;
pub use cells::*;
pub use effort::*;
pub use fleet::*;
pub use greeting::*;
pub use group::*;
pub use job::*;
pub use load::*;
pub use relay::{Bundle, Parcel, Part, Reading};
pub use split::*;
pub use stream::*;
pub use traffic::*;
pub use tries::*;

/// Names the encoding and the handshake. Nodes that differ in it refuse each other, so it is not for
/// changes to messages.
pub const VERSION: u32 = 11;
