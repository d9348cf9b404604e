//! Whatever an engine might serve gets keys, and a session's keys only grow.

use std::fs;
use std::sync::Arc;

use quillpath_core::model::ModelSpec;
use quillpath_core::{MAX_PROMPT_TOKENS, Namespace};
use quillpath_prompt::{Body, Dialect, Encoder, Kind, Prompt, Tokenizer};
use serde_json::{Value, json};

use crate::requests::{configured, embedded};

fn encoder(tokenizer: Tokenizer) -> Encoder {
    Encoder::new(Arc::new(tokenizer), 1 << 20)
}

fn on_engine(encoder: &Encoder, kind: Kind, body: &Value) -> Prompt {
    let (body, model) =
        (Body::parse(kind, body.to_string().into()).unwrap(), ModelSpec::engine("m"));
    assert_eq!(encoder.engine_json(&body, &model), body.bytes);
    let prompt = encoder.prompt(&body, &model, &Namespace::new("t", "")).unwrap();
    assert_eq!(prompt.all_tokens(), encoder.tokenizer().encode_for(&body, &model).unwrap().ids);
    prompt
}

fn user(content: impl Into<Value>) -> Value {
    json!({"role": "user", "content": content.into()})
}

fn image(data: &str) -> Value {
    user(json!([{"type": "image_url", "image_url": {"url": data}}]))
}

/// The last two blocks may hold the opening of the answer, or the end of the JSON.
#[track_caller]
fn assert_extends(later: &Prompt, earlier: &Prompt) {
    let kept = &earlier.keys()[..earlier.keys().len() - 2];
    assert!(kept.len() > 10 && later.keys().starts_with(kept));
}

#[test]
fn a_session_keeps_its_keys_when_it_cannot_be_rendered() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("tiktoken.model"), "YQ== 0\n").unwrap();
    let long = || user("let value = read(path);\n".repeat(50));
    for (tokenizer, odd) in [
        (embedded(), image("data:image/png;base64,AAAA")),
        (embedded(), user(json!([{"type": "hologram", "depth": 3}]))),
        (embedded(), json!({"role": "user", "content": {"novel": true}})),
        (configured(json!({})), long()),
        (configured(json!({"chat_template": "{{ raise_exception('no') }}"})), long()),
        (configured(json!({"chat_template": "{% novel %}"})), long()),
        (Tokenizer::load(Some(folder.path())).unwrap(), long()),
    ] {
        let encoder = encoder(tokenizer);
        let first = json!({"messages": [odd, long()]});
        let second =
            json!({"messages": [odd, long(), {"role": "assistant", "content": "a"}, long()]});
        let [earlier, later] = [&first, &second].map(|body| on_engine(&encoder, Kind::Chat, body));
        assert!(!earlier.is_rendered());
        assert_extends(&later, &earlier);
        let body = Body::parse(Kind::Chat, first.to_string().into()).unwrap();
        assert!(encoder.prompt(&body, &ModelSpec::light("m"), &Namespace::new("t", "")).is_err());
    }
}

#[test]
fn an_image_or_an_unknown_shape_keeps_the_keys_before_it() {
    let (encoder, text) = (encoder(embedded()), user("fn main() {}\n".repeat(60)));
    let chat = |messages| on_engine(&encoder, Kind::Chat, &json!({"messages": messages}));
    let before = chat(json!([text]));
    let [one, other] = ["one", "other"].map(|data| chat(json!([text, image(data), text])));
    assert!(before.is_rendered());
    assert_extends(&one, &before);
    assert_extends(&chat(json!([text, user(json!({"novel": true}))])), &before);
    assert_ne!(one.keys().last(), other.keys().last());
    // Megabytes of base64 are not counted as tokens.
    assert!(chat(json!([image(&"A".repeat(2_000_000))])).token_count() < 100);
}

