//! Requests in flight, handled as a router's dispatcher handles them.

use std::ops::Range;

use quillpath_core::Time;
use quillpath_core::index::Slot;
use quillpath_core::model::{OutputToken, Seed};
use quillpath_core::routing::{Holders, Journey, Pool, Query, Setback};
use quillpath_core::wire::{Job, JobId, Order, Rank, Update};
use quillpath_load::measure::Outcome;
use quillpath_load::{Request, mix};

use crate::cluster::{Cluster, Event};
use crate::model::Prompt;

pub struct Flight {
    /// Its place among the outcomes.
    number: usize,
    router: usize,
    sent: Time,
    prompt: Prompt,
    expected: Seed,
    output: Range<u32>,
    journey: Journey,
    attempt: Option<Attempt>,
    outcome: Option<Outcome>,
}

#[derive(Clone, Copy)]
struct Attempt {
    job: JobId,
    slot: Slot,
    heard: Time,
}

impl Cluster {
    /// Sends a request to a random router now.
    pub(crate) fn launch(&mut self, request: &Request) {
        let now = self.agenda.now();
        self.jobs_begun += 1;
        let prompt = Prompt::new(request);
        let id = self.flights.insert(Flight {
            number: self.outcomes.len(),
            router: mix(self.setup.seed, self.jobs_begun) as usize % self.pools.len(),
            sent: now,
            expected: prompt.answer(),
            prompt,
            output: 0..request.output_tokens,
            journey: Journey::new(now, Rank(self.jobs_begun)),
            attempt: None,
            outcome: None,
        });
        self.outcomes.push(Outcome::Failed);
        self.place(id);
    }

    pub(crate) fn place(&mut self, id: usize) {
        let now = self.agenda.now();
        let route = self.with_pool(id, Pool::route);
        let flight = &mut self.flights[id];
        let route = match route.map_err(|shortage| flight.journey.retry_at(now, shortage)) {
            Ok(route) => route,
            Err(Some(at)) => return self.agenda.add(at, Event::Place(id)),
            Err(None) => return self.refuse(id),
        };
        self.jobs_begun += 1;
        let (job, slot) = (JobId(self.jobs_begun), route.slot);
        flight.attempt = Some(Attempt { job, slot, heard: now });
        self.jobs.insert(job, id);
        let tokens = flight.prompt.tokens_from(route.compute_from as usize);
        let order = Order::Run(Box::new(Job {
            namespace: flight.prompt.namespace.clone(),
            prompt: route.outline(&flight.prompt.keys, tokens),
            output: flight.output.clone(),
            plan: route.plan,
            terms: route.terms,
        }));
        self.agenda.add(Journey::silent_at(now).min(flight.journey.deadline()), Event::Watch(job));
        self.order(id, order);
    }

