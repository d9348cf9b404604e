//! OpenAI's completions and chat completions, with vLLM's extra fields.

use minijinja::Value;

use super::arguments;
use crate::body::Input;
use crate::chat::{Call, Chat, Content, Message, Part, Tool};
use crate::error::Fault;
use crate::ids::bad_id;
use crate::json::read::{self, Read, each, flag, object, string, text};
use crate::json::{self, Parser, Record, Writer, Written, list, typed};
use crate::text::{Text, utf8};

/// How many prompts an engine may take `prompt` for, whether or not it can be read here. llama.cpp
/// takes any list with no bare id in it for a batch.
pub(crate) fn count_prompts(prompt: &Value) -> usize {
    let batch = read::items(prompt).ok().filter(|items| !items.iter().any(Value::is_integer));
    batch.map_or(1, |items| items.len())
}

/// A completion's `prompt`. Those of a batch are joined, so that the first decides where it goes and
/// all count as work.
pub(crate) fn prompts(prompt: &Value) -> Read<Input> {
    let ids = |value| {
        let id = |id: &Value| id.as_i64().filter(|_| id.is_integer())?.try_into().ok();
        read::items(value)?.iter().map(|item| id(item).ok_or_else(|| bad_id(item))).collect()
    };
    if let Some(text) = Text::of(prompt) {
        return Ok(Input::Text(text));
    }
    let items = read::items(prompt)
        .map_err(|_| read::expected("a string or a list of token ids", prompt))?;
    Ok(match items.first() {
        Some(first) if first.as_str().is_some() => {
            Input::Text(Text::join(&each::<_, Vec<_>>(prompt, text)?, ""))
        }
        Some(first) if read::items(first).is_ok() => {
            Input::Ids(each::<Vec<u32>, Vec<_>>(prompt, ids)?.concat())
        }
        _ => Input::Ids(ids(prompt)?),
    })
}

/// A message that cannot be read sets `fault` and is taken as its JSON. An engine may understand it,
/// and the keys of the turns before it should stay as they were.
pub(crate) fn chat(body: &Record, parser: &mut Parser, fault: &mut Option<Fault>) -> Read<Chat> {
    let mut messages = Vec::with_capacity(body.need("messages", read::items)?.len());
    let mut read = |given| {
        let read = message(object(given)?, parser).unwrap_or_else(|found| {
            fault.get_or_insert_with(|| found.at(format_args!("messages[{}]", messages.len())));
            Message::new("user", Text::from(utf8(&json::compact(given))))
        });
        // A template may get each part as an object, even one that was sent as a string.
        parser.count_objects(read.content.parts.len().saturating_sub(1));
        messages.push(read);
        Ok(())
    };
    body.need("messages", |all| each::<_, ()>(all, &mut read))?;
    let chat = Chat {
        messages,
        tools: body.read("tools", |all| each(all, |it| tool(object(it)?)))?,
        tool_choice: body.get("tool_choice").cloned(),
        documents: body.get("documents").cloned(),
        reasoning_effort: body.read("reasoning_effort", text)?,
        add_generation_prompt: body.read("add_generation_prompt", flag)?.unwrap_or(true),
        continue_final_message: body.read("continue_final_message", flag)?.unwrap_or(false),
        variables: body.read("chat_template_kwargs", object)?.cloned().unwrap_or_default(),
        is_converted: false,
        has_stray_results: false,
        reasoning: Default::default(),
        final_answer: None,
    };
    match chat.messages.is_empty() {
        true => Err(Fault::new("must not be empty").at("messages")),
        false => Ok(chat),
    }
}

fn message(given: &Record, parser: &mut Parser) -> Read<Message> {
    let mut message = Message {
        role: given.need("role", text)?,
        content: given.read("content", content)?.unwrap_or_default(),
        name: given.read("name", text)?,
        tool_call_id: given.read("tool_call_id", text)?,
        ..Message::default()
    };
    if message.is("assistant") {
        let calls = given.read("tool_calls", |all| each(all, |it| call(object(it)?, parser)))?;
        message.calls = calls.unwrap_or_default();
        message.reasoning =
            given.read("reasoning", text)?.or(given.read("reasoning_content", text)?);
        if let Some(refusal) = given.read("refusal", text)?.filter(|text| !text.is_empty())
            && message.texts().all(|text| text.is_empty())
        {
            message.content = refusal.into();
        }
    }
    Ok(message)
}

