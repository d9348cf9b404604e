//! Drives each request's [state machine](Request) on the virtual network.

use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::task::{Wake, Waker};

use fastrand::Rng;
use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Job, JobId, Order, Rank, Update};
use quillpath_index::Lookup;
use quillpath_routing::{
    Action, Demands, Errand, Input, Pool, Query, Request, Spare, Stalls, Step, Surroundings,
};

use super::View;
use crate::message::{AskId, Message, NodeId};
use crate::model::Prompt;
use crate::network::Post;

struct OpenRequest {
    client: NodeId,
    pool: usize,
    prompt: Arc<Prompt>,
    request: Request,
    attempt: Option<(JobId, Slot)>,
    /// An earlier attempt, whose silent worker may yet go on.
    spare: Option<(JobId, Slot)>,
    attempts: u32,
    /// When its timer is set for. An earlier one makes a later one void.
    wake: Option<Time>,
}

impl OpenRequest {
    fn ping(&self, ping: Option<Time>, post: &mut Post<'_>) {
        if let Some(((_, slot), now)) = self.attempt.zip(ping) {
            post.send(slot.0 as NodeId, Message::Ping(self.pool, now));
        }
    }

    fn drop_spare(&mut self, jobs: &mut HashMap<JobId, AskId>, post: &mut Post<'_>) {
        if let Some((job, slot)) = self.spare.take() {
            jobs.remove(&job);
            post.send(
                slot.0 as NodeId,
                Message::Order { pool: self.pool, job, order: Order::Cancel },
            );
        }
    }

    fn order(&self, order: Order, post: &mut Post<'_>) {
        if let Some((job, slot)) = self.attempt {
            post.send(slot.0 as NodeId, Message::Order { pool: self.pool, job, order });
        }
    }
}

struct Context<'a> {
    now: Time,
    view: &'a View,
    stalls: &'a Stalls,
    pool: &'a Pool,
    prompt: &'a Prompt,
}

impl Surroundings for Context<'_> {
    fn now(&self) -> Time {
        self.now
    }

    fn stall(&self, now: Time) -> Range<Time> {
        self.stalls.woke(now)
    }

    fn query<T>(&mut self, ask: impl FnOnce(&Pool, &Query<'_>) -> T) -> T {
        self.view.query(self.now, self.prompt, |query| ask(self.pool, query))
    }
}

/// Names a request whose turn at the door has come.
struct Call(AskId, mpsc::Sender<AskId>);

impl Wake for Call {
    fn wake(self: Arc<Self>) {
        _ = self.1.send(self.0);
    }
}

pub struct Requests {
    pub pools: Vec<Pool>,
    /// The first so many pools place requests and hear of load.
    pub pools_in_use: usize,
    /// How far the router's wall clock is out, in nanoseconds. Only ranks are read from it.
    pub skew: i64,
    /// Attempts that ended without finishing their answer.
    pub attempt_errors: u64,
    view: View,
    stalls: Stalls,
    requests: HashMap<AskId, OpenRequest>,
    jobs: HashMap<JobId, AskId>,
    calls: (mpsc::Sender<AskId>, mpsc::Receiver<AskId>),
    rng: Rng,
}

