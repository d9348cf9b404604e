//! One request's life in a router: placing it, following its worker, failing over and giving up.
//!
//! The request owns its attempts, and its driver only keeps a job for each [`AttemptId`].
//!
//! 1. Call [`Request::step`] with [`Input::Timer`] to begin, at [`Request::wake_at`], and once the
//!    request [is called](Request::is_called). Call it too with all news of any open attempt.
//! 2. Carry out every [`Request::next_command`].
//! 3. Pass the step's [`Output`] to the client.
//!
//! The request is over after [`Output::Refuse`] or [`Request::abandon`], or once
//! [`Request::is_finished`]. Its commands have then closed every attempt.

mod attempts;
mod bypass;
mod engine;
mod hedging;
mod moving;
mod pauses;
mod placing;
mod splitting;

pub use quillpath_core::{DEADLINE, PROMISED_WAIT};
use std::ops::Range;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;

use self::attempts::{Attempt, Attempts, Fate};
pub use self::attempts::{AttemptError, AttemptId, Command};
pub use self::bypass::Bypass;
use self::moving::Journey;
use self::splitting::Split;
use super::{Obstacle, Pool, Query};
use crate::admission::{Share, Ticket};
use quillpath_core::model::OutputToken;
use quillpath_core::names::Needs;
use quillpath_core::scheduler::Priority;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{
    EngineResponse, EngineUsage, PROGRESS_INTERVAL, Rank, TokenSources, Update,
};
use quillpath_core::{BLOCK_TOKENS, Time};

/// A job that shows no sign of life for this long moves to a healthy worker, and after twice as
/// long to any.
const SILENCE: Duration = PROGRESS_INTERVAL.saturating_mul(4);
/// A request that so many workers have failed at may be what breaks them, and reaches no other.
pub const MAX_FAULTS: usize = 2;

/// What the router knows at the moment of a step.
pub trait Surroundings {
    fn now(&self) -> Time;

    /// The latest time for which the router itself stood still.
    fn stall(&self, now: Time) -> Range<Time>;

