//! Bounds what a client holds by not reading its HTTP/2 streams.
//!
//! It can stall one stream and go on reading the socket, so the socket's own timeout never fires.

use std::cell::Cell;
use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::Response;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use pin_project_lite::pin_project;
use quillpath_core::Tenant;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::Connection;
use super::departure::Exchange;
use super::socket::wait_out;
use crate::share::{Budget, Room, Share};

/// Short responses, such as errors, that may wait on one connection. Nobody is charged for them.
const UNCLAIMED_RESPONSES: usize = 16;
/// For any more, on all connections together. A burst of refusals waits for one window's update.
const MORE_RESPONSES: usize = 8192;

/// Marks a response whose body holds its request's [claim](Connection::claim), so it needs no place.
#[derive(Clone)]
pub struct Claimed;

/// The places for more responses. A response counts for the [`Tenant`] among its extensions, and all
/// that have none count as one owner's.
pub(super) struct Places {
    budget: Arc<Budget>,
    shares: Mutex<HashMap<Option<Tenant>, Arc<Share>>>,
}

impl Places {
    pub fn new() -> Self {
        Self { budget: Budget::new(MORE_RESPONSES), shares: Mutex::default() }
    }

    fn take(&self, owner: Option<&Tenant>) -> Option<Room> {
        let mut shares = self.shares.lock();
        if shares.len() >= 2 * MORE_RESPONSES {
            shares.retain(|_, share| Arc::strong_count(share) > 1);
        }
        shares.entry(owner.cloned()).or_insert_with(|| self.budget.share()).take(1).ok()
    }
}

tokio::task_local! {
    /// Since when this task's stream has waited for its client, if it does.
    static WAITING: Cell<Option<Instant>>;
}

/// Runs each stream as a task, which resets the stream if it stalls for `write_time`.
#[derive(Clone)]
pub(super) struct StreamTasks {
    write_time: Duration,
    running: TaskTracker,
    connection: usize,
}

impl StreamTasks {
    pub fn new(write_time: Duration) -> Self {
        Self { write_time, running: TaskTracker::new(), connection: fastrand::usize(1..) }
    }

    pub fn count(&self) -> usize {
        self.running.len()
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamTasks {
    fn execute(&self, stream: F) {
        let write_time = self.write_time;
        let stream = Timed { stream, write_time, stall: None, _running: self.running.token() };
        crate::cores::spawn_stream(self.connection, WAITING.scope(Cell::new(None), stream));
    }
}

pin_project! {
    struct Timed<F> {
        #[pin]
        stream: F,
        write_time: Duration,
        // The start of the wait for the client, and a timer for its end.
        stall: Option<(Instant, BoxFuture<'static, ()>)>,
        _running: TaskTrackerToken,
    }
}

impl<F: Future<Output = ()>> Future for Timed<F> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let this = self.project();
        if this.stream.poll(cx).is_ready() {
            return Poll::Ready(());
        }
        let since = WAITING.with(Cell::get);
        this.stall.take_if(|(timed_from, _)| Some(*timed_from) != since);
        let Some(since) = since else { return Poll::Pending };
        let timer = || (since, wait_out(since, *this.write_time).boxed());
        this.stall.get_or_insert_with(timer).1.poll_unpin(cx)
    }
}

/// A response's body, which tells its task whether the client or the body is being waited for.
pub(super) struct Watched<B> {
    body: B,
    is_http2: bool,
    /// Where it counts among the unclaimed responses, if it does.
    connection: Option<Arc<Connection>>,
    _place: Option<Room>,
    _exchange: Exchange,
}

impl<B> Watched<B> {
    /// There is no `connection` for HTTP/1. An error resets the stream.
    pub fn response(
        response: Response<B>,
        connection: Option<Arc<Connection>>,
        places: &Places,
        _exchange: Exchange,
    ) -> io::Result<Response<Self>> {
        let (is_http2, marks) = (connection.is_some(), response.extensions());
        let connection = connection.filter(|_| marks.get::<Claimed>().is_none());
        let unclaimed = connection.as_deref().map_or(0, Connection::await_client);
        let needs_place = unclaimed > UNCLAIMED_RESPONSES;
        let place = needs_place.then(|| places.take(marks.get())).flatten();
        let may_wait = !needs_place || place.is_some();
        let response =
            response.map(|body| Self { body, is_http2, connection, _place: place, _exchange });
        response.body().note(true);
        match may_wait {
            true => Ok(response),
            false => Err(io::Error::other("the client takes no responses")),
        }
    }

    fn note(&self, waits_for_client: bool) {
        if self.is_http2 {
            WAITING.with(|since| since.set(waits_for_client.then(Instant::now)));
        }
    }
}

impl<B: Body + Unpin> Body for Watched<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let polled = Pin::new(&mut self.body).poll_frame(cx);
        self.note(polled.is_ready());
        polled
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl<B> Drop for Watched<B> {
    fn drop(&mut self) {
        self.connection.iter().for_each(|connection| connection.client_took());
    }
}
