//! A client's socket, which gives up on one that does not read, and notices one that has gone.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until};

use super::Connection;
use super::unread::{age, unread_for};

/// Bytes cannot have lain in the socket for longer than since the last read, so after a shorter time
/// the kernel is not asked.
const BRIEF: Duration = Duration::from_millis(100);
/// How often the kernel asks after a client that has stopped sending, once the probes have run out.
const KEEPALIVE: Duration = Duration::from_secs(5);
/// A write of no more than this is tried at once.
const SHORT_BYTES: usize = 8192;
/// About one record of TLS.
const AHEAD_BYTES: usize = 16 << 10;

/// How a client ends its connection. hyper sees neither while it waits for a response.
#[derive(Clone)]
pub(super) struct Ending(Arc<TcpStream>);

impl Ending {
    /// Resolves once the client sends no more, whatever is still unread.
    pub fn half_closed(&self) -> BoxFuture<'static, ()> {
        let tcp = self.0.clone();
        Box::pin(async move {
            // The socket is not registered for urgent data, so only its end makes it ready for that.
            _ = tcp.ready(Interest::PRIORITY).await;
            let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
            _ = SockRef::from(&*tcp).set_tcp_keepalive(&keepalive);
        })
    }

    pub fn tcp(&self) -> &TcpStream {
        &self.0
    }

    /// While this is on, the connection is reset when it closes, even if the process is killed.
    pub fn reset_on_close(&self, is_on: bool) {
        _ = SockRef::from(&*self.0).set_linger(is_on.then_some(Duration::ZERO));
    }

    /// Whether the kernel has no bytes from the client. The runtime may not know that yet.
    pub fn is_drained(&self) -> bool {
        let peeked = SockRef::from(&*self.0).peek(&mut [MaybeUninit::uninit()]);
        peeked.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
    }

    /// Resolves once the client takes no more either.
    pub async fn reset(&self) {
        _ = self.0.ready(Interest::ERROR).await;
    }
}

pub(super) struct Socket {
    tcp: Arc<TcpStream>,
    /// That of `tcp`, at hand.
    descriptor: RawFd,
    connection: Arc<Connection>,
    read_at: Option<Instant>,
    write_time: Duration,
    /// While a write waits, the end of that wait.
    stall: Option<BoxFuture<'static, ()>>,
    /// If it [reads ahead](Self::reading_ahead), the bytes that nobody has taken yet.
    ahead: Option<Bytes>,
}

/// Waits out a client's time to read, the last part afresh. A router that wakes from a pause has
/// yet to learn that the client made room meanwhile.
async fn wait_out(since: Instant, write_time: Duration) {
    let last_part = write_time / 16;
    sleep_until(since + write_time - last_part).await;
    sleep(last_part).await;
}

impl Socket {
    pub fn new(tcp: TcpStream, connection: &Arc<Connection>, write_time: Duration) -> Self {
        connection.note_age(age(&tcp));
        Self {
            descriptor: tcp.as_raw_fd(),
            tcp: tcp.into(),
            connection: connection.clone(),
            read_at: None,
            write_time,
            stall: None,
            ahead: None,
        }
    }

    /// For TLS, which asks for only 4 KiB at a time. It holds no buffer while it has no bytes.
    pub fn reading_ahead(self) -> Self {
        Self { ahead: Some(Bytes::new()), ..self }
    }

    pub fn ending(&self) -> Ending {
        Ending(self.tcp.clone())
    }

    #[expect(unsafe_code, reason = "asking the shared socket would miss the processor's caches")]
    fn descriptor(&self) -> BorrowedFd<'_> {
        // SAFETY: it stays open for as long as `tcp` is held.
        unsafe { BorrowedFd::borrow_raw(self.descriptor) }
    }

    fn read(&mut self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { tcp, connection, read_at, .. } = self;
        let read = || {
            // Before the read, which may let more bytes in.
            let began = Instant::now();
            let unread = read_at.is_none_or(|it| began - it > BRIEF).then(|| unread_for(tcp));
            let bytes = tcp.try_read_buf(buffer)?;
            connection.note_read(began, bytes, unread.unwrap_or_default());
            *read_at = Some(began);
            Ok(bytes)
        };
        let is_ready = || {
            ready!(tcp.poll_read_ready(cx))?;
            connection.poll_turn(cx).map(Ok)
        };
        attempt(is_ready, read).map_ok(drop)
    }

    #[inline(never)]
    fn read_ahead(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        let mut scratch = [MaybeUninit::uninit(); AHEAD_BYTES];
        let mut scratch = ReadBuf::uninit(&mut scratch);
        self.read(cx, &mut scratch).map_ok(|()| Bytes::copy_from_slice(scratch.filled()))
    }

    fn write(
        &mut self,
        cx: &mut Context<'_>,
        write: impl Fn(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        let written = attempt(|| self.tcp.poll_write_ready(cx), || write(&self.tcp));
        if written.is_pending() {
            let stall = || wait_out(Instant::now(), self.write_time).boxed();
            ready!(self.stall.get_or_insert_with(stall).poll_unpin(cx));
        }
        self.stall = None;
        if written.is_ready() { written } else { Poll::Ready(Err(io::ErrorKind::TimedOut.into())) }
    }
}

/// Tries `operation` whenever `is_ready` says so, until it does not have to wait.
fn attempt(
    mut is_ready: impl FnMut() -> Poll<io::Result<()>>,
    mut operation: impl FnMut() -> io::Result<usize>,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(is_ready())?;
        match operation() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            outcome => return Poll::Ready(outcome),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.ahead.as_ref().is_some_and(Bytes::is_empty) {
            this.ahead = Some(ready!(this.read_ahead(cx))?);
        }
        let Some(ahead) = &mut this.ahead else { return this.read(cx, buffer) };
        // The last part takes the allocation with it.
        buffer.put_slice(&ahead.split_to(ahead.len().min(buffer.remaining())));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        // A stream's chunk nearly always fits. Asking the runtime first would cost a miss in the
        // processor's caches, and a part of the turn of whichever task sends it.
        if bytes.len() <= SHORT_BYTES
            && self.stall.is_none()
            && let Ok(written) =
                SockRef::from(&self.descriptor()).send_with_flags(bytes, libc::MSG_NOSIGNAL)
        {
            return Poll::Ready(Ok(written));
        }
        self.get_mut().write(cx, |tcp| tcp.try_write(bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match slices {
            [only] => self.poll_write(cx, only),
            _ => self.get_mut().write(cx, |tcp| tcp.try_write_vectored(slices)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.tcp).shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_router_does_not_use_up_a_clients_time() {
        let write_time = Duration::from_secs(32);
        let mut waiting = wait_out(Instant::now(), write_time).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        tokio::time::advance(2 * write_time).await;
        let woke = Instant::now();
        waiting.await;
        assert_eq!(woke.elapsed(), Duration::from_secs(2));
    }
}