    /// Looks this request's prompt up, in the pool of its model.
    fn query<T>(&mut self, ask: impl FnOnce(&Pool, &Query<'_>) -> T) -> T;

    /// Whether the request's key still admits it. A router may hear of a purge or a hand-over only
    /// as a worker links.
    fn is_admitted(&self) -> bool {
        true
    }

    /// Whether the attempt's bridge has said that it gives its engine the request. It says so first.
    fn has_reached_engine(&self, _: AttemptId) -> bool {
        false
    }

    /// Until when a bridge of the request's model, whose link has broken, may be on its way back.
    fn bridge_due(&self) -> Time {
        Time::ZERO
    }

    /// Whether the attempt's worker has no link just now.
    fn is_unlinked(&self, _: AttemptId) -> bool {
        false
    }

    /// Whether the attempt ended without a link, and that very bridge is back with a sound engine.
    fn has_come_back(&self, _: AttemptId) -> bool {
        false
    }

    /// When the attempt's worker last took bytes from its link, if an order of the attempt has been
    /// waiting for that since the last call.
    fn order_moved_at(&mut self, _: AttemptId) -> Option<Time> {
        None
    }

    /// How late such an order is, if it has outlasted `patience` or endangers the `deadline`.
    fn order_lateness(
        &self,
        _: AttemptId,
        _patience: Duration,
        _deadline: Time,
    ) -> Option<Duration> {
        None
    }
}

pub enum Input {
    Timer,
    Update(AttemptId, Update),
    /// Its bridge has linked again, in this slot, and goes on where it was.
    Relinked(AttemptId, Slot),
    /// Its bridge has no link, and is late with a new one. It may yet come.
    Overdue(AttemptId),
    LinkLost(AttemptId),
    /// The client left so much unread that the attempt was dropped.
    Overrun(AttemptId),
}

impl Input {
    fn attempt(&self) -> Option<AttemptId> {
        match *self {
            Self::Timer => None,
            Self::Update(id, _)
            | Self::Relinked(id, _)
            | Self::Overdue(id)
            | Self::LinkLost(id)
            | Self::Overrun(id) => Some(id),
        }
    }
}

/// What the client is to be sent.
pub enum Output {
    /// The [head](Request::head) of an engine's stream.
    Begin,
    /// These, after the [head](Request::head) if they are the first.
    Tokens(Vec<OutputToken>),
    Relayed(Bytes),
    Refuse(Refusal),
}

/// Why a request ends without its answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refusal {
    /// It was still held at the door when its deadline came.
    Held(Obstacle),
    /// It had to wait during an overload that its tenant has a large part in.
    Shed(Obstacle),
    /// Workers took it, and did not answer in time.
    Late,
    /// An engine's stream broke off, and no other engine would repeat it.
    Broken,
    /// The same, because its client left too much of it unread.
    Unread,
    /// Workers keep failing at it.
    Harmful,
}

/// What a request asks of the fleet, besides its prompt.
pub struct Demands {
    pub rank: Rank,
    pub share: Share,
    /// How much longer than the usual deadline its tenant may wait. It is then never shed either.
    pub extra_wait: Duration,
    /// The answer's tokens that are wanted.
    pub output: Range<u32>,
    pub is_streamed: bool,
    /// What an engine must offer to answer it.
    pub needs: Option<Needs>,
}

/// What is known once the answer has begun.
pub struct AnswerHead {
    pub sources: TokenSources,
    /// The status and content type of an engine's response.
    pub relay: Option<(u16, String)>,
}

pub struct Request {
    /// Its `output` is what is still owed, so a later attempt goes on where the last ended.
    demands: Demands,
    /// The class of its tenant's new requests.
    own_priority: Priority,
    /// Taken at the first step.
    ticket: Option<Ticket>,
    head: Option<AnswerHead>,
    attempts: Attempts,
    /// The engines that have turned it down, and what the last one said.
    declined_by: Vec<Slot>,
    excuse: Option<EngineResponse>,
    /// The request's arrival or the client's latest token, moved on by the request's own work. The
    /// one deadline follows from it.
    waiting_since: Time,
    /// When the router last woke from a stall.
    woke: Time,
    /// The same for a stall in which workers may have been given up.
    slept_until: Option<Time>,
    /// Its client has had a part of the answer before.
    is_resumed: bool,
    /// When its lead's bridge last linked again.
    relinked: Time,
    /// Its deadline was put off for a stall, and no worker has reported time of its own since.
    was_spared: bool,
    /// The router kept it from the door, and it has had no token since.
    is_belated: bool,
    /// What held it when it last looked for a worker, and when it is to look again.
    obstacle: Option<Obstacle>,
    retry_at: Time,
    /// Since the last token: how often the job was handed back, the workers to avoid, and those of
    /// them that failed at it.
    refusals: u32,
    failed: Vec<Slot>,
    faults: Vec<Slot>,
    /// The attempts whose bridges lost their links while the engine had it.
    cut_off: Vec<(AttemptId, Slot)>,
    /// How many engines failed at it in other cells.
    faults_elsewhere: usize,
    /// The worker that has just handed it back on the widest terms. It is passed over once, and so
    /// are all that have room only if the blocks that they hold are pinned already.
    full: Option<Slot>,
    journey: Journey,
    split: Split,
    is_stranded: bool,
    usage: Option<EngineUsage>,
}

impl Request {
    pub fn new(arrived: Time, demands: Demands) -> Self {
        let (ticket, head, attempts, woke, obstacle) = Default::default();
        let (retry_at, refusals, failed, faults, full, is_stranded, usage) = Default::default();
        let waiting_since = arrived;
        Self {
            own_priority: demands.share.priority.max(Priority::Interactive),
            demands,
            ticket,
            head,
            attempts,
            declined_by: Vec::new(),
            excuse: None,
            waiting_since,
            woke,
            slept_until: None,
            is_resumed: false,
            relinked: Time::ZERO,
            was_spared: false,
            is_belated: false,
            obstacle,
            retry_at,
            refusals,
            failed,
            faults,
            cut_off: Vec::new(),
            faults_elsewhere: 0,
            full,
            journey: Journey::default(),
            split: Split::default(),
            is_stranded,
            usage,
        }
    }

    /// For a request at which so many engines have failed in other cells. It gets at least one more.
    pub fn after_faults(self, count: usize) -> Self {
        Self { faults_elsewhere: count.min(MAX_FAULTS - 1), ..self }
    }

