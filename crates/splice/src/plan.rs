//! Choosing the token from which another engine is to go on.
//!
//! An engine's detokeniser, its watch for stop strings and its parsers all begin afresh with a request.
//! In plain text or reasoning they hold nothing, so the new answer can simply be *joined* on. Anywhere
//! else the engine has to *repeat* the answer from the last place where they held nothing.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result};
use bytes::Bytes;

use crate::chunk::Part;
use crate::trail::{Note, Opening, Said, TAIL_BYTES};
use crate::{Request, Trail};

/// What parsers' tags begin with. A parser may withhold text from any of these on.
pub const MARKUP: [char; 4] = ['<', '[', '{', '◁'];
pub const TAG_ENDS: [char; 3] = ['>', ']', '▷'];
/// A place to go on from is looked for among so many tokens, beyond those that are withheld.
const REACH: usize = 24;
/// Tokens are read with so many before them, since a token's text may depend on those.
pub(crate) const CONTEXT: usize = 4;

pub trait Vocabulary: Sync {
    /// The text of some tokens, special ones included.
    fn text(&self, tokens: &[u32]) -> impl Future<Output = Result<String>> + Send;

    /// The events of the engine's answer to a streamed request.
    fn events(&self, body: Bytes) -> impl Future<Output = Result<Vec<Bytes>>> + Send;
}

#[derive(Clone, PartialEq)]
pub struct Plan {
    /// So many of the answer's tokens go into the prompt.
    pub from: usize,
    /// The text that the engine is made to write first.
    pub(crate) forced: Option<String>,
    pub(crate) check: Check,
}

impl Plan {
    pub fn is_forced(&self) -> bool {
        self.forced.is_some()
    }
}

#[derive(Clone, PartialEq)]
pub(crate) enum Check {
    /// The client has yet to get this text of those tokens.
    Join { withheld: String },
    /// The new events must lead from one digest to the other. If they begin with a call, that is the
    /// first to open after so many tokens.
    Repeat { said: Said, goal: Said, opens_after: Option<u32> },
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Break,
    LastWord,
    FirstWord,
    LastCall,
    FirstCall,
    Start,
}

pub struct Planner<V> {
    pub(crate) trail: Trail,
    pub(crate) request: Request,
    pub(crate) vocabulary: V,
    /// The prompt's ids, and then the answer's.
    pub(crate) ids: Vec<u32>,
    pub(crate) prompt_tokens: usize,
    /// Each has whether its text is forced.
    ways: VecDeque<(Place, bool)>,
    pub(crate) texts: BTreeMap<(usize, usize), String>,
    /// The tokens up to and with the tag that ends the reasoning.
    thought_end: Option<Option<usize>>,
}

impl<V: Vocabulary> Planner<V> {
    /// Without the ids of the `prompt`, the answer can only be repeated from its start.
    pub fn new(trail: Trail, request: Request, prompt: Option<Vec<u32>>, vocabulary: V) -> Self {
        use Place::{Break, FirstCall, FirstWord, LastCall, LastWord, Start};
        let (note, tracing) = (&trail.note, trail.tracing);
        let can_force = request.can_force && trail.prompt().is_some() && !tracing.shows_tokens;
        let places: &[Place] = match note.said.calls {
            _ if prompt.is_none() || note.said.bytes == 0 => &[Start],
            0 if tracing.is_repeatable => &[Break, LastWord, FirstWord, Start],
            // Reasoning cannot be forced, but another draw may fall better.
            0 => &[Break, LastWord, Break, LastWord, LastWord, LastWord, FirstWord, Start],
            1 => &[FirstCall, Start],
            _ => &[LastCall, FirstCall, Start],
        };
        let ways = (places.iter())
            .flat_map(|&place| [(place, !tracing.is_repeatable), (place, tracing.is_repeatable)])
            .filter(|&(place, is_forced)| !is_forced || can_force && place != Break)
            .collect();
        let mut ids = prompt.unwrap_or_default();
        let (prompt_tokens, texts) = (ids.len(), BTreeMap::new());
        ids.extend(&trail.tokens);
        Self { trail, request, vocabulary, ids, prompt_tokens, ways, texts, thought_end: None }
    }

