//! A way for any thread to add to a response that is being streamed, without its task.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

/// A connection, as its outlets see it.
pub trait Direct: Send + Sync {
    /// See [`Outlet::try_send`]. `exchange` tells the connection's requests apart.
    fn try_send(&self, exchange: u32, bytes: &[u8]) -> bool;

    /// See [`Outlet::written`].
    fn poll_written(&self, exchange: u32, waker: &Waker) -> Poll<()>;
}

/// It is among a request's extensions, if the protocol has one.
#[derive(Clone)]
pub struct Outlet {
    connection: Arc<dyn Direct>,
    exchange: u32,
}

impl Outlet {
    pub fn new(connection: Arc<dyn Direct>, exchange: u32) -> Self {
        Self { connection, exchange }
    }

    /// Sends all of `bytes` or none, and says which. They follow all that the response's body has
    /// given. It sends only while that body is waiting for more, and its client is keeping up.
    pub fn try_send(&self, bytes: &[u8]) -> bool {
        bytes.is_empty() || self.connection.try_send(self.exchange, bytes)
    }

    /// Waits until all that the response's body has given is in the socket. Only that body may call it.
    pub async fn written(&self) {
        poll_fn(|cx| self.connection.poll_written(self.exchange, cx.waker())).await;
    }
}
