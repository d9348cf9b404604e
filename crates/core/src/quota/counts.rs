//! The usage through one router, ordered so that what has changed or expired is found with no search.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use super::{Second, Usage, Version};
use crate::Time;

/// The most [weight](Usage::weight) in a page, but for its last count. That takes about 1 ms to send.
pub(super) const PAGE: usize = 4096;

#[derive(Default)]
pub(super) struct Counts {
    all: BTreeMap<Arc<str>, Usage>,
    by_version: BTreeSet<(Version, Arc<str>)>,
    /// Those of `by_version` that have open requests.
    open: BTreeSet<(Version, Arc<str>)>,
    /// Every account once, under a second at whose expiry it may be empty.
    by_expiry: BTreeMap<Second, Vec<Arc<str>>>,
}

impl Counts {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn get(&self, account: &str) -> Option<&Usage> {
        self.all.get(account)
    }

    /// Without what has expired by `clock`.
    pub fn current(&mut self, clock: Time, account: &str) -> Option<&Usage> {
        let usage = self.all.get_mut(account)?;
        usage.expire(clock);
        Some(usage)
    }

    pub fn accounts_after(&self, account: &str) -> impl Iterator<Item = &Arc<str>> {
        self.all.range::<str, _>((Excluded(account), Unbounded)).map(|it| it.0)
    }

    pub fn update(&mut self, account: Arc<str>, change: impl FnOnce(&mut Usage)) {
        let mut is_new = false;
        let entry = self.all.entry(account);
        let name = entry.key().clone();
        let usage = entry.or_insert_with(|| {
            is_new = true;
            Usage::default()
        });
        let mut place = (usage.version, name);
        self.by_version.remove(&place);
        self.open.remove(&place);
        change(usage);
        place.0 = usage.version;
        if is_new {
            let second = usage.last_second().unwrap_or(Second(0));
            self.by_expiry.entry(second).or_default().push(place.1.clone());
        }
        if !usage.open.is_empty() {
            self.open.insert(place.clone());
        }
        self.by_version.insert(place);
    }

    /// The earliest version of a count that has open requests.
    pub fn first_open(&self) -> Option<Version> {
        self.open.first().map(|it| it.0)
    }

    pub fn close_all(&mut self) {
        for (_, account) in std::mem::take(&mut self.open) {
            self.all.entry(account).and_modify(|usage| usage.open.clear());
        }
    }

    pub fn has_any_from(&self, from: Version) -> bool {
        self.by_version.last().is_some_and(|it| it.0 >= from)
    }

    /// The first counts whose last change is `from` or later, and where the next page begins.
    pub fn page(&self, from: Version) -> Option<(BTreeMap<Arc<str>, Usage>, Version)> {
        let (mut page, mut weight, mut next) = (BTreeMap::new(), 0, from);
        for (version, account) in self.by_version.range((from, Arc::default())..) {
            // Counts that have no version yet share one, and a page cannot end among them.
            if weight >= PAGE && *version >= next {
                break;
            }
            let usage = &self.all[account];
            (weight, next) = (weight + usage.weight(), version.next());
            page.insert(account.clone(), usage.clone());
        }
        (next > from).then_some((page, next))
    }

    /// Frees some of what has expired by `clock`. Says whether there may be more.
    pub fn sweep(&mut self, clock: Time) -> bool {
        for _ in 0..PAGE {
            let first = self.by_expiry.first_entry().filter(|it| it.key().expiry() <= clock);
            let Some(mut due) = first else { return false };
            let Some(account) = due.get_mut().pop() else {
                due.remove();
                continue;
            };
            let usage = self.all.get_mut(&account).expect("only this removes a count");
            if usage.expire(clock) {
                let second = usage.last_second().unwrap_or(Second::of(clock));
                self.by_expiry.entry(second).or_default().push(account);
            } else {
                let place = (usage.version, account);
                self.all.remove(&place.1);
                self.by_version.remove(&place);
            }
        }
        true
    }
}
