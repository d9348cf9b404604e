//! Credit for prompts that the engine has served and that its events do not show.
//!
//! A router's keys may not be the engine's tokens: it could not render the request, or rendered it
//! wrongly. Or the engine has no events. The engine holds the prompt all the same, so the router's
//! own keys are credited. Engines evict in order of use, so once one evicts a block that it stored
//! after a request began, that request's turn has come too, and every earlier one's has passed.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::event::EngineHash;
use super::tree::Tree;
use quillpath_core::ShortHash;

const MAX_PROMPTS: usize = 1 << 16;

/// Orders requests by their arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(u64);

#[derive(Default)]
pub struct Served {
    latest: Stamp,
    /// What requests up to this one left in the cache is gone.
    evicted: Stamp,
    /// The last block of each credited prompt.
    prompts: BTreeMap<Stamp, ShortHash>,
    /// The last block of each of the engine's stores, which it evicts first, and when it came.
    tails: HashMap<EngineHash, Stamp>,
}

impl Served {
    pub fn stamp(&mut self) -> Stamp {
        self.latest.0 += 1;
        self.latest
    }

    /// Credits a prompt, and drops the oldest until no more than `capacity` blocks are.
    pub fn add(
        &mut self,
        tree: &mut Tree,
        short_hashes: &[ShortHash],
        stamp: Stamp,
        capacity: usize,
    ) {
        let Some(&last) = short_hashes.last().filter(|_| stamp > self.evicted) else { return };
        tree.serve(short_hashes, stamp);
        self.prompts.insert(stamp, last);
        while let Some((&oldest, _)) = self.prompts.first_key_value()
            && (tree.served() > capacity || self.prompts.len() > MAX_PROMPTS)
        {
            self.evict_to(tree, oldest);
        }
    }

    pub fn stored(&mut self, tail: EngineHash) {
        self.tails.insert(tail, self.latest);
    }

    pub fn removed(&mut self, tree: &mut Tree, hash: EngineHash) {
        if let Some(stamp) = self.tails.remove(&hash) {
            self.evict_to(tree, stamp);
        }
    }

    pub fn evict_to(&mut self, tree: &mut Tree, stamp: Stamp) {
        self.evicted = self.evicted.max(stamp);
        while let Some(prompt) = self.prompts.first_entry().filter(|it| *it.key() <= stamp) {
            tree.unserve(prompt.remove(), stamp);
        }
    }

    pub fn clear(&mut self) {
        *self = Self { latest: self.latest, evicted: self.latest, ..Self::default() };
    }
}
