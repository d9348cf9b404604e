//! Runs a worker's state machine against real timers, peers and stores.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::wire::{
    FromPeer, FromStore, JobId, Member, Order, SecretId, ToPeer, ToStore, Update,
};
use quillpath_core::{Seeds, TenantTag, Time};
use quillpath_stand_in::{Caller, News, Output, StandIn, Worker};
use tokio::sync::Notify;

use crate::run_queue::RunQueue;
use quillpath_node::clock::{self, Alarm};
use quillpath_node::link::{self, Dialler, Listener, Network, Receiver, Sender};

/// The most links that a worker keeps to peers, and the most from them. Past that the idlest is
/// closed, so connections grow with the fleet's size and not with its square.
const PEER_LINKS: usize = 16;
const CALLER_LINKS: usize = 64;
const STORE_LINKS: usize = 1024;
/// The seeds of so many of the latest tenants are kept, for jobs and writes that are under way.
const LATEST_SEEDS: usize = 1024;

/// Takes the updates for one source of jobs.
pub type Reply = Box<dyn Fn(JobId, Update) + Send>;

struct State {
    worker: Worker<StandIn>,
    seeds: Seeds,
    routers: HashMap<Caller, Reply>,
    /// The peers that fetch from this worker, and when each last did.
    callers: HashMap<Caller, (Sender<FromPeer>, Time)>,
}

pub struct Host {
    state: Mutex<State>,
    pub(crate) run_queue: Mutex<RunQueue>,
    wake: Notify,
    peers: Arc<Dialler<ToPeer, FromPeer>>,
    stores: Arc<Dialler<ToStore, FromStore>>,
}

impl Host {
    /// Drives `worker` for as long as the runtime lives.
    pub fn start(
        worker: Worker<StandIn>,
        network: &Network,
        on_news: impl Fn(News) + Send + 'static,
    ) -> std::io::Result<Arc<Self>> {
        let host = Arc::new_cyclic(|host: &Weak<Self>| {
            let (for_peers, for_stores) = (host.clone(), host.clone());
            let from_peer = move |peer: &Member, reply| {
                for_peers.upgrade().inspect(|host| {
                    host.change(|worker, now| match reply {
                        Some(reply) => worker.handle_peer_reply(now, reply),
                        None => worker.peer_lost(peer),
                    });
                });
            };
            let from_store = move |store: &Member, reply| {
                for_stores.upgrade().inspect(|host| {
                    host.change(|worker, now| match reply {
                        Some(reply) => worker.handle_store_reply(now, reply),
                        None => worker.store_link_ended(store),
                    });
                });
            };
            let (routers, callers) = Default::default();
            Self {
                state: Mutex::new(State {
                    worker,
                    seeds: Seeds::new(LATEST_SEEDS),
                    routers,
                    callers,
                }),
                run_queue: Mutex::default(),
                wake: Notify::new(),
                peers: Dialler::new(network.clone(), PEER_LINKS, Box::new(from_peer)),
                stores: Dialler::new(network.clone(), STORE_LINKS, Box::new(from_store)),
            }
        });
        tokio::spawn(host.clone().drive(Alarm::new()?, on_news));
        Ok(host)
    }

    /// Lets stores keep this worker's records apart from other secrets'. Call before any job.
    pub fn declare_block_secret(&self, id: SecretId) {
        self.stores.greet_with(ToStore::Secret(id));
    }

    /// Gives the worker an input.
    pub fn change<T>(&self, change: impl FnOnce(&mut Worker<StandIn>, Time) -> T) -> T {
        let result = self.inspect(change);
        self.wake.notify_one();
        result
    }

    /// Reads the worker, or takes its events, without giving it anything new to do.
    pub fn inspect<T>(&self, inspect: impl FnOnce(&mut Worker<StandIn>, Time) -> T) -> T {
        inspect(&mut self.state.lock().worker, clock::now())
    }

    /// Waits for a state that only tests and a drain care about, which is too rare to signal.
    pub async fn until(&self, is_reached: impl Fn(&Worker<StandIn>) -> bool) {
        while !self.inspect(|worker, _| is_reached(worker)) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// `reply` is called for the first order from each `router`.
    pub fn order(&self, router: Caller, reply: impl FnOnce() -> Reply, id: JobId, order: Order) {
        {
            let State { worker, seeds, routers, .. } = &mut *self.state.lock();
            routers.entry(router).or_insert_with(reply);
            if let Order::Run(job) = &order {
                let tenant = &job.namespace.tenant;
                seeds.note(tenant.owner(), tenant.seed(), |it| worker.holds(it));
            }
        }
        self.change(|worker, now| worker.handle_order(now, (router, id), order));
    }

    pub fn seeds_of(&self, tag: TenantTag) -> Vec<u64> {
        self.state.lock().seeds.of(tag).collect()
    }

    pub fn router_lost(&self, router: Caller) {
        self.state.lock().routers.remove(&router);
        self.change(|worker, now| worker.router_lost(now, router));
    }

    pub async fn serve_peers(self: Arc<Self>, mut listener: Listener<FromPeer, ToPeer>) {
        for caller in (0..).map(Caller) {
            let (sender, receiver) = listener.accept().await;
            let callers = &mut self.state.lock().callers;
            if callers.len() >= CALLER_LINKS
                && let Some((&idlest, _)) = callers.iter().min_by_key(|(_, (_, used))| used)
            {
                callers.remove(&idlest).inspect(|(sender, _)| sender.close());
            }
            callers.insert(caller, (sender, clock::now()));
            tokio::spawn(self.clone().serve_peer(caller, receiver));
        }
    }

    async fn serve_peer(self: Arc<Self>, caller: Caller, mut receiver: Receiver<ToPeer>) {
        while let Some(request) = receiver.recv().await {
            self.change(|worker, now| worker.handle_peer_request(now, caller, request));
        }
        self.state.lock().callers.remove(&caller);
        self.change(|worker, _| worker.caller_lost(caller));
    }

    async fn drive(self: Arc<Self>, mut alarm: Alarm, on_news: impl Fn(News)) {
        loop {
            let (due, news) = link::at_once(|| self.step());
            on_news(news);
            match due {
                // Sockets get their turn between slices, even when the lane is behind.
                Some(due) if due <= clock::now() => tokio::task::yield_now().await,
                Some(due) => tokio::select! {
                    biased;
                    () = self.wake.notified() => {}
                    () = alarm.at(due) => {}
                },
                None => self.wake.notified().await,
            }
        }
    }

    fn step(&self) -> (Option<Time>, News) {
        let State { worker, seeds, routers, callers } = &mut *self.state.lock();
        let now = clock::now();
        let due = worker.poll(now);
        for output in worker.take_outputs() {
            match output {
                Output::Update((router, id), update) => {
                    if let Some(reply) = routers.get(&router) {
                        reply(id, update);
                    }
                }
                Output::ToPeer(peer, request) => self.peers.send(now, peer, request),
                Output::ToStore(store, mut request) => {
                    if let ToStore::Write { chunk, .. } = &mut request {
                        chunk.seed = seeds.get(chunk.label.owner);
                    }
                    self.stores.send(now, store, request)
                }
                Output::FromPeer(caller, reply) => {
                    if let Some((sender, used)) = callers.get_mut(&caller) {
                        *used = now;
                        _ = sender.send(&reply);
                    }
                }
            }
        }
        (due, worker.take_news())
    }
}
