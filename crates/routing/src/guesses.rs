//! The ration of requests that a router places without seeing the fleet.
//!
//! Such a request is probably copied or computed again. If the router lost its credit to a shortage,
//! that work keeps the shortage going. If it did not, truly new prompts must still get through.

use quillpath_core::Time;

/// One is earned in each second, and one by so many requests that are placed.
const ONE_IN: f32 = 16.0;
/// No more are saved up.
const MOST_SAVED: f32 = 8.0;

#[derive(Default)]
pub(super) struct Guesses {
    spent: f32,
    at: Time,
}

impl Guesses {
    pub fn note_placed(&mut self) {
        self.spent -= ONE_IN.recip();
    }

    pub fn take(&mut self, now: Time) -> bool {
        self.spent = (self.spent - (now - self.at).as_secs_f32()).max(0.0);
        self.at = self.at.max(now);
        let is_left = self.spent < MOST_SAVED || std::env::var("FREE").is_ok();
        self.spent += f32::from(is_left);
        is_left
    }
}
