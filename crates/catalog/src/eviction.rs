//! Which run is evicted next.
//!
//! A tenant that holds less than an equal share of the store loses nothing to one whose blocks are
//! mostly used once. One whose blocks are mostly reused may take up to half of that share, in blocks
//! that have lain unused for an hour or two. Otherwise small tenants would keep what they have finished
//! with, while a large one computes its contexts again. One that has had to compute evicted blocks
//! again may take that half at any age, and all that idle tenants hold.
//!
//! Among the tenants that may lose, runs that were used once go first while they fill over half of
//! what those tenants hold, and otherwise the least recently used run goes. So no flood of new prompts
//! takes the half that has proved useful, and new runs always have room to prove themselves.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use foldhash::HashMap;
use slab::Slab;

use super::pages::Pages;
use quillpath_core::Owner;
use quillpath_core::wire::Label;

const NONE: u32 = u32::MAX;
/// A tenant that has used nothing for this long has no share, or tenants that have left would hold
/// the store for ever.
const IDLE_HOURS: u8 = 24;

/// What a write has shown of its tenant's need for room.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RoomClaim {
    New,
    /// Most of the tenant's blocks have been reused.
    Reused,
    /// These very blocks were evicted, and then needed.
    Missed,
}

/// One for each of the catalog's slots.
#[derive(Clone, Copy, Default)]
struct Entry {
    used: u64,
    account: u32,
    /// Its own slot, if it is among the [dated](Queue::dated).
    newer: u32,
    older: u32,
    /// In three bytes, so that an entry takes 24.
    weight: [u8; 3],
    reused: bool,
}

pub(super) const MAX_WEIGHT: u64 = (1 << 24) - 1;

impl Entry {
    fn blocks(self) -> u64 {
        let [low, middle, high] = self.weight;
        u32::from_le_bytes([low, middle, high, 0]).into()
    }
}

struct Queue {
    newest: u32,
    oldest: u32,
    /// Other stores' runs, by their last use there. Finding their places in the list would take a walk.
    dated: BTreeSet<(u64, Reverse<u32>)>,
}

/// What one tenant holds. It is closed when that is nothing.
struct Account {
    owner: Option<Owner>,
    runs: u64,
    blocks: u64,
    reused_blocks: u64,
    /// The runs that were used once, and those that were used again.
    queues: [Queue; 2],
    idle_hours: u8,
    /// [`Eviction::added`] at its last use.
    used_at: u64,
}

/// The lowest goes first: whether the run is spared for having been reused, and its last use.
type Worth = (bool, u64);

/// The accounts that may lose runs. The list is made anew after as many evictions as there are
/// accounts, so each eviction pays for one of them.
#[derive(Default)]
struct Candidates {
    heap: BinaryHeap<Reverse<(Worth, u32)>>,
    evictions_left: usize,
    /// The store is shared in so many equal parts.
    parts: u64,
}

/// Touch a run before its ancestors, which then outlast it.
#[derive(Default)]
pub(super) struct Eviction {
    entries: Pages<Entry>,
    accounts: Slab<Account>,
    by_owner: HashMap<Option<Owner>, u32>,
    blocks: u64,
    reused_blocks: u64,
    /// Those of both counts that were within tenants' shares, when candidates were last listed.
    sheltered: (u64, u64),
    /// Grows with each use, and keeps up with the nanoseconds of Unix time if it is told that.
    clock: u64,
    /// The clock when the last two hours ended, the earlier first.
    hours: [u64; 2],
    /// The blocks that have ever been added.
    added: u64,
    /// For each [`RoomClaim`].
    candidates: [Candidates; 3],
    /// The account that had the most runs when that was last asked.
    most_runs: usize,
}

impl Eviction {
    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn reused_blocks(&self) -> u64 {
        self.reused_blocks
    }

    pub fn label(&self, slot: u32) -> Label {
        let entry = &self.entries[slot];
        Label { owner: self.accounts[entry.account as usize].owner, reused: entry.reused }
    }

    pub fn weight(&self, slot: u32) -> u64 {
        self.entries[slot].blocks()
    }

    /// Grows with each use of any run.
    pub fn last_use(&self, slot: u32) -> u64 {
        self.entries[slot].used
    }

