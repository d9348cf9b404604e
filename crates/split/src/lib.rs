//! How engines are asked to split prefill from decoding. It only reads and writes their JSON.
//!
//! [`vllm`] computes the prompt first, and its reply is the ticket. For [`sglang`] a bridge makes the
//! ticket up, and both engines work at once.

pub mod sglang;
pub mod vllm;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use memchr::memmem;
use serde_json::value::RawValue;
use serde_json::{Value, from_slice, from_str};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A decoder takes any blocks for those of its own prompt. So a ticket has a hash of the prefiller's
/// under this name, over the fields that bridges may write.
const SEAL: &str = "prompt_hash";
const SEALED: [&str; 4] = ["prompt", "messages", "chat_template_kwargs", "reasoning_effort"];
/// The names of a ticket's fields, or their beginnings.
const TICKET_NAMES: [&str; 8] = [
    "kv_transfer_params",
    "remote_block",
    "remote_engine",
    "remote_host",
    "remote_request",
    "bootstrap_host",
    "bootstrap_port",
    "bootstrap_room",
];

/// A JSON object whose values stay as they were written.
struct Fields<'a>(BTreeMap<String, &'a RawValue>);

impl<'a> Fields<'a> {
    fn read(json: &'a [u8]) -> Result<Self> {
        Ok(Self(from_slice(json)?))
    }

    fn text(&self, name: &str) -> &'a str {
        self.0.get(name).map_or("null", |it| it.get())
    }

    /// Engines take other spellings too, which count as set.
    fn is_set(&self, name: &str, default: &str) -> bool {
        ![default, "null"].contains(&self.text(name))
    }

    fn has_several_answers(&self) -> bool {
        self.is_set("n", "1") || self.is_set("use_beam_search", "false")
    }

    fn is_batch(&self) -> bool {
        let prompt = self.text("prompt");
        prompt.strip_prefix('[').is_some_and(|it| it.trim_start().starts_with(['[', '"']))
            && from_str::<Vec<&RawValue>>(prompt).is_ok_and(|it| it.len() > 1)
    }

    /// Whether it has tools that are not to be called.
    fn has_idle_tools(&self) -> bool {
        let choice = from_str::<Option<String>>(self.text("tool_choice"));
        self.is_set("tools", "[]") && choice.is_ok_and(|it| it.as_deref() == Some("none"))
    }

    fn seal(&self) -> u64 {
        SEALED.iter().fold(0, |hash, name| xxh3_64_with_seed(self.text(name).as_bytes(), hash))
    }

    /// The body without some of its fields, and with those of another object.
    fn write(mut self, without: &[&str], with: Self) -> Result<Bytes> {
        self.0.retain(|name, _| !without.contains(&&**name));
        self.0.extend(with.0);
        Ok(serde_json::to_vec(&self.0)?.into())
    }
}

fn sealed(mut fields: Value, seal: u64) -> Bytes {
    fields[SEAL] = seal.into();
    fields.to_string().into()
}

/// The decoder's request.
pub fn with_ticket(body: &[u8], ticket: &[u8]) -> Result<Bytes> {
    let (body, mut ticket) = (Fields::read(body)?, Fields::read(ticket)?);
    ensure!(ticket.text(SEAL).parse() == Ok(body.seal()), "the ticket is for another prompt");
    ticket.0.remove(SEAL);
    body.write(&[], ticket)
}

/// An engine's error may quote its request, after the reason. So each text ends where a ticket begins.
pub fn without_ticket(error: Bytes) -> Bytes {
    let Some(start) = ticket_in(&error) else { return error };
    let Ok(mut json) = from_slice(&error) else { return error.slice(..start) };
    cut_tickets(&mut json);
    json.to_string().into()
}

fn ticket_in(text: &[u8]) -> Option<usize> {
    TICKET_NAMES.iter().filter_map(|name| memmem::find(text, name.as_bytes())).min()
}

