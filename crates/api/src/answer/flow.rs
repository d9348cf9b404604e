//! Turns an answer's pieces into a response, whole or streamed.
//!
//! A stream's task does that for the first and the last piece, and whenever anything is amiss.
//! Otherwise it waits, and the thread that reads the worker's link runs the same code, through a
//! [`Tap`].
//!
//! Clients take a stream that ends cleanly for a whole answer, so every stream that cannot be
//! finished ends with an error event.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;

use async_stream::stream;
use bytes::Bytes;
use futures_util::Stream;
use hyper::Response;
use quillpath_node::http::{BUFFER_BYTES, Outlet};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::body::{END_BYTES, Reply, event_stream};
use crate::error::ApiError;
use crate::format::Sink;
use crate::metering::tally::Tally;
use crate::{Answer, Outcome, Piece, Tap};

thread_local! {
    /// The buffer that this thread last sent from, which is still in the processor's caches.
    static WARM: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// What a source needs next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Piece,
    /// A call of [`Source::go_on`].
    Turn,
    /// Nothing. All of the response is written.
    End(Outcome),
}

/// Writes a response from the pieces that a worker sends.
pub trait Source: Send + 'static {
    /// What it has written.
    fn out(&mut self) -> &mut Sink;

    /// Takes the next piece, or `None` at the answer's clean end.
    fn take(&mut self, piece: Option<&Piece>, tally: &mut Tally) -> Result<Step, ApiError>;

    /// Does what is too long for one turn, or has to wait.
    fn go_on(&mut self, _: &mut Tally) -> impl Future<Output = Result<Step, ApiError>> + Send {
        std::future::ready(Ok(Step::Piece))
    }

    /// Whether a stream's status may be sent. Until then the request can still be refused.
    fn has_begun(&self) -> bool {
        true
    }

    /// Writes the event that ends a broken stream.
    fn fail(&mut self, error: &ApiError);
}

#[repr(C)]
pub struct Flow<S> {
    step: Result<Step, Box<ApiError>>,
    outlet: Option<Outlet>,
    source: S,
    tally: Tally,
}

pub fn broken_off() -> ApiError {
    ApiError::unavailable("the worker broke off its answer")
}

/// An answer's next piece, unless its tenant is removed first.
pub async fn next_piece(
    answer: &mut impl Answer,
    removal: Option<&CancellationToken>,
) -> Result<Option<Piece>, ApiError> {
    // Pinned here, or each layer would have a copy.
    let next = pin!(answer.next());
    Ok(match removal {
        Some(removal) => {
            removal.run_until_cancelled(next).await.ok_or_else(ApiError::removed)??
        }
        None => next.await?,
    })
}

impl<S: Source> Flow<S> {
    pub fn new(source: S, tally: Tally, outlet: Option<Outlet>) -> Self {
        Self { step: Ok(Step::Piece), outlet, source, tally }
    }

    pub async fn respond(mut self, mut answer: impl Answer, is_streamed: bool) -> Response<Reply> {
        while !(is_streamed && self.source.has_begun()) {
            match self.step {
                Ok(Step::Piece) => {
                    let piece = next_piece(&mut answer, self.tally.watch.as_deref()).await;
                    self.take(piece);
                }
                Ok(Step::Turn) => self.go_on().await,
                Ok(Step::End(outcome)) => {
                    drop(answer);
                    return self.tally.answer(outcome, self.source.out().take()).await;
                }
                Err(error) => return self.tally.refuse(*error).await,
            }
        }
        let (removal, has_outlet) = (self.tally.watch.as_deref().cloned(), self.outlet.is_some());
        let flow = Arc::new(Mutex::new(self));
        if has_outlet {
            answer.pour_into(flow.clone());
        }
        event_stream(events(answer, flow, removal))
    }

    fn take(&mut self, piece: Result<Option<Piece>, ApiError>) {
        match piece {
            Ok(Some(Piece::Poured)) => {}
            // The tap may have ended the answer just before its tenant was removed.
            _ if !matches!(self.step, Ok(Step::Piece)) => {}
            Ok(piece) => self.read(piece.as_ref()),
            Err(error) => self.step = Err(error.into()),
        }
    }

    fn read(&mut self, piece: Option<&Piece>) {
        self.step = self.source.take(piece, &mut self.tally).map_err(Box::new);
    }

    async fn go_on(&mut self) {
        self.step = self.source.go_on(&mut self.tally).await.map_err(Box::new);
    }

    async fn end(&mut self) {
        match &self.step {
            Ok(Step::End(outcome)) => {
                self.tally.written().await;
                self.tally.record(*outcome).await;
            }
            Ok(_) => unreachable!("it has not ended"),
            Err(error) => {
                self.source.fail(error);
                self.tally.record_failure(error.cause()).await;
            }
        }
    }
}

fn events<S: Source>(
    answer: impl Answer,
    shared: Arc<Mutex<Flow<S>>>,
    removal: Option<CancellationToken>,
) -> impl Stream<Item = Bytes> {
    let mut answer = Some(answer);
    stream! {
        let mut flow = shared.lock().await;
        while let (Some(open), Ok(step @ (Step::Piece | Step::Turn))) = (&mut answer, &flow.step) {
            let step = *step;
            if !flow.source.out().is_empty() {
                open.delivered();
                yield flow.source.out().take();
            }
            if step == Step::Turn {
                // Boxed, as the end is, so that an open stream carries no room for it.
                Box::pin(flow.go_on()).await;
                continue;
            }
            drop(flow);
            let piece = next_piece(open, removal.as_ref()).await;
            flow = shared.lock().await;
            flow.take(piece);
        }
        answer.take();
        if flow.tally.outlet.is_some() && flow.source.out().len() > END_BYTES {
            let mut last = flow.source.out().take();
            flow.source.out().put_bytes(&last.split_off(last.len() - END_BYTES));
            yield last;
        }
        Box::pin(flow.end()).await;
        yield flow.source.out().take();
    }
}

impl<S: Source> Tap for Mutex<Flow<S>> {
    fn write(&self, piece: &Piece) -> Option<bool> {
        let mut flow = self.try_lock().ok().filter(|it| matches!(it.step, Ok(Step::Piece)))?;
        let before = flow.source.out().len();
        if before == 0 {
            flow.source.out().swap(WARM.take());
        }
        flow.read(Some(piece));
        Some(matches!(flow.step, Ok(Step::Piece)) && flow.source.out().len() > before)
    }

    fn send(&self) -> bool {
        let Ok(mut flow) = self.try_lock() else { return false };
        let Flow { outlet, source, .. } = &mut *flow;
        let out = source.out();
        let is_sent = outlet.as_ref().is_some_and(|it| it.try_send(out.as_bytes()));
        if is_sent {
            out.clear();
            let buffer = out.swap(Vec::new());
            if buffer.capacity() <= BUFFER_BYTES {
                WARM.set(buffer);
            }
        }
        is_sent
    }
}
