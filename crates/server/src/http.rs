//! Serves HTTP/1.1 to clients, with a bound on everything that a connection can hold.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// The longest request body, for clients and the admin API alike.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// What is buffered for one connection in each direction. A head of this length is always served.
const BUFFER_BYTES: usize = 32 * 1024;
/// Connections past the limit that are kept for long enough to be told so.
const OVERFLOW_CONNECTIONS: usize = 1024;
/// How long the rest of a refused request is read and discarded.
const LINGER: Duration = Duration::from_secs(5);
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub connections: usize,
    /// For a TLS handshake or a request's head, idle time before it included.
    pub head_time: Duration,
    /// For a client to take any of the bytes that wait for it.
    pub write_time: Duration,
    /// For requests in flight to end, once the server is told to stop.
    pub drain_time: Duration,
}

pub trait Handler: Send + Sync + 'static {
    type Body: Body<Data = Bytes, Error = Infallible> + Send;

    /// The future, and then the body, are dropped as soon as the client disconnects.
    fn handle(
        &self,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Self::Body>> + Send;

    /// The response to a request on a connection past the limit.
    fn turn_away(&self) -> Response<Self::Body>;
}

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub fn tls_acceptor(certificate: &Path, key: &Path) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read PEM certificates from {}", certificate.display()))?;
    let private = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read a PEM private key from {}", key.display()))?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, private)
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

/// Serves until `stop`, then lets the requests in flight end.
pub async fn serve<H: Handler>(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    limits: Limits,
    handler: H,
    stop: impl Future,
) {
    let server = Arc::new(Server {
        handler,
        limits,
        draining: CancellationToken::new(),
        serving: TaskTracker::new(),
    });
    tokio::select! {
        never = server.accept(listener, tls) => match never {},
        _ = stop => {}
    }
    server.draining.cancel();
    server.serving.close();
    if timeout(limits.drain_time, server.serving.wait()).await.is_err() {
        tracing::warn!(connections = server.serving.len(), "gave up waiting for requests to end");
    }
}

struct Server<H> {
    handler: H,
    limits: Limits,
    draining: CancellationToken,
    serving: TaskTracker,
}

/// A connection's share of the limit.
struct Seat {
    _permit: OwnedSemaphorePermit,
    is_overflow: bool,
}

impl<H: Handler> Server<H> {
    async fn accept(
        self: &Arc<Self>,
        listener: TcpListener,
        tls: Option<TlsAcceptor>,
    ) -> Infallible {
        let seats = Arc::new(Semaphore::new(self.limits.connections));
        let overflow = Arc::new(Semaphore::new(OVERFLOW_CONNECTIONS));
        loop {
            let socket = match listener.accept().await {
                Ok((socket, _)) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let seat =
                [(&seats, false), (&overflow, true)].into_iter().find_map(|(pool, is_overflow)| {
                    Some(Seat { _permit: pool.clone().try_acquire_owned().ok()?, is_overflow })
                });
            let Some(seat) = seat else { continue };
            let mut socket = TimeoutWriter::new(socket);
            socket.set_timeout(Some(self.limits.write_time));
            let (server, socket) = (self.clone(), Box::pin(socket));
            // Separate tasks, so that a plain connection does not carry room for a TLS session.
            match &tls {
                None => tokio::spawn(async move { server.converse(socket, seat).await }),
                Some(tls) => {
                    let handshake = timeout(self.head_time(&seat), tls.accept(socket));
                    tokio::spawn(async move {
                        if let Ok(Ok(session)) = handshake.await {
                            server.converse(Box::new(session), seat).await;
                        }
                    })
                }
            };
        }
    }

    fn head_time(&self, seat: &Seat) -> Duration {
        if seat.is_overflow { LINGER } else { self.limits.head_time }
    }

    async fn converse(&self, mut socket: impl AsyncRead + AsyncWrite + Unpin + Send, seat: Seat) {
        let serving = self.serving.token();
        let is_overflow = seat.is_overflow;
        let service = service_fn(|request| async move {
            Ok::<_, Infallible>(match is_overflow {
                true => self.handler.turn_away(),
                false => self.handler.handle(request).await,
            })
        });
        let ended = {
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(self.head_time(&seat))
                    .keep_alive(!is_overflow)
                    .max_buf_size(BUFFER_BYTES)
                    .serve_connection(TokioIo::new(&mut socket), service)
            );
            // A token of its own, because polling a shared one takes a shared lock.
            let draining = self.draining.child_token();
            tokio::select! {
                biased;
                ended = &mut connection => ended,
                () = draining.cancelled() => {
                    connection.as_mut().graceful_shutdown();
                    connection.await
                }
            }
        };
        drop(serving);
        // Closing with input unread resets the connection. A client that writes its whole request
        // before it reads would then see the reset, and not the 401 or 413 that explains it.
        if ended.is_ok() || ended.is_err_and(|error| error.is_parse()) {
            let discard = async {
                _ = socket.shutdown().await;
                tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
            };
            _ = timeout(LINGER, discard).await;
        }
    }
}
