//! One request's life in a router: placing it, following its worker, failing over and giving up.
//!
//! Call [`Request::step`] with [`Input::Timer`] to begin, with everything that the current attempt's
//! worker sends, and at [`Request::wake_at`]. Carry out each [`Step`] before the next call. The
//! request is over after [`Action::Refuse`], or once [`Request::is_finished`].

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Candidate, Pool, Query, Route, Search, Shortage};
use crate::engine::Needs;
use crate::index::Slot;
use crate::model::OutputToken;
use crate::scheduler::{Priority, Share};
use crate::wire::{
    EngineResponse, EngineUsage, PROGRESS_INTERVAL, Plan, Rank, TokenSources, Update,
};
use crate::{BLOCK_TOKENS, Time};

/// The longest wait for a token, its own compute aside. The promise is ten seconds, and the rest is
/// slack for a busy router and the way back to the client.
pub const DEADLINE: Duration = Duration::from_millis(9_300);
/// A job that shows no sign of life for this long moves to a healthy worker, and after twice as
/// long to any.
const SILENCE: Duration = PROGRESS_INTERVAL.saturating_mul(4);
/// A job leaves a worker that has fallen behind only for one that is this much faster, so a fleet
/// that is slow all over does not multiply its own work.
const FASTER: f32 = 1.25;
/// The workers that are tried in a row. A new request is then refused, so that one which harms
/// workers cannot reach many, and an accepted one pauses.
const MAX_ATTEMPTS: usize = 6;
/// The refusals after which a request stops holding out for the wait that it was led to expect.
const CHOOSY_REFUSALS: u32 = 2;
/// How long a new request waits for a worker to appear. It covers a router that wakes from a
/// pause to find every lease expired.
const WORKER_GRACE: Duration = Duration::from_secs(1);
/// The pause before looking for a worker again is half of the wait so far, within these bounds.
const RETRY_PAUSE: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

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
    /// Without a shortage, workers took the request and did not answer in time.
    Refuse(Option<Shortage>),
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

struct Attempt {
    slot: Slot,
    heard: Time,
    /// Its worker is suspect and has not yet spoken, so a sound one is looked for meanwhile.
    is_doubtful: bool,
    /// The worker's count of the time that was the job's own.
    own: Duration,
    /// The time to decode each token, once the first has come.
    token_time: Option<Duration>,
}

pub struct Request {
    rank: Rank,
    share: Share,
    /// The answer's tokens that are still owed, so a later attempt goes on where the last ended.
    output: Range<u32>,
    is_streamed: bool,
    head: Option<Head>,
    attempt: Option<Attempt>,
    /// The request's arrival or the client's latest token, moved on by the request's own work. The
    /// one deadline follows from it.
    waiting_since: Time,
    /// When the router last woke from a stall.
    woke: Time,
    /// No worker is looked for before this.
    retry_at: Time,
    /// Since the last token: how often the job was handed back, the workers that had no room even
    /// on its widest terms, and those that failed it.
    refusals: u32,
    full: Vec<Slot>,
    failed: Vec<Slot>,
    /// The engine that answered with an error.
    erred: Option<Slot>,
    needs: Option<Needs>,
    usage: Option<EngineUsage>,
}

impl Request {
    pub fn new(
        arrived: Time,
        rank: Rank,
        share: Share,
        output: Range<u32>,
        is_streamed: bool,
    ) -> Self {
        Self {
            rank,
            share,
            output,
            is_streamed,
            head: None,
            attempt: None,
            waiting_since: arrived,
            woke: Time::ZERO,
            retry_at: Time::ZERO,
            refusals: 0,
            full: Vec::new(),
            failed: Vec::new(),
            erred: None,
            needs: None,
            usage: None,
        }
    }

    /// Keeps it to the engines that can answer it.
    pub fn with_needs(self, needs: Needs) -> Self {
        Self { needs: Some(needs), ..self }
    }

    pub fn output(&self) -> Range<u32> {
        self.output.clone()
    }

    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    /// An engine's own counts, once its answer has ended.
    pub fn usage(&self) -> Option<EngineUsage> {
        self.usage
    }

