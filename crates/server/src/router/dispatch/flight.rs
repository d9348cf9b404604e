//! One request in flight: placing it, serving its worker's questions, and failing over.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quillpath_core::routing::{Holders, Journey, Pool, Query, Route, Setback, Shortage};
use quillpath_core::wire::{Job, Order, Rank, Relay, TokenSources, Update};
use quillpath_core::{BLOCK_TOKENS, BlockKey, Time};

use super::Shared;
use super::models::Model;
use super::workers::Attempt;
use crate::clock;
use crate::router::api::{Answer, Piece, Refusal, RefusalKind, Request};

/// Tokenising again more blocks than this takes too long for a thread that serves sockets.
const INLINE_BLOCKS: usize = 256;
/// An engine's unstreamed answer shows nothing until it is complete, so it may take this long for
/// each token, of so many if the request sets no limit.
const HIDDEN_DECODING: (Duration, u32) = (Duration::from_millis(200), 4096);

pub struct Flight {
    shared: Arc<Shared>,
    model: Arc<Model>,
    /// Its `output` shrinks as tokens arrive, so a later attempt goes on where the last one ended.
    request: Request,
    journey: Journey,
    attempt: Option<Attempt>,
    head: Option<Head>,
    first: Option<Piece>,
    token_time: Duration,
    /// The client has been sent tokens since the last piece was asked for.
    was_delivered: bool,
}

/// What is known once the answer has begun.
struct Head {
    worker: Arc<str>,
    sources: TokenSources,
    relay: Option<(u16, String)>,
}

impl Flight {
    /// Returns once the first token is ready.
    pub(super) async fn start(
        shared: Arc<Shared>,
        model: Arc<Model>,
        request: Request,
    ) -> Result<Self, Refusal> {
        let rank = Rank(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64);
        let arrived = shared.stalls.arrival(clock::now(), request.arrived);
        let journey = Journey::new(arrived, rank);
        let (attempt, head, first, token_time, was_delivered) = Default::default();
        let mut flight = Self {
            shared,
            model,
            request,
            journey,
            attempt,
            head,
            first,
            token_time,
            was_delivered,
        };
        flight.first = flight.advance().await?;
        Ok(flight)
    }

    async fn advance(&mut self) -> Result<Option<Piece>, Refusal> {
        while !self.request.output.is_empty() {
            let mut attempt = match self.attempt.take() {
                Some(attempt) => attempt,
                None => self.place().await?,
            };
            let setback = match self.follow(&mut attempt).await {
                Ok(piece) => {
                    self.attempt = Some(attempt);
                    return Ok(piece);
                }
                Err(setback) => setback,
            };
            self.note_stall();
            let now = clock::now();
            self.shared.count(setback);
            if setback == Setback::Silent {
                self.model.pool.suspect(now, attempt.slot);
            }
            if self.relay_head().is_some() && !self.request.is_streamed {
                self.head = None;
            }
            // An engine would not repeat its answer exactly, so nobody can finish it.
            if self.relay_head().is_some() || !self.journey.set_back(now, attempt.slot, setback) {
                return Err(RefusalKind::Setbacks.into());
            }
        }
        Ok(None)
    }

    async fn place(&mut self) -> Result<Attempt, Refusal> {
        loop {
            let shortage = match self.with_pool(Pool::route) {
                Ok(route) => {
                    let slot = route.slot;
                    let order = self.order(route).await;
                    match self.shared.workers.begin(slot, &self.model, order) {
                        Some(attempt) => return Ok(attempt),
                        // The worker has just left the pool too, so another will be chosen.
                        None => continue,
                    }
                }
                Err(shortage) => shortage,
            };
            self.note_stall();
            let now = clock::now();
            let retry_at = self.journey.retry_at(now, shortage);
            tokio::time::sleep(retry_at.ok_or_else(|| self.refusal(shortage))? - now).await;
        }
    }

    fn refusal(&self, shortage: Shortage) -> Refusal {
        let Shortage::Busy { retry_after } = shortage else { return RefusalKind::NoWorker.into() };
        let kind =
            if self.journey.over_share { RefusalKind::OverShare } else { RefusalKind::Queues };
        Refusal { kind, retry_after }
    }

