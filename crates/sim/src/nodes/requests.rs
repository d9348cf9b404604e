//! Drives each request's [state machine](Request) on the virtual network.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::task::{Wake, Waker};
use std::time::Duration;

use fastrand::Rng;
use foldhash::HashMap;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Job, JobId, Order, Rank, Traffic, Update};
use quillpath_core::{Tenant, Time};
use quillpath_index::Lookup;
use quillpath_routing::admission::{Door, Share};
use quillpath_routing::{
    AttemptId, Command, Demands, Errand, Input, Output, Pool, Query, Request, Stalls, Surroundings,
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
    /// One for each open attempt.
    jobs: Vec<(AttemptId, JobId, Slot)>,
    attempts: u32,
    /// When its timer is set for. An earlier one makes a later one void.
    wake: Option<Time>,
}

impl OpenRequest {
    fn send(&self, id: AttemptId, order: Order, ping: Option<Time>, post: &mut Post<'_>) {
        let &(_, job, slot) = self.jobs.iter().find(|it| it.0 == id).expect("it is open");
        post.send(slot.0 as NodeId, Message::Order { pool: self.pool, job, order });
        if let Some(now) = ping {
            post.send(slot.0 as NodeId, Message::Ping(self.pool, now));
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
    /// The tenants that have a share of their own, or may wait so much longer.
    pub tenants: HashMap<Tenant, (Share, Duration)>,
    pub routers: Range<NodeId>,
    /// What each of those last told of its pools, and when.
    heard: BTreeMap<NodeId, (Time, Arc<[Traffic]>)>,
    view: View,
    stalls: Stalls,
    requests: HashMap<AskId, OpenRequest>,
    jobs: HashMap<JobId, (AskId, AttemptId)>,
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
            tenants: HashMap::default(),
            routers: 0..0,
            heard: BTreeMap::new(),
            view,
            stalls: Stalls::new(Time::ZERO),
            requests,
            jobs,
            calls: mpsc::channel(),
            rng,
        }
    }

    pub fn streams(&self) -> Vec<(usize, Slot)> {
        self.requests.values().filter_map(|it| Some((it.pool, it.jobs.first()?.2))).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.jobs.is_empty()
    }

