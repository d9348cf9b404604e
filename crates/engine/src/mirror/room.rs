//! How many of routers' blocks an engine's cache holds.
//!
//! A router without the model's tokeniser counts more tokens than the engine does, and three to six
//! times as many in some languages. So the engine's own counts of its new tokens set the scale.

use crate::{Counts, Gauges};
use quillpath_core::BLOCK_TOKENS;

/// The tokens of a cache whose engine does not give its size. Only misses show where that ends.
const UNTOLD_TOKENS: u64 = 1 << 22;
/// A tier of untold size is also taken to hold so many times what the GPU does.
const UNTOLD_MULTIPLE: u64 = 4;
/// One of routers' tokens stands for no fewer of the engine's. It bounds the mirror's memory.
const LEAST_SCALE: f32 = 0.1;

fn untold(gpu: u64) -> u64 {
    gpu.saturating_mul(UNTOLD_MULTIPLE).max(UNTOLD_TOKENS)
}

#[derive(Default)]
pub struct Room {
    pub tokens: Option<u64>,
    pub block_tokens: Option<u32>,
    /// The new tokens of about the last cacheful of prompts, as routers count them.
    keyed: f32,
    /// The same by the engine's answers. If those do not count hits, this is too high where a
    /// prompt's new part is in another language than its opening.
    answered: f32,
    /// The same by its counter, which is too high by whatever else it has computed.
    counted: f32,
    counter: Option<u64>,
}

impl Room {
    /// A `host` tier has a copy of what the GPU holds, so the two do not add up.
    pub fn observe(&mut self, gauges: Gauges, host: Option<u64>, was_busy: bool) {
        self.tokens = gauges.memory_tokens.filter(|&gpu| gpu > 0).map(|gpu| match host {
            Some(0) => untold(gpu),
            host => gpu.max(host.unwrap_or(0)),
        });
        self.block_tokens = gauges.block_tokens;
        let computed = gauges.looked_up.map(|it| it.saturating_sub(gauges.hit));
        match std::mem::replace(&mut self.counter, computed).zip(computed) {
            Some((before, now)) if was_busy => self.counted += now.saturating_sub(before) as f32,
            Some(_) => {}
            None => self.counted = self.answered,
        }
    }

    /// Takes routers' counts of a prompt, and the engine's.
    pub fn compare(&mut self, ours: Counts, engine: Counts) {
        let keyed = ours.computed(ours).len() as f32;
        let in_proportion = Counts { cached: None, ..engine }.computed(ours).len();
        let kept = (-keyed / self.tokens() as f32).exp();
        self.keyed = self.keyed * kept + keyed;
        self.answered =
            self.answered * kept + in_proportion.min(engine.computed(ours).len()) as f32;
        self.counted *= kept;
    }

    fn tokens(&self) -> u64 {
        self.tokens.unwrap_or(UNTOLD_TOKENS)
    }

    /// By answers alone, so that equal engines agree on it. Counters are read late.
    pub fn blocks(&self) -> usize {
        self.in_blocks(self.tokens(), self.answered)
    }

    /// The blocks that may be credited. Credit that ends too soon costs more than what lasts too
    /// long, and an engine that `has_events` may have a tier that only those show.
    pub fn most_blocks(&self, has_events: bool) -> usize {
        let tokens = if has_events { untold(self.tokens.unwrap_or(0)) } else { self.tokens() };
        self.in_blocks(tokens, self.answered.min(self.counter.map_or(f32::MAX, |_| self.counted)))
    }

    fn in_blocks(&self, tokens: u64, new: f32) -> usize {
        let scale = if self.keyed > 0.0 { (new / self.keyed).max(LEAST_SCALE) } else { 1.0 };
        (tokens as f32 / scale).round() as usize / BLOCK_TOKENS
    }
}
