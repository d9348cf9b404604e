//! What requests come to, and how bad ones are refused.

use std::fs;
use std::sync::Arc;

use quillpath_core::model::ModelSpec;
use quillpath_core::{MAX_PROMPT_TOKENS, Namespace};
use quillpath_prompt::{BadRequest, Body, Encoder, Kind, Tokenizer};
use serde_json::{Value, json};

pub fn embedded() -> Tokenizer {
    Tokenizer::load(None).unwrap()
}

/// The embedded vocabulary with another `tokenizer_config.json`.
pub fn configured(config: Value) -> Tokenizer {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("tokenizer.json"), include_str!("../../vocabulary/tokenizer.json"))
        .unwrap();
    fs::write(dir.path().join("tokenizer_config.json"), config.to_string()).unwrap();
    Tokenizer::load(Some(dir.path())).unwrap()
}

pub fn encode(tokenizer: &Tokenizer, kind: Kind, body: Value) -> Result<Vec<u32>, BadRequest> {
    tokenizer.encode(&Body::parse(kind, body.to_string().into())?)
}

#[track_caller]
fn assert_renders(tokenizer: &Tokenizer, body: Value, text: &str) {
    assert_eq!(encode(tokenizer, Kind::Chat, body), tokenizer.encode_text(text));
}

#[test]
fn the_embedded_vocabulary_packs_code_like_a_real_one() {
    let code =
        concat!(include_str!("../../src/body.rs"), include_str!("../../vocabulary/train.py"));
    let bytes_per_token = code.len() as f64 / embedded().encode_text(code).unwrap().len() as f64;
    assert!((3.0..4.5).contains(&bytes_per_token), "{bytes_per_token}");
}

#[test]
fn tools_calls_and_parts_reach_the_template() {
    let call =
        json!({"id": "1", "function": {"name": "ls", "arguments": "{\"b\":1e-7,\"a\":\"<é>\"}"}});
    let body = json!({
        "tools": [{"type": "function", "function": {"parameters": {"z": [1.0]}, "name": "ls"}}],
        "messages": [
            {"role": "user", "content": [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]},
            {"role": "assistant", "content": null, "tool_calls": [call]},
            {"role": "tool", "tool_call_id": "1", "content": "none"},
        ],
    });
    let text = r#"<|start|>tools
{"name": "ls", "description": null, "parameters": {"z": [1.0]}}
<|end|>
<|start|>user
a
b<|end|>
<|start|>assistant
<|call|>ls {"b": 1e-07, "a": "<é>"}<|end|>
<|start|>tool
none<|end|>
<|start|>assistant
"#;
    assert_renders(&embedded(), body, text);
}

#[test]
fn a_final_message_can_be_continued() {
    let messages = json!([{"role": "assistant", "content": "fn "}]);
    let body = json!({"messages": messages, "add_generation_prompt": false, "continue_final_message": true});
    assert_renders(&embedded(), body, "<|start|>assistant\nfn ");
}

#[test]
fn templates_get_special_tokens_variables_and_the_content_format_they_loop_over() {
    let template = "{{ bos_token }}{{ mood }}{% for m in messages %}{% generation %}\
        {% for part in m['content'] %} {{ part.text.strip() }}{% endfor %}\
        {% endgeneration %}{% endfor %}";
    let tokenizer =
        configured(json!({"bos_token": {"content": "<|start|>"}, "chat_template": template}));
    let body = json!({
        "messages": [{"role": "user", "content": "hi "}],
        "chat_template_kwargs": {"mood": "calm"},
    });
    assert_renders(&tokenizer, body, "<|start|>calm hi");
}

#[test]
fn a_template_that_objects_or_is_missing_says_so() {
    let body = json!({"messages": [{"role": "user", "content": "hi"}]});
    let strict = configured(json!({"chat_template": "{{ raise_exception('no users') }}"}));
    assert!(encode(&strict, Kind::Chat, body.clone()).unwrap_err().message.contains("no users"));
    let error = encode(&configured(json!({})), Kind::Chat, body).unwrap_err();
    assert!(error.message.contains("no chat template"));
}

