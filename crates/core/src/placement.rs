//! Which store a chunk belongs on.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ShortHash;
use crate::wire::Member;

/// Rendezvous hashing on the short hash of a chunk's first key. Any worker can find a chunk without an
/// index, and a store that joins or leaves moves only its own share.
#[derive(Clone, Default)]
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

    pub fn home(&self, first: ShortHash) -> Option<&Member> {
        self.stores.iter().max_by_key(|store| xxh3_64_with_seed(store.name.as_bytes(), first.0))
    }

    pub fn stores(&self) -> &[Member] {
        &self.stores
    }

    /// Where chunks belong once these stores have gone.
    pub fn without(&self, gone: &[Member]) -> Self {
        Self::new(self.stores().iter().filter(|it| !gone.contains(it)).cloned().collect())
    }

    /// Sorts `items` by the store that each belongs on.
    pub fn group<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        first: impl Fn(&T) -> ShortHash,
    ) -> Vec<(Member, Vec<T>)> {
        let mut groups: Vec<(Member, Vec<T>)> = Vec::new();
        for item in items {
            let Some(home) = self.home(first(&item)) else { break };
            match groups.iter_mut().find(|(store, _)| store == home) {
                Some((_, group)) => group.push(item),
                None => groups.push((home.clone(), vec![item])),
            }
        }
        groups
    }
}
