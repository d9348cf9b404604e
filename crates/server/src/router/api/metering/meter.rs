//! Adds up what workers compute for a request, which may be known only after it has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// A backend keeps a clone for each job until its worker has said what it computed. The request is
/// settled when the last clone is dropped.
#[derive(Clone)]
pub struct Meter(Arc<Reading>);

type Settlement = Box<dyn FnOnce(u32) + Send>;

struct Reading {
    computed: AtomicU32,
    settle: Mutex<Option<Settlement>>,
    _unsettled: TaskTrackerToken,
}

impl Meter {
    pub(super) fn new(unsettled: TaskTrackerToken) -> Self {
        let (computed, settle) = Default::default();
        Self(Arc::new(Reading { computed, settle, _unsettled: unsettled }))
    }

    pub fn add(&self, computed_tokens: u32) {
        self.0.computed.fetch_add(computed_tokens, Ordering::Relaxed);
    }

    /// Calls `settle` with the total, once no job can add to it.
    pub(super) fn finally(self, settle: impl FnOnce(u32) + Send + 'static) {
        *self.0.settle.lock() = Some(Box::new(settle));
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        if let Some(settle) = self.settle.get_mut().take() {
            settle(*self.computed.get_mut());
        }
    }
}
