//! Credit for prompts that the engine has served and that its events do not show.
//!
//! A router's keys may not be the engine's tokens: it could not render the request, or rendered it
//! wrongly. Or the engine has no events. The engine holds the prompt all the same, so the router's
//! own keys are credited.
//!
//! The engine's count of a prompt's tokens tells which of its [runs](Runs) is that prompt's end,
//! and credit then shrinks with that run. Any other prompt goes by the order of use, in which
//! engines evict: once one loses a block that it stored after the request began, its turn has come.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;

use super::event::{EngineHash, Medium};
use super::runs::{Chain, Runs};
use super::tree::Tree;
use quillpath_core::{ShortHash, Time};

const MAX_PROMPTS: usize = 1 << 16;

/// Orders requests by their arrival, and is about the time of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(pub(super) Time);

#[derive(Default)]
pub struct Served {
    latest: Stamp,
    /// What requests up to this one left in the cache has had its turn to go.
    evicted: Stamp,
    /// What requests up to this one left is surely gone.
    cleared: Stamp,
    /// The date of a prompt that has missed, and that of the request which found so.
    suspicion: Option<(Stamp, Stamp)>,
    prompts: BTreeMap<Stamp, Prompt>,
    /// How many of them are credited up to each block.
    ends: HashMap<ShortHash, u32>,
    /// Those that go by the order of use.
    in_order: BTreeSet<Stamp>,
    /// The same by their last blocks. Of equal prompts only the latest is kept.
    in_order_ends: HashMap<ShortHash, Stamp>,
    /// Those whose events may still be on their way, with the tokens that were computed for them:
    /// from before the last probe's reply, and from after it.
    awaited: [Vec<(Stamp, Range<u32>)>; 2],
    runs: Runs,
}

struct Prompt {
    /// The last block that is credited.
    last: ShortHash,
    blocks: u32,
    /// The same length in the engine's tokens, once its run is known.
    tokens: u32,
}

impl Served {
    pub fn stamp(&mut self) -> Stamp {
        self.latest.0 += Duration::from_micros(1);
        self.latest
    }

    pub fn keep_time(&mut self, now: Time) {
        self.latest = self.latest.max(Stamp(now));
    }

    pub fn ends_at(&self, block: ShortHash) -> bool {
        self.ends.contains_key(&block)
    }

    /// A `request` has hit or missed the prompt that was `served` then. Returns the date up to which
    /// the engine has evicted, if that is now shown.
    ///
    /// One session can miss for reasons of its own, as when the engine's template writes its opening
    /// anew. So it takes two, with no hit on an older prompt in between.
    pub fn witness(&mut self, served: Stamp, request: Stamp, is_miss: bool) -> Option<Stamp> {
        if !is_miss {
            self.suspicion.take_if(|&mut (suspect, _)| served <= suspect);
            return None;
        }
        let (suspect, found) = self.suspicion.replace((served, request))?;
        (served != suspect && served < found).then_some(served.min(suspect))
    }

    /// Credits a prompt, and drops the oldest until they fit `capacity` blocks. `computed` is the
    /// prompt's end, in the engine's tokens.
    pub fn add(
        &mut self,
        tree: &mut Tree,
        short_hashes: &[ShortHash],
        stamp: Stamp,
        computed: Option<Range<u32>>,
        capacity: usize,
    ) {
        let is_due = stamp <= if computed.is_some() { self.cleared } else { self.evicted };
        let Some(&last) = short_hashes.last().filter(|_| !is_due) else { return };
        tree.serve(short_hashes, stamp);
        *self.ends.entry(last).or_default() += 1;
        self.forget(tree, stamp);
        self.prompts.insert(stamp, Prompt { last, blocks: short_hashes.len() as u32, tokens: 0 });
        match computed {
            Some(computed) => self.awaited[1].push((stamp, computed)),
            None => self.put_in_order(tree, stamp),
        }
        while let Some((&oldest, _)) = self.prompts.first_key_value()
            && (tree.served() > capacity || self.prompts.len() > MAX_PROMPTS)
        {
            self.forget(tree, oldest);
        }
        if self.awaited[1].len() > MAX_PROMPTS {
            self.probed(tree);
        }
    }

