//! An HTTP/1.1 client whose responses are read in their caller's task, at moments of its choosing.
//!
//! Waking for a token and reading it cost more than all else that a bridge does with it. A general
//! client also passes each chunk between two tasks. journal/bridge-tokens.md has the figures.

mod client;
mod events;
mod framing;
mod in_use;
mod reply;

pub use self::client::{Client, Unanswered, dial};
pub use self::events::{Event, Events, MAX_REPLY_BYTES, data_event};
pub use self::in_use::InUse;
pub use self::reply::Reply;
