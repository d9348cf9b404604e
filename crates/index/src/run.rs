//! One node of the tree: consecutive blocks of a prompt, and their holders.

use super::fingerprint::{Fingerprint, Name};
use super::holders::{Holders, WorkerId};
use super::shards::Hashed;
use quillpath_core::ShortHash;

/// Bounds what is copied under a lock when a run outgrows its allocation.
const MAX_BLOCKS: usize = 4096;

/// The first round of a search, counted back from the last block. Prompts mostly part near their
/// ends, so it touches each of the last cache lines.
const LOOK_BACK: [usize; 10] = [0, 10, 20, 30, 40, 50, 60, 128, 256, 512];
/// Probes in each later round.
const PROBES: usize = 10;

pub(super) struct Run {
    pub name: Name,
    /// As long as the longest holding.
    fingerprints: Vec<Fingerprint>,
    pub holders: Holders,
    /// No child branches off after more of the run's blocks than this.
    last_branch: usize,
}

impl Hashed for Run {
    fn hash(&self) -> u64 {
        self.name.hash()
    }
}

impl Run {
    pub fn new(name: Name) -> Self {
        Self { name, fingerprints: Vec::new(), holders: Holders::default(), last_branch: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.fingerprints.capacity() * size_of::<Fingerprint>() + self.holders.bytes()
    }

    pub fn fingerprints(&self) -> &[Fingerprint] {
        &self.fingerprints
    }

    /// Whether the block at `offset` has this short hash. For the first block, the run's name has said so.
    pub fn has(&self, offset: usize, short_hash: ShortHash) -> bool {
        self.fingerprints
            .get(offset)
            .is_some_and(|&own| offset == 0 || own == Fingerprint::of(short_hash))
    }

    /// The blocks from `offset` to the run's end, if only `worker` holds any, and nothing follows them.
    pub fn dead_end(&self, worker: WorkerId, offset: usize) -> Option<&[Fingerprint]> {
        // Lookups copy the holders of such a run, so they do not come back to find it changed.
        let is_alone = self.holders.is_few() && self.holders.alone_beyond(offset) == Some(worker);
        (is_alone && !self.may_branch(offset + 1)).then(|| &self.fingerprints[offset..])
    }

    /// Notes that a child branches off after `blocks` of the run's blocks.
    pub fn branch(&mut self, blocks: usize) {
        self.last_branch = self.last_branch.max(blocks);
    }

    /// Whether a child might branch off after `blocks` of the run's blocks.
    pub fn may_branch(&self, blocks: usize) -> bool {
        blocks <= self.last_branch
    }

    /// How many of `blocks` equal the run's own from `offset` on, if probably all do.
    pub fn confirm<T>(
        &self,
        offset: usize,
        blocks: &[T],
        short_hash: impl Fn(&T) -> ShortHash,
    ) -> usize {
        let count = blocks.len().min(self.fingerprints.len() - offset);
        let all_match = count == 0
            || self.fingerprints[offset + count - 1]
                == Fingerprint::of(short_hash(&blocks[count - 1]));
        if all_match { count } else { self.search(offset, blocks, short_hash) }
    }

    /// How many of `blocks` equal the run's own from `offset` on.
    ///
    /// Keys are chained: if one matches, so do all before it. That allows a search, not a scan.
    /// The probes of a round do not depend on each other, so their cache misses overlap.
    pub fn search<T>(
        &self,
        offset: usize,
        blocks: &[T],
        short_hash: impl Fn(&T) -> ShortHash,
    ) -> usize {
        let own = &self.fingerprints[offset..];
        let Some(last) = own.len().min(blocks.len()).checked_sub(1) else { return 0 };
        let matches = |at: usize| usize::from(own[at] == Fingerprint::of(short_hash(&blocks[at])));
        // A prompt often leaves where another has.
        let branch = self.last_branch.saturating_sub(offset).min(last + 1);
        if branch > 0 && matches(branch - 1) == 1 && (branch > last || matches(branch) == 0) {
            return branch;
        }
        let probes = LOOK_BACK.map(|back| last.saturating_sub(back));
        let misses = probes.len() - probes.into_iter().map(matches).sum::<usize>();
        if misses == 0 {
            return last + 1;
        }
        // Blocks before `low` match, and those from `high` on do not.
        let (mut low, mut high) = (probes.get(misses).map_or(0, |at| at + 1), probes[misses - 1]);
        while low < high {
            let step = (high - low).div_ceil(PROBES);
            low += step * (low + step - 1..high).step_by(step).map(matches).sum::<usize>();
            high = high.min(low + step - 1);
        }
        low
    }

    /// Lengthens `worker`'s holding of `offset` blocks by those of `short_hashes` that the run has, or
    /// that it can take at its end. Returns how many that is.
    ///
    /// `is_new` says that no child begins with the first short hash, and that the caller will make one
    /// if this returns 0.
    pub fn hold(
        &mut self,
        worker: WorkerId,
        offset: usize,
        short_hashes: &[ShortHash],
        is_new: bool,
    ) -> usize {
        let has_first = self.has(offset, short_hashes[0]);
        let mut count = if has_first {
            1 + self.confirm(offset + 1, &short_hashes[1..], |&short_hash| short_hash)
        } else {
            0
        };
        let end = self.fingerprints.len();
        if offset + count == end && (!self.may_branch(end) || is_new && count == 0) {
            let new = &short_hashes[count..short_hashes.len().min(MAX_BLOCKS - offset)];
            if end + new.len() > self.fingerprints.capacity() {
                self.fingerprints.reserve_exact(new.len().max(end / 4));
            }
            self.fingerprints.extend(new.iter().map(|&short_hash| Fingerprint::of(short_hash)));
            count += new.len();
        }
        if count > 0 {
            self.holders.change(worker, offset, offset + count);
        } else if is_new {
            self.branch(offset);
        }
        count
    }

    /// Shortens a holding, and drops the fingerprints that nobody holds any longer.
    pub fn release(&mut self, worker: WorkerId, old: usize, new: usize) {
        self.holders.change(worker, old, new);
        let end = self.holders.longest();
        if end < self.fingerprints.len() {
            self.fingerprints.truncate(end);
            self.last_branch = self.last_branch.min(end);
            if end * 3 < self.fingerprints.capacity() {
                self.fingerprints.shrink_to_fit();
            }
        }
    }
}
