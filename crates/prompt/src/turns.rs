//! Keeps a model's reasoning in its prompt until the user's turn is over.
//!
//! Templates take any message from the user for a new question, and drop all reasoning before it.
//! But clients also put reminders, notes and images beside a tool's result, in the middle of a turn.

use std::borrow::Cow;
use std::iter::from_fn;

use crate::chat::{Chat, Message, Part};
use crate::fit::{lines, sample};
use crate::inline::Form;
use crate::text::Text;

const ADDITION: &str = "[The user adds]";
const REASONING: &str = "[Your reasoning so far]";

pub(crate) struct Turns {
    /// Whether it refuses a message from the user straight after a tool's result.
    pub needs_answers: bool,
    /// Whether such a message makes it drop reasoning that it would have printed.
    forgets_at_user: bool,
    forgets_at_system: bool,
}

/// This suits a template that the router does not have.
impl Default for Turns {
    fn default() -> Self {
        Self { needs_answers: false, forgets_at_user: true, forgets_at_system: true }
    }
}

impl Turns {
    pub fn probe(render: impl Fn(&Chat) -> Option<String>) -> Self {
        let recalls = |roles: &[&str], is_inline| {
            let mut chat = sample(&[&["user", "assistant", "tool"], roles].concat());
            match is_inline {
                true => chat.messages[1].content = Text::from("<think><thought></think>").into(),
                false => chat.messages[1].reasoning = Some("<thought>".into()),
            }
            render(&chat).is_some_and(|it| it.contains("<thought>"))
        };
        let forgets_at =
            |role| [false, true].into_iter().any(|it| recalls(&[], it) && !recalls(&[role], it));
        Self {
            needs_answers: false,
            forgets_at_user: forgets_at("user"),
            forgets_at_system: forgets_at("system"),
        }
    }

    /// Moves the text that follows a result into it, if the template would refuse that text or drop
    /// reasoning for it. An image cannot be moved, so the result then repeats the reasoning.
    ///
    /// Nothing depends on a later message, so each step's prompt continues the last.
    pub fn keep_whole(&self, chat: &mut Cow<Chat>, takes_reminders: bool, form: Form) {
        let is_note = |it: &Message| it.is("user") || it.is("system");
        if !chat.messages.windows(2).any(|it| it[0].is("tool") && is_note(&it[1])) {
            return;
        }
        let is_users = |it: &Message| it.is("user") || it.is("system") && !takes_reminders;
        let forgets_at = |it: &Message| match is_users(it) {
            true => self.forgets_at_user,
            false => it.is("system") && self.forgets_at_system,
        };
        let is_text =
            |it: &Message| !it.content.parts.iter().any(|it| matches!(it, Part::Opaque(_)));
        let messages = &mut chat.to_mut().messages;
        let mut given = std::mem::take(messages).into_iter().peekable();
        // Those that the template still prints.
        let mut thoughts = Vec::new();
        while let Some(mut message) = given.next() {
            thoughts.extend(form.reasoning(&message).filter(|it| !it.trim().is_empty()));
            if forgets_at(&message) {
                thoughts.clear();
            }
            let notes =
                Vec::from_iter(from_fn(|| given.next_if(|it| message.is("tool") && is_note(it))));
            let is_harmful = |it: &Message| {
                self.needs_answers && is_users(it) || !thoughts.is_empty() && forgets_at(it)
            };
            let harmful = notes.iter().rposition(is_harmful).map_or(0, |at| at + 1);
            let (moved, kept) =
                notes.split_at(notes[..harmful].iter().take_while(|it| is_text(it)).count());
            add(&mut message, ADDITION, moved.iter().flat_map(Message::texts));
            if kept.iter().any(forgets_at) {
                add(&mut message, REASONING, thoughts.drain(..));
            }
            messages.push(message);
            messages.extend_from_slice(kept);
        }
    }
}

fn add(result: &mut Message, label: &str, texts: impl Iterator<Item = Text>) {
    let added = lines(texts);
    if added.is_empty() {
        return;
    }
    let added = lines([label.into(), added]);
    match result.has_references() {
        true => result.content.parts.push(Part::Text(added)),
        false => result.content = lines(result.texts().chain([added])).into(),
    }
}
