//! Decides, from its unanswered probes, when a router gives a node up.

/// After this many a node is not waited for, and workers stop using it if it is a store.
const UNLISTING_PROBES: u32 = 3;
/// After this many, about ten seconds, the link is closed.
const CLOSING_PROBES: u32 = 13;

/// Silence is counted in probes that were really sent, so a router that wakes from a pause blames
/// nobody.
#[derive(Default)]
pub struct Prober {
    unanswered: u32,
}

/// What to do when a probe is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Probe,
    /// Probe, but count the node as not answering from now on.
    Unlist,
    Close,
}

impl Prober {
    /// Call every [`PROBE_INTERVAL`](super::PROBE_INTERVAL).
    pub fn tick(&mut self) -> Turn {
        self.unanswered += 1;
        match self.unanswered - 1 {
            CLOSING_PROBES.. => Turn::Close,
            UNLISTING_PROBES => Turn::Unlist,
            _ => Turn::Probe,
        }
    }

    /// The probes since the node last sent anything.
    pub fn missed(&self) -> u32 {
        self.unanswered
    }

    /// The node has sent something. Returns whether it was unlisted until now.
    pub fn heard(&mut self) -> bool {
        std::mem::take(&mut self.unanswered) > UNLISTING_PROBES
    }
}
