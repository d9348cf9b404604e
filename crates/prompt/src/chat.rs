//! The one chat request that every format is read into.

use std::hash::{Hash, Hasher};

use minijinja::Value;
use quillpath_core::offer::Reasoning;
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use crate::body::{Body, Input};
use crate::json::{self, Record};
use crate::text::Text;
use crate::{BadRequest, FinalAnswer};

/// Claude Code opens its system prompt with such a line, which is different in every request.
const BILLING_LINE: &str = "x-anthropic-billing-header";

#[derive(Clone, Default)]
pub(crate) struct Chat {
    pub messages: Vec<Message>,
    pub tools: Option<Vec<Tool>>,
    /// As a chat completion spells it.
    pub tool_choice: Option<Value>,
    pub documents: Option<Value>,
    pub reasoning_effort: Option<Text>,
    pub add_generation_prompt: bool,
    pub continue_final_message: bool,
    /// `chat_template_kwargs`.
    pub variables: Record,
    /// Whether it came in another format, and so may be rearranged to suit the template.
    pub is_converted: bool,
    /// Whether it was converted with a result that answers none of the calls just before it.
    pub has_stray_results: bool,
    /// Where the engine that it is written for leaves reasoning.
    pub reasoning: Reasoning,
    /// The function that stands for a format, if the model may also call tools.
    pub final_answer: Option<(FinalAnswer, Tool)>,
}

#[derive(Clone, Default)]
pub(crate) struct Message {
    pub role: Text,
    pub content: Content,
    pub calls: Vec<Call>,
    pub reasoning: Option<Text>,
    pub name: Option<Text>,
    pub tool_call_id: Option<Text>,
}

#[derive(Clone, Default)]
pub(crate) struct Content {
    /// A string is one part, and null is none.
    pub parts: SmallVec<[Part; 1]>,
    pub is_list: bool,
}

#[derive(Clone)]
pub(crate) enum Part {
    Text(Text),
    Thinking(Text),
    /// The name of a tool whose definition the template is to print.
    ToolReference(Text),
    /// An image or anything else that only an engine can turn into tokens, as a chat spells it.
    Opaque(Value),
}

/// A call that the assistant made.
#[derive(Clone)]
pub(crate) struct Call {
    pub id: Text,
    pub name: Text,
    /// An object.
    pub arguments: Value,
}

#[derive(Clone)]
pub(crate) struct Tool {
    /// An object with a `name`, in the order that it was sent in.
    pub function: Value,
    pub defer_loading: Option<bool>,
}

impl Body {
    /// Refuses a chat that requires a call, for an engine that would answer in text.
    pub fn check_no_call_is_forced(&self) -> Result<(), BadRequest> {
        let Input::Chat(chat) = &self.content.input else { return Ok(()) };
        match chat.tool_choice.as_ref().map(Value::as_str) {
            _ if chat.final_answer.is_some() => Err(BadRequest::new(
                "this model's engine cannot have both `tools` and a `format` or `response_format`, \
                 since its chat template has no calls: leave one out",
            )),
            None | Some(Some("auto" | "none")) => Ok(()),
            _ => Err(BadRequest::field(
                "tool_choice",
                "this model's engine cannot force a call, since its chat template has none",
            )),
        }
    }

    /// How many parts of it only an engine can turn into tokens, such as images.
    pub fn opaque_parts(&self) -> usize {
        let Input::Chat(chat) = &self.content.input else { return 0 };
        let parts = chat.messages.iter().flat_map(|it| &it.content.parts);
        parts.filter(|it| matches!(it, Part::Opaque(_))).count()
    }
}

impl Chat {
    pub fn new(messages: Vec<Message>) -> Self {
        Self { messages, add_generation_prompt: true, ..Self::default() }
    }

    /// A hash of the user's first message.
    pub fn first_question(&self) -> Option<u64> {
        let parts = &self.messages.iter().find(|it| it.is("user"))?.content.parts;
        parts.iter().fold(None, |hash, part| match part {
            Part::Text(text) if !text.is_empty() => {
                Some(xxh3_64_with_seed(text.as_bytes(), hash.unwrap_or(0)))
            }
            _ => hash,
        })
    }

    pub fn may_call(&self) -> bool {
        self.tools.is_some() && self.tool_choice.as_ref().and_then(Value::as_str) != Some("none")
    }

