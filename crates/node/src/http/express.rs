//! The [`Outlet`] of an HTTP/1.1 connection, which writes a stream's chunks without running hyper.
//!
//! That is safe while hyper waits for the body, with nothing unwritten. So both the body and the
//! socket that hyper is given keep track of whether it does.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use hyper::Response;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::CONTENT_LENGTH;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connections::Delivery;
use super::{BUFFER_BYTES, Direct, Outlet};

thread_local! {
    static CHUNK: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A connection's socket, which hyper and the outlet both write to.
pub(super) struct Express<S>(Arc<Mutex<Line<S>>>);

#[repr(C)]
struct Line<S> {
    stage: Stage,
    is_barred: bool,
    /// The number of the latest request.
    exchange: u32,
    /// Absent once the protocol has ended.
    socket: Option<S>,
    /// The rest of a chunk. It leaves before anything of hyper's.
    unwritten: Bytes,
    task: Waker,
    /// Whether the body has given or sent anything since the last flush.
    has_news: bool,
    /// A body that waits for the next.
    awaiting: Option<Waker>,
    /// That of a body which has ended, until the next.
    delivery: Option<Delivery>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The body has given something, or has not been asked for more.
    Closed,
    /// It waits, but not all may have left.
    Flushing,
    Open,
}

impl<S> Clone for Express<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncWrite + Unpin + Send + 'static> Express<S> {
    pub fn new(socket: S) -> Self {
        let line = Line {
            stage: Stage::Closed,
            is_barred: false,
            exchange: 0,
            socket: Some(socket),
            unwritten: Bytes::new(),
            task: Waker::noop().clone(),
            has_news: false,
            awaiting: None,
            delivery: None,
        };
        Self(Arc::new(line.into()))
    }

    /// For the request that has just come.
    pub fn next_outlet(&self) -> Outlet {
        let line = &mut *self.0.lock();
        line.exchange = line.exchange.wrapping_add(1);
        Outlet::new(self.0.clone(), line.exchange)
    }

    /// From now on, all is written through hyper.
    pub fn bar(&self) {
        self.0.lock().is_barred = true;
    }

    /// The outlet opens only for a body that goes in chunks. The `delivery` lasts until its last byte
    /// has been written.
    pub fn watch<B: Body>(
        self,
        response: Response<B>,
        has_chunks: bool,
        delivery: Option<Delivery>,
    ) -> Response<Noted<B, S>> {
        let has_length = response.body().size_hint().exact().is_some()
            || response.headers().contains_key(CONTENT_LENGTH);
        let may_open = has_chunks && !has_length;
        response.map(|body| Noted { body, express: self, may_open, delivery })
    }

    pub fn into_socket(self) -> S {
        let line = &mut *self.0.lock();
        line.delivery = None;
        line.socket.take().expect("it is taken once")
    }
}