    /// The engine has shown that it does not take a prompt as ids.
    pub fn start_over(&mut self) {
        self.ways.retain(|way| way.0 == Place::Start);
    }

    /// The next plan to try, and the body that the engine is to get for it.
    pub async fn next(&mut self) -> Option<(Plan, Bytes)> {
        loop {
            let (place, is_forced) = self.ways.pop_front()?;
            // An engine that does not show its tokens' text can still repeat an answer by itself.
            let Ok(Some(plan)) = self.plan(place, is_forced).await else { continue };
            if self.request.limit.is_none_or(|limit| plan.from < limit as usize) {
                let (ids, forced) = (self.ids_to(plan.from), plan.forced.as_deref());
                let body = self.request.continued(ids, plan.from as u32, forced).ok()?;
                return Some((plan, body));
            }
        }
    }

    /// The prompt's ids, and so many of the answer's.
    pub(crate) fn ids_to(&self, tokens: usize) -> &[u32] {
        &self.ids[..self.prompt_tokens + tokens]
    }

    async fn plan(&mut self, place: Place, is_forced: bool) -> Result<Option<Plan>> {
        let (goal, end) = (self.trail.note.said, self.trail.told);
        let found = match (place, self.trail.note.openings) {
            (Place::Break, _) => self.at_break().await?,
            (Place::LastWord, _) => self.at_last_word().await?,
            (Place::FirstWord, _) => self.at_first_word().await?,
            (Place::FirstCall, Some([call, _])) | (Place::LastCall, Some([_, call])) => {
                let Opening { earliest, latest, said } = call;
                let from = self.word_before(earliest as usize, 0).await?;
                let from = from.max(self.thought_end().await?.unwrap_or(0));
                let from = match said.calls > 0 && self.trail.note.may_drop_spaces() {
                    true => self.opening_tag(from, latest as usize).await?,
                    false => Some(from),
                };
                from.map(|it| (it, Check::Repeat { said, goal, opens_after: Some(latest) }))
            }
            _ => Some((0, Check::Repeat { said: Said::default(), goal, opens_after: None })),
        };
        let Some((from, check)) = found else { return Ok(None) };
        if !self.is_free_at(from).await? {
            return Ok(None);
        }
        let mut plan = Plan { from, forced: None, check };
        if is_forced {
            // vLLM applies a grammar only once the reasoning has ended.
            let has_thought = self.trail.note.before_last_thought.is_some();
            if has_thought && self.thought_end().await?.is_none_or(|end| from < end) {
                return Ok(None);
            }
            let Some(text) = self.between(from, end).await? else { return Ok(None) };
            plan.forced = Some(text.trim_end_matches(char::REPLACEMENT_CHARACTER).to_owned());
        }
        Ok(Some(plan).filter(|it| it.forced.as_deref() != Some("")))
    }

    /// The text of the answer's tokens up to `to`, from a little before `from`.
    pub(crate) async fn around(&mut self, from: usize, to: usize) -> Result<String> {
        let range = (self.prompt_tokens + from).saturating_sub(CONTEXT)..self.prompt_tokens + to;
        let ids = self.ids.get(range).context("the trail lacks those tokens")?;
        if !ids.is_empty() && !self.texts.contains_key(&(from, to)) {
            let text = self.vocabulary.text(ids).await?;
            self.texts.insert((from, to), text);
        }
        Ok(self.texts.get(&(from, to)).cloned().unwrap_or_default())
    }

    /// The text of just those tokens. It is none if the first begins within a character.
    pub(crate) async fn between(&mut self, from: usize, to: usize) -> Result<Option<String>> {
        let (before, all) = (self.around(from, from).await?, self.around(from, to).await?);
        Ok(all.strip_prefix(&before).filter(|_| is_whole(&before)).map(str::to_owned))
    }

    /// The text of tokens that another engine has written after so many of the answer's.
    pub(crate) async fn written_after(&mut self, from: usize, new: &[u32]) -> Result<String> {
        let before = self.around(from, from).await?;
        let context = &self.ids_to(from)[(self.prompt_tokens + from).saturating_sub(CONTEXT)..];
        let all = self.vocabulary.text(&[context, new].concat()).await?;
        Ok(all.strip_prefix(&before).unwrap_or_default().to_owned())
    }

