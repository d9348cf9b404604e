//! One request's life in a router: placing it, following its worker, failing over and giving up.
//!
//! Call [`Request::step`] with [`Input::Timer`] to begin, with everything that the current attempt's
//! worker sends, at [`Request::wake_at`], and once it [is called](Request::is_called). Carry out each [`Step`] before the next call. The
//! request is over after [`Action::Refuse`], or once [`Request::is_finished`].

mod engine;
mod lagging;
mod pauses;
mod placing;

pub use quillpath_core::{DEADLINE, PROMISED_WAIT};
use std::ops::Range;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;

pub use self::engine::Spare;
use self::lagging::Trail;
use super::choice::QUEUE_S;
use super::{Obstacle, Pool, Query, Route};
use crate::admission::{Share, Ticket};
use quillpath_core::model::OutputToken;
use quillpath_core::names::Needs;
use quillpath_core::scheduler::Priority;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{
    EngineResponse, EngineUsage, PROGRESS_INTERVAL, Plan, Rank, TokenSources, Update,
};
use quillpath_core::{BLOCK_TOKENS, Time};

/// A job that shows no sign of life for this long moves to a healthy worker, and after twice as
/// long to any.
const SILENCE: Duration = PROGRESS_INTERVAL.saturating_mul(4);
/// A request that so many workers have failed at may be what breaks them, and reaches no other.
const MAX_FAULTS: usize = 2;
/// A batching engine that is kept busy takes a few steps of this length in all over any request.
const ENGINE_STEPS: Duration = Duration::from_millis(400);

/// What the router knows at the moment of a step.
pub trait Surroundings {
    fn now(&self) -> Time;

    /// The latest time for which the router itself stood still.
    fn stall(&self, now: Time) -> Range<Time>;

