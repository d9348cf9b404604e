//! Lets the tokens of a paced stream share a write, once a router has many streams.
//!
//! A write and its wake-up cost several times what the rest of a token does, and a fleet's answers
//! have far more tokens than it has requests. A stream's first token is never held back.
//!
//! A stand-in worker is asked to do the batching, which saves the packets on its link as well. An
//! engine's events are batched here.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use tokio::time::{Instant, Sleep};

/// Fewer streams than this cost a fraction of a core, which is not worth any delay.
const MANY_STREAMS: usize = 256;

/// Every open stream holds a clone, which is how they are counted.
#[derive(Clone)]
pub struct Batching {
    interval: Arc<Duration>,
    is_left_to_worker: bool,
}

impl Batching {
    pub fn new(interval: Duration) -> Self {
        Self { interval: interval.into(), is_left_to_worker: false }
    }

    /// For a stream that counts, but whose worker does the batching.
    pub fn count_only(&self) -> Self {
        Self { is_left_to_worker: true, ..self.clone() }
    }

    pub fn apply<S: Stream<Item = Bytes>>(&self, events: S) -> impl Stream<Item = Bytes> + use<S> {
        Batched {
            batching: self.clone(),
            events: Box::pin(events),
            rest: None,
            phase: Phase::Waiting,
        }
    }

    pub fn interval(&self) -> Option<Duration> {
        let is_wanted = !self.is_left_to_worker && !self.interval.is_zero();
        (is_wanted && Arc::strong_count(&self.interval) > MANY_STREAMS).then_some(*self.interval)
    }
}

struct Batched<S> {
    batching: Batching,
    events: Pin<Box<S>>,
    /// Made only if the stream ever rests.
    rest: Option<Pin<Box<Sleep>>>,
    phase: Phase,
}

#[derive(Clone, Copy)]
enum Phase {
    /// The next event is sent as soon as it comes.
    Waiting,
    /// Events that are ready join this write, which happens once there are no more.
    Writing(Duration),
    /// Events collect upstream.
    Resting,
}

impl<S: Stream<Item = Bytes>> Stream for Batched<S> {
    type Item = Bytes;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Bytes>> {
        if let Phase::Writing(interval) = self.phase {
            // With no waker, tokens that arrive during the rest do not even wake the task.
            let next = self.events.poll_next_unpin(&mut Context::from_waker(Waker::noop()));
            if next.is_ready() {
                return next;
            }
            match &mut self.rest {
                Some(rest) => rest.as_mut().reset(Instant::now() + interval),
                None => self.rest = Some(Box::pin(tokio::time::sleep(interval))),
            }
            self.phase = Phase::Resting;
        }
        if let (Phase::Resting, Some(rest)) = (self.phase, &mut self.rest) {
            ready!(rest.as_mut().poll(cx));
            self.phase = Phase::Waiting;
        }
        let next = ready!(self.events.poll_next_unpin(cx));
        if next.as_ref().is_some_and(|events| !events.is_empty()) {
            self.phase = self.batching.interval().map_or(Phase::Waiting, Phase::Writing);
        }
        Poll::Ready(next)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;

    use super::*;

    /// When each event is passed on, given when it is ready, in milliseconds.
    async fn times(other_streams: usize, interval: u64, ready_at: &[u64]) -> Vec<u128> {
        let batching = Batching::new(Duration::from_millis(interval));
        let _others = vec![batching.clone(); other_streams];
        let start = Instant::now();
        let events = stream::iter(ready_at).then(async |&at| {
            tokio::time::sleep_until(start + Duration::from_millis(at)).await;
            Bytes::from("event")
        });
        batching.apply(events).map(|_| start.elapsed().as_millis()).collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn only_among_many_streams_do_later_tokens_wait_and_never_past_the_interval() {
        let ready_at = [10, 30, 50, 70, 500, 520];
        assert_eq!(times(1000, 50, &ready_at).await, [10, 60, 60, 110, 500, 550]);
        assert_eq!(times(10, 50, &ready_at).await, ready_at.map(u128::from));
        assert_eq!(times(1000, 0, &ready_at).await, ready_at.map(u128::from));
    }
}
