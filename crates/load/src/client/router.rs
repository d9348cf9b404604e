//! Whether a router gets requests, decided as a load balancer would.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hyper::{StatusCode, Uri};
use tokio::time::{sleep, timeout};

use super::{Http, Slices};

/// The pause before each health check, and the time that one may take.
const CHECK: Duration = Duration::from_secs(1);

pub(super) struct Router {
    pub number: usize,
    pub uri: Uri,
    health: Uri,
    is_down: Arc<AtomicBool>,
}

impl Router {
    pub fn new(number: usize, url: &str, path: &str) -> anyhow::Result<Self> {
        let (uri, health) = (format!("{url}{path}").parse()?, format!("{url}/health").parse()?);
        Ok(Self { number, uri, health, is_down: Arc::default() })
    }

    pub fn is_up(&self) -> bool {
        !self.is_down.load(Relaxed)
    }

    /// It is down until it answers `/health`, and not with the 503 of a router that is starting.
    pub fn note_broken(&self, http: Arc<Http<Slices>>) {
        if self.is_down.swap(true, Relaxed) {
            return;
        }
        let (health, is_down) = (self.health.clone(), self.is_down.clone());
        tokio::spawn(async move {
            loop {
                sleep(CHECK).await;
                if let Ok(Ok(response)) = timeout(CHECK, http.get(health.clone())).await
                    && response.status() != StatusCode::SERVICE_UNAVAILABLE
                {
                    return is_down.store(false, Relaxed);
                }
            }
        });
    }
}
