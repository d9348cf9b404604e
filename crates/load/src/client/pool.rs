//! One thread's connections to the routers, as many as its open requests need.

use std::cell::RefCell;
use std::future::poll_fn;
use std::net::{IpAddr, Ipv4Addr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Poll, ready};
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response, Uri};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;

use super::slices::Slices;
use super::{Http, Router};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Shorter than servers wait before they close an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// Past about 14,000 connections between two addresses, Linux searches long for a free port.
const CONNECTIONS_AN_ADDRESS: usize = 8192;
/// A stream's first events, or a whole answer's, come in one read.
const READ_BYTES: usize = 64 << 10;

/// Each open request has a share in one.
pub enum Group {
    /// The connections from one address.
    Http1(quillpath_caller::Client),
    /// One connection.
    Http2(Box<Http<Slices>>),
}

pub enum Body {
    Http1(quillpath_caller::Reply),
    Http2(Incoming),
}

pub struct Pool {
    /// Absent for HTTP/1.1.
    streams_a_connection: Option<usize>,
    by_router: Mutex<Vec<Vec<Arc<Group>>>>,
}

impl Pool {
    pub fn new(streams_a_connection: Option<usize>) -> Self {
        Self { streams_a_connection, by_router: Mutex::default() }
    }

    /// Keep it until the response has ended.
    pub(super) fn place(&self, router: &Router) -> Arc<Group> {
        let mut by_router = self.by_router.lock();
        if by_router.len() <= router.number {
            by_router.resize_with(router.number + 1, Vec::new);
        }
        let groups = &mut by_router[router.number];
        let most = self.streams_a_connection.unwrap_or(CONNECTIONS_AN_ADDRESS);
        let with_room = groups.iter().find(|group| Arc::strong_count(group) <= most).cloned();
        with_room.unwrap_or_else(|| groups.push_mut(self.open(&router.uri).into()).clone())
    }

    fn open(&self, uri: &Uri) -> Group {
        let host = uri.host().unwrap_or_default();
        if self.streams_a_connection.is_none() {
            let is_loopback = host.parse().is_ok_and(|it: Ipv4Addr| it.is_loopback());
            let address = format!("{host}:{}", uri.port_u16().unwrap_or(80));
            let source = is_loopback.then(next_loopback_address);
            return Group::Http1(quillpath_caller::Client::of_router(address, source));
        }
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let http = hyper_util::client::legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http2_only(true)
            .build(connector);
        Group::Http2(http.into())
    }
}

/// A source address with ports of its own.
fn next_loopback_address() -> IpAddr {
    static USED: AtomicU32 = AtomicU32::new(0);
    Ipv4Addr::new(127, 0, 0, 1 + (USED.fetch_add(1, Relaxed) % 250) as u8).into()
}

impl Group {
    pub async fn send(&self, mut request: Request<Slices>) -> anyhow::Result<Response<Body>> {
        Ok(match self {
            Self::Http1(client) => {
                *request.uri_mut() = request.uri().path().parse()?;
                client.send(request).await?.map(Body::Http1)
            }
            Self::Http2(client) => client.request(request).await?.map(Body::Http2),
        })
    }
}

impl Body {
    /// Shows `take` the next bytes, unless the body has ended. Nothing is lost if this is cancelled.
    pub async fn next<T>(&mut self, mut take: impl FnMut(&[u8]) -> T) -> anyhow::Result<Option<T>> {
        // A buffer of each stream's own would have left the cache by its next tokens.
        thread_local!(static BUFFER: RefCell<Vec<u8>> = Vec::with_capacity(READ_BYTES).into());
        match self {
            Self::Http1(reply) => {
                poll_fn(|task| {
                    BUFFER.with_borrow_mut(|bytes| {
                        bytes.clear();
                        let has_more = ready!(pin!(reply.read(bytes)).poll(task))?;
                        Poll::Ready(Ok(has_more.then(|| take(bytes))))
                    })
                })
                .await
            }
            Self::Http2(body) => {
                let frame = body.frame().await.transpose()?;
                Ok(frame.map(|it| take(it.data_ref().map_or(&[], |data| data))))
            }
        }
    }
}
