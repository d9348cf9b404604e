//! One request's account, from its head to its last byte.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hyper::Response;
use quillpath_core::ledger::Sense;
use quillpath_core::quota::Measure;
use quillpath_core::wire::{EngineUsage, TokenSources};
use quillpath_core::{Tenant, Time, names};
use quillpath_tenants::Watch;
use quillpath_trace::Trace;
use tokio::time::timeout;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::Metering;
use super::batches::DoubtfulBatch;
use super::entry::{CELL_LINK_LOST, CellTry, Entry, time_now};
use super::meter::Meter;
use super::prompt::PromptCount;
use super::streamed::{StreamedText, has_token};
use crate::admission::account::Reservation;
use crate::body::{END_BYTES, long_json};
use crate::error::{ApiError, Dialect};
use crate::head::{Pass, RequestHead};
use crate::service::Service;
use crate::{Answer, Dispatched, Observer, Outcome, Reply, Request, Served, Start};
use quillpath_directory::quota::Permit;
use quillpath_node::clock;
use quillpath_node::http::Outlet;

/// How long an answer's end waits for the last count of a worker that the request has left.
const REPORT_TIME: Duration = Duration::from_millis(100);
/// Tokens that are counted within this time may reach the client together.
const BURST: Duration = Duration::from_millis(100);

/// Reports a request's end when dropped, so that one whose client leaves is counted too.
pub struct Tally {
    observer: Arc<dyn Observer>,
    metering: Arc<Metering>,
    dialect: Dialect,
    tenant: Option<Tenant>,
    pass: Pass,
    /// Only the router that has its client's connection sees what has been written.
    pub outlet: Option<Outlet>,
    /// Another router has counted it as a request.
    was_admitted: bool,
    job: Option<Dispatched>,
    began: Option<Time>,
    /// Kept until an engine has given its own counts.
    unserved: Option<Start>,
    pub outcome: Outcome,
    pub prompt: PromptCount,
    /// A router that stops waits for the token.
    meter: Option<(Meter, TaskTrackerToken)>,
    output_tokens: u32,
    /// Those of an engine's stream: its last running count, and one for each event since.
    events: u32,
    running: Option<EngineUsage>,
    /// Only for a request that has a meter, and until its engine has given its own count.
    pub streamed: Option<Box<StreamedText>>,
    /// The tokens at which an engine would cut its answers short.
    pub most_output: u32,
    /// When the body's last byte was read.
    arrived: Time,
    /// When the last two bursts of tokens began, if it has a permit.
    bursts: [Time; 2],
    /// Only if there is a log or a trace.
    entry: Option<Box<Entry>>,
    /// These are held here because a tally lasts exactly as long as its request.
    pub room: Option<Reservation>,
    pub watch: Option<Watch>,
    pub permits: Vec<Permit>,
    pub batch: Option<DoubtfulBatch>,
}

fn millis_since(time: Time) -> f64 {
    (clock::now() - time).as_micros() as f64 / 1000.0
}

impl Tally {
    pub fn open<B>(service: &Service<B>, path: &str, suffix: &str, head: &RequestHead) -> Self {
        service.observer.received();
        let metering = service.api.metering.clone();
        let entry = metering.entry([path, suffix], head);
        let meter = entry.as_ref().map(|it| Meter::of(it.trace.clone()));
        Self {
            observer: service.observer.clone(),
            meter: meter.map(|it| (it, metering.unsettled.token())),
            metering,
            dialect: head.dialect,
            tenant: head.tenant().ok().cloned(),
            pass: head.pass(&service.api.tenants),
            outlet: head.outlet.clone().filter(|_| head.visit.is_none()),
            was_admitted: head.was_admitted(),
            job: None,
            began: None,
            unserved: None,
            outcome: Outcome::Cancelled,
            prompt: PromptCount::default(),
            output_tokens: 0,
            events: 0,
            running: None,
            streamed: None,
            most_output: u32::MAX,
            arrived: clock::now(),
            bursts: [Time::ZERO; 2],
            entry: entry.map(Box::new),
            room: None,
            watch: None,
            permits: Vec::new(),
            batch: None,
        }
    }

    /// The request's meter, if its tenant `has_limits` or there is a log.
    pub fn meter(&mut self, has_limits: bool) -> Option<Meter> {
        if has_limits {
            self.meter.get_or_insert_with(|| (Meter::default(), self.metering.unsettled.token()));
        }
        self.meter.as_ref().map(|(meter, _)| meter.clone())
    }

    pub async fn unless_removed<T>(&self, work: impl Future<Output = T>) -> Result<T, ApiError> {
        let Some(watch) = &self.watch else { return Ok(work.await) };
        watch.run_until_cancelled(work).await.ok_or_else(ApiError::removed)
    }

