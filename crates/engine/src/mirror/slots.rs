//! The cache of an engine whose requests share no blocks, as llama.cpp's do not.
//!
//! Each request runs in a slot, which keeps its prompt afterwards or saves it to the host's memory.
//! The next request that continues that prompt takes it over, so nobody else can hit it meanwhile.
//! Only prompts that are not in use are therefore credited.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::Stamp;
use super::tree::Tree;
use quillpath_core::ShortHash;

/// Each arrival is compared with every idle prompt.
const MAX_IDLE: usize = 1024;

/// Prompts, by the request that last used each.
#[derive(Default)]
pub struct Slots {
    idle: BTreeMap<Stamp, Vec<ShortHash>>,
    busy: HashMap<Stamp, Vec<ShortHash>>,
}

impl Slots {
    /// The idle prompt that a request would take over, and the blocks that they share. llama.cpp
    /// first saves one of which less than half is wanted, and may not load it for so little.
    pub fn find(&self, short_hashes: &[ShortHash]) -> Option<(usize, Stamp)> {
        let shared = self.idle.iter().filter_map(|(&stamp, idle)| {
            let half = idle.len().div_ceil(2);
            (short_hashes.get(half - 1) == Some(&idle[half - 1]))
                .then(|| (idle.iter().zip(short_hashes).take_while(|(a, b)| a == b).count(), stamp))
        });
        shared.max()
    }

    pub fn ending_with(&self, block: ShortHash) -> Option<Stamp> {
        self.idle.iter().rfind(|(_, idle)| idle.last() == Some(&block)).map(|it| *it.0)
    }

    pub fn take(&mut self, tree: &mut Tree, short_hashes: &[ShortHash], stamp: Stamp) {
        let taken = self.find(short_hashes).and_then(|(_, idle)| self.withdraw(tree, idle));
        self.busy.insert(stamp, taken.unwrap_or_default());
    }

    pub fn computed(&mut self, short_hashes: &[ShortHash], stamp: Stamp) {
        self.busy.entry(stamp).and_modify(|held| short_hashes.clone_into(held));
    }

    /// Credits what a request leaves, and drops the oldest prompts until `capacity` blocks hold
    /// the rest. Returns whether it left anything.
    pub fn release(&mut self, tree: &mut Tree, stamp: Stamp, capacity: usize) -> bool {
        let Some(held) = self.busy.remove(&stamp).filter(|it| !it.is_empty()) else { return false };
        let mut parent = None;
        held.iter().for_each(|&short_hash| tree.hold(parent.replace(short_hash), short_hash));
        tree.serve(&held, stamp);
        self.idle.insert(stamp, held);
        while let Some((&oldest, _)) = self.idle.first_key_value()
            && (self.idle.len() > MAX_IDLE
                || self.idle.values().map(Vec::len).sum::<usize>() > capacity)
        {
            self.withdraw(tree, oldest);
        }
        true
    }

    pub fn evict_to(&mut self, tree: &mut Tree, stamp: Stamp) {
        while let Some((&oldest, _)) = self.idle.first_key_value().filter(|it| *it.0 <= stamp) {
            self.withdraw(tree, oldest);
        }
    }

    fn withdraw(&mut self, tree: &mut Tree, stamp: Stamp) -> Option<Vec<ShortHash>> {
        let held = self.idle.remove(&stamp)?;
        held.iter().rev().for_each(|&short_hash| tree.release(short_hash));
        Some(held)
    }
}
