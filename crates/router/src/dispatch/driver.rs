//! Drives one request's [state machine](routing::Request) on real links and timers. It decides
//! nothing: it carries out commands, and reports what happens.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::{self, Poll};
use std::time::{Duration, SystemTime};

use quillpath_core::PROMISED_WAIT;
use quillpath_core::offer::Offer;
use quillpath_core::wire::{
    EarlierTries, Job, Leg, MAX_ORDER_WEIGHT, MAX_SENT_WEIGHT, Order, Progress, Rank, Relay, Slot,
    TokenSources,
};
use quillpath_core::{BLOCK_TOKENS, BlockKey, CHUNK_BLOCKS, Time};
use quillpath_prompt::{Folded, Prompt};
use quillpath_routing::{
    self as routing, AnswerHead, AttemptId, Command, Demands, Input, Obstacle, Output, Pool, Query,
    Route, Surroundings,
};
use quillpath_trace::Choice;
use smallvec::SmallVec;
use tokio::task::coop::cooperative;

use super::Shared;
use super::alarm::Alarm;
use super::inbox::{News, Tapping};
use super::models::{InUse, Model};
use super::workers::{OpenJob, Worker};
use super::{newcomers, reasons};
use quillpath_api::{
    Answer, Credit, Exchange, Piece, Refusal, RefusalKind, Relayed, Request, Shelved, Tap, Wording,
};
use quillpath_directory::Directory;
use quillpath_node::{clock, link};

pub struct Driver {
    state: routing::Request,
    context: Context,
    alarm: Alarm,
    /// The worker that began the answer.
    worker: Option<Arc<str>>,
    exchange: Option<Box<Exchange>>,
    credit: Credit,
    earlier: EarlierTries,
    first: Option<Piece>,
    tap: Option<Arc<dyn Tap>>,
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
    /// One for each open attempt, oldest first.
    jobs: SmallVec<[(AttemptId, OpenJob); 1]>,
    /// The bridges that had no link when their attempts ended.
    cut_off: Vec<(AttemptId, Arc<Worker>)>,
    /// Of the attempts that have ended.
    ended: EarlierTries,
    /// The prompt's tokens that other requests were computing before the first of them.
    in_flight: u32,
    /// Those that were cached or in flight, once a stand-in has been lost before the answer began.
    known_before_loss: Option<u32>,
    /// Of those before its prefiller's, while it is with a decoder. The two count as one try.
    before_prefill: Option<EarlierTries>,
    /// That of the engine which gives the answer.
    offer: Option<Arc<Offer>>,
    has_tokens: bool,
    /// The prompt and the body of an engine's stream, until that has to move.
    folded: Option<Box<(Folded, Shelved)>>,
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

    fn is_admitted(&self) -> bool {
        self.request.pass.admits_to(&self.request.namespace.tenant)
    }

    fn has_reached_engine(&self, id: AttemptId) -> bool {
        self.model.spec.is_engine()
            && self.jobs.iter().any(|(its, job)| *its == id && job.updates.has_count())
    }

    fn bridge_due(&self) -> Time {
        *self.model.bridge_due.lock()
    }

    fn is_unlinked(&self, id: AttemptId) -> bool {
        self.jobs.iter().any(|(its, job)| *its == id && job.worker.link().is_none())
    }

    fn has_come_back(&self, id: AttemptId) -> bool {
        self.cut_off.iter().any(|(its, bridge)| *its == id && self.shared.workers.is_back(bridge))
    }

    fn order_moved_at(&mut self, id: AttemptId) -> Option<Time> {
        self.job(id)?.order_moved_at()
    }

