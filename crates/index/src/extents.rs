//! One worker's extents, and where they lie in the tree. Only the worker's own events touch this.
//!
//! It keeps the tree's first rule: a worker is listed for no block beyond a hole. When an eviction
//! cuts below a child, the child and its descendants are [stranded](Stranded) first.

use std::hint::black_box;

use smallvec::SmallVec;

use super::ApplyError::{self, Duplicate, Misplaced, UnknownExtent};
use super::fingerprint::Fingerprint;
use super::holders::WorkerId;
use super::memory::{Meter, heap_bytes};
use super::stranded::{Strand, Stranded};
use super::tree::{Segment, Tree, WARMED_EVENTS};
use quillpath_core::ShortHash;
use quillpath_core::wire::{Event, ExtentId};

/// Ids index a table, so a wild one must not size it.
const MAX_EXTENTS: usize = 1 << 22;
/// Far beyond any prompt, and far from overflow.
const MAX_POSITION: usize = 1 << 30;
/// A longer end than this is as likely to be the main line as the blocks that branch off before it.
const MAX_DEAD_END: u32 = 64;

#[derive(Default)]
struct Extent {
    start: u32,
    /// Means nothing if `start` is 0.
    parent: u32,
    /// The runs that the extent passes through. Empty if it is unused or stranded.
    segments: SmallVec<[Segment; 1]>,
    /// Ordered by their starts.
    children: SmallVec<[(u32, ExtentId); 2]>,
}

impl Extent {
    fn bytes(&self) -> usize {
        heap_bytes(&self.segments) + heap_bytes(&self.children)
    }

    fn end(&self) -> u32 {
        self.segments.last().map_or(self.start, |segment| segment.end)
    }

    /// The holding that ends with the block before `position`, if the extent has that block.
    fn up_to(&self, position: u32) -> Option<Segment> {
        let segment =
            self.segments.get(self.segments.partition_point(|segment| segment.end < position))?;
        (position > self.start).then_some(Segment { end: position, ..*segment })
    }
}

#[derive(Default)]
pub(super) struct Extents {
    by_id: Vec<Extent>,
    stranded: Stranded,
    /// Blocks for which the worker is listed.
    pub blocks: u64,
}

/// Applies events to one worker's extents and to the tree.
pub(super) struct Editor<'a, 'm> {
    pub worker: WorkerId,
    pub extents: &'a mut Extents,
    pub tree: &'a Tree,
    pub meter: &'a mut Meter<'m>,
}

impl Extents {
    fn listed(&self, id: ExtentId) -> Option<&Extent> {
        self.by_id.get(id.0 as usize).filter(|extent| !extent.segments.is_empty())
    }

    /// Reads what applying `events` will touch. An event costs a dozen cache misses, each of which
    /// waits for the last. Here, those of different events overlap.
    pub fn warm(&self, events: &[Event], tree: &Tree) {
        let ids = events.iter().filter_map(|event| match *event {
            Event::Stored { extent, parent, start, ref short_hashes } => {
                black_box(self.listed(extent).is_some());
                Some((self.listed(parent?)?, start, short_hashes.first().copied()))
            }
            Event::Evicted { extent, from } => {
                Some((self.listed(extent)?, from.saturating_add(1), None))
            }
            _ => None,
        });
        let extents: SmallVec<[_; WARMED_EVENTS]> = ids.collect();
        let places = extents.iter().filter_map(|&(extent, position, next)| {
            black_box(extent.children.last().copied());
            black_box(self.by_id[extent.parent as usize].children.last().copied());
            Some((extent.up_to(position)?, next))
        });
        tree.warm(&places.collect::<SmallVec<[_; WARMED_EVENTS]>>());
    }

    /// Adds all descendants to `family`, each after its parent.
    fn with_descendants(&self, mut family: Vec<ExtentId>) -> Vec<ExtentId> {
        let mut next = 0;
        while let Some(id) = family.get(next) {
            family.extend(self.by_id[id.0 as usize].children.iter().map(|&(_, child)| child));
            next += 1;
        }
        family
    }
}