    /// For a stream that its client may be resuming.
    pub fn resuming(self, is_resumed: bool) -> Self {
        Self { is_resumed, ..self }
    }

    /// How many engines have failed at it.
    pub fn fault_count(&self) -> usize {
        self.faults.len() + self.faults_elsewhere
    }

    /// What that count would be if it left for another cell at this `input`. `None` if it must stay,
    /// as it does with an engine that works.
    pub fn faults_on_leaving(&self, input: &Input, router: &impl Surroundings) -> Option<usize> {
        let may_be_cause = match *input {
            Input::Timer if self.wake_at() <= router.now() => true,
            Input::Overdue(_) => true,
            Input::Update(_, Update::Stalled { may_be_cause }) => may_be_cause,
            Input::Update(_, Update::Lagging(_)) => false,
            _ => return None,
        };
        let is_blamed = may_be_cause && self.may_have_killed_lead(router);
        let count = self.fault_count() + usize::from(is_blamed);
        (self.head.is_none() && count < MAX_FAULTS).then_some(count)
    }

    /// Its arrival or its latest token, moved on by the time that was its own.
    pub fn waiting_since(&self) -> Time {
        self.waiting_since
    }

    pub fn output(&self) -> Range<u32> {
        self.demands.output.clone()
    }

    /// That of its model's name, if engines serve it.
    pub fn window(&self) -> Option<u32> {
        self.demands.needs.as_ref()?.window()
    }

    pub fn head(&self) -> Option<&AnswerHead> {
        self.head.as_ref()
    }

    /// An engine's own counts, once its answer has ended.
    pub fn usage(&self) -> Option<EngineUsage> {
        self.usage
    }

    pub fn is_finished(&self) -> bool {
        self.demands.output.is_empty() && self.head.is_some()
    }

    /// The client has taken tokens, and wants more. Until then it may see none, if the answer is
    /// unstreamed or they may begin a stop string, so all its waits share one deadline.
    pub fn delivered(&mut self, now: Time) {
        (self.waiting_since, self.demands.share.priority) = (now, Priority::Accepted);
    }

    pub fn next_command(&mut self) -> Option<Command> {
        self.attempts.next_command()
    }

    /// The client has left.
    pub fn abandon(&mut self) {
        self.attempts.cancel_all();
    }

    pub fn wake_at(&self) -> Time {
        let next = match &self.attempts.lead {
            Some(_) if self.is_bound_to_engine() => self.deadline(),
            Some(it) if it.owed_from.is_none() => self.retry_at.max(it.heard + SILENCE),
            _ => self.retry_at,
        };
        next.min(self.deadline())
    }

    /// Whether its turn in line has come. If not, `waker` is woken when it does.
    pub fn is_called(&mut self, waker: &Waker) -> bool {
        let in_line = self.ticket.as_ref().filter(|_| self.obstacle.is_some());
        let is_called = in_line.is_some_and(|ticket| ticket.is_called(waker));
        self.retry_at = if is_called { Time::ZERO } else { self.retry_at };
        // A call that the next step would ignore must not keep its caller from sleeping.
        is_called && self.wake_at() == Time::ZERO
    }

    /// Whether it waits for the window to place it, and has not been called. Its timer then needs no
    /// lookup.
    pub fn is_in_line(&self) -> bool {
        self.obstacle == Some(Obstacle::Network)
            && self.attempts.lead.is_none()
            && self.retry_at != Time::ZERO
    }

    /// Whether it waits for a better lookup than its last.
    pub fn awaits_credit(&self) -> bool {
        self.obstacle == Some(Obstacle::Credit)
    }

    /// Whether a step with this input may look for a worker. The updates of a job that is going well
    /// never do, and nor does news of a spare.
    pub fn may_route(&self, input: &Input) -> bool {
        use Update::{Began, Progress, RelayBody, RelayEnd, RelayHead, RelayUsage, Tokens};
        match input {
            Input::Relinked(..) => false,
            Input::Update(_, Update::RelayTraced { .. } | Update::NeedTicket) => false,
            Input::Update(_, Progress(_) | Began { .. } | Tokens(_)) => false,
            Input::Update(_, RelayHead { .. } | RelayBody(_) | RelayUsage(_) | RelayEnd(_)) => {
                false
            }
            Input::Update(_, Update::Failed | Update::EngineError(_)) if self.can_fall_back() => {
                false
            }
            _ => input.attempt().is_none_or(|id| self.attempts.is_lead(id)),
        }
    }

