//! Response bodies, which the server takes no faster than its client does.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::Stream;
use futures_util::future::{Fuse, FusedFuture, FutureExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::Response;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use pin_project_lite::pin_project;

use quillpath_node::http::{BUFFER_BYTES, Claimed};

pub const EVENT_STREAM: &str = "text/event-stream";
const JSON: &str = "application/json";
/// So much of a response's end waits until its request has been recorded. No client has all that it needs
/// before that, and a socket that has taken the rest takes this in one write.
pub const END_BYTES: usize = 4096;

pub type Reply = UnsyncBoxBody<Bytes, Infallible>;

pub fn json(body: impl Into<Bytes>) -> Response<Reply> {
    typed(Full::new(body.into()).boxed_unsync(), JSON)
}

/// A response that may be long. `ending` is run once the server has taken all but its [`END_BYTES`].
pub fn long_json(
    body: impl Into<Bytes>,
    ending: impl Future<Output = ()> + Send + 'static,
) -> Response<Reply> {
    let body = Whole { rest: body.into(), ending: Box::pin(ending).fuse() };
    claimed(body.boxed_unsync(), JSON)
}

pub fn event_stream(events: impl Stream<Item = Bytes> + Send + 'static) -> Response<Reply> {
    let body = Events { rest: Bytes::new(), events };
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
/// counted for as long as it is in use. A mere slice would keep the whole alive after that.
fn copy_slice(rest: &mut Bytes, kept: usize) -> Frame<Bytes> {
    let slice = Bytes::copy_from_slice(&rest[..BUFFER_BYTES.min(rest.len() - kept)]);
    *rest = rest.slice(slice.len()..);
    Frame::data(slice)
}

type Polled = Poll<Option<Result<Frame<Bytes>, Infallible>>>;

struct Whole<T> {
    rest: Bytes,
    ending: Fuse<T>,
}

impl<T: Future<Output = ()> + Unpin> Body for Whole<T> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        if self.rest.len() > END_BYTES {
            return Poll::Ready(Some(Ok(copy_slice(&mut self.rest, END_BYTES))));
        }
        if !self.ending.is_terminated() {
            ready!(self.ending.poll_unpin(cx));
        }
        Poll::Ready((!self.rest.is_empty()).then(|| Ok(copy_slice(&mut self.rest, 0))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}

pin_project! {
    /// All of a stream's state is in this one allocation, since each would cost every batch of tokens
    /// a miss in the processor's caches.
    struct Events<S> {
        rest: Bytes,
        #[pin]
        events: S,
    }
}

impl<S: Stream<Item = Bytes>> Body for Events<S> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        let this = self.project();
        if this.rest.is_empty() {
            match ready!(this.events.poll_next(cx)) {
                Some(next) if next.len() > BUFFER_BYTES => *this.rest = next,
                next => return Poll::Ready(next.map(|it| Ok(Frame::data(it)))),
            }
        }
        Poll::Ready(Some(Ok(copy_slice(this.rest, 0))))
    }
}
