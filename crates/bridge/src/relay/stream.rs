//! Passing an engine's stream on. Until its head is sent, another engine can still be asked.

use std::time::Duration;

use bytes::Bytes;
use hyper::Response;
use hyper::body::Incoming;
use quillpath_core::PROMISED_WAIT;
use quillpath_core::wire::{EngineUsage, Update};
use quillpath_engine::Seating;
use tokio::time::timeout;

use super::cut::meets_stop;
use super::sse::{Event, Events, data_event};
use super::{Counted, Forecast, JSON, content_type, error_body};
use crate::body::{Outgoing, Usage, streamed_error, with_trailing_fields};
use crate::ending::{Aborted, Choices, says_nothing};
use crate::job::RelayJob;
use quillpath_core::stop::StopScanner;
use quillpath_node::clock::now;

/// vLLM gives the role before it looks at how a request has ended, and a parser may then be silent
/// for long. So such messages are held back until the job is this old, and for at least the second.
const HOLD: [Duration; 2] = [Duration::from_secs(5), Duration::from_millis(250)];
/// How often a stream that is held for its seat asks again, since it may have no more to say.
const SEAT_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Stream<'a> {
    job: &'a RelayJob,
    forecast: Forecast,
    /// `None` once the head is sent.
    content_type: Option<String>,
    held: Vec<u8>,
    has_begun: bool,
    /// The job's own time at the last keep-alive.
    own: Duration,
    /// Running counts that the router has yet to be told.
    counts: Option<EngineUsage>,
}

impl<'a> Stream<'a> {
    pub fn new(job: &'a RelayJob, response: &Response<Incoming>, forecast: Forecast) -> Self {
        let (held, has_begun, own, counts) = Default::default();
        let content_type = Some(content_type(response));
        Self { job, forecast, content_type, held, has_begun, own, counts }
    }

    pub async fn send(&mut self, event: Option<Bytes>) {
        let Self { job, forecast, .. } = *self;
        if let Some(content_type) = self.content_type.take() {
            job.begin_answer(content_type, job.cached(forecast), forecast);
            job.bridge.state.lock().streaming.insert(job.ticket);
        }
        let held = Some(Bytes::from(std::mem::take(&mut self.held))).filter(|it| !it.is_empty());
        let mut pieces = held.into_iter().chain(event).peekable();
        while let Some(bytes) = pieces.next() {
            if let Some(counts) = self.counts.take_if(|_| pieces.peek().is_none()) {
                job.router.send_in_turn(job.id, Update::RelayUsage(counts)).await;
            }
            job.router.send_in_turn(job.id, Update::RelayBody(bytes)).await;
        }
    }

    /// Notes a message, which shows that the prompt is computed.
    pub fn step(&mut self, choices: &Choices) {
        let job = self.job;
        if !std::mem::replace(&mut self.has_begun, true) {
            job.bridge.change(|state| {
                // Requests that share the prompt need not wait for the end of this answer.
                let is_unseen = !state.agrees_on(&job.relay) || !state.mirror.has_events();
                if is_unseen && !self.forecast.is_truncated {
                    state.mirror.served(&job.relay.short_hashes, job.stamp);
                }
                state.queue.began(now(), job.ticket);
            });
        }
        let (mut state, now) = (job.bridge.state.lock(), now());
        state.pulse.stepped(now);
        state.queue.heard(now, job.ticket, choices.seated());
    }

    /// A keep-alive comes from the engine's server, and shows nothing of its scheduler. So before
    /// the first message it passes only for a prompt that has long been computed, and still is.
    async fn keep_alive(&mut self, event: Bytes) {
        if self.seating() != Seating::Stay {
            return;
        }
        let own = self.job.bridge.state.lock().queue.own_time(now(), self.job.ticket);
        if self.has_begun || std::mem::replace(&mut self.own, own) < own && own >= PROMISED_WAIT {
            self.send(Some(event)).await;
        }
    }

    fn seating(&self) -> Seating {
        match self.content_type {
            Some(_) => self.job.bridge.state.lock().queue.seating(now(), self.job.ticket),
            None => Seating::Stay,
        }
    }

    pub fn fail(&self, status: u16, error: Bytes) -> Update {
        if self.content_type.is_some() {
            return self.job.judge_error(status, JSON.into(), error);
        }
        self.job.note_engine_error(status);
        Update::RelayEnd([&b"event: error\n"[..], &data_event(&error)].concat().into())
    }
}

/// An error's status and body, in whichever way the stream gave it.
pub fn named_error(data: Bytes) -> (u16, Bytes) {
    let body = match serde_json::from_slice::<serde_json::Value>(&data) {
        Ok(error) if error.get("error").is_some() => data,
        Ok(error) if error.is_object() => serde_json::json!({"error": error}).to_string().into(),
        _ => error_body(&String::from_utf8_lossy(&data), "server_error"),
    };
    (streamed_error(&body).unwrap_or(500), body)
}

