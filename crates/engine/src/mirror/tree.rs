//! The blocks that a bridge credits, as the extents that routers are told of.

use foldhash::HashMap;
use slab::Slab;

use super::Stamp;
use quillpath_core::wire::{Event, ExtentId};
use quillpath_core::{ShortHash, Time};

/// A block that has not been used for so many seconds is taken to be of no more use.
const ABANDONED_S: f32 = 3600.0;

/// A tree of our own 16-token blocks. A block is in it only while all its ancestors are.
///
/// Blocks that the engine's events show are *held*. Those that it is only known to have *served*
/// hang below them, until events take them over or they are due to be evicted.
#[derive(Default)]
pub struct Tree {
    places: HashMap<ShortHash, Place>,
    extents: Slab<Extent>,
    events: Vec<Event>,
    served: usize,
    recent: f32,
}

#[derive(Clone, Copy)]
struct Place {
    extent: ExtentId,
    position: u32,
    /// Engine blocks that hold this one. Long ones can share a start and then differ.
    holders: u32,
    children: u32,
}

struct Extent {
    parent: Option<ExtentId>,
    start: u32,
    short_hashes: Vec<ShortHash>,
    children: Vec<ExtentId>,
    /// When its blocks up to each of these positions were served. That counts only for those with no holder.
    servings: Vec<(u32, Stamp)>,
}

impl Extent {
    fn served_at(&self, position: u32) -> Stamp {
        self.servings.iter().filter(|it| it.0 >= position).map(|it| it.1).max().unwrap_or_default()
    }

    fn serve_to(&mut self, position: u32, stamp: Stamp) {
        if self.served_at(position) < stamp {
            self.servings.retain(|it| it.0 > position || it.1 > stamp);
            self.servings.push((position, stamp));
        }
    }
}

impl Tree {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// The blocks that are served and not held.
    pub fn served(&self) -> usize {
        self.served
    }

    /// The blocks as they were last [weighed](Self::weigh), and those that have come since.
    pub fn recent(&self) -> f32 {
        self.recent
    }

    /// Counts each block for less the longer it has gone unused. The weight falls with the
    /// logarithm of that time, so it tells live sessions from ended ones at any pace of turns.
    pub fn weigh(&mut self, now: Time) {
        self.recent = 0.0;
        for (_, extent) in &mut self.extents {
            extent.servings.sort_unstable_by_key(|it| std::cmp::Reverse(it.1));
            let mut next = extent.start;
            for &(last, Stamp(used)) in &extent.servings {
                let weight = 1.0 - (now - used).as_secs_f32().ln_1p() / ABANDONED_S.ln_1p();
                self.recent += (last + 1).saturating_sub(next) as f32 * weight.max(0.0);
                next = next.max(last + 1);
            }
        }
    }

    /// Whether a block is held.
    pub fn contains(&self, short_hash: ShortHash) -> bool {
        self.places.get(&short_hash).is_some_and(|place| place.holders > 0)
    }

    pub fn served_at(&self, short_hash: ShortHash) -> Option<Stamp> {
        let place = self.places.get(&short_hash).filter(|place| place.holders == 0)?;
        Some(self.extents[place.extent.0 as usize].served_at(place.position))
    }

    /// Counts one more holder of a block, unless its parent is not held.
    pub fn hold(&mut self, parent: Option<ShortHash>, short_hash: ShortHash) {
        if parent.is_none_or(|parent| self.contains(parent)) {
            let place = self.place(parent, short_hash);
            place.holders += 1;
            self.served -= usize::from(place.holders == 1);
        }
    }

    pub fn serve(&mut self, short_hashes: &[ShortHash], stamp: Stamp) {
        let known = short_hashes.partition_point(|it| self.places.contains_key(it));
        for position in known..short_hashes.len() {
            self.place(short_hashes[..position].last().copied(), short_hashes[position]);
        }
        let mut next =
            short_hashes.last().map(|it| self.places[it]).map(|it| (it.extent, it.position));
        while let Some((id, position)) = next {
            let extent = &mut self.extents[id.0 as usize];
            extent.serve_to(position, stamp);
            next = extent.parent.map(|parent| (parent, extent.start - 1));
        }
    }

