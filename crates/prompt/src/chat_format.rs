//! A chat completion that has both tools and a format, and so needs a [final answer](crate::FinalAnswer).
//!
//! It is the one chat that an engine does not get as it was sent. All else in it stays as it is.

use minijinja::Value;

use crate::body::{Input, is_true_to_engines};
use crate::chat::Chat;
use crate::error::Fault;
use crate::final_answer::{function, is_free, schema_of};
use crate::formats::openai::{tool_entry, write_content};
use crate::json::{Record, Writer, Written, list, read};

/// Gives a chat its final answer, if it needs one, and then returns the fields that it came with.
pub(crate) fn carry(fields: &Record, input: &mut Input) -> Result<Option<Record>, Fault> {
    let has_tools = || fields.get("tools").is_some_and(|it| it.len() > Some(0));
    let format = fields.get("response_format").and_then(Record::of);
    let format = format.filter(|_| has_tools() && is_free(fields.get("tool_choice")));
    let Some(schema) = format.and_then(schema_of) else { return Ok(None) };
    let refusal = |obstacle: &str| {
        Fault::new(format_args!(
            "beside `tools`, it cannot go with {obstacle}. Leave that out, or set `tool_choice` to \
             `none` for the format alone, or to `required` for calls alone"
        ))
    };
    let carried = match (input, obstacle(fields)) {
        (_, Some(name)) => Err(refusal(&format!("`{name}`"))),
        (Input::Chat(chat), None) => function(chat, &schema).map(|it| chat.final_answer = Some(it)),
        _ => Err(refusal("a tool that is not a named function, or a chat that is not valid")),
    };
    carried.map(|()| Some(fields.clone())).map_err(|fault| fault.at("response_format"))
}

/// A field that another grammar or several answers would follow from, or that asks about tokens,
/// which are a call's and not the text's.
fn obstacle(fields: &Record) -> Option<&str> {
    let is_obstacle = |name: &str, value: &Value| match name {
        "n" | "n_cmpl" => *value != Value::from(1),
        "prompt_logprobs" | "structured_outputs" => true,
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
    let mut fields = (given.without(&["response_format", "messages"]))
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
