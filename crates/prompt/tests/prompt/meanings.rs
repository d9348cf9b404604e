//! Converted requests whose parts a template would give another meaning, or hide.

use quillpath_core::offer::Reasoning;
use quillpath_prompt::{Dialect, Kind};
use serde_json::{Value, json};

use crate::calls::engine_json_with;
use crate::converted::{MESSAGES, column, function, message, on, response, said};
use crate::formats::{parse, sent, sent_with};
use crate::requests::{configured, embedded};

/// Words such as `a` are calls, `A` their results, and `.` a message from the user.
fn turns(items: &str) -> Value {
    let item = |word: &str| match word {
        "." => said("user", "."),
        _ if word == word.to_lowercase() => {
            json!({"type": "function_call", "call_id": word, "name": word, "arguments": "{}"})
        }
        _ => {
            json!({"type": "function_call_output", "call_id": word.to_lowercase(), "output": word})
        }
    };
    items.split(' ').map(item).collect()
}

fn refusal(template: &str, (kind, body): &(Kind, Value)) -> Option<String> {
    let tokenizer = configured(json!({"chat_template": template}));
    tokenizer.encode(&parse(*kind, body)).err().map(|it| it.to_string())
}

#[test]
fn results_take_the_places_of_their_calls() {
    for (given, expected) in [
        (". a b c C A B", ". a b c A B C"),
        (". a b B A . b a B A", ". a b A B . b a B A"),
        (". a b a B A A", ". a b a A B A"),
        (". a b A A B", ". a b A A B"),
        (". a b c C B .", ". b c a B C ."),
        (". a b B . c A C", ". b a B . c C [The result of the earlier call `a` {}]\nA"),
    ] {
        let chat = sent(Kind::Responses, &json!({"input": turns(given)}));
        let words = chat["messages"].as_array().unwrap().iter().flat_map(|message| {
            match message["tool_calls"].as_array() {
                Some(calls) => Vec::from_iter(calls.iter().map(|it| &it["id"])),
                None => vec![&message["content"]],
            }
        });
        assert_eq!(Vec::from_iter(words.flat_map(Value::as_str)).join(" "), expected, "{given}");
    }
}

#[test]
fn a_quoted_end_of_thinking_cuts_no_answer() {
    let template = |condition: &str| {
        "{% for m in messages %}{% if @ %}{{ m.content.split('</think>')[-1] }}\
         {% else %}{{ m.content }}{% endif %}{% endfor %}"
            .replace('@', condition)
    };
    let after = |text| response(json!({"input": [said("assistant", text), said("user", "a")]}));
    let (careful, careless) = (template("not m.reasoning_content"), template("true"));
    for text in [
        "Wait for `</think>`.",
        "Wait for `(.*)</think>(.*)`.",
        "Wait:\n```\n# up to </think>\n```",
        "Wait:\n<think>\nb\n</think>\n",
        "Wait:\n</think>\n\nb",
    ] {
        assert_eq!(on(&careful, &after(text))["messages"][0]["reasoning_content"], "\n");
        assert_eq!(refusal(&careful, &after(text)), None);
        let escaped = text.replace("</", r"<\/");
        assert_eq!(on(&careless, &after(text))["messages"][0]["content"], escaped);
        assert_eq!(refusal(&careless, &after(text)), None);
    }
    let reasoned = after("<think>Hm.</think>b");
    assert!(on(&careful, &reasoned)["messages"][0]["reasoning_content"].is_null());
    assert_eq!(on(&careless, &reasoned)["messages"][0]["content"], "<think>Hm.</think>b");
}

#[test]
fn a_template_that_knows_no_end_of_thinking_is_given_no_blank_reasoning() {
    let request = response(json!({"input": [said("assistant", "`</think>`"), said("user", "a")]}));
    assert_eq!(on(MESSAGES, &request)["messages"][0]["reasoning_content"], Value::Null);
}

