//! OpenAI's Responses API without stored state, converted to a chat as vLLM converts it.

mod tools;

use minijinja::Value;

use self::tools::{CUSTOM_INPUT, SEARCH_FUNCTION, Tools, function_name};
pub use self::tools::{ToolAlias, ToolKind};
use super::{Translation, arguments, json_schema_format, named_tool_choice, unsupported};
use crate::chat::{Call, Chat, Content, Message, Part};
use crate::error::Fault;
use crate::json::read::{self, Read, each, flag, object, string, text};
use crate::json::{self, Parser, Record, list, typed};
use crate::text::{Text, utf8};

const NO_STATE: &str =
    "needs stored state, which this server does not keep: send the whole conversation in `input`";

pub(crate) fn translate(body: &Record, parser: &mut Parser) -> Read<(Translation, Vec<ToolAlias>)> {
    let is_set = |name: &&str| body.get(name).is_some_and(Value::is_true);
    if let Some(name) =
        ["previous_response_id", "conversation", "prompt", "background"].into_iter().find(is_set)
    {
        return Err(Fault::new(NO_STATE).at(name));
    }
    let mut reader =
        Reader { messages: Vec::new(), tools: Tools::default(), is_unfinished: false, parser };
    body.read("tools", |tools| reader.tools.add_all(tools))?;
    let instructions = body.read("instructions", text)?.filter(|text| !text.is_empty());
    reader.messages.extend(instructions.map(|text| Message::new("system", text)));
    body.need("input", |input| {
        match (Text::of(input), read::items(input)) {
            (Some(text), _) => reader.messages.push(Message::new("user", text)),
            (None, Ok(_)) => each(input, |item| reader.item(object(item)?))?,
            _ => return Err(read::expected("a string or a list of items", input)),
        }
        if reader.messages.is_empty() { Err(Fault::new("must not be empty")) } else { Ok(()) }
    })?;
    let Reader { messages, tools, is_unfinished, .. } = reader;
    let (tools, aliases) = tools.finish();
    let Translation { mut chat, mut settings } =
        Translation::new(Chat { tools, ..Chat::new(messages) }, body)?;

    (chat.continue_final_message, chat.add_generation_prompt) = (is_unfinished, !is_unfinished);
    chat.reasoning_effort = body.read_inner(["reasoning", "effort"], text)?;
    let choice = body.read("tool_choice", tool_choice)?;
    if chat.tools.is_some() {
        chat.tool_choice = choice;
        settings =
            settings.with_some("parallel_tool_calls", body.read("parallel_tool_calls", flag)?);
    }
    settings = (settings.with_fields(body, &["stop"]))
        .with_some("max_tokens", body.get("max_output_tokens").cloned())
        .with_some(
            "response_format",
            body.read_inner(["text", "format"], |it| format(object(it)?))?,
        );
    Ok((Translation { chat, settings }, aliases))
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

fn tool_choice(value: &Value) -> Read<Value> {
    let Some(choice) = Record::of(value) else { return text(value).map(Value::from) };
    match choice.need("type", string)? {
        "function" | "custom" => Ok(named_tool_choice(function_name(choice)?)),
        "allowed_tools" => choice.need("mode", text).map(Value::from),
        kind => Err(unsupported("a tool choice", kind)),
    }
}

fn format(format: &Record) -> Read<Record> {
    Ok(match format.need("type", string)? {
        "json_schema" => {
            let fields = ["name", "description", "schema", "strict"];
            json_schema_format(Record::default().with_fields(format, &fields))
        }
        kind => typed(kind),
    })
}

struct Reader<'a> {
    messages: Vec<Message>,
    tools: Tools,
    /// Whether the latest item is an answer that the model is to go on with.
    is_unfinished: bool,
    parser: &'a mut Parser,
}

