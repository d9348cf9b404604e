//! Turns a backend's answer into a response body.
//!
//! Clients take a stream that ends cleanly for a whole answer, so every stream that cannot be
//! finished ends with an error event.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};
use quillpath_core::model::OutputToken;

use super::batch::Batching;
use super::error::{ApiError, hint_retry};
use super::format::{Envelope, Events};
use super::observer::Tally;
use super::output::Output;
use super::{Answer, Outcome, Piece};
use crate::http::BUFFER_BYTES;

/// The most tokens formatted ahead of a client that reads slowly.
const BATCH_TOKENS: usize = 128;
/// The longest unstreamed response that is taken from an engine.
const MAX_RELAYED_BYTES: usize = 64 << 20;
/// Other tenants get a turn after this many tokens, which take up to 0.2 ms to scan and send.
const TURN_TOKENS: usize = 1024;
const EVENT_STREAM: &str = "text/event-stream";

pub type Reply = UnsyncBoxBody<Bytes, Infallible>;

pub fn json(body: impl Into<Bytes>) -> Response<Reply> {
    json_of(Full::new(body.into()).boxed_unsync())
}

/// A response that may be long. It keeps `held` until the client has taken the end of it.
pub fn long_json(body: impl Into<Bytes>, held: impl Send + Unpin + 'static) -> Response<Reply> {
    json_of(Sliced { rest: body.into(), _held: held }.boxed_unsync())
}

/// The server asks for the next slice only when its buffer has room.
struct Sliced<T> {
    rest: Bytes,
    _held: T,
}

