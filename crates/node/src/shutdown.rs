//! The signals that ask a node to drain and stop.

use tokio::signal::unix::{SignalKind, signal};

/// Resolves at the first SIGTERM or SIGINT.
///
/// The handlers are installed by this call, not by the first poll, so call it before starting
/// anything that must be drained.
pub fn requested() -> impl Future<Output = ()> + Send {
    let listen = |kind| signal(kind).expect("SIGTERM and SIGINT can always be handled");
    let mut terminate = listen(SignalKind::terminate());
    let mut interrupt = listen(SignalKind::interrupt());
    async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}
