//! The cache groups of a hybrid model that keep only a sliding window, or a recurrent state.
//!
//! Such a model hits at a position only if every one of them has what precedes that position.
//! They name blocks by the same hashes as the group with full attention, and evict on their own.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};

use super::event::{EngineHash, Medium, Windowed};

#[derive(Default)]
pub struct Windows {
    groups: HashMap<u64, Group>,
    /// The blocks at which a hit may have been lost since credit was last trimmed.
    pub disturbed: HashSet<EngineHash>,
}

#[derive(Default)]
struct Group {
    /// A hit needs so many tokens before it, and its last block in any case.
    window: usize,
    block_size: usize,
    copies: HashMap<EngineHash, [u32; 2]>,
}

impl Windows {
    pub fn is_hybrid(&self) -> bool {
        !self.groups.is_empty()
    }

    pub fn store(&mut self, event: &Windowed) {
        let group = self.groups.entry(event.group).or_default();
        let on_device = event.medium == Medium::Device;
        group.window = group.window.max(event.window);
        if on_device {
            group.block_size = group.block_size.max(event.block_size);
        }
        for &hash in &event.hashes {
            let copies = &mut group.copies.entry(hash).or_default()[event.medium as usize];
            // Only the device holds a block twice.
            *copies = if on_device { *copies + 1 } else { 1 };
        }
    }

    pub fn remove(&mut self, group: u64, hash: EngineHash, medium: Medium) {
        let Some(group) = self.groups.get_mut(&group) else { return };
        let Entry::Occupied(mut entry) = group.copies.entry(hash) else { return };
        let copies = &mut entry.get_mut()[medium as usize];
        *copies = copies.saturating_sub(1);
        if *entry.get() == [0; 2] {
            entry.remove();
            self.disturbed.insert(hash);
        }
    }

    /// The blocks for lack of which the engine cannot hit at the end of a chain, one at most for
    /// each group. `chain` runs from there towards the root, with the position where each ends.
    pub fn gaps(
        &self,
        chain: impl Iterator<Item = (EngineHash, usize)> + Clone,
    ) -> impl Iterator<Item = EngineHash> {
        let point = chain.clone().next().map_or(0, |(_, end)| end);
        self.groups.values().filter_map(move |group| {
            let near = chain
                .clone()
                .take_while(|&(_, end)| end == point || end + group.window > point + 1);
            // A group's blocks may be larger than the chain's.
            let needed =
                near.filter(|&(_, end)| end == point || end.is_multiple_of(group.block_size));
            needed.map(|(hash, _)| hash).find(|hash| !group.copies.contains_key(hash))
        })
    }
}
