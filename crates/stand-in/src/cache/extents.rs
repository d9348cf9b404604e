//! Turns changes to the cache into the events that routers read.

use slab::Slab;

use quillpath_core::BlockKey;
use quillpath_core::wire::{Event, ExtentId};

struct Extent {
    start: u32,
    end: u32,
}

#[derive(Default)]
pub struct Extents {
    open: Slab<Extent>,
    events: Vec<Event>,
}

impl Extents {
    /// Records new blocks at `start`, which extend `parent` if it ends there.
    pub fn stored(&mut self, parent: Option<ExtentId>, start: u32, keys: &[BlockKey]) -> ExtentId {
        let extent = parent
            .filter(|parent| self.open[parent.0 as usize].end == start)
            .unwrap_or_else(|| ExtentId(self.open.insert(Extent { start, end: start }) as u32));
        self.open[extent.0 as usize].end += keys.len() as u32;
        push_stored(&mut self.events, extent, parent, start, keys);
        extent
    }

    /// Records the loss of an extent's last blocks.
    pub fn evicted(&mut self, extent: ExtentId, from: u32) {
        let open = &mut self.open[extent.0 as usize];
        open.end = from;
        if open.start == from {
            self.open.remove(extent.0 as usize);
        }
        self.events.pop_if(|last| matches!(last, Event::Evicted { extent: e, .. } if *e == extent));
        self.events.push(Event::Evicted { extent, from });
    }

    pub fn start(&self, extent: ExtentId) -> u32 {
        self.open[extent.0 as usize].start
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }
}

/// Adds an event for new blocks, or lengthens the last event if that is about the same extent.
pub fn push_stored(
    events: &mut Vec<Event>,
    extent: ExtentId,
    parent: Option<ExtentId>,
    start: u32,
    keys: &[BlockKey],
) {
    let new = keys.iter().map(|key| key.short_hash());
    match events.last_mut() {
        Some(Event::Stored { extent: last, short_hashes, .. }) if *last == extent => {
            short_hashes.extend(new)
        }
        _ => events.push(Event::Stored { extent, parent, start, short_hashes: new.collect() }),
    }
}
