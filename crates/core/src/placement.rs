//! Which store a chunk belongs on.

use std::cmp::Reverse;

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
        self.stores.iter().max_by_key(|store| rank(store, first))
    }

    /// The stores that keep `copies` of a chunk, its home first. Each is the one that would be home
    /// if the machines of those before it were lost. Only when every machine has one do they share.
    pub fn keepers(&self, first: ShortHash, copies: usize) -> Vec<&Member> {
        let mut keepers: Vec<&Member> = Vec::new();
        for _ in 0..copies.min(self.stores.len()) {
            let sharers = |store| keepers.iter().filter(|it| machine(it) == machine(store)).count();
            let others = self.stores.iter().filter(|store| !keepers.contains(store));
            let next = others.max_by_key(|store| (Reverse(sharers(store)), rank(store, first)));
            keepers.extend(next);
        }
        keepers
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

fn rank(store: &Member, first: ShortHash) -> u64 {
    xxh3_64_with_seed(store.name.as_bytes(), first.0)
}

fn machine(store: &Member) -> &str {
    store.address.rsplit_once(':').map_or("", |(host, _)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_lies_where_readers_go_once_its_homes_machine_is_lost() {
        let store =
            |n| Member { name: format!("s{n}").into(), address: format!("h{}:{n}", n / 2).into() };
        let placement = Placement::new((0..6).map(store).collect());
        for first in (0..200).map(ShortHash) {
            let keepers = placement.keepers(first, 2);
            let lost = placement.stores().iter().filter(|it| machine(it) == machine(keepers[0]));
            let after = placement.without(&Vec::from_iter(lost.cloned()));
            assert_eq!(keepers, [placement.home(first).unwrap(), after.home(first).unwrap()]);
            assert_eq!(placement.keepers(first, 9).len(), 6);
        }
    }
}
