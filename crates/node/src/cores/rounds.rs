//! Wakes a thread's streams together, and measures how late that thread is.
//!
//! Waking a thread, and writing to a socket, each cost several times what the rest of a token does.
//! So tokens that are in no hurry wait for the thread's next *round*. Its streams then run one after
//! another, and an HTTP/2 connection, which queues behind its own, writes once for all of them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use crate::lateness::BUSY;

const PAUSE: Duration = Duration::from_millis(4);
/// A round lets other work pass after about so many streams, so that a first token need not wait for
/// the rest. Once the next round is due, it lets nothing pass.
const SLICE: usize = 8;
/// The runtime's timers are late by up to this much on an idle thread.
const TIMER_GRAIN: Duration = Duration::from_micros(2100);
/// Each round has this part in the lateness, and counts as no later than this. One pause of the whole
/// process therefore changes little.
const SMOOTHING: u32 = 16;
const LATEST: Duration = Duration::from_millis(60);

#[derive(Default)]
pub struct Rounds {
    waiting: Mutex<Waiting>,
    wanted: Notify,
    lateness_us: AtomicU32,
    /// Those of tokens, since this was last taken.
    pub(super) batches: AtomicUsize,
}

#[derive(Default)]
struct Waiting {
    next: Vec<Woken>,
    /// Each with the time before which it is not woken.
    later: VecDeque<(Instant, Woken)>,
    is_running: bool,
}

struct Woken {
    connection: usize,
    waker: Waker,
}

/// Where a task runs, and what it writes to.
#[derive(Clone, Copy)]
pub struct Seat<'a> {
    pub(super) rounds: &'a Rounds,
    /// Zero, unless it shares its connection with other tasks.
    pub(super) connection: usize,
}

impl Seat<'_> {
    /// Wakes the task in the next round. A thread that is busy first lets another `batch` come.
    pub fn wake_in_turn(self, waker: Waker, batch: Duration) {
        let woken = Woken { connection: self.connection, waker };
        if !batch.is_zero() && self.rounds.lateness() > crate::trial::BUSY.or(BUSY) {
            let due = Instant::now() + batch + PAUSE;
            self.rounds.change(|it| it.later.push_back((due, woken)));
        } else {
            self.rounds.change(|it| it.next.push(woken));
        }
    }
}

impl Rounds {
    /// How long a task that is ready has lately waited for its turn.
    pub fn lateness(&self) -> Duration {
        Duration::from_micros(self.lateness_us.load(Relaxed).into())
    }

    /// Asks for a round, since an idle thread has none.
    pub(super) fn keep_measuring(&self) {
        self.change(|_| {});
    }

    fn change(&self, change: impl FnOnce(&mut Waiting)) {
        let mut waiting = self.waiting.lock();
        change(&mut waiting);
        if !std::mem::replace(&mut waiting.is_running, true) {
            drop(waiting);
            self.wanted.notify_one();
        }
    }

    pub(super) async fn run(&self) {
        let mut round = Vec::new();
        loop {
            self.wanted.notified().await;
            let (mut is_running, mut due) = (true, Instant::now() + PAUSE);
            while is_running {
                sleep_until(due).await;
                let now = Instant::now();
                let is_late = self.note_lateness((now - due).saturating_sub(TIMER_GRAIN));
                {
                    let waiting = &mut *self.waiting.lock();
                    std::mem::swap(&mut round, &mut waiting.next);
                    let ripe = std::iter::from_fn(|| waiting.later.pop_front_if(|it| it.0 <= now));
                    round.extend(ripe.map(|(_, woken)| woken));
                    is_running = is_late || !round.is_empty() || !waiting.later.is_empty();
                    waiting.is_running = is_running;
                }
                due = now + PAUSE;
                wake_in_slices(&mut round, due).await;
            }
        }
    }

    /// Says whether any is left.
    fn note_lateness(&self, late: Duration) -> bool {
        let lateness = (self.lateness() * (SMOOTHING - 1) + late.min(LATEST)) / SMOOTHING;
        self.lateness_us.store(lateness.as_micros() as u32, Relaxed);
        lateness >= PAUSE / 40
    }
}

async fn wake_in_slices(round: &mut Vec<Woken>, due: Instant) {
    round.sort_by_key(|it| it.connection);
    let (mut in_slice, mut last) = (0, 0);
    for Woken { connection, waker } in round.drain(..) {
        if in_slice >= SLICE && (connection == 0 || connection != last) {
            in_slice = 0;
            if Instant::now() < due {
                yield_now().await;
            }
        }
        waker.wake();
        (in_slice, last) = (in_slice + 1, connection);
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::sync::Arc;
    use std::task::Poll;

    use tokio::time::{advance, sleep};

    use super::*;

    fn running() -> Arc<Rounds> {
        let rounds = Arc::<Rounds>::default();
        let runner = rounds.clone();
        tokio::spawn(async move { runner.run().await });
        rounds
    }

    /// When a task is woken that gives its waker away after so many milliseconds.
    async fn woken_at(after_ms: u64, give: impl FnOnce(Waker) + Send + 'static) -> u128 {
        let (began, mut give) = (Instant::now(), Some(give));
        let task = async move {
            sleep(Duration::from_millis(after_ms)).await;
            poll_fn(|task| match give.take().map(|give| give(task.waker().clone())) {
                Some(()) => Poll::Pending,
                None => Poll::Ready(began.elapsed().as_millis()),
            })
            .await
        };
        tokio::spawn(task).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn streams_share_a_round_and_rounds_begin_again_after_a_quiet_spell() {
        let rounds = running();
        let when_late = |late_us| {
            let rounds = rounds.clone();
            move |waker| {
                rounds.lateness_us.store(late_us, Relaxed);
                Seat { rounds: &rounds, connection: 0 }
                    .wake_in_turn(waker, Duration::from_millis(90));
            }
        };
        let times = tokio::join!(
            woken_at(1, when_late(0)),
            woken_at(2, when_late(0)),
            woken_at(3, when_late(6000)),
            woken_at(500, when_late(0)),
        );
        assert_eq!(times, (5, 5, 97, 504));
        sleep(3 * PAUSE).await;
        assert!(!rounds.waiting.lock().is_running);
    }

    #[tokio::test(start_paused = true)]
    async fn lateness_follows_a_lasting_shortage_and_not_one_pause() {
        let rounds = running();
        let hold_up = async |millis| {
            rounds.keep_measuring();
            tokio::task::yield_now().await;
            advance(Duration::from_millis(millis)).await;
            tokio::task::yield_now().await;
        };
        hold_up(10_000).await;
        assert!((1..5).contains(&rounds.lateness().as_millis()));
        for _ in 0..50 {
            hold_up(36).await;
        }
        assert!((25..=30).contains(&rounds.lateness().as_millis()));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(rounds.lateness().as_millis(), 0);
    }
}