    fn order_lateness(
        &self,
        id: AttemptId,
        patience: Duration,
        deadline: Time,
    ) -> Option<Duration> {
        let (_, job) = self.jobs.iter().find(|it| it.0 == id)?;
        job.waiting_order()?.lateness(patience, deadline)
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
        let spent = request.pass.visit.as_ref().map(|it| it.past.spent).unwrap_or_default();
        let state = routing::Request::new(arrived, demands)
            .after_faults(spent.faults.into())
            .resuming(request.is_resumed);
        let (worker, credit, first, was_delivered) = Default::default();
        let stalled = shared.stalls.total();
        let context = Context {
            shared,
            model: InUse::new(model),
            request,
            stalled,
            jobs: SmallVec::new(),
            cut_off: Vec::new(),
            ended: spent.tries,
            in_flight: 0,
            known_before_loss: None,
            offer: None,
            before_prefill: None,
            has_tokens: true,
            folded: None,
        };
        let mut driver = Self {
            state,
            context,
            alarm: Alarm::default(),
            worker,
            exchange: None,
            credit,
            earlier: EarlierTries::default(),
            first,
            tap: None,
            was_delivered,
            lookup_time: Directory::PATIENCE,
        };
        driver.first = driver.advance().await?;
        Ok(driver)
    }

    /// Runs until there is something for the client.
    async fn advance(&mut self) -> Result<Option<Piece>, Refusal> {
        let mut unsent = None;
        while !self.state.is_finished() {
            let input = match unsent.take() {
                Some(id) => Input::LinkLost(id),
                // A long backlog must not keep other tasks waiting.
                None => match cooperative(poll_fn(|task| self.poll_input(task))).await {
                    Some(input) => input,
                    None => return Ok(Some(Piece::Poured)),
                },
            };
            let mut looked_at = None;
            if self.state.may_route(&input) {
                looked_at = self.context.request.trace().map(|_| clock::now());
                // Boxed, as the next is, so that an open stream carries no room for it.
                let better_cells = Box::pin(self.look_around()).await;
                if self.refer(&input, better_cells) {
                    return Err(RefusalKind::NoWorker.into());
                }
            }
            let output = self.state.step(input, &mut self.context);
            self.context.stalled = self.context.shared.stalls.total();
            while let Some(command) = self.state.next_command() {
                unsent = Box::pin(self.obey(command, looked_at)).await.err().or(unsent);
            }
            self.note_progress();
            let piece = match output {
                None => continue,
                Some(Output::Refuse(cause)) => return Err(refusal(cause)),
                Some(Output::Begin) => None,
                Some(Output::Tokens(tokens)) => Some(Piece::Tokens(tokens)),
                Some(Output::Relayed(bytes)) => {
                    // A keep-alive may come before it is known whether the stream can move.
                    if self.context.has_tokens && !bytes.starts_with(b":") {
                        self.context.lighten(self.state.is_movable());
                    }
                    let (usage, is_last) = (self.state.usage(), self.state.is_finished());
                    Some(Piece::Relayed(Relayed { bytes, usage, is_last }))
                }
            };
            self.lookup_time = Directory::PATIENCE;
            return Ok(piece);
        }
        Ok(None)
    }

    /// Gives none if the tap has left something to do. The tap is open only while this is pending.
    fn poll_input(&mut self, task: &mut task::Context<'_>) -> Poll<Option<Input>> {
        if let [(_, job)] = &mut self.context.jobs[..]
            && let Some(Tapping { bypass, unsent, sends, .. }) = job.updates.close_tap()
        {
            self.context.shared.direct_writes.inc_by(sends.into());
            if bypass.delivered_at().is_some() {
                self.lookup_time = Directory::PATIENCE;
            }
            self.state.catch_up(bypass, &mut self.context);
            self.context.stalled = self.context.shared.stalls.total();
            if unsent > 0 {
                return Poll::Ready(None);
            }
        }
        let input = self.poll_news(task);
        let Context { jobs, model, has_tokens, .. } = &mut self.context;
        // An engine's first event lightens the request.
        if input.is_pending()
            && !(model.spec.is_engine() && *has_tokens)
            && let (Some(tap), [(_, job)]) = (&self.tap, &mut jobs[..])
            && let Some(bypass) = self.state.bypass()
        {
            job.updates.open_tap(tap.clone(), bypass);
        }
        input.map(Some)
    }

