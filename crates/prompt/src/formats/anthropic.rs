//! Anthropic's Messages API, converted to a chat as vLLM converts it.

use minijinja::Value;

use super::{Translation, json_schema_format, named_tool_choice, unsupported};
use crate::chat::{Call, Chat, Content, Message, Part, Tool, without_billing_line};
use crate::error::Fault;
use crate::json::Record;
use crate::json::read::{self, Read, each, flag, object, string, text};
use crate::text::Text;

pub(crate) fn translate(body: &Record) -> Read<Translation> {
    let mut reader = Reader::default();
    body.read("tools", |all| each::<_, ()>(all, |tool| reader.add_tool(object(tool)?)))?;
    body.read("system", |content| reader.system(content))?;
    body.need("messages", |all| match read::items(all)?.is_empty() {
        true => Err(Fault::new("must not be empty")),
        false => each::<_, ()>(all, |message| reader.message(object(message)?)),
    })?;
    let Translation { mut chat, mut settings } = Translation::new(reader.finish(), body)?;

    settings = (settings.with_fields(body, &["max_tokens"]))
        .with_some("stop", body.get("stop_sequences").cloned());
    let choice = body.read("tool_choice", |choice| tool_choice(object(choice)?))?;
    if chat.tools.is_some() {
        chat.tool_choice = choice;
        let is_serial = body.read_inner(["tool_choice", "disable_parallel_tool_use"], flag)?;
        settings = settings.with_some("parallel_tool_calls", is_serial.map(|is_serial| !is_serial));
    }
    chat.reasoning_effort = body.read_inner(["output_config", "effort"], text)?;
    let schema = body.read_inner(["output_config", "format"], |it| {
        object(it)?.read("schema", read::any_object)
    })?;
    if let Some(schema) = schema.flatten() {
        let schema = Record::default().with("name", "json_schema").with("schema", schema);
        settings = settings.with("response_format", json_schema_format(schema));
    }
    if body.read_inner(["thinking", "type"], string)? == Some("disabled") {
        // An effort of `none` would do the same, but models that always think refuse it.
        chat.reasoning_effort = None;
        chat.variables = chat.variables.with("enable_thinking", false).with("thinking", false);
    }
    Ok(Translation { chat, settings })
}

fn tool_choice(choice: &Record) -> Read<Value> {
    Ok(match choice.need("type", string)? {
        "any" => "required".into(),
        "tool" => named_tool_choice(choice.need("name", text)?),
        kind @ ("auto" | "none") => kind.into(),
        kind => return Err(unsupported("a tool choice", kind)),
    })
}

#[derive(Default)]
struct Reader {
    messages: Vec<Message>,
    /// Each function by its name.
    tools: Record,
    /// Whether each tool that the conversation has named was last removed.
    removed: Record,
}

impl Reader {
    fn finish(mut self) -> Chat {
        if let Some(first) = self.messages.first_mut().filter(|first| first.is("system")) {
            first.content = Text::join(&first.texts().collect::<Vec<_>>(), "").into();
        }
        let is_offered = |name| !self.removed.get(name).is_some_and(Value::is_true);
        let tools: Vec<_> = (self.tools.fields().iter().filter(|(name, _)| is_offered(name)))
            .map(|(_, function)| Tool { function: function.clone(), defer_loading: None })
            .collect();
        Chat {
            tools: (!tools.is_empty()).then_some(tools),
            has_reminders: self.messages.iter().skip(1).any(|message| message.is("system")),
            ..Chat::new(self.messages)
        }
    }

    fn add_tool(&mut self, tool: &Record) -> Read<()> {
        // The others, such as web search, run on Anthropic's servers.
        if tool.read("type", string)?.is_some_and(|kind| kind != "custom") {
            return Ok(());
        }
        let (name, schema) = (tool.need("name", text)?, tool.need("input_schema", object)?);
        let schema = match schema.get("type") {
            Some(_) => tool.need("input_schema", read::any_object)?,
            None => schema.clone().with("type", "object").into(),
        };
        let function = (Record::default().with("name", &name))
            .with_some("description", tool.read("description", text)?)
            .with("parameters", schema)
            .with_fields(tool, &["strict", "defer_loading"]);
        self.tools.set(name, function.into());
        Ok(())
    }

    /// A template sees one list of tools, so it gets those that are offered at the end.
    fn change_tool(&mut self, change: &Record, is_removal: bool) -> Read<()> {
        let name = match change.read("definition", object)? {
            Some(tool) => self.add_tool(tool).and_then(|()| tool.need("name", text))?,
            None => {
                let name = change.need("name", text)?;
                let unknown = || Fault::new("is not among the request's `tools`").at("name");
                let function = self.tools.get(&name).and_then(Record::of).ok_or_else(unknown)?;
                let kept = ["name", "description", "parameters", "strict"];
                self.tools.set(name.clone(), Record::default().with_fields(function, &kept).into());
                name
            }
        };
        self.removed.set(name, is_removal.into());
        Ok(())
    }

