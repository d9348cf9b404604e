//! Which store a chunk belongs on.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::wire::{ChunkName, ChunkRead, Member, ShortKey};
use crate::{BlockKey, CHUNK_BLOCKS, Hint};

/// Rendezvous hashing on the hint of a chunk's first key. Any worker can find a chunk without an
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

    pub fn home(&self, first: Hint) -> Option<&Member> {
        self.stores.iter().max_by_key(|store| xxh3_64_with_seed(store.name.as_bytes(), first.0))
    }

    /// Sorts `items` by the store that each belongs on.
    pub fn group<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        first: impl Fn(&T) -> Hint,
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

    /// What to ask of each store for the blocks from position `from` on. `keys` begin with the
    /// chunk that holds `from`. A router credits the stores with the chunks before position
    /// `credited_to`, so those are asked for by their marks alone.
    pub fn reads(
        &self,
        keys: &[BlockKey],
        from: usize,
        credited_to: usize,
    ) -> Vec<(Member, Vec<ChunkRead>)> {
        let read = |(keys, chunk): (&[BlockKey], usize)| {
            let name = match BlockKey::marks(keys).next() {
                Some(mark) if (chunk + 1) * CHUNK_BLOCKS <= credited_to => ChunkName::Last(mark),
                _ => ChunkName::Keys(ShortKey::of(keys)),
            };
            let skip = from.saturating_sub(chunk * CHUNK_BLOCKS) as u8;
            ChunkRead { chunk: chunk as u32, name, skip }
        };
        let chunks = keys.chunks(CHUNK_BLOCKS).zip(from / CHUNK_BLOCKS..);
        let groups = self.group(chunks, |(keys, _)| keys[0].hint()).into_iter();
        groups.map(|(store, chunks)| (store, chunks.into_iter().map(read).collect())).collect()
    }
}
