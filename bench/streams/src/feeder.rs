//! Workers and stores that do nothing but change what they hold.
//!
//! Commands: `rate N` sets each worker's updates a second. `store N` makes a worker hold the
//! one-block prompt of token N, and `evict N` drops it. `updates` prints the count so far.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::TenantTag;
use quillpath_core::scheduler::{Demand, Standing};
use quillpath_core::wire::{
    Event, ExtentId, InFlightPrefix, Load, Member, Paces, Rank, Role, TokenSources,
};
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, Namespace, ShortHash};
use quillpath_node::link::{LinkArgs, Network};
use quillpath_node::uplink::{Holder, Uplink};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::{Instant, MissedTickBehavior};

use crate::history::{self, Change, Kind, Traffic, block_hash};
use crate::{FleetArgs, model};

/// Every node changes this often, so a router gets as many reports as it allows.
const TURN: Duration = Duration::from_millis(50);
const TICKS_PER_TURN: usize = 50;
const STORE_TIMES_FAST: u64 = 4;
/// The history's extents are numbered after this one.
const MARKER: ExtentId = ExtentId(0);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    fleet: FleetArgs,
    #[arg(long)]
    router: String,
    #[arg(long)]
    stores: u32,
    /// This process plays the workers whose number, divided by --parts, leaves this. With none,
    /// it plays the stores
    #[arg(long)]
    part: Option<u32>,
    #[arg(long)]
    parts: usize,
}

enum Contents {
    Worker(Box<history::Worker>),
    /// A store holds the chunks with these numbers, and evicts the oldest.
    Store(Range<u64>),
}

struct State {
    contents: Contents,
    marker: Option<Event>,
    events: Vec<Event>,
    load: Option<Load>,
    /// Updates that are due and not yet made.
    owed: f64,
}

struct Node(Mutex<State>);

impl Holder for Node {
    fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.0.lock().events)
    }

    fn snapshot(&self) -> (Vec<Event>, Vec<Event>) {
        let state = &mut *self.0.lock();
        let contents = match &state.contents {
            Contents::Worker(worker) => {
                worker.snapshot().into_iter().map(event).chain(state.marker.clone()).collect()
            }
            Contents::Store(chunks) => vec![Event::ChunksStored(chunk_hashes(chunks.clone()))],
        };
        (std::mem::take(&mut state.events), contents)
    }

    fn load(&self) -> Option<Load> {
        self.0.lock().load.clone()
    }
}

fn event(change: Change) -> Event {
    let extent = ExtentId(change.extent + 1);
    match change.kind {
        Kind::Evicted => Event::Evicted { extent, from: change.start },
        Kind::Stored(parent) => Event::Stored {
            extent,
            parent: parent.map(|(_, extent)| ExtentId(extent + 1)),
            start: change.start,
            short_hashes: change.hashes().map(ShortHash).collect(),
        },
    }
}

fn chunk_hashes(chunks: Range<u64>) -> Vec<ShortHash> {
    chunks.map(|chunk| ShortHash(block_hash(chunk, 0))).collect()
}

pub fn idle_load() -> Load {
    Load { paces: Paces::stand_in(1.0), ..Load::default() }
}

impl State {
    /// Makes the updates that are owed, and returns how many blocks a worker changed.
    fn advance(&mut self, traffic: &Traffic, rng: &mut fastrand::Rng) -> u64 {
        match &mut self.contents {
            Contents::Worker(worker) => {
                let (mut changes, mut blocks) = (Vec::new(), 0);
                while self.owed > blocks as f64 {
                    blocks += worker.next_batch(traffic, &mut changes);
                    self.events.extend(changes.drain(..).map(event));
                }
                self.owed -= blocks as f64;
                // One job, that is bringing in three chunks.
                let chunk_hashes =
                    std::iter::repeat_with(|| ShortHash(rng.u64(..))).take(3).collect();
                let in_flight = vec![InFlightPrefix { rank: Rank(rng.u64(..)), chunk_hashes }];
                let load = self.load.insert(Load { in_flight, ..idle_load() });
                let tokens = TokenSources { computed: rng.u32(..900), ..TokenSources::default() };
                load.add(&Demand {
                    tenant: TenantTag(rng.u64(..)),
                    standing: Standing::default(),
                    tokens,
                });
                blocks
            }
            Contents::Store(held) => {
                // Half of a worker's updates are evictions. Each enters the store and displaces one.
                let count = (self.owed / 2.0) as u64 / CHUNK_BLOCKS as u64;
                self.owed -= (2 * count * CHUNK_BLOCKS as u64) as f64;
                self.events
                    .push(Event::ChunksEvicted(chunk_hashes(held.start..held.start + count)));
                self.events.push(Event::ChunksStored(chunk_hashes(held.end..held.end + count)));
                *held = held.start + count..held.end + count;
                0
            }
        }
    }

