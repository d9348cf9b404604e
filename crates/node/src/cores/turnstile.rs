//! Keeps a backlog of unread requests out of a thread's queue of tasks.
//!
//! With thousands of connections in that queue, every step of every request would wait for all of
//! them, and so would the streams and the workers' links. Here each request waits only once.

use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;

/// So many pass before the thread's other tasks run again. It is many times what a router admits
/// meanwhile, so a thread that is behind spends most of its time on refusing.
const AT_ONCE: usize = 512;

pub(super) struct Turnstile(mpsc::UnboundedSender<oneshot::Sender<()>>);

/// Resolves when its holder may pass.
pub(crate) type Turn = oneshot::Receiver<()>;

impl Turnstile {
    /// Its thread must run the future.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (line, mut waiting) = mpsc::unbounded_channel();
        let turning = async move {
            while waiting.recv_many(&mut Vec::new(), AT_ONCE).await > 0 {
                yield_now().await;
            }
        };
        (Self(line), turning)
    }

    pub fn join(&self) -> Turn {
        let (call, turn) = oneshot::channel();
        _ = self.0.send(call);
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
}
