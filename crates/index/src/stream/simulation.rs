//! Publishers, an intake and the real index, joined by a network that does its worst.
//!
//! A failure names its seed. To replay one, pass that seed to [`run`].

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;

use super::tests::{Cache, PROMPT_BLOCKS, PROMPTS, keys};
use super::{Intake, LEASE, Leases, PROBE_INTERVAL, Publisher};
use crate::Index;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Incarnation, Repair, Report};
use quillpath_core::{BlockKey, Time};

const NODES: usize = 3;
const STEP: Duration = Duration::from_millis(125);
const FAULTY: Duration = Duration::from_secs(25);
/// Time for the longest delay to drain and the longest rest to end.
const CALM: Duration = Duration::from_secs(30);
const PROMISE: Duration = Duration::from_secs(5);

#[derive(Clone)]
enum Message {
    Probe(Time),
    Repair(Repair),
    Report(Report),
}

/// What one direction of a link does to messages.
#[derive(Clone, Copy, Default)]
struct Weather {
    loss: f32,
    repeat: f32,
    delay: Duration,
    jitter: Duration,
}

#[derive(Default)]
struct Pipe {
    weather: Weather,
    in_flight: Vec<(Duration, Message)>,
}

impl Pipe {
    fn send(&mut self, message: Message, now: Duration, rng: &mut Rng) {
        let Weather { loss, repeat, delay, jitter } = self.weather;
        for _ in 0..u8::from(rng.f32() >= loss) + u8::from(rng.f32() < repeat) {
            self.in_flight.push((now + delay + jitter.mul_f32(rng.f32()), message.clone()));
        }
    }

    fn arrivals(&mut self, now: Duration) -> Vec<Message> {
        self.in_flight.sort_by_key(|(due, _)| *due);
        let due = self.in_flight.partition_point(|(due, _)| *due <= now);
        self.in_flight.drain(..due).map(|(_, message)| message).collect()
    }
}

struct Node {
    incarnation: Incarnation,
    cache: Cache,
    publisher: Publisher,
    up: Pipe,
    down: Pipe,
    idle: bool,
    paused_until: Duration,
    /// When the router will notice that the node has restarted.
    rejoin: Option<Duration>,
    /// When each block of each prompt was last held by a running node.
    last_held: [[Option<Duration>; PROMPT_BLOCKS]; PROMPTS],
}

impl Node {
    fn new(rng: &mut Rng) -> Self {
        let incarnation = Incarnation(rng.u64(..));
        Self {
            incarnation,
            cache: Cache::default(),
            publisher: Publisher::new(incarnation),
            up: Pipe::default(),
            down: Pipe::default(),
            idle: false,
            paused_until: Duration::ZERO,
            rejoin: Some(Duration::ZERO),
            last_held: [[None; PROMPT_BLOCKS]; PROMPTS],
        }
    }

    fn step(&mut self, now: Duration, rng: &mut Rng) {
        for _ in 0..if self.idle { 0 } else { rng.u8(..3) } {
            self.cache.set(rng.usize(..PROMPTS), rng.usize(..=PROMPT_BLOCKS));
        }
        for (blocks, held) in self.last_held.iter_mut().zip(self.cache.held) {
            blocks[..held].fill(Some(now));
        }
        let mut reports = Vec::new();
        self.publisher.publish(self.cache.take_events(), |batch| reports.push(batch.clone()));
        for message in self.down.arrivals(now) {
            match message {
                Message::Probe(sent) => reports.push(self.publisher.echo(sent)),
                Message::Repair(Repair::Replay(from))
                    if let Some(batches) = self.publisher.replay(from) =>
                {
                    reports.extend(batches.cloned());
                }
                // Padding makes some snapshots take several parts.
                _ => reports.extend(self.publisher.snapshot(self.cache.padded(rng.usize(..3)))),
            }
        }
        for report in reports {
            self.up.send(Message::Report(report), now, rng);
        }
    }
}

struct Router {
    index: Arc<Index>,
    leases: Arc<Leases>,
    intake: Intake,
    /// Nodes read no clock, so this one's origin and speed are all the skew that there can be.
    origin: Time,
    speed: f32,
    next_probe: Duration,
    paused_until: Duration,
    overloaded_until: Duration,
}

impl Router {
    fn new(rng: &mut Rng) -> Self {
        let (index, leases) = (Arc::new(Index::new(usize::MAX)), Arc::<Leases>::default());
        Self {
            intake: Intake::new(index.clone(), leases.clone()),
            index,
            leases,
            origin: Time::from_nanos(rng.u64(..1 << 60)),
            speed: 0.9 + 0.2 * rng.f32(),
            next_probe: Duration::ZERO,
            paused_until: Duration::ZERO,
            overloaded_until: Duration::ZERO,
        }
    }

    fn clock(&self, now: Duration) -> Time {
        self.origin + now.mul_f32(self.speed)
    }

