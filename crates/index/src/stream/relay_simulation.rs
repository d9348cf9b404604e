//! Workers and routers that relay for each other, on links that keep their order and may stall.
//!
//! A failure names its seed. To replay one, pass that seed to [`run`].

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;

use super::tests::{Cache, PROMPT_BLOCKS, PROMPTS, keys};
use super::*;
use crate::Index;
use quillpath_core::wire::{FromRouter, Incarnation, Report, ReportBody, Slot, ToRouter};
use quillpath_core::{BlockKey, Time};

const ROUTERS: usize = 4;
const NODES: usize = 3;
const STEP: Duration = Duration::from_millis(50);
const PROMISE: Duration = Duration::from_secs(5);

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn defaults<T: Default>(count: usize) -> Vec<T> {
    std::iter::repeat_with(T::default).take(count).collect()
}

/// One direction of a connection.
struct Pipe<T> {
    in_flight: VecDeque<(Duration, T)>,
    delay: Duration,
    stalled_until: Duration,
    count: usize,
}

impl<T> Default for Pipe<T> {
    fn default() -> Self {
        let (in_flight, delay, stalled_until, count) = Default::default();
        Self { in_flight, delay, stalled_until, count }
    }
}

impl<T> Pipe<T> {
    fn send(&mut self, message: T, now: Duration) {
        self.count += 1;
        self.in_flight.push_back((now + self.delay, message));
    }

    fn next(&mut self, now: Duration) -> Option<T> {
        let is_due = |it: &mut (Duration, T)| it.0.max(self.stalled_until) <= now;
        self.in_flight.pop_front_if(is_due).map(|it| it.1)
    }
}

#[derive(Default)]
struct Wire {
    up: Pipe<ToRouter>,
    down: Pipe<FromRouter>,
    /// When the router last had a message or a keep-alive.
    pulse: Duration,
}

impl Wire {
    fn stall(&mut self, until: Duration) {
        (self.up.stalled_until, self.down.stalled_until) = (until, until);
    }
}

#[derive(Default)]
struct Outbox {
    messages: Vec<ToRouter>,
    is_vouched_for: bool,
}

impl Link for Outbox {
    fn send(&mut self, message: ToRouter) {
        self.messages.push(message);
    }

    fn backlog(&self) -> usize {
        0
    }

    fn set_vouched_for(&mut self, is_vouched_for: bool) {
        self.is_vouched_for = is_vouched_for;
    }
}

struct Node {
    name: Incarnation,
    cache: Cache,
    reporter: Reporter<usize, Outbox>,
    wires: Vec<Wire>,
    is_idle: bool,
    paused_until: Duration,
    last_held: [[Option<Duration>; PROMPT_BLOCKS]; PROMPTS],
}

impl Node {
    fn step(&mut self, now: Duration, rng: &mut Rng) {
        if !self.is_idle && rng.bool() {
            self.cache.set(rng.usize(..PROMPTS), rng.usize(..=PROMPT_BLOCKS));
        }
        for (blocks, held) in self.last_held.iter_mut().zip(self.cache.held) {
            blocks[..held].fill(Some(now));
        }
        let Self { reporter, cache, wires, .. } = self;
        for (router, wire) in wires.iter_mut().enumerate() {
            while let Some(message) = wire.down.next(now) {
                match message {
                    FromRouter::Probe(sent) => _ = reporter.probed(router, sent, false),
                    FromRouter::Hush(sent) => _ = reporter.probed(router, sent, true),
                    FromRouter::Probes(readings) => _ = reporter.probed_through(router, &readings),
                    FromRouter::Repair(repair) => {
                        reporter.repair(router, repair, || (cache.take_events(), cache.padded(0)));
                        while reporter.continue_snapshot(router) {}
                    }
                    _ => unreachable!(),
                }
            }
        }
        reporter.report(Time::ZERO + now, cache.take_events(), None, true);
        for (router, outbox) in reporter.links() {
            outbox.messages.drain(..).for_each(|it| wires[router].up.send(it, now));
        }
    }
}

#[derive(Default)]
struct Session {
    prober: Prober,
    due: Time,
    is_resting: bool,
}

struct Router {
    name: Incarnation,
    index: Arc<Index>,
    leases: Arc<Leases>,
    intake: Intake,
    paths: Paths,
    relay: Relay,
    sessions: Vec<Session>,
    trunks: Vec<Option<TrunkId>>,
    origin: Time,
    speed: f32,
    next_beat: Time,
    paused_until: Duration,
    /// It has no time for repairs until then.
    busy_until: Duration,
}

