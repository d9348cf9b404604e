//! Which run is evicted next.
//!
//! A run is worth its hit density times what a miss on it would cost. Only leaves are ranked, and
//! the one of least worth goes, unless that would let one tenant push out another's fair share.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;

use super::returns::Returns;
use super::usage::{Origin, Usage};
use super::{Run, RunId};
use quillpath_core::wire::Paces;
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, Owner, Time};

/// Runs age, so they are ranked afresh this often, and whenever this share of the memory is new.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const REVIEW_SHARE: f32 = 1.0 / 32.0;
/// A tenant that holds more than this share of the memory, and more than an equal share, may not
/// evict from a tenant that holds less than an equal share. Below it, usefulness alone decides:
/// reserving equal shares on every worker would fill the memory with idle tenants' old blocks.
const DOMINANT_SHARE: f32 = 0.25;
/// Tenants whose blocks are mostly fresh count as one once they hold this share of the memory, since
/// several floods can each stay below the other share.
const FLOODED_SHARE: f32 = 0.5;
/// A block is fresh if it was computed here, and has had no more uses than a retry gives it.
const FRESH_USES: u8 = 2;
/// A tenant's share is kept for blocks that were used this recently.
const SHARE_LASTS: Duration = Duration::from_secs(3600);
/// The end of a prompt that can be back within this many seconds is evicted first.
const TRIM_S: f32 = 0.45;
/// A late turn counts for as much as reading so many times what can be back in time.
const LATE_COST: f32 = 1.5;

/// Orders leaves: by worth, whose bits sort as it does, and then by last use.
pub type Rank = (u32, Time);

pub struct Eviction {
    capacity: usize,
    pub returns: Returns,
    /// The blocks that relays and the lane can bring back in time.
    in_time: f32,
    leaves: BTreeSet<(Rank, RunId)>,
    tenants: HashMap<Owner, Holding>,
    /// Whose blocks were added last, and so need the room.
    pub newest: Option<Owner>,
    /// The tenants that flood the memory together, as of the last review, the largest first.
    floods: Vec<Owner>,
    reviewed: Time,
    added_since: usize,
}

#[derive(Default)]
struct Holding {
    blocks: usize,
    leaves: BTreeSet<(Rank, RunId)>,
}

impl Eviction {
    pub fn new(capacity: usize, paces: &Paces) -> Self {
        Self {
            capacity,
            returns: Returns::new(capacity),
            in_time: TRIM_S * (paces.peer + paces.compute) / BLOCK_TOKENS as f32,
            leaves: BTreeSet::new(),
            tenants: HashMap::default(),
            newest: None,
            floods: Vec::new(),
            reviewed: Time::ZERO,
            added_since: 0,
        }
    }

    pub fn holds(&self, owner: Owner) -> bool {
        self.tenants.contains_key(&owner)
    }

    pub fn added(&mut self, owner: Owner, blocks: usize) {
        self.tenants.entry(owner).or_default().blocks += blocks;
        self.newest = Some(owner);
        self.added_since += blocks;
    }

    /// `run` must be a leaf.
    pub fn removed(&mut self, now: Time, id: RunId, run: &Run) {
        self.withdraw(id, run);
        self.returns.left(now, &run.usage, run.keys.len());
        let holding = self.holding(run.owner);
        holding.blocks -= run.keys.len();
        if holding.blocks == 0 {
            self.tenants.remove(&run.owner);
        }
    }

    /// `run` has become a leaf that nothing pins.
    pub fn offer(&mut self, now: Time, id: RunId, run: &mut Run) {
        run.rank = (self.worth(now, run).to_bits(), run.usage.last);
        self.leaves.insert((run.rank, id));
        self.holding(run.owner).leaves.insert((run.rank, id));
    }

    pub fn withdraw(&mut self, id: RunId, run: &Run) {
        self.leaves.remove(&(run.rank, id));
        self.holding(run.owner).leaves.remove(&(run.rank, id));
    }

    pub fn victim(&self, now: Time, runs: &slab::Slab<Run>) -> Option<RunId> {
        let &(_, least) = self.leaves.first()?;
        let equal_share = self.capacity / self.tenants.len();
        let run = &runs[least as usize];
        let is_protected =
            self.tenants[&run.owner].blocks <= equal_share && run.usage.age(now) < SHARE_LASTS;
        let dominant = equal_share.max((DOMINANT_SHARE * self.capacity as f32) as usize);
        let newest = self.newest.and_then(|owner| self.tenants.get(&owner));
        let floods = self.floods.iter().filter_map(|owner| self.tenants.get(owner));
        let mut instead = (newest.filter(|it| it.blocks > dominant).into_iter())
            .chain(floods.filter(|it| it.blocks > equal_share));
        let other = is_protected.then(|| instead.find_map(|it| it.leaves.first())).flatten();
        Some(other.map_or(least, |&(_, id)| id))
    }

    fn find_floods(&self, runs: &slab::Slab<Run>) -> Vec<Owner> {
        let mut fresh = HashMap::<Owner, usize>::default();
        for (_, Run { owner, keys, usage, .. }) in runs {
            if usage.origin == Origin::Computed && usage.uses <= FRESH_USES {
                *fresh.entry(*owner).or_default() += keys.len();
            }
        }
        let blocks = |owner: &Owner| self.tenants[owner].blocks;
        fresh.retain(|owner, fresh| 2 * *fresh > blocks(owner));
        let mut floods = Vec::from_iter(fresh.into_keys());
        if floods.iter().map(blocks).sum::<usize>() as f32 <= FLOODED_SHARE * self.capacity as f32 {
            floods.clear();
        }
        floods.sort_unstable_by_key(|owner| (std::cmp::Reverse(blocks(owner)), *owner));
        floods
    }

    /// Learns from what has happened since the last review and ranks the leaves again, if that is due.
    pub fn review(&mut self, now: Time, runs: &mut slab::Slab<Run>, blocks: usize) {
        let (elapsed, share) = (now - self.reviewed, REVIEW_SHARE * self.capacity as f32);
        let room = self.capacity.saturating_sub(blocks) as f32;
        let is_due = elapsed >= REVIEW_INTERVAL || self.added_since as f32 >= share.max(128.0);
        if room >= share || !is_due {
            return;
        }
        (self.reviewed, self.added_since) = (now, 0);
        self.floods = self.find_floods(runs);
        self.returns.fit(now, elapsed, runs.iter().map(|(_, run)| (&run.usage, run.keys.len())));
        for (id, run) in runs.iter_mut().filter(|(_, run)| run.is_evictable()) {
            if run.rank.0 != self.worth(now, run).to_bits() {
                self.withdraw(id as RunId, run);
                self.offer(now, id as RunId, run);
            }
        }
    }

    fn worth(&self, now: Time, run: &Run) -> f32 {
        self.returns.density(now, &run.usage) * self.miss_cost(run.start, &run.usage)
    }

    /// In units of a block's read from the store. The end of a prompt is cheap to lose, since it can
    /// be back in time. The whole head must stay to avoid one late turn, so a short one is worth more.
    fn miss_cost(&self, position: u32, usage: &Usage) -> f32 {
        let head = usage.prompt_blocks as f32 - self.in_time;
        let is_late = (position as f32) < head && !usage.has_notice;
        let late_cost = LATE_COST * self.in_time / head.max(CHUNK_BLOCKS as f32);
        1.0 + if is_late { late_cost } else { 0.0 }
    }

    fn holding(&mut self, owner: Owner) -> &mut Holding {
        self.tenants.get_mut(&owner).expect("a tenant is known while it has a run")
    }
}
