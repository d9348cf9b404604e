//! The stand-in model: blocks are chained hashes of the tokens, paid for in CPU work.

use std::array::from_fn;
use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use crate::sha::INITIAL;
use crate::{BLOCK_TOKENS, Namespace};

/// The stand-in's name, unless its operator gives it another.
pub const DEFAULT_NAME: &str = "stand-in";

/// Everything about a model that its blocks depend on. A real engine's numbers are zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ModelSpec {
    pub name: String,
    pub work_per_token: u32,
    pub block_bytes: u32,
    pub key_seed: KeySeed,
}

/// Makes a cluster's block keys unpredictable. Indexes name blocks by parts of keys, so a tenant
/// who could work out keys could search for prompts whose parts collide, and cost others credit.
/// Answers do not depend on it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeySeed(pub [u8; 32]);

impl fmt::Debug for KeySeed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

/// What a model's name stands for. Workers with different ones give different answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Definition {
    work_per_token: u32,
    block_bytes: u32,
}

impl Definition {
    pub fn spec(self, name: &str) -> ModelSpec {
        ModelSpec::new(name, self.work_per_token, self.block_bytes)
    }
}

impl fmt::Display for Definition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { work_per_token, block_bytes } = self;
        match *self {
            it if it == ModelSpec::full("").definition() => f.write_str("--profile full"),
            it if it == ModelSpec::light("").definition() => f.write_str("--profile light"),
            it if it == ModelSpec::engine("").definition() => f.write_str("a real engine"),
            _ => write!(f, "{work_per_token} rounds a token and {block_bytes} bytes a block"),
        }
    }
}

impl ModelSpec {
    pub fn new(name: &str, work_per_token: u32, block_bytes: u32) -> Self {
        Self { name: name.to_owned(), work_per_token, block_bytes, key_seed: KeySeed::default() }
    }

    /// About two seconds of CPU for 30,000 tokens.
    pub fn full(name: &str) -> Self {
        Self::new(name, 500, 256)
    }

    /// Cheap enough for many workers on one machine.
    pub fn light(name: &str) -> Self {
        Self::new(name, 1, 64)
    }

    /// A model served by a real engine behind a bridge.
    pub fn engine(name: &str) -> Self {
        Self::new(name, 0, 0)
    }

    pub fn is_engine(&self) -> bool {
        self.block_bytes == 0
    }

    pub fn definition(&self) -> Definition {
        Definition { work_per_token: self.work_per_token, block_bytes: self.block_bytes }
    }

    /// Starts the chain of block contents.
    pub fn first_link(&self, namespace: &Namespace) -> Link {
        let mut hash = Sha256::new_with_prefix(b"quillpath-stand-in-1");
        for field in [&self.name, namespace.tenant.as_str(), &namespace.salt] {
            hash.update((field.len() as u32).to_le_bytes());
            hash.update(field);
        }
        Link(hash.finalize().into())
    }

    /// Computes the block of up to 16 `tokens` that follows `link`, appends it to `out`, and
    /// returns the next link.
    pub fn block(&self, link: Link, tokens: &[u32], out: &mut Vec<u8>) -> Link {
        let rounds = self.work_per_token * tokens.len() as u32;
        let state = pbkdf2(&link.0, bytemuck::cast_slice(tokens), rounds);
        let start = out.len();
        for i in 0..self.block_bytes / 32 {
            out.extend_from_slice(&expand(&state, i));
        }
        Link::after(&out[start..])
    }

    /// The seed of a prompt's answer, by a full recompute.
    pub fn recompute(&self, namespace: &Namespace, prompt: &[u32]) -> Seed {
        let mut link = self.first_link(namespace);
        let mut reader = Reader::default();
        let mut block = Vec::new();
        for tokens in prompt.chunks(BLOCK_TOKENS) {
            block.clear();
            link = self.block(link, tokens, &mut block);
            reader.read(&block);
        }
        reader.seed()
    }
}

/// PBKDF2-HMAC-SHA-256. Libraries set a hash up for each round, which takes a fifth longer, and
/// that decides whether a core can keep the compute pace.
fn pbkdf2(password: &[u8; 32], salt: &[u8], rounds: u32) -> [u8; 32] {
    let pads = [0x36, 0x5c].map(|pad| from_fn(|i| pad ^ password.get(i).unwrap_or(&0)));
    let inner = Sha256::new_with_prefix(pads[0]).chain_update(salt).chain_update([0, 0, 0, 1]);
    let first = Sha256::new_with_prefix(pads[1]).chain_update(inner.finalize());
    let mut sum: [u8; 32] = first.finalize().into();
    let keyed = pads.map(|pad: [u8; 64]| {
        let mut state = INITIAL;
        compress256(&mut state, &[pad]);
        state
    });
    // Each later hash is of a pad and 32 bytes, so it ends in a block with this padding: 768 bits.
    let mut block = [[0; 64]];
    block[0][..32].copy_from_slice(&sum);
    (block[0][32], block[0][62]) = (0x80, 3);
    // No closures here: whether they are inlined depends on the build, and a core falls behind if not.
    for _ in 1..rounds {
        for mut state in keyed {
            compress256(&mut state, &block);
            for at in 0..8 {
                block[0][4 * at..][..4].copy_from_slice(&state[at].to_be_bytes());
            }
        }
        for at in 0..32 {
            sum[at] ^= block[0][at];
        }
    }
    sum
}

fn expand(state: &[u8; 32], index: u32) -> [u8; 32] {
    Sha256::new_with_prefix(state).chain_update(index.to_le_bytes()).finalize().into()
}

/// What a block needs from the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link([u8; 32]);

impl Link {
    pub fn after(block: &[u8]) -> Self {
        Self(Sha256::digest(block).into())
    }
}

/// Reads every byte of a prompt's blocks in order, as attention would.
#[derive(Clone, Default)]
pub struct Reader(Sha256);

impl Reader {
    pub fn read(&mut self, block: &[u8]) {
        self.0.update(block);
    }

    pub fn seed(self) -> Seed {
        Seed(self.0.finalize().into())
    }
}

/// Determines every token of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seed(pub [u8; 32]);

impl Seed {
    pub fn token(&self, index: u32) -> OutputToken {
        OutputToken(bytemuck::pod_read_unaligned(&expand(&self.0, index)[..4]))
    }

    /// The text of the answer's first `tokens` tokens.
    pub fn text(&self, tokens: u32) -> String {
        (0..tokens).flat_map(|index| self.token(index).text().map(char::from)).collect()
    }
}

/// One token of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputToken([u8; 4]);

impl OutputToken {
    /// Eight hexadecimal digits and a space, in ASCII.
    pub fn text(self) -> [u8; 9] {
        let mut text = [b' '; 9];
        hex::encode_to_slice(self.0, &mut text[..8]).expect("four bytes make eight digits");
        text
    }
}
