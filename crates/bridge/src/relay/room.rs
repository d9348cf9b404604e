//! An answer that fills its engine's window is not whole while another engine has a larger one.

use quillpath_core::wire::Update;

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

    /// The job's last update, if such a window has ended the answer.
    pub(super) fn out_of_room(&self, choices: &Choices, usage: Option<&Counted>) -> Option<Update> {
        let window = choices.have_run_out.then(|| self.lesser_window())??;
        let used = usage.map_or(window, |it| it.counts.prompt.saturating_add(it.completion_tokens));
        (used >= window.saturating_sub(RESERVED_TOKENS))
            .then(|| Update::OutOfRoom(self.bridge.current_load().into()))
    }
}