    fn poll_news(&mut self, task: &mut task::Context<'_>) -> Poll<Input> {
        for (id, job) in &mut self.context.jobs {
            if !self.state.is_parked(*id)
                && let Poll::Ready(news) = job.updates.poll_next(task)
            {
                return Poll::Ready(match news {
                    Some(News::Update(update)) => Input::Update(*id, update),
                    Some(News::Relinked(slot)) => Input::Relinked(*id, slot),
                    Some(News::Overdue) => Input::Overdue(*id),
                    None if job.worker.is_lost() => Input::LinkLost(*id),
                    None => Input::Overrun(*id),
                });
            }
        }
        let due = self.state.wake_at();
        // A timer would cost a new request a tick.
        if self.context.jobs.is_empty() && due <= clock::now() || self.state.is_called(task.waker())
        {
            return Poll::Ready(Input::Timer);
        }
        self.alarm.poll_at(due, task).map(|()| Input::Timer)
    }

    /// Keeps the first router of a fleet able to go on with the request, should this one be lost.
    fn note_progress(&self) {
        let Context { model, request, jobs, ended, .. } = &self.context;
        let Some(visit) = &request.pass.visit else { return };
        visit.note_wait(self.state.waiting_since());
        if self.worker.is_none() {
            visit.note(|Progress { spent, bridges, .. }| {
                let at_engines = jobs.iter().filter(|_| model.spec.is_engine());
                *bridges = at_engines.map(|it| it.1.worker.incarnation).collect();
                spent.faults = self.state.fault_count() as u8;
                if !jobs.is_empty() {
                    let computed =
                        (request.prompt.token_count() as u32).saturating_sub(ended.cached);
                    spent.tries = EarlierTries { computed, ..*ended };
                }
            });
        }
    }

    /// Says whether the request leaves for one of those `cells`.
    fn refer(&self, input: &Input, cells: Vec<Arc<str>>) -> bool {
        let visit = self.context.request.pass.visit.as_ref().filter(|_| !cells.is_empty());
        let faults = self.state.faults_on_leaving(input, &self.context);
        visit.zip(faults).is_some_and(|(visit, faults)| {
            visit.note(|it| it.spent.faults = faults as u8);
            visit.refer(cells)
        })
    }

    /// Brings up to date what a search for a worker reads. Gives the other cells that have an engine
    /// for the request, if this one has none.
    async fn look_around(&mut self) -> Vec<Arc<str>> {
        if let Some(folded) = self.context.folded.take() {
            let Request { prompt, wordings, .. } = &mut self.context.request;
            (*prompt, *wordings) = (folded.0.unfold().into(), folded.1.restore());
        }
        let Context { shared, model, request, .. } = &self.context;
        if self.state.awaits_credit() {
            self.lookup_time = Directory::PATIENCE;
        }
        if !self.state.is_in_line() && !self.lookup_time.is_zero() {
            let kinds = || model.pool.namers(&request.namespace.tenant);
            let locating = shared.directory.locate(request.prompt.keys(), kinds, request.arrived);
            let asked = clock::now();
            let patience = self.lookup_time.min(self.state.deadline() - asked);
            _ = tokio::time::timeout(patience, locating).await;
            self.lookup_time = self.lookup_time.saturating_sub(clock::now() - asked);
        }
        let time_left = self.state.deadline() - clock::now();
        if model.spec.is_engine()
            && let Some(needs) = self.state.needs_mut()
        {
            let (names, tenant) = (shared.workers.naming.names(), &request.namespace.tenant);
            if let Some(served) = names.asked_for(needs, &model.spec.name) {
                let in_fleet = request.pass.visit.as_ref().map(|it| it.widen(&names, served));
                let served = in_fleet.as_ref().unwrap_or(served);
                served.renew(needs, tenant, time_left);
                return served.better_cells(needs, tenant);
            }
        }
        Vec::new()
    }

