//! Counts the index's heap memory against its limit.

use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use smallvec::{Array, SmallVec};

/// How far one writer's count may run ahead of the shared one.
const UNPUBLISHED_BYTES: usize = 64 << 10;

pub(super) struct Memory {
    used: AtomicIsize,
    limit: usize,
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        Self { used: AtomicIsize::new(0), limit }
    }

    /// The count can dip below zero while one writer frees what another has yet to publish.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed).max(0) as usize
    }

    /// Whether there is so much room that it is worth fetching what was dropped.
    pub fn is_roomy(&self) -> bool {
        self.used() < self.limit / 4 * 3
    }

    pub fn meter(&self) -> Meter<'_> {
        Meter { memory: self, unpublished: 0 }
    }
}

/// One writer's changes to the count, gathered so that writers seldom touch a shared word.
pub(super) struct Meter<'a> {
    memory: &'a Memory,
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
        self.memory.used().saturating_add_signed(self.unpublished) + bytes <= self.memory.limit
    }

    fn publish(&mut self) {
        if self.unpublished != 0 {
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
