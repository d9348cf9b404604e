//! Each API's request, read into one internal request.
//!
//! Engines are sent only completions and chat completions, so the other formats are written out
//! again as a chat, from the same messages that the router renders.

pub(crate) mod anthropic;
pub(crate) mod openai;
pub(crate) mod responses;

use minijinja::Value;

use crate::chat::Chat;
use crate::error::Fault;
use crate::json::{Parser, Record, read};

/// Fields that mean the same in every format, and go to an engine unchanged.
const SAMPLING: [&str; 11] = [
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
];

/// A request in a format that engines are not sent.
pub(crate) struct Translation {
    pub chat: Chat,
    /// The fields of its chat completion that play no part in the prompt.
    pub settings: Record,
}

impl Translation {
    fn new(mut chat: Chat, body: &Record) -> read::Read<Self> {
        chat.variables =
            body.read("chat_template_kwargs", read::object)?.cloned().unwrap_or_default();
        let mut settings = Record::default().with_fields(body, &SAMPLING);
        if body.read("stream", read::flag)? == Some(true) {
            settings =
                settings.with("stream_options", Record::default().with("include_usage", true));
        }
        Ok(Self { chat, settings })
    }
}

/// A call's arguments, which may be JSON in a string. Like vLLM, this takes whatever is not an object
/// as an empty one: a call that was cut short stays in the history, and must not end the session.
fn arguments(given: Option<&Value>, parser: &mut Parser) -> Value {
    let parsed = match given.and_then(Value::as_str) {
        Some(json) => parser.parse(json.as_bytes()).ok(),
        None => given.cloned(),
    };
    parsed.filter(|value| Record::of(value).is_some()).unwrap_or_else(|| Record::default().into())
}

fn unsupported(what: &str, kind: &str) -> Fault {
    Fault::new(format_args!("{what} of type `{kind}` is not supported")).at("type")
}

fn named_tool_choice(name: impl Into<Value>) -> Value {
    crate::json::typed("function").with("function", Record::default().with("name", name)).into()
}

fn json_schema_format(schema: Record) -> Record {
    crate::json::typed("json_schema").with("json_schema", schema)
}
