//! OpenAI's Responses API.

use quillpath_prompt::{ToolAlias, ToolKind, pack_reasoning};
use serde_json::{Value, from_str, json};

use super::{Block, Ending, Envelope, Finish, Format, Sink, Usage, is_cut, unix_seconds};
use crate::error::ApiError;

pub struct Responses {
    envelope: Envelope,
    created: u64,
    /// The output's items so far. A stream's last events repeat them.
    items: Vec<(Block, String)>,
    events: u32,
}

impl Responses {
    pub fn new(envelope: Envelope) -> Self {
        Self { envelope, created: unix_seconds(), items: Vec::new(), events: 0 }
    }

    fn alias(&self, function: &str) -> Option<&ToolAlias> {
        self.envelope.aliases.iter().find(|alias| alias.function == function)
    }

    fn kind_of(&self, function: &str) -> ToolKind {
        self.alias(function).map_or(ToolKind::Function, |alias| alias.kind)
    }

    fn write_item_id(&self, out: &mut Sink, index: usize) {
        let prefix = match self.items[index].0 {
            Block::Text => "\"msg_",
            Block::Reasoning => "\"rs_",
            Block::Call { .. } => "\"fc_",
        };
        out.put(prefix).put(&self.envelope.id).put("_").number(index).put("\"");
    }

