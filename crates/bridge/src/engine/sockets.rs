//! Connections to an engine, which can be read at set moments rather than at every event.
//!
//! Waking for a token and reading it cost more than all else that a bridge does with it. While a
//! stream's events would only wait for their batch, they wait in the kernel: `SO_RCVLOWAT` keeps the
//! socket quiet until it is closed or much has come. journal/bridge-tokens.md has the figures.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use futures_util::{FutureExt, TryFutureExt};
use hyper::Uri;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tower_service::Service;

/// A quiet socket still wakes its reader once it has so much.
const LOW_WATER_BYTES: i32 = 32 << 10;

#[derive(Clone)]
pub struct Connector(pub HttpConnector);

impl Service<Uri> for Connector {
    type Response = Socket;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Socket, Self::Error>>;

    fn poll_ready(&mut self, task: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(task)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        self.0
            .call(uri)
            .map_ok(|io| Socket { io, tap: Arc::default(), is_quiet: false, has_drawn: false })
            .boxed()
    }
}

/// Each response has its connection's among its extensions.
#[derive(Default)]
pub struct Tap {
    is_shut: AtomicBool,
    is_drawn: AtomicBool,
    reader: AtomicWaker,
    emptied: Notify,
}

impl Tap {
    /// While it is shut, the response's bytes come only when they are [drawn](Self::draw).
    pub fn shut(&self, is_shut: bool) {
        if self.is_shut.swap(is_shut, Relaxed) != is_shut {
            self.reader.wake();
        }
    }

    /// Has all that waits in the kernel read, and says whether any can have waited.
    pub fn draw(&self) -> bool {
        let is_shut = self.is_shut.load(Relaxed);
        if is_shut {
            self.is_drawn.store(true, Relaxed);
            self.reader.wake();
        }
        is_shut
    }

    /// Returns once the response has been given all that was drawn.
    pub async fn emptied(&self) {
        self.emptied.notified().await;
    }
}

pub struct Socket {
    io: TokioIo<TcpStream>,
    tap: Arc<Tap>,
    is_quiet: bool,
    has_drawn: bool,
}

#[expect(unsafe_code, reason = "SO_RCVLOWAT has no safe interface")]
fn set_low_water(socket: &TcpStream, bytes: i32) -> io::Result<()> {
    let (socket, value) = (socket.as_raw_fd(), (&raw const bytes).cast());
    // SAFETY: the kernel reads only the four bytes of the value.
    match unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, 4) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The events in these bytes, if those are only whole HTTP chunks that begin with an event's data. No
/// line of a stream looks like a chunk's size, so they cannot be from within a chunk.
fn whole_events(mut bytes: &[u8]) -> Option<Vec<&[u8]>> {
    let mut events = Vec::with_capacity(8);
    while !bytes.is_empty() {
        let (size, rest) = bytes.split_at(bytes.iter().position(|it| !it.is_ascii_hexdigit())?);
        let size = usize::from_str_radix(str::from_utf8(size).ok()?, 16).ok()?;
        let (event, rest) = rest.strip_prefix(b"\r\n")?.split_at_checked(size)?;
        (event.starts_with(b"data:") && event.ends_with(b"\n\n")).then(|| events.push(event))?;
        bytes = rest.strip_prefix(b"\r\n")?;
    }
    Some(events)
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new().extra(self.tap.clone())
    }
}

impl Read for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        mut buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { io, tap, is_quiet, has_drawn } = &mut *self;
        tap.reader.register(task.waker());
        let is_shut = tap.is_shut.load(Relaxed);
        if std::mem::replace(is_quiet, is_shut) != is_shut {
            set_low_water(io.inner(), if is_shut { LOW_WATER_BYTES } else { 1 })?;
        }
        if tap.is_drawn.swap(false, Relaxed) {
            let mut room = [MaybeUninit::uninit(); 8 << 10];
            let most = room.len().min(buffer.remaining());
            *has_drawn = true;
            // The runtime has not been told of these bytes.
            match rustix::io::read(io.inner(), &mut room[..most]) {
                Ok((bytes, _)) => {
                    tap.is_drawn.store(bytes.len() == most, Relaxed);
                    match whole_events(bytes) {
                        // Each chunk would pass to the response's task in a turn of its own.
                        Some(events) => {
                            let length: usize = events.iter().map(|it| it.len()).sum();
                            buffer.put_slice(format!("{length:x}\r\n").as_bytes());
                            events.iter().for_each(|event| buffer.put_slice(event));
                            buffer.put_slice(b"\r\n");
                            // That task has the one chunk before it next runs.
                            if bytes.len() < most {
                                *has_drawn = false;
                                tap.emptied.notify_one();
                            }
                        }
                        None => buffer.put_slice(bytes),
                    }
                    return Poll::Ready(Ok(()));
                }
                Err(rustix::io::Errno::AGAIN) => {}
                Err(error) => return Poll::Ready(Err(error.into())),
            }
        }
        if std::mem::take(has_drawn) {
            tap.emptied.notify_one();
        }
        Pin::new(io).poll_read(task, buffer)
    }
}

impl Write for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // This is another request.
        self.tap.shut(false);
        Pin::new(&mut self.io).poll_write_vectored(task, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(task)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_are_cut_between_chunks_are_whole_events() {
        let chunk = "19\r\ndata: {\"text\":\"9 data\"}\n\n\r\n";
        let bytes = chunk.repeat(3) + "0\r\n\r\n";
        for (start, end) in (0..=bytes.len()).flat_map(|end| (0..end).map(move |it| (it, end))) {
            let is_whole = start % chunk.len() == 0 && end % chunk.len() == 0;
            let count = whole_events(&bytes.as_bytes()[start..end]).map(|it| it.len());
            assert_eq!(count, is_whole.then_some((end - start) / chunk.len()), "{start}..{end}");
        }
    }
}
