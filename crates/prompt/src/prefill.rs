//! Ending a prompt inside its last message, as Hugging Face does.
//!
//! The message's own text cannot show where it ends, since the markers after it may hold that text
//! too. So a tag is put after it, and the rendered chat is cut there.

use minijinja::Value;

use crate::body::Input;
use crate::json::{Record, list, read};
use crate::text::Text;
use crate::whole::THOUGHT;
use crate::{BadRequest, Body, Dialect};

/// Its last character shows whether the template trims messages.
const TAG: &str = "CONTINUE_FINAL_MESSAGE_TAG ";

/// The text that is to be continued.
pub(crate) struct Prefill(Text);

impl Prefill {
    /// Tags the last message among a template's variables.
    pub fn tag(variables: &mut Record) -> Result<Self, BadRequest> {
        let mut prefill = None;
        let mut tagged = |text: Text| format!("{}{TAG}", &**prefill.insert(text)).into();
        let messages = variables.get("messages").and_then(|messages| {
            with_last(messages, "content", |content| match Text::of(content) {
                Some(text) => Some(tagged(text)),
                None => with_last(content, "text", |text| Text::of(text).map(&mut tagged)),
            })
        });
        let (messages, text) = messages.zip(prefill).ok_or_else(|| refusal("has no text"))?;
        variables.set("messages".into(), messages);
        Ok(Self(text))
    }

    /// Where the prompt ends in the rendered chat.
    pub fn end_in(&self, text: &str) -> Result<usize, BadRequest> {
        let tag = text.rfind(TAG.trim_end()).filter(|_| text.contains(self.0.trim()));
        let (before, rest) =
            text.split_at(tag.ok_or_else(|| refusal("is dropped by the template"))?);
        Ok(if rest.starts_with(TAG) { before.len() } else { before.trim_end().len() })
    }
}

/// A list of records in which the last that has `field` has it changed.
fn with_last(
    records: &Value,
    field: &str,
    change: impl FnOnce(&Value) -> Option<Value>,
) -> Option<Value> {
    let mut records = read::items(records).ok()?.to_vec();
    let last =
        records.iter_mut().rfind(|it| Record::of(it).is_some_and(|it| it.get(field).is_some()))?;
    let record = Record::of(last)?;
    *last = record.clone().with(field, change(record.get(field)?)?).into();
    Some(list(records))
}

fn refusal(problem: &str) -> BadRequest {
    BadRequest::field("continue_final_message", format_args!("the final message {problem}"))
}

impl Body {
    /// Whether a converted request gives its answer an opening that is not within reasoning, and the
    /// engine may not notice that. llama.cpp's parser reads the opening too.
    pub fn continues_text(&self) -> bool {
        let Input::Chat(chat) = &self.content.input else { return false };
        let is_unseen = chat.is_converted && self.dialect != Dialect::LlamaCpp;
        let last = chat.messages.last().filter(|_| is_unseen && chat.continue_final_message);
        let [opening, closing] = THOUGHT;
        let text = last.and_then(|it| it.texts().last());
        text.is_some_and(|it| !it.trim().is_empty() && it.rfind(opening) <= it.rfind(closing))
    }

    /// The opening that a converted request gives its answer, if the engine's response will repeat
    /// it. llama.cpp's does, unless it is streamed.
    pub fn repeated_prefill(&self) -> Option<String> {
        let Input::Chat(chat) = &self.content.input else { return None };
        let is_streamed = self.stream || self.leaves_stops_to_router();
        let is_repeated = self.dialect == Dialect::LlamaCpp && !is_streamed;
        let last = chat.messages.last().filter(|_| is_repeated && chat.continue_final_message)?;
        Some(last.texts().last()?.to_string())
    }
}
