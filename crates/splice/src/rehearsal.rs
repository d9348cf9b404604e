//! Asking an engine what it makes of a place in an answer, by letting it write only one token there.

use anyhow::Result;
use bytes::Bytes;

use crate::chunk::{Chunk, Part};
use crate::plan::{MARKUP, is_whole};
use crate::{Planner, Vocabulary};

impl<V: Vocabulary> Planner<V> {
    /// The events of a request that may write only `token` after so many of the answer's.
    pub(crate) async fn rehearse(&self, from: usize, token: u32) -> Result<Vec<Bytes>> {
        self.vocabulary.events(self.request.one_token(self.ids_to(from), token)?).await
    }

    /// Whether a parser that begins at the last word before `end` gives that as reasoning.
    pub(crate) async fn sees_open_reasoning(&mut self, end: usize) -> Result<bool> {
        for at in (self.window(end)..end).rev() {
            let Some(text) = self.between(at, at + 1).await? else { continue };
            if text.trim().is_empty() || text.contains(MARKUP) || !is_whole(&text) {
                continue;
            }
            let mut parts = Vec::new();
            for event in self.rehearse(at, self.trail.tokens[at]).await? {
                for choice in Chunk::read(&event).choices {
                    choice.each_piece(|part, _| parts.push(part));
                }
            }
            parts.dedup();
            return Ok(parts == [Part::Reasoning]);
        }
        Ok(false)
    }

    /// Whether the model chooses the token after so many. Once a budget for thinking is spent, the
    /// engine writes its closing phrase instead, and from the start, whatever it is allowed.
    pub(crate) async fn is_free_at(&self, from: usize) -> Result<bool> {
        if from == 0 || !self.request.has_budget() {
            return Ok(true);
        }
        let (token, mut written) = (self.ids[0], Vec::new());
        for event in self.rehearse(from, token).await? {
            Chunk::read(&event).choices.iter().for_each(|it| written.extend(it.tokens()));
        }
        Ok(written == [token])
    }
}
