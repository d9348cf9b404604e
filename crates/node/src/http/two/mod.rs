//! Serves one HTTP/2 connection.
//!
//! The `h2` crate's own server would pass each 16 KiB of a body through three queues, and write each
//! frame by itself. It also cannot leave a body with its client until the request is let in. Here the
//! connection's task reads bodies into their buffers, and writes whatever its streams have added to
//! one [output](output::Output).

mod frames;
mod heads;
mod hpack;
mod output;
mod patience;
mod places;
mod session;
mod stream;
#[cfg(test)]
mod tests;
mod uploads;

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::Reason;
use hyper::body::Body;
use hyper::{Method, Request, Response};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use self::frames::{Event, GOAWAY, Reader};
pub use self::places::{Claimed, Places};
use self::session::{Opened, STREAMS, Session};
use self::stream::Responder;
pub use self::stream::Upload;
use super::connections::Delivery;
use super::{Connection, Direct, Inbound, Outlet};
use crate::cores::{self, Seat};
use crate::lateness;

/// What one read may bring. A thread's connections share the buffer, which so stays in its cache.
const READ_BYTES: usize = 64 * 1024;
/// What a connection may read before other tasks run. A frame counts as so many bytes more, and one
/// that is not of data as so many.
const TURN_BYTES: usize = 256 * 1024;
const FRAME_COSTS: [usize; 2] = [128, 4096];
/// Bodies stay with their clients for this long after the router was last busy.
const NARROW_TIME: Duration = Duration::from_secs(5);