impl<T: Unpin> Body for Sliced<T> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let slice = match self.rest.len() {
            0 => return Poll::Ready(None),
            // A copy, since a slice would keep the whole alive after it has ceased to be counted.
            length => Bytes::copy_from_slice(&self.rest.split_to(length.min(BUFFER_BYTES))),
        };
        Poll::Ready(Some(Ok(Frame::data(slice))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}

fn json_of(body: Reply) -> Response<Reply> {
    let mut response = Response::new(body);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

fn event_stream(body: impl Stream<Item = Bytes> + Send + 'static) -> Response<Reply> {
    let body = StreamBody::new(body.map(|bytes| Ok(Frame::data(bytes))));
    let mut response = Response::new(body.boxed_unsync());
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(EVENT_STREAM));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    // Or nginx, in front of the router, would hold events back.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}

fn broken_off() -> ApiError {
    ApiError::unavailable("the worker broke off its answer")
}

/// The next tokens of an answer that is still owed some.
async fn next_tokens(answer: &mut impl Answer) -> Result<Vec<OutputToken>, ApiError> {
    match answer.next().await? {
        Some(Piece::Tokens(tokens)) => Ok(tokens),
        Some(Piece::Relayed(_)) | None => Err(broken_off()),
    }
}

async fn next_relayed(answer: &mut impl Answer) -> Result<Option<Bytes>, ApiError> {
    match answer.next().await? {
        Some(Piece::Relayed(bytes)) => Ok(Some(bytes)),
        Some(Piece::Tokens(_)) => Err(broken_off()),
        None => Ok(None),
    }
}

fn is_turn_over(in_turn: &mut usize, tokens: usize) -> bool {
    *in_turn += tokens;
    let is_over = *in_turn >= TURN_TOKENS;
    *in_turn %= TURN_TOKENS;
    is_over
}

pub async fn whole(
    mut answer: impl Answer,
    mut output: Output,
    envelope: Envelope<'_>,
    mut tally: Tally,
) -> Response<Reply> {
    let (mut text, mut in_turn) = (Vec::new(), 0);
    loop {
        let tokens = match next_tokens(&mut answer).await {
            Ok(tokens) => tokens,
            Err(error) => return tally.refuse(error),
        };
        for slice in tokens.chunks(TURN_TOKENS) {
            if is_turn_over(&mut in_turn, slice.len()) {
                tally.give_way().await;
            }
            output.push(slice, |_, token| text.extend_from_slice(token));
        }
        if let Some(finish) = output.finish() {
            (tally.outcome, tally.output_tokens) = (Outcome::Answered, output.sent());
            return long_json(envelope.whole(&text, finish, output.settled()), tally);
        }
    }
}

pub fn streamed(
    answer: impl Answer,
    output: Output,
    events: Events,
    tally: Tally,
    batching: &Batching,
) -> Response<Reply> {
    let state = Streaming {
        answer,
        output,
        events,
        tally,
        _counted: batching.clone(),
        tokens: Vec::new(),
        taken: 0,
        in_turn: 0,
    };
    let body = stream::unfold(Some(Box::new(state)), |state| async {
        let mut state = state?;
        let (bytes, is_last) = state.next_write().await;
        Some((bytes.into(), (!is_last).then_some(state)))
    });
    event_stream(body)
}

struct Streaming<A> {
    answer: A,
    output: Output,
    events: Events,
    tally: Tally,
    _counted: Batching,
    /// The latest piece, of which the first `taken` tokens are dealt with.
    tokens: Vec<OutputToken>,
    taken: usize,
    in_turn: usize,
}

impl<A: Answer> Streaming<A> {
    /// The events that are ready, and whether they end the stream.
    async fn next_write(&mut self) -> (Vec<u8>, bool) {
        if self.taken == self.tokens.len() {
            match next_tokens(&mut self.answer).await {
                Ok(tokens) => (self.tokens, self.taken) = (tokens, 0),
                Err(error) => {
                    self.tally.outcome = Outcome::Failed;
                    return (error.event().into(), true);
                }
            }
        }
        let batch = &self.tokens[self.taken..self.tokens.len().min(self.taken + BATCH_TOKENS)];
        if is_turn_over(&mut self.in_turn, batch.len()) {
            self.tally.give_way().await;
        }
        self.taken += batch.len();
        let closing_events = if batch.len() >= self.output.wanted().len() { 3 } else { 0 };
        let mut out =
            Vec::with_capacity((batch.len() + closing_events) * self.events.event_bytes());
        self.output.push(batch, |count, text| self.events.token(&mut out, count, text));
        if self.output.sent() > self.tally.output_tokens {
            self.answer.delivered();
        }
        self.tally.output_tokens = self.output.sent();
        let Some(finish) = self.output.finish() else { return (out, false) };
        self.events.end(&mut out, self.output.settled(), finish);
        self.tally.outcome = Outcome::Answered;
        (out, true)
    }
}

/// Passes on an engine's response as it is.
pub async fn relayed(
    mut answer: impl Answer,
    mut tally: Tally,
    batching: &Batching,
) -> Response<Reply> {
    let head = answer.relay_head().and_then(|(status, content_type)| {
        Some((StatusCode::from_u16(status).ok()?, HeaderValue::from_str(content_type).ok()?))
    });
    let Some((status, content_type)) = head else { return tally.refuse(broken_off()) };
    let mut response =
        if status.is_success() && content_type.as_bytes().starts_with(EVENT_STREAM.as_bytes()) {
            relayed_stream(answer, tally, batching)
        } else {
            match collect_relayed(&mut answer).await {
                Ok(body) => {
                    tally.outcome = Outcome::of(status);
                    long_json(body, tally)
                }
                Err(error) => return tally.refuse(error),
            }
        };
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    if matches!(Outcome::of(status), Outcome::Busy | Outcome::NoWorker) {
        hint_retry(response.headers_mut(), Duration::from_secs(1));
    }
    response
}

async fn collect_relayed(answer: &mut impl Answer) -> Result<Vec<u8>, ApiError> {
    let mut body = Vec::new();
    while let Some(bytes) = next_relayed(answer).await? {
        if body.len() + bytes.len() > MAX_RELAYED_BYTES {
            let message = "the engine's response is over the limit of 64 MiB; ask for a stream";
            return Err(ApiError::bad_request(message));
        }
        body.extend_from_slice(&bytes);
    }
    Ok(body)
}

fn relayed_stream(answer: impl Answer, tally: Tally, batching: &Batching) -> Response<Reply> {
    let body = stream::unfold(Some((answer, tally, true)), |state| async {
        let (mut answer, mut tally, between_events) = state?;
        match next_relayed(&mut answer).await {
            Ok(Some(bytes)) => {
                let between_events = bytes.ends_with(b"\n\n");
                Some((bytes, Some((answer, tally, between_events))))
            }
            Ok(None) => {
                tally.outcome = Outcome::Answered;
                None
            }
            Err(error) => {
                tally.outcome = Outcome::Failed;
                // The error must not be read as the rest of a half-sent event.
                let separator = if between_events { "" } else { "\n\n" };
                Some(((separator.to_owned() + &error.event()).into(), None))
            }
        }
    });
    event_stream(batching.apply(body))
}
