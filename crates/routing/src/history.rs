//! Which prefixes a router has sent to its engines before.
//!
//! A cache that engines share publishes no events, so a session that has left every engine's own
//! memory looks cold. Taken for seconds of computing, its read would drive other sessions off its
//! engine. This is only a hint, and bridges act on it only while it comes true.

use foldhash::HashMap;

use quillpath_core::DEADLINE;
use quillpath_core::{BlockKey, CHUNK_BLOCKS, ShortHash, Time};

/// The chunks in each of the two generations: 900 million tokens, in 36 MB.
const GENERATION: usize = 900_000;

#[derive(Default)]
pub(super) struct History {
    /// When each chunk was first sent, for those that were sent lately and for the older ones.
    generations: [HashMap<ShortHash, Time>; 2],
}

fn deepest_first(keys: &[BlockKey]) -> impl Iterator<Item = (usize, ShortHash)> {
    let ends = (1..=keys.len() / CHUNK_BLOCKS).rev().map(|chunks| chunks * CHUNK_BLOCKS);
    ends.map(|end| (end, keys[end - 1].short_hash()))
}

impl History {
    pub fn add(&mut self, now: Time, keys: &[BlockKey]) {
        let [young, old] = &mut self.generations;
        if young.len() >= GENERATION {
            *old = std::mem::take(young);
        }
        for (_, chunk_hash) in deepest_first(keys) {
            if young.contains_key(&chunk_hash) {
                break;
            }
            young.insert(chunk_hash, old.get(&chunk_hash).copied().unwrap_or(now));
        }
    }

    /// The leading blocks that were sent long enough ago to have been computed.
    pub fn computed(&self, now: Time, keys: &[BlockKey]) -> u32 {
        let is_computed = |&(_, chunk_hash): &(usize, ShortHash)| {
            let sent = self.generations.iter().find_map(|it| it.get(&chunk_hash));
            sent.is_some_and(|&sent| now - sent > DEADLINE)
        };
        deepest_first(keys).find(is_computed).map_or(0, |(end, _)| end as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillpath_core::Namespace;
    use quillpath_core::model::ModelSpec;

    #[test]
    fn a_prefix_counts_for_its_own_tenant_once_it_has_had_time_to_be_computed() {
        let keys = |tenant, own| {
            let root = Namespace::new(tenant, "").root(&ModelSpec::engine("m"));
            Vec::from_iter(root.chain(&[vec![0; 2048], vec![own; 1100]].concat()))
        };
        let (mut history, later) = (History::default(), Time::ZERO + 2 * DEADLINE);
        history.add(Time::ZERO, &keys("acme", 1));
        assert_eq!(history.computed(Time::ZERO + DEADLINE / 2, &keys("acme", 1)), 0);
        history.add(later, &keys("acme", 2));
        let computed = |tenant, own| history.computed(later, &keys(tenant, own));
        assert_eq!([computed("acme", 1), computed("acme", 2), computed("other", 1)], [192, 128, 0]);
    }
}
