use fastrand::Rng;
use serde_json::{Value, json};

use super::*;

fn folded(events: &[Value]) -> Result<Value, Unfit> {
    let mut fold = Fold::default();
    // Python's own writer leaves spaces, and others leave none.
    let written = |(at, it): (usize, &Value)| {
        format!("{it:#}").repeat(at % 2) + &it.to_string().repeat(1 - at % 2)
    };
    events.iter().enumerate().try_for_each(|it| fold.add(written(it).as_bytes()))?;
    Ok(serde_json::from_slice(&fold.finish()?).unwrap())
}

fn text(rng: &mut Rng) -> String {
    let pieces = ["a", " ", "\n", "\"", "\\", "é", "🗼", "null", "[", "]", "{", "}", ",", "\u{1}"];
    String::from_iter((0..rng.usize(1..12)).map(|_| pieces[rng.usize(..pieces.len())]))
}

/// Some of the pieces are empty.
fn parted<T: Clone>(rng: &mut Rng, mut rest: &[T]) -> Vec<Vec<T>> {
    let mut pieces = Vec::new();
    while !rest.is_empty() {
        pieces.push(rest.split_off(..rng.usize(..=rest.len().min(4))).unwrap().to_vec());
    }
    pieces
}

fn parted_text(rng: &mut Rng, text: &str) -> Vec<String> {
    Vec::from_iter(parted(rng, &Vec::from_iter(text.chars())).into_iter().map(String::from_iter))
}

/// Mixes lists, and keeps the order of each.
fn mixed(rng: &mut Rng, mut lists: Vec<Vec<Value>>) -> Vec<Value> {
    let mut all = Vec::new();
    loop {
        lists.retain(|it| !it.is_empty());
        let Some(at) = rng.choice(0..lists.len()) else { return all };
        all.push(lists[at].remove(0));
    }
}

/// A message, and its deltas.
fn message(rng: &mut Rng) -> (Value, Vec<Value>) {
    let mut whole = json!({"role": "assistant", "content": null, "refusal": null});
    let mut lists = Vec::new();
    for name in ["content", ["reasoning", "reasoning_content"][rng.usize(..2)]] {
        if rng.u8(..4) > 0 {
            let text = text(rng);
            lists.push(Vec::from_iter(parted_text(rng, &text).iter().map(|it| json!({name: it}))));
            whole[name] = text.into();
        }
    }
    let mut calls = Vec::new();
    for index in 0..rng.usize(..13).saturating_sub(rng.usize(..13)) {
        let (id, name, arguments) = (text(rng), text(rng), json!({"a": text(rng)}).to_string());
        let repeated = if rng.bool() { json!(id) } else { Value::Null };
        let first =
            json!({"index": index, "id": id, "type": "function", "function": {"name": name}});
        let pieces = parted_text(rng, &arguments).into_iter().map(|it| {
            json!({"index": index, "id": repeated, "function": {"name": null, "arguments": it}})
        });
        let delta = |it| json!({"content": null, "tool_calls": [it]});
        lists.push(Vec::from_iter([first].into_iter().chain(pieces).map(delta)));
        let function = json!({"name": name, "arguments": arguments});
        calls.push(json!({"id": id, "type": "function", "function": function}));
    }
    if !calls.is_empty() {
        whole["tool_calls"] = calls.into();
    } else if lists.is_empty() {
        whole["content"] = "".into();
    }
    let role = json!({"role": "assistant", "content": rng.bool().then_some(""), "audio": null});
    (whole, [role].into_iter().chain(mixed(rng, lists)).chain([json!({})]).collect())
}

/// A choice of a response, and those of its stream.
fn choice(rng: &mut Rng, index: usize, is_chat: bool) -> (Value, Vec<Value>) {
    let (mut whole, mut parts);
    if is_chat {
        let (message, deltas) = message(rng);
        whole = json!({"message": message});
        parts = Vec::from_iter(deltas.iter().map(|it| json!({"delta": it})));
    } else {
        let text = text(rng);
        parts = Vec::from_iter(parted_text(rng, &text).iter().map(|it| json!({"text": it})));
        whole = json!({"text": text});
    }
    let (has_odds, mut odds) = (rng.bool(), Vec::new());
    for part in &mut parts {
        let own = Vec::from_iter((0..rng.usize(..3)).map(|_| json!({"token": text(rng)})));
        part["logprobs"] = Value::Null;
        if has_odds && (odds.is_empty() || rng.bool()) {
            part["logprobs"] = json!({"content": own});
            odds.extend(own);
        }
        (part["index"], part["finish_reason"]) = (index.into(), Value::Null);
    }
    whole["logprobs"] = if has_odds { json!({"content": odds}) } else { Value::Null };
    let (reason, stop) = (["stop", "length", "tool_calls"][rng.usize(..3)], text(rng));
    for it in [&mut whole, parts.last_mut().unwrap()] {
        (it["index"], it["finish_reason"]) = (index.into(), reason.into());
        it["stop_reason"] = json!(stop);
    }
    (whole, parts)
}