    /// To be called between pieces of a long answer.
    pub async fn give_way(&self) -> Result<(), ApiError> {
        let Some(room) = &self.room else { return Ok(()) };
        self.unless_removed(room.account.turns.writing.give_way()).await
    }

    pub fn hold_more(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.room.as_mut().map_or(Ok(()), |room| room.hold_more(bytes))
    }

    /// Its key may have moved to another tenant while its body came.
    fn serve_as(&mut self, tenant: &Tenant) {
        if self.tenant.as_ref().is_some_and(|it| it.as_str() != tenant.as_str()) {
            self.entry.iter_mut().for_each(|entry| entry.pass_to(tenant));
            self.tenant = Some(tenant.clone());
        }
    }

    /// Takes the client's name for its own user.
    pub fn note_user(&mut self, user: Option<String>) {
        if let Some(entry) = &mut self.entry {
            entry.user = user;
        }
    }

    /// The request is ready for a worker.
    pub fn prepared(&mut self, arrived: Time, served: &names::Served, session: Option<String>) {
        self.arrived = arrived;
        if let Some(entry) = &mut self.entry {
            entry.session_name = entry.session_name.take().or(session);
            let model =
                if served.sense == Sense::Adapter { &*served.name } else { &served.model.name };
            (entry.model, entry.router_ms) = (Some(model.into()), Some(millis_since(arrived)));
            entry.trace.iter().for_each(Trace::prepared);
        }
    }

    pub fn sent(&mut self, request: &Request, likely_tokens: u32) {
        self.serve_as(&request.namespace.tenant);
        if let Some((meter, _)) = self.meter.as_ref().filter(|_| request.model.is_engine()) {
            meter.expect_races();
        }
        self.observer.sent(self.job.insert(Dispatched::of(request, likely_tokens)));
    }

    pub fn began(&mut self, answer: &impl Answer) {
        let (prompt, sources) = (&mut self.prompt, answer.sources());
        (prompt.sources, prompt.announced) = (sources, sources.computed);
        let start = Start::of(answer);
        (prompt.earlier, self.began) = (answer.earlier_tries(), Some(start.at));
        self.charge_prompt();
        if let Some(job) = &mut self.job {
            job.version = answer.version().map(Box::from);
            self.prompt.is_predicted = job.model.is_engine();
            self.observer.began(job, self.unserved.insert(start));
            if !self.prompt.is_predicted {
                self.served();
            }
        }
        if let Some(entry) = &mut self.entry {
            entry.worker = Some(answer.worker().to_owned());
            entry.first_token_ms = Some(millis_since(self.arrived));
            entry.trace.iter().for_each(Trace::began);
        }
    }

    fn served(&mut self) {
        if let (Some(job), Some(start)) = (&self.job, self.unserved.take()) {
            self.observer.served(&Served { job, start, sources: self.prompt.sources });
        }
    }

    /// One account has no room for it, so the others are charged nothing.
    pub fn withdraw(&mut self) {
        self.permits.drain(..).for_each(|mut permit| permit.refund());
    }

    fn charge_prompt(&mut self) {
        for permit in &mut self.permits {
            permit.charge(Measure::ComputedTokens, self.prompt.sources.computed.into());
        }
    }

    /// Takes an engine's counts up to the end of a piece, unless they are of an earlier one.
    pub fn take_running_counts(&mut self, usage: EngineUsage) -> bool {
        let are_new = self.running.replace(usage) != Some(usage);
        if are_new {
            self.prompt.guess.iter_mut().for_each(|guess| guess.correct(usage.prompt));
            self.events = usage.completion;
            self.count_output(self.events);
        }
        are_new
    }

    /// Counts an event of an engine's stream, in case the client leaves before the end.
    pub fn count_event(&mut self, json: &[u8]) {
        self.events += u32::from(has_token(json));
        let tokens = self.streamed.as_mut().map_or(0, |text| text.read(json));
        self.count_output(self.events.max(tokens.min(self.most_output)));
        // If the stream is cut on its way, its bill is the count that came with its last piece.
        if let Some((visit, text)) = self.pass.visit.as_ref().zip(self.streamed.as_mut()) {
            visit.output_tokens.fetch_max(text.so_far().min(self.most_output), Relaxed);
        }
    }

    fn count_last_text(&mut self) {
        if let Some(text) = self.streamed.take() {
            self.count_output(self.output_tokens.max(text.total().min(self.most_output)));
        }
    }

