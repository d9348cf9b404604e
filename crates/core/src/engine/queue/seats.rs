//! How many answers an engine decodes at once, which only SGLang tells.

use std::time::Duration;

use crate::Time;

/// A limit that was learnt is forgotten after this long. Memory sets it as often as a flag does.
const MEMORY: Duration = Duration::from_secs(60);

/// The engine's own account of its load.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Gauges {
    pub running: u32,
    pub waiting: u32,
    pub max_running: Option<u32>,
    /// Its KV memory in tokens, and the share of it that running requests pin.
    pub memory_tokens: Option<u64>,
    pub memory_share: f32,
    /// A count that rises with every step that decodes.
    pub progress: Option<u64>,
}

#[derive(Default)]
pub struct Seats {
    pub gauges: Option<Gauges>,
    /// The answers in the engine when it was last found full, and when that was.
    learnt: Option<(u32, Time)>,
    /// Requests are waiting in the engine for a seat or for memory.
    pub is_full: bool,
    /// The last reading suggested so. One alone may be older than the turns that it is set against.
    pub seemed_full: bool,
}

impl Seats {
    pub fn limit(&self) -> Option<u32> {
        self.learnt.map(|(limit, _)| limit).or(self.gauges.and_then(|it| it.max_running))
    }

    /// Notes that the engine is decoding so many answers, and whether it has room for more.
    pub fn observe(&mut self, now: Time, decoding: u32, is_full: bool) {
        self.is_full = is_full && decoding > 0;
        self.learnt.take_if(|(limit, when)| now - *when > MEMORY || decoding > *limit);
        if self.is_full {
            self.learnt.get_or_insert((decoding, now)).1 = now;
        }
    }

    /// Whether an engine with so many requests is to get another. A full one keeps a few waiting,
    /// so that no seat stays empty, and the bridge chooses the order of the rest.
    pub fn takes_more(&self, in_engine: u32) -> bool {
        !self.is_full || self.limit().is_none_or(|limit| in_engine < limit + (limit / 8).max(2))
    }
}
