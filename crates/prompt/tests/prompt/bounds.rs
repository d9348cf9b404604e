//! What one request may cost.

use std::sync::Arc;

use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Body, Encoder, Kind};
use serde_json::json;

use crate::requests::{configured, embedded, encode};

#[test]
fn too_many_values_are_refused_in_whichever_field_they_are() {
    let many = format!(r#"{{"a":[{}{{}}]}}"#, "{},".repeat(200_000));
    let user = r#"{"role":"user","content":"a"}"#;
    let in_a_string = json!(many).to_string();
    let call = format!(r#"{{"function":{{"name":"f","arguments":{in_a_string}}}}}"#);
    let item =
        format!(r#"{{"type":"function_call","call_id":"1","name":"f","arguments":{in_a_string}}}"#);
    for (kind, fields) in [
        (
            Kind::Chat,
            format!(
                r#""messages":[{user}],"tools":[{{"function":{{"name":"f","parameters":{many}}}}}]"#
            ),
        ),
        (Kind::Chat, format!(r#""messages":[{user}],"documents":[{many}]"#)),
        (Kind::Chat, format!(r#""messages":[{user}],"chat_template_kwargs":{many}"#)),
        (Kind::Chat, format!(r#""messages":[{{"role":"assistant","tool_calls":[{call}]}}]"#)),
        (Kind::Chat, format!(r#""messages":[{}{user}]"#, format!("{user},").repeat(100_000))),
        (Kind::Completion, format!(r#""prompt":[1],"unknown":{many}"#)),
        (
            Kind::Messages,
            format!(r#""messages":[{user}],"tools":[{{"name":"f","input_schema":{many}}}]"#),
        ),
        (Kind::Responses, format!(r#""input":[{item}]"#)),
    ] {
        let error = Body::parse(kind, format!("{{{fields}}}").into()).err().unwrap();
        assert!(error.message.contains("limit of 32 MiB"), "{kind:?}: {error}");
    }
    let deep = format!(r#"{{"prompt":"a","x":{}}}"#, "[".repeat(100_000));
    assert!(Body::parse(Kind::Completion, deep.into()).err().unwrap().message.contains("deeper"));
}

#[test]
fn a_template_cannot_be_made_to_run_or_write_without_end() {
    let user = json!({"role": "user", "content": "a"});
    let nested = (0..100).fold(json!(vec![1; 20_000]), |inner, _| json!([inner]));
    for (template, cause) in [
        ("{% for a in messages %}{% set copy = 'x' * 1000000 ~ a.role %}{% endfor %}", "steps"),
        ("{% for a in messages %}{{ 'x' * 100000 }}{% endfor %}", "bytes"),
        (
            "{% set a = 'x' * 100000 %}{% for m in messages %}{% set b = [a] | tojson %}{% endfor %}",
            "steps",
        ),
        ("{% set text = documents | tojson(indent=8) %}", "bytes"),
    ] {
        let body = json!({"messages": vec![&user; 2000], "documents": nested});
        let error =
            encode(&configured(json!({"chat_template": template})), Kind::Chat, body).unwrap_err();
        assert!(error.message.contains("limit") && error.message.contains(cause), "{error}");
    }
}

#[test]
fn a_small_chat_that_is_slow_to_render_leaves_the_io_thread() {
    let template =
        "{% for a in messages %}{% for b in messages %}{% endfor %}{{ a.role }}{% endfor %}";
    let encoder = Encoder::new(Arc::new(configured(json!({"chat_template": template}))), 1 << 20);
    for (messages, is_heavy) in [(10, false), (500, true)] {
        let json = json!({"messages": vec![json!({"role": "user"}); messages]}).to_string();
        let body = Body::parse_if_light(Kind::Chat, &json.into()).unwrap().unwrap();
        let pending =
            encoder.begin(&body, &ModelSpec::light("m"), &Namespace::new("t", "")).unwrap();
        assert_eq!(pending.is_heavy(), is_heavy);
        assert_eq!(
            pending.finish().unwrap().all_tokens(),
            embedded().encode_text(&"user".repeat(messages)).unwrap()
        );
    }
}

#[test]
fn a_long_body_is_light_only_if_nearly_all_of_it_is_text_or_ids() {
    let is_light = |kind, json: String| Body::parse_if_light(kind, &json.into()).unwrap().is_some();
    let chat = |text: &str, more: &str| {
        format!(r#"{{"messages":[{{"role":"user","content":"{text}"}}{more}}}"#)
    };
    let (numbers, text) = ("1,".repeat(100_000), "a: 1, ".repeat(100_000));
    assert!(is_light(Kind::Chat, chat(&text, "]")));
    assert!(is_light(Kind::Completion, format!(r#"{{"prompt":[{numbers}1]}}"#)));
    assert!(!is_light(Kind::Chat, chat(&text.repeat(2), "]")));
    assert!(!is_light(Kind::Chat, chat("", &format!(r#"],"x":[{numbers}1]"#))));
    assert!(!is_light(Kind::Chat, chat("", &(r#",{"role" : "user"}"#.repeat(5000) + "]"))));
    assert!(!is_light(Kind::Completion, format!(r#"{{"prompt":[1],"x":[{numbers}1]}}"#)));
}
