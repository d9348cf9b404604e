//! Keeps long computations off the threads that serve sockets.

use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Tenant;
use quillpath_prompt::BadRequest;
use tokio::sync::Semaphore;

use super::error::ApiError;
use super::share::PerTenant;

/// Leaves most of the ten seconds to the worker.
const MAX_WAIT: Duration = Duration::from_secs(3);

pub struct Offload {
    threads: Arc<Semaphore>,
    /// Places in the line for a thread. A tenant with more work waits behind only itself.
    places: PerTenant<Semaphore>,
}

impl Offload {
    pub fn new(threads: usize) -> Self {
        Self {
            threads: Arc::new(Semaphore::new(threads)),
            places: PerTenant::new(|| Semaphore::new(threads)),
        }
    }

    /// Light work runs in place, since a change of threads would cost more.
    pub async fn run<T: Send + 'static>(
        &self,
        tenant: &Tenant,
        is_heavy: bool,
        work: impl FnOnce() -> Result<T, BadRequest> + Send + 'static,
    ) -> Result<T, ApiError> {
        if !is_heavy {
            return Ok(work()?);
        }
        let turn = tokio::time::timeout(MAX_WAIT, async {
            let _place = self.places.of(tenant).acquire().await;
            self.threads.clone().acquire_owned().await
        });
        let turn =
            turn.await.map_err(|_| ApiError::busy("the router is too busy to tokenise in time"))?;
        let done = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        Ok(done.await.map_err(|_| ApiError::unavailable("the router is stopping"))??)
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
            offload.run(&Tenant::new(name), true, work).await.unwrap();
        };
        join_all(tenants.into_iter().map(job)).await;
        assert!(order.lock()[..10].contains(&"quiet"), "{order:?}");
    }
}
