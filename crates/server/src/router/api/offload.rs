//! Keeps long computations from holding up the threads that serve sockets.

use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Tenant;
use quillpath_prompt::BadRequest;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::RefusalKind;
use super::error::ApiError;
use super::share::PerTenant;

/// For all of a request's waits in the API. It leaves most of the ten seconds to the worker.
pub const MAX_WAIT: Duration = Duration::from_secs(3);

/// A line for computations, of which a few have their turn at once.
pub struct Offload {
    turns: Arc<Semaphore>,
    /// Places in the line. A tenant with more work waits behind only itself.
    places: PerTenant<Semaphore>,
}

impl Offload {
    pub fn new(turns: usize) -> Self {
        Self {
            turns: Arc::new(Semaphore::new(turns)),
            places: PerTenant::new(|| Semaphore::new(turns)),
        }
    }

    async fn turn(
        &self,
        tenant: &Tenant,
        since: Instant,
    ) -> Result<OwnedSemaphorePermit, ApiError> {
        let turn = tokio::time::timeout_at(since + MAX_WAIT, async {
            let _place = self.places.of(tenant).acquire().await;
            self.turns.clone().acquire_owned().await.ok()
        });
        let turn = turn.await.ok().flatten();
        turn.ok_or_else(|| RefusalKind::Tokenising.into())
    }

    /// Runs heavy work on another thread. Light work runs in place, since a change of threads would
    /// cost more. `since` is when the request began to wait, in this line or an earlier one.
    pub async fn run<T: Send + 'static>(
        &self,
        tenant: &Tenant,
        since: Instant,
        is_heavy: bool,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        if !is_heavy {
            return work();
        }
        let turn = self.turn(tenant, since).await?;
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
        tenant: &Tenant,
        since: Instant,
        mut step: impl FnMut() -> Result<bool, BadRequest>,
    ) -> Result<(), ApiError> {
        let _turn = self.turn(tenant, since).await?;
        while step()? {
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test]
    async fn a_tenant_passes_another_tenants_backlog() {
        let (offload, order) = (Offload::new(1), Arc::new(Mutex::new(Vec::new())));
        let tenants = [&["noisy"; 20][..], &["quiet"]].concat();
        let job = async |name: &'static str| {
            let order = order.clone();
            let work = move || {
                std::thread::sleep(Duration::from_millis(5));
                order.lock().push(name);
                Ok(())
            };
            offload.run(&Tenant::new(name), Instant::now(), true, work).await.unwrap();
        };
        join_all(tenants.into_iter().map(job)).await;
        assert!(order.lock()[..10].contains(&"quiet"), "{order:?}");
    }
}