    /// `tokens` is how many this response has had in all.
    pub fn count_output(&mut self, tokens: u32) {
        let is_more = std::mem::replace(&mut self.output_tokens, tokens) < tokens;
        self.pass.visit.iter().for_each(|it| it.output_tokens.store(tokens, Relaxed));
        if self.permits.is_empty() {
            return;
        }
        let now = clock::now();
        if is_more && now - self.bursts[1] >= BURST {
            self.bursts = [self.bursts[1], now];
        }
        self.permits.iter_mut().for_each(|permit| permit.note_output(tokens));
    }

    /// The same for a resumed stream that has repeated its start.
    pub fn count_whole_output(&mut self, tokens: u32) {
        self.entry.iter_mut().flat_map(|it| &mut it.cell_try).for_each(|it| it.from_token = 0);
        self.count_output(tokens);
    }

    /// An engine's own counts replace the router's estimates.
    pub fn correct(&mut self, usage: EngineUsage) {
        self.prompt.correct(usage);
        self.charge_prompt();
        self.streamed = None;
        if let Some(room) = &self.room {
            room.account.note_answer(usage.completion, self.most_output);
        }
        self.count_output(usage.completion);
    }

    /// Ends the request. The response's last bytes are sent after this.
    pub async fn record(&mut self, outcome: Outcome) {
        self.write_line(outcome).await;
        self.make_room().await;
    }

    /// Like [`Self::record`], for a request that stays open until its client takes the end of `body`.
    pub async fn answer(mut self, outcome: Outcome, body: impl Into<Bytes>) -> Response<Reply> {
        let body: Bytes = body.into();
        // All of a short one is its end, and so leaves in one write with its head.
        if body.len() <= END_BYTES || outcome != Outcome::Answered || self.outlet.is_none() {
            self.write_line(outcome).await;
            return long_json(body, async move { self.make_room().await });
        }
        long_json(body, async move {
            self.written().await;
            self.record(outcome).await;
        })
    }

    /// Waits until all of the response so far is in its client's socket. A client that does not take it
    /// has not been answered.
    pub async fn written(&self) {
        if let Some(outlet) = &self.outlet {
            outlet.written().await;
        }
    }

    /// So that a client which has had its answer is not refused because of it.
    async fn make_room(&mut self) {
        self.close_permit();
        let since = self.waiting_since();
        if !self.permits.is_empty() {
            join_all(self.permits.iter_mut().map(|permit| permit.announce_room(since))).await;
        }
    }

    /// When the wait began that the response's last bytes end, and that has a deadline.
    fn waiting_since(&self) -> Time {
        let has_no_deadline = self.outcome == Outcome::Answered
            && self.output_tokens > 1
            && self.job.as_ref().is_some_and(|job| !job.shows_first_token);
        if has_no_deadline { clock::now() } else { self.arrived.max(self.bursts[0]) }
    }

    fn close_permit(&mut self) {
        let was_refused = self.forget_if_refused();
        let Some((meter, _)) = &self.meter else { return };
        // Nobody knows how far an engine had got with a whole answer, so its estimate stands.
        let is_unseen =
            self.job.as_ref().is_some_and(|job| job.model.is_engine() && !job.shows_first_token);
        for permit in &mut self.permits {
            permit.close();
            permit.charge(Measure::Requests, (!was_refused && !self.was_admitted).into());
            if !(is_unseen && self.outcome == Outcome::Cancelled && self.output_tokens == 0) {
                permit.charge(Measure::OutputTokens, self.output_tokens.into());
            }
            if meter.is_settled() && !self.prompt.needs_engine(meter) {
                permit.charge(Measure::ComputedTokens, self.prompt.total(meter).computed.into());
            }
        }
    }

    /// So that no client has an answer which the log of a killed router lacks.
    async fn write_line(&mut self, outcome: Outcome) {
        self.outcome = outcome;
        self.count_last_text();
        let Some(meter) = self.meter(false).filter(|_| self.entry.is_some()) else { return };
        if !meter.is_settled() {
            _ = timeout(REPORT_TIME, meter.settled()).await;
        }
        self.forget_if_refused();
        self.prompt.ask_engine(&meter).await;
        self.add_line(&meter).await;
    }

    /// An error's line waits for its workers' last counts, which a silent one can put off for longer
    /// than the router lives. Only the tenant's limits hear of a count that comes after this.
    async fn write_line_if_unreported(&mut self) {
        let is_logged = self.entry.is_some() && !self.is_referred();
        if let Some(meter) = self.meter(false).filter(|it| is_logged && !it.is_settled())
            && timeout(REPORT_TIME, meter.settled()).await.is_err()
        {
            self.count_last_text();
            self.forget_if_refused();
            self.add_line(&meter).await;
        }
    }

    async fn add_line(&mut self, meter: &Meter) {
        let prompt_tokens = self.prompt.total(meter);
        if let Some(entry) = self.finished_entry() {
            self.metering.report(entry, prompt_tokens);
        }
        if let Some(log) = &self.metering.log {
            log.flush().await;
        }
    }