    #[must_use]
    pub fn step(&mut self, input: Input, router: &mut impl Surroundings) -> Option<Output> {
        let rival = input.attempt().filter(|&id| self.attempts.is_rival(id));
        let output = self.react(input, router);
        self.settle_split();
        let output = match output {
            Some(Output::Refuse(cause)) if self.is_movable() && cause != Refusal::Unread => {
                Output::Refuse(Refusal::Broken)
            }
            // A router that cannot reach its workers says so, whatever else that has led to. Its
            // client can then go to another at once.
            Some(Output::Refuse(Refusal::Held(_) | Refusal::Shed(_) | Refusal::Late))
                if !placing::is_in_reach(router) =>
            {
                Output::Refuse(Refusal::Held(Obstacle::NoWorker))
            }
            Some(Output::Refuse(refusal)) => self.explain(refusal),
            Some(output) => output,
            None if self.attempts.is_starting_afresh() && !router.is_admitted() => {
                Output::Refuse(Refusal::Held(Obstacle::NoWorker))
            }
            None => return None,
        };
        if let Output::Refuse(_) = output {
            self.attempts.cancel_all();
        } else {
            match rival {
                Some(id) => self.attempts.choose(id),
                None => self.attempts.choose_lead(),
            }
            if self.is_finished() {
                self.attempts.finish();
            }
        }
        Some(output)
    }

    fn react(&mut self, mut input: Input, router: &mut impl Surroundings) -> Option<Output> {
        let now = router.now();
        // The worker could not have answered while an order was on its way to it.
        if let Some(lead) = &mut self.attempts.lead
            && let Some(moved_at) = router.order_moved_at(lead.id)
        {
            lead.heard = lead.heard.max(moved_at);
        }
        self.note_stall(router.stall(now), router);
        if self.may_route(&input) {
            self.review_cuts(router);
        }
        if self.split.concerns(&input) {
            input = match self.follow_split(input, router) {
                Ok(output) => return output,
                Err(input) => input,
            };
        }
        if let Some(id) = input.attempt().filter(|&id| !self.attempts.is_lead(id)) {
            if self.attempts.is_rival(id) {
                return self.take_from_rival(id, input, now);
            }
            self.take_from_spare(now, id, &input);
            self.attempts.is_lead(id).then_some(())?;
        }
        let steered = if self.is_movable() { self.steer(input, router) } else { Err(input) };
        let input = match steered {
            Ok(output) => return output,
            Err(input) => input,
        };
        match input {
            Input::Timer => self.take_timer(now, router),
            Input::LinkLost(_) | Input::Update(_, Update::Lost) => self.lost(router),
            Input::Update(_, update) => self.take_update(update, router),
            Input::Relinked(_, slot) => {
                self.relinked = now;
                self.attempts.lead.iter_mut().for_each(|it| (it.slot, it.heard) = (slot, now));
                None
            }
            Input::Overdue(_) if self.is_bound_to_engine() => None,
            Input::Overdue(_) => {
                self.leave_overdue(router);
                None
            }
            Input::Overrun(_) => self.retry(AttemptError::Unread, router),
        }
    }

    fn take_timer(&mut self, now: Time, router: &mut impl Surroundings) -> Option<Output> {
        if now < self.wake_at() {
            self.leave_slow_link(router);
            return None;
        }
        match self.attempts.lead {
            _ if now >= self.deadline() => self.retry(AttemptError::Late, router),
            Some(Attempt { owed_from: Some(from), .. }) => self.resend(from, router),
            Some(_) => self.leave_silent(router),
            None if self.is_in_line() => self.stay_in_line(router),
            None => self.place(router),
        }
    }

    /// Takes an update of the lead's.
    fn take_update(&mut self, update: Update, router: &mut impl Surroundings) -> Option<Output> {
        match update {
            Update::Failed | Update::EngineError(_) if self.can_fall_back() => {
                self.fall_back(router.now())
            }
            Update::Lagging(left) => self.leave_slow(left, router),
            Update::Overtaken(wait) => self.leave_queue(wait, router),
            Update::Stalled { may_be_cause } => self.stalled(may_be_cause, router),
            Update::EngineError(response) => return self.erred(response, router),
            Update::Declined(response) => return self.declined(response, router),
            _ => {
                return self.take(update, router).unwrap_or_else(|error| self.retry(error, router));
            }
        }
        None
    }