    /// The error names an attempt whose worker left before it could start.
    async fn obey(&mut self, command: Command, looked_at: Option<Time>) -> Result<(), AttemptId> {
        let context = &mut self.context;
        match command {
            Command::Start(id, route) => {
                let [at_worker, anywhere] =
                    [route.held, route.held_anywhere.max(route.plan.store_to)]
                        .map(|blocks| blocks * BLOCK_TOKENS as u32);
                if route.leg == Leg::Decode {
                    context.before_prefill = Some(context.tries_besides(self.state.source()));
                } else {
                    context.before_prefill = None;
                    self.credit = Credit { at_worker, anywhere };
                    if context.tries_besides(Some(id)).computed == 0 {
                        context.ended.cached = anywhere.max(at_worker);
                        context.in_flight = route.shared * BLOCK_TOKENS as u32;
                    }
                }
                if self.worker.is_none()
                    && route.leg == Leg::Whole
                    && let Some(newcomer) = context.model.newcomers.take_one()
                {
                    Box::pin(context.introduce(&route, newcomer, &self.state)).await;
                }
                if let Some(visit) = &context.request.pass.visit
                    && context.model.spec.is_engine()
                    && self.worker.is_none()
                    && let Some(bridge) = context.shared.workers.get(route.slot)
                {
                    visit.announce_engine(bridge.incarnation, self.state.fault_count() as u8).await;
                }
                let (reason, work_ms) = (reasons::of(&route), (route.service_s * 1000.0) as u32);
                let job = context.begin(route, &self.state).await.ok_or(id)?;
                if let Some(trace) = context.request.trace() {
                    let took = looked_at.map_or(Duration::ZERO, |it| clock::now() - it);
                    let (worker, tokens_at_worker, tokens_anywhere) =
                        (job.worker.name.clone(), at_worker, anywhere);
                    trace.chose(
                        took,
                        Choice { worker, reason, tokens_at_worker, tokens_anywhere, work_ms },
                    );
                }
                context.jobs.push((id, job));
            }
            // A bridge that takes a stream over goes on without them.
            Command::SendPrompt(id, _, ping) if !context.has_tokens => {
                _ = context.job(id).map(|it| it.ping(ping))
            }
            Command::SendPrompt(id, from, ping) => {
                context.shared.prompts_resent.inc();
                let order = Order::Tokens(context.tokens_from(from).await);
                if let Some(job) = context.job(id) {
                    // Only an engine's prompt can be longer, and its bridge goes on without it.
                    if order.weight() <= MAX_ORDER_WEIGHT {
                        job.send(order);
                    }
                    job.ping(ping);
                }
            }
            Command::SendPlan(id, plan) => _ = context.job(id).map(|it| it.send(Order::Plan(plan))),
            Command::SendTicket(id, ticket) => {
                _ = context.job(id).map(|it| it.send(Order::Ticket(ticket)))
            }
            Command::Release(slot, ticket) => context.shared.workers.release(slot, ticket),
            Command::Choose(id) => {
                if self.worker.is_none() {
                    self.earlier = context.tries_besides(Some(id));
                } else if let Some(trace) = context.request.trace() {
                    trace.began();
                }
                if let Some(job) = context.job(id) {
                    self.worker.get_or_insert_with(|| job.worker.name.clone());
                    self.exchange = job.exchange.take();
                    context.offer = job.offer.clone();
                }
            }
            Command::Cancel(id) => drop(context.take_job(id)),
            Command::Forget(id) => _ = context.take_job(id).map(OpenJob::forget),
            Command::Count(error) => {
                if matches!(error, routing::AttemptError::Silent | routing::AttemptError::LinkLost)
                    && self.worker.is_none()
                {
                    context.doubt_last_report();
                }
                context.request.trace().inspect(|it| it.set_back(error.name()));
                context.shared.count(error);
            }
        }
        Ok(())
    }

