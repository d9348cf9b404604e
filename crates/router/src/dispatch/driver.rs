//! Drives one request's [state machine](routing::Request) on real links and timers.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use quillpath_core::PROMISED_WAIT;
use quillpath_core::wire::{
    EngineUsage, Job, MAX_ORDER_WEIGHT, Order, Rank, Relay, TokenSources, Update,
};
use quillpath_core::{BLOCK_TOKENS, Time};
use quillpath_routing::{
    self as routing, Action, AttemptError, Demands, Head, Input, Obstacle, Pool, Query, Route,
    Spare, Step, Surroundings,
};

use super::Shared;
use super::models::{InUse, Model};
use super::workers::Attempt;
use quillpath_api::{Answer, Credit, Exchange, Piece, Refusal, RefusalKind, Request, Wording};
use quillpath_directory::Directory;
use quillpath_node::clock;

pub struct Driver {
    state: routing::Request,
    context: Context,
    attempt: Option<Attempt>,
    spares: Vec<Attempt>,
    /// The worker that began the answer.
    worker: Option<Arc<str>>,
    exchange: Option<Exchange>,
    credit: Credit,
    first: Option<Piece>,
    /// The client has been sent tokens since the last piece was asked for.
    was_delivered: bool,
    /// How much longer it may wait for other routers' lookups before its next token.
    lookup_time: Duration,
}

struct Context {
    shared: Arc<Shared>,
    model: InUse,
    request: Request,
    /// For how long the router had stood still in all, at the request's last step.
    stalled: Duration,
}

impl Surroundings for Context {
    fn now(&self) -> Time {
        clock::now()
    }

    fn stall(&self, now: Time) -> Range<Time> {
        self.shared.stalls.since(now, self.stalled)
    }

    fn query<T>(&mut self, ask: impl FnOnce(&Pool, &Query<'_>) -> T) -> T {
        let Request { namespace, prompt, .. } = &self.request;
        self.shared.query(namespace, prompt.reusable_keys(), prompt.token_count(), |query| {
            ask(&self.model.pool, query)
        })
    }
}

impl Driver {
    /// Returns once the first token is ready.
    pub(super) async fn start(
        shared: Arc<Shared>,
        model: Arc<Model>,
        request: Request,
    ) -> Result<Self, Refusal> {
        let rank = Rank(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64);
        let earliest = request.in_socket.map_or(Time::ZERO, |it| request.arrived - it);
        let arrived = shared.stalls.arrival(clock::now(), request.arrived).max(earliest);
        let demands = Demands {
            rank,
            share: request.share,
            extra_wait: request.max_wait.saturating_sub(PROMISED_WAIT),
            output: request.output.clone(),
            is_streamed: request.is_streamed,
            needs: Some(request.needs.clone()),
        };
        let state = routing::Request::new(arrived, demands);
        let (attempt, spares, worker, credit, first, was_delivered) = Default::default();
        let stalled = shared.stalls.total();
        let context = Context { shared, model: InUse::new(model), request, stalled };
        let mut driver = Self {
            state,
            context,
            attempt,
            spares,
            worker,
            exchange: None,
            credit,
            first,
            was_delivered,
            lookup_time: Directory::PATIENCE,
        };
        driver.first = driver.advance().await?;
        Ok(driver)
    }

