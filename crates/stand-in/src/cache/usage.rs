//! What a worker remembers of how a run was used.

use std::time::Duration;

use quillpath_core::Time;

/// Where a run's blocks came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Computed,
    /// A peer or the store had them, so some earlier request has used them.
    Fetched,
}

/// What has happened to a run so far. Runs with the same history are expected to fare alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum History {
    /// Computed for one request, and used by no other.
    UsedOnce,
    /// Fetched for one request, and used by no other here.
    Fetched,
    /// A peer copied it after its last use. Its session has moved, unless it is a shared prefix.
    Copied,
    UsedTwice,
    UsedSeveralTimes,
    UsedOften,
}

impl History {
    /// How often runs of each history are taken to return before anything is learnt, relative to
    /// each other.
    pub const PRIORS: [f32; 6] = [0.6, 0.7, 0.1, 1.0, 1.35, 1.8];

    fn of(origin: Origin, uses: u8) -> Self {
        match (uses, origin) {
            (0..2, Origin::Computed) => Self::UsedOnce,
            (0..2, Origin::Fetched) => Self::Fetched,
            (2, _) => Self::UsedTwice,
            (3..5, _) => Self::UsedSeveralTimes,
            (5.., _) => Self::UsedOften,
        }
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
}

impl Usage {
    pub fn new(now: Time, origin: Origin) -> Self {
        Self {
            last: now,
            uses: 0,
            is_observed: false,
            has_notice: false,
            origin,
            history: History::of(origin, 0),
            answer: AnswerLength::of(1),
            prompt_blocks: 0,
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
        let has_notice = [answer, self.answer].contains(&AnswerLength::NOTICE);
        // A turn and its notice are one use.
        let uses = self.uses.saturating_add(u8::from(self.answer != AnswerLength::NOTICE));
        let history = History::of(self.origin, uses);
        Self { last: now, uses, has_notice, history, answer, prompt_blocks, ..self }
    }
}
