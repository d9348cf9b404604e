//! The two halves of an open link. Neither holds a buffer while the link is idle.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::mem::{MaybeUninit, take};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use std::{fmt, io};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use quillpath_core::wire::frame::{self, Item};
use quillpath_core::wire::{Feature, Release};
use quillpath_core::{TenantTag, Time};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::runtime;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;
use tracing::{debug, warn};

use super::backoff::Limit;
use super::handshake::{Peer, Proved};
use super::line::{Encode, Leaving, LinkLine, Place, Progress, Waiting};
use super::pulse::Pulse;
use super::{PATIENCE, Urgency, direct};
use crate::clock;

/// A message that is sent in turn waits in the line if it would take the backlog past this.
const ROOM_BYTES: usize = 1 << 20;
/// A link closes rather than hold more unwritten bytes than this. Messages that are yet to be encoded do
/// not count.
pub const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// A link closes if the other end takes none of its bytes for this long.
pub const STALL_LIMIT: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 64 << 10;
/// So much of one frame is read straight into its place.
const LONG_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the link is closed")]
pub struct Closed;

type Secure = Box<TlsStream<TcpStream>>;
pub(super) type Outlet = (Either<OwnedWriteHalf, WriteHalf<Secure>>, Limit);

#[derive(Default)]
pub(super) struct Outbox {
    /// A writer without TLS leaves this here while it has nothing to do. Dropping it ends the stream.
    pub idle: Option<Outlet>,
    /// Messages that leave before `queued`, each with the bytes that were queued before it.
    pub deferred: VecDeque<(Vec<u8>, Encode)>,
    deferred_bytes: usize,
    pub queued: Vec<u8>,
    line: LinkLine,
    /// When a part of the line last left.
    line_moved: Time,
    /// Bytes that the writer has taken, and not yet given to the kernel.
    writing: usize,
    receipts_owed: usize,
    /// Every sender is gone.
    finished: bool,
    closed: bool,
    /// The receiver still hands over what has arrived, though the link is closed.
    readable: bool,
    /// It is closed, and its connection is [kept](super::parting) once these have been written.
    is_parted: bool,
    last_bytes: Option<Vec<u8>>,
}

impl Outbox {
    pub fn parted(idle: Option<Outlet>, last_bytes: Option<Vec<u8>>) -> Self {
        Self { idle, closed: true, is_parted: true, last_bytes, ..Self::default() }
    }

    fn backlog(&self) -> usize {
        self.deferred_bytes + self.queued.len() + self.writing
    }

    /// The next bytes to write, and the deferred message that follows them.
    pub fn take_next(&mut self) -> (Vec<u8>, Option<Encode>) {
        let Some((bytes, encode)) = self.deferred.pop_front() else {
            return (take(&mut self.queued), None);
        };
        self.deferred_bytes -= bytes.len();
        (bytes, Some(encode))
    }
}

#[derive(Default)]
pub(super) struct Shared {
    pub outbox: Mutex<Outbox>,
    pub writer: AtomicWaker,
    reader: AtomicWaker,
    /// The outbox has emptied, a receipt has come, or the link has closed.
    pub drained: Notify,
    was_hung_up: AtomicBool,
}

impl Shared {
    fn close(&self, readable: bool) {
        let mut outbox = self.outbox.lock();
        if !outbox.is_parted {
            *outbox = Outbox { closed: true, readable, ..Outbox::default() };
        }
        drop(outbox);
        self.wake_all();
    }

    /// Closes it by `end`, unless it is closed.
    pub fn end(&self, end: impl FnOnce(&mut Outbox)) {
        Some(&mut *self.outbox.lock()).filter(|it| !it.closed).map(end);
        self.wake_all();
    }

    fn wake_all(&self) {
        self.writer.wake();
        self.reader.wake();
        self.drained.notify_waiters();
    }

    pub fn is_parted(&self) -> bool {
        self.outbox.lock().is_parted
    }

    /// Waits for a write. A link that has parted is known to be slow, and nothing waits for it.
    async fn in_time(&self, write: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let mut write = pin!(write);
        match timeout(STALL_LIMIT, &mut write).await {
            Err(_) if self.is_parted() => timeout(PATIENCE, write).await?,
            outcome => outcome?,
        }
    }

    async fn until(&self, is_over: impl Fn(&Outbox) -> bool) {
        loop {
            let drained = pin!(self.drained.notified());
            if is_over(&self.outbox.lock()) {
                return;
            }
            drained.await;
        }
    }

