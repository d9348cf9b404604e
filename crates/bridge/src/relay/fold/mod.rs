//! Making a whole response from an engine's stream.
//!
//! A whole response shows nothing until it ends, so an engine is asked for a stream wherever that is
//! known to say the same. Every value stays as the engine wrote it.

use std::collections::BTreeMap;

use bytes::Bytes;
use quillpath_core::offer::{EngineKind, Reasoning};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

/// Fields that leave a stream and a whole response alike on any engine. One that is not known may ask
/// for something that streams lack, as beam search and `prompt_logprobs` do.
const PLAIN: &str = "model prompt messages suffix stream user metadata store cache_salt \
    cache_prompt prompt_cache_key safety_identifier max_tokens max_completion_tokens min_tokens \
    ignore_eos seed temperature top_p top_k min_p frequency_penalty presence_penalty \
    repetition_penalty repeat_penalty logit_bias allowed_token_ids bad_words response_format \
    structured_outputs grammar json_schema regex ebnf chat_template_kwargs add_generation_prompt \
    continue_final_message add_special_tokens skip_special_tokens truncate_prompt_tokens \
    reasoning_effort include_reasoning thinking_token_budget verbosity tool_choice \
    parallel_tool_calls n top_logprobs ignore_stop_in_reasoning";
const NULL: &str = "null";
/// The memory that a fold may take beside what its answers say. It is measured after so many bytes.
const MOST_OTHER_BYTES: usize = 32 << 20;
const MEASURED_EVERY: usize = 1 << 20;

/// Whether a stream can stand in for the response to a request with these fields, which has so many
/// `answers`. journal/folding.md has the evidence.
pub fn can_fold<'a>(
    kind: EngineKind,
    answers: u32,
    mut fields: impl Iterator<Item = (&'a str, &'a str)> + Clone,
) -> bool {
    use EngineKind::{LlamaCpp, Sglang, Vllm};
    let is_chat = fields.clone().any(|it| it.0 == "messages");
    // llama.cpp's streams give no usage for all answers together.
    (answers == 1 || kind != LlamaCpp)
        && fields.all(|(name, json)| match name {
            _ if matches!(json, NULL | "[]") => true,
            // Many of vLLM's and SGLang's parsers lose calls in a stream, and leave no trace of that.
            "tools" => kind == LlamaCpp,
            // vLLM's parsers misread withheld text, and llama.cpp loses that at a limit.
            "stop" | "stop_token_ids" => kind == Sglang || !is_chat && kind != LlamaCpp,
            // llama.cpp and SGLang's chats leave out those of tokens that they send no text for.
            "logprobs" => json == "false" || kind != LlamaCpp && !(is_chat && kind.is_sglang()),
            "return_token_ids" => json == "false" || kind == Vllm,
            "echo" | "use_beam_search" => json == "false",
            _ => PLAIN.split_whitespace().any(|it| it == name),
        })
}

/// Whether this is a chat of which the engine's stream may say something else than its response.
pub fn is_chat_that_differs(kind: EngineKind, reasoning: Reasoning, body: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Chat {
        messages: Vec<Message>,
    }
    #[derive(Deserialize)]
    struct Message {
        role: String,
    }
    let messages = || serde_json::from_slice::<Chat>(body).map(|it| it.messages);
    match kind {
        // It continues a last answer, and repeats that only in a whole response.
        EngineKind::LlamaCpp => {
            messages().is_ok_and(|it| it.last().is_some_and(|it| it.role == "assistant"))
        }
        // Some parsers of reasoning part a stream elsewhere, or leave their tags in it.
        _ => reasoning == Reasoning::Parsed && messages().is_ok(),
    }
}

/// Why the engine has to be asked for its own whole response after all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    /// An event has something for which no place in a whole response is known, or an answer is missing.
    Unknown,
    /// A call is malformed, or a parser has swallowed the answer's end.
    Damaged,
    NoUsage,
}

type Read<'a> = BTreeMap<String, &'a RawValue>;

fn read<'a, T: Deserialize<'a> + Default>(json: &'a str) -> Result<T, Unfit> {
    serde_json::from_str::<Option<T>>(json).map(Option::unwrap_or_default).or(Err(Unfit::Unknown))
}