    /// Drops the served blocks up to `last` that lead to no other block, and end no other prompt.
    pub fn unserve(&mut self, last: ShortHash, is_end: impl Fn(ShortHash) -> bool) {
        let (mut next, mut first) = (Some(last), None);
        while let Some(block) = next.filter(|&it| self.served_at(it).is_some() && !is_end(it)) {
            let place = self.places[&block];
            if place.children > u32::from(first.is_some()) {
                break;
            }
            (first, next) = (next, self.last_within(block, place.position));
        }
        first.into_iter().for_each(|short_hash| self.remove(short_hash));
    }

    /// The last of the first so many `blocks` of the chain that ends with `last`.
    pub fn last_within(&self, last: ShortHash, blocks: u32) -> Option<ShortHash> {
        let place = self.places.get(&last)?;
        let position = place.position.min(blocks.checked_sub(1)?);
        let mut extent = &self.extents[place.extent.0 as usize];
        while position < extent.start {
            extent = &self.extents[extent.parent?.0 as usize];
        }
        Some(extent.short_hashes[(position - extent.start) as usize])
    }

    /// A block's place, which is made if need be. Its parent must be there.
    fn place(&mut self, parent: Option<ShortHash>, short_hash: ShortHash) -> &mut Place {
        if !self.places.contains_key(&short_hash) {
            self.insert(parent, short_hash);
        }
        self.places.get_mut(&short_hash).expect("it has just been made")
    }

    fn insert(&mut self, parent: Option<ShortHash>, short_hash: ShortHash) {
        let parent = parent.and_then(|parent| self.places.get_mut(&parent)).map(|parent| {
            parent.children += 1;
            *parent
        });
        let (above, position) = parent.map_or((None, 0), |it| (Some(it.extent), it.position + 1));
        let ends_here = |&id: &ExtentId| {
            let extent = &self.extents[id.0 as usize];
            extent.start + extent.short_hashes.len() as u32 == position
        };
        let id = above.filter(ends_here).unwrap_or_else(|| self.open(above, position));
        self.extents[id.0 as usize].short_hashes.push(short_hash);
        self.places.insert(short_hash, Place { extent: id, position, holders: 0, children: 0 });
        self.served += 1;
        self.recent += 1.0;
        match self.events.last_mut() {
            Some(Event::Stored { extent, short_hashes, .. }) if *extent == id => {
                short_hashes.push(short_hash)
            }
            _ => self.events.push(Event::Stored {
                extent: id,
                parent: above,
                start: position,
                short_hashes: vec![short_hash],
            }),
        }
    }

    fn open(&mut self, parent: Option<ExtentId>, start: u32) -> ExtentId {
        let extent = Extent {
            parent,
            start,
            short_hashes: Vec::new(),
            children: Vec::new(),
            servings: Vec::new(),
        };
        let id = ExtentId(self.extents.insert(extent) as u32);
        if let Some(parent) = parent {
            self.extents[parent.0 as usize].children.push(id);
        }
        id
    }

    /// Counts one holder less. With the last, the block and its descendants go.
    pub fn release(&mut self, short_hash: ShortHash) {
        match self.places.get_mut(&short_hash).map(|place| &mut place.holders) {
            Some(holders @ 2..) => *holders -= 1,
            _ => self.remove(short_hash),
        }
    }

    /// Drops a block and its descendants, deepest first.
    pub fn remove(&mut self, short_hash: ShortHash) {
        let Some(&place) = self.places.get(&short_hash) else { return };
        if let Some(parent) = self.last_within(short_hash, place.position) {
            self.places.entry(parent).and_modify(|parent| parent.children -= 1);
        }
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
        for short_hash in extent.short_hashes.drain((position - extent.start) as usize..) {
            let place = self.places.remove(&short_hash);
            self.served -= usize::from(place.is_some_and(|place| place.holders == 0));
        }
        extent.servings.iter_mut().for_each(|it| it.0 = it.0.min(position.saturating_sub(1)));
        if extent.short_hashes.is_empty()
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
            short_hashes: extent.short_hashes.clone(),
        };
        extents.into_iter().map(stored).collect()
    }
}
