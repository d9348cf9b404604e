//! Shares a router's CPU between tenants, and keeps long computations off the sockets' threads.
//!
//! The runtime serves tasks in order, so a tenant with a thousand busy connections would get a
//! thousand turns to another's one. Its work therefore waits in lines of its own, and only a few
//! pieces at a time go on to compete with other tenants'.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_prompt::BadRequest;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::router::api::RefusalKind;
use crate::router::api::error::ApiError;

/// For all of a request's waits in the API. It leaves most of the ten seconds to the worker.
pub const MAX_WAIT: Duration = Duration::from_secs(3);
/// Steps are short, so a line for them that takes this long is not a burst but a shortage of CPU.
/// Letting it grow would cost memory and connections, and so leave less CPU still.
const STANDING_WAIT: Duration = Duration::from_millis(500);

/// Long computations. Each kind has a line of its own, so that new text never delays a hit.
#[derive(Clone, Copy)]
pub enum Line {
    /// Parsing and hashing a long body, which even a prompt that is remembered needs.
    Parse,
    /// Tokenising new text in steps.
    Steps,
    /// Tokenising new text that cannot be taken in steps.
    Tokenise,
}

struct Queue {
    turns: Arc<Semaphore>,
    /// How long the latest turn was waited for.
    waited: Mutex<Duration>,
}

impl Queue {
    fn new(turns: usize) -> Self {
        Self { turns: Semaphore::new(turns).into(), waited: Mutex::default() }
    }

    async fn take(&self, line: Line) -> Option<OwnedSemaphorePermit> {
        let is_full = matches!(line, Line::Steps) && self.turns.available_permits() == 0;
        if is_full && *self.waited.lock() > STANDING_WAIT {
            return None;
        }
        let began = Instant::now();
        let turn = self.turns.clone().acquire_owned().await.ok();
        *self.waited.lock() = began.elapsed();
        turn
    }
}

/// The turns of all tenants together: twice what one may have, so that one never takes the last.
pub struct Lines {
    cores: usize,
    all: [Queue; 3],
}

/// One tenant's turns.
pub struct Turns {
    lines: Arc<Lines>,
    own: [Queue; 3],
    pub reading: Throttle,
    pub writing: Throttle,
}

/// For short pieces of work on the sockets' threads.
pub struct Throttle(Semaphore);

impl Throttle {
    /// Lets other tenants' tasks run first, however many of this tenant's are ready.
    pub async fn give_way(&self) {
        let _turn = self.0.acquire().await;
        yield_now().await;
    }
}

/// In the order of [`Line`]. Threads get half the cores, so that cold prompts cannot starve the
/// streams in flight.
fn one_tenants_turns(cores: usize) -> [usize; 3] {
    [cores.div_ceil(2), 2 * cores, cores.div_ceil(2)]
}

impl Lines {
    pub fn new(cores: usize) -> Arc<Self> {
        let all = one_tenants_turns(cores).map(|turns| Queue::new(2 * turns));
        Arc::new(Self { cores, all })
    }

    pub fn turns(self: &Arc<Self>) -> Turns {
        Turns {
            lines: self.clone(),
            own: one_tenants_turns(self.cores).map(Queue::new),
            reading: Throttle(Semaphore::new(2 * self.cores)),
            writing: Throttle(Semaphore::new(2 * self.cores)),
        }
    }
}

impl Turns {
    async fn take(
        &self,
        line: Line,
        since: Instant,
    ) -> Result<[OwnedSemaphorePermit; 2], ApiError> {
        let turn = tokio::time::timeout_at(since + MAX_WAIT, async {
            let own = self.own[line as usize].take(line).await?;
            Some([own, self.lines.all[line as usize].take(line).await?])
        });
        turn.await.ok().flatten().ok_or_else(|| RefusalKind::Tokenising.into())
    }

    /// Runs `work` on another thread. `since` is when the request began to wait, in any line.
    pub async fn on_thread<T: Send + 'static>(
        &self,
        line: Line,
        since: Instant,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let turn = self.take(line, since).await?;
        let done = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        done.await.map_err(|_| ApiError::unavailable("the router is stopping"))?
    }

    /// Repeats `step` in place until it returns false, and serves the sockets in between.
    ///
    /// Another thread would have to share a core with an I/O thread, and the kernel would then let
    /// it run for milliseconds at a time.
    pub async fn in_steps(
        &self,
        since: Instant,
        mut step: impl FnMut() -> Result<bool, BadRequest>,
    ) -> Result<(), ApiError> {
        let _turn = self.take(Line::Steps, since).await?;
        while step()? {
            yield_now().await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_tenant_whose_work_never_ends_takes_no_turn_from_another() {
        let lines = Lines::new(2);
        let (noisy, quiet) = (lines.turns(), lines.turns());
        for line in [Line::Parse, Line::Steps, Line::Tokenise] {
            let take = |turns: &Turns| turns.take(line, Instant::now()).now_or_never();
            let taken: Vec<_> = std::iter::from_fn(|| take(&noisy)).collect();
            assert!(!taken.is_empty() && take(&quiet).is_some());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_stands_refuses_at_once_until_it_has_a_free_turn() {
        let queue = Queue::new(1);
        let first = queue.take(Line::Steps).await;
        let holder = async {
            tokio::time::sleep(2 * STANDING_WAIT).await;
            drop(first);
        };
        let (second, ()) = tokio::join!(queue.take(Line::Steps), holder);
        assert!(second.is_some());
        assert!(matches!(queue.take(Line::Steps).now_or_never(), Some(None)));
        drop(second);
        assert!(queue.take(Line::Steps).await.is_some());
    }

    #[tokio::test]
    async fn a_tenant_passes_another_tenants_backlog_on_the_sockets_threads() {
        let (lines, order) = (Lines::new(1), Arc::new(Mutex::new(Vec::new())));
        let mut tasks = tokio::task::JoinSet::new();
        for (name, count) in [("noisy", 40), ("quiet", 1)] {
            for turns in std::iter::repeat_n(Arc::new(lines.turns()), count) {
                let order = order.clone();
                tasks.spawn(async move {
                    turns.reading.give_way().await;
                    order.lock().push(name);
                });
            }
        }
        tasks.join_all().await;
        assert!(order.lock()[..5].contains(&"quiet"), "{order:?}");
    }
}
