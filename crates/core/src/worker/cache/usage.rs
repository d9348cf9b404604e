//! What a worker remembers of how a run was used.

use std::time::Duration;

use crate::Time;

/// Runs whose uses are further apart than this are learnt about separately.
const SLOW_GAP_S: f32 = 15.0;
/// Prior rates of return, where that of a run which was used twice is 1.
const PRIOR_USED_ONCE: f32 = 0.6;
const PRIOR_FETCHED: f32 = 0.7;
const PRIOR_COPIED: f32 = 0.1;
const PRIOR_MORE_USES: f32 = 1.35;

/// Where a run's blocks came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Computed,
    /// A peer or the store had them, so some earlier request has used them.
    Fetched,
}

/// What has happened to a run so far. Runs with the same history are expected to fare alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History(u8);

impl History {
    pub const COUNT: usize = 9;
    /// Computed for one request, and used by no other.
    pub const USED_ONCE: Self = Self(0);
    /// Fetched for one request, and used by no other here.
    pub const FETCHED: Self = Self(1);
    /// A peer copied it after its last use. Its session has moved, unless it is a shared prefix.
    pub const COPIED: Self = Self(2);

    /// Used so many times here, usually so many seconds apart.
    fn reused(uses: u8, gap_s: f32) -> Self {
        let times = u8::from(uses >= 3) + u8::from(uses >= 5);
        Self(3 + 2 * times + u8::from(gap_s >= SLOW_GAP_S))
    }

    /// How often such runs are taken to return before anything is learnt, relative to each other.
    pub fn prior(index: usize) -> f32 {
        let reused = |times: i32| PRIOR_MORE_USES.powi(times);
        let by_uses = [reused(0), reused(1), reused(2)];
        match index {
            0..3 => [PRIOR_USED_ONCE, PRIOR_FETCHED, PRIOR_COPIED][index],
            _ => by_uses[(index - 3) / 2],
        }
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// The length of the last answer. A client reads an answer before it sends the next turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnswerLength(u8);

impl AnswerLength {
    pub const COUNT: usize = 6;
    /// No answer was asked for: the client gave notice of a turn.
    pub const NOTICE: Self = Self(0);

    pub fn of(tokens: u32) -> Self {
        Self([1, 8, 128, 512, 2048].iter().filter(|&&bound| tokens >= bound).count() as u8)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Usage {
    /// When it was last used, or else added.
    pub last: Time,
    /// The requests that have used it here.
    pub uses: u8,
    /// Its age is true time since a use, so what becomes of it can be learnt from.
    pub is_observed: bool,
    /// Its client gives notice of turns, so a miss costs only the read.
    pub has_notice: bool,
    pub origin: Origin,
    pub history: History,
    pub answer: AnswerLength,
    /// The blocks in the prompt that last used it.
    pub prompt_blocks: u32,
    /// A running geometric mean of the seconds between uses.
    gap_s: f32,
}

impl Usage {
    pub fn new(now: Time, origin: Origin) -> Self {
        let history = match origin {
            Origin::Computed => History::USED_ONCE,
            Origin::Fetched => History::FETCHED,
        };
        let answer = AnswerLength::of(1);
        Self {
            last: now,
            uses: 0,
            is_observed: false,
            has_notice: false,
            origin,
            history,
            answer,
            prompt_blocks: 0,
            gap_s: 0.0,
        }
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.last
    }

    /// The requests that are known to have used it, here or elsewhere.
    pub fn known_uses(&self) -> u8 {
        self.uses.saturating_add(u8::from(self.origin == Origin::Fetched))
    }

    pub fn after_use(self, now: Time, answer: AnswerLength, prompt_blocks: u32) -> Self {
        let mut next = Self { last: now, answer, prompt_blocks, ..self };
        next.has_notice = [answer, self.answer].contains(&AnswerLength::NOTICE);
        // A turn and its notice are one use.
        next.uses = self.uses.saturating_add(u8::from(self.answer != AnswerLength::NOTICE));
        if self.uses > 0 && self.answer != AnswerLength::NOTICE {
            let gap_s = self.age(now).as_secs_f32().max(0.1);
            next.gap_s = if self.gap_s > 0.0 { (self.gap_s * gap_s).sqrt() } else { gap_s };
            next.history = History::reused(next.uses, next.gap_s);
        }
        next
    }
}
