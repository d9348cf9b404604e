//! How many answers an engine decodes at once, which only SGLang tells.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::scheduler::{Answers, RESERVE};

/// A limit that was learnt is forgotten after this long. Memory sets it as often as a flag does.
const MEMORY: Duration = Duration::from_secs(60);

/// The engine's own account of its load.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Gauges {
    pub running: u32,
    pub waiting: u32,
    /// The engine counts so many more as waiting, which may be the bridge's probes and loads.
    pub excused: u32,
    pub max_running: Option<u32>,
    /// Its KV memory in tokens, and the share of it that running requests pin.
    pub memory_tokens: Option<u64>,
    pub memory_share: f32,
    /// A count that rises with every step that decodes.
    pub progress: Option<u64>,
}

/// The answers with which the engine is full, and when it was first and last found so.
#[derive(Clone, Copy)]
struct Learnt {
    limit: u32,
    first: Time,
    last: Time,
}

#[derive(Default)]
pub struct Seats {
    pub gauges: Option<Gauges>,
    learnt: Option<Learnt>,
    /// The most that have been seen in use at once, since the engine was last full.
    pub proven: u32,
    /// Requests are waiting in the engine for a seat or for memory.
    pub is_full: bool,
    /// The last reading suggested so. One alone may be older than the turns that it is set against.
    pub seemed_full: bool,
}

/// How many of so many seats are kept from such answers. A newcomer may be a quiet tenant or the
/// first of many busy ones, so it gets half of the reserve.
pub fn reserve(limit: u32, answers: Answers) -> u32 {
    let whole = (limit as f32 / RESERVE as f32).round() as u32;
    match answers {
        Answers::Brief => 0,
        Answers::Unknown => whole / 2,
        Answers::Lasting => whole,
    }
}

impl Seats {
    pub fn limit(&self) -> Option<u32> {
        self.learnt.map(|it| it.limit).or(self.gauges.and_then(|it| it.max_running))
    }

    /// Notes that the engine is decoding so many answers, and whether it has room for more.
    pub fn observe(&mut self, now: Time, decoding: u32, is_full: bool) {
        self.is_full = is_full && decoding > 0;
        self.learnt.take_if(|it| now - it.last > MEMORY || decoding > it.limit);
        if self.is_full {
            self.proven = self.proven.min(decoding);
            self.learnt.get_or_insert(Learnt { limit: decoding, first: now, last: now }).last = now;
        }
    }

    /// The most answers at which one of this kind may begin.
    ///
    /// A limit that is too low would never show behind a reserve. So it is trusted in proportion to
    /// how long it has held, and then tried again with one request too many.
    pub fn open_to(&self, now: Time, answers: Answers) -> Option<u32> {
        let limit = self.limit().filter(|_| answers != Answers::Brief)?;
        let is_told = self.gauges.is_some_and(|it| it.max_running == Some(limit));
        let holds = |it: Learnt| now - it.last <= (8 * (it.last - it.first)).min(MEMORY / 2);
        Some(match is_told || self.is_full || self.learnt.is_some_and(holds) {
            true => limit - reserve(limit, answers),
            false => limit + 1,
        })
    }

    /// Whether an engine with so many requests is to get another. A full one keeps a few waiting,
    /// so that no seat stays empty, and the bridge chooses the order of the rest.
    pub fn takes_more(&self, in_engine: u32) -> bool {
        !self.is_full || self.limit().is_none_or(|limit| in_engine < limit + (limit / 8).max(2))
    }
}
