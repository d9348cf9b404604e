//! Proving that an engine's events go on from just what the client has.

use std::borrow::Cow;

use anyhow::Result;
use bytes::Bytes;
use serde_json::{Value, json};

use crate::chunk::{Choice, Chunk, Part};
use crate::plan::Check;
use crate::trail::Said;
use crate::{Plan, Planner, Prompt, Seam, Trail, Vocabulary};

/// A parser that has given nothing for so many more tokens than were expected is lost.
const PATIENCE: usize = 64;

type Pieces<'a> = Vec<(Part, Cow<'a, str>)>;

pub enum Verdict {
    Unknown,
    Wrong,
    /// With any event that the client is to get first. It has yet to pass the seam and the trail.
    Proved(Box<(Trail, Seam)>, Option<Bytes>),
}

/// One plan's events, until they are proved. The client gets none of them meanwhile.
pub struct Splice<'a, V> {
    planner: &'a mut Planner<V>,
    plan: Plan,
    tokens: Vec<u32>,
    /// The part of each piece so far, and the answer's tokens before its event.
    places: Vec<(Part, u32)>,
    /// What a join has been given so far, in the part where the stream broke.
    joined: String,
    /// The fields in which this engine gives reasoning.
    reasoning: &'static [&'static str],
}

enum Outcome<'a> {
    Unknown,
    Wrong,
    /// With what is new to the client.
    Right(Pieces<'a>),
}

impl<'a, V: Vocabulary> Splice<'a, V> {
    pub fn new(planner: &'a mut Planner<V>, plan: Plan) -> Self {
        let (tokens, places, joined) = Default::default();
        Self { planner, plan, tokens, places, joined, reasoning: &["reasoning"] }
    }

    /// Whether the engine, whose first event names this prompt, has computed the right one.
    pub fn expects(&self, prompt: Option<Prompt>) -> bool {
        match (self.plan.from, self.planner.trail.head.prompt) {
            (0, first) => first.is_none() || first == prompt,
            (from, _) => prompt == Some(Prompt::of(self.planner.ids_to(from))),
        }
    }

    pub async fn take(&mut self, json: &[u8]) -> Result<Verdict> {
        let chunk = Chunk::read(json);
        let Some(choice) = chunk.choices.first() else { return Ok(Verdict::Unknown) };
        let (mut pieces, before) = (Vec::new(), self.tokens.len());
        choice.each_piece(|part, text| pieces.push((part, text)));
        self.tokens.extend(choice.tokens());
        self.reasoning = choice.reasoning_names().unwrap_or(self.reasoning);
        let calls = match self.plan.check {
            Check::Repeat { opens_after: Some(_), .. } => self.calls_before(),
            _ => 0,
        };
        let place = (self.plan.from + before) as u32;
        self.places.extend(pieces.iter().map(|it| (it.0.after(calls), place)));
        let outcome = match &self.plan.check {
            Check::Join { withheld } => self.join(withheld.clone(), choice, pieces).await?,
            Check::Repeat { .. } => self.repeat(before, calls, pieces).await?,
        };
        let Planner { trail, request, .. } = &*self.planner;
        let expected = 2 * (trail.told - self.plan.from) + 4 * request.lag;
        let new = match outcome {
            Outcome::Right(new) => new,
            Outcome::Unknown if !choice.is_last() && self.tokens.len() < expected + PATIENCE => {
                return Ok(Verdict::Unknown);
            }
            _ => return Ok(Verdict::Wrong),
        };
        let first =
            (!new.is_empty() || choice.is_last()).then(|| with_pieces(json, &new, self.reasoning));
        let mut trail = trail.clone();
        trail.tokens.truncate(self.plan.from);
        trail
            .tokens
            .extend(&self.tokens[..if first.is_some() { before } else { self.tokens.len() }]);
        trail.told = trail.tokens.len();
        if self.plan.is_forced() {
            trail.note.renew_places(self.plan.from as u32, &self.places);
        }
        let thoughts = match self.plan.from > 0 && trail.note.before_last_thought.is_some() {
            true => self.planner.thoughts().await?,
            false => 0..0,
        };
        let seam = Seam::new(&trail, self.plan.from, thoughts, calls);
        Ok(Verdict::Proved((trail, seam).into(), first.transpose()?))
    }

    /// The calls that the engine does not write again.
    fn calls_before(&self) -> u32 {
        let Check::Repeat { opens_after, .. } = self.plan.check else { return 0 };
        let mut openings = self.planner.trail.note.openings.into_iter().flatten();
        openings.find(|it| Some(it.latest) == opens_after).map_or(0, |it| it.said.calls)
    }