#[test]
fn tools_that_a_template_prints_only_at_times_are_missed() {
    let template = "{% for m in messages %}{% if m.role == 'user' %}{{ tools }}{% endif %}\
        {{ m.content }}{{ m.tool_calls }}{% endfor %}";
    let request = |role, choice| {
        response(
            json!({"input": [said(role, "a")], "tools": [function("f")], "tool_choice": choice}),
        )
    };
    assert!(
        refusal(template, &request("developer", "auto")).is_some_and(|it| it.contains("tools"))
    );
    assert_eq!(refusal(template, &request("developer", "none")), None);
    assert_eq!(refusal(template, &request("user", "auto")), None);
}

fn deferred(name: &str) -> Value {
    json!({"type": "function", "name": name, "defer_loading": true})
}

#[test]
fn a_tool_that_must_be_called_is_not_deferred() {
    for (choice, expected) in [
        (json!({"type": "function", "name": "g"}), json!([true, null])),
        (json!("required"), json!([null, null])),
        (json!("auto"), json!([true, true])),
    ] {
        let tools = [deferred("f"), deferred("g")];
        let chat =
            sent(Kind::Responses, &json!({"input": "a", "tools": tools, "tool_choice": choice}));
        assert_eq!(column(&chat["tools"], "/function/defer_loading"), expected);
    }
}

#[test]
fn a_namespace_is_described_with_a_tool_that_is_shown() {
    let g = json!({"type": "function", "namespace": "db", "name": "g"});
    let only_g = json!({"type": "allowed_tools", "mode": "auto", "tools": [g]});
    let about = "About all `db__` tools: Take care.\n\nAbout g";
    for (first, choice, expected) in [
        (deferred("f"), json!("auto"), json!([null, about])),
        (function("f"), only_g, json!([about])),
        (function("f"), g, json!(["About f", about])),
    ] {
        let tools = json!([{"type": "namespace", "name": "db", "description": "Take care.",
            "tools": [first, function("g")]}]);
        let chat =
            sent(Kind::Responses, &json!({"input": "a", "tools": tools, "tool_choice": choice}));
        assert_eq!(column(&chat["tools"], "/function/description"), expected);
    }
}

#[test]
fn an_effort_sets_the_switches_that_an_engine_would_not() {
    let switches = |template: &str, effort| {
        let request = response(json!({"reasoning": {"effort": effort}}));
        on(&format!("{template}{MESSAGES}"), &request)["chat_template_kwargs"].clone()
    };
    let both = |is_on| json!({"enable_thinking": is_on, "thinking": is_on});
    assert_eq!(switches("{{ reasoning_effort }}{{ enable_thinking }}", "none"), both(false));
    assert_eq!(switches("{{ thinking }}", "high"), both(true));
    assert_eq!(switches("{{ enable_thinking }}", "high"), Value::Null);
    // With Mistral's own tokeniser, vLLM refuses any variable.
    assert_eq!(switches("{{ reasoning_effort }}", "none"), Value::Null);
}

#[test]
fn a_tag_that_an_answer_mentions_cuts_nothing() {
    let template = "{% for m in messages %}{{ m.content.split('<|channel>')[0] }}{% endfor %}";
    for (text, expected) in [
        ("It is `<|channel>`.", r"It is `<\|channel>`."),
        ("<|channel> opens it.", r"<\|channel> opens it."),
        ("<|channel>, then.", r"<\|channel>, then."),
        ("<|channel>thought\nHm.", "<|channel>thought\nHm."),
        ("<|channel>Hm.<channel|>b", r"<\|channel>Hm.<channel|>b"),
        ("<|channel>thought<channel|>`<|channel>`", r"<|channel>thought<channel|>`<\|channel>`"),
    ] {
        let request = response(json!({"input": [said("assistant", text), said("user", "a")]}));
        assert_eq!(on(template, &request)["messages"][0]["content"], expected);
        let unknown = sent_with(embedded(), request.0, &request.1);
        assert_eq!(unknown["messages"][0]["content"], expected);
    }
}

