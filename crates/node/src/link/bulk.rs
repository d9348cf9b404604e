//! Links for megabytes. After the usual handshake they are used by blocking calls, so that bytes
//! move straight between the socket and their place, on as many cores as there are busy links.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quillpath_core::wire::{Feature, Revision, ToBulk, frame};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{SendFlags, send};
use rustix::pipe::{IoSliceRaw, SpliceFlags, fcntl_setpipe_size, splice, vmsplice};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio_rustls::TlsStream;
use tokio_rustls::rustls::{self, Connection};

use super::handshake::{Proved, Stream};
use super::{Network, STALL_LIMIT, Urgency};

/// Room for the keys of a few million tokens.
const MAX_FRAME_BYTES: usize = 4 << 20;
/// The links that a node serves at once. Others wait their turn.
const MAX_THREADS: usize = 256;
/// A link that has been idle for this long gives up its thread.
const LINGER: Duration = Duration::from_millis(20);
const MAX_IDLE_LINKS: usize = 256;
/// Small enough to stay in a core's cache between the socket and the file.
const PIECE_BYTES: usize = 256 << 10;

/// BBR sets a timer for each packet, which takes a third of the CPU at these speeds. A connection
/// that began under it stays paced, so this must come before that. Returns what it replaced.
pub(super) fn avoid_pacing(socket: SockRef) -> io::Result<Option<Vec<u8>>> {
    let usual = socket.tcp_congestion()?;
    if !usual.starts_with(b"bbr") {
        return Ok(None);
    }
    // Reno is the one that every user may choose.
    socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"))?;
    Ok(Some(usual))
}

/// Tries each of the name's addresses.
pub(super) async fn connect_unpaced(address: &str) -> io::Result<tokio::net::TcpStream> {
    let mut outcome = Err(ErrorKind::NotFound.into());
    for address in tokio::net::lookup_host(address).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        _ = avoid_pacing((&socket).into());
        outcome = socket.connect(address).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// A socket on which every call ends by a deadline.
struct Socket {
    tcp: Arc<TcpStream>,
    deadline: Instant,
    /// How long one wait may last, however far off the deadline is.
    silence: Duration,
    /// Whether the kernel may be holding back the end of what was written. Both ends read before
    /// they expect anything of the other, so small writes can share packets until then.
    is_corked: bool,
}

impl Socket {
    fn uncork(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_corked) { self.tcp.set_nodelay(true) } else { Ok(()) }
    }

    fn attempt<T>(
        &self,
        ready: PollFlags,
        mut call: impl FnMut(&TcpStream) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            let left = self.deadline.checked_duration_since(Instant::now());
            let left = left.ok_or(ErrorKind::TimedOut)?.min(self.silence);
            let left = left.try_into().map_err(io::Error::other)?;
            match call(&self.tcp) {
                // The next call reports any error.
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    if poll(&mut [PollFd::new(&self.tcp, ready)], Some(&left)) == Ok(0) {
                        return Err(ErrorKind::TimedOut.into());
                    }
                }
                outcome => return outcome,
            }
        }
    }
}

impl Read for Socket {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.uncork()?;
        self.attempt(PollFlags::IN, |mut tcp| tcp.read(bytes))
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.is_corked = true;
        self.attempt(PollFlags::OUT, |tcp| Ok(send(tcp, bytes, SendFlags::MORE)?))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

trait Duplex: Read + Write {}
impl<T: Read + Write> Duplex for T {}

/// After any error, the link must be dropped.
pub struct Bulk {
    socket: Socket,
    tls: Option<Box<Connection>>,
    revision: Revision,
}

impl Bulk {
    fn new(Proved { stream, peer, .. }: Proved) -> io::Result<Self> {
        let (tcp, tls) = match stream {
            Stream::Left(tcp) => (tcp, None),
            Stream::Right(tls) => match *tls {
                TlsStream::Client(tls) => {
                    let (tcp, tls) = tls.into_inner();
                    (tcp, Some(Box::new(tls.into())))
                }
                TlsStream::Server(tls) => {
                    let (tcp, tls) = tls.into_inner();
                    (tcp, Some(Box::new(tls.into())))
                }
            },
        };
        let (tcp, deadline) = (tcp.into_std()?.into(), Instant::now());
        let socket = Socket { tcp, deadline, silence: Duration::MAX, is_corked: false };
        Ok(Self { socket, tls, revision: peer.revision })
    }

    /// Whether the other end understands `feature`.
    pub fn knows(&self, feature: Feature) -> bool {
        self.revision.knows(feature)
    }

    fn with<T>(&mut self, call: impl FnOnce(&mut dyn Duplex) -> T) -> T {
        let socket = &mut self.socket;
        match self.tls.as_deref_mut() {
            None => call(socket),
            Some(Connection::Client(tls)) => call(&mut rustls::Stream::new(tls, socket)),
            Some(Connection::Server(tls)) => call(&mut rustls::Stream::new(tls, socket)),
        }
    }

