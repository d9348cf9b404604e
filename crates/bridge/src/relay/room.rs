//! An answer that fills its engine's window is not whole while another engine has a larger one.

use memchr::memmem;
use quillpath_core::offer::WINDOW_WORDS;
use quillpath_core::wire::{HeldEnd, Update};

use super::Counted;
use crate::ending::Choices;
use crate::job::RelayJob;

/// SGLang ends an answer up to so many tokens before its window does.
const RESERVED_TOKENS: u32 = 8;

impl RelayJob {
    /// The engine's window, if another's has more room for the answer.
    pub(super) fn lesser_window(&self) -> Option<u32> {
        self.bridge.state.lock().listing.window.filter(|&it| it < self.relay.full_window)
    }

    /// Whether such a window has ended the answer.
    pub(super) fn is_out_of_room(&self, choices: &Choices, usage: Option<&Counted>) -> bool {
        let used = usage.map(|it| it.counts.prompt.saturating_add(it.completion_tokens));
        let fills =
            |window: u32| used.is_none_or(|it| it >= window.saturating_sub(RESERVED_TOKENS));
        choices.have_run_out && self.lesser_window().is_some_and(fills)
    }

    /// Whether the engine's `error` refuses a new answer for such a window.
    pub(super) fn lacks_room_to_begin(&self, error: &[u8]) -> bool {
        let says = |words: &&str| memmem::find(error, words.as_bytes()).is_some();
        self.relay.trail.is_empty()
            && !self.is_prefill()
            && self.lesser_window().is_some()
            && WINDOW_WORDS.iter().any(says)
    }

    pub(super) fn ask_for_room(&self, end: HeldEnd) -> Update {
        Update::OutOfRoom((self.bridge.current_load(), end).into())
    }
}
