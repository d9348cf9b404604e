//! The messages and tools of a Messages request.

use minijinja::Value;

use super::blocks::{self, each_block, with};
use crate::chat::{Content, Message, Part, without_billing_line};
use crate::error::Fault;
use crate::formats::conversation::Conversation;
use crate::formats::toolbox::{Toolbox, described};
use crate::formats::{object_with, one_of, only, unsupported};
use crate::json::Record;
use crate::json::read::{self, Read, each, object, string, text};
use crate::text::Text;

#[derive(Default)]
pub(super) struct Reader {
    pub conversation: Conversation,
    pub tools: Toolbox,
    /// A chat has one effort, so it gets the latest.
    pub effort: Option<Text>,
}

impl Reader {
    pub fn add_tool(&mut self, tool: &Record) -> Read<()> {
        match tool.read("type", string)?.unwrap_or("custom") {
            "custom" => return self.define(tool),
            kind if kind.starts_with("web_search_") => self.tools.web_search = Some(kind.into()),
            kind if kind.starts_with("tool_search_tool_") => self.tools.loads_all = true,
            // Anthropic runs some of the others. The rest have no schema, as its models know them.
            kind => return Err(unsupported("a tool", kind)),
        }
        Ok(())
    }

    fn define(&mut self, tool: &Record) -> Read<()> {
        let read = ["name", "description", "input_schema", "input_examples", "allowed_callers"];
        with(tool, &[&read[..], &["strict", "defer_loading", "eager_input_streaming"]].concat())?;
        let (name, schema) = (tool.need("name", text)?, tool.need("input_schema", object)?);
        let schema = match schema.get("type") {
            Some(_) => tool.need("input_schema", read::any_object)?,
            None => schema.clone().with("type", "object").into(),
        };
        let examples = described("Examples of input", tool.get("input_examples"));
        self.tools.define(name, [tool.read("description", text)?, examples], Some(schema), tool)
    }

    fn change_tool(&mut self, change: &Record, is_offered: bool) -> Read<()> {
        match change.read("type", string)? {
            Some("tool_definition") if is_offered => {
                self.tools.begin_list();
                with(change, &["definition"])?.need("definition", |it| self.add_tool(object(it)?))
            }
            None | Some("tool_reference") => {
                self.tools.set_offered(with(change, &["name"])?.need("name", text)?, is_offered)
            }
            Some(kind) => Err(unsupported("a change", kind)),
        }
    }

    pub fn system(&mut self, content: &Value, is_shown: bool) -> Read<()> {
        let mut texts = Vec::from_iter(Text::of(content));
        if texts.is_empty() {
            each_block(content, |kind, block| match kind {
                "text" => blocks::text(block).map(|text| texts.push(text)),
                "tool_addition" | "tool_removal" => with(block, &["tool"])?
                    .need("tool", |tool| self.change_tool(object(tool)?, kind == "tool_addition")),
                _ => Err(unsupported("a system block", kind)),
            })?;
        }
        if is_shown {
            let texts: Vec<_> = texts.into_iter().filter_map(without_billing_line).collect();
            self.conversation.instruct(Text::join(&texts, ""));
        }
        Ok(())
    }

    pub fn messages(&mut self, all: &Value) -> Read<()> {
        let is_users = |message: &Value| {
            Record::of(message).and_then(|it| it.get("role")?.as_str()) == Some("user")
        };
        let mut from_user = read::items(all)?.iter().filter(|it| is_users(it)).count();
        each::<_, ()>(all, |message| {
            from_user -= usize::from(is_users(message));
            let message = object(message)?;
            match message.need("role", string)? {
                "system" => self.reminder(message, from_user > 0),
                role @ ("user" | "assistant") => self.turn(role, message),
                _ => Err(Fault::new("must be `user`, `assistant` or `system`").at("role")),
            }
        })?;
        match self.conversation.messages.is_empty() {
            true => Err(Fault::new("must not be empty")),
            false => Ok(()),
        }
    }