    fn head(&self) -> &AnswerHead {
        self.state.head().expect("a driver is handed out only once its answer has begun")
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        if self.worker.is_none() {
            let Context { jobs, request, .. } = &mut self.context;
            jobs.drain(..).for_each(|(_, job)| job.abandon(&request.namespace.tenant));
        }
        if let Some((slot, ticket)) = self.state.unused_ticket() {
            self.context.shared.workers.release(slot, ticket);
        }
    }
}

fn refusal(cause: routing::Refusal) -> Refusal {
    use routing::Refusal::{Broken, Harmful, Held, Late, Shed, Unread};
    let busy = |kind, excess_s: f32| Refusal {
        kind,
        retry_after: Duration::from_secs_f32(excess_s.clamp(1.0, 5.0)),
    };
    match cause {
        Held(Obstacle::Workers { excess_s }) => busy(RefusalKind::Queues, excess_s),
        Shed(Obstacle::Workers { excess_s }) => busy(RefusalKind::OverShare, excess_s),
        Held(Obstacle::Network) | Shed(Obstacle::Network) => RefusalKind::Congestion.into(),
        Held(Obstacle::Credit) | Shed(Obstacle::Credit) => RefusalKind::Congestion.into(),
        Held(Obstacle::NoWorker) | Shed(Obstacle::NoWorker) => RefusalKind::NoWorker.into(),
        Held(Obstacle::Stranded) | Shed(Obstacle::Stranded) => RefusalKind::Queues.into(),
        Late => RefusalKind::Setbacks.into(),
        Broken => RefusalKind::EngineLost.into(),
        Unread => RefusalKind::Memory.into(),
        Harmful => RefusalKind::EnginesFailed.into(),
    }
}

impl Context {
    fn job(&mut self, id: AttemptId) -> Option<&mut OpenJob> {
        self.jobs.iter_mut().find_map(|(its, job)| (*its == id).then_some(job))
    }

    /// Keeps only as much of its request as an engine's stream needs, once that has begun.
    fn lighten(&mut self, can_move: bool) {
        let Request { prompt, wordings, .. } = &mut self.request;
        let (wordings, manner) =
            (std::mem::take(wordings), self.offer.as_deref().map(Offer::manner));
        self.folded = can_move.then(|| (prompt.fold(), wordings.shelve(manner)).into());
        *prompt = Prompt::from_tokens(BlockKey([0; 16]), Vec::new()).into();
        self.has_tokens = false;
    }

    fn take_job(&mut self, id: AttemptId) -> Option<OpenJob> {
        let (_, job) = self.jobs.remove(self.jobs.iter().position(|it| it.0 == id)?);
        self.ended.computed = self.ended.computed.saturating_add(job.updates.computed());
        if self.model.spec.is_engine() && job.worker.link().is_none() {
            self.cut_off.push((id, job.worker.clone()));
        }
        Some(job)
    }

    /// A stand-in that is not heard may go on to compute and save the whole prompt. A bridge reports
    /// work before its engine does it.
    fn doubt_last_report(&mut self) {
        if !self.model.spec.is_engine() {
            self.known_before_loss.get_or_insert(self.ended.cached.max(self.in_flight));
        }
    }

    fn tries_besides(&self, id: Option<AttemptId>) -> EarlierTries {
        let open = self.jobs.iter().filter(|it| Some(it.0) != id).map(|it| it.1.updates.computed());
        let computed = open.fold(self.ended.computed, u32::saturating_add);
        self.before_prefill.unwrap_or(EarlierTries { computed, ..self.ended })
    }

