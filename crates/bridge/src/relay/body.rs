//! The few changes that a bridge makes to requests and responses.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use bytes::Bytes;
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_prompt::{batch, most_tokens};
use quillpath_splice::Tracing;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::fold::can_fold;
use super::replies::error_body;
use super::scrub::{Place, may_have_media_ids, passes, without_media_ids};
use super::stops::StopTokens;
use super::{CallWatch, Evidence, RunningCounts, Stops, Truncation};

/// Fields that would make a notice more than one unstreamed token.
const OF_THE_ANSWER: [&str; 6] =
    ["max_completion_tokens", "min_tokens", "n", "stream", "stream_options", "use_beam_search"];

const EFFORT: &str = "reasoning_effort";

/// A JSON object whose values stay as they were written. Names are decoded and kept once, so no
/// spelling or repeat of one can slip past.
type Object<'a> = BTreeMap<String, Cow<'a, RawValue>>;

fn object(json: &[u8]) -> serde_json::Result<Object<'_>> {
    let fields: Option<BTreeMap<String, &RawValue>> = serde_json::from_slice(json)?;
    Ok(fields.into_iter().flatten().map(|(name, value)| (name, Cow::Borrowed(value))).collect())
}

fn allowed_fields(json: &[u8]) -> anyhow::Result<Object<'_>> {
    let judge = |(name, value): (String, _)| {
        passes(&name, Cow::as_ref(&value)).map(|does| does.then_some((name, value))).transpose()
    };
    object(json)?.into_iter().filter_map(judge).collect()
}

fn field<T: DeserializeOwned>(object: &Object, name: &str) -> Option<T> {
    serde_json::from_str(object.get(name)?.get()).ok()
}

fn count(object: &Object, name: &str) -> Option<u32> {
    whole_number(object.get(name)?)
}

/// Engines also take a count in quotes, or with a fraction of zero.
pub fn whole_number(json: &RawValue) -> Option<u32> {
    let text = serde_json::from_str::<String>(json.get()).ok().map(|it| it.replace('_', ""));
    let number = serde_json::from_str::<f64>(json.get()).ok().or_else(|| text?.trim().parse().ok());
    number.filter(|it| (0.0..=u32::MAX.into()).contains(it)).map(|it| it as u32)
}

fn set(object: &mut Object, name: &str, value: &impl Serialize) -> serde_json::Result<()> {
    object.insert(name.to_owned(), Cow::Owned(to_raw_value(value)?));
    Ok(())
}

/// A client's request, as the engine is to get it.
pub struct Outgoing {
    pub body: Bytes,
    pub stream: bool,
    /// It asks for a whole response, which can be made from a stream.
    pub folds: bool,
    /// Whether the client itself asked for the stream's usage event.
    pub wants_usage: bool,
    /// How many answers the engine is to give: `n` for each prompt, text or document of a batch.
    pub answers: u32,
    /// It has several prompts, and asks for none to be cut.
    pub is_whole_batch: bool,
    /// It limits the model's thinking.
    pub has_budget: bool,
    /// The bridge is to pass on only so many of a ranking's results.
    pub best: Option<NonZeroUsize>,
    /// The most tokens of its prompt that vLLM is to keep. A negative number leaves that to vLLM.
    kept_tokens: Option<i64>,
    /// Only if the engine may cut one of its prompts unasked.
    pub truncation: Option<Truncation>,
    /// Only if the engine may not say that it has cut a call.
    pub calls: Option<CallWatch>,
    /// Only if the router wants them, and the engine can give them.
    pub running: Option<RunningCounts>,
    /// Only if the router can move the stream, and another engine could go on with it.
    pub tracing: Option<Tracing>,
    /// Only if the engine leaves its stop strings in the stream.
    pub stops: Option<Stops>,
}

/// What a bridge puts in a request.
#[derive(Default)]
pub struct Changes<'a> {
    pub salt: Option<&'a str>,
    pub model: Option<&'a str>,
    pub transfer_params: Option<Value>,
    /// Only the prompt matters, so the answer is cut to the least that engines allow.
    pub is_notice: bool,
    /// As in the engine's [`Listing`](super::engine::Listing).
    pub cuts_prompts_at: Option<u32>,
    pub is_vllm: bool,
    pub is_sglang: bool,
    pub is_converted: bool,
    pub task: Task,
    /// llama.cpp is to reuse nothing that it has cached.
    pub is_cold: bool,
    /// The router needs a stream's counts as they rise.
    pub needs_counts: bool,
    /// The kind of the engine, if the router can move the stream.
    pub traced_on: Option<EngineKind>,
    /// The same, if a whole response may be made from its stream.
    pub folded_on: Option<EngineKind>,
}

