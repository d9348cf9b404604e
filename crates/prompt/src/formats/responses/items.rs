//! The `input` of a Responses request.

use minijinja::Value;

use super::tools::{CUSTOM_INPUT, SEARCH_FUNCTION, Tools, function_name};
use super::{NO_STATE, format};
use crate::chat::{Call, Content, Message, Part};
use crate::error::Fault;
use crate::formats::conversation::Conversation;
use crate::formats::echoes::unpack_reasoning;
use crate::formats::{arguments, direct_caller, object_with, off, one_of, only, unsupported};
use crate::json::read::{self, Read, each, object, string, text};
use crate::json::{Parser, Record};
use crate::text::Text;

/// Any item may have these, which no model is shown. The last is Codex's.
const LABELS: &[&str] = &["type", "id", "status", "internal_chat_message_metadata_passthrough"];

pub(super) struct Reader<'a> {
    pub conversation: Conversation,
    pub tools: Tools,
    /// The request's, until an item updates them.
    pub effort: Option<Text>,
    pub format: Option<Record>,
    /// Whether the last item is an answer that the model is to go on with.
    pub is_unfinished: bool,
    /// What later items add to an answer's reasoning, with that answer's place. It is joined once.
    thoughts: Vec<(usize, Text)>,
    parser: &'a mut Parser,
}

impl<'a> Reader<'a> {
    pub fn new(parser: &'a mut Parser) -> Self {
        let (conversation, tools, effort, format, thoughts) = Default::default();
        Self { conversation, tools, effort, format, is_unfinished: false, thoughts, parser }
    }

    pub fn input(&mut self, input: &Value) -> Read<()> {
        match (Text::of(input), read::items(input)) {
            (Some(text), _) => self.conversation.push(Message::new("user", text)),
            (None, Ok(items)) => {
                let mut left = items.len();
                each(input, |item| {
                    left -= 1;
                    self.item(object(item)?, left == 0)
                })?
            }
            _ => return Err(read::expected("a string or a list of items", input)),
        }
        for later in self.thoughts.chunk_by(|one, next| one.0 == next.0) {
            let first = &mut self.conversation.messages[later[0].0].reasoning;
            *first = Some(Text::join(first.iter().chain(later.iter().map(|it| &it.1)), ""));
        }
        match self.conversation.messages.is_empty() && self.conversation.instructions.is_empty() {
            true => Err(Fault::new("must not be empty")),
            false => Ok(()),
        }
    }

    fn item(&mut self, item: &Record, is_last: bool) -> Read<()> {
        let with = |known: &[&str]| only(item, &[LABELS, known]);
        let is_reference = item.get("role").is_none() && item.get("id").is_some();
        let implied = if is_reference { "item_reference" } else { "message" };
        match item.read("type", string)?.unwrap_or(implied) {
            // A `phase` is OpenAI's label for an answer, and the order of items says as much.
            "message" => self.message(with(&["role", "content", "phase"])?, is_last),
            "reasoning" => self.reasoning(with(&["content", "summary", "encrypted_content"])?),
            "function_call" => {
                // OpenAI's SDK adds `parsed_arguments` to what it returns.
                with(&[
                    "call_id",
                    "name",
                    "namespace",
                    "caller",
                    "async",
                    "arguments",
                    "parsed_arguments",
                ])?;
                let arguments = whole_arguments(item, self.parser)?;
                self.call(item, function_name(item)?, arguments)
            }
            "custom_tool_call" => {
                with(&["call_id", "name", "namespace", "caller", "async", "input"])?;
                let input = item.read("input", text)?.unwrap_or_default();
                self.call(
                    item,
                    function_name(item)?,
                    Record::default().with(CUSTOM_INPUT, input).into(),
                )
            }
            // The calls that this server returns have a `name`.
            "tool_search_call" => {
                with(&["call_id", "execution", "arguments", "name"])?;
                let arguments = whole_arguments(item, self.parser)?;
                self.call(item, SEARCH_FUNCTION.into(), arguments)
            }
            "function_call_output" | "custom_tool_call_output" => {
                self.output(with(&["call_id", "name", "namespace", "caller", "output"])?)
            }
            // They join the list of tools, since engines drop calls of any other.
            "tool_search_output" => {
                with(&["call_id", "execution", "tools"])?;
                let found = item.need("tools", |tools| self.tools.add_all(tools))?;
                let found = found.into_iter().map(Part::ToolReference);
                item.need("call_id", text).map(|id| self.conversation.tool_result(id, found))
            }
            "additional_tools" => {
                with(&["role", "tools"])?.need("tools", |tools| self.tools.add_all(tools)).map(drop)
            }
            "agent_message" => {
                let party = |name| Ok(item.read(name, string)?.unwrap_or("an agent"));
                let heading = format!("From {} to {}:", party("author")?, party("recipient")?);
                let content =
                    with(&["author", "recipient", "content"])?.need("content", content)?;
                self.quote(heading, content);
                Ok(())
            }
            "configuration_update" => self.update(with(&["reasoning", "text"])?),
            "item_reference" => Err(Fault::new(format_args!("an `item_reference` {NO_STATE}"))),
            kind => Err(unsupported("an input item", kind)),
        }
    }