thread_local! {
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// What a connection's task shares with its streams.
pub struct Shared {
    session: Mutex<Session>,
    /// That of the connection's task.
    seat: Option<Seat<'static>>,
    connection: Arc<Connection>,
    places: Arc<Places>,
    write_time: Duration,
    /// The bytes in frames of data that the client has taken.
    carried: AtomicUsize,
    behind: Mutex<Behind>,
    /// A stream's task outlasts a reset until it next runs.
    tasks: AtomicUsize,
    /// The responses under way that are not [`Claimed`].
    unclaimed: AtomicUsize,
    /// A response has asked for the connection to close.
    is_unwanted: AtomicBool,
    /// The last read found nothing.
    is_emptied: AtomicBool,
    is_flushed: AtomicBool,
}

/// The time for which a connection has had more to read, and has waited for its next turn.
#[derive(Default)]
struct Behind {
    earlier: Duration,
    since: Option<Instant>,
}

impl Behind {
    fn total(&self) -> Duration {
        self.earlier + self.since.map_or(Duration::ZERO, |it| it.elapsed())
    }

    fn set(&mut self, is_behind: bool) {
        *self = Self { earlier: self.total(), since: is_behind.then(Instant::now) };
    }
}

impl Shared {
    pub fn new(
        connection: Arc<Connection>,
        places: Arc<Places>,
        write_time: Duration,
    ) -> Arc<Self> {
        Arc::new(Self {
            session: Session::new().into(),
            seat: cores::seat(),
            connection,
            places,
            write_time,
            carried: 0.into(),
            behind: Mutex::default(),
            tasks: 0.into(),
            unclaimed: 0.into(),
            is_unwanted: false.into(),
            is_emptied: false.into(),
            is_flushed: false.into(),
        })
    }

    fn is_crowded(&self) -> bool {
        self.tasks.load(Relaxed) >= 2 * STREAMS
    }

    fn time_behind(&self) -> Duration {
        self.behind.lock().total()
    }

    pub fn is_unwanted(&self) -> bool {
        self.is_unwanted.load(Relaxed)
    }

    /// Whether all that has been taken from the socket has been handed on.
    pub fn is_emptied(&self) -> bool {
        self.is_emptied.load(Relaxed)
    }

    /// Whether closing the connection would lose part of a response.
    pub fn owes_client(&self) -> bool {
        let session = self.session.lock();
        !self.is_flushed.load(Relaxed) || session.output.len() > 0 || session.owes_reply()
    }

    /// That of the response which ended last, once it has all been written.
    pub(super) fn take_written_delivery(&self) -> Option<Delivery> {
        self.session.lock().output.take_written_delivery()
    }

    pub fn newest_stream(&self) -> u32 {
        self.session.lock().newest_stream()
    }

    /// The frame that ends a connection whose requests have all been answered.
    pub fn goaway(&self) -> Vec<u8> {
        let (mut frame, payload) =
            (Vec::new(), session::goaway(self.newest_stream(), Reason::NO_ERROR));
        frames::write(&mut frame, GOAWAY, 0, 0, &payload);
        frame
    }
}

/// What is sent so waits for the thread's next round, in which one write serves all streams.
impl Direct for Shared {
    fn try_send(&self, stream: u32, bytes: &[u8]) -> bool {
        let session = &mut *self.session.lock();
        let was_empty = session.output.len() == 0;
        let is_sent = session.try_send(stream, bytes);
        match (session.output.writer.as_ref().filter(|_| is_sent && was_empty), self.seat) {
            (Some(writer), Some(seat)) => seat.wake_in_turn(writer.clone(), Duration::ZERO),
            (Some(writer), None) => writer.wake_by_ref(),
            (None, _) => {}
        }
        is_sent
    }

    fn poll_written(&self, stream: u32, waker: &Waker) -> Poll<()> {
        self.session.lock().poll_written(stream, waker)
    }
}

/// Cancels its streams when it is dropped.
pub struct Protocol<S, H> {
    socket: S,
    handle: H,
    shared: Arc<Shared>,
    reader: Reader,
    /// What was read, and had to wait for another turn.
    unread: Vec<u8>,
    writing: Vec<u8>,
    written: usize,
    /// So many of those bytes are data, and have yet to count as [carried](Shared::carried).
    unwritten_data: usize,
    busy_at: Option<Instant>,
    /// The client has broken the protocol, and is only told so.
    is_broken: bool,
}

impl<S, H, F, B> Protocol<S, H>
where
    S: AsyncRead + AsyncWrite + Unpin,
    H: FnMut(Request<Inbound>) -> F,
    F: Future<Output = Response<B>> + Send + 'static,
    B: Body<Data = Bytes, Error = Infallible> + Send + Unpin + 'static,
{
    pub fn new(socket: S, shared: Arc<Shared>, handle: H) -> Self {
        Self {
            socket,
            handle,
            shared,
            reader: Reader::new(),
            unread: Vec::new(),
            writing: Vec::new(),
            written: 0,
            unwritten_data: 0,
            busy_at: None,
            is_broken: false,
        }
    }

    /// Tells the client to send no more requests.
    pub fn shut_down(&self) {
        self.shared.session.lock().say_farewell();
    }

    /// It reads before it writes, so that a last request is handed over although its client has gone.
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.shared.session.lock().output.writer = None;
        let mut scratch = SCRATCH.take();
        scratch.resize(READ_BYTES, 0);
        let read = self.poll_read(cx, &mut scratch);
        SCRATCH.set(scratch);
        let written = self.poll_write(cx);
        match (read, written) {
            (Poll::Ready(ended), _) => Poll::Ready(ended),
            (_, Poll::Ready(Err(error))) if self.may_give_up() => Poll::Ready(Err(error)),
            (_, Poll::Ready(Ok(true))) => Poll::Ready(Ok(())),
            _ => Poll::Pending,
        }
    }

    /// Whether a failed write may end the connection. If not, reading has had its task woken again.
    fn may_give_up(&self) -> bool {
        self.shared.is_emptied() || !self.may_read()
    }

    fn may_read(&self) -> bool {
        !self.is_broken && !self.shared.session.lock().output.owes_too_much()
    }

    /// It is ready once the client has sent all that it will.
    fn poll_read(&mut self, cx: &mut Context<'_>, scratch: &mut [u8]) -> Poll<io::Result<()>> {
        let (mut turn, earlier) = (TURN_BYTES, std::mem::take(&mut self.unread));
        self.shared.is_emptied.store(false, Relaxed);
        self.shared.behind.lock().set(false);
        self.take_in(&earlier, &mut turn);
        while turn > 0 && self.may_read() {
            let mut buffer = ReadBuf::new(scratch);
            let read = Pin::new(&mut self.socket).poll_read(cx, &mut buffer);
            self.shared.is_emptied.store(read.is_pending(), Relaxed);
            ready!(read)?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.take_in(buffer.filled(), &mut turn);
        }
        // Otherwise a write lets it go on.
        if turn == 0 {
            self.shared.behind.lock().set(true);
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn take_in(&mut self, mut bytes: &[u8], turn: &mut usize) {
        while !bytes.is_empty() && !self.is_broken {
            if *turn == 0 || self.shared.is_crowded() {
                (self.unread, *turn) = (bytes.to_vec(), 0);
                return;
            }
            let before = bytes.len();
            let opened = self.reader.next(&mut bytes).and_then(|event| {
                let cost = FRAME_COSTS[usize::from(!matches!(event, Some(Event::Data(_))))];
                *turn = turn.saturating_sub(before - bytes.len() + cost);
                event.map_or(Ok(None), |event| self.shared.session.lock().receive(event))
            });
            match opened {
                Ok(opened) => opened.into_iter().for_each(|it| self.open(it)),
                Err(reason) => {
                    let session = &mut *self.shared.session.lock();
                    session.close_all();
                    session.go_away(reason);
                    self.is_broken = true;
                }
            }
        }
    }

    fn open(&mut self, Opened { stream, request, has_body }: Opened) {
        let (shared, is_head) = (&self.shared, request.method() == Method::HEAD);
        let upload =
            |declared| Upload { shared: shared.clone(), stream, declared, is_declined: false };
        let mut request =
            request.map(|declared| Inbound::of_stream(has_body.then(|| upload(declared))));
        request.extensions_mut().insert(Outlet::new(shared.clone(), stream));
        let response = (self.handle)(request);
        let responding = Responder::new(shared.clone(), stream).respond(response, is_head);
        let task = cores::spawn_stream(Arc::as_ptr(shared).addr(), responding);
        if lateness::current() > lateness::BUSY {
            self.busy_at = Some(Instant::now());
        }
        self.busy_at.take_if(|it| it.elapsed() > NARROW_TIME);
        let session = &mut *shared.session.lock();
        session.adopt(stream, task);
        match self.busy_at.is_some() {
            true => session.narrow(),
            false => session.end_narrowing(),
        }
    }

    /// It is ready once all has left, and then says whether the connection is over.
    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<bool>> {
        loop {
            while self.written < self.writing.len() {
                match ready!(
                    Pin::new(&mut self.socket).poll_write(cx, &self.writing[self.written..])
                )? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    bytes => {
                        let data = bytes.min(self.unwritten_data);
                        self.shared.carried.fetch_add(data, Relaxed);
                        self.unwritten_data -= data;
                        self.written += bytes;
                    }
                }
            }
            ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
            let has_written = std::mem::take(&mut self.written) > 0;
            self.writing.clear();
            let session = &mut *self.shared.session.lock();
            session.output.note_written();
            if session.output.len() == 0 {
                if session.shrink_if_idle() {
                    self.writing = Vec::new();
                    session.output.swap(&mut Vec::new());
                }
                session.output.writer = Some(cx.waker().clone());
                self.shared.is_flushed.store(true, Relaxed);
                return Poll::Ready(Ok(session.is_over()));
            }
            // Streams on other threads could keep it writing for ever.
            if has_written || session.output.owes_too_much() {
                cx.waker().wake_by_ref();
            }
            if has_written {
                return Poll::Pending;
            }
            self.shared.is_flushed.store(false, Relaxed);
            self.unwritten_data = session.output.swap(&mut self.writing);
            session.unblock();
        }
    }
}

impl<S, H> Drop for Protocol<S, H> {
    fn drop(&mut self) {
        self.shared.session.lock().close_all();
    }
}
