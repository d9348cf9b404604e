//! What a router knows of each worker, behind a lock for each.

use std::sync::OnceLock;

use parking_lot::RwLock;

use super::congestion::LinkDelay;
use crate::Time;
use crate::index::Slot;
use crate::stream::MAX_SLOTS;
use crate::wire::{Load, Member};

const PAGE: usize = 64;

pub(super) struct Endpoint {
    pub member: Member,
    /// The last report, plus what this router has sent since.
    pub load: Load,
    pub delay: LinkDelay,
    pub suspect_until: Time,
    pub silences: u32,
    /// It has taken a job since its last silence, so peers may copy from it even while it is avoided.
    pub took_job: bool,
}

impl Endpoint {
    pub fn new(member: Member) -> Self {
        let (load, delay) = Default::default();
        Self { member, load, delay, suspect_until: Time::ZERO, silences: 0, took_job: false }
    }

    pub fn is_open(&self) -> bool {
        self.load.paces.compute > 0.0 && !self.load.draining
    }

    pub fn is_good_source(&self, now: Time) -> bool {
        self.load.paces.peer > 0.0 && (self.suspect_until <= now || self.took_job)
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
