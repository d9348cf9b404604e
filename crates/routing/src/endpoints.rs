//! What a router knows of each worker, behind a lock for each.

use std::sync::OnceLock;

use parking_lot::RwLock;

use super::Query;
use crate::admission::LinkDelay;
use quillpath_core::Time;
use quillpath_core::scheduler::Demand;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{InFlightPrefix, Load, Member};
use quillpath_index::stream::{LEASE, MAX_SLOTS};

const PAGE: usize = 64;

/// A long job that was sent, and that the worker may not have yet.
pub(super) struct Unacknowledged {
    pub demand: Demand,
    pub prefix: InFlightPrefix,
    pub sent: Time,
}

pub(super) struct Endpoint {
    pub member: Member,
    /// The last report, plus what this router has sent since.
    pub load: Load,
    pub unacknowledged: Vec<Unacknowledged>,
    pub delay: LinkDelay,
    /// A job fell silent on it, and none has spoken since.
    pub suspect_until: Time,
}

impl Endpoint {
    pub fn new(member: Member) -> Self {
        let (load, unacknowledged, delay) = Default::default();
        Self { member, load, unacknowledged, delay, suspect_until: Time::ZERO }
    }

    /// Adds the long jobs that crossed a report on their way. On a slow link, forgetting them
    /// would have the same prompt sent again, and more long jobs sent to this worker.
    pub fn complete(&mut self, now: Time, load: &mut Load) {
        self.unacknowledged.retain(|job| {
            let is_listed = load.in_flight.iter().any(|it| it.rank == job.prefix.rank);
            // If its client left at once, it and its ping may never have been sent.
            !is_listed && now - job.sent < LEASE
        });
        for job in &self.unacknowledged {
            load.add(&job.demand);
            load.in_flight.push(job.prefix.clone());
        }
    }

    pub fn is_open(&self) -> bool {
        let may_serve = !self.load.down || self.load.engine.is_some_and(|it| it.may_wake);
        self.load.paces.compute > 0.0 && !self.load.draining && may_serve
    }

    /// One that is suspect but answers probes may serve peers, who do not wait long for it.
    pub fn is_good_source(&self, query: &Query<'_>, slot: Slot) -> bool {
        self.load.paces.peer > 0.0
            && (self.suspect_until <= query.now || query.leases.is_fresh(slot, query.now))
    }
}

/// Aligned, so that taking one lock never disturbs the cache line of another.
#[derive(Default)]
#[repr(align(64))]
struct Place(RwLock<Option<Endpoint>>);

/// Endpoints are made a page at a time, and never move, so finding one takes no lock.
///
/// No thread may hold two at once: a closure given here must not come back for another.
pub(super) struct Endpoints(Box<[OnceLock<Box<[Place; PAGE]>>]>);

impl Default for Endpoints {
    fn default() -> Self {
        Self((0..MAX_SLOTS as usize / PAGE).map(|_| OnceLock::new()).collect())
    }
}

impl Endpoints {
    fn get(&self, slot: Slot) -> Option<&RwLock<Option<Endpoint>>> {
        let at = slot.0 as usize;
        Some(&self.0.get(at / PAGE)?.get()?[at % PAGE].0)
    }

    pub fn fill(&self, slot: Slot, endpoint: Endpoint) {
        let at = slot.0 as usize;
        let page =
            self.0[at / PAGE].get_or_init(|| Box::new(std::array::from_fn(|_| Place::default())));
        *page[at % PAGE].0.write() = Some(endpoint);
    }

    pub fn empty(&self, slot: Slot) -> Option<Endpoint> {
        self.get(slot)?.write().take()
    }

    pub fn read<R>(&self, slot: Slot, read: impl FnOnce(&Endpoint) -> Option<R>) -> Option<R> {
        read(self.get(slot)?.read().as_ref()?)
    }

    pub fn write<R>(
        &self,
        slot: Slot,
        write: impl FnOnce(&mut Endpoint) -> Option<R>,
    ) -> Option<R> {
        write(self.get(slot)?.write().as_mut()?)
    }
}
