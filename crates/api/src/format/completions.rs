//! OpenAI's completions and chat completions. Engines write these themselves, so here an answer is
//! a stand-in's one block of text, or else is for a chat with both tools and a format.

use std::mem::replace;

use quillpath_prompt::StreamOptions;
use serde_json::json;
use smallvec::SmallVec;

use super::{Block, Ending, Envelope, Finish, Format, Sink, Usage, unix_seconds};
use crate::error::{ApiError, Dialect};

/// All that a delta needs lies together, since it has left the processor's caches by the next batch.
#[repr(C)]
pub struct Completions {
    is_chat: bool,
    has_role: bool,
    options: StreamOptions,
    /// How many have begun.
    calls: u32,
    block: Block,
    /// A stream's chunk up to its first choice, which is written once and then copied.
    opening: SmallVec<[u8; 160]>,
    usage: Usage,
    envelope: Envelope,
}

impl Completions {
    pub fn new(is_chat: bool, envelope: Envelope) -> Self {
        let (opening, usage, calls, has_role) = Default::default();
        let options = envelope.stream_options;
        Self { is_chat, options, envelope, opening, usage, block: Block::Text, calls, has_role }
    }

    fn opening(&self, chat_object: &str) -> String {
        let (prefix, object) =
            if self.is_chat { ("chatcmpl", chat_object) } else { ("cmpl", "text_completion") };
        let (id, created, model) = (&self.envelope.id, unix_seconds(), json!(self.envelope.model));
        format!(
            r#"{{"id":"{prefix}-{id}","object":"{object}","created":{created},"model":{model},"choices":["#
        )
    }

