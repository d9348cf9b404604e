//! The nodes, the messages between them, and the runs that can be made.

use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::index::Slot;
use quillpath_core::routing::Pool;
use quillpath_core::store::Catalog;
use quillpath_core::stream::{PROBE_INTERVAL, Publisher};
use quillpath_core::wire::{
    FromPeer, FromStore, Incarnation, JobId, Load, Member, Order, Repair, Report, ToPeer, ToStore,
    Update,
};
use quillpath_core::worker::{Caller, Config, Tactics, Worker};
use quillpath_load::measure::Outcome;
use quillpath_load::{Fleet, Request, mix};
use slab::Slab;

use crate::agenda::Agenda;
use crate::flights::Flight;
use crate::holders::{Body, Holder, Store};
use crate::model::Free;
use crate::view::View;

/// The paces during a warm-up, which is not measured.
const WARM_UP_SPEED: f32 = 20.0;

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub fleet: Fleet,
    pub routers: usize,
    pub stores: usize,
    /// One way, for every message but reports.
    pub latency: Duration,
    /// One way, for events and load.
    pub event_delay: Duration,
    pub decode_tokens_per_s: Option<f32>,
    pub tactics: Tactics,
    pub seed: u64,
}

/// Nodes are named by their number among the holders, the receiver first.
pub(crate) enum Event {
    Wake(usize),
    ReportDue(usize),
    Probe(usize),
    Repair(usize, Repair, Time),
    Reports(usize, Vec<Report>, Option<Load>),
    Order(usize, usize, JobId, Order),
    Update(JobId, Update),
    ToPeer(usize, usize, ToPeer),
    FromPeer(usize, FromPeer),
    ToStore(usize, usize, ToStore),
    FromStore(usize, Vec<FromStore>),
    Place(usize),
    Watch(JobId),
    Kill(usize),
}

pub struct Cluster {
    pub(crate) setup: Setup,
    pub(crate) agenda: Agenda<Event>,
    /// The workers, and then the stores. Each one's slot is its number.
    pub(crate) holders: Vec<Holder>,
    pub(crate) view: View,
    /// One for each router.
    pub(crate) pools: Vec<Pool>,
    pub(crate) flights: Slab<Flight>,
    pub(crate) jobs: HashMap<JobId, usize>,
    pub(crate) jobs_begun: u64,
    pub(crate) outcomes: Vec<Outcome>,
    /// Attempts that ended without finishing their answer.
    pub setbacks: u64,
}

impl Cluster {
    pub fn new(setup: Setup) -> Self {
        let mut cluster = Self {
            setup,
            agenda: Agenda::new(Time::ZERO + Duration::from_secs(60)),
            holders: Vec::new(),
            view: View::new(),
            pools: (0..setup.routers as u64)
                .map(|router| Pool::new(mix(setup.seed, router)))
                .collect(),
            flights: Slab::new(),
            jobs: HashMap::default(),
            jobs_begun: 0,
            outcomes: Vec::new(),
            setbacks: 0,
        };
        let member =
            |n: usize| Member { name: format!("node-{n}").into(), address: n.to_string().into() };
        let Fleet { workers, blocks_per_worker, speed } = setup.fleet;
        let stores = workers as usize..workers as usize + setup.stores;
        for number in 0..workers as usize {
            let Setup { decode_tokens_per_s, tactics, .. } = setup;
            let (blocks, speed) = (blocks_per_worker as usize, speed as f32);
            let mut worker =
                Worker::new(Free, Config { blocks, speed, decode_tokens_per_s, tactics });
            worker.set_stores(stores.clone().map(member).collect());
            cluster
                .pools
                .iter_mut()
                .for_each(|pool| pool.join(Slot(number as u32), member(number)));
            cluster.add(member(number), Body::Worker(worker.into()));
        }
        for number in stores {
            let capacity =
                4 * u64::from(workers) * u64::from(blocks_per_worker) / setup.stores as u64;
            let store =
                Store { catalog: Catalog::new(capacity), first_records: HashMap::default() };
            cluster.add(member(number), Body::Store(store.into()));
        }
        while !cluster.is_credited() {
            cluster.run_until(cluster.agenda.now() + PROBE_INTERVAL);
        }
        cluster
    }

    fn add(&mut self, member: Member, body: Body) {
        let (number, incarnation) = (self.holders.len(), Incarnation(1));
        self.holders.push(Holder {
            member,
            body: Some(body),
            publisher: Publisher::new(incarnation),
            wake: None,
            reported: Time::ZERO,
            report_is_due: false,
        });
        self.view.intake.join(Slot(number as u32), incarnation);
        let phase = PROBE_INTERVAL.mul_f64(mix(number as u64, 0) as f64 / u64::MAX as f64);
        self.agenda.add(self.agenda.now() + phase, Event::Probe(number));
    }

