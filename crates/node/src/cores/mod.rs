//! A router's threads: one for each core, with its own sockets, timers and queue of tasks.
//!
//! A connection or a link stays on the thread that it was given to. So threads share no lock, a
//! stream's memory stays in one core's cache, and tasks run in the order in which they became ready.
//! A process that has not [started](start) these runs everything on its one runtime.

mod nap;
mod rounds;
mod turnstile;

use std::cell::Cell;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::task::AbortHandle;

use self::rounds::Rounds;
pub use self::rounds::Seat;
pub(crate) use self::turnstile::Turn;
use self::turnstile::Turnstile;
use crate::lateness::BUSY;

/// A thread that is later than another by this much passes new work on.
const IMBALANCE: Duration = Duration::from_millis(3);
/// A thread that has only links measures its lateness after so many batches.
const BATCHES_IN_A_MEASURE: usize = 64;

static CORES: OnceLock<Vec<&'static Core>> = OnceLock::new();

thread_local! {
    static HERE: Cell<Option<&'static Core>> = const { Cell::new(None) };
}

tokio::task_local! {
    static CONNECTION: usize;
}

#[repr(align(128))]
struct Core {
    runtime: Handle,
    rounds: Rounds,
    turnstile: Turnstile,
    connections: AtomicUsize,
}

/// Starts as many as the current runtime has threads. They last as long as the process, and each
/// calls `on_idle` when it runs out of work.
pub fn start(on_idle: fn()) -> io::Result<()> {
    let start = |_| {
        let rest = move || {
            on_idle();
            nap::take();
        };
        let runtime = runtime().on_thread_park(rest).build()?;
        let (rounds, connections) = Default::default();
        let (turnstile, turning) = Turnstile::new();
        let core = Core { runtime: runtime.handle().clone(), rounds, turnstile, connections };
        let core = &*Box::leak(Box::new(core));
        runtime.spawn(core.rounds.run());
        runtime.spawn(turning);
        std::thread::Builder::new().name("clients".into()).spawn(move || {
            HERE.set(Some(core));
            runtime.block_on(std::future::pending::<()>())
        })?;
        Ok(core)
    };
    let cores = (0..Handle::current().metrics().num_workers()).map(start);
    _ = CORES.set(cores.collect::<io::Result<_>>()?);
    Ok(())
}

/// Tasks that other threads start or wake wait in a queue of their own. By default that gets one turn in
/// 31, so a backlog of new connections would gather there, where no line sees it.
fn runtime() -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().global_queue_interval(2);
    builder
}

fn all() -> &'static [&'static Core] {
    CORES.get().map_or(&[], Vec::as_slice)
}

/// This thread's, if it is one of these.
fn rounds() -> Option<&'static Rounds> {
    HERE.get().map(|it| &it.rounds)
}

/// The current task's.
pub fn seat() -> Option<Seat<'static>> {
    Some(Seat { rounds: rounds()?, connection: CONNECTION.try_get().unwrap_or(0) })
}

/// A turn at which to read a new request, unless this thread has time for it now.
pub(crate) fn turn_to_read() -> Option<Turn> {
    HERE.get().filter(|it| it.rounds.lateness() > BUSY).map(|it| it.turnstile.join())
}

pub(crate) fn mean_lateness() -> Duration {
    rounds().inspect(|it| it.keep_measuring());
    let sum: Duration = all().iter().map(|it| it.rounds.lateness()).sum();
    sum.checked_div(all().len() as u32).unwrap_or_default()
}

/// Counts a batch of tokens that this thread passes on. Gives its seat if it is busy, and so should
/// let two batches share a write.
pub fn note_batch() -> Option<Seat<'static>> {
    let rounds = rounds()?;
    nap::count_batch();
    if rounds.batches.fetch_add(1, Relaxed) % BATCHES_IN_A_MEASURE == BATCHES_IN_A_MEASURE - 1 {
        rounds.keep_measuring();
    }
    (rounds.lateness() > crate::trial::BUSY.or(BUSY)).then_some(Seat { rounds, connection: 0 })
}

/// How many have been counted since the last call.
pub fn take_batches() -> usize {
    all().iter().map(|it| it.rounds.batches.swap(0, Relaxed)).sum()
}

/// Each one's runtime in turn.
pub fn next() -> Option<Handle> {
    static TURN: AtomicUsize = AtomicUsize::new(0);
    let turn = TURN.fetch_add(1, Relaxed).checked_rem(all().len());
    turn.map(|turn| all()[turn].runtime.clone())
}

/// The thread for the next client.
fn emptiest() -> Option<&'static Core> {
    all().iter().copied().min_by_key(|it| it.connections.load(Relaxed))
}

/// Whether another client's request could not even be refused in time.
pub(crate) fn is_jammed() -> bool {
    emptiest().is_some_and(|it| it.turnstile.is_jammed())
}

/// Serves a client on the thread that has the fewest.
pub(crate) fn serve<F: Future<Output = ()> + Send>(
    socket: std::net::TcpStream,
    serve: impl FnOnce(TcpStream) -> F + Send + 'static,
) {
    let serving = async {
        if let Ok(socket) = TcpStream::from_std(socket) {
            serve(socket).await;
        }
    };
    let Some(core) = emptiest() else {
        return drop(tokio::spawn(serving));
    };
    core.connections.fetch_add(1, Relaxed);
    core.runtime.spawn(serving.map(|()| core.connections.fetch_sub(1, Relaxed)));
}

/// Runs a connection's stream on this thread, unless another has more time for it. A gateway's one
/// connection may bring more work than a thread can do.
pub(crate) fn spawn_stream(
    connection: usize,
    task: impl Future<Output = ()> + Send + 'static,
) -> AbortHandle {
    let task = CONNECTION.scope(connection, task);
    let other = HERE.get().and_then(|here| {
        here.rounds.keep_measuring();
        let excess = here.rounds.lateness().checked_sub(IMBALANCE)?;
        fastrand::choice(all()).filter(|other| 2 * other.rounds.lateness() < excess)
    });
    match other {
        Some(other) => other.runtime.spawn(task).abort_handle(),
        None => tokio::spawn(task).abort_handle(),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn tasks_from_other_threads_wait_no_longer_than_a_threads_own() {
        let (runtime, begun) = (runtime().build().unwrap(), Arc::new(AtomicUsize::new(0)));
        let (handle, counted) = (runtime.handle().clone(), begun.clone());
        let send_some = move || {
            for begun in std::iter::repeat_n(counted, 1000) {
                handle.spawn(async move { begun.fetch_add(1, Relaxed) });
            }
        };
        let own = async move {
            std::thread::spawn(send_some).join().unwrap();
            let others = Vec::from_iter((0..1000).map(|_| tokio::spawn(async {})));
            futures_util::future::join_all(others).await;
            begun.load(Relaxed)
        };
        assert_eq!(runtime.block_on(runtime.spawn(own)).unwrap(), 1000);
    }
}