    pub fn is_finished(&self) -> bool {
        self.output.is_empty() && self.head.is_some()
    }

    /// The client has taken tokens, and wants more. Until then it may see none, if the answer is
    /// unstreamed or they may begin a stop string, so all its waits share one deadline.
    pub fn delivered(&mut self, now: Time) {
        (self.waiting_since, self.share.priority) = (now, Priority::Accepted);
    }

    pub fn wake_at(&self) -> Time {
        let next = match &self.attempt {
            Some(_) if self.is_bound_to_engine() => self.deadline(),
            Some(it) if it.is_doubtful => self.retry_at.max(it.heard + SILENCE / 2),
            Some(attempt) => self.retry_at.max(attempt.heard + SILENCE),
            None => self.retry_at,
        };
        next.min(self.deadline())
    }

    pub fn step(&mut self, input: Input, router: &mut impl Surroundings) -> Step {
        let now = router.now();
        self.note_stall(router.stall(now));
        let outcome = match input {
            Input::Timer if now < self.wake_at() => Ok(Action::Wait),
            Input::Timer if now >= self.deadline() => Err(AttemptError::Late),
            Input::Timer if self.attempt.is_some() => return self.leave_silent(router),
            Input::Timer => Ok(self.place(router)),
            Input::Update(Update::Lagging(left)) => return self.leave_slow(left, router),
            Input::Update(Update::EngineError(response)) => return self.erred(response, router),
            Input::Update(update) => self.take(update, router),
            Input::LinkLost => Err(AttemptError::LinkLost),
            Input::Overrun => Err(AttemptError::Unread),
        };
        match outcome {
            Ok(action) => Step { ended: None, action },
            Err(error) => self.retry(error, router),
        }
    }

    fn deadline(&self) -> Time {
        self.waiting_since + DEADLINE
    }

    /// An engine would not repeat its answer exactly, so nobody else can finish its stream.
    fn is_bound_to_engine(&self) -> bool {
        self.is_streamed && self.head.as_ref().is_some_and(|head| head.relay.is_some())
    }

    /// A stall of the router is no silence of a worker, and does not break an answer that has begun.
    fn note_stall(&mut self, stall: Range<Time>) {
        if stall.end > self.woke {
            self.woke = stall.end;
            self.attempt.iter_mut().for_each(|it| it.heard = it.heard.max(stall.end));
            if self.head.is_some() {
                self.waiting_since += stall.end - stall.start.max(self.waiting_since);
            }
        }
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
        (attempt.heard, attempt.is_doubtful) = (now, false);
        let (slot, has_tokens) = (attempt.slot, attempt.token_time.is_some());
        if let Update::Progress(own) | Update::Began { own, .. } = update {
            let more = own.saturating_sub(attempt.own);
            attempt.own += more;
            self.allow(now, more);
        }
        let is_relayed = self.head.as_ref().is_some_and(|head| head.relay.is_some());
        Ok(match update {
            Update::Progress(_) => Action::Wait,
            Update::NeedTokens => self.resend(slot, 0, router),
            Update::NeedTokensFrom(block) => self.resend(slot, block as usize, router),
            Update::NeedPlan { held } => {
                let plan = router.query(|pool, query| pool.replan(query, (slot, held), self.rank));
                plan.map_or(Action::Wait, Action::SendPlan)
            }
            Update::Began { sources, tokens, token_time, .. } if !is_relayed => {
                self.attempt.iter_mut().for_each(|it| it.token_time = Some(token_time));
                self.head.get_or_insert(Head { sources, relay: None });
                self.take_tokens(now, tokens)?
            }
            Update::Tokens(tokens) if has_tokens => self.take_tokens(now, tokens)?,
            Update::RelayHead { status, content_type, sources } if self.head.is_none() => {
                self.head = Some(Head { sources, relay: Some((status, content_type)) });
                // Until a whole response is here, another engine can still be asked.
                if self.is_streamed { Action::Begin } else { Action::Wait }
            }
            Update::RelayBody(bytes) if self.is_bound_to_engine() => Action::Relayed(bytes),
            Update::RelayUsage(usage) if is_relayed => {
                self.usage = Some(usage);
                Action::Wait
            }
            Update::RelayEnd(bytes) if is_relayed => {
                self.output = 0..0;
                Action::Relayed(bytes)
            }
            Update::Refused(_) => return Err(AttemptError::Refused),
            _ => return Err(AttemptError::Failed),
        })
    }

