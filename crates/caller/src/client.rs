//! Sending a request and reading its response's head, over connections that are used again.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use hyper::header::{CONNECTION, CONTENT_LENGTH, HeaderName, TRANSFER_ENCODING};
use hyper::{Method, Request, Response, Version};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, ToSocketAddrs};
use tokio::time::{Instant, sleep, timeout};

use crate::Reply;
use crate::framing::Framing;
use crate::in_use::Listed;

/// vLLM closes a connection that is idle for 5 s, and a request could cross with that.
const IDLE_TIME: Duration = Duration::from_secs(3);
const RETRY_TIME: Duration = Duration::from_millis(20);
/// After this, another router is the better bet.
const ROUTER_DIAL_TIME: Duration = Duration::from_secs(3);
const MAX_HEAD_BYTES: usize = 32 << 10;
const MAX_HEADERS: usize = 100;
/// A connection is probed after so much silence, and then so often until a probe is answered.
const QUIET_TIME: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// It is given up after so many. That outlasts the 9 s for which answers wait for a silent engine.
const PROBES: u32 = 12;

/// Connects to an engine. A caller that only reads would never learn that the other end has been
/// reset or cut off, as by a firewall, so the kernel probes it.
pub async fn dial(address: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    let probing = TcpKeepalive::new().with_time(QUIET_TIME).with_interval(PROBE_INTERVAL);
    SockRef::from(&socket).set_tcp_keepalive(&probing.with_retries(PROBES))?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Why a request has no response.
#[derive(Debug, thiserror::Error)]
pub enum Unanswered {
    #[error("cannot connect")]
    Unreached(#[source] io::Error),
    #[error("the connection ended before a response came")]
    Broken(#[from] io::Error),
    #[error("the response is not HTTP")]
    Garbled,
}

/// Calls one server. Clones share their connections.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

#[derive(Default)]
struct Shared {
    address: String,
    is_patient: bool,
    is_routers: bool,
    source: Option<IpAddr>,
    /// Oldest first.
    idle: Mutex<VecDeque<(Instant, TcpStream)>>,
}

impl Client {
    /// The address is a host and a port.
    pub fn new(address: String) -> Self {
        Self(Shared { address, ..Shared::default() }.into())
    }

    /// One whose requests wait for a connection while the process can open no file.
    pub fn patient(address: String) -> Self {
        Self(Shared { address, is_patient: true, ..Shared::default() }.into())
    }

    /// A router says when it leaves a body unread, so its connections are kept after a refusal too.
    /// With a `source` to call from, its address must be an IPv4 one.
    pub fn of_router(address: String, source: Option<IpAddr>) -> Self {
        Self(Shared { address, is_routers: true, source, ..Shared::default() }.into())
    }

    pub(crate) fn keep(&self, socket: TcpStream) {
        self.0.idle.lock().push_back((Instant::now(), socket));
    }

    fn take_idle(&self) -> Option<TcpStream> {
        let mut idle = self.0.idle.lock();
        while idle.pop_front_if(|(since, _)| since.elapsed() > IDLE_TIME).is_some() {}
        let is_open =
            |it: &TcpStream| rustix::io::read(it, &mut [0]) == Err(rustix::io::Errno::AGAIN);
        std::iter::from_fn(|| Some(idle.pop_back()?.1)).find(is_open)
    }

    async fn dial(&self) -> io::Result<TcpStream> {
        match self.0.is_routers {
            true => timeout(ROUTER_DIAL_TIME, self.dial_router()).await?,
            false => dial(&self.0.address).await,
        }
    }

    async fn dial_router(&self) -> io::Result<TcpStream> {
        let Some(source) = self.0.source else { return dial(&self.0.address).await };
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        socket.bind(SocketAddr::new(source, 0))?;
        socket.connect(self.0.address.parse().map_err(io::Error::other)?).await
    }

    async fn connect(&self) -> io::Result<TcpStream> {
        let lacks_files =
            |it: &io::Error| matches!(it.raw_os_error(), Some(libc::EMFILE | libc::ENFILE));
        loop {
            if let Some(socket) = self.take_idle() {
                return Ok(socket);
            }
            match self.dial().await {
                Ok(socket) => return Ok(socket),
                Err(error) if self.0.is_patient && lacks_files(&error) => sleep(RETRY_TIME).await,
                Err(error) => return Err(error),
            }
        }
    }

    fn head(&self, request: &Request<impl Buf>) -> Vec<u8> {
        let (method, address) = (request.method(), &self.0.address);
        let (path, host) = (request.uri(), address.strip_suffix(":80").unwrap_or(address));
        let mut head = format!("{method} {path} HTTP/1.1\r\nhost: {host}\r\n").into_bytes();
        for (name, value) in request.headers() {
            head.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].concat());
        }
        if method != Method::GET {
            head.extend(format!("content-length: {}\r\n", request.body().remaining()).bytes());
        }
        head.extend(b"\r\n");
        head
    }

    /// The request's URI is a path. Dropping the future closes the connection.
    pub async fn send(&self, request: Request<impl Buf>) -> Result<Response<Reply>, Unanswered> {
        self.send_if(|| true, request).await
    }

    /// The same, but nothing is sent unless it `is_wanted` once there is a connection.
    pub async fn send_if(
        &self,
        is_wanted: impl FnOnce() -> bool,
        request: Request<impl Buf>,
    ) -> Result<Response<Reply>, Unanswered> {
        let mut socket = self.connect().await.map_err(Unanswered::Unreached)?;
        if !is_wanted() {
            return Err(Unanswered::Unreached(io::ErrorKind::ConnectionAborted.into()));
        }
        let listed = Listed::new(&socket);
        let has_body = request.body().has_remaining();
        let mut bytes = Bytes::from(self.head(&request)).chain(request.into_body());
        let ((reader, mut writer), mut is_sent) = (socket.split(), false);
        // A server may refuse a request without reading all of it.
        let sending = async {
            is_sent = writer.write_all_buf(&mut bytes).await.is_ok();
            drop(bytes);
            std::future::pending().await
        };
        let (head, early) = tokio::select! {
            biased;
            never = sending => never,
            head = read_head(reader) => head?,
        };
        let stays_open = head.version() == Version::HTTP_11 && !says(&head, CONNECTION, "close");
        // A server that has not read a body may take it for a request, and quote it to the next.
        let is_read = is_sent && (head.status().is_success() || !has_body || self.0.is_routers);
        let home = (is_read && stays_open).then(|| self.clone());
        drop(listed);
        let reply = Reply::new(socket, framing(&head).ok_or(Unanswered::Garbled)?, early, home)?;
        Ok(head.map(|()| reply))
    }
}

/// Also gives the bytes that have come after it.
async fn read_head(
    mut socket: impl AsyncRead + Unpin,
) -> Result<(Response<()>, Vec<u8>), Unanswered> {
    let mut bytes = Vec::with_capacity(4 << 10);
    loop {
        match take_head(&mut bytes).ok_or(Unanswered::Garbled)? {
            Some(head) if head.status().is_informational() => {}
            Some(head) => return Ok((head, bytes)),
            None if socket.read_buf(&mut bytes).await? > 0 => {}
            None => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
        }
    }
}

/// It is none if these bytes begin no head, and has none if more must come.
fn take_head(bytes: &mut Vec<u8>) -> Option<Option<Response<()>>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut read = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(length) = read.parse(bytes).ok()? else {
        return (bytes.len() < MAX_HEAD_BYTES).then_some(None);
    };
    let version = if read.version? == 0 { Version::HTTP_10 } else { Version::HTTP_11 };
    let head = Response::builder().version(version).status(read.code?);
    let head = read.headers.iter().fold(head, |head, it| head.header(it.name, it.value));
    bytes.drain(..length);
    head.body(()).ok().map(Some)
}

