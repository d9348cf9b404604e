//! What one seed stands for: a cluster, its traffic and its faults.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use quillpath_core::Tenant;
use quillpath_load::{Fleet, Request, Segment};
use quillpath_stand_in::Tactics;

use super::STEP;
use crate::Setup;
use crate::message::NodeId;
use crate::nodes::{Mood, Weather};

/// Requests are sent, and faults begin, within this time.
const TRAFFIC: Duration = Duration::from_secs(12);
/// Long enough for routers to close the links of a silent node.
const LONGEST_FAULT: Duration = Duration::from_secs(13);
const TENANTS: [&str; 2] = ["acme", "globex"];

#[derive(Clone, Debug)]
pub enum Fault {
    /// The node starts again at the fault's end. A store may find its disk wiped.
    Kill {
        wiped: bool,
    },
    /// A kill that nobody is told of.
    PowerLoss,
    Pause,
    /// The worker runs for only this part of every tenth of a second.
    Starve(f32),
    /// Nothing passes from the node to these, from them to the node, or either way.
    Cut {
        others: Range<NodeId>,
        outward: bool,
        inward: bool,
    },
    Weather(Weather),
    /// The next batches of events are lost.
    DropBatches(u64),
    Skew {
        seconds: i64,
    },
    Mute,
    Reset,
    Spill,
    Corrupt,
    /// The worker refuses new jobs, and is restarted at the fault's end.
    Drain,
    Store(Mood),
}

#[derive(Clone, Debug)]
pub struct Strike {
    pub time: Range<Duration>,
    pub node: NodeId,
    pub fault: Fault,
}

pub struct Schedule {
    pub(super) setup: Setup,
    /// One worker is spared every fault and could do all the work, so nothing may be refused.
    pub(super) has_room: bool,
    /// The openings that requests share, in each tenant.
    pub(super) openings: Vec<Request>,
    /// Each with the time after which its client leaves.
    pub(super) requests: Vec<(Request, Option<Duration>)>,
    /// So many of the last requests are one tenant's closed loop, on so many connections. Each
    /// waits for an earlier one to end.
    pub(super) closed_loop: (usize, usize),
    pub(super) strikes: Vec<Strike>,
}

fn millis(rng: &mut Rng, below: Duration) -> Duration {
    Duration::from_millis(rng.u64(..below.as_millis() as u64))
}

fn pick<T: Copy>(rng: &mut Rng, options: &[T]) -> T {
    options[rng.usize(..options.len())]
}

impl Schedule {
    pub fn new(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let has_room = rng.bool();
        // A cache that pins can fill has no room.
        let sizes = if has_room { &[2_500, 4_000][..] } else { &[40, 300, 700, 1_500, 4_000] };
        let setup = Setup {
            store_multiple: 4,
            fleet: Fleet {
                workers: rng.u32(2..=4),
                blocks_per_worker: pick(rng, sizes),
                speed: 1.0,
            },
            routers: rng.usize(1..=3),
            shares_index: false,
            stores: pick(rng, &[0, 1, 1, 2]),
            latency: Duration::from_micros(pick(rng, &[100, 1_000, 5_000])),
            event_delay: Duration::from_millis(pick(rng, &[0, 5, 100])),
            decode_tokens_per_s: pick(rng, &[None, Some(4.0), Some(20.0)]),
            tactics: Tactics::QUILLPATH,
            seed: rng.u64(..),
        };
        let (openings, requests, closed_loop, strikes) = Default::default();
        let mut schedule = Self { setup, has_room, openings, requests, closed_loop, strikes };
        schedule.draw_traffic(rng);
        for _ in 0..rng.u32(1..=12) {
            schedule.draw_strike(rng);
        }
        match rng.u8(..10) {
            0 => schedule.draw_starvation(rng),
            1 => schedule.draw_packet_loss(rng),
            2 => schedule.draw_outage(rng),
            3 => schedule.draw_closed_loop(rng),
            4 if !has_room => schedule.draw_full_memory(rng),
            _ => {}
        }
        schedule
    }

    /// The workers that faults may strike, and the stores.
    fn holders(&self) -> Range<NodeId> {
        usize::from(self.has_room)..self.setup.fleet.workers as usize + self.setup.stores
    }