fn is_blank(json: &str) -> bool {
    matches!(json, NULL | r#""""# | "[]")
}

/// An object whose values are JSON.
#[derive(Default)]
struct Object(BTreeMap<String, String>);

impl Object {
    fn get(&self, name: &str) -> &str {
        self.0.get(name).map_or(NULL, String::as_str)
    }

    fn slot(&mut self, name: impl Into<String>) -> &mut String {
        self.0.entry(name.into()).or_insert_with(|| NULL.into())
    }

    /// The last value that is not null stands.
    fn set(&mut self, name: impl Into<String>, json: &str) {
        let own = self.slot(name);
        if json != NULL {
            json.clone_into(own);
        }
    }

    /// A value may come again, but no other.
    fn set_once(&mut self, name: String, json: &str) -> Result<(), Unfit> {
        match self.slot(name) {
            _ if is_blank(json) => {}
            own if own == NULL || own == json => json.clone_into(own),
            _ => return Err(Unfit::Damaged),
        }
        Ok(())
    }

    /// Adds to a string or a list. Returns the bytes that it has grown by.
    fn extend(&mut self, name: String, json: &str) -> Result<usize, Unfit> {
        let own = self.slot(name);
        match (own.as_bytes()[0], json.as_bytes()[0]) {
            (_, b'n') => {}
            (b'n', b'"' | b'[') => json.clone_into(own),
            (b'"', b'"') => own.replace_range(own.len() - 1.., &json[1..]),
            (b'[', b'[') if json[1..].trim_start() == "]" => {}
            (b'[', b'[') if own[1..].trim_start() == "]" => json.clone_into(own),
            (b'[', b'[') => own.replace_range(own.len() - 1.., &format!(",{}", &json[1..])),
            _ => return Err(Unfit::Unknown),
        }
        Ok(if is_blank(json) { 0 } else { json.len() - 2 })
    }

    fn memory(&self) -> usize {
        let field = |(name, json): (&String, &String)| name.len() + json.len();
        self.0.iter().map(field).sum::<usize>() + self.0.len() * size_of::<[String; 2]>()
    }

    fn json(&self) -> String {
        let field = |(name, json): (&String, _)| format!("{}:{json}", serde_json::json!(name));
        format!("{{{}}}", Vec::from_iter(self.0.iter().map(field)).join(","))
    }
}

#[derive(Default)]
struct Call {
    fields: Object,
    function: Object,
}

#[derive(Default)]
struct Answer {
    fields: Object,
    /// Only in a chat.
    message: Option<Object>,
    calls: BTreeMap<i64, Call>,
    logprobs: Object,
    /// The tokens since the last that gave the message anything, if the engine names them.
    silent: usize,
}

impl Answer {
    /// Returns the bytes that it has grown by.
    fn add(&mut self, choice: Read) -> Result<usize, Unfit> {
        let (mut bytes, mut said) = (0, 0);
        for (name, value) in choice {
            match (&*name, value.get()) {
                ("delta", json) => said = self.add_delta(read(json)?)?,
                ("text", json) => bytes += self.fields.extend(name, json)?,
                ("token_ids", json) => {
                    self.silent += read::<Vec<IgnoredAny>>(json)?.len();
                    bytes += self.fields.extend(name, json)?;
                }
                ("logprobs", json) => {
                    for (name, list) in read::<Read>(json)? {
                        bytes += self.logprobs.extend(name, list.get())?;
                    }
                }
                ("finish_reason", json) => self.fields.set_once(name, json)?,
                ("message", _) => return Err(Unfit::Unknown),
                (_, json) => self.fields.set(name, json),
            }
        }
        self.silent = if said > 0 { 0 } else { self.silent };
        Ok(bytes + said)
    }

    fn add_delta(&mut self, delta: Read) -> Result<usize, Unfit> {
        let (message, mut bytes) = (self.message.get_or_insert_default(), 0);
        for (name, value) in delta {
            match (&*name, value.get()) {
                ("role", json) => message.set_once(name, json)?,
                ("content" | "reasoning" | "reasoning_content" | "refusal", json) => {
                    bytes += message.extend(name, json)?;
                }
                ("tool_calls", json) => {
                    for mut piece in read::<Vec<Read>>(json)? {
                        let index = piece.remove("index").ok_or(Unfit::Unknown)?;
                        bytes += self.calls.entry(read(index.get())?).or_default().add(piece)?;
                    }
                }
                (_, json) if is_blank(json) => {}
                _ => return Err(Unfit::Unknown),
            }
        }
        Ok(bytes)
    }

    fn memory(&self) -> usize {
        let calls = self.calls.values().flat_map(|it| [&it.fields, &it.function]);
        let objects = calls.chain(&self.message).chain([&self.fields, &self.logprobs]);
        size_of::<Self>() + objects.map(|it| size_of::<Object>() + it.memory()).sum::<usize>()
    }

    fn finish(mut self, index: u32) -> Result<String, Unfit> {
        self.fields.set("index", &index.to_string());
        let logprobs = if self.logprobs.0.is_empty() { NULL.into() } else { self.logprobs.json() };
        self.fields.set("logprobs", &logprobs);
        let Some(mut message) = self.message else { return Ok(self.fields.json()) };
        let is_cut = self.fields.get("finish_reason") == r#""length""#;
        // An end token has no text, nor have the first three tokens of a character.
        if self.calls.is_empty() && self.silent > if is_cut { 3 } else { 1 } {
            return Err(Unfit::Damaged);
        }
        let (count, mut calls) = (self.calls.len(), Vec::new());
        for call in self.calls.into_values() {
            calls.push(call.finish(is_cut && calls.len() + 1 == count)?);
        }
        if count > 0 {
            message.set("tool_calls", &format!("[{}]", calls.join(",")));
        }
        if is_blank(message.get("content")) {
            let mut others = message.0.iter().filter(|it| it.0 != "role");
            let has_more = others.any(|it| !is_blank(it.1));
            *message.slot("content") = if has_more { NULL } else { r#""""# }.into();
        }
        message.0.entry("role".into()).or_insert(r#""assistant""#.into());
        message.slot("refusal");
        self.fields.set("message", &message.json());
        Ok(self.fields.json())
    }
}

impl Call {
    fn add(&mut self, mut piece: Read) -> Result<usize, Unfit> {
        let mut bytes = 0;
        for (name, value) in read::<Read>(piece.remove("function").map_or(NULL, RawValue::get))? {
            match &*name {
                "arguments" => bytes += self.function.extend(name, value.get())?,
                _ => self.function.set_once(name, value.get())?,
            }
        }
        piece.into_iter().try_for_each(|(name, it)| self.fields.set_once(name, it.get()))?;
        Ok(bytes)
    }

    fn finish(mut self, may_be_cut: bool) -> Result<String, Unfit> {
        let arguments: String = read(self.function.get("arguments"))?;
        let are_sound = match serde_json::from_str::<Read>(&arguments) {
            Ok(_) => true,
            Err(error) => may_be_cut && error.is_eof(),
        };
        if !are_sound || [self.fields.get("id"), self.function.get("name")].contains(&NULL) {
            return Err(Unfit::Damaged);
        }
        self.function.extend("arguments".into(), r#""""#)?;
        self.fields.set("function", &self.function.json());
        self.fields.0.entry("type".into()).or_insert(r#""function""#.into());
        Ok(self.fields.json())
    }
}

/// A response, as far as its stream has come.
#[derive(Default)]
pub struct Fold {
    fields: Object,
    answers: BTreeMap<u32, Answer>,
    bytes: usize,
    /// The size of the events since its memory was last measured.
    unmeasured: usize,
}

impl Fold {
    /// Takes an event's data.
    pub fn add(&mut self, data: &[u8]) -> Result<(), Unfit> {
        for (name, value) in read::<Read>(str::from_utf8(data).or(Err(Unfit::Unknown))?)? {
            match &*name {
                "choices" => {
                    for mut choice in read::<Vec<Read>>(value.get())? {
                        let index = read(choice.remove("index").map_or(NULL, RawValue::get))?;
                        self.bytes += self.answers.entry(index).or_default().add(choice)?;
                    }
                }
                "object" => self.fields.set(name, &value.get().replace(".chunk", "")),
                "id" | "created" if self.fields.get(&name) != NULL => {}
                _ => self.fields.set(name, value.get()),
            }
        }
        self.unmeasured += data.len();
        if self.unmeasured > MEASURED_EVERY {
            self.unmeasured = 0;
            let answers: usize = self.answers.values().map(Answer::memory).sum();
            if self.fields.memory() + answers > self.bytes + MOST_OTHER_BYTES {
                return Err(Unfit::Unknown);
            }
        }
        Ok(())
    }

    /// The size of what its answers say.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Every answer must have ended.
    pub fn finish(mut self) -> Result<Bytes, Unfit> {
        if self.fields.get("usage") == NULL {
            return Err(Unfit::NoUsage);
        }
        let choices = self.answers.into_iter().map(|(index, it)| it.finish(index));
        let choices: Vec<_> = choices.collect::<Result<_, _>>()?;
        self.fields.set("choices", &format!("[{}]", choices.join(",")));
        Ok(self.fields.json().into())
    }
}

#[cfg(test)]
mod tests;