    fn step(&mut self, nodes: &mut [Node], now: Duration, rng: &mut Rng) {
        let clock = self.clock(now);
        let lag = if now < self.overloaded_until { 2 * LEASE } else { Duration::ZERO };
        let probing = now >= self.next_probe;
        if probing {
            self.next_probe = now + PROBE_INTERVAL;
        }
        for (slot, node) in (0..).map(Slot).zip(&mut *nodes) {
            if node.rejoin.take_if(|at| *at <= now).is_some() {
                self.leases.link_closed(slot);
                self.intake.leave(slot);
                self.intake.join(slot, node.incarnation);
            }
            for message in node.up.arrivals(now) {
                let Message::Report(report) = message else { unreachable!() };
                // Even an echo of another incarnation: credit must not lean on this lease.
                self.leases.answered(slot, clock);
                self.intake.receive(slot, &report, lag, clock);
            }
            if probing {
                node.down.send(Message::Probe(clock), now, rng);
            }
        }
        for (slot, repair) in self.intake.repairs(lag, clock) {
            nodes[slot.0 as usize].down.send(Message::Repair(repair), now, rng);
        }
    }

    /// The blocks of each prompt that routing would credit to each node.
    fn credit(&self, prompts: &[Vec<BlockKey>], now: Duration) -> [[usize; PROMPTS]; NODES] {
        let mut credit = [[0; PROMPTS]; NODES];
        for (prompt, keys) in prompts.iter().enumerate() {
            let usable = |slot| self.leases.is_credited(slot, self.clock(now));
            for (slot, blocks) in self.index.lookup(keys).deepest(NODES, 0, usable) {
                credit[slot.0 as usize][prompt] = blocks as usize;
            }
        }
        credit
    }
}

fn strike(router: &mut Router, nodes: &mut [Node], now: Duration, rng: &mut Rng) {
    let long = Duration::from_millis(rng.u64(..8000));
    let node = &mut nodes[rng.usize(..NODES)];
    let pipe = if rng.bool() { &mut node.up } else { &mut node.down };
    match rng.u8(..16) {
        0 => pipe.weather.loss = rng.f32(),
        1 => pipe.weather.loss = 1.0,
        2 => pipe.weather.repeat = rng.f32(),
        3 => pipe.weather.delay = long,
        4 => pipe.weather.jitter = long / 4,
        5..=7 => (node.up.weather, node.down.weather) = Default::default(),
        8 => node.publisher.drop_batches(rng.u64(1..4)),
        9 => node.idle = !node.idle,
        10 => node.paused_until = now + long,
        11 => router.paused_until = now + long,
        12 => router.overloaded_until = now + long / 4,
        13 => node.cache.clear(),
        14 => {
            // The old incarnation's messages stay in flight, and the router may not notice for long.
            let old = std::mem::replace(node, Node::new(rng));
            (node.up, node.down, node.last_held) = (old.up, old.down, old.last_held);
            node.rejoin = Some(now + long);
        }
        _ => {
            *router = Router::new(rng);
            for node in nodes {
                node.up.in_flight.clear();
                node.down.in_flight.clear();
                node.rejoin = Some(now);
            }
        }
    }
}

/// Runs one schedule of faults. Returns the stalest credit that it saw.
fn run(seed: u64) -> Duration {
    let rng = &mut Rng::with_seed(seed);
    let prompts: Vec<_> = (0..PROMPTS).map(keys).collect();
    let mut nodes: Vec<_> = (0..NODES).map(|_| Node::new(rng)).collect();
    let mut router = Router::new(rng);
    let fault_chance = 0.3 * rng.f32();
    let (mut now, mut stalest) = (Duration::ZERO, Duration::ZERO);
    while now < FAULTY + CALM {
        now += STEP;
        if now < FAULTY && rng.f32() < fault_chance {
            strike(&mut router, &mut nodes, now, rng);
        }
        for node in &mut nodes {
            if now == FAULTY {
                (node.up.weather, node.down.weather, node.idle) =
                    (Weather::default(), Weather::default(), true);
            }
            if now >= node.paused_until {
                node.step(now, rng);
            }
        }
        // Routing looks before the router has read a thing, as it may when it wakes from a pause.
        for (node, credit) in nodes.iter().zip(router.credit(&prompts, now)) {
            for (last_held, blocks) in node.last_held.iter().zip(credit).filter(|(_, n)| *n > 0) {
                let held = last_held[blocks - 1];
                let age = now - held.unwrap_or_else(|| panic!("seed {seed}: a block never held"));
                assert!(age < PROMISE, "seed {seed}: credit {age:?} stale at {now:?}");
                stalest = stalest.max(age);
            }
        }
        if now >= router.paused_until {
            router.step(&mut nodes, now, rng);
        }
    }
    let held: Vec<_> = nodes.iter().map(|node| node.cache.held).collect();
    assert_eq!(router.credit(&prompts, now)[..], held, "seed {seed} did not converge");
    let blocks: usize = held.iter().flatten().sum();
    assert_eq!(router.index.worker_blocks(), blocks as u64, "seed {seed} left blocks behind");
    stalest
}

#[test]
fn credit_is_never_five_seconds_stale_and_ends_exact_under_any_faults() {
    let stalest = (0..3000).map(run).max().unwrap();
    println!("the stalest credit was {stalest:?}");
    assert!(stalest > LEASE - PROBE_INTERVAL, "no schedule tested a lease to its end");
}