    pub fn owners(&self) -> impl Iterator<Item = Option<Owner>> + '_ {
        self.accounts.iter().map(|(_, account)| account.owner)
    }

    pub fn holdings(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.accounts.iter().filter_map(|(_, account)| Some((account.owner?, account.blocks)))
    }

    pub fn oldest_of(&self, owner: Option<Owner>) -> Option<u32> {
        Some(self.next_of(&self.accounts[*self.by_owner.get(&owner)? as usize]).1)
    }

    pub fn add(&mut self, slot: u32, weight: u64, label: Label) {
        let account = *self.by_owner.entry(label.owner).or_insert_with(|| {
            let queues =
                [(); 2].map(|()| Queue { newest: NONE, oldest: NONE, dated: BTreeSet::new() });
            let (owner, blocks) = (label.owner, 0);
            let account = Account {
                owner,
                runs: 0,
                blocks,
                reused_blocks: 0,
                queues,
                idle_hours: 0,
                used_at: 0,
            };
            self.accounts.insert(account) as u32
        });
        if slot == self.entries.len() {
            self.entries.push(Entry::default());
        }
        self.added += weight;
        let [weight @ .., _] = (weight as u32).to_le_bytes();
        self.entries[slot] = Entry { account, weight, reused: label.reused, ..Entry::default() };
        self.link(slot);
    }

    /// Counts a use. A run that had no owner takes the label's, and then it returns true.
    pub fn touch(&mut self, slot: u32, label: Label) -> bool {
        let reused = label.reused || self.entries[slot].reused;
        if label.owner.is_some() && self.label(slot).owner.is_none() {
            self.remove(slot);
            self.add(slot, self.entries[slot].blocks(), Label { reused, ..label });
            return true;
        }
        self.unlink(slot);
        self.entries[slot].reused = reused;
        self.link(slot);
        false
    }

    pub fn advance_to(&mut self, time: u64) {
        self.clock = self.clock.max(time);
    }

    /// Gives a new run the time of its last use on another store. Its `lineage` begins with itself.
    pub fn date(&mut self, lineage: impl Iterator<Item = u32>, used_at: u64) {
        let own = used_at.min(self.clock);
        for (slot, used) in lineage.zip(own..) {
            if used > own && self.entries[slot].used >= used {
                break;
            }
            self.dequeue(slot);
            self.advance_to(used);
            let entry = &mut self.entries[slot];
            (entry.used, entry.newer) = (used, slot);
            let queue =
                &mut self.accounts[entry.account as usize].queues[usize::from(entry.reused)];
            queue.dated.insert((used, Reverse(slot)));
        }
    }

    /// Whether it has not been used since it was [dated](Self::date).
    pub fn is_dated(&self, slot: u32) -> bool {
        self.entries[slot].newer == slot
    }

    pub fn remove(&mut self, slot: u32) {
        self.unlink(slot);
        let account = self.entries[slot].account as usize;
        if self.accounts[account].blocks == 0 {
            self.by_owner.remove(&self.accounts.remove(account).owner);
        }
    }

    pub fn hour_passed(&mut self) {
        for (_, account) in &mut self.accounts {
            account.idle_hours = account.idle_hours.saturating_add(1);
        }
        self.hours = [self.hours[1], self.clock];
        self.candidates = Default::default();
    }

    /// The claim of a run's tenant, for blocks that it has not missed.
    pub fn claim(&self, slot: u32) -> RoomClaim {
        let account = &self.accounts[self.entries[slot].account as usize];
        if 2 * account.reused_blocks > account.blocks { RoomClaim::Reused } else { RoomClaim::New }
    }

    /// The run to evict, to make room for a write.
    pub fn victim(&mut self, claim: RoomClaim) -> Option<u32> {
        let mut list = std::mem::take(&mut self.candidates[claim as usize]);
        let victim = loop {
            if list.evictions_left == 0 || list.heap.is_empty() {
                self.list_candidates(&mut list, claim);
            }
            let Reverse((listed, index)) = list.heap.pop()?;
            let account = self.accounts.get(index as usize);
            let account = account.filter(|account| self.may_lose(account, list.parts, claim));
            let Some((worth, slot)) = account.map(|it| self.next_of(it)) else { continue };
            list.heap.push(Reverse((worth, index)));
            if worth <= listed {
                list.evictions_left -= 1;
                break slot;
            }
        };
        self.candidates[claim as usize] = list;
        Some(victim)
    }

    /// The run to evict when the `runs` that are held are too many. Tenants have equal shares of
    /// those too, or one's short writes would each cost another a whole chunk.
    pub fn victim_among_runs(&mut self, claim: RoomClaim, runs: usize) -> Option<u32> {
        let usual = self.victim(claim)?;
        let has_share = |it: &Account| it.runs * self.accounts.len() as u64 >= runs as u64;
        let account = &self.accounts[self.entries[usual].account as usize];
        if has_share(account) || account.idle_hours >= IDLE_HOURS {
            return Some(usual);
        }
        if !self.accounts.get(self.most_runs).is_some_and(has_share) {
            self.most_runs = self.accounts.iter().max_by_key(|(_, it)| it.runs)?.0;
        }
        Some(self.next_of(&self.accounts[self.most_runs]).1)
    }

    /// Finds one if there is any account, because they cannot all be active and under their mean.
    fn list_candidates(&mut self, list: &mut Candidates, claim: RoomClaim) {
        let active = self.accounts.iter().filter(|(_, it)| it.idle_hours < IDLE_HOURS).count();
        list.parts = active as u64;
        list.evictions_left = self.accounts.len();
        list.heap.clear();
        let safe =
            self.accounts.iter().filter(|(_, it)| !self.may_lose(it, list.parts, RoomClaim::New));
        self.sheltered =
            safe.fold((0, 0), |sum, (_, it)| (sum.0 + it.blocks, sum.1 + it.reused_blocks));
        let losers = self.accounts.iter().filter(|(_, it)| self.may_lose(it, list.parts, claim));
        list.heap.extend(losers.map(|(index, it)| Reverse((self.next_of(it).0, index as u32))));
    }

    fn may_lose(&self, account: &Account, parts: u64, claim: RoomClaim) -> bool {
        // A flood can hurry this count, which is why it serves only blocks that were missed.
        let is_idle = self.added - account.used_at > self.blocks;
        let has_half_a_share = 2 * account.blocks * parts >= self.blocks;
        account.idle_hours >= IDLE_HOURS
            || account.blocks * parts >= self.blocks
            || match claim {
                RoomClaim::New => false,
                RoomClaim::Reused => has_half_a_share && self.next_of(account).0.1 <= self.hours[0],
                RoomClaim::Missed => has_half_a_share || is_idle,
            }
    }

    fn next_of(&self, account: &Account) -> (Worth, u32) {
        let blocks = self.blocks.saturating_sub(self.sheltered.0);
        let reused = self.reused_blocks.saturating_sub(self.sheltered.1);
        let spares_reused = 2 * reused < blocks && account.idle_hours < IDLE_HOURS;
        let ends = |queue: &Queue| [queue.oldest, queue.dated.first().map_or(NONE, |it| it.1.0)];
        let oldest = account.queues.iter().flat_map(ends).filter_map(|slot| {
            let entry = self.entries.get(slot)?;
            Some(((spares_reused && entry.reused, entry.used), slot))
        });
        oldest.min().expect("an account holds something")
    }

    fn link(&mut self, slot: u32) {
        self.clock += 1;
        let entry = &mut self.entries[slot];
        let account = &mut self.accounts[entry.account as usize];
        let blocks = entry.blocks();
        (account.idle_hours, account.used_at) = (0, self.added);
        account.runs += 1;
        account.blocks += blocks;
        account.reused_blocks += blocks * u64::from(entry.reused);
        self.blocks += blocks;
        self.reused_blocks += blocks * u64::from(entry.reused);
        let queue = &mut account.queues[usize::from(entry.reused)];
        let older = std::mem::replace(&mut queue.newest, slot);
        (entry.used, entry.newer, entry.older) = (self.clock, NONE, older);
        match self.entries.get_mut(older) {
            Some(entry) => entry.newer = slot,
            None => queue.oldest = slot,
        }
    }

    fn unlink(&mut self, slot: u32) {
        let Entry { account, reused, .. } = self.entries[slot];
        let (account, blocks) = (&mut self.accounts[account as usize], self.entries[slot].blocks());
        account.runs -= 1;
        account.blocks -= blocks;
        account.reused_blocks -= blocks * u64::from(reused);
        self.blocks -= blocks;
        self.reused_blocks -= blocks * u64::from(reused);
        self.dequeue(slot);
    }

    fn dequeue(&mut self, slot: u32) {
        let Entry { account, newer, older, reused, used, .. } = self.entries[slot];
        let queue = &mut self.accounts[account as usize].queues[usize::from(reused)];
        if newer == slot {
            queue.dated.remove(&(used, Reverse(slot)));
            return;
        }
        match self.entries.get_mut(newer) {
            Some(entry) => entry.older = older,
            None => queue.newest = older,
        }
        match self.entries.get_mut(older) {
            Some(entry) => entry.newer = newer,
            None => queue.oldest = newer,
        }
    }
}
