//! Within a turn of the user's, the model sees all of its own reasoning.

use serde_json::{Value, json};

use crate::converted::{MESSAGES, column, function, message, on, response, said};

/// It prints only the reasoning that no message of these roles follows.
fn forgetting(roles: &str) -> String {
    format!(
        "{MESSAGES}{{% for m in messages %}}{{{{ m.reasoning_content if not \
         messages[loop.index:] | selectattr('role', 'in', {roles}) | list }}}}{{% endfor %}}"
    )
}

fn step(thought: Option<&str>, beside: &[Value]) -> Vec<Value> {
    let thought = thought.map(
        |it| json!({"type": "reasoning", "content": [{"type": "reasoning_text", "text": it}]}),
    );
    let call = json!({"type": "function_call", "call_id": "1", "name": "f"});
    let result = json!({"type": "function_call_output", "call_id": "1", "output": "b"});
    thought.into_iter().chain([call, result]).chain(beside.to_vec()).collect()
}

fn contents(template: &str, steps: &[Vec<Value>]) -> Value {
    let input = [vec![said("user", "a")], steps.concat()].concat();
    column(&on(template, &response(json!({"input": input})))["messages"], "/content")
}

#[test]
fn text_joins_a_result_only_if_it_would_take_reasoning_away() {
    let (at_user, at_both) = (forgetting("['user']"), forgetting("['user', 'system']"));
    let (joined, apart) = (json!(["a", "", "b\n[The user adds]\nc"]), json!(["a", "", "b", "c"]));
    for (template, thought, role, expected) in [
        (&*at_user, Some("Hm."), "user", &joined),
        (&at_user, None, "user", &apart),
        (&at_user, Some("Hm."), "developer", &apart),
        (&at_both, Some("Hm."), "developer", &joined),
        (&forgetting("[]"), Some("Hm."), "user", &apart),
        (MESSAGES, Some("Hm."), "user", &apart),
    ] {
        assert_eq!(
            &contents(template, &[step(thought, &[said(role, "c")])]),
            expected,
            "{template}"
        );
    }
    let later = [step(Some("Hm."), &[]), step(None, &[said("user", "c")])];
    assert_eq!(contents(&at_user, &later)[4], joined[2]);
}

#[test]
fn so_it_does_if_that_reasoning_is_in_the_answers_text() {
    let template = MESSAGES.replace(
        "m.content",
        "m.content.split('</think>')[-1] if messages[-1].role == 'user' else m.content",
    );
    let steps = [vec![said("assistant", "<think>Hm.</think>")], step(None, &[said("user", "c")])];
    assert_eq!(contents(&template, &steps)[2], "b\n[The user adds]\nc");
}

#[test]
fn each_thought_before_an_image_is_repeated_once() {
    let image = [said("user", json!([{"type": "input_image", "image_url": "x"}]))];
    let steps = [step(Some("1"), &[]), step(Some("2"), &image), step(Some("3"), &image)];
    let contents = contents(&forgetting("['user']"), &steps);
    assert_eq!(contents[4], "b\n[Your reasoning so far]\n1\n2");
    assert_eq!(contents[7], "b\n[Your reasoning so far]\n3");
}

#[test]
fn a_tool_that_was_found_is_still_defined_beside_a_note() {
    let thought = json!({"type": "thinking", "thinking": "Hm."});
    let call = json!({"type": "tool_use", "id": "1", "name": "f"});
    let found = json!({"type": "tool_result", "tool_use_id": "1",
        "content": [{"type": "tool_reference", "tool_name": "ls"}]});
    let messages = [
        said("user", "a"),
        said("assistant", json!([thought, call])),
        said("user", json!([found, {"type": "text", "text": "c"}])),
    ];
    let tools = json!([{"name": "ls", "description": "Lists.", "input_schema": {}}]);
    let template = forgetting("['user']") + "{# tool_reference #}";
    let chat = on(&template, &message(json!({"messages": messages, "tools": tools})));
    let result = chat["messages"][2]["content"].as_str().unwrap();
    assert!(result.contains("Lists.") && result.ends_with("\nc"), "{result}");
}

#[test]
fn the_current_turn_begins_before_a_note_beside_a_result() {
    let earlier = [step(Some("1"), &[]), vec![said("assistant", "d"), said("user", "e")]];
    let input = [earlier.concat(), step(Some("2"), &[said("user", "c")])].concat();
    let request = json!({"input": input, "tools": [function("f")],
        "reasoning": {"context": "current_turn"}});
    let thoughts = column(&on(MESSAGES, &response(request))["messages"], "/reasoning_content");
    assert_eq!(thoughts, json!([null, null, null, null, "2", null, null]));
}
