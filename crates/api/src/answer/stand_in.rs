//! The events of a stand-in's answer: one block of text, with a delta for each token.

use std::sync::Arc;

use quillpath_core::model::OutputToken;
use tokio_util::task::AbortOnDropHandle;

use super::output::Output;
use super::reply::{Source, Writer, broken_off, next_piece};
use crate::admission::account::Account;
use crate::error::ApiError;
use crate::format::{Block, Ending, Usage};
use crate::metering::tally::Tally;
use crate::{Answer, Piece};

/// The most tokens formatted ahead of a client that reads slowly.
const STEP_TOKENS: usize = 96;
/// Enough for a token's event, in the usual case.
const EVENT_BYTES: usize = 288;
/// Other tenants get a turn after this many tokens, which take up to 0.2 ms to scan and send.
const TURN_TOKENS: usize = 1024;

pub struct StandIn<A> {
    answer: A,
    output: Output,
    usage: Usage,
    earlier: Option<EarlierText>,
    /// The latest piece, of which the first `taken` tokens are dealt with.
    tokens: Vec<OutputToken>,
    taken: usize,
    in_turn: usize,
    /// What [`Self::begin`] wrote has not been taken.
    is_ahead: bool,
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

impl<A> StandIn<A> {
    pub fn new(
        answer: A,
        output: Output,
        earlier: Option<EarlierText>,
        usage: Usage,
        writer: &mut Writer,
    ) -> Self {
        writer.block(Block::Text);
        if output.resumed_at() > 0 {
            writer.out.clear();
            writer.format.skip(output.resumed_at());
        }
        let (tokens, taken, in_turn, is_ahead) = Default::default();
        Self { answer, output, usage, earlier, tokens, taken, in_turn, is_ahead }
    }

    fn ending(&self) -> Option<Ending> {
        let usage = Usage { output_tokens: self.output.settled(), ..self.usage };
        Some(Ending { finish: self.output.finish().filter(|_| self.earlier.is_none())?, usage })
    }
}

impl<A: Answer> StandIn<A> {
    /// Waits for the first token that no stop string could remove. Until then the request can still
    /// be refused, which its client can retry.
    pub async fn begin(&mut self, writer: &mut Writer, tally: &mut Tally) -> Result<(), ApiError> {
        while self.output.settled() <= self.output.resumed_at() && self.output.finish().is_none() {
            self.step(writer, tally).await?;
        }
        self.is_ahead = true;
        Ok(())
    }
}

impl<A: Answer> Source for StandIn<A> {
    async fn step(
        &mut self,
        writer: &mut Writer,
        tally: &mut Tally,
    ) -> Result<Option<Ending>, ApiError> {
        if std::mem::take(&mut self.is_ahead) {
            return Ok(self.ending());
        }
        if let Some(EarlierText(text)) = self.earlier.take_if(|_| self.output.finish().is_some()) {
            let text = tally.unless_removed(text).await?.map_err(|_| broken_off())??;
            writer.format.prepend(&text);
            tally.count_whole_output(self.output.settled());
            return Ok(self.ending());
        }
        if self.taken == self.tokens.len() {
            let piece = next_piece(&mut self.answer, tally).await?;
            let Some(Piece::Tokens(tokens)) = piece else { return Err(broken_off()) };
            (self.tokens, self.taken) = (tokens, 0);
        }
        let batch = &self.tokens[self.taken..self.tokens.len().min(self.taken + STEP_TOKENS)];
        self.taken += batch.len();
        self.in_turn += batch.len();
        if self.in_turn >= TURN_TOKENS {
            self.in_turn = 0;
            tally.give_way().await?;
        }
        if writer.is_streamed() {
            let closing_events = if batch.len() >= self.output.wanted().len() { 3 } else { 0 };
            writer.out.reserve((batch.len() + closing_events) * EVENT_BYTES);
        }
        let settled = self.output.settled();
        self.output.push(batch, |count, text| {
            writer.out.tokens = count;
            writer.delta(ascii(text));
        });
        if self.taken == self.tokens.len() {
            // It is cheaper to free now than once it has left the processor's caches.
            (self.tokens, self.taken) = Default::default();
        }
        if writer.is_streamed() && self.output.settled() > settled.max(self.output.resumed_at()) {
            self.answer.delivered();
        }
        writer.out.tokens = self.output.settled();
        tally.count_output(self.output.settled().saturating_sub(self.output.resumed_at()));
        Ok(self.ending())
    }
}