    fn draw_starvation(&mut self, rng: &mut Rng) {
        let (start, share) = (millis(rng, TRAFFIC), pick(rng, &[0.02, 0.1, 0.5]));
        let workers = self.holders().start..self.setup.fleet.workers as usize;
        for node in workers.start..=rng.usize(workers) {
            let time = start..start + STEP + millis(rng, LONGEST_FAULT);
            self.add_strike(Strike { time, node, fault: Fault::Starve(share) });
        }
    }

    /// TCP turns a lost packet into a stall of 200 ms, which doubles each time that it is lost again.
    fn draw_packet_loss(&mut self, rng: &mut Rng) {
        let (node, loss) = (rng.usize(self.holders()), pick(rng, &[0.1, 0.3, 0.5]));
        let (mut at, others) = (millis(rng, TRAFFIC), 0..self.holders().end + self.setup.routers);
        for _ in 0..12 {
            let stall = 2 * STEP * (1 << (0..4).take_while(|_| rng.f32() < loss).count());
            let outward = rng.bool();
            let fault = Fault::Cut { others: others.clone(), outward, inward: !outward };
            self.add_strike(Strike { time: at..at + stall, node, fault });
            at += stall + millis(rng, STEP.div_f32(loss));
        }
    }

    /// Every store and every worker that may fail does so at the same moment.
    fn draw_outage(&mut self, rng: &mut Rng) {
        let start = millis(rng, TRAFFIC);
        let fault =
            [Fault::Kill { wiped: false }, Fault::PowerLoss, Fault::Pause][rng.usize(..3)].clone();
        for node in self.holders() {
            let time = start..start + STEP + millis(rng, LONGEST_FAULT);
            self.add_strike(Strike { time, node, fault: fault.clone() });
        }
    }

    fn draw_closed_loop(&mut self, rng: &mut Rng) {
        let (at, tenant) = (millis(rng, TRAFFIC), Tenant::new("looper"));
        self.closed_loop = (160, 16);
        for _ in 0..self.closed_loop.0 {
            let segments = vec![Segment { id: rng.u64(..), tokens: rng.u32(1..200) }];
            self.requests.push((
                Request { at, tenant: tenant.clone(), segments, output_tokens: 1, zone: None },
                None,
            ));
        }
    }

    /// Slow answers pin twice the fleet's fast memory.
    fn draw_full_memory(&mut self, rng: &mut Rng) {
        let (start, fleet) = (millis(rng, TRAFFIC), self.setup.fleet);
        self.setup.decode_tokens_per_s = Some(4.0);
        for _ in 0..8 * fleet.workers {
            let segments = vec![Segment { id: rng.u64(..), tokens: 4 * fleet.blocks_per_worker }];
            let at = start + millis(rng, Duration::from_secs(2));
            self.add_request(
                Request { at, segments, output_tokens: 40, ..self.openings[0].clone() },
                rng,
            );
        }
    }

    fn draw_traffic(&mut self, rng: &mut Rng) {
        let system = Segment { id: 0, tokens: rng.u32(1..1_200) };
        for id in 1..=2 {
            let segments = vec![system, Segment { id, tokens: rng.u32(500..4_000) }];
            self.openings.extend(TENANTS.map(|tenant| Request {
                at: Duration::ZERO,
                tenant: Tenant::new(tenant),
                segments: segments.clone(),
                output_tokens: 1,
                zone: None,
            }));
        }
        let mut at = Duration::ZERO;
        for _ in 0..rng.u32(8..if self.has_room { 20 } else { 40 }) {
            // Requests that arrive together wait for each other's blocks.
            at = if rng.u8(..3) == 0 { at + millis(rng, STEP) } else { millis(rng, TRAFFIC) };
            let mut request = self.openings[rng.usize(..self.openings.len())].clone();
            match rng.u8(..8) {
                0 => {}
                1 => request.segments[1].tokens = rng.u32(1..=request.segments[1].tokens),
                2 => request.segments.push(Segment { id: rng.u64(3..6), tokens: 2_500 }),
                _ => request.segments.push(Segment { id: rng.u64(..), tokens: rng.u32(1..300) }),
            }
            self.add_request(Request { at, output_tokens: rng.u32(1..10), ..request }, rng);
        }
        if !self.has_room && rng.u8(..8) == 0 {
            self.draw_overload(rng);
        }
    }

