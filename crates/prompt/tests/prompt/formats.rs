//! The Messages and Responses APIs come to the chat that an engine is sent.

use std::sync::Arc;

use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Body, Dialect, Encoder, Kind, Tokenizer, ToolAlias, ToolKind};
use serde_json::{Value, json};

use crate::requests::{configured, embedded, encode};

const EVERYTHING: &str = "{{ tools | tojson }}{{ messages | tojson }}{{ enable_thinking }}";

pub fn parse(kind: Kind, body: &Value) -> Body {
    Body::parse(kind, body.to_string().into()).unwrap()
}

/// The chat that an engine is sent, which must render as the request itself does.
pub fn sent_with(tokenizer: Tokenizer, kind: Kind, body: &Value) -> Value {
    let (encoder, model) = (Encoder::new(Arc::new(tokenizer), 1 << 20), ModelSpec::engine("m"));
    let mut given = parse(kind, body);
    let mut chat = Body::parse(Kind::Chat, encoder.engine_json(&given, &model)).unwrap();
    for dialect in [Dialect::Vllm, Dialect::Sglang] {
        (given.dialect, chat.dialect) = (dialect, dialect);
        let tokens = |body| encoder.tokenizer().encode_for(body, &model).unwrap().ids;
        assert_eq!(tokens(&given), tokens(&chat));
    }
    serde_json::from_slice(&chat.bytes).unwrap()
}

pub fn sent(kind: Kind, body: &Value) -> Value {
    sent_with(configured(json!({"chat_template": EVERYTHING})), kind, body)
}

fn call(id: &str, name: &str, arguments: &str) -> Value {
    json!({"type": "function", "id": id, "function": {"name": name, "arguments": arguments}})
}

