//! Which run is evicted next.
//!
//! A tenant that holds less than an equal share of the store loses nothing. Among the others, runs
//! that were used once go first while they fill over half of the store, and otherwise the least
//! recently used run goes. So no flood of new prompts, however long, takes a tenant's share or the
//! half of the store that has proved useful, and new runs always have room to prove themselves.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use slab::Slab;

use crate::Owner;
use crate::wire::Label;

const NONE: u32 = u32::MAX;
/// A tenant that has used nothing for this long has no share, or tenants that have left would hold
/// the store for ever.
const IDLE_HOURS: u8 = 24;

/// One for each of the catalog's slots.
#[derive(Clone, Copy, Default)]
struct Entry {
    used: u64,
    account: u32,
    newer: u32,
    older: u32,
    blocks: u8,
    reused: bool,
}

#[derive(Clone, Copy)]
struct Queue {
    newest: u32,
    oldest: u32,
}

/// What one tenant holds. It is closed when that is nothing.
struct Account {
    owner: Option<Owner>,
    blocks: u64,
    /// The runs that were used once, and those that were used again.
    queues: [Queue; 2],
    idle_hours: u8,
}

/// The lowest goes first: whether the run is spared for having been reused, and its last use.
type Worth = (bool, u64);

/// Touch a run before its ancestors, which then outlast it.
#[derive(Default)]
pub(super) struct Eviction {
    entries: Vec<Entry>,
    accounts: Slab<Account>,
    by_owner: HashMap<Option<Owner>, u32>,
    blocks: u64,
    reused_blocks: u64,
    clock: u64,
    /// The accounts that may lose runs. It is made anew after as many evictions as there are
    /// accounts, so each eviction pays for one of them.
    candidates: BinaryHeap<Reverse<(Worth, u32)>>,
    evictions_left: usize,
    /// The accounts that were not idle when `candidates` was made.
    sharers: u64,
}

impl Eviction {
    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn reused_blocks(&self) -> u64 {
        self.reused_blocks
    }

    pub fn label(&self, slot: u32) -> Label {
        let entry = &self.entries[slot as usize];
        Label { owner: self.accounts[entry.account as usize].owner, reused: entry.reused }
    }

    /// Grows with each use of any run.
    pub fn last_use(&self, slot: u32) -> u64 {
        self.entries[slot as usize].used
    }

    pub fn owners(&self) -> impl Iterator<Item = Option<Owner>> + '_ {
        self.accounts.iter().map(|(_, account)| account.owner)
    }

    pub fn oldest_of(&self, owner: Option<Owner>) -> Option<u32> {
        Some(self.next_of(&self.accounts[*self.by_owner.get(&owner)? as usize]).1)
    }

    pub fn add(&mut self, slot: u32, blocks: u8, label: Label) {
        let account = *self.by_owner.entry(label.owner).or_insert_with(|| {
            let queues = [Queue { newest: NONE, oldest: NONE }; 2];
            let account = Account { owner: label.owner, blocks: 0, queues, idle_hours: 0 };
            self.accounts.insert(account) as u32
        });
        if self.entries.len() <= slot as usize {
            self.entries.resize(slot as usize + 1, Entry::default());
        }
        self.entries[slot as usize] =
            Entry { account, blocks, reused: label.reused, ..Entry::default() };
        self.link(slot);
    }

    /// Counts a use. A run that had no owner takes the label's.
    pub fn touch(&mut self, slot: u32, label: Label) {
        let reused = label.reused || self.entries[slot as usize].reused;
        if label.owner.is_some() && self.label(slot).owner.is_none() {
            self.remove(slot);
            return self.add(slot, self.entries[slot as usize].blocks, Label { reused, ..label });
        }
        self.unlink(slot);
        self.entries[slot as usize].reused = reused;
        self.link(slot);
    }

    pub fn remove(&mut self, slot: u32) {
        self.unlink(slot);
        let account = self.entries[slot as usize].account as usize;
        if self.accounts[account].blocks == 0 {
            self.by_owner.remove(&self.accounts.remove(account).owner);
        }
    }

    pub fn hour_passed(&mut self) {
        for (_, account) in &mut self.accounts {
            account.idle_hours = account.idle_hours.saturating_add(1);
        }
        self.evictions_left = 0;
    }

    /// The run to evict, if there is any.
    pub fn victim(&mut self) -> Option<u32> {
        while !self.accounts.is_empty() {
            if self.evictions_left == 0 || self.candidates.is_empty() {
                self.list_candidates();
            }
            let Reverse((listed, index)) = self.candidates.pop()?;
            let account = self.accounts.get(index as usize).filter(|it| self.may_lose(it));
            let Some((worth, slot)) = account.map(|it| self.next_of(it)) else { continue };
            self.candidates.push(Reverse((worth, index)));
            if worth <= listed {
                self.evictions_left -= 1;
                return Some(slot);
            }
        }
        None
    }

    /// Finds at least one, because the accounts that are not idle cannot all be under their mean.
    fn list_candidates(&mut self) {
        let sharers = self.accounts.iter().filter(|(_, it)| it.idle_hours < IDLE_HOURS);
        (self.sharers, self.evictions_left) = (sharers.count() as u64, self.accounts.len());
        let mut list = std::mem::take(&mut self.candidates).into_vec();
        list.clear();
        let losers = self.accounts.iter().filter(|(_, account)| self.may_lose(account));
        list.extend(losers.map(|(index, it)| Reverse((self.next_of(it).0, index as u32))));
        self.candidates = list.into();
    }

    fn may_lose(&self, account: &Account) -> bool {
        account.idle_hours >= IDLE_HOURS || account.blocks * self.sharers >= self.blocks
    }

    fn next_of(&self, account: &Account) -> (Worth, u32) {
        let spares_reused = 2 * self.reused_blocks < self.blocks && account.idle_hours < IDLE_HOURS;
        let oldest = account.queues.iter().filter_map(|queue| {
            let entry = self.entries.get(queue.oldest as usize)?;
            Some(((spares_reused && entry.reused, entry.used), queue.oldest))
        });
        oldest.min().expect("an account holds something")
    }

    fn link(&mut self, slot: u32) {
        self.clock += 1;
        let entry = &mut self.entries[slot as usize];
        let account = &mut self.accounts[entry.account as usize];
        let blocks = u64::from(entry.blocks);
        account.idle_hours = 0;
        account.blocks += blocks;
        self.blocks += blocks;
        self.reused_blocks += blocks * u64::from(entry.reused);
        let queue = &mut account.queues[usize::from(entry.reused)];
        let older = std::mem::replace(&mut queue.newest, slot);
        (entry.used, entry.newer, entry.older) = (self.clock, NONE, older);
        match self.entries.get_mut(older as usize) {
            Some(entry) => entry.newer = slot,
            None => queue.oldest = slot,
        }
    }

    fn unlink(&mut self, slot: u32) {
        let Entry { account, newer, older, blocks, reused, .. } = self.entries[slot as usize];
        let (account, blocks) = (&mut self.accounts[account as usize], u64::from(blocks));
        account.blocks -= blocks;
        self.blocks -= blocks;
        self.reused_blocks -= blocks * u64::from(reused);
        let queue = &mut account.queues[usize::from(reused)];
        match self.entries.get_mut(newer as usize) {
            Some(entry) => entry.older = older,
            None => queue.newest = older,
        }
        match self.entries.get_mut(older as usize) {
            Some(entry) => entry.newer = newer,
            None => queue.oldest = newer,
        }
    }
}
