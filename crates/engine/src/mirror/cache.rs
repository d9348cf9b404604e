//! An engine's blocks, whatever their size, and which of our 16-token blocks each stands for.

use std::collections::hash_map::Entry;
use std::iter::successors;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::event::{EngineEvent, EngineHash, Medium, Salt, Stored};
use super::runs::Chain;
use super::salt::Salts;
use super::served::Served;
use super::slots::Slots;
use super::tree::Tree;
use super::windows::Windows;
use quillpath_core::{BLOCK_TOKENS, BlockKey, ShortHash};

/// So many doubted blocks are kept, however few others there are.
const FEW_DOUBTED: usize = 256;

/// Follows an engine's events. It may credit less than the engine holds, never more.
#[derive(Default)]
pub struct Cache {
    blocks: HashMap<EngineHash, Box<Block>>,
    /// Blocks whose sure copies have all gone, but not their doubtful ones. They earn no credit
    /// until the engine builds on them.
    doubted: HashMap<EngineHash, Box<Block>>,
    /// Blocks that left ahead of their descendants, and those of them that have come back since
    /// the last [`Self::mend`].
    holes: HashSet<EngineHash>,
    filled: Vec<EngineHash>,
    /// The cache group with full attention that is followed. Any others evict alike.
    group: Option<u64>,
    windows: Windows,
    /// The engine holds each block once, however often it announces it.
    pub is_radix_tree: bool,
    pub block_size: usize,
    pub tree: Tree,
    pub served: Served,
    pub slots: Slots,
}

/// Where our chain of keys stands after a whole number of our blocks. An engine's blocks may be
/// single tokens, so all that end before the next of ours share one of these.
struct Stem {
    key: BlockKey,
    /// Our blocks that end within the engine's block that made this, and the one before them.
    short_hashes: SmallVec<[ShortHash; 2]>,
    after: Option<ShortHash>,
    /// The tokens that follow, short of a whole block. Each sharer has some leading part of them.
    rest: Box<[u32]>,
}

struct Block {
    parent: Option<EngineHash>,
    stem: Arc<Stem>,
    has_made_stem: bool,
    /// The tokens up to its end.
    end: u32,
    /// Our blocks that take tokens from this one and end within a descendant.
    feeds: SmallVec<[ShortHash; 1]>,
    /// By [`Medium`].
    copies: [u32; 2],
    /// Stores on the device that may have been further copies, or only hits announced again.
    doubtful: u32,
}

impl Block {
    /// Our blocks that end within this one.
    fn short_hashes(&self) -> &[ShortHash] {
        if self.has_made_stem { &self.stem.short_hashes } else { &[] }
    }

    /// The last of our blocks that ends within this one or before it.
    fn last(&self) -> Option<ShortHash> {
        self.stem.short_hashes.last().copied().or(self.stem.after)
    }

    /// Its chain's tokens after that.
    fn rest(&self) -> &[u32] {
        &self.stem.rest[..self.end as usize % BLOCK_TOKENS]
    }

    fn discredit(&self, tree: &mut Tree) {
        self.feeds.iter().for_each(|&short_hash| tree.remove(short_hash));
        self.short_hashes().iter().rev().for_each(|&short_hash| tree.release(short_hash));
    }
}

impl Cache {
    pub fn apply(&mut self, event: &EngineEvent, salts: &Salts) {
        match event {
            EngineEvent::Stored(stored) => {
                // A connector's copies do not say of which kind their group is.
                if stored.medium == Medium::Device {
                    self.group.get_or_insert(stored.group);
                }
                if self.group == Some(stored.group) {
                    self.store(stored, salts);
                }
            }
            EngineEvent::Windowed(windowed) => {
                self.windows.store(windowed);
                let Some(&tail) = windowed.hashes.last() else { return };
                self.restore(tail, false);
                if self.group.is_none() {
                    let (hashes, medium) = (&[tail], windowed.medium);
                    self.served.stored(&Chain {
                        hashes,
                        parent: None,
                        block_size: 0,
                        medium,
                        adds_copies: false,
                    });
                }
            }
            EngineEvent::Removed { hashes, medium, group } => {
                for &hash in hashes {
                    self.windows.remove(*group, hash, *medium);
                    // A model may have no group with full attention.
                    if self.group.is_none_or(|followed| followed == *group) {
                        self.remove(hash, *medium);
                    }
                }
            }
            EngineEvent::Cleared => self.clear(),
        }
    }

    #[cfg(test)]
    pub fn remembered(&self) -> usize {
        self.blocks.len() + self.doubted.len()
    }

    pub fn clear(&mut self) {
        (self.blocks, self.doubted, self.group, self.windows, self.slots) = Default::default();
        (self.holes, self.filled) = Default::default();
        self.tree.clear();
        self.served.clear();
    }

