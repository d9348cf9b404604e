//! The first router's part: it asks one cell after another, until one has finished the answer.
//!
//! No other router ever chooses where a request goes next, so none can go round in circles.

use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use memchr::memmem::rfind;
use quillpath_cells::{Bearing, Cells, Heartbeat, SILENCE, TICK, WINDOW_BYTES};
use quillpath_core::wire::{Forwarded, Incarnation, Itinerary, Progress, ReplyPart};
use quillpath_core::{DEADLINE, PROMISED_WAIT, Time};
use quillpath_node::clock;
use quillpath_node::http::Connection;
use quillpath_routing::{MAX_FAULTS, MOST_AGEING};
use tokio::time::{sleep, timeout};

use super::shortcut::{Passed, Shortcut};
use crate::Backend;
use crate::admission::account::Reservation;
use crate::admission::intake::Received;
use crate::answer::resume::last_id;
use crate::error::ApiError;
use crate::format::{Envelope, Shape, Sink};
use crate::generate::cached_in;
use crate::head::RequestHead;
use crate::metering::entry::CellTry;
use crate::metering::tally::Tally;
use crate::service::Service;
use quillpath_tenants::{Grant, Watch};

/// So many of a cell's routers are tried before the next cell.
const ROUTERS_TRIED: usize = 2;
/// A request that is not yet accepted is refused once it has left so many cells.
const CELLS_TRIED: usize = 3;

pub struct Journey<B> {
    service: Service<B>,
    cells: Arc<Cells>,
    connection: Arc<Connection>,
    room: Reservation,
    watch: Watch,
    grant: Arc<Grant>,
    path: String,
    head: RequestHead,
    body: Bytes,
    bearing: Bearing,
    /// The cell that is being asked, and its reply.
    cell: Arc<str>,
    reply: BoxStream<'static, ReplyPart>,
    /// The way past this journey, if that cell is this one.
    shortcut: Option<Arc<Shortcut>>,
    /// That of the other cell's router, until its response begins.
    heartbeat: Option<Heartbeat>,
    /// How many of its routers have failed.
    failures: usize,
    /// What the router that is being asked has last said.
    progress: Option<Box<Progress>>,
    /// The cell and bridges of each try whose router was lost. Each counts among its faults, since
    /// the request may have taken down a host that had both.
    lost_tries: Vec<(Arc<str>, Vec<Incarnation>)>,
    past: Itinerary,
    /// The cells that have named better ones. They are asked again if those fail.
    referrers: Vec<Arc<str>>,
    may_spill: bool,
    waiting_since: Time,
    /// The last piece of a stream that has gone to the client.
    sent: Option<Bytes>,
    /// The response's tokens to the end of that piece, if its home counts them.
    tokens_sent: Option<u32>,
    cached_tokens: Option<u32>,
    can_move: bool,
}

fn lost() -> ApiError {
    ApiError::unavailable("the cell that was answering is out of reach")
}

impl<B: Backend> Journey<B> {
    pub fn begin(
        (service, cells, connection): (Service<B>, Arc<Cells>, Arc<Connection>),
        path: String,
        head: RequestHead,
        Received { bytes: body, arrived, .. }: Received,
        bearing: Bearing,
        room: Reservation,
    ) -> Result<Self, ApiError> {
        let grant = head.grant()?.clone();
        let mut journey = Self {
            watch: head.watch(&service.api.tenants, &grant.tenant),
            // If no cell serves it, this one says why.
            cell: cells.home(&bearing, &[]).unwrap_or_else(|| cells.name().clone()),
            service,
            cells,
            connection,
            room,
            grant,
            path,
            head,
            body,
            bearing,
            reply: stream::empty().boxed(),
            shortcut: None,
            heartbeat: None,
            failures: 0,
            progress: None,
            tokens_sent: None,
            lost_tries: Vec::new(),
            past: Itinerary::default(),
            referrers: Vec::new(),
            may_spill: true,
            waiting_since: arrived,
            sent: None,
            cached_tokens: None,
            can_move: true,
        };
        journey.hold(0)?;
        if !journey.is_here() {
            let unread = journey.connection.take_unread().unwrap_or_default();
            journey.waiting_since = arrived.min(clock::now() - unread.min(MOST_AGEING));
        }
        journey.ask();
        Ok(journey)
    }

    fn is_here(&self) -> bool {
        self.cell == *self.cells.name()
    }

    /// Sets memory aside for the body, and for so much of the response or a window of it.
    pub fn hold(&mut self, response_bytes: usize) -> Result<(), ApiError> {
        let window = if self.is_here() { 0 } else { WINDOW_BYTES };
        self.room.keep(self.body.len() + response_bytes.max(window))
    }