impl<S: Unpin> Line<S> {
    fn socket(&mut self) -> io::Result<Pin<&mut S>> {
        self.socket.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl<S: AsyncWrite + Unpin> Line<S> {
    fn poll_unwritten(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Pin<&mut S>>> {
        while !self.unwritten.is_empty() {
            let unwritten = self.unwritten.clone();
            match ready!(self.socket()?.poll_write(cx, &unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unwritten.advance(written),
            }
        }
        self.unwritten = Bytes::new();
        Poll::Ready(self.socket())
    }

    /// Says whether all has left. If not, hyper meets the same wait or error when it flushes.
    fn send(&mut self, chunk: &[u8]) -> bool {
        let cx = &mut Context::from_waker(Waker::noop());
        let Ok(mut socket) = self.socket() else { return false };
        let written = match socket.as_mut().poll_write(cx, chunk) {
            Poll::Ready(Ok(written)) => written,
            _ => 0,
        };
        if written < chunk.len() {
            self.unwritten = Bytes::copy_from_slice(&chunk[written..]);
            return false;
        }
        matches!(socket.poll_flush(cx), Poll::Ready(Ok(())))
    }
}

impl<S: AsyncWrite + Unpin + Send> Direct for Mutex<Line<S>> {
    fn try_send(&self, exchange: u32, bytes: &[u8]) -> bool {
        let line = &mut *self.lock();
        let is_open = line.stage == Stage::Open && !line.is_barred && line.exchange == exchange;
        if !is_open || bytes.len() > BUFFER_BYTES {
            return false;
        }
        let has_left = CHUNK.with_borrow_mut(|chunk| {
            chunk.clear();
            let places = (0..=bytes.len().max(1).ilog(16)).rev();
            chunk.extend(places.map(|at| b"0123456789ABCDEF"[bytes.len() >> (4 * at) & 15]));
            [b"\r\n", bytes, b"\r\n"].iter().for_each(|it| chunk.extend_from_slice(it));
            line.send(chunk)
        });
        if !has_left {
            (line.stage, line.has_news) = (Stage::Flushing, true);
            line.task.wake_by_ref();
        }
        true
    }

    fn poll_written(&self, _: u32, waker: &Waker) -> Poll<()> {
        let line = &mut *self.lock();
        line.awaiting = line.has_news.then(|| waker.clone());
        if line.has_news { Poll::Pending } else { Poll::Ready(()) }
    }
}

/// A body that opens its outlet while it waits.
pub(super) struct Noted<B, S> {
    body: B,
    express: Express<S>,
    may_open: bool,
    delivery: Option<Delivery>,
}

impl<B: Body + Unpin, S> Body for Noted<B, S> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let Self { body, express: Express(line), may_open, .. } = self.get_mut();
        // The lock is not kept, since a thread that sends holds the body's own.
        let before = std::mem::replace(&mut line.lock().stage, Stage::Closed);
        let polled = Pin::new(body).poll_frame(cx);
        let line = &mut *line.lock();
        line.has_news |= polled.is_ready();
        if polled.is_pending() && *may_open {
            // hyper may ask once more after it has flushed.
            line.stage = if before == Stage::Open { before } else { Stage::Flushing };
            line.task.clone_from(cx.waker());
        }
        polled
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl<B, S> Drop for Noted<B, S> {
    fn drop(&mut self) {
        let line = &mut *self.express.0.lock();
        line.stage = Stage::Closed;
        line.delivery = self.delivery.take().or(line.delivery.take());
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Express<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.lock().socket()?.poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Express<S> {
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
        let line = &mut *self.0.lock();
        ready!(ready!(line.poll_unwritten(cx))?.poll_flush(cx))?;
        if line.stage == Stage::Flushing {
            line.stage = Stage::Open;
        }
        (line.has_news, line.delivery) = (false, None);
        line.awaiting.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.0.lock().poll_unwritten(cx))?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use futures_util::{StreamExt, stream};
    use http_body_util::{BodyExt, StreamBody};
    use hyper::service::service_fn;
    use hyper::{Request, client, server};
    use hyper_util::rt::TokioIo;
    use tokio::sync::mpsc::channel;
    use tokio::time::sleep;

    use super::*;

    /// Has hyper read two answers of 100 chunks on one connection, and says how many of those the
    /// outlets took. The others go through the body.
    async fn chunks_sent_directly(socket_bytes: usize, client_pause: Duration) -> usize {
        let chunks = || (1..=100).map(|it| Bytes::from(vec![it; usize::from(it).pow(2)]));
        let (near, far) = tokio::io::duplex(socket_bytes);
        let client = tokio::spawn(async move {
            let (mut sender, link) =
                client::conn::http1::handshake(TokioIo::new(far)).await.unwrap();
            tokio::spawn(link);
            for _ in 0..2 {
                let mut response = sender.send_request(Request::new(String::new())).await.unwrap();
                let mut body = Vec::new();
                while let Some(frame) = response.frame().await {
                    body.extend(frame.unwrap().into_data().unwrap());
                    sleep(client_pause).await;
                }
                assert_eq!(body, Vec::from_iter(chunks().flatten()));
                sender.ready().await.unwrap();
            }
        });
        let (express, taken) = (Express::new(near), Arc::new(AtomicUsize::new(0)));
        let earlier = Mutex::new(None::<Outlet>);
        let service = service_fn(async |_| {
            let (outlet, taken) = (express.next_outlet(), taken.clone());
            let (stale, (sender, mut receiver)) =
                (earlier.lock().replace(outlet.clone()), channel(1));
            assert!(!outlet.try_send(b"before the head"));
            tokio::spawn(async move {
                for chunk in chunks() {
                    sleep(Duration::from_millis(20)).await;
                    assert!(!stale.as_ref().is_some_and(|it| it.try_send(b"of the last answer")));
                    match outlet.try_send(&chunk) {
                        true => _ = taken.fetch_add(1, Relaxed),
                        false => sender.send(chunk).await.unwrap(),
                    }
                }
            });
            let frames = stream::poll_fn(move |cx| receiver.poll_recv(cx));
            let body = StreamBody::new(frames.map(|it| Ok::<_, Infallible>(Frame::data(it))));
            Ok::<_, Infallible>(express.clone().watch(Response::new(body), true, None))
        });
        let socket = TokioIo::new(express.clone());
        server::conn::http1::Builder::new().serve_connection(socket, service).await.unwrap();
        client.await.unwrap();
        taken.load(Relaxed)
    }

    #[tokio::test(start_paused = true)]
    async fn chunks_pass_hyper_by_and_keep_their_order_when_the_socket_fills() {
        assert_eq!(chunks_sent_directly(1 << 20, Duration::ZERO).await, 200);
        assert_eq!(chunks_sent_directly(300, Duration::ZERO).await, 200);
        for (socket_bytes, pause_ms) in [(1, 1), (300, 3), (4096, 15), (20_000, 100)] {
            let taken = chunks_sent_directly(socket_bytes, Duration::from_millis(pause_ms)).await;
            assert!((1..200).contains(&taken), "{taken} with {socket_bytes} bytes");
        }
    }
}
