//! Tools and past calls reach the model as the client meant them.

use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Body, Dialect, Encoder, Kind, Tokenizer, ToolKind};
use serde_json::{Value, json};

use crate::converted::{MESSAGES, column, function, message, on, refusal, response, said};
use crate::formats::parse;
use crate::requests::{configured, embedded};

fn engine_json(body: &Body) -> Value {
    engine_json_with(embedded(), body)
}

pub fn engine_json_with(tokenizer: Tokenizer, body: &Body) -> Value {
    let json = Encoder::new(tokenizer.into(), 1 << 20).engine_json(body, &ModelSpec::engine("m"));
    serde_json::from_slice(&json).unwrap()
}

fn call(arguments: &str) -> Value {
    json!({"type": "function_call", "call_id": "1", "name": "f", "arguments": arguments})
}

fn output() -> Value {
    json!({"type": "function_call_output", "call_id": "1", "output": "ok"})
}

#[test]
fn two_tools_never_become_one() {
    let within = |name, tool| json!({"type": "namespace", "name": name, "tools": [tool]});
    let search = json!({"type": "tool_search", "execution": "client"});
    let schemas = ["a", "b"].map(|it| json!({"name": "f", "input_schema": {"title": it}}));
    let later = json!({"type": "additional_tools", "tools": [function("a__b")]});
    for (kind, body) in [
        response(json!({"tools": [within("a", function("b")), function("a__b")]})),
        response(json!({"tools": [within("a", function("b__c")), within("a__b", function("c"))]})),
        response(
            json!({"tools": [within("a", function("b"))], "input": [later, said("user", "a")]}),
        ),
        response(json!({"tools": [search, function("tool_search")]})),
        message(json!({"tools": schemas})),
    ] {
        let error = Body::parse(kind, body.to_string().into()).err().unwrap();
        assert!(error.message.contains("two different tools"), "{error}");
    }
}

#[test]
fn a_tool_that_is_defined_again_is_called_in_its_later_form() {
    let custom = json!({"type": "custom", "name": "f"});
    let kinds = |first: &Value, later: &Value| {
        let input = json!([{"type": "additional_tools", "tools": [later]}, said("user", "a")]);
        let (kind, body) = response(json!({"tools": [first], "input": input}));
        Vec::from_iter(parse(kind, &body).aliases.iter().map(|it| it.kind))
    };
    assert_eq!(kinds(&custom, &function("f")), []);
    assert_eq!(kinds(&function("f"), &custom), [ToolKind::Custom]);
}

