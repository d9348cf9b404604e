//! A small map whose copies merge in any order, by keeping the greater value of each key.

use serde::{Deserialize, Serialize};

/// In order of key. Most have one entry, and there are several for every tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Maxima<K, V>(Vec<(K, V)>);

impl<K, V> Default for Maxima<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Ord + Clone, V: Ord + Copy> Maxima<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.0.binary_search_by(|it| it.0.cmp(key)).ok().map(|at| self.0[at].1)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, (K, V)> {
        self.0.iter()
    }

    pub fn raise(&mut self, entries: impl IntoIterator<Item = (K, V)>) {
        self.0.extend(entries);
        self.0.sort_by(|one, other| one.0.cmp(&other.0).then(other.1.cmp(&one.1)));
        self.0.dedup_by(|later, first| later.0 == first.0);
    }

    pub fn merge(&mut self, other: &Self) {
        if self != other {
            self.raise(other.iter().cloned());
        }
    }

    pub fn keep_first_keys(&mut self, count: usize) {
        self.0.truncate(count);
    }

    pub fn keep_greatest_values(&mut self, count: usize) {
        if self.0.len() > count {
            self.0.sort_by_key(|it| std::cmp::Reverse(it.1));
            self.0.truncate(count);
            self.0.sort();
        }
    }
}
