//! A chat request's messages and tools, and the shape in which vLLM hands them to a template.
//!
//! A router's tokens must equal an engine's, or its block keys name nothing that the engine holds.

use std::borrow::Cow;
use std::fmt;

use minijinja::Value;
use minijinja::value::ValueKind;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Map;
use smallvec::{SmallVec, smallvec};

use crate::json::{Json, Record, with_field};
use crate::text::Text;

#[derive(Default)]
pub(crate) struct Chat {
    pub messages: Vec<Message>,
    pub tools: Option<Vec<Tool>>,
    pub documents: Option<Value>,
    pub reasoning_effort: Option<String>,
    pub add_generation_prompt: bool,
    pub continue_final_message: bool,
    /// `chat_template_kwargs`.
    pub variables: Map<String, serde_json::Value>,
}

/// How a template wants a message's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ContentFormat {
    Text,
    Parts,
}

#[derive(Clone, Deserialize)]
#[serde(expecting = "a message with `role` and `content`")]
pub(crate) struct Message {
    role: Text,
    #[serde(default)]
    pub content: Content,
    name: Option<Text>,
    tool_calls: Option<Vec<ToolCall>>,
    tool_call_id: Option<Text>,
    reasoning: Option<Text>,
    reasoning_content: Option<Text>,
}

impl Chat {
    /// For a template that does not know the `developer` role: if it is used, it counts as
    /// `system`, and all system messages become one at the start.
    pub fn without_developer_role(&self) -> Cow<'_, [Message]> {
        if self.messages.iter().all(|message| &*message.role != "developer") {
            return Cow::Borrowed(&self.messages);
        }
        let instructs = |message: &Message| matches!(&*message.role, "developer" | "system");
        let (system, others): (Vec<_>, Vec<_>) = self.messages.iter().cloned().partition(instructs);
        let mut first = Message { role: "system".into(), ..system[0].clone() };
        if self.messages[1..].iter().any(instructs) {
            let texts = system.iter().map(|message| message.content.0.join("\n"));
            let texts: Vec<_> = texts.filter(|text| !text.is_empty()).collect();
            first.content = Content(smallvec![texts.join("\n\n").as_str().into()]);
        }
        std::iter::once(first).chain(others).collect()
    }
}

impl Message {
    pub fn to_value(&self, format: ContentFormat) -> Value {
        let mut fields: SmallVec<_> =
            smallvec![("role", (&self.role).into()), ("content", self.content.to_value(format))];
        if &*self.role == "assistant" {
            if let Some(calls) = self.tool_calls.as_ref().filter(|calls| !calls.is_empty()) {
                fields.push(("tool_calls", calls.iter().map(|call| &call.0).collect()));
            }
            if let Some(text) = self.reasoning.as_ref().or(self.reasoning_content.as_ref()) {
                fields.extend([("reasoning", text.into()), ("reasoning_content", text.into())]);
            }
        }
        if let Some(id) = self.tool_call_id.as_ref().filter(|_| &*self.role == "tool") {
            fields.push(("tool_call_id", id.into()));
        }
        fields.extend(self.name.iter().map(|name| ("name", name.into())));
        Value::from_object(Record(fields))
    }
}

/// The text parts of a message. A string is one part, and null is none.
#[derive(Clone, Default)]
pub(crate) struct Content(pub SmallVec<[Text; 1]>);

impl Content {
    fn to_value(&self, format: ContentFormat) -> Value {
        let part = |text: &Text| {
            Value::from_object(Record(smallvec![("type", "text".into()), ("text", text.into())]))
        };
        match (format, &self.0[..]) {
            (ContentFormat::Text, [text]) => text.into(),
            (ContentFormat::Text, parts) => parts.join("\n").into(),
            (ContentFormat::Parts, parts) => parts.iter().map(part).collect(),
        }
    }
}

#[derive(Deserialize)]
#[serde(expecting = "a content part with `type` and `text`")]
struct Part {
    #[serde(rename = "type")]
    kind: Text,
    #[serde(alias = "refusal", alias = "thinking")]
    text: Option<Text>,
}

impl<'de> Deserialize<'de> for Content {
    fn deserialize<D: Deserializer<'de>>(parser: D) -> Result<Self, D::Error> {
        parser.deserialize_any(ContentVisitor)
    }
}

struct ContentVisitor;

impl<'de> Visitor<'de> for ContentVisitor {
    type Value = Content;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a string, a list of text parts or null")
    }

    fn visit_unit<E>(self) -> Result<Content, E> {
        Ok(Content::default())
    }

    fn visit_str<E>(self, text: &str) -> Result<Content, E> {
        Ok(Content(smallvec![text.into()]))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Content, A::Error> {
        let mut texts = SmallVec::new();
        while let Some(Part { kind, text }) = parts.next_element()? {
            if !matches!(&*kind, "text" | "input_text" | "output_text" | "refusal" | "thinking") {
                let problem = format!("only text is supported, not a part of type `{}`", &*kind);
                return Err(de::Error::custom(problem));
            }
            texts.push(text.ok_or_else(|| de::Error::missing_field("text"))?);
        }
        Ok(Content(texts))
    }
}

/// A call that the assistant made. Its arguments arrive as a string of JSON, and templates expect
/// them parsed.
#[derive(Clone, Deserialize)]
#[serde(try_from = "Json")]
struct ToolCall(Value);

impl TryFrom<Json> for ToolCall {
    type Error = String;

    fn try_from(Json(call): Json) -> Result<Self, String> {
        let function = call.get_attr("function").ok().filter(|it| it.kind() == ValueKind::Map);
        let function = function.ok_or("a tool call needs a `function` object")?;
        let given = function.get_attr("arguments").unwrap_or_default();
        let json = match given.as_str() {
            Some("") => "{}",
            Some(json) => json,
            None if given.is_none() || given.is_undefined() => "{}",
            None => return Ok(Self(call)),
        };
        let Json(arguments) = serde_json::from_str(json)
            .map_err(|error| format!("`function.arguments` is not valid JSON ({error})"))?;
        Ok(Self(with_field(&call, "function", with_field(&function, "arguments", arguments))))
    }
}

/// A tool on offer. Templates print it as JSON, so the order of its fields matters.
#[derive(Clone, Deserialize)]
#[serde(expecting = "a tool with a `function`")]
pub(crate) struct Tool {
    function: Function,
}

#[derive(Clone, Deserialize)]
#[serde(expecting = "a function with a `name`")]
struct Function {
    name: Text,
    description: Option<Text>,
    parameters: Option<Json>,
}

impl Tool {
    pub fn to_value(&self) -> Value {
        let Function { name, description, parameters } = &self.function;
        let function = Value::from_object(Record(smallvec![
            ("name", name.into()),
            ("description", description.as_ref().into()),
            ("parameters", parameters.clone().map(|json| json.0).into()),
        ]));
        Value::from_object(Record(smallvec![("type", "function".into()), ("function", function)]))
    }
}
