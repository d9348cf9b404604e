//! The events of a stand-in's answer: one block of text, with a delta for each token.

use std::sync::Arc;

use quillpath_core::model::OutputToken;
use tokio_util::task::AbortOnDropHandle;

use super::flow::{Source, Step, broken_off};
use super::output::Output;
use super::writer::Writer;
use crate::admission::account::Account;
use crate::error::ApiError;
use crate::format::{Block, Ending, Sink, Usage};
use crate::metering::tally::Tally;
use crate::{Answer, Piece};

/// The most tokens formatted ahead of a client that reads slowly.
const STEP_TOKENS: usize = 96;
/// Enough for a token's event, in the usual case.
const EVENT_BYTES: usize = 288;
/// Other tenants get a turn after this many tokens, which take up to 0.2 ms to scan and send.
const TURN_TOKENS: usize = 1024;

#[repr(C)]
pub struct StandIn {
    writer: Writer,
    in_turn: usize,
    /// What is left of a long piece.
    unwritten: std::vec::IntoIter<OutputToken>,
    output: Output,
    earlier: Option<EarlierText>,
    usage: Usage,
}

/// The text that a client had before it resumed, for a format whose last events repeat it. It is
/// decoded again by a job of its own, so that the new tokens need not wait for it.
pub struct EarlierText(AbortOnDropHandle<Result<String, ApiError>>);

impl EarlierText {
    /// `output` is of the whole answer, since a stop string may end past the first `tokens`.
    pub fn collect(
        mut answer: impl Answer,
        mut output: Output,
        tokens: u32,
        account: Arc<Account>,
    ) -> Self {
        Self(AbortOnDropHandle::new(tokio::spawn(async move {
            let mut text = String::new();
            while output.settled() < tokens && output.finish().is_none() {
                let Some(Piece::Tokens(piece)) = answer.next().await? else {
                    return Err(broken_off());
                };
                for slice in piece.chunks(TURN_TOKENS) {
                    account.turns.writing.give_way().await;
                    output.push(slice, |count, token| {
                        text.push_str(if count <= tokens { ascii(token) } else { "" });
                    });
                }
                answer.delivered();
            }
            Ok(text)
        })))
    }
}

fn ascii(token: &[u8]) -> &str {
    str::from_utf8(token).expect("a stand-in's text is ASCII")
}

impl StandIn {
    pub fn new(
        output: Output,
        earlier: Option<EarlierText>,
        usage: Usage,
        mut writer: Writer,
    ) -> Self {
        writer.block(Block::Text);
        if output.resumed_at() > 0 {
            writer.out.clear();
            writer.format.skip(output.resumed_at());
        }
        let (unwritten, in_turn) = Default::default();
        Self { writer, output, usage, earlier, unwritten, in_turn }
    }

    fn write(&mut self, tokens: &[OutputToken], tally: &mut Tally) -> Step {
        let Self { writer, output, .. } = self;
        if writer.is_streamed() {
            let closing_events = if tokens.len() >= output.wanted().len() { 3 } else { 0 };
            writer.out.reserve((tokens.len() + closing_events) * EVENT_BYTES);
        }
        let merges = writer.out.tokens > 0 && crate::is_trial("one-event");
        let mut merged = smallvec::SmallVec::<[u8; 128]>::new();
        output.push(tokens, |count, text| {
            writer.out.tokens = count;
            if merges { merged.extend_from_slice(text) } else { writer.delta(ascii(text)) }
        });
        if !merged.is_empty() {
            writer.delta(ascii(&merged));
        }
        writer.out.tokens = output.settled();
        tally.count_output(output.settled().saturating_sub(output.resumed_at()));
        self.in_turn += tokens.len();
        self.next_step()
    }

    fn next_step(&mut self) -> Step {
        match self.output.finish() {
            Some(finish) if self.earlier.is_none() => {
                let usage = Usage { output_tokens: self.output.settled(), ..self.usage };
                self.writer.end(&Ending { finish, usage })
            }
            None if self.unwritten.len() == 0 && self.in_turn < TURN_TOKENS => Step::Piece,
            _ => Step::Turn,
        }
    }
}

impl Source for StandIn {
    fn out(&mut self) -> &mut Sink {
        &mut self.writer.out
    }

    fn take(&mut self, piece: Option<&Piece>, tally: &mut Tally) -> Result<Step, ApiError> {
        let Some(Piece::Tokens(tokens)) = piece else { return Err(broken_off()) };
        let (first, rest) = tokens.split_at(tokens.len().min(STEP_TOKENS));
        self.unwritten = Vec::from(rest).into_iter();
        Ok(self.write(first, tally))
    }

    async fn go_on(&mut self, tally: &mut Tally) -> Result<Step, ApiError> {
        if let Some(EarlierText(text)) = self.earlier.take_if(|_| self.output.finish().is_some()) {
            let text = tally.unless_removed(text).await?.map_err(|_| broken_off())??;
            self.writer.format.prepend(&text);
            tally.count_whole_output(self.output.settled());
            return Ok(self.next_step());
        }
        if self.in_turn >= TURN_TOKENS {
            self.in_turn = 0;
            tally.give_way().await?;
        }
        let tokens = Vec::from_iter(self.unwritten.by_ref().take(STEP_TOKENS));
        Ok(self.write(&tokens, tally))
    }

    /// It waits for the first token that no stop string could remove.
    fn has_begun(&self) -> bool {
        self.output.settled() > self.output.resumed_at() || self.output.finish().is_some()
    }

    fn fail(&mut self, error: &ApiError) {
        self.writer.fail(error);
    }
}
