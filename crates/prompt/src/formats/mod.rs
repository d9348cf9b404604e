//! Each API's request, read into one internal request.
//!
//! Engines are sent only completions and chat completions, so the other formats are written out
//! again as a chat, from the same messages that the router renders. Nothing may be lost on the way,
//! so each object's reader lists the fields that it knows, and any other is refused by name.

pub(crate) mod anthropic;
mod conversation;
pub(crate) mod echoes;
pub(crate) mod openai;
mod pairing;
pub(crate) mod responses;
mod toolbox;

use minijinja::Value;
use serde::de::IgnoredAny;

use crate::chat::Chat;
use crate::error::Fault;
use crate::json::read::{self, Read};
use crate::json::{ParseError, Parser, Record, replace_lone_surrogates};

/// Fields that mean the same in every format, and go to an engine unchanged.
const SAMPLING: &[&str] = &[
    "model",
    "stream",
    "temperature",
    "top_p",
    "top_k",
    "min_p",
    "seed",
    "min_tokens",
    "ignore_eos",
    "frequency_penalty",
    "presence_penalty",
    "repetition_penalty",
    "logit_bias",
    "stop_token_ids",
    "skip_special_tokens",
    "include_stop_str_in_output",
    "structured_outputs",
    "thinking_token_budget",
];

/// The other fields that every format may have. All but the first only label a request, or say how
/// it is cached, scheduled or delivered.
const COMMON: &[&str] = &[
    "chat_template_kwargs",
    "cache_salt",
    "prompt_cache_key",
    "metadata",
    "user",
    "request_id",
    "session_id",
    "priority",
    "service_tier",
    "stream_options",
];

const NOT_CARRIED: &str = "is not supported, as it cannot be passed on to the model";

/// A request in a format that engines are not sent.
pub(crate) struct Translation {
    pub chat: Chat,
    /// The fields of its chat completion that play no part in the prompt.
    pub settings: Record,
    /// Names what is left out, and could change an engine's answer but not a stand-in's.
    pub loss: Option<Fault>,
}

impl Translation {
    /// `known` lists the format's own fields.
    fn new(mut chat: Chat, body: &Record, known: &[&[&str]]) -> Read<Self> {
        // A field that neither API defines may have been meant for an engine.
        let loss = only(body, &[known, &[SAMPLING, COMMON]].concat()).err();
        chat.variables =
            body.read("chat_template_kwargs", read::object)?.cloned().unwrap_or_default();
        let mut settings = Record::default().with_fields(body, SAMPLING);
        if body.read("stream", read::flag)? == Some(true) {
            settings =
                settings.with("stream_options", Record::default().with("include_usage", true));
        }
        Ok(Self { chat, settings, loss })
    }
}

/// A call's arguments, which may be JSON in a string, if they are an object. A call that was cut
/// short stays in the history, and must not end the session.
fn arguments(given: Option<&Value>, parser: &mut Parser) -> Read<Option<Value>> {
    let Some(json) = given.and_then(Value::as_str) else {
        return Ok(given.filter(|value| Record::of(value).is_some()).cloned());
    };
    let repaired = replace_lone_surrogates(json.as_bytes());
    match parser.parse(repaired.as_deref().unwrap_or(json.as_bytes())) {
        Err(error @ ParseError::TooDeep) if serde_json::from_str::<IgnoredAny>(json).is_ok() => {
            Err(Fault::new(error.describe(b"").message).at("arguments"))
        }
        parsed => Ok(parsed.ok().filter(|value| Record::of(value).is_some())),
    }
}

fn unsupported(what: &str, kind: &str) -> Fault {
    Fault::new(format_args!("{what} of type `{kind}` is not supported")).at("type")
}

/// Refuses a field that is in none of the `known` lists. Null and an empty list ask for nothing.
fn only<'a>(record: &'a Record, known: &[&[&str]]) -> Read<&'a Record> {
    let asks = |value: &Value| !value.is_none() && !read::items(value).is_ok_and(<[_]>::is_empty);
    let is_known = |name: &str| known.iter().any(|names| names.contains(&name));
    match record.fields().iter().find(|(name, value)| !is_known(name) && asks(value)) {
        Some((name, _)) => Err(Fault::new(NOT_CARRIED).at(&**name)),
        None => Ok(record),
    }
}

/// Refuses any of these fields that asks for something.
fn refuse(body: &Record, names: &[&str]) -> Read<()> {
    only(&Record::default().with_fields(body, names), &[]).map(drop)
}

/// Reads an object that has only the `known` fields.
fn object_with<'a>(value: &'a Value, known: &[&str]) -> Read<&'a Record> {
    only(read::object(value)?, &[known])
}

/// Reads a setting of which only some values can be honoured.
fn one_of<'a>(allowed: &[&str]) -> impl Fn(&'a Value) -> Read<&'a str> {
    move |value| match read::string(value)? {
        word if allowed.contains(&word) => Ok(word),
        word => Err(Fault::new(format_args!("`{word}` {NOT_CARRIED}"))),
    }
}

/// Reads a switch that cannot be honoured if it is on.
fn off(value: &Value) -> Read<()> {
    if value.is_true() { Err(Fault::new(NOT_CARRIED)) } else { Ok(()) }
}

/// Reads who made a call. The others are programs that run on a provider's servers.
fn direct_caller(caller: &Value) -> Read<()> {
    read::object(caller)?.need("type", one_of(&["direct"]))?;
    object_with(caller, &["type"]).map(drop)
}

pub(crate) fn json_schema_format(schema: Record) -> Record {
    crate::json::typed("json_schema").with("json_schema", schema)
}