fn content(value: &Value) -> Read<Content> {
    match (Text::of(value), read::items(value)) {
        (Some(text), _) => Ok(text.into()),
        (None, Ok(_)) => each(value, part),
        _ => Err(read::expected("a string or a list of parts", value)),
    }
}

fn part(value: &Value) -> Read<Part> {
    if let Some(text) = Text::of(value) {
        return Ok(Part::Text(text));
    }
    let part = object(value)?;
    Ok(match part.read("type", string)? {
        Some("text" | "input_text" | "output_text") => Part::Text(part.need("text", text)?),
        Some("refusal") => Part::Text(part.need("refusal", text)?),
        Some("thinking") => Part::Thinking(part.need("thinking", text)?),
        Some("tool_reference") => Part::ToolReference(part.need("name", text)?),
        _ => Part::Opaque(value.clone()),
    })
}

fn call(call: &Record, parser: &mut Parser) -> Read<Call> {
    let id = call.read("id", text)?.unwrap_or_default();
    call.need("function", |function| {
        let function = object(function)?;
        // As on vLLM.
        let arguments = arguments(function.get("arguments"), parser)?
            .unwrap_or_else(|| Record::default().into());
        Ok(Call { id, name: function.need("name", text)?, arguments })
    })
}

fn tool(tool: &Record) -> Read<Tool> {
    let function = tool.need("function", |function| {
        object(function)?.need("name", string)?;
        Ok(function.clone())
    })?;
    Ok(Tool { function, defer_loading: tool.read("defer_loading", flag)? })
}

/// Writes the chat completion that [`chat`] reads back as `chat`.
pub(crate) fn write_chat(out: &mut Writer, chat: &Chat, settings: &Record) -> Written {
    let tools = chat.tools.as_ref().map(|tools| list(tools.iter().map(tool_entry)));
    let variables = (!chat.variables.fields().is_empty()).then(|| chat.variables.clone());
    let mut fields = (settings.clone().with_some("tools", tools))
        .with_some("tool_choice", chat.tool_choice.clone())
        .with_some("reasoning_effort", chat.reasoning_effort.as_ref())
        .with_some("chat_template_kwargs", variables);
    if chat.continue_final_message {
        fields = fields.with("add_generation_prompt", false).with("continue_final_message", true);
    }
    out.object(|out| {
        out.fields(&fields)?;
        out.key("messages")?
            .list(&chat.messages, |out, it| out.object(|out| write_message(out, it)))
    })
}

pub(crate) fn tool_entry(tool: &Tool) -> Record {
    typed("function").with("function", tool.function.clone())
}

pub(crate) fn write_content(out: &mut Writer, message: &Message) -> Written {
    out.key("content")?;
    match &message.content.parts[..] {
        [] => out.string(""),
        [Part::Text(text)] if !message.content.is_list => out.string(text),
        parts => out.list(parts, |out, part| match part {
            Part::Opaque(part) => out.value(part),
            _ => out.object(|out| out.fields(&part.to_record())),
        }),
    }
}

fn write_message(out: &mut Writer, message: &Message) -> Written {
    out.key("role")?.string(&message.role)?;
    write_content(out, message)?;
    // Every engine knows this name for reasoning. Only some know `reasoning`.
    for (name, text) in
        [("reasoning_content", &message.reasoning), ("tool_call_id", &message.tool_call_id)]
    {
        text.iter().try_for_each(|text| out.key(name)?.string(text))?;
    }
    if !message.calls.is_empty() {
        out.key("tool_calls")?
            .list(&message.calls, |out, it| out.object(|out| write_call(out, it)))?;
    }
    Ok(())
}

fn write_call(out: &mut Writer, call: &Call) -> Written {
    out.key("type")?.string("function")?;
    out.key("id")?.string(&call.id)?;
    out.key("function")?.object(|out| {
        out.key("name")?.string(&call.name)?;
        out.key("arguments")?.string(utf8(&json::compact(&call.arguments)))
    })
}