    /// Whether an engine that is given this text holds nothing of it back.
    fn is_settled(&self, text: &str) -> bool {
        let opens = |stop: &String| {
            stop.char_indices().skip(1).any(|(length, _)| text.ends_with(&stop[..length]))
        };
        is_whole(text) && !self.request.stops.iter().any(opens)
    }

    /// Where a search among the tokens before `end` begins. A character may take four.
    pub(crate) fn window(&self, end: usize) -> usize {
        end.saturating_sub(4 * self.request.lag + 3 * REACH)
    }

    /// The text of the latest tokens, and the length of the part of it that the client has.
    async fn find_client(&mut self) -> Result<Option<(String, usize)>> {
        let end = self.trail.told;
        let text = self.around(self.window(end), end).await?;
        let Note { part, tail, .. } = self.trail.note.clone();
        let is_match = |text: &str| match part {
            Part::Reasoning => ends_as(text, &tail),
            _ => text.ends_with(&tail),
        };
        // Only the answer's own text counts, and none of the prompt's that is read with it.
        let start = if self.window(end) == 0 { self.around(0, 0).await?.len() } else { 0 };
        let ends = (start..=text.len()).filter(|&at| text.get(start..at).is_some_and(is_match));
        let mut matches = Vec::from_iter(ends);
        if matches.len() > 1 {
            // A short tail may also match within anything that a parser has swallowed or withheld.
            if tail.len() < TAIL_BYTES {
                return Ok(None);
            }
            // The count is off by a special token, which has no text in the stream, and by any whole
            // characters that share a token with an unfinished one.
            let lag = self.request.lag;
            if !is_whole(&text) || lag > 0 && text[matches[0]..].contains(MARKUP) {
                return Ok(None);
            }
            let withheld: usize = text.chars().rev().take(lag).map(char::len_utf8).sum();
            matches.retain(|&at| at <= text.len() - withheld);
        }
        // A parser may have withheld or swallowed what lies between two matches.
        let is_plain = |&(&first, &last): &(&usize, &usize)| {
            !self.request.is_chat || !text[first..last].contains(MARKUP)
        };
        let last = matches.first().zip(matches.last()).filter(is_plain).map(|it| *it.1);
        Ok(last.map(|at| (text, at)))
    }

    /// Goes back to the reasoning's end, if the trail has all the text that has followed it.
    async fn at_first_word(&mut self) -> Result<Option<(usize, Check)>> {
        let Note { part: Part::Text, tail, .. } = &self.trail.note else { return Ok(None) };
        if tail.len() >= TAIL_BYTES {
            return Ok(None);
        }
        let (said, mut goal) = <(Said, Said)>::default();
        goal.add(Part::Text, tail);
        Ok(self
            .thought_end()
            .await?
            .map(|it| (it, Check::Repeat { said, goal, opens_after: None })))
    }

    /// Keeps the fewest tokens that cover what the client has.
    async fn at_break(&mut self) -> Result<Option<(usize, Check)>> {
        let Some((all, has)) = self.find_client().await? else { return Ok(None) };
        let (end, mut best) = (self.trail.told, None);
        let fewest = if self.trail.tracing.shows_tokens { end } else { self.window(end) + 1 };
        for from in (fewest..=end).rev() {
            let text = self.around(self.window(end), from).await?;
            let Some(withheld) = text.strip_prefix(&all[..has]) else { break };
            // It may be a parser's tag, or a special token that the engine has left out.
            if self.is_settled(&text) && !withheld.contains(MARKUP) {
                best = Some((from, Check::Join { withheld: withheld.to_owned() }));
            }
            if withheld.is_empty() {
                break;
            }
        }
        Ok(best)
    }