    fn due(&self) -> Time {
        self.waiting_since + DEADLINE + self.demands.extra_wait
    }

    /// An unstreamed answer keeps whatever little time its wait has left it, so one that runs is
    /// given the usual silence for its next report.
    pub fn deadline(&self) -> Time {
        let due = self.due();
        let seen = self.attempts.iter().filter_map(|it| it.seen_running).max();
        seen.map_or(due, |seen| due.max(seen + SILENCE))
    }

    /// New requests yield to a stranded answer, so only one that never yields itself can be that.
    fn set_stranded(&mut self, is_stranded: bool) {
        let is_stranded = is_stranded && self.demands.share.priority == Priority::Accepted;
        if std::mem::replace(&mut self.is_stranded, is_stranded) != is_stranded {
            let deadline = is_stranded.then(|| self.deadline() - self.demands.extra_wait);
            self.ticket.iter().for_each(|ticket| ticket.set_stranded(deadline));
        }
    }

    /// An engine would not repeat its answer exactly, so nobody else can finish a stream with no trail.
    fn is_bound_to_engine(&self) -> bool {
        self.is_engine_stream() && !self.is_movable()
    }

    fn is_engine_stream(&self) -> bool {
        self.demands.is_streamed && self.head.as_ref().is_some_and(|head| head.relay.is_some())
    }

    /// Sets aside time that was the request's own, though never more than has passed.
    fn allow(&mut self, now: Time, own: Duration) {
        self.waiting_since += own.min(now - self.waiting_since);
    }

    fn take(
        &mut self,
        update: Update,
        router: &mut impl Surroundings,
    ) -> Result<Option<Output>, AttemptError> {
        let now = router.now();
        let is_alone = self.attempts.spares().is_empty();
        let Some(attempt) = &mut self.attempts.lead else { return Ok(None) };
        let silence = now - std::mem::replace(&mut attempt.heard, now);
        let (id, slot, has_tokens) = (attempt.id, attempt.slot, attempt.token_time.is_some());
        if matches!(update, Update::Refused(_)) && attempt.is_hidden && is_alone {
            // An unstreamed request that is handed back had no seat after all.
            self.waiting_since = self.waiting_since - attempt.own;
        }
        if let Update::Progress(own) | Update::Began { own, .. } = update {
            let more = attempt.report(now, own);
            let decoded = silence.min(attempt.token_time.unwrap_or_default() - attempt.decoded);
            attempt.decoded += decoded;
            let earned = self.attempts.earn_once(id, more);
            self.allow(now, earned + decoded);
            // It is first in its worker's queue, so there is nothing left to yield to it.
            if self.is_stranded && placing::is_in_reach(router) {
                self.set_stranded(false);
            }
            if !more.is_zero() {
                self.was_spared = false;
                // An engine's unstreamed answer shows in no other way.
                self.ticket.iter().for_each(|ticket| ticket.seated(now));
            }
        }
        if let Update::Began { .. } | Update::RelayHead { .. } = update {
            // A bridge waits only briefly for a prompt, and has gone on without it.
            if self.attempts.lead.as_mut().and_then(|it| it.owed_from.take()).is_some() {
                self.obstacle = None;
                self.ticket.iter().for_each(|ticket| ticket.step_aside(now));
            }
            self.ticket.iter().for_each(|ticket| ticket.seated(now));
        }
        let is_unseated = self.attempts.iter().all(|it| it.is_hidden && it.own.is_zero());
        let is_relayed = self.head.as_ref().is_some_and(|head| head.relay.is_some());
        Ok(match update {
            Update::Progress(_)
                if is_unseated
                    && self.ticket.as_ref().is_some_and(|it| it.is_shed_unseated(now)) =>
            {
                Some(Output::Refuse(Refusal::Shed(Obstacle::Workers { excess_s: 0.0 })))
            }
            Update::Progress(_) => None,
            Update::NeedTokens => self.resend(0, router),
            Update::NeedTokensFrom(block) => self.resend(block as usize, router),
            Update::NeedPlan { held } => {
                let plan =
                    router.query(|pool, query| pool.replan(query, (slot, held), self.demands.rank));
                plan.into_iter().for_each(|it| self.attempts.command(Command::SendPlan(id, it)));
                None
            }
            Update::Began { sources, tokens, token_time, .. } if !is_relayed => {
                let given = self.demands.output.start;
                self.attempts.lead.iter_mut().for_each(|it| it.begin(token_time, given));
                self.head.get_or_insert(AnswerHead { sources, relay: None });
                self.take_tokens(id, now, tokens)?
            }
            Update::Tokens(tokens) if has_tokens => self.take_tokens(id, now, tokens)?,
            Update::RelayHead { status, content_type, sources } if self.head.is_none() => {
                self.head = Some(AnswerHead { sources, relay: Some((status, content_type)) });
                self.attempts.cancel_spares();
                // Until a whole response is here, another engine can still be asked.
                self.demands.is_streamed.then_some(Output::Begin)
            }
            Update::RelayBody(bytes) if self.is_engine_stream() => Some(Output::Relayed(bytes)),
            Update::RelayTraced { events, kept, trail } if self.is_engine_stream() => {
                self.extend_trail(kept, &trail);
                Some(Output::Relayed(events))
            }
            Update::RelayUsage(usage) if is_relayed => {
                self.usage = Some(usage);
                None
            }
            Update::RelayEnd(bytes) if is_relayed => {
                self.demands.output = 0..0;
                Some(Output::Relayed(bytes))
            }
            Update::Refused(_) => return Err(AttemptError::Refused),
            _ => return Err(AttemptError::Failed),
        })
    }

