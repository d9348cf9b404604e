//! The shape of an engine's cache, without its tokens: the runs of blocks that it stored together,
//! and how much of each it can still hit, in any of its memories.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::Stamp;
use super::event::{EngineHash, Medium};

/// Orders runs as they came, by the latest request to have arrived and then by a count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunId(pub Stamp, u32);

/// Blocks that an engine announces.
pub struct Chain<'a> {
    pub hashes: &'a [EngineHash],
    pub parent: Option<EngineHash>,
    /// 0 if the blocks need not follow each other.
    pub block_size: u32,
    pub medium: Medium,
    /// Whether a block that the medium has already is surely there twice now.
    pub adds_copies: bool,
}

#[derive(Default)]
pub struct Runs {
    runs: BTreeMap<RunId, Run>,
    blocks: HashMap<EngineHash, Block>,
    count: u32,
}

struct Run {
    parent: Option<RunId>,
    /// Each with the number of this run's blocks that precede it.
    children: Vec<(RunId, u32)>,
    /// The tokens before it, if all of its ancestors were seen.
    start: Option<u32>,
    block_size: u32,
    stored: u32,
    /// The leading blocks that are still there.
    hashes: SmallVec<[EngineHash; 1]>,
    /// The requests whose prompts may end here.
    followers: SmallVec<[Stamp; 1]>,
}

struct Block {
    run: RunId,
    index: u32,
    copies: [u16; 2],
}

/// A request's prompt can now hit only so many of the engine's tokens, or 0 if nothing that was
/// stored for it is left.
pub type Loss = (Stamp, u32);

impl Run {
    fn position(&self, blocks: u32) -> Option<u32> {
        self.start?.checked_add(blocks.checked_mul(self.block_size)?)
    }

    fn end(&self) -> Option<u32> {
        self.position(self.hashes.len() as u32)
    }
}

impl Runs {
    pub fn store(&mut self, chain: &Chain, now: Stamp) {
        let (mut parent, mut open) = (chain.parent, None);
        for &hash in chain.hashes {
            if let Some(block) = self.blocks.get_mut(&hash) {
                let copies = &mut block.copies[chain.medium as usize];
                *copies = copies.saturating_add((chain.adds_copies || *copies == 0).into());
                open = None;
            } else if chain.medium == Medium::Device {
                let id = *open.get_or_insert_with(|| self.open(parent, chain.block_size, now));
                let run = self.runs.get_mut(&id).expect("it is open");
                self.blocks.insert(hash, Block { run: id, index: run.stored, copies: [1, 0] });
                run.hashes.push(hash);
                run.stored += 1;
            }
            parent = Some(hash);
        }
    }

    fn open(&mut self, after: Option<EngineHash>, block_size: u32, now: Stamp) -> RunId {
        self.count = self.count.wrapping_add(1);
        let id = RunId(now, self.count);
        let (mut parent, mut start) = (None, after.is_none().then_some(0));
        if let Some(block) = after.and_then(|it| self.blocks.get(&it)) {
            let above = self.runs.get_mut(&block.run).expect("a block goes with its run");
            above.children.push((id, block.index + 1));
            (parent, start) = (Some(block.run), above.position(block.index + 1));
        }
        let (children, hashes, followers) = Default::default();
        let run = Run { parent, children, start, block_size, stored: 0, hashes, followers };
        self.runs.insert(id, run);
        id
    }

    /// Counts one copy less. If that was the last, returns the latest run that loses blocks.
    pub fn remove(
        &mut self,
        hash: EngineHash,
        medium: Medium,
        losses: &mut Vec<Loss>,
    ) -> Option<RunId> {
        let Block { run, index, copies } = self.blocks.get_mut(&hash)?;
        copies[medium as usize] = copies[medium as usize].saturating_sub(1);
        let first = (*copies == [0; 2]).then_some((*run, *index))?;
        let (mut cuts, mut visited) = (vec![first], 0);
        while let Some(&(id, kept)) = cuts.get(visited) {
            let run = self.runs.get_mut(&id).expect("a run leaves its parent's list as it goes");
            cuts.extend(run.children.extract_if(.., |it| it.1 > kept).map(|it| (it.0, 0)));
            visited += 1;
        }
        // Deepest first, so that followers can climb to what is left.
        for &(id, kept) in cuts.iter().rev() {
            let run = self.runs.get_mut(&id).expect("it has just been visited");
            for hash in run.hashes.drain(kept as usize..) {
                self.blocks.remove(&hash);
            }
            match kept {
                0 => self.close(id, losses),
                _ => losses.extend(run.followers.iter().map(|&it| (it, run.end().unwrap_or(0)))),
            }
        }
        cuts.into_iter().map(|(id, _)| id).max()
    }

    /// A long prompt is stored in several runs, so its request goes on to follow the one before.
    fn close(&mut self, id: RunId, losses: &mut Vec<Loss>) {
        let run = self.runs.remove(&id).expect("it has just been cut");
        let mut above = run.parent.and_then(|it| Some((it, self.runs.get_mut(&it)?)));
        above.iter_mut().for_each(|(_, above)| above.children.retain(|it| it.0 != id));
        for request in run.followers {
            let own = above.as_mut().filter(|(id, _)| id.0 >= request);
            let left = own.and_then(|(_, above)| {
                above.followers.push(request);
                above.end().min(run.start)
            });
            losses.push((request, left.unwrap_or(0)));
        }
    }

    /// Has a request follow the run that ends with the `tokens` that were computed for it, or all
    /// that do. Returns where the shortest of them ends now, and where it ended at first.
    pub fn follow(&mut self, request: Stamp, tokens: &Range<u32>) -> Option<(u32, u32)> {
        let ends_there = |run: &&mut Run| {
            // Under EAGLE decoding an engine holds one token less.
            let short = run.position(run.stored).and_then(|end| tokens.end.checked_sub(end));
            run.block_size > 0 && short.is_some_and(|short| short <= run.block_size)
        };
        let later = self.runs.range_mut(RunId(request, 0)..).map(|(_, run)| run);
        let mut found: Vec<_> = later.filter(ends_there).collect();
        // Other requests' answers pass that place too, a block at a time.
        if found.iter().any(|run| run.stored > 1) {
            found.retain(|run| run.stored > 1 || tokens.len() < 3 * run.block_size as usize);
        }
        found.iter_mut().for_each(|run| run.followers.push(request));
        found.iter().filter_map(|run| run.end().zip(run.position(run.stored))).min()
    }
}