impl View {
    pub fn query<T>(&self, now: Time, prompt: &Prompt, ask: impl FnOnce(&Query<'_>) -> T) -> T {
        let Prompt { namespace, keys, tokens, .. } = prompt;
        let lookup: &Lookup<'_> = &self.index.lookup(keys);
        let (tenant, tokens, leases) = (&namespace.tenant, *tokens, &*self.leases);
        ask(&Query { now, tenant, keys, tokens, lookup, leases })
    }
}

impl Requests {
    pub fn new(view: View, pools: Vec<Pool>, rng: Rng) -> Self {
        let (requests, jobs) = Default::default();
        Self {
            pools_in_use: pools.len(),
            pools,
            skew: 0,
            attempt_errors: 0,
            view,
            stalls: Stalls::new(Time::ZERO),
            requests,
            jobs,
            calls: mpsc::channel(),
            rng,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.jobs.is_empty()
    }

    pub fn handle(&mut self, from: NodeId, message: Message, post: &mut Post<'_>) {
        match message {
            Message::Start => {
                self.stalls = Stalls::new(post.now);
                post.remind(post.now, Message::StallTick);
            }
            Message::StallTick => {
                self.stalls.tick(post.now);
                self.run_errands(post);
                post.remind(post.now + Stalls::TICK, Message::StallTick);
            }
            Message::Ask(ask, prompt, output) => {
                let arrived = self.stalls.arrival(post.now, post.now);
                let rank = Rank(post.now.as_nanos().saturating_add_signed(self.skew));
                let (share, extra_wait, needs) = Default::default();
                let demands = Demands { rank, share, extra_wait, output, is_streamed: true, needs };
                let request = Request::new(arrived, demands);
                let (client, pool) = (from, self.rng.usize(..self.pools_in_use));
                let (attempt, spare, attempts, wake) = Default::default();
                self.requests.insert(
                    ask,
                    OpenRequest { client, pool, prompt, request, attempt, spare, attempts, wake },
                );
                self.step(ask, Input::Timer, post);
            }
            Message::Place(ask)
                if let Some(open) = self.requests.get_mut(&ask)
                    && open.wake.take_if(|wake| *wake <= post.now).is_some() =>
            {
                self.step(ask, Input::Timer, post);
            }
            Message::Pong(pool, sent) => self.pools[pool].pong(post.now, Slot(from as u32), sent),
            Message::Leave(ask) => {
                self.land(ask, post).inspect(|open| open.order(Order::Cancel, post));
            }
            Message::Update(job, update)
                if let Some(&ask) = self.jobs.get(&job)
                    && self.is_current(ask, job, &update, post) =>
            {
                self.step(ask, Input::Update(update), post);
            }
            _ => {}
        }
        while let Ok(ask) = self.calls.1.try_recv() {
            if self.requests.get_mut(&ask).is_some_and(|it| it.request.is_called(Waker::noop())) {
                self.step(ask, Input::Timer, post);
            }
        }
    }

    /// Whether an update is the current attempt's, once a spare that goes on has become that.
    fn is_current(&mut self, ask: AskId, job: JobId, update: &Update, post: &mut Post<'_>) -> bool {
        let open = self.requests.get_mut(&ask).expect("a job has its request");
        if open.spare.is_none_or(|(spare, _)| spare != job) {
            return true;
        }
        let fate = open.request.hear_spare(post.now, 0, Some(update));
        if fate == Spare::Promoted {
            std::mem::swap(&mut open.attempt, &mut open.spare);
        }
        if fate != Spare::Kept {
            open.drop_spare(&mut self.jobs, post);
        }
        fate == Spare::Promoted
    }

    fn run_errands(&self, post: &mut Post<'_>) {
        for (pool, of_pool) in self.pools.iter().enumerate() {
            for (slot, errand) in of_pool.errands(post.now, &self.view.leases) {
                let message = match errand {
                    Errand::Ping => Message::Ping(pool, post.now),
                    Errand::Claim(claim) => {
                        Message::Order { pool, job: JobId(0), order: Order::Claim(claim) }
                    }
                };
                post.send(slot.0 as NodeId, message);
            }
        }
    }

    /// Fails over every request on a worker whose links have closed.
    pub fn lose(&mut self, slot: Slot, post: &mut Post<'_>) {
        self.pools.iter_mut().for_each(|pool| pool.leave(slot));
        let is_lost = |open: &OpenRequest| open.attempt.is_some_and(|it| it.1 == slot);
        let lost = self.requests.iter().filter(|(_, open)| is_lost(open));
        let mut lost: Vec<_> = lost.map(|(&ask, _)| ask).collect();
        lost.sort_unstable();
        lost.into_iter().for_each(|ask| self.step(ask, Input::LinkLost, post));
    }

    fn step(&mut self, ask: AskId, input: Input, post: &mut Post<'_>) {
        let open = self.requests.get_mut(&ask).expect("every caller has seen the request");
        let (pool, client) = (&self.pools[open.pool], open.client);
        if let (Input::Update(_), Some((_, slot))) = (&input, open.attempt) {
            pool.heard(slot);
        }
        match (&input, open.attempt) {
            (Input::Update(Update::Refused(load)), Some((_, slot))) => {
                pool.handed_back(post.now, slot, *load.clone())
            }
            (&Input::Update(Update::Began { sources, .. }), _) => {
                post.send(client, Message::Began { ask, sources, attempts: open.attempts });
            }
            _ => {}
        }
        let (view, stalls, prompt) = (&self.view, &self.stalls, &*open.prompt);
        let Step { ended, action } =
            open.request.step(input, &mut Context { now: post.now, view, stalls, pool, prompt });
        if let Some(error) = ended {
            self.attempt_errors += 1;
            if open.spare.is_none() && open.request.spares() > 0 {
                open.spare = open.attempt.take();
            }
            error.needs_cancel().then(|| open.order(Order::Cancel, post));
            open.attempt.take().inspect(|(job, _)| _ = self.jobs.remove(job));
        }
        let is_refused = matches!(action, Action::Refuse(_));
        match action {
            Action::Start(route) => {
                let job = JobId(self.rng.u64(..));
                (open.attempt, open.attempts) = (Some((job, route.slot)), open.attempts + 1);
                self.jobs.insert(job, ask);
                let tokens = prompt.tokens_from(route.compute_from as usize);
                let job = Job {
                    namespace: prompt.namespace.clone(),
                    prompt: route.outline(&prompt.keys, tokens),
                    output: open.request.output(),
                    batch: Default::default(),
                    plan: route.plan,
                    terms: route.terms,
                };
                open.order(Order::Run(Box::new(job)), post);
                open.ping(route.ping, post);
            }
            Action::SendPrompt(from, ping) => {
                open.order(Order::Tokens(prompt.tokens_from(from)), post);
                open.ping(ping, post);
            }
            Action::SendPlan(plan) => open.order(Order::Plan(plan), post),
            Action::Tokens(tokens) => {
                open.request.delivered(post.now);
                post.send(client, Message::Tokens(ask, tokens));
            }
            Action::Refuse(_) => {
                open.order(Order::Cancel, post);
                post.send(client, Message::Refusal(ask));
            }
            Action::Wait | Action::Begin | Action::Relayed(_) => {}
        }
        if open.request.spares() == 0 {
            open.drop_spare(&mut self.jobs, post);
        }
        open.request.is_called(&Arc::new(Call(ask, self.calls.0.clone())).into());
        let due = open.request.wake_at().max(post.now);
        if is_refused || open.request.is_finished() {
            self.land(ask, post);
        } else if open.wake.is_none_or(|wake| due < wake) {
            open.wake = Some(due);
            post.remind(due, Message::Place(ask));
        }
    }

    fn land(&mut self, ask: AskId, post: &mut Post<'_>) -> Option<OpenRequest> {
        let mut open = self.requests.remove(&ask)?;
        open.drop_spare(&mut self.jobs, post);
        open.attempt.inspect(|(job, _)| _ = self.jobs.remove(job));
        Some(open)
    }
}
