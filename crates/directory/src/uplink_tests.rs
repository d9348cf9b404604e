//! Uplinks and directories on real sockets. Each node has its own runtime, which a test can
//! freeze or kill as a signal would a process.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use quillpath_core::stamp::{ClusterId, DiskRole, Stamp};
use quillpath_core::wire::{
    Event, FromRouter, JobId, Load, Member, Order, Role, ToCell, ToRouter, Update,
};
use quillpath_node::link::Network;
use quillpath_node::mint::mint;
use std::sync::mpsc;
use std::thread::{JoinHandle, sleep};
use std::time::Instant;

use quillpath_core::ledger::{Disk, Kept, Users};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::ExtentId;
use quillpath_core::wire::Slot;
use quillpath_core::{BlockKey, ShortHash, TenantTag};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::{Directory, DirectoryArgs, OtherCells, Watcher, WorkerLink};
use quillpath_node::clock;
use quillpath_node::ledger::unix_time;
use quillpath_node::link::{HANDSHAKE_LIMIT, LinkArgs, Receiver, STALL_LIMIT, Sender, Urgency};
use quillpath_node::uplink::*;

const PROMISE: Duration = Duration::from_secs(5);

struct Process {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Process {
    fn start() -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::spawn(move || _ = runtime.block_on(stopped));
        Self { runtime: handle, running: Some((stop, thread)) }
    }

    /// Nothing runs in the process until the result is dropped.
    fn freeze(&self) -> mpsc::Sender<()> {
        let ((thaw, thawed), (froze, frozen)) = (mpsc::channel(), mpsc::channel());
        self.runtime.spawn(async move { froze.send(()).map(|()| thawed.recv()) });
        frozen.recv().unwrap();
        thaw
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let (stop, thread) = self.running.take().unwrap();
        drop(stop);
        let _ = thread.join();
    }
}

#[track_caller]
fn within(limit: Duration, condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < limit, "still not so after {limit:?}");
        sleep(Duration::from_millis(5));
    }
}

#[track_caller]
fn soon(condition: impl Fn() -> bool) {
    within(Duration::from_secs(20), condition);
}

fn network(address: &str) -> Network {
    Network::new(&LinkArgs { listen: address.parse().unwrap(), ..LinkArgs::default() }).unwrap()
}

fn keys(prompt: u32) -> Vec<BlockKey> {
    BlockKey([prompt as u8; 16]).chain(&[prompt; 160]).collect()
}

fn stored(prompt: u32) -> Event {
    let short_hashes = keys(prompt).iter().map(|key| key.short_hash()).collect();
    Event::Stored { extent: ExtentId(prompt), parent: None, start: 0, short_hashes }
}

/// Answers every order with progress.
#[derive(Default)]
struct Memory {
    /// The pending events, and the contents.
    events: Mutex<(Vec<Event>, Vec<Event>)>,
    load: Mutex<Load>,
    routers_lost: AtomicU64,
    snapshots: AtomicU64,
}

impl Holder for Memory {
    fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock().0)
    }

    fn snapshot(&self) -> (Vec<Event>, Vec<Event>) {
        self.snapshots.fetch_add(1, Ordering::Relaxed);
        let (pending, contents) = &mut *self.events.lock();
        (std::mem::take(pending), contents.clone())
    }

    fn load(&self) -> Option<Load> {
        Some(self.load.lock().clone())
    }

    fn order(&self, router: &RouterLink, id: JobId, _: Order) {
        router.send(id, Update::Progress(Duration::ZERO));
    }

    fn router_lost(&self, _: RouterId) {
        self.routers_lost.fetch_add(1, Ordering::Relaxed);
    }
}

struct Node {
    uplink: Uplink,
    memory: Arc<Memory>,
    process: Process,
}

impl Node {
    /// The name's first word gives the role.
    fn start(name: &str, address: &str, routers: &[&str]) -> Self {
        let model = ModelSpec::light("m");
        let role = if name.starts_with("store") { Role::Store } else { Role::Worker(model) };
        let member = Member { name: name.into(), address: address.into() };
        let routers = routers.iter().map(|&router| router.to_owned()).collect();
        let uplink = Uplink::new(network("127.0.0.1:0"), routers, member, role);
        let (memory, process) = (Arc::new(Memory::default()), Process::start());
        let _inside = process.runtime.enter();
        uplink.start(memory.clone());
        Self { uplink, memory, process }
    }