#[test]
fn a_messages_request_becomes_a_chat() {
    let picture = json!({"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "AA"}});
    let body = json!({
        "model": "m", "max_tokens": 9, "stream": true, "stop_sequences": ["END"], "top_k": 5,
        "metadata": {"user_id": "u"}, "priority": -1,
        "system": [{"type": "text", "text": "Be "}, {"type": "text", "text": "brief.", "cache_control": {}}],
        "tools": [{"name": "ls", "input_schema": {}}],
        "tool_choice": {"type": "any", "disable_parallel_tool_use": true},
        "thinking": {"type": "disabled"},
        "messages": [
            {"role": "user", "content": "List."},
            {"role": "assistant", "content": [
                {"type": "thinking", "thinking": "Hm.", "signature": ""},
                {"type": "tool_use", "id": "1", "name": "ls", "input": {"path": "é", "share": 1e-7}},
            ]},
            {"role": "user", "content": [
                {"type": "tool_result", "tool_use_id": "1", "content": [{"type": "text", "text": "a.rs"}, picture]},
                {"type": "text", "text": "Go on."},
            ]},
        ],
    });
    let expected = json!({
        "model": "m", "max_tokens": 9, "stream": true, "stream_options": {"include_usage": true},
        "stop": ["END"], "top_k": 5, "tool_choice": "required", "parallel_tool_calls": false,
        "tools": [{"type": "function", "function": {"name": "ls", "parameters": {"type": "object"}}}],
        "chat_template_kwargs": {"enable_thinking": false, "thinking": false},
        "messages": [
            {"role": "system", "content": "Be brief."},
            {"role": "user", "content": "List."},
            {"role": "assistant", "content": "", "reasoning_content": "Hm.",
             "tool_calls": [call("1", "ls", r#"{"path":"é","share":1e-07}"#)]},
            {"role": "tool", "content": "a.rs\n[Image 1 of the next message]", "tool_call_id": "1"},
            {"role": "user", "content": [
                {"type": "image_url", "image_url": {"url": "data:image/png;base64,AA"}},
                {"type": "text", "text": "Go on."},
            ]},
        ],
    });
    assert_eq!(sent(Kind::Messages, &body), expected);
    let body = parse(Kind::Messages, &body);
    assert_eq!(
        (body.max_tokens, body.stop, body.session),
        (Some(9), vec!["END".into()], Some("u".into()))
    );
}

#[test]
fn long_texts_reach_the_engine_unchanged() {
    let long = |word: &str| format!("{word} \"é\"\\\n").repeat(30);
    let arguments = json!({"text": long("inner")}).to_string();
    let body = json!({"instructions": long("rules"), "input": [
        {"type": "function_call", "call_id": "1", "name": "f", "arguments": arguments},
        {"type": "function_call_output", "call_id": "1", "output": long("output")},
    ]});
    let messages = json!([
        {"role": "system", "content": long("rules")},
        {"role": "assistant", "content": "", "tool_calls": [call("1", "f", &arguments)]},
        {"role": "tool", "content": long("output"), "tool_call_id": "1"},
    ]);
    assert_eq!(sent(Kind::Responses, &body)["messages"], messages);
}

#[test]
fn the_line_that_changes_on_every_turn_is_dropped() {
    let (line, user) =
        ("x-anthropic-billing-header: cch=1a2b;", json!({"role": "user", "content": "a"}));
    let plain = json!({"messages": [{"role": "system", "content": "Rules."}, user]});
    let blocks = json!([{"type": "text", "text": line}, {"type": "text", "text": "Rules."}]);
    for (kind, body) in [
        (Kind::CountTokens, json!({"system": blocks, "messages": [user]})),
        (Kind::CountTokens, json!({"system": format!("{line}\nRules."), "messages": [user]})),
        (Kind::Chat, json!({"messages": [{"role": "system", "content": blocks}, user]})),
    ] {
        assert_eq!(encode(&embedded(), kind, body), encode(&embedded(), Kind::Chat, plain.clone()));
    }
}

#[test]
fn a_later_system_message_never_changes_the_start_of_the_prompt() {
    let body = json!({"system": "Rules.", "messages": [
        {"role": "user", "content": "a"}, {"role": "system", "content": "Remember."},
    ]});
    assert_eq!(sent(Kind::CountTokens, &body)["messages"][2], body["messages"][1]);
    let strict = "{% for m in messages %}{% if m.role == 'system' and not loop.first %}\
        {{ raise_exception('system must come first') }}{% endif %}{{ m.content }}{% endfor %}";
    let parts = json!([{"type": "text", "text": "a"}, {"type": "text", "text": "Remember."}]);
    let moved =
        json!([{"role": "system", "content": "Rules."}, {"role": "user", "content": parts}]);
    for tokenizer in [configured(json!({"chat_template": strict})), embedded()] {
        assert_eq!(sent_with(tokenizer, Kind::CountTokens, &body)["messages"], moved);
    }
}

#[test]
fn a_responses_request_becomes_a_chat() {
    let body = json!({
        "instructions": "Be brief.", "max_output_tokens": 9, "store": false, "prompt_cache_key": "k",
        "reasoning": {"effort": "low"}, "tool_choice": {"type": "custom", "name": "patch"},
        "text": {"format": {"type": "json_schema", "name": "n", "schema": {}}},
        "tools": [
            {"type": "namespace", "name": "fs", "tools": [{"type": "function", "name": "ls", "strict": false}]},
            {"type": "custom", "name": "patch"},
            {"type": "web_search", "external_web_access": false},
        ],
        "input": [
            {"role": "developer", "content": [{"type": "input_text", "text": "No network."}]},
            {"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": "Hm."}]},
            {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": "On it."}]},
            {"type": "function_call", "call_id": "1", "namespace": "fs", "name": "ls", "arguments": "{\"cut"},
            {"type": "custom_tool_call", "call_id": "2", "name": "patch", "input": "+a"},
            {"type": "function_call_output", "call_id": "1", "output": "a.rs"},
        ],
    });
    let chat = sent(Kind::Responses, &body);
    let messages = json!([
        {"role": "system", "content": "Be brief.\n\nNo network."},
        {"role": "assistant", "content": "On it.", "reasoning_content": "Hm.",
         "tool_calls": [call("1", "fs__ls", r#"{"INVALID_JSON":"{\"cut"}"#), call("2", "patch", r#"{"input":"+a"}"#)]},
        {"role": "tool", "content": "a.rs", "tool_call_id": "1"},
    ]);
    assert_eq!(chat["messages"], messages);
    assert_eq!(chat["tools"][0]["function"], json!({"name": "fs__ls", "strict": false}));
    assert_eq!(chat["tools"][1]["function"]["parameters"]["required"], json!(["input"]));
    assert_eq!(chat["tools"][2], Value::Null);
    assert_eq!(chat["tool_choice"]["function"]["name"], "patch");
    assert_eq!(chat.get("response_format"), None);
    let plain = sent(Kind::Responses, &json!({"input": "a", "text": body["text"]}));
    assert_eq!(plain["response_format"]["json_schema"], json!({"name": "n", "schema": {}}));
    assert_eq!((&chat["max_tokens"], &chat["reasoning_effort"]), (&json!(9), &json!("low")));

    let parsed = parse(Kind::Responses, &body);
    let alias = |function: &str, name: &str, namespace: Option<&str>, kind| ToolAlias {
        function: function.into(),
        name: name.into(),
        namespace: namespace.map(Into::into),
        kind,
    };
    let aliases = [
        alias("fs__ls", "ls", Some("fs"), ToolKind::Function),
        alias("patch", "patch", None, ToolKind::Custom),
    ];
    assert_eq!((&parsed.aliases[..], parsed.session.as_deref()), (&aliases[..], Some("k")));
    let echo: Value = serde_json::from_str(&format!("{{{}}}", parsed.echo)).unwrap();
    assert_eq!((&echo["tools"], &echo["parallel_tool_calls"]), (&body["tools"], &json!(true)));
}

#[test]
fn bad_requests_in_either_format_name_their_cause() {
    let blocks =
        |block| json!({"max_tokens": 1, "messages": [{"role": "user", "content": [block]}]});
    let picture = json!({"type": "image", "source": {"type": "url", "url": "u"}});
    for (kind, body, cause) in [
        (
            Kind::Messages,
            json!({"messages": [{"role": "user", "content": "a"}]}),
            "`max_tokens`: is required",
        ),
        (Kind::Messages, json!({"max_tokens": 1, "messages": []}), "`messages`: must not be empty"),
        (
            Kind::Messages,
            json!({"messages": [{"role": "tool", "content": "a"}]}),
            "`messages[0].role`: must be",
        ),
        (
            Kind::Messages,
            blocks(json!({"type": "text"})),
            "`messages[0].content[0].text`: is required",
        ),
        (
            Kind::Messages,
            blocks(json!({"type": "document", "source": {"type": "url"}})),
            "`document`",
        ),
        (Kind::Messages, blocks(json!({"type": "tool_use"})), "cannot be in a `user` message"),
        (Kind::Messages, blocks(picture), "takes only text"),
        (Kind::Messages, json!({"tools": [{"name": "f"}]}), "`tools[0].input_schema`: is required"),
        (Kind::Responses, json!({}), "`input`: is required"),
        (Kind::Responses, json!({"input": 1}), "a string or a list of items"),
        (Kind::Responses, json!({"input": "a", "previous_response_id": "r"}), "stored state"),
        (Kind::Responses, json!({"input": "a", "background": true}), "stored state"),
        (Kind::Responses, json!({"input": [{"id": "msg_1"}]}), "stored state"),
        (
            Kind::Responses,
            json!({"input": [{"type": "function_call", "name": "f"}]}),
            "`input[0].call_id`",
        ),
        (Kind::Responses, json!({"input": "a", "max_output_tokens": 0}), "`max_output_tokens`"),
    ] {
        let error = encode(&embedded(), kind, body).unwrap_err();
        assert!(error.message.contains(cause), "{cause}: {error}");
    }
}
