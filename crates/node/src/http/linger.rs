//! Lets an HTTP/2 client finish sending a request that has been refused.
//!
//! Dropping its body would reset the stream. Clients such as curl then report that, and not the 401
//! or 413 that came before it.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::Version;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::LINGER;

/// Past this many, streams are reset at once.
static PLACES: Semaphore = Semaphore::const_new(1024);

/// A request's body, whose rest is read and discarded if it is dropped early.
#[derive(Default)]
pub struct Lingering {
    /// `None` once it is unwanted.
    body: Option<Incoming>,
    is_http2: bool,
}

impl Lingering {
    pub fn new(body: Incoming, version: Version) -> Self {
        Self { body: Some(body), is_http2: version == Version::HTTP_2 }
    }

    pub fn is_http2(&self) -> bool {
        self.is_http2
    }

    /// Has the stream reset after its response, so that the client sends no more (RFC 9113, section 8.1).
    pub fn decline(&mut self) {
        self.body = None;
    }
}

impl Body for Lingering {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.body.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(cx))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map(Body::size_hint).unwrap_or_default()
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        if let Some(mut body) = self.body.take_if(|body| self.is_http2 && !body.is_end_stream())
            && let (Ok(place), Ok(runtime)) = (PLACES.try_acquire(), Handle::try_current())
        {
            runtime.spawn(tokio::time::timeout(LINGER, async move {
                while let Some(Ok(_)) = body.frame().await {}
                drop(place);
            }));
        }
    }
}
