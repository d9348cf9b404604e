//! Finds the copy of a conversation that has come to a cold home, while a cell is lost.
//!
//! No router knows where a client's last turn was answered. But only one cell can have the copy, and
//! it can be asked.

use std::sync::Arc;

use futures_util::StreamExt;
use quillpath_core::wire::{Forwarded, HomeKey, ReplyPart};
use tokio::time::timeout;

use crate::{Cells, SILENCE};

/// Computing so many tokens takes longer than two round trips to another region.
const WORTH_TOKENS: u32 = 8192;

impl Cells {
    /// The other cell that would have the conversation's copy, if it were a lost cell's.
    pub(crate) fn heir(&self, key: HomeKey, model: Option<&str>) -> Option<Arc<str>> {
        self.to_copy.as_ref()?;
        let view = self.view.read();
        // A third cell may not have missed it yet, and its broken streams come at once.
        let is_lost = |cell| view.routes.get(cell).is_none_or(|it| !it.is_direct);
        view.abroad.iter().find(|it| is_lost(&it.0))?;
        view.map.heir(key, model, |_| true).filter(|it| **it != self.me.cell).cloned()
    }

    /// Whether that `cell` would compute far less of a prompt than the `uncached` tokens.
    pub(crate) async fn has_copy(
        &self,
        cell: Arc<str>,
        request: &Forwarded,
        uncached: u32,
    ) -> bool {
        let Some(most) = uncached.checked_sub(WORTH_TOKENS) else { return false };
        let question = Forwarded { cell, is_question: true, ..request.clone() };
        let Some(mut reply) = self.call(question, Some(0)) else { return false };
        let part = timeout(SILENCE / 2, reply.next()).await;
        matches!(part, Ok(Some(ReplyPart::Lacks(it))) if it <= most)
    }
}
