//! The first router's part: it asks one cell after another, until one has finished the answer.
//!
//! No other router ever chooses where a request goes next, so none can go round in circles.

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use quillpath_core::wire::{Forwarded, ReplyPart, Stride};
use quillpath_core::{DEADLINE, Time};
use quillpath_node::clock;

use crate::passage::{Echo, Heard, Record};
use crate::{Answerer, Bearing, Cells, SILENCE, TICK, WINDOW_BYTES};

/// So many of a cell's routers are tried before the next cell.
const ROUTERS_TRIED: usize = 2;
/// A request that is not yet accepted is refused once it has left so many cells. An engine's stream
/// meets no more in all, since it may be what kills them.
const CELLS_TRIED: usize = 3;
const LAST_EVENT_ID: &str = "last-event-id";

type Reply = BoxStream<'static, ReplyPart>;

/// No cell can finish the answer.
pub struct Lost;

/// What the client has had.
enum Progress {
    Nothing,
    /// Events of a stand-in, which goes on from this id.
    Events(Vec<u8>),
    Engine(Box<Record>),
    /// A part of an engine's stream that no other could finish.
    Bound,
}

/// An engine's stream, while another router has yet to prove that it can go on.
struct Move {
    echo: Echo,
    /// The cell that was left in doubt, and its reply. The first of the two to go on has the stream.
    parked: Option<(Arc<str>, Reply)>,
}

pub struct Journey {
    cells: Arc<Cells>,
    answer_here: Answerer,
    /// As it was last sent.
    pub request: Forwarded,
    bearing: Bearing,
    reply: Reply,
    /// How many routers of the cell that is being asked have failed.
    failures: usize,
    shunned: Vec<Arc<str>>,
    /// How many of those have no engine that suits it.
    unfit: usize,
    pub waiting_since: Time,
    /// How much longer than usual its tenant may wait.
    extra_wait: Duration,
    progress: Progress,
    moving: Option<Box<Move>>,
    /// How many cells an engine's stream has left.
    moves: usize,
    left_at: Time,
    /// The first cell in which an engine failed with it. Its other routers may meet the same failure.
    blamed_in: Option<Arc<str>>,
    /// The router that is being asked has given it to the last engine that it may reach.
    is_at_last_engine: bool,
    /// That engine has failed too.
    is_spent: bool,
}

impl Journey {
    /// Sends nothing before [`ask`](Self::ask).
    pub fn new(
        cells: Arc<Cells>,
        mut request: Forwarded,
        extra_wait: Duration,
        answer_here: impl Fn(Forwarded) -> Reply + Send + Sync + 'static,
    ) -> Self {
        let (model, key) = (request.model.clone(), request.home_key);
        let bearing = Bearing { model, key, conversation: request.conversation };
        // If no cell serves it, this one says why.
        request.cell = cells.home(&bearing, &[]).unwrap_or_else(|| cells.name().clone());
        Self {
            cells,
            answer_here: Box::new(answer_here),
            waiting_since: clock::now() - request.age,
            request,
            bearing,
            reply: stream::empty().boxed(),
            failures: 0,
            shunned: Vec::new(),
            unfit: 0,
            extra_wait,
            progress: Progress::Nothing,
            moving: None,
            moves: 0,
            left_at: Time::ZERO,
            blamed_in: None,
            is_at_last_engine: false,
            is_spent: false,
        }
    }

    pub fn is_here(&self) -> bool {
        self.request.cell == *self.cells.name()
    }

    /// The memory that it takes, with so much of the response or a window of it.
    pub fn bytes_with(&self, response_bytes: usize) -> usize {
        let window = if self.is_here() { 0 } else { WINDOW_BYTES };
        let record = self.record().map_or(0, |it| it.bytes().next_power_of_two());
        self.request.body.len() + record + response_bytes.max(window)
    }

    fn record(&self) -> Option<&Record> {
        if let Progress::Engine(record) = &self.progress { Some(record) } else { None }
    }

    pub fn ask(&mut self) {
        if self.failures > 0 || !self.shunned.is_empty() {
            self.cells.retries.inc();
        }
        self.is_at_last_engine = false;
        let mut request = self.request.clone();
        request.is_blamed = self.blamed_in.as_ref().is_some_and(|it| *it != request.cell);
        request.age = clock::now() - self.waiting_since;
        request.cached_tokens.take_if(|_| !request.is_accepted);
        if let Progress::Events(id) = &self.progress {
            request.headers.retain(|(name, _)| name != LAST_EVENT_ID);
            request.headers.push((LAST_EVENT_ID.into(), id.clone().into()));
        } else if let Progress::Engine(record) = &self.progress {
            let parked = self.moving.take().and_then(|it| it.parked);
            self.moving = Some(Move { echo: record.echo(), parked }.into());
            request.begun = Some(record.begun.clone().into());
        }
        let reply = match self.is_here() {
            true => Some((self.answer_here)(request)),
            false => self
                .cells
                .call(request, Some(self.failures))
                .map(|it| it.sent_by(self.deadline()).boxed()),
        };
        self.reply = reply.unwrap_or_else(|| stream::empty().boxed());
    }