#[test]
fn an_engine_is_not_held_to_a_stand_ins_limits() {
    let (encoder, text) = (encoder(embedded()), "let value = read(path);\n".repeat(50));
    let complete = |body| on_engine(&encoder, Kind::Completion, &body);
    let alone = complete(json!({"prompt": text, "n": 3, "max_tokens": 0, "stop": vec!["a"; 100]}));
    assert!(
        alone.is_rendered() && complete(json!({"prompt": "a", "max_tokens": "4"})).is_rendered()
    );
    let batch = json!({"prompt": [text, "another"], "n": 2});
    assert_eq!(Body::parse(Kind::Completion, batch.to_string().into()).unwrap().answers, 4);
    assert_extends(&complete(batch), &alone);
    assert_eq!(complete(json!({"prompt": [[1, 2], [3]]})).token_count(), 3);
    let long = complete(json!({"prompt": " response".repeat(MAX_PROMPT_TOKENS + 5)}));
    assert_eq!((long.token_count(), long.is_rendered()), (MAX_PROMPT_TOKENS + 5, true));
    let suffixes = [json!(null), json!(""), json!("}"), json!("}\n".repeat(5000))];
    let with_suffix = |suffix| complete(json!({"prompt": "a", "suffix": suffix})).is_rendered();
    assert_eq!(suffixes.map(with_suffix), [true, true, false, false]);
    assert!(!complete(json!({"prompt": "q".repeat(3_000_000)})).is_rendered());
}

#[test]
fn each_engine_prepares_a_chat_in_its_own_way() {
    let template = "{{ tools[0] | tojson }}|{% for m in messages %}{{ m.content }}|\
        {% for c in m.tool_calls %}{{ c.function | tojson }}{% endfor %}{% endfor %}{{ enable_thinking }}";
    let tokenizer = configured(json!({"chat_template": template}));
    let call = json!({"id": "1", "function": {"name": "f", "arguments": "{\"cut\": "}});
    let body = json!({
        "tools": [{"function": {"strict": true, "name": "f", "other": 1}}],
        "reasoning_effort": "none",
        "messages": [
            {"role": "system", "content": "x-anthropic-billing-header: 7\nrules"},
            {"role": "assistant", "tool_calls": [call]},
            user(json!([{"type": "text", "text": "a"}, {"type": "text", "text": "b"}])),
        ],
    });
    for (dialect, function, rest) in [
        (
            Dialect::Vllm,
            r#"{"name": "f", "description": null, "parameters": null, "strict": true}"#,
            "rules||{\"arguments\": {}, \"name\": \"f\"}a\nb",
        ),
        (
            Dialect::LlamaCpp,
            r#"{"name": "f", "description": "", "parameters": {}}"#,
            "rules||{\"arguments\": {}, \"name\": \"f\"}a\nb",
        ),
        (
            Dialect::Sglang,
            r#"{"strict": true, "name": "f", "description": null, "parameters": null}"#,
            "x-anthropic-billing-header: 7\nrules||{\"name\": \"f\", \"arguments\": {}}a b",
        ),
    ] {
        let mut body = Body::parse(Kind::Chat, body.to_string().into()).unwrap();
        body.dialect = dialect;
        let text = format!(r#"{{"type": "function", "function": {function}}}|{rest}|False"#);
        assert_eq!(tokenizer.encode(&body), tokenizer.encode_text(&text), "{dialect:?}");
    }
}

#[test]
fn old_sglang_adds_a_null_to_each_tool() {
    let tokenizer =
        configured(json!({"chat_template": "{{ tools[0].items() | list | last | tojson }}"}));
    let body = json!({"tools": [{"function": {"name": "f"}}], "messages": [user(json!("a"))]});
    let mut body = Body::parse(Kind::Chat, body.to_string().into()).unwrap();
    body.dialect = Dialect::OldSglang;
    assert_eq!(tokenizer.encode(&body), tokenizer.encode_text(r#"["defer_loading", null]"#));
}

#[test]
fn a_request_that_scores_its_prompt_cannot_hit_in_an_engine() {
    let encoder = encoder(embedded());
    let can_hit = |kind, mut body: Value| {
        (body["prompt"], body["messages"]) = (json!("a"), json!([user("a")]));
        on_engine(&encoder, kind, &body).can_hit()
    };
    for (fields, expected) in [
        (json!({"prompt_logprobs": 0}), [false, false]),
        (json!({"echo": true, "logprobs": 0}), [false, false]),
        (json!({"echo": true, "logprobs": null}), [true, false]),
        (json!({"echo": false, "logprobs": 1, "prompt_logprobs": null}), [true, true]),
    ] {
        let found = [Kind::Completion, Kind::Chat].map(|kind| can_hit(kind, fields.clone()));
        assert_eq!(found, expected, "{fields}");
    }
}
