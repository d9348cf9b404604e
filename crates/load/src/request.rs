//! Requests as traces describe them, and the fleet that they are sized for.

use std::time::Duration;

use quillpath_core::{BLOCK_TOKENS, Tenant};
use serde::{Deserialize, Serialize};

/// A run of tokens. One id always stands for the same tokens, in any tenant, and a smaller count
/// is a prefix of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Segment {
    pub id: u64,
    pub tokens: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    /// When to send it, from the start of its step. Zero in a warm-up.
    pub at: Duration,
    pub tenant: Tenant,
    /// The prompt is these joined. None is empty.
    pub segments: Vec<Segment>,
    /// With none, it is notice of a turn, and is not measured.
    pub output_tokens: u32,
    /// Which of the clusters its client sends to. With none, any.
    pub zone: Option<u16>,
}

impl Request {
    pub fn is_notice(&self) -> bool {
        self.output_tokens == 0
    }

    pub fn prompt_tokens(&self) -> u32 {
        self.segments.iter().map(|segment| segment.tokens).sum()
    }
}

/// The workers under test.
///
/// The paces are stated here apart from the workers' own, so that a change there shows as a fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    pub workers: u32,
    pub blocks_per_worker: u32,
    /// The workers' `--speed`.
    pub speed: f64,
}

impl Fleet {
    /// Uncached tokens that one worker computes in a second.
    pub fn compute_pace(&self) -> f64 {
        15_000.0 * self.speed
    }

    /// Tokens that one worker reads from the store in a second.
    pub fn store_pace(&self) -> f64 {
        75_000.0 * self.speed
    }

    /// Requests a second, at the intended fleet's 40,000 for 2,400 workers.
    pub fn design_rate(&self) -> f64 {
        16.7 * f64::from(self.workers) * self.speed
    }

    /// Tokens that fit in the fast memory of all workers together.
    pub fn fast_tokens(&self) -> u64 {
        u64::from(self.workers) * u64::from(self.blocks_per_worker) * BLOCK_TOKENS as u64
    }
}

/// Combines two numbers into a well-spread third, the same on every machine.
pub fn mix(a: u64, b: u64) -> u64 {
    // SplitMix64's output function.
    fn scramble(x: u64) -> u64 {
        let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    }
    scramble(scramble(a) ^ b)
}

/// A number that stands for a tenant, the same on every machine.
pub fn tenant_number(tenant: &Tenant) -> u64 {
    tenant.as_str().bytes().fold(0, |number, byte| mix(number, byte.into()))
}
