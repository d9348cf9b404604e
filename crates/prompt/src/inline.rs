//! Finds the reasoning that an engine with no parser for it has left in an earlier answer's text.
//!
//! Text alone cannot show whether a tag ends reasoning or is only mentioned. So reasoning is only
//! what follows an opening tag, which the router gives an answer if its prompt had that tag.

use std::borrow::Cow;
use std::sync::Arc;

use quillpath_core::offer::Reasoning;

use crate::Body;
use crate::body::Input;
use crate::chat::{Chat, Message, Part};
use crate::final_answer::{is_free, schema_of};
use crate::fit::{NO_EFFORT, SWITCHES};
use crate::json::Record;
use crate::text::Text;
use crate::whole::THOUGHT;

/// Gemma's tags for reasoning.
const CHANNEL: [&str; 2] = ["<|channel>thought", "<channel|>"];

/// Which of a chat's answers begin with reasoning.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Form {
    None,
    /// Those that begin with a tag that opens it.
    Tagged,
}

pub fn begins_with_thought(text: &str) -> bool {
    [THOUGHT, CHANNEL].iter().any(|[opening, _]| text.trim_start().starts_with(opening))
}

impl Body {
    /// Call this before the prompt is encoded.
    pub fn set_reasoning(&mut self, reasoning: Reasoning) {
        if let Some(Input::Chat(chat)) = Arc::get_mut(&mut self.content).map(|it| &mut it.input) {
            chat.reasoning = reasoning;
        }
    }

    /// The tag that a converted request's answer will lack, because its prompt ends with it.
    pub fn opening_tag(&self) -> Option<&'static str> {
        let Input::Chat(chat) = &self.content.input else { return None };
        let settings = self.content.settings.as_ref()?;
        let switch = SWITCHES.iter().find_map(|it| chat.variables.get(it)).map(|it| it.is_true());
        let thinks = switch.or(chat.reasoning_effort.as_deref().map(|it| it != NO_EFFORT));
        let is_opened = match chat.reasoning {
            Reasoning::AlwaysOpened => true,
            Reasoning::Opened => thinks != Some(false),
            Reasoning::OpenedOnRequest => thinks == Some(true),
            Reasoning::Parsed | Reasoning::Tagged => false,
        };
        // With no parser for reasoning, a grammar holds from the first token.
        let is_bound = || {
            settings.get("response_format").and_then(Record::of).and_then(schema_of).is_some()
                || settings.get("structured_outputs").is_some()
                || chat.final_answer.is_some()
                || chat.may_call() && !is_free(chat.tool_choice.as_ref())
        };
        (is_opened && !chat.continue_final_message && !is_bound()).then_some(THOUGHT[0])
    }
}

/// An engine's template that opens thoughts on request was seen to do so with both switches set.
/// vLLM makes only one of them of an effort, and an unknown template may read the other.
pub(crate) fn with_both_switches(mut chat: Cow<'_, Chat>) -> Cow<'_, Chat> {
    if chat.is_converted
        && chat.reasoning == Reasoning::OpenedOnRequest
        && chat.reasoning_effort.as_deref().is_some_and(|it| it != NO_EFFORT)
        && SWITCHES.iter().all(|it| chat.variables.get(it).is_none())
    {
        for switch in SWITCHES {
            chat.to_mut().variables.set(switch.into(), true.into());
        }
    }
    chat
}

impl Form {
    pub fn of(chat: &Chat) -> Self {
        if chat.reasoning == Reasoning::Parsed { Self::None } else { Self::Tagged }
    }

    /// The part in which an answer's reasoning ends, and after how many bytes. That is at its first
    /// closing tag, where an engine's parser would have ended it.
    pub fn find(self, message: &Message) -> Option<(usize, usize)> {
        if self == Self::None || !message.is("assistant") || message.has_reasoning() {
            return None;
        }
        let texts = || message.numbered_texts().filter(|(_, it)| !it.trim().is_empty());
        let (_, first) = texts().next()?;
        let after = |[opening, _]: [&str; 2]| first.trim_start().strip_prefix(opening);
        let tags @ [_, closing] = [THOUGHT, CHANNEL].into_iter().find(|&it| after(it).is_some())?;
        let end = texts().find_map(|(part, it)| Some((part, it.find(closing)? + closing.len())));
        // An answer may have run out within its reasoning.
        let has_run_out = after(tags).is_some_and(|it| it.starts_with('\n'));
        end.or_else(|| texts().last().filter(|_| has_run_out).map(|(part, it)| (part, it.len())))
    }

    /// An answer's reasoning, wherever that is, without its tags.
    pub fn reasoning(self, message: &Message) -> Option<Text> {
        let Some((last, end)) = self.find(message) else { return message.reasoning.clone() };
        let texts = message.numbered_texts().take_while(|&(part, _)| part <= last);
        let text =
            String::from_iter(texts.map(|(part, it)| if part == last { &it[..end] } else { it }));
        let bare = [THOUGHT, CHANNEL].iter().fold(text.trim(), |text, [opening, closing]| {
            text.trim_start_matches(opening).trim_end_matches(closing)
        });
        Some(bare.trim().into())
    }
}

impl Message {
    pub fn has_reasoning(&self) -> bool {
        self.reasoning.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// The parts that are text, with their places.
    pub fn numbered_texts(&self) -> impl Iterator<Item = (usize, &str)> {
        self.content.parts.iter().enumerate().filter_map(|(place, part)| match part {
            Part::Text(text) => Some((place, &**text)),
            _ => None,
        })
    }
}