fn says(head: &Response<()>, name: HeaderName, word: &str) -> bool {
    let values = head.headers().get_all(name).iter().flat_map(|it| it.to_str());
    values.flat_map(|it| it.split(',')).any(|it| it.trim().eq_ignore_ascii_case(word))
}

fn framing(head: &Response<()>) -> Option<Framing> {
    Some(match head.headers().get(CONTENT_LENGTH) {
        _ if matches!(head.status().as_u16(), 204 | 304) => Framing::Ended,
        _ if says(head, TRANSFER_ENCODING, "chunked") => Framing::Size(None),
        Some(length) => match length.to_str().ok()?.parse().ok()? {
            0 => Framing::Ended,
            length => Framing::Length(length),
        },
        None => Framing::UntilClosed,
    })
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// The body that a client reads of this response, and whether it keeps the connection.
    async fn call(request_bytes: usize, response: &str) -> anyhow::Result<(String, bool)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let client = Client::new(listener.local_addr()?.to_string());
        let serving = async {
            let (mut socket, _) = listener.accept().await?;
            socket.write_all(response.as_bytes()).await?;
            socket.shutdown().await.map(|()| socket)
        };
        let request = Request::post("/").body(Bytes::from(vec![0; request_bytes]))?;
        let ((response, _socket), mut body) = (tokio::join!(client.send(request), serving), vec![]);
        let mut reply = response?.into_body();
        while reply.read(&mut body).await? {}
        let is_kept = !client.0.idle.lock().is_empty();
        assert!(client.take_idle().is_none(), "the server has closed it");
        Ok((String::from_utf8(body)?, is_kept))
    }

    #[tokio::test]
    async fn a_connection_is_kept_only_if_nothing_can_be_left_on_it() {
        for (response, is_kept) in [
            ("1 200 OK\r\nContent-Length: 2\r\n\r\nab", true),
            ("1 100 Continue\r\n\r\nHTTP/1.1 200 \r\ncontent-length: 2\r\n\r\nab", true),
            ("1 200 OK\r\nTransfer-Encoding: Chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n", true),
            ("1 200 OK\r\ncontent-length: 2\r\n\r\nabc", false),
            ("1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\nab", false),
            ("1 429 \r\ncontent-length: 2\r\n\r\nab", false),
            ("0 200 OK\r\ncontent-length: 2\r\n\r\nab", false),
            ("1 200 OK\r\n\r\nab", false),
        ] {
            let read = call(1, &format!("HTTP/1.{response}")).await.unwrap();
            assert_eq!(read, ("ab".into(), is_kept), "{response:?}");
        }
    }

    #[tokio::test]
    async fn a_refusal_comes_though_the_request_is_not_read() {
        let read = call(64 << 20, "HTTP/1.1 413 \r\ncontent-length: 2\r\n\r\nno").await.unwrap();
        assert_eq!(read, ("no".into(), false));
    }

    #[tokio::test]
    async fn a_response_that_is_cut_or_garbled_is_an_error() {
        let chunked = "HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\n";
        for response in ["", "SSH-2.0\r\n", "HTTP/1.1 200 \r\ncontent-length: 3\r\n\r\nab", chunked]
        {
            assert!(call(1, response).await.is_err(), "{response:?}");
        }
    }
}