    /// Runs until there is something for the client.
    async fn advance(&mut self) -> Result<Option<Piece>, Refusal> {
        let mut next = None;
        while !self.state.is_finished() {
            let input = match next.take() {
                Some(input) => input,
                None => self.input().await,
            };
            if self.state.falls_back(clock::now(), &input) {
                self.context.shared.count(AttemptError::Failed);
                self.attempt = self.spares.pop();
                continue;
            }
            if may_route(&input) && !self.state.is_in_line() && !self.lookup_time.is_zero() {
                let Context { shared, request, .. } = &self.context;
                let locating = shared.directory.locate(request.prompt.keys(), request.arrived);
                let asked = clock::now();
                let patience = self.lookup_time.min(self.state.deadline() - asked);
                _ = tokio::time::timeout(patience, locating).await;
                self.lookup_time = self.lookup_time.saturating_sub(clock::now() - asked);
            }
            let Context { shared, model, request, .. } = &self.context;
            let time_left = self.state.deadline() - clock::now();
            if model.spec.is_engine()
                && may_route(&input)
                && let Some(needs) = self.state.needs_mut()
            {
                let names = shared.workers.naming.names();
                names.renew(needs, &model.spec.name, &request.namespace.tenant, time_left);
            }
            let Step { ended, action } = self.state.step(input, &mut self.context);
            self.context.stalled = self.context.shared.stalls.total();
            if let Some(error) = ended {
                self.context.shared.count(error);
                if let Some(mut attempt) = self.attempt.take() {
                    attempt.is_over = !error.needs_cancel();
                    self.spares.push(attempt);
                }
            }
            self.spares.truncate(self.state.spares());
            let piece = match action {
                Action::Wait => continue,
                // The router may have heard of a purge or a hand-over only as this worker linked.
                Action::Start(_) if self.worker.is_none() && !self.context.is_admitted() => {
                    return Err(RefusalKind::NoWorker.into());
                }
                Action::Start(route) => {
                    let (slot, Context { shared, model, .. }) = (route.slot, &self.context);
                    let ping = route.ping;
                    let [at_worker, anywhere] =
                        [route.held, route.held_anywhere.max(route.plan.store_to)]
                            .map(|blocks| blocks * BLOCK_TOKENS as u32);
                    self.credit = Credit { at_worker, anywhere };
                    let request = &self.context.request;
                    let offer = model.spec.is_engine().then(|| model.pool.offer(slot)).flatten();
                    let wording = request.wordings.for_engine(offer.as_ref().map(|it| it.manner()));
                    let (output, deadline) = (self.state.output(), self.state.deadline());
                    let order = self.context.order(route, output, deadline, wording).await;
                    self.attempt =
                        order.and_then(|it| shared.workers.begin(slot, model, it, request));
                    if let Some((attempt, wording)) = self.attempt.as_mut().zip(wording.cloned()) {
                        let window = offer.and_then(|it| it.window);
                        attempt.exchange = Some(Exchange { wording, window });
                    }
                    self.ping(ping);
                    next = self.attempt.is_none().then_some(Input::LinkLost);
                    continue;
                }
                Action::SendPrompt(from, ping) => {
                    self.context.shared.prompts_resent.inc();
                    let order = Order::Tokens(self.context.tokens_from(from).await);
                    // Only an engine's prompt can be longer, and its bridge goes on without it.
                    if order.weight() <= MAX_ORDER_WEIGHT {
                        self.send(order);
                    }
                    self.ping(ping);
                    continue;
                }
                Action::SendPlan(plan) => {
                    self.send(Order::Plan(plan));
                    continue;
                }
                Action::Refuse(routing::Refusal::Broken) if ended == Some(AttemptError::Unread) => {
                    return Err(RefusalKind::Memory.into());
                }
                Action::Refuse(cause) => return Err(refusal(cause)),
                Action::Begin => None,
                Action::Tokens(tokens) => Some(Piece::Tokens(tokens)),
                Action::Relayed(bytes) => Some(Piece::Relayed(bytes)),
            };
            if let Some(attempt) = &mut self.attempt {
                attempt.is_over = self.state.is_finished();
                self.worker.get_or_insert_with(|| attempt.worker.name.clone());
                self.exchange = attempt.exchange.take().or(self.exchange.take());
            }
            self.lookup_time = Directory::PATIENCE;
            return Ok(piece);
        }
        Ok(None)
    }

    async fn input(&mut self) -> Input {
        let pause = self.state.wake_at() - clock::now();
        // A timer would cost a new request a tick.
        if pause.is_zero() && self.attempt.is_none() {
            return Input::Timer;
        }
        let input = poll_fn(|task| {
            for number in (0..self.spares.len()).rev() {
                while let Poll::Ready(update) = self.spares[number].updates.poll_next(task) {
                    match (self.state.hear_spare(clock::now(), number, update.as_ref()), update) {
                        (Spare::Kept, _) => {}
                        (Spare::Promoted, Some(head)) => {
                            self.attempt = Some(self.spares.remove(number));
                            return Poll::Ready(Input::Update(head));
                        }
                        _ => {
                            self.spares.remove(number);
                            break;
                        }
                    }
                }
            }
            if let Some(attempt) = &mut self.attempt
                && let Poll::Ready(update) = attempt.updates.poll_next(task)
            {
                let lost =
                    || if attempt.worker.is_linked() { Input::Overrun } else { Input::LinkLost };
                return Poll::Ready(update.map_or_else(lost, Input::Update));
            }
            if self.state.is_called(task.waker()) {
                Poll::Ready(Input::Timer)
            } else {
                Poll::Pending
            }
        });
        let input = tokio::time::timeout(pause, input).await.unwrap_or(Input::Timer);
        if let Some(at) = self.attempt.as_mut().and_then(Attempt::order_moved_at) {
            self.state.order_was_moving(at);
        }
        match input {
            Input::Timer => self.leave_slow_link().unwrap_or(input),
            _ => input,
        }
    }

    /// A worker whose link moves is not silent, but another may take the request sooner.
    fn leave_slow_link(&self) -> Option<Input> {
        const PATIENCE: Duration = Duration::from_secs(2);
        let order = self.attempt.as_ref()?.waiting_order()?;
        // A timer that is due comes first, and an answer that has begun stays where it is.
        let may_leave = clock::now() < self.state.wake_at() && self.state.head().is_none();
        let waited = order.lateness(PATIENCE, self.state.deadline()).filter(|_| may_leave)?;
        Some(Input::Update(Update::Overtaken(waited)))
    }

    fn send(&mut self, order: Order) {
        if let Some(attempt) = &mut self.attempt {
            attempt.send(order);
        }
    }

    fn ping(&self, ping: Option<Time>) {
        self.attempt.as_ref().zip(ping).inspect(|(attempt, now)| attempt.ping(*now));
    }