fn cut_tickets(json: &mut Value) {
    match json {
        Value::String(text) => text.truncate(ticket_in(text.as_bytes()).unwrap_or(text.len())),
        Value::Array(items) => items.iter_mut().for_each(cut_tickets),
        Value::Object(fields) => {
            fields.retain(|name, _| ticket_in(name.as_bytes()).is_none());
            fields.values_mut().for_each(cut_tickets);
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;

    fn bytes(value: Value) -> Bytes {
        value.to_string().into()
    }

    fn value(json: &[u8]) -> Value {
        from_slice(json).unwrap()
    }

    #[test]
    fn a_prefiller_keeps_its_permit_and_a_decoder_with_a_copy_has_none() {
        let body = bytes(json!({"prompt": "a", "kv_transfer_params": {"quillpath": 7, "b": 1}}));
        let prefill = vllm::Prefill::new(&body).unwrap();
        let asked = json!({"do_remote_decode": true, "do_remote_prefill": false, "quillpath": 7});
        assert_eq!(value(&prefill.body)["kv_transfer_params"], asked);

        let given = json!({"do_remote_prefill": true, "remote_block_ids": [[1]]});
        let reply = bytes(json!({"kv_transfer_params": given}));
        let (ticket, _) = prefill.ticket(&reply, Duration::ZERO).unwrap();
        let decoding = vllm::Decoding::new(&with_ticket(&body, &ticket).unwrap(), "s").unwrap();
        assert_eq!(value(&decoding.copy)["kv_transfer_params"], given);
        assert_eq!(value(&decoding.answer)["kv_transfer_params"], Value::Null);
    }

    #[test]
    fn a_ticket_goes_whole_to_its_own_prompt_and_to_no_other() {
        let body = json!({"prompt": "a", "stream": true});
        let prefill = vllm::Prefill::new(&bytes(body.clone())).unwrap();
        let asked = json!({"do_remote_decode": true, "do_remote_prefill": false});
        let sent = json!({"prompt": "a", "max_tokens": 1, "return_token_ids": true,
            "kv_transfer_params": asked});
        assert_eq!(value(&prefill.body), sent);

        let given = json!({"do_remote_prefill": true, "remote_block_ids": [[1]], "novel": 1,
            "remote_lease_extension": 4});
        let (ticket, life) =
            prefill.ticket(&bytes(json!({"kv_transfer_params": given})), Duration::ZERO).unwrap();
        let late =
            prefill.ticket(&bytes(json!({"kv_transfer_params": given})), Duration::from_secs(5));
        assert_eq!(late.unwrap().1, Duration::from_secs(1));
        assert_eq!(life, Duration::from_secs(3));
        let decoded = value(&with_ticket(&bytes(body), &ticket).unwrap());
        assert_eq!(decoded, json!({"prompt": "a", "stream": true, "kv_transfer_params": given}));
        assert!(with_ticket(br#"{"prompt":"b"}"#, &ticket).is_err());
        assert!(prefill.ticket(br#"{"kv_transfer_params":null}"#, Duration::ZERO).is_none());
    }

    #[test]
    fn vllm_splits_only_one_answer_to_one_whole_prompt() {
        let can_split = |body| vllm::can_split(&bytes(body));
        assert!(can_split(json!({"prompt": [1, 2], "n": 1, "echo": false, "logprobs": 2})));
        assert!(can_split(json!({"prompt": ["a"], "prompt_logprobs": null})));
        let others = json!([{"n": 2}, {"n": "2"}, {"prompt": [[1], [2]]}, {"prompt": ["a", "b"]},
            {"echo": true}, {"prompt_logprobs": 0}, {"truncate_prompt_tokens": -1}]);
        others.as_array().unwrap().iter().for_each(|it| assert!(!can_split(it.clone()), "{it}"));
    }

    #[test]
    fn vllm_splits_no_chat_with_parts_that_its_count_may_miss() {
        let can_split = |body| vllm::can_split(&bytes(body));
        assert!(can_split(json!({"tools": [{}], "tool_choice": "auto", "documents": null})));
        assert!(can_split(json!({"tool_choice": "none"})));
        assert!(!can_split(json!({"tools": [{}], "tool_choice": "none"})));
        assert!(!can_split(json!({"documents": [{"text": "a"}]})));
    }

    #[test]
    fn only_an_engines_own_ticket_is_hidden() {
        let reply = |ticket| {
            let text = r#""kv_transfer_params":{"a":1}"#;
            bytes(json!({"choices": [{"text": text}], "kv_transfer_params": ticket, "usage": {}}))
        };
        assert_eq!(vllm::hide_ticket(reply(json!({"remote_host": "}"}))), reply(Value::Null));
        assert_eq!(vllm::hide_ticket(reply(Value::Null)), reply(Value::Null));
    }

    #[test]
    fn both_sides_of_sglang_get_one_room() {
        let body = bytes(json!({"prompt": "a", "stream": true, "max_tokens": 9}));
        let room = sglang::Room { host: "[::1]".into(), port: 8998, rank: Some(2), lot: u64::MAX };
        let (prefill, ticket) = room.open(&body).unwrap();
        let mut decode = value(&with_ticket(&body, &ticket).unwrap());
        assert!(decode["bootstrap_room"].is_i64() && decode["disagg_prefill_dp_rank"] == 2);
        decode.as_object_mut().unwrap().remove("stream");
        assert_eq!(value(&prefill), decode);
    }
}
