//! Keeps long computations off the threads that serve sockets.

use std::sync::Arc;
use std::time::Duration;

use quillpath_prompt::BadRequest;
use tokio::sync::Semaphore;

use super::error::ApiError;

/// Leaves most of the ten seconds to the worker.
const MAX_WAIT: Duration = Duration::from_secs(3);

pub struct Offload {
    threads: Arc<Semaphore>,
}

impl Offload {
    /// Uses at most half the cores, so that cold prompts cannot starve the streams in flight.
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self { threads: Arc::new(Semaphore::new(cores.div_ceil(2))) }
    }

    /// Light work runs in place, since a change of threads would cost more.
    pub async fn run<T: Send + 'static>(
        &self,
        is_heavy: bool,
        work: impl FnOnce() -> Result<T, BadRequest> + Send + 'static,
    ) -> Result<T, ApiError> {
        if !is_heavy {
            return Ok(work()?);
        }
        let turn = tokio::time::timeout(MAX_WAIT, self.threads.clone().acquire_owned()).await;
        let turn =
            turn.map_err(|_| ApiError::busy("the router is too busy to tokenise in time"))?;
        let done = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        Ok(done.await.map_err(|_| ApiError::unavailable("the router is stopping"))??)
    }
}
