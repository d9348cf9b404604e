//! SHA-256 (FIPS 180-4) of many short messages, which are padded by the caller.
//!
//! The processor's SHA instructions each wait for the one before. Sixteen messages side by side in
//! AVX-512's registers go several times as fast, and no library offers that.

use fearless_simd::prelude::*;
use fearless_simd::{u8x64, u32x16};

pub const LANES: usize = 16;

pub type State = [u32; 8];
pub type Block = [u8; 64];

pub const INITIAL: State = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// Whether the processor's vectors have 64 bytes. Narrower ones lose to its scalar instructions.
pub fn has_wide_vectors() -> bool {
    #[cfg(target_arch = "x86_64")]
    return fearless_simd::Level::new().as_avx512().is_some();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// The last block of a message of `length` bytes, which ends in `rest`.
#[inline(always)]
pub fn last_block<const N: usize>(rest: &[u8; N], length: usize) -> Block {
    const { assert!(N < 56) };
    let mut block = [0; 64];
    block[..N].copy_from_slice(rest);
    block[N] = 0x80;
    block[56..].copy_from_slice(&(8 * length as u64).to_be_bytes());
    block
}

/// The first half of a finished hash.
#[inline(always)]
pub fn half(state: &[u32]) -> [u8; 16] {
    bytemuck::cast([state[0].to_be(), state[1].to_be(), state[2].to_be(), state[3].to_be()])
}

/// The states of [`LANES`] hashes.
pub struct Lanes<S: Simd>([u32x16<S>; 8]);

// Nothing here uses a closure, which would be compiled without the caller's instruction set.
impl<S: Simd> Lanes<S> {
    #[inline(always)]
    pub fn new(simd: S, state: &State) -> Self {
        let mut words = [u32x16::splat(simd, 0); 8];
        for at in 0..8 {
            words[at] = u32x16::splat(simd, state[at]);
        }
        Self(words)
    }

    #[inline(always)]
    pub fn half(&self, lane: usize) -> [u8; 16] {
        half(&[self.0[0][lane], self.0[1][lane], self.0[2][lane], self.0[3][lane]])
    }

    #[inline(always)]
    pub fn compress(&mut self, simd: S, blocks: &[Block; LANES]) {
        let mut words = [self.0[0]; 16];
        for lane in 0..LANES {
            words[lane] = u32x16::from_bytes(u8x64::from_slice(simd, &blocks[lane])).swap_bytes();
        }
        // Four perfect shuffles transpose it, so that each vector has one word of every block.
        for _ in 0..4 {
            let rows = words;
            for row in 0..8 {
                (words[2 * row], words[2 * row + 1]) = rows[row].interleave(rows[row + 8]);
            }
        }
        let mut state = self.0;
        for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
            // Unrolled, so that the words stay in registers.
            macro_rules! rounds {
                ($($at:literal)*) => {
                    if pass > 0 {
                        $(extend(&mut words, $at);)*
                    }
                    $(state = round(state, words[$at] + constants[$at]);)*
                };
            }
            rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        }
        for (word, more) in self.0.iter_mut().zip(state) {
            *word += more;
        }
    }
}

#[inline(always)]
fn rotate<S: Simd>(word: u32x16<S>, bits: u32) -> u32x16<S> {
    word >> bits | word << (32 - bits)
}

#[inline(always)]
fn extend<S: Simd>(words: &mut [u32x16<S>; 16], at: usize) {
    let (early, late) = (words[(at + 1) % 16], words[(at + 14) % 16]);
    words[at] += (rotate(early, 7) ^ rotate(early, 18) ^ early >> 3)
        + (rotate(late, 17) ^ rotate(late, 19) ^ late >> 10)
        + words[(at + 9) % 16];
}

#[inline(always)]
fn round<S: Simd>([a, b, c, d, e, f, g, h]: [u32x16<S>; 8], word: u32x16<S>) -> [u32x16<S>; 8] {
    let first = h + word + (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + (e & f ^ !e & g);
    let second = (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + (a & b ^ a & c ^ b & c);
    [first + second, a, b, c, d + first, e, f, g]
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use fearless_simd::{Level, dispatch};
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn each_lane_has_the_hash_of_its_own_message() {
        let mut random = fastrand::Rng::with_seed(1);
        let messages: [[u8; 96]; LANES] = from_fn(|_| from_fn(|_| random.u8(..)));
        let found: [_; LANES] = dispatch!(Level::new(), simd => {
            let mut lanes = Lanes::new(simd, &INITIAL);
            lanes.compress(simd, &messages.map(|it| *it.first_chunk().unwrap()));
            lanes.compress(simd, &messages.map(|it| last_block::<32>(it.last_chunk().unwrap(), 96)));
            from_fn(|lane| lanes.half(lane))
        });
        for (message, found) in messages.iter().zip(found) {
            assert_eq!(found, Sha256::digest(message)[..16]);
        }
    }
}
