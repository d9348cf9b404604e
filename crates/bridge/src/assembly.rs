//! Making an engine's whole response from its stream.
//!
//! An unstreamed request shows nothing until it ends, and an engine without gauges gives no other sign
//! of whether it runs, waits or has hung. So such an engine is asked for a stream instead, but only for
//! plain text, and only once it has shown that the result is its own response, field for field.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hyper::Method;
use quillpath_caller::{Event, Events};
use quillpath_core::offer::{EngineKind, Reasoning};
use quillpath_core::task::Task;
use quillpath_engine::trial_salt;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Bridge;
use super::ending::is_blank;
use super::engine::read_whole;
use super::health::{CALL_TIMEOUT, PROBE};
use super::relay::is_event_stream;

const CHAT_PATH: &str = "/v1/chat/completions";
/// These choose an answer's tokens, and change nothing in how it is parsed or reported.
const PLAIN_FIELDS: &str = "model prompt messages cache_salt user stream n max_tokens \
    max_completion_tokens min_tokens ignore_eos seed temperature top_p top_k min_p \
    frequency_penalty presence_penalty repetition_penalty";
/// These differ between two responses to one request.
const UNREPEATED: [&str; 4] = [
    "/id",
    "/created",
    "/usage/prompt_tokens_details/created_cache_tokens",
    "/usage/prompt_tokens_details/cached_tokens",
];

/// An empty response for each path that has been tried, or none if its streams differ.
pub type Blanks = BTreeMap<&'static str, Option<Arc<Assembly>>>;

/// A response with one answer, as far as its stream has come.
#[derive(Clone)]
pub struct Assembly(Value);

/// The same request for a stream, if it is plain.
pub fn as_stream(body: Bytes) -> Option<Bytes> {
    let mut fields: BTreeMap<String, &RawValue> = serde_json::from_slice(&body).ok()?;
    let is_plain = |name: &str| PLAIN_FIELDS.split_whitespace().any(|it| it == name);
    fields.iter().all(|(name, value)| is_plain(name) || value.get() == "null").then_some(())?;
    let options = to_raw_value(&json!({"include_usage": true})).ok()?;
    fields.extend([("stream".into(), RawValue::TRUE), ("stream_options".into(), &*options)]);
    Some(serde_json::to_vec(&fields).ok()?.into())
}

fn empty(value: &mut Value) {
    match value {
        Value::Object(fields) => fields.values_mut().for_each(empty),
        Value::Array(items) => items.iter_mut().for_each(empty),
        other => *other = Value::Null,
    }
}

fn merge(whole: &mut Value, name: &str, part: Value) -> Option<()> {
    match (whole, name, part) {
        (_, _, Value::Null) => {}
        (Value::Object(whole), _, Value::Object(fields)) => {
            for (field, part) in fields {
                match (name, &*field) {
                    ("choices", "delta") => merge(whole.get_mut("message")?, &field, part)?,
                    ("delta", "role" | "content") => merge(whole.get_mut(&field)?, &field, part)?,
                    // Anything else in a message is the work of a parser.
                    ("delta", _) => is_blank(&part).then_some(())?,
                    _ => merge(whole.entry(&field).or_insert(Value::Null), &field, part)?,
                }
            }
        }
        (Value::Array(whole), "choices", Value::Array(choices)) => {
            for choice in choices {
                (choice["index"] == 0).then_some(())?;
                merge(whole.first_mut()?, name, choice)?;
            }
        }
        (Value::String(text), "text" | "content", more) => *text += more.as_str()?,
        (whole, "object", kind) => *whole = kind.as_str()?.trim_end_matches(".chunk").into(),
        (whole, _, part) => *whole = part,
    }
    Some(())
}

impl Assembly {
    /// It has only the fields of this response, since streams leave out those that are unset.
    fn blank(mut response: Value) -> Self {
        empty(&mut response);
        Self(response)
    }

    /// Takes an event's data, unless that has more than one answer's text.
    #[must_use]
    pub fn add(&mut self, data: &[u8]) -> bool {
        let fields = serde_json::from_slice(data).ok();
        fields.and_then(|it| merge(&mut self.0, "", Value::Object(it))).is_some()
    }

    pub fn text_bytes(&self) -> usize {
        let choice = &self.0["choices"][0];
        choice["text"].as_str().or(choice["message"]["content"].as_str()).map_or(0, str::len)
    }

    /// It is none if the answer has not ended.
    pub fn finish(self) -> Option<Bytes> {
        self.0["choices"][0]["finish_reason"].is_string().then(|| self.0.to_string().into())
    }

