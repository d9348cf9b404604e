//! What every step of a relayed job has to hand.

use std::ops::Deref;
use std::sync::Arc;

use tokio::sync::Mutex;

use crate::handle::Handle;

pub struct RelayJob {
    pub(super) handle: Handle,
    pub(super) counts: Arc<CountTurns>,
}

impl Deref for RelayJob {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

/// Counts take no turn in the queue, and an engine tokenises all prompts in one line. So it is
/// given one count at a time, and tenants take turns.
#[derive(Default)]
pub struct CountTurns {
    pub(super) tenants: [Mutex<()>; 32],
    pub(super) line: Mutex<()>,
}