    /// A prompt is many times the size of an order, and on a congested network it is asked for
    /// just because copies are slow. So it has to pass the window like a new request.
    fn resend(&mut self, from: usize, router: &mut impl Surroundings) -> Option<Output> {
        let (now, priority) = (router.now(), self.demands.share.priority);
        let (ticket, attempt) = self.ticket.as_ref().zip(self.attempts.lead.as_mut())?;
        let (id, slot) = (attempt.id, attempt.slot);
        let sent = router.query(|pool, query| {
            let from = from.min(query.keys.len());
            attempt.delivered_by = query.delivered_by(slot, from);
            let tokens = (query.tokens - from * BLOCK_TOKENS) as u32;
            let (standing, network) = ticket.look(now, priority);
            let send =
                || Command::SendPrompt(id, from, pool.send(now, slot, ticket, &network, tokens));
            ticket.pass(now, standing, tokens).then(send)
        });
        (attempt.heard, attempt.owed_from, self.obstacle) =
            (now, sent.is_none().then_some(from), None);
        match sent {
            Some(command) => self.attempts.command(command),
            None => return self.hold(Obstacle::Network, router),
        }
        None
    }

    /// Passes on those of an attempt's tokens that no rival has given already.
    fn take_tokens(
        &mut self,
        id: AttemptId,
        now: Time,
        mut tokens: Vec<OutputToken>,
    ) -> Result<Option<Output>, AttemptError> {
        let Range { start, end } = self.demands.output;
        let Some(Attempt { token_time: Some(each), decoded, next_token, .. }) =
            self.attempts.get_mut(id)
        else {
            return Err(AttemptError::Failed);
        };
        let (owed, known) = ((end - *next_token) as usize, (start - *next_token) as usize);
        if !(owed.min(1)..=owed).contains(&tokens.len()) {
            return Err(AttemptError::Failed);
        }
        *next_token += tokens.len() as u32;
        if known >= tokens.len().max(1) {
            return Ok(None);
        }
        tokens.drain(..known);
        let own = each.saturating_mul(tokens.len() as u32).saturating_sub(std::mem::take(decoded));
        let earned = self.attempts.earn_once(id, own);
        self.allow(now, earned);
        self.give_tokens(tokens.len() as u32);
        if self.attempts.is_lead(id) {
            self.attempts.cancel_spares();
        } else {
            self.attempts.cancel_silent_spares();
        }
        Ok(Some(Output::Tokens(tokens)))
    }

    fn give_tokens(&mut self, count: u32) {
        self.demands.output.start += count;
        self.set_stranded(false);
        self.refusals = 0;
        self.failed.clear();
    }
}