    pub fn handle(&mut self, from: NodeId, message: Message, post: &mut Post<'_>) {
        match message {
            Message::Start => {
                self.stalls = Stalls::new(post.now);
                post.remind(post.now, Message::StallTick);
                post.remind(post.now, Message::TrafficDue);
            }
            Message::TrafficDue => self.exchange_traffic(post),
            Message::Traffic(reports) => _ = self.heard.insert(from, (post.now, reports)),
            Message::StallTick => {
                self.stalls.tick(post.now);
                self.run_errands(post);
                post.remind(post.now + Stalls::TICK, Message::StallTick);
            }
            Message::Ask(ask, prompt, output) => {
                let arrived = self.stalls.arrival(post.now, post.now);
                let rank = Rank(post.now.as_nanos().saturating_add_signed(self.skew));
                let terms = self.tenants.get(&prompt.namespace.tenant);
                let ((share, extra_wait), needs) = (terms.copied().unwrap_or_default(), None);
                let demands = Demands { rank, share, extra_wait, output, is_streamed: true, needs };
                let request = Request::new(arrived, demands);
                let (client, pool) = (from, self.rng.usize(..self.pools_in_use));
                let pool = prompt.router.map_or(pool, |it| it / self.routers.len());
                let (jobs, attempts, wake) = Default::default();
                self.requests.insert(
                    ask,
                    OpenRequest { client, pool, prompt, request, jobs, attempts, wake },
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
            Message::Leave(ask) if let Some(open) = self.requests.get_mut(&ask) => {
                open.request.abandon();
                self.obey(ask, post);
                self.requests.remove(&ask);
            }
            Message::Update(job, update) if let Some(&(ask, id)) = self.jobs.get(&job) => {
                let (open, slot) = (&self.requests[&ask], Slot(from as u32));
                self.pools[open.pool].heard(slot);
                match update {
                    Update::Refused(ref load) => {
                        self.pools[open.pool].handed_back(post.now, slot, *load.clone())
                    }
                    Update::Began { sources, .. } => {
                        let attempts = open.attempts;
                        post.send(open.client, Message::Began { ask, sources, attempts });
                    }
                    _ => {}
                }
                self.step(ask, Input::Update(id, update), post);
            }
            _ => {}
        }
        while let Ok(ask) = self.calls.1.try_recv() {
            if self.requests.get_mut(&ask).is_some_and(|it| it.request.is_called(Waker::noop())) {
                self.step(ask, Input::Timer, post);
            }
        }
    }

    fn exchange_traffic(&mut self, post: &mut Post<'_>) {
        const SILENCE: Duration = Duration::from_secs(2);
        let (now, me, pools) = (post.now, post.me, &self.pools[..self.pools_in_use]);
        let own = Arc::from_iter(pools.iter().map(|it| it.door.traffic(now)));
        for other in self.routers.clone().filter(|&it| it != me) {
            post.send(other, Message::Traffic(own.clone()));
        }
        self.heard.retain(|_, (heard, _)| now - *heard < SILENCE);
        for (at, pool) in pools.iter().enumerate() {
            let others = self.heard.values().flat_map(|(_, reports)| reports.iter());
            pool.door.hear(others.chain(&own[..at]).chain(&own[at + 1..]));
        }
        post.remind(now + Door::TELLING, Message::TrafficDue);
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
        let mut lost = Vec::new();
        for (&ask, open) in &self.requests {
            lost.extend(open.jobs.iter().filter(|it| it.2 == slot).map(|it| (ask, it.1, it.0)));
        }
        lost.sort_by_key(|it| it.0);
        for (ask, job, id) in lost {
            if self.jobs.contains_key(&job) {
                self.step(ask, Input::LinkLost(id), post);
            }
        }
    }

    fn step(&mut self, ask: AskId, input: Input, post: &mut Post<'_>) {
        let open = self.requests.get_mut(&ask).expect("every caller has seen the request");
        let (view, stalls, pool) = (&self.view, &self.stalls, &self.pools[open.pool]);
        let mut context = Context { now: post.now, view, stalls, pool, prompt: &open.prompt };
        let output = open.request.step(input, &mut context);
        self.obey(ask, post);
        let open = self.requests.get_mut(&ask).expect("as above");
        let is_over = open.request.is_finished() || matches!(output, Some(Output::Refuse(_)));
        match output {
            Some(Output::Tokens(tokens)) => {
                open.request.delivered(post.now);
                post.send(open.client, Message::Tokens(ask, tokens));
            }
            Some(Output::Refuse(_)) => post.send(open.client, Message::Refusal(ask)),
            Some(Output::Begin | Output::Relayed(_)) => unreachable!("no engine is simulated"),
            None => {}
        }
        open.request.is_called(&Arc::new(Call(ask, self.calls.0.clone())).into());
        let due = open.request.wake_at().max(post.now);
        if is_over {
            self.requests.remove(&ask);
        } else if open.wake.is_none_or(|wake| due < wake) {
            open.wake = Some(due);
            post.remind(due, Message::Place(ask));
        }
    }

    /// Carries out all of a request's commands.
    fn obey(&mut self, ask: AskId, post: &mut Post<'_>) {
        let open = self.requests.get_mut(&ask).expect("every caller has seen the request");
        while let Some(command) = open.request.next_command() {
            match command {
                Command::Start(id, route) => {
                    let job = JobId(self.rng.u64(..));
                    open.jobs.push((id, job, route.slot));
                    open.attempts += 1;
                    self.jobs.insert(job, (ask, id));
                    let tokens = open.prompt.tokens_from(route.compute_from as usize);
                    let job = Job {
                        namespace: open.prompt.namespace.clone(),
                        prompt: route.outline(&open.prompt.keys, tokens),
                        output: open.request.output(),
                        batch: Default::default(),
                        plan: route.plan,
                        terms: route.terms,
                    };
                    open.send(id, Order::Run(Box::new(job)), route.ping, post);
                }
                Command::SendPrompt(id, from, ping) => {
                    open.send(id, Order::Tokens(open.prompt.tokens_from(from)), ping, post)
                }
                Command::SendPlan(id, plan) => open.send(id, Order::Plan(plan), None, post),
                Command::Cancel(id) | Command::Forget(id) => {
                    if let Command::Cancel(_) = command {
                        open.send(id, Order::Cancel, None, post);
                    }
                    for (_, job, _) in open.jobs.extract_if(.., |it| it.0 == id) {
                        self.jobs.remove(&job);
                    }
                }
                Command::Count(_) => self.attempt_errors += 1,
                Command::Choose(_) | Command::SendTicket(..) | Command::Release(..) => {}
            }
        }
    }
}