    /// None if the worker has left since it was chosen, or no link could carry the order.
    async fn begin(&self, route: Route, state: &routing::Request) -> Option<OpenJob> {
        let (Self { shared, model, request, .. }, slot, ping) = (self, route.slot, route.ping);
        let offer = model.spec.is_engine().then(|| model.pool.offer(slot)).flatten();
        let manner = offer.as_ref().map(|it| it.manner());
        let wording = request.wordings.for_engine(manner);
        let order = self.order(route, state, wording).await?;
        // Every request fits as it arrives, but a stream's trail grows.
        (order.weight() <= MAX_SENT_WEIGHT).then_some(())?;
        let begin = || shared.workers.begin(slot, model, order, request);
        let mut job = link::at_once(|| begin().inspect(|job| job.ping(ping)))?;
        if !model.spec.is_engine() && !self.jobs.is_empty() {
            request.meter.iter().for_each(|meter| meter.note_race());
        }
        let window = state.window();
        let bodiless = wording.map(|it| Wording { body: Default::default(), ..it.clone() });
        job.exchange = bodiless.map(|wording| Exchange { wording, window }.into());
        job.offer = offer;
        Some(job)
    }

    /// Has a new worker fetch the blocks that this request finds on its `route`.
    async fn introduce(
        &self,
        route: &Route,
        newcomer: Slot,
        state: &routing::Request,
    ) -> Option<()> {
        let Self { shared, model, request, .. } = self;
        let Request { namespace, prompt, needs, wordings, .. } = request;
        let route =
            shared.query(namespace, prompt.reusable_keys(), prompt.token_count(), |query| {
                model.pool.introduce(query, needs, route, newcomer)
            })?;
        let wording = wordings.for_engine(model.pool.offer(newcomer).map(|it| it.manner()));
        let mut order = self.order(route, state, wording).await?;
        match &mut order {
            Order::Run(job) => (job.output, job.prompt.tokens) = Default::default(),
            Order::Relay(relay) => (relay.is_notice, relay.client_streams) = (true, true),
            _ => return None,
        }
        // Its tenant did not ask for it, and is not charged.
        let unmetered = Request { meter: None, ..request.clone() };
        tokio::spawn(newcomers::see_through(
            shared.workers.begin(newcomer, model, order, &unmetered)?,
        ));
        Some(())
    }

    /// None if the engine has left, or changed its kind, since it was chosen.
    async fn order(
        &self,
        route: Route,
        state: &routing::Request,
        wording: Option<&Wording>,
    ) -> Option<Order> {
        let (output, deadline) = (state.output(), state.deadline());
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
                is_evicted: route.held_anywhere < route.held + CHUNK_BLOCKS as u32,
                plan: route.plan,
                is_notice: output.is_empty(),
                short_hashes: prompt.keys().iter().map(|key| key.short_hash()).collect(),
                terms,
                time_left: deadline - clock::now(),
                wants_counts: self.request.wants_counts,
                earlier: self.tries_besides(None),
                trail: state.trail(),
                leg: route.leg,
                window: state.window(),
                is_guessed: self.request.is_guessed,
                batch: self.request.batch,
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

    fn version(&self) -> Option<&str> {
        self.context.offer.as_ref()?.version.as_deref()
    }

    fn sources(&self) -> TokenSources {
        self.head().sources
    }

    fn credit(&self) -> Credit {
        self.credit
    }

    fn earlier_tries(&self) -> EarlierTries {
        let (hits, chunk) = (self.sources().cached(), (CHUNK_BLOCKS * BLOCK_TOKENS) as u32);
        // The index never knows a last, partial chunk, so hits within it show no unreported work.
        let doubted = self.context.known_before_loss.filter(|known| hits / chunk > known / chunk);
        doubted.map_or(self.earlier, |cached| EarlierTries { computed: hits, cached })
    }

    fn relay_head(&self) -> Option<(u16, &str)> {
        let (status, content_type) = self.head().relay.as_ref()?;
        Some((*status, content_type))
    }

    fn exchange(&self) -> Option<&Exchange> {
        self.exchange.as_deref()
    }

    fn pour_into(&mut self, tap: Arc<dyn Tap>) {
        self.tap = Some(tap);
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
