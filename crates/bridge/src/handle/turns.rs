//! A job's way through the queue.

use std::time::Duration;

use quillpath_core::wire::Relay;
use quillpath_node::clock::now;
use tokio::sync::oneshot;

use super::Handle;
use crate::state::{Job, Unused};

impl Handle {
    /// The time that has gone into its own prompt and answer.
    pub fn own_time(&self) -> Duration {
        self.bridge.state.lock().queue.own_time(now(), self.ticket)
    }

    /// It takes a seat for each of its answers.
    pub fn set_seats(&self, answers: u32) {
        let mut state = self.bridge.state.lock();
        let block_tokens = state.mirror.block_tokens().filter(|_| self.relay.is_rendered);
        state.queue.set_block_tokens(self.ticket, block_tokens);
        state.queue.set_seats(self.ticket, answers);
    }

    /// Whether its prompt should be sliced, and if so whether any answer has yet shown that the
    /// router's tokens are the engine's.
    pub fn would_slice(&self) -> Option<bool> {
        let Relay { prompt_tokens, adapter, path, is_rendered, can_hit, .. } = &*self.relay;
        let state = self.bridge.state.lock();
        let (listing, is_untried) =
            (&state.facts.listing, *is_rendered && !state.agreements.contains_key(path));
        // Slices would be wasted on the wrong tokens, or on a prompt that cannot hit them or is to
        // be rejected.
        let agrees = (is_untried || state.agrees_on(&self.relay)) && *can_hit;
        let fits = listing.window.is_none_or(|most| *prompt_tokens < most);
        let is_plain = listing.role.is_none() && adapter.is_none();
        (agrees && fits && is_plain && state.queue.would_slice(now(), self.ticket))
            .then_some(!is_untried)
    }

    /// It is sent turns from now on.
    pub fn await_turns(&self, can_slice: bool, is_streamed: bool) {
        self.bridge.change(|state| {
            state.queue.withhold(self.ticket);
            state.queue.ready(self.ticket, can_slice, is_streamed)
        });
    }

    /// Gives what was cached for an earlier try of the same request, if there was one.
    pub fn begin_try(&self, cached: u32) -> Option<u32> {
        self.bridge.state.lock().tries.begin(&self.relay, cached)
    }

    pub fn begin_slice(&self) {
        self.bridge.state.lock().queue.send_turn(now(), self.ticket);
    }

    /// Takes the engine's count of a slice's hits, and gives what that means.
    pub fn end_slice(&self, reported: Option<u32>) -> Option<u32> {
        self.bridge.change(|state| {
            let hit = state.hits(reported);
            state.pulse.stepped(now());
            state.queue.sliced(now(), self.ticket, hit);
            hit
        })
    }

    pub fn stop_slicing(&self, is_streamed: bool) {
        self.bridge.change(|state| state.queue.ready(self.ticket, false, is_streamed));
    }

    /// The request itself goes to the engine.
    pub fn end_turns(&self) {
        self.bridge.change(|state| {
            state.turns.remove(&self.ticket);
            state.queue.release(now(), self.ticket)
        });
    }

    pub fn begin_stream(&self) {
        self.bridge.state.lock().streaming.insert(self.ticket);
    }

    /// A prefiller's reply shows that its prompt is computed.
    pub fn end_prefill(&self) {
        self.bridge.change(|state| state.queue.began(now(), self.ticket));
    }

    /// A prefiller's job needs no seat while it keeps its ticket.
    pub fn leave_queue(&self) {
        self.bridge.change(|state| state.queue.leave(now(), self.ticket));
    }

    pub fn await_ticket(&self) -> oneshot::Receiver<Unused> {
        let (give, given) = oneshot::channel();
        self.change_job(|job| job.kv_ticket = Some(give));
        given
    }

    /// A decoder computes the prompt after all.
    pub fn do_without_ticket(&self) {
        self.bridge.change(|state| state.queue.starts_from(now(), self.ticket, self.held));
    }

    pub fn begin_copy(&self) {
        let (lacking, now) = (self.relay.prompt_tokens.saturating_sub(self.held), now());
        let left = self.came + self.relay.time_left - now;
        let patience = self.bridge.state.lock().queue.copy_patience(left, lacking);
        self.change_job(|job| job.copy = Some(now..now + patience));
    }

    pub fn end_copy(&self) {
        self.change_job(|job| job.copy = None);
    }

    pub(super) fn change_job(&self, change: impl FnOnce(&mut Job)) {
        self.bridge.state.lock().jobs.get_mut(&(self.router.id(), self.id)).map(change);
    }
}