    /// Like [`Self::record`], for a stream that ends with an error event.
    pub async fn record_failure(&mut self, cause: &'static str) {
        self.note_cause(cause);
        self.record(Outcome::Failed).await;
    }

    pub fn note_try(&mut self, cell_try: CellTry) {
        self.entry.iter_mut().for_each(|entry| entry.cell_try = Some(cell_try));
    }

    pub fn note_cause(&mut self, cause: &'static str) {
        self.entry.iter_mut().for_each(|entry| entry.cause = Some(cause));
    }

    /// Says whether it was. It is then not charged for output, or for a mere prediction.
    fn forget_if_refused(&mut self) -> bool {
        let was_refused =
            matches!(self.outcome, Outcome::Busy | Outcome::NoWorker | Outcome::Invalid);
        if was_refused {
            self.output_tokens = 0;
        }
        if was_refused && self.prompt.is_predicted {
            self.prompt.sources = TokenSources::default();
        }
        was_refused
    }

    /// Whether another cell is to answer it, so that its client sees no refusal.
    fn is_referred(&self) -> bool {
        self.outcome == Outcome::NoWorker
            && self.pass.visit.as_ref().is_some_and(|it| it.is_referred())
    }

    pub async fn refuse(mut self, error: ApiError) -> Response<Reply> {
        self.outcome = error.outcome();
        if !self.is_referred() {
            error.refusal.inspect(|refusal| self.observer.refused(refusal.kind));
        }
        self.note_cause(error.cause());
        self.write_line_if_unreported().await;
        // A refusal must not be late, and tells its client to wait anyway.
        if error.refusal.is_none() {
            self.make_room().await;
        }
        error.response(self.dialect)
    }

    /// All of the request's line but its prompt tokens.
    fn finished_entry(&mut self) -> Option<Entry> {
        let mut entry = *self.entry.take()?;
        entry.time = time_now();
        (entry.outcome, entry.output_tokens) = (self.outcome, self.output_tokens);
        entry.total_ms = millis_since(self.arrived);
        entry.story = entry.trace.as_ref().map(Trace::stop);
        entry.version = self.job.as_ref().and_then(|job| job.version.as_deref().map(String::from));
        Some(entry)
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        if self.outcome == Outcome::Cancelled && self.metering.closing.is_cancelled() {
            self.outcome = Outcome::Failed;
            self.note_cause("router_stopped");
        }
        // The first router of a fleet may hear of it first, and let go of the request.
        if self.outcome == Outcome::Cancelled
            && (self.watch.as_ref().is_some_and(|it| it.is_cancelled())
                || self.tenant.as_ref().is_some_and(|it| !self.pass.admits_to(it)))
        {
            self.outcome = Outcome::Failed;
            self.note_cause(ApiError::removed().cause());
        }
        if self.outcome == Outcome::Cancelled
            && self.pass.visit.as_ref().is_some_and(|it| it.reach.is_cut_off())
        {
            self.outcome = Outcome::Failed;
            self.note_cause(CELL_LINK_LOST);
        }
        self.count_last_text();
        let was_refused = self.forget_if_refused();
        if !was_refused {
            self.served();
        }
        if let Some(job) = &mut self.job {
            let has_left = self.outcome == Outcome::Cancelled && self.began.is_none();
            job.left_after = has_left.then(|| clock::now() - job.arrived);
            job.streamed_for =
                self.began.filter(|_| job.shows_first_token).map(|at| clock::now() - at);
        }
        let (tenant, job) = (self.tenant.as_ref(), self.job.as_ref());
        if self.is_referred() {
            self.observer.referred(job);
            self.entry = None;
        } else {
            self.observer.ended(tenant, job, self.outcome, self.output_tokens);
        }

        self.close_permit();
        let Some((meter, _unsettled)) = self.meter.take() else { return };
        let mut permits = std::mem::take(&mut self.permits);
        let line = self.finished_entry().map(|entry| (entry, self.metering.clone()));
        let mut prompt = std::mem::take(&mut self.prompt);
        let settle = move |prompt_tokens: TokenSources| {
            for permit in &mut permits {
                permit.charge(Measure::ComputedTokens, prompt_tokens.computed.into());
            }
            if let Some((entry, metering)) = line {
                metering.report(entry, prompt_tokens);
            }
        };
        if meter.is_settled() && !prompt.needs_engine(&meter) {
            return settle(prompt.total(&meter));
        }
        let closed = self.metering.closed.clone();
        self.metering.unsettled.spawn(async move {
            closed.run_until_cancelled(meter.settled()).await;
            closed.run_until_cancelled(prompt.ask_engine(&meter)).await;
            settle(prompt.total(&meter));
        });
    }
}
