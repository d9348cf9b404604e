//! Whom a router may trust at this moment.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::LEASE;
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
pub struct Leases(Box<[Ends]>);

impl Default for Leases {
    fn default() -> Self {
        Self((0..MAX_SLOTS).map(|_| Ends::default()).collect())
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

    /// The clock reading as of which the index shows the node, unless its stream is out of step.
    pub fn confirmed_at(&self, slot: Slot) -> Option<Time> {
        let end = self.ends(slot).credited.load(Ordering::Acquire);
        (end > 0).then(|| Time::from_nanos(end) - LEASE)
    }

    /// Notes that the node has answered a message sent at `sent`.
    pub fn answered(&self, slot: Slot, sent: Time) {
        self.ends(slot).responsive.fetch_max((sent + LEASE).as_nanos(), Ordering::AcqRel);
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
        &self.0[slot.0 as usize]
    }
}