    fn ask(&mut self) {
        let is_accepted = self.sent.is_some();
        if let Some(id) = self.sent.as_deref().and_then(last_id) {
            self.head.last_event_id = Some(id.into());
        }
        self.past.tokens = self.tokens_sent.filter(|_| is_accepted).unwrap_or(self.past.tokens);
        if self.failures > 0 || !self.past.failed.is_empty() || is_accepted {
            self.cells.retries.inc();
            self.past.retries += 1;
        }
        if let Some(Progress { spent, .. }) = self.progress.take().as_deref() {
            let all = &mut self.past.spent;
            all.is_admitted |= spent.is_admitted;
            all.faults = all.faults.max(spent.faults);
            all.tries = if spent.tries.computed > 0 { spent.tries } else { all.tries };
        }
        if self.failures == 0 {
            // What it has computed is in another cell.
            self.past.spent.tries = Default::default();
        }
        let request = Forwarded {
            cell: self.cell.clone(),
            tenant: self.grant.tenant.clone(),
            bounds: self.grant.bounds.clone(),
            key: self.head.key_hash(),
            path: self.path.clone(),
            headers: self.head.headers(),
            answer_id: self.head.answer_id,
            model: self.bearing.model.clone(),
            home_key: self.bearing.key,
            conversation: self.bearing.conversation.filter(|_| self.may_spill && !is_accepted),
            is_accepted,
            age: clock::now() - self.waiting_since,
            body: self.body.clone(),
            past: self.past.clone(),
            cached_tokens: self.cached_tokens.filter(|_| is_accepted),
            is_question: false,
            person: self.grant.person.clone(),
        };
        self.heartbeat = None;
        self.shortcut = self.head.outlet.clone().filter(|_| self.is_here()).map(Shortcut::to);
        let reply = match self.is_here() {
            true => Some(self.service.visit(
                &self.cells,
                request,
                Arc::default(),
                &self.connection,
                Some((self.grant.clone(), self.shortcut.clone())),
            )),
            false => self.cells.call(request, Some(self.failures)).map(|call| {
                self.heartbeat = (!is_accepted).then(|| call.heartbeat());
                call.sent_by(self.deadline()).boxed()
            }),
        };
        self.reply = reply.unwrap_or_else(|| stream::empty().boxed());
    }

    fn go_to(&mut self, cell: Arc<str>) {
        (self.cell, self.failures) = (cell, 0);
        self.ask();
    }

    /// Gives a head or a piece of a body. A second head takes back all that came before it.
    pub async fn next(&mut self) -> Result<ReplyPart, ApiError> {
        if self.sent.is_some() {
            self.waiting_since = clock::now();
        }
        loop {
            let part = match self.heartbeat.is_some() && self.progress.is_some() {
                true => Box::pin(self.part_in_time()).await?,
                false => self.part().await?,
            };
            if part == ReplyPart::Failed {
                Box::pin(self.count_lost_router()).await?;
            }
            match part {
                ReplyPart::Progress(progress) => {
                    // The home counts the way there and back, which a next try would add again.
                    self.waiting_since = self.waiting_since.max(clock::now() - progress.waited);
                    self.progress = Some(progress);
                    self.can_move &= !self.is_harmful();
                }
                ReplyPart::Head { status: 200, .. } if self.sent.is_some() => {
                    self.past.failed.clear()
                }
                ReplyPart::Head { .. } if self.sent.is_some() => Box::pin(self.recover()).await?,
                ReplyPart::Head { status, is_unfit, .. } if self.go_past(status, is_unfit) => {}
                // The cell that failed may be the one that suits it.
                ReplyPart::Head { is_unfit: true, .. } if !self.past.failed.is_empty() => {
                    return Err(lost());
                }
                ReplyPart::Head { status, headers, is_unfit } => {
                    (self.cached_tokens, self.heartbeat) = (cached_in(&headers), None);
                    return Ok(ReplyPart::Head { status, headers, is_unfit });
                }
                ReplyPart::Body { tokens, .. } => {
                    self.tokens_sent = tokens.map(|it| it.saturating_add(self.past.tokens));
                    return Ok(part);
                }
                ReplyPart::Elsewhere(cell) if std::mem::take(&mut self.may_spill) => {
                    let is_shunned =
                        self.past.failed.contains(&cell) || self.past.unfit.contains(&cell);
                    self.go_to(if is_shunned { self.cell.clone() } else { cell })
                }
                ReplyPart::InDoubt if !self.can_move => {}
                // Only one of its routers may be lost, and the cell still has the cache.
                ReplyPart::InDoubt if self.failures == 0 && self.cells.reaches(&self.cell) => {
                    self.failures += 1;
                    self.excuse_delay();
                    self.ask();
                }
                ReplyPart::InDoubt if self.leave() => {}
                ReplyPart::InDoubt if self.progress.is_some() && self.is_late() => {
                    return Err(lost());
                }
                ReplyPart::InDoubt | ReplyPart::Kept(_) | ReplyPart::Alive => {}
                ReplyPart::Failed | ReplyPart::Elsewhere(_) | ReplyPart::Lacks(_) => {
                    Box::pin(self.recover()).await?
                }
            }
        }
    }