    fn ready(name: &str, routers: &[&Router]) -> Self {
        let node =
            Self::start(name, name, &routers.iter().map(|r| &*r.address).collect::<Vec<_>>());
        soon(|| node.uplink.is_ready());
        node
    }

    fn change(&self, event: Event) {
        let mut events = self.memory.events.lock();
        match &event {
            Event::Cleared => events.1.clear(),
            Event::ChunksEvicted(_) => {}
            _ => events.1.push(event.clone()),
        }
        events.0.push(event);
        self.uplink.changed();
    }

    fn stores(&self) -> Vec<String> {
        self.uplink.stores().borrow().iter().map(|store| store.name.to_string()).collect()
    }
}

#[derive(Default)]
struct Log {
    links: Mutex<Vec<WorkerLink>>,
    lines: Mutex<Vec<String>>,
    load: Mutex<Option<Load>>,
}

impl Watcher for Log {
    fn joined(&self, _: Slot, who: Member, _: ModelSpec, link: WorkerLink) -> Result<(), String> {
        if &*who.name == "unwanted" {
            return Err("not this model".into());
        }
        self.lines.lock().push(format!("joined {}", who.address));
        self.links.lock().push(link);
        Ok(())
    }

    fn load(&self, _: Slot, load: Load) {
        *self.load.lock() = Some(load);
    }

    fn update(&self, _: Slot, id: JobId, _: Update) {
        self.lines.lock().push(format!("update {}", id.0));
    }

    fn left(&self, _: Slot) {
        self.lines.lock().push("left".into());
    }
}