    fn message(&mut self, item: &Record, is_last: bool) -> Read<()> {
        match item.need("role", string)? {
            "user" => self.conversation.push(Message::new("user", item.need("content", content)?)),
            "assistant" => {
                let text = item.need("content", |it| plain_text(it, ""))?;
                let status = item.read("status", string)?;
                let is_unfinished = is_last && matches!(status, Some("in_progress" | "incomplete"));
                // Nothing may come between calls and their results. But a prompt ends with the text
                // that is to be continued, and would lose the calls of the same message.
                let Message { content, .. } = self.answer(|it| match it.calls.is_empty() {
                    true => it.content.parts.is_empty(),
                    false => !is_unfinished,
                });
                content.parts.push(Part::Text(text));
                content.is_list = content.parts.len() > 1;
                self.is_unfinished = is_unfinished;
            }
            // Few templates know the second role, and SGLang passes it to them as it is.
            "system" | "developer" => {
                self.conversation.instruct(item.need("content", |it| plain_text(it, "\n"))?)
            }
            _ => {
                return Err(
                    Fault::new("must be `user`, `assistant`, `system` or `developer`").at("role")
                );
            }
        }
        Ok(())
    }

    fn reasoning(&mut self, item: &Record) -> Read<()> {
        let texts = |name| {
            let part = |part| object_with(part, &["type", "text"])?.need("text", text);
            Ok(item.read(name, |all| each::<_, Vec<_>>(all, part))?.filter(|all| !all.is_empty()))
        };
        let packed = || Some(vec![unpack_reasoning(item.get("encrypted_content")?.as_str()?)?]);
        if let Some(texts) = texts("content")?.or_else(packed).or(texts("summary")?) {
            let answer = self.answer(|it| it.reasoning.is_none() || !it.calls.is_empty());
            let text = Text::join(&texts, "\n\n");
            match answer.reasoning {
                None => answer.reasoning = Some(text),
                Some(_) => self.thoughts.push((self.conversation.messages.len() - 1, text)),
            }
        }
        Ok(())
    }

    fn call(&mut self, item: &Record, name: Text, arguments: Value) -> Read<()> {
        item.read("caller", direct_caller)?;
        item.read("async", off)?;
        let call = Call { id: item.need("call_id", text)?, name, arguments };
        self.answer(|_| true).calls.push(call);
        Ok(())
    }

    fn output(&mut self, item: &Record) -> Read<()> {
        item.read("caller", direct_caller)?;
        let output = item.need("output", content)?;
        match (item.get("call_id"), item.get("name")) {
            // Templates take a tool's message only after its call.
            (None, Some(_)) => self.quote(format!("From `{}`:", &*function_name(item)?), output),
            _ => self.conversation.tool_result(item.need("call_id", text)?, output.parts),
        }
        Ok(())
    }

    fn update(&mut self, item: &Record) -> Read<()> {
        let effort =
            item.read("reasoning", |it| object_with(it, &["effort"])?.read("effort", text))?;
        self.effort = effort.flatten().or(self.effort.take());
        let format =
            item.read("text", |it| object_with(it, &["format"])?.need("format", format))?;
        self.format = format.or(self.format.take());
        Ok(())
    }

    /// Has the user pass on what someone else said.
    fn quote(&mut self, heading: String, content: Content) {
        let parts = [Part::Text(heading.into())].into_iter().chain(content.parts);
        self.conversation.push(Message::new("user", Content::from_iter(parts)));
    }

    /// One answer's reasoning, text and calls are separate items, and make one message.
    fn answer(&mut self, has_room: impl Fn(&Message) -> bool) -> &mut Message {
        if !self.conversation.messages.last().is_some_and(|it| it.is("assistant") && has_room(it)) {
            self.conversation.push(Message::new("assistant", Content::default()));
        }
        self.conversation.messages.last_mut().expect("one was just added")
    }
}

fn plain_text(value: &Value, separator: &str) -> Read<Text> {
    let parts = content(value)?.parts;
    if parts.iter().any(|part| matches!(part, Part::Opaque(_))) {
        return Err(Fault::new("an `input_image` must come from the user or a tool"));
    }
    Ok(Text::join(
        &Vec::from_iter(parts.iter().map(Part::text).filter(|it| !it.is_empty())),
        separator,
    ))
}

fn content(value: &Value) -> Read<Content> {
    if let Some(text) = Text::of(value) {
        return Ok(text.into());
    }
    read::items(value).map_err(|_| read::expected("a string or a list of parts", value))?;
    each(value, |value| part(object(value)?))
}

fn part(part: &Record) -> Read<Part> {
    let with = |known: &[&str]| only(part, &[&["type", "prompt_cache_breakpoint"], known]);
    match part.need("type", string)? {
        // The others only describe the text. OpenAI's SDK adds `parsed` to what it returns.
        "input_text" | "output_text" | "text" => {
            with(&["text", "annotations", "logprobs", "parsed"])?.need("text", text).map(Part::Text)
        }
        // Codex puts plain text in the second, for models that are not OpenAI's.
        kind @ ("refusal" | "encrypted_content") => with(&[kind])?.need(kind, text).map(Part::Text),
        "input_image" if part.get("file_id").is_some() => Err(Fault::new(NO_STATE).at("file_id")),
        "input_image" => {
            let detail = part.read("detail", one_of(&["auto", "low", "high", "original"]))?;
            // A chat knows no more detail than `high`.
            let detail = detail.map(|it| if it == "original" { "high" } else { it });
            Ok(Part::image(with(&["image_url", "detail"])?.need("image_url", text)?, detail))
        }
        kind => Err(unsupported("a content part", kind)),
    }
}

/// Engines take only an object, so anything else is wrapped as the Messages API does it.
fn whole_arguments(call: &Record, parser: &mut Parser) -> Read<Value> {
    let given = call.get("arguments").filter(|given| given.as_str() != Some(""));
    Ok(arguments(given, parser)?
        .unwrap_or_else(|| Record::default().with_some("INVALID_JSON", given.cloned()).into()))
}
