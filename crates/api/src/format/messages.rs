//! Anthropic's Messages API.

use serde_json::value::RawValue;

use super::{Block, Ending, Envelope, Finish, Format, Sink, Usage};
use crate::error::{ApiError, Dialect};

pub struct Messages {
    envelope: Envelope,
    /// The block that is being streamed.
    block: Option<Block>,
    /// Its position.
    index: u32,
    has_calls: bool,
}

impl Messages {
    pub fn new(envelope: Envelope) -> Self {
        Self { envelope, block: None, index: 0, has_calls: false }
    }

    /// Writes a message up to its first block.
    fn opening(&self, out: &mut Sink) {
        out.put(r#"{"id":"msg_"#).put(&self.envelope.id);
        out.put(r#"","type":"message","role":"assistant","model":"#).json(&self.envelope.model);
        out.put(r#","content":["#);
    }

    /// It proves nothing and is never checked, but clients send back only thinking that has one.
    fn signature(&self) -> String {
        format!("{}{:04x}", self.envelope.id, self.index)
    }

    fn write_block(&mut self, out: &mut Sink, block: &Block, text: &str) {
        match block {
            Block::Text => out.put(r#"{"type":"text","text":"#).json(text),
            Block::Reasoning => {
                // A stream has it at the block's end.
                let signature = if text.is_empty() { String::new() } else { self.signature() };
                out.put(r#"{"type":"thinking","signature":"#).json(&signature);
                out.put(r#","thinking":"#).json(text)
            }
            Block::Call { id, name } => {
                self.has_calls = true;
                out.put(r#"{"type":"tool_use","id":"#).json(id).put(r#","name":"#).json(name);
                // Clients need an object, even if the model broke off or wrote something else.
                match serde_json::from_str::<&RawValue>(text).map_or("", RawValue::get) {
                    input if input.starts_with('{') => out.put(r#","input":"#).put(input),
                    _ if text.trim().is_empty() => out.put(r#","input":{}"#),
                    _ => out.put(r#","input":{"INVALID_JSON":"#).json(text).put("}"),
                }
            }
        };
        out.put("}");
    }

    fn write_finish(&self, out: &mut Sink, finish: &Finish) {
        let (reason, sequence) = match finish {
            Finish::Length => ("max_tokens", None),
            Finish::Filtered => ("refusal", None),
            Finish::Stop(_) if self.has_calls => ("tool_use", None),
            Finish::Stop(None) => ("end_turn", None),
            Finish::Stop(Some(sequence)) => ("stop_sequence", Some(sequence)),
        };
        out.put(r#""stop_reason":"#).json(reason).put(r#","stop_sequence":"#).json(&sequence);
    }

    fn end_block(&mut self, out: &mut Sink) {
        if let Some(block) = self.block.take() {
            // Some clients keep only the thinking that has had this event.
            if block == Block::Reasoning {
                out.event("content_block_delta").put(r#","index":"#).number(self.index);
                out.put(r#","delta":{"type":"signature_delta","signature":"#);
                out.json(&self.signature()).put("}").end_event();
            }
            out.event("content_block_stop").put(r#","index":"#).number(self.index).end_event();
            self.index += 1;
        }
    }
}

/// Anthropic's three counts of input add up to the prompt.
fn write_usage(out: &mut Sink, usage: Usage) {
    let computed = usage.prompt_tokens.saturating_sub(usage.cached_tokens);
    out.put(r#","usage":{"input_tokens":"#).number(computed);
    out.put(r#","cache_creation_input_tokens":0,"cache_read_input_tokens":"#);
    out.number(usage.cached_tokens)
        .put(r#","output_tokens":"#)
        .number(usage.output_tokens)
        .put("}");
}

impl Format for Messages {
    fn whole(&mut self, blocks: Vec<(Block, String)>, ending: &Ending) -> Vec<u8> {
        let mut out = Sink::with_capacity(blocks.iter().map(|(_, text)| text.len() + 512).sum());
        self.opening(&mut out);
        for (at, (block, text)) in blocks.iter().enumerate() {
            self.write_block(out.put(if at == 0 { "" } else { "," }), block, text);
            self.index += 1;
        }
        self.write_finish(out.put("],"), &ending.finish);
        write_usage(&mut out, ending.usage);
        out.put("}");
        out.into_vec()
    }

    fn open(&mut self, out: &mut Sink, usage: Usage) {
        self.opening(out.event("message_start").put(r#","message":"#));
        write_usage(out.put(r#"],"stop_reason":null,"stop_sequence":null"#), usage);
        out.put("}").end_event();
    }

    fn block(&mut self, out: &mut Sink, block: Block) {
        self.end_block(out);
        out.event("content_block_start").put(r#","index":"#).number(self.index);
        self.write_block(out.put(r#","content_block":"#), &block, "");
        out.end_event();
        self.block = Some(block);
    }

    fn delta(&mut self, out: &mut Sink, text: &str) {
        let opening = match self.block {
            Some(Block::Reasoning) => r#","delta":{"type":"thinking_delta","thinking":"#,
            Some(Block::Call { .. }) => r#","delta":{"type":"input_json_delta","partial_json":"#,
            _ => r#","delta":{"type":"text_delta","text":"#,
        };
        out.event("content_block_delta").put(r#","index":"#).number(self.index);
        out.put(opening).json(text).put("}").end_event();
    }

    fn close(&mut self, out: &mut Sink, ending: &Ending) {
        self.end_block(out);
        self.write_finish(out.event("message_delta").put(r#","delta":{"#), &ending.finish);
        write_usage(out.put("}"), ending.usage);
        out.end_event();
        out.event("message_stop").end_event();
    }

    fn fail(&mut self, out: &mut Sink, error: &ApiError) {
        out.put(&error.event(Dialect::Anthropic));
    }

    fn needs_objects(&self) -> bool {
        true
    }

    fn ping(&mut self, out: &mut Sink) {
        out.event("ping").end_event();
    }
}
