//! Checks that a template has printed every text and call of a chat.
//!
//! Fitting a chat to its template mends the losses that small chats show. This catches the rest.
//! Finding a text in the prompt proves nothing, as the same words may come from elsewhere.

use std::collections::HashSet;

use crate::BadRequest;
use crate::chat::{Chat, Message, Part};
use crate::text::{Text, utf8};

/// It is only letters, so that no template escapes it.
const MARK: &str = "qpmark";

/// What stands in for the piece of this number.
pub fn mark(number: usize) -> String {
    format!("{MARK}{number}{MARK}")
}

/// The numbers of the marks that a template has printed.
pub fn marks_in(rendered: &str) -> HashSet<usize> {
    rendered.split(MARK).flat_map(str::parse).collect()
}

/// Reasoning is not checked, since models expect that of earlier turns to be dropped.
#[derive(Default)]
pub(crate) struct Check {
    /// Whether the template takes the text beside a call for reasoning, and drops it as it does that.
    pub forgets_preambles: bool,
}

impl Check {
    /// The same chat with a numbered mark in place of each piece, which shows wherever it is printed.
    pub fn marked(&self, chat: &Chat) -> Chat {
        let mut marks = (0..).map(|number| Text::from(mark(number)));
        let mut marked = chat.clone();
        for message in &mut marked.messages {
            let is_exempt = self.forgets_preambles && !message.calls.is_empty();
            let texts = message.content.parts.iter_mut().filter_map(|part| match part {
                Part::Text(text) if !is_exempt => Some(text),
                _ => None,
            });
            let pieces = texts.chain(message.calls.iter_mut().map(|call| &mut call.name));
            let pieces = pieces.filter(|piece| !piece.trim().is_empty());
            pieces.zip(&mut marks).for_each(|(piece, mark)| *piece = mark);
        }
        marked
    }

    /// Names the first piece of `chat` whose mark is not in the rendering of [`Self::marked`].
    pub fn verify(&self, chat: &Chat, rendered: &[u8]) -> Result<(), BadRequest> {
        let shown = marks_in(utf8(rendered));
        let pieces = chat.messages.iter().flat_map(|it| self.pieces(it).map(move |to| (it, to)));
        match pieces.enumerate().find(|(number, _)| !shown.contains(number)) {
            None => Ok(()),
            Some((_, (message, piece))) => Err(BadRequest::new(format_args!(
                "the model's chat template leaves out this part of a `{}` message: `{:.80}`",
                &*message.role,
                piece.trim()
            ))),
        }
    }

    fn pieces<'a>(&self, message: &'a Message) -> impl Iterator<Item = &'a Text> {
        let is_exempt = self.forgets_preambles && !message.calls.is_empty();
        let texts = message.content.parts.iter().filter_map(move |part| match part {
            Part::Text(text) if !is_exempt => Some(text),
            _ => None,
        });
        let pieces = texts.chain(message.calls.iter().map(|call| &call.name));
        pieces.filter(|piece| !piece.trim().is_empty())
    }
}
