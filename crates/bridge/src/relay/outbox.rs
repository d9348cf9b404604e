//! Where a stream's events wait to go to the router together.

use std::mem::take;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use quillpath_caller::data_event;
use quillpath_core::wire::{EngineUsage, Update};
use quillpath_core::{PROMISED_WAIT, Time};
use quillpath_node::clock::now;
use quillpath_splice::{Mould, Trail, has_media};

use super::replies::JSON;
use super::{Forecast, RelayJob};
use crate::timing::next_multiple;

/// vLLM gives the role before it looks at how a request has ended, and a parser may then be silent
/// for long. So such messages are held back until the job is this old, and for at least the second.
const HOLD: [Duration; 2] = [Duration::from_secs(5), Duration::from_millis(250)];
/// The rest of the bridge hears of a stream's events no more often than this.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// The end of an answer that is younger than this is never put off.
const YOUTH: Duration = Duration::from_millis(400);
/// So many bytes of events wait for no others.
const MOST_BYTES: usize = 32 << 10;
/// A stream's updates share allocations of this size.
const SHARED_BYTES: usize = 8 << 10;
/// A draining bridge keeps a stream while another engine would have to write more tokens again.
const MOST_REPEATED: usize = 128;

pub(super) struct Outbox<'a> {
    job: &'a RelayJob,
    forecast: Forecast,
    /// `None` once the head is sent. Until then, another engine can still be asked.
    content_type: Option<String>,
    events: BytesMut,
    /// When those are to leave.
    pub due: Option<Time>,
    /// Running counts that the router has yet to be told.
    pub counts: Option<EngineUsage>,
    /// It covers all events that have been put here.
    pub trail: Option<Trail>,
    /// The router has a trail, so a failure here need not end the stream.
    can_move: bool,
    /// When the latest event that said something came.
    last_said: Option<Time>,
    stepped: Option<Time>,
    /// Jobs were waiting for the engine then.
    is_awaited: bool,
    /// The messages since then.
    unheard: u32,
    /// The job's own time at the last keep-alive.
    own: Duration,
}

impl<'a> Outbox<'a> {
    pub fn new(job: &'a RelayJob, content_type: String, forecast: Forecast) -> Self {
        let (due, counts, trail, last_said, stepped, own) = Default::default();
        let (content_type, can_move) = (Some(content_type), !job.relay.trail.is_empty());
        Self {
            job,
            forecast,
            content_type,
            events: BytesMut::with_capacity(SHARED_BYTES),
            due,
            counts,
            trail,
            can_move,
            last_said,
            stepped,
            is_awaited: false,
            unheard: 0,
            own,
        }
    }

    pub fn has_head(&self) -> bool {
        self.content_type.is_none()
    }

    pub fn may_go_elsewhere(&self) -> bool {
        !self.has_head() || self.can_move
    }

    pub fn has_said(&self) -> bool {
        self.last_said.is_some()
    }

    /// Adds an event that says nothing, before any that does.
    pub fn hold(&mut self, data: &[u8]) {
        self.append(data);
        let until = (self.job.came + HOLD[0]).max(now() + HOLD[1]);
        self.due.get_or_insert(if self.content_type.is_some() { until } else { now() });
    }

    pub fn put(&mut self, now: Time, data: &[u8]) {
        self.append(data);
        self.set_due(now);
    }

    /// Takes the event that `bytes` begin with, if it fits the mould, and gives its length.
    pub fn put_like(&mut self, now: Time, mould: &Mould, bytes: &[u8]) -> Option<usize> {
        (self.events.len() < MOST_BYTES).then_some(())?;
        let length = mould.pass(bytes, self.trail.as_mut(), &mut self.events)?;
        self.step(now);
        self.set_due(now);
        Some(length)
    }

    /// All streams' events leave at the same moments, and so share their link's writes.
    fn set_due(&mut self, now: Time) {
        let batch = self.job.relay.batch;
        match self.last_said.replace(now) {
            Some(last) if now - last < batch && self.events.len() < MOST_BYTES => {
                self.due.get_or_insert_with(|| next_multiple(now, batch));
            }
            _ => self.due = Some(now),
        }
    }

    /// When the next batch leaves, if the engine's events need not be read before then. That would also
    /// put off the answer's end, so not while the answer is young or another awaits its seat.
    pub fn may_rest_until(&self, now: Time) -> Option<Time> {
        let batch = self.job.relay.batch;
        let is_flowing = self.last_said.is_some_and(|last| now - last < batch / 2);
        (is_flowing && !self.is_awaited && now - self.job.came > YOUTH)
            .then(|| next_multiple(now, batch))
    }

