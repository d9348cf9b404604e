//! A map that forgets what has not been written lately, with no bookkeeping for each entry.

use std::hash::Hash;

use foldhash::HashMap;

/// Entries are written to the newer of two generations. Once that is full, it replaces the older.
pub struct Recent<K, V> {
    pub newer: HashMap<K, V>,
    older: HashMap<K, V>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { newer: HashMap::default(), older: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, V> Recent<K, V> {
    /// Forgets the older generation if the newer has so many entries. Its table is used again, since
    /// growing a large one holds its caller up.
    pub fn age_at(&mut self, entries: usize) {
        if self.newer.len() >= entries {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    /// Moves an entry to the newer generation. False if there is none.
    pub fn renew(&mut self, key: K) -> bool {
        self.newer.contains_key(&key)
            || self.older.remove(&key).map(|value| self.newer.insert(key, value)).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.older.iter().filter(|it| !self.newer.contains_key(it.0)).chain(&self.newer)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn an_entry_lasts_for_one_more_generation_unless_it_is_renewed() {
        let mut recent = Recent::default();
        recent.newer.extend([(1, 'a'), (2, 'b'), (3, 'c')]);
        recent.age_at(3);
        recent.newer.insert(1, 'd');
        assert!(recent.renew(2) && !recent.renew(4));
        recent.age_at(3);
        assert!(recent.iter().count() == 3 && recent.get(&1) == Some(&'d'));
        recent.age_at(2);
        assert_eq!(BTreeSet::from_iter(recent.iter()), [(&1, &'d'), (&2, &'b')].into());
    }
}
