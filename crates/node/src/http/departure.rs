//! Tells an HTTP/1 client that has gone from one that has only shut down its sending half.
//!
//! Both send the same FIN, but only the first answers data with a reset. So after a FIN the client is
//! sent bytes that change nothing: the opening of the coming status line, ahead of its time, zeros
//! before the size of the next chunk, or blank lines between events. They go one at a time, since it
//! may also leave later, and a proxy may pass a reset on only at the next write.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::Response;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::CONTENT_TYPE;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::sleep;

/// What every response begins with.
const OPENING: &[u8] = b"HTTP/1.";
/// Clients take a chunk's size of up to 16 digits.
const ZEROS: &[u8] = b"0000000";
/// For HTTP/1.0, which has no chunks. They go only between events, and a large one is written in parts.
const BLANK_LINES: &[u8] = b"\n\n\n\n\n\n\n";
/// The pause between probes doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(4)];

/// The bytes that may be sent once hyper has written all that it has.
#[derive(Clone, Default)]
pub(super) struct Probes(Arc<Mutex<&'static [u8]>>);

/// Lasts from a request's head to the end of its response.
pub(super) struct Exchange(Probes);

impl Probes {
    pub fn begin(&self) -> Exchange {
        *self.0.lock() = OPENING;
        Exchange(self.clone())
    }
}

impl Exchange {
    /// Any other body has no place for a probe.
    pub fn respond<B: Body>(self, response: Response<B>, has_chunks: bool) -> Response<Probed<B>> {
        let kind = response.headers().get(CONTENT_TYPE);
        *self.0.0.lock() = match response.body().size_hint().exact() {
            None if has_chunks => ZEROS,
            None if kind.is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream")) => {
                BLANK_LINES
            }
            _ => &[],
        };
        response.map(|body| Probed { body, _exchange: self })
    }
}

/// A response's body, with which its exchange ends.
pub(super) struct Probed<B> {
    body: B,
    _exchange: Exchange,
}

impl<B: Body + Unpin> Body for Probed<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        Pin::new(&mut self.body).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        *self.0.0.lock() = &[];
    }
}

/// A socket that probes its client once that has stopped sending.
pub(super) struct Probing<S> {
    socket: S,
    probes: Probes,
    due: BoxFuture<'static, ()>,
    pause: Duration,
    /// The probes since the last write.
    sent: usize,
    /// The bytes of the next write that have been sent already.
    ahead: usize,
    /// The last two bytes that were written.
    tail: [u8; 2],
}

impl<S> Probing<S> {
    pub fn new(socket: S, probes: Probes, half_closed: BoxFuture<'static, ()>) -> Self {
        Self { socket, probes, due: half_closed, pause: PAUSES[0], sent: 0, ahead: 0, tail: [0; 2] }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Probing<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Probing<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.sent = 0;
        match std::mem::take(&mut self.ahead) {
            0 => {
                let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(cx, slices))?;
                let mut left = written;
                for slice in slices {
                    let end = left.min(slice.len());
                    left -= end;
                    for &byte in &slice[end.saturating_sub(2)..end] {
                        self.tail = [self.tail[1], byte];
                    }
                }
                Poll::Ready(Ok(written))
            }
            ahead => Poll::Ready(Ok(ahead)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    /// hyper calls this whenever it has been woken and has nothing more to write.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let probes = *self.probes.0.lock();
        // The second ends a response's head. The lines of events have no CR.
        let has_place = probes != BLANK_LINES || matches!(&self.tail, b"\n\n" | b"\r\n");
        while let Some(&probe) = probes.get(self.sent).filter(|_| has_place)
            && self.due.poll_unpin(cx).is_ready()
        {
            self.due = sleep(self.pause).boxed();
            self.pause = PAUSES[1].min(2 * self.pause);
            let written = ready!(Pin::new(&mut self.socket).poll_write(cx, &[probe]))?;
            self.sent += written;
            self.ahead += if probes == OPENING { written } else { 0 };
        }
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
