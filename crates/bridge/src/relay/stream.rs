//! Passing an engine's stream on, without what only the bridge has asked for.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use hyper::Response;
use quillpath_caller::{Event, Events, Reply};
use quillpath_core::stop::StopScanner;
use quillpath_core::wire::Update;
use quillpath_node::clock::{self, now};
use quillpath_splice::{Chunk, Mould, Planner, Prompt, Seam, prompt_ids};
use tokio::time::{Instant, sleep, timeout};

use super::body::{Outgoing, named_error, streamed_error, with_trailing_fields};
use super::caller::Caller;
use super::cut::meets_stop;
use super::ending::{Aborted, Choices, says_nothing};
use super::outbox::Outbox;
use super::replies::content_type;
use super::{Counted, Forecast, RelayJob};
use crate::engine::Usage;

/// The end of a moved answer waits so long for its exact count of reasoning, which may need a seat.
const RECOUNT_TIME: Duration = Duration::from_secs(5);

pub(super) struct Stream<'a> {
    job: &'a RelayJob,
    forecast: Forecast,
    request: Outgoing,
    outbox: Outbox<'a>,
    /// Only if another engine began the answer.
    seam: Option<Box<(Seam, Planner<Caller<'a>>)>>,
    scanner: Option<StopScanner>,
    choices: Choices,
    usage: Option<Counted>,
    /// The event that ended the answer, while the next may have fields that belong in it.
    last_chunk: Option<Bytes>,
    /// Of the latest event, if others like it need only be passed on.
    mould: Option<Mould>,
}

/// Why no more events are read.
enum Ending {
    Done,
    /// This event completes a stop string that the engine does not know.
    Cut(Bytes),
    Error(u16, Bytes),
}

impl RelayJob {
    /// Returns the job's last update, which it has not sent.
    pub(super) async fn relay_stream(
        &self,
        response: Response<Reply>,
        forecast: Forecast,
        request: Outgoing,
    ) -> anyhow::Result<Update> {
        let mut outbox = Outbox::new(self, content_type(&response), forecast);
        outbox.trail = request.tracing.map(|it| self.new_trail(it));
        let events = Events::new(response);
        Stream::new(self, forecast, request, outbox, None).relay(None, events).await
    }
}

