//! Whom a router may trust at this moment.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::LEASE;
use super::sight::{Lease, Lookout, Sight};
use crate::Lookup;
use quillpath_core::Time;
use quillpath_core::wire::Slot;

/// The most nodes that one router follows.
pub const MAX_SLOTS: u32 = 32_768;

/// When each of a node's two leases ends. Each has one writer, so neither needs a lock.
#[derive(Default)]
struct Ends {
    /// Written by whoever reads the node's link.
    responsive: AtomicU64,
    round_trip: AtomicU64,
    /// Written by whoever applies the node's events.
    credited: AtomicU64,
}

/// Leases end by the reader's own clock, so nothing has to run for credit to be withdrawn.
pub struct Leases {
    ends: Box<[Ends]>,
    /// No slot from this one on has ever had a lease.
    unused_from: AtomicU32,
    lookout: Mutex<Lookout>,
}

impl Default for Leases {
    fn default() -> Self {
        let (unused_from, lookout) = Default::default();
        Self { ends: (0..MAX_SLOTS).map(|_| Ends::default()).collect(), unused_from, lookout }
    }
}

impl Leases {
    /// Whether the index may be believed about this node.
    pub fn is_credited(&self, slot: Slot, now: Time) -> bool {
        now.as_nanos() < self.ends(slot).credited.load(Ordering::Acquire)
            && self.is_responsive(slot, now)
    }

    /// Whether `lookup` may be believed about this node. Another router has checked its own lease
    /// for the nodes that it told of.
    pub fn credits(&self, lookup: &Lookup<'_>, slot: Slot, now: Time) -> bool {
        self.is_credited(slot, now) || lookup.is_vouched_for(slot) && self.is_responsive(slot, now)
    }

    /// Whether the node answers probes, even if its stream has a gap.
    pub fn is_responsive(&self, slot: Slot, now: Time) -> bool {
        now.as_nanos() < self.ends(slot).responsive.load(Ordering::Acquire)
    }

    /// Whether it answered its latest probes. A frozen node stays responsive for longer than it
    /// takes a job to fall silent.
    pub fn is_fresh(&self, slot: Slot, now: Time) -> bool {
        self.is_responsive(slot, now + (LEASE - 2 * super::PROBE_INTERVAL))
    }

    /// Whether it has answered a message that was sent after `time`.
    pub fn has_answered_since(&self, slot: Slot, time: Time) -> bool {
        self.is_responsive(slot, time + LEASE)
    }

    /// How all nodes stand. Call it several times a second, since it notices only the lapses that it sees.
    pub fn sight(&self, now: Time) -> Sight {
        let lease = |slot| {
            (self.ends(slot).responsive.load(Ordering::Acquire) > 0).then(|| Lease {
                is_responsive: self.is_responsive(slot, now),
                is_fresh: self.is_fresh(slot, now),
                is_credited: self.is_credited(slot, now),
            })
        };
        let mut lookout = self.lookout.lock();
        lookout.look(now, (0..self.unused_from.load(Ordering::Relaxed)).map(Slot).map(lease))
    }

    /// Whether `lookup` could miss many live holders, so that finding none proves nothing.
    pub fn may_overlook(&self, lookup: &Lookup<'_>, now: Time) -> bool {
        let sight = self.sight(now);
        lookup
            .is_partial()
            .map_or(sight.lacks_credit(), |it| it && sight.has_many() || sight.lacks_nodes())
    }

    /// The clock reading as of which the index shows the node, unless its stream is out of step.
    pub fn confirmed_at(&self, slot: Slot) -> Option<Time> {
        let end = self.ends(slot).credited.load(Ordering::Acquire);
        (end > 0).then(|| Time::from_nanos(end) - LEASE)
    }

    /// Notes that the node has answered a message sent at `sent`.
    pub fn answered(&self, slot: Slot, sent: Time) {
        if self.ends(slot).responsive.fetch_max((sent + LEASE).as_nanos(), Ordering::AcqRel) == 0 {
            self.unused_from.fetch_max(slot.0 + 1, Ordering::Relaxed);
        }
    }

    /// The same for a probe, whose echo has just come.
    pub fn echoed(&self, slot: Slot, sent: Time, now: Time) {
        self.answered(slot, sent.min(now));
        self.ends(slot).round_trip.store((now - sent).as_nanos() as u64, Ordering::Relaxed);
    }

    /// That of the latest probe that the node answered.
    pub fn round_trip(&self, slot: Slot) -> Duration {
        Duration::from_nanos(self.ends(slot).round_trip.load(Ordering::Relaxed))
    }

    /// Ends both leases at once, whatever still waits to be applied.
    pub fn link_closed(&self, slot: Slot) {
        self.ends(slot).responsive.store(0, Ordering::Release);
    }

    pub fn credit_until(&self, slot: Slot, end: Time) {
        let credited = &self.ends(slot).credited;
        // Most batches leave the lease as it is, and a store would cost every reader a cache miss.
        if credited.load(Ordering::Relaxed) != end.as_nanos() {
            credited.store(end.as_nanos(), Ordering::Release);
        }
    }

    fn ends(&self, slot: Slot) -> &Ends {
        &self.ends[slot.0 as usize]
    }
}
