//! Which store a chunk belongs on.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::BlockKey;
use crate::wire::Member;

/// Rendezvous hashing on a chunk's first key. Any worker can find a chunk without an index, and a
/// store that joins or leaves moves only its own share.
#[derive(Default)]
pub struct Placement {
    stores: Vec<Member>,
}

impl Placement {
    pub fn new(stores: Vec<Member>) -> Self {
        Self { stores }
    }

    pub fn is_empty(&self) -> bool {
        self.stores.is_empty()
    }

    /// Sorts `items` by the store that the first key of each belongs on.
    pub fn group<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        first_key: impl Fn(&T) -> BlockKey,
    ) -> Vec<(Member, Vec<T>)> {
        let mut groups: Vec<(Member, Vec<T>)> = Vec::new();
        for item in items {
            let seed = first_key(&item).hint().0;
            let weight = |store: &&Member| xxh3_64_with_seed(store.name.as_bytes(), seed);
            let Some(home) = self.stores.iter().max_by_key(weight) else { break };
            match groups.iter_mut().find(|(store, _)| store == home) {
                Some((_, group)) => group.push(item),
                None => groups.push((home.clone(), vec![item])),
            }
        }
        groups
    }
}
