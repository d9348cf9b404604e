//! Anthropic's Messages API, converted to a chat.

mod blocks;
mod messages;

use minijinja::Value;

use self::messages::Reader;
use super::toolbox::Choice;
use super::{Translation, json_schema_format, object_with, one_of, only, refuse};
use crate::Kind;
use crate::error::Fault;
use crate::json::Record;
use crate::json::read::{Read, any_object, each, flag, integer, object, text};

const READ: &[&str] = &[
    "messages",
    "system",
    "tools",
    "tool_choice",
    "max_tokens",
    "stop_sequences",
    "thinking",
    "output_config",
    "context_management",
    "resumption",
];

/// These concern Anthropic's billing, caching, placement and classifiers, and not the answer.
const HARMLESS: &[&str] = &[
    "betas",
    "billing_policy",
    "cache_control",
    "diagnostics",
    "fallback_credit_token",
    "fallbacks",
    "inference_geo",
    "server_timeout_minutes",
    "speed",
    "user_profile_id",
    "workspace_id",
];

pub(crate) fn translate(body: &Record, kind: Kind) -> Read<Translation> {
    refuse(body, &["compaction", "container", "mcp_servers", "thread"])?;
    body.read("context_management", keeps_whole_history)?;
    body.read("resumption", |it| object_with(it, &["type"])?.need("type", one_of(&["disabled"])))?;
    let (effort, format) = body
        .read("output_config", |config| {
            let config = object_with(config, &["effort", "format"])?;
            Ok((config.read("effort", text)?, config.read("format", format)?))
        })?
        .unwrap_or_default();

    let mut reader = Reader { effort, ..Reader::default() };
    body.read("tools", |all| each::<_, ()>(all, |tool| reader.add_tool(object(tool)?)))?;
    body.read("system", |content| reader.system(content, true))?;
    let is_continued = body.need("messages", |all| {
        reader.messages(all)?;
        // A history may be counted at any point, even where no answer could go on from it.
        reader
            .prefill()
            .or_else(|fault| if kind == Kind::Messages { Err(fault) } else { Ok(false) })
    })?;
    let mut chat = reader.conversation.finish("", is_continued);
    chat.reasoning_effort = reader.effort;

    let mut translation = Translation::new(chat, body, &[READ, HARMLESS])?;
    translation.settings = (translation.settings.with_fields(body, &["max_tokens"]))
        .with_some("stop", body.get("stop_sequences").cloned());
    body.read("thinking", |it| thinking(it, &mut translation))?;
    let (choice, is_parallel) = body.read("tool_choice", tool_choice)?.unzip();
    reader.tools.offer(&mut translation, choice, is_parallel.flatten())?;
    translation.set_format(format);
    Ok(translation)
}

/// The router edits no history. Claude Code always sends an edit that asks for just that.
fn keeps_whole_history(management: &Value) -> Read<()> {
    let keeps_thinking = |edit| {
        object(edit)?.need("type", one_of(&["clear_thinking_20251015"]))?;
        object_with(edit, &["type", "keep"])?.need("keep", |keep| match Record::of(keep) {
            Some(keep) => {
                keep.need("type", one_of(&["all"])).and_then(|_| only(keep, &[&["type"]])).map(drop)
            }
            None => one_of(&["all"])(keep).map(drop),
        })
    };
    let edits = object_with(management, &["edits"])?;
    edits.read("edits", |all| each::<_, ()>(all, keeps_thinking)).map(drop)
}

fn format(format: &Value) -> Read<Record> {
    let format = object_with(format, &["type", "schema"])?;
    format.read("type", one_of(&["json_schema"]))?;
    let schema = format.need("schema", any_object)?;
    Ok(json_schema_format(Record::default().with("name", "json_schema").with("schema", schema)))
}

fn thinking(config: &Value, Translation { chat, settings, .. }: &mut Translation) -> Read<()> {
    // Thinking is always returned whole, as the model needs it back, and no signature is checked.
    let config = object_with(config, &["type", "budget_tokens", "display", "block_binding"])?;
    let kind =
        config.need("type", one_of(&["enabled", "adaptive", "disabled", "between_tools"]))?;
    let is_on = matches!(kind, "enabled" | "adaptive");
    // Templates have either name for the switch. A client that sets one itself knows best.
    let switches = ["enable_thinking", "thinking"];
    if switches.iter().all(|switch| chat.variables.get(switch).is_none()) {
        switches.iter().for_each(|&switch| chat.variables.set(switch.into(), is_on.into()));
    }
    if !is_on {
        // Engines derive the switch from an effort.
        chat.reasoning_effort = None;
    }
    // vLLM refuses any budget for a model with no reasoning parser, and Claude Code's is only one
    // token short of the whole answer's.
    let max_tokens = settings.get("max_tokens").and_then(Value::as_i64).unwrap_or(0);
    let budget = config.read("budget_tokens", integer)?;
    if let Some(budget) = budget.filter(|&budget| is_on && budget.saturating_add(1) < max_tokens) {
        settings.set("thinking_token_budget".into(), budget.into());
    }
    Ok(())
}

/// Also says whether calls may be parallel.
fn tool_choice(choice: &Value) -> Read<(Choice, Option<bool>)> {
    let choice = object_with(choice, &["type", "name", "disable_parallel_tool_use"])?;
    let name = choice.read("name", text)?;
    let kind = match (choice.need("type", one_of(&["auto", "none", "any", "tool"]))?, name) {
        ("tool", _) => Choice::Named(choice.need("name", text)?),
        (_, Some(_)) => return Err(Fault::new("needs the type `tool`").at("name")),
        ("any", _) => Choice::Required,
        ("none", _) => Choice::None,
        _ => Choice::Auto,
    };
    Ok((kind, choice.read("disable_parallel_tool_use", flag)?.map(|is_serial| !is_serial)))
}
