//! The three indexes behind one interface, each with its own event format.

use std::sync::Mutex;

use dynamo_kv_router::indexer::KvIndexerInterface;
use dynamo_kv_router::protocols as dynamo;
use dynamo_kv_router::{ConcurrentRadixTreeCompressed, SyncIndexer, ThreadPoolIndexer};
use kv_index::{ChainBlockMap, ContentHash, SequenceHash, ShardedChainIndex, StoredBlock};
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Event, ExtentId};
use quillpath_core::{BlockKey, ShortHash};
use quillpath_index::Index;

use crate::history::{Change, Kind};

/// How many of the deepest workers a route decision asks for.
pub const CANDIDATES: usize = 16;

/// What a route decision needs. It is reused, so that no contender has to allocate for it.
#[derive(Default)]
pub struct Answer {
    /// Workers and their overlaps, deepest first.
    pub deepest: Vec<(u32, u32)>,
    /// By worker. Valid for those that were asked about.
    pub overlaps: Vec<u32>,
    /// Room for our index to work in.
    pub asked: Vec<(Slot, u32)>,
}

impl Answer {
    fn reset(&mut self, asked: &[u32]) {
        self.deepest.clear();
        asked.iter().for_each(|&worker| self.overlaps[worker as usize] = 0);
    }

    /// The peers report every holder. This costs them one store and one comparison for most.
    #[inline]
    fn report(&mut self, worker: u32, overlap: u32) {
        self.overlaps[worker as usize] = overlap;
        if self.deepest.get(CANDIDATES - 1).is_none_or(|last| overlap > last.1) {
            self.deepest.truncate(CANDIDATES - 1);
            self.deepest.insert(
                self.deepest.partition_point(|other| other.1 >= overlap),
                (worker, overlap),
            );
        }
    }
}

pub trait Contender: Sync {
    type Event: Send;
    type Key;

    fn new(workers: u32, threads: usize) -> Self;
    fn event(worker: u32, change: Change) -> Self::Event;
    /// The least that the event needs on the wire.
    fn wire_bytes(event: &Self::Event) -> usize;
    /// May take the events out of the list, and may return before they have effect.
    fn apply(&self, worker: u32, events: &mut Vec<Self::Event>);
    /// Waits until all events have effect.
    fn flush(&self) {}
    fn forget(&self, worker: u32);
    fn key(hash: u64) -> Self::Key;
    fn lookup(&self, keys: &[Self::Key], spin: u64, asked: &[u32], answer: &mut Answer);
}

pub struct Quillpath(Index);

impl Contender for Quillpath {
    type Event = Event;
    type Key = BlockKey;

    fn new(_: u32, _: usize) -> Self {
        Self(Index::new(usize::MAX))
    }

    fn event(_: u32, change: Change) -> Event {
        let (extent, start) = (ExtentId(change.extent), change.start);
        match change.kind {
            Kind::Stored(parent) => {
                let parent = parent.map(|(_, extent)| ExtentId(extent));
                Event::Stored {
                    extent,
                    parent,
                    start,
                    short_hashes: change.hashes().map(ShortHash).collect(),
                }
            }
            Kind::Evicted => Event::Evicted { extent, from: start },
        }
    }

    fn wire_bytes(event: &Event) -> usize {
        let mut bytes = Vec::new();
        quillpath_core::wire::codec::append(event, &mut bytes).expect("events serialise");
        bytes.len()
    }

    fn apply(&self, worker: u32, events: &mut Vec<Event>) {
        self.0.apply(Slot(worker), events).expect("the history is well formed");
    }

    fn forget(&self, worker: u32) {
        self.0.forget(Slot(worker));
    }

    fn key(hash: u64) -> BlockKey {
        bytemuck::cast([hash, 0])
    }

    fn lookup(&self, keys: &[BlockKey], spin: u64, asked: &[u32], answer: &mut Answer) {
        let lookup = self.0.lookup(keys);
        let deepest = lookup.deepest(CANDIDATES, spin, |_| true);
        answer.deepest.clear();
        answer.deepest.extend(deepest.iter().map(|&(slot, overlap)| (slot.0, overlap)));
        answer.asked.clear();
        answer.asked.extend(asked.iter().map(|&worker| (Slot(worker), 0)));
        lookup.overlaps(&mut answer.asked);
        answer.asked.iter().for_each(|&(slot, overlap)| answer.overlaps[slot.0 as usize] = overlap);
    }
}

pub struct Smg {
    index: ShardedChainIndex,
    per_shard: u32,
    workers: Vec<(u32, Mutex<ChainBlockMap>)>,
}

pub enum SmgEvent {
    Stored(Option<SequenceHash>, Vec<StoredBlock>),
    Removed(Vec<SequenceHash>),
}

impl Contender for Smg {
    type Event = SmgEvent;
    type Key = u64;

