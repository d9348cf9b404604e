//! The events of a stand-in's answer: one block of text, with a delta for each token.

use quillpath_core::model::OutputToken;

use super::error::ApiError;
use super::format::{Block, Ending, Usage};
use super::output::Output;
use super::reply::{Source, Writer, broken_off, next_piece};
use super::tally::Tally;
use super::{Answer, Piece};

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
    /// The tokens that the client had before it resumed.
    resumed_at: u32,
    /// The latest piece, of which the first `taken` tokens are dealt with.
    tokens: Vec<OutputToken>,
    taken: usize,
    in_turn: usize,
}

impl<A> StandIn<A> {
    pub fn new(
        answer: A,
        output: Output,
        resumed_at: u32,
        usage: Usage,
        writer: &mut Writer,
    ) -> Self {
        writer.block(Block::Text);
        if resumed_at > 0 {
            writer.out.clear();
        }
        Self { answer, output, usage, resumed_at, tokens: Vec::new(), taken: 0, in_turn: 0 }
    }
}

impl<A: Answer> Source for StandIn<A> {
    async fn step(
        &mut self,
        writer: &mut Writer,
        tally: &mut Tally,
    ) -> Result<Option<Ending>, ApiError> {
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
        self.output.push(batch, |count, text| {
            writer.out.tokens = count;
            writer.delta(str::from_utf8(text).expect("a stand-in's text is ASCII"));
            if count <= self.resumed_at {
                writer.out.clear();
            }
        });
        if !writer.out.is_empty() {
            self.answer.delivered();
        }
        let output_tokens = self.output.settled();
        tally.count_output(output_tokens.saturating_sub(self.resumed_at));
        writer.out.tokens = output_tokens;
        let usage = Usage { output_tokens, ..self.usage };
        Ok(self.output.finish().map(|finish| Ending { finish, usage }))
    }
}
