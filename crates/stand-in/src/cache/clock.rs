//! The time by which blocks age.
//!
//! It is the worker's own, except that it runs ahead while blocks pour in faster than the link could
//! read them back, as in a warm-up at raised paces. Everything in such a burst would otherwise seem
//! equally recent.

use std::time::Duration;

use crate::pace::time_for;
use quillpath_core::{BLOCK_TOKENS, Time};

/// Blocks may come this far ahead of the store's pace, which the longest copy from a peer does not.
const SLACK: Duration = Duration::from_secs(3);

pub struct Clock {
    store_pace: f32,
    now: Time,
    lead: Duration,
    /// When the store would have brought all the blocks so far.
    read_by: Time,
}

impl Clock {
    pub fn new(store_pace: f32) -> Self {
        Self { store_pace, now: Time::ZERO, lead: Duration::ZERO, read_by: Time::ZERO }
    }

    /// As of the last [`Self::tick`].
    pub fn now(&self) -> Time {
        self.now + self.lead
    }

    pub fn tick(&mut self, now: Time) {
        self.now = now;
    }

    pub fn added(&mut self, blocks: usize) {
        self.read_by =
            self.read_by.max(self.now()) + time_for(blocks * BLOCK_TOKENS, self.store_pace);
        self.lead += self.read_by - (self.now() + SLACK);
    }

    /// Whether a burst is on, or has only just ended.
    pub fn is_ahead(&self) -> bool {
        self.read_by > self.now() + SLACK * 3 / 4
    }
}