    fn head(&self) -> &Head {
        self.state.head().expect("a driver is handed out only once its answer has begun")
    }
}

/// False for the updates of a job that is going well, which need no lookup.
fn may_route(input: &Input) -> bool {
    use Update::{Began, Progress, RelayBody, RelayEnd, RelayHead, RelayUsage, Tokens};
    let Input::Update(update) = input else { return true };
    !matches!(
        update,
        Progress(_)
            | Began { .. }
            | Tokens(_)
            | RelayHead { .. }
            | RelayBody(_)
            | RelayUsage(_)
            | RelayEnd(_)
    )
}

fn refusal(cause: routing::Refusal) -> Refusal {
    use routing::Refusal::{Broken, Harmful, Held, Late, Shed};
    let busy = |kind, excess_s: f32| Refusal {
        kind,
        retry_after: Duration::from_secs_f32(excess_s.clamp(1.0, 5.0)),
    };
    match cause {
        Held(Obstacle::Workers { excess_s }) => busy(RefusalKind::Queues, excess_s),
        Shed(Obstacle::Workers { excess_s }) => busy(RefusalKind::OverShare, excess_s),
        Held(Obstacle::Network) | Shed(Obstacle::Network) => RefusalKind::Congestion.into(),
        Held(Obstacle::NoWorker) | Shed(Obstacle::NoWorker) => RefusalKind::NoWorker.into(),
        Held(Obstacle::Stranded) | Shed(Obstacle::Stranded) => RefusalKind::Queues.into(),
        Late => RefusalKind::Setbacks.into(),
        Broken => RefusalKind::EngineLost.into(),
        Harmful => RefusalKind::EnginesFailed.into(),
    }
}

impl Context {
    fn is_admitted(&self) -> bool {
        self.request.pass.admits_to(&self.request.namespace.tenant)
    }

    /// None if the engine has left, or changed its kind, since it was chosen.
    async fn order(
        &self,
        route: Route,
        output: Range<u32>,
        deadline: Time,
        wording: Option<&Wording>,
    ) -> Option<Order> {
        let Request { namespace, prompt, path, headers, .. } = &self.request;
        let (namespace, terms) = (namespace.clone(), route.terms);
        if self.model.spec.is_engine() {
            return Some(Order::Relay(Box::new(Relay {
                namespace,
                path: (*path).to_owned(),
                headers: headers.clone(),
                body: wording?.body.clone(),
                prompt_tokens: prompt.token_count() as u32,
                is_rendered: prompt.is_rendered(),
                can_hit: prompt.can_hit(),
                is_unchecked: prompt.is_unchecked(),
                is_converted: wording?.is_converted,
                cut_at: wording?.cut_at.clone(),
                client_streams: self.request.is_streamed,
                adapter: self.request.needs.adapter.clone(),
                alias: self.request.needs.alias.clone(),
                cached_anywhere: route.held_anywhere.max(route.shared) * BLOCK_TOKENS as u32,
                is_evicted: route.held_anywhere < route.held + quillpath_core::CHUNK_BLOCKS as u32,
                plan: route.plan,
                is_notice: output.is_empty(),
                short_hashes: prompt.keys().iter().map(|key| key.short_hash()).collect(),
                terms,
                time_left: deadline - clock::now(),
            })));
        }
        let prompt =
            route.outline(prompt.keys(), self.tokens_from(route.compute_from as usize).await);
        Some(Order::Run(Box::new(Job {
            namespace,
            prompt,
            output,
            batch: self.request.batch,
            plan: route.plan,
            terms,
        })))
    }

    async fn tokens_from(&self, block: usize) -> Vec<u32> {
        let prompt = &self.request.prompt;
        if !prompt.is_heavy_from(block) {
            return prompt.tokens_from(block);
        }
        let prompt = prompt.clone();
        match tokio::task::spawn_blocking(move || prompt.tokens_from(block)).await {
            Ok(tokens) => tokens,
            // The runtime is stopping, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }
}

impl Answer for Driver {
    fn worker(&self) -> &str {
        self.worker.as_deref().unwrap_or_default()
    }

    fn sources(&self) -> TokenSources {
        self.head().sources
    }

    fn credit(&self) -> Credit {
        self.credit
    }

    fn relay_head(&self) -> Option<(u16, &str)> {
        let (status, content_type) = self.head().relay.as_ref()?;
        Some((*status, content_type))
    }

    fn exchange(&self) -> Option<&Exchange> {
        self.exchange.as_ref()
    }

    fn engine_usage(&self) -> Option<EngineUsage> {
        self.state.usage()
    }

    fn is_finished(&self) -> bool {
        self.state.is_finished()
    }

    fn delivered(&mut self) {
        self.was_delivered = true;
    }

    async fn next(&mut self) -> Result<Option<Piece>, Refusal> {
        // The time that a slow client took to ask is not a wait for the fleet.
        if std::mem::take(&mut self.was_delivered) || self.relay_head().is_some() {
            self.state.delivered(clock::now());
        }
        match self.first.take() {
            Some(piece) => Ok(Some(piece)),
            None => self.advance().await,
        }
    }
}
