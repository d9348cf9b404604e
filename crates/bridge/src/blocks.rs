//! What the mover of an engine's blocks gets from its bridge.

use std::sync::Arc;
use std::time::Duration;

use quillpath_blocks::Host;
pub use quillpath_blocks::{Found, Mover, Permit, Socket, listen};
use quillpath_core::wire::Relay;
use quillpath_engine::Ticket;
use quillpath_node::clock::now;
use tokio::time::timeout;

use super::Bridge;
use super::health::CALL_TIMEOUT;

impl Bridge {
    pub(super) async fn move_blocks(self: &Arc<Self>) -> anyhow::Result<()> {
        let Some(mover) = &self.mover else { return std::future::pending().await };
        mover.serve(&**self).await
    }

    /// A job's permit, if blocks can be moved.
    pub(super) fn issue_permit(&self, ticket: Ticket, relay: &Relay) -> Option<Arc<Permit>> {
        let mover = self.mover.as_ref()?;
        let fewest_tokens = self.state.lock().queue.tokens_per_step();
        mover.issue_permit(ticket, relay, relay.namespace.root(&self.model), fewest_tokens)
    }
}

impl Host for Bridge {
    fn weights_version(&self) -> Option<&str> {
        self.args.weights_version.as_deref()
    }

    fn plugin_changed(&self) {
        self.refresh();
    }

    fn plugin_lost(&self) {
        // An engine without events may be back before any health check has missed it.
        self.change(|state| state.mirror.doubt(now()));
    }

    fn stepped(&self) {
        self.state.lock().pulse.stepped(now());
    }

    fn time_to_compute(&self, tokens: u32) -> Duration {
        self.state.lock().queue.time_for(tokens)
    }

    fn began(&self, ticket: Ticket, cached: u32) {
        self.change(|state| state.queue.starts_from(now(), ticket, cached));
        // The engine may now be silent for longer than was expected.
        self.refresh();
    }

    async fn take_step(&self) {
        let model = self.name_at_engine();
        _ = timeout(CALL_TIMEOUT, self.engine.prefill(&model, None, &[1], None)).await;
    }
}