/// Asks for the answer's token ids, if they are needed to tell a cut call from a whole one.
fn watch_calls(fields: &mut Object, is_converted: bool) -> serde_json::Result<Option<CallWatch>> {
    let has_any = |name| field::<Vec<IgnoredAny>>(fields, name).is_some_and(|it| !it.is_empty());
    let is = |name: &str, json: &str| fields.get(name).is_some_and(|it| it.get() == json);
    let is_unset = |name: &str| !fields.contains_key(name) || is(name, "null");
    let is_off = |name: &str| is_unset(name) || is(name, "false");
    let hides_reason =
        is_off("stream") && (is_unset("tool_choice") || is("tool_choice", r#""auto""#));
    if !is_off("use_beam_search") {
        let is_beam = hides_reason && has_any("tools") && is("use_beam_search", "true");
        return Ok(is_beam.then(|| CallWatch { evidence: Evidence::Beam, ..CallWatch::default() }));
    }
    let has_stops = has_any("stop_token_ids") || !stop_strings(fields).is_empty();
    if !has_any("tools") || !(hides_reason || is_converted && has_stops) {
        return Ok(None);
    }
    // Without the reasoning, a grammar would hold from the first token, and give another answer.
    let hides_reasoning = is("include_reasoning", "false")
        && ["response_format", "structured_outputs"].into_iter().all(is_unset);
    let lacks_ids = is("include_reasoning", "false") && !hides_reasoning;
    let evidence = if lacks_ids { Evidence::Count } else { Evidence::Ids };
    let hides_ids = is_off("return_token_ids");
    let stop_tokens = field(fields, "stop_token_ids").unwrap_or_default();
    let max_tokens = count(fields, "max_completion_tokens").or(count(fields, "max_tokens"));
    for (name, is_ours) in [("return_token_ids", hides_ids), ("include_reasoning", hides_reasoning)]
    {
        is_ours.then(|| set(fields, name, &true)).transpose()?;
    }
    let fresh = CallWatch::default();
    Ok(Some(CallWatch { evidence, hides_ids, hides_reasoning, max_tokens, stop_tokens, ..fresh }))
}

/// The same for a converted request on SGLang.
fn watch_stops(fields: &mut Object) -> serde_json::Result<Option<CallWatch>> {
    let stops = stop_strings(fields);
    let stop_tokens: Vec<u32> = field(fields, "stop_token_ids").unwrap_or_default();
    if !fields.contains_key("tools") || stops.is_empty() && stop_tokens.is_empty() {
        return Ok(None);
    }
    let is_stream = field(fields, "stream") == Some(true);
    set(fields, if is_stream { "return_output_ids_in_sglext" } else { "return_token_ids" }, &true)?;
    Ok(Some(CallWatch { evidence: Evidence::Text(stops), stop_tokens, ..CallWatch::default() }))
}

fn stop_strings(fields: &Object) -> Vec<String> {
    field(fields, "stop").or_else(|| field(fields, "stop").map(|it| vec![it])).unwrap_or_default()
}

fn is_on(fields: &Object, name: &str) -> bool {
    fields.get(name).is_some_and(|it| !matches!(it.get(), "null" | "false" | "0" | "[]"))
}

/// Has vLLM leave stop strings in a streamed chat. An end token's text then stays too, and its id
/// shows which text that is.
fn take_over_stops(fields: &mut Object) -> serde_json::Result<Option<Stops>> {
    const KEEP: &str = "include_stop_str_in_output";
    let hides_ids = !is_on(fields, "return_token_ids");
    let given = field(fields, "stop_token_ids").unwrap_or_default();
    let tokens = StopTokens { given, has_models_own: !is_on(fields, "ignore_eos") };
    let stops =
        Stops::new(stop_strings(fields), tokens, hides_ids).filter(|_| !is_on(fields, KEEP));
    if stops.is_some() {
        set(fields, KEEP, &true)?;
        set(fields, "return_token_ids", &true)?;
    }
    Ok(stops)
}

impl Outgoing {
    /// Keeps every field, known or not, but those that decide how the engine caches and reports.
    pub fn new(body: &[u8], changes: Changes) -> anyhow::Result<Self> {
        let Changes { salt, model, transfer_params, is_notice, cuts_prompts_at, .. } = changes;
        let mut given = allowed_fields(body)?;
        let format = field::<String>(&given, "encoding_format");
        anyhow::ensure!(
            changes.task != Task::Embed || format.is_none_or(|it| it != "bytes"),
            "`encoding_format` cannot be `bytes`, since its header `metadata` is not relayed; ask \
             for `base64` or `bytes_only`"
        );
        let is_task = changes.task != Task::Generate;
        let place = if is_task { Place::Input } else { Place::Message };
        for (name, value) in &mut given {
            let is_input = name == "messages" || is_task && name != "tools";
            if is_input && may_have_media_ids(value.get().as_bytes()) {
                *value = Cow::Owned(without_media_ids(value, place)?);
            }
        }
        if is_notice {
            given.retain(|name, _| !OF_THE_ANSWER.contains(&name.as_str()));
            set(&mut given, "max_tokens", &1)?;
        }
        let inner = |name| given.get(name).map(|value| allowed_fields(value.get().as_bytes()));
        let mut fields = given.clone();
        for (name, value) in [("cache_salt", salt), ("model", model)] {
            value.map(|value| set(&mut fields, name, &value)).transpose()?;
        }
        changes.is_cold.then(|| set(&mut fields, "cache_prompt", &false)).transpose()?;
        transfer_params.map(|it| set(&mut fields, "kv_transfer_params", &it)).transpose()?;
        if let Some(extras) = inner("vllm_xargs") {
            set(&mut fields, "vllm_xargs", &extras?)?;
        }
        // llama.cpp leaves every other field out, and a request is charged by these.
        if let Some(mut shown) =
            field::<Vec<String>>(&given, "response_fields").filter(|it| !it.is_empty())
        {
            shown.extend(["tokens_evaluated", "tokens_predicted", "stop"].map(String::from));
            set(&mut fields, "response_fields", &shown)?;
        }
        let stream = field(&given, "stream") == Some(true);
        let mut options = inner("stream_options").transpose()?.unwrap_or_default();
        let wants_usage = field(&options, "include_usage") == Some(true);
        // It has no effect without `include_usage`, and must not gain one.
        let wants_counts = wants_usage && field(&options, "continuous_usage_stats") == Some(true);
        let (inputs, each) = match changes.task {
            Task::Embed => ("input", None),
            Task::Rerank => ("documents", None),
            Task::Infill => ("prompt", count(&given, "n_cmpl").or(count(&given, "n"))),
            _ => ("prompt", count(&given, "n")),
        };
        // SGLang counts only the documents that it returns.
        let best = field(&given, "top_n").filter(|_| changes.is_sglang && inputs == "documents");
        best.and_then(|_| fields.remove("top_n"));
        let batch = given.get(inputs).and_then(|it| batch(it));
        let prompts = batch.as_ref().map_or(1, |it| it.len().try_into().unwrap_or(u32::MAX));
        // A batch's count is a sum, which can pass the limit although no prompt does.
        let longest = batch.and_then(|it| it.into_iter().map(most_tokens).max());
        let cut_at = cuts_prompts_at.filter(|&at| longest.is_none_or(|it| it >= at as usize));
        let is_counted = stream && changes.needs_counts && (changes.is_vllm || changes.is_sglang);
        if stream && (!wants_usage || cut_at.is_some() || is_counted) {
            options.remove("continuous_usage_stats");
            // A cut then shows with the first token, before the client has any.
            if cut_at.is_some() || is_counted {
                set(&mut options, "continuous_usage_stats", &true)?;
            }
            set(&mut options, "include_usage", &true)?;
            set(&mut fields, "stream_options", &options)?;
        }
        let each = each.unwrap_or(1);
        let answers = prompts.saturating_mul(each);
        let running = is_counted.then(|| RunningCounts::new(each, !wants_counts));
        let kept_tokens = field(&given, "truncate_prompt_tokens");
        let truncation = cut_at.map(|at| Truncation::new(at, prompts > 1, !wants_counts));
        let calls = match changes {
            _ if is_notice => None,
            Changes { is_vllm: true, is_converted, .. } => watch_calls(&mut fields, is_converted)?,
            Changes { is_sglang: true, is_converted: true, .. } => watch_stops(&mut fields)?,
            _ => None,
        };
        let named = given.iter().map(|(name, value)| (&**name, value.get()));
        let folds =
            !stream && changes.folded_on.is_some_and(|it| can_fold(it, answers, named.clone()));
        let mut tracing =
            changes.traced_on.filter(|_| stream).and_then(|it| Tracing::of(it, named));
        if let Some(Tracing { hiding: hiding @ Some(_), .. }) = &mut tracing {
            set(&mut fields, "return_token_ids", &true)?;
            // The watch reads the ids too, and takes them out itself.
            hiding.take_if(|_| calls.as_ref().is_some_and(|it| it.hides_ids));
        }
        let is_parsed = stream && changes.is_vllm && given.contains_key("messages");
        let stops = if is_parsed { take_over_stops(&mut fields)? } else { None };
        let body = serde_json::to_vec(&fields)?.into();
        Ok(Self {
            body,
            stream,
            folds,
            wants_usage,
            answers,
            is_whole_batch: prompts > 1 && kept_tokens.is_none(),
            has_budget: given.get("thinking_token_budget").is_some_and(|it| it.get() != "null"),
            best,
            kept_tokens,
            truncation,
            calls,
            running,
            tracing,
            stops,
        })
    }

    /// Whether the engine computes only part of a prompt of so many tokens.
    pub fn truncates(&self, tokens: u32, window: Option<u32>) -> bool {
        let most = self.kept_tokens.and_then(|it| u32::try_from(it).ok().or(window));
        most.is_some_and(|most| most < tokens)
    }
}

/// The same request for a stream.
pub fn as_stream(body: Bytes) -> serde_json::Result<Bytes> {
    let mut fields = object(&body)?;
    set(&mut fields, "stream", &true)?;
    set(&mut fields, "stream_options", &serde_json::json!({"include_usage": true}))?;
    serde_json::to_vec(&fields).map(Bytes::from)
}

/// Takes out the variables by which a converted request switches thinking, and says what they said.
fn take_switches(fields: &mut Object) -> Option<bool> {
    const VARIABLES: &str = "chat_template_kwargs";
    let given = fields.get(VARIABLES)?.clone();
    let mut variables = object(given.get().as_bytes()).ok()?;
    let thinks = field(&variables, "enable_thinking")
        .filter(|it| field(&variables, "thinking") == Some(*it))?;
    variables.retain(|name, _| !matches!(&**name, "enable_thinking" | "thinking"));
    fields.remove(VARIABLES);
    (!variables.is_empty()).then(|| set(fields, VARIABLES, &variables)).transpose().ok()?;
    Some(thinks)
}

/// A request that no longer turns thinking off, if it did.
pub fn without_no_thinking(body: Bytes) -> Option<Bytes> {
    let mut fields = object(&body).ok()?;
    let is_effort_none = fields.get(EFFORT).is_some_and(|it| it.get() == r#""none""#);
    is_effort_none.then(|| fields.remove(EFFORT));
    take_switches(&mut fields).map_or(is_effort_none, |thinks| !thinks).then_some(())?;
    Some(serde_json::to_vec(&fields).ok()?.into())
}

/// A request that switches thinking by its effort, as Mistral's own tokeniser needs, if it did not.
pub fn with_effort_for_switches(body: Bytes) -> Option<Bytes> {
    let mut fields = object(&body).ok()?;
    let needs_effort = take_switches(&mut fields)? && !fields.contains_key(EFFORT);
    needs_effort.then(|| set(&mut fields, EFFORT, &"high")).transpose().ok()?;
    Some(serde_json::to_vec(&fields).ok()?.into())
}

/// A stream's last chunk, with what the engine has moved from there to a usage event that only the
/// bridge asked for: vLLM's `system_fingerprint` and llama.cpp's `timings`. None if it moved nothing.
pub fn with_trailing_fields(chunk: &[u8], usage: &[u8]) -> Option<Bytes> {
    let mut fields = object(chunk).ok()?;
    let mut moved = object(usage).ok()?;
    let is_set = |value: &RawValue| value.get() != "null";
    moved.retain(|name, value| {
        !matches!(&**name, "usage" | "choices")
            && is_set(value)
            && !fields.get(name).is_some_and(|own| is_set(own))
    });
    moved.first_key_value()?;
    fields.append(&mut moved);
    Some(serde_json::to_vec(&fields).ok()?.into())
}

/// The status of an error that the engine has put in a stream.
pub fn streamed_error(json: &[u8]) -> Option<u16> {
    json.strip_prefix(b"{")?.trim_ascii_start().strip_prefix(b"\"error\"")?;
    let message: Value = serde_json::from_slice(json).unwrap_or_default();
    Some(message["error"]["code"].as_u64().and_then(|code| code.try_into().ok()).unwrap_or(500))
}

/// An error's status and body, in whichever way the stream gave it.
pub fn named_error(data: Bytes) -> (u16, Bytes) {
    let body = match serde_json::from_slice::<serde_json::Value>(&data) {
        Ok(error) if error.get("error").is_some() => data,
        Ok(error) if error.is_object() => serde_json::json!({"error": error}).to_string().into(),
        _ => error_body(&String::from_utf8_lossy(&data), "server_error"),
    };
    (streamed_error(&body).unwrap_or(500), body)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn sent(body: &str, salt: Option<&str>) -> Value {
        let changes = Changes { salt, ..Changes::default() };
        serde_json::from_slice(&Outgoing::new(body.as_bytes(), changes).unwrap().body).unwrap()
    }

    #[test]
    fn each_prompt_of_a_batch_has_n_answers() {
        let answers =
            |body: &str| Outgoing::new(body.as_bytes(), Changes::default()).unwrap().answers;
        let bodies =
            [r#"{"prompt":[1,2,3]}"#, r#"{"prompt":[ [1],[2]],"n":3}"#, r#"{"prompt":["a","b"]}"#];
        assert_eq!(bodies.map(answers), [1, 6, 2]);
        for n in ["2.0", "2e0", r#""2""#, r#""\t2.0 ""#, r#""0_2""#] {
            assert_eq!(answers(&format!(r#"{{"n":{n}}}"#)), 2, "{n}");
        }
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
    fn no_client_can_jump_the_queue_or_swap_the_prompt_or_the_weights() {
        let refused = "input_ids prompt_embeds lora_path lora custom_logit_processor mm_payload \
            session_params";
        for name in refused.split_whitespace() {
            for body in [json!({name: 1}), json!({"vllm_xargs": {name: 1}})] {
                let error = Outgoing::new(body.to_string().as_bytes(), Changes::default()).err();
                assert!(error.is_some_and(|it| it.to_string().contains(name)), "{body}");
            }
            assert_eq!(sent(&json!({name: null}).to_string(), None), json!({}));
        }
        let withheld = "priority routed_dp_rank id_slot data_parallel_rank session_id request_id \
            mm_content_hashes";
        for name in withheld.split_whitespace() {
            let body = json!({name: 1, "vllm_xargs": {name: 1}}).to_string();
            assert_eq!(sent(&body, None), json!({"vllm_xargs": {}}), "{name}");
        }
        let kept = json!({"return_prompt_token_ids": true, "stop_token_ids": [1], "hybrid": 1});
        assert_eq!(sent(&kept.to_string(), None), kept);
    }

    #[test]
    fn no_client_can_name_the_media_of_another() {
        for name in ["uuid", r"\u0075uid"] {
            let part = format!(r#"{{"type":"image_url","image_url":null,"{name}":"theirs"}}"#);
            let body = format!(r#"{{"messages":[{{"content":"a"}},{{"content":["b",{part}]}}]}}"#);
            let content = json!(["b", {"type": "image_url", "image_url": null}]);
            let expected = json!({"messages": [{"content": "a"}, {"content": content}]});
            assert_eq!(sent(&body, None), expected);
        }
    }

    #[test]
    fn a_value_that_only_the_engine_can_read_hides_nothing() {
        let body = br#"{"vllm_xargs":{"big":1e999,"kv_cache_report_mode":"full"}}"#;
        assert_eq!(
            Outgoing::new(body, Changes::default()).unwrap().body,
            r#"{"vllm_xargs":{"big":1e999}}"#
        );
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