    fn signal(&self, header: &[u8], count: impl FnOnce(&mut usize)) {
        let mut outbox = self.outbox.lock();
        if !outbox.closed {
            outbox.queued.extend_from_slice(header);
            count(&mut outbox.receipts_owed);
        }
        drop(outbox);
        self.writer.wake();
    }

    /// Waits, in the writer's task, until `take` gives a value.
    async fn wait<T>(&self, mut take: impl FnMut(&mut Outbox) -> Option<T>) -> T {
        poll_fn(|cx| {
            self.writer.register(cx.waker());
            take(&mut self.outbox.lock()).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

/// A socket ends with its runtime, even if its writer was idle and a sender is left.
struct Writing(Arc<Shared>);

impl Drop for Writing {
    fn drop(&mut self) {
        self.0.outbox.lock().idle = None;
    }
}

pub fn open<Out, In>(
    Proved { stream, urgency, runtime, peer }: Proved,
) -> (Sender<Out>, Receiver<In>) {
    let limit = Limit::of(&stream);
    let pulse = Pulse::of(limit.socket);
    let (read, write) = match stream {
        Either::Left(tcp) => {
            let (read, write) = tcp.into_split();
            (Either::Left(read), Either::Left(write))
        }
        Either::Right(tls) => {
            let (read, write) = tokio::io::split(tls);
            (Either::Right(read), Either::Right(write))
        }
    };
    let (sender, shared, outlet) = start_writer((write, limit), &runtime, peer);
    let receiver = Receiver {
        shared,
        runtime,
        urgency,
        peer,
        read,
        pulse,
        outlet,
        has_read_parting: false,
        frames: frame::Reader::default(),
        buffer: Vec::new(),
        consumed: 0,
        messages: PhantomData,
    };
    (sender, receiver)
}

/// The last result gives the `outlet` back if the link parts.
pub(super) fn start_writer<Out>(
    outlet: Outlet,
    runtime: &runtime::Handle,
    peer: Peer,
) -> (Sender<Out>, Arc<Shared>, oneshot::Receiver<Outlet>) {
    let (mut outlet, (give_back, given_back)) = (Some(outlet), oneshot::channel());
    let shared = Arc::new(Shared::default());
    let writing = Writing(shared.clone());
    runtime.spawn(async move {
        let writer = &writing.0;
        tokio::select! {
            biased;
            () = writer.wait(|outbox| (outbox.closed && !outbox.is_parted).then_some(())) => {}
            outcome = write_until_finished(writer, &mut outlet) => match outcome {
                Ok(()) => outlet = outlet.and_then(|it| give_back.send(it).err()),
                // After a reset the other end's last words may still wait to be read.
                Err(error) if outlet.is_some() => {
                    writer.close(error.kind() != io::ErrorKind::TimedOut)
                }
                Err(_) => {}
            }
        }
        // The other end must learn of the close even while someone here still holds the receiver.
        if let Some((write, _)) = &mut outlet {
            let _ = timeout(STALL_LIMIT, write.shutdown()).await;
        }
    });
    let sender = Sender { handle: Arc::new(Handle(shared.clone(), peer)), messages: PhantomData };
    (sender, shared, given_back)
}

/// Succeeds if the link parts.
async fn write_until_finished(shared: &Shared, outlet: &mut Option<Outlet>) -> io::Result<()> {
    let mut leaving: Option<Leaving> = None;
    let write = loop {
        let mut is_last = false;
        let next = shared.wait(|outbox| {
            if outbox.idle.is_some() {
                *outlet = outbox.idle.take();
            }
            if let Some(bytes) = outbox.last_bytes.take() {
                is_last = true;
                return Some((bytes, None, false, Default::default()));
            }
            let (bytes, deferred) = outbox.take_next();
            outbox.writing = bytes.len();
            if deferred.is_some() {
                return Some((bytes, deferred, false, Default::default()));
            }
            let has_line = leaving.is_some() || !outbox.line.is_empty();
            if outbox.writing > 0 || has_line || outbox.finished {
                return Some((bytes, None, has_line, outbox.line.call(leaving.is_none())));
            }
            outbox.idle = outlet.take_if(|it| matches!(it.0, Either::Left(_)) && !outbox.closed);
            None
        });
        let (mut bytes, deferred, has_line, (light, heavy)) = next.await;
        let (write, limit) = outlet.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let unfit = |error| {
            warn!("closing a link: {error}");
            io::ErrorKind::InvalidData
        };
        if let Some(encode) = deferred {
            encode(&mut bytes).map_err(unfit)?;
            // A fast link never makes the writer wait, and other links share its thread.
            tokio::task::yield_now().await;
        } else if bytes.is_empty() && !has_line {
            break write;
        }
        for Waiting { encode, .. } in light {
            encode(&mut bytes).map_err(unfit)?;
        }
        let begun = heavy.map(Leaving::new).transpose().map_err(unfit)?;
        leaving = leaving.or(begun).filter(|_| !is_last).and_then(|it| it.write_piece(&mut bytes));
        for piece in bytes.chunks(256 << 10) {
            limit.renew();
            shared.in_time(write.write_all(piece)).await?;
            if has_line {
                shared.outbox.lock().line_moved = clock::now();
            }
        }
        shared.in_time(write.flush()).await?;
        if is_last {
            return Ok(());
        }
        shared.outbox.lock().writing = 0;
        shared.drained.notify_waiters();
    };
    // Closing with unread input would reset the connection and lose our last bytes, so the other
    // end gets time to close first.
    timeout(STALL_LIMIT, write.shutdown()).await??;
    tokio::time::sleep(STALL_LIMIT).await;
    Err(io::ErrorKind::TimedOut.into())
}

/// A message encoded once, to be sent on many links.
pub struct Frame<T>(Vec<u8>, PhantomData<fn(T)>);

impl<T: Serialize> Frame<T> {
    pub fn new(message: &T) -> Result<Self, frame::Error> {
        let mut bytes = Vec::new();
        frame::encode(message, &mut bytes)?;
        Ok(Self(bytes, PhantomData))
    }
}

impl<T> Frame<T> {
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl<T> Clone for Frame<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

struct Handle(Arc<Shared>, Peer);

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.outbox.lock().finished = true;
        self.0.writer.wake();
    }
}

/// Sends messages without blocking. Once every clone is dropped, the link is flushed and closed.
pub struct Sender<T> {
    handle: Arc<Handle>,
    messages: PhantomData<fn(T)>,
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { handle: self.handle.clone(), messages: PhantomData }
    }
}

impl<T> fmt::Debug for Sender<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sender").field("closed", &self.is_closed()).finish()
    }
}