    /// Gives the other end [`STALL_LIMIT`] for what comes next.
    pub fn extend_deadline(&mut self) {
        self.socket.deadline = Instant::now() + STALL_LIMIT;
    }

    /// Sends what is held back, and sleeps until `end` or the deadline.
    pub fn pause_until(&mut self, end: Instant) -> io::Result<()> {
        self.socket.uncork()?;
        std::thread::sleep(end.min(self.socket.deadline).saturating_duration_since(Instant::now()));
        Ok(())
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.with(|stream| stream.write_all(bytes).and_then(|()| stream.flush()))
    }

    /// Like [`send_bytes`](Self::send_bytes), but without TLS the socket gets the pages and no copy.
    /// The other end sees whatever they hold when it reads them, even after the link is dropped.
    pub fn lend_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        if self.tls.is_some() {
            return self.send_bytes(bytes);
        }
        let (outlet, inlet) = io::pipe()?;
        // A user may have only so much in pipes, and a smaller one merely takes more calls.
        _ = fcntl_setpipe_size(&inlet, 2 * PIECE_BYTES);
        self.socket.is_corked = true;
        while !bytes.is_empty() {
            let pages = [IoSliceRaw::from_slice(bytes)];
            #[expect(unsafe_code, reason = "the same call writes memory if given the other end")]
            // SAFETY: This is the end that is written to, so the memory is only read.
            let mut piped = unsafe { vmsplice(&inlet, &pages, SpliceFlags::NONBLOCK) }?;
            bytes = &bytes[piped..];
            while piped > 0 {
                let send = |tcp: &TcpStream| {
                    Ok(splice(&outlet, None, tcp, None, piped, SpliceFlags::MORE)?)
                };
                piped -= self.socket.attempt(PollFlags::OUT, send)?;
            }
        }
        Ok(())
    }

    pub fn receive_bytes(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        self.with(|stream| stream.read_exact(bytes))
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::encode(message, &mut bytes).map_err(io::Error::other)?;
        self.send_bytes(&bytes)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.receive_rest(&[])
    }

    fn receive_rest<T: DeserializeOwned>(&mut self, begun: &[u8]) -> io::Result<T> {
        let mut length = [0; 4];
        length[..begun.len()].copy_from_slice(begun);
        self.receive_bytes(&mut length[begun.len()..])?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(ErrorKind::InvalidData.into());
        }
        let mut body = vec![0; length];
        self.receive_bytes(&mut body)?;
        frame::decode_body(&body).map_err(io::Error::other)
    }

    /// Sends the first `bytes` of a file that has just been opened. Without TLS, nothing is copied.
    pub fn send_file(&mut self, file: &File, bytes: usize) -> io::Result<()> {
        let mut left = bytes;
        while left > 0 {
            let sent = if self.tls.is_some() {
                let mut file = io::BufReader::with_capacity(PIECE_BYTES, file.take(left as u64));
                self.with(|stream| io::copy(&mut file, stream))? as usize
            } else {
                let send = |tcp: &TcpStream| Ok(rustix::fs::sendfile(tcp, file, None, left)?);
                self.socket.attempt(PollFlags::OUT, send)?
            };
            if sent == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            left -= sent;
        }
        self.with(|stream| stream.flush())
    }

    /// Writes the next `bytes` to a file that has just been opened.
    pub fn receive_file(&mut self, mut file: &File, bytes: usize) -> io::Result<()> {
        thread_local!(static PIECE: RefCell<Vec<u8>> = vec![0; PIECE_BYTES].into());
        PIECE.with_borrow_mut(|piece| {
            (0..bytes).step_by(PIECE_BYTES).try_for_each(|start| {
                let piece = &mut piece[..PIECE_BYTES.min(bytes - start)];
                self.receive_bytes(piece).and_then(|()| file.write_all(piece))
            })
        })
    }

    /// Waits until a store has dealt with the requests that have no reply.
    pub fn flush(&mut self) -> io::Result<()> {
        self.send(&ToBulk::Offer(Vec::new()))?;
        self.receive::<Vec<u8>>().map(drop)
    }

    /// Whether the other end has neither closed an idle link nor spoken on it.
    fn is_quiet(&self) -> bool {
        self.socket.tcp.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    fn serve_until_idle(&mut self, handler: &BulkHandler) -> io::Result<()> {
        loop {
            let mut first = [0];
            self.socket.deadline = Instant::now() + LINGER;
            match self.receive_bytes(&mut first) {
                Err(error) if error.kind() == ErrorKind::TimedOut => return Ok(()),
                outcome => outcome?,
            }
            self.extend_deadline();
            let request = self.receive_rest(&first)?;
            handler(self, request)?;
        }
    }
}