    /// Writes a chat's chunk up to its delta's contents. A resumed stream has had its role.
    fn begin_delta<'a>(&mut self, out: &'a mut Sink) -> &'a mut Sink {
        let is_first = !replace(&mut self.has_role, true) && out.tokens <= 1;
        out.unnamed_event().put_bytes(&self.opening).put(r#"{"index":0,"delta":{"#);
        if is_first { out.put(r#""role":"assistant","#) } else { out }
    }

    fn finish_reason(&self, finish: &Finish) -> &'static str {
        match finish {
            Finish::Length => r#","finish_reason":"length"}"#,
            Finish::Stop(_) if self.calls > 0 => r#","finish_reason":"tool_calls"}"#,
            Finish::Stop(_) => r#","finish_reason":"stop"}"#,
            Finish::Filtered => r#","finish_reason":"content_filter"}"#,
        }
    }

    fn write_message(&mut self, out: &mut Sink, blocks: &[(Block, String)]) {
        let joined = |kind: Block| {
            String::from_iter(blocks.iter().filter(|(it, _)| *it == kind).map(|(_, it)| &**it))
        };
        let (text, reasoning) = (joined(Block::Text), joined(Block::Reasoning));
        let has_calls = blocks.iter().any(|(it, _)| matches!(it, Block::Call { .. }));
        out.put(r#"{"index":0,"message":{"role":"assistant","content":"#);
        out.json(&Some(text).filter(|it| !(has_calls && it.is_empty())));
        if !reasoning.is_empty() {
            write_reasoning(out.put(","), &reasoning);
        }
        for (block, arguments) in blocks {
            if let Block::Call { id, name } = block {
                out.put(if self.calls == 0 { r#","tool_calls":[{"# } else { ",{" });
                write_call(out, id, name, arguments);
                self.calls += 1;
            }
        }
        out.put(if has_calls { "]}" } else { "}" });
    }

    fn end_chunk(&self, out: &mut Sink) {
        out.put("]");
        if self.options.include_usage && self.options.continuous_usage_stats {
            write_usage(out, Usage { output_tokens: out.tokens, ..self.usage });
        }
        out.end_event();
    }
}

fn write_usage(out: &mut Sink, usage: Usage) {
    out.put(r#","usage":{"prompt_tokens":"#).number(usage.prompt_tokens);
    out.put(r#","completion_tokens":"#).number(usage.output_tokens);
    out.put(r#","total_tokens":"#).number(usage.prompt_tokens + usage.output_tokens);
    out.put(r#","prompt_tokens_details":{"cached_tokens":"#).number(usage.cached_tokens);
    if usage.reasoning_tokens > 0 {
        out.put(r#"},"completion_tokens_details":{"reasoning_tokens":"#)
            .number(usage.reasoning_tokens);
    }
    out.put("}}");
}

/// Clients read either name, as engines write either.
fn write_reasoning<'a>(out: &'a mut Sink, text: &str) -> &'a mut Sink {
    out.put(r#""reasoning":"#).json(text).put(r#","reasoning_content":"#).json(text)
}

/// Writes the rest of a call's object.
fn write_call(out: &mut Sink, id: &str, name: &str, arguments: &str) {
    out.put(r#""id":"#).json(id).put(r#","type":"function","function":{"name":"#).json(name);
    out.put(r#","arguments":"#).json(arguments).put("}}");
}

impl Format for Completions {
    fn whole(&mut self, blocks: Vec<(Block, String)>, ending: &Ending) -> Vec<u8> {
        let text = blocks.first().map_or("", |(_, text)| text);
        let mut out = Sink::with_capacity(text.len() + 512);
        out.put(&self.opening("chat.completion"));
        match self.is_chat {
            true => self.write_message(&mut out, &blocks),
            false => _ = out.put(r#"{"index":0,"text":"#).json(text),
        }
        out.put(r#","logprobs":null"#).put(self.finish_reason(&ending.finish)).put("]");
        write_usage(&mut out, ending.usage);
        out.put("}");
        out.into_vec()
    }

    fn open(&mut self, _: &mut Sink, usage: Usage) {
        (self.opening, self.usage) =
            (self.opening("chat.completion.chunk").as_bytes().into(), usage);
    }

    fn block(&mut self, out: &mut Sink, block: Block) {
        if let Block::Call { id, name } = &block {
            self.begin_delta(out).put(r#""tool_calls":[{"index":"#).number(self.calls);
            write_call(out.put(","), id, name, "");
            self.end_chunk(out.put(r#"]},"finish_reason":null}"#));
            self.calls += 1;
        }
        self.block = block;
    }

    fn delta(&mut self, out: &mut Sink, text: &str) {
        match self.block {
            _ if !self.is_chat => {
                out.unnamed_event().put_bytes(&self.opening).put(r#"{"index":0,"text":"#);
                out.json(text).put(r#","logprobs":null"#)
            }
            Block::Text => self.begin_delta(out).put(r#""content":"#).json(text).put("}"),
            Block::Reasoning => write_reasoning(self.begin_delta(out), text).put("}"),
            Block::Call { .. } => {
                self.begin_delta(out).put(r#""tool_calls":[{"index":"#).number(self.calls - 1);
                out.put(r#","function":{"arguments":"#).json(text).put("}}]}")
            }
        };
        self.end_chunk(out.put(r#","finish_reason":null}"#));
    }

    /// The finish reason has an event to itself, so every resumed stream has one too.
    fn close(&mut self, out: &mut Sink, ending: &Ending) {
        let empty = match self.is_chat {
            true => r#"{"index":0,"delta":{}"#,
            false => r#"{"index":0,"text":"","logprobs":null"#,
        };
        out.unnamed_event()
            .put_bytes(&self.opening)
            .put(empty)
            .put(self.finish_reason(&ending.finish));
        self.end_chunk(out);
        if self.options.include_usage {
            write_usage(out.unnamed_event().put_bytes(&self.opening).put("]"), ending.usage);
            out.end_event();
        }
        out.put("data: [DONE]\n\n");
    }

    fn fail(&mut self, out: &mut Sink, error: &ApiError) {
        out.put(&error.event(Dialect::OpenAi));
    }

    fn keeps_call_ids(&self) -> bool {
        true
    }
}
