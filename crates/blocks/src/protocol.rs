//! What the plug-in and its bridge say to each other, as lines of JSON. Positions are in the
//! engine's blocks.
//!
//! Either may be a release ahead. Both pass over fields and messages that they do not know, and a
//! new field has a default. An addition that cannot be ignored takes the next [`VERSION`], and is
//! sent only if the other's hello or welcome has that.

use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 4;
/// The oldest that this bridge works with. Earlier ones took a load as one offer.
const REQUIRED: u32 = 3;

/// A line's message, unless it is one that only a later release knows.
pub fn parse(line: &str) -> serde_json::Result<Option<FromEngine>> {
    match serde_json::from_str(line) {
        Err(error) if error.to_string().starts_with("unknown variant") => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FromEngine {
    Hello(Hello),
    /// In place of `Hello`, or at any time after it.
    Declined {
        reason: String,
    },
    /// The engine has a request that carries a permit.
    Open {
        request: String,
        permit: String,
    },
    /// The request's next whole blocks.
    Blocks {
        request: String,
        tokens: Vec<u32>,
        hashes: Vec<EngineHash>,
        /// For each block, the tokens after it on which its bytes depend, if a drafter has seen any.
        #[serde(default)]
        ahead: Vec<Vec<u32>>,
    },
    /// The engine lacks these blocks, and waits for offers. A hybrid model's `hit` may be short of
    /// `first`, for want of a window or a state.
    Ask {
        request: String,
        first: usize,
        end: usize,
        hit: Option<usize>,
    },
    /// The engine had `held` blocks itself, and `loaded` more from offers. Other requests may have
    /// brought yet more, up to `hit`.
    Began {
        request: String,
        held: usize,
        loaded: usize,
        hit: Option<usize>,
    },
    /// The request has new blocks to save. Each of these gets one `Saved`.
    Computed {
        request: String,
        /// Where the engine has all that a hit needs. Without any, that is after the last block.
        #[serde(default)]
        ends: Vec<usize>,
    },
    Close {
        request: String,
    },
    /// Ends a lease. So many leading slots were copied, in so many seconds.
    Done {
        lease: u64,
        blocks: usize,
        seconds: Option<f64>,
    },
}

#[derive(Debug, Deserialize)]
pub struct Hello {
    pub protocol: u32,
    /// The oldest protocol that it works with, and its release. Those before 0.2.0 do not say.
    pub requires: Option<u32>,
    pub release: Option<String>,
    /// The data type, page layout, rank and all else that decides a block's bytes.
    pub identity: String,
    /// The same without a processor's flags that decide nothing. Those up to 0.2.0 do not say.
    pub lasting_identity: Option<String>,
    /// A digest of the files of weights.
    pub weights: String,
    pub block_tokens: usize,
    pub block_bytes: usize,
    pub slots: usize,
    /// The size of the engine's own cache.
    pub engine_blocks: usize,
    /// For each of a hybrid model's groups after the first, the blocks before its end that a hit needs.
    #[serde(default)]
    pub reaches: Vec<usize>,
}

impl Hello {
    pub fn suits_this_bridge(&self) -> bool {
        self.protocol >= REQUIRED && self.requires.unwrap_or(self.protocol) <= VERSION
    }
}

/// The engine's own name for a block. It never leaves this bridge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EngineHash(Box<str>);

#[derive(Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ToEngine {
    /// The first message.
    Welcome { protocol: u32 },
    /// These slots hold the request's verified blocks from `first` on. There may be none. Each
    /// `Ask` gets one offer without `more`, which is its last.
    Offer { request: String, lease: u64, group: usize, first: usize, slots: Vec<usize>, more: bool },
    /// Fill these slots with these blocks, up to the first that is not cached.
    Export { lease: u64, group: usize, hashes: Vec<EngineHash>, slots: Vec<usize> },
    /// A save has ended, well or not, and no longer needs the request's blocks.
    Saved { request: String },
}
