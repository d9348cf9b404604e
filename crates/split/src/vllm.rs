//! vLLM's NIXL connector. The prefiller pins a prompt's blocks until a decoder has read them, or
//! their lease ends. A read that ends later gets whatever has replaced them, and the decoder caches
//! that. From 0.36 it begins no such read, but still finishes one.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use memchr::memmem;
use serde_json::value::RawValue;
use serde_json::{Deserializer, Value, from_slice, from_str, json};

use super::{Fields, sealed};

const PARAMS: &str = "kv_transfer_params";
const ONE_TOKEN: &[u8] = br#"{"max_tokens":1,"return_token_ids":true}"#;
const OF_THE_ANSWER: [&str; 5] =
    ["max_completion_tokens", "min_tokens", "stream", "stream_options", "stop"];
/// The default of `kv_lease_duration`. Newer tickets give two thirds of the engine's own.
const LEASE_S: f64 = 30.0;

/// Several answers or prompts would each use the one ticket. A decoder has no log probabilities for
/// what it did not compute, and a cut prompt depends on the answer's limit. A decoder dies of a copy
/// that is too short, and a count does not show how a side renders documents or idle tools.
pub fn can_split(body: &[u8]) -> bool {
    Fields::read(body).is_ok_and(|body| {
        let needs_prompt = ["echo", "prompt_logprobs", "truncate_prompt_tokens"];
        !body.has_several_answers()
            && !body.is_batch()
            && !body.has_idle_tools()
            && !body.is_set("documents", "[]")
            && !needs_prompt.iter().any(|name| body.is_set(name, "false"))
    })
}

/// The prefiller's request.
pub struct Prefill {
    pub body: Bytes,
    seal: u64,
}

impl Prefill {
    pub fn new(body: &[u8]) -> Result<Self> {
        let body = Fields::read(body)?;
        let mut params = json!({"do_remote_decode": true, "do_remote_prefill": false});
        // The bridge's permit lets the prefiller's plug-in use the store.
        if let Some(permit) = from_str::<Value>(body.text(PARAMS))?.get("quillpath") {
            params["quillpath"] = permit.clone();
        }
        let ask = json!({"max_tokens": 1, "return_token_ids": true, PARAMS: params}).to_string();
        let seal = body.seal();
        Ok(Self { seal, body: body.write(&OF_THE_ANSWER, Fields::read(ask.as_bytes())?)? })
    }

    /// The ticket in its reply, and the time in which its copy must end. The lease may have begun at
    /// any moment of the time that the request `took`.
    pub fn ticket(&self, reply: &[u8], took: Duration) -> Option<(Bytes, Duration)> {
        let params: Value = from_str(Fields::read(reply).ok()?.text(PARAMS)).ok()?;
        let lease_s = params["remote_lease_extension"].as_f64().map_or(LEASE_S, |it| 1.5 * it);
        let lease = Duration::try_from_secs_f64(lease_s).ok()?;
        let most = Duration::from_secs_f64(lease_s.min(LEASE_S) / 2.0);
        let life = most.min(lease.saturating_sub(took));
        (params["do_remote_prefill"] == true && params["remote_block_ids"].is_array())
            .then(|| (sealed(json!({PARAMS: params}), self.seal), life))
    }
}

/// The decoder's two requests. Both have a salt of their own, so that no other request can hit a copy
/// that ends too late, whatever becomes of this one or its bridge.
pub struct Decoding {
    /// It has the ticket, and its one token shows that the copy has ended, and for which prompt.
    pub copy: Bytes,
    /// It hits what was copied.
    pub answer: Bytes,
}

impl Decoding {
    pub fn new(with_ticket: &[u8], salt: &str) -> Result<Self> {
        let salt = json!({"cache_salt": salt}).to_string();
        let body = Fields::read(with_ticket)?.write(&[], Fields::read(salt.as_bytes())?)?;
        Ok(Self {
            copy: Fields::read(&body)?.write(&OF_THE_ANSWER, Fields::read(ONE_TOKEN)?)?,
            answer: Fields::read(&body)?.write(&[PARAMS], Fields::read(b"{}")?)?,
        })
    }
}

/// A completion that frees a ticket's blocks. A decoder tells the prefiller of any request that it
/// rejects, and it rejects this one for its model.
pub fn release(ticket: &[u8]) -> Bytes {
    let ticket: Value = from_slice(ticket).unwrap_or_default();
    json!({"model": "quillpath:release", "prompt": [1], PARAMS: ticket[PARAMS]}).to_string().into()
}

/// Takes out of a response, or an event of one, the ticket that a decoder gives for a next turn under
/// `bidirectional_kv_xfer`.
pub fn hide_ticket(json: Bytes) -> Bytes {
    const NAME: &[u8] = br#""kv_transfer_params":"#;
    let Some(at) = memmem::rfind(&json, NAME) else { return json };
    let (before, rest) = json.split_at(at + NAME.len());
    let mut values = Deserializer::from_slice(rest).into_iter::<&RawValue>();
    match values.next() {
        Some(Ok(ticket)) if ticket.get().starts_with('{') => {
            [before, b"null", &rest[values.byte_offset()..]].concat().into()
        }
        _ => json,
    }
}
