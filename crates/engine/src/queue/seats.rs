//! How many answers an engine decodes at once.
//!
//! Most engines tell, or are counted before they serve. Any other shows its limit by reporting a
//! queue, and so does one whose memory runs out before its seats.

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
    /// So many of those wait for something other than a seat, such as a grammar. Only vLLM says.
    pub deferred: u32,
    pub max_running: Option<u32>,
    /// Its KV memory in tokens, and the share of it that running requests pin.
    pub memory_tokens: Option<u64>,
    pub memory_share: f32,
    /// The tokens in each block of that memory.
    pub block_tokens: Option<u32>,
    /// The tokens that its tier in the host's memory holds, or 0 if a connector may have one of any size.
    pub host_tokens: Option<u64>,
    /// Running counts of prompts' tokens, whose difference is what it has computed.
    pub looked_up: Option<u64>,
    pub hit: u64,
    /// A count that rises with every step that decodes or scores.
    pub progress: Option<u64>,
    /// It embeds or ranks. An input ends in the step that computes it, so it may never count as running.
    pub only_scores: bool,
}

impl Gauges {
    pub fn in_tokens(&self, blocks: Option<u64>) -> Option<u64> {
        Some(blocks?.saturating_mul(self.block_tokens?.into()))
    }
}

/// The answers with which the engine is full, and when it was first and last found so.
#[derive(Clone, Copy)]
struct Learnt {
    limit: u32,
    first: Time,
    last: Time,
}

impl Learnt {
    /// A limit that is too low would never show while it is kept. So it is trusted in proportion to
    /// how long it has held, and then tried again with one request too many.
    fn holds(&self, now: Time) -> bool {
        now - self.last <= (8 * (self.last - self.first)).min(MEMORY / 2)
    }
}

#[derive(Default)]
pub struct Seats {
    pub gauges: Option<Gauges>,
    /// The number, if it is known from anything but the gauges.
    pub declared: Option<u32>,
    learnt: Option<Learnt>,
    /// The most that the engine has been seen to run at once.
    pub most_running: u32,
    /// Since when requests have been waiting in the engine for a seat or for memory.
    pub full_since: Option<Time>,
    /// The last reading suggested so. One alone may be older than the turns that it is set against.
    pub seemed_full: bool,
    /// Requests waited through its last step. If it runs none, that step may have ended all the rest.
    pub was_queued: bool,
    /// Those that other clients had or waited for in each of the last two readings.
    pub strangers: [u32; 2],
    /// Those that the bridge before this one may still have.
    pub inherited: u32,
}

/// How many of so many seats are kept from such answers. A newcomer may be a quiet tenant or the
/// first of many busy ones, so it gets half of the reserve.
fn reserve(limit: u32, answers: Answers) -> u32 {
    let whole = (limit as f32 / RESERVE as f32).round() as u32;
    match answers {
        Answers::Brief => 0,
        Answers::Unknown => whole / 2,
        Answers::Lasting => whole,
    }
}

impl Seats {
    pub fn known(&self) -> Option<u32> {
        self.gauges.and_then(|it| it.max_running).into_iter().chain(self.declared).min()
    }

    /// As many as it runs at present, if that is known.
    pub fn limit(&self) -> Option<u32> {
        self.learnt.map(|it| it.limit).into_iter().chain(self.known()).min()
    }

    pub fn strangers(&self) -> u32 {
        self.strangers[0].min(self.strangers[1])
    }

    pub fn is_full(&self) -> bool {
        self.full_since.is_some()
    }

    /// Notes that the engine is decoding so many answers, and whether it has room for more.
    pub fn observe(&mut self, now: Time, decoding: u32, is_full: bool) {
        self.full_since = self.full_since.or(Some(now)).filter(|_| is_full && decoding > 0);
        self.most_running = self.most_running.max(self.gauges.map_or(0, |it| it.running));
        self.learnt.take_if(|it| now - it.last > MEMORY || decoding > it.limit);
        if self.is_full() {
            self.learnt.get_or_insert(Learnt { limit: decoding, first: now, last: now }).last = now;
        }
    }

    /// What seemed to be a queue for seats has been passed.
    pub fn unlearn(&mut self) {
        self.learnt = None;
    }

    /// The most answers at which one of this kind may begin.
    pub fn open_to(&self, now: Time, answers: Answers) -> Option<u32> {
        let limit = self.limit().filter(|_| answers != Answers::Brief)?;
        let holds = self.is_full() || self.learnt.is_some_and(|it| it.holds(now));
        Some(match holds || self.known() == Some(limit) {
            true => limit - reserve(limit, answers),
            false => limit + 1,
        })
    }

    /// Whether an engine in which so many seats are taken has one for whole work.
    pub fn has_free(&self, taken: u32) -> bool {
        !self.is_full() && self.known().is_none_or(|seats| taken + self.strangers() < seats.max(1))
    }

    /// Whether it takes a stream, which shows when it begins. A few may wait in the engine, so that
    /// memory is used as it comes free. So may a `scout`, the first since the engine became full,
    /// which passes the others if they wait for something else.
    pub fn takes_stream(&self, taken: u32, scout: bool) -> bool {
        let is_short = |limit: u32| taken < limit + (limit / 8).max(2);
        self.known().is_none_or(|seats| taken < seats.max(1))
            && (!self.is_full() || scout || self.limit().is_none_or(is_short))
    }
}
