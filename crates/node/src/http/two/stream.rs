//! A stream's two halves: the request's body, and the task that sends the response.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::Response;
use hyper::body::{Body, Frame};
use hyper::header::CONNECTION;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::patience::{LOOKS, Patience};
use super::places::{Claimed, OWN_PLACES};
use super::{Shared, heads};
use crate::http::LINGER;
use crate::http::inbound::CutShort;
use crate::share::{Share, Shortfall};

/// So many requests that have had their responses may still be sent to their ends. Clients such as
/// curl report a reset, and not the 401 or 413 that came before it.
static LINGERING: Semaphore = Semaphore::const_new(1024);

pub struct Upload {
    pub(super) shared: Arc<Shared>,
    pub(super) stream: u32,
    pub declared: Option<u64>,
    /// The stream is to be reset after its response (RFC 9113, section 8.1).
    pub is_declined: bool,
}

impl Upload {
    pub fn poll_piece(&self, cx: &mut Context<'_>) -> Poll<Option<Result<Bytes, CutShort>>> {
        self.shared.session.lock().poll_body(self.stream, cx.waker())
    }

    pub async fn count_against(&self, memory: &Arc<Share>) -> Shortfall {
        let session = &self.shared.session;
        session.lock().count_body(self.stream, memory);
        poll_fn(|cx| session.lock().poll_shortfall(self.stream, cx.waker())).await
    }

    pub fn held_back(&self) -> impl Fn() -> Duration + use<> {
        let (shared, before) = (self.shared.clone(), self.shared.time_behind());
        move || shared.time_behind() - before
    }

    pub fn skip(&self) {
        self.shared.session.lock().skip_body(self.stream);
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.shared.session.lock().drop_body(self.stream, self.is_declined);
    }
}

/// Resets its stream when it is dropped, unless that has closed.
pub(super) struct Responder {
    shared: Arc<Shared>,
    stream: u32,
    is_unclaimed: bool,
}

impl Responder {
    pub fn new(shared: Arc<Shared>, stream: u32) -> Self {
        shared.tasks.fetch_add(1, Relaxed);
        Self { shared, stream, is_unclaimed: false }
    }

    pub async fn respond<B>(mut self, response: impl Future<Output = Response<B>>, is_head: bool)
    where
        B: Body<Data = Bytes, Error = Infallible> + Unpin,
    {
        // In a block, so that the task keeps no room for the head while it streams.
        let (body, place) = {
            let (head, body) = response.await.into_parts();
            self.is_unclaimed = head.extensions.get::<Claimed>().is_none();
            let mut place = None;
            if self.is_unclaimed && self.shared.unclaimed.fetch_add(1, Relaxed) >= OWN_PLACES {
                let Some(more) = self.shared.places.take(head.extensions.get()) else { return };
                place = Some(more);
            }
            if head.headers.get(CONNECTION).is_some_and(|it| it == "close") {
                self.shared.is_unwanted.store(true, Relaxed);
            }
            let block = heads::response(head.status, &head.headers, body.size_hint().exact());
            let body = Some(body).filter(|it| !is_head && !it.is_end_stream());
            let delivery = (!self.is_unclaimed).then(|| self.shared.connection.deliver());
            self.shared.session.lock().send_head(self.stream, &block, body.is_none(), delivery);
            (body, place)
        };
        if let Some(mut body) = body {
            let mut is_last = false;
            while !is_last {
                let frame = self.next_frame(&mut body).await;
                is_last = frame.is_none() || body.is_end_stream();
                let bytes = frame.and_then(|Ok(it)| it.into_data().ok()).unwrap_or_default();
                if !self.send(&bytes, is_last).await {
                    return;
                }
            }
        }
        drop(place);
        self.give_up_place();
        let is_arriving = self.shared.session.lock().is_arriving(self.stream);
        if is_arriving && let Ok(_lingering) = LINGERING.try_acquire() {
            Box::pin(sleep(LINGER)).await;
        }
    }

    /// While it waits, the stream's [outlet](crate::http::Outlet) may send.
    fn next_frame<B: Body + Unpin>(
        &self,
        body: &mut B,
    ) -> impl Future<Output = Option<Result<Frame<B::Data>, B::Error>>> {
        let mut is_waiting = false;
        poll_fn(move |cx| {
            is_waiting.then(|| self.shared.session.lock().set_waiting(self.stream, false));
            let polled = Pin::new(&mut *body).poll_frame(cx);
            is_waiting = polled.is_pending();
            is_waiting.then(|| self.shared.session.lock().set_waiting(self.stream, true));
            polled
        })
    }

    /// Says whether the client took them in time. It can stall one stream and go on reading the socket,
    /// so the socket's own timeout would never fire.
    fn send(&self, mut bytes: &[u8], is_last: bool) -> impl Future<Output = bool> {
        let Shared { session, carried, write_time, .. } = &*self.shared;
        let (mut waiting, pause) = (None, || sleep(*write_time / LOOKS));
        poll_fn(move |cx| {
            if session.lock().poll_send(self.stream, &mut bytes, is_last, cx.waker()).is_ready() {
                return Poll::Ready(true);
            }
            let (look, patience) = waiting.get_or_insert_with(|| {
                (Box::pin(pause()), Box::new(Patience::new(carried.load(Relaxed), bytes.len())))
            });
            loop {
                ready!(look.as_mut().poll(cx));
                let is_left_unread = session.lock().is_left_unread(self.stream);
                if !patience.lasts(carried.load(Relaxed), bytes.len(), is_left_unread) {
                    return Poll::Ready(false);
                }
                look.set(pause());
            }
        })
    }

    fn give_up_place(&mut self) {
        self.shared.unclaimed.fetch_sub(std::mem::take(&mut self.is_unclaimed).into(), Relaxed);
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.give_up_place();
        self.shared.tasks.fetch_sub(1, Relaxed);
        self.shared.session.lock().leave(self.stream);
    }
}
