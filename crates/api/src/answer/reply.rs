//! Turns an answer's events into a response, whole or streamed, in any format.
//!
//! Clients take a stream that ends cleanly for a whole answer, so every stream that cannot be
//! finished ends with an error event.

use std::pin::pin;

use async_stream::stream;
use bytes::Bytes;
use futures_util::Stream;
use hyper::Response;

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
    // Pinned here, or each layer would have a copy.
    Ok(tally.unless_removed(pin!(answer.next())).await??)
}

pub async fn respond(
    mut source: impl Source,
    mut writer: Writer,
    mut tally: Tally,
) -> Response<Reply> {
    if writer.is_streamed() {
        return event_stream(events(source, writer, tally));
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

fn events(source: impl Source, mut writer: Writer, mut tally: Tally) -> impl Stream<Item = Bytes> {
    let mut source = Some(source);
    stream! {
        while let Some(open) = &mut source {
            if let Some(ending) = open.step(&mut writer, &mut tally).await.transpose() {
                source = None;
                // Boxed, so that an open stream carries no room for it.
                Box::pin(end(ending, &mut writer, &mut tally)).await;
            }
            yield writer.out.take();
        }
    }
}

async fn end(ending: Result<Ending, ApiError>, writer: &mut Writer, tally: &mut Tally) {
    match ending {
        Ok(ending) => {
            writer.format.close(&mut writer.out, &ending);
            tally.record(Outcome::Answered).await;
        }
        Err(error) => {
            writer.format.fail(&mut writer.out, &error);
            tally.record_failure(error.cause()).await;
        }
    }
}
