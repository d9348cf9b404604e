//! Writes the chunks of an HTTP/1.1 stream without running hyper.
//!
//! Running a connection looks at its input, its buffers, its timers and the server's state, which
//! costs more than the chunk does. So all those have a waker of their own. While that is quiet, and
//! hyper waits for the body with nothing unwritten, the body goes straight to the socket.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::mem::take;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker, ready};

use bytes::{Buf, Bytes};
use http_body_util::Either;
use hyper::Response;
use hyper::body::{Body, Frame};
use hyper::header::CONTENT_LENGTH;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(super) trait Chunks:
    Body<Data = Bytes, Error = Infallible> + Send + Unpin + 'static
{
}
impl<B: Body<Data = Bytes, Error = Infallible> + Send + Unpin + 'static> Chunks for B {}

/// As a waker, it has the whole connection run.
pub(super) struct Express<B> {
    is_roused: AtomicBool,
    /// The task's own waker, which only the body gets.
    task: Mutex<Waker>,
    state: Mutex<State<B>>,
}

struct State<B> {
    /// Absent once it has ended.
    body: Option<B>,
    /// What it gave last, until it is known whether more follows. hyper writes a last chunk together with
    /// the body's end, so a client that stops reading at that chunk can still keep its connection.
    latest: Bytes,
    stage: Stage,
    is_barred: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// hyper has something to write, or has not asked for more.
    Closed,
    Flushing,
    Open,
}

/// A connection's socket, which hyper and the express both write to.
pub(super) struct Line<S> {
    socket: S,
    /// The rest of a chunk. It leaves before anything of hyper's.
    unwritten: Bytes,
}

impl<S> Line<S> {
    pub fn new(socket: S) -> Mutex<Self> {
        Mutex::new(Self { socket, unwritten: Bytes::new() })
    }
}

impl<S: AsyncWrite + Unpin> Line<S> {
    fn poll_unwritten(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Pin<&mut S>>> {
        while !self.unwritten.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unwritten.advance(written),
            }
        }
        self.unwritten = Bytes::new();
        Poll::Ready(Ok(Pin::new(&mut self.socket)))
    }

    /// Says whether all has left. If not, hyper meets the same wait or error when it flushes.
    fn send(&mut self, data: &[u8], cx: &mut Context<'_>) -> bool {
        let mut chunk = Vec::with_capacity(data.len() + 20);
        _ = write!(chunk, "{:X}\r\n", data.len());
        chunk.extend_from_slice(data);
        chunk.extend_from_slice(b"\r\n");
        let written = match Pin::new(&mut self.socket).poll_write(cx, &chunk) {
            Poll::Ready(Ok(written)) => written,
            _ => 0,
        };
        if written < chunk.len() {
            self.unwritten = Bytes::from(chunk).split_off(written);
            return false;
        }
        matches!(Pin::new(&mut self.socket).poll_flush(cx), Poll::Ready(Ok(())))
    }
}

impl<B: Chunks> Express<B> {
    pub fn new() -> Arc<Self> {
        let task = Waker::noop().clone().into();
        let (body, latest, is_barred) = Default::default();
        let state = State { body, latest, stage: Stage::Closed, is_barred }.into();
        Arc::new(Self { is_roused: true.into(), task, state })
    }

    /// From now on, all is written through hyper.
    pub fn bar(&self) {
        self.state.lock().is_barred = true;
    }

    /// Keeps a response's body, if that goes in chunks.
    pub fn take(
        self: Arc<Self>,
        response: Response<B>,
        has_chunks: bool,
    ) -> Response<Either<B, Lent<B>>> {
        let has_length = response.body().size_hint().exact().is_some()
            || response.headers().contains_key(CONTENT_LENGTH);
        if has_length || !has_chunks {
            return response.map(Either::Left);
        }
        response.map(|body| {
            self.state.lock().body = Some(body);
            Either::Right(Lent(self))
        })
    }

    /// Runs a `connection` that writes to `line` only through a [`Shared`]. It must stay in one task.
    pub fn run<S: AsyncWrite + Unpin, F: Future>(
        self: &Arc<Self>,
        line: &Mutex<Line<S>>,
        connection: F,
    ) -> impl Future<Output = F::Output> {
        let (rouse, mut connection) = (Waker::from(self.clone()), Box::pin(connection));
        poll_fn(move |cx| {
            let whole = &mut Context::from_waker(&rouse);
            if self.pass_on(line, cx, whole) {
                return Poll::Pending;
            }
            self.task.lock().clone_from(cx.waker());
            self.is_roused.swap(false, Ordering::AcqRel);
            connection.as_mut().poll(whole)
        })
    }

