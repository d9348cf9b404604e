//! Whether a router's lapsed leases say something about those nodes, or about the router.
//!
//! A node that is silent while the others answer steadily has probably failed. But when none
//! answers, or those that do have just been silent themselves, the trouble lies with the router or
//! its network. The silent nodes then still have their jobs and their blocks.

use std::time::Duration;

use quillpath_core::Time;

/// Nodes that were silent together come back within this time of each other. TCP tries each way of a
/// link once a second.
const STRAGGLING: Duration = Duration::from_secs(2);
/// The leases are counted again when their last count is this old.
const RECOUNT: Duration = Duration::from_millis(25);
/// So many nodes, and one in so many, may be in trouble for reasons of their own.
const FEW: u32 = 8;
const FEW_IN: u32 = 16;

/// One linked node at one moment.
#[derive(Clone, Copy)]
pub(super) struct Lease {
    pub is_responsive: bool,
    pub is_fresh: bool,
    pub is_credited: bool,
}

/// A count of a router's linked nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sight {
    nodes: u32,
    lapsed: u32,
    /// They answer, but the index may not be believed about them.
    unindexed: u32,
    /// They have lately come back from a lapse.
    returned: u32,
    /// They have not, and answered their latest probes.
    steady: u32,
}

impl Sight {
    fn are_many(&self, nodes: u32) -> bool {
        nodes > FEW.max(self.nodes / FEW_IN)
    }

    /// Whether a node's silence is no sign that it has failed.
    pub fn is_shaken(&self) -> bool {
        self.are_many(self.nodes - self.steady) && 3 * self.returned >= self.steady
    }

    /// Whether many nodes that probably live cannot be given work.
    pub fn lacks_nodes(&self) -> bool {
        self.is_shaken() && self.are_many(self.lapsed)
    }

    /// Whether many nodes that probably live have no credit in this router's index.
    pub fn lacks_credit(&self) -> bool {
        self.are_many(self.unindexed + if self.is_shaken() { self.lapsed } else { 0 })
    }

    pub fn is_cut_off(&self) -> bool {
        self.lapsed == self.nodes
    }
}

#[derive(Clone, Copy, Default)]
struct Past {
    has_lapsed: bool,
    /// It counts as having returned until then.
    steady_from: Time,
}

/// The latest count, and what the next needs to know of each slot's past.
#[derive(Default)]
pub(super) struct Lookout {
    sight: Sight,
    due: Time,
    pasts: Vec<Past>,
}

impl Lookout {
    /// `leases` has an item for each slot, which is `None` if that has no link.
    pub fn look(&mut self, now: Time, leases: impl ExactSizeIterator<Item = Option<Lease>>) -> Sight {
        if now < self.due {
            return self.sight;
        }
        let mut sight = Sight::default();
        self.pasts.resize(leases.len(), Past::default());
        for (lease, past) in leases.zip(&mut self.pasts) {
            let Some(lease) = lease else {
                *past = Past::default();
                continue;
            };
            if std::mem::replace(&mut past.has_lapsed, !lease.is_responsive) && lease.is_responsive {
                past.steady_from = now + STRAGGLING;
            }
            let has_returned = now < past.steady_from;
            sight.nodes += 1;
            sight.lapsed += u32::from(!lease.is_responsive);
            sight.unindexed += u32::from(lease.is_responsive && !lease.is_credited);
            sight.returned += u32::from(has_returned);
            sight.steady += u32::from(lease.is_fresh && !has_returned);
        }
        (self.sight, self.due) = (sight, now + RECOUNT);
        sight
    }
}