    /// In two seconds, one tenant asks for about ten seconds of the whole fleet's compute.
    fn draw_overload(&mut self, rng: &mut Rng) {
        let start = millis(rng, TRAFFIC);
        for _ in 0..8 * self.setup.fleet.workers {
            let mut request = self.openings[0].clone();
            request.segments.push(Segment { id: rng.u64(6..40), tokens: rng.u32(1..39_000) });
            request.at = start + millis(rng, Duration::from_secs(2));
            self.add_request(request, rng);
        }
    }

    fn add_request(&mut self, request: Request, rng: &mut Rng) {
        let patience = (rng.u8(..10) == 0).then(|| millis(rng, Duration::from_millis(700)));
        self.requests.push((request, patience));
    }

    fn draw_strike(&mut self, rng: &mut Rng) {
        let workers = usize::from(self.has_room)..self.setup.fleet.workers as usize;
        let stores = workers.end..workers.end + self.setup.stores;
        let routers = stores.end..stores.end + self.setup.routers;
        let node = rng.usize(workers.start..routers.end);
        let longest = pick(rng, &[Duration::from_secs(1), Duration::from_secs(4), LONGEST_FAULT]);
        let (start, length) = (millis(rng, TRAFFIC), STEP + millis(rng, longest));
        let (outward, inward) = pick(rng, &[(true, true), (true, false), (false, true)]);
        let cut = |others| Fault::Cut { others, outward, inward };
        let fault = match rng.u8(..15) {
            0 | 1 => Fault::Kill { wiped: rng.bool() },
            2 | 3 => Fault::Pause,
            4..=8 if routers.contains(&node) => cut(workers.start..stores.end),
            _ if routers.contains(&node) => Fault::Skew { seconds: rng.i64(-60..60) },
            4 => Fault::PowerLoss,
            5 => cut(0..pick(rng, &[stores.end, routers.end])),
            6 => {
                let router = rng.usize(routers);
                cut(router..router + 1)
            }
            7 | 8 => Fault::Weather(Weather {
                delay: pick(rng, &[Duration::ZERO, length / 2]),
                jitter: pick(rng, &[Duration::ZERO, length / 4]),
                loss: pick(rng, &[0.0, 0.1, 0.5, 1.0]),
                repeat: pick(rng, &[0.0, 0.5]),
            }),
            9 => Fault::DropBatches(rng.u64(1..20)),
            _ if stores.contains(&node) => {
                let slow = Mood::Slow(millis(rng, longest));
                let lying = [Mood::Garbling, Mood::Swapping, Mood::Boasting];
                let lying = pick(rng, &lying);
                Fault::Store(pick(rng, &[Mood::Silent, slow, Mood::Full, lying, lying]))
            }
            10 => Fault::Mute,
            11 => Fault::Reset,
            12 => Fault::Spill,
            13 => Fault::Corrupt,
            _ => Fault::Drain,
        };
        self.add_strike(Strike { time: start..start + length, node, fault });
    }

    fn add_strike(&mut self, strike: Strike) {
        if !self.strikes.iter().any(|other| strike.clashes_with(other)) {
            self.strikes.push(strike);
        }
    }
}

impl Strike {
    pub fn stops_node(&self) -> bool {
        matches!(
            self.fault,
            Fault::Kill { .. } | Fault::PowerLoss | Fault::Pause | Fault::Starve(_) | Fault::Drain
        )
    }

    /// A process can be stopped in only one way at a time.
    fn clashes_with(&self, other: &Self) -> bool {
        let overlaps = self.time.start < other.time.end + 2 * STEP
            && other.time.start < self.time.end + 2 * STEP;
        self.node == other.node && overlaps && self.stops_node() && other.stops_node()
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?}", self.setup)?;
        writeln!(f, "Nodes are numbered from 0: workers, then stores, then routers.")?;
        let strikes = self.strikes.iter().map(|Strike { time, node, fault }| {
            (time.start, format!("node {node} until {:.3?}: {fault:?}", time.end))
        });
        let requests = self.requests.iter().enumerate().map(|(number, (request, patience))| {
            let parts = request.segments.iter().map(|it| (it.id % 1000, it.tokens));
            let (tenant, parts): (_, Vec<_>) = (&request.tenant, parts.collect());
            let leaving = patience.map(|it| format!(", leaves after {it:?}")).unwrap_or_default();
            (request.at, format!("request {number} of {tenant}: {parts:?}{leaving}"))
        });
        let mut lines: Vec<_> = strikes.chain(requests).collect();
        lines.sort();
        lines.iter().try_for_each(|(at, line)| writeln!(f, "{:7.3} {line}", at.as_secs_f32()))
    }
}