impl<T: Serialize> Sender<T> {
    /// Queues a message. All that are queued before the link's task next runs leave in one write.
    pub fn send(&self, message: &T) -> Result<(), Closed> {
        self.queue(|bytes| frame::encode(message, bytes))
    }
}

impl<T: Serialize + Send + 'static> Sender<T> {
    /// Queues the parts of something that may be larger than any backlog. Each but the last is
    /// encoded only once all before it has been written. Nothing passes them.
    pub fn send_parts(&self, mut parts: impl DoubleEndedIterator<Item = T>) {
        let (shared, last) = (&self.handle.0, parts.next_back());
        for part in parts {
            let outbox = &mut *shared.outbox.lock();
            if !outbox.closed {
                let encode = Box::new(move |bytes: &mut Vec<u8>| frame::encode(&part, bytes));
                outbox.deferred_bytes += outbox.queued.len();
                outbox.deferred.push_back((take(&mut outbox.queued), encode));
            }
        }
        last.inspect(|part| _ = self.send(part));
    }

    /// Sends a message whose size, about `weight` bytes, or whose frequency a client decides. If
    /// the link has no room it waits in line, and later messages pass it until it has left.
    pub fn send_in_turn(&self, tenant: TenantTag, message: T, weight: usize) -> Option<InLine> {
        let shared = &self.handle.0;
        let mut outbox = shared.outbox.lock();
        if outbox.closed || outbox.backlog() + weight <= ROOM_BYTES {
            drop(outbox);
            _ = self.queue(|bytes| {
                // Growing would copy a body again.
                bytes.reserve(weight + weight / 64);
                frame::encode(&message, bytes)
            });
            return None;
        }
        let (gone, left) = oneshot::channel();
        let encode = Box::new(move |bytes: &mut Vec<u8>| frame::encode(&message, bytes));
        let progress = Progress::default();
        let place =
            outbox.line.join(tenant, Waiting { weight, encode, progress: progress.clone(), gone });
        drop(outbox);
        shared.writer.wake();
        Some(InLine { link: self.handle.clone(), place, joined: clock::now(), progress, left })
    }
}

