//! The chunks that a router has lately been asked about, so that questions need not spell them out.

use foldhash::HashMap;

use quillpath_core::wire::Question;
use quillpath_core::{BlockKey, CHUNK_BLOCKS, ShortHash};

/// A router is asked about some 70,000 chunks again and again at 2,400 workers. This is 68 MB.
const GENERATION: usize = 1 << 17;

type Chunk = Box<[ShortHash; CHUNK_BLOCKS]>;

/// A chunk that is not asked about for a whole generation is forgotten.
#[derive(Default)]
pub struct Openings {
    young: HashMap<ShortHash, Chunk>,
    old: HashMap<ShortHash, Chunk>,
}

impl Openings {
    /// Keys with the prompt's short hashes, or else how many of its first chunks are known.
    pub fn spell_out(&mut self, question: &Question) -> Result<Vec<BlockKey>, usize> {
        let key = |short_hash: &ShortHash| BlockKey(u128::from(short_hash.0).to_le_bytes());
        let mut keys = Vec::new();
        for (known, chunk_hash) in question.opening.iter().enumerate() {
            if !self.young.contains_key(chunk_hash) {
                self.young.insert(*chunk_hash, self.old.remove(chunk_hash).ok_or(known)?);
            }
        }
        keys.reserve_exact(question.opening.len() * CHUNK_BLOCKS + question.rest.len());
        for chunk_hash in &question.opening {
            keys.extend(self.young[chunk_hash].iter().map(key));
        }
        keys.extend(question.rest.iter().map(key));
        for chunk in question.rest.as_chunks::<CHUNK_BLOCKS>().0 {
            self.young.entry(chunk[CHUNK_BLOCKS - 1]).or_insert_with(|| Box::new(*chunk));
        }
        if self.young.len() >= GENERATION {
            self.old = std::mem::take(&mut self.young);
        }
        Ok(keys)
    }
}