    fn reminder(&mut self, given: &Record, is_before_user: bool) -> Read<()> {
        only(given, &[&["role", "content", "clear_at", "output_config"]])?;
        let effort =
            given.read("output_config", |it| object_with(it, &["effort"])?.read("effort", text))?;
        self.effort = effort.flatten().or(self.effort.take());
        let clear_at = given.read("clear_at", one_of(&["never", "next_user_message"]))?;
        let is_cleared = is_before_user && clear_at == Some("next_user_message");
        match (given.get("content"), given.get("output_config")) {
            (None, Some(_)) => Ok(()),
            _ => given.need("content", |content| self.system(content, !is_cleared)),
        }
    }

    fn turn(&mut self, role: &str, given: &Record) -> Read<()> {
        only(given, &[&["role", "content", "cache_control"]])?;
        let mut message = Message::new(role, Content::default());
        let (mut parts, mut thoughts) = (Vec::new(), Vec::new());
        given.need("content", |content| match Text::of(content) {
            Some(text) => {
                parts.push(Part::Text(text));
                Ok(())
            }
            None => each_block(content, |kind, block| {
                match (kind, role) {
                    ("thinking", "assistant") => thoughts
                        .push(with(block, &["thinking", "signature"])?.need("thinking", text)?),
                    ("tool_use", "assistant") => message.calls.push(blocks::call(block)?),
                    ("tool_result", "user") => {
                        let (id, parts) = blocks::tool_result(block)?;
                        self.conversation.tool_result(id, parts);
                    }
                    ("thinking" | "tool_use" | "tool_result", _) => {
                        return Err(Fault::new(format_args!(
                            "a `{kind}` block cannot be in a `{role}` message"
                        )));
                    }
                    // Only Anthropic's models can read the first, and none is shown the second.
                    ("redacted_thinking" | "fallback", _) => {}
                    ("text", _) => parts.extend(
                        Some(blocks::text(block)?).filter(|it| !it.is_empty()).map(Part::Text),
                    ),
                    _ => blocks::add_parts(kind, block, &mut parts)?,
                }
                Ok(())
            }),
        })?;
        // Without the user's turn, the answer before it would be taken for one to continue.
        let follows_answer = self.conversation.messages.last().is_some_and(|it| it.is("assistant"));
        if role == "user" && parts.is_empty() && follows_answer {
            parts.push(Part::Text(Text::default()));
        }
        let is_list = !matches!(parts[..], [] | [Part::Text(_)]);
        message.content = Content { parts: parts.into(), is_list };
        message.reasoning = (!thoughts.is_empty()).then(|| Text::join(&thoughts, ""));
        if role == "assistant" || !message.content.parts.is_empty() {
            self.conversation.push(message);
        }
        Ok(())
    }

    /// Whether the assistant's last messages open the answer. They become one string, as SGLang
    /// continues nothing else.
    pub fn prefill(&mut self) -> Read<bool> {
        let messages = &mut self.conversation.messages;
        let start = messages.iter().rposition(|it| !it.is("assistant")).map_or(0, |at| at + 1);
        let is_text = |message: &Message| {
            let has_only_text = message.content.parts.iter().all(|it| matches!(it, Part::Text(_)));
            has_only_text && message.calls.is_empty() && message.reasoning.is_none()
        };
        if !messages[start..].iter().all(is_text) {
            return Err(Fault::new(
                "a last message from the assistant is continued, so it cannot have a `thinking`, \
                 `tool_use` or `image` block",
            ));
        }
        let text =
            Text::join(&Vec::from_iter(messages[start..].iter().flat_map(Message::texts)), "");
        let is_continued = !text.is_empty();
        if start == 0 && !is_continued {
            return Err(Fault::new("must not be empty"));
        }
        messages.truncate(start);
        messages.extend(is_continued.then(|| Message::new("assistant", text)));
        Ok(is_continued)
    }
}