impl Reader<'_> {
    fn item(&mut self, item: &Record) -> Read<()> {
        self.is_unfinished = false;
        let is_reference = item.get("role").is_none() && item.get("id").is_some();
        match item.read("type", string)?.unwrap_or(if is_reference {
            "item_reference"
        } else {
            "message"
        }) {
            "message" => self.message(item)?,
            "reasoning" => {
                let texts =
                    |name| item.read(name, |all| each(all, |it| object(it)?.need("text", text)));
                let all: Option<Vec<_>> = texts("content")?.filter(|all: &Vec<_>| !all.is_empty());
                // Encrypted reasoning comes from OpenAI's own models, and no other can read it.
                if let Some(texts) = all.or(texts("summary")?).filter(|all| !all.is_empty()) {
                    self.answer(|it| it.reasoning.is_none()).reasoning = Some(texts[0].clone());
                }
            }
            "function_call" => {
                let arguments = arguments(item.get("arguments"), self.parser);
                self.call(item, function_name(item)?, arguments)?;
            }
            "custom_tool_call" => {
                let input = item.read("input", text)?.unwrap_or_default();
                self.call(
                    item,
                    function_name(item)?,
                    Record::default().with(CUSTOM_INPUT, input).into(),
                )?;
            }
            "tool_search_call" => {
                let arguments = arguments(item.get("arguments"), self.parser);
                self.call(item, SEARCH_FUNCTION.into(), arguments)?;
            }
            "function_call_output" | "custom_tool_call_output" => {
                let output = item.need("output", content)?;
                self.messages.push(Message::tool_result(item.need("call_id", text)?, output));
            }
            "tool_search_output" => {
                let found = item.need("tools", |tools| self.tools.describe_found(tools))?;
                self.messages.push(Message::tool_result(item.need("call_id", text)?, found));
            }
            "additional_tools" => item.need("tools", |tools| self.tools.add_all(tools))?,
            "agent_message" => {
                self.messages.push(Message::new("user", item.need("content", content)?))
            }
            "item_reference" => {
                return Err(Fault::new(format_args!("an item reference {NO_STATE}")));
            }
            kind => return Err(unsupported("an input item", kind)),
        }
        Ok(())
    }

    fn message(&mut self, item: &Record) -> Read<()> {
        let (role, content) = (item.need("role", string)?, item.need("content", content)?);
        match role {
            "assistant" => {
                let texts: Vec<_> = content.parts.iter().map(Part::text).collect();
                self.answer(|it| it.content.parts.is_empty()).content =
                    Text::join(&texts, "").into();
                self.is_unfinished =
                    matches!(item.read("status", string)?, Some("in_progress" | "incomplete"));
            }
            "user" | "system" | "developer" => self.messages.push(Message::new(role, content)),
            _ => {
                return Err(
                    Fault::new("must be `user`, `assistant`, `system` or `developer`").at("role")
                );
            }
        }
        Ok(())
    }

    fn call(&mut self, item: &Record, name: Text, arguments: Value) -> Read<()> {
        let call = Call { id: item.need("call_id", text)?, name, arguments };
        self.answer(|_| true).calls.push(call);
        Ok(())
    }

    /// One answer's reasoning, text and calls are separate items, and make one message.
    fn answer(&mut self, has_room: impl Fn(&Message) -> bool) -> &mut Message {
        if !self.messages.last().is_some_and(|last| last.is("assistant") && has_room(last)) {
            self.messages.push(Message::new("assistant", Content::default()));
        }
        self.messages.last_mut().expect("one was just added")
    }
}

fn content(value: &Value) -> Read<Content> {
    if let Some(text) = Text::of(value) {
        return Ok(text.into());
    }
    read::items(value).map_err(|_| read::expected("a string or a list of parts", value))?;
    each(value, |part| {
        let part = object(part)?;
        match part.need("type", string)? {
            "input_text" | "output_text" | "text" => part.need("text", text).map(Part::Text),
            // Codex puts plain text in the second, for models that are not OpenAI's.
            kind @ ("refusal" | "encrypted_content") => part.need(kind, text).map(Part::Text),
            "input_image" | "input_file" if part.get("file_id").is_some() => {
                Err(Fault::new(NO_STATE).at("file_id"))
            }
            "input_image" => part.need("image_url", text).map(Part::image),
            kind => Err(unsupported("a content part", kind)),
        }
    })
}
