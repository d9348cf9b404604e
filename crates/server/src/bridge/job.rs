//! One request's way through the queue to the engine.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail};
use hyper::Method;
use quillpath_core::mirror::{Cause, Ticket, Turn};
use quillpath_core::routing::DEADLINE;
use quillpath_core::wire::{JobId, PROGRESS_INTERVAL, Relay, Update};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Bridge;
use super::body::{Outgoing, Usage};
use super::relay::Forecast;
use crate::clock::now;
use crate::uplink::RouterLink;

/// How long a router may take to send a prompt's tokens before the prompt goes whole.
const TOKENS_WAIT: Duration = Duration::from_millis(500);

/// A prompt is large if it lacks more tokens than this, or needs longer for them.
const LARGE: (u32, Duration) = (45_000, Duration::from_secs(6));

/// An admitted request. Dropping it frees its place in the queue.
pub struct Job {
    pub bridge: Arc<Bridge>,
    pub router: RouterLink,
    pub id: JobId,
    pub ticket: Ticket,
    pub relay: Box<Relay>,
    /// The tokens that the engine lacked at the start.
    pub uncached: u32,
    pub arrived: Instant,
    pub turns: mpsc::Receiver<Turn>,
}

impl Drop for Job {
    fn drop(&mut self) {
        self.bridge.change(|state| {
            state.queue.leave(now(), self.ticket);
            state.turns.remove(&self.ticket);
            state.jobs.remove(&(self.router.id(), self.id));
        });
    }
}

impl Job {
    pub async fn run(mut self, tokens: oneshot::Receiver<Vec<u32>>) {
        let (router, id) = (self.router.clone(), self.id);
        let (own, arrived, sent) = (self.own_compute(), self.arrived, OnceLock::<Instant>::new());
        let show_progress = async {
            loop {
                sleep(PROGRESS_INTERVAL).await;
                let at_engine = sent.get().map_or(Duration::ZERO, Instant::elapsed);
                router.send(id, Update::Progress(own.min(arrived.elapsed()) + at_engine));
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.serve(tokens, &sent) => outcome,
            never = show_progress => never,
        };
        let last = outcome.unwrap_or_else(|error| {
            tracing::debug!("a request failed: {error:#}");
            Update::Failed
        });
        self.bridge.metrics.ended(&last);
        router.send(id, last);
    }

    /// Returns the job's last update.
    async fn serve(
        &mut self,
        tokens: oneshot::Receiver<Vec<u32>>,
        sent: &OnceLock<Instant>,
    ) -> anyhow::Result<Update> {
        if let Err(barred) = self.bridge.state.lock().isolation.admit(&self.relay.namespace) {
            return Ok(Update::RelayEnd(self.reject_with(403, &barred.to_string())));
        }
        let salt = self.bridge.state.lock().mirror.salt(&self.relay.namespace);
        let request = match Outgoing::new(&self.relay.body, salt.as_deref()) {
            Ok(request) => request,
            Err(error) => {
                let body = self.reject_as_invalid(&format!("the body is not valid: {error}"));
                return Ok(Update::RelayEnd(body));
            }
        };
        let Some(forecast) = self.take_turns(tokens, salt.as_deref()).await? else {
            return Ok(Update::Refused(Box::new(self.bridge.current_load())));
        };
        let (path, headers) = (&self.relay.path, &self.relay.headers);
        let response = self.bridge.engine.send(Method::POST, path, headers, request.body.clone());
        let last = if request.stream {
            let response = self.bridge.before(self.deadline(), response).await?;
            self.relay_stream(response, forecast, request.wants_usage).await?
        } else {
            _ = sent.set(Instant::now());
            self.bridge.unless_lost(self.relay_whole(response, forecast)).await?
        };
        Ok(Update::RelayEnd(last))
    }

    /// When the first token is due. A large prompt's own compute is set aside, at the latest speed.
    pub(super) fn deadline(&self) -> Instant {
        self.arrived + DEADLINE + self.own_compute()
    }

    fn own_compute(&self) -> Duration {
        let time = self.bridge.state.lock().queue.time_for(self.uncached);
        if self.uncached > LARGE.0 || time > LARGE.1 { time } else { Duration::ZERO }
    }

    /// Waits until the request itself may be sent, computing slices of its prompt on the way.
    /// Returns `None` if its time runs out in the queue.
    async fn take_turns(
        &mut self,
        tokens: oneshot::Receiver<Vec<u32>>,
        salt: Option<&str>,
    ) -> anyhow::Result<Option<Forecast>> {
        let tokens = self.tokens_to_slice(tokens).await;
        self.bridge.change(|state| state.queue.ready(self.ticket, tokens.is_some()));
        let (bridge, mut sliced) = (self.bridge.clone(), 0);
        loop {
            let deadline = self.deadline();
            let turn = tokio::select! {
                turn = self.turns.recv() => turn.context("the queue dropped a job")?,
                () = sleep_until(deadline) => return Ok(None),
                () = bridge.engine_lost() => bail!("the engine stopped answering"),
            };
            let (cached, to) = match turn {
                Turn::Whole { cached } => return Ok(Some(Forecast { cached, sliced })),
                Turn::Slice { cached, to } => (cached, to),
            };
            let prefix = &tokens.as_deref().unwrap_or_default()[..to as usize];
            let slice = async { Ok(bridge.engine.prefill(&bridge.model.name, salt, prefix).await) };
            let usage = bridge.before(deadline, slice).await?.ok().and_then(|it| Usage::find(&it));
            bridge.metrics.slices.inc();
            bridge.change(|state| match usage {
                Some(usage) => {
                    let hit = state.hits(usage.counts.cached);
                    sliced += to.saturating_sub(hit.unwrap_or(cached));
                    state.pulse.stepped(now());
                    state.queue.computed(now(), self.ticket, hit);
                }
                // The request itself will get the error that it deserves.
                None => state.queue.ready(self.ticket, false),
            });
        }
    }

    async fn tokens_to_slice(&self, tokens: oneshot::Receiver<Vec<u32>>) -> Option<Vec<u32>> {
        let is_worthwhile = {
            let state = self.bridge.state.lock();
            // Slices would be wasted on the wrong tokens, or on a prompt that is to be rejected.
            let agreed = state.alarm.raised() != Some(Cause::PromptLength);
            let fits = state.max_model_len.is_none_or(|most| self.relay.prompt_tokens < most);
            agreed && fits && state.queue.is_long(self.uncached)
        };
        is_worthwhile.then(|| self.router.send(self.id, Update::NeedTokens))?;
        let tokens = timeout(TOKENS_WAIT, tokens).await.ok()?.ok()?;
        (tokens.len() == self.relay.prompt_tokens as usize).then_some(tokens)
    }
}

impl Bridge {
    /// Gives up on `work` at the deadline, or as soon as the engine is lost.
    pub(super) async fn before<T>(
        &self,
        deadline: Instant,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        timeout_at(deadline, self.unless_lost(work)).await.context("the engine was too slow")?
    }

    pub(super) async fn unless_lost<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            result = work => result,
            () = self.engine_lost() => bail!("the engine stopped answering"),
        }
    }
}