    fn set_marker(&mut self, token: Option<u32>) {
        let root = Namespace::new("default", "marker").root(&model());
        self.marker = token.map(|token| {
            let short_hashes = vec![root.child(&[token; BLOCK_TOKENS]).short_hash()];
            Event::Stored { extent: MARKER, parent: None, start: 0, short_hashes }
        });
        self.events.push(self.marker.clone().unwrap_or(Event::Evicted { extent: MARKER, from: 0 }));
    }
}

/// A worker whose fast memory is full.
pub fn full_worker(number: u32, fleet: &FleetArgs, traffic: &Traffic) -> history::Worker {
    let (mut worker, mut blocks) = (history::Worker::new(number), 0);
    while blocks < u64::from(fleet.blocks_per_worker) {
        blocks += worker.next_batch(traffic, &mut Vec::new());
    }
    worker
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (fleet, traffic) = (&args.fleet, args.fleet.traffic());
    let network = Network::new(&LinkArgs::default())?;
    let start = |name: String, role, contents, load| {
        let member = Member { name: name.into(), address: network.advertised() };
        let uplink = Uplink::new(network.clone(), vec![args.router.clone()], member, role);
        let state = State { contents, load, marker: None, events: Vec::new(), owed: 0.0 };
        let node = Arc::new(Node(Mutex::new(state)));
        uplink.start(node.clone());
        (node, uplink)
    };
    let worker = |number| {
        let contents = Contents::Worker(full_worker(number, fleet, &traffic).into());
        start(format!("worker-{number}"), Role::Worker(model()), contents, Some(idle_load()))
    };
    let fast_blocks = u64::from(fleet.workers) * u64::from(fleet.blocks_per_worker);
    let store = |number| {
        let chunks = STORE_TIMES_FAST * fast_blocks / CHUNK_BLOCKS as u64 / u64::from(args.stores);
        let first = u64::from(number + 1) << 48;
        start(format!("store-{number}"), Role::Store, Contents::Store(first..first + chunks), None)
    };
    let (nodes, workers_each): (Vec<_>, _) = match args.part {
        Some(part) => ((part..fleet.workers).step_by(args.parts).map(worker).collect(), 1.0),
        None => ((0..args.stores).map(store).collect(), fleet.workers as f64 / args.stores as f64),
    };

    let mut commands = BufReader::new(tokio::io::stdin()).lines();
    let mut ticks = tokio::time::interval(TURN / TICKS_PER_TURN as u32);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
    let mut rng = fastrand::Rng::with_seed(args.part.unwrap_or_default().into());
    let (mut rate, mut updates, mut tick) = (0.0, 0, 0);
    loop {
        tokio::select! {
            _ = ticks.tick(), if rate > 0.0 => {
                tick = (tick + 1) % TICKS_PER_TURN;
                for (node, uplink) in nodes.iter().skip(tick).step_by(TICKS_PER_TURN) {
                    let mut state = node.0.lock();
                    state.owed += rate * workers_each * TURN.as_secs_f64();
                    updates += state.advance(&traffic, &mut rng);
                    uplink.changed();
                }
            }
            line = commands.next_line() => {
                let Some(line) = line? else { return Ok(()) };
                let (verb, number) = line.split_once(' ').unwrap_or((&line, "0"));
                let number: u32 = number.parse()?;
                let (node, uplink) = &nodes[number as usize % nodes.len()];
                match verb {
                    "rate" => {
                        rate = number.into();
                        ticks.reset_at(Instant::now());
                    }
                    "store" | "evict" => {
                        node.0.lock().set_marker((verb == "store").then_some(number));
                        uplink.changed();
                    }
                    _ => println!("{updates}"),
                }
            }
        }
    }
}
