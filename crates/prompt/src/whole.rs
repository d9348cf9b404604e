//! Checks that a template has printed every text and call of a chat, and its tools.
//!
//! Fitting a chat to its template mends the losses that small chats show. This catches the rest.
//! Finding a text in the prompt proves nothing, as the same words may come from elsewhere.

use std::collections::HashSet;
use std::fmt::Arguments;

use memchr::memmem;

use crate::BadRequest;
use crate::chat::{Chat, Message, Part, Tool};
use crate::dialect::{chosen_tool, name_of};
use crate::text::utf8;

/// It is only letters, so that no template escapes it.
const MARK: &str = "qpmark";
/// So much of a system message is rendered for a check. It bounds the work of a bridge's one thread.
const KEPT_BYTES: usize = 128 << 10;
pub(crate) const THOUGHT: [&str; 2] = ["<think>", "</think>"];

/// What stands in for the piece of this number.
pub fn mark(number: usize) -> String {
    format!("{MARK}{number}{MARK}")
}

/// The parts around each [`MARK`]. The standard library's split is many times slower on long texts.
fn between_marks(text: &str) -> impl Iterator<Item = &str> {
    let mut start = 0;
    let ends = memmem::find_iter(text.as_bytes(), MARK).chain([text.len()]);
    ends.map(move |end| &text[std::mem::replace(&mut start, end + MARK.len())..end])
}

/// The numbers of the marks that a template has printed.
pub fn marks_in(rendered: &str) -> HashSet<usize> {
    between_marks(rendered).flat_map(str::parse).collect()
}

/// Whether a prompt makes its model think.
pub fn opens_thought(prompt: &str) -> bool {
    prompt.trim_end().ends_with(THOUGHT[0])
}

/// What stands in for a text, with the marks that `mark` gives for its parts. If it
/// `is_all_text`, with no reasoning in it, it keeps the tags at which templates cut.
pub fn marked_text(text: &str, is_all_text: bool, mut mark: impl FnMut(&str) -> String) -> String {
    let mut mark =
        |part: &str| if part.trim().is_empty() { part.into() } else { mark(part.trim()) };
    let [opening, closing] = THOUGHT;
    let cut = is_all_text.then(|| memmem::rfind(text.as_bytes(), closing.as_bytes())).flatten();
    match cut.map(|at| (&text[..at], &text[at + closing.len()..])) {
        None => mark(text),
        Some((before, after)) => match before.split_once(opening) {
            None => mark(before) + closing + &mark(after),
            Some((first, inner)) => mark(first) + opening + &mark(inner) + closing + &mark(after),
        },
    }
}

/// What stands in for a system message's text beside tools. It keeps the text, since a word in it
/// may tell the template to leave the tools out.
pub fn marked_instructions(text: &str, mark: impl FnMut(&str) -> String) -> String {
    let kept = &text[..text.floor_char_boundary(KEPT_BYTES)];
    between_marks(kept).fold(marked_text(text, false, mark), |all, part| all + part)
}

/// Reasoning is not checked, since models expect that of earlier turns to be dropped.
#[derive(Default)]
pub(crate) struct Check {
    /// Whether the template takes the text beside a call for reasoning, and drops it as it does that.
    pub forgets_preambles: bool,
    /// Whether it prints no tools, so that they are written into a message.
    pub drops_tools: bool,
}

impl Check {
    /// The same chat with a numbered mark in place of each piece, which shows wherever it is printed.
    /// Also gives how many there are.
    pub fn marked(&self, chat: &Chat) -> (Chat, usize) {
        let mut marks = 0;
        (self.mark_pieces(chat, |_, _| marks += 1), marks)
    }

    /// Names the first piece of `chat` whose mark is not in the rendering of [`Self::marked`].
    pub fn verify(&self, chat: &Chat, marks: usize, rendered: &[u8]) -> Result<(), BadRequest> {
        let (shown, mut name) = (marks_in(utf8(rendered)), String::new());
        let Some(missing) = (0..marks).find(|it| !shown.contains(it)) else { return Ok(()) };
        self.mark_pieces(chat, |number, piece| {
            if number == missing {
                name = piece.to_string();
            }
        });
        Err(BadRequest::new(format_args!("the model's chat template leaves out {name}")))
    }

    /// `note` is given the number of each mark, and what it stands for.
    fn mark_pieces(&self, chat: &Chat, mut note: impl FnMut(usize, Arguments)) -> Chat {
        let (mut marked, mut count) = (chat.clone(), 0);
        let mut add = |piece: Arguments| {
            note(count, piece);
            count += 1;
            mark(count - 1)
        };
        for Message { role, content, calls, reasoning, .. } in &mut marked.messages {
            let is_exempt = self.forgets_preambles && !calls.is_empty();
            let texts = content.parts.iter_mut().filter_map(|part| match part {
                Part::Text(text) if !is_exempt => Some(text),
                _ => None,
            });
            let (role, has_reasoning) =
                (&**role, reasoning.as_ref().is_some_and(|it| !it.is_empty()));
            for piece in texts.chain(calls.iter_mut().map(|call| &mut call.name)) {
                let mark =
                    |it: &str| add(format_args!("this part of a `{role}` message: `{it:.80}`"));
                *piece = match role == "system" && chat.may_call() {
                    true => marked_instructions(piece, mark),
                    false => marked_text(piece, has_reasoning, mark),
                }
                .into();
            }
        }
        // Templates print all of the tools or none, but for deferred ones and those not chosen.
        let chosen = chosen_tool(chat);
        let must_show = |tool: &&mut Tool| {
            !tool.is_deferred() && (chosen.is_none() || name_of(&tool.function) == chosen)
        };
        let tool = marked.tools.iter_mut().flatten().find(must_show);
        if let Some(tool) = tool.filter(|_| chat.may_call() && !self.drops_tools) {
            tool.set_description(|_| add(format_args!("the tools")).into());
        }
        marked
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_text_is_split_at_marks_as_the_standard_library_does(text in "(qpmark|qp|mark|7|é){0,12}") {
            prop_assert!(between_marks(&text).eq(text.split(MARK)));
        }
    }
}
