//! From a request to the text or ids that its keys are made from.
//!
//! A stand-in's prompt is whatever the router renders, so a request that cannot be rendered is
//! refused. An engine renders for itself, and its keys only decide where a request goes. They need
//! no more than to be alike for a session's turns, so there is always something to key.

use std::borrow::Cow;

use bytes::Bytes;
use quillpath_core::model::ModelSpec;
use quillpath_core::{BlockKey, MAX_PROMPT_TOKENS};

use crate::body::{Content, Input};
use crate::chat::Chat;
use crate::cost::{self, Effort, MAX_KEYED_BYTES, WORD_WINDOW_BYTES};
use crate::fit::Abilities;
use crate::formats::openai;
use crate::history::{Circumstances, Sight, Trail};
use crate::ids::UnreadIds;
use crate::inline::with_both_switches;
use crate::rope::Rope;
use crate::template::{Bounds, Template};
use crate::tokenizer::Origin;
use crate::whole::opens_thought;
use crate::{BadRequest, Body, Day, Dialect, Tokenizer, chat_format, json};

/// What will read a prompt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reader {
    StandIn,
    Engine,
}

impl Reader {
    pub fn of(model: &ModelSpec) -> Self {
        if model.is_engine() { Self::Engine } else { Self::StandIn }
    }

    /// An engine applies its own window.
    pub fn check_length(self, tokens: usize) -> Result<(), BadRequest> {
        match self == Self::StandIn && tokens > MAX_PROMPT_TOKENS {
            true => Err(BadRequest::too_long()),
            false => Ok(()),
        }
    }
}

pub(crate) enum Rendering {
    Text(Rope),
    Ids(Vec<u32>),
    UnreadIds(UnreadIds),
}

impl Rendering {
    /// Whether it is a text that makes its model think.
    pub fn opens_thought(&self) -> bool {
        /// Enough for the tag, and the white space that templates put after it.
        const END_BYTES: usize = 64;
        let Self::Text(text) = self else { return false };
        let end = text.len().saturating_sub(END_BYTES)..text.len();
        !end.is_empty() && opens_thought(&String::from_utf8_lossy(&text.get(end)))
    }
}

impl Tokenizer {
    /// Also says whether the result is meant to be what `reader` reads. It is none if light effort
    /// was not enough.
    pub(crate) fn render(
        &self,
        content: &Content,
        reader: Reader,
        dialect: Dialect,
        (effort, day): (Effort, Day),
        root: Option<BlockKey>,
    ) -> Result<Option<(Rendering, bool)>, BadRequest> {
        let is_strict = reader == Reader::StandIn;
        let loss = content.loss.as_ref();
        if let Some(objection) = if is_strict { content.objection.as_ref() } else { loss } {
            return Err(objection.clone());
        }
        if let Some(settings) = content.settings.as_ref().filter(|_| !is_strict) {
            dialect.check_settings(settings)?;
        }
        let mut is_rendered = !content.is_approximate;
        let text = match &content.input {
            Input::Ids(ids) => return Ok(Some((Rendering::Ids(ids.clone()), is_rendered))),
            Input::UnreadIds(ids) => {
                return Ok(Some((Rendering::UnreadIds(ids.clone()), is_rendered)));
            }
            _ if is_strict && self.origin == Origin::Substitute => {
                return Err(BadRequest::new(
                    "the model's folder has no tokenizer.json: send token ids",
                ));
            }
            Input::Text(text) => Bytes::from_owner(text.clone()).into(),
            Input::Chat(chat) => {
                let locality = self.template(chat).ok().and_then(|it| it.locality.as_ref());
                let (trail, manner) = (content.trail.as_ref(), (dialect, chat.reasoning));
                let learns = trail.and(locality).filter(|it| Trail::middle(content, it).is_some());
                let mut sight =
                    Sight { leavings: learns.map(|_| String::new()), ..Sight::default() };
                let rendered =
                    self.render_chat(content, chat, (reader, dialect, effort, day), &mut sight)?;
                let doubt = || BadRequest::new("the conversation has to be read whole");
                match (rendered, trail.zip(root)) {
                    (Some(Ok(text)), Some((trail, root))) => {
                        let circumstances =
                            Circumstances { root, tokenizer: self.id, reader, manner, day };
                        let text = trail
                            .complete_text(content, circumstances, &sight, text)
                            .ok_or_else(doubt)?;
                        learns.and_then(|it| {
                            trail.learn(self, content, it, circumstances, &sight, &text)
                        });
                        text
                    }
                    _ if trail.is_some_and(Trail::is_shortened) => return Err(doubt()),
                    (Some(Ok(text)), None) => text,
                    (None, _) => return Ok(None),
                    (Some(Err(error)), _) if is_strict => return Err(error),
                    (Some(Err(_)), _) => {
                        is_rendered = false;
                        Bytes::from(chat.outline()).into()
                    }
                }
            }
        };
        let keyed = match (cost::first_giant_word(&text), reader) {
            (None, Reader::StandIn) => text.len(),
            (Some(_), Reader::StandIn) => return Err(giant_word()),
            (None, Reader::Engine) => text.len().min(MAX_KEYED_BYTES),
            (Some(start), Reader::Engine) => (start + WORD_WINDOW_BYTES / 16).min(MAX_KEYED_BYTES),
        };
        is_rendered &= keyed == text.len() && self.origin != Origin::Substitute;
        let is_boundary = |&at: &usize| at == text.len() || text.get(at..at + 1)[0] & 0xc0 != 0x80;
        let end = (0..=keyed).rfind(is_boundary).unwrap_or(0);
        Ok(Some((Rendering::Text(text.truncated(end)), is_rendered)))
    }

