//! The link between a router and a node that holds blocks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{JobId, Load, Order, Update, packed};
use crate::model::ModelSpec;
use crate::{Hint, Time};

/// A node's name, and the `host:port` at which other nodes reach it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub name: Arc<str>,
    pub address: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A stand-in worker, or a bridge to a real engine.
    Worker(ModelSpec),
    Store,
}

/// Names a chain of consecutive blocks within one worker's stream. Ids are small, and are used
/// again once their extent is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId(pub u32);

/// A change to what a node holds. Positions count blocks from the start of the prompt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A worker now holds these blocks, the first at position `start`.
    ///
    /// If `extent` exists, they extend it: `start` is its end, and `parent` is `extent` itself.
    /// Otherwise they open it, after block `start - 1` of `parent`, or at position 0 with no parent.
    Stored {
        extent: ExtentId,
        parent: Option<ExtentId>,
        start: u32,
        #[serde(with = "packed")]
        hints: Vec<Hint>,
    },
    /// A worker lost the blocks of `extent` from position `from` on. If that is all of them, the
    /// extent is gone.
    Evicted { extent: ExtentId, from: u32 },
    /// A store now holds every block of the chunks with these marks.
    ChunksStored(#[serde(with = "packed")] Vec<Hint>),
    /// A store no longer holds every block of the chunks with these marks.
    ChunksEvicted(#[serde(with = "packed")] Vec<Hint>),
    /// The node holds nothing.
    Cleared,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToRouter {
    Hello { member: Member, role: Role },
    Load(Load),
    Job(JobId, Update),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromRouter {
    Probe { sent: Time },
    Job(JobId, Order),
}
