//! A converted request reaches the model whole, whatever its template, or is refused.
//!
//! `tests/api/test_sdk_fields.py` tries each field alone. These are the parts that depend on others.

use quillpath_core::model::ModelSpec;
use quillpath_prompt::{BadRequest, Body, Dialect, Kind};
use serde_json::{Value, json};

use crate::formats::{parse, sent, sent_with};
use crate::requests::{configured, embedded};

pub const MESSAGES: &str = "{{ tools }}{% for m in messages %}{{ m.role }}:{{ m.content }}\
    {{ m.tool_calls }};{% endfor %}";

fn merged(mut body: Value, more: Value) -> Value {
    body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    body
}

pub fn message(fields: Value) -> (Kind, Value) {
    (Kind::Messages, merged(json!({"max_tokens": 4096, "messages": [said("user", "a")]}), fields))
}

pub fn response(fields: Value) -> (Kind, Value) {
    (Kind::Responses, merged(json!({"input": "a"}), fields))
}

pub fn said(role: &str, content: impl Into<Value>) -> Value {
    json!({"role": role, "content": content.into()})
}

pub fn on(template: &str, (kind, body): &(Kind, Value)) -> Value {
    sent_with(configured(json!({"chat_template": template})), *kind, body)
}

pub fn column(list: &Value, pointer: &str) -> Value {
    list.as_array().unwrap().iter().map(|it| json!(it.pointer(pointer))).collect()
}

pub fn function(name: &str) -> Value {
    json!({"type": "function", "name": name, "description": format!("About {name}")})
}

/// A question, a call for each result, and the results.
fn with_results(results: &[Value]) -> Value {
    let calls = (0..results.len())
        .map(|id| json!({"type": "tool_use", "id": id.to_string(), "name": "f", "input": {}}));
    let results = results.iter().enumerate().map(
        |(id, content)| json!({"type": "tool_result", "tool_use_id": id.to_string(), "content": content}),
    );
    json!([
        said("user", "a"),
        said("assistant", Value::from_iter(calls)),
        said("user", Value::from_iter(results))
    ])
}

#[test]
fn what_cannot_be_carried_over_is_refused_by_name() {
    let (search, ls) = (json!({"type": "web_search"}), function("ls"));
    let call = json!([{"type": "tool_use", "id": "1", "name": "f"}]);
    for ((kind, body), name) in [
        (message(json!({"container": "c"})), "`container`"),
        (message(json!({"system": [{"type": "novel"}]})), "`novel`"),
        (message(json!({"messages": with_results(&[json!([{"type": "novel"}])])})), "`novel`"),
        (
            message(json!({"system": [{"type": "text", "text": "", "novel": 1}]})),
            "`system[0].novel`",
        ),
        (
            response(json!({"input": [{"role": "user", "content": "a", "novel": 1}]})),
            "`input[0].novel`",
        ),
        (response(json!({"tools": [{"type": "novel"}]})), "`novel`"),
        (message(json!({"tools": [{"type": "web_search_20250305"}]})), "`web_search_20250305`"),
        (response(json!({"tools": [ls, search], "tool_choice": "required"})), "`web_search`"),
        (message(json!({"tool_choice": {"type": "any"}})), "`tool_choice`: needs a tool"),
        (
            response(json!({"tools": [ls], "tool_choice": {"type": "function", "name": "rm"}})),
            "`rm`",
        ),
        (message(json!({"messages": [said("user", "a"), said("assistant", call)]})), "`tool_use`"),
    ] {
        let error = Body::parse(kind, body.to_string().into()).err().expect(name);
        assert!(error.message.contains(name), "{name}: {error}");
    }
}

#[test]
fn an_unknown_field_is_refused_if_it_could_have_changed_the_answer() {
    for (kind, body) in [message(json!({"novel": 1})), response(json!({"novel": 1}))] {
        let body = parse(kind, &body);
        let error = embedded().encode_for(&body, &ModelSpec::engine("m")).err().unwrap();
        assert_eq!(error.param.as_deref(), Some("novel"));
        assert!(embedded().encode(&body).is_ok());
    }
}