#[test]
fn a_closing_tag_ends_reasoning_only_if_that_was_opened() {
    use Reasoning::*;
    let template = "{% for m in messages %}{{ m.content.split('</think>')[-1] }}{% endfor %}";
    let tokenizer = configured(json!({"chat_template": template}));
    let is_reasoning = |reasoning, effort: Option<&str>, text: &str| {
        let input = [said("assistant", text), said("user", "a")];
        let mut body =
            parse(Kind::Responses, &json!({"input": input, "reasoning": {"effort": effort}}));
        body.set_reasoning(reasoning);
        let shown = tokenizer.encode(&body).unwrap();
        let answer = json!({"input": [said("assistant", "b"), said("user", "a")]});
        shown == tokenizer.encode(&parse(Kind::Responses, &answer)).unwrap()
    };
    for (reasoning, tagged, opened) in [
        (Parsed, false, [false; 3]),
        (Tagged, true, [false; 3]),
        (OpenedOnRequest, true, [false, false, true]),
        (Opened, true, [false, true, true]),
        (AlwaysOpened, true, [true; 3]),
    ] {
        for (effort, opened) in [Some("none"), None, Some("low")].into_iter().zip(opened) {
            let asked = json!({"input": "a", "reasoning": {"effort": effort}});
            let mut body = parse(Kind::Responses, &asked);
            body.set_reasoning(reasoning);
            assert_eq!(body.opening_tag().is_some(), opened, "{reasoning:?} {effort:?}");
            for (opening, is_open) in [("<think>", tagged), ("", false)] {
                let verdict = |rest| is_reasoning(reasoning, effort, &format!("{opening}{rest}"));
                assert_eq!(verdict("Hm.</think>b"), is_open, "{reasoning:?} {effort:?}");
                assert!(!verdict("`</think>`</think>b"), "a second tag ends nothing");
            }
        }
    }
}

#[test]
fn only_the_first_end_of_inline_reasoning_ends_it() {
    let template = "{% for m in messages %}{{ m.content if m.reasoning_content \
        else m.content.split('</think>')[-1] }}{% endfor %}";
    for (opening, reasoning) in [("<think>", Reasoning::Tagged), ("<think>\n", Reasoning::Opened)] {
        for answer in ["Use `</think>` here.", "Like <think>b</think>.", "</think>", "Done."] {
            let text = format!("{opening}Hm.</think>{answer}");
            let input = json!({"input": [said("assistant", &*text), said("user", "a")]});
            let sent = |tokenizer| {
                let mut body = parse(Kind::Responses, &input);
                body.set_reasoning(reasoning);
                engine_json_with(tokenizer, &body)["messages"][0]["content"].clone()
            };
            let expected = format!("{opening}Hm.</think>{}", answer.replace("</", r"<\/"));
            assert_eq!(sent(configured(json!({"chat_template": template}))), expected);
            assert_eq!(sent(embedded()), expected);
            assert_eq!(sent(configured(json!({"chat_template": MESSAGES}))), text);
        }
    }
}

#[test]
fn a_template_that_spares_the_latest_answer_cuts_no_earlier_one() {
    let template = "{% for m in messages %}{{ m.content if loop.revindex < 3 \
        else m.content.split('</think>')[-1] }}{% endfor %}";
    let (question, done) = (said("user", "a"), said("assistant", "Done."));
    let input = json!([said("assistant", "Use `</think>`."), question, done, question]);
    assert_eq!(refusal(template, &response(json!({"input": input}))), None);
}

#[test]
fn a_template_that_cuts_only_beside_reasoning_ends_no_session() {
    let template = "{% for m in messages %}{{ m.content.split('</think>')[-1] \
        if (m.reasoning_content or '') | trim else m.content }}{% endfor %}";
    let thought =
        json!({"type": "reasoning", "content": [{"type": "reasoning_text", "text": "Hm."}]});
    let input = json!([thought, said("assistant", "Use `</think>`."), said("user", "a")]);
    assert_eq!(refusal(template, &response(json!({"input": input}))), None);
}

