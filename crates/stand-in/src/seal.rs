//! The keyed digest that ends each block's record.

use fearless_simd::{Level, Simd, dispatch};
use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use super::kernel::DIGEST_BYTES;
use quillpath_core::BlockKey;
use quillpath_core::sha::{self, LANES, Lanes};
use quillpath_core::wire::SecretId;

/// Fewer records than this are checked sooner one by one.
const FEWEST_IN_BULK: usize = 5;

/// SHA-256 after one block of secret. Every message that follows has the same length and the result
/// is halved, so the hash cannot be extended, and HMAC's outer hash would add nothing.
pub struct Sealer {
    keyed: Sha256,
    /// The same, for [`Lanes`].
    state: sha::State,
    pub id: SecretId,
}

impl Sealer {
    pub fn new(block_secret: &[u8]) -> Self {
        let secret =
            Sha256::new_with_prefix(b"quillpath-block-digest-1").chain_update(block_secret);
        let first: sha::Block = bytemuck::cast([secret.finalize().into(), [0u8; 32]]);
        let (keyed, mut state) = (Sha256::new_with_prefix(first), sha::INITIAL);
        compress256(&mut state, &[first]);
        // No record is this short, so it is no record's digest.
        let id = SecretId(bytemuck::pod_read_unaligned(&keyed.clone().finalize()[..4]));
        Self { keyed, state, id }
    }

    /// It covers the parent too, so a chain can be followed from its last key to its root.
    pub fn digest(&self, parent: BlockKey, key: BlockKey, block: &[u8]) -> [u8; DIGEST_BYTES] {
        let hash = self.keyed.clone().chain_update(parent.0).chain_update(key.0);
        bytemuck::pod_read_unaligned(&hash.chain_update(block).finalize()[..DIGEST_BYTES])
    }

    /// Counts leading records of `size` bytes that have their digests. It may stop short of the
    /// first that has not, and counts none where that would be slower than [`Sealer::digest`].
    pub fn count_in_bulk(
        &self,
        parent: BlockKey,
        keys: &[BlockKey],
        records: &[u8],
        size: usize,
    ) -> usize {
        let keys = &keys[..keys.len().min(records.len() / size)];
        match sha::has_wide_vectors() && size % 64 == DIGEST_BYTES {
            true => {
                dispatch!(Level::new(), simd => self.count_with(simd, parent, keys, records, size))
            }
            false => 0,
        }
    }

    #[inline(always)]
    fn count_with(
        &self,
        simd: impl Simd,
        parent: BlockKey,
        keys: &[BlockKey],
        records: &[u8],
        size: usize,
    ) -> usize {
        let (block_bytes, mut done) = (size - DIGEST_BYTES, 0);
        let mut blocks = [[0; 64]; LANES];
        while keys.len() - done >= FEWEST_IN_BULK {
            let count = LANES.min(keys.len() - done);
            let (records, mut lanes) = (&records[done * size..], Lanes::new(simd, &self.state));
            // The two keys put a record's bytes half a block out of step with SHA-256's blocks.
            for end in (32..=block_bytes + 32).step_by(64) {
                for (lane, block) in blocks[..count].iter_mut().enumerate() {
                    let (at, record) = (done + lane, &records[lane * size..][..block_bytes]);
                    if end == 32 {
                        let before = if at == 0 { parent } else { keys[at - 1] };
                        block[..16].copy_from_slice(&before.0);
                        block[16..32].copy_from_slice(&keys[at].0);
                        block[32..].copy_from_slice(&record[..32]);
                    } else if end < block_bytes {
                        block.copy_from_slice(&record[end - 64..end]);
                    } else {
                        let rest = record.last_chunk().expect("a block has 64 bytes or more");
                        *block = sha::last_block::<32>(rest, 64 + 32 + block_bytes);
                    }
                }
                lanes.compress(simd, &blocks);
            }
            for lane in 0..count {
                if lanes.half(lane) != records[lane * size + block_bytes..][..DIGEST_BYTES] {
                    return done + lane;
                }
            }
            done += count;
        }
        done
    }
}