    fn put_in_order(&mut self, tree: &mut Tree, stamp: Stamp) {
        let last = self.prompts[&stamp].last;
        let equal = self.in_order_ends.get(&last).copied();
        equal.inspect(|&it| self.forget(tree, stamp.min(it)));
        let latest = stamp.max(equal.unwrap_or(stamp));
        self.in_order.insert(latest);
        self.in_order_ends.insert(last, latest);
    }

    /// Every event from before the last such call has now been applied.
    pub fn probed(&mut self, tree: &mut Tree) {
        self.awaited.swap(0, 1);
        for (stamp, computed) in std::mem::take(&mut self.awaited[1]) {
            // A request that has been credited again goes by its latest record.
            let Some(prompt) =
                self.prompts.get_mut(&stamp).filter(|_| !self.in_order.contains(&stamp))
            else {
                continue;
            };
            match self.runs.follow(stamp, &computed) {
                Some((left, stored)) => {
                    prompt.tokens = stored;
                    self.shorten(tree, stamp, left);
                }
                None => self.put_in_order(tree, stamp),
            }
        }
        self.evict_to(tree, self.evicted);
    }

    pub fn stored(&mut self, chain: &Chain) {
        self.runs.store(chain, self.latest);
    }

    pub fn removed(&mut self, tree: &mut Tree, hash: EngineHash, medium: Medium) {
        let mut losses = Vec::new();
        let Some(run) = self.runs.remove(hash, medium, &mut losses) else { return };
        for (stamp, left) in losses {
            self.shorten(tree, stamp, left);
        }
        self.evict_to(tree, run.0);
    }

    pub fn evict_to(&mut self, tree: &mut Tree, stamp: Stamp) {
        self.evicted = self.evicted.max(stamp);
        while let Some(&oldest) = self.in_order.first().filter(|&&it| it <= stamp) {
            self.forget(tree, oldest);
        }
    }

    /// Credits the same share of a prompt's keys as the engine has `left` of its tokens.
    fn shorten(&mut self, tree: &mut Tree, stamp: Stamp, left: u32) {
        let Some(prompt) = self.prompts.get_mut(&stamp).filter(|_| !self.in_order.contains(&stamp))
        else {
            return;
        };
        let blocks = u64::from(prompt.blocks) * u64::from(left) / u64::from(prompt.tokens.max(1));
        let before = prompt.last;
        match tree.last_within(before, blocks as u32) {
            Some(last) if last == before => return,
            Some(last) => {
                *self.ends.entry(last).or_default() += 1;
                prompt.last = last;
                self.release(tree, before);
            }
            None => self.forget(tree, stamp),
        }
        // A repeat of this prompt stored nothing, and so has no run of its own.
        if let Some(&repeat) = self.in_order_ends.get(&before) {
            self.forget(tree, repeat);
        }
    }

    fn forget(&mut self, tree: &mut Tree, stamp: Stamp) {
        let Some(prompt) = self.prompts.remove(&stamp) else { return };
        if self.in_order.remove(&stamp) {
            self.in_order_ends.remove(&prompt.last);
        }
        self.release(tree, prompt.last);
    }

    fn release(&mut self, tree: &mut Tree, last: ShortHash) {
        match self.ends.get_mut(&last) {
            Some(prompts @ 2..) => *prompts -= 1,
            _ => {
                self.ends.remove(&last);
                self.prune(tree, last);
            }
        }
    }

    /// Drops the blocks up to `last` that no longer lead to the end of any prompt.
    pub fn prune(&self, tree: &mut Tree, last: ShortHash) {
        tree.unserve(last, |it| self.ends.contains_key(&it));
    }

    /// No request has reached the engine yet, so those that wait have lost nothing.
    pub fn begin(&mut self) {
        (self.evicted, self.cleared) = Default::default();
    }

    pub fn clear(&mut self) {
        let latest = self.latest;
        *self = Self { latest, evicted: latest, cleared: latest, ..Self::default() };
    }
}