    /// A prompt is many times the size of an order, and on a congested network it is asked for
    /// just because copies are slow. So it has to be admitted like a new request.
    fn resend(&self, slot: Slot, from: usize, router: &mut impl Surroundings) -> Action {
        router.query(|pool, query| {
            let from = from.min(query.keys.len());
            let tokens = (query.tokens - from * BLOCK_TOKENS) as u32;
            match pool.resend(query, slot, tokens) {
                Ok(ping) => Action::SendPrompt(from, ping),
                Err(_) if self.head.is_some() => Action::SendPrompt(from, None),
                Err(shortage) => Action::Refuse(Some(shortage)),
            }
        })
    }

    fn take_tokens(&mut self, now: Time, tokens: Vec<OutputToken>) -> Result<Action, AttemptError> {
        if !(self.output.len().min(1)..=self.output.len()).contains(&tokens.len()) {
            return Err(AttemptError::Failed);
        }
        let token_time = self.attempt.as_ref().and_then(|it| it.token_time).unwrap_or_default();
        self.allow(now, token_time.saturating_mul(tokens.len() as u32));
        self.output.start += tokens.len() as u32;
        self.refusals = 0;
        self.full.clear();
        self.failed.clear();
        Ok(Action::Tokens(tokens))
    }

    /// The fault may be the engine's or the request's, so one other engine is asked. After that the
    /// client gets the error as it is.
    fn erred(&mut self, response: EngineResponse, router: &mut impl Surroundings) -> Step {
        let slot = self.attempt.as_ref().map(|attempt| attempt.slot);
        if std::mem::replace(&mut self.erred, slot).is_none()
            && let Ok(route) = self.route(router, |_| true)
        {
            return Step { ended: Some(AttemptError::Failed), action: Action::Start(route) };
        }
        let EngineResponse { status, content_type, body } = response;
        let relay = Some((status, content_type));
        (self.head, self.output) = (Some(Head { sources: TokenSources::default(), relay }), 0..0);
        Step { ended: None, action: Action::Relayed(body) }
    }

    /// Ends the attempt, and makes another if there is hope.
    fn retry(&mut self, error: AttemptError, router: &mut impl Surroundings) -> Step {
        let Some(Attempt { slot, .. }) = self.attempt.take() else {
            return Step { ended: None, action: Action::Refuse(None) };
        };
        match error {
            AttemptError::Refused => {
                self.full.extend((self.refusals >= CHOOSY_REFUSALS).then_some(slot));
                self.refusals += 1;
            }
            // A client could otherwise go ahead of every tenant by not reading.
            AttemptError::Unread => self.share.priority = Priority::Batch,
            _ => self.failed.push(slot),
        }
        let is_hopeless = self.is_bound_to_engine()
            || router.now() >= self.deadline()
            || self.head.is_none() && self.failed.len() >= MAX_ATTEMPTS;
        if is_hopeless {
            return Step { ended: Some(error), action: Action::Refuse(None) };
        }
        self.head.take_if(|head| head.relay.is_some());
        Step { ended: Some(error), action: self.place(router) }
    }

    fn route(
        &mut self,
        router: &mut impl Surroundings,
        is_wanted: impl Fn(&Candidate) -> bool,
    ) -> Result<Route, Shortage> {
        let now = router.now();
        let search = Search {
            rank: self.rank,
            share: self.share,
            left: self.deadline() - now,
            is_choosy: self.refusals < CHOOSY_REFUSALS,
            failed: &self.failed,
            needs: self.needs.as_ref(),
        };
        let is_wanted = |it: &Candidate| {
            !self.full.contains(&it.slot) && Some(it.slot) != self.erred && is_wanted(it)
        };
        let route = router.query(|pool, query| pool.route(query, &search, is_wanted))?;
        let (slot, own) = (route.slot, Duration::ZERO);
        self.attempt = Some(Attempt {
            slot,
            heard: now,
            is_doubtful: route.is_last_resort,
            own,
            token_time: None,
        });
        Ok(route)
    }

