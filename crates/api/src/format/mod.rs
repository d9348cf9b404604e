//! The spellings of an answer: OpenAI's completions and responses, and Anthropic's messages.
//!
//! An answer is a row of [`Block`]s and an [`Ending`], whether a stand-in or an engine made it. A
//! [`Format`] writes those, whole or as events, and knows nothing of where they came from.

mod completions;
mod messages;
mod responses;
mod shape;
mod sink;

pub use quillpath_core::finish::Finish;
use std::time::{SystemTime, UNIX_EPOCH};

use quillpath_prompt::{StreamOptions, ToolAlias};
use serde::de::IgnoredAny;

pub use self::shape::Shape;
pub use self::sink::Sink;

use super::error::ApiError;

/// What a response says besides the answer.
#[derive(Default)]
pub struct Envelope {
    pub id: String,
    pub model: String,
    pub stream_options: StreamOptions,
    /// The tools that the model knows by another name or kind than the client does.
    pub aliases: Vec<ToolAlias>,
    /// The request's members that its response repeats, as JSON.
    pub echo: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Block {
    Text,
    Reasoning,
    /// Its text is the arguments, as JSON.
    Call {
        id: String,
        name: String,
    },
}

/// Whether a call's arguments end in the middle of their JSON.
pub fn is_cut(arguments: &str) -> bool {
    !arguments.trim().is_empty()
        && serde_json::from_str::<IgnoredAny>(arguments).is_err_and(|error| error.is_eof())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub prompt_tokens: u32,
    pub cached_tokens: u32,
    pub output_tokens: u32,
    pub reasoning_tokens: u32,
}

pub struct Ending {
    pub finish: Finish,
    pub usage: Usage,
}

/// Writes one answer. A stream is `open`, any number of blocks, and then `close` or `fail`.
pub trait Format: Send {
    fn whole(&mut self, blocks: Vec<(Block, String)>, ending: &Ending) -> Vec<u8>;

    /// `usage` has no output yet.
    fn open(&mut self, out: &mut Sink, usage: Usage);

    /// Ends the block before it, as `close` ends the last.
    fn block(&mut self, out: &mut Sink, block: Block);

    fn delta(&mut self, out: &mut Sink, text: &str);

    fn close(&mut self, out: &mut Sink, ending: &Ending);

    fn fail(&mut self, out: &mut Sink, error: &ApiError);

    /// Whether clients take a call's arguments for a JSON object, and not for text.
    fn needs_objects(&self) -> bool {
        false
    }

    /// Whether a finished call can be given with the input that the model meant.
    fn can_give_call(&self, _function: &str, _arguments: &str) -> bool {
        true
    }

    /// Whether a call's id will go back to an engine as the client sends it.
    fn keeps_call_ids(&self) -> bool {
        false
    }

    /// The client had this many deltas before it resumed.
    fn skip(&mut self, _deltas: u32) {}

    /// Gives the text of those, before `close`, if the format [repeats it](Shape::repeats_text).
    fn prepend(&mut self, _text: &str) {}

    /// Shows a client that the engine is at work, though it has nothing to send.
    fn ping(&mut self, out: &mut Sink) {
        out.put(": ping\n\n");
    }
}

fn unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}
