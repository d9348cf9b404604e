//! What a node says of itself before any message, so that each end knows what the other understands.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::stamp::ClusterId;

/// Additions that an older node cannot simply ignore, oldest first. A node that knows one knows all
/// before it. Add one at the end, and send what it stands for only to a peer that knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feature {
    /// All that the first release with this [`VERSION`](super::VERSION) says.
    Base,
}

impl Feature {
    pub const NEWEST: Self = Self::Base;
    /// Nodes that lack this are refused. Moving it up lets the code for such nodes be deleted. It
    /// must never pass what the previous release knows.
    pub const REQUIRED: Self = Self::Base;
}

/// The place of the newest [`Feature`] that a node knows, which may be unknown here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u32);

impl Revision {
    pub const fn of(feature: Feature) -> Self {
        Self(feature as u32)
    }

    pub fn knows(self, feature: Feature) -> bool {
        self >= Self::of(feature)
    }
}

/// A build, as `--version` names it. It is for people: code asks a [`Revision`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    pub number: [u16; 3],
    /// The first eight hexadecimal digits of its commit.
    pub commit: Option<u32>,
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.number;
        write!(f, "{major}.{minor}.{patch}")?;
        self.commit.map_or(Ok(()), |commit| write!(f, "+{commit:08x}"))
    }
}

/// Whether a link's messages must wake the listener at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    Prompt,
    /// They may wait a few milliseconds, to be read with those of other links.
    Patient,
    /// It is a bulk link, which has a thread to itself while it is busy.
    Bulk,
    /// It is a patient link between routers.
    Trunk,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Greeting {
    pub release: Release,
    pub knows: Revision,
    pub requires: Revision,
    pub uses_tls: bool,
    /// It has only a store's secret.
    pub is_store: bool,
    /// A worker has none until it has reached a router.
    pub cluster: Option<ClusterId>,
    /// It has dialled what may be a node of another cell.
    pub is_abroad: bool,
    pub urgency: Urgency,
    pub challenge: [u8; 32],
    /// The other end's address as this one sees it, which shows whether a proxy lies between them.
    pub sees: Option<SocketAddr>,
}

impl Greeting {
    /// Both ends come to the same answer.
    pub fn suits(&self, other: &Self) -> bool {
        self.knows >= other.requires && other.knows >= self.requires
    }
}
