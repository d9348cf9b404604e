//! What the plug-in and its bridge say to each other, as lines of JSON. Positions are in the
//! engine's blocks.

use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 2;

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
    },
    /// The engine lacks these blocks, and waits for an offer.
    Ask {
        request: String,
        first: usize,
        end: usize,
    },
    /// The engine had `held` blocks itself, and loads `loaded` more from an offer.
    Began {
        request: String,
        held: usize,
        loaded: usize,
    },
    /// The request has new blocks to save. Each of these gets one `Saved`.
    Computed {
        request: String,
    },
    Close {
        request: String,
    },
    /// Ends a lease. If it was for an export, so many leading slots are filled.
    Done {
        lease: u64,
        blocks: usize,
    },
}

#[derive(Debug, Deserialize)]
pub struct Hello {
    pub protocol: u32,
    /// The data type, page layout, rank and all else that decides a block's bytes.
    pub identity: String,
    /// A digest of the files of weights.
    pub weights: String,
    pub block_tokens: usize,
    pub block_bytes: usize,
    pub slots: usize,
    /// The size of the engine's own cache.
    pub engine_blocks: usize,
}

/// The engine's own name for a block. It never leaves this bridge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EngineHash(Box<str>);

#[derive(Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ToEngine {
    /// These slots hold the request's verified blocks from `first` on. There may be none.
    Offer { request: String, lease: u64, first: usize, slots: Vec<usize> },
    /// Fill these slots with these blocks, up to the first that is not cached.
    Export { lease: u64, hashes: Vec<EngineHash>, slots: Vec<usize> },
    /// A save has ended, well or not, and no longer needs the request's blocks.
    Saved { request: String },
}