    fn write_item(&self, out: &mut Sink, index: usize, status: &str) {
        let (block, text) = &self.items[index];
        let is_cut_call = matches!(block, Block::Call { .. }) && is_cut(text);
        let status = if is_cut_call { "incomplete" } else { status };
        self.write_item_id(out.put(r#"{"id":"#), index);
        out.put(r#","status":"#).json(status);
        match block {
            Block::Text => out.put(r#","type":"message","role":"assistant","content":["#),
            Block::Reasoning => {
                if status != "in_progress" {
                    out.put(r#","encrypted_content":""#).put(&pack_reasoning(text)).put("\"");
                }
                out.put(r#","type":"reasoning","summary":[],"content":["#)
            }
            Block::Call { id, name } => return self.write_call(out, id, name, text),
        };
        if status != "in_progress" {
            write_part(out, block, text);
        }
        out.put("]}");
    }

    /// The model knows every tool as a function. The client gets back the kind that it offered.
    fn write_call(&self, out: &mut Sink, id: &str, function: &str, arguments: &str) {
        match self.kind_of(function) {
            ToolKind::Function => {
                out.put(r#","type":"function_call","arguments":"#).json(arguments)
            }
            ToolKind::Custom => {
                out.put(r#","type":"custom_tool_call","input":"#);
                out.json(&custom_input(arguments).unwrap_or_default())
            }
            ToolKind::Search => {
                out.put(r#","type":"tool_search_call","execution":"client","arguments":"#);
                out.json(&match from_str(arguments) {
                    Ok(object @ Value::Object(_)) => object,
                    _ if arguments.is_empty() => json!({}),
                    _ => json!({"INVALID_JSON": arguments}),
                })
            }
        };
        let alias = self.alias(function);
        out.put(r#","name":"#).json(alias.map_or(function, |alias| &alias.name));
        if let Some(namespace) = alias.and_then(|alias| alias.namespace.as_ref()) {
            out.put(r#","namespace":"#).json(namespace);
        }
        out.put(r#","call_id":"#).json(id).put("}");
    }

    fn write_response(&self, out: &mut Sink, ending: Option<&Ending>) {
        let Envelope { id, model, echo, .. } = &self.envelope;
        let status = ending.map_or("in_progress", |ending| status(&ending.finish));
        out.put(r#"{"id":"resp_"#).put(id).put(r#"","object":"response","created_at":"#);
        out.number(self.created).put(r#","model":"#).json(model).put(r#","status":"#).json(status);
        out.put(r#","error":null,"store":false,"incomplete_details":"#);
        out.put(match ending.map(|ending| &ending.finish) {
            Some(Finish::Length) => r#"{"reason":"max_output_tokens"}"#,
            Some(Finish::Filtered) => r#"{"reason":"content_filter"}"#,
            _ => "null",
        });
        out.put(r#","output":["#);
        for index in 0..self.items.len() {
            let status = if index + 1 == self.items.len() { status } else { "completed" };
            self.write_item(out.put(if index == 0 { "" } else { "," }), index, status);
        }
        out.put(r#"],"usage":"#);
        match ending {
            Some(ending) => write_usage(out, ending.usage),
            None => _ = out.put("null"),
        }
        out.put(",").put(echo).put("}");
    }

    fn event<'a>(&mut self, out: &'a mut Sink, name: &str) -> &'a mut Sink {
        self.events += 1;
        out.event(name).put(r#","sequence_number":"#).number(self.events - 1)
    }

    /// An event that has the last item.
    fn item_event(&mut self, out: &mut Sink, name: &str, status: &str) {
        let index = self.items.len() - 1;
        self.event(out, name).put(r#","output_index":"#).number(index).put(r#","item":"#);
        self.write_item(out, index, status);
        out.end_event();
    }

    /// Begins an event about the last item's text.
    fn text_event<'a>(&mut self, out: &'a mut Sink, name: &str) -> &'a mut Sink {
        let index = self.items.len() - 1;
        self.event(out, name).put(r#","output_index":"#).number(index).put(r#","item_id":"#);
        self.write_item_id(out, index);
        out.put(match self.items[index].0 {
            Block::Call { .. } => "",
            _ if name.starts_with("response.output_text") => r#","content_index":0,"logprobs":[]"#,
            _ => r#","content_index":0"#,
        })
    }

    fn part_event(&mut self, out: &mut Sink, name: &str) {
        if !matches!(self.items.last(), Some((Block::Call { .. }, _))) {
            self.text_event(out, name).put(r#","part":"#);
            let (block, text) = &self.items[self.items.len() - 1];
            write_part(out, block, text);
            out.end_event();
        }
    }

    /// The events for a piece and the whole of the last item's text, and the member for the whole.
    /// Other kinds of call have none, as their arguments can be unwrapped only once complete.
    fn text_events(&self) -> Option<[&'static str; 3]> {
        Some(match &self.items.last()?.0 {
            Block::Text => ["response.output_text.delta", "response.output_text.done", "text"],
            Block::Reasoning => {
                ["response.reasoning_text.delta", "response.reasoning_text.done", "text"]
            }
            Block::Call { name, .. } if self.kind_of(name) == ToolKind::Function => [
                "response.function_call_arguments.delta",
                "response.function_call_arguments.done",
                "arguments",
            ],
            Block::Call { .. } => return None,
        })
    }

    fn end_item(&mut self, out: &mut Sink, status: &str) {
        let Some(index) = self.items.len().checked_sub(1) else { return };
        if let Some([_, done, member]) = self.text_events() {
            self.text_event(out, done).put(",").json(member).put(":");
            out.json(&self.items[index].1).end_event();
        }
        self.part_event(out, "response.content_part.done");
        self.item_event(out, "response.output_item.done", status);
    }
}

/// The model is asked for an object with one string. Some give just the string, or its bare text,
/// and some give the object's JSON as a string.
fn custom_input(arguments: &str) -> Option<String> {
    if !arguments.trim_start().starts_with(['{', '"']) {
        return Some(arguments.into());
    }
    match from_str(arguments).ok()? {
        Value::String(json) if json.trim_start().starts_with('{') => custom_input(&json),
        Value::String(input) => Some(input),
        object => object["input"].as_str().map(String::from),
    }
}

fn status(finish: &Finish) -> &'static str {
    if matches!(finish, Finish::Stop(_)) { "completed" } else { "incomplete" }
}

fn write_part(out: &mut Sink, block: &Block, text: &str) {
    out.put(match block {
        Block::Reasoning => r#"{"type":"reasoning_text","text":"#,
        _ => r#"{"type":"output_text","annotations":[],"logprobs":[],"text":"#,
    });
    out.json(text).put("}");
}

fn write_usage(out: &mut Sink, usage: Usage) {
    out.put(r#"{"input_tokens":"#).number(usage.prompt_tokens);
    out.put(r#","input_tokens_details":{"cache_write_tokens":0,"cached_tokens":"#);
    out.number(usage.cached_tokens).put(r#"},"output_tokens":"#).number(usage.output_tokens);
    out.put(r#","output_tokens_details":{"reasoning_tokens":"#).number(usage.reasoning_tokens);
    out.put(r#"},"total_tokens":"#).number(usage.prompt_tokens.saturating_add(usage.output_tokens));
    out.put("}");
}

impl Format for Responses {
    fn whole(&mut self, blocks: Vec<(Block, String)>, ending: &Ending) -> Vec<u8> {
        let text_bytes: usize = blocks.iter().map(|(_, text)| text.len() + 256).sum();
        let mut out = Sink::with_capacity(text_bytes + self.envelope.echo.len() + 512);
        self.items = blocks;
        self.write_response(&mut out, Some(ending));
        out.into_vec()
    }

    fn open(&mut self, out: &mut Sink, _: Usage) {
        for name in ["response.created", "response.in_progress"] {
            self.event(out, name).put(r#","response":"#);
            self.write_response(out, None);
            out.end_event();
        }
    }

    fn block(&mut self, out: &mut Sink, block: Block) {
        self.end_item(out, "completed");
        self.items.push((block, String::new()));
        self.item_event(out, "response.output_item.added", "in_progress");
        self.part_event(out, "response.content_part.added");
    }

    fn delta(&mut self, out: &mut Sink, text: &str) {
        if let Some([delta, ..]) = self.text_events() {
            self.text_event(out, delta).put(r#","delta":"#).json(text).end_event();
        }
        self.items.last_mut().expect("a delta follows its block").1.push_str(text);
    }

    fn can_give_call(&self, function: &str, arguments: &str) -> bool {
        self.kind_of(function) != ToolKind::Custom
            || matches!(arguments.trim(), "" | "{}")
            || custom_input(arguments).is_some()
    }

    fn skip(&mut self, deltas: u32) {
        self.events += deltas;
    }

    fn prepend(&mut self, text: &str) {
        self.items[0].1.insert_str(0, text);
    }

    fn close(&mut self, out: &mut Sink, ending: &Ending) {
        let status = status(&ending.finish);
        self.end_item(out, status);
        self.event(out, &format!("response.{status}")).put(r#","response":"#);
        self.write_response(out, Some(ending));
        out.end_event();
    }

    /// The event has the error's members at the top. The SDKs raise only if they are also nested.
    fn fail(&mut self, out: &mut Sink, error: &ApiError) {
        let nested = error.for_openai();
        out.tokens = 0;
        self.event(out, "error");
        for member in ["code", "message", "param"] {
            out.put(",").json(member).put(":").json(&nested[member]);
        }
        out.put(r#","error":"#).json(&nested).end_event();
    }
}