    async fn part(&mut self) -> Result<ReplyPart, ApiError> {
        self.shortcut.iter().for_each(|it| it.open());
        let part = self.watch.run_until_cancelled(self.reply.next()).await;
        if let Some(Passed { bytes, tokens, at }) = self.shortcut.as_ref().and_then(|it| it.close())
        {
            self.tokens_sent = Some(tokens.saturating_add(self.past.tokens));
            (self.sent, self.waiting_since) = (Some(bytes.into()), at);
        }
        Ok(part.ok_or_else(ApiError::removed)?.unwrap_or(ReplyPart::Failed))
    }

    /// The home refuses at the deadline. If it has just fallen silent, the promise would be broken
    /// before it counted as lost, so in those last moments one missed probe is enough.
    async fn part_in_time(&mut self) -> Result<ReplyPart, ApiError> {
        while self.lateness() < PROMISED_WAIT - DEADLINE {
            let pause = (self.deadline() - clock::now()).max(TICK / 5);
            if let Ok(part) = timeout(pause, self.part()).await {
                return part;
            }
            if self.is_late() && self.heartbeat.as_ref().is_some_and(Heartbeat::is_missing) {
                return Err(lost());
            }
        }
        self.part().await
    }

    fn deadline(&self) -> Time {
        let extra = self.service.api.max_wait(&self.grant).saturating_sub(PROMISED_WAIT);
        self.waiting_since + DEADLINE + extra
    }

    fn lateness(&self) -> Duration {
        clock::now() - self.deadline()
    }

    /// Whether so many engines have failed at it that it may reach no other.
    fn is_harmful(&self) -> bool {
        self.progress.as_ref().is_some_and(|it| usize::from(it.spent.faults) >= MAX_FAULTS)
    }

    /// The home's router is lost. Fails if the request may now reach no other engine.
    async fn count_lost_router(&mut self) -> Result<(), ApiError> {
        let (lost_at, deadline, is_open) = (clock::now(), self.deadline(), self.sent.is_none());
        let progress = self.progress.as_mut().filter(|it| is_open && !it.bridges.is_empty());
        let Some(progress) = progress else { return Ok(()) };
        let others = usize::from(progress.spent.faults).saturating_sub(self.lost_tries.len());
        self.lost_tries.push((self.cell.clone(), std::mem::take(&mut progress.bridges)));
        // Other routers take a moment to miss a bridge that has died with this one.
        let mut pause = 2 * TICK;
        loop {
            let faults = others + self.lost_tries.len();
            // The next home cannot take a fault back, so even the first waits, if there is time.
            let until = match faults {
                MAX_FAULTS.. => deadline.min(lost_at + SILENCE),
                _ if self.cells.has_route(&self.cell) => {
                    (deadline - SILENCE).min(lost_at + SILENCE)
                }
                _ => (deadline - SILENCE).min(lost_at + SILENCE / 2),
            };
            if self.lost_tries.is_empty() || clock::now() >= until {
                (progress.spent.faults, self.past.spent.faults) = (faults as u8, faults as u8);
                return if faults < MAX_FAULTS { Ok(()) } else { Err(lost()) };
            }
            sleep(std::mem::replace(&mut pause, TICK).min(until - clock::now())).await;
            for (cell, bridges) in std::mem::take(&mut self.lost_tries) {
                let asking = self.cells.are_alive(&cell, &bridges);
                if timeout(deadline - clock::now(), asking).await != Ok(true) {
                    self.lost_tries.push((cell, bridges));
                }
            }
        }
    }

    fn is_late(&self) -> bool {
        !self.lateness().is_zero()
    }

    /// Leaves out of its wait the time for which this router stood still. A home that says nothing of
    /// a request's wait, and has kept it past its deadline, was computing it.
    fn excuse_delay(&mut self) {
        self.waiting_since = self.waiting_since.max(self.cells.awake_since());
        if self.sent.is_none() && self.progress.is_none() && self.lateness() > SILENCE {
            self.waiting_since = clock::now() - SILENCE;
        }
    }