    /// Finds a worker for a request that has none, or else pauses or refuses.
    fn place(&mut self, router: &mut impl Surroundings) -> Action {
        let is_tired = self.full.len() >= MAX_ATTEMPTS || self.failed.len() >= MAX_ATTEMPTS;
        let routed = if is_tired { Err(Shortage::BUSY) } else { self.route(router, |_| true) };
        let shortage = match routed {
            Ok(route) => return Action::Start(route),
            Err(shortage) => shortage,
        };
        let until = match shortage {
            _ if self.head.is_some() => self.deadline(),
            // The lost worker's other requests are being placed too, so a busy moment says little.
            Shortage::Busy { .. } | Shortage::Congested if !self.failed.is_empty() => {
                self.deadline()
            }
            Shortage::Busy { .. } | Shortage::Congested => Time::ZERO,
            // This router may be cut off, and the client is better off at another.
            Shortage::NoWorker => self.waiting_since.max(self.woke) + WORKER_GRACE,
        };
        self.full.clear();
        self.failed.truncate(MAX_ATTEMPTS - 1);
        self.pause(router.now());
        if self.retry_at < until.min(self.deadline()) {
            Action::Wait
        } else {
            Action::Refuse(Some(shortage))
        }
    }

    fn pause(&mut self, now: Time) {
        // An attempt that is under way sends nothing while it looks, so it can look often. So
        // must an accepted answer, or new requests would reach a returning worker before it.
        let is_urgent = self.share.priority == Priority::Accepted && self.refusals == 0;
        let pause = if self.attempt.is_some() || is_urgent {
            2 * RETRY_PAUSE[0]
        } else {
            (now - self.waiting_since) / 2
        };
        self.retry_at = now + pause.clamp(RETRY_PAUSE[0], RETRY_PAUSE[1]);
    }

    /// Moves the job if another worker is `better`. If none is, the attempt goes on: it may only be
    /// held up, and starting again would add to whatever holds it up.
    fn leave(
        &mut self,
        error: AttemptError,
        router: &mut impl Surroundings,
        is_better: impl Fn(&Candidate) -> bool,
    ) -> Step {
        let slot = self.attempt.as_ref().map(|attempt| attempt.slot);
        self.failed.extend(slot);
        match self.route(router, |it| Some(it.slot) != slot && is_better(it)) {
            Ok(route) => {
                self.head.take_if(|head| head.relay.is_some());
                Step { ended: Some(error), action: Action::Start(route) }
            }
            Err(shortage) => {
                self.failed.pop();
                if shortage == Shortage::NoWorker && self.head.is_none() {
                    return self.retry(error, router);
                }
                self.pause(router.now());
                Step { ended: None, action: Action::Wait }
            }
        }
    }

    fn leave_silent(&mut self, router: &mut impl Surroundings) -> Step {
        let now = router.now();
        let Attempt { slot, heard, .. } =
            *self.attempt.as_ref().expect("only an attempt falls silent");
        if now - heard >= SILENCE {
            router.query(|pool, _| pool.suspect(now, slot));
        }
        self.leave(AttemptError::Silent, router, |it| !it.is_suspect || now - heard >= 2 * SILENCE)
    }

    /// `left` is the delay that the worker expects, if the job stays.
    fn leave_slow(&mut self, left: Duration, router: &mut impl Surroundings) -> Step {
        let (now, is_bound) = (router.now(), self.is_bound_to_engine());
        let Some(attempt) = self.attempt.as_mut().filter(|_| !is_bound) else {
            return Step { ended: None, action: Action::Wait };
        };
        attempt.heard = now;
        let (pace, is_engine) =
            router.query(|pool, _| (pool.pace(attempt.slot), pool.catalog().is_some()));
        self.leave(AttemptError::Slow, router, |it| {
            // An engine lags for want of a seat, so what counts is whether another has one.
            let has_seat = is_engine && 4.0 * it.estimate.wait() < left.as_secs_f32();
            (has_seat || it.pace >= FASTER * pace)
                && !it.is_suspect
                && it.estimate.first_token() < left.as_secs_f32()
        })
    }
}
