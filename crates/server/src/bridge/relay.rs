//! Passing an engine's response on to the router, and learning from it.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use quillpath_core::mirror::Counts;
use quillpath_core::wire::{TokenSources, Update};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::body::{Usage, is_aborted, streamed_error};
use super::engine::{MAX_REPLY_BYTES, TooLong, read_whole};
use super::job::Job;
use crate::clock::now;

/// The longest silence within a stream.
const STALL: Duration = Duration::from_secs(9);

const JSON: &str = "application/json";

/// What is known of a prompt when its request goes to the engine.
#[derive(Clone, Copy)]
pub struct Forecast {
    pub cached: u32,
    /// The part of `cached` that was computed for this request, in slices.
    pub sliced: u32,
}

/// Each `relay_` method returns the last bytes of the response, which it has not sent.
impl Job {
    pub(super) async fn relay_whole(
        &self,
        response: impl Future<Output = anyhow::Result<Response<Incoming>>>,
        forecast: Forecast,
    ) -> anyhow::Result<Bytes> {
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
        let mut body = match read_whole(response.into_body()).await {
            // Every other engine would spend as long on it, to the same end.
            Err(error) if error.is::<TooLong>() => {
                return Ok(self.reject_as_invalid(&error.to_string()));
            }
            body => body?,
        };
        let mut cached = forecast.cached;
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
        self.bridge.state.lock().pulse.stepped(now());
        Ok(body)
    }

    pub(super) async fn relay_stream(
        &self,
        response: Response<Incoming>,
        forecast: Forecast,
        wants_usage: bool,
    ) -> anyhow::Result<Bytes> {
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
                self.reject(status, JSON.into());
                return Ok(event.slice_ref(data));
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
            self.bridge.state.lock().pulse.stepped(now());
            if is_last {
                counts.and_then(|counts| self.review(counts, forecast));
                // Reading to the end lets the connection be used again.
                let _ = timeout(Duration::from_millis(100), events.body.frame()).await;
                return Ok(event);
            }
            self.router.send(self.id, Update::RelayBody(event));
        }
    }

    /// Passes on a client's own error, which is no fault of the engine's. Others fail the job.
    async fn relay_error(&self, response: Response<Incoming>) -> anyhow::Result<Bytes> {
        let (status, content_type) = (response.status().as_u16(), content_type(&response));
        if matches!(status, 401 | 403) {
            tracing::warn!(status, "the engine rejects the bridge; check --engine-key-file");
        }
        ensure!(is_clients_fault(status), "the engine answered {status}");
        let body = read_whole(response.into_body()).await?;
        self.reject(status, content_type);
        Ok(body)
    }

    /// Returns the response's body.
    pub(super) fn reject_as_invalid(&self, message: &str) -> Bytes {
        self.reject_with(400, message)
    }

    pub(super) fn reject_with(&self, status: u16, message: &str) -> Bytes {
        self.reject(status, JSON.into());
        json!({"error": {"message": message, "type": "invalid_request_error"}}).to_string().into()
    }

    fn reject(&self, status: u16, content_type: String) {
        self.bridge.metrics.client_errors.inc();
        self.send_head(status, content_type, 0);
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
