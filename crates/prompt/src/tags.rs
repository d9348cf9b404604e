//! Keeps a template from cutting an answer at a tag that the answer only mentions.
//!
//! Templates drop the reasoning of earlier turns by splitting their text at its tags.

use std::borrow::Cow;
use std::collections::BTreeSet;

use regex_lite::Regex;

use crate::chat::{Call, Chat, Message, Part};
use crate::json::Record;
use crate::text::Text;
use crate::whole::{THOUGHT, quotes_thinking_tag};

/// Gemma's tags for reasoning.
const CHANNEL: [&str; 2] = ["<|channel>", "<channel|>"];

pub(crate) struct Tags {
    /// Whether the template looks for the tag that ends reasoning.
    reads_thoughts: bool,
    /// Whether it takes all before the last such tag for reasoning, in an answer with none of its own.
    cuts_at_last: bool,
    /// Those at which it cuts even an answer that has reasoning of its own.
    cutting: BTreeSet<String>,
}

/// This suits a template that the router does not have.
impl Default for Tags {
    fn default() -> Self {
        Self { reads_thoughts: true, cuts_at_last: true, cutting: [CHANNEL[0].to_owned()].into() }
    }
}

impl Tags {
    pub fn probe(source: &str, render: impl Fn(&Chat) -> Option<String>) -> Self {
        let cuts = |thought: &str, reasoning: Option<&str>, tag: &str| {
            [false, true].into_iter().any(|has_call| {
                let keeps = |tag: &str| {
                    let text = format!("a{tag}b");
                    let chat = with_answer(format!("{thought}{text}"), reasoning, has_call);
                    render(&chat).map(|it| it.contains(&text))
                };
                keeps(tag) == Some(false) && keeps("<plain>") == Some(true)
            })
        };
        let pattern = Regex::new(r#"<[^\s<>'"{}\\]{2,30}>"#).expect("the pattern is valid");
        let mut cutting: BTreeSet<_> =
            pattern.find_iter(source).map(|it| it.as_str().to_owned()).collect();
        cutting.retain(|tag| match tag == THOUGHT[1] {
            // Some templates ignore blank reasoning, and cut only beside real reasoning.
            true => ["\n", "."].into_iter().any(|it| cuts("", Some(it), tag)),
            false => cuts("", None, tag),
        });
        let cuts_at_last = cuts("<think>.</think>", None, THOUGHT[1]);
        Self { reads_thoughts: source.contains(THOUGHT[1]), cuts_at_last, cutting }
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
            let texts = message.content.parts.iter().enumerate().filter_map(|(at, it)| match it {
                Part::Text(text) if !text.trim().is_empty() => Some((at, text)),
                _ => None,
            });
            let is_apart = has_reasoning(message);
            let first = texts.clone().next().filter(|_| !is_apart);
            let mut inline = first.map_or(0, |(_, text)| self.inline_reasoning(text));
            let needs_blank = self.reads_thoughts
                && !is_apart
                && inline == 0
                && texts.clone().any(|(_, it)| quotes_thinking_tag(it));
            let last = (self.cuts_at_last && !is_apart && !needs_blank).then_some(THOUGHT[1]);
            let tags = self.cutting.iter().map(|it| &**it).chain(last);
            let changes = Vec::from_iter(texts.filter_map(|(at, text)| {
                let (thought, answer) = text.split_at(std::mem::take(&mut inline));
                let is_cut = tags.clone().any(|tag| answer.contains(tag));
                is_cut.then(|| (at, format!("{thought}{}", &*escaped(answer, tags.clone(), r"<\"))))
            }));
            if needs_blank {
                chat.to_mut().messages[place].reasoning = Some("\n".into());
            }
            for (at, text) in changes {
                chat.to_mut().messages[place].content.parts[at] = Part::Text(text.into());
            }
        }
    }

    /// How many bytes at the start of an answer are reasoning, which an engine with no parser for it
    /// leaves there. The answer may have run out within it.
    fn inline_reasoning(&self, text: &str) -> usize {
        let after = |opening: &str| text.trim_start().strip_prefix(opening);
        let is_opened = |opening| after(opening).is_some_and(|it| !it.starts_with(' '));
        let end = if is_opened(CHANNEL[0]) {
            let is_labelled = after(CHANNEL[0]).is_some_and(|it| it.starts_with("thought\n"));
            end_of_reasoning(text, CHANNEL[1]).or(is_labelled.then_some(text.len()))
        } else if self.reads_thoughts && !quotes_thinking_tag(text) {
            end_of_reasoning(text, THOUGHT[1]).or(is_opened(THOUGHT[0]).then_some(text.len()))
        } else {
            None
        };
        end.unwrap_or(0)
    }

    /// JSON of the same meaning, which can be put into an answer's text.
    pub fn guard_json(&self, json: &str) -> Text {
        let thought = self.reads_thoughts.then_some(THOUGHT[1]);
        escaped(json, self.cutting.iter().map(|it| &**it).chain(thought), r"\u003c")
    }
}

/// A chat with this answer and a later one, since some templates spare the latest.
fn with_answer(text: String, reasoning: Option<&str>, has_call: bool) -> Chat {
    let question = Message::new("user", Text::from("?"));
    let mut answer = Message::new("assistant", Text::from(text));
    answer.reasoning = reasoning.map(Text::from);
    let result = has_call.then(|| {
        let (id, arguments) = (Text::from("call00000"), Record::default().into());
        answer.calls.push(Call { id: id.clone(), name: "called".into(), arguments });
        Message::tool_result(id, Text::from("."))
    });
    let latest = Message::new("assistant", Text::from("."));
    let between = result.unwrap_or_else(|| question.clone());
    Chat::new(vec![question.clone(), answer, between, latest, question])
}

/// The end of the first such tag that is neither between quotes nor the end of a code span, or else
/// of the very first.
fn end_of_reasoning(text: &str, tag: &str) -> Option<usize> {
    let (mut read, mut is_in_code) = (0, false);
    let mut is_quoted = |at: usize| {
        let (before, after) = (&text[..at], &text[at + tag.len()..]);
        for byte in before[std::mem::replace(&mut read, at)..].bytes() {
            is_in_code = byte != b'\n' && is_in_code != (byte == b'`');
        }
        // A backtick that anything else follows may open the answer.
        let closes = |rest: &str| rest.starts_with([' ', '\n', '.', ',', ';', ':', '?', ')']);
        (is_in_code && after.strip_prefix('`').is_some_and(closes))
            || ['`', '"', '\''].into_iter().any(|it| before.ends_with(it) && after.starts_with(it))
    };
    let bare = text.match_indices(tag).map(|(at, _)| at).find(|&at| !is_quoted(at));
    Some(bare.or_else(|| text.find(tag))? + tag.len())
}

fn escaped<'a>(text: &str, tags: impl Iterator<Item = &'a str>, opening: &str) -> Text {
    tags.fold(text.to_owned(), |text, tag| text.replace(tag, &tag.replacen('<', opening, 1))).into()
}