#[test]
fn a_past_call_keeps_its_long_numbers_and_survives_a_cut_emoji() {
    let long = format!(r#"{{"n":[-{0},{0}]}}"#, "123456789".repeat(9));
    for (given, sent) in [(&*long, &*long), (r#"{"a":"b\ud83e"}"#, "{\"a\":\"b\u{fffd}\"}")] {
        let (kind, body) = response(json!({"input": [call(given), output()]}));
        let chat = engine_json(&parse(kind, &body));
        assert_eq!(chat["messages"][0]["tool_calls"][0]["function"]["arguments"], sent);
    }
    let template = "{% set n = messages[0].tool_calls[0].function.arguments.n %}{{ n }}{{ n[1] }}{{ n|tojson }}";
    let calls = json!([{"function": {"name": "f", "arguments": long}}]);
    let body =
        parse(Kind::Chat, &json!({"messages": [{"role": "assistant", "tool_calls": calls}]}));
    let printed = format!("[-{0}, {0}]{0}[-{0}, {0}]", "123456789".repeat(9));
    let tokenizer = configured(json!({"chat_template": template}));
    assert_eq!(tokenizer.encode(&body).unwrap(), embedded().encode_text(&printed).unwrap());
}

#[test]
fn arguments_that_nest_too_deep_are_refused_unless_they_were_cut() {
    let opening = format!(r#"{{"a":{}"#, "[".repeat(200));
    let parses = |arguments: &str| {
        let (kind, body) = response(json!({"input": [call(arguments), output()]}));
        Body::parse(kind, body.to_string().into()).is_ok()
    };
    assert!(parses(&opening) && !parses(&(opening + &"]".repeat(200) + "}")));
}

#[test]
fn not_even_codex_is_spared_a_refusal_of_its_search_and_its_grammars() {
    let grammar = json!({"type": "grammar", "syntax": "regex", "definition": "a+"});
    for tool in [
        json!({"type": "web_search", "external_web_access": false}),
        json!({"type": "custom", "name": "exec", "format": grammar}),
    ] {
        let (kind, mut body) = response(json!({"tools": [function("ls"), tool]}));
        assert!(refusal(MESSAGES, Dialect::Vllm, &(kind, body.clone())).is_some());
        body["client_metadata"] = json!({"x-codex-installation-id": "1"});
        assert!(refusal(MESSAGES, Dialect::Vllm, &(kind, body)).is_some());
    }
    let guarded = message(json!({"safeguards": [{"type": "dangerous_tool_use"}]}));
    let error = refusal(MESSAGES, Dialect::Vllm, &guarded).unwrap();
    assert_eq!(error.param.as_deref(), Some("safeguards"));
}

#[test]
fn llama_cpp_is_asked_only_in_words_that_it_obeys() {
    let choosing = |choice| {
        let (kind, body) = response(json!({
            "tools": [function("a"), function("b")], "tool_choice": choice,
            "text": {"format": {"type": "json_object"}}, "reasoning": {"effort": "high"},
        }));
        let mut body = parse(kind, &body);
        body.dialect = Dialect::LlamaCpp;
        engine_json(&body)
    };
    let chat = choosing(json!({"type": "function", "name": "b"}));
    assert_eq!(column(&chat["tools"], "/function/name"), json!(["b"]));
    assert_eq!(chat["tool_choice"], "required");
    assert_eq!(chat.get("response_format"), None);
    let format = &choosing(json!("none"))["response_format"];
    assert_eq!(format["json_schema"]["schema"], json!({"type": "object"}));
    assert_eq!(chat["chat_template_kwargs"]["reasoning_effort"], "high");

    let answered = response(json!({"input": [said("user", "a"), said("assistant", "b")]}));
    assert!(refusal(MESSAGES, Dialect::LlamaCpp, &answered).is_some());
}

#[test]
fn text_after_a_call_does_not_part_it_from_its_result() {
    let input = json!([
        said("user", "a"),
        said("assistant", "b"),
        call("{}"),
        said("assistant", "c"),
        output()
    ]);
    let messages = &on(MESSAGES, &response(json!({"input": input})))["messages"];
    assert_eq!(column(messages, "/role"), json!(["user", "assistant", "tool"]));
    assert_eq!(column(&messages[1]["content"], "/text"), json!(["b", "c"]));
}

#[test]
fn reasoning_after_a_call_joins_that_of_its_own_answer() {
    let thought =
        |text| json!({"type": "reasoning", "content": [{"type": "reasoning_text", "text": text}]});
    let step = |[one, two, three]: [&'static str; 3]| {
        [thought(one), call("{}"), thought(two), thought(three), output()]
    };
    let input = [&[said("user", "a")][..], &step(["b", "c", "d"]), &step(["e", "f", "g"])].concat();
    let sent = engine_json(&parse(Kind::Responses, &json!({"input": input})));
    assert_eq!(sent["messages"][1]["reasoning_content"], "bcd");
    assert_eq!(sent["messages"][3]["reasoning_content"], "efg");
}

#[test]
fn the_final_answers_name_stays_short_whatever_the_tools_are_called() {
    let name = |length| format!("final_answer{}", "_".repeat(length));
    let tools = Vec::from_iter((0..200).map(|it| json!({"type": "function", "name": name(it)})));
    let text = json!({"format": {"type": "json_object"}});
    let request = json!({"input": "a", "tools": tools, "text": text});
    let sent = engine_json(&parse(Kind::Responses, &request));
    assert_eq!(sent["tools"][200]["function"]["name"], "final_answer_2");
}

#[test]
fn text_after_a_result_joins_it_if_the_template_wants_an_answer_first() {
    let strict = "{% for m in messages %}{% if not loop.first and m.role == 'user' and \
        loop.previtem.role == 'tool' %}{{ raise_exception('no') }}{% endif %}{% endfor %}";
    let request =
        response(json!({"input": [said("user", "a"), call("{}"), output(), said("user", "b")]}));
    let contents = |template: &str| column(&on(template, &request)["messages"], "/content");
    assert_eq!(contents(MESSAGES), json!(["a", "", "ok", "b"]));
    assert_eq!(
        contents(&format!("{strict}{MESSAGES}")),
        json!(["a", "", "ok\n[The user adds]\nb"])
    );
}

#[test]
fn an_empty_turn_from_the_user_still_asks_for_a_new_answer() {
    for empty in [json!([]), json!([{"type": "text", "text": ""}])] {
        let messages = [said("user", "a"), said("assistant", "b"), said("user", empty)];
        let chat = on(MESSAGES, &message(json!({"messages": messages})));
        assert_eq!(column(&chat["messages"], "/role"), json!(["user", "assistant", "user"]));
    }
}