    async fn at_last_word(&mut self) -> Result<Option<(usize, Check)>> {
        let Some((all, has)) = self.find_client().await? else { return Ok(None) };
        let (end, part) = (self.trail.told, self.trail.note.part);
        let mut from = self.word_before(end, all[has..].chars().count()).await?;
        if part != Part::Reasoning {
            from = from.max(self.thought_end().await?.unwrap_or(0));
        }
        let Some(text) = self.between(from, end).await? else { return Ok(None) };
        let Some(repeated) = text.strip_suffix(&all[has..]).filter(|it| !it.is_empty()) else {
            return Ok(None);
        };
        let (said, mut goal) = <(Said, Said)>::default();
        goal.add(part, repeated);
        Ok(Some((from, Check::Repeat { said, goal, opens_after: None })))
    }

    /// The last settled place from which plain text follows, before the last `skipped` characters of
    /// the tokens up to `end`.
    async fn word_before(&mut self, end: usize, skipped: usize) -> Result<usize> {
        let end = end.min(self.trail.told);
        let (first, mut settled) = (self.window(end), None);
        let all = self.around(first, end).await?;
        for from in (first + 1..end).rev() {
            let text = self.around(first, from).await?;
            let Some(rest) = all.strip_prefix(&text).filter(|_| self.is_settled(&text)) else {
                continue;
            };
            let Some((length, last)) = rest.char_indices().nth_back(skipped) else { continue };
            let word = rest[..length + last.len_utf8()].trim_start();
            if !word.is_empty() && !word.starts_with(MARKUP) {
                return Ok(from);
            }
            settled = Some(from);
        }
        Ok(settled.filter(|_| first > 0).unwrap_or(0))
    }

    /// The first settled place among these at which a tag opens something.
    async fn opening_tag(&mut self, first: usize, last: usize) -> Result<Option<usize>> {
        let all = self.around(first, self.trail.told.min(last + CONTEXT)).await?;
        for from in first..=last {
            let text = self.around(first, from).await?;
            let tag = all.strip_prefix(&text).and_then(leading_tag);
            if self.is_settled(&text) && tag.is_some_and(|it| !it.contains(['/', '"'])) {
                return Ok(Some(from));
            }
        }
        Ok(None)
    }

    async fn thought_end(&mut self) -> Result<Option<usize>> {
        let Some(near) = self.trail.note.before_last_thought else { return Ok(None) };
        if self.thought_end.is_none() && self.trail.note.part != Part::Reasoning {
            self.thought_end = Some(self.tag_after(near).await?);
        }
        Ok(self.thought_end.flatten())
    }

    /// The tokens up to and with the first tag that follows reasoning `near` a token.
    pub(crate) async fn tag_after(&mut self, near: u32) -> Result<Option<usize>> {
        let first = self.word_before(near as usize, 0).await?;
        let last = self.trail.told.min(near as usize + REACH);
        for end in first.max(1) + 1..=last {
            let (before, text) =
                (self.around(first, end - 1).await?, self.around(first, end).await?);
            let token = text.strip_prefix(&before).filter(|&it| it != "<think>");
            if text.ends_with("</think>") || token.is_some_and(is_tag) {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }
}

/// Whether a text ends with `tail`, but for tags within that which a parser has swallowed.
fn ends_as(text: &str, tail: &str) -> bool {
    let pairs = text.chars().rev().zip(tail.chars().rev());
    let common: usize = pairs.take_while(|(a, b)| a == b).map(|it| it.0.len_utf8()).sum();
    let (text, tail) = (&text[..text.len() - common], &tail[..tail.len() - common]);
    let tag = || text.rfind(MARKUP).filter(|&at| common > 0 && is_tag(&text[at..]));
    tail.is_empty() || tag().is_some_and(|at| ends_as(&text[..at], tail))
}

/// Given a prompt that ends within a character, vLLM answers with the text of all of it.
pub(crate) fn is_whole(text: &str) -> bool {
    !text.ends_with(char::REPLACEMENT_CHARACTER)
}

pub(crate) fn leading_tag(text: &str) -> Option<&str> {
    text.split_inclusive(TAG_ENDS).next().filter(|it| is_tag(it))
}

/// Whether one token's text is like `</think>` or `[/THINK]`.
fn is_tag(text: &str) -> bool {
    text.len() > 5 && text.starts_with(MARKUP) && text.ends_with(TAG_ENDS)
}
