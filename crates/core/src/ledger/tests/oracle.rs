//! What names truly stand for and what each node has been told, to someone who sees everything.
//! It shares no logic with the ledger.

use std::collections::BTreeSet;

use super::lookalike::Past;
use super::*;
use crate::BlockKey;

/// One name in one version of the file.
#[derive(Clone, Default)]
pub struct Version {
    /// The last that it had.
    pub keys: Keys,
    pub holder: u32,
}

#[derive(Default)]
pub struct Truth {
    pub versions: Vec<Version>,
    /// Keys that were ever listed together, or beside one such, have the same number.
    pub circles: BTreeMap<KeyId, u64>,
    /// The last step at which a router began to list each key from a file that was out of date.
    pub replayed: BTreeMap<KeyId, usize>,
    /// The last step at which a router had missed the name for long enough to remove it.
    pub removed: usize,
    pub purged: usize,
}

impl Truth {
    pub fn newest(&self) -> &Version {
        self.versions.last().unwrap()
    }

    /// The first version after this one in which the name has another holder.
    pub fn hand_over(&self, version: usize) -> Option<usize> {
        self.versions.iter().position(|it| it.holder > self.versions[version].holder)
    }

    /// The next version of the file has these keys for the name, if any.
    pub fn list(&mut self, keys: &Keys) {
        let mut version = self.versions.last().cloned().unwrap_or_default();
        if !keys.is_empty() {
            let holder = version.holder + u32::from(keys.is_disjoint(&version.keys));
            version = Version { keys: keys.clone(), holder };
            let number = self.versions.len() as u64;
            let joined = Vec::from_iter(keys.iter().filter_map(|it| self.circles.get(it).copied()));
            let circles = self.circles.values_mut().filter(|circle| joined.contains(circle));
            circles.for_each(|circle| *circle = number);
            self.circles.extend(keys.iter().map(|&key| (key, number)));
        }
        self.versions.push(version);
    }
}

pub struct Cache {
    pub tenant: Tenant,
    pub name: usize,
    /// The key, the step and the router's version of the file at its first request.
    pub key: KeyId,
    pub first: usize,
    pub version: usize,
    pub past: Past,
    /// The name's purges, and all removals, that its router knew of then.
    pub purges: BTreeSet<usize>,
    pub removals: BTreeSet<(usize, usize)>,
    /// That router, if all nodes knew of it, until it loses its folder or sees all its keys replaced.
    pub witnesses: BTreeSet<usize>,
    /// Its name was removed from the file while it was the holder's.
    pub is_deleted: bool,
}

/// Versions of the file that a router which knew of a cache read while they were the newest.
#[derive(Clone, Copy, Default)]
pub struct Read {
    pub at_all: u128,
    /// It had read an earlier one, and saw all of that one's keys go.
    pub as_hand_over: u128,
}

/// What has reached one node.
#[derive(Clone, Default)]
pub struct Told {
    /// The name and step of each.
    pub purges: BTreeSet<(usize, usize)>,
    pub removals: BTreeSet<(usize, usize)>,
    pub caches: BTreeMap<BlockKey, Read>,
    pub past: Past,
}

impl Told {
    pub fn merge(&mut self, other: &Self) {
        self.past.merge(&other.past);
        self.purges.extend(&other.purges);
        self.removals.extend(&other.removals);
        for (&cache, theirs) in &other.caches {
            let ours = self.caches.entry(cache).or_default();
            ours.at_all |= theirs.at_all;
            ours.as_hand_over |= theirs.as_hand_over;
        }
    }

    pub fn purges_of(&self, name: usize) -> BTreeSet<usize> {
        self.purges.iter().filter(|it| it.0 == name).map(|it| it.1).collect()
    }

    pub fn last_purge(&self, name: usize) -> usize {
        self.purges_of(name).pop_last().unwrap_or(0)
    }

    /// Whether a node that knows this must keep the keys of version `now` from `cache`. It need not
    /// if a history in which they are the holder's would look the same.
    pub fn shows_hand_over(&self, cache: &Cache, truth: &Truth, now: usize) -> bool {
        let (versions, read) = (&truth.versions, self.caches[&root(&cache.tenant)]);
        let Some(handed) = truth.hand_over(cache.version).filter(|&it| it <= now) else {
            return false;
        };
        let is_known =
            |it: usize| read.at_all >> it & 1 == 1 || versions[it].keys == versions[it - 1].keys;
        let is_replayed = |key| truth.replayed.get(key).is_some_and(|&step| step >= cache.first);
        // Otherwise the last holder's own keys may be back, after a new router's stale file.
        let is_back = |at: usize| {
            let keys = &versions[at].keys;
            !keys.is_disjoint(&versions[handed - 1].keys)
                && keys.is_disjoint(&versions[at - 1].keys)
        };
        let is_sure = read.as_hand_over >> handed & 1 == 1 || !(handed..=now).any(is_back);
        is_sure
            && (cache.version + 1..=now).all(is_known)
            && !versions[handed].keys.iter().chain(&versions[now].keys).any(is_replayed)
    }
}