struct LoneCell(&'static str);

impl OtherCells for LoneCell {
    fn answer(
        self: Arc<Self>,
        _: ToCell,
        _: (Sender<FromRouter>, Receiver<ToRouter>),
    ) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn own(&self) -> Arc<str> {
        self.0.into()
    }

    fn names(&self) -> Vec<Arc<str>> {
        vec![self.own()]
    }

    fn routers(&self) -> Vec<(Arc<str>, Vec<Arc<str>>)> {
        Vec::new()
    }
}

struct Router {
    directory: Arc<Directory>,
    log: Arc<Log>,
    address: Arc<str>,
    process: Process,
}

fn usual() -> DirectoryArgs {
    DirectoryArgs { expect_model: vec![ModelSpec::light("m")], ..DirectoryArgs::default() }
}

impl Router {
    fn start() -> Self {
        Self::start_at("127.0.0.1:0", &[])
    }

    fn start_at(address: &str, join: &[&str]) -> Self {
        let join: Vec<_> = join.iter().map(|&router| router.to_owned()).collect();
        Self::with(address, &DirectoryArgs { join, ..usual() })
    }

    fn partitioned(address: &str) -> Self {
        Self::with(address, &DirectoryArgs { partition_from_workers: 1, ..usual() })
    }

    fn with(address: &str, args: &DirectoryArgs) -> Self {
        Self::running(Directory::new(args), network(address))
    }

    fn in_cell(cell: &'static str) -> Self {
        let directory = Directory::new(&usual());
        directory.belong_to(Arc::new(LoneCell(cell)));
        Self::with_disk(directory, "router", mint())
    }

    fn with_disk(directory: Arc<Directory>, name: &str, cluster: ClusterId) -> Self {
        let network = network("127.0.0.1:0");
        directory.ledger().change(|it| it.found(1, Duration::ZERO));
        directory.take_purges(
            (name, Stamp::new(cluster, mint(), DiskRole::Router)),
            network.clone(),
            || Box::pin(async {}),
        );
        Self::running(directory, network)
    }

    fn running(directory: Arc<Directory>, network: Network) -> Self {
        let (log, process) = (Arc::<Log>::default(), Process::start());
        process.runtime.block_on(directory.start(network.clone(), log.clone())).unwrap();
        Self { directory, log, address: network.advertised(), process }
    }

    /// The thread that reads streams is stopped too, inside the joining of one more worker.
    fn freeze(&self) -> impl Sized {
        let (links, linked) = (self.log.links.lock(), self.directory.nodes().len());
        let plug = Node::start("plug", "plug", &[&self.address]);
        soon(|| self.directory.nodes().len() > linked);
        (self.process.freeze(), links, plug)
    }

    fn restart(self) -> Self {
        let address = self.address.clone();
        drop(self);
        Self::start_at(&address, &[])
    }

    fn credits(&self, prompt: u32) -> bool {
        let (directory, keys) = (&self.directory, keys(prompt));
        self.process.runtime.block_on(directory.locate(&keys, Vec::new, clock::now()));
        let lookup = directory.lookup(&keys);
        let usable = |slot| directory.leases().credits(&lookup, slot, clock::now());
        !lookup.deepest(1, 0, usable).is_empty()
    }

    fn has_indexed(&self, prompt: u32) -> bool {
        !self.directory.index().lookup(&keys(prompt)).deepest(1, 0, |_| true).is_empty()
    }

    fn lines(&self) -> Vec<String> {
        self.log.lines.lock().clone()
    }
}

#[test]
fn events_loads_and_jobs_flow_until_the_worker_dies() {
    let routers = [&Router::start(), &Router::start()];
    let worker = Node::ready("worker", &routers);
    worker.memory.load.lock().queue.used = 7;
    worker.change(stored(0));
    for router in routers {
        soon(|| router.credits(0));
        soon(|| router.log.load.lock().as_ref().is_some_and(|load| load.queue.used == 7));
        router.log.links.lock()[0].send(JobId(3), Order::Cancel).unwrap();
        soon(|| router.lines().len() == 2);
    }
    drop(worker);
    for router in routers {
        soon(|| router.lines() == ["joined worker", "update 3", "left"]);
        assert!(!router.credits(0));
        soon(|| router.directory.index().worker_blocks() == 0);
    }
}

#[test]
fn routers_that_ask_together_share_a_walk_over_a_cache_until_it_changes() {
    let routers = Vec::from_iter((0..6).map(|_| Router::start()));
    let worker = Node::ready("worker", &Vec::from_iter(&routers));
    assert!(worker.memory.snapshots.load(Ordering::Relaxed) < routers.len() as u64);
    for (prompt, router) in (0..).zip(routers) {
        // Every other change is still pending when the router asks.
        let mut events = worker.memory.events.lock();
        events.0.push(stored(prompt));
        events.1.push(stored(prompt));
        drop(events);
        (prompt % 2 == 0).then(|| worker.uplink.changed());
        let router = router.restart();
        soon(|| (0..=prompt).all(|it| router.credits(it)));
    }
}

#[test]
fn a_crowd_that_links_with_a_store_is_told_of_it_and_credited() {
    let router = Router::start();
    let start = |name: String| Node::start(&name, &name, &[&router.address]);
    let workers = Vec::from_iter((0..24).map(|it| start(format!("worker-{it}"))));
    (0..).zip(&workers).for_each(|(prompt, worker)| worker.change(stored(prompt)));
    let _store = start("store".into());
    soon(|| workers.iter().all(|it| it.stores() == ["store"] && it.uplink.is_ready()));
    soon(|| (0..24).all(|prompt| router.credits(prompt)));
}

#[test]
fn a_watcher_that_is_stuck_on_a_load_costs_no_lease_and_then_gets_the_newest() {
    let router = Router::start();
    let worker = Node::ready("worker", &[&router]);
    let stuck = router.log.load.lock();
    for prompt in 0..8 {
        worker.memory.load.lock().queue.used = prompt.into();
        worker.change(stored(prompt));
        soon(|| router.credits(prompt));
        sleep(Duration::from_millis(500));
    }
    drop(stuck);
    soon(|| router.log.load.lock().as_ref().is_some_and(|load| load.queue.used == 7));
}

#[test]
fn a_lost_last_event_is_repaired_once_on_an_idle_worker() {
    let router = Router::start();
    let worker = Node::ready("worker", &[&router]);
    worker.change(stored(0));
    soon(|| router.credits(0));
    worker.uplink.drop_batches(1);
    worker.change(Event::Cleared);
    within(PROMISE, || !router.credits(0));
    worker.change(stored(1));
    soon(|| router.credits(1) && router.directory.nodes()[0].progress.applied == 3);
    let progress = router.directory.nodes()[0].progress;
    assert_eq!((progress.gaps, progress.replays, progress.snapshots), (1, 1, 1));
    assert!(!router.credits(0));
}

#[test]
fn a_frozen_worker_loses_credit_and_catches_up_before_it_has_any_again() {
    let router = Router::start();
    let worker = Node::ready("worker", &[&router]);
    worker.change(stored(0));
    soon(|| router.credits(0));
    let frozen = worker.process.freeze();
    within(PROMISE, || !router.credits(0));
    worker.change(Event::Cleared);
    worker.change(stored(1));
    drop(frozen);
    soon(|| {
        assert!(!router.credits(0));
        router.credits(1)
    });
    assert_eq!(router.lines(), ["joined worker"]);
}

#[test]
fn a_restart_replaces_the_old_link_but_a_second_node_of_that_name_does_not() {
    let router = Router::start();
    let old = Node::ready("worker", &[&router]);
    old.change(stored(0));
    soon(|| router.credits(0));
    let twin = Node::start("worker", "elsewhere", &[&router.address]);
    soon(|| twin.memory.routers_lost.load(Ordering::Relaxed) >= 2);
    assert!(router.credits(0) && !twin.uplink.is_ready());
    drop(twin);

    let _half_open = old.process.freeze();
    let _new = Node::ready("worker", &[&router]);
    assert!(!router.credits(0));
    assert_eq!(router.lines(), ["joined worker", "left", "joined worker"]);
}

#[test]
fn a_worker_that_is_turned_away_is_never_ready() {
    let router = Router::start();
    let worker = Node::start("unwanted", "unwanted", &[&router.address]);
    soon(|| worker.memory.routers_lost.load(Ordering::Relaxed) >= 2);
    assert!(!worker.uplink.is_ready() && router.lines().is_empty());
}

#[test]
fn a_restarted_router_is_ready_with_the_whole_index_though_a_worker_is_frozen() {
    let router = Router::start();
    let workers: Vec<_> = (0..24).map(|n| Node::ready(&format!("w{n}"), &[&router])).collect();
    let store = Node::ready("store", &[&router]);
    (0..).zip(&workers).for_each(|(prompt, worker)| worker.change(stored(prompt)));
    store.change(Event::ChunksStored((1..=500_000).map(mark).collect()));
    soon(|| workers[1].stores() == ["store"]);
    let _frozen = workers[0].process.freeze();

    let router = router.restart();
    soon(|| {
        assert_eq!(workers[1].stores(), ["store"]);
        router.directory.is_ready()
    });
    assert!((1..24).all(|prompt| router.credits(prompt)) && !router.credits(0));
    assert_eq!(router.directory.index().store_blocks(), 500_000 * 64);
    assert_eq!(workers[1].memory.routers_lost.load(Ordering::Relaxed), 1);
}

#[test]
fn a_router_that_starts_waits_a_while_for_a_node_that_is_slow_to_say_hello() {
    let (router, began) = (Router::start(), Instant::now());
    let (slow, network) = (Process::start(), network("127.0.0.1:0"));
    let dialling = network.dial_with::<ToRouter, FromRouter>(&router.address, Urgency::Patient);
    let _link = slow.runtime.block_on(dialling).unwrap();
    let _quick = Node::ready("worker", &[&router]);
    soon(|| router.directory.is_ready());
    assert!(began.elapsed() >= HANDSHAKE_LIMIT);
}

fn mark(number: u64) -> ShortHash {
    ShortHash(number.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

#[test]
fn a_frozen_router_holds_up_nobody_and_credits_nothing_stale_when_it_wakes() {
    let (slow, quick) = (Router::start(), Router::start());
    let worker = Node::ready("worker", &[&slow, &quick]);
    worker.change(stored(0));
    soon(|| slow.credits(0));
    let frozen = slow.freeze();
    worker.change(Event::Cleared);
    // Far more than the link to the frozen router will hold.
    for prompt in 1..40 {
        worker.change(Event::ChunksEvicted(vec![ShortHash(1); 100_000]));
        worker.change(stored(prompt));
        soon(|| quick.credits(prompt));
    }
    within(PROMISE, || !slow.credits(0));
    drop(frozen);
    soon(|| {
        assert!(!slow.credits(0));
        slow.credits(39)
    });
}

#[test]
fn links_to_silent_peers_end_on_both_sides_and_are_made_again() {
    let (frozen_router, router) = (Router::start(), Router::start());
    let frozen_worker = Node::ready("frozen", &[&router]);
    let worker = Node::ready("worker", &[&frozen_router]);
    frozen_worker.change(stored(0));
    worker.change(stored(1));
    let frozen = (frozen_router.freeze(), frozen_worker.process.freeze());
    within(2 * STALL_LIMIT, || router.lines() == ["joined frozen", "left"]);
    within(STALL_LIMIT, || worker.memory.routers_lost.load(Ordering::Relaxed) == 1);
    drop(frozen);
    soon(|| router.credits(0) && frozen_router.credits(1));
}

/// The diallers' ends of all the connections to this address.
fn connections_to(address: &str) -> BTreeSet<String> {
    let port = format!(":{:04X}", address.parse::<SocketAddr>().unwrap().port());
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    rows.filter(|row| row[2].ends_with(&port)).map(|row| row[1].to_owned()).collect()
}

#[test]
fn a_peer_that_is_only_slow_is_given_up_but_needs_no_new_connection_and_no_snapshot() {
    let routers = [Router::start(), Router::start()];
    let workers = [0, 1].map(|at| Node::ready("worker", &[&routers[at]]));
    workers.iter().for_each(|it| it.change(stored(0)));
    soon(|| routers.iter().all(|it| it.credits(0)));
    let frozen = (routers[0].freeze(), workers[1].process.freeze());
    let connections = || routers.each_ref().map(|it| connections_to(&it.address));
    let before = connections();
    soon(|| routers[1].lines() == ["joined worker", "left"]);
    soon(|| workers[0].memory.routers_lost.load(Ordering::Relaxed) == 1);
    assert!(routers[1].directory.nodes().is_empty() && !workers[0].uplink.is_ready());
    for worker in &workers {
        worker.change(Event::Evicted { extent: ExtentId(0), from: 0 });
        worker.change(stored(1));
    }
    sleep(Duration::from_secs(4));
    drop(frozen);
    for ((router, worker), before) in routers.iter().zip(&workers).zip(before) {
        soon(|| {
            assert!(!router.credits(0));
            router.credits(1) && worker.uplink.is_ready()
        });
        assert!(connections_to(&router.address).is_subset(&before));
        let progress = || {
            let mut nodes = router.directory.nodes().into_iter();
            nodes.find(|it| &*it.member.name == "worker").unwrap().progress
        };
        soon(|| progress().applied == 2);
        assert_eq!(progress().snapshots, 1);
    }
}

#[test]
fn dead_and_frozen_stores_leave_the_list_and_come_back() {
    let router = Router::start();
    let [a, b, _c] = ["store-a", "store-b", "store-c"].map(|name| Node::ready(name, &[&router]));
    let worker = Node::ready("worker", &[&router]);
    assert_eq!(worker.stores(), ["store-a", "store-b", "store-c"]);
    drop(a);
    let frozen = b.process.freeze();
    within(STALL_LIMIT * 4 / 5, || worker.stores() == ["store-c"]);
    drop(frozen);
    soon(|| worker.stores() == ["store-b", "store-c"]);
}

#[test]
fn nodes_find_routers_by_name_and_by_word_of_mouth_and_link_to_each_once() {
    let first = Router::start();
    let by_name = first.address.replace("127.0.0.1", "localhost");
    let worker = Node::start("worker", "worker", &[&by_name, &first.address]);
    worker.change(stored(0));
    let joined = Router::start_at("127.0.0.1:0", &[&first.address]);
    let listed = Router::start();
    let _store = Node::ready("store", &[&first, &listed]);
    for router in [&first, &joined, &listed] {
        soon(|| router.credits(0));
        assert_eq!(router.lines(), ["joined worker"]);
    }
}

#[test]
fn routers_that_divide_the_index_all_credit_every_prompt_and_none_for_too_long() {
    let mut routers: Vec<_> = (0..8).map(|_| Router::partitioned("127.0.0.1:0")).collect();
    let worker = Node::ready("worker", &routers.iter().collect::<Vec<_>>());
    (0..16).for_each(|prompt| worker.change(stored(prompt)));
    let all_credit = |routers: &[Router]| routers.iter().all(|it| (0..16).all(|p| it.credits(p)));
    let copies = |prompt| routers.iter().filter(|it| it.has_indexed(prompt)).count();
    soon(|| (0..16).all(|prompt| copies(prompt) == 3) && all_credit(&routers));

    // Of the three that know prompt 0, one dies and one freezes.
    routers.sort_by_key(|router| router.has_indexed(0));
    let address = routers.pop().unwrap().address.clone();
    let frozen = routers[6].process.freeze();
    soon(|| all_credit(&routers[..6]));
    worker.uplink.drop_batches(1);
    worker.change(Event::Evicted { extent: ExtentId(0), from: 0 });
    within(PROMISE, || !routers[..6].iter().any(|router| router.credits(0)));
    drop(frozen);
    soon(|| routers[6].credits(1) && !routers[6].credits(0));

    routers.push(Router::partitioned(&address));
    soon(|| routers.iter().all(|router| (1..16).all(|prompt| router.credits(prompt))));
    let _frozen = worker.process.freeze();
    within(PROMISE, || !routers.iter().any(|it| (0..16).any(|prompt| it.credits(prompt))));
}

/// `fastrand` takes its seed from the time since boot, which two machines can have in common.
#[test]
fn workers_that_start_at_the_same_uptime_both_stay_credited_through_a_relay() {
    let routers = [(); 4].map(|()| Router::partitioned("127.0.0.1:0"));
    let _workers = ["a", "b"].map(|name| {
        fastrand::seed(7);
        Node::ready(name, &routers.each_ref())
    });
    let relayed = |router: &Router| router.directory.trunks.paths.lock().relayed();
    soon(|| routers.iter().all(|it| relayed(it) > 0));
    // The leases that direct probes gave must run out first.
    sleep(Duration::from_secs(4));
    let credited = |it: &Router| it.directory.nodes().iter().filter(|it| it.credited).count();
    within(PROMISE, || routers.iter().all(|it| credited(it) == 2 && relayed(it) > 0));
}

/// Otherwise any cell could forget it. The router's chores stand still, and its streams are read.
#[test]
fn an_engine_gets_its_cell_though_its_bridge_is_lost_before_the_next_chore() {
    let router = Router::in_cell("b");
    let bridge = Node::ready("bridge", &[&router]);
    let keepers = || {
        let (ledger, tags) = (router.directory.ledger().get(), [TenantTag::of("acme")]);
        Vec::from_iter(ledger.members.keepers_of(&tags).map(|it| it.0.to_owned()))
    };
    let (chores, run) = (router.process.freeze(), ("bridge", None, bridge.uplink.incarnation()));
    let ledger = bridge.uplink.ledger().clone();
    let kept = Kept { users: Users::Several, leaks: false };
    ledger.change(|it| it.members.list_keeper(7, run, kept, unix_time()));
    soon(|| !keepers().is_empty());
    drop(bridge);
    soon(|| keepers() == ["b"]);
    drop(chores);
}

/// They have not joined each other, so all that they hear of each other comes through the workers.
fn routers_with_workers(routers: usize, workers: usize) -> (Vec<Router>, Vec<Node>) {
    let cluster = mint();
    let start = |n| Router::with_disk(Directory::new(&usual()), &format!("router-{n}"), cluster);
    let routers = Vec::from_iter((0..routers).map(start));
    let addresses = Vec::from_iter(routers.iter().map(|it| &*it.address));
    let start = |n| Node::start(&format!("w{n}"), "worker", &addresses);
    let workers = Vec::from_iter((0..workers).map(start));
    soon(|| workers.iter().all(|it| it.uplink.is_ready()));
    (routers, workers)
}

fn agree(routers: &[Router], workers: &[Node]) -> bool {
    let ledgers = routers.iter().map(|it| it.directory.ledger());
    let mut ledgers = ledgers.chain(workers.iter().map(|it| it.uplink.ledger()));
    ledgers.all(|it| it.fingerprinted().1 == routers[0].directory.ledger().fingerprinted().1)
}

#[test]
fn the_ledgers_messages_on_a_link_do_not_grow_with_the_routers_that_start() {
    let (routers, workers) = routers_with_workers(16, 8);
    soon(|| agree(&routers, &workers));
    let count =
        || routers.iter().map(|it| it.directory.members.lock().ledger_messages).sum::<u64>();
    let before = count();
    for router in &routers {
        // As each does when it starts.
        router.directory.enrol_self();
        sleep(Duration::from_millis(60));
    }
    soon(|| agree(&routers, &workers));
    let for_each_pair = (count() - before) as usize / (routers.len() * workers.len());
    assert!(for_each_pair <= 6, "{for_each_pair}");
}

#[test]
fn a_purge_passes_at_once_and_learns_of_every_listing_that_routine_news_still_holds_back() {
    let (routers, workers) = routers_with_workers(40, 1);
    let (first, last, tag) = (&routers[0].directory, &routers[39].directory, TenantTag::of("acme"));
    soon(|| first.routers().len() == 40 && agree(&routers, &workers));
    let store = Disk { node: "store".into(), id: mint() };
    workers[0].uplink.ledger().change(|it| it.members.disks.list_store(mint(), &store));
    first.ledger().change(|it| it.purge_tag(tag));
    assert!(routers[0].process.runtime.block_on(first.confirmations()).pending.is_empty());
    assert!(first.ledger().get().members.disks.lists(&store));
    // Routine news would wait for 7.8 s.
    within(PROMISE, || last.ledger().get().has_retirements());
}
