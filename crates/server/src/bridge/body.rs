//! The few changes that a bridge makes to requests and responses.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use quillpath_core::mirror::Counts;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

/// Fields that would let a client reach past its own tenant, at the top level or in `vllm_xargs`.
const WITHHELD: &[&str] = &[
    "cache_salt",
    // Older SGLang joins it to the salt, so with it a client could spell another's.
    "extra_key",
    // When a client hangs up, SGLang aborts every request whose id begins with its own.
    "rid",
    // These name blocks, hosts or files for the engine to take its state from or send it to.
    "kv_transfer_params",
    "ec_transfer_params",
    "bootstrap_host",
    "bootstrap_port",
    "bootstrap_room",
    "session_params",
    // This has vLLM announce hits as if they were new copies.
    "kv_cache_report_mode",
];

/// A JSON object whose values stay as they were written. Names are decoded and kept once, so no
/// spelling or repeat of one can slip past.
type Object<'a> = BTreeMap<String, Cow<'a, RawValue>>;

fn allowed_fields(json: &[u8]) -> serde_json::Result<Object<'_>> {
    let fields: Option<BTreeMap<String, &RawValue>> = serde_json::from_slice(json)?;
    let allowed = fields.into_iter().flatten().filter(|(name, _)| !WITHHELD.contains(&&**name));
    Ok(allowed.map(|(name, value)| (name, Cow::Borrowed(value))).collect())
}

fn field<T: DeserializeOwned>(object: &Object, name: &str) -> Option<T> {
    serde_json::from_str(object.get(name)?.get()).ok()
}

fn set(object: &mut Object, name: &str, value: &impl Serialize) -> serde_json::Result<()> {
    object.insert(name.to_owned(), Cow::Owned(to_raw_value(value)?));
    Ok(())
}

/// A client's request, as the engine is to get it.
pub struct Outgoing {
    pub body: Bytes,
    pub stream: bool,
    /// Whether the client itself asked for the stream's usage event.
    pub wants_usage: bool,
}

impl Outgoing {
    /// Keeps every field, known or not, but those that decide how the engine caches and reports.
    pub fn new(body: &[u8], salt: Option<&str>) -> serde_json::Result<Self> {
        let given = allowed_fields(body)?;
        let inner = |name| given.get(name).map(|value| allowed_fields(value.get().as_bytes()));
        let mut fields = given.clone();
        if let Some(salt) = salt {
            set(&mut fields, "cache_salt", &salt)?;
        }
        if let Some(extras) = inner("vllm_xargs") {
            set(&mut fields, "vllm_xargs", &extras?)?;
        }
        let stream = field(&given, "stream") == Some(true);
        let mut options = inner("stream_options").transpose()?.unwrap_or_default();
        let wants_usage = field(&options, "include_usage") == Some(true);
        if stream && !wants_usage {
            // It has no effect without `include_usage`, and must not gain one.
            options.remove("continuous_usage_stats");
            set(&mut options, "include_usage", &true)?;
            set(&mut fields, "stream_options", &options)?;
        }
        Ok(Self { body: serde_json::to_vec(&fields)?.into(), stream, wants_usage })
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

/// Whether the engine cut an answer short for reasons of its own, as when it shuts down. A quote in
/// an answer's text is escaped, so the text cannot match.
pub fn is_aborted(json: &[u8]) -> bool {
    str::from_utf8(json).is_ok_and(|json| json.contains(r#""finish_reason":"abort""#))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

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
    fn no_client_can_name_other_requests_or_their_blocks() {
        let body = r#"{"rid":"a","kv_transfer_params":{"remote_block_ids":[1]},"bootstrap_room":7,
            "vllm_xargs":{"kv_transfer_params":"x"},"top_k":3}"#;
        assert_eq!(sent(body, None), json!({"top_k": 3, "vllm_xargs": {}}));
    }

    #[test]
    fn a_value_that_only_the_engine_can_read_hides_nothing() {
        let body = br#"{"vllm_xargs":{"big":1e999,"kv_cache_report_mode":"full"}}"#;
        assert_eq!(Outgoing::new(body, None).unwrap().body, r#"{"vllm_xargs":{"big":1e999}}"#);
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
