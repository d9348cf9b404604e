//! One thread's connections to the routers, as many as its open requests need.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;

use super::{Http, Router, Slices};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Shorter than servers wait before they close an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// Past about 14,000 connections between two addresses, Linux searches long for a free port.
const CONNECTIONS_AN_ADDRESS: usize = 8192;

/// One HTTP/2 connection, or the HTTP/1.1 connections from one address. Each open request has a clone.
type Group = Arc<Http<Slices>>;

pub struct Pool {
    /// Absent for HTTP/1.1.
    streams_a_connection: Option<usize>,
    by_router: Mutex<Vec<Vec<Group>>>,
}

impl Pool {
    pub fn new(streams_a_connection: Option<usize>) -> Self {
        Self { streams_a_connection, by_router: Mutex::default() }
    }

    /// Keep it until the response has ended.
    pub(super) fn place(&self, router: &Router) -> Group {
        let mut by_router = self.by_router.lock();
        if by_router.len() <= router.number {
            by_router.resize_with(router.number + 1, Vec::new);
        }
        let groups = &mut by_router[router.number];
        let most = self.streams_a_connection.unwrap_or(CONNECTIONS_AN_ADDRESS);
        let with_room = groups.iter().find(|group| Arc::strong_count(group) <= most).cloned();
        with_room.unwrap_or_else(|| groups.push_mut(self.open(router)).clone())
    }

    fn open(&self, router: &Router) -> Group {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let host = router.uri.host().and_then(|host| host.parse::<Ipv4Addr>().ok());
        if host.is_some_and(|host| host.is_loopback()) {
            connector.set_local_address(Some(next_loopback_address()));
        }
        let http = hyper_util::client::legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http2_only(self.streams_a_connection.is_some())
            .build(connector);
        http.into()
    }
}

/// A source address with ports of its own.
fn next_loopback_address() -> IpAddr {
    static USED: AtomicU32 = AtomicU32::new(0);
    Ipv4Addr::new(127, 0, 0, 1 + (USED.fetch_add(1, Relaxed) % 250) as u8).into()
}