impl Editor<'_, '_> {
    /// Returns false if there was no room for the blocks.
    pub fn store(
        &mut self,
        id: ExtentId,
        parent: Option<ExtentId>,
        start: u32,
        short_hashes: &[ShortHash],
    ) -> Result<bool, ApplyError> {
        let extents = &*self.extents;
        let end = extents
            .listed(id)
            .map(Extent::end)
            .or_else(|| extents.stranded.get(id).map(Strand::end));
        let fits = end.is_none_or(|end| end == start && parent == Some(id))
            && parent.is_some() == (start > 0);
        if !fits
            || short_hashes.is_empty()
            || id.0 as usize >= MAX_EXTENTS
            || start as usize + short_hashes.len() > MAX_POSITION
        {
            return Err(Misplaced(id));
        }
        let table_growth =
            (id.0 as usize).saturating_sub(extents.by_id.len()) * size_of::<Extent>();
        if !self.meter.has_room(size_of_val(short_hashes) + table_growth) {
            return Ok(false);
        }
        if let Some(strand) = parent.and_then(|parent| extents.stranded.get(parent)) {
            let after = Fingerprint::of(strand.short_hash_at(start - 1).ok_or(Misplaced(id))?);
            let stranded = &mut self.extents.stranded;
            let mut strand = stranded.remove(id, self.meter).unwrap_or(Strand {
                after,
                start,
                short_hashes: Vec::new(),
            });
            strand.short_hashes.extend_from_slice(short_hashes);
            stranded.insert(id, strand, self.meter);
            return Ok(true);
        }
        parent.into_iter().for_each(|parent| self.make_way(parent, start));
        self.list(id, parent, start, short_hashes)?;
        if !self.extents.stranded.is_empty() {
            self.rescue(id, start, short_hashes)?;
        }
        Ok(true)
    }

    /// Returns false if there was no room to remember what the eviction stranded.
    pub fn evict(&mut self, id: ExtentId, from: u32) -> Result<bool, ApplyError> {
        let Some(extent) = self.extents.listed(id) else {
            return self.evict_stranded(id, from).map(|()| true);
        };
        if !(extent.start..extent.end()).contains(&from) {
            return Err(Misplaced(id));
        }
        let beyond = extent.children.iter().rev().take_while(|&&(start, _)| start > from);
        let mut remembered = true;
        for orphan in self
            .extents
            .with_descendants(beyond.map(|&(_, child)| child).collect())
            .into_iter()
            .rev()
        {
            remembered &= self.strand(orphan);
        }
        self.cut(id, from);
        Ok(remembered)
    }

    pub fn clear(&mut self, pause: fn()) {
        let ids = (0..self.extents.by_id.len() as u32).map(ExtentId);
        let roots = ids
            .filter(|&id| self.extents.listed(id).is_some_and(|extent| extent.start == 0))
            .collect();
        for id in self.extents.with_descendants(roots).into_iter().rev() {
            self.cut(id, 0);
            pause();
        }
        let Extents { by_id, stranded, .. } = std::mem::take(self.extents);
        self.meter.change(by_id.capacity() * size_of::<Extent>() + stranded.bytes(), 0);
    }

    /// A conversation's next turn often leaves the last one a few blocks before its end. Those then
    /// get a run of their own, so that the turns stay in one and a lookup need not visit each.
    fn make_way(&mut self, parent: ExtentId, start: u32) {
        let Some(&last) = self.extents.listed(parent).and_then(|extent| extent.segments.last())
        else {
            return;
        };
        let extent_start = self.extents.by_id[parent.0 as usize].start;
        if (last.base.max(extent_start) + 1..last.end).contains(&start)
            && last.end - start <= MAX_DEAD_END
            && let Some(aside) = self.tree.set_aside(self.worker, last, start, self.meter)
        {
            self.edit(parent, |Extent { segments, .. }| {
                segments.pop();
                segments.extend([Segment { end: start, ..last }, aside]);
            });
        }
    }

    /// Puts blocks in the tree. If `id` is listed, they are known to follow its last block.
    fn list(
        &mut self,
        id: ExtentId,
        parent: Option<ExtentId>,
        start: u32,
        mut short_hashes: &[ShortHash],
    ) -> Result<(), ApplyError> {
        let mut after = match parent {
            Some(parent) => Some(
                self.extents
                    .listed(parent)
                    .ok_or(UnknownExtent(parent))?
                    .up_to(start)
                    .ok_or(Misplaced(id))?,
            ),
            None => None,
        };
        while !short_hashes.is_empty() {
            let held = self
                .tree
                .hold(self.worker, after, short_hashes, self.meter)
                .map_err(|_| Duplicate(id))?;
            if self.extents.listed(id).is_none() {
                self.open(id, parent, start);
            }
            self.edit(id, |extent| match extent.segments.last_mut() {
                Some(last) if last.base == held.base => *last = held,
                _ => extent.segments.push(held),
            });
            let count = held.end - after.map_or(0, |segment| segment.end);
            self.extents.blocks += u64::from(count);
            (after, short_hashes) = (Some(held), &short_hashes[count as usize..]);
        }
        Ok(())
    }

