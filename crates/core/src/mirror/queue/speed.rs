//! An engine's speed, as its latest turns show it.

use std::collections::VecDeque;
use std::time::Duration;

const SAMPLES: usize = 15;
/// With fewer tokens than this, a turn's time is mostly overhead.
const FEWEST_TOKENS: u32 = 256;
/// No sample weighs more than one that took this many seconds, so a single pause moves nothing.
const HEAVIEST_S: f32 = 0.1;

/// The median of the last few turns, weighted by their time. It follows a slowdown within two or
/// three turns, while a mean would go on inviting work that the engine can no longer do.
#[derive(Default)]
pub struct Speed {
    /// Tokens a second, and the weight.
    samples: VecDeque<(f32, f32)>,
    median: Option<f32>,
}

impl Speed {
    pub fn learn(&mut self, tokens: u32, took: Duration) {
        if tokens < FEWEST_TOKENS {
            return;
        }
        let seconds = took.as_secs_f32().max(1e-4);
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front((tokens as f32 / seconds, seconds.min(HEAVIEST_S)));
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut half = sorted.iter().map(|(_, weight)| weight).sum::<f32>() / 2.0;
        let is_middle = |(_, weight): &&(f32, f32)| {
            half -= weight;
            half < 0.0
        };
        self.median = sorted.iter().find(is_middle).map(|&(rate, _)| rate);
    }

    pub fn tokens_per_s(&self) -> Option<f32> {
        self.median
    }
}

/// What is known of a cache that engines share behind their own, such as LMCache's. Events do not
/// show it, but a prefix that only another engine has computed then turns out to be a hit.
#[derive(Default)]
pub struct SharedTier {
    speed: Speed,
    /// Whether each of the last three tries hit.
    hits: [bool; 3],
}

impl SharedTier {
    pub fn tried(&mut self, has_hit: bool) {
        self.hits = [has_hit, self.hits[0], self.hits[1]];
    }

    pub fn learn(&mut self, tokens: u32, took: Duration) {
        self.speed.learn(tokens, took);
    }

    /// The speed at which the engine reads from it, while it can be relied on.
    pub fn tokens_per_s(&self) -> Option<f32> {
        self.speed.tokens_per_s().filter(|_| self.hits.iter().filter(|&&hit| hit).count() >= 2)
    }
}