impl Router {
    fn new(now: Duration, (nodes, routers): (usize, usize), rng: &mut Rng) -> Self {
        let (index, leases) = (Arc::new(Index::new(usize::MAX)), Arc::<Leases>::default());
        let mut paths = Paths::default();
        paths.is_large = true;
        Self {
            name: Incarnation(rng.u64(..)),
            intake: Intake::new(index.clone(), leases.clone()),
            index,
            leases,
            paths,
            relay: Relay::default(),
            sessions: defaults(nodes),
            trunks: defaults(routers),
            origin: Time::from_nanos(rng.u64(1 << 40..1 << 60)),
            speed: 0.98 + 0.04 * rng.f32(),
            next_beat: Time::ZERO,
            paused_until: now + STEP * rng.u32(..10),
            busy_until: Duration::ZERO,
        }
    }

    fn clock(&self, now: Duration) -> Time {
        self.origin + now.mul_f32(self.speed)
    }

    fn serve(&mut self, own: usize, at: usize, node: &mut Node, now: Duration) {
        let (slot, clock, wire) = (Slot(at as u32), self.clock(now), &mut node.wires[own]);
        let Session { prober, due, is_resting } = &mut self.sessions[at];
        if clock >= *due {
            *due = clock + PROBE_INTERVAL;
            let passed = self.origin + wire.pulse.mul_f32(self.speed);
            let link = OwnLink { slot, passed, missed: prober.missed() };
            let probe = match self.paths.step(node.name, link, &self.leases, clock) {
                Step::Probe => Some(FromRouter::Probe(clock)),
                Step::Hush => Some(FromRouter::Hush(clock)),
                Step::Rest(until) => {
                    *due = until;
                    None
                }
            };
            *is_resting = probe.is_none();
            if let Some(probe) = probe {
                prober.tick();
                wire.down.send(probe, now);
            }
        }
        while let Some(message) = wire.up.next(now) {
            wire.pulse = now;
            prober.heard();
            match message {
                ToRouter::Bundle(bundle) => self.relay.pass_on(node.name, bundle),
                ToRouter::Report(report) => {
                    if let Report { body: ReportBody::Echo(sent), .. } = report {
                        self.leases.echoed(slot, sent, clock);
                    }
                    if matches!(report.body, ReportBody::Snapshot { last: true, .. })
                        && self.paths.repaired(node.name)
                    {
                        *due = clock;
                    }
                    self.intake.receive(slot, &report, Duration::ZERO, clock);
                }
                _ => {}
            }
        }
    }
}

struct Fleet {
    rng: Rng,
    now: Duration,
    prompts: Vec<Vec<BlockKey>>,
    nodes: Vec<Node>,
    places: HashMap<Incarnation, usize>,
    routers: Vec<Router>,
    /// By the router that dialled, and then by the relay.
    trunks: Vec<Vec<Wire>>,
    stalest: Duration,
}

impl Fleet {
    /// One that has settled.
    fn new(seed: u64) -> Self {
        let mut fleet = Self::start(seed, (NODES, ROUTERS));
        fleet.run_for(secs(5));
        fleet
    }

    fn start(seed: u64, size @ (nodes, routers): (usize, usize)) -> Self {
        let mut rng = Rng::with_seed(seed);
        let nodes = (0..nodes).map(|_| Incarnation(rng.u64(..))).map(|name| Node {
            name,
            cache: Cache::default(),
            reporter: Reporter::new(name),
            wires: defaults(routers),
            is_idle: false,
            paused_until: Duration::ZERO,
            last_held: Default::default(),
        });
        let nodes = Vec::from_iter(nodes);
        let places = nodes.iter().map(|it| it.name).zip(0..).collect();
        let trunks = (0..routers).map(|_| defaults(routers)).collect();
        let routers = (0..routers).map(|_| Router::new(Duration::ZERO, size, &mut rng)).collect();
        let (now, stalest) = Default::default();
        let prompts = (0..PROMPTS).map(keys).collect();
        let mut fleet = Self { rng, now, prompts, nodes, places, routers, trunks, stalest };
        (0..size.1).for_each(|router| fleet.restart(router, Duration::ZERO));
        fleet
    }

