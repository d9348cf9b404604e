//! One job's hold on its bridge. A relay has only this, and never the bridge's state.

mod learning;
mod progress;
mod turns;

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use hyper::Response;
use quillpath_blocks::{Found, Permit};
use quillpath_caller::{Reply, Unanswered};
use quillpath_core::catalog::Barred;
use quillpath_core::task::Task;
use quillpath_core::weights::{Print, Weights};
use quillpath_core::wire::{JobId, Relay, Update};
use quillpath_core::{BlockKey, Time};
use quillpath_engine::{Stamp, Ticket};
use quillpath_node::clock::now;
use quillpath_node::uplink::RouterLink;
use tokio::sync::OnceCell;

pub use self::learning::{Counted, Forecast};
use crate::engine::Engine;
use crate::facts::EngineFacts;
use crate::metrics::Metrics;
use crate::state::Bridge;

/// What a job is given as it is admitted.
pub struct Admitted {
    pub ticket: Ticket,
    pub stamp: Stamp,
    pub held: u32,
    pub is_cold: bool,
    pub permit: Option<Arc<Permit>>,
    /// The engine's run, if that had been tried.
    pub tried_run: Option<u64>,
}

/// An admitted request. Dropping it frees its place in the queue.
pub struct Handle {
    bridge: Arc<Bridge>,
    ticket: Ticket,
    stamp: Stamp,
    tried_run: Option<u64>,
    /// The engine's run that it was last [admitted](Self::admit) to.
    run: AtomicU64,
    pub engine: Arc<Engine>,
    pub metrics: Arc<Metrics>,
    pub router: RouterLink,
    pub id: JobId,
    pub came: Time,
    /// The tokens of its prompt that the engine held when it came.
    pub held: u32,
    /// The engine must be told to reuse nothing, since it has no owner.
    pub is_cold: bool,
    pub permit: Option<Arc<Permit>>,
    pub relay: Box<Relay>,
    /// Those that compute it, once it has been [weighed](Self::weigh).
    pub weights: OnceCell<Weights>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        let loaded = self.found().loaded.cached();
        self.bridge.change(|state| {
            state.tries.add_loaded(&self.relay, loaded);
            state.queue.leave(now(), self.ticket);
            state.mirror.release(self.stamp);
            state.turns.remove(&self.ticket);
            state.streaming.remove(&self.ticket);
            state.jobs.remove(&(self.router.id(), self.id));
        });
    }
}

impl Handle {
    pub fn new(
        bridge: Arc<Bridge>,
        (router, id): (RouterLink, JobId),
        relay: Box<Relay>,
        Admitted { ticket, stamp, held, is_cold, permit, tried_run }: Admitted,
    ) -> Self {
        Self {
            engine: bridge.engine.clone(),
            metrics: bridge.metrics.clone(),
            bridge,
            ticket,
            stamp,
            tried_run,
            run: AtomicU64::default(),
            router,
            id,
            came: now(),
            held,
            is_cold,
            permit,
            relay,
            weights: OnceCell::new(),
        }
    }

    /// Those of the engine's current run. They are locked, so call nothing else while holding them.
    pub fn facts(&self) -> impl Deref<Target = EngineFacts> {
        self.bridge.facts()
    }

    pub fn name_at_engine(&self) -> String {
        self.bridge.name_at_engine()
    }

    /// The `cache_salt` that the engine gets.
    pub fn salt(&self) -> String {
        self.bridge.state.lock().mirror.salt(&self.relay.namespace)
    }

    pub fn root(&self) -> BlockKey {
        self.relay.namespace.root(&self.bridge.model)
    }

    /// The tokens in one of the engine's blocks, if its events show what it holds.
    pub fn announced_block_tokens(&self) -> Option<u32> {
        let mirror = &self.bridge.state.lock().mirror;
        mirror.block_tokens().filter(|_| mirror.has_events())
    }

    pub fn jobs_in_engine(&self) -> usize {
        self.bridge.state.lock().jobs_in_engine()
    }

    /// Whether the engine fails its health checks.
    pub fn engine_declines(&self) -> bool {
        self.bridge.state.lock().pulse.declines()
    }

    pub fn has_bridge_paused_since(&self, time: Time) -> bool {
        self.bridge.refresh();
        self.bridge.state.lock().pulse.woke_at() > time
    }

    /// What only uses an engine's tokeniser leaves nothing in its cache.
    pub async fn admit(&self) -> Result<(), Barred> {
        let path = &*self.relay.path;
        let tokenisers = [Relay::TOKENS_PATH, Relay::COUNT_PATH, Task::Detokenize.path()];
        let run = match tokenisers.contains(&path) {
            true => self.bridge.await_listing().await,
            false => {
                let task = Task::at(path).unwrap_or(Task::Generate);
                self.bridge.admit(&self.relay.namespace, task, self.is_cold).await?
            }
        };
        self.run.store(run, Relaxed);
        Ok(())
    }

    /// Whether the engine's last trial has ended since the job came.
    pub fn has_awaited_trial(&self) -> bool {
        self.tried_run != Some(self.bridge.state.lock().run)
    }

    /// Gives the request to the run that it was admitted to, or else to none. A dial can outlast a
    /// silence, so that is judged once there is a connection.
    pub async fn send_request(
        &self,
        headers: &[(String, String)],
        body: Bytes,
    ) -> anyhow::Result<Response<Reply>> {
        let is_same_run = || self.bridge.current_run() == self.run.load(Relaxed);
        self.engine.post_if(&is_same_run, &self.relay.path, headers, body).await
    }

    /// The same, for a job whose turn has come. The engine may have been replaced meanwhile.
    pub async fn readmit(&self) -> anyhow::Result<()> {
        // Boxed, so that no job carries room for it.
        Box::pin(self.bridge.confirm_process(&self.relay.namespace)).await?;
        Ok(self.admit().await?)
    }

    /// Call it in the job's turn, just before the engine gets the request.
    pub async fn weigh(&self) -> &Weights {
        Box::pin(self.weights.get_or_init(|| self.bridge.weigh(&self.relay))).await
    }

    pub fn late_print(&self) -> Option<Print> {
        self.bridge.state.lock().scales.late_print(&self.relay.adapter)
    }

    pub fn found(&self) -> Found {
        self.permit.as_deref().map(Permit::found).unwrap_or_default()
    }

    pub fn hand_back(&self) -> Update {
        Update::Refused(self.bridge.current_load().into())
    }

    /// Routers hold a failure against the request, so one that cannot have caused it is handed back
    /// instead: it never reached the engine, or came when that had stopped.
    pub fn fail(&self, error: &anyhow::Error) -> Update {
        let mut state = self.bridge.state.lock();
        let was_dying = state.pulse.fails_again(now(), self.came);
        let unanswered = error.downcast_ref::<Unanswered>();
        let is_blameless = state.turns.contains_key(&self.ticket)
            || state.pulse.had_hung_by(self.came)
            || unanswered.is_some_and(|it| matches!(it, Unanswered::Unreached(_)) || was_dying);
        drop(state);
        if is_blameless { self.hand_back() } else { Update::Failed }
    }

    /// An engine does not say how far it got with a request that is cancelled, or whose bridge dies,
    /// so whatever it has been sent counts as computed.
    pub fn note_computed(&self, tokens: u32) {
        self.change_job(|job| job.computed = tokens);
        self.router.send(self.id, Update::Computed(tokens));
    }
}