    fn go_to(&mut self, cell: Arc<str>) {
        (self.request.cell, self.failures) = (cell, 0);
        self.ask();
    }

    /// Gives a head or a piece of a body. A second head takes back all that came before it.
    pub async fn next(&mut self) -> Result<ReplyPart, Lost> {
        let is_accepted = self.request.is_accepted;
        if is_accepted {
            self.waiting_since = clock::now();
        }
        loop {
            let part = match self.moving {
                None => self.reply.next().await,
                Some(_) => Box::pin(self.follow_move()).await,
            };
            let part = part.unwrap_or(ReplyPart::Failed);
            self.blame(&part);
            match part {
                ReplyPart::Head { status: 200, .. } if is_accepted => self.shunned.clear(),
                ReplyPart::Head { .. } if is_accepted => Box::pin(self.recover()).await?,
                // Its last worker may have gone only just now.
                ReplyPart::Head { status: 503, .. } if self.failed_cells() == 0 && self.leave() => {
                }
                ReplyPart::Head { is_unfit: true, .. } if self.leave() => self.unfit += 1,
                // The cell that failed may be the one that suits it.
                ReplyPart::Head { is_unfit: true, .. } if self.failed_cells() > 0 => {
                    return Err(Lost);
                }
                part @ (ReplyPart::Head { .. } | ReplyPart::Body { .. }) => return Ok(part),
                ReplyPart::Elsewhere(cell) if self.request.conversation.take().is_some() => {
                    let is_shunned = self.shunned.contains(&cell);
                    self.go_to(if is_shunned { self.request.cell.clone() } else { cell })
                }
                ReplyPart::InDoubt | ReplyPart::NoWorkers => self.doubt(),
                ReplyPart::LastEngine => {}
                ReplyPart::Failed | ReplyPart::Elsewhere(_) => Box::pin(self.recover()).await?,
            }
        }
    }

    /// A request can kill engines, so their failures count against it in every cell. Routers' do not.
    fn blame(&mut self, part: &ReplyPart) {
        match part {
            ReplyPart::LastEngine => self.is_at_last_engine = true,
            ReplyPart::NoWorkers | ReplyPart::Head { status: 400.., .. }
                if self.is_at_last_engine =>
            {
                self.is_spent = true
            }
            ReplyPart::NoWorkers | ReplyPart::Head { status: 502 | 503, .. } => {}
            _ => return,
        }
        self.blamed_in.get_or_insert_with(|| self.request.cell.clone());
    }

    /// Gives the stream's next piece from whichever router has one first, or else the new one's trouble.
    async fn follow_move(&mut self) -> Option<ReplyPart> {
        let Move { echo, parked } = &mut **self.moving.as_mut()?;
        let piece = loop {
            tokio::select! {
                           biased;
                           old = async { parked.as_mut()?.1.next().await }, if parked.is_some() => match old {
                               Some(ReplyPart::InDoubt | ReplyPart::NoWorkers | ReplyPart::LastEngine) => {}
                               // A piece with no stride is only its router's word that it has given up.
                               Some(ReplyPart::Body { ref strides, .. }) if !strides.is_empty() => {
                                   (self.request.cell, self.reply) = parked.take()?;
                                   self.is_at_last_engine = false;
                                   break old;
                               }
                               _ => *parked = None,
                           },
                           new = self.reply.next() => match new? {
                               ReplyPart::Head { status: 200, .. } => {}
                               ReplyPart::Body { bytes, is_last, strides } => match echo.hear(&bytes, is_last) {
                                   Heard::Part => {}
                                   Heard::Right(at) if at == bytes.len() && strides.is_empty() && !is_last => {}
                                   Heard::Right(at) => {
                                       break Some(ReplyPart::Body { bytes: bytes.slice(at..), is_last, strides });
                                   }
                                   Heard::Wrong => return self.rule_out_cell(),
                               },
                               ReplyPart::Head { status: 502, .. } => {
            self.is_spent |= self.is_at_last_engine;
            return self.rule_out_cell(); }
                               trouble => return Some(trouble),
                           },
                       }
        };
        self.moving = None;
        piece
    }