    /// Credits again what hangs from the blocks that have come back. Blocks do not know their
    /// children, so it takes a pass over all.
    pub fn mend(&mut self) {
        if self.filled.is_empty() && self.holes.len() <= self.blocks.len().max(FEW_DOUBTED) {
            return;
        }
        let mut children = HashMap::<EngineHash, SmallVec<[EngineHash; 2]>>::default();
        for (&hash, block) in &self.blocks {
            block.parent.into_iter().for_each(|it| children.entry(it).or_default().push(hash));
        }
        self.holes = children.keys().copied().filter(|it| !self.blocks.contains_key(it)).collect();
        let mut next = std::mem::take(&mut self.filled);
        while let Some(hash) = next.pop() {
            self.restore(hash, false);
            let is_credited = |it: &Block| it.last().is_none_or(|last| self.tree.contains(last));
            if self.blocks.get(&hash).is_some_and(|it| is_credited(it)) {
                next.extend(children.remove(&hash).into_iter().flatten());
                self.windows.disturbed.extend(self.windows.is_hybrid().then_some(hash));
            }
        }
    }

    /// Cuts a hybrid model's chains back to where it can still hit. Windows come and go while a
    /// request runs, so only an eviction has a chain cut. It takes a pass over all blocks.
    pub fn trim(&mut self) {
        let disturbed = std::mem::take(&mut self.windows.disturbed);
        if disturbed.is_empty() {
            return;
        }
        let Self { blocks, tree, windows, .. } = self;
        let is_credited = |block: &Block| block.last().is_some_and(|last| tree.contains(last));
        let all = blocks.iter().map(|(hash, block)| (hash, &**block));
        let credited: Vec<_> = all.filter(|(_, block)| is_credited(block)).collect();
        let mut children = HashMap::<EngineHash, u32>::default();
        for parent in credited.iter().filter_map(|(_, block)| block.parent) {
            *children.entry(parent).or_default() += 1;
        }
        let leaves: Vec<_> =
            credited.into_iter().filter(|it| !children.contains_key(it.0)).collect();
        let chain = |from| {
            let entry = |hash| blocks.get_key_value(&hash).map(|(hash, block)| (hash, &**block));
            let parent = move |&(_, block): &(_, &Block)| entry(block.parent?);
            // The length rules out a cycle, which only colliding hashes could make.
            successors(Some(from), parent).take(blocks.len())
        };
        for leaf in leaves {
            let (mut useless, mut was_evicted) = (Vec::new(), false);
            for (hash, block) in chain(leaf).take_while(|it| children.get(it.0) <= Some(&1)) {
                let ends = chain((hash, block)).map(|(&hash, block)| (hash, block.end as usize));
                let mut gaps = windows.gaps(ends).peekable();
                if gaps.peek().is_none() {
                    break;
                }
                was_evicted |= gaps.chain([*hash]).any(|it| disturbed.contains(&it));
                useless.push(block);
            }
            let Some(top) = useless.last().filter(|_| was_evicted) else { continue };
            top.parent
                .and_then(|it| children.get_mut(&it))
                .into_iter()
                .for_each(|count| *count -= 1);
            useless.into_iter().for_each(|block| block.discredit(tree));
        }
    }

    fn store(&mut self, event: &Stored, salts: &Salts) {
        let on_device = event.medium == Medium::Device;
        // Only the device holds a block twice. vLLM announces a hit again from its root. But so it
        // stores a prompt that it computed again on purpose, as for `prompt_logprobs`.
        let may_add_copies = on_device && !self.is_radix_tree;
        let adds_copies = may_add_copies && event.parent.is_some();
        if on_device {
            self.block_size = self.block_size.max(event.block_size);
        }
        // vLLM names the start of a large block too, and removes that name as the block fills.
        if !on_device || event.block_size == self.block_size {
            let Stored { ref hashes, parent, medium, .. } = *event;
            let block_size = self.block_size as u32;
            self.served.stored(&Chain { hashes, parent, block_size, medium, adds_copies });
        }
        let mut parent = event.parent;
        if let Some(parent) = parent {
            self.restore(parent, on_device);
        }
        for (index, &hash) in event.hashes[..event.plain].iter().enumerate() {
            self.filled.extend(self.holes.take(&hash));
            self.blocks.extend(self.doubted.remove_entry(&hash));
            if let Some(block) = self.blocks.get_mut(&hash) {
                match &mut block.copies[event.medium as usize] {
                    copies @ 0 => *copies = 1,
                    copies if adds_copies => *copies += 1,
                    _ => block.doubtful += u32::from(may_add_copies),
                }
                self.restore(hash, false);
            } else if let Some(mut block) = self.derive(event, index, parent, salts) {
                block.copies[event.medium as usize] = 1;
                self.blocks.insert(hash, block);
                self.credit(hash, true);
            }
            parent = Some(hash);
        }
    }

