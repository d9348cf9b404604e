//! The outlet of a request whose home is its first router's own cell.
//!
//! What goes through it passes the journey by, which must still know where its client is if the
//! stream has to move.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_node::clock;
use quillpath_node::http::{Direct, Outlet};

use super::Visit;

pub struct Shortcut {
    client: Outlet,
    /// Only while the journey waits for a part.
    open: Mutex<Option<Passed>>,
}

/// The last piece that has passed, and the response's tokens to its end.
#[derive(Default)]
pub struct Passed {
    pub bytes: Vec<u8>,
    pub tokens: u32,
    pub at: Time,
}

impl Shortcut {
    pub fn to(client: Outlet) -> Arc<Self> {
        Arc::new(Self { client, open: None.into() })
    }

    pub fn outlet(self: Arc<Self>, visit: Arc<Visit>) -> Outlet {
        Outlet::new(Arc::new(Entrance(self, visit)), 0)
    }

    pub fn open(&self) {
        self.open.lock().get_or_insert_default();
    }

    pub fn close(&self) -> Option<Passed> {
        self.open.lock().take().filter(|it| !it.bytes.is_empty())
    }
}

struct Entrance(Arc<Shortcut>, Arc<Visit>);

impl Direct for Entrance {
    fn try_send(&self, _: u32, bytes: &[u8]) -> bool {
        let (Self(shortcut, visit), mut open) = (self, self.0.open.lock());
        let Some(passed) = open.as_mut().filter(|_| shortcut.client.try_send(bytes)) else {
            return false;
        };
        bytes.clone_into(&mut passed.bytes);
        (passed.tokens, passed.at) = (visit.output_tokens.load(Relaxed), clock::now());
        true
    }

    /// The journey stands between, and takes each piece whole.
    fn poll_written(&self, _: u32, _: &Waker) -> Poll<()> {
        Poll::Ready(())
    }
}
