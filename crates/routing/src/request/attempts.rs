//! A request's open attempts, and the commands with which its driver follows them.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Route;
use quillpath_core::Time;
use quillpath_core::wire::{KvTicket, Leg, Plan, Slot};

/// A request is at no more than so many workers besides the one that it asked last.
pub(super) const MOST_SPARES: usize = 3;

/// Names one attempt among those of one request. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttemptId(u32);

/// What a driver is to do at the workers. Each `Start` is followed by one `Cancel` or `Forget`, and
/// no command names the attempt after that.
#[derive(Debug)]
pub enum Command {
    Start(AttemptId, Route),
    /// Send the worker the prompt from this block on, and then any ping.
    SendPrompt(AttemptId, usize, Option<Time>),
    SendPlan(AttemptId, Plan),
    SendTicket(AttemptId, Option<Box<KvTicket>>),
    /// Have this worker free the blocks of a ticket that will not be used.
    Release(Slot, Box<KvTicket>),
    /// What the client gets comes from this attempt, beginning with this step's output.
    Choose(AttemptId),
    /// Its worker may still have the job.
    Cancel(AttemptId),
    /// Its worker has ended the job.
    Forget(AttemptId),
    /// For the metrics.
    Count(AttemptError),
}

/// Why a request looked beyond an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptError {
    Refused,
    Failed,
    Silent,
    Slow,
    /// The deadline came first.
    Late,
    LinkLost,
    Unread,
}

impl AttemptError {
    pub const ALL: [Self; 7] = [
        Self::Refused,
        Self::Failed,
        Self::Silent,
        Self::Slow,
        Self::Late,
        Self::LinkLost,
        Self::Unread,
    ];

    pub fn name(self) -> &'static str {
        ["refused", "failed", "silent", "slow", "late", "link_lost", "unread"][self as usize]
    }
}

/// What becomes of the lead when another attempt takes its place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Ends,
    Spare,
    Rival,
    Parked,
}

pub(super) struct Attempt {
    pub id: AttemptId,
    pub slot: Slot,
    pub leg: Leg,
    pub started: Time,
    pub heard: Time,
    /// See [`Route::service_s`].
    pub service_s: f32,
    /// The block from which the worker wants the prompt, while that waits for the window.
    pub owed_from: Option<usize>,
    /// A move from its worker must do without the blocks that are there.
    pub is_doubted: bool,
    /// It is a prefiller's, whose engine had finished with the prompt when it was lost.
    pub is_done: bool,
    /// The worker's count of the time that was the job's own.
    pub own: Duration,
    /// It is an unstreamed one at an engine, which shows nothing until it ends.
    pub is_hidden: bool,
    /// When such an answer's own time last grew, as it does from its start while the engine shows life.
    pub seen_running: Option<Time>,
    /// A pause of the router, which is set aside if the answer turns out to have begun.
    pub paused: Duration,
    /// The time to decode each token, once the first has come, and how much of the next one's has
    /// been set aside.
    pub token_time: Option<Duration>,
    pub decoded: Duration,
    /// It is a spare that [races](super::hedging) the lead.
    pub is_rival: bool,
    /// The own time that others in the race have earned, and it has not.
    behind: Duration,
    /// The number of its next token, and of the one by which it should be ahead in the race.
    pub next_token: u32,
    pub wins_by: u32,
    /// By when the worker should have all that was sent to it.
    pub delivered_by: Time,
}

impl Attempt {
    /// Takes a report of the job's own time, and returns how much more is to be set aside.
    pub fn report(&mut self, now: Time, own: Duration) -> Duration {
        let more = own.saturating_sub(self.own);
        self.own += more;
        if self.is_hidden && !more.is_zero() {
            self.seen_running = Some(now);
            return more + std::mem::take(&mut self.paused);
        }
        more
    }

    /// Its first tokens have come, after the client was `given` so many.
    pub fn begin(&mut self, token_time: Duration, given: u32) {
        // One that is a quarter faster catches up in five times the gap.
        self.wins_by = given + 5 * (given - self.next_token) + 16;
        (self.token_time, self.decoded) = (Some(token_time), Duration::ZERO);
    }

    /// An unstreamed answer that has begun is as far along as a stream with its head.
    pub fn may_run(&self) -> bool {
        self.is_hidden && !self.own.is_zero()
    }
}

/// A place that has been booked for an attempt.
pub(super) struct Booking {
    pub route: Route,
    pub at: Time,
    pub delivered_by: Time,
    pub is_hidden: bool,
    pub next_token: u32,
}

/// The *lead* is the attempt that the request's timers follow. The *spares* are earlier ones, whose
/// workers have stalled and may yet answer. The first to answer is the lead from then on.
#[derive(Default)]
pub(super) struct Attempts {
    /// Whoever takes it out must put it back or [end](Self::end) it.
    pub lead: Option<Attempt>,
    /// The one that an engine's stream is [moving](super::moving) from.
    pub parked: Option<Attempt>,
    /// The prefiller, while its request is [with a decoder](super::splitting).
    pub source: Option<Attempt>,
    /// Oldest first.
    spares: Vec<Attempt>,
    chosen: Option<AttemptId>,
    started: u32,
    commands: VecDeque<Command>,
}

