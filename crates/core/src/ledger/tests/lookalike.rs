//! Whether the readings that have reached a node could have come from a name that never changed hands.
//!
//! They could if they have an order in which each follows all that its router had been told of, and
//! each list overlaps the last. Let one file, which all routers share, have just those lists in that
//! order. Every node is then told the same as it was, no file was stale, and the cache is the tenant's own.

use std::collections::BTreeSet;

use super::*;

/// How many readings of each router, by its number. One with a new folder has a new number.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Past(BTreeMap<usize, usize>);

impl Past {
    pub fn merge(&mut self, other: &Self) {
        for (&router, &count) in &other.0 {
            self.0.insert(router, count.max(self.count(router)));
        }
    }

    fn count(&self, router: usize) -> usize {
        self.0.get(&router).copied().unwrap_or(0)
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(&router, &count)| self.count(router) >= count)
    }
}

struct Reading {
    version: usize,
    after: Past,
}

#[derive(Default)]
pub struct Readings(Vec<Vec<Reading>>);

impl Readings {
    pub fn new_router(&mut self) -> usize {
        self.0.push(Vec::new());
        self.0.len() - 1
    }

    pub fn note(&mut self, router: usize, version: usize, past: &mut Past) {
        self.0[router].push(Reading { version, after: past.clone() });
        past.0.insert(router, self.0[router].len());
    }

    /// A cache was begun for the keys `first`, by a router that knew of `begun`. `keys` gives a version's.
    pub fn may_be_one_holder<'a>(
        &self,
        (first, begun): (&'a Keys, &Past),
        told: &Past,
        keys: impl Fn(usize) -> Option<&'a Keys>,
        earlier: &BTreeSet<&Keys>,
    ) -> bool {
        // Whatever need not have come after its beginning may have come before. So may the edits that
        // a router's file has if it is a moment late with that beginning.
        let mut starts = vec![Past::default()];
        for (&router, &count) in &told.0 {
            let readings = &self.0[router][..count];
            let early = readings.partition_point(|it| !it.after.includes(begun));
            let last = readings[..early].iter().rev().find_map(|it| keys(it.version));
            let is_late = |it: &&Reading| {
                keys(it.version)
                    .is_none_or(|it| last != Some(first) && it != first && earlier.contains(it))
            };
            let most = early + readings[early..].iter().take_while(is_late).count();
            let least = begun.count(router).min(most);
            // Of the places where that beginning may fall, the last of each kind is enough. The very last
            // reading must follow it, though.
            let is_edit = |&at: &usize| {
                at == least
                    || at == most
                    || at + 1 == early && early == count
                    || keys(readings[at].version) != keys(readings[at - 1].version)
            };
            let with = |start: &Past, at| {
                Past(start.0.clone().into_iter().chain([(router, at)]).collect())
            };
            let ends = Vec::from_iter((least..=most).filter(is_edit));
            starts = starts.iter().flat_map(|it| ends.iter().map(|&at| with(it, at))).collect();
        }
        starts.retain(|start| {
            let mut early = start.0.iter().flat_map(|(&router, &count)| &self.0[router][..count]);
            start != told && early.all(|it| it.after.includes(begun) || start.includes(&it.after))
        });
        let mut open = Vec::from_iter(starts.into_iter().map(|it| (it, first)));
        let mut seen = BTreeSet::new();
        while let Some((mut done, last)) = open.pop() {
            let next = |done: &Past| {
                let left = told.0.iter().filter(|(router, count)| done.count(**router) < **count);
                let left = left.map(|(&router, _)| (router, &self.0[router][done.count(router)]));
                let ready = left.filter(|it| done.includes(&it.1.after));
                Vec::from_iter(ready.map(|(router, it)| (router, keys(it.version).unwrap_or(last))))
            };
            while let Some((router, _)) = next(&done).into_iter().find(|it| it.1 == last) {
                done.0.insert(router, done.count(router) + 1);
            }
            if done == *told {
                return true;
            }
            for (router, list) in next(&done).into_iter().filter(|it| !it.1.is_disjoint(last)) {
                let mut done = done.clone();
                done.0.insert(router, done.count(router) + 1);
                if seen.insert((done.clone(), list)) {
                    open.push((done, list));
                }
            }
        }
        false
    }
}
