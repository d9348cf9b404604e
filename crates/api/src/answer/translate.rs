//! The events of an engine's answer, read from its chat completion or that completion's chunks.

use std::mem::take;

use memchr::memmem;
use quillpath_core::wire::{EngineUsage, in_proportion};
use serde_json::Value;

use super::blocks::Blocks;
use super::chunks::{Choice, Chunk, Chunks};
use super::flow::{Source, Step, broken_off};
use super::relay::{count, gather};
use super::writer::Writer;
use super::written::Calls;
use crate::body::EVENT_STREAM;
use crate::error::ApiError;
use crate::format::{Block, Ending, Finish, Sink, Usage};
use crate::metering::tally::Tally;
use crate::{Answer, Exchange, Piece, Wording};
use quillpath_core::stop::StopScanner;

/// What an engine's answer has to be read against.
pub struct Asking {
    pub max_tokens: Option<u32>,
    pub stop: Vec<String>,
}

pub struct Translated {
    writer: Writer,
    reader: Reader,
}

struct Reader {
    asking: Asking,
    /// The opening that the client gave the answer, if the engine repeats it.
    repeated: String,
    /// The client's opening is text, and the engine has given no text since.
    continues_text: bool,
    /// What it has given as reasoning meanwhile. That is the answer, unless text follows.
    doubted: String,
    /// The most tokens of the prompt and the answer together, if the engine says.
    window: Option<u32>,
    /// The opening of an event, or of a whole response, that has not all arrived.
    buffer: Vec<u8>,
    chunks: Chunks,
    blocks: Blocks,
    /// As in the [`Wording`].
    late_tools: Vec<String>,
    /// Only if the engine was asked for a stream with no stop strings.
    scanner: Option<StopScanner>,
    /// Whether the engine has sent a stream, which it may be asked for although the client did not.
    is_stream: bool,
    finish: Option<Finish>,
    /// The model is known to have gone on after its last call, or to have closed it.
    is_past_calls: bool,
    /// The engine has said which stop string it met.
    names_stop: bool,
    usage: Usage,
}

impl Translated {
    /// `usage` is the router's, which stands until the engine gives its own.
    pub fn new(answer: &impl Answer, usage: Usage, asking: Asking, writer: Writer) -> Self {
        let Exchange { wording, window } = answer.exchange().cloned().unwrap_or_default();
        let Wording { repeated, continues_text, cut_at, final_answer, opening_tag, .. } = wording;
        let scanner = (!cut_at.is_empty()).then(|| StopScanner::new(cut_at));
        let is_stream = answer.relay_head().is_some_and(|(_, it)| it.starts_with(EVENT_STREAM));
        let (doubted, buffer, finish) = Default::default();
        let reader = Reader {
            asking,
            repeated,
            continues_text,
            doubted,
            window,
            buffer,
            chunks: Chunks::default(),
            blocks: Blocks::new(final_answer, opening_tag),
            late_tools: wording.late_tools,
            scanner,
            is_stream,
            finish,
            is_past_calls: false,
            names_stop: false,
            usage,
        };
        Self { writer, reader }
    }
}

impl Reader {
    fn reads_chunks(&self, writer: &Writer) -> bool {
        writer.is_streamed() || self.is_stream
    }

    /// The stop string at which the router has cut the answer.
    fn cut_at(&self) -> Option<&str> {
        self.scanner.as_ref()?.stopped_by()
    }

    /// Takes llama.cpp's counts so far.
    fn count(&mut self, timings: &Value) -> Option<()> {
        let count = |name: &str| u32::try_from(timings[name].as_u64()?).ok();
        let (cached_tokens, output_tokens) = (count("cache_n")?, count("predicted_n")?);
        let prompt_tokens = count("prompt_n")?.checked_add(cached_tokens)?;
        self.usage = Usage { prompt_tokens, cached_tokens, output_tokens, reasoning_tokens: 0 };
        Some(())
    }

    /// Learns from the model's own text whether a stop has cut a call.
    fn judge_calls(&mut self, written: &str) {
        let calls = self.blocks.judge(written);
        // SGLang may not name the stop string that it met. A stop token may be the model's own end,
        // so that cuts a call only by proof.
        let has_met_string =
            self.asking.stop.iter().any(|it| !it.is_empty() && written.contains(it));
        let is_doubted = has_met_string && self.blocks.has_calls() && calls != Calls::Whole;
        if !self.names_stop && (calls == Calls::Cut || is_doubted) {
            self.finish = Some(Finish::Length);
        }
        self.is_past_calls = calls == Calls::Whole;
    }

