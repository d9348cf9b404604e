//! KV memory, managed as vLLM's block pool does it.

use std::collections::HashMap;

use hashlink::LinkedHashSet;
use quillpath_core::ShortHash;
use quillpath_core::model::{Link, Reader};

use crate::events::Hash;

/// Where the stand-in model stands after a block. It takes the place of the block's KV data.
#[derive(Clone)]
pub struct State {
    pub link: Link,
    pub reader: Reader,
    /// `None` before the first block.
    pub hash: Option<Hash>,
    /// The block before this one, and this one's own bytes.
    pub parent: Option<ShortHash>,
    pub bytes: Vec<u8>,
}

/// Blocks that running requests use are pinned. The rest stay cached until their room is needed,
/// and then go in the order in which they were freed.
pub struct Pool {
    capacity: usize,
    /// Each cached block's state and its number of users.
    cached: HashMap<ShortHash, (State, u32)>,
    free: LinkedHashSet<ShortHash>,
    /// Blocks that no other request can use: partial ones, answers' and second copies.
    private: usize,
    pub evicted: Vec<Hash>,
}

impl Pool {
    pub fn new(capacity: usize) -> Self {
        let (cached, free, private, evicted) = Default::default();
        Self { capacity, cached, free, private, evicted }
    }

    pub fn occupied(&self) -> usize {
        self.cached.len() + self.private
    }

    /// The blocks that no request pins.
    pub fn available(&self) -> usize {
        self.capacity - self.occupied() + self.free.len()
    }

    pub fn state(&self, short_hash: ShortHash) -> Option<&State> {
        self.cached.get(&short_hash).map(|(state, _)| state)
    }

    /// The bytes of so many blocks up to `last`, if all are cached.
    pub fn bytes(&self, last: ShortHash, blocks: usize) -> Option<Vec<u8>> {
        let states = std::iter::successors(self.state(last), |it| self.state(it.parent?));
        let mut bytes: Vec<_> = states.take(blocks).map(|it| &it.bytes[..]).collect();
        bytes.reverse();
        (bytes.len() == blocks).then(|| bytes.concat())
    }

    /// How many of these cached blocks `available` would lose if they were pinned.
    pub fn unpinned(&self, short_hashes: &[ShortHash]) -> usize {
        short_hashes.iter().filter(|short_hash| self.cached[short_hash].1 == 0).count()
    }

    pub fn pin(&mut self, short_hash: ShortHash) {
        self.cached.entry(short_hash).and_modify(|(_, users)| *users += 1);
        self.free.remove(&short_hash);
    }

    /// Takes private blocks, evicting others for them, unless there are too few.
    pub fn allocate(&mut self, blocks: usize) -> bool {
        if blocks > self.available() {
            return false;
        }
        self.private += blocks;
        while self.occupied() > self.capacity {
            let short_hash = self.free.pop_front().expect("enough blocks are available");
            self.evicted.extend(self.cached.remove(&short_hash).and_then(|(state, _)| state.hash));
        }
        true
    }

    /// Turns a private block into a cached and pinned one. Returns whether it is the first copy.
    pub fn cache(&mut self, short_hash: ShortHash, state: &State) -> bool {
        let is_new = !self.cached.contains_key(&short_hash);
        self.cached.entry(short_hash).or_insert_with(|| (state.clone(), 0));
        self.private -= 1;
        self.pin(short_hash);
        is_new
    }

    /// Frees a request's blocks, tail first.
    pub fn release(&mut self, short_hashes: &[ShortHash], private: usize) {
        self.private -= private;
        for short_hash in short_hashes.iter().rev() {
            let (_, users) = self.cached.get_mut(short_hash).expect("pinned blocks stay");
            *users -= 1;
            if *users == 0 {
                self.free.insert(*short_hash);
            }
        }
    }
}