/// Answers one request. An error closes the link.
pub type BulkHandler = Arc<dyn Fn(&mut Bulk, ToBulk) -> io::Result<()> + Send + Sync>;

pub(super) struct Server {
    handler: BulkHandler,
    threads: Arc<Semaphore>,
    links: JoinSet<io::Result<()>>,
    /// The congestion control that the listener's other links get back.
    usual: Option<Vec<u8>>,
}

/// Ends the calls of a link's thread when its task is dropped.
struct Closer(Arc<TcpStream>);

impl Drop for Closer {
    fn drop(&mut self) {
        _ = self.0.shutdown(Shutdown::Both);
    }
}

impl Server {
    pub fn new(listener: &TcpListener, handler: BulkHandler) -> Self {
        let usual = avoid_pacing(listener.into()).ok().flatten();
        Self { handler, threads: Semaphore::new(MAX_THREADS).into(), links: JoinSet::new(), usual }
    }

    pub fn pass_on(&self, stream: &Stream) {
        let tcp = match stream {
            Stream::Left(tcp) => tcp,
            Stream::Right(tls) => tls.get_ref().0,
        };
        self.usual.iter().for_each(|usual| _ = SockRef::from(tcp).set_tcp_congestion(usual));
    }

    pub fn serve(&mut self, proved: Proved) {
        while self.links.try_join_next().is_some() {}
        let (handler, threads) = (self.handler.clone(), self.threads.clone());
        self.links.spawn(async move {
            let mut link = Bulk::new(proved)?;
            let closer = Closer(link.socket.tcp.clone());
            loop {
                let (turn, handler) = (threads.acquire().await, handler.clone());
                let (done, idle) = oneshot::channel();
                std::thread::Builder::new().name("bulk".into()).spawn(move || {
                    _ = done.send(link.serve_until_idle(&handler).map(|()| link));
                })?;
                link = idle.await.map_err(io::Error::other)??;
                drop(turn);
                // Watched only while it is idle, or every packet would wake the runtime.
                tokio::net::TcpStream::from_std(closer.0.try_clone()?)?.readable().await?;
            }
        });
    }
}

/// Bulk links to other nodes, which are kept between uses.
pub struct BulkPool {
    network: Network,
    runtime: Handle,
    /// The longest idle come first.
    idle: Mutex<Vec<(Arc<str>, Bulk)>>,
}

impl BulkPool {
    /// Links are dialled on the current runtime.
    pub fn new(network: &Network) -> Self {
        Self { network: network.clone(), runtime: Handle::current(), idle: Mutex::default() }
    }

    /// Blocks while `work` has a link to itself, on which every call ends by `deadline`.
    pub fn with_link<T>(
        &self,
        address: &Arc<str>,
        deadline: Instant,
        work: impl FnOnce(&mut Bulk) -> io::Result<T>,
    ) -> io::Result<T> {
        self.with_lively_link(address, (deadline, Duration::MAX), work)
    }

    /// The same, but calls also end once the other end has been silent for so long.
    pub fn with_lively_link<T>(
        &self,
        address: &Arc<str>,
        (deadline, silence): (Instant, Duration),
        work: impl FnOnce(&mut Bulk) -> io::Result<T>,
    ) -> io::Result<T> {
        let dialled_by =
            Instant::now().checked_add(silence).map_or(deadline, |it| it.min(deadline));
        let mut kept = std::iter::from_fn(|| {
            let mut idle = self.idle.lock();
            let at = idle.iter().rposition(|(to, _)| to == address)?;
            Some(idle.remove(at).1)
        });
        let mut link =
            kept.find(Bulk::is_quiet).map_or_else(|| self.dial(address, dialled_by), Ok)?;
        (link.socket.deadline, link.socket.silence) = (deadline, silence);
        let outcome = work(&mut link)?;
        let mut idle = self.idle.lock();
        if idle.len() == MAX_IDLE_LINKS {
            idle.remove(0);
        }
        idle.push((address.clone(), link));
        Ok(outcome)
    }

    /// The wait does not use the runtime's clock, so it ends in time even if the runtime is stuck.
    fn dial(&self, address: &Arc<str>, deadline: Instant) -> io::Result<Bulk> {
        let (network, address) = (self.network.clone(), address.clone());
        let (done, dialled) = flume::bounded(1);
        self.runtime.spawn(async move {
            let proved = network.connect(&address, Urgency::Bulk).await;
            let proved = proved.inspect_err(|error| tracing::debug!("{error:#}"));
            _ = done.send(proved.map_err(io::Error::other).and_then(Bulk::new));
        });
        dialled.recv_deadline(deadline).map_err(|_| ErrorKind::TimedOut)?
    }
}