    /// The first part that only an engine can read, and the position of its message.
    pub fn first_opaque_part(&self) -> Option<(usize, &Value)> {
        self.messages.iter().enumerate().find_map(|(position, message)| {
            message.content.parts.iter().find_map(|part| match part {
                Part::Opaque(value) => Some((position, value)),
                _ => None,
            })
        })
    }

    /// Stands in for a template's text. As with that, a session's later turns only add to it.
    pub fn outline(&self) -> Vec<u8> {
        let mut text = Vec::new();
        let mut line = |bytes: &[u8]| [bytes, b"\n"].map(|bytes| text.extend_from_slice(bytes));
        for tool in self.tools.iter().flatten() {
            line(&json::compact(&tool.function));
        }
        for message in &self.messages {
            line(message.role.as_bytes());
            for text in message.reasoning.iter().cloned().chain(message.texts()) {
                line(text.as_bytes());
            }
            for call in &message.calls {
                line(call.name.as_bytes());
                line(&json::compact(&call.arguments));
            }
        }
        text
    }
}

impl Message {
    pub fn new(role: &str, content: impl Into<Content>) -> Self {
        Self { role: role.into(), content: content.into(), ..Self::default() }
    }

    pub fn tool_result(call_id: Text, content: impl Into<Content>) -> Self {
        Self { tool_call_id: Some(call_id), ..Self::new("tool", content) }
    }

    pub fn is(&self, role: &str) -> bool {
        *self.role == *role
    }

    pub fn has_references(&self) -> bool {
        self.content.parts.iter().any(|part| matches!(part, Part::ToolReference(_)))
    }

    /// The text of each part, without Claude Code's changing line.
    pub fn texts(&self) -> impl Iterator<Item = Text> {
        let (texts, is_system) = (self.content.parts.iter().map(Part::text), self.is("system"));
        texts
            .filter_map(move |text| if is_system { without_billing_line(text) } else { Some(text) })
    }
}

/// It is none if that line is all there is.
pub(crate) fn without_billing_line(text: Text) -> Option<Text> {
    if !text.starts_with(BILLING_LINE) {
        return Some(text);
    }
    text.split_once('\n').map(|(_, rest)| rest).filter(|rest| !rest.is_empty()).map(Text::from)
}

impl Tool {
    /// Whether a template may leave it out until a search has found it.
    pub fn is_deferred(&self) -> bool {
        let given = Record::of(&self.function).and_then(|it| it.get("defer_loading"));
        given.is_some_and(Value::is_true) || self.defer_loading == Some(true)
    }

    pub fn set_description(&mut self, change: impl FnOnce(Option<Text>) -> Text) {
        let Some(given) = Record::of(&self.function) else { return };
        let description = change(given.get("description").and_then(Text::of));
        let function = (Record::default().with_fields(given, &["name"]))
            .with("description", description)
            .with_fields(given, &["parameters", "strict", "defer_loading"]);
        self.function = function.into();
    }
}

impl From<Text> for Content {
    fn from(text: Text) -> Self {
        Self { parts: smallvec![Part::Text(text)], is_list: false }
    }
}

impl FromIterator<Part> for Content {
    fn from_iter<I: IntoIterator<Item = Part>>(parts: I) -> Self {
        Self { parts: parts.into_iter().collect(), is_list: true }
    }
}

impl Part {
    pub fn image(url: Text, detail: Option<&str>) -> Self {
        let image = Record::default().with("url", url).with_some("detail", detail);
        Self::Opaque(json::typed("image_url").with("image_url", image).into())
    }

    /// As a template takes it.
    pub fn to_record(&self) -> Record {
        match self {
            Self::ToolReference(name) => json::typed("tool_reference").with("name", name),
            _ => json::typed("text").with("text", self.text()),
        }
    }

    /// An opaque part gives a hash of itself, so that prompts with different images differ.
    pub fn text(&self) -> Text {
        match self {
            Self::Text(text) | Self::Thinking(text) | Self::ToolReference(text) => text.clone(),
            Self::Opaque(part) => {
                let mut hash = Xxh3Default::new();
                // Clients move this marker to the latest message on every turn.
                let fields = Record::of(part).into_iter().flat_map(Record::fields);
                fields
                    .filter(|(name, _)| &**name != "cache_control")
                    .for_each(|(_, value)| value.hash(&mut hash));
                format!("<{:016x}>", hash.finish()).into()
            }
        }
    }
}
