//! A chat completion that has both tools and a format, and so needs a [final answer](crate::FinalAnswer).
//!
//! It is the one chat that an engine does not get as it was sent. All else in it stays as it is.

use minijinja::Value;

use crate::body::{Input, is_true_to_engines};
use crate::chat::Chat;
use crate::error::Fault;
use crate::final_answer::{function, is_free};
use crate::formats::openai::{tool_entry, write_content};
use crate::json::{Parser, Record, Writer, Written, list, read};
use crate::rules::{self, Rule};

/// Gives a chat its final answer, if it needs one, and then returns the fields that it came with.
pub(crate) fn carry(
    fields: &Record,
    input: &mut Input,
    parser: &mut Parser,
) -> Result<Option<Record>, Fault> {
    let has_tools = fields.get("tools").is_some_and(|it| it.len() > Some(0));
    if !has_tools || !is_free(fields.get("tool_choice")) {
        return Ok(None);
    }
    let mut found = Vec::new();
    for name in rules::FIELDS {
        let rules = fields.read(name, |value| rules::read(name, value, parser))?;
        found.extend(rules.into_iter().flatten().map(|rule| (name, rule)));
    }
    let Some((field, rule)) = found.first() else { return Ok(None) };
    let refusal = |obstacle: &str| {
        Fault::new(format_args!(
            "beside `tools`, it cannot go with {obstacle}. Leave that out, or set `tool_choice` to \
             `none` for the format alone, or to `required` for calls alone"
        ))
    };
    let carried = match (input, rule, found.get(1).map(|it| it.0).or_else(|| obstacle(fields))) {
        (_, Rule::Other(name), _) => Err(Fault::new(format_args!(
            "`{name:.100}` would keep the model from calling any of the `tools`. Give a JSON schema \
             or a list of choices, or set `tool_choice` to `none`"
        ))),
        _ if let Some((other, Rule::Other(option))) = found.get(1)
            && other == field =>
        {
            Err(refusal(&format!("`{option:.100}`")))
        }
        (_, _, Some(name)) => Err(refusal(&format!("`{name}`"))),
        (Input::Chat(chat), Rule::Json(format) | Rule::Choice(format), None) => {
            function(chat, format).map(|(mut answer, tool)| {
                answer.is_text = matches!(rule, Rule::Choice(_));
                chat.final_answer = Some((answer, tool));
            })
        }
        _ => Err(refusal("a tool that is not a named function, or a chat that is not valid")),
    };
    carried.map(|()| Some(fields.clone())).map_err(|fault| fault.at(field))
}

/// A field that another grammar or several answers would follow from, or that asks about tokens,
/// which are a call's and not the text's.
fn obstacle(fields: &Record) -> Option<&str> {
    let is_obstacle = |name: &str, value: &Value| match name {
        "n" | "n_cmpl" => *value != Value::from(1),
        "prompt_logprobs" | "guided_whitespace_pattern" => true,
        "structured_outputs" => value.get_attr("structural_tag").is_ok_and(|it| it.is_true()),
        "response_format" => value.get_attr("type").is_ok_and(|it| it == "structural_tag".into()),
        "logprobs"
        | "echo"
        | "use_beam_search"
        | "continue_final_message"
        | "continuous_usage_stats" => is_true_to_engines(value),
        _ => name.starts_with("return_") && is_true_to_engines(value),
    };
    let options = fields.get("stream_options").and_then(Record::of);
    let mut all = [fields].into_iter().chain(options).flat_map(Record::fields);
    all.find(|(name, value)| !value.is_none() && is_obstacle(name, value)).map(|(name, _)| &**name)
}

/// Writes the `given` fields, with what `chat` has gained for its final answer.
pub(crate) fn write(out: &mut Writer, given: &Record, chat: &Chat) -> Written {
    let items = |name| given.get(name).and_then(|it| read::items(it).ok()).unwrap_or_default();
    let added = chat.final_answer.iter().map(|(_, tool)| tool_entry(tool).into());
    let mut fields = (given.without(&rules::FIELDS).without(&["messages"]))
        .with("tools", list(items("tools").iter().cloned().chain(added)))
        .with("tool_choice", chat.tool_choice.clone());
    if given.get("stream").is_some_and(Value::is_true) {
        let options = given.get("stream_options").and_then(Record::of).cloned();
        fields =
            fields.with("stream_options", options.unwrap_or_default().with("include_usage", true));
    }
    // The first message has one more line, or is new.
    let (messages, first) = (items("messages"), &chat.messages[0]);
    let (own, rest) = messages.split_at(messages.len() + 1 - chat.messages.len());
    let own = own.first().and_then(Record::of).map(|it| it.without(&["content"]));
    let opening = own.unwrap_or_default().with("role", &first.role);
    out.object(|out| {
        out.fields(&fields)?;
        let all = [None].into_iter().chain(rest.iter().map(Some));
        out.key("messages")?.list(all, |out, message| match message {
            Some(message) => out.value(message),
            None => out.object(|out| out.fields(&opening).and_then(|()| write_content(out, first))),
        })
    })
}
