//! Serves HTTP/1.1 and HTTP/2, with a bound on everything that a connection can hold.

mod connections;
mod departure;
mod drain;
mod express;
mod inbound;
mod origin;
mod outlet;
mod socket;
mod two;
mod unread;

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{self, Poll};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::FutureExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, Version};
use hyper_util::rt::TokioIo;
use rustix::net::{SendFlags, SocketFlags, accept_with, send};
use socket2::SockRef;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

pub use self::connections::{Connection, ConnectionClaim};
pub use self::drain::TooLate;
pub use self::inbound::{CutShort, Inbound};
pub use self::origin::{is_for_another_name, is_from_another_site};
pub use self::outlet::{Direct, Outlet};
pub use self::two::Claimed;
use crate::pem;
use crate::renewal::{Loaded, Renewed};

use self::connections::Connections;
use self::departure::{Probes, Probing};
use self::drain::{Peer, until};
use self::express::Express;
use self::socket::{Ending, Socket};
use self::two::Places;
use crate::cores;

/// The longest request body without media, for clients and the admin API alike.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// What is buffered for one connection in each direction. A head of this length is always served.
pub const BUFFER_BYTES: usize = 32 * 1024;
/// What the kernel queues for a client that does not read. Left alone, it takes up to 4 MB, which
/// counts against a container's memory.
pub const UNSENT_BYTES: usize = 32 * 1024;
/// An HTTP/1 connection reads so many times before other tasks run, while each read brings so much.
const READS_IN_A_ROW: (usize, usize) = (10, 4096);
/// Clients such as curl and Python's put no more requests on a connection. One with more is a gateway's.
const CLIENTS_STREAMS: usize = 100;
/// How long the rest of a refused request is read and discarded.
const LINGER: Duration = Duration::from_secs(5);
/// A notice of a turn is read for this long after its HTTP/1 client has left.
const LAST_INPUT_TIME: Duration = Duration::from_secs(1);
/// How long an HTTP/2 connection is idle before it is told to close in a drain, and how long
/// requests that cross that notice are then waited for.
const CLOSING_TIME: Duration = Duration::from_millis(500);
/// The pause between looks at a socket that still has the end of an answer to send.
const UNSENT_PAUSE: Duration = Duration::from_millis(100);
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// At this many, idle connections are closed to let new ones in.
    pub connections: usize,
    /// For a TLS handshake or a request's head, idle time before it included.
    pub head_time: Duration,
    /// For a client to take any of the bytes that wait for it.
    pub write_time: Duration,
    /// For requests in flight to end, once the server is told to stop.
    pub drain_time: Duration,
}

pub trait Handler: Send + Sync + 'static {
    type Body: Body<Data = Bytes, Error = Infallible> + Send + Unpin;

    /// The future, and then the body, are dropped as soon as the client disconnects. That may be
    /// before the future is first polled.
    ///
    /// A request that takes time must [claim](Connection::claim) its connection. Handlers must
    /// leave some connections unclaimed, or no new one could be accepted.
    fn handle(
        self: Arc<Self>,
        request: Request<Inbound>,
        connection: Arc<Connection>,
    ) -> impl Future<Output = Response<Self::Body>> + Send + 'static;

    /// The HTTP/1.1 response for a new connection whose request could not be read in time. With none,
    /// it waits all the same.
    fn turn_away(&self) -> Option<Vec<u8>> {
        None
    }
}

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these two.
    socket.set_nodelay(true)?;
    // Some sandboxes lack the option, and then the kernel's own limit applies.
    _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES as u32);
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub fn tls_acceptor(certificate: &Path, key: &Path) -> anyhow::Result<Renewed<TlsAcceptor>> {
    let files = [certificate, key].map(Path::to_owned);
    Renewed::follow(files.to_vec(), move || read_acceptor(&files[0], &files[1]))
}

fn read_acceptor(certificate: &Path, key: &Path) -> anyhow::Result<Loaded<TlsAcceptor>> {
    let chain = pem::certificates(certificate)
        .with_context(|| format!("cannot read PEM certificates from {}", certificate.display()))?;
    let private = pem::key(key)
        .with_context(|| format!("cannot read a PEM private key from {}", key.display()))?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.clone(), private)
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok((Arc::new(config).into(), chain[0].clone()))
}

