//! Sorts the pieces of an engine's answer into blocks.
//!
//! Chunks may mix the pieces of several calls, and text, but a block must be written in one run.
//! So the first call is passed on as it comes, and whatever follows it waits for the end.

use std::collections::{HashMap, HashSet};
use std::mem::take;

use hyper::StatusCode;
use quillpath_prompt::{FinalAnswer, unique_call_id};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;

use super::writer::Writer;
use super::written::{self, Calls};
use crate::error::ApiError;
use crate::format::{Block, Finish, is_cut};

#[derive(Clone, Debug, Deserialize)]
pub struct CallDelta {
    index: Option<i64>,
    id: Option<String>,
    function: Option<Function>,
}

impl CallDelta {
    pub fn arguments(&mut self) -> Option<&mut String> {
        self.function.as_mut()?.arguments.as_mut()
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
struct Function {
    name: Option<String>,
    arguments: Option<String>,
}

#[derive(Default)]
struct Call {
    index: i64,
    /// Empty if the engine gave none.
    id: String,
    name: String,
    arguments: String,
    nesting: Nesting,
    /// What a stream has added after the end of their object.
    rest: String,
    /// Whether it began with the name and id of the call before it. Unless arguments follow, the
    /// engine was only repeating those.
    is_echo: bool,
}

/// Finds the end of a JSON object that comes in pieces.
#[derive(Default)]
struct Nesting {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    has_ended: bool,
}

impl Nesting {
    /// How many of the piece's bytes are not past that end.
    fn read(&mut self, piece: &str) -> usize {
        let is_past = |byte| {
            let had_ended = self.has_ended;
            match byte {
                _ if take(&mut self.is_escaped) => {}
                b'\\' => self.is_escaped = true,
                b'"' => self.is_in_string ^= true,
                b'{' if !self.is_in_string => self.depth += 1,
                b'}' if !self.is_in_string && self.depth > 0 => {
                    self.depth -= 1;
                    self.has_ended |= self.depth == 0;
                }
                _ => {}
            }
            had_ended
        };
        piece.bytes().position(is_past).unwrap_or(piece.len())
    }
}

#[derive(Default)]
pub struct Blocks {
    open: Option<Block>,
    calls: Vec<Call>,
    /// How much of the first call's arguments has been written.
    written: usize,
    /// They began as what the client cannot read, so that call waits for the end too.
    is_held: bool,
    late_reasoning: String,
    late_text: String,
    /// Text or reasoning has come since the last piece of a call.
    ends_in_text: bool,
    /// The ids of the calls that have been written.
    ids: HashSet<String>,
    final_answer: Option<FinalAnswer>,
    /// It goes before the first text, so that later turns show where reasoning began.
    opening_tag: Option<&'static str>,
}

impl Blocks {
    pub fn new(final_answer: Option<FinalAnswer>, opening_tag: Option<&'static str>) -> Self {
        Self { final_answer, opening_tag, ..Self::default() }
    }

    pub fn text(&mut self, block: Block, text: &str, writer: &mut Writer) {
        if let Some(tag) = self.opening_tag.take_if(|_| !text.is_empty())
            && block == Block::Text
            && !text.trim_start().starts_with(tag)
        {
            return self.text(block, &format!("{tag}\n{text}"), writer);
        }
        self.ends_in_text |= self.has_calls() && !text.trim().is_empty();
        match block {
            // The client expects all text to be of its format, so any other counts as reasoning.
            Block::Text if self.final_answer.is_some() => {
                if self.open.is_some() || !text.trim().is_empty() {
                    self.text(Block::Reasoning, text, writer);
                }
            }
            _ if text.is_empty() => {}
            _ if self.calls.is_empty() => {
                if self.open.as_ref() != Some(&block) {
                    writer.block(self.open.insert(block).clone());
                }
                writer.delta(text);
            }
            Block::Reasoning => self.late_reasoning.push_str(text),
            _ => self.late_text.push_str(text),
        }
    }

    /// `position` is the delta's place in its chunk. A whole message's indices are not believed.
    pub fn call(&mut self, delta: CallDelta, position: usize, is_chunk: bool, writer: &mut Writer) {
        self.ends_in_text = false;
        let index = delta.index.filter(|_| is_chunk).unwrap_or(position as i64);
        let Function { name, arguments } = delta.function.unwrap_or_default();
        let call = self.call_for(index, delta.id.unwrap_or_default(), name.unwrap_or_default());
        // White space alone is no sign of arguments, and Anthropic's SDK cannot parse it.
        let piece = arguments.unwrap_or_default();
        let piece = if call.arguments.is_empty() { piece.trim_start() } else { &piece };
        let (own, rest) =
            piece.split_at(if is_chunk { call.nesting.read(piece) } else { piece.len() });
        call.arguments += own;
        call.rest += rest;
        // Only its arguments show that a call's name is complete.
        let first = &self.calls[0];
        if first.arguments.len() > self.written && !self.is_held {
            if self.written == 0 {
                let answer = self.final_answer.as_ref().filter(|it| it.name == first.name);
                self.is_held =
                    answer.map_or_else(|| first.is_unfit(writer), |it| it.argument.is_some());
                if self.is_held {
                    return;
                }
                writer.block(
                    answer.map_or_else(|| first.block(&mut self.ids, writer), |_| Block::Text),
                );
            }
            writer.delta(&first.arguments[self.written..]);
            self.written = first.arguments.len();
        }
    }

    /// Some parsers give several calls one index. A name then begins another call if it comes with
    /// another id, or after whole arguments.
    fn call_for(&mut self, index: i64, id: String, name: String) -> &mut Call {
        let by_id =
            self.calls.iter().rposition(|it| it.index == index && !id.is_empty() && it.id == id);
        let Some(place) = by_id.or_else(|| self.calls.iter().rposition(|it| it.index == index))
        else {
            return self.calls.push_mut(Call { index, id, name, ..Call::default() });
        };
        let known = &self.calls[place];
        let has_other_id = !id.is_empty() && !known.id.is_empty() && id != known.id;
        if !name.is_empty() && !known.name.is_empty() && (has_other_id || known.is_whole()) {
            let is_echo = !has_other_id && name == known.name;
            return self.calls.push_mut(Call { index, id, name, is_echo, ..Call::default() });
        }
        let known = &mut self.calls[place];
        if known.id.is_empty() {
            known.id = id;
        }
        if known.name != name {
            known.name.push_str(&name);
        }
        known
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// What the model's own text shows of its calls.
    pub fn judge(&self, text: &str) -> Calls {
        let calls = self.calls.iter().filter(|it| !(it.is_echo && it.arguments.is_empty()));
        written::judge(text, &Vec::from_iter(calls.map(|it| (&*it.name, &*it.arguments))))
    }

    /// `is_at_limit` says that the answer has all the tokens that it may have. A last call with no
    /// arguments was then about to get them. Unstreamed, even one that looks whole may lack some,
    /// since parsers of tags leave out the one that was cut.
    pub fn has_cut_call(&self, is_at_limit: bool, is_streamed: bool) -> bool {
        let may_be_cut = |it: &Call| !is_streamed || !it.is_echo && it.arguments.is_empty();
        self.calls.iter().any(|call| is_cut(&call.arguments))
            || is_at_limit && self.calls.last().is_some_and(may_be_cut)
    }

    /// Whether the answer ends with only the name of one of these tools.
    pub fn ends_with_name(&self, tools: &[String]) -> bool {
        let is_bare = |it: &Call| !it.is_echo && it.arguments.is_empty();
        !self.ends_in_text
            && self.calls.last().is_some_and(|it| is_bare(it) && tools.contains(&it.name))
    }

    /// Fails if the call that has been passed on turned out to be no JSON. That cannot be taken back,
    /// and some clients would run it with the part that they can read.
    pub fn end(&mut self, writer: &mut Writer, finish: &Finish) -> Result<(), ApiError> {
        let has_run_out = *finish == Finish::Length;
        self.calls.iter_mut().for_each(Call::settle_rest);
        let answer = self.answer(matches!(finish, Finish::Stop(_)))?;
        let cut = self.calls.len().checked_sub(1).filter(|_| has_run_out);
        let finished = &self.calls[..cut.unwrap_or(self.calls.len())];
        if self.written > 0 && !has_run_out && self.calls[0].is_unfit(writer)
            || finished.iter().any(|it| !writer.format.can_give_call(&it.name, &it.arguments))
        {
            let message = "the model wrote a call whose arguments are not valid JSON for its tool";
            return Err(ApiError::new(StatusCode::BAD_GATEWAY, "engine_error", message));
        }
        if self.written > 0 && self.calls[0].arguments.len() > self.written {
            writer.delta(&self.calls[0].arguments[self.written..]);
        }
        let calls = take(&mut self.calls).into_iter().enumerate();
        for (at, call) in calls.skip(usize::from(self.written > 0)) {
            // Clients take every block but the last for whole.
            if Some(at) == cut && !self.ends_in_text {
                self.write_late(writer);
            }
            if self.final_answer.as_ref().is_some_and(|it| it.name == call.name) {
                if let Some((_, text)) = answer.as_ref().filter(|(place, _)| *place == at) {
                    writer.block(Block::Text);
                    writer.delta(text);
                }
            } else if !(call.is_echo && call.arguments.is_empty()) {
                writer.block(call.block(&mut self.ids, writer));
                if call.is_unfit(writer) {
                    writer.delta(&json!({"INVALID_JSON": call.arguments}).to_string());
                } else {
                    let takes_none = call.arguments.is_empty() && Some(at) != cut;
                    writer.delta(if takes_none { "{}" } else { &call.arguments });
                }
            }
        }
        self.write_late(writer);
        Ok(())
    }

    fn write_late(&mut self, writer: &mut Writer) {
        let (reasoning, text) = (take(&mut self.late_reasoning), take(&mut self.late_text));
        for (block, text) in [(Block::Reasoning, reasoning), (Block::Text, text)] {
            // Parsers pass on the line breaks between calls.
            if !text.trim().is_empty() {
                writer.block(block);
                writer.delta(&text);
            }
        }
    }

    /// The place and text of the first call that is the final answer. Fails if a finished answer
    /// lacks the client's format.
    fn answer(&self, is_finished: bool) -> Result<Option<(usize, String)>, ApiError> {
        let Some(function @ FinalAnswer { name, argument, is_text, .. }) = &self.final_answer
        else {
            return Ok(None);
        };
        let found = self.calls.iter().enumerate().find(|(_, it)| it.name == *name);
        let text = found.and_then(|(place, Call { arguments, .. })| {
            let arguments = if arguments.is_empty() { "{}" } else { arguments };
            let members: HashMap<String, &RawValue> = serde_json::from_str(arguments).ok()?;
            (!is_finished || function.takes(&members)).then_some(())?;
            let text = argument.map_or(Some(arguments), |it| Some(members.get(it)?.get()));
            Some((
                place,
                if *is_text { serde_json::from_str(text?).ok()? } else { text?.to_owned() },
            ))
        });
        if is_finished && text.is_none() && (found.is_some() || self.calls.is_empty()) {
            let message = "the engine did not hold the model to the format or to a call";
            return Err(ApiError::new(StatusCode::BAD_GATEWAY, "engine_error", message));
        }
        // What there is of a call that ran out.
        let cut = found.filter(|_| argument.is_none()).map(|(at, it)| (at, it.arguments.clone()));
        Ok(if is_finished { text } else { cut.or(text) })
    }
}

impl Call {
    /// vLLM's parser for Hermes streams all that follows `"arguments":`, and so also the later
    /// members of the call's own object. Anything else belongs to the arguments.
    fn settle_rest(&mut self) {
        let rest = take(&mut self.rest);
        let ends_call =
            |end| serde_json::from_str::<IgnoredAny>(&format!(r#"{{"a":{{}}{rest}{end}"#)).is_ok();
        if !["", "}"].into_iter().any(ends_call) {
            self.arguments += &rest;
        }
    }

    /// Whether its arguments are to be streamed as an object, and are not even the start of one.
    fn is_unfit(&self, writer: &Writer) -> bool {
        let is_invalid =
            || serde_json::from_str::<IgnoredAny>(&self.arguments).is_err_and(|it| !it.is_eof());
        writer.is_streamed()
            && writer.format.needs_objects()
            && !self.arguments.is_empty()
            && (!self.arguments.starts_with('{') || is_invalid())
    }

    fn is_whole(&self) -> bool {
        self.arguments.trim_end().ends_with('}')
            && serde_json::from_str::<IgnoredAny>(&self.arguments).is_ok()
    }

    /// Clients match results to calls by id, so each call gets one of its own.
    fn block(&self, taken: &mut HashSet<String>, writer: &Writer) -> Block {
        let id = match !self.id.is_empty() && taken.insert(self.id.clone()) {
            true if writer.format.keeps_call_ids() => self.id.clone(),
            true => unique_call_id(&self.id, &self.name, fastrand::u64(..)),
            false => format!("call_{:016x}", fastrand::u64(..)),
        };
        Block::Call { id, name: self.name.clone() }
    }
}
