//! Lays out a cluster, starts and kills its nodes, and sends it traffic.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_index::stream::PROBE_INTERVAL;
use quillpath_load::measure::Outcome;
use quillpath_load::{Fleet, Request};
use quillpath_stand_in::{Config, Tactics, Worker};

use crate::message::{Message, NodeId};
use crate::model::Free;
use crate::nodes::{Body, Client, Exchange, Holder, Node, Requests, Router, Store, Uplink, View};
use crate::world::World;

/// The paces during a warm-up, which is not measured.
const WARM_UP_SPEED: f32 = 20.0;
/// Requests are handed to the clients, and outcomes collected, this often.
const STRIDE: Duration = Duration::from_millis(10);
/// Fewer would leave a shard too little to do between two exchanges of messages.
const WORKERS_PER_SHARD: usize = 300;
const ROUTER_SHARDS: usize = 8;
/// Ample for 200,000 blocks a worker. The limit also sizes the index's tables.
const INDEX_BYTES_PER_BLOCK: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub fleet: Fleet,
    pub routers: usize,
    /// The routers read one index, which saves memory, but then none of them can be killed.
    pub shares_index: bool,
    pub stores: usize,
    /// The capacity of all stores together, in multiples of the fleet's fast memory.
    pub store_multiple: usize,
    /// One way, for every message.
    pub latency: Duration,
    /// On top of that, for events and load.
    pub event_delay: Duration,
    pub decode_tokens_per_s: Option<f32>,
    pub tactics: Tactics,
    pub seed: u64,
}

fn owner(worker: usize) -> usize { static HASH: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| crate::model::knob("HASH")); if *HASH == 0 { worker % 35 } else { (quillpath_load::mix(worker as u64, 77) % 35) as usize } }

pub struct Cluster {
    pub(crate) setup: Setup,
    pub(crate) world: World,
    pub(crate) workers: Range<NodeId>,
    pub(crate) stores: Range<NodeId>,
    /// The nodes that take requests. With a shared index, the one that writes it comes next.
    pub(crate) routers: Range<NodeId>,
    clients: Range<NodeId>,
    /// The requests sent so far, and how many of them have not ended.
    sent: usize,
    open: usize,
    rng: Rng,
}

impl Cluster {
    /// Returns once every router credits every worker and store.
    pub fn new(setup: Setup) -> Self {
        let workers = 0..setup.fleet.workers as usize;
        let stores = workers.end..workers.end + setup.stores;
        let is_sharded = setup.shares_index && workers.end >= 2 * WORKERS_PER_SHARD;
        let stations = match (setup.shares_index, is_sharded) {
            (false, _) => setup.routers,
            (true, false) => 1,
            (true, true) => setup.routers.min(ROUTER_SHARDS),
        };
        let routers = stores.end..stores.end + stations;
        let first_client = routers.end + usize::from(setup.shares_index);
        let clients = first_client..first_client + stations;

        // Shard 0 writes the index. It has the most to do, so it is begun first.
        let readers = 1 + workers.end / WORKERS_PER_SHARD;
        let shards = if is_sharded { readers + stations } else { 1 };
        let mut world = World::new(setup.latency, shards, readers);
        let homes = ((0..stores.end).map(|holder| 1 + holder % (readers - 1).max(1)))
            .chain(readers..readers + stations)
            .chain(setup.shares_index.then_some(0))
            .chain(readers..readers + stations);
        homes.for_each(|shard| world.add(if is_sharded { shard } else { 0 }));

        let rng = Rng::with_seed(setup.seed);
        let mut cluster =
            Self { setup, world, workers, stores, routers, clients, sent: 0, open: 0, rng };
        cluster.start_all();
        cluster
    }

    fn start_all(&mut self) {
        if self.setup.shares_index {
            let view = self.new_view();
            for (station, id) in self.routers.clone().enumerate() {
                let pools = (station..self.setup.routers).step_by(self.routers.len()).count();
                self.start_router_with(id, view.clone(), false, pools);
            }
            self.start_router_with(self.routers.end, view, true, 0);
        } else {
            self.routers.clone().for_each(|id| self.start_router(id));
        }
        (0..self.stores.end).for_each(|id| self.start_holder(id, None));
        for (id, router) in self.clients.clone().zip(self.routers.clone()) {
            self.world.start(id, Node::Client(Client::new(self.routers.clone(), router).into()));
        }
        while !self.is_credited() {
            self.run_for(PROBE_INTERVAL);
        }
        // Workers hear of a store at its next probe.
        self.run_for(PROBE_INTERVAL);
    }