    /// Its links close now, and it runs again after the `pause`.
    fn restart(&mut self, own: usize, pause: Duration) {
        let size = (self.nodes.len(), self.routers.len());
        let new = Router::new(self.now + pause, size, &mut self.rng);
        let old = std::mem::replace(&mut self.routers[own], new);
        let router = &mut self.routers[own];
        for (at, node) in self.nodes.iter_mut().enumerate() {
            node.wires[own] = Wire::default();
            node.reporter.add(own, router.name, Outbox::default());
            router.intake.join(Slot(at as u32), node.name);
            router.paths.join(node.name, Slot(at as u32));
        }
        for other in 0..self.routers.len() {
            self.routers[other].relay.forget(old.name);
            self.reset_trunk(own, other);
            self.reset_trunk(other, own);
        }
    }

    fn reset_trunk(&mut self, router: usize, relay: usize) {
        self.trunks[router][relay] = Wire::default();
        let Router { trunks, paths, name, .. } = &mut self.routers[router];
        trunks[relay].take().inspect(|&trunk| paths.close(trunk));
        let name = *name;
        self.routers[relay].relay.forget(name);
    }

    fn step_router(&mut self, own: usize) {
        let now = self.now;
        let peers = Vec::from_iter(self.routers.iter().map(|it| (it.name, it.paused_until <= now)));
        let router = &mut self.routers[own];
        let clock = router.clock(now);
        let is_beat = clock >= router.next_beat;
        if is_beat {
            router.next_beat = (router.next_beat + PROBE_INTERVAL / BEATS).max(clock);
        }
        for (at, node) in self.nodes.iter_mut().enumerate() {
            router.serve(own, at, node, now);
        }
        for (other, (name, is_running)) in peers.into_iter().enumerate() {
            if router.trunks[other].is_none() && is_running {
                router.trunks[other] = router.paths.open(name);
            }
            if let Some(trunk) = router.trunks[other] {
                let wire = &mut self.trunks[own][other];
                if is_beat {
                    wire.up.send(ToRouter::Reading(router.paths.reading(trunk, clock)), now);
                }
                while let Some(FromRouter::Parcels(parcels)) = wire.down.next(now) {
                    router.paths.heard(trunk);
                    let Router { paths, leases, intake, .. } = router;
                    let opened = parcels
                        .into_iter()
                        .filter_map(|it| paths.receive(trunk, it, leases, clock));
                    for Delivery { slot, reports, .. } in opened {
                        reports
                            .iter()
                            .for_each(|it| intake.receive(slot, it, Duration::ZERO, clock));
                    }
                }
            }
            let wire = &mut self.trunks[other][own];
            while let Some(ToRouter::Reading(reading)) = wire.up.next(now) {
                router.relay.hear(name, reading);
            }
            let parcels = router.relay.parcels(name);
            if is_beat || !parcels.is_empty() {
                wire.down.send(FromRouter::Parcels(parcels), now);
            }
        }
        if router.paths.take_loss() {
            router.sessions.iter_mut().filter(|it| it.is_resting).for_each(|it| it.due = clock);
        }
        for (name, readings) in if is_beat { router.relay.probes() } else { Vec::new() } {
            let node = &mut self.nodes[self.places[&name]];
            node.wires[own].down.send(FromRouter::Probes(readings), now);
        }
        for (slot, repair) in router.intake.repairs(router.busy_until.saturating_sub(now), clock) {
            self.nodes[slot.0 as usize].wires[own].down.send(FromRouter::Repair(repair), now);
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        for wire in self.nodes.iter_mut().flat_map(|it| &mut it.wires) {
            if now >= wire.up.stalled_until.max(wire.down.stalled_until).max(wire.pulse + PULSE) {
                wire.pulse = now;
            }
        }
        for node in self.nodes.iter_mut().filter(|it| it.paused_until <= now) {
            node.step(now, &mut self.rng);
        }
        for router in 0..self.routers.len() {
            // Routing looks before the router has read a thing, as it may when it wakes from a pause.
            for (node, credit) in self.nodes.iter().zip(self.credit(router)) {
                for (last_held, blocks) in node.last_held.iter().zip(credit).filter(|it| it.1 > 0) {
                    let held = last_held[blocks - 1].expect("a block that is credited was held");
                    self.stalest = self.stalest.max(now - held);
                }
            }
            if self.routers[router].paused_until <= now {
                self.step_router(router);
            }
        }
    }

    fn run_for(&mut self, time: Duration) {
        (0..time.div_duration_f32(STEP) as u32).for_each(|_| self.step());
    }

    fn credit(&self, router: usize) -> Vec<[usize; PROMPTS]> {
        let mut credit = vec![[0; PROMPTS]; self.nodes.len()];
        for (prompt, keys) in self.prompts.iter().enumerate() {
            let usable = |slot: Slot| self.is_credited(router, slot.0 as usize);
            for (slot, blocks) in
                self.routers[router].index.lookup(keys).deepest(usize::MAX, 0, usable)
            {
                credit[slot.0 as usize][prompt] = blocks as usize;
            }
        }
        credit
    }

    fn is_credited(&self, router: usize, node: usize) -> bool {
        let router = &self.routers[router];
        router.leases.is_credited(Slot(node as u32), router.clock(self.now))
    }

    /// For each node, the routers with which it exchanges anything in the next two seconds.
    fn links_in_use(&mut self) -> Vec<Vec<usize>> {
        let counts =
            |it: &Node| Vec::from_iter(it.wires.iter().map(|it| it.up.count + it.down.count));
        let before = Vec::from_iter(self.nodes.iter().map(counts));
        self.run_for(secs(2));
        let used = |(node, before): (_, Vec<_>)| {
            let after = counts(node);
            (0..after.len()).filter(|&it| after[it] != before[it]).collect()
        };
        self.nodes.iter().zip(before).map(used).collect()
    }

    fn strike(&mut self) {
        let (rng, nodes, routers) = (&mut self.rng, self.nodes.len(), self.routers.len());
        let long = Duration::from_millis(rng.u64(..8000));
        let (until, router, relay) = (self.now + long, rng.usize(..routers), rng.usize(..routers));
        let node = &mut self.nodes[rng.usize(..nodes)];
        let wire =
            if rng.bool() { &mut node.wires[router] } else { &mut self.trunks[router][relay] };
        match rng.u8(..12) {
            0 => wire.stall(until),
            1 => wire.up.stalled_until = until,
            2 => wire.down.stalled_until = until,
            3 => wire.up.delay = long / 4,
            4 => wire.down.delay = long / 4,
            5 => self.trunks[router][relay].down.in_flight.clear(),
            6 => node.reporter.drop_batches(rng.u64(1..4)),
            7 => node.is_idle = !node.is_idle,
            8 => node.paused_until = until,
            9 => self.routers[router].paused_until = until,
            10 => self.reset_trunk(router, relay),
            _ => self.restart(router, long),
        }
    }

    /// Leaves one end of a stream in a state that no fault is known to bring about.
    fn scramble(&mut self) {
        let (rng, at, own) =
            (&mut self.rng.fork(), self.rng.usize(..NODES), self.rng.usize(..ROUTERS));
        let (node, router, slot) = (&mut self.nodes[at], &mut self.routers[own], Slot(at as u32));
        let clock = router.clock(self.now);
        match rng.u8(..7) {
            0 => {
                let (sequence, body) = (rng.u64(..1 << 40), ReportBody::Echo(clock));
                let report = Report { incarnation: node.name, sequence, body };
                router.intake.receive(slot, &report, Duration::ZERO, clock)
            }
            1 => router.paths.join(node.name, Slot(NODES as u32)),
            2 => router.paths.leave(node.name),
            3 => router.relay = Relay::default(),
            4 => _ = node.reporter.probed(own, Time::ZERO, rng.bool()),
            5 => node.wires[own].up.in_flight.clear(),
            _ => node.wires[own].down.in_flight.clear(),
        }
    }
}

/// Runs one schedule of faults. Returns the stalest credit that it saw.
fn run(seed: u64) -> Duration {
    let mut fleet = Fleet::new(seed);
    let fault_chance = 0.2 * fleet.rng.f32();
    while fleet.now < secs(25) {
        if fleet.rng.f32() < fault_chance {
            fleet.strike();
        }
        fleet.step();
    }
    fleet.nodes.iter_mut().for_each(|node| node.is_idle = true);
    let wires = fleet.nodes.iter_mut().map(|it| &mut it.wires).chain(&mut fleet.trunks).flatten();
    wires.for_each(|wire| (wire.up.delay, wire.down.delay) = Default::default());
    fleet.run_for(secs(18));
    let used = fleet.links_in_use();
    assert!(used.iter().all(|it| it.len() == 1), "seed {seed} ended with links {used:?}");
    assert!(fleet.stalest < PROMISE, "seed {seed}: credit {:?} stale", fleet.stalest);
    let held = Vec::from_iter(fleet.nodes.iter().map(|node| node.cache.held));
    (0..ROUTERS).for_each(|it| assert_eq!(fleet.credit(it)[..], held, "seed {seed}"));
    fleet.stalest
}

#[test]
fn credit_is_never_five_seconds_stale_and_each_worker_ends_with_one_relay_under_any_faults() {
    let stalest = (0..250).map(run).max().unwrap();
    println!("the stalest credit was {stalest:?}");
    assert!(stalest > LEASE - PROBE_INTERVAL, "no schedule tested a lease to its end");
}

#[test]
fn a_linked_worker_regains_its_credit_from_any_state() {
    for seed in 0..150 {
        let mut fleet = Fleet::new(seed);
        for _ in 0..fleet.rng.u8(1..12) {
            fleet.scramble();
            fleet.run_for(STEP * fleet.rng.clone().u32(..20));
        }
        fleet.nodes.iter_mut().for_each(|node| node.is_idle = true);
        fleet.run_for(secs(6));
        let held = Vec::from_iter(fleet.nodes.iter().map(|node| node.cache.held));
        (0..ROUTERS).for_each(|it| assert_eq!(fleet.credit(it)[..], held, "seed {seed}"));
    }
}

#[test]
fn routers_that_all_restart_and_have_no_time_for_snapshots_hear_their_workers_through_relays() {
    let (nodes, routers) = (60, 12);
    let mut fleet = Fleet::start(1, (nodes, routers));
    fleet.routers.iter_mut().for_each(|it| it.busy_until = secs(8));
    fleet.run_for(secs(5));
    assert_eq!(fleet.links_in_use().concat().len(), nodes);
    assert!(!fleet.is_credited(0, 0));

    fleet.run_for(secs(4));
    assert_eq!(fleet.links_in_use().concat().len(), nodes);
    assert!((0..routers).all(|router| (0..nodes).all(|node| fleet.is_credited(router, node))));
}

#[test]
fn a_third_of_the_relays_that_freeze_together_cost_no_credit() {
    let (nodes, routers, frozen) = (120, 9, 3);
    for seed in 0..3 {
        let mut fleet = Fleet::start(seed, (nodes, routers));
        fleet.run_for(secs(8) + STEP * 5 * seed as u32);
        let until = fleet.now + secs(5);
        fleet.routers[..frozen].iter_mut().for_each(|it| it.paused_until = until);
        while fleet.now < until + secs(3) {
            fleet.step();
            let is_kept = |router| (0..nodes).all(|node| fleet.is_credited(router, node));
            assert!((frozen..routers).all(is_kept), "seed {seed}: a lapse at {:?}", fleet.now);
        }
    }
}

/// Starts a fleet, lets it idle, and then freezes some workers and a router while others evict.
fn starts_idles_and_keeps_the_five_seconds(size @ (nodes, routers): (usize, usize)) {
    let mut fleet = Fleet::start(1, size);
    for node in &mut fleet.nodes {
        node.is_idle = true;
        node.cache.set(fleet.rng.usize(..PROMPTS), PROMPT_BLOCKS);
    }
    let is_exact = |fleet: &Fleet| {
        let held = Vec::from_iter(fleet.nodes.iter().map(|node| node.cache.held));
        (0..routers).all(|it| fleet.credit(it) == held)
    };
    while !is_exact(&fleet) {
        assert!(fleet.now < secs(60), "it did not start");
        fleet.run_for(secs(1));
    }
    println!("all credited after {:?}", fleet.now);

    fleet.run_for(secs(3));
    let messages = |fleet: &Fleet| -> usize {
        let wires = fleet.nodes.iter().flat_map(|it| &it.wires);
        wires.map(|it| it.up.count + it.down.count).sum()
    };
    let before = messages(&fleet);
    fleet.run_for(secs(3));
    let each_second = (messages(&fleet) - before) / 3;
    println!("{each_second} messages a second on idle workers' links");
    // One probe and its answer come to 2.7 a second.
    assert!(each_second < 3 * nodes, "{each_second}");

    let until = fleet.now + secs(6);
    fleet.routers[0].paused_until = until;
    for (at, node) in fleet.nodes.iter_mut().enumerate() {
        match at % 12 {
            0 => node.paused_until = until,
            1 => node.wires[at % routers].stall(until),
            _ => {}
        }
        node.is_idle = at % 12 > 2;
    }
    fleet.run_for(secs(6));
    fleet.nodes.iter_mut().for_each(|node| node.is_idle = true);
    fleet.run_for(secs(3));
    println!("the stalest credit was {:?}", fleet.stalest);
    assert!(fleet.stalest < PROMISE && is_exact(&fleet));
}

#[test]
fn a_fleet_of_a_hundred_starts_idles_and_keeps_the_five_seconds() {
    starts_idles_and_keeps_the_five_seconds((100, 12));
}

#[test]
#[ignore = "it takes minutes and gigabytes"]
fn a_fleet_of_ten_thousand_starts_idles_and_keeps_the_five_seconds() {
    starts_idles_and_keeps_the_five_seconds((10_000, 48));
}

/// The `fault` is given the first node's relay, another router, and the time at which to end. The
/// other routers may see that node with a `lag`.
fn costs_the_others_nothing(lag: Duration, fault: impl Fn(&mut Fleet, usize, usize, Duration)) {
    for seed in 0..40 {
        let mut fleet = Fleet::new(seed);
        let [relay] = fleet.links_in_use()[0][..] else { panic!("seed {seed}: no single relay") };
        fleet.run_for(STEP * seed as u32);
        let others = (0..ROUTERS).filter(|&it| it != relay);
        let replays = |it: &Fleet| -> u64 {
            others.clone().map(|router| it.routers[router].intake.totals().replays).sum()
        };
        let (before, until) = (replays(&fleet), fleet.now + secs(6));
        fault(&mut fleet, relay, (relay + 1) % ROUTERS, until);
        let mut held = Vec::new();
        while fleet.now < until + secs(5) {
            fleet.step();
            let is_kept = others.clone().all(|router| fleet.is_credited(router, 0));
            assert!(is_kept, "seed {seed}: credit lapsed at {:?}", fleet.now);
            held.push(fleet.nodes[0].cache.held);
            let recent = &held[held.len().saturating_sub(lag.div_duration_f32(STEP) as usize)..];
            let is_recent = others.clone().all(|router| recent.contains(&fleet.credit(router)[0]));
            assert!(
                is_recent || held.len() == recent.len(),
                "seed {seed}: late at {:?}",
                fleet.now
            );
        }
        assert_eq!(replays(&fleet), before, "seed {seed}");
        assert_eq!(fleet.links_in_use()[0].len(), 1, "seed {seed}");
    }
}

#[test]
fn a_killed_relay_costs_no_credit_and_no_replay() {
    costs_the_others_nothing(secs(1), |fleet, relay, _, until| {
        fleet.restart(relay, until - fleet.now)
    });
}

#[test]
fn a_frozen_relay_costs_no_credit_and_no_replay() {
    costs_the_others_nothing(secs(1), |fleet, relay, _, until| {
        fleet.routers[relay].paused_until = until
    });
}

#[test]
fn a_relay_that_is_cut_off_from_one_router_costs_no_credit_and_no_replay() {
    costs_the_others_nothing(secs(1), |fleet, relay, other, until| {
        fleet.trunks[other][relay].stall(until)
    });
    costs_the_others_nothing(secs(1), |fleet, relay, other, until| {
        fleet.trunks[other][relay].down.stalled_until = until
    });
}

#[test]
fn a_relay_that_is_cut_off_from_its_worker_costs_no_credit_and_no_replay() {
    costs_the_others_nothing(2 * PROBE_INTERVAL, |fleet, relay, _, until| {
        fleet.nodes[0].wires[relay].stall(until)
    });
}

#[test]
fn a_worker_that_is_cut_off_from_one_router_loses_its_credit_there_and_is_left_to_notice() {
    for seed in 0..40 {
        let mut fleet = Fleet::new(seed);
        let cut = (fleet.links_in_use()[0][0] + 1) % ROUTERS;
        fleet.run_for(STEP * seed as u32);
        fleet.nodes[0].wires[cut].stall(fleet.now + secs(8));
        fleet.run_for(PROMISE - STEP);
        let router = &fleet.routers[cut];
        assert!(!router.leases.is_responsive(Slot(0), router.clock(fleet.now)), "seed {seed}");
        fleet.run_for(secs(1));
        let links = fleet.nodes[0].reporter.links();
        let doubted = Vec::from_iter(links.filter(|it| !it.1.is_vouched_for).map(|it| it.0));
        assert_eq!(doubted, [cut], "seed {seed}");
        fleet.run_for(secs(6));
        assert!(fleet.is_credited(cut, 0), "seed {seed}");
        assert_eq!(fleet.links_in_use()[0].len(), 1, "seed {seed}");
    }
}
