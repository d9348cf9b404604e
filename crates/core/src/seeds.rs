//! The seeds of the tenants whose blocks a node has.
//!
//! A block's owner is too short to give its key back, and only routers have the tenants file. So a
//! worker or store notes each seed that it sees, to answer `/explain` for a name.

use foldhash::HashMap;

use crate::{Owner, TenantTag};

pub struct Seeds {
    /// Noted since the last pruning. Their blocks may be yet to come.
    fresh: HashMap<Owner, u64>,
    older: HashMap<Owner, u64>,
    /// So many of the latest are kept even if nothing of theirs is held.
    latest: usize,
    /// How many the last pruning found to be held.
    held: usize,
}

impl Seeds {
    pub fn new(latest: usize) -> Self {
        Self { fresh: HashMap::default(), older: HashMap::default(), latest, held: 0 }
    }

    /// Returns whether it was unknown. Now and then it forgets the owners that are not held.
    pub fn note(&mut self, owner: Owner, seed: u64, is_held: impl Fn(Owner) -> bool) -> bool {
        let is_news = self.fresh.insert(owner, seed).or_else(|| self.older.remove(&owner));
        if self.fresh.len() > self.latest.max(self.held) {
            self.older.retain(|&owner, _| is_held(owner));
            self.held = self.older.len();
            self.older.extend(self.fresh.drain());
        }
        is_news != Some(seed)
    }

    /// Zero if it is not known.
    pub fn get(&self, owner: Option<Owner>) -> u64 {
        let known = |owner| self.fresh.get(&owner).or_else(|| self.older.get(&owner));
        owner.and_then(known).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.fresh.iter().chain(&self.older).map(|(&owner, &seed)| (owner, seed))
    }

    pub fn of(&self, tag: TenantTag) -> impl Iterator<Item = u64> {
        self.iter().filter(move |(owner, _)| owner.tag == tag).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Generation;

    #[test]
    fn only_the_latest_and_the_held_are_kept() {
        let owner = |number| Owner { tag: TenantTag(number), generation: Generation::FIRST };
        let mut seeds = Seeds::new(10);
        for number in 1..=10_000 {
            assert!(seeds.note(owner(number), number, |it| it.tag.0 <= 30));
            assert!(!seeds.note(owner(number), number, |it| it.tag.0 <= 30));
            assert!(seeds.iter().count() <= 3 * 31);
        }
        assert!((1..=30).chain(9_996..=10_000).all(|it| seeds.get(Some(owner(it))) == it));
        assert_eq!(Vec::from_iter(seeds.of(TenantTag(7))), [7]);
    }
}