    fn is_credited(&self) -> bool {
        let credits_all = |router: &Router| {
            let mut slots = (0..self.stores.end as u32).map(Slot);
            slots.all(|slot| router.view.leases.is_credited(slot, self.world.now()))
        };
        self.routers.clone().all(|id| self.router(id).is_some_and(credits_all))
    }

    fn new_view(&self) -> View {
        let blocks = self.workers.len() * self.setup.fleet.blocks_per_worker as usize;
        View::new((INDEX_BYTES_PER_BLOCK * blocks).max(4 << 20))
    }

    pub(crate) fn start_router(&mut self, id: NodeId) {
        self.start_router_with(id, self.new_view(), true, 1);
        // Nodes have been dialling in vain. This stands for their next try.
        self.world.close_links(id, 0..self.stores.end);
    }

    fn start_router_with(&mut self, id: NodeId, view: View, follows: bool, pools: usize) {
        let mut router = Router::new(view, follows, pools, self.stores.clone(), self.rng.u64(..));
        router.requests.routers = self.routers.clone();
        self.world.start(id, Node::Router(router.into()));
    }

    /// Starts a worker or a store, empty unless it is given what it had.
    pub(crate) fn start_holder(&mut self, id: NodeId, kept: Option<Body>) {
        let Setup { fleet, decode_tokens_per_s, tactics, event_delay, .. } = self.setup;
        let (blocks, speed) = (fleet.blocks_per_worker as usize, fleet.speed as f32);
        let body = kept.unwrap_or_else(|| {
            if self.workers.contains(&id) {
                let config = Config { blocks, speed, decode_tokens_per_s, tactics };
                return Body::Worker(Worker::new(Free, config).into());
            }
            let share = self.setup.store_multiple * self.workers.len() * blocks / self.stores.len();
            Body::Store(Store::new(share as u64).into())
        });
        let routers = self.routers.start..self.clients.start;
        let uplink = Uplink::new(routers, event_delay, self.rng.u64(..));
        self.world.start(id, Node::Holder(Holder::new(body, uplink).into()));
    }

    /// Ends a node's process, and returns what a store leaves on its disk.
    pub(crate) fn kill(&mut self, id: NodeId) -> Option<Body> {
        match self.world.kill(id)? {
            Node::Holder(holder) => {
                self.world.close_links(id, holder.uplink.routers.chain(holder.callers));
                Some(holder.body).filter(|body| matches!(body, Body::Store(_)))
            }
            _ => {
                self.world.close_links(id, (0..self.stores.end).chain(self.clients.clone()));
                None
            }
        }
    }

    pub(crate) fn router(&self, id: NodeId) -> Option<&Router> {
        if let Node::Router(router) = self.world.node(id)? { Some(router) } else { None }
    }

    pub(crate) fn holder(&self, id: NodeId) -> Option<&Holder> {
        if let Node::Holder(holder) = self.world.node(id)? { Some(holder) } else { None }
    }

    /// Does something to a live worker or store, and lets it react.
    pub(crate) fn change(&mut self, id: NodeId, change: impl FnOnce(&mut Holder)) {
        if let Some(Node::Holder(holder)) = self.world.node_mut(id) {
            change(holder);
            self.world.tell(self.world.now(), id, Message::Wake);
        }
    }

    pub(crate) fn change_worker(&mut self, id: NodeId, change: impl FnOnce(&mut Worker<Free>)) {
        self.change(id, |holder| {
            if let Body::Worker(worker) = &mut holder.body {
                change(worker);
            }
        });
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        self.world.run_until(self.world.now() + duration);
    }

    /// Has a random client send a request at `at`, and perhaps leave. Returns the request's number.
    pub(crate) fn send(&mut self, at: Time, request: Request, patience: Option<Duration>) -> usize {
        let (client, number) = (self.rng.usize(self.clients.clone()), self.sent);
        let client = crate::model::router_of(&request).map_or(client, |it| self.clients.start + it % self.clients.len());
        (self.sent, self.open) = (self.sent + 1, self.open + 1);
        self.world.tell(at, client, Message::Send(number, request));
        patience.inspect(|&it| self.world.tell(at + it, client, Message::Abandon(number)));
        number
    }

    pub(crate) fn open_requests(&self) -> usize {
        self.open
    }

    pub(crate) fn take_ended(&mut self) -> Vec<Exchange> {
        let mut ended = Vec::new();
        for id in self.clients.clone() {
            if let Some(Node::Client(client)) = self.world.node_mut(id) {
                ended.append(&mut client.ended);
            }
        }
        self.open -= ended.len();
        ended
    }