#[test]
fn a_byte_order_mark_and_half_an_emoji_are_read_as_clean_input_is() {
    let parse = |json: &str| Body::parse(Kind::Completion, json.to_owned().into()).unwrap();
    for (sloppy, clean) in [
        ("\u{feff}{\"prompt\":[1,2]}", r#"{"prompt":[1,2]}"#),
        (r#"{"prompt":"a\ud83d"}"#, r#"{"prompt":"a\ufffd"}"#),
        (
            r#"{"prompt":"\uDE00\ud83d\ud83d\ude00\\ud83d"}"#,
            r#"{"prompt":"\ufffd\ufffd\ud83d\ude00\\ud83d"}"#,
        ),
    ] {
        assert_eq!(parse(sloppy).bytes, clean);
        assert_eq!(embedded().encode(&parse(sloppy)), embedded().encode(&parse(clean)));
    }
    let cut = Body::parse(Kind::Completion, b"{\"prompt\":\"\xf0\x9f\"}"[..].into());
    assert_eq!(cut.err().unwrap().message, "the body is not valid UTF-8 at byte 11");
}

#[test]
fn a_models_files_may_be_saved_on_windows() {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("tokenizer.json", include_str!("../../vocabulary/tokenizer.json")),
        ("chat_template.jinja", include_str!("../../vocabulary/chat_template.jinja")),
        ("tokenizer_config.json", "{\n}"),
    ] {
        fs::write(dir.path().join(name), format!("\u{feff}{}", text.replace('\n', "\r\n")))
            .unwrap();
    }
    let (saved, chat) =
        (Tokenizer::load(Some(dir.path())).unwrap(), json!([{"role": "user", "content": "a"}]));
    assert_eq!(saved.encode_chat(&chat), embedded().encode_chat(&chat));
}

#[test]
fn a_list_of_one_prompt_is_that_prompt() {
    let tokenizer = embedded();
    let tokens = |prompt| encode(&tokenizer, Kind::Completion, json!({"prompt": prompt})).unwrap();
    assert_eq!(tokens(json!(["hello"])), tokens(json!("hello")));
    assert_eq!(tokens(json!([[1, u32::MAX]])), [1, u32::MAX]);
}

#[test]
fn a_prompt_of_exactly_the_limit_is_served_however_long_its_tokens() {
    let encoder = Encoder::new(Arc::new(embedded()), 1 << 20);
    let body = json!({"prompt": " response".repeat(MAX_PROMPT_TOKENS)}).to_string();
    let body = Body::parse(Kind::Completion, body.into()).unwrap();
    let prompt = encoder.prompt(&body, &ModelSpec::light("m"), &Namespace::new("t", "")).unwrap();
    assert_eq!(prompt.token_count(), MAX_PROMPT_TOKENS);
    assert_eq!(prompt.all_tokens(), encoder.tokenizer().encode(&body).unwrap());
}

#[test]
fn bad_requests_name_their_cause() {
    let encoder = Encoder::new(Arc::new(embedded()), 1 << 20);
    let long_ids = json!({"prompt": vec![1; MAX_PROMPT_TOKENS + 1]}).to_string();
    let long_text = json!({"prompt": " x".repeat(MAX_PROMPT_TOKENS + 1)}).to_string();
    let long_word = json!({"prompt": "q".repeat(16_000_000)}).to_string();
    let long_value = json!({"prompt": "a", "stream": "é".repeat(9999)}).to_string();
    let image = r#"{"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}"#;
    for (kind, body, cause) in [
        (Kind::Completion, r#"{"prompt": "a""#, "not valid JSON"),
        (
            Kind::Completion,
            "{\"a\": \"b\",\n\"prompt\": \"\\q\"}",
            "invalid escape at line 2 column 13",
        ),
        (Kind::Completion, "[]", "expected an object"),
        (Kind::Completion, "{}", "`prompt`: is required"),
        (Kind::Completion, r#"{"prompt": ""}"#, "empty"),
        (Kind::Completion, r#"{"prompt": []}"#, "empty"),
        (Kind::Completion, r#"{"prompt": 7}"#, "a string or a list of token ids"),
        (Kind::Completion, r#"{"prompt": ["a", "b"]}"#, "one prompt"),
        (Kind::Completion, r#"{"prompt": [1, 4294967296]}"#, "token id 4294967296"),
        (Kind::Completion, r#"{"prompt": [-1]}"#, "token id -1"),
        (Kind::Completion, r#"{"prompt": "a", "n": 2}"#, "`n`"),
        (Kind::Completion, r#"{"prompt": "a", "max_tokens": 0}"#, "`max_tokens`"),
        (Kind::Completion, r#"{"prompt": "a", "max_tokens": "4"}"#, "a whole number"),
        (Kind::Completion, r#"{"prompt": "a", "stop": [""]}"#, "`stop`"),
        (Kind::Completion, r#"{"prompt": "a", "stop": 1}"#, "`stop`"),
        (Kind::Completion, &long_value, "expected a boolean"),
        (Kind::Completion, &long_ids, "262144"),
        (Kind::Completion, &long_text, "262144"),
        (Kind::Completion, &long_word, "262144"),
        (Kind::Chat, r#"{"messages": []}"#, "empty"),
        (Kind::Chat, r#"{"messages": [{"content": "a"}]}"#, "`messages[0].role`: is required"),
        (Kind::Chat, r#"{"messages": [{"role": "user", "content": 1}]}"#, "a list of parts"),
        (Kind::Chat, "\u{0}{", "UTF-16"),
        (Kind::Chat, image, "`image_url`"),
    ] {
        let error = Body::parse(kind, body.to_owned().into())
            .and_then(|body| {
                encoder.prompt(&body, &ModelSpec::light("m"), &Namespace::new("t", ""))
            })
            .err()
            .unwrap_or_else(|| panic!("accepted a request that should fail with {cause}"));
        assert!(error.message.contains(cause) && error.message.len() < 500, "{cause}: {error}");
    }
}
