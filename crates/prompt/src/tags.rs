//! Keeps a template from cutting an answer at a tag that the answer only mentions.
//!
//! Templates drop the reasoning of earlier turns by splitting their text at its tags.

use std::borrow::Cow;
use std::collections::BTreeSet;

use regex_lite::Regex;

use crate::chat::{Call, Chat, Message, Part};
use crate::inline::Form;
use crate::json::Record;
use crate::text::Text;
use crate::whole::THOUGHT;

pub(crate) struct Tags {
    /// Whether the template looks for the tag that ends reasoning.
    reads_thoughts: bool,
    /// Those at which it cuts even an answer that has reasoning of its own.
    cutting: BTreeSet<String>,
}

/// This suits a template that the router does not have.
impl Default for Tags {
    fn default() -> Self {
        Self { reads_thoughts: true, cutting: ["<|channel>".to_owned()].into() }
    }
}

impl Tags {
    pub fn probe(source: &str, render: impl Fn(&Chat) -> Option<String>) -> Self {
        let cuts = |reasoning: Option<&str>, tag: &str| {
            [false, true].into_iter().any(|has_call| {
                let keeps = |tag: &str| {
                    let text = format!("a{tag}b");
                    let chat = with_answer(text.clone(), reasoning, has_call);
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
            true => ["\n", "."].into_iter().any(|it| cuts(Some(it), tag)),
            false => cuts(None, tag),
        });
        Self { reads_thoughts: source.contains(THOUGHT[1]), cutting }
    }

    /// Templates look for reasoning in an answer's text only if it has none of its own, so a blank
    /// one is enough for most. For the others, and after reasoning that is in the text, a backslash
    /// goes into the tag.
    pub fn guard(&self, chat: &mut Cow<Chat>, form: Form) {
        for place in 0..earlier(chat).len() {
            let message = &chat.messages[place];
            if !message.is("assistant") {
                continue;
            }
            let end = form.find(message);
            let (inline, start) = (end.is_some(), end.unwrap_or_default());
            let needs_blank = self.reads_thoughts
                && !inline
                && !message.has_reasoning()
                && message.numbered_texts().any(|(_, it)| it.contains(THOUGHT[1]));
            let thought = (inline && self.reads_thoughts).then_some(THOUGHT[1]);
            let tags = self.cutting.iter().map(|it| &**it).chain(thought);
            let texts = message.numbered_texts().filter(|&(at, _)| at >= start.0);
            let changes = Vec::from_iter(texts.filter_map(|(at, text)| {
                let (thought, answer) = text.split_at(if at == start.0 { start.1 } else { 0 });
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

/// The messages before any that is to be continued.
fn earlier(chat: &Chat) -> &[Message] {
    &chat.messages[..chat.messages.len().saturating_sub(chat.continue_final_message.into())]
}

fn escaped<'a>(text: &str, tags: impl Iterator<Item = &'a str>, opening: &str) -> Text {
    tags.fold(text.to_owned(), |text, tag| text.replace(tag, &tag.replacen('<', opening, 1))).into()
}
