//! OpenAI's completions and chat completions. Engines write these themselves, so here an answer is
//! always a stand-in's: one block of text.

use serde_json::json;

use super::{Block, Ending, Envelope, Finish, Format, Sink, Usage, unix_seconds};
use crate::error::{ApiError, Dialect};

pub struct Completions {
    is_chat: bool,
    envelope: Envelope,
    /// A stream's chunk up to its first choice, which is written once and then copied.
    opening: String,
    usage: Usage,
}

impl Completions {
    pub fn new(is_chat: bool, envelope: Envelope) -> Self {
        Self { is_chat, envelope, opening: String::new(), usage: Usage::default() }
    }

    fn opening(&self, chat_object: &str) -> String {
        let (prefix, object) =
            if self.is_chat { ("chatcmpl", chat_object) } else { ("cmpl", "text_completion") };
        let (id, created, model) = (&self.envelope.id, unix_seconds(), json!(self.envelope.model));
        format!(
            r#"{{"id":"{prefix}-{id}","object":"{object}","created":{created},"model":{model},"choices":["#
        )
    }

    fn end_chunk(&self, out: &mut Sink) {
        let options = self.envelope.stream_options;
        out.put("]");
        if options.include_usage && options.continuous_usage_stats {
            write_usage(out, Usage { output_tokens: out.tokens, ..self.usage });
        }
        out.end_event();
    }
}

fn write_usage(out: &mut Sink, usage: Usage) {
    out.put(r#","usage":{"prompt_tokens":"#).number(usage.prompt_tokens);
    out.put(r#","completion_tokens":"#).number(usage.output_tokens);
    out.put(r#","total_tokens":"#).number(usage.prompt_tokens + usage.output_tokens);
    out.put(r#","prompt_tokens_details":{"cached_tokens":"#).number(usage.cached_tokens).put("}}");
}

fn finish_reason(finish: &Finish) -> &'static str {
    match finish {
        Finish::Length => r#","finish_reason":"length"}"#,
        Finish::Stop(_) => r#","finish_reason":"stop"}"#,
        Finish::Filtered => r#","finish_reason":"content_filter"}"#,
    }
}

impl Format for Completions {
    fn whole(&mut self, blocks: Vec<(Block, String)>, ending: &Ending) -> Vec<u8> {
        let text = blocks.first().map_or("", |(_, text)| text);
        let mut out = Sink::with_capacity(text.len() + 512);
        let (before, after) = match self.is_chat {
            true => (r#"{"index":0,"message":{"role":"assistant","content":"#, "}"),
            false => (r#"{"index":0,"text":"#, ""),
        };
        out.put(&self.opening("chat.completion")).put(before).json(text).put(after);
        out.put(r#","logprobs":null"#).put(finish_reason(&ending.finish)).put("]");
        write_usage(&mut out, ending.usage);
        out.put("}");
        out.into_vec()
    }

    fn open(&mut self, _: &mut Sink, usage: Usage) {
        (self.opening, self.usage) = (self.opening("chat.completion.chunk"), usage);
    }

    fn block(&mut self, _: &mut Sink, _: Block) {}

    fn delta(&mut self, out: &mut Sink, text: &str) {
        let (before, after) = match (self.is_chat, out.tokens) {
            (false, _) => (r#"{"index":0,"text":"#, r#","logprobs":null"#),
            (true, 1) => (r#"{"index":0,"delta":{"role":"assistant","content":"#, "}"),
            (true, _) => (r#"{"index":0,"delta":{"content":"#, "}"),
        };
        out.unnamed_event().put(&self.opening).put(before).json(text).put(after);
        self.end_chunk(out.put(r#","finish_reason":null}"#));
    }

    /// The finish reason has an event to itself, so every resumed stream has one too.
    fn close(&mut self, out: &mut Sink, ending: &Ending) {
        let empty = match self.is_chat {
            true => r#"{"index":0,"delta":{}"#,
            false => r#"{"index":0,"text":"","logprobs":null"#,
        };
        out.unnamed_event().put(&self.opening).put(empty).put(finish_reason(&ending.finish));
        self.end_chunk(out);
        if self.envelope.stream_options.include_usage {
            write_usage(out.unnamed_event().put(&self.opening).put("]"), ending.usage);
            out.end_event();
        }
        out.put("data: [DONE]\n\n");
    }

    fn fail(&mut self, out: &mut Sink, error: &ApiError) {
        out.put(&error.event(Dialect::OpenAi));
    }
}
