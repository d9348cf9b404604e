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
    /// Whether the latest try at a link through it has passed, and not been closed. The tries go on
    /// while this is held.
    pub fn watch(self) -> Arc<AtomicBool> {
        let passes = Arc::<AtomicBool>::default();
        let (watched, address) = (Arc::downgrade(&passes), self.address.to_string());
        tokio::spawn(async move {
            let note = |has_passed| _ = watched.upgrade().map(|it| it.store(has_passed, Relaxed));
            while watched.strong_count() > 0 {
                if let Ok((_sender, mut receiver)) =
                    self.network.dial::<ToRouter, FromRouter>(&address).await
                {
                    note(true);
                    // It is held until the next try. A reset that ends it ends the node's dial too.
                    let closed = async { while receiver.recv().await.is_some() {} };
                    if tokio::time::timeout(TRIAL_INTERVAL, closed).await.is_err() {
                        continue;
                    }
                }
                note(false);
                tokio::time::sleep(TRIAL_INTERVAL).await;
            }
        });
        passes
    }
}
