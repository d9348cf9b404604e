//! Which partitions a router follows, and which routers it asks about the rest.
//!
//! Routers need not agree on anything. Each tells the others what it can answer for, and is asked
//! only about that. If it hears from none, it follows every partition.

pub use quillpath_core::wire::Coverage;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::BitAnd;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::shards::spread;
use quillpath_core::wire::{Partition, Partitions};
use quillpath_core::{BlockKey, CHUNK_BLOCKS};

/// The routers that follow a partition. One can restart while another is overloaded.
const COPIES: usize = 3;
/// With fewer routers, questions cost more than the events that they save. Routers that have once
/// been so many stay divided, so that losing some does not multiply the others' work.
const FEWEST_ROUTERS: usize = 8;
/// Silence is counted in ticks that really ran, so a router that wakes from a pause blames nobody.
/// A peer is not asked after 1 s. It keeps its partitions for 15 s, which is time to restart.
const SILENT_TICKS: u32 = 20;
const ABSENT_TICKS: u32 = 300;
/// Requests are counted over about 5 s.
const DEMAND_DECAY: f32 = 0.99;
/// A partition with the first share of the requests would swamp its few routers, so all follow it
/// until it falls to the second. Under 50 requests a second swamp nobody.
const HOT_SHARES: [f32; 2] = [1.0 / 4.0, 1.0 / 8.0];
const LEAST_HOT_DEMAND: f32 = 250.0;
/// Prompts that share so many chunks are asked of one peer, which then knows their opening.
const OPENING_CHUNKS: usize = 8;

/// Routers learn at different moments of workers that come and go.
fn is_near(workers: u32, most: u32) -> bool {
    workers + 4 + most / 50 >= most
}

struct Peer {
    seed: u64,
    coverage: Coverage,
    /// The ticks since it was heard, and since it last credited any worker. One that is short of
    /// credit keeps its partitions: in a shortage all are, and taking over would deepen it.
    silent: u32,
    absent: u32,
}

/// Call [`tick`](Self::tick) every [`TICK`](Self::TICK), and tell the peers of this router's
/// coverage several times a second.
pub struct Ownership {
    seed: u64,
    coverage: Coverage,
    peers: BTreeMap<Arc<str>, Peer>,
    demand: [f32; Partition::COUNT],
    hot: Partitions,
    is_divided: bool,
}

impl Ownership {
    pub const TICK: Duration = Duration::from_millis(50);

    pub fn new(address: &str) -> Self {
        Self {
            seed: xxh3_64(address.as_bytes()),
            coverage: Coverage::default(),
            peers: BTreeMap::new(),
            demand: [0.0; _],
            hot: Partitions::NONE,
            is_divided: false,
        }
    }

    pub fn heard(&mut self, address: &Arc<str>, coverage: Coverage) {
        let absent = self.peers.get(address).map_or(0, |peer| peer.absent);
        let absent = if coverage.credited > 0 { 0 } else { absent };
        let seed = xxh3_64(address.as_bytes());
        self.peers.insert(address.clone(), Peer { seed, coverage, silent: 0, absent });
    }

    /// The link to a peer has closed.
    pub fn lost(&mut self, address: &Arc<str>) {
        self.peers.entry(address.clone()).and_modify(|peer| peer.silent = SILENT_TICKS);
    }

    /// Takes this router's coverage, and returns the partitions that it is to follow.
    pub fn tick(&mut self, coverage: Coverage) -> Partitions {
        self.peers.retain(|_, peer| {
            (peer.silent, peer.absent) = (peer.silent + 1, ABSENT_TICKS.min(peer.absent + 1));
            peer.silent < ABSENT_TICKS
        });

        self.demand.iter_mut().for_each(|count| *count *= DEMAND_DECAY);
        let total: f32 = self.demand.iter().sum();
        let is_hot = |&partition: &Partition| {
            let count = self.demand[usize::from(partition.0)];
            match self.hot.contains(partition) {
                false => count > LEAST_HOT_DEMAND.max(total * HOT_SHARES[0]),
                true => count >= total * HOT_SHARES[1],
            }
        };
        self.hot = Partition::all().filter(is_hot).collect();

        let present: Vec<_> = self.peers.values().filter(|it| it.absent < ABSENT_TICKS).collect();
        self.is_divided |= present.len() + 1 >= FEWEST_ROUTERS;
        let is_followed = |&partition: &Partition| {
            let rank = |seed| spread(spread(seed ^ u64::from(partition.0)));
            let ahead = present.iter().filter(|peer| rank(peer.seed) > rank(self.seed));
            // A partition is given up only once those who are to take it have it.
            let takers = ahead.filter(|peer| {
                !coverage.partitions.contains(partition)
                    || peer.coverage.partitions.contains(partition)
            });
            !self.is_divided || self.hot.contains(partition) || takers.take(COPIES).count() < COPIES
        };
        let followed = Partition::all().filter(is_followed).collect();
        self.coverage = Coverage { partitions: coverage.partitions & followed, ..coverage };
        followed
    }

    /// The peers to ask about a prompt, in order, or none if this router's own index is as good.
    pub fn sources(&mut self, keys: &[BlockKey]) -> Vec<Arc<str>> {
        let Some(first) = keys.first() else { return Vec::new() };
        let partition = Partition::of(first.short_hash());
        self.demand[usize::from(partition.0)] += 1.0;
        let only = Partitions::from_iter([partition]);
        let most = self.most_credited(only);
        if self.coverage.meets(only) && is_near(self.coverage.credited, most) {
            return Vec::new();
        }
        let opening = keys[keys.len().min(OPENING_CHUNKS * CHUNK_BLOCKS) - 1].short_hash().0;
        let mut able: Vec<_> =
            self.answering(only).filter(|it| is_near(it.1.coverage.credited, most)).collect();
        // One peer's trouble with a worker must not cost every other router that worker's credit.
        able.sort_unstable_by_key(|(_, it)| {
            (Reverse(it.coverage.credited), spread(it.seed ^ opening))
        });
        able.into_iter().take(COPIES).map(|(address, _)| address.clone()).collect()
    }

    /// Whether this router or a peer can answer for every partition.
    pub fn covers_all(&self) -> bool {
        let peers = self.answering(Partitions::ALL).map(|(_, peer)| !peer.coverage.partitions);
        peers.fold(!self.coverage.partitions, BitAnd::bitand) == Partitions::NONE
    }

    /// Whether so many workers are about all that any router knows of, and so many stores are all.
    pub fn is_whole_fleet(&self, workers: u32, stores: u32) -> bool {
        is_near(workers, self.most_credited(Partitions::ALL))
            && self.answering(Partitions::ALL).all(|(_, peer)| peer.coverage.stores <= stores)
    }

    /// The peers that can be asked about any of `partitions`.
    fn answering(&self, partitions: Partitions) -> impl Iterator<Item = (&Arc<str>, &Peer)> {
        let peers = self.peers.iter();
        peers.filter(move |(_, peer)| peer.silent < SILENT_TICKS && peer.coverage.meets(partitions))
    }

    fn most_credited(&self, partitions: Partitions) -> u32 {
        let own = if self.coverage.meets(partitions) { self.coverage.credited } else { 0 };
        self.answering(partitions).map(|(_, peer)| peer.coverage.credited).fold(own, u32::max)
    }
}
