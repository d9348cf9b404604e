//! Finds a conversation that has come to a cold home, while a cell is lost or drains.
//!
//! No router knows where a client's last turn was answered. But only a few cells can have its blocks,
//! and they can be asked.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::join_all;
use quillpath_core::wire::{Forwarded, HomeKey, ReplyPart};
use tokio::time::timeout;

use crate::policy::helm::is_draining;
use crate::{Cells, SILENCE};

/// Computing so many tokens takes longer than two round trips to another region.
const WORTH_TOKENS: u32 = 8192;

/// A cell that may have a conversation's blocks.
pub(crate) struct Lead {
    pub cell: Arc<str>,
    pub is_draining: bool,
}

impl Cells {
    pub(crate) fn leads(&self, key: HomeKey, model: Option<&str>) -> Vec<Lead> {
        let view = self.view.read();
        // A third cell may not have missed it yet, and its broken streams come at once.
        let is_lost = |cell| view.routes.get(cell).is_none_or(|it| !it.is_direct);
        let is_any_lost = view.abroad.iter().any(|it| is_lost(&it.0));
        let leaving = view.courses.iter().filter(|it| is_draining(it.1));
        let has_copies = self.to_copy.is_some() && (is_any_lost || leaving.clone().count() > 0);
        let heir = has_copies.then(|| view.map.heir(key, model, |_| true)).flatten();
        let leaving = leaving.filter(|it| it.1.fill.value > 0.0).map(|it| it.0);
        let cells = heir.into_iter().chain(leaving.filter(|it| Some(*it) != heir));
        let lead = |cell: &Arc<str>| Lead {
            cell: cell.clone(),
            is_draining: view.courses.get(cell).is_some_and(is_draining),
        };
        cells.filter(|it| **it != self.me.cell).map(lead).collect()
    }

    /// The first of the `leads` that would compute far less of a prompt than the `uncached` tokens.
    pub(crate) async fn seek(
        &self,
        leads: Vec<Lead>,
        request: &Forwarded,
        uncached: u32,
    ) -> Option<Lead> {
        let most = uncached.checked_sub(WORTH_TOKENS)?;
        let ask = async |lead: Lead| {
            let question =
                Forwarded { cell: lead.cell.clone(), is_question: true, ..request.clone() };
            let mut reply = self.call(question, Some(0))?;
            let part = timeout(SILENCE / 2, reply.next()).await.ok()??;
            matches!(part, ReplyPart::Lacks(it) if it <= most).then_some(lead)
        };
        join_all(leads.into_iter().map(ask)).await.into_iter().flatten().next()
    }
}
