//! Passes on an engine's response as it is.

use std::time::Duration;

use async_stream::stream;
use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};

use super::refusals::engine_error;
use super::reply::{broken_off, next_piece};
use crate::body::{EVENT_STREAM, Reply, event_stream};
use crate::error::{ApiError, Dialect, hint_retry};
use crate::metering::tally::Tally;
use crate::{Answer, Outcome, Piece};

/// The longest unstreamed response that is taken from an engine.
const MAX_RELAYED_BYTES: usize = 64 << 20;
const ERROR_EVENT: &[u8] = b"event: error";

pub fn head(answer: &impl Answer) -> Result<(StatusCode, HeaderValue), ApiError> {
    let head = answer.relay_head().and_then(|(status, content_type)| {
        Some((StatusCode::from_u16(status).ok()?, HeaderValue::from_str(content_type).ok()?))
    });
    head.ok_or_else(broken_off)
}

pub async fn next_relayed(
    answer: &mut impl Answer,
    tally: &mut Tally,
) -> Result<Option<Bytes>, ApiError> {
    match next_piece(answer, tally).await? {
        Some(Piece::Relayed(bytes)) => {
            match answer.engine_usage() {
                Some(usage) if usage.after_events.is_none() => tally.correct(usage),
                Some(usage) if tally.take_running_counts(usage) => {}
                _ => events(&bytes).for_each(|json| tally.count_event(json)),
            }
            Ok(Some(bytes))
        }
        Some(Piece::Tokens(_)) => Err(broken_off()),
        None => Ok(None),
    }
}

/// The data of those that come before any error.
fn events(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memchr_iter(b'\n', bytes).chain([bytes.len()]);
    let lines = ends.scan(0, |start, end| Some(&bytes[std::mem::replace(start, end + 1)..end]));
    let lines = lines.take_while(|&line| line != ERROR_EVENT);
    lines.filter_map(|line| line.strip_prefix(b"data: ")).filter(|data| data.starts_with(b"{"))
}

pub async fn collect(answer: &mut impl Answer, tally: &mut Tally) -> Result<Vec<u8>, ApiError> {
    let mut body = Vec::new();
    while let Some(bytes) = next_relayed(answer, tally).await? {
        if body.len() + bytes.len() > MAX_RELAYED_BYTES {
            let message = "the engine's response is over the limit of 64 MiB; ask for a stream";
            return Err(ApiError::bad_request(message));
        }
        tally.hold_more(bytes.len())?;
        body.extend_from_slice(&bytes);
    }
    tally.batch.iter().try_for_each(|batch| batch.check(&body))?;
    Ok(body)
}

pub async fn respond(mut answer: impl Answer, mut tally: Tally) -> Response<Reply> {
    let (status, content_type) = match head(&answer) {
        Ok(head) => head,
        Err(error) => return tally.refuse(error).await,
    };
    let is_stream = content_type.as_bytes().starts_with(EVENT_STREAM.as_bytes());
    let mut response = if status.is_success() && is_stream {
        streamed(answer, tally)
    } else {
        match collect(&mut answer, &mut tally).await {
            Ok(body) if Outcome::of(status) == Outcome::Answered => {
                tally.answer(Outcome::Answered, body).await
            }
            Ok(body) => {
                let error = Box::new(engine_error(status, &body, false));
                tally.note_cause(error.cause());
                let mut response = tally.answer(Outcome::of(status), body).await;
                error.mark(&mut response);
                response
            }
            Err(error) => return tally.refuse(error).await,
        }
    };
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    if matches!(Outcome::of(status), Outcome::Busy | Outcome::NoWorker) {
        hint_retry(response.headers_mut(), Duration::from_secs(1));
    }
    response
}

fn streamed(answer: impl Answer, mut tally: Tally) -> Response<Reply> {
    let (mut answer, mut is_between_events) = (Some(answer), true);
    event_stream(stream! {
        while let Some(open) = &mut answer {
            match next_relayed(open, &mut tally).await {
                Ok(Some(bytes)) if !open.is_finished() && !bytes.starts_with(ERROR_EVENT) => {
                    is_between_events = bytes.ends_with(b"\n\n");
                    yield bytes;
                }
                // Nothing may follow the last piece, not even news that its tenant has been removed.
                last => {
                    answer = None;
                    yield Box::pin(end(last, is_between_events, &mut tally)).await;
                }
            }
        }
    })
}

/// Records how a stream has ended, and gives its last bytes.
async fn end(
    last: Result<Option<Bytes>, ApiError>,
    is_between_events: bool,
    tally: &mut Tally,
) -> Bytes {
    match last.map(Option::unwrap_or_default) {
        Ok(bytes) if bytes.starts_with(ERROR_EVENT) => {
            tally.record_failure("engine_error").await;
            bytes
        }
        Ok(bytes) => {
            tally.record(Outcome::Answered).await;
            bytes
        }
        Err(error) => {
            tally.record_failure(error.cause()).await;
            // The error must not be read as the rest of a half-sent event.
            let separator = if is_between_events { "" } else { "\n\n" };
            (separator.to_owned() + &error.event(Dialect::OpenAi)).into()
        }
    }
}