    /// The inner error is the template's own, which an engine's may not share.
    pub(crate) fn render_chat(
        &self,
        content: &Content,
        chat: &Chat,
        (reader, dialect, effort, day): (Reader, Dialect, Effort, Day),
        sight: &mut Sight,
    ) -> Result<Option<Result<Rope, BadRequest>>, BadRequest> {
        dialect.check_chat(chat)?;
        let chat = self.arranged(chat, reader, dialect);
        // A template adds about as much as JSON does, and some instructions of its own.
        let expected_bytes = content.body_bytes.saturating_sub(content.shared_bytes) + 2048;
        let bounds =
            Bounds { effort, day, expected_bytes, max_bytes: content.max_rendered_bytes() };
        let rendered = self.template(&chat).and_then(|it| it.render(&chat, dialect, bounds, sight));
        if let (Ok(Some(_)), Some(template)) = (&rendered, self.known_template(&chat, reader))
            && chat.is_converted
            && template.check_whole(&chat, dialect, bounds, sight)?.is_none()
        {
            return Ok(None);
        }
        Ok(rendered.transpose())
    }

    /// The body to send an engine: a completion or a chat completion that renders as `body` does.
    pub(crate) fn engine_json(&self, body: &Body, reader: Reader) -> Bytes {
        let Content { input, given, settings, spellings, trail, body_bytes, .. } = &*body.content;
        let Input::Chat(chat) = input else { return body.bytes.clone() };
        // Calls are spelt a little longer in a chat.
        let expected_bytes = body_bytes * 9 / 8 + 2048;
        let arranged = || self.arranged(chat, reader, body.dialect);
        let json = match (given.as_ref().filter(|_| reader == Reader::Engine), settings) {
            (Some(given), _) => json::compact_with(expected_bytes, None, |out| {
                chat_format::write(out, given, &arranged())
            }),
            (None, Some(settings)) => {
                json::compact_with(expected_bytes, spellings.as_ref(), |out| {
                    openai::write_chat(out, &arranged(), &body.engine_settings(settings))
                })
            }
            (None, None) => return body.bytes.clone(),
        };
        match trail {
            Some(trail) => trail.complete_json((body.dialect, chat.reasoning), json.into()),
            None => json.into(),
        }
    }

    fn arranged<'a>(&self, chat: &'a Chat, reader: Reader, dialect: Dialect) -> Cow<'a, Chat> {
        let chat = match chat.with_final_answer().filter(|_| reader == Reader::Engine) {
            Some(extended) => Cow::Owned(extended),
            None => Cow::Borrowed(chat),
        };
        dialect.adapt(match self.known_template(&chat, reader) {
            Some(template) => template.abilities.fit(chat, dialect),
            None => Abilities::default().fit(with_both_switches(chat), dialect),
        })
    }

    /// Whether the prompt may hold the date.
    pub(crate) fn is_dated(&self, content: &Content) -> bool {
        matches!(&content.input, Input::Chat(chat) if self.template(chat).is_ok_and(|it| it.is_dated))
    }

    /// Whether it is a converted chat, of which only an engine can tell what its template prints.
    pub(crate) fn cannot_check(&self, content: &Content, reader: Reader) -> bool {
        matches!(&content.input, Input::Chat(chat)
            if chat.is_converted && self.known_template(chat, reader).is_none())
    }

    /// Whether its template opens a thought where the body's engine was seen to. If not, that engine
    /// has another template or defaults of its own, and only it knows how a prompt ends.
    pub fn opens_thoughts_as_engine(&self, body: &Body) -> bool {
        let Input::Chat(chat) = &body.content.input else { return false };
        self.known_template(chat, Reader::Engine)
            .is_some_and(|it| it.abilities.openings.contains(&chat.reasoning))
    }

    /// With no folder given, the router knows nothing of an engine's template.
    fn known_template(&self, chat: &Chat, reader: Reader) -> Option<&Template> {
        let is_known = reader == Reader::StandIn || self.origin != Origin::Embedded;
        self.template(chat).ok().filter(|_| is_known)
    }

    fn template(&self, chat: &Chat) -> Result<&Template, BadRequest> {
        let for_tools = chat.tools.as_ref().and_then(|_| self.templates.get("tool_use"));
        match for_tools.or(self.templates.get("default")) {
            Some(template) => {
                template.as_ref().map_err(|error| BadRequest::field("messages", error))
            }
            None => Err(BadRequest::field(
                "messages",
                "the model has no chat template: send a `prompt`",
            )),
        }
    }
}

fn giant_word() -> BadRequest {
    let message = format!(
        "the prompt has one word, or one run of white space, of over {} KiB; a prompt may have \
         {MAX_PROMPT_TOKENS} tokens",
        WORD_WINDOW_BYTES >> 10
    );
    BadRequest { message, ..BadRequest::too_long() }
}