impl RelayJob {
    /// Returns the job's last update, which it has not sent.
    pub(crate) async fn relay_stream(
        &self,
        response: Response<Incoming>,
        forecast: Forecast,
        Outgoing { wants_usage, mut truncation, mut calls, mut running, .. }: Outgoing,
    ) -> anyhow::Result<Update> {
        let mut stream = Stream::new(self, &response, forecast);
        let mut events = Events::new(response.into_body());
        let stops = Some(&self.relay.cut_at).filter(|it| !it.is_empty());
        let mut scanner = stops.cloned().map(StopScanner::new);
        let (mut last_usage, mut choices) = (None, Choices::default());
        let (mut last_chunk, mut held_until) = (None::<Bytes>, None);
        loop {
            let mut wake_at = held_until.filter(|_| !stream.held.is_empty());
            if let Some(until) = wake_at {
                match stream.seating() {
                    Seating::Leave => return Ok(self.hand_back()),
                    Seating::Hold => wake_at = Some(now() + SEAT_INTERVAL),
                    Seating::Stay if until <= now() => {
                        stream.send(None).await;
                        continue;
                    }
                    Seating::Stay => {}
                }
            }
            let event = match wake_at {
                Some(at) => timeout(at - now(), events.next()).await.ok(),
                None => Some(events.next().await),
            };
            let event = event.transpose()?;
            let counts = match (&event, &mut running) {
                (Some(Event::Data(data)), Some(running)) => running.read(data),
                _ => None,
            };
            let event = match (event, &mut truncation) {
                (None, _) => continue,
                (Some(Event::Data(data)), Some(truncation)) => match truncation.check_event(data) {
                    Ok(data) => Event::Data(data),
                    Err(error) => return Ok(stream.fail(400, error)),
                },
                (Some(event), _) => event,
            };
            let event = match (event, &running) {
                (Event::Data(data), Some(running)) => Event::Data(running.hide(data)),
                (event, _) => event,
            };
            if let Some(chunk) = last_chunk.take() {
                let whole = match &event {
                    Event::Data(data) if Usage::find(data).is_some() => {
                        with_trailing_fields(&chunk, data)
                    }
                    _ => None,
                };
                stream.send(Some(whole.unwrap_or(chunk))).await;
            }
            stream.counts = counts.or(stream.counts);
            let data = match event {
                Event::Data(data) => match &mut calls {
                    Some(watch) => self.settle_calls(data, watch).await?,
                    None => data,
                },
                Event::Error(data) => {
                    let (status, error) = named_error(data);
                    return Ok(stream.fail(status, error));
                }
                Event::KeepAlive(event) => {
                    stream.keep_alive(event).await;
                    continue;
                }
            };
            match choices.read(&data) {
                Err(Aborted::OnPurpose) if stream.content_type.is_some() => {
                    return Ok(self.aborted());
                }
                read => read?,
            }
            if let Some(status) = streamed_error(&data) {
                return Ok(stream.fail(status, data));
            }
            stream.step(&choices);
            let mut event = data_event(&data);
            if let Some(scanner) = &mut scanner
                && meets_stop(scanner, &serde_json::from_slice(&data).unwrap_or_default())
            {
                stream.send(None).await;
                self.hang_up(events).await;
                self.release_slot().await;
                return Ok(Update::RelayEnd(event));
            }
            if choices.have_finished() || data == "[DONE]" {
                self.release_slot().await;
            }
            if data == "[DONE]" {
                stream.send(None).await;
                self.review(last_usage.as_ref(), forecast);
                last_usage.inspect(|usage| self.send_usage(usage, forecast));
                // Reading to the end lets the connection be used again.
                let _ = timeout(Duration::from_millis(100), events.next()).await;
                return Ok(Update::RelayEnd(event));
            }
            if let Some(usage) = Usage::find(&data) {
                last_usage = Some(Counted::of(&usage));
                if usage.stands_alone() && !wants_usage {
                    continue;
                } else if self.may_hit_own_work(forecast) {
                    event = data_event(&self.corrector(forecast)(&usage));
                }
            } else if !wants_usage && choices.have_finished() {
                last_chunk = Some(event);
                continue;
            }
            if stream.content_type.is_some() && says_nothing(&data) {
                stream.held.extend_from_slice(&event);
                held_until.get_or_insert((self.came + HOLD[0]).max(now() + HOLD[1]));
            } else if stream.seating() != Seating::Stay {
                stream.held.extend_from_slice(&event);
                held_until = Some(now());
            } else {
                stream.send(Some(event)).await;
            }
        }
    }
}