/// A message that waits for its link. Dropping this withdraws it: it then arrives before whatever
/// is sent next, or not at all.
#[must_use]
pub struct InLine {
    link: Arc<Handle>,
    place: Place,
    joined: Time,
    progress: Progress,
    left: oneshot::Receiver<()>,
}

impl InLine {
    /// Waits until the message has left, or the link has closed.
    pub async fn left(mut self) {
        _ = (&mut self.left).await;
    }

    pub fn has_left(&mut self) -> bool {
        self.left.try_recv() != Err(oneshot::error::TryRecvError::Empty)
    }

    /// How long it has waited, if that is `patience` or more and it shows no sign of leaving `by` then.
    pub fn lateness(&self, patience: Duration, by: Time) -> Option<Duration> {
        let now = clock::now();
        let is_on_course = self.progress.lock().is_some_and(|(began, fraction)| {
            (now - began).as_secs_f32() <= fraction * (by - began).as_secs_f32()
        });
        Some(now - self.joined).filter(|&waited| waited >= patience && !is_on_course)
    }

    /// When the other end last took a part of the line.
    pub fn moved_at(&self) -> Time {
        self.link.0.outbox.lock().line_moved
    }
}

impl Drop for InLine {
    fn drop(&mut self) {
        let _freed_outside_the_lock = self.link.0.outbox.lock().line.leave(self.place);
    }
}

impl<T> Sender<T> {
    pub(super) fn shared(&self) -> &Shared {
        &self.handle.0
    }

    /// Whether the other end understands `feature`.
    pub fn knows(&self, feature: Feature) -> bool {
        self.handle.1.revision.knows(feature)
    }

    /// The other end's.
    pub fn release(&self) -> Release {
        self.handle.1.release
    }

    pub fn send_frame(&self, frame: &Frame<T>) -> Result<(), Closed> {
        self.queue(|bytes| {
            bytes.extend_from_slice(&frame.0);
            Ok(())
        })
    }

    fn queue(
        &self,
        append: impl FnOnce(&mut Vec<u8>) -> Result<(), frame::Error>,
    ) -> Result<(), Closed> {
        let shared = &self.handle.0;
        let mut outbox = shared.outbox.lock();
        if outbox.closed {
            return Err(Closed);
        }
        let (is_idle, is_first) = (outbox.idle.is_some(), outbox.queued.is_empty());
        let appended = append(&mut outbox.queued);
        let backlog = outbox.backlog();
        drop(outbox);
        match appended {
            Ok(()) if backlog <= MAX_BACKLOG_BYTES => {
                if !(is_idle && direct::takes_over(shared, is_first)) {
                    shared.writer.wake();
                }
                return Ok(());
            }
            Ok(()) => warn!("closing a link that is over {MAX_BACKLOG_BYTES} bytes behind"),
            Err(error) => warn!("closing a link: {error}"),
        }
        self.close();
        Err(Closed)
    }

    /// The bytes that are queued and not yet with the kernel.
    pub fn backlog(&self) -> usize {
        self.handle.0.outbox.lock().backlog()
    }

    /// Waits until the backlog is at most `bytes`, as it is once the link has closed.
    pub async fn drain_to(&self, bytes: usize) {
        self.handle.0.until(|outbox| outbox.backlog() <= bytes).await;
    }

    /// Waits until the other end has taken all that was sent, or the link has closed. Someone must
    /// be reading this end's receiver meanwhile.
    pub async fn delivered(&self) {
        self.handle.0.signal(&frame::RECEIPT_WANTED, |owed| *owed += 1);
        self.handle.0.until(|outbox| outbox.receipts_owed == 0).await;
    }

    /// Ends the link in both directions at once, and drops what is queued.
    pub fn close(&self) {
        self.handle.0.close(false);
    }

    /// Whether the receiver has found the link closed or reset by the other end, or by a proxy.
    pub fn was_hung_up(&self) -> bool {
        self.handle.0.was_hung_up.load(Ordering::Acquire)
    }

    pub fn is_closed(&self) -> bool {
        self.handle.0.outbox.lock().closed
    }
}

pub struct Receiver<T> {
    pub(super) shared: Arc<Shared>,
    runtime: runtime::Handle,
    urgency: Urgency,
    peer: Peer,
    read: Either<OwnedReadHalf, ReadHalf<Secure>>,
    pub(super) pulse: Pulse,
    pub(super) outlet: oneshot::Receiver<Outlet>,
    pub(super) has_read_parting: bool,
    pub(super) frames: frame::Reader,
    buffer: Vec<u8>,
    consumed: usize,
    messages: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// What the dialler asked for.
    pub fn urgency(&self) -> Urgency {
        self.urgency
    }