    fn with_pool<T>(
        &mut self,
        decide: impl FnOnce(&Pool, &Query<'_>, &Holders, &mut Journey) -> T,
    ) -> T {
        let Request { namespace, prompt, .. } = &self.request;
        self.shared.query(namespace, prompt.keys(), prompt.token_count(), |query| {
            let holders = query.holders(fastrand::u64(..));
            decide(&self.model.pool, query, &holders, &mut self.journey)
        })
    }

    async fn order(&self, route: Route) -> Order {
        let Request { namespace, prompt, output, path, headers, body, .. } = &self.request;
        let (namespace, terms) = (namespace.clone(), route.terms);
        if self.model.spec.is_engine() {
            return Order::Relay(Box::new(Relay {
                namespace,
                path: (*path).to_owned(),
                headers: headers.clone(),
                body: body.clone(),
                prompt_tokens: prompt.token_count() as u32,
                expected_cached: route.held * BLOCK_TOKENS as u32,
                cached_anywhere: route.held_anywhere * BLOCK_TOKENS as u32,
                marks: BlockKey::marks(prompt.keys()).collect(),
                terms,
            }));
        }
        let prompt =
            route.outline(prompt.keys(), self.tokens_from(route.compute_from as usize).await);
        Order::Run(Box::new(Job {
            namespace,
            prompt,
            output: output.clone(),
            batch: self.request.batch,
            plan: route.plan,
            terms,
        }))
    }

    async fn tokens_from(&self, block: usize) -> Vec<u32> {
        let prompt = &self.request.prompt;
        if prompt.tail().0 <= block + INLINE_BLOCKS {
            return prompt.tokens_from(block);
        }
        let prompt = prompt.clone();
        match tokio::task::spawn_blocking(move || prompt.tokens_from(block)).await {
            Ok(tokens) => tokens,
            // The runtime is stopping, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Serves an attempt until it yields a piece of the answer, ends it, or fails.
    async fn follow(&mut self, attempt: &mut Attempt) -> Result<Option<Piece>, Setback> {
        loop {
            let update = self.next_update(attempt).await?;
            let head =
                |sources, relay| Head { worker: attempt.worker.name.clone(), sources, relay };
            let tokens = match update {
                Update::Began { sources, tokens, token_time } => {
                    self.token_time = token_time;
                    self.head.get_or_insert_with(|| head(sources, None));
                    tokens
                }
                Update::Tokens(tokens) if self.head.is_some() => tokens,
                Update::RelayHead { status, content_type, sources } if self.head.is_none() => {
                    self.head = Some(head(sources, Some((status, content_type))));
                    // Until a whole response is here, another engine can still be asked.
                    if self.request.is_streamed {
                        return Ok(None);
                    }
                    continue;
                }
                Update::RelayBody(bytes) if self.head.is_some() && self.request.is_streamed => {
                    return Ok(Some(Piece::Relayed(bytes)));
                }
                Update::RelayEnd(bytes) if self.head.is_some() => {
                    (attempt.is_over, self.request.output) = (true, 0..0);
                    return Ok(Some(Piece::Relayed(bytes)));
                }
                Update::Progress => continue,
                Update::HeldUp(time) if self.head.is_some() => {
                    self.journey.got_tokens(clock::now(), time);
                    continue;
                }
                Update::RelaySent => {
                    attempt.is_at_engine = true;
                    continue;
                }
                Update::NeedTokens => {
                    self.shared.prompts_resent.inc();
                    attempt.send(Order::Tokens(self.tokens_from(0).await));
                    continue;
                }
                Update::NeedPlan { held } => {
                    let plan = self.with_pool(|pool, query, holders, journey| {
                        pool.replan(query, holders, (attempt.slot, held), journey.rank)
                    });
                    plan.into_iter().for_each(|plan| attempt.send(Order::Plan(plan)));
                    continue;
                }
                Update::Refused(_) => {
                    attempt.is_over = true;
                    return Err(Setback::Refused);
                }
                _ => return Err(Setback::Failed),
            };
            if !(1..=self.request.output.len()).contains(&tokens.len()) {
                return Err(Setback::Failed);
            }
            self.request.output.start += tokens.len() as u32;
            let decoding = self.token_time.saturating_mul(tokens.len() as u32);
            self.journey.got_tokens(clock::now(), decoding);
            attempt.is_over = self.request.output.is_empty();
            return Ok(Some(Piece::Tokens(tokens)));
        }
    }

    async fn next_update(&mut self, attempt: &mut Attempt) -> Result<Update, Setback> {
        loop {
            let now = clock::now();
            let (deadline, silent_at) = self.limits(now, attempt);
            match tokio::time::timeout(silent_at.min(deadline) - now, attempt.updates.recv()).await
            {
                Ok(update) => return update.ok_or(Setback::LinkLost),
                // The silence was the router's own, and the worker's updates are yet to be read.
                Err(_) if self.note_stall() > now => {}
                Err(_) if silent_at < deadline => return Err(Setback::Silent),
                Err(_) => return Err(Setback::Late),
            }
        }
    }

    /// When an attempt that was last heard from `now` is late, and when it is silent.
    fn limits(&self, now: Time, attempt: &Attempt) -> (Time, Time) {
        let (deadline, silent_at) = (self.journey.deadline(), self.journey.silent_at(now));
        if attempt.is_at_engine {
            let (per_token, most) = HIDDEN_DECODING;
            (deadline + per_token * self.request.max_tokens.unwrap_or(most), silent_at)
        } else if self.relay_head().is_some() {
            // Nobody else can finish an engine's stream, so silence is no reason to give up early.
            (deadline, deadline)
        } else {
            (deadline, silent_at)
        }
    }

    /// Returns when the router last woke from a stall.
    fn note_stall(&mut self) -> Time {
        let stall = self.shared.stalls.woke(clock::now());
        self.journey.router_woke(&stall);
        stall.end
    }

    fn head(&self) -> &Head {
        self.head.as_ref().expect("a flight is handed out only once its answer has begun")
    }
}

impl Answer for Flight {
    fn worker(&self) -> &str {
        &self.head().worker
    }

    fn sources(&self) -> TokenSources {
        self.head().sources
    }

    fn relay_head(&self) -> Option<(u16, &str)> {
        let (status, content_type) = self.head.as_ref()?.relay.as_ref()?;
        Some((*status, content_type))
    }

    fn delivered(&mut self) {
        self.was_delivered = true;
    }

    async fn next(&mut self) -> Result<Option<Piece>, Refusal> {
        // The time that a slow client took to ask is not a wait for the fleet.
        if std::mem::take(&mut self.was_delivered) || self.relay_head().is_some() {
            self.journey.delivered(clock::now());
        }
        match self.first.take() {
            Some(piece) => Ok(Some(piece)),
            None => self.advance().await,
        }
    }
}
