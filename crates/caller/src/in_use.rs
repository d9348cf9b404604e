//! The connections on which some work has requests open, so that it can ask the kernel about them.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::TcpStream;

tokio::task_local! {
    static CURRENT: InUse;
}

/// Clones share their list.
#[derive(Clone, Default)]
pub struct InUse(Arc<Mutex<Vec<RawFd>>>);

impl InUse {
    /// Lists the connection of each request that `work` sends, until its response has ended.
    pub fn follow<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    pub fn any(&self, test: impl Fn(RawFd) -> bool) -> bool {
        self.0.lock().iter().copied().any(test)
    }
}

/// Drop it before its socket is closed or used again.
pub(crate) struct Listed(InUse, RawFd);

impl Listed {
    /// None unless the caller's work is [followed](InUse::follow).
    pub fn new(socket: &TcpStream) -> Option<Self> {
        let list = CURRENT.try_with(InUse::clone).ok()?;
        list.0.lock().push(socket.as_raw_fd());
        Some(Self(list, socket.as_raw_fd()))
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.0.lock().retain(|&it| it != self.1);
    }
}