#[test]
fn what_coding_agents_always_send_is_taken() {
    let claude_code = message(json!({
        "thinking": {"type": "enabled", "budget_tokens": 4095, "display": "omitted"},
        "context_management": {"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]},
        "messages": [said("user", "a"), {"role": "system", "content": "b", "output_config": {"effort": "low"}}],
    }));
    let chat = on(MESSAGES, &claude_code);
    assert_eq!(chat["chat_template_kwargs"], json!({"enable_thinking": true, "thinking": true}));
    assert_eq!(
        (&chat["reasoning_effort"], chat.get("thinking_token_budget")),
        (&json!("low"), None)
    );
    let codex = response(json!({
        "tools": [function("ls")],
        "tool_choice": "auto", "reasoning": {"summary": "auto", "context": "all_turns"},
        "include": ["reasoning.encrypted_content"], "client_metadata": {"turn_id": "1"},
        "text": {"verbosity": "low"}, "store": false,
    }));
    assert_eq!(column(&on(MESSAGES, &codex)["tools"], "/function/name"), json!(["ls"]));
}

#[test]
fn a_system_message_for_one_turn_is_cleared_by_the_next() {
    let once = |text| json!({"role": "system", "content": text, "clear_at": "next_user_message"});
    let messages =
        [said("user", "a"), once("b"), said("assistant", "c"), said("user", "d"), once("e")];
    let chat = on(MESSAGES, &message(json!({"messages": messages})));
    assert_eq!(column(&chat["messages"], "/content"), json!(["a", "c", "d", "e"]));
}

#[test]
fn only_allowed_tools_are_offered() {
    let allowed = json!([{"type": "function", "name": "ls"}]);
    let choice = json!({"type": "allowed_tools", "mode": "required", "tools": allowed});
    let tools = json!([function("ls"), function("rm"), {"type": "web_search"}]);
    let chat = on(MESSAGES, &response(json!({"tools": tools, "tool_choice": choice})));
    assert_eq!(column(&chat["tools"], "/function/name"), json!(["ls"]));
    assert_eq!(chat["tool_choice"], "required");
}

#[test]
fn a_prefilled_answer_is_continued_as_one_string() {
    let blocks = json!([{"type": "text", "text": "b"}, {"type": "text", "text": "c"}]);
    let messages = [said("user", "?"), said("assistant", "a"), said("assistant", blocks)];
    let chat = on(MESSAGES, &message(json!({"messages": messages})));
    assert_eq!(chat["messages"], json!([said("user", "?"), said("assistant", "abc")]));
    let flags = [&chat["continue_final_message"], &chat["add_generation_prompt"]];
    assert_eq!(flags, [true, false]);
}

#[test]
fn a_finished_last_answer_stays_the_assistants_on_sglang() {
    let chat =
        on(MESSAGES, &response(json!({"input": [said("user", "a"), said("assistant", "b")]})));
    assert_eq!(chat["messages"][1]["reasoning_content"], "");
}

#[test]
fn images_wait_for_the_last_of_parallel_results() {
    let image = |url| json!([{"type": "image", "source": {"type": "url", "url": url}}]);
    let messages = with_results(&[image("x"), "b".into(), image("y")]);
    let call = |id| json!({"type": "function_call", "call_id": id, "name": "f"});
    let output =
        |id, output| json!({"type": "function_call_output", "call_id": id, "output": output});
    let image = |url| json!([{"type": "input_image", "image_url": url}]);
    let input = json!([
        said("user", "a"),
        call("0"),
        call("1"),
        call("2"),
        output("0", image("x")),
        output("1", "b".into()),
        output("2", image("y"))
    ]);
    for (kind, body) in [message(json!({"messages": messages})), response(json!({"input": input}))]
    {
        let messages = &sent(kind, &body)["messages"];
        let roles = json!(["user", "assistant", "tool", "tool", "tool", "user"]);
        assert_eq!(column(messages, "/role"), roles);
        assert_eq!(messages[4]["content"], "[Image 2 of the next message]");
        assert_eq!(column(&messages[5]["content"], "/image_url/url"), json!(["x", "y"]));
    }
}

#[test]
fn a_tool_that_is_referred_to_is_defined_on_any_template() {
    let reference = json!({"type": "tool_reference", "tool_name": "ls"});
    let results = [json!([reference]), json!([reference, {"type": "text", "text": "b"}])];
    let tool = json!({"name": "ls", "input_schema": {}, "defer_loading": true});
    let request = message(json!({"tools": [tool], "messages": with_results(&results)}));
    let definition = r#"{"name": "ls", "parameters": {"type": "object"}}"#;
    let contents = |template: &str| column(&on(template, &request)["messages"], "/content");
    assert_eq!(contents(MESSAGES), json!(["a", "", definition, "{\"name\": \"ls\"}\nb"]));
    let native = json!([{"type": "tool_reference", "name": "ls"}]);
    let expected = json!(["a", "", native, format!("{definition}\nb")]);
    assert_eq!(contents(&format!("{MESSAGES}{{# tool_reference #}}")), expected);

    let found = json!({"type": "tool_search_output", "call_id": "1", "tools": [function("ls")]});
    let chat = on(MESSAGES, &response(json!({"input": [found]})));
    assert_eq!(chat["tools"][0]["function"]["name"], "ls");
    assert_eq!(chat["messages"][0]["content"], r#"{"name": "ls", "description": "About ls"}"#);
}

#[test]
fn instructions_come_in_roles_that_the_template_prints() {
    let roles = ["developer", "developer", "user", "user", "assistant", "developer", "user"];
    let input = Value::from_iter(
        roles.iter().zip("abcdefg".chars()).map(|(role, text)| said(role, text.to_string())),
    );
    let request = response(json!({"input": input}));
    let refusing = |condition: &str| {
        format!(
            "{{% for m in messages %}}{{% if not loop.first and {condition} %}}\
             {{{{ raise_exception('no') }}}}{{% endif %}}{{% endfor %}}{MESSAGES}"
        )
    };
    let moved = json!(["system", "user", "user", "assistant", "user"]);
    for (template, expected) in [
        (MESSAGES.to_owned(), json!(["system", "user", "user", "assistant", "system", "user"])),
        (refusing("m.role == 'system' and loop.previtem.role == 'tool'"), moved.clone()),
        (
            MESSAGES.replace("messages", "messages if m.role != 'system' or m == messages[0]"),
            moved.clone(),
        ),
        (
            refusing("m.role in ['system', loop.previtem.role]"),
            json!(["system", "user", "assistant", "user"]),
        ),
    ] {
        let messages = &on(&template, &request)["messages"];
        assert_eq!(
            (column(messages, "/role"), &messages[0]["content"]),
            (expected, &json!("a\n\nb"))
        );
        assert!(messages.to_string().contains("\"f\""), "{messages}");
    }
    assert_eq!(column(&sent_with(embedded(), request.0, &request.1)["messages"], "/role"), moved);
}

#[test]
fn text_beside_a_call_gets_its_own_message_if_the_template_would_drop_it() {
    let call = json!({"type": "function_call", "call_id": "1", "name": "f"});
    let input = json!([said("user", "a"), said("assistant", "b"), call, said("user", "c")]);
    let request = response(json!({"input": input}));
    let contents = |template: &str| column(&on(template, &request)["messages"], "/content");
    assert_eq!(contents(MESSAGES), json!(["a", "b", "c"]));
    let dropping = MESSAGES.replace("m.content", "'call' if m.tool_calls else m.content");
    assert_eq!(contents(&dropping), json!(["a", "b", "", "c"]));
    let forgetting = dropping.replace("if m.tool_calls", "if m.tool_calls and loop.revindex > 2");
    assert_eq!(contents(&forgetting), json!(["a", "b", "c"]));
}

pub fn refusal(
    template: &str,
    dialect: Dialect,
    (kind, body): &(Kind, Value),
) -> Option<BadRequest> {
    let mut body = parse(*kind, body);
    body.dialect = dialect;
    configured(json!({"chat_template": template})).encode_for(&body, &ModelSpec::engine("m")).err()
}

/// Instructions, a tool, and two turns, of which the first has text beside two calls.
pub fn session() -> (Kind, Value) {
    let call = |id| json!({"type": "function_call", "call_id": format!("call0000{id}"), "name": format!("do{id}")});
    let output = |id| json!({"type": "function_call_output", "call_id": format!("call0000{id}"), "output": format!("got \"{id}")});
    let input = json!([
        said("user", "First"),
        said("assistant", "Looking"),
        call("1"),
        call("2"),
        output("2"),
        output("1"),
        said("assistant", "Done"),
        said("user", "Second"),
        call("3"),
        output("3"),
    ]);
    response(json!({"instructions": "Rules", "tools": [function("ls")], "input": input}))
}

#[test]
fn what_a_template_drops_is_given_to_it_in_a_form_that_it_prints() {
    let only = |condition: &str| MESSAGES.replace("messages", &format!("messages if {condition}"));
    let no_two_answers =
        "{% for m in messages %}{% if m.role == 'assistant' == loop.previtem.role %}\
        {{ raise_exception('no') }}{% endif %}{% endfor %}"
            .replace("if m.role", "if not loop.first and m.role");
    for template in [
        only("m.role != 'system' or messages[-1].role == 'user'"),
        only("m.role != 'tool'"),
        MESSAGES.replace("{{ tools }}", ""),
        MESSAGES.replace("m.tool_calls", "''"),
        MESSAGES.replace("m.tool_calls", "m.tool_calls[0] if m.tool_calls"),
        MESSAGES.replace("m.content", "m.content if not m.tool_calls") + &no_two_answers,
        MESSAGES.replace("m.content", "m.content | tojson"),
    ] {
        let chat = on(&template, &session());
        let environment = minijinja::Environment::new();
        let text = environment
            .render_str(&template.replace("| tojson", ""), minijinja::value::Serde(&chat))
            .unwrap();
        for part in ["Rules", "About ls", "First", "Looking", "do1", "do2", "got \"1", "got \"3"] {
            assert!(text.contains(part), "{template} drops {part}: {text}");
        }
    }
}

#[test]
fn calls_that_are_taken_one_at_a_time_each_come_before_their_result() {
    let single = MESSAGES.replace("m.tool_calls", "m.tool_calls[0] if m.tool_calls");
    let messages = json!(on(&single, &session())["messages"].as_array().unwrap()[2..6]);
    assert_eq!(
        column(&messages, "/tool_calls/0/id"),
        json!(["call00001", null, "call00002", null])
    );
    assert_eq!(column(&messages, "/tool_call_id"), json!([null, "call00001", null, "call00002"]));
}

#[test]
fn what_a_template_drops_even_so_is_refused_by_name() {
    // The probes' chats are too short to show these.
    for (lost, name) in [
        ("m.content", "`assistant` message: `Done`"),
        ("m.tool_calls", "`assistant` message: `do3`"),
    ] {
        let dropping = MESSAGES.replace(lost, &format!("{lost} if loop.index < 6"));
        for dialect in [Dialect::Vllm, Dialect::Sglang] {
            let error = refusal(&dropping, dialect, &session()).expect(name);
            assert!(error.message.contains(name), "{error}");
        }
    }
}

#[test]
fn a_rule_that_the_engine_would_not_keep_is_refused_by_name() {
    let budget = |n| message(json!({"thinking": {"type": "enabled", "budget_tokens": n}}));
    let custom = |name| {
        let format = json!({"type": "grammar", "syntax": "regex", "definition": "a+"});
        let tool = json!({"type": "custom", "name": name, "format": format});
        response(json!({"tools": [tool], "client_metadata": {"turn_id": "1"}}))
    };
    let claudes = json!([{"name": "ls", "input_schema": {}}, {"type": "web_search_20250305"}]);
    let search = json!({"tools": [function("ls"), {"type": "web_search"}]});
    let choices = json!({"structured_outputs": {"choice": ["a"]}});
    for (dialect, request, name) in [
        (Dialect::Sglang, budget(1024), Some("`thinking.budget_tokens`")),
        (Dialect::LlamaCpp, budget(1024), Some("`thinking.budget_tokens`")),
        (Dialect::Vllm, budget(1024), None),
        (Dialect::Sglang, budget(4095), None),
        (Dialect::OldSglang, response(choices), Some("`structured_outputs`")),
        (Dialect::Vllm, custom("sql"), Some("`grammar` in the `format` of `sql`")),
        (Dialect::Vllm, custom("apply_patch"), Some("In Codex, set `model`")),
        (Dialect::Vllm, message(json!({"tools": claudes})), Some("`web_search_20250305`")),
        (Dialect::Vllm, response(search.clone()), Some("`web_search`")),
        (Dialect::Vllm, response(merged(search, json!({"tool_choice": "none"}))), None),
    ] {
        let error = refusal(MESSAGES, dialect, &request);
        assert_eq!(error.is_some(), name.is_some(), "{request:?}: {error:?}");
        assert!(error.zip(name).is_none_or(|(error, name)| error.message.contains(name)));
        assert!(embedded().encode(&parse(request.0, &request.1)).is_ok());
    }
}

#[test]
fn an_effort_becomes_the_nearest_that_the_template_knows() {
    let refuses_others = |known: &str, default: &str| {
        format!(
            "{{% set effort = reasoning_effort or '{default}' %}}{{% if effort not in {known} %}}\
             {{{{ raise_exception('no') }}}}{{% endif %}}{{{{ effort }}}}"
        )
    };
    let (three, two) = (
        refuses_others("['low', 'medium', 'xhigh']", "xhigh"),
        refuses_others("['none', 'high']", "none"),
    );
    let takes_others_as_max =
        "{{ reasoning_effort if reasoning_effort in ['low', 'high'] else 'max' }}";
    let effort = |effort| message(json!({"output_config": {"effort": effort}}));
    let thinking = |kind| message(json!({"thinking": {"type": kind}}));
    for (template, request, expected) in [
        (&*three, effort("medium"), Some("medium")),
        (&three, effort("high"), Some("xhigh")),
        (&three, effort("max"), Some("xhigh")),
        (&three, response(json!({"reasoning": {"effort": "none"}})), Some("low")),
        (&three, thinking("adaptive"), None),
        (&two, effort("low"), Some("high")),
        (&two, thinking("adaptive"), Some("high")),
        (&two, thinking("disabled"), Some("none")),
        (takes_others_as_max, effort("medium"), Some("high")),
        (takes_others_as_max, effort("max"), Some("max")),
        (takes_others_as_max, thinking("disabled"), Some("low")),
        ("{{ reasoning_effort }}", effort("max"), Some("high")),
        (MESSAGES, effort("max"), Some("max")),
    ] {
        let template = format!("{template}{MESSAGES}");
        assert_eq!(
            on(&template, &request)["reasoning_effort"].as_str(),
            expected,
            "{template} {request:?}"
        );
    }
}
