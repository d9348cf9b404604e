//! One node of the tree: consecutive blocks of a prompt, and their holders.

use super::holders::{Holders, WorkerId};
use super::shards::{Hashed, spread};
use crate::Hint;

/// Bounds what is copied under a lock when a run outgrows its allocation.
const MAX_BLOCKS: usize = 4096;

/// Probes in one round of a search. They do not depend on each other, so their cache misses overlap.
const PROBES: usize = 8;

pub(super) struct Run {
    /// The first hint, which names the run.
    pub name: Hint,
    /// As long as the longest holding.
    hints: Vec<Hint>,
    pub holders: Holders,
    /// The run was cut back to its present end, so a child may branch off there.
    pub was_cut: bool,
}

impl Hashed for Run {
    fn hash(&self) -> u64 {
        spread(self.name.0)
    }
}

impl Run {
    pub fn new(name: Hint) -> Self {
        Self { name, hints: Vec::new(), holders: Holders::default(), was_cut: false }
    }

    pub fn bytes(&self) -> usize {
        self.hints.capacity() * size_of::<Hint>() + self.holders.bytes()
    }

    pub fn hints(&self) -> &[Hint] {
        &self.hints
    }

    /// How many of `blocks` equal the run's own from `offset` on.
    ///
    /// Keys are chained: if one matches, so do all before it. That allows a search, not a scan.
    pub fn matching<T>(&self, offset: usize, blocks: &[T], hint: impl Fn(&T) -> Hint) -> usize {
        let own = &self.hints[offset..];
        let matches = |at: usize| own[at] == hint(&blocks[at]);
        // Blocks before `low` match, and those from `high` on do not.
        let (mut low, mut high) = (0, own.len().min(blocks.len()));
        if high == 0 || matches(high - 1) {
            return high;
        }
        high -= 1;
        // Prompts mostly part near their ends, so the first round looks back 4, 8, 16... blocks.
        let back = |probe: usize| high.saturating_sub(4 << probe);
        let misses = (0..PROBES).map(|probe| usize::from(!matches(back(probe)))).sum::<usize>();
        (low, high) = (
            if misses < PROBES { back(misses) + 1 } else { low },
            if misses > 0 { back(misses - 1) } else { high },
        );
        while low < high {
            let step = (high - low).div_ceil(PROBES);
            let probes = (low + step - 1..high).step_by(step);
            low += step * probes.map(|at| usize::from(matches(at))).sum::<usize>();
            high = high.min(low + step - 1);
        }
        low
    }

    /// Lengthens `worker`'s holding of `offset` blocks by those of `hints` that the run has, or
    /// that it can take at its end if `may_append`. Returns how many that is.
    pub fn hold(
        &mut self,
        worker: WorkerId,
        offset: usize,
        hints: &[Hint],
        may_append: bool,
    ) -> usize {
        let mut count = self.matching(offset, hints, |&hint| hint);
        let end = self.hints.len();
        if offset + count == end && (!self.was_cut || may_append && count == 0) {
            let new = &hints[count..hints.len().min(MAX_BLOCKS - offset)];
            if end + new.len() > self.hints.capacity() {
                self.hints.reserve_exact(new.len().max(end / 2));
            }
            self.hints.extend_from_slice(new);
            self.was_cut = false;
            count += new.len();
        }
        if count > 0 {
            self.holders.change(worker, offset, offset + count);
        }
        count
    }

    /// Shortens a holding, and drops the hints that nobody holds any longer.
    pub fn release(&mut self, worker: WorkerId, old: usize, new: usize) {
        self.holders.change(worker, old, new);
        let end = self.holders.longest();
        if end < self.hints.len() {
            self.hints.truncate(end);
            self.was_cut = true;
            if end * 3 < self.hints.capacity() {
                self.hints.shrink_to_fit();
            }
        }
    }
}
