//! Keeps a template from cutting an answer at a tag that the answer only mentions.
//!
//! Templates drop the reasoning of earlier turns by splitting their text at its tags.

use std::borrow::Cow;
use std::collections::BTreeSet;

use regex_lite::Regex;

use crate::chat::{Chat, Message, Part};
use crate::text::Text;
use crate::whole::{THOUGHT, quotes_thinking_tag};

pub(crate) struct Tags {
    /// Whether the template looks for the tag that ends reasoning.
    reads_thoughts: bool,
    /// Those at which it cuts even an answer that has reasoning of its own.
    cutting: BTreeSet<String>,
}

/// This suits a template that the router does not have. The tag is Gemma's.
impl Default for Tags {
    fn default() -> Self {
        Self { reads_thoughts: true, cutting: ["<|channel>".to_owned()].into() }
    }
}

impl Tags {
    pub fn probe(source: &str, render: impl Fn(&Chat) -> Option<String>) -> Self {
        let keeps = |tag: &str| {
            let (question, text) = (Message::new("user", Text::from("?")), format!("a{tag}b"));
            let mut answer = Message::new("assistant", Text::from(&*text));
            answer.reasoning = (tag == THOUGHT[1]).then(|| "\n".into());
            render(&Chat::new(vec![question.clone(), answer, question]))
                .map(|it| it.contains(&text))
        };
        let pattern = Regex::new(r#"<[^\s<>'"{}\\]{2,30}>"#).expect("the pattern is valid");
        let mut cutting: BTreeSet<_> =
            pattern.find_iter(source).map(|it| it.as_str().to_owned()).collect();
        cutting.retain(|tag| keeps("<plain>") == Some(true) && keeps(tag) == Some(false));
        Self { reads_thoughts: source.contains(THOUGHT[1]), cutting }
    }

    /// Templates look for reasoning in an answer's text only if it has none of its own, so a blank
    /// one is enough for most. For the others, a backslash goes into the tag.
    pub fn guard(&self, chat: &mut Cow<Chat>) {
        let has_reasoning = |it: &Message| it.reasoning.as_ref().is_some_and(|it| !it.is_empty());
        for place in 0..chat.messages.len().saturating_sub(chat.continue_final_message.into()) {
            let message = &chat.messages[place];
            if !message.is("assistant") {
                continue;
            }
            let is_apart = has_reasoning(message);
            let is_cut = |text: &str| self.is_cut(text, is_apart);
            let is_escaped = message.texts().any(|it| is_cut(&it));
            if self.reads_thoughts
                && !is_apart
                && message.texts().any(|it| quotes_thinking_tag(&it))
            {
                chat.to_mut().messages[place].reasoning = Some("\n".into());
            }
            if is_escaped {
                for part in &mut chat.to_mut().messages[place].content.parts {
                    if let Part::Text(text) = part
                        && is_cut(text)
                    {
                        *text = escaped(text, self.cutting.iter().map(|it| &**it), r"<\");
                    }
                }
            }
        }
    }

    /// Whether it would be cut at a tag that does not enclose reasoning.
    fn is_cut(&self, text: &str, is_reasoning_apart: bool) -> bool {
        let opens_with = |tag: &str| text.trim_start().starts_with(tag);
        let is_inline =
            || !is_reasoning_apart && text.contains(THOUGHT[1]) && !quotes_thinking_tag(text);
        self.cutting.iter().any(|tag| text.contains(&**tag))
            && !self.cutting.iter().map(|it| &**it).chain([THOUGHT[0]]).any(opens_with)
            && !is_inline()
    }

    /// JSON of the same meaning, which can be put into an answer's text.
    pub fn guard_json(&self, json: &str) -> Text {
        let thought = self.reads_thoughts.then_some(THOUGHT[1]);
        escaped(json, self.cutting.iter().map(|it| &**it).chain(thought), r"\u003c")
    }
}

fn escaped<'a>(text: &str, tags: impl Iterator<Item = &'a str>, opening: &str) -> Text {
    tags.fold(text.to_owned(), |text, tag| text.replace(tag, &tag.replacen('<', opening, 1))).into()
}
