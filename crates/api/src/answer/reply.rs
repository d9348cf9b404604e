//! Turns an answer's events into a response, whole or streamed, in any format.
//!
//! Clients take a stream that ends cleanly for a whole answer, so every stream that cannot be
//! finished ends with an error event.

use bytes::Bytes;
use futures_util::{Stream, stream};
use hyper::Response;

use super::batch::Batching;
use crate::body::{Reply, event_stream};
use crate::error::ApiError;
use crate::format::{Block, Ending, Format, Sink, Usage};
use crate::metering::tally::Tally;
use crate::{Answer, Outcome, Piece};

/// Reads the events of an answer from the pieces that a worker sends.
pub trait Source: Send + 'static {
    /// Writes the next few, and gives the ending after the last.
    fn step(
        &mut self,
        writer: &mut Writer,
        tally: &mut Tally,
    ) -> impl Future<Output = Result<Option<Ending>, ApiError>> + Send;
}

/// Where an answer's events go.
pub struct Writer {
    pub format: Box<dyn Format>,
    pub out: Sink,
    /// The answer so far, if it is not streamed.
    blocks: Option<Vec<(Block, String)>>,
}

impl Writer {
    pub fn whole(format: Box<dyn Format>) -> Self {
        Self { format, out: Sink::default(), blocks: Some(Vec::new()) }
    }

    pub fn stream(mut format: Box<dyn Format>, mut out: Sink, usage: Usage) -> Self {
        format.open(&mut out, usage);
        Self { format, out, blocks: None }
    }

    pub fn is_streamed(&self) -> bool {
        self.blocks.is_none()
    }

    pub fn block(&mut self, block: Block) {
        match &mut self.blocks {
            Some(blocks) => blocks.push((block, String::new())),
            None => self.format.block(&mut self.out, block),
        }
    }

    pub fn delta(&mut self, text: &str) {
        match &mut self.blocks {
            Some(blocks) => blocks.last_mut().expect("a delta follows its block").1.push_str(text),
            None => self.format.delta(&mut self.out, text),
        }
    }

    pub fn ping(&mut self) {
        if self.is_streamed() {
            self.format.ping(&mut self.out);
        }
    }
}

pub fn broken_off() -> ApiError {
    ApiError::unavailable("the worker broke off its answer")
}

/// An answer's next piece, unless its tenant is removed first.
pub async fn next_piece(
    answer: &mut impl Answer,
    tally: &Tally,
) -> Result<Option<Piece>, ApiError> {
    Ok(tally.unless_removed(answer.next()).await??)
}

pub async fn respond(
    mut source: impl Source,
    mut writer: Writer,
    mut tally: Tally,
    batching: &Batching,
) -> Response<Reply> {
    if writer.is_streamed() {
        return event_stream(batching.apply(events(source, writer, tally)));
    }
    let ending = loop {
        match source.step(&mut writer, &mut tally).await {
            Ok(Some(ending)) => break ending,
            Ok(None) => {}
            Err(error) => return tally.refuse(error).await,
        }
    };
    let body = writer.format.whole(writer.blocks.unwrap_or_default(), &ending);
    tally.answer(Outcome::Answered, body).await
}

fn events(source: impl Source, writer: Writer, tally: Tally) -> impl Stream<Item = Bytes> {
    let state = Box::new((Some(source), writer, tally));
    stream::unfold(state, |mut state| async {
        let (source, writer, tally) = &mut *state;
        match source.as_mut()?.step(writer, tally).await {
            Ok(None) => {}
            Ok(Some(ending)) => {
                writer.format.close(&mut writer.out, &ending);
                *source = None;
                tally.record(Outcome::Answered).await;
            }
            Err(error) => {
                writer.format.fail(&mut writer.out, &error);
                *source = None;
                tally.record_failure(error.cause()).await;
            }
        }
        Some((writer.out.take(), state))
    })
}
