//! Passes on an engine's response as it is.

use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};
use quillpath_node::http::Outlet;

use super::flow::{Flow, Source, Step, broken_off, next_piece};
use super::refusals::engine_error;
use crate::body::{EVENT_STREAM, Reply};
use crate::error::{ApiError, Dialect, hint_retry};
use crate::format::Sink;
use crate::metering::tally::Tally;
use crate::{Answer, Outcome, Piece, Relayed};

/// The longest unstreamed response that is taken from an engine.
const MAX_RELAYED_BYTES: usize = 64 << 20;
const ERROR_EVENT: &[u8] = b"event: error";

pub fn head(answer: &impl Answer) -> Result<(StatusCode, HeaderValue), ApiError> {
    let head = answer.relay_head().and_then(|(status, content_type)| {
        Some((StatusCode::from_u16(status).ok()?, HeaderValue::from_str(content_type).ok()?))
    });
    head.ok_or_else(broken_off)
}

/// Counts an engine's piece, and gives it.
pub fn count<'a>(piece: &'a Piece, tally: &mut Tally) -> Result<&'a Relayed, ApiError> {
    let Piece::Relayed(relayed) = piece else { return Err(broken_off()) };
    match relayed.usage {
        Some(usage) if usage.after_events.is_none() => tally.correct(usage),
        Some(usage) if tally.take_running_counts(usage) => {}
        _ => events(&relayed.bytes).for_each(|json| tally.count_event(json)),
    }
    Ok(relayed)
}

/// The data of those that come before any error.
fn events(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memchr_iter(b'\n', bytes).chain([bytes.len()]);
    let lines = ends.scan(0, |start, end| Some(&bytes[std::mem::replace(start, end + 1)..end]));
    let lines = lines.take_while(|&line| line != ERROR_EVENT);
    lines.filter_map(|line| line.strip_prefix(b"data: ")).filter(|data| data.starts_with(b"{"))
}

/// Adds the next piece to a whole response, and says whether that is complete.
pub fn gather(
    body: &mut Vec<u8>,
    piece: Option<&Piece>,
    tally: &mut Tally,
) -> Result<bool, ApiError> {
    let Some(piece) = piece else {
        tally.batch.iter().try_for_each(|batch| batch.check(body))?;
        return Ok(true);
    };
    let bytes = &count(piece, tally)?.bytes;
    if body.len() + bytes.len() > MAX_RELAYED_BYTES {
        let message = "the engine's response is over the limit of 64 MiB; ask for a stream";
        return Err(ApiError::bad_request(message));
    }
    tally.hold_more(bytes.len())?;
    body.extend_from_slice(bytes);
    Ok(false)
}

pub async fn collect(answer: &mut impl Answer, tally: &mut Tally) -> Result<Vec<u8>, ApiError> {
    let mut body = Vec::new();
    while !gather(&mut body, next_piece(answer, tally.watch.as_deref()).await?.as_ref(), tally)? {}
    Ok(body)
}

pub async fn respond(
    mut answer: impl Answer,
    mut tally: Tally,
    outlet: Option<Outlet>,
) -> Response<Reply> {
    let (status, content_type) = match head(&answer) {
        Ok(head) => head,
        Err(error) => return tally.refuse(error).await,
    };
    let is_stream = content_type.as_bytes().starts_with(EVENT_STREAM.as_bytes());
    let mut response = if status.is_success() && is_stream {
        let source = Verbatim { out: Sink::default(), is_between_events: true };
        Flow::new(source, tally, outlet).respond(answer, true).await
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

/// An engine's events, as they are.
struct Verbatim {
    out: Sink,
    is_between_events: bool,
}

impl Source for Verbatim {
    fn out(&mut self) -> &mut Sink {
        &mut self.out
    }

    fn take(&mut self, piece: Option<&Piece>, tally: &mut Tally) -> Result<Step, ApiError> {
        let Some(piece) = piece else { return Ok(Step::End(Outcome::Answered)) };
        let Relayed { bytes, is_last, .. } = count(piece, tally)?;
        self.out.put_bytes(bytes);
        self.is_between_events = bytes.ends_with(b"\n\n");
        if bytes.starts_with(ERROR_EVENT) {
            tally.note_cause("engine_error");
            return Ok(Step::End(Outcome::Failed));
        }
        // Nothing may follow the last piece, not even news that its tenant has been removed.
        Ok(if *is_last { Step::End(Outcome::Answered) } else { Step::Piece })
    }

    fn fail(&mut self, error: &ApiError) {
        // The error must not be read as the rest of a half-sent event.
        self.out.put(if self.is_between_events { "" } else { "\n\n" });
        self.out.put(&error.event(Dialect::OpenAi));
    }
}
