//! A stand-in's answer as OpenAI's JSON, whole or as server-sent events.
//!
//! Everything but the token is written once for a request and then copied. A stand-in's text is
//! hexadecimal digits and spaces, so it needs no escaping.

use std::io::Write;

use quillpath_core::MAX_PROMPT_TOKENS;
use quillpath_prompt::{Kind, write_ids};

use super::output::Finish;
use super::resume::Digest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Completion,
    Chat,
}

impl Shape {
    pub fn kind(self) -> Kind {
        match self {
            Self::Completion => Kind::Completion,
            Self::Chat => Kind::Chat,
        }
    }

    pub fn path(self) -> &'static str {
        match self {
            Self::Completion => "/v1/completions",
            Self::Chat => "/v1/chat/completions",
        }
    }
}

/// What the JSON says of one answer, besides its text.
pub struct Envelope<'a> {
    pub shape: Shape,
    pub id: u64,
    /// Seconds since 1970.
    pub created: u64,
    pub model: &'a str,
    pub usage: Usage,
}

#[derive(Clone, Copy)]
pub struct Usage {
    pub prompt_tokens: u32,
    pub cached_tokens: u32,
}

/// Which events of a stream carry its usage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UsageEvents {
    None,
    Last,
    All,
}

fn put(out: &mut Vec<u8>, parts: &[&[u8]]) {
    parts.iter().for_each(|part| out.extend_from_slice(part));
}

fn put_number(out: &mut Vec<u8>, before: &[u8], number: u32) {
    put(out, &[before, itoa::Buffer::new().format(number).as_bytes()]);
}

/// The response to `/tokenize`.
pub fn token_list(tokens: &[u32]) -> Vec<u8> {
    let mut out = Vec::new();
    put_number(&mut out, br#"{"count":"#, tokens.len() as u32);
    put_number(&mut out, br#","max_model_len":"#, MAX_PROMPT_TOKENS as u32);
    out.extend_from_slice(br#","tokens":"#);
    write_ids(tokens, &mut out);
    out.push(b'}');
    out
}

impl Usage {
    fn write(self, out: &mut Vec<u8>, completion_tokens: u32) {
        put_number(out, br#","usage":{"prompt_tokens":"#, self.prompt_tokens);
        put_number(out, br#","completion_tokens":"#, completion_tokens);
        put_number(out, br#","total_tokens":"#, self.prompt_tokens + completion_tokens);
        put_number(out, br#","prompt_tokens_details":{"cached_tokens":"#, self.cached_tokens);
        out.extend_from_slice(b"}}");
    }
}

impl Envelope<'_> {
    /// Writes the object up to its first choice.
    fn open(&self, out: &mut Vec<u8>, chat_object: &str) {
        let Self { id, created, .. } = self;
        let (prefix, object) = match self.shape {
            Shape::Completion => ("cmpl", "text_completion"),
            Shape::Chat => ("chatcmpl", chat_object),
        };
        write!(
            out,
            r#"{{"id":"{prefix}-{id:016x}","object":"{object}","created":{created},"model":"#
        )
        .and_then(|()| Ok(serde_json::to_writer(&mut *out, self.model)?))
        .expect("writing to memory cannot fail");
        out.extend_from_slice(br#","choices":["#);
    }

    pub fn whole(&self, text: &[u8], finish: Finish, completion_tokens: u32) -> Vec<u8> {
        let mut out = Vec::with_capacity(text.len() + 512);
        self.open(&mut out, "chat.completion");
        let (before, after): (&[u8], &[u8]) = match self.shape {
            Shape::Completion => (br#"{"index":0,"text":""#, br#"""#),
            Shape::Chat => (br#"{"index":0,"message":{"role":"assistant","content":""#, br#""}"#),
        };
        put(&mut out, &[before, text, after, br#","logprobs":null,"finish_reason":""#]);
        put(&mut out, &[finish.as_str().as_bytes(), br#""}]"#]);
        self.usage.write(&mut out, completion_tokens);
        out.push(b'}');
        out
    }

    pub fn events(&self, digest: Digest, usage_events: UsageEvents) -> Events {
        let mut opening = Vec::with_capacity(128);
        opening.extend_from_slice(b"\ndata: ");
        self.open(&mut opening, "chat.completion.chunk");
        let id = [b"id: ", digest.as_str().as_bytes(), b":"].concat();
        Events { shape: self.shape, id, opening, usage: self.usage, usage_events }
    }
}

pub struct Events {
    shape: Shape,
    /// An event up to its count of tokens.
    id: Vec<u8>,
    /// An event from after that count up to its first choice.
    opening: Vec<u8>,
    usage: Usage,
    usage_events: UsageEvents,
}

impl Events {
    /// Enough room for a token's event, in the usual case.
    pub fn event_bytes(&self) -> usize {
        let usage = if self.usage_events == UsageEvents::All { 128 } else { 0 };
        self.id.len() + self.opening.len() + 112 + usage
    }

    /// Writes the event of the answer's `count`th token.
    pub fn token(&self, out: &mut Vec<u8>, count: u32, text: &[u8]) {
        let (before, after): (&[u8], &[u8]) = match (self.shape, count) {
            (Shape::Completion, _) => (br#"{"index":0,"text":""#, br#"","logprobs":null"#),
            (Shape::Chat, 1) => {
                (br#"{"index":0,"delta":{"role":"assistant","content":""#, br#""}"#)
            }
            (Shape::Chat, _) => (br#"{"index":0,"delta":{"content":""#, br#""}"#),
        };
        let choice = [before, text, after, br#","finish_reason":null}"#];
        self.event(out, count, &choice, self.usage_events == UsageEvents::All);
    }

    /// Writes the events that end an answer of `count` tokens.
    ///
    /// The finish reason has an event to itself, so every resumed stream has one too.
    pub fn end(&self, out: &mut Vec<u8>, count: u32, finish: Finish) {
        let empty: &[u8] = match self.shape {
            Shape::Completion => br#"{"index":0,"text":"","logprobs":null"#,
            Shape::Chat => br#"{"index":0,"delta":{}"#,
        };
        let choice = [empty, br#","finish_reason":""#, finish.as_str().as_bytes(), br#""}"#];
        self.event(out, count, &choice, self.usage_events == UsageEvents::All);
        if self.usage_events != UsageEvents::None {
            self.event(out, count, &[], true);
        }
        out.extend_from_slice(b"data: [DONE]\n\n");
    }

    fn event(&self, out: &mut Vec<u8>, count: u32, choice: &[&[u8]], with_usage: bool) {
        put_number(out, &self.id, count);
        out.extend_from_slice(&self.opening);
        put(out, choice);
        out.push(b']');
        if with_usage {
            self.usage.write(out, count);
        }
        out.extend_from_slice(b"}\n\n");
    }
}
