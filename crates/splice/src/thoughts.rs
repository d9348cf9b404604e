//! Counting a moved answer's reasoning as the engine would have, had it written all of it.
//!
//! vLLM has two kinds of parser. One counts the ids between the tags that the answer itself has, and
//! so none in a continuation. The other counts the tokens that give it text while it reads reasoning.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::chunk::Part;
use crate::plan::{CONTEXT, MARKUP, TAG_ENDS, is_whole, leading_tag};
use crate::{Planner, THOUGHTS, Trail, Vocabulary};

/// An opening tag is sought behind so many tokens of white space. Each is a call to the engine.
const MOST_SPACES: usize = 64;
/// The engine is asked about so many different special tokens. Each is a request.
const MOST_SPECIALS: usize = 8;

/// Whether one token's text is like `<pad>`. Ordinary tokens part a word from what follows it.
fn may_be_special(text: &str) -> bool {
    text.starts_with(MARKUP) && text.ends_with(TAG_ENDS) && text.contains(char::is_alphanumeric)
}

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
        let earlier = thoughts.start.min(from)..thoughts.end.min(from);
        // One that begins past the reasoning's end may take all that it writes for reasoning.
        let added = if from <= thoughts.end { counted } else { 0 };
        let mute = self.unfinished_among(earlier.clone()).await?
            + self.left_out_among(earlier.clone()).await?;
        let by_text = spaces.min(from) + earlier.len().saturating_sub(mute);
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

    /// How many of these tokens give a parser no text, because they end within a character.
    async fn unfinished_among(&mut self, tokens: Range<usize>) -> Result<usize> {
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

    /// How many of these tokens are special ones that the engine does not count.
    async fn left_out_among(&mut self, tokens: Range<usize>) -> Result<usize> {
        if tokens.is_empty() || !self.around(tokens.start, tokens.end).await?.contains(MARKUP) {
            return Ok(0);
        }
        let mut places = BTreeMap::<_, Vec<_>>::new();
        tokens.for_each(|at| places.entry(self.trail.tokens[at]).or_default().push(at));
        // One call spells them all, with the prompt's first token between them.
        let mark = self.ids[0];
        let of_mark = places.remove(&mark);
        let list = Vec::from_iter(places.keys().flat_map(|&it| [it, mark]));
        let (mark, all) =
            (self.vocabulary.text(&[mark]).await?, self.vocabulary.text(&list).await?);
        let texts = Vec::from_iter(all.split_terminator(&mark));
        if texts.len() != places.len() {
            return Ok(0);
        }
        let spelt = places.into_values().zip(texts).chain(of_mark.zip(Some(&*mark)));
        let specials = Vec::from_iter(spelt.filter(|it| may_be_special(it.1.trim())));
        let mut left_out = 0;
        for (places, _) in specials.into_iter().take(MOST_SPECIALS) {
            left_out += if self.is_counted(places[0]).await? { 0 } else { places.len() };
        }
        Ok(left_out)
    }

    /// Whether the engine counts an ordinary one of these tokens, though it has written no tag.
    async fn counts_by_text(&mut self, thoughts: Range<usize>) -> Result<bool> {
        for at in thoughts {
            let text = self.between(at, at + 1).await?;
            if text.is_some_and(|it| is_whole(&it) && !may_be_special(it.trim())) {
                return self.is_counted(at).await;
            }
        }
        Ok(false)
    }

    /// Has the engine write this token again, and sees whether it counts that.
    async fn is_counted(&self, at: usize) -> Result<bool> {
        let events = self.rehearse(at, self.trail.tokens[at]).await?;
        let count = events.iter().rev().find_map(|event| {
            serde_json::from_slice::<Value>(event).ok()?.pointer(THOUGHTS)?.as_u64()
        });
        Ok(count.context("the engine did not count its reasoning")? > 0)
    }
}