    /// Says whether it has done all that the task was woken for.
    fn pass_on(
        &self,
        line: &Mutex<Line<impl AsyncWrite + Unpin>>,
        cx: &mut Context<'_>,
        whole: &mut Context<'_>,
    ) -> bool {
        let State { body, latest, stage, is_barred } = &mut *self.state.lock();
        if *is_barred || self.is_roused.load(Ordering::Acquire) {
            return false;
        }
        while let (Stage::Open, Some(open)) = (*stage, body.as_mut()) {
            let next = Pin::new(open).poll_frame(cx);
            if matches!(next, Poll::Ready(None)) {
                *body = None;
                break;
            }
            if !latest.is_empty() && !line.lock().send(&take(latest), whole) {
                *stage = Stage::Closed;
            }
            let Poll::Ready(Some(Ok(frame))) = next else { return *stage == Stage::Open };
            *latest = frame.into_data().unwrap_or_default();
        }
        false
    }
}

impl<B> Wake for Express<B> {
    fn wake(self: Arc<Self>) {
        self.is_roused.store(true, Ordering::Release);
        self.task.lock().wake_by_ref();
    }
}

/// hyper's hold on a body.
pub(super) struct Lent<B>(Arc<Express<B>>);

impl<B: Chunks> Body for Lent<B> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let waker = &self.0.task.lock().clone();
        let State { body, latest, stage, .. } = &mut *self.0.state.lock();
        let poll = |body: &mut B| Pin::new(body).poll_frame(&mut Context::from_waker(waker));
        let polled = match latest.is_empty() {
            true => body.as_mut().map_or(Poll::Ready(None), poll),
            false => Poll::Ready(Some(Ok(Frame::data(take(latest))))),
        };
        *stage = if polled.is_pending() { Stage::Flushing.max(*stage) } else { Stage::Closed };
        polled
    }
}

impl<B> Drop for Lent<B> {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        (state.body, state.latest, state.stage) = (None, Bytes::new(), Stage::Closed);
    }
}

/// hyper's hold on the socket.
pub(super) struct Shared<'a, S, B>(pub &'a Mutex<Line<S>>, pub &'a Express<B>);

impl<S: AsyncRead + Unpin, B> AsyncRead for Shared<'_, S, B> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin, B> AsyncWrite for Shared<'_, S, B> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.0.lock().poll_unwritten(cx))?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// hyper calls this only once it has written all that it has.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(ready!(self.0.lock().poll_unwritten(cx))?.poll_flush(cx))?;
        let stage = &mut self.1.state.lock().stage;
        if *stage == Stage::Flushing {
            *stage = Stage::Open;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.0.lock().poll_unwritten(cx))?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::time::Duration;

    use futures_util::{FutureExt, StreamExt, stream};
    use http_body_util::{BodyExt, StreamBody};
    use hyper::service::service_fn;
    use hyper::{Request, client, server};
    use hyper_util::rt::TokioIo;
    use tokio::time::sleep;

    use super::*;

    /// Checks two answers of 100 chunks on one connection, and says how often hyper ran.
    async fn runs_of_hyper(socket_bytes: usize) -> usize {
        let chunks = || (0..100).map(|it| Bytes::from(vec![it; 7 * usize::from(it)]));
        let ((near, far), runs) = (tokio::io::duplex(socket_bytes), AtomicUsize::new(0));
        let client = tokio::spawn(async move {
            let (mut sender, link) =
                client::conn::http1::handshake(TokioIo::new(far)).await.unwrap();
            tokio::spawn(link);
            for _ in 0..2 {
                let response = sender.send_request(Request::new(String::new())).await.unwrap();
                let body = response.collect().await.unwrap().to_bytes();
                assert_eq!(body, Vec::from_iter(chunks().flatten()));
                sender.ready().await.unwrap();
            }
        });
        let (express, line) = (Express::new(), Line::new(near));
        let hypers_last = Arc::new(Mutex::new(None));
        let service = service_fn(async |_| {
            let paced = |it| sleep(Duration::from_millis(20)).map(|()| Ok(Frame::data(it)));
            let body = StreamBody::new(stream::iter(chunks()).then(paced)).boxed_unsync();
            let last = hypers_last.clone();
            let note = move |frame: Frame<Bytes>| {
                *last.lock() = frame.data_ref().cloned();
                frame
            };
            let response = express.clone().take(Response::new(body), true);
            Ok::<_, Infallible>(response.map(|body| body.map_frame(note)))
        });
        let socket = TokioIo::new(Shared(&line, &express));
        let mut connection = server::conn::http1::Builder::new().serve_connection(socket, service);
        let counted = poll_fn(|cx| {
            runs.fetch_add(1, Ordering::Relaxed);
            connection.poll_unpin(cx)
        });
        express.run(&line, counted).await.unwrap();
        client.await.unwrap();
        assert!(*hypers_last.lock() == chunks().next_back(), "the end had a write of its own");
        runs.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn chunks_pass_hyper_by_unless_the_socket_is_full() {
        assert!(runs_of_hyper(4096).await < 20);
        assert!(runs_of_hyper(300).await > 100);
    }
}