    pub fn append(&mut self, data: &[u8]) {
        [b"data: ", data, b"\n\n"].iter().for_each(|it| self.events.extend_from_slice(it));
    }

    /// No other engine could add the usage to an answer that has ended, so the end of a stream that
    /// can move leaves in one piece.
    pub fn await_end(&mut self) {
        self.due.take_if(|_| self.can_move);
        self.trail = None;
    }

    pub async fn flush(&mut self) {
        let job = self.job;
        self.send_head();
        if let Some(counts) = self.counts.take() {
            job.router.send_in_turn(job.id, Update::RelayUsage(counts)).await;
        }
        self.due = None;
        if self.events.is_empty() {
            return;
        }
        let events = self.events.split().freeze();
        self.trail.take_if(|it| !it.is_movable());
        self.trail.iter_mut().for_each(|it| it.add_print(|| job.late_print()));
        let news = self.trail.as_mut().map(Trail::take_news);
        let could_move = std::mem::replace(&mut self.can_move, news.is_some());
        let update = match news.or(could_move.then(Default::default)) {
            Some((kept, trail)) => {
                self.events.extend_from_slice(&trail);
                Update::RelayTraced { events, kept, trail: self.events.split().freeze() }
            }
            None => Update::RelayBody(events),
        };
        job.router.send_in_turn(job.id, update).await;
    }

    fn send_head(&mut self) {
        let Self { job, forecast, .. } = *self;
        if let Some(content_type) = self.content_type.take() {
            job.begin_answer(content_type, job.cached(forecast), forecast);
            job.begin_stream();
        }
    }

    /// Shows life while a continuation is being proved. The router's trail stays as it is.
    pub async fn show_life(&mut self) {
        self.send_head();
        self.job.keep_alive().await;
    }

    /// Sends the head if need be, and gives the stream's last bytes.
    pub fn end(mut self, data: &[u8]) -> Update {
        self.send_head();
        self.append(data);
        Update::RelayEnd(take(&mut self.events).into())
    }

    /// Notes a message, which shows that the prompt is computed.
    pub fn step(&mut self, now: Time) {
        let job = self.job;
        self.unheard += 1;
        match self.stepped {
            Some(last) if now - last < STEP_INTERVAL => return,
            Some(_) => {}
            None => job.note_first_event(now, self.forecast),
        }
        self.stepped = Some(now);
        let outlook = job.heard(now, take(&mut self.unheard), self.trail.as_mut());
        self.is_awaited = outlook.is_awaited;
        if outlook.is_leaving && self.can_move && self.moves_quickly() {
            job.router.send(job.id, Update::Leaving);
        }
    }

    /// The other engines are taken to be like this one.
    fn moves_quickly(&self) -> bool {
        let (engine, relay) = (&self.job.engine, &self.job.relay);
        let takes_ids =
            !relay.path.contains("chat") || !engine.ignores_prompt_ids() && !has_media(&relay.body);
        self.trail.as_ref().is_some_and(|it| it.tokens_to_repeat(takes_ids) <= MOST_REPEATED)
    }

    /// A keep-alive comes from the engine's server, and shows nothing of its scheduler. So before
    /// the first message it passes only for a prompt that has long been computed, and still is.
    pub async fn keep_alive(&mut self, event: Bytes) {
        let own = self.job.own_time();
        let is_long = std::mem::replace(&mut self.own, own) < own && own >= PROMISED_WAIT;
        if self.stepped.is_some() || is_long {
            self.events.extend_from_slice(&event);
            self.flush().await;
        }
    }

    /// The client gets what came before a failure, unless another engine is to give that.
    pub async fn salvage(&mut self) {
        if self.has_head() && !(self.can_move && self.trail.is_none()) {
            self.flush().await;
        }
    }

    pub async fn fail(&mut self, status: u16, error: Bytes) -> Update {
        if !self.has_head() {
            return self.job.judge_error(status, JSON.into(), error);
        }
        self.salvage().await;
        self.job.note_engine_error(status);
        let error = self.job.without_ticket(error);
        match status {
            408 | 429 | 503 if self.can_move => self.job.hand_back(),
            500.. if self.can_move => Update::Failed,
            _ => Update::RelayEnd([&b"event: error\n"[..], &data_event(&error)].concat().into()),
        }
    }
}