impl<'a> Stream<'a> {
    pub fn new(
        job: &'a RelayJob,
        forecast: Forecast,
        request: Outgoing,
        outbox: Outbox<'a>,
        seam: Option<Box<(Seam, Planner<Caller<'a>>)>>,
    ) -> Self {
        let stops = Some(&job.relay.cut_at).filter(|it| !it.is_empty());
        let choices = Choices::expecting(request.answers);
        let (scanner, (usage, last_chunk)) =
            (stops.cloned().map(StopScanner::new), Default::default());
        Self {
            job,
            forecast,
            request,
            outbox,
            seam,
            scanner,
            choices,
            usage,
            last_chunk,
            mould: None,
        }
    }

    /// Passes on any `first` event and the others. Returns the job's last update.
    pub async fn relay(
        mut self,
        first: Option<Bytes>,
        mut events: Events,
    ) -> anyhow::Result<Update> {
        let job = self.job;
        match self.read(first, &mut events).await {
            Ok(Ending::Done) => {
                job.release_slot().await;
                let end = self.outbox.end(b"[DONE]");
                // A continuation's counts are not those of what this engine did.
                job.review(self.usage.as_ref().filter(|_| self.seam.is_none()), self.forecast);
                self.usage.inspect(|usage| job.send_usage(usage, self.forecast));
                _ = timeout(Duration::from_millis(100), events.finish()).await;
                Ok(end)
            }
            Ok(Ending::Cut(data)) => {
                self.outbox.await_end();
                job.hang_up(events).await;
                job.release_slot().await;
                Ok(self.outbox.end(&data))
            }
            Ok(Ending::Error(status, error)) => Ok(self.outbox.fail(status, error).await),
            Err(error) => {
                self.outbox.salvage().await;
                match error.downcast_ref() {
                    Some(Aborted::OnPurpose) if self.outbox.may_go_elsewhere() => Ok(job.aborted()),
                    _ => Err(error),
                }
            }
        }
    }

    async fn read(
        &mut self,
        mut first: Option<Bytes>,
        events: &mut Events,
    ) -> anyhow::Result<Ending> {
        let (mut timer, mut timed) = (pin!(sleep(Duration::ZERO)), None);
        // While the socket is quiet: when it is next drawn, and whether that has just been done.
        let (mut draw_at, mut has_drawn) = (None, false);
        loop {
            let now = now();
            if let Some(mould) = &self.mould {
                events.skim(|bytes| self.outbox.put_like(now, mould, bytes));
            }
            if !has_drawn && self.outbox.due.is_some_and(|due| due <= now) {
                self.outbox.flush().await;
                continue;
            }
            let Some(event) = first.take().map(Event::Data).or_else(|| events.at_hand()) else {
                if std::mem::take(&mut has_drawn) {
                    draw_at =
                        self.outbox.may_rest_until(now).filter(|_| !self.choices.have_finished());
                    events.set_quiet(draw_at.is_some())?;
                    if self.outbox.due.is_some() {
                        self.outbox.flush().await;
                    }
                }
                let due = self.outbox.due.or(draw_at);
                if let Some(due) = due.filter(|_| std::mem::replace(&mut timed, due) != due) {
                    timer.as_mut().reset(Instant::now() + (due - clock::now()));
                }
                tokio::select! {
                    biased;
                    () = &mut timer, if due.is_some() => {
                        (timed, has_drawn) = (None, true);
                        events.draw()?;
                    }
                    read = events.read() => read?,
                }
                continue;
            };
            match event {
                Event::Data(data) if let Some(stops) = &mut self.request.stops => {
                    let settled = Box::pin(stops.pass(self.job, data)).await?;
                    if settled.is_empty() {
                        self.outbox.step(now);
                    }
                    for data in settled {
                        if let Some(ending) = self.take(data).await? {
                            return Ok(ending);
                        }
                    }
                }
                Event::Data(data) => {
                    if let Some(ending) = self.take(data).await? {
                        return Ok(ending);
                    }
                }
                Event::Error(data) => {
                    self.release_last_chunk(None);
                    let (status, error) = named_error(data);
                    return Ok(Ending::Error(status, error));
                }
                Event::KeepAlive(_) if self.choices.have_finished() => {}
                Event::KeepAlive(event) => self.outbox.keep_alive(event).await,
            }
        }
    }

    fn release_last_chunk(&mut self, usage: Option<&[u8]>) {
        if let Some(chunk) = self.last_chunk.take() {
            match usage {
                Some(it) => self.outbox.append(&with_trailing_fields(&chunk, it).unwrap_or(chunk)),
                // More answers may follow than the request seemed to ask for.
                None => self.outbox.put(now(), &chunk),
            }
        }
    }

    /// Notes which prompt the stream's first event names, and takes that out.
    fn take_prompt(&mut self, data: &mut Bytes) {
        let Some(trail) = self.outbox.trail.as_mut().filter(|it| !it.has_begun()) else { return };
        let (job, list) = (self.job, prompt_ids(data));
        let prompt = list.clone().map(|it| Prompt::of_json(&data[it]));
        if let Some((hiding, list)) = self.request.tracing.and_then(|it| it.hiding).zip(list) {
            *data = hiding.apply(data, list);
        }
        let cached = job.relay.earlier.saving(job.saving(self.forecast)(job.cached(self.forecast)));
        trail.begin(&Chunk::read(data), prompt, (cached, job.relay.prompt_tokens));
        prompt.inspect(|_| job.learn_sampling());
    }

    /// Takes an event's data.
    async fn take(&mut self, mut data: Bytes) -> anyhow::Result<Option<Ending>> {
        let (job, now) = (self.job, now());
        if let Some(status) = streamed_error(&data) {
            self.release_last_chunk(None);
            return Ok(Some(Ending::Error(status, data)));
        }
        data = job.hide_ticket(data);
        if let Some((seam, _)) = self.seam.as_deref_mut() {
            data = seam.mend(data);
        }
        self.take_prompt(&mut data);
        let chunk = Chunk::read(&data);
        self.choices.take(&chunk, &data)?;
        self.outbox.step(now);
        let has_usage = chunk.usage.is_some();
        self.outbox.trail.iter_mut().for_each(|it| it.add(&chunk));
        let Outgoing { wants_usage, tracing, truncation, calls, running, stops, .. } =
            &mut self.request;
        let hiding = tracing.and_then(|it| it.hiding);
        let is_watched = self.seam.is_some()
            || self.choices.have_finished()
            || self.scanner.is_some()
            || stops.is_some()
            || truncation.is_some()
            || calls.is_some();
        self.mould = if is_watched { None } else { Mould::of(&chunk, &data, hiding) };
        if let Some((hiding, list)) = hiding.zip(chunk.ids_in(&data)) {
            if chunk.has_only_ids(&data) {
                return Ok(None);
            }
            data = hiding.apply(&data, list);
        }
        if let Some((seam, planner)) = self.seam.as_deref_mut()
            && self.choices.have_finished()
            && *wants_usage
        {
            self.outbox.trail.take().into_iter().for_each(|it| planner.finish(it));
            // The count that it has is close, and no reason to lose a whole answer.
            let recounting = Box::pin(timeout(RECOUNT_TIME, seam.recount(data.clone(), planner)));
            if let Ok(Ok(exact)) = recounting.await {
                data = exact;
            }
        }
        let mut running = running.as_mut().filter(|_| has_usage);
        if let Some(running) = &mut running {
            // The router takes counts to cover all events that come with them.
            let is_news = running.read(&data) || self.outbox.counts.is_some();
            self.outbox.counts = is_news.then(|| running.total());
        }
        if let Some(truncation) = truncation {
            data = match truncation.check_event(data) {
                Ok(data) => data,
                Err(error) => return Ok(Some(Ending::Error(400, error))),
            };
        }
        if let Some(running) = running {
            data = running.hide(data);
        }
        if let Some(watch) = calls {
            data = job.settle_calls(data, watch).await?;
        }
        let (wants_usage, usage) = (*wants_usage, has_usage.then(|| Usage::find(&data)).flatten());
        self.release_last_chunk(usage.as_ref().map(|_| &data[..]));
        if data == "[DONE]" {
            return Ok(Some(Ending::Done));
        }
        if let Some(scanner) = &mut self.scanner
            && meets_stop(scanner, &serde_json::from_slice(&data).unwrap_or_default())
        {
            return Ok(Some(Ending::Cut(data)));
        }
        let has_finished = self.choices.have_finished();
        self.usage = usage.as_ref().map(Counted::of).or(self.usage.take());
        match usage {
            Some(usage) if usage.stands_alone() && !wants_usage => {}
            Some(usage) if self.seam.is_none() && job.may_hit_own_work(self.forecast) => {
                self.outbox.put(now, &job.corrector(self.forecast)(&usage));
            }
            None if !wants_usage && has_finished => self.last_chunk = Some(data),
            _ if !self.outbox.has_said() && says_nothing(&data) => self.outbox.hold(&data),
            _ => self.outbox.put(now, &data),
        }
        if has_finished {
            job.release_slot().await;
            self.outbox.await_end();
        }
        Ok(None)
    }
}