/// Serves until `stop`, then lets the requests in flight end. Those that outlast the drain are cut
/// off when the guard is dropped.
pub async fn serve<H: Handler>(
    listener: TcpListener,
    tls: Option<Renewed<TlsAcceptor>>,
    limits: Limits,
    handler: H,
    stop: impl Future,
) -> DropGuard {
    let server = Arc::new(Server {
        handler: Arc::new(handler),
        limits,
        connections: Connections::new(limits.connections),
        places: Places::new().into(),
        draining: CancellationToken::new(),
        is_late: AtomicBool::new(false),
        cut_off: CancellationToken::new(),
        serving: TaskTracker::new(),
    });
    tokio::select! {
        never = server.accept(listener, tls) => match never {},
        _ = stop => {}
    }
    server.draining.cancel();
    server.serving.close();
    let drained = async {
        _ = timeout(limits.drain_time / 10, server.serving.wait()).await;
        server.is_late.store(true, Ordering::Relaxed);
        server.serving.wait().await;
    };
    if timeout(limits.drain_time, drained).await.is_err() {
        tracing::warn!(connections = server.serving.len(), "gave up waiting for requests to end");
    }
    server.cut_off.clone().drop_guard()
}

struct Server<H> {
    handler: Arc<H>,
    limits: Limits,
    connections: Arc<Connections>,
    places: Arc<Places>,
    draining: CancellationToken,
    /// A tenth of the drain has passed.
    is_late: AtomicBool,
    cut_off: CancellationToken,
    serving: TaskTracker,
}

