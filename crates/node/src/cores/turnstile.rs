//! Keeps a backlog of unread requests out of a thread's queue of tasks.
//!
//! With thousands of connections in that queue, every step of every request would wait for all of
//! them, and so would the streams and the workers' links. Here each request waits only once.
//!
//! The backlog is bounded at its source. A connection has one request in it at most, and a thread whose
//! backlog is too long takes no new connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::Instant;

/// So many pass before the thread's other tasks run again. It is many times what a router admits
/// meanwhile, so a thread that is behind spends most of its time on refusing.
const AT_ONCE: usize = 512;

/// A backlog that would take this long to pass is too long. The promises allow no refusal before an
/// overload has lasted for two seconds.
const JAM: Duration = Duration::from_secs(3);
/// A round counts as no longer, so that a pause of the process is no jam.
const LONGEST_ROUND: Duration = Duration::from_millis(500);

pub(super) struct Turnstile {
    line: mpsc::UnboundedSender<oneshot::Sender<()>>,
    is_jammed: Arc<AtomicBool>,
}

/// Resolves when its holder may pass.
pub(crate) type Turn = oneshot::Receiver<()>;

impl Turnstile {
    /// Its thread must run the future.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (line, mut waiting) = mpsc::unbounded_channel();
        let turnstile = Self { line, is_jammed: Arc::default() };
        let is_jammed = turnstile.is_jammed.clone();
        let turning = async move {
            while waiting.recv_many(&mut Vec::new(), AT_ONCE).await > 0 {
                let began = Instant::now();
                yield_now().await;
                let rounds = (waiting.len() / AT_ONCE) as u32;
                is_jammed.store(rounds * began.elapsed().min(LONGEST_ROUND) >= JAM, Relaxed);
            }
        };
        (turnstile, turning)
    }

    pub fn is_jammed(&self) -> bool {
        self.is_jammed.load(Relaxed)
    }

    pub fn join(&self) -> Turn {
        let (call, turn) = oneshot::channel();
        _ = self.line.send(call);
        turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_backlog_passes_in_its_order_and_other_tasks_run_between_its_parts() {
        let (turnstile, turning) = Turnstile::new();
        let tasks = Vec::from_iter((0..20 * AT_ONCE).map(|_| tokio::spawn(turnstile.join())));
        tokio::spawn(turning);
        let other = async move {
            let mut before = 0;
            while before < tasks.len() {
                yield_now().await;
                let passed = tasks.iter().take_while(|it| it.is_finished()).count();
                assert!(passed - before <= 2 * AT_ONCE);
                assert!(!tasks[passed..].iter().any(|it| it.is_finished()));
                before = passed;
            }
        };
        tokio::spawn(other).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn it_is_jammed_while_its_backlog_would_take_too_long_and_not_by_one_pause() {
        let jams = async |backlog: usize, round: Duration| {
            let (turnstile, turning) = Turnstile::new();
            tokio::spawn(turning);
            let mut jams = Vec::new();
            for turn in
                Vec::from_iter((0..backlog).map(|_| turnstile.join())).into_iter().step_by(AT_ONCE)
            {
                _ = turn.await;
                jams.push(turnstile.is_jammed());
                tokio::time::advance(round).await;
            }
            (jams.contains(&true), jams.ends_with(&[true]))
        };
        let round = JAM / 20;
        assert_eq!(jams(18 * AT_ONCE, round).await, (false, false));
        assert_eq!(jams(30 * AT_ONCE, round).await, (true, false));
        assert_eq!(jams(5 * AT_ONCE, 10 * JAM).await, (false, false));
    }
}
