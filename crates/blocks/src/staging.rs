//! The memory that a bridge shares with its engine, as slots of one block each.

use std::fs::File;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use memmap2::{MmapOptions, MmapRaw};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{SealFlags, fcntl_get_seals};

pub struct Staging {
    memory: MmapRaw,
    block_bytes: usize,
    pub slots: usize,
    free: Mutex<Free>,
    freed: Condvar,
}

struct Free {
    /// The last is the likeliest to be in the processor's cache.
    slots: Vec<usize>,
    is_closed: bool,
    /// For every slot, free or not.
    contents: Vec<Contents>,
}

#[derive(Clone, Copy, PartialEq)]
enum Contents {
    Zeros,
    Block,
    /// A block that may be a retired tenant's.
    Condemned,
}

/// The sole right to one slot. The engine touches a slot only while its lease holds this.
pub struct Slot {
    staging: Arc<Staging>,
    pub index: usize,
}

impl Free {
    /// Once closed, the engine may still be reading a slot whose lease is gone.
    fn is_condemned(&self, index: usize) -> bool {
        self.contents[index] == Contents::Condemned && !self.is_closed
    }
}

impl Staging {
    pub fn map(file: &File, slots: usize, block_bytes: usize) -> Result<Arc<Self>> {
        // Touching a page that was cut off would kill the bridge.
        ensure!(fcntl_get_seals(file)?.contains(SealFlags::SHRINK), "its memory may shrink");
        let memory = MmapOptions::new().populate().map_raw(file)?;
        ensure!(slots.checked_mul(block_bytes) == Some(memory.len()), "its slots do not add up");
        let free = Mutex::new(Free {
            slots: Vec::new(),
            is_closed: false,
            contents: vec![Contents::Condemned; slots],
        });
        let staging = Arc::new(Self { memory, block_bytes, slots, free, freed: Condvar::new() });
        // This overwrites what an earlier bridge left, which no purge would know of.
        (0..slots).rev().for_each(|index| drop(Slot { staging: staging.clone(), index }));
        Ok(staging)
    }

    /// Waits for `wanted` slots, and at the deadline takes as many of them as are free.
    pub fn take(self: &Arc<Self>, wanted: usize, deadline: Instant) -> Vec<Slot> {
        self.take_leaving(0, wanted, deadline)
    }

    /// Like [`take`](Self::take), but leaves an eighth. A load keeps its slots until the engine has
    /// room for it, which may be only after a save, and that needs slots too.
    pub fn take_for_load(self: &Arc<Self>, wanted: usize, deadline: Instant) -> Vec<Slot> {
        self.take_leaving(self.slots / 8, wanted, deadline)
    }

    fn take_leaving(self: &Arc<Self>, spare: usize, wanted: usize, deadline: Instant) -> Vec<Slot> {
        let mut free = self.free.lock();
        let usable = |free: &Free| free.slots.len().saturating_sub(spare).min(wanted);
        let is_short = |free: &mut Free| usable(free) < wanted && !free.is_closed;
        self.freed.wait_while_until(&mut free, is_short, deadline);
        let from = free.slots.len() - if free.is_closed { 0 } else { usable(&free) };
        let Free { slots, contents, .. } = &mut *free;
        let take = |index| {
            if contents[index] == Contents::Zeros {
                contents[index] = Contents::Block;
            }
            Slot { staging: self.clone(), index }
        };
        slots.drain(from..).rev().map(take).collect()
    }

    /// Begins to overwrite every block that has been here. A slot that is in use follows when it is
    /// freed.
    pub fn scrub(self: &Arc<Self>) {
        let mut free = self.free.lock();
        let used = free.contents.iter_mut().filter(|it| **it == Contents::Block);
        used.for_each(|it| *it = Contents::Condemned);
        let staging = self.clone();
        tokio::task::spawn_blocking(move || while staging.take_condemned().is_some() {});
    }

    fn take_condemned(self: &Arc<Self>) -> Option<Slot> {
        let mut free = self.free.lock();
        let at = free.slots.iter().rposition(|&index| free.is_condemned(index))?;
        Some(Slot { staging: self.clone(), index: free.slots.remove(at) })
    }

    pub fn is_scrubbing(&self) -> bool {
        let free = self.free.lock();
        (0..self.slots).any(|index| free.is_condemned(index))
    }

    /// Gives out no more slots.
    pub fn close(&self) {
        self.free.lock().is_closed = true;
        self.freed.notify_all();
    }

    pub fn in_use(&self) -> usize {
        self.slots - self.free.lock().slots.len()
    }
}

#[expect(unsafe_code, reason = "memory that another process maps has no safe interface")]
impl Slot {
    fn place(&self) -> *mut [u8] {
        let Staging { memory, block_bytes, .. } = &*self.staging;
        let start = memory.as_mut_ptr().wrapping_add(self.index * block_bytes);
        std::ptr::slice_from_raw_parts_mut(start, *block_bytes)
    }

    pub fn bytes(&self) -> &[u8] {
        // SAFETY: The slot lies within a mapping that `self` keeps and that cannot shrink. No other
        // `Slot` has its index, and one that is leased to the engine is out of everyone's reach.
        unsafe { &*self.place() }
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: As above.
        unsafe { &mut *self.place() }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let staging = self.staging.clone();
        let mut free = staging.free.lock();
        if free.is_condemned(self.index) {
            MutexGuard::unlocked(&mut free, || self.bytes_mut().fill(0));
            free.contents[self.index] = Contents::Zeros;
        }
        free.slots.push(self.index);
        staging.freed.notify_all();
    }
}