    fn equals(mut self, response: &Value) -> bool {
        for place in UNREPEATED {
            let ours = self.0.pointer_mut(place).filter(|it| !it.is_null());
            if let Some((ours, theirs)) = ours.zip(response.pointer(place)) {
                ours.clone_from(theirs);
            }
        }
        self.0 == *response
    }
}

impl Bridge {
    /// A path on which the engine gives no answer is tried again with the next trial of its salts.
    pub(super) async fn try_assembling(&self) {
        let listing = self.state.lock().listing.clone();
        let trial = async {
            if listing.slots.is_some() || !self.engine.gauges(listing.kind).await?.is_empty() {
                return Ok(());
            }
            // One token shows most differences, and costs no more than a probe.
            let (path, least) = (Task::Generate.path(), json!({"prompt": PROBE}));
            if self.state.lock().blanks.is_empty()
                && self.compare_with_stream(path, least, 1).await?.is_none()
            {
                self.state.lock().blanks = [(path, None), (CHAT_PATH, None)].into();
            }
            let chat = json!({"messages": [{"role": "user", "content": "Count to ten."}]});
            let chat = (listing.reasoning != Reasoning::Parsed).then_some((CHAT_PATH, chat));
            let completion = (path, json!({"prompt": "1, 2, 3,"}));
            for (path, request) in [completion].into_iter().chain(chat) {
                if !self.state.lock().blanks.contains_key(path) {
                    let is_parsed = path == CHAT_PATH
                        && listing.kind == EngineKind::Vllm
                        && self.may_parse_calls(request.clone()).await?;
                    let blank = match is_parsed {
                        true => None,
                        false => self.compare_with_stream(path, request, 3).await?,
                    };
                    self.state.lock().blanks.insert(path, blank.map(Arc::new));
                }
            }
            anyhow::Ok(())
        };
        if self.change(|state| state.queue.gauges().is_none() && self.role(state).is_none()) {
            _ = timeout(CALL_TIMEOUT, trial).await;
        }
    }

    /// Some of vLLM's tool parsers work on chats without tools too, and differently in a stream. Only
    /// its refusal of a tool shows that it has none.
    async fn may_parse_calls(&self, mut chat: Value) -> anyhow::Result<bool> {
        chat["tools"] = json!([{"type": "function", "function": {"name": "count"}}]);
        let reply = self.whole_reply(CHAT_PATH, self.trial_body(chat, 1)).await?;
        Ok(!String::from_utf8_lossy(&reply).contains("--tool-call-parser"))
    }

    fn trial_body(&self, mut request: Value, tokens: u32) -> Bytes {
        request["model"] = self.name_at_engine().into();
        request["cache_salt"] = trial_salt(0).into();
        (request["max_tokens"], request["temperature"]) = (tokens.into(), 0.into());
        request.to_string().into()
    }

    async fn whole_reply(&self, path: &str, body: Bytes) -> anyhow::Result<Bytes> {
        let whole = self.engine.send(Method::POST, path, &[], body).await?;
        anyhow::ensure!(!matches!(whole.status().as_u16(), 408 | 429 | 503), "it is busy");
        read_whole(whole.into_body()).await
    }

    async fn compare_with_stream(
        &self,
        path: &str,
        request: Value,
        tokens: u32,
    ) -> anyhow::Result<Option<Assembly>> {
        let body = self.trial_body(request, tokens);
        let whole = self.whole_reply(path, body.clone()).await?;
        let whole: Value = serde_json::from_slice(&whole).unwrap_or_default();
        let has = |name| !whole["choices"][0][name].is_null();
        if (has("message"), has("text")) != (path == CHAT_PATH, path != CHAT_PATH) {
            return Ok(None);
        }
        let body = as_stream(body).expect("it is plain");
        let stream = self.engine.send(Method::POST, path, &[], body).await?;
        if !is_event_stream(&stream) {
            return Ok(None);
        }
        let (blank, mut events) = (Assembly::blank(whole.clone()), Events::new(stream));
        let mut assembly = blank.clone();
        loop {
            match events.next().await? {
                Event::KeepAlive(_) => {}
                Event::Data(data) if data == "[DONE]" => {
                    let has_text = tokens == 1 || assembly.text_bytes() > 0;
                    return Ok((has_text && assembly.equals(&whole)).then_some(blank));
                }
                Event::Data(data) if assembly.add(&data) => {}
                _ => return Ok(None),
            }
        }
    }
}
