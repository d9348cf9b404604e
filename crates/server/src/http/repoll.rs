//! Keeps an HTTP/1 connection's task on its thread when it has only woken itself.
//!
//! hyper passes each piece of a body to the handler through a channel, though both are in one task.
//! The runtime answers each such waking by waking another thread, which often takes the task away
//! from the cache that holds its body.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;

/// After this many pieces in a row, other tasks get their turn.
const MOST_POLLS: usize = 16;

const WAITING: u8 = 0;
const POLLED: u8 = 1;
const WOKEN: u8 = 2;

thread_local! {
    /// Whether the handler that ran last stopped for more of its body. One that stopped for any
    /// other reason may be giving way, which polling it again would undo.
    pub(super) static AWAITS_BODY: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
struct Alarm {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.fetch_or(WOKEN, AcqRel) & POLLED == 0 {
            self.task.wake();
        }
    }
}

pub struct Repoll {
    alarm: Arc<Alarm>,
    waker: Waker,
}

impl Repoll {
    pub fn new() -> Self {
        let alarm = Arc::new(Alarm::default());
        Self { waker: alarm.clone().into(), alarm }
    }

    pub fn poll<F: Future>(&self, mut work: Pin<&mut F>, cx: &mut Context) -> Poll<F::Output> {
        self.alarm.task.register(cx.waker());
        for _ in 0..MOST_POLLS {
            AWAITS_BODY.set(false);
            self.alarm.state.swap(POLLED, AcqRel);
            let polled = work.as_mut().poll(&mut Context::from_waker(&self.waker));
            if self.alarm.state.swap(WAITING, AcqRel) & WOKEN == 0 || polled.is_ready() {
                return polled;
            }
            if !AWAITS_BODY.get() {
                break;
            }
        }
        // This has the task woken once its thread has looked at the sockets, and wakes no other.
        _ = pin!(tokio::task::yield_now()).poll(cx);
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    /// How many turns a task takes that wakes itself so many times.
    async fn turns(mut wakings: usize, awaits_body: bool) -> usize {
        let mut work = pin!(poll_fn(move |cx| {
            let Some(left) = wakings.checked_sub(1) else { return Poll::Ready(()) };
            wakings = left;
            AWAITS_BODY.set(awaits_body);
            cx.waker().wake_by_ref();
            Poll::Pending
        }));
        let (repoll, mut turns) = (Repoll::new(), 0);
        poll_fn(|cx| {
            turns += 1;
            repoll.poll(work.as_mut(), cx)
        })
        .await;
        turns
    }

    #[tokio::test]
    async fn only_a_bodys_pieces_share_a_turn_and_only_so_many() {
        assert_eq!(turns(MOST_POLLS - 1, true).await, 1);
        assert_eq!(turns(2 * MOST_POLLS, true).await, 3);
        assert_eq!(turns(5, false).await, 6);
    }
}
