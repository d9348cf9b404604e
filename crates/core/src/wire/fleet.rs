//! What messages say of the index and the fleet.

use std::ops::{BitAnd, Not, Range};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Question, Wanted};
use crate::{BlockKey, CHUNK_BLOCKS, ShortHash};

/// A holder's small, dense number, below 65,536. It may be given to another holder after
/// [`Index::forget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

/// Who holds a prompt, as one router tells another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holdings<Node = Slot> {
    /// With their overlaps, deepest first.
    pub workers: Vec<(Node, u32)>,
    /// Only a router that is still loading the stores' chunks asks for these.
    pub stores: Option<Vec<(Node, Range<u32>)>>,
    /// The router that tells lacks the credit of many live nodes.
    pub is_partial: bool,
}

impl<Node: Copy> Holdings<Node> {
    /// Leaves out the nodes that have no new name.
    pub fn rename<New>(self, name: impl Fn(Node) -> Option<New>) -> Holdings<New> {
        let workers = self.workers.into_iter().filter_map(|(it, to)| Some((name(it)?, to)));
        let store = |(it, blocks)| Some((name(it)?, blocks));
        let stores = self.stores.map(|stores| stores.into_iter().filter_map(store).collect());
        Holdings { workers: workers.collect(), stores, is_partial: self.is_partial }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition(pub u8);

impl Partition {
    pub const COUNT: usize = 1 << u8::BITS;

    pub fn of(first_block: ShortHash) -> Self {
        Self(first_block.0 as u8)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..=u8::MAX).map(Self)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitions([u64; Partition::COUNT / 64]);

impl Partitions {
    pub const NONE: Self = Self([0; _]);
    pub const ALL: Self = Self([u64::MAX; _]);

    pub fn contains(self, Partition(number): Partition) -> bool {
        self.0[usize::from(number / 64)] >> (number % 64) & 1 == 1
    }

    pub fn count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

impl FromIterator<Partition> for Partitions {
    fn from_iter<I: IntoIterator<Item = Partition>>(partitions: I) -> Self {
        let mut set = Self::NONE;
        for Partition(number) in partitions {
            set.0[usize::from(number / 64)] |= 1 << (number % 64);
        }
        set
    }
}

impl BitAnd for Partitions {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl Not for Partitions {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|word| !word))
    }
}

/// What a router's own index can answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// None until it has first caught up with the fleet.
    pub partitions: Partitions,
    /// The workers that it credits.
    pub credited: u32,
    /// The stores that are linked to it.
    pub stores: u32,
}

impl Coverage {
    pub fn meets(&self, partitions: Partitions) -> bool {
        self.partitions & partitions != Partitions::NONE
    }
}

const NODES_PER_STEP: usize = 240;

/// The number of nodes, in steps, since every node is told of each change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FleetSize(u8);

impl FleetSize {
    pub fn of(nodes: usize) -> Self {
        Self((nodes / NODES_PER_STEP).try_into().unwrap_or(u8::MAX))
    }

    /// The mean time between a node's routine reports, of which a router then takes about 10,000 a
    /// second, or half as many from workers with time to spare. The longest leaves a late echo room
    /// in its lease, and a new block time to be credited within a second.
    pub fn interval(self, has_slack: bool) -> Duration {
        let steps = u32::from(self.0.min(10)) * if has_slack { 2 } else { 1 };
        Duration::from_millis(25) * steps.max(4)
    }

    /// The reports that a quiet node may send in quick succession, so that a client's next turn
    /// finds its blocks credited. When traffic begins, all nodes do so at once.
    pub fn burst(self) -> u32 {
        (32 / (1 + u32::from(self.0))).max(2)
    }

    /// The mean time between urgent reports. Steady traffic has about half as many as this allows at
    /// 2,400 workers. When requests miss the cache, each causes two.
    pub fn urgent_interval(self) -> Duration {
        Duration::from_millis(15) * self.0.into()
    }
}

/// A question spells out at least so many blocks, which covers what most turns add.
const SPELT_BLOCKS: usize = 32;

impl Question {
    /// Names no more than the first `known` chunks of `keys` by their chunk hashes alone.
    pub fn new(keys: &[BlockKey], known: usize, wanted: Wanted) -> Self {
        let chunks = known.min(keys.len().saturating_sub(SPELT_BLOCKS) / CHUNK_BLOCKS);
        let (opening, rest) = keys.split_at(chunks * CHUNK_BLOCKS);
        let rest = rest.iter().map(|key| key.short_hash()).collect();
        Self { opening: BlockKey::chunk_hashes(opening).collect(), rest, wanted }
    }
}
