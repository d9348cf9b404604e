//! The few changes that a bridge makes to requests and responses.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use quillpath_core::mirror::Counts;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

/// A client's request, as the engine is to get it.
pub struct Outgoing {
    pub body: Bytes,
    pub stream: bool,
    /// Whether the client itself asked for the stream's usage event.
    pub wants_usage: bool,
    pub max_tokens: Option<u32>,
}

impl Outgoing {
    /// Keeps every field, known or not, but those that decide how the engine caches and reports.
    pub fn new(body: &[u8], salt: Option<&str>) -> serde_json::Result<Self> {
        // Names are decoded and kept once, so no spelling or repeat of one can slip past.
        let fields: BTreeMap<String, &RawValue> = serde_json::from_slice(body)?;
        let value = |name: &str| -> Value {
            let parsed = fields.get(name).and_then(|raw| serde_json::from_str(raw.get()).ok());
            parsed.unwrap_or_default()
        };
        let (stream, mut options, mut extras) =
            (value("stream") == true, value("stream_options"), value("vllm_xargs"));
        let wants_usage = options["include_usage"] == true;
        let max_tokens = value("max_completion_tokens").as_u64().or(value("max_tokens").as_u64());

        let mut fields: BTreeMap<_, _> =
            fields.iter().map(|(name, &raw)| (name.as_str(), Cow::Borrowed(raw))).collect();
        // SGLang joins `extra_key` to the salt, so with it a client could spell another's.
        fields.retain(|&name, _| !matches!(name, "cache_salt" | "extra_key"));
        let mut set = |name, value: &Value| -> serde_json::Result<()> {
            fields.insert(name, Cow::Owned(to_raw_value(value)?));
            Ok(())
        };
        if let Some(salt) = salt {
            set("cache_salt", &json!(salt))?;
        }
        // This option has vLLM announce hits as if they were new copies.
        if extras.as_object_mut().and_then(|all| all.remove("kv_cache_report_mode")).is_some() {
            set("vllm_xargs", &extras)?;
        }
        if stream && !wants_usage && (options.is_object() || options.is_null()) {
            options["include_usage"] = true.into();
            set("stream_options", &options)?;
        }
        Ok(Self {
            body: serde_json::to_vec(&fields)?.into(),
            stream,
            wants_usage,
            max_tokens: max_tokens.and_then(|tokens| tokens.try_into().ok()),
        })
    }
}

/// A response, or an event of one, that reports usage.
pub struct Usage {
    message: Value,
    pub counts: Counts,
    pub completion_tokens: u32,
}

impl Usage {
    pub fn find(json: &[u8]) -> Option<Self> {
        // Most events have none, and need no parsing.
        str::from_utf8(json).ok()?.find("\"prompt_tokens\"")?;
        let message: Value = serde_json::from_slice(json).ok()?;
        let number = |path| message.pointer(path)?.as_u64()?.try_into().ok();
        let counts = Counts { prompt: number("/usage/prompt_tokens")?, cached: number(CACHED) };
        let completion_tokens = number("/usage/completion_tokens").unwrap_or(0);
        Some(Self { message, counts, completion_tokens })
    }

    /// Whether this is the event that a stream has only for its usage.
    pub fn stands_alone(&self) -> bool {
        self.message["choices"].as_array().is_none_or(Vec::is_empty)
    }

    /// The message, with the tokens that were computed for it in slices no longer counted as hits.
    pub fn without_slices(mut self, sliced: u32) -> Vec<u8> {
        if let (Some(field), Some(cached)) = (self.message.pointer_mut(CACHED), self.counts.cached)
        {
            *field = cached.saturating_sub(sliced).into();
        }
        self.message.to_string().into_bytes()
    }
}

const CACHED: &str = "/usage/prompt_tokens_details/cached_tokens";

/// The status of an error that the engine has put in a stream.
pub fn streamed_error(json: &[u8]) -> Option<u16> {
    json.strip_prefix(b"{")?.trim_ascii_start().strip_prefix(b"\"error\"")?;
    let message: Value = serde_json::from_slice(json).unwrap_or_default();
    Some(message["error"]["code"].as_u64().and_then(|code| code.try_into().ok()).unwrap_or(500))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(body: &str, salt: Option<&str>) -> Value {
        serde_json::from_slice(&Outgoing::new(body.as_bytes(), salt).unwrap().body).unwrap()
    }

    #[test]
    fn no_spelling_of_a_clients_salt_reaches_the_engine() {
        let body = r#"{"cache_salt":"a","cache_s\u0061lt":"b","extra_key":"c","novel":[1.5]}"#;
        assert_eq!(sent(body, Some("ours")), json!({"cache_salt": "ours", "novel": [1.5]}));
        assert_eq!(sent(body, None), json!({"novel": [1.5]}));
    }

    #[test]
    fn hits_are_not_announced_again_and_streams_report_usage() {
        let body = r#"{"stream":true,"vllm_xargs":{"kv_cache_report_mode":"full","other":1}}"#;
        let expected = json!({
            "stream": true, "stream_options": {"include_usage": true}, "vllm_xargs": {"other": 1}
        });
        assert_eq!(sent(body, None), expected);
    }
}
