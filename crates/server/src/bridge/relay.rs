//! One request's way through the queue and the engine.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Response};
use quillpath_core::mirror::{Cause, Counts, Ticket, Turn};
use quillpath_core::wire::{JobId, PROGRESS_INTERVAL, Relay, TokenSources, Update};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Bridge;
use super::body::{Outgoing, Usage, streamed_error};
use super::engine::{MAX_REPLY_BYTES, read_whole};
use crate::clock::now;
use crate::uplink::RouterLink;

/// How long a router may take to send a prompt's tokens before the prompt goes whole.
const TOKENS_WAIT: Duration = Duration::from_millis(500);
/// A prompt that needs more compute than this has that time added to its deadline.
const SMALL_PROMPT: Duration = Duration::from_secs(3);
/// The longest silence within a stream.
const STALL: Duration = Duration::from_secs(9);
/// An unstreamed answer shows nothing until it is complete, so each token extends its deadline.
const TIME_PER_TOKEN: Duration = Duration::from_millis(200);

/// An admitted request. Dropping it frees its place in the queue.
pub struct Job {
    pub bridge: Arc<Bridge>,
    pub router: RouterLink,
    pub id: JobId,
    pub ticket: Ticket,
    pub relay: Box<Relay>,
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
        let bridge = self.bridge.clone();
        let outcome = tokio::select! {
            biased;
            outcome = self.serve(tokens) => outcome,
            () = bridge.engine_lost() => Err(anyhow!("the engine stopped answering")),
            never = show_progress => never,
        };
        let last = outcome.unwrap_or_else(|error| {
            tracing::debug!("a request failed: {error:#}");
            Update::Failed
        });
        bridge.metrics.ended(&last);
        router.send(id, last);
    }

    /// Returns the job's last update.
    async fn serve(&mut self, tokens: oneshot::Receiver<Vec<u32>>) -> anyhow::Result<Update> {
        let own = self.bridge.state.lock().queue.time_for(self.uncached());
        let set_aside = if own > SMALL_PROMPT { own } else { Duration::ZERO };
        let deadline = Instant::now() + self.relay.terms.deadline + set_aside;
        let salt = self.bridge.state.lock().mirror.salt(&self.relay.namespace);
        let request = Outgoing::new(&self.relay.body, salt.as_deref())?;
        let Ok(forecast) = timeout_at(deadline, self.take_turns(tokens, salt.as_deref())).await
        else {
            return Ok(Update::Refused(Box::new(self.bridge.current_load())));
        };
        let forecast = forecast?;
        let (path, headers) = (&self.relay.path, &self.relay.headers);
        let response = self.bridge.engine.send(Method::POST, path, headers, request.body.clone());
        if request.stream {
            let response =
                timeout_at(deadline, response).await.context("no response in time")??;
            self.relay_stream(response, deadline, forecast, request.wants_usage).await?;
        } else {
            let deadline = deadline + TIME_PER_TOKEN * request.max_tokens.unwrap_or(4096);
            let relayed = self.relay_whole(response, forecast);
            timeout_at(deadline, relayed).await.context("no answer in time")??;
        }
        Ok(Update::RelayEnd)
    }

    /// Waits until the request itself may be sent, computing slices of its prompt on the way.
    async fn take_turns(
        &mut self,
        tokens: oneshot::Receiver<Vec<u32>>,
        salt: Option<&str>,
    ) -> anyhow::Result<Forecast> {
        let tokens = self.tokens_to_slice(tokens).await;
        self.bridge.change(|state| state.queue.ready(self.ticket, tokens.is_some()));
        let mut sliced = 0;
        loop {
            let (cached, to) = match self.turns.recv().await.context("the queue dropped a job")? {
                Turn::Whole { cached } => return Ok(Forecast { cached, sliced }),
                Turn::Slice { cached, to } => (cached, to),
            };
            let prefix = &tokens.as_deref().unwrap_or_default()[..to as usize];
            let reply = self.bridge.engine.prefill(&self.bridge.model.name, salt, prefix).await;
            self.bridge.metrics.slices.inc();
            let usage = reply.as_ref().ok().and_then(|reply| Usage::find(reply));
            let hit = usage.and_then(|usage| usage.counts.cached).unwrap_or(cached);
            let computed = if reply.is_ok() { to.saturating_sub(hit) } else { 0 };
            sliced += computed;
            self.bridge.change(|state| {
                // If a slice fails, the request itself will get the error that it deserves.
                state.queue.ready(self.ticket, reply.is_ok());
                if let Some(took) = state.queue.computed(now(), self.ticket) {
                    state.learn(computed, hit, cached, took);
                }
            });
        }
    }

    fn uncached(&self) -> u32 {
        self.relay.prompt_tokens.saturating_sub(self.relay.expected_cached)
    }

    async fn tokens_to_slice(&self, tokens: oneshot::Receiver<Vec<u32>>) -> Option<Vec<u32>> {
        let is_worthwhile = {
            let state = self.bridge.state.lock();
            // Slices of the wrong tokens would be wasted.
            let agreed = state.alarm.raised() != Some(Cause::PromptLength);
            agreed && state.queue.is_long(self.uncached()) && state.queue.is_shared(now())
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
        let expected = Instant::now() + self.bridge.state.lock().queue.given();
        tokio::pin!(response);
        let early = tokio::select! {
            response = &mut response => Some(response),
            () = sleep_until(expected) => None,
        };
        let (took, left) = (self.leave_queue(), Instant::now());
        let response = match early {
            Some(response) => response?,
            None => response.await?,
        };
        if !response.status().is_success() {
            return self.relay_error(response).await;
        }
        let content_type = content_type(&response);
        let (mut body, mut cached) = (read_whole(response.into_body()).await?, forecast.cached);
        if let Some(usage) = Usage::find(&body) {
            cached = usage.counts.cached.unwrap_or(cached);
            // The time says something of prefill only if decoding was a small part of it.
            let uncached = usage.counts.prompt.saturating_sub(cached);
            let is_telling = uncached / 64 >= usage.completion_tokens;
            self.review(usage.counts, forecast, is_telling.then(|| took + left.elapsed()));
            if forecast.sliced > 0 {
                body = usage.without_slices(forecast.sliced).into();
            }
        }
        self.send_head(200, content_type, cached.saturating_sub(forecast.sliced));
        self.send_body(body);
        Ok(())
    }

    async fn relay_stream(
        &self,
        response: Response<Incoming>,
        mut deadline: Instant,
        forecast: Forecast,
        wants_usage: bool,
    ) -> anyhow::Result<()> {
        if !response.status().is_success() {
            return timeout_at(deadline, self.relay_error(response)).await?;
        }
        let mut head = Some(content_type(&response));
        let mut events = Events { body: response.into_body(), buffer: BytesMut::new() };
        let (mut took, mut counts) = (None, None);
        loop {
            let mut event = timeout_at(deadline, events.next()).await.context("it stalled")??;
            let Some(data) = event.strip_prefix(b"data:").map(<[u8]>::trim_ascii) else { continue };
            deadline = Instant::now() + STALL;
            if let Some(status) = streamed_error(data) {
                ensure!(head.is_some() && is_clients_fault(status), "it streamed error {status}");
                self.send_head(status, "application/json".into(), 0);
                self.send_body(event.slice_ref(data));
                return Ok(());
            }
            if let Some(content_type) = head.take() {
                took = Some(self.leave_queue());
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
            self.send_body(event);
            if is_last {
                counts.inspect(|&counts| self.review(counts, forecast, took));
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
        let body = read_whole(response.into_body()).await?;
        self.bridge.metrics.client_errors.inc();
        self.send_head(status, content_type, 0);
        self.send_body(body);
        Ok(())
    }

    /// Returns the time that the engine spent on the prompt.
    fn leave_queue(&self) -> Duration {
        self.bridge.change(|state| {
            let took = state.queue.computed(now(), self.ticket);
            state.queue.leave(now(), self.ticket);
            took.unwrap_or_default()
        })
    }

    /// Sets the engine's account of a prompt against ours.
    fn review(&self, engine: Counts, forecast: Forecast, took: Option<Duration>) {
        let ours = Counts { prompt: self.relay.prompt_tokens, cached: Some(forecast.cached) };
        let hit = engine.cached.unwrap_or(forecast.cached);
        let mut state = self.bridge.state.lock();
        if let Some(took) = took {
            state.learn(engine.prompt.saturating_sub(hit), hit, forecast.cached, took);
        }
        let before = state.alarm.raised();
        let cause = state.alarm.compare(ours, engine);
        self.bridge.metrics.compared(ours, engine, cause);
        match state.alarm.raised() {
            raised if raised == before => {}
            Some(cause) => tracing::warn!("cache routing is not working: {cause}"),
            None => tracing::info!("routers and the engine agree on cache hits again"),
        }
    }

    fn send_head(&self, status: u16, content_type: String, cached: u32) {
        let fast = cached.min(self.relay.prompt_tokens);
        let sources =
            TokenSources { fast, computed: self.relay.prompt_tokens - fast, ..Default::default() };
        self.router.send(self.id, Update::RelayHead { status, content_type, sources });
    }

    fn send_body(&self, bytes: Bytes) {
        self.bridge.state.lock().heard(now());
        self.router.send(self.id, Update::RelayBody(bytes));
    }
}

/// Whether another engine would answer the same. The bridge's key is not the client's fault.
fn is_clients_fault(status: u16) -> bool {
    (400..500).contains(&status) && !matches!(status, 401 | 403 | 408 | 429)
}

fn content_type(response: &Response<Incoming>) -> String {
    let value = response.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    value.unwrap_or("application/json").to_owned()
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
