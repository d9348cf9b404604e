//! One request's way through the queue and the engine.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Response};
use quillpath_core::mirror::{Cause, Counts, Ticket, Turn};
use quillpath_core::routing::SLOW_ENGINE;
use quillpath_core::wire::{JobId, PROGRESS_INTERVAL, Relay, TokenSources, Update};
use serde_json::json;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Bridge;
use super::body::{Outgoing, Usage, is_aborted, streamed_error};
use super::engine::{MAX_REPLY_BYTES, read_whole};
use crate::clock::now;
use crate::uplink::RouterLink;

/// How long a router may take to send a prompt's tokens before the prompt goes whole.
const TOKENS_WAIT: Duration = Duration::from_millis(500);
/// The ten seconds include the compute of so many tokens, unless the engine is slow.
const SMALL_PROMPT: u32 = 45_000;
/// The longest silence within a stream.
const STALL: Duration = Duration::from_secs(9);

const JSON: &str = "application/json";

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

/// What is known of a prompt when its request goes to the engine.
#[derive(Clone, Copy)]
struct Forecast {
    cached: u32,
    /// The part of `cached` that was computed for this request, in slices.
    sliced: u32,
}

impl Job {
    pub async fn run(mut self, tokens: oneshot::Receiver<Vec<u32>>) {
        let (router, id) = (self.router.clone(), self.id);
        let show_progress = async {
            loop {
                sleep(PROGRESS_INTERVAL).await;
                router.send(id, Update::Progress);
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.serve(tokens) => outcome,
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
    async fn serve(&mut self, tokens: oneshot::Receiver<Vec<u32>>) -> anyhow::Result<Update> {
        let salt = self.bridge.state.lock().mirror.salt(&self.relay.namespace);
        let request = match Outgoing::new(&self.relay.body, salt.as_deref()) {
            Ok(request) => request,
            Err(error) => {
                let message = format!("the body is not valid: {error}");
                let error = json!({"error": {"message": message, "type": "invalid_request_error"}});
                self.reject(400, JSON.into(), error.to_string().into());
                return Ok(Update::RelayEnd);
            }
        };
        let Some(forecast) = self.take_turns(tokens, salt.as_deref()).await? else {
            return Ok(Update::Refused(Box::new(self.bridge.current_load())));
        };
        let (path, headers) = (&self.relay.path, &self.relay.headers);
        let response = self.bridge.engine.send(Method::POST, path, headers, request.body.clone());
        if request.stream {
            let response = self.bridge.before(self.deadline(), response).await?;
            self.relay_stream(response, forecast, request.wants_usage).await?;
        } else {
            // The router cancels it if it takes too long.
            self.bridge.unless_lost(self.relay_whole(response, forecast)).await?;
        }
        Ok(Update::RelayEnd)
    }

    /// When the first token is due. A large prompt's own compute is set aside, at the latest speed.
    fn deadline(&self) -> Instant {
        let own = self.bridge.state.lock().queue.time_for(self.uncached);
        let is_small = self.uncached <= SMALL_PROMPT && own <= SLOW_ENGINE;
        self.arrived + self.relay.terms.deadline + if is_small { Duration::ZERO } else { own }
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

    async fn relay_whole(
        &self,
        response: impl Future<Output = anyhow::Result<Response<Incoming>>>,
        forecast: Forecast,
    ) -> anyhow::Result<()> {
        // The first token cannot be seen, so the queue moves on when it should have come.
        let (sent, (given, is_alone)) = (Instant::now(), {
            let queue = &self.bridge.state.lock().queue;
            (queue.given(), queue.turns() == 1)
        });
        tokio::pin!(response);
        let early = tokio::select! {
            response = &mut response => Some(response),
            () = sleep(given) => None,
        };
        self.bridge.change(|state| state.queue.leave(now(), self.ticket));
        let response = match early {
            Some(response) => response?,
            None => response.await?,
        };
        if !response.status().is_success() {
            return self.relay_error(response).await;
        }
        let content_type = content_type(&response);
        let (mut body, mut cached) = (read_whole(response.into_body()).await?, forecast.cached);
        ensure!(!is_aborted(&body), "the engine aborted the answer");
        if let Some(usage) = Usage::find(&body) {
            cached = self.review(usage.counts, forecast).unwrap_or(cached);
            // The time says something of prefill only if decoding was a small part of it.
            let uncached = usage.counts.prompt.saturating_sub(cached);
            if is_alone && uncached / 64 >= usage.completion_tokens {
                self.bridge.state.lock().queue.learn(uncached, sent.elapsed());
            }
            if forecast.sliced > 0 {
                body = usage.without_slices(forecast.sliced).into();
            }
        }
        self.send_head(200, content_type, cached.saturating_sub(forecast.sliced));
        self.send_tokens(body);
        Ok(())
    }

    async fn relay_stream(
        &self,
        response: Response<Incoming>,
        forecast: Forecast,
        wants_usage: bool,
    ) -> anyhow::Result<()> {
        let mut deadline = self.deadline();
        if !response.status().is_success() {
            return self.bridge.before(deadline, self.relay_error(response)).await;
        }
        let mut head = Some(content_type(&response));
        let mut events = Events { body: response.into_body(), buffer: BytesMut::new() };
        let mut counts = None;
        loop {
            let mut event = match head {
                Some(_) => self.bridge.before(deadline, events.next()).await?,
                // No other engine can finish the answer, so this one gets all the time there is.
                None => timeout_at(deadline, events.next()).await.context("it stalled")??,
            };
            let Some(data) = event.strip_prefix(b"data:").map(<[u8]>::trim_ascii) else { continue };
            deadline = Instant::now() + STALL;
            ensure!(!is_aborted(data), "the engine aborted the answer");
            if let Some(status) = streamed_error(data) {
                ensure!(head.is_some() && is_clients_fault(status), "it streamed error {status}");
                self.reject(status, JSON.into(), event.slice_ref(data));
                return Ok(());
            }
            if let Some(content_type) = head.take() {
                self.bridge.change(|state| {
                    state.queue.computed(now(), self.ticket, None);
                    state.queue.leave(now(), self.ticket);
                });
                self.send_head(200, content_type, forecast.cached.saturating_sub(forecast.sliced));
            }
            let is_last = data == b"[DONE]";
            if let Some(usage) = Usage::find(data) {
                counts = Some(usage.counts);
                if usage.stands_alone() && !wants_usage {
                    continue;
                } else if forecast.sliced > 0 {
                    let data = usage.without_slices(forecast.sliced);
                    event = [b"data: ", &data[..], b"\n\n"].concat().into();
                }
            }
            self.send_tokens(event);
            if is_last {
                counts.and_then(|counts| self.review(counts, forecast));
                // Reading to the end lets the connection be used again.
                let _ = timeout(Duration::from_millis(100), events.body.frame()).await;
                return Ok(());
            }
        }
    }

    /// Passes on a client's own error, which is no fault of the engine's. Others fail the job.
    async fn relay_error(&self, response: Response<Incoming>) -> anyhow::Result<()> {
        let (status, content_type) = (response.status().as_u16(), content_type(&response));
        if matches!(status, 401 | 403) {
            tracing::warn!(status, "the engine rejects the bridge; check --engine-key-file");
        }
        ensure!(is_clients_fault(status), "the engine answered {status}");
        self.reject(status, content_type, read_whole(response.into_body()).await?);
        Ok(())
    }

    fn reject(&self, status: u16, content_type: String, body: Bytes) {
        self.bridge.metrics.client_errors.inc();
        self.send_head(status, content_type, 0);
        self.router.send(self.id, Update::RelayBody(body));
    }

    /// Sets the engine's account of a prompt against ours. Returns its hits, if it counts them.
    fn review(&self, engine: Counts, forecast: Forecast) -> Option<u32> {
        let ours = Counts { prompt: self.relay.prompt_tokens, cached: Some(forecast.cached) };
        let mut state = self.bridge.state.lock();
        let engine = Counts { cached: state.hits(engine.cached), ..engine };
        let before = state.alarm.raised();
        // A cache that engines share explains any hit that another engine would have had.
        let most = forecast.cached.max(self.relay.cached_anywhere);
        let cached = engine.cached.map(|hit| hit.clamp(forecast.cached, most));
        let cause = state.alarm.compare(Counts { cached, ..ours }, engine);
        self.bridge.metrics.compared(ours, engine, cause);
        match state.alarm.raised() {
            raised if raised == before => {}
            Some(cause) => tracing::warn!("cache routing is not working: {cause}"),
            None => tracing::info!("routers and the engine agree on cache hits again"),
        }
        engine.cached
    }

    fn send_head(&self, status: u16, content_type: String, cached: u32) {
        let fast = cached.min(self.relay.prompt_tokens);
        let sources =
            TokenSources { fast, computed: self.relay.prompt_tokens - fast, ..Default::default() };
        self.router.send(self.id, Update::RelayHead { status, content_type, sources });
    }

    fn send_tokens(&self, bytes: Bytes) {
        self.bridge.state.lock().pulse.stepped(now());
        self.router.send(self.id, Update::RelayBody(bytes));
    }
}

impl Bridge {
    /// Gives up on `work` at the deadline, or as soon as the engine is lost.
    async fn before<T>(
        &self,
        deadline: Instant,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        timeout_at(deadline, self.unless_lost(work)).await.context("the engine was too slow")?
    }

    async fn unless_lost<T>(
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

/// Whether another engine would answer the same. The key, the path and the model are not the
/// client's to get wrong here.
fn is_clients_fault(status: u16) -> bool {
    (400..500).contains(&status) && !matches!(status, 401 | 403 | 404 | 408 | 429)
}

fn content_type(response: &Response<Incoming>) -> String {
    let value = response.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    value.unwrap_or(JSON).to_owned()
}

/// Cuts a stream into whole events, so that an error can always follow what has been relayed.
struct Events {
    body: Incoming,
    buffer: BytesMut,
}

impl Events {
    async fn next(&mut self) -> anyhow::Result<Bytes> {
        let mut searched = 0;
        loop {
            let rest = &self.buffer[searched..];
            if let Some(end) = rest.windows(2).position(|pair| pair == b"\n\n") {
                return Ok(self.buffer.split_to(searched + end + 2).freeze());
            }
            ensure!(self.buffer.len() < MAX_REPLY_BYTES, "an event is too long");
            searched = self.buffer.len().saturating_sub(1);
            let Some(frame) = self.body.frame().await else { bail!("the stream ended early") };
            self.buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
    }
}
