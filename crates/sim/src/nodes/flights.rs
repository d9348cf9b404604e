//! Requests in flight, handled as a router's dispatcher handles them.

use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::index::{Lookup, Slot};
use quillpath_core::model::OutputToken;
use quillpath_core::routing::{Holders, Journey, Pool, Query, Setback, Stalls};
use quillpath_core::wire::{Job, JobId, Order, Rank, Update};

use super::View;
use crate::message::{AskId, Message, NodeId};
use crate::model::Prompt;
use crate::network::Post;

struct Flight {
    client: NodeId,
    pool: usize,
    prompt: Arc<Prompt>,
    output: Range<u32>,
    journey: Journey,
    attempt: Option<Attempt>,
    attempts: u32,
}

#[derive(Clone, Copy)]
struct Attempt {
    job: JobId,
    slot: Slot,
    heard: Time,
}

impl Flight {
    fn order(&self, order: Order, post: &mut Post<'_>) {
        if let Some(Attempt { job, slot, .. }) = self.attempt {
            post.send(slot.0 as NodeId, Message::Order { pool: self.pool, job, order });
        }
    }
}

pub struct Flights {
    pub pools: Vec<Pool>,
    /// The first so many pools place requests and hear of load.
    pub pools_in_use: usize,
    /// How far the router's wall clock is out, in nanoseconds. Only ranks are read from it.
    pub skew: i64,
    /// Attempts that ended without finishing their answer.
    pub setbacks: u64,
    view: View,
    stalls: Stalls,
    flights: HashMap<AskId, Flight>,
    jobs: HashMap<JobId, AskId>,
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

impl Flights {
    pub fn new(view: View, pools: Vec<Pool>, rng: Rng) -> Self {
        let (flights, jobs) = Default::default();
        Self {
            pools_in_use: pools.len(),
            pools,
            skew: 0,
            setbacks: 0,
            view,
            stalls: Stalls::new(Time::ZERO),
            flights,
            jobs,
            rng,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.flights.is_empty() && self.jobs.is_empty()
    }

    pub fn handle(&mut self, from: NodeId, message: Message, post: &mut Post<'_>) {
        match message {
            Message::Start => {
                self.stalls = Stalls::new(post.now);
                post.remind(post.now, Message::StallTick);
            }
            Message::StallTick => {
                self.stalls.woke(post.now);
                post.remind(post.now + Stalls::TICK, Message::StallTick);
            }
            Message::Ask(ask, prompt, output) => {
                let arrived = self.stalls.arrival(post.now, post.now);
                let rank = Rank(post.now.as_nanos().saturating_add_signed(self.skew));
                let (journey, pool) =
                    (Journey::new(arrived, rank), self.rng.usize(..self.pools_in_use));
                let (client, attempt, attempts) = (from, None, 0);
                let flight = Flight { client, pool, prompt, output, journey, attempt, attempts };
                self.flights.insert(ask, flight);
                self.place(ask, post);
            }
            Message::Place(ask) if self.flights.contains_key(&ask) => self.place(ask, post),
            Message::Leave(ask) => {
                self.land(ask).inspect(|flight| flight.order(Order::Cancel, post));
            }
            Message::Update(job, update) if let Some(&ask) = self.jobs.get(&job) => {
                self.take_update(ask, update, post);
            }
            Message::Watch(job) if let Some(&ask) = self.jobs.get(&job) => self.watch(ask, post),
            _ => {}
        }
    }

    /// Fails over every request on a worker whose links have closed.
    pub fn lose(&mut self, slot: Slot, post: &mut Post<'_>) {
        self.pools.iter_mut().for_each(|pool| pool.leave(slot));
        let is_lost = |flight: &Flight| flight.attempt.is_some_and(|it| it.slot == slot);
        let lost = self.flights.iter().filter(|(_, flight)| is_lost(flight));
        let mut lost: Vec<_> = lost.map(|(&ask, _)| ask).collect();
        lost.sort_unstable();
        lost.into_iter().for_each(|ask| self.set_back(ask, Setback::LinkLost, post));
    }

    fn flight(&mut self, ask: AskId) -> &mut Flight {
        self.flights.get_mut(&ask).expect("every caller has seen the flight")
    }

    /// Returns when the router last woke from a stall.
    fn note_stall(&mut self, ask: AskId, now: Time) -> Time {
        let stall = self.stalls.woke(now);
        self.flight(ask).journey.router_woke(&stall);
        stall.end
    }

    fn with_pool<T>(
        &mut self,
        ask: AskId,
        now: Time,
        decide: impl FnOnce(&Pool, &Query<'_>, &Holders, &mut Journey) -> T,
    ) -> T {
        let flight = self.flights.get_mut(&ask).expect("every caller has seen the flight");
        self.view.query(now, &flight.prompt, |query| {
            let holders = query.holders(self.rng.u64(..));
            decide(&self.pools[flight.pool], query, &holders, &mut flight.journey)
        })
    }

    fn place(&mut self, ask: AskId, post: &mut Post<'_>) {
        let (now, job) = (post.now, JobId(self.rng.u64(..)));
        let route = self.with_pool(ask, now, Pool::route);
        self.note_stall(ask, now);
        let flight = self.flight(ask);
        let route = match route.map_err(|shortage| flight.journey.retry_at(now, shortage)) {
            Ok(route) => route,
            Err(Some(at)) => return post.remind(at, Message::Place(ask)),
            Err(None) => return self.refuse(ask, post),
        };
        flight.attempt = Some(Attempt { job, slot: route.slot, heard: now });
        flight.attempts += 1;
        let tokens = flight.prompt.tokens_from(route.compute_from as usize);
        let order = Order::Run(Box::new(Job {
            namespace: flight.prompt.namespace.clone(),
            prompt: route.outline(&flight.prompt.keys, tokens),
            output: flight.output.clone(),
            batch: Default::default(),
            plan: route.plan,
            terms: route.terms,
        }));
        flight.order(order, post);
        post.remind(
            flight.journey.silent_at(now).min(flight.journey.deadline()),
            Message::Watch(job),
        );
        self.jobs.insert(job, ask);
    }

    fn take_update(&mut self, ask: AskId, update: Update, post: &mut Post<'_>) {
        let flight = self.flight(ask);
        let attempt = flight.attempt.as_mut().expect("a job belongs to an attempt");
        attempt.heard = post.now;
        let (slot, pool) = (attempt.slot, flight.pool);
        match update {
            Update::Began { sources, tokens, .. } => {
                let attempts = flight.attempts;
                post.send(flight.client, Message::Began { ask, sources, attempts });
                self.take_tokens(ask, tokens, post);
            }
            Update::Tokens(tokens) => self.take_tokens(ask, tokens, post),
            Update::Progress | Update::HeldUp(_) => {}
            Update::NeedTokens => flight.order(Order::Tokens(flight.prompt.tokens_from(0)), post),
            Update::NeedPlan { held } => {
                let plan = self.with_pool(ask, post.now, |pool, query, holders, journey| {
                    pool.replan(query, holders, (slot, held), journey.rank)
                });
                plan.into_iter().for_each(|plan| self.flight(ask).order(Order::Plan(plan), post));
            }
            Update::Refused(load) => {
                self.pools[pool].report(slot, *load);
                self.set_back(ask, Setback::Refused, post);
            }
            _ => self.set_back(ask, Setback::Failed, post),
        }
    }

    fn take_tokens(&mut self, ask: AskId, tokens: Vec<OutputToken>, post: &mut Post<'_>) {
        let flight = self.flight(ask);
        flight.output.start += tokens.len() as u32;
        flight.journey.delivered(post.now);
        post.send(flight.client, Message::Tokens(ask, tokens));
        if flight.output.is_empty() {
            self.land(ask);
        }
    }

    /// Checks an attempt's deadlines.
    fn watch(&mut self, ask: AskId, post: &mut Post<'_>) {
        let woke = self.note_stall(ask, post.now);
        let Flight { attempt, journey, pool, .. } = self.flight(ask);
        let (attempt, pool) = (attempt.expect("a job belongs to an attempt"), *pool);
        let (silent_at, deadline) =
            (journey.silent_at(attempt.heard.max(woke)), journey.deadline());
        if post.now < silent_at.min(deadline) {
            post.remind(silent_at.min(deadline), Message::Watch(attempt.job));
        } else if silent_at < deadline {
            self.pools[pool].suspect(post.now, attempt.slot);
            self.set_back(ask, Setback::Silent, post);
        } else {
            self.set_back(ask, Setback::Late, post);
        }
    }

    fn set_back(&mut self, ask: AskId, setback: Setback, post: &mut Post<'_>) {
        self.setbacks += 1;
        self.note_stall(ask, post.now);
        let flight = self.flight(ask);
        if setback != Setback::Refused {
            flight.order(Order::Cancel, post);
        }
        let attempt = flight.attempt.take().expect("only an attempt is set back");
        let goes_on = flight.journey.set_back(post.now, attempt.slot, setback);
        self.jobs.remove(&attempt.job);
        if goes_on { self.place(ask, post) } else { self.refuse(ask, post) }
    }

    fn refuse(&mut self, ask: AskId, post: &mut Post<'_>) {
        self.land(ask).inspect(|flight| post.send(flight.client, Message::Refusal(ask)));
    }

    fn land(&mut self, ask: AskId) -> Option<Flight> {
        let flight = self.flights.remove(&ask)?;
        flight.attempt.inspect(|attempt| _ = self.jobs.remove(&attempt.job));
        Some(flight)
    }
}