    /// Asks another cell, if this is a refusal that another might not give.
    fn go_past(&mut self, status: u16, is_unfit: bool) -> bool {
        if status != 503 && !is_unfit || self.is_harmful() {
            return false;
        }
        let mut better_cells = Vec::new();
        if let Some(progress) = &mut self.progress {
            // A refusal is not counted against any limit.
            progress.spent.is_admitted = false;
            better_cells = std::mem::take(&mut progress.better_cells);
        }
        if is_unfit {
            let Some(next) = self.next_cell(&self.referrers) else { return false };
            self.past.unfit.push(self.cell.clone());
            self.go_to(next);
        } else if better_cells.is_empty() {
            return (self.past.failed.is_empty() || !self.is_late()) && self.leave();
        } else {
            self.follow(better_cells);
        }
        true
    }

    /// Goes to one of the `cells` that the home has named, or tells it that they are out of reach.
    fn follow(&mut self, cells: Vec<Arc<str>>) {
        self.may_spill = false;
        let Some(next) = self.cells.home_among(&self.bearing, &cells) else {
            self.past.failed.extend(cells);
            return self.ask();
        };
        // Two cells may each name the other for as long as news takes between them.
        match self.referrers.contains(&self.cell) {
            true => self.past.failed.push(self.cell.clone()),
            false => self.referrers.push(self.cell.clone()),
        }
        self.go_to(next);
    }

    /// The best cell that has not refused it, `besides` these.
    fn next_cell(&self, besides: &[Arc<str>]) -> Option<Arc<str>> {
        let shunned = [&self.past.failed, &self.past.unfit, besides, from_ref(&self.cell)].concat();
        self.cells.home(&self.bearing, &shunned)
    }

    /// Asks the next cell instead, if there is one.
    fn leave(&mut self) -> bool {
        self.excuse_delay();
        let Some(next) = self.next_cell(&[]) else { return false };
        self.past.failed.push(self.cell.clone());
        self.cells.moved_streams.inc_by(self.sent.is_some().into());
        self.go_to(next);
        true
    }

    /// Asks again, after a router has failed.
    async fn recover(&mut self) -> Result<(), ApiError> {
        let is_accepted = self.sent.is_some();
        self.failures += 1;
        self.excuse_delay();
        if !self.can_move || self.is_late() || !is_accepted && self.past.failed.len() >= CELLS_TRIED
        {
            return Err(lost());
        }
        if self.failures < ROUTERS_TRIED {
            self.ask();
        } else if !self.leave() {
            // With no other cell left, this one's routers get the tries that those would have had.
            if !is_accepted && self.past.retries as usize >= ROUTERS_TRIED * CELLS_TRIED {
                return Err(lost());
            }
            sleep(TICK).await;
            if is_accepted {
                self.past.failed.clear();
                self.go_to(self.cells.home(&self.bearing, &[]).unwrap_or(self.cell.clone()));
            } else {
                self.ask();
            }
        }
        Ok(())
    }

    fn next_try(&self) -> CellTry {
        let current = CellTry::of(&self.head, &self.past);
        CellTry { number: current.number + 1, ..current }
    }

    /// The account of this router's own refusal, whose line replaces those of the homes.
    pub fn last_try(self) -> Tally {
        let mut tally = Tally::open(&self.service, &self.path, "", &self.head);
        tally.note_try(self.next_try());
        tally
    }

    /// Logs how much of a stream its client has had, if a home may have counted more.
    pub async fn log_cut(&mut self) {
        let removal = self.watch.is_cancelled().then(|| ApiError::removed().cause());
        let Some(from_token) = self.tokens_sent else { return };
        let cut = CellTry { from_token, is_cut: true, ..self.next_try() };
        let model = self.bearing.model.as_deref();
        self.service.api.metering.report_cut(&self.path, &self.head, model, cut, removal).await;
    }

    pub fn note_sent(&mut self, piece: &Bytes) {
        if self.sent.replace(piece.clone()).is_none() && last_id(piece).is_none() {
            // An engine's answer does not repeat.
            (self.can_move, self.body) = (false, Bytes::new());
            _ = self.hold(0);
        }
    }

    /// The event that ends a stream which no cell can finish.
    pub fn last_event(&self, error: &ApiError) -> Bytes {
        const NUMBER: &[u8] = br#""sequence_number":"#;
        let sent = self.sent.as_deref().unwrap_or_default();
        let digits = rfind(sent, NUMBER).map(|at| &sent[at + NUMBER.len()..]);
        let number = digits.and_then(|it| it.split(|it| !it.is_ascii_digit()).next());
        let number = number.and_then(|it| str::from_utf8(it).ok()?.parse::<u32>().ok());

        let shape = Shape::ALL.into_iter().find(|it| it.path() == self.path);
        let mut format = shape.unwrap_or(Shape::Chat).format(Envelope::default());
        let mut out = Sink::default();
        format.skip(number.map_or(0, |it| it.saturating_add(1)));
        // The error must not be read as the rest of a half-sent event.
        format.fail(out.put(if sent.ends_with(b"\n\n") { "" } else { "\n\n" }), error);
        out.take()
    }
}