    /// Looks this request's prompt up, in the pool of its model.
    fn query<T>(&mut self, ask: impl FnOnce(&Pool, &Query<'_>) -> T) -> T;
}

pub enum Input {
    Timer,
    Update(Update),
    LinkLost,
    /// The client left so much unread that the attempt was dropped.
    Overrun,
}

#[must_use]
pub struct Step {
    /// The attempt is over. Forget it, and cancel it at its worker if that still has it.
    pub ended: Option<AttemptError>,
    pub action: Action,
}

pub enum Action {
    Wait,
    /// Begin an attempt.
    Start(Route),
    /// Send the worker the prompt from this block on, and then any ping.
    SendPrompt(usize, Option<Time>),
    SendPlan(Plan),
    /// An engine's stream has begun. Send the client its [head](Request::head).
    Begin,
    /// Send the client these, after the [head](Request::head) if they are the first.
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

/// How an attempt ended early.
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

    /// Whether the worker may still have the job.
    pub fn needs_cancel(self) -> bool {
        self != Self::Refused
    }
}

/// What is known once the answer has begun.
pub struct Head {
    pub sources: TokenSources,
    /// The status and content type of an engine's response.
    pub relay: Option<(u16, String)>,
}

#[derive(Clone, Copy)]
struct Attempt {
    slot: Slot,
    heard: Time,
    /// The block from which the worker wants the prompt, while that waits for the window.
    owed_from: Option<usize>,
    /// It began before any overload was known, and is shed if one comes to light while it waits.
    is_sheddable: bool,
    /// A move from its worker must do without the blocks that are there.
    is_doubted: bool,
    /// The worker's count of the time that was the job's own.
    own: Duration,
    /// It is an unstreamed one at an engine, which shows nothing until it ends.
    is_hidden: bool,
    /// When its own time was last reported, if that showed such an answer to run.
    seen_running: Option<Time>,
    /// The time to decode each token, once the first has come, and how much of the next one's has
    /// been set aside.
    token_time: Option<Duration>,
    decoded: Duration,
    /// By when the worker should have all that was sent to it.
    delivered_by: Time,
}

impl Attempt {
    /// Takes a report of the job's own time, and returns by how much that has grown.
    fn report(&mut self, now: Time, own: Duration) -> Duration {
        let more = own.saturating_sub(self.own);
        self.own += more;
        // With less time than that, its bridge may be about to find that it waits.
        let runs = own > PROMISED_WAIT - DEADLINE && more >= PROGRESS_INTERVAL * 3 / 4;
        self.seen_running = (self.is_hidden && runs).then_some(now);
        more
    }
}

pub struct Request {
    /// Its `output` is what is still owed, so a later attempt goes on where the last ended.
    demands: Demands,
    /// Taken at the first step.
    ticket: Option<Ticket>,
    head: Option<Head>,
    attempt: Option<Attempt>,
    /// Earlier attempts, whose workers have stalled and may yet answer. A stand-in's would go on from
    /// the start of `output`, so it ends when any token is taken.
    spares: Vec<Attempt>,
    /// The engines that have turned it down, and what the last one said.
    declined_by: Vec<Slot>,
    excuse: Option<EngineResponse>,
    /// The request's arrival or the client's latest token, moved on by the request's own work. The
    /// one deadline follows from it.
    waiting_since: Time,
    /// When the router last woke from a stall.
    woke: Time,
    /// It came during a long one.
    is_belated: bool,
    /// Its deadline was put off for one, and no worker has reported time of its own since.
    was_spared: bool,
    /// What held it when it last looked for a worker, and when it is to look again.
    obstacle: Option<Obstacle>,
    retry_at: Time,
    /// Since the last token: how often the job was handed back, the workers to avoid, and those of
    /// them that failed at it.
    refusals: u32,
    failed: Vec<Slot>,
    faults: Vec<Slot>,
    /// The worker that has just handed it back on the widest terms. It is passed over once, and so
    /// are all that have room only if the blocks that they hold are pinned already.
    full: Option<Slot>,
    trail: Trail,
    is_stranded: bool,
    usage: Option<EngineUsage>,
}

impl Request {
    pub fn new(arrived: Time, demands: Demands) -> Self {
        let (ticket, head, attempt, woke, is_belated, obstacle) = Default::default();
        let (retry_at, refusals, failed, faults, full, is_stranded, usage) = Default::default();
        let waiting_since = arrived;
        Self {
            demands,
            ticket,
            head,
            attempt,
            spares: Vec::new(),
            declined_by: Vec::new(),
            excuse: None,
            waiting_since,
            woke,
            is_belated,
            was_spared: false,
            obstacle,
            retry_at,
            refusals,
            failed,
            faults,
            full,
            trail: Trail::default(),
            is_stranded,
            usage,
        }
    }

    pub fn output(&self) -> Range<u32> {
        self.demands.output.clone()
    }

    pub fn head(&self) -> Option<&Head> {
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
        self.trail.moves = 0;
    }

    /// The worker could not have answered before this time, since an order was on its way to it.
    pub fn order_was_moving(&mut self, at: Time) {
        self.attempt.iter_mut().for_each(|it| it.heard = it.heard.max(at));
    }

    pub fn wake_at(&self) -> Time {
        let next = match &self.attempt {
            Some(_) if self.is_bound_to_engine() => self.deadline(),
            Some(it) if it.owed_from.is_none() => self.retry_at.max(it.heard + SILENCE),
            _ => self.retry_at,
        };
        next.min(self.deadline())
    }

    /// Whether its turn in the line for the network has come. If not, `waker` is woken when it does.
    pub fn is_called(&mut self, waker: &Waker) -> bool {
        let in_line = self.ticket.as_ref().filter(|_| self.obstacle == Some(Obstacle::Network));
        let is_called = in_line.is_some_and(|ticket| ticket.is_called(waker));
        self.retry_at = if is_called { Time::ZERO } else { self.retry_at };
        // A call that the next step would ignore must not keep its caller from sleeping.
        is_called && self.wake_at() == Time::ZERO
    }

    /// Whether it waits for the window to place it, and has not been called. Its timer then needs no
    /// lookup.
    pub fn is_in_line(&self) -> bool {
        self.obstacle == Some(Obstacle::Network)
            && self.attempt.is_none()
            && self.retry_at != Time::ZERO
    }

    pub fn step(&mut self, input: Input, router: &mut impl Surroundings) -> Step {
        let mut step = self.react(input, router);
        // A router that cannot reach its workers says so, whatever else that has led to. Its client
        // can then go to another at once.
        if let Action::Refuse(why @ (Refusal::Held(_) | Refusal::Shed(_) | Refusal::Late)) =
            &mut step.action
            && !placing::is_in_reach(router)
        {
            *why = Refusal::Held(Obstacle::NoWorker);
        }
        self.explain_refusal(&mut step.action);
        step
    }

    fn react(&mut self, input: Input, router: &mut impl Surroundings) -> Step {
        let now = router.now();
        self.note_stall(router.stall(now), router);
        let outcome = match input {
            Input::Timer if now < self.wake_at() => Ok(Action::Wait),
            Input::Timer if now >= self.deadline() => Err(AttemptError::Late),
            Input::Timer => match self.attempt {
                Some(Attempt { slot, owed_from: Some(from), .. }) => {
                    Ok(self.resend(slot, from, router))
                }
                Some(_) => return self.leave_silent(router),
                None if self.is_in_line() => Ok(self.stay_in_line(router)),
                None => Ok(self.place(router)),
            },
            Input::Update(Update::Lagging(left)) => return self.leave_slow(left, router),
            Input::Update(Update::Overtaken(wait)) => return self.leave_queue(wait, router),
            Input::Update(Update::EngineError(response)) => return self.erred(response, router),
            Input::Update(Update::Declined(response)) => return self.declined(response, router),
            Input::Update(Update::Stalled { may_be_cause }) => {
                return self.stalled(may_be_cause, router);
            }
            Input::Update(update) => self.take(update, router),
            Input::LinkLost => Err(AttemptError::LinkLost),
            Input::Overrun => Err(AttemptError::Unread),
        };
        match outcome {
            Ok(action) => Step { ended: None, action },
            Err(error) => self.retry(error, router),
        }
    }

    fn due(&self) -> Time {
        self.waiting_since + DEADLINE + self.demands.extra_wait
    }

    /// An unstreamed answer keeps whatever little time its wait has left it, so one that runs is
    /// given the usual silence for its next report.
    pub fn deadline(&self) -> Time {
        let due = self.due();
        let seen = self.attempt.iter().chain(&self.spares).filter_map(|it| it.seen_running).max();
        seen.map_or(due, |seen| due.max(seen.min(due) + SILENCE))
    }

    /// Whether it is to be shed if it has to wait.
    fn is_blamed(&self, now: Time) -> bool {
        let may_be = self.head.is_none() && self.demands.extra_wait.is_zero();
        may_be && self.ticket.as_ref().is_some_and(|ticket| ticket.is_blamed(now))
    }

    /// New requests yield to a stranded answer, so only one that never yields itself can be that.
    fn set_stranded(&mut self, is_stranded: bool) {
        let is_stranded = is_stranded && self.demands.share.priority == Priority::Accepted;
        if std::mem::replace(&mut self.is_stranded, is_stranded) != is_stranded {
            let deadline = is_stranded.then(|| self.deadline() - self.demands.extra_wait);
            self.ticket.iter().for_each(|ticket| ticket.set_stranded(deadline));
        }
    }

    /// An engine would not repeat its answer exactly, so nobody else can finish its stream.
    fn is_bound_to_engine(&self) -> bool {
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
    ) -> Result<Action, AttemptError> {
        let now = router.now();
        let Some(attempt) = &mut self.attempt else { return Ok(Action::Wait) };
        let silence = now - std::mem::replace(&mut attempt.heard, now);
        let (slot, has_tokens, is_sheddable) =
            (attempt.slot, attempt.token_time.is_some(), attempt.is_sheddable);
        if let Update::Progress(own) | Update::Began { own, .. } = update {
            let more = attempt.report(now, own);
            // A bridge has found that the job was waiting in time that it had set aside.
            if own < attempt.own
                && self.head.is_none()
                && self.spares.is_empty()
                && router.query(|pool, _| pool.catalog().is_some())
            {
                self.waiting_since = self.waiting_since - (attempt.own - own);
                attempt.own = own;
            }
            let decoded = silence.min(attempt.token_time.unwrap_or_default() - attempt.decoded);
            attempt.decoded += decoded;
            self.allow(now, more + decoded);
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
            if self.attempt.as_mut().and_then(|it| it.owed_from.take()).is_some() {
                self.obstacle = None;
                self.ticket.iter().for_each(|ticket| ticket.step_aside(now));
            }
            let is_engine = matches!(update, Update::RelayHead { .. });
            let steps = if is_engine { ENGINE_STEPS } else { Duration::ZERO };
            self.ticket.iter().for_each(|ticket| ticket.served(now, steps));
            // After a failure, most of the wait was not in a queue.
            if self.head.is_none() && self.failed.is_empty() {
                self.ticket.iter().for_each(|it| it.queued(now, now - self.waiting_since));
            }
        }
        // An unstreamed answer that may have begun is as far along as a stream with its head.
        let may_run = self.attempt.is_some_and(|it| it.is_hidden && !it.own.is_zero());
        let is_slow =
            is_sheddable && !may_run && (now - self.waiting_since).as_secs_f32() > QUEUE_S;
        let is_relayed = self.head.as_ref().is_some_and(|head| head.relay.is_some());
        Ok(match update {
            // What went to workers before the overload was known would take long to drain too.
            Update::Progress(_) if is_slow && self.is_blamed(now) => {
                Action::Refuse(Refusal::Shed(Obstacle::Workers { excess_s: 0.0 }))
            }
            Update::Progress(_) => Action::Wait,
            Update::NeedTokens => self.resend(slot, 0, router),
            Update::NeedTokensFrom(block) => self.resend(slot, block as usize, router),
            Update::NeedPlan { held } => {
                let plan =
                    router.query(|pool, query| pool.replan(query, (slot, held), self.demands.rank));
                plan.map_or(Action::Wait, Action::SendPlan)
            }
            Update::Began { sources, tokens, token_time, .. } if !is_relayed => {
                self.attempt.iter_mut().for_each(|it| {
                    (it.token_time, it.decoded) = (Some(token_time), Duration::ZERO);
                });
                self.head.get_or_insert(Head { sources, relay: None });
                self.take_tokens(now, tokens)?
            }
            Update::Tokens(tokens) if has_tokens => self.take_tokens(now, tokens)?,
            Update::RelayHead { status, content_type, sources } if self.head.is_none() => {
                self.head = Some(Head { sources, relay: Some((status, content_type)) });
                self.spares.clear();
                // Until a whole response is here, another engine can still be asked.
                if self.demands.is_streamed { Action::Begin } else { Action::Wait }
            }
            Update::RelayBody(bytes) if self.is_bound_to_engine() => Action::Relayed(bytes),
            Update::RelayUsage(usage) if is_relayed => {
                self.usage = Some(usage);
                Action::Wait
            }
            Update::RelayEnd(bytes) if is_relayed => {
                self.demands.output = 0..0;
                Action::Relayed(bytes)
            }
            Update::Refused(_) => return Err(AttemptError::Refused),
            _ => return Err(AttemptError::Failed),
        })
    }

    /// A prompt is many times the size of an order, and on a congested network it is asked for
    /// just because copies are slow. So it has to pass the window like a new request.
    fn resend(&mut self, slot: Slot, from: usize, router: &mut impl Surroundings) -> Action {
        let (now, priority) = (router.now(), self.demands.share.priority);
        let Some((ticket, attempt)) = self.ticket.as_ref().zip(self.attempt.as_mut()) else {
            return Action::Wait;
        };
        let sent = router.query(|pool, query| {
            let from = from.min(query.keys.len());
            attempt.delivered_by = query.delivered_by(slot, from);
            let tokens = (query.tokens - from * BLOCK_TOKENS) as u32;
            let (standing, network) = ticket.look(now, priority, tokens);
            let send =
                || Action::SendPrompt(from, pool.send(now, slot, ticket, &network, (tokens, 0.0)));
            ticket.pass(now, standing, tokens).then(send).ok_or(tokens)
        });
        (attempt.heard, attempt.owed_from, self.obstacle) =
            (now, sent.is_err().then_some(from), None);
        sent.unwrap_or_else(|tokens| self.hold(Obstacle::Network, tokens, router))
    }

    fn take_tokens(&mut self, now: Time, tokens: Vec<OutputToken>) -> Result<Action, AttemptError> {
        if !(self.demands.output.len().min(1)..=self.demands.output.len()).contains(&tokens.len()) {
            return Err(AttemptError::Failed);
        }
        if let Some(Attempt { token_time: Some(each), decoded, .. }) = &mut self.attempt {
            let own =
                each.saturating_mul(tokens.len() as u32).saturating_sub(std::mem::take(decoded));
            self.allow(now, own);
        }
        self.demands.output.start += tokens.len() as u32;
        self.spares.clear();
        self.set_stranded(false);
        self.refusals = 0;
        self.failed.clear();
        Ok(Action::Tokens(tokens))
    }
}
