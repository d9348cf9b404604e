//! Which workers are about to hold which chunks.

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::index::Slot;
use crate::wire::{Claim, Rank};
use crate::{BlockKey, CHUNK_BLOCKS, Hint};

/// A worker that is getting a prompt's blocks up to position `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claimant {
    pub slot: Slot,
    pub rank: Rank,
    pub to: u32,
}

#[derive(Default)]
pub struct Claims(HashMap<Hint, SmallVec<[(Slot, Rank); 1]>>);

impl Claims {
    pub fn add(&mut self, slot: Slot, claim: &Claim) {
        for &mark in &claim.marks {
            self.0.entry(mark).or_default().push((slot, claim.rank));
        }
    }

    /// Follows a worker from one report to the next.
    pub fn replace(&mut self, slot: Slot, old: &[Claim], new: &[Claim]) {
        // A claim usually just loses its first chunks, as they are done.
        let goes_on =
            |old: &Claim, new: &Claim| old.rank == new.rank && old.marks.ends_with(&new.marks);
        let mut fresh: Vec<_> = new.iter().collect();
        for claim in old {
            let next = fresh.iter().position(|new| goes_on(claim, new));
            let kept = next.map_or(0, |index| fresh.swap_remove(index).marks.len());
            for mark in &claim.marks[..claim.marks.len() - kept] {
                let claimants = self.0.get_mut(mark).expect("every old claim was added");
                let index = claimants.iter().position(|&other| other == (slot, claim.rank));
                claimants.swap_remove(index.expect("as above"));
                if claimants.is_empty() {
                    self.0.remove(mark);
                }
            }
        }
        fresh.into_iter().for_each(|claim| self.add(slot, claim));
    }

    /// Up to `limit` usable claimants of a prompt, deepest first. `spin` picks among equals.
    pub fn deepest(
        &self,
        keys: &[BlockKey],
        limit: usize,
        spin: u64,
        usable: impl Fn(Slot, Rank) -> bool,
    ) -> Vec<Claimant> {
        let mut found: Vec<Claimant> = Vec::new();
        for (chunk, mark) in BlockKey::marks(keys).enumerate().rev() {
            let Some(claimants) = self.0.get(&mark) else { continue };
            let (first, last) = claimants.split_at(spin as usize % claimants.len());
            for &(slot, rank) in last.iter().chain(first) {
                if found.len() == limit {
                    return found;
                }
                if found.iter().all(|other| other.slot != slot) && usable(slot, rank) {
                    found.push(Claimant { slot, rank, to: ((chunk + 1) * CHUNK_BLOCKS) as u32 });
                }
            }
        }
        found
    }
}