    /// Its engines cannot go on, whichever router asks them.
    fn rule_out_cell(&mut self) -> Option<ReplyPart> {
        self.failures = ROUTERS_TRIED;
        None
    }

    fn can_move(&self) -> bool {
        match &self.progress {
            _ if self.is_spent => false,
            Progress::Nothing | Progress::Events(_) => true,
            Progress::Engine(record) => !record.begun.trail.is_empty(),
            Progress::Bound => false,
        }
    }

    fn doubt(&mut self) {
        if !self.can_move() {
            return;
        }
        let left = (self.request.cell.clone(), replace(&mut self.reply, stream::empty().boxed()));
        let was_moving = self.moving.is_some();
        // Only one of its routers may be lost, and the cell still has the cache.
        if self.failures == 0 && self.cells.reaches(&left.0) {
            self.failures += 1;
            self.excuse_compute();
            self.ask();
        } else if !self.leave() {
            self.reply = left.1;
            return;
        }
        if let Some(moving) = self.moving.as_mut().filter(|_| !was_moving) {
            moving.parked = Some(left);
        }
    }

    fn failed_cells(&self) -> usize {
        self.shunned.len().saturating_sub(self.unfit)
    }

    fn deadline(&self) -> Time {
        self.waiting_since + DEADLINE + self.extra_wait
    }

    fn lateness(&self) -> Duration {
        clock::now() - self.deadline()
    }

    /// A cell that has kept a request past its deadline was computing it, which is no waiting.
    fn excuse_compute(&mut self) {
        if !self.request.is_accepted && self.lateness() > SILENCE {
            self.waiting_since = clock::now() - SILENCE;
        }
    }

    /// Asks the next cell instead, if there is one.
    fn leave(&mut self) -> bool {
        let shunned = Vec::from_iter(self.shunned.iter().chain([&self.request.cell]).cloned());
        let next = self.cells.home(&self.bearing, &shunned);
        let may_leave = !self.is_spent && self.moves + 1 < CELLS_TRIED;
        let Some(next) = next.filter(|_| may_leave) else { return false };
        (self.shunned, self.left_at) = (shunned, clock::now());
        self.moves += usize::from(self.record().is_some());
        self.cells.moved_streams.inc_by(self.request.is_accepted.into());
        self.excuse_compute();
        self.go_to(next);
        true
    }

    /// Asks again, after a router has failed.
    async fn recover(&mut self) -> Result<(), Lost> {
        self.failures += 1;
        self.excuse_compute();
        if !self.can_move()
            || !self.lateness().is_zero()
            || !self.request.is_accepted && self.failed_cells() >= CELLS_TRIED
        {
            return self.go_back();
        }
        if self.failures < ROUTERS_TRIED {
            self.ask();
        } else if !self.leave() {
            if !matches!(self.progress, Progress::Events(_)) {
                return self.go_back();
            }
            tokio::time::sleep(TICK).await;
            self.shunned.clear();
            self.go_to(self.cells.home(&self.bearing, &[]).unwrap_or(self.request.cell.clone()));
        }
        Ok(())
    }

    /// The last hope of an engine's stream is the cell that it left in doubt.
    fn go_back(&mut self) -> Result<(), Lost> {
        let (cell, reply) = self.moving.take().and_then(|it| it.parked).ok_or(Lost)?;
        self.shunned.push(replace(&mut self.request.cell, cell));
        (self.reply, self.is_at_last_engine) = (reply, false);
        Ok(())
    }

    /// Notes a piece of a stream that goes to the client. `last_id` finds that of a stand-in's events.
    pub fn note_sent(
        &mut self,
        piece: &[u8],
        strides: Vec<Stride>,
        last_id: impl Fn(&[u8]) -> Option<&[u8]>,
    ) {
        if let Progress::Nothing = self.progress {
            (self.request.is_accepted, self.request.conversation) = (true, None);
            self.progress = match last_id(piece) {
                Some(_) => Progress::Events(Vec::new()),
                None => Progress::Engine(Box::default()),
            };
        }
        if let Progress::Events(id) = &mut self.progress {
            last_id(piece).inspect(|it| (**it).clone_into(id));
        } else if let Progress::Engine(record) = &mut self.progress {
            self.failures = 0;
            // For a moment, a dead cell seems to be in reach through the others.
            if !self.shunned.is_empty() && clock::now() - self.left_at > SILENCE {
                self.shunned.clear();
            }
            if !record.add(piece, strides) {
                self.stay();
            }
        }
    }

    /// Binds an engine's stream to its cell, which frees the memory that a move would need.
    pub fn stay(&mut self) {
        if self.record().is_some() {
            (self.progress, self.request.body) = (Progress::Bound, Default::default());
        }
    }
}