    fn with_pool<T>(
        &mut self,
        id: usize,
        decide: impl FnOnce(&mut Pool, &Query<'_>, &Holders, &mut Journey) -> T,
    ) -> T {
        let Flight { prompt, journey, router, .. } = &mut self.flights[id];
        let query = Query {
            now: self.agenda.now(),
            tenant: &prompt.namespace.tenant,
            keys: &prompt.keys,
            tokens: prompt.tokens,
            lookup: &self.view.index.lookup(&prompt.keys),
            leases: &self.view.leases,
        };
        decide(&mut self.pools[*router], &query, &query.holders(mix(self.jobs_begun, 0)), journey)
    }

    fn order(&mut self, id: usize, order: Order) {
        let Flight { router, attempt: Some(attempt), .. } = self.flights[id] else { return };
        self.send(Event::Order(attempt.slot.0 as usize, router, attempt.job, order));
    }

    pub(crate) fn take_update(&mut self, job: JobId, update: Update) {
        let Some(&id) = self.jobs.get(&job) else { return };
        let now = self.agenda.now();
        let flight = &mut self.flights[id];
        let attempt = flight.attempt.as_mut().expect("a job belongs to an attempt");
        attempt.heard = now;
        let slot = attempt.slot;
        match update {
            Update::Began { sources, tokens } => {
                let (first_token, sources) = (now - flight.sent, Some(sources));
                flight.outcome.get_or_insert(Outcome::Answered { first_token, sources });
                self.take_tokens(id, &tokens);
            }
            Update::Tokens(tokens) => self.take_tokens(id, &tokens),
            Update::Progress => {}
            Update::NeedTokens => {
                let tokens = flight.prompt.tokens_from(0);
                self.order(id, Order::Tokens(tokens));
            }
            Update::NeedPlan { held } => {
                let plan = self.with_pool(id, |pool, query, holders, journey| {
                    pool.replan(query, holders, (slot, held), journey.rank)
                });
                plan.into_iter().for_each(|plan| self.order(id, Order::Plan(plan)));
            }
            Update::Refused(load) => {
                self.pools[flight.router].report(slot, *load);
                self.set_back(id, Setback::Refused);
            }
            _ => self.set_back(id, Setback::Failed),
        }
    }

    fn take_tokens(&mut self, id: usize, tokens: &[OutputToken]) {
        let flight = &mut self.flights[id];
        // The first shows the seed and the last the place, and all in between follow from those.
        let last = flight.output.start + tokens.len() as u32 - 1;
        let expected = [flight.output.start, last].map(|index| flight.expected.token(index));
        if [tokens[0], tokens[tokens.len() - 1]] != expected || last >= flight.output.end {
            flight.outcome = Some(Outcome::Wrong);
        }
        flight.output.start = last + 1;
        flight.journey.got_tokens(self.agenda.now());
        if flight.output.is_empty() {
            self.land(id);
        }
    }

    /// Checks an attempt's deadlines.
    pub(crate) fn watch(&mut self, job: JobId) {
        let Some(&id) = self.jobs.get(&job) else { return };
        let (now, flight) = (self.agenda.now(), &self.flights[id]);
        let attempt = flight.attempt.expect("a job belongs to an attempt");
        let (silent_at, deadline) = (Journey::silent_at(attempt.heard), flight.journey.deadline());
        if deadline <= now {
            self.set_back(id, Setback::Late);
        } else if silent_at <= now {
            self.pools[flight.router].suspect(now, attempt.slot);
            self.set_back(id, Setback::Silent);
        } else {
            self.agenda.add(silent_at.min(deadline), Event::Watch(job));
        }
    }

    /// Fails over every request on a worker whose links have closed.
    pub(crate) fn lose_jobs(&mut self, slot: Slot) {
        let is_lost = |(_, flight): &(_, &Flight)| flight.attempt.is_some_and(|a| a.slot == slot);
        for id in self.flights.iter().filter(is_lost).map(|(id, _)| id).collect::<Vec<_>>() {
            self.set_back(id, Setback::LinkLost);
        }
    }

    fn set_back(&mut self, id: usize, setback: Setback) {
        self.order(id, Order::Cancel);
        self.setbacks += 1;
        let flight = &mut self.flights[id];
        let attempt = flight.attempt.take().expect("only an attempt is set back");
        self.jobs.remove(&attempt.job);
        if flight.journey.set_back(self.agenda.now(), attempt.slot, setback) {
            self.place(id);
        } else {
            self.refuse(id);
        }
    }

    fn refuse(&mut self, id: usize) {
        let outcome = &mut self.flights[id].outcome;
        *outcome = Some(if outcome.is_some() { Outcome::Failed } else { Outcome::Refused });
        self.land(id);
    }

    fn land(&mut self, id: usize) {
        let flight = self.flights.remove(id);
        flight.attempt.inspect(|attempt| _ = self.jobs.remove(&attempt.job));
        self.outcomes[flight.number] = flight.outcome.expect("a flight lands with an outcome");
    }
}
