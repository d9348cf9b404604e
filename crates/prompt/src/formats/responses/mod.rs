//! OpenAI's Responses API without stored state, converted to a chat.

mod items;
mod tools;

use minijinja::Value;

use self::items::Reader;
pub use self::tools::{ToolAlias, ToolKind};
use super::{Translation, json_schema_format, object_with, off, one_of, only, refuse};
use crate::error::Fault;
use crate::json::read::{Read, each, flag, object, string, text};
use crate::json::{self, Parser, Record, list, typed};
use crate::text::utf8;

const NO_STATE: &str =
    "needs stored state, which this server does not keep: send the whole conversation in `input`";
const STATEFUL: &[&str] = &["previous_response_id", "conversation", "prompt", "background"];

const READ: &[&str] = &[
    "input",
    "instructions",
    "tools",
    "tool_choice",
    "parallel_tool_calls",
    "max_output_tokens",
    "stop",
    "reasoning",
    "text",
    "include",
    "top_logprobs",
    "prompt_cache_options",
];

const HARMLESS: &[&str] = &[
    // These concern OpenAI's storage, caching and accounts. The last is Codex's.
    "access_programs",
    "betas",
    "prompt_cache_retention",
    "safety_identifier",
    "storage_routing",
    "store",
    "client_metadata",
    // It counts only calls of OpenAI's own tools.
    "max_tool_calls",
    // It matters only for a prompt that is too long, and that is refused.
    "truncation",
];

pub(crate) fn translate(body: &Record, parser: &mut Parser) -> Read<(Translation, Vec<ToolAlias>)> {
    check_settings(body)?;
    let mut reader = Reader::new(parser);
    body.read("tools", |tools| reader.tools.add_all(tools))?;
    let context = body.read("reasoning", |it| reasoning(it, &mut reader))?.flatten();
    let verbosity = body.read("text", |it| text_options(it, &mut reader))?.flatten();
    reader.conversation.instruct(body.read("instructions", text)?.unwrap_or_default());
    body.need("input", |input| reader.input(input))?;

    let Reader { mut conversation, mut tools, effort, format, is_unfinished, .. } = reader;
    conversation.instructions.extend(verbosity.map(Into::into));
    if context == Some("current_turn") {
        conversation.forget_earlier_turns();
    }
    let chat = conversation.finish("\n\n", is_unfinished);
    let mut translation = Translation::new(chat, body, &[READ, HARMLESS, STATEFUL])?;
    translation.chat.reasoning_effort = effort;
    translation.settings = (translation.settings.with_fields(body, &["stop"]))
        .with_some("max_tokens", body.get("max_output_tokens").cloned());
    let choice = body.read("tool_choice", |choice| tools.choose(choice))?;
    let aliases = tools.aliases();
    tools.offered.offer(&mut translation, choice, body.read("parallel_tool_calls", flag)?)?;
    translation.set_format(format);
    Ok((translation, aliases))
}

fn check_settings(body: &Record) -> Read<()> {
    if let Some(name) = STATEFUL.iter().find(|name| body.get(name).is_some_and(Value::is_true)) {
        return Err(Fault::new(NO_STATE).at(name));
    }
    refuse(
        body,
        &["background_options", "context_management", "image", "moderation", "multi_agent"],
    )?;
    body.read("top_logprobs", off)?;
    body.read_inner(["prompt_cache_options", "prewarm"], off)?;
    // The other things that can be included belong to items that no answer here has.
    let included = |name| match string(name)? {
        name @ "message.output_text.logprobs" => {
            Err(Fault::new(format_args!("`{name}` is not supported")))
        }
        _ => Ok(()),
    };
    body.read("include", |all| each::<_, ()>(all, included)).map(drop)
}

/// Gives the `context`, which says whose reasoning the model sees again.
fn reasoning<'a>(options: &'a Value, reader: &mut Reader) -> Read<Option<&'a str>> {
    // Reasoning is returned whole, so there is no need of a summary.
    let options =
        object_with(options, &["effort", "context", "mode", "summary", "generate_summary"])?;
    options.read("mode", one_of(&["standard"]))?;
    reader.effort = options.read("effort", text)?;
    options.read("context", one_of(&["auto", "all_turns", "current_turn"]))
}

/// Gives an instruction for the `verbosity`, which engines lack and Codex sends.
fn text_options(options: &Value, reader: &mut Reader) -> Read<Option<&'static str>> {
    let options = object_with(options, &["format", "verbosity"])?;
    reader.format = options.read("format", format)?;
    Ok(match options.read("verbosity", one_of(&["low", "medium", "high"]))? {
        Some("low") => Some("Keep your answers concise."),
        Some("high") => Some("Give detailed answers."),
        _ => None,
    })
}

fn format(format: &Value) -> Read<Record> {
    match object(format)?.need("type", one_of(&["text", "json_object", "json_schema"]))? {
        "json_schema" => {
            let fields = ["name", "description", "schema", "strict"];
            let format = only(object(format)?, &[&["type"], &fields])?;
            Ok(json_schema_format(Record::default().with_fields(format, &fields)))
        }
        kind => object_with(format, &["type"]).map(|_| typed(kind)),
    }
}

/// The members of the request that its response repeats, as JSON with no braces around them.
pub(crate) fn echo(body: &Record) -> String {
    let defaults = (Record::default().with("tools", list(None::<Value>)))
        .with("tool_choice", "auto")
        .with("parallel_tool_calls", true);
    let repeated = [
        "tools",
        "tool_choice",
        "parallel_tool_calls",
        "max_output_tokens",
        "temperature",
        "top_p",
        "metadata",
    ];
    let json = json::compact(&defaults.with_fields(body, &repeated).into());
    utf8(&json[1..json.len() - 1]).to_owned()
}
