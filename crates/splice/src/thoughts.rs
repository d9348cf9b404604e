//! Counting a moved answer's reasoning as the engine would have, had it written all of it.
//!
//! vLLM has two kinds of parser. One counts the ids between the tags that the answer itself has, and
//! so none in a continuation. The other counts the tokens that give it text while it reads reasoning.

use std::ops::Range;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::chunk::Part;
use crate::plan::{CONTEXT, is_whole, leading_tag};
use crate::{Planner, THOUGHTS, Trail, Vocabulary};

/// An opening tag is sought behind so many tokens of white space. Each is a call to the engine.
const MOST_SPACES: usize = 64;

impl<V: Vocabulary> Planner<V> {
    /// The tokens so far that are reasoning, without its tags.
    pub(crate) async fn thoughts(&mut self) -> Result<Range<usize>> {
        let (all, mut start) = (self.trail.told, 0);
        let spaces = self.spaces_before(all.min(MOST_SPACES)).await?;
        for end in (spaces + 1..=all.min(spaces + CONTEXT)).rev() {
            let text = self.between(0, end).await?.unwrap_or_default();
            start = if leading_tag(text.trim_start()).is_some() { end } else { start };
        }
        let end = match self.trail.note.before_last_thought {
            Some(near) => {
                let is_open = self.trail.note.part == Part::Reasoning;
                let otherwise = if is_open { all } else { near as usize + 1 };
                self.tag_after(near).await?.map_or(otherwise, |end| end - 1)
            }
            // A parser may drop reasoning that is only white space, and still count it.
            None if start > 0 => match self.tag_after(start as u32).await? {
                Some(end) if self.around(end, end).await?.ends_with("</think>") => end - 1,
                _ => 0,
            },
            None => 0,
        };
        Ok(start.min(end)..end)
    }

    /// Takes the trail of the whole answer.
    pub fn finish(&mut self, mut trail: Trail) {
        trail.told = trail.tokens.len();
        self.ids.splice(self.prompt_tokens.., trail.tokens.iter().copied());
        self.texts.clear();
        self.trail = trail;
    }

    /// The count for a [finished](Self::finish) answer, whose engine went on `from` a token, and has
    /// `counted` so many itself.
    pub async fn count_thoughts(&mut self, from: usize, counted: usize) -> Result<usize> {
        let thoughts = self.thoughts().await?;
        let by_tags = if thoughts.start > 0 { thoughts.len() } else { 0 };
        let spaces = self.spaces_before(thoughts.start).await?;
        let (by_text, added) = if self.request.lag > 0 {
            (self.count_behind_stops(spaces, thoughts.clone()).await?, 0)
        } else {
            let earlier = thoughts.start.min(from)..thoughts.end.min(from);
            // One that begins past the reasoning's end may take all that it writes for reasoning.
            let added = if from <= thoughts.end { counted } else { 0 };
            (spaces.min(from) + earlier.len() - self.mute_among(earlier).await?, added)
        };
        let is_by_text = counted > 0 || by_text == by_tags || self.counts_by_text(thoughts).await?;
        Ok(if is_by_text { by_text + added } else { by_tags })
    }

    /// The tokens of white space before the opening tag. A parser of text begins in the reasoning, so
    /// it counts them.
    async fn spaces_before(&mut self, start: usize) -> Result<usize> {
        let mut spaces = 0;
        while spaces + 1 < start
            && self.between(0, spaces + 1).await?.is_some_and(|it| it.trim().is_empty())
        {
            spaces += 1;
        }
        Ok(spaces)
    }

    /// The count by text, when that is withheld for stop strings. A parser then meets each tag some
    /// tokens late. A continuation's own count is of no use, since it misses its first tokens too.
    async fn count_behind_stops(&mut self, spaces: usize, thoughts: Range<usize>) -> Result<usize> {
        if thoughts.is_empty() {
            return Ok(0);
        }
        let (lag, last) = (self.request.lag, self.trail.told - 1);
        let first = self.reaching(thoughts.start, lag + 1).await?;
        let beyond = first.max(thoughts.end + 1)..self.reaching(thoughts.end + 1, lag).await?;
        let mute = self.mute_among(first..thoughts.end.min(last)).await?;
        // Tokens that come while a tag is awaited count only if text precedes that tag.
        let awaited = self.reaching(0, lag + 1).await?..self.reaching(thoughts.start, lag).await?;
        let early = awaited.filter(|&at| spaces > 0 && at != spaces && at != thoughts.end).count();
        Ok(early + (first..thoughts.end).len() - mute + beyond.len())
    }

    /// The token that brings the text from `start` on to so many characters, or else the answer's
    /// last, which releases all that was withheld.
    async fn reaching(&mut self, start: usize, characters: usize) -> Result<usize> {
        let last = self.trail.told - 1;
        // Each look is a call to the engine. A character has at most four tokens.
        let (mut at, mut latest) = (start.min(last), last.min(start + 4 * characters));
        while at < latest {
            let middle = at.midpoint(latest);
            let text = self.between(start, middle + 1).await?.unwrap_or_default();
            match text.trim_end_matches(char::REPLACEMENT_CHARACTER).chars().count() < characters {
                true => at = middle + 1,
                false => latest = middle,
            }
        }
        while at < last && !is_whole(&self.around(start, at + 1).await?) {
            at += 1;
        }
        Ok(at)
    }

    /// How many of these tokens give a parser no text, because they end within a character.
    async fn mute_among(&mut self, tokens: Range<usize>) -> Result<usize> {
        if tokens.is_empty() || self.around(tokens.start, tokens.end).await?.is_ascii() {
            return Ok(0);
        }
        // One call shows every token's end, with the prompt's first token between them.
        let (mark, mut ends) = (&self.ids[..1], Vec::new());
        for ids in tokens.map(|at| self.ids_to(at + 1)) {
            ends.extend([&ids[ids.len().saturating_sub(CONTEXT)..], mark].concat());
        }
        let (mark, ends) = (self.vocabulary.text(mark).await?, self.vocabulary.text(&ends).await?);
        Ok(ends.matches(&format!("{}{mark}", char::REPLACEMENT_CHARACTER)).count())
    }

    /// Has the engine write one of these tokens again, and sees whether it counts that.
    async fn counts_by_text(&mut self, thoughts: Range<usize>) -> Result<bool> {
        for at in thoughts {
            if self.between(at, at + 1).await?.is_some_and(|it| is_whole(&it)) {
                let events = self.rehearse(at, self.trail.tokens[at]).await?;
                let count = events.iter().rev().find_map(|event| {
                    serde_json::from_slice::<Value>(event).ok()?.pointer(THOUGHTS)?.as_u64()
                });
                return Ok(count.context("the engine did not count its reasoning")? > 0);
            }
        }
        Ok(false)
    }
}
