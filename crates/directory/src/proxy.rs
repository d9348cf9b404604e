//! Whether the proxy that a node has dialled still leads to a router.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use quillpath_core::wire::{FromRouter, ToRouter};
use quillpath_node::link::Network;

const TRIAL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Proxy {
    pub(super) network: Network,
    pub(super) address: SocketAddr,
}

impl Proxy {
    /// Whether the latest try at a link through it has passed. The tries go on while this is held.
    pub fn watch(self) -> Arc<AtomicBool> {
        let passes = Arc::<AtomicBool>::default();
        let (watched, address) = (Arc::downgrade(&passes), self.address.to_string());
        tokio::spawn(async move {
            while watched.strong_count() > 0 {
                let has_passed = self.network.dial::<ToRouter, FromRouter>(&address).await.is_ok();
                watched.upgrade().inspect(|it| it.store(has_passed, Relaxed));
                tokio::time::sleep(TRIAL_INTERVAL).await;
            }
        });
        passes
    }
}