    fn read(&mut self, chunk: Chunk, writer: &mut Writer) -> Result<(), ApiError> {
        for Choice { delta, finish_reason, stop_reason, written } in
            chunk.choices.into_iter().take(1)
        {
            self.usage.output_tokens += 1;
            let mut reasoning =
                delta.reasoning.filter(|it| !it.is_empty()).or(delta.reasoning_content);
            let (mut text, repeated) = (delta.content.unwrap_or_default(), &*self.repeated);
            let calls = delta.tool_calls.unwrap_or_default();
            let finish_reason = finish_reason.filter(|reason| !reason.is_empty());
            let is_last = finish_reason.is_some() || !calls.is_empty();
            // Parsers take all that comes before `</think>` for reasoning, even if none was opened.
            if self.continues_text {
                self.doubted += &reasoning.take().unwrap_or_default();
                if !text.is_empty() {
                    (reasoning, self.continues_text) = (Some(take(&mut self.doubted)), false);
                } else if is_last {
                    text = take(&mut self.doubted);
                }
            }
            // Its template may have trimmed the opening.
            let new = [repeated, repeated.trim_start(), repeated.trim()]
                .into_iter()
                .find_map(|it| text.strip_prefix(it));
            // What comes before a repeated opening is repeated too.
            if new.is_none() || repeated.trim().is_empty() {
                self.blocks.text(Block::Reasoning, &reasoning.unwrap_or_default(), writer);
            }
            let new = new.unwrap_or(&text);
            let settled = self.scanner.as_mut().map(|it| it.push_text(new, is_last));
            self.blocks.text(Block::Text, settled.as_deref().unwrap_or(new), writer);
            if let Some(stop) = self.cut_at() {
                self.finish = Some(Finish::Stop(Some(stop.to_owned())));
                chunk.timings.and_then(|it| self.count(&it));
                return Ok(());
            }
            // What a parser gives with the last event may be the remains of a call.
            let goes_on = !is_last && self.blocks.has_calls() && !new.trim().is_empty();
            self.is_past_calls = calls.is_empty() && (self.is_past_calls || goes_on);
            for (position, call) in calls.into_iter().enumerate() {
                self.blocks.call(call, position, self.reads_chunks(writer), writer);
            }
            if let Some(reason) = finish_reason {
                // An engine also stops at strings of its model's own.
                let stop = self.asking.stop.iter().find(|stop| stop_reason == **stop).cloned();
                self.names_stop = stop_reason.is_string();
                self.finish.get_or_insert(Finish::of(&reason, stop).ok_or_else(broken_off)?);
                written.inspect(|it| self.judge_calls(it));
            }
        }
        chunk.written.inspect(|it| self.judge_calls(it));
        if let Some(counts) = chunk.usage {
            let cached = counts.prompt_tokens_details.and_then(|it| it.cached_tokens);
            let reasoning = counts.completion_tokens_details.and_then(|it| it.reasoning_tokens);
            let Usage { cached_tokens, prompt_tokens, .. } = self.usage;
            let predicted = in_proportion(cached_tokens, prompt_tokens, counts.prompt_tokens);
            self.usage = Usage {
                prompt_tokens: counts.prompt_tokens,
                cached_tokens: cached.unwrap_or(predicted).min(counts.prompt_tokens),
                output_tokens: counts.completion_tokens.unwrap_or(self.usage.output_tokens),
                reasoning_tokens: reasoning.unwrap_or(0),
            };
        }
        Ok(())
    }

    fn read_events(&mut self, bytes: &[u8], writer: &mut Writer) -> Result<(), ApiError> {
        let mut buffer = take(&mut self.buffer);
        buffer.extend_from_slice(bytes);
        let complete = memmem::rfind(&buffer, b"\n").map_or(0, |at| at + 1);
        let mut lines = &buffer[..complete];
        while self.cut_at().is_none()
            && let Some(chunk) = self.chunks.next(&mut lines)?
        {
            self.read(chunk, writer)?;
        }
        buffer.drain(..complete);
        self.buffer = buffer;
        Ok(())
    }

    fn take(
        &mut self,
        piece: Option<&Piece>,
        writer: &mut Writer,
        tally: &mut Tally,
    ) -> Result<Step, ApiError> {
        if !self.reads_chunks(writer) {
            if !gather(&mut self.buffer, piece, tally)? {
                return Ok(Step::Piece);
            }
            let body = take(&mut self.buffer);
            self.read(Chunk::parse(&body)?, writer)?;
        } else if let Some(piece) = piece {
            let (bytes, written) = (&count(piece, tally)?.bytes, writer.out.len());
            if !writer.is_streamed() {
                tally.hold_more(bytes.len())?;
            }
            self.read_events(bytes, writer)?;
            if self.cut_at().is_none() {
                if writer.out.len() == written && self.finish.is_none() {
                    writer.ping();
                }
                return Ok(Step::Piece);
            }
            let Usage { prompt_tokens: prompt, output_tokens: completion, .. } = self.usage;
            let cached = Some(self.usage.cached_tokens);
            tally.correct(EngineUsage { prompt, cached, completion, after_events: None });
        }
        tally.count_output(self.usage.output_tokens);
        let Usage { prompt_tokens, output_tokens, .. } = self.usage;
        let room = self.window.map(|window| window.saturating_sub(prompt_tokens));
        let is_at_limit =
            self.asking.max_tokens.into_iter().chain(room).any(|it| output_tokens == it);
        let shows_cuts = writer.is_streamed() || self.scanner.is_some();
        let finish = match self.finish.take().ok_or_else(broken_off)? {
            // Some of vLLM's parsers report a call as made even if the answer ran out in it.
            Finish::Stop(_) if self.blocks.has_cut_call(is_at_limit, shows_cuts) => Finish::Length,
            Finish::Stop(_) if self.blocks.ends_with_name(&self.late_tools) => Finish::Length,
            // The engine may have met it in a call, which its parser has then closed.
            Finish::Stop(Some(_))
                if self.blocks.has_calls() && self.cut_at().is_none() && !self.is_past_calls =>
            {
                Finish::Length
            }
            finish => finish,
        };
        self.blocks.end(writer, &finish)?;
        Ok(writer.end(&Ending { finish, usage: self.usage }))
    }
}

impl Source for Translated {
    fn out(&mut self) -> &mut Sink {
        &mut self.writer.out
    }

    fn take(&mut self, piece: Option<&Piece>, tally: &mut Tally) -> Result<Step, ApiError> {
        self.reader.take(piece, &mut self.writer, tally)
    }

    fn fail(&mut self, error: &ApiError) {
        self.writer.fail(error);
    }
}