    /// As few shards as it allows: each one more is one more walk, and one more copy of shared runs.
    fn new(workers: u32, _: usize) -> Self {
        let shards = workers.div_ceil(1024);
        let per_shard = workers.div_ceil(shards);
        let index = ShardedChainIndex::new(shards as usize, per_shard as usize);
        let intern = |worker: u32| {
            index.intern_worker_in((worker / per_shard) as usize, &worker.to_string())
        };
        let workers = (0..workers).map(|worker| {
            (intern(worker).expect("the shard has room"), ChainBlockMap::new().into())
        });
        Self { workers: workers.collect(), index, per_shard }
    }

    fn event(_: u32, change: Change) -> SmgEvent {
        match change.kind {
            Kind::Stored(_) => {
                let block = |hash| StoredBlock {
                    seq_hash: SequenceHash(hash),
                    content_hash: ContentHash(Self::key(hash)),
                };
                SmgEvent::Stored(
                    change.parent_hash().map(SequenceHash),
                    change.hashes().map(block).collect(),
                )
            }
            Kind::Evicted => SmgEvent::Removed(change.hashes().rev().map(SequenceHash).collect()),
        }
    }

    fn wire_bytes(event: &SmgEvent) -> usize {
        match event {
            SmgEvent::Stored(_, blocks) => 8 + 16 * blocks.len(),
            SmgEvent::Removed(hashes) => 8 * hashes.len(),
        }
    }

    fn apply(&self, worker: u32, events: &mut Vec<SmgEvent>) {
        let (id, map) = &self.workers[worker as usize];
        let map = &mut *map.lock().expect("panics abort");
        for event in events {
            match event {
                SmgEvent::Stored(parent, blocks) => {
                    self.index
                        .apply_stored(*id, blocks, *parent, map)
                        .expect("the history is well formed");
                }
                SmgEvent::Removed(hashes) => self.index.apply_removed(*id, hashes, map),
            }
        }
    }

    fn forget(&self, worker: u32) {
        let (id, map) = &self.workers[worker as usize];
        self.index.apply_cleared(*id, &mut map.lock().expect("panics abort"));
    }

    fn key(hash: u64) -> u64 {
        !hash
    }

    fn lookup(&self, keys: &[u64], _: u64, asked: &[u32], answer: &mut Answer) {
        answer.reset(asked);
        let number = |id| {
            ShardedChainIndex::shard_of(id) as u32 * self.per_shard
                + ShardedChainIndex::local_id(id)
        };
        self.index.score_into(
            keys,
            |&hash| hash,
            false,
            |id, overlap| answer.report(number(id), overlap),
        );
    }
}

pub struct Dynamo(ThreadPoolIndexer<ConcurrentRadixTreeCompressed>);

fn wait<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .build()
        .expect("a runtime starts")
        .block_on(future)
}

impl Dynamo {
    fn wrap(worker: u32, data: dynamo::KvCacheEventData) -> dynamo::RouterEvent {
        dynamo::RouterEvent::new(
            worker.into(),
            dynamo::KvCacheEvent { event_id: 0, data, dp_rank: 0 },
        )
    }
}

impl Contender for Dynamo {
    type Event = dynamo::RouterEvent;
    type Key = dynamo::LocalBlockHash;

    fn new(_: u32, threads: usize) -> Self {
        Self(ThreadPoolIndexer::new(ConcurrentRadixTreeCompressed::new(), threads, 16))
    }

    fn event(worker: u32, change: Change) -> Self::Event {
        use dynamo::{ExternalSequenceBlockHash as Hash, KvCacheEventData as Data};
        let block = |hash| dynamo::KvCacheStoredBlockData {
            block_hash: Hash(hash),
            tokens_hash: Self::key(hash),
            mm_extra_info: None,
        };
        let data = match change.kind {
            Kind::Stored(_) => Data::Stored(dynamo::KvCacheStoreData {
                parent_hash: change.parent_hash().map(Hash),
                start_position: None,
                blocks: change.hashes().map(block).collect(),
            }),
            Kind::Evicted => Data::Removed(dynamo::KvCacheRemoveData {
                block_hashes: change.hashes().rev().map(Hash).collect(),
            }),
        };
        Self::wrap(worker, data)
    }

    fn wire_bytes(event: &Self::Event) -> usize {
        match &event.event.data {
            dynamo::KvCacheEventData::Stored(stored) => 8 + 16 * stored.blocks.len(),
            dynamo::KvCacheEventData::Removed(removed) => 8 * removed.block_hashes.len(),
            dynamo::KvCacheEventData::Cleared => 1,
        }
    }

    fn apply(&self, _: u32, events: &mut Vec<Self::Event>) {
        events
            .drain(..)
            .for_each(|event| self.0.enqueue_event(event).expect("its threads are running"));
    }

    fn flush(&self) {
        wait(self.0.flush_and_wait()).expect("its threads are running");
    }

    fn forget(&self, worker: u32) {
        wait(self.0.remove_worker(worker.into()));
    }

    fn key(hash: u64) -> Self::Key {
        dynamo::LocalBlockHash(!hash)
    }

    fn lookup(&self, keys: &[Self::Key], _: u64, asked: &[u32], answer: &mut Answer) {
        answer.reset(asked);
        for (worker, overlap) in self.0.backend().find_matches(keys, false).scores {
            answer.report(worker.worker_id as u32, overlap);
        }
    }
}
