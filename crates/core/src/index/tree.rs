//! A radix tree whose nodes are runs of hints. Children attach at any position, so runs never split.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use slab::Slab;

use super::{ApplyError, Slot};
use crate::wire::ExtentId;
use crate::{BlockKey, Hint};

/// The empty run from which every prompt starts.
const ROOT: usize = 0;

#[derive(Default)]
struct Run {
    parent: usize,
    start: u32,
    hints: Vec<Hint>,
    /// By the position and hint of the child's first block.
    children: BTreeMap<(u32, Hint), usize>,
    /// Where each held range ends, by worker, start and extent.
    holders: BTreeMap<(Slot, u32, ExtentId), u32>,
}

impl Run {
    fn end(&self) -> u32 {
        self.start + self.hints.len() as u32
    }

    fn has(&self, position: u32, hint: Hint) -> bool {
        self.hints.get((position - self.start) as usize) == Some(&hint)
    }
}

/// The runs that an extent passes through, in order. Never empty.
type Extent = Vec<(usize, Range<u32>)>;

pub(super) struct Tree {
    runs: Slab<Run>,
    workers: HashMap<Slot, HashMap<ExtentId, Extent>>,
    blocks: u64,
    hints: usize,
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            runs: [(ROOT, Run::default())].into_iter().collect(),
            workers: HashMap::default(),
            blocks: 0,
            hints: 0,
        }
    }
}

impl Tree {
    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    /// An estimate.
    pub fn memory_bytes(&self) -> usize {
        self.hints * 12 + (self.runs.len() - 1) * 512
    }

    pub fn store(
        &mut self,
        slot: Slot,
        id: ExtentId,
        parent: Option<ExtentId>,
        start: u32,
        hints: &[Hint],
    ) -> Result<(), ApplyError> {
        let extents = self.workers.entry(slot).or_default();
        let misplaced = ApplyError::Misplaced(id);
        let extends = |extent: &Extent| {
            parent == Some(id) && extent.last().is_some_and(|last| last.1.end == start)
        };
        if hints.is_empty() || !extents.get(&id).is_none_or(extends) {
            return Err(misplaced);
        }
        let mut at = match (parent, start.checked_sub(1)) {
            (None, None) => ROOT,
            (Some(parent), Some(before)) => {
                let parent = extents.get(&parent).ok_or(ApplyError::UnknownExtent(parent))?;
                parent.iter().find(|(_, range)| range.contains(&before)).ok_or(misplaced)?.0
            }
            _ => return Err(misplaced),
        };
        let extent = extents.entry(id).or_default();
        for (position, &hint) in (start..).zip(hints) {
            let run = &mut self.runs[at];
            if !run.has(position, hint) {
                if let Some(&child) = run.children.get(&(position, hint)) {
                    at = child;
                } else {
                    if at == ROOT || position < run.end() {
                        let child =
                            self.runs.insert(Run { parent: at, start: position, ..Run::default() });
                        self.runs[at].children.insert((position, hint), child);
                        at = child;
                    }
                    self.runs[at].hints.push(hint);
                    self.hints += 1;
                }
            }
            let from = match extent.last_mut() {
                Some((run, range)) if *run == at => {
                    range.end += 1;
                    range.start
                }
                _ => {
                    extent.push((at, position..position + 1));
                    position
                }
            };
            self.runs[at].holders.insert((slot, from, id), position + 1);
        }
        self.blocks += hints.len() as u64;
        Ok(())
    }

    pub fn evict(&mut self, slot: Slot, id: ExtentId, from: u32) -> Result<(), ApplyError> {
        let extents = self.workers.entry(slot).or_default();
        let mut extent = extents.remove(&id).ok_or(ApplyError::UnknownExtent(id))?;
        let fits = extent.iter().any(|(_, range)| range.contains(&from));
        if fits {
            self.cut(slot, id, &mut extent, from);
        }
        if !extent.is_empty() {
            self.workers.entry(slot).or_default().insert(id, extent);
        }
        if fits { Ok(()) } else { Err(ApplyError::Misplaced(id)) }
    }

    pub fn forget(&mut self, slot: Slot) {
        for (id, mut extent) in self.workers.remove(&slot).unwrap_or_default() {
            self.cut(slot, id, &mut extent, 0);
        }
    }

    fn cut(&mut self, slot: Slot, id: ExtentId, extent: &mut Extent, from: u32) {
        while let Some((at, range)) = extent.pop_if(|(_, range)| range.end > from) {
            self.blocks -= u64::from(range.end - range.start.max(from));
            if range.start < from {
                self.runs[at].holders.insert((slot, range.start, id), from);
                extent.push((at, range.start..from));
            } else {
                self.runs[at].holders.remove(&(slot, range.start, id));
            }
            self.trim(at);
        }
    }

    /// Drops the hints that no holder and no child needs, then does the same for emptied runs' parents.
    fn trim(&mut self, mut at: usize) {
        while at != ROOT {
            let run = &mut self.runs[at];
            let last_child = run.children.keys().next_back().map(|&(position, _)| position);
            let keep = run
                .holders
                .values()
                .copied()
                .chain(last_child)
                .max()
                .map_or(0, |end| end - run.start);
            self.hints -= run.hints.len() - keep as usize;
            if keep > 0 {
                return run.hints.truncate(keep as usize);
            }
            let run = self.runs.remove(at);
            at = run.parent;
            self.runs[at].children.remove(&(run.start, run.hints[0]));
        }
    }

    /// How many of `keys` each worker holds with no gap. Workers that hold none are left out.
    pub fn overlaps(&self, keys: &[BlockKey]) -> BTreeMap<Slot, u32> {
        let mut overlaps = BTreeMap::new();
        let (mut run, mut position) = (&self.runs[ROOT], 0);
        while let Some(&child) =
            keys.get(position as usize).and_then(|key| run.children.get(&(position, key.hint())))
        {
            run = &self.runs[child];
            let rest = &keys[position as usize..];
            position +=
                run.hints.iter().zip(rest).take_while(|(hint, key)| **hint == key.hint()).count()
                    as u32;
            for (&(slot, from, _), &to) in &run.holders {
                let reached = overlaps.get(&slot).copied().unwrap_or(0);
                if from <= reached && reached < to {
                    overlaps.insert(slot, to.min(position));
                }
            }
        }
        overlaps
    }
}