    fn open(&mut self, id: ExtentId, parent: Option<ExtentId>, start: u32) {
        let (table, at) = (&mut self.extents.by_id, id.0 as usize);
        if at >= table.capacity() {
            let before = table.capacity();
            table.reserve_exact((at + 1).max(before + before / 4) - table.len());
            self.meter.change(before * size_of::<Extent>(), table.capacity() * size_of::<Extent>());
        }
        if at >= table.len() {
            table.resize_with(at + 1, Extent::default);
        }
        (table[at].start, table[at].parent) = (start, parent.map_or(0, |parent| parent.0));
        if let Some(parent) = parent {
            self.edit(parent, |Extent { children, .. }| {
                children
                    .insert(children.partition_point(|&child| child < (start, id)), (start, id));
            });
        }
    }

    /// Takes an extent's blocks from position `from` on out of the tree. No child follows them.
    fn cut(&mut self, id: ExtentId, from: u32) {
        let extent = &mut self.extents.by_id[id.0 as usize];
        while let Some(last) = extent.segments.last_mut().filter(|last| last.end > from) {
            let first = last.base.max(extent.start);
            self.tree.release(self.worker, *last, first.max(from), self.meter);
            self.extents.blocks -= u64::from(last.end - first.max(from));
            last.end = from;
            if first >= from {
                extent.segments.pop();
            }
        }
        if extent.segments.is_empty() {
            self.meter.change(extent.bytes(), 0);
            let Extent { start, parent, .. } = std::mem::take(extent);
            if start > 0 {
                self.edit(ExtentId(parent), |Extent { children, .. }| {
                    children.remove(children.partition_point(|&child| child < (start, id)));
                });
            }
        }
    }

    fn edit(&mut self, id: ExtentId, edit: impl FnOnce(&mut Extent)) {
        let extent = &mut self.extents.by_id[id.0 as usize];
        let before = extent.bytes();
        edit(extent);
        self.meter.change(before, extent.bytes());
    }

    /// Moves a childless extent out of the tree. Returns false if there is no room to keep it.
    fn strand(&mut self, id: ExtentId) -> bool {
        let extent = &self.extents.by_id[id.0 as usize];
        let (start, blocks) = (extent.start, (extent.end() - extent.start) as usize);
        let has_room = self.meter.has_room(blocks * size_of::<ShortHash>());
        if has_room {
            let before = self.extents.by_id[extent.parent as usize].up_to(start);
            let mut short_hashes = Vec::with_capacity(1 + blocks);
            for segment in before.iter().chain(&extent.segments) {
                let wanted = segment.offset(start - 1 + short_hashes.len() as u32)
                    ..segment.offset(segment.end);
                self.tree.read(segment.run, |run| {
                    short_hashes.extend(
                        run.fingerprints()[wanted]
                            .iter()
                            .map(|fingerprint| fingerprint.short_hash()),
                    )
                });
            }
            let after = Fingerprint::of(short_hashes.remove(0));
            self.extents.stranded.insert(id, Strand { after, start, short_hashes }, self.meter);
        }
        self.cut(id, start);
        has_room
    }

    fn evict_stranded(&mut self, id: ExtentId, from: u32) -> Result<(), ApplyError> {
        let stranded = &mut self.extents.stranded;
        stranded.get(id).ok_or(UnknownExtent(id))?.short_hash_at(from).ok_or(Misplaced(id))?;
        if let Some(mut strand) =
            stranded.remove(id, self.meter).filter(|strand| from > strand.start)
        {
            strand.short_hashes.truncate((from - strand.start) as usize);
            stranded.insert(id, strand, self.meter);
        }
        Ok(())
    }

    /// Lists the stranded extents that `short_hashes`, just listed as part of `id`, lead to.
    fn rescue(
        &mut self,
        id: ExtentId,
        start: u32,
        short_hashes: &[ShortHash],
    ) -> Result<(), ApplyError> {
        let mut reachable: Vec<_> =
            self.extents.stranded.following(start, short_hashes).map(|child| (id, child)).collect();
        while let Some((parent, id)) = reachable.pop() {
            if let Some(Strand { start, short_hashes, .. }) =
                self.extents.stranded.remove(id, self.meter)
            {
                self.list(id, Some(parent), start, &short_hashes)?;
                reachable.extend(
                    self.extents.stranded.following(start, &short_hashes).map(|child| (id, child)),
                );
            }
        }
        Ok(())
    }
}