#[test]
fn a_template_that_cuts_only_beside_a_call_loses_no_text() {
    let template = "{% for m in messages %}{{ m.content.split('<think>')[0] if m.tool_calls \
        else m.content }}{{ m.tool_calls }}{% endfor %}";
    let mut input = turns(". . a A");
    input[1] = said("assistant", "Find `<think>` first.");
    let chat = on(template, &response(json!({"input": input})));
    assert_eq!(chat["messages"][1]["content"], r"Find `<\think>` first.");
}

#[test]
fn a_tag_in_a_call_that_is_written_as_text_cuts_nothing() {
    let template = "{% for m in messages %}{{ m.content.split('</think>')[-1] }}{% endfor %}";
    let mut input = turns(". a A");
    input[1]["arguments"] = r#"{"b": "c </think>\n"}"#.into();
    let chat = on(template, &response(json!({"input": input})));
    let text = chat["messages"][1]["content"].as_str().unwrap();
    assert!(!text.contains("</think>"), "{text}");
    assert_eq!(serde_json::from_str::<Value>(text).unwrap()["arguments"]["b"], "c </think>\n");
}

#[test]
fn thinking_is_turned_off_only_where_it_can_be() {
    let switched = format!("{MESSAGES}{{{{ enable_thinking }}}}");
    let disabled = message(json!({"thinking": {"type": "disabled"}}));
    assert_eq!(on(&switched, &disabled)["chat_template_kwargs"]["enable_thinking"], false);
    let thinking = format!("{MESSAGES}<think>");
    assert_eq!(on(&thinking, &disabled).get("chat_template_kwargs"), None);
    let none = response(json!({"reasoning": {"effort": "none"}}));
    assert_eq!(on(&thinking, &none).get("reasoning_effort"), None);
}

#[test]
fn tools_that_a_word_makes_a_template_drop_are_missed() {
    let template =
        "{% if '/override' not in messages[0].content %}{{ tools }}{% endif %}{{ messages }}";
    let asking = |text| response(json!({"instructions": text, "tools": [function("ls")]}));
    assert_eq!(refusal(template, &asking("Be brief.")), None);
    assert!(refusal(template, &asking("/override")).is_some_and(|it| it.contains("the tools")));
}

#[test]
fn a_schema_is_shown_whole_unless_the_template_prints_it_as_json() {
    let printing = |part: &str| {
        format!(
            "{{% for t in tools or [] %}}{{{{ t.function.description }}}}\
             {{{{ t.function.parameters{part} }}}}{{% endfor %}}{{{{ messages }}}}"
        )
    };
    let tool = |name, properties| {
        let mut parameters = json!({"type": "object", "properties": properties});
        if name == "dial" {
            parameters["$defs"] = json!({"B": {"const": "hidden"}});
        }
        json!({"type": "function", "name": name, "description": "A.", "parameters": parameters})
    };
    let port = json!({"port": {"type": "integer", "enum": [8443]}, "b": {"$ref": "#/$defs/B"}});
    let request = response(json!({"tools": [tool("ls", json!({})), tool("dial", port)]}));
    for (part, is_repeated) in
        [("", false), (" | tojson(indent=2)", false), (".properties", true), (".type", true)]
    {
        let descriptions = column(&on(&printing(part), &request)["tools"], "/function/description");
        assert_eq!(descriptions[0], "A.");
        let has = |word| descriptions[1].as_str().unwrap().contains(word);
        assert_eq!(["8443", "hidden"].map(has), [is_repeated; 2], "{part}");
    }
}

#[test]
fn a_template_that_reads_only_parts_gets_them_from_sglang() {
    let template = "{% for message in messages %}{{ message.content[0].type == 'image' }}\
        {% for part in message.content %}{{ part.text }}{% endfor %}{% endfor %}";
    let tokenizer = configured(json!({"chat_template": template}));
    let (kind, body) = response(json!({"instructions": "b", "input": turns(". a A")}));
    let mut body = parse(kind, &body);
    let expected = tokenizer.encode(&body).unwrap();
    body.dialect = Dialect::Sglang;
    assert_eq!(tokenizer.encode(&body).unwrap(), expected);
}