    /// Describes an event's block in our terms, if its tokens and its whole ancestry are known.
    fn derive(
        &self,
        event: &Stored,
        index: usize,
        parent: Option<EngineHash>,
        salts: &Salts,
    ) -> Option<Box<Block>> {
        // Connectors announce their copies with no salt, whoever the prompt belongs to.
        if event.medium != Medium::Device && !matches!(event.salt, Salt::Given(_)) {
            return None;
        }
        let size = event.block_size.max(1);
        let (tokens, later) = event.tokens.get(index * size..)?.split_at_checked(size)?;
        let above = match parent {
            Some(parent) => Some(&**self.blocks.get(&parent)?),
            None => None,
        };
        let end = above.map_or(0, |it| it.end).checked_add(size.try_into().ok()?)?;
        let mut rest = [above.map_or(&[][..], Block::rest), tokens].concat();
        let shared = above.map(|it| &it.stem).filter(|stem| stem.rest.starts_with(&rest));
        let stem = match shared {
            Some(stem) => stem.clone(),
            None => {
                let mut key =
                    above.map_or_else(|| salts.root(&event.salt), |it| Some(it.stem.key))?;
                let short_hashes: SmallVec<_> =
                    key.chain(&rest).inspect(|&k| key = k).map(BlockKey::short_hash).collect();
                rest.drain(..short_hashes.len() * BLOCK_TOKENS);
                let room = (BLOCK_TOKENS - 1 - rest.len()) / size * size;
                rest.extend(later.iter().take(room));
                let after = above.and_then(Block::last);
                Arc::new(Stem { key, short_hashes, after, rest: rest.into() })
            }
        };
        let (has_made_stem, feeds) = (shared.is_none(), SmallVec::new());
        Some(Box::new(Block {
            parent,
            stem,
            has_made_stem,
            end,
            feeds,
            copies: [0; 2],
            doubtful: 0,
        }))
    }

    /// Credits a block and its ancestors again, if they lost credit when an earlier block left
    /// ahead of them and that block is back. A block that `is_in_use` proves them all to be there.
    fn restore(&mut self, hash: EngineHash, is_in_use: bool) {
        let mut lost = Vec::new();
        let mut next = Some(hash);
        while let Some(hash) = next {
            if is_in_use && let Some(mut block) = self.doubted.remove(&hash) {
                (block.copies[Medium::Device as usize], block.doubtful) = (1, block.doubtful - 1);
                self.filled.extend(self.holes.take(&hash));
                self.blocks.insert(hash, block);
            }
            // The length rules out a cycle, which only colliding hashes could make.
            let Some(block) = self.blocks.get(&hash).filter(|_| lost.len() <= self.blocks.len())
            else {
                return;
            };
            if block.last().is_none_or(|last| self.tree.contains(last)) {
                break;
            }
            lost.push(hash);
            next = block.parent;
        }
        lost.into_iter().rev().for_each(|hash| self.credit(hash, false));
    }

    fn credit(&mut self, hash: EngineHash, is_new: bool) {
        let block = &self.blocks[&hash];
        let (Some(&first), mut above) = (block.short_hashes().first(), block.parent) else {
            return;
        };
        // The first of our blocks may begin in ancestors, and must go when any of them does.
        for _ in 1..BLOCK_TOKENS {
            let Some(hash) = above else { break };
            let Some(ancestor) = self.blocks.get_mut(&hash) else { return };
            if ancestor.rest().is_empty() {
                break;
            }
            ancestor
                .feeds
                .retain(|&mut short_hash| short_hash != first && self.tree.contains(short_hash));
            ancestor.feeds.push(first);
            above = ancestor.parent.filter(|_| ancestor.short_hashes().is_empty());
        }
        let block = &self.blocks[&hash];
        let mut after = block.stem.after;
        for &short_hash in block.short_hashes() {
            if is_new || !self.tree.contains(short_hash) {
                self.tree.hold(after, short_hash);
            }
            after = Some(short_hash);
        }
    }

    fn remove(&mut self, hash: EngineHash, medium: Medium) {
        self.served.removed(&mut self.tree, hash, medium);
        let Some(block) = self.blocks.get_mut(&hash).or(self.doubted.get_mut(&hash)) else {
            return;
        };
        match &mut block.copies[medium as usize] {
            0 if medium == Medium::Device => block.doubtful = block.doubtful.saturating_sub(1),
            copies => *copies = copies.saturating_sub(1),
        }
        if block.doubtful == 0 {
            self.doubted.remove(&hash);
        }
        if let Entry::Occupied(entry) = self.blocks.entry(hash)
            && entry.get().copies == [0; 2]
        {
            let (block, credited) = (entry.remove(), self.tree.len());
            block.discredit(&mut self.tree);
            let lost = credited - self.tree.len();
            // It may have been the middle of a prompt that was only served.
            for stump in [block.stem.after, block.last()].into_iter().flatten() {
                self.served.prune(&mut self.tree, stump);
            }
            // A radix tree evicts only whole ends, in whatever order it names their blocks.
            if lost > block.short_hashes().len() && !self.is_radix_tree {
                self.holes.insert(hash);
            }
            self.windows.disturbed.extend(block.parent.filter(|_| self.windows.is_hybrid()));
            // A hit that was only announced again is never removed a second time.
            if self.doubted.len() > self.blocks.len().max(FEW_DOUBTED) {
                self.doubted.clear();
            }
            if block.doubtful > 0 {
                self.doubted.insert(hash, block);
            }
        }
    }
}