    /// Sends requests closed-loop, two for each worker at a time, at raised paces. Only some
    /// routers take part, since following so many long jobs would cost more than the run itself.
    pub fn warm_up(&mut self, requests: impl Iterator<Item = Request>) {
        let mut requests = requests.peekable();
        if requests.peek().is_some_and(|it| it.segments.len() == 1) {
            self.change_requests(|requests| requests.pools_in_use = 1);
        } else if std::env::var("FAR_S").is_ok() {
            let (stations, workers, mut station) = (self.routers.len(), self.workers.clone(), 0);
            self.change_requests(|requests| {
                for (at, pool) in requests.pools.iter().enumerate() {
                    let own = workers.clone().filter(|&it| owner(it) == at * stations + station);
                    pool.prefer(own.map(|it| Slot(it as u32)));
                }
                station += 1;
            });
        }
        self.set_speed(WARM_UP_SPEED);
        while requests.peek().is_some() || self.open > 0 {
            let (now, room) = (self.world.now(), 2 * self.workers.len() - self.open);
            for (index, request) in requests.by_ref().take(room).enumerate() {
                self.send(now + STRIDE * index as u32 / room as u32, request, None);
            }
            self.run_for(STRIDE);
            let mut outcomes = self.take_ended().into_iter().map(|exchange| exchange.outcome);
            assert!(!outcomes.any(|it| matches!(it, Some(Outcome::Wrong))), "a wrong answer");
        }
        self.run_for(Duration::from_secs(2));
        self.change_requests(|requests| requests.pools_in_use = requests.pools.len());
        self.set_speed(self.setup.fleet.speed as f32);
        self.run_for(PROBE_INTERVAL);
        self.take_attempt_errors();
    }

    fn set_speed(&mut self, speed: f32) {
        self.workers.clone().for_each(|id| self.change_worker(id, |it| it.set_speed(speed)));
    }

    /// Sends requests at their times, and returns what became of each. At `kill`'s time, that many
    /// workers die at once.
    pub fn play(
        &mut self,
        requests: impl Iterator<Item = Request>,
        mut kill: Option<(Duration, usize)>,
    ) -> Vec<Outcome> {
        self.play_with(requests, |cluster, elapsed| {
            if elapsed.as_millis() % 10_000 == 9_000 {
                let (stations, mut station, mut all) = (cluster.routers.len(), 0, Vec::new());
                cluster.change_requests(|it| {
                    all.extend(it.streams().into_iter().map(|(pool, slot)| (pool * stations + station, slot.0 as usize)));
                    station += 1;
                });
                let mut each = vec![0; cluster.workers.len()];
                let mut routers = vec![0; 35];
                all.iter().for_each(|it| { each[it.1] += 1; routers[it.0] += 1 });
                each.sort();
                let (streams, near) = (all.len() as f64, all.iter().filter(|it| owner(it.1) == it.0).count());
                all.sort();
                all.dedup();
                let n = each.len();
                println!("  at {elapsed:?}: links a stream {:.3} near {:.2} streams a worker p1 {} p50 {} p99 {} busiest router x{:.2}", all.len() as f64 / streams, near as f64 / streams, each[n / 100], each[n / 2], each[n * 99 / 100], *routers.iter().max().unwrap() as f64 * 35.0 / streams);
            }
            if let Some((_, victims)) = kill.take_if(|(at, _)| *at <= elapsed) {
                (0..victims).for_each(|id| _ = cluster.kill(id));
            }
        })
    }

    /// Calls `meddle` every few milliseconds, with the time since the start.
    pub(crate) fn play_with(
        &mut self,
        requests: impl Iterator<Item = Request>,
        mut meddle: impl FnMut(&mut Self, Duration),
    ) -> Vec<Outcome> {
        let (start, first) = (self.world.now(), self.sent);
        let (mut requests, mut outcomes) = (requests.peekable(), Vec::new());
        while requests.peek().is_some() || self.open > 0 {
            let elapsed = self.world.now() - start;
            meddle(self, elapsed);
            while let Some(request) = requests.next_if(|request| request.at < elapsed + STRIDE) {
                self.send(start + request.at, request, None);
                outcomes.push(Outcome::Failed);
            }
            self.run_for(STRIDE);
            for exchange in self.take_ended() {
                outcomes[exchange.number - first] = exchange.outcome.unwrap_or(Outcome::Failed);
            }
        }
        self.run_for(Duration::from_secs(2));
        outcomes
    }

    /// The attempts since the last call that ended without finishing their answer.
    pub fn take_attempt_errors(&mut self) -> u64 {
        let mut attempt_errors = 0;
        self.change_requests(|requests| {
            attempt_errors += std::mem::take(&mut requests.attempt_errors)
        });
        attempt_errors
    }

    pub(crate) fn change_requests(&mut self, mut change: impl FnMut(&mut Requests)) {
        for id in self.routers.clone() {
            if let Some(Node::Router(router)) = self.world.node_mut(id) {
                change(&mut router.requests);
            }
        }
    }
}