impl Attempts {
    pub fn iter(&self) -> impl Iterator<Item = &Attempt> {
        self.lead.iter().chain(&self.spares)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Attempt> {
        self.lead.iter_mut().chain(&mut self.spares)
    }

    pub fn get_mut(&mut self, id: AttemptId) -> Option<&mut Attempt> {
        self.iter_mut().find(|it| it.id == id)
    }

    pub fn spares(&self) -> &[Attempt] {
        &self.spares
    }

    pub fn is_lead(&self, id: AttemptId) -> bool {
        self.lead.as_ref().is_some_and(|it| it.id == id)
    }

    pub fn lead_slot(&self) -> Option<Slot> {
        self.lead.as_ref().map(|it| it.slot)
    }

    pub fn command(&mut self, command: Command) {
        self.commands.push_back(command);
    }

    pub fn next_command(&mut self) -> Option<Command> {
        self.commands.pop_front()
    }

    /// Whether an attempt is about to start, for a client that has had nothing yet.
    pub fn is_starting_afresh(&self) -> bool {
        self.chosen.is_none() && self.commands.iter().any(|it| matches!(it, Command::Start(..)))
    }

    /// Starts the lead.
    pub fn start(&mut self, booking: Booking) {
        assert!(self.lead.is_none(), "the last lead would be left open");
        let Booking { route, at, delivered_by, is_hidden, next_token } = booking;
        let id = AttemptId(self.started);
        self.started += 1;
        self.lead = Some(Attempt {
            id,
            slot: route.slot,
            leg: route.leg,
            started: at,
            heard: at,
            service_s: route.service_s,
            owed_from: None,
            is_doubted: false,
            is_done: false,
            own: Duration::ZERO,
            is_hidden,
            seen_running: None,
            paused: Duration::ZERO,
            token_time: None,
            decoded: Duration::ZERO,
            is_rival: false,
            behind: Duration::ZERO,
            next_token,
            wins_by: u32::MAX,
            delivered_by,
        });
        self.command(Command::Start(id, route));
    }

    /// Leaves the request without a lead.
    pub fn give_up_lead(&mut self, error: AttemptError, fate: Fate) {
        match (self.lead.take(), fate) {
            (Some(lead), Fate::Ends) => self.end(lead, error),
            (Some(lead), Fate::Spare | Fate::Rival) => {
                self.command(Command::Count(error));
                self.spares.push(Attempt { is_rival: fate == Fate::Rival, ..lead });
            }
            (Some(lead), Fate::Parked) => {
                self.command(Command::Count(error));
                self.parked = Some(lead);
            }
            (None, _) => {}
        }
    }

    pub fn end(&mut self, attempt: Attempt, error: AttemptError) {
        self.command(Command::Count(error));
        match error {
            AttemptError::Refused => self.command(Command::Forget(attempt.id)),
            _ => self.cancel(attempt),
        }
    }

    /// One whose `Start` the driver has yet to see is withdrawn.
    fn cancel(&mut self, attempt: Attempt) {
        let is_its_start = |it: &Command| matches!(it, Command::Start(id, _) if *id == attempt.id);
        match self.commands.iter().position(is_its_start) {
            Some(at) => _ = self.commands.remove(at),
            None => self.command(Command::Cancel(attempt.id)),
        }
    }

    fn take_spare(&mut self, id: AttemptId) -> Option<Attempt> {
        self.spares.extract_if(.., |it| it.id == id).next()
    }

    /// Makes a spare the lead, and cancels any other lead.
    pub fn promote(&mut self, id: AttemptId) {
        let spare = self.take_spare(id);
        std::mem::replace(&mut self.lead, spare).into_iter().for_each(|it| self.cancel(it));
    }

    pub fn cancel_spare(&mut self, id: AttemptId) {
        self.take_spare(id).into_iter().for_each(|it| self.cancel(it));
    }

    pub fn cancel_spares(&mut self) {
        while let Some(spare) = self.spares.pop() {
            self.cancel(spare);
        }
    }

    /// A spare that does not race takes over with its next token, so it must never be behind the client.
    pub fn cancel_silent_spares(&mut self) {
        while let Some(spare) = self.spares.iter().find(|it| !it.is_rival) {
            self.cancel_spare(spare.id);
        }
    }

    pub fn cancel_parked(&mut self) {
        self.parked.take().into_iter().for_each(|it| self.cancel(it));
    }

    pub fn cancel_source(&mut self) {
        self.source.take().into_iter().for_each(|it| self.cancel(it));
    }

    /// Makes the source the lead again, and cancels any other lead.
    pub fn return_to_source(&mut self) {
        let decoder = std::mem::replace(&mut self.lead, self.source.take());
        decoder.into_iter().for_each(|it| self.cancel(it));
    }

    pub fn cancel_all(&mut self) {
        self.cancel_source();
        self.cancel_parked();
        self.lead.take().into_iter().for_each(|it| self.cancel(it));
        self.cancel_spares();
    }

    pub fn is_rival(&self, id: AttemptId) -> bool {
        self.spares.iter().any(|it| it.id == id && it.is_rival)
    }

    /// The part of an attempt's new own time that puts the deadline off. Rivals compute the same prompt
    /// side by side, and earn that time once.
    pub fn earn_once(&mut self, id: AttemptId, more: Duration) -> Duration {
        let is_race = self.spares.iter().any(|it| it.is_rival);
        let Some(own) = self.get_mut(id).filter(|_| is_race) else { return more };
        let earned = more.saturating_sub(own.behind);
        own.behind = own.behind.saturating_sub(more);
        for other in self.iter_mut().filter(|it| it.id != id) {
            other.behind += earned;
        }
        earned
    }

    /// The lead has given the client something.
    pub fn choose_lead(&mut self) {
        self.lead.as_ref().map(|it| it.id).into_iter().for_each(|id| self.choose(id));
    }

    pub fn choose(&mut self, id: AttemptId) {
        if self.chosen.replace(id) != Some(id) {
            self.command(Command::Choose(id));
        }
    }

    /// The answer is complete, so the lead's worker has ended the job.
    pub fn finish(&mut self) {
        self.commands.extend(self.lead.take().map(|it| Command::Forget(it.id)));
        self.cancel_source();
        self.cancel_parked();
        self.cancel_spares();
    }
}