    /// The one that watches its socket, where it is read most cheaply.
    pub fn runtime(&self) -> &runtime::Handle {
        &self.runtime
    }

    pub fn peer(&self) -> Peer {
        self.peer
    }

    /// How long ago the other host was last heard. From now on the kernel asks it, whenever that is a
    /// `period`. A proxy would answer in its place, so then nothing is known.
    pub fn silence(&mut self, period: Duration) -> Duration {
        if self.peer.is_proxied { Duration::MAX } else { self.pulse.silence(period) }
    }

    /// When the other host is last known to have got a packet from this one. The kernel asks it as
    /// for [`silence`](Self::silence). An answer counts only if there was a call since the last data.
    pub fn reached(&mut self, period: Duration) -> Option<Time> {
        if self.peer.is_proxied { None } else { self.pulse.reached(period) }
    }

    /// Whether the other host has left bytes unacknowledged for so long that TCP sends them again.
    pub fn is_resending(&self) -> bool {
        self.pulse.is_resending()
    }

    /// The next message, or `None` once the link has closed. Cancel-safe.
    pub async fn recv(&mut self) -> Option<T> {
        let message = poll_fn(|cx| self.poll_recv(cx)).await;
        if message.is_none() {
            self.shared.close(false);
        }
        message
    }

    fn poll_recv(&mut self, cx: &mut Context<'_>) -> Poll<Option<T>> {
        self.shared.reader.register(cx.waker());
        if matches!(*self.shared.outbox.lock(), Outbox { closed: true, readable: false, .. }) {
            return Poll::Ready(None);
        }
        self.poll_message(cx)
    }

    pub(super) fn poll_message(&mut self, cx: &mut Context<'_>) -> Poll<Option<T>> {
        loop {
            match self.frames.read(&self.buffer[self.consumed..]) {
                Ok(Some((item, length))) => {
                    self.consumed += length;
                    if self.consumed == self.buffer.len() {
                        (self.buffer, self.consumed) = (Vec::new(), 0);
                    }
                    match item {
                        Item::Message(message) => return Poll::Ready(Some(message)),
                        Item::Piece => {}
                        Item::Parting => {
                            self.has_read_parting = true;
                            self.shared.was_hung_up.store(true, Ordering::Release);
                            self.shared.part();
                            return Poll::Ready(None);
                        }
                        Item::Unknown => {
                            debug!(release = %self.peer.release, "passed over an unknown message")
                        }
                        Item::ReceiptWanted => self.shared.signal(&frame::RECEIPT, |_| {}),
                        Item::Receipt => {
                            self.shared.signal(&[], |owed| *owed = owed.saturating_sub(1));
                            self.shared.drained.notify_waiters();
                        }
                    }
                }
                Ok(None) if ready!(self.poll_fill(cx)) => {}
                Ok(None) => return Poll::Ready(None),
                Err(error) => {
                    warn!("closing a link: {error}");
                    return Poll::Ready(None);
                }
            }
        }
    }

    /// Reads more bytes. Returns false at the end of the stream.
    #[inline(never)]
    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<bool> {
        self.buffer.drain(..take(&mut self.consumed));
        let outcome = match frame::lacking(&self.buffer) {
            lacking @ LONG_BYTES.. => {
                self.buffer.reserve(lacking.min(ROOM_BYTES) + 1);
                ready!(pin!(self.read.read_buf(&mut self.buffer)).poll(cx))
            }
            _ => {
                // The scratch space is on the stack, so thousands of waiting links share it.
                let mut scratch = [MaybeUninit::uninit(); READ_BYTES];
                let mut scratch = ReadBuf::uninit(&mut scratch);
                let outcome = ready!(Pin::new(&mut self.read).poll_read(cx, &mut scratch));
                let bytes = scratch.filled();
                if self.buffer.is_empty() {
                    self.buffer.reserve(bytes.len() + frame::lacking(bytes).min(ROOM_BYTES) + 1);
                }
                self.buffer.extend_from_slice(bytes);
                outcome.map(|()| bytes.len())
            }
        };
        let has_more = matches!(outcome, Ok(1..));
        if !has_more && outcome.as_ref().err().is_none_or(is_hang_up) {
            self.shared.was_hung_up.store(true, Ordering::Release);
        }
        Poll::Ready(has_more)
    }
}

/// Whether the other host has said no. After any other error it may only be out of reach.
pub fn is_hang_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof)
}