    fn is_credited(&self) -> bool {
        let mut slots = (0..self.holders.len() as u32).map(Slot);
        slots.all(|slot| self.view.leases.is_credited(slot, self.agenda.now()))
    }

    /// Sends requests closed-loop, two for each worker at a time, at raised paces.
    pub fn warm_up(&mut self, requests: impl Iterator<Item = Request>) {
        let workers = self.setup.fleet.workers as usize;
        (0..workers).for_each(|node| self.touch(node, |worker, _| worker.set_speed(WARM_UP_SPEED)));
        for request in requests {
            self.run_while(|cluster| cluster.flights.len() >= 2 * workers);
            self.launch(&request);
        }
        self.settle();
        let speed = self.setup.fleet.speed as f32;
        (0..workers).for_each(|node| self.touch(node, |worker, _| worker.set_speed(speed)));
    }

    /// Sends requests at their times, and returns what became of each.
    pub fn play<'a>(&mut self, requests: impl Iterator<Item = &'a Request>) -> Vec<Outcome> {
        let start = self.agenda.now();
        for request in requests {
            self.run_until(start + request.at);
            self.launch(request);
        }
        self.settle()
    }

    /// Kills a worker, `after` the start of the next run.
    pub fn kill(&mut self, worker: usize, after: Duration) {
        self.agenda.add(self.agenda.now() + after, Event::Kill(worker));
    }

    fn settle(&mut self) -> Vec<Outcome> {
        self.run_while(|cluster| !cluster.flights.is_empty());
        self.run_until(self.agenda.now() + Duration::from_secs(2));
        std::mem::take(&mut self.outcomes)
    }

    fn run_until(&mut self, limit: Time) {
        while let Some(event) = self.agenda.next(limit) {
            self.handle(event);
        }
    }

    fn run_while(&mut self, goes_on: impl Fn(&Self) -> bool) {
        while goes_on(self) {
            let event = self.agenda.next(Time::from_nanos(u64::MAX));
            self.handle(event.expect("probes never end"));
        }
    }

    pub(crate) fn send(&mut self, event: Event) {
        self.agenda.add(self.agenda.now() + self.setup.latency, event);
    }

    fn handle(&mut self, event: Event) {
        let now = self.agenda.now();
        match event {
            Event::Wake(node) => {
                if self.holders[node].wake.take_if(|wake| *wake <= now).is_some() {
                    self.touch(node, |_, _| {});
                }
            }
            Event::ReportDue(node) => {
                self.holders[node].report_is_due = false;
                self.report(node, None);
            }
            Event::Probe(node) => {
                self.report(node, Some(now - self.setup.latency));
                self.agenda.add(now + PROBE_INTERVAL, Event::Probe(node));
            }
            Event::Repair(node, repair, asked) => self.repair(node, repair, asked),
            Event::Reports(node, reports, load) if self.holders[node].body.is_some() => {
                self.take_reports(node, &reports);
                if let Some(load) = load {
                    self.pools
                        .iter_mut()
                        .for_each(|pool| pool.report(Slot(node as u32), load.clone()));
                }
            }
            Event::Reports(..) => {}
            Event::Order(node, router, job, order) => {
                let ticket = (Caller(router as u64), job);
                self.touch(node, |worker, now| worker.handle_order(now, ticket, order));
            }
            Event::Update(job, update) => self.take_update(job, update),
            Event::ToPeer(node, from, _) if self.holders[node].body.is_none() => {
                let dead = self.holders[node].member.clone();
                self.touch(from, |worker, _| worker.peer_lost(&dead));
            }
            Event::ToPeer(node, from, request) => {
                let from = Caller(from as u64);
                self.touch(node, |worker, now| worker.handle_peer_request(now, from, request));
            }
            Event::FromPeer(node, reply) => {
                self.touch(node, |worker, now| worker.handle_peer_reply(now, reply));
            }
            Event::ToStore(node, from, request) => self.serve_store(node, from, request),
            Event::FromStore(node, replies) => self.touch(node, |worker, _| {
                replies.into_iter().for_each(|reply| worker.handle_store_reply(reply));
            }),
            Event::Place(id) => self.place(id),
            Event::Watch(job) => self.watch(job),
            Event::Kill(node) => self.bury(node),
        }
    }

    fn bury(&mut self, node: usize) {
        let (slot, dead) = (Slot(node as u32), self.holders[node].member.clone());
        self.holders[node].body = None;
        self.view.leases.link_closed(slot);
        self.view.intake.leave(slot);
        self.pools.iter_mut().for_each(|pool| pool.leave(slot));
        for other in 0..self.setup.fleet.workers as usize {
            self.touch(other, |worker, _| {
                worker.peer_lost(&dead);
                worker.caller_lost(Caller(node as u64));
            });
        }
        self.lose_jobs(slot);
    }
}