#[test]
fn a_response_comes_back_from_any_stream_of_it() {
    for seed in 0..1000 {
        let rng = &mut Rng::with_seed(seed);
        let (is_chat, count) = (rng.bool(), [1, 2, 12][rng.usize(..3)]);
        let (choices, lists): (Vec<_>, _) = (0..count).map(|at| choice(rng, at, is_chat)).unzip();
        let object = if is_chat { "chat.completion" } else { "text_completion" };
        let parts = mixed(rng, lists);
        let mut events = Vec::from_iter(parted(rng, &parts).iter().enumerate().map(|(at, it)| {
            let object = object.to_owned() + if is_chat { ".chunk" } else { "" };
            json!({"id": "a", "created": at, "object": object, "choices": it, "usage": null})
        }));
        events[0]["prompt_token_ids"] = json!([1, 2]);
        let usage = json!({"prompt_tokens": 2, "completion_tokens": rng.u8(..)});
        events.push(json!({"choices": [], "usage": usage, "timings": {"cache_n": 1}}));
        let whole = json!({"id": "a", "created": 0, "object": object, "choices": choices,
            "usage": usage, "timings": {"cache_n": 1}, "prompt_token_ids": [1, 2]});
        assert_eq!(folded(&events), Ok(whole), "seed {seed}");
    }
}

fn chat(choices: &[Value], reason: &str) -> Result<Value, Unfit> {
    let last = json!({"delta": {}, "finish_reason": reason, "token_ids": [0]});
    let events = choices.iter().chain([&last]).map(|it| json!({"choices": [it], "usage": {}}));
    folded(&Vec::from_iter(events))
}

fn call(index: u32, id: &str, arguments: &str) -> Value {
    let call = json!({"index": index, "id": id, "function": {"name": "f", "arguments": arguments}});
    json!({"delta": {"tool_calls": [call]}})
}

#[test]
fn a_damaged_call_makes_no_response() {
    for calls in [
        &[call(0, "a", r#"{"days": 3}}"#)][..],
        &[call(0, "a", r#"{"days": 3"#)],
        &[call(0, "a", "")],
        &[call(0, "", "{}")],
        &[call(0, "a", "{}"), call(0, "a", "{}")],
        &[call(0, "a", ""), call(0, "b", "{}")],
    ] {
        assert_eq!(chat(calls, "tool_calls"), Err(Unfit::Damaged), "{calls:?}");
    }
}

#[test]
fn only_the_last_call_of_an_answer_that_has_run_out_may_be_cut() {
    let (whole, cut) = (|at| call(at, "a", "{}"), |at| call(at, "b", r#"{"da"#));
    assert!(chat(&[whole(0), cut(1)], "length").is_ok());
    assert_eq!(chat(&[cut(0), whole(1)], "length"), Err(Unfit::Damaged));
}

#[test]
fn text_that_a_parser_has_swallowed_makes_no_response() {
    let said = json!({"delta": {"content": "Write "}, "token_ids": [1]});
    let silent = json!({"delta": {}, "token_ids": [2]});
    assert_eq!(chat(&[said.clone(), silent.clone()], "stop"), Err(Unfit::Damaged));
    assert_eq!(chat(&[silent, said], "stop").unwrap()["choices"][0]["token_ids"], json!([2, 1, 0]));
}

#[test]
fn nothing_that_a_stream_has_or_lacks_is_passed_over() {
    assert_eq!(chat(&[json!({"delta": {"audio": {"data": "a"}}})], "stop"), Err(Unfit::Unknown));
    assert_eq!(chat(&[json!({"delta": {"content": 1}})], "stop"), Err(Unfit::Unknown));
    assert_eq!(folded(&[json!({"choices": [{"text": "a"}]})]), Err(Unfit::NoUsage));
}

#[test]
fn numbers_and_halves_of_characters_stay_as_they_were_written() {
    let mut fold = Fold::default();
    for half in [r"\ud83d", r"\uddfc"] {
        let choice = format!(r#"{{"text":"{half}","logprobs":{{"a":[-0.10000000000000000555]}}}}"#);
        fold.add(format!(r#"{{"choices":[{choice}],"usage":{{}}}}"#).as_bytes()).unwrap();
    }
    let whole = String::from_utf8(fold.finish().unwrap().into()).unwrap();
    assert!(whole.contains(r#""\ud83d\uddfc""#) && whole.contains("555,-0.10000000000000000555]"));
}

#[test]
fn endless_new_fields_end_a_fold() {
    let events: [fn(usize) -> Value; 2] = [
        |at| json!({format!("{at:01000}"): 1}),
        |at| json!({"choices": [{"index": at, "more": "a".repeat(1000)}]}),
    ];
    for event in events {
        let mut fold = Fold::default();
        let added = (0..40_000).try_for_each(|at| fold.add(event(at).to_string().as_bytes()));
        assert_eq!(added, Err(Unfit::Unknown));
    }
}