impl<H: Handler> Server<H> {
    async fn accept(
        self: &Arc<Self>,
        listener: TcpListener,
        tls: Option<Renewed<TlsAcceptor>>,
    ) -> Infallible {
        // Tokio's own would register each socket here, although another thread will serve it.
        let listener = listener.into_std().expect("it is registered");
        #[expect(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
        // SAFETY: the listener owns its descriptor, and nothing replaces it.
        let listener = unsafe { AsyncFd::register(listener) }.expect("it was registered before");
        let accept = |it: &_| Ok(accept_with(it, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC)?);
        loop {
            let socket: std::net::TcpStream =
                match listener.async_io(Interest::READABLE, accept).await {
                    Ok(socket) => socket.into(),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a client");
                        sleep(Duration::from_millis(100)).await;
                        continue;
                    }
                };
            if let Some(response) = cores::is_jammed().then(|| self.handler.turn_away()).flatten() {
                // Closing resets a client that has sent anything, and it may then miss this.
                tls.is_none().then(|| send(&socket, &response, SendFlags::NOSIGNAL));
                continue;
            }
            let (server, entry) = (self.clone(), self.connections.enter().await);
            // Separate tasks, so that a plain connection does not carry room for a TLS session.
            match tls.as_ref().map(Renewed::get) {
                None => cores::serve(socket, async move |socket| {
                    server.plain(socket, entry.connection()).await
                }),
                Some(tls) => cores::serve(socket, async move |socket| {
                    server.secure(socket, tls, entry.connection()).await
                }),
            }
        }
    }

    async fn plain(self: &Arc<Self>, socket: TcpStream, connection: &Arc<Connection>) {
        let mut opening = [0; 4];
        if self.opening(socket.peek(&mut opening), connection).await.is_some() {
            let socket = Socket::new(socket, connection, self.limits.write_time);
            let ending = socket.ending();
            self.converse(socket, ending, opening == *b"PRI ", connection).await;
        }
    }

    async fn secure(
        self: &Arc<Self>,
        socket: TcpStream,
        tls: TlsAcceptor,
        connection: &Arc<Connection>,
    ) {
        let socket = Socket::new(socket, connection, self.limits.write_time).reading_ahead();
        let ending = socket.ending();
        if let Some(session) = self.opening(tls.accept(socket), connection).await {
            let is_http2 = session.get_ref().1.alpn_protocol() == Some(b"h2");
            self.converse(Box::new(session), ending, is_http2, connection).await;
        }
    }

    /// Waits for what tells a connection's protocol.
    async fn opening<T>(
        &self,
        opening: impl Future<Output = io::Result<T>>,
        connection: &Connection,
    ) -> Option<T> {
        let draining = self.draining.child_token();
        tokio::select! {
            biased;
            opened = opening => opened.ok(),
            () = connection.expired(self.limits.head_time) => None,
            () = draining.cancelled() => None,
        }
    }

    async fn converse(
        self: &Arc<Self>,
        mut socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        ending: Ending,
        is_http2: bool,
        connection: &Arc<Connection>,
    ) {
        let serving = self.serving.token();
        // A token of its own, because polling a shared one takes a shared lock.
        let draining = self.draining.child_token();
        let may_linger = if is_http2 {
            // Boxed, or every HTTP/1 connection would carry room for it.
            Box::pin(self.multiplex(&mut socket, &ending, &draining, connection)).await
        } else {
            let (probes, express) = (Probes::default(), Express::new(socket));
            let service = service_fn(|request: Request<Incoming>| {
                connection.touch();
                let (exchange, has_chunks) =
                    (probes.begin(), request.version() == Version::HTTP_11);
                let unframed = (request.version() == Version::HTTP_10).then(|| ending.clone());
                let mut request = request.map(Inbound::from);
                request.extensions_mut().insert(express.next_outlet());
                let response = self.handler.clone().handle(request, connection.clone());
                let (connections, express) = (self.connections.clone(), express.clone());
                let connection = connection.clone();
                response.map(move |mut response| {
                    // A flood's connections are never idle, so they would keep all newcomers waiting.
                    if response.status() == StatusCode::TOO_MANY_REQUESTS && connections.are_full()
                    {
                        response
                            .headers_mut()
                            .insert(CONNECTION, HeaderValue::from_static("close"));
                    }
                    // HTTP/1.0 ends a stream by closing, so only a reset tells a cut one from a whole one.
                    if let Some(ending) = unframed
                        && response.body().size_hint().exact().is_none()
                    {
                        ending.reset_on_close(true);
                    }
                    let delivery =
                        response.extensions().get::<Claimed>().map(|_| connection.deliver());
                    let response = exchange.respond(response, has_chunks);
                    Ok::<_, Infallible>(express.watch(response, has_chunks, delivery))
                })
            });
            let may_linger = {
                // Probes must see every write.
                let barred = express.clone();
                let half_closed = ending.half_closed().map(move |()| barred.bar()).boxed();
                let socket = Probing::new(express.clone(), probes.clone(), half_closed);
                let mut protocol = pin!(
                    http1::Builder::new()
                        .half_close(true)
                        .header_read_timeout(None)
                        .max_buf_size(BUFFER_BYTES)
                        .serve_connection(TokioIo::new(socket), service)
                );
                let step = |cx: &mut task::Context, is_closing| {
                    if is_closing {
                        protocol.as_mut().graceful_shutdown();
                    }
                    // hyper would queue behind every other task for each piece of a body.
                    for _ in 0..READS_IN_A_ROW.0 {
                        let polled = protocol.as_mut().poll(cx);
                        if polled.is_ready() || connection.take_bytes_read() < READS_IN_A_ROW.1 {
                            return polled.map(|it| it.err().is_none_or(|it| it.is_parse()));
                        }
                    }
                    Poll::Pending
                };
                let departed = async {
                    ending.reset().await;
                    if connection.outlives_client() {
                        sleep(LAST_INPUT_TIME).await;
                    }
                };
                tokio::select! {
                    biased;
                    may = self.drive(step, draining.cancelled(), pending(), connection) => may,
                    () = departed => false,
                }
            };
            socket = express.into_socket();
            may_linger
        };
        // The end of an answer may still be with the kernel. An HTTP/2 client goes on writing as it
        // reads, which would reset a closed connection and lose that end.
        let is_delivering = is_http2 && connection.has_served_within(self.limits.write_time);
        let _serving = is_delivering.then_some(serving);
        let linger = if is_delivering { self.limits.write_time } else { LINGER };
        // Closing with input unread resets the connection. A client that writes its whole request
        // before it reads would then see the reset, and not the 401 or 413 that explains it.
        if may_linger {
            ending.reset_on_close(false);
            connection.waive_turn();
            connection.touch();
            let discard = async {
                _ = socket.shutdown().await;
                tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
            };
            tokio::select! {
                _ = discard => {}
                () = connection.expired(linger) => {}
            }
        }
    }

    /// Serves HTTP/2, and says whether its client may still have something to read.
    async fn multiplex(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
        ending: &Ending,
        draining: &CancellationToken,
        connection: &Arc<Connection>,
    ) -> bool {
        connection.note_shared();
        let shared =
            &two::Shared::new(connection.clone(), self.places.clone(), self.limits.write_time);
        let peer = Peer::default();
        let mut protocol = two::Protocol::new(&mut *socket, shared.clone(), |mut request| {
            connection.touch();
            peer.note(request.headers());
            if peer.is_python() && self.is_late.load(Ordering::Relaxed) {
                request.extensions_mut().insert(TooLate);
            }
            self.handler.clone().handle(request, connection.clone())
        });
        let step = move |cx: &mut task::Context, is_closing: bool| {
            is_closing.then(|| protocol.shut_down());
            protocol.poll(cx).map(|ended| ended.is_ok())
        };
        let is_draining = async {
            draining.cancelled().await;
            let newest = shared.newest_stream();
            either(until(|| shared.newest_stream() > newest), settled(connection, shared)).await;
        };
        let may_be_told = async {
            either(is_draining, until(|| shared.is_unwanted())).await;
            until(|| !peer.is_python()).await;
        };
        let may_be_dismissed = async {
            either(draining.cancelled(), until(|| shared.is_unwanted())).await;
            until(|| peer.is_python() && !shared.owes_client()).await;
        };
        let cut_off = self.cut_off.child_token();
        let unwanted = either(may_be_told, cut_off.cancelled());
        tokio::select! {
            biased;
            may = self.drive(step, unwanted, settled(connection, shared), connection) => return may,
            () = may_be_dismissed => {}
            never = see_off(ending, shared, self.limits.write_time) => match never {},
            // Last, so that it runs only when all that was read has been handed on.
            never = unread::watch(ending, shared, connection) => match never {},
        }
        // The usual GOAWAY has a PING behind it, which would cost Python all that it reads together
        // with those two.
        socket.write_all(&shared.goaway()).await.is_ok()
    }

    /// Runs a protocol to its end, and says whether its client may still have something to read.
    ///
    /// `step` is told once to take no more requests, when the connection is `unwanted`. A client may
    /// never acknowledge that, so `settled` then ends the wait.
    async fn drive(
        &self,
        mut step: impl FnMut(&mut task::Context, bool) -> Poll<bool>,
        unwanted: impl Future<Output = ()>,
        settled: impl Future<Output = ()>,
        connection: &Connection,
    ) -> bool {
        let has_expired = tokio::select! {
            biased;
            ended = poll_fn(|cx| step(cx, false)) => return ended,
            () = unwanted => false,
            () = connection.expired(self.limits.head_time) => true,
        };
        let mut is_told = false;
        let closing = poll_fn(|cx| step(cx, !std::mem::replace(&mut is_told, true)));
        if has_expired {
            // This tells an HTTP/2 client to send no more.
            closing.now_or_never();
            return false;
        }
        connection.touch();
        let cut_off = self.cut_off.child_token();
        tokio::select! {
            biased;
            ended = closing => ended,
            () = settled => true,
            () = connection.expired(self.limits.write_time) => false,
            () = cut_off.cancelled() => false,
        }
    }
}

async fn either(one: impl Future<Output = ()>, other: impl Future<Output = ()>) {
    tokio::select! {
        () = one => {}
        () = other => {}
    }
}

/// Keeps an HTTP/2 connection from being idle while the kernel has yet to send the end of an answer. Its
/// client writes as it reads, which would reset a closed connection and lose that end.
async fn see_off(ending: &Ending, shared: &two::Shared, write_time: Duration) -> Infallible {
    loop {
        // Only running the connection writes, which the same task has just done.
        let written = || shared.take_written_delivery().map_or(Poll::Pending, Poll::Ready);
        let _delivery = poll_fn(|_| written()).await;
        let given_up = Instant::now() + write_time;
        while unread::has_unsent(ending.tcp()) && Instant::now() < given_up {
            sleep(UNSENT_PAUSE).await;
        }
    }
}

/// Resolves once an HTTP/2 connection has been idle for a moment, with every response written.
async fn settled(connection: &Connection, shared: &two::Shared) {
    loop {
        connection.expired(CLOSING_TIME).await;
        if !shared.owes_client() {
            return;
        }
        sleep(CLOSING_TIME).await;
    }
}