    fn system(&mut self, content: &Value) -> Read<()> {
        let mut texts = Vec::from_iter(Text::of(content));
        if texts.is_empty() {
            each_block(content, |kind, block| match kind {
                "text" => block.need("text", text).map(|text| texts.push(text)),
                "tool_addition" | "tool_removal" => block
                    .need("tool", |tool| self.change_tool(object(tool)?, kind == "tool_removal")),
                _ => Ok(()),
            })?;
        }
        let texts: Vec<_> = texts.into_iter().filter_map(without_billing_line).collect();
        let text = Text::join(&texts, "");
        match &mut self.messages[..] {
            _ if text.is_empty() => {}
            [first] if first.is("system") => first.content.parts.push(Part::Text(text)),
            _ => self.messages.push(Message::new("system", text)),
        }
        Ok(())
    }

    fn message(&mut self, given: &Record) -> Read<()> {
        let role = match given.need("role", string)? {
            "system" => return given.need("content", |content| self.system(content)),
            role @ ("user" | "assistant") => role,
            _ => return Err(Fault::new("must be `user`, `assistant` or `system`").at("role")),
        };
        let mut message = Message::new(role, Content::default());
        let mut thoughts = Vec::new();
        given.need("content", |content| match Text::of(content) {
            Some(text) => {
                message.content = text.into();
                Ok(())
            }
            None => each_block(content, |kind, block| {
                let parts = &mut message.content.parts;
                match kind {
                    "text" => parts.extend(
                        Some(block.need("text", text)?).filter(|it| !it.is_empty()).map(Part::Text),
                    ),
                    "image" => parts.push(block.need("source", image)?),
                    "thinking" => thoughts.push(block.need("thinking", text)?),
                    "tool_use" if role == "assistant" => message.calls.push(call(block)?),
                    "tool_result" if role == "user" => self.tool_result(block)?,
                    "tool_use" | "tool_result" => {
                        return Err(Fault::new(format_args!(
                            "a `{kind}` block cannot be in a `{role}` message"
                        )));
                    }
                    "redacted_thinking" | "tool_reference" => {}
                    _ => return Err(unsupported("a content block", kind)),
                }
                Ok(())
            }),
        })?;
        message.content.is_list = !matches!(message.content.parts[..], [] | [Part::Text(_)]);
        if role == "assistant" {
            message.reasoning = (!thoughts.is_empty()).then(|| Text::join(&thoughts, ""));
        } else if message.content.parts.is_empty() {
            return Ok(());
        }
        self.messages.push(message);
        Ok(())
    }

    /// A chat's tool message cannot hold images, so they follow it as the user's.
    fn tool_result(&mut self, result: &Record) -> Read<()> {
        let (mut texts, mut references, mut images) = (Vec::new(), Vec::new(), Vec::new());
        result.read("content", |content| match Text::of(content) {
            Some(text) => {
                texts.push(text);
                Ok(())
            }
            None => each_block(content, |kind, block| {
                match kind {
                    "text" => texts.push(block.need("text", text)?),
                    "image" => images.push(block.need("source", image)?),
                    "tool_reference" => {
                        references.push(Part::ToolReference(block.need("tool_name", text)?))
                    }
                    _ => {}
                }
                Ok(())
            }),
        })?;
        let joined = Text::join(&texts, "\n");
        let content: Content = match references.is_empty() {
            true => joined.into(),
            false => references
                .into_iter()
                .chain((!joined.is_empty()).then_some(Part::Text(joined)))
                .collect(),
        };
        self.messages.push(Message::tool_result(result.need("tool_use_id", text)?, content));
        if !images.is_empty() {
            self.messages.push(Message::new("user", Content::from_iter(images)));
        }
        Ok(())
    }
}

/// Gives `read` each block's type and fields.
fn each_block<'a>(
    content: &'a Value,
    mut read: impl FnMut(&'a str, &'a Record) -> Read<()>,
) -> Read<()> {
    read::items(content).map_err(|_| read::expected("a string or a list of blocks", content))?;
    each(content, |block| {
        let block = object(block)?;
        read(block.need("type", string)?, block)
    })
}

fn call(block: &Record) -> Read<Call> {
    let arguments =
        block.read("input", read::any_object)?.unwrap_or_else(|| Record::default().into());
    Ok(Call { id: block.need("id", text)?, name: block.need("name", text)?, arguments })
}

fn image(source: &Value) -> Read<Part> {
    let source = object(source)?;
    Ok(Part::image(match source.read("type", string)? {
        Some("url") => source.need("url", text)?,
        None | Some("base64") => {
            let media_type = source.read("media_type", string)?.unwrap_or("image/jpeg");
            format!("data:{media_type};base64,{}", source.need("data", string)?).into()
        }
        Some(kind) => return Err(unsupported("an image source", kind)),
    }))
}
