//! A table of facts by name, whose copies merge in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) trait Entry: Clone + PartialEq {
    fn merge(&mut self, other: &Self);
}

pub(super) type Table<E> = BTreeMap<Arc<str>, E>;

impl<E: Entry> Entry for Table<E> {
    fn merge(&mut self, other: &Self) {
        merge(self, other);
    }
}

pub(super) fn merge<E: Entry>(ours: &mut Table<E>, theirs: &Table<E>) {
    for (name, entry) in theirs {
        ours.entry(name.clone())
            .and_modify(|old| old.merge(entry))
            .or_insert_with(|| entry.clone());
    }
}

pub(super) fn news<E: Entry>(ours: &Table<E>, known: &Table<E>) -> Table<E> {
    let adds_to = |old: &E, entry: &E| {
        let mut merged = old.clone();
        merged.merge(entry);
        merged != *old
    };
    let is_news =
        |name, entry| known.get(name).is_none_or(|old| old != entry && adds_to(old, entry));
    let news = ours.iter().filter(|(name, entry)| is_news(*name, *entry));
    news.map(|(name, entry)| (name.clone(), entry.clone())).collect()
}
