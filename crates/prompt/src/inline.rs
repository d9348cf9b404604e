//! Finds the reasoning that an engine with no parser for it has left in an earlier answer's text.
//!
//! Text alone cannot show whether a tag ends reasoning or is only mentioned, so this goes by what
//! the engine has said of itself.

use std::sync::Arc;

use quillpath_core::offer::Reasoning;

use crate::Body;
use crate::body::Input;
use crate::chat::{Chat, Message, Part};
use crate::fit::{NO_EFFORT, SWITCHES};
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
    /// Also those that have a closing tag, since their prompts had the opening one.
    Opened,
}

impl Body {
    /// Call this before the prompt is encoded.
    pub fn set_reasoning(&mut self, reasoning: Reasoning) {
        if let Some(Input::Chat(chat)) = Arc::get_mut(&mut self.content).map(|it| &mut it.input) {
            chat.reasoning = reasoning;
        }
    }
}

impl Form {
    pub fn of(chat: &Chat) -> Self {
        let switch = SWITCHES.iter().find_map(|it| chat.variables.get(it)).map(|it| it.is_true());
        let thinks = switch.or(chat.reasoning_effort.as_deref().map(|it| it != NO_EFFORT));
        match (chat.reasoning, thinks) {
            (Reasoning::Parsed, _) => Self::None,
            (Reasoning::AlwaysOpened, _)
            | (Reasoning::Opened, None | Some(true))
            | (Reasoning::OpenedOnRequest, Some(true)) => Self::Opened,
            _ => Self::Tagged,
        }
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
        let tags = [THOUGHT, CHANNEL].into_iter().find(|&it| after(it).is_some());
        let tags @ [_, closing] = tags.or((self == Self::Opened).then_some(THOUGHT))?;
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
