//! Collects a request's messages, in an order that engines and templates take.

use super::echoes::restore_call_ids;
use super::pairing::pair_results;
use crate::chat::{Chat, Content, Message, Part};
use crate::text::Text;

#[derive(Default)]
pub(super) struct Conversation {
    /// The texts of the system message that opens the chat.
    pub instructions: Vec<Text>,
    pub messages: Vec<Message>,
    /// A tool's message cannot hold images, so the user shows them. Results must follow their calls
    /// with nothing between, so the images wait for the last.
    images: Vec<Part>,
}

impl Conversation {
    /// Many templates print only one system message, so those at the start are joined.
    pub fn instruct(&mut self, text: Text) {
        match self.messages.is_empty() {
            _ if text.is_empty() => {}
            true => self.instructions.push(text),
            false => self.push(Message::new("system", text)),
        }
    }

    pub fn push(&mut self, mut message: Message) {
        if message.is("user") && !self.images.is_empty() {
            message.content = self.images.drain(..).chain(message.content.parts).collect();
        }
        self.show_images();
        self.messages.push(message);
    }

    pub fn tool_result(&mut self, call_id: Text, parts: impl IntoIterator<Item = Part>) {
        let shown = parts.into_iter().map(|part| match part {
            Part::Opaque(_) => {
                self.images.push(part);
                Part::Text(format!("[Image {} of the next message]", self.images.len()).into())
            }
            _ => part,
        });
        let mut message = Message::tool_result(call_id, Content::from_iter(shown));
        if !message.has_references() {
            message.content = Text::join(&Vec::from_iter(message.texts()), "\n").into();
        }
        self.messages.push(message);
    }

    /// Drops the reasoning from before the user's last question. What follows a result is none.
    pub fn forget_earlier_turns(&mut self) {
        let (mut start, mut follows_result) = (0, false);
        for (place, message) in self.messages.iter().enumerate() {
            match &*message.role {
                "user" if !follows_result => start = place,
                "user" | "system" => {}
                role => follows_result = role == "tool",
            }
        }
        self.messages[..start].iter_mut().for_each(|message| message.reasoning = None);
    }

    fn show_images(&mut self) {
        if !self.images.is_empty() {
            self.messages.push(Message::new("user", Content::from_iter(self.images.drain(..))));
        }
    }

    /// `separator` goes between the opening instructions.
    pub fn finish(mut self, separator: &str, is_continued: bool) -> Chat {
        self.show_images();
        let has_stray_results = pair_results(&mut self.messages);
        restore_call_ids(&mut self.messages);
        if let Some(last) =
            self.messages.last_mut().filter(|it| it.is("assistant") && !is_continued)
        {
            // SGLang gives a final answer that has no reasoning to the user, and drops its calls.
            last.reasoning.get_or_insert_default();
        }
        if !self.instructions.is_empty() {
            self.messages
                .insert(0, Message::new("system", Text::join(&self.instructions, separator)));
        }
        Chat {
            continue_final_message: is_continued,
            add_generation_prompt: !is_continued,
            is_converted: true,
            has_stray_results,
            ..Chat::new(self.messages)
        }
    }
}
