//! Response bodies, which the server takes no faster than its client does.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::{self, Fuse, FusedFuture, FutureExt};
use futures_util::{Stream, StreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::Response;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue};

use quillpath_node::http::{BUFFER_BYTES, Claimed};

pub const EVENT_STREAM: &str = "text/event-stream";
const JSON: &str = "application/json";

pub type Reply = UnsyncBoxBody<Bytes, Infallible>;

pub fn json(body: impl Into<Bytes>) -> Response<Reply> {
    typed(Full::new(body.into()).boxed_unsync(), JSON)
}

/// A response that may be long. `ending` is run once the client is ready for its last slice.
pub fn long_json(
    body: impl Into<Bytes>,
    ending: impl Future<Output = ()> + Send + 'static,
) -> Response<Reply> {
    let body = Sliced {
        rest: body.into(),
        more: None::<stream::Empty<_>>,
        ending: Box::pin(ending).fuse(),
    };
    claimed(body.boxed_unsync(), JSON)
}

pub fn event_stream(events: impl Stream<Item = Bytes> + Send + 'static) -> Response<Reply> {
    let body = Sliced {
        rest: Bytes::new(),
        more: Some(Box::pin(events)),
        ending: future::pending().fuse(),
    };
    let mut response = claimed(body.boxed_unsync(), EVENT_STREAM);
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    // Or nginx, in front of the router, would hold events back.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}

fn claimed(body: Reply, content_type: &'static str) -> Response<Reply> {
    let mut response = typed(body, content_type);
    response.extensions_mut().insert(Claimed);
    response
}

fn typed(body: Reply, content_type: &'static str) -> Response<Reply> {
    let mut response = Response::new(body);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// The server asks for the next slice only when its buffer has room, so the request's memory stays
/// counted for as long as it is in use.
struct Sliced<S, T> {
    rest: Bytes,
    more: Option<S>,
    /// Runs before the last slice, if there is no `more`.
    ending: Fuse<T>,
}

impl<S: Stream<Item = Bytes> + Unpin, T: Future<Output = ()> + Unpin> Body for Sliced<S, T> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.more.is_none() && self.rest.len() <= BUFFER_BYTES && !self.ending.is_terminated() {
            ready!(self.ending.poll_unpin(cx));
        }
        let slice = if self.rest.is_empty() {
            let Some(more) = &mut self.more else { return Poll::Ready(None) };
            let Some(next) = ready!(more.poll_next_unpin(cx)) else { return Poll::Ready(None) };
            self.rest = next;
            if self.rest.len() <= BUFFER_BYTES {
                std::mem::take(&mut self.rest)
            } else {
                self.copy()
            }
        } else {
            self.copy()
        };
        Poll::Ready(Some(Ok(Frame::data(slice))))
    }

    fn is_end_stream(&self) -> bool {
        self.more.is_none() && self.rest.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        match self.more {
            Some(_) => SizeHint::new(),
            None => SizeHint::with_exact(self.rest.len() as u64),
        }
    }
}

impl<S, T> Sliced<S, T> {
    /// A mere slice would keep the whole alive after it has ceased to be counted.
    fn copy(&mut self) -> Bytes {
        let slice = Bytes::copy_from_slice(&self.rest[..self.rest.len().min(BUFFER_BYTES)]);
        self.rest = self.rest.slice(slice.len()..);
        slice
    }
}
