//! The blocks that a bridge credits, as the extents that routers are told of.

use foldhash::HashMap;
use slab::Slab;

use crate::Hint;
use crate::wire::{Event, ExtentId};

/// A tree of our own 16-token blocks. A block is in it only while all its ancestors are.
#[derive(Default)]
pub struct Tree {
    places: HashMap<Hint, Place>,
    extents: Slab<Extent>,
    events: Vec<Event>,
}

#[derive(Clone, Copy)]
struct Place {
    extent: ExtentId,
    position: u32,
    /// Engine blocks that hold this one. Long ones can share a start and then differ.
    holders: u32,
}

struct Extent {
    parent: Option<ExtentId>,
    start: u32,
    hints: Vec<Hint>,
    children: Vec<ExtentId>,
}

impl Tree {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn contains(&self, hint: Hint) -> bool {
        self.places.contains_key(&hint)
    }

    /// Counts one more holder of a block, unless its parent is missing.
    pub fn hold(&mut self, parent: Option<Hint>, hint: Hint) {
        if let Some(place) = self.places.get_mut(&hint) {
            place.holders += 1;
            return;
        }
        let (above, position) = match parent.map(|parent| self.places.get(&parent)) {
            None => (None, 0),
            Some(Some(place)) => (Some(place.extent), place.position + 1),
            Some(None) => return,
        };
        let ends_here = |&id: &ExtentId| {
            let extent = &self.extents[id.0 as usize];
            extent.start + extent.hints.len() as u32 == position
        };
        let id = above.filter(ends_here).unwrap_or_else(|| self.open(above, position));
        self.extents[id.0 as usize].hints.push(hint);
        self.places.insert(hint, Place { extent: id, position, holders: 1 });
        match self.events.last_mut() {
            Some(Event::Stored { extent, hints, .. }) if *extent == id => hints.push(hint),
            _ => self.events.push(Event::Stored {
                extent: id,
                parent: above,
                start: position,
                hints: vec![hint],
            }),
        }
    }

    fn open(&mut self, parent: Option<ExtentId>, start: u32) -> ExtentId {
        let extent = Extent { parent, start, hints: Vec::new(), children: Vec::new() };
        let id = ExtentId(self.extents.insert(extent) as u32);
        if let Some(parent) = parent {
            self.extents[parent.0 as usize].children.push(id);
        }
        id
    }

    /// Counts one holder less. With the last, the block and its descendants go.
    pub fn release(&mut self, hint: Hint) {
        let Some(place) = self.places.get_mut(&hint) else { return };
        place.holders -= 1;
        if place.holders == 0 {
            self.remove(hint);
        }
    }

    /// Drops a block and its descendants, deepest first.
    pub fn remove(&mut self, hint: Hint) {
        let Some(place) = self.places.get(&hint) else { return };
        let mut cuts = vec![(place.extent, place.position)];
        let mut visited = 0;
        while let Some(&(id, from)) = cuts.get(visited) {
            let children = self.extents[id.0 as usize].children.iter();
            let children = children.map(|&child| (child, self.extents[child.0 as usize].start));
            cuts.extend(children.filter(|&(_, start)| start > from));
            visited += 1;
        }
        for (id, from) in cuts.into_iter().rev() {
            self.cut(id, from);
        }
    }

    fn cut(&mut self, id: ExtentId, position: u32) {
        let extent = &mut self.extents[id.0 as usize];
        for hint in extent.hints.drain((position - extent.start) as usize..) {
            self.places.remove(&hint);
        }
        if extent.hints.is_empty()
            && let Some(parent) = self.extents.remove(id.0 as usize).parent
        {
            self.extents[parent.0 as usize].children.retain(|&child| child != id);
        }
        match self.events.last_mut() {
            Some(Event::Evicted { extent, from }) if *extent == id => *from = position,
            _ => self.events.push(Event::Evicted { extent: id, from: position }),
        }
    }

    pub fn clear(&mut self) {
        *self = Self { events: vec![Event::Cleared], ..Self::default() };
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Events that build the tree from nothing.
    pub fn contents(&self) -> Vec<Event> {
        let mut extents: Vec<_> = self.extents.iter().collect();
        // A child starts later than its parent, so this lists parents first.
        extents.sort_by_key(|(_, extent)| extent.start);
        let stored = |(id, extent): (usize, &Extent)| Event::Stored {
            extent: ExtentId(id as u32),
            parent: extent.parent,
            start: extent.start,
            hints: extent.hints.clone(),
        };
        extents.into_iter().map(stored).collect()
    }
}
