//! A request's body, in either protocol.

use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};

use super::two::Upload;
use crate::share::{Share, Shortfall};

/// Over HTTP/2, a body that declares a usual length comes as one piece, in a buffer of its own. If it is
/// dropped early, the client may still send the rest.
#[derive(Default)]
pub struct Inbound {
    source: Option<Source>,
    is_http2: bool,
}

enum Source {
    One(Incoming),
    Two(Upload),
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the request body is cut short or malformed")]
pub struct CutShort;

impl From<Incoming> for Inbound {
    fn from(body: Incoming) -> Self {
        Self { source: Some(Source::One(body)), is_http2: false }
    }
}

impl Inbound {
    pub(super) fn of_stream(upload: Option<Upload>) -> Self {
        Self { source: upload.map(Source::Two), is_http2: true }
    }

    pub fn is_http2(&self) -> bool {
        self.is_http2
    }

    /// Waits for something else, while what comes of the body counts against `memory`. Any other wait
    /// before it is read would hold up the other bodies on an HTTP/2 connection.
    pub async fn meanwhile<T>(
        &self,
        memory: &Arc<Share>,
        wait: impl Future<Output = T>,
    ) -> Result<T, Shortfall> {
        let counting = async {
            let Some(Source::Two(upload)) = &self.source else { return pending().await };
            upload.count_against(memory).await
        };
        tokio::select! {
            biased;
            done = wait => Ok(done),
            shortfall = counting => Err(shortfall),
        }
    }

    /// A clock of the time from now on for which it waits in an HTTP/2 connection, because the router
    /// has not got round to reading that.
    pub fn held_back(&self) -> impl Fn() -> Duration + use<> {
        let clock = match &self.source {
            Some(Source::Two(upload)) => Some(upload.held_back()),
            _ => None,
        };
        move || clock.as_ref().map_or(Duration::ZERO, |it| it())
    }

    /// Says that only its end is of interest, so further pieces may be left out.
    pub fn skip(&self) {
        if let Some(Source::Two(upload)) = &self.source {
            upload.skip();
        }
    }

    /// Has its stream reset after the response, so that the client sends no more.
    pub fn decline(&mut self) {
        if let Some(Source::Two(mut upload)) = self.source.take() {
            upload.is_declined = true;
        }
    }
}

impl Body for Inbound {
    type Data = Bytes;
    type Error = CutShort;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, CutShort>>> {
        match &mut self.source {
            None => Poll::Ready(None),
            Some(Source::One(body)) => Pin::new(body).poll_frame(cx).map_err(|_| CutShort),
            Some(Source::Two(upload)) => {
                let piece = ready!(upload.poll_piece(cx));
                self.source.take_if(|_| piece.is_none());
                Poll::Ready(piece.map(|it| it.map(Frame::data)))
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        match &self.source {
            Some(Source::One(body)) => body.is_end_stream(),
            source => source.is_none(),
        }
    }

    /// It is good only before the first piece.
    fn size_hint(&self) -> SizeHint {
        match &self.source {
            None => SizeHint::with_exact(0),
            Some(Source::One(body)) => body.size_hint(),
            Some(Source::Two(upload)) => {
                upload.declared.map(SizeHint::with_exact).unwrap_or_default()
            }
        }
    }
}