    /// A parser is where the first engine's was once it has passed a word on, unchanged and in the
    /// same part. It may also end the reasoning at once, if it shows that it knew of that.
    async fn join<'j>(
        &mut self,
        mut withheld: String,
        choice: &Choice<'_>,
        mut pieces: Pieces<'j>,
    ) -> Result<Outcome<'j>> {
        let part = self.planner.trail.note.part;
        if pieces.first().is_some_and(|it| it.0 == part) {
            self.joined += &pieces.remove(0).1;
        }
        let has_word =
            match self.planner.request.is_chat && !self.planner.trail.tracing.shows_tokens {
                true => !self.joined.trim().is_empty(),
                false => !self.joined.is_empty(),
            };
        if !has_word && pieces.is_empty() && !choice.is_last() {
            let is_lost = self.planner.trail.tracing.shows_tokens && !self.tokens.is_empty();
            return Ok(if is_lost { Outcome::Wrong } else { Outcome::Unknown });
        }
        let written = self.planner.written_after(self.plan.from, &self.tokens).await?;
        let Some(rest) = written.strip_prefix(&self.joined) else { return Ok(Outcome::Wrong) };
        let is_right = match (part, pieces.first()) {
            _ if has_word => true,
            (Part::Reasoning, Some(_)) => self.planner.sees_open_reasoning(self.plan.from).await?,
            // What a parser makes of a call's opening depends on the text that it has seen.
            (_, Some(_)) => false,
            (_, None) => {
                let Planner { request, .. } = &*self.planner;
                let is_stop = request.stops.iter().any(|it| rest.starts_with(it));
                let but_last = &self.tokens[..self.tokens.len().saturating_sub(1)];
                let has_ended = choice.finish_reason.as_deref() == Some("stop")
                    && self.planner.written_after(self.plan.from, but_last).await? == self.joined;
                rest.is_empty() || is_stop || has_ended
            }
        };
        // Some parsers withhold white space, and drop it if the reasoning ends there.
        let may_be_dropped = !has_word && part == Part::Reasoning;
        if may_be_dropped && withheld.ends_with(char::is_whitespace) {
            withheld.truncate(withheld.trim_end().len());
        }
        pieces.insert(0, (part, (withheld + &self.joined).into()));
        pieces.retain(|it| !it.1.is_empty());
        Ok(if is_right { Outcome::Right(pieces) } else { Outcome::Wrong })
    }

    /// Takes the pieces of an event that follows so many new tokens, and so many earlier calls.
    async fn repeat<'j>(
        &mut self,
        before: usize,
        calls: u32,
        pieces: Pieces<'j>,
    ) -> Result<Outcome<'j>> {
        let Plan { from, forced, check: Check::Repeat { said, goal, opens_after } } =
            &mut self.plan
        else {
            return Ok(Outcome::Wrong);
        };
        let (trail, end) = (&self.planner.trail, *from + self.tokens.len());
        let mut pairs = trail.tokens[*from..].iter().zip(&self.tokens).skip(before);
        // A forced text may be cut into other tokens.
        if forced.is_none() && trail.prompt().is_some() && pairs.any(|(old, new)| old != new) {
            return Ok(Outcome::Wrong);
        }
        let mut new = Vec::new();
        let opened = pieces.iter().filter(|it| matches!(it.0, Part::Name(_))).count();
        for (part, text) in pieces {
            if let Some(tokens) = opens_after.filter(|_| said.calls == calls) {
                // What comes before the call reaches a parser that lacks its start.
                if part.call().is_none() {
                    if calls > 0 && trail.note.may_drop_spaces() && !text.trim().is_empty() {
                        return Ok(Outcome::Wrong);
                    }
                    continue;
                }
                // It may be an earlier call, or have an id that counts calls and so would repeat.
                let is_drawn = matches!(part, Part::CallId(_)) && is_random(&text);
                if calls > 0 && (end <= tokens as usize || opened > 1 || !is_drawn) {
                    return Ok(Outcome::Wrong);
                }
            }
            let owed = said.short_of(goal, part);
            if Said::counted(part, &text).len() <= owed {
                said.add(part.after(calls), &text);
                continue;
            }
            let Some((old, rest)) = text.split_at_checked(owed) else { return Ok(Outcome::Wrong) };
            if !old.is_empty() {
                said.add(part.after(calls), old);
            }
            new.push((part, rest.to_owned().into()));
        }
        if said.bytes < goal.bytes || trail.tracing.shows_tokens && end < trail.told {
            return Ok(if new.is_empty() { Outcome::Unknown } else { Outcome::Wrong });
        }
        let mut is_right = said == goal;
        is_right &= !trail.tracing.shows_tokens || end == trail.told && new.is_empty();
        if let Some(forced) = forced.as_deref().filter(|_| is_right) {
            let written = self.planner.written_after(*from, &self.tokens).await?;
            let written = written.trim_end_matches(char::REPLACEMENT_CHARACTER);
            is_right = written.starts_with(forced) || forced.starts_with(written);
        }
        Ok(if is_right { Outcome::Right(new) } else { Outcome::Wrong })
    }
}

fn is_random(id: &str) -> bool {
    id.bytes().rev().take_while(u8::is_ascii_alphanumeric).count() >= 16
}

/// An event that says these pieces in place of its own.
fn with_pieces(json: &[u8], pieces: &Pieces, reasoning: &[&str]) -> serde_json::Result<Bytes> {
    let mut event: Value = serde_json::from_slice(json)?;
    let Some(choice) = event.pointer_mut("/choices/0").filter(|it| it.is_object()) else {
        return Err(serde::de::Error::custom("the event has no choice"));
    };
    let (mut delta, mut calls) = (json!({}), Vec::<Value>::new());
    for (part, text) in pieces {
        if let Some(index) = part.call()
            && calls.last().is_none_or(|it| it["index"] != index)
        {
            calls.push(json!({"index": index, "function": {}}));
        }
        match (part, calls.last_mut()) {
            (Part::CallId(_), Some(call)) => {
                (call["id"], call["type"]) = (json!(text), json!("function"));
            }
            (Part::Name(_), Some(call)) => call["function"]["name"] = json!(text),
            (Part::Arguments(_), Some(call)) => call["function"]["arguments"] = json!(text),
            (Part::Reasoning, _) => reasoning.iter().for_each(|&name| delta[name] = json!(text)),
            _ => delta["content"] = json!(text),
        }
    }
    if !calls.is_empty() {
        delta["tool_calls"] = calls.into();
    }
    match choice.get_mut("delta") {
        Some(own) => *own = delta,
        None => choice["text"] = delta["content"].as_str().unwrap_or_default().into(),
    }
    serde_json::to_vec(&event).map(Bytes::from)
}
