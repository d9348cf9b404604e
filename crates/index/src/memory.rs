//! Counts the index's heap memory against its limit.
//!
//! Credit for fast memory is worth more than credit for a store. So stores are sure of an eighth
//! of the limit, and have more only while another eighth is free.

use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use smallvec::{Array, SmallVec};

/// How far one writer's count may run ahead of the shared one.
const UNPUBLISHED_BYTES: usize = 64 << 10;

pub(super) struct Memory {
    used: AtomicIsize,
    /// The part of `used` that stores' chunks take.
    for_stores: AtomicIsize,
    limit: usize,
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        Self { used: AtomicIsize::new(0), for_stores: AtomicIsize::new(0), limit }
    }

    /// The count can dip below zero while one writer frees what another has yet to publish.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed).max(0) as usize
    }

    /// Whether there is so much room that it is worth fetching what was dropped.
    pub fn is_roomy(&self) -> bool {
        self.used() < self.limit / 4 * 3
    }

    /// Whether the index is nearly full, and stores have well over the part that they are sure of.
    pub fn is_crowded_by_stores(&self) -> bool {
        self.used() > self.limit / 16 * 15 && self.for_stores() > self.limit / 4
    }

    /// The same as [`is_roomy`](Self::is_roomy) for a store, which finds less room.
    pub fn is_roomy_for_stores(&self) -> bool {
        self.used() < self.limit / 2
    }

    fn for_stores(&self) -> usize {
        self.for_stores.load(Relaxed).max(0) as usize
    }

    pub fn meter(&self, tier: Tier) -> Meter<'_> {
        Meter { memory: self, tier, unpublished: 0 }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tier {
    Fast,
    Store,
}

/// One writer's changes to the count, gathered so that writers seldom touch a shared word.
pub(super) struct Meter<'a> {
    memory: &'a Memory,
    tier: Tier,
    unpublished: isize,
}

impl Meter<'_> {
    /// Records that something went from `before` bytes to `after`.
    pub fn change(&mut self, before: usize, after: usize) {
        self.unpublished += after as isize - before as isize;
        if self.unpublished.unsigned_abs() > UNPUBLISHED_BYTES {
            self.publish();
        }
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        let Self { memory, tier, unpublished } = *self;
        let fits = |used: usize, limit| used.saturating_add_signed(unpublished) + bytes <= limit;
        fits(memory.used(), memory.limit)
            && (tier == Tier::Fast
                || fits(memory.used(), memory.limit / 8 * 7)
                || fits(memory.for_stores(), memory.limit / 8))
    }

    fn publish(&mut self) {
        if self.unpublished != 0 {
            if self.tier == Tier::Store {
                self.memory.for_stores.fetch_add(self.unpublished, Relaxed);
            }
            self.memory.used.fetch_add(std::mem::take(&mut self.unpublished), Relaxed);
        }
    }
}

impl Drop for Meter<'_> {
    fn drop(&mut self) {
        self.publish();
    }
}

pub(super) fn heap_bytes<A: Array>(items: &SmallVec<A>) -> usize {
    if items.spilled() { items.capacity() * size_of::<A::Item>() } else { 0 }
}
