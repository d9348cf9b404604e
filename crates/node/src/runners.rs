//! Runs a router's frequent tasks on as few threads as keep up with them.
//!
//! The runtime wakes another thread whenever two tasks are ready. Far below saturation that costs
//! CPU, in the waking and in cold caches. So these tasks wait in one queue, out
//! of the runtime's sight, and it sees only the *runners* that empty it. One is added when the queue
//! stands, and each ends when it finds nothing to do.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::{coop, yield_now};

/// Another runner is added when a task has waited this long, and no more often than this.
const PATIENCE: Duration = Duration::from_micros(400);
/// A runner lets its thread look at sockets, timers and the runtime's own tasks this often.
const TURN: Duration = Duration::from_micros(100);

static INSTALLED: OnceLock<Arc<Runners>> = OnceLock::new();

thread_local! {
    /// Whether a runner is at work on this thread, or about to be. It is only a hint, because the
    /// runtime may move a runner.
    static HAS_RUNNER: Cell<bool> = const { Cell::new(false) };
}

/// Has [`spawn`] use runners for the current runtime, which must last as long as the process.
pub fn install() {
    INSTALLED.get_or_init(Runners::new);
}

/// Spawns a task that is woken for every request.
pub fn spawn(runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
    match INSTALLED.get().filter(|runners| runners.runtime.id() == runtime.id()) {
        Some(runners) => runners.spawn(task),
        None => _ = runtime.spawn(task),
    }
}

struct Runners {
    runtime: Handle,
    queue: Mutex<Queue<Runnable>>,
}

impl Runners {
    fn new() -> Arc<Self> {
        let runtime = Handle::current();
        let queue = Queue::new(runtime.metrics().num_workers(), Instant::now()).into();
        Arc::new(Self { runtime, queue })
    }

    fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let runners = self.clone();
        let (runnable, task) = async_task::spawn(task, move |runnable| {
            // A thread that is awake and has no runner costs nothing to use.
            if runners.queue.lock().push(runnable, Instant::now(), !HAS_RUNNER.get()) {
                runners.start();
            }
        });
        task.detach();
        runnable.schedule();
    }

    fn start(self: &Arc<Self>) {
        HAS_RUNNER.set(true);
        self.runtime.spawn(self.clone().run());
    }

    #[expect(clippy::manual_async_fn, reason = "it spawns itself, so `Send` cannot be inferred")]
    fn run(self: Arc<Self>) -> impl Future<Output = ()> + Send {
        async move {
            let mut turn_began = Instant::now();
            loop {
                let now = Instant::now();
                if now - turn_began >= TURN || !coop::has_budget_remaining() {
                    yield_now().await;
                    turn_began = Instant::now();
                }
                let next = self.queue.lock().pop(now);
                HAS_RUNNER.set(next.is_some());
                let Some((runnable, needs_help)) = next else { return };
                if needs_help {
                    self.start();
                    offer_to_another_thread().await;
                }
                runnable.run();
            }
        }
    }
}

/// A new task stays on its parent's thread. One that wakes itself makes the runtime wake another.
async fn offer_to_another_thread() {
    let mut is_offered = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut is_offered, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
    HAS_RUNNER.set(true);
}

/// The tasks that are ready, each at most once. While there are any, there is a runner.
struct Queue<T> {
    ready: VecDeque<(T, Instant)>,
    runners: usize,
    most_runners: usize,
    helped_at: Instant,
}

impl<T> Queue<T> {
    fn new(most_runners: usize, now: Instant) -> Self {
        Self { ready: VecDeque::new(), runners: 0, most_runners, helped_at: now }
    }

    /// Says whether the caller must start a runner.
    fn push(&mut self, task: T, now: Instant, has_spare_thread: bool) -> bool {
        self.ready.push_back((task, now));
        self.add_runner_if(self.runners == 0 || has_spare_thread)
    }

    /// A runner's next task, and whether it must start another runner. With none, it must end.
    fn pop(&mut self, now: Instant) -> Option<(T, bool)> {
        let Some((task, _)) = self.ready.pop_front() else {
            self.runners -= 1;
            return None;
        };
        let since = self.ready.front().map_or(now, |&(_, since)| since.max(self.helped_at));
        let needs_help = self.add_runner_if(now - since >= PATIENCE);
        if needs_help {
            self.helped_at = now;
        }
        Some((task, needs_help))
    }

    fn add_runner_if(&mut self, is_wanted: bool) -> bool {
        let is_added = is_wanted && self.runners < self.most_runners;
        self.runners += usize::from(is_added);
        is_added
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[test]
    fn runners_are_added_only_while_tasks_wait_and_end_when_none_does() {
        let start = Instant::now();
        let mut queue = Queue::new(3, start);
        let started = [0, 1, 2, 3, 4, 5].map(|task| queue.push(task, start, false));
        assert_eq!(started, [true, false, false, false, false, false]);
        let popped = [0, 1, 1, 2, 3, 4].map(|waits| queue.pop(start + waits * PATIENCE).unwrap());
        assert_eq!(popped, [(0, false), (1, true), (2, false), (3, true), (4, false), (5, false)]);
        assert_eq!([(); 3].map(|()| queue.pop(start)), [None; 3]);
        assert!(queue.push(6, start, false) && queue.push(7, start, true));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn no_waking_is_lost_whether_by_a_timer_a_yield_or_another_thread() {
        let (runners, (sender, mut receiver)) = (Runners::new(), tokio::sync::mpsc::channel(1));
        for _ in 0..50 {
            let sender = sender.clone();
            runners.spawn(async move {
                for turn in 0..300 {
                    match turn % 100 {
                        0 => tokio::time::sleep(Duration::from_millis(1)).await,
                        1..50 => yield_now().await,
                        _ => {}
                    }
                    sender.send(()).await.unwrap();
                }
            });
        }
        drop(sender);
        let mut count = 0;
        while receiver.recv().await.is_some() {
            count += 1;
        }
        assert_eq!(count, 50 * 300);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn a_backlog_comes_to_use_every_thread() {
        let (runners, threads) = (Runners::new(), Arc::new(Mutex::new(HashSet::new())));
        let tasks = (0..20).map(move |_| {
            let threads = threads.clone();
            let work = async move {
                while threads.lock().len() < 3 {
                    threads.lock().insert(std::thread::current().id());
                    std::thread::sleep(PATIENCE);
                    yield_now().await;
                }
            };
            let (task, done) = work.remote_handle();
            runners.spawn(task);
            done
        });
        // From one thread of the runtime, so that no other is awake by chance.
        let tasks = tokio::spawn(async move { join_all(tasks).await });
        tokio::time::timeout(Duration::from_secs(60), tasks).await.unwrap().unwrap();
    }
}
