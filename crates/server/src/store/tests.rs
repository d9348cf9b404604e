use std::fs;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use proptest::prelude::*;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{ChunkPart, Event, FetchId, FromStore, ToStore};
use quillpath_core::{BlockKey, Span};
use tempfile::tempdir;

use super::{Reply, Shard, disk_bytes};
use crate::uplink::Holder;

const RECORD_BYTES: usize = 80;
const PATIENCE: Duration = Duration::from_secs(30);

struct Store(Arc<Shard>);

impl Drop for Store {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Store {
    fn try_open(data: &Path, blocks: u64) -> anyhow::Result<Self> {
        Shard::open(data, blocks, &ModelSpec::light("m"), &mut <_>::default(), || ()).map(Self)
    }

    fn open(data: &Path, blocks: u64) -> Self {
        Self::try_open(data, blocks).unwrap()
    }

    fn ask(&self, message: ToStore) -> mpsc::Receiver<FromStore> {
        let (sender, answers) = mpsc::channel();
        let reply: Reply = Arc::new(move |answer| _ = sender.send(answer));
        self.0.handle(message, &reply);
        answers
    }

    fn write_as(&self, keys: &[BlockKey], skip: usize, records: Vec<u8>) {
        self.ask(ToStore::Write(vec![(part(keys, skip), records.into())]));
    }

    fn write(&self, keys: &[BlockKey]) {
        self.write_as(keys, 0, records(keys));
    }

    fn ask_to_read(&self, keys: &[BlockKey], skip: usize) -> mpsc::Receiver<FromStore> {
        self.ask(ToStore::Read { id: FetchId(1), parts: vec![part(keys, skip)] })
    }

    fn read(&self, keys: &[BlockKey], skip: usize) -> Bytes {
        match self.ask_to_read(keys, skip).recv_timeout(PATIENCE).unwrap() {
            FromStore::Records { records, .. } => records,
            other => panic!("unexpected {other:?}"),
        }
    }

    fn held(&self, keys: &[BlockKey]) -> usize {
        self.0.ranges(keys).first().map_or(0, |range| range.end)
    }

    fn settle(&self) {
        let started = Instant::now();
        while !self.0.state.lock().pending.is_empty() {
            assert!(started.elapsed() < PATIENCE);
            self.0.wake_writer.notify_one();
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// A chunk's keys. Its first 20 are shared by the whole family.
fn chunk(family: u32, member: u32, blocks: usize) -> Vec<BlockKey> {
    let token = |at| if at < 20 * 16 { family } else { member };
    BlockKey([0; 16]).chain(&(0..blocks * 16).map(token).collect::<Vec<_>>()).collect()
}

fn part(keys: &[BlockKey], skip: usize) -> ChunkPart {
    ChunkPart { span: Span { chunk: 0, keys: keys.to_vec() }, skip: skip as u8 }
}

fn records(keys: &[BlockKey]) -> Vec<u8> {
    keys.iter().flat_map(|key| key.0.repeat(RECORD_BYTES / 16)).collect()
}

#[test]
fn reads_are_exact_from_memory_from_disk_and_after_a_restart() {
    let dir = tempdir().unwrap();
    let (one, other, third) = (chunk(1, 1, 64), chunk(1, 2, 50), chunk(1, 3, 64));
    let check = |store: &Store| {
        assert_eq!(store.read(&one, 0), records(&one));
        assert_eq!(store.read(&other, 7), records(&other[7..]));
        assert_eq!(store.read(&other[..40], 30), records(&other[30..40]));
        assert_eq!(store.read(&third, 0), records(&third[..20]));
        assert!(store.read(&third, 20).is_empty() && store.read(&chunk(2, 1, 64), 0).is_empty());
        assert_eq!(store.0.snapshot().1, [Event::ChunksStored(vec![one[63].hint()])]);
    };
    let store = Store::open(dir.path(), 1_000);
    store.write(&one);
    store.write_as(&other, 20, records(&other[20..]));
    store.write_as(&third, 21, records(&third[21..]));
    check(&store);
    store.settle();
    check(&store);
    drop(store);
    check(&Store::open(dir.path(), 1_000));
}

#[test]
fn a_second_write_heals_wrong_records() {
    let dir = tempdir().unwrap();
    let keys = chunk(1, 1, 64);
    let store = Store::open(dir.path(), 1_000);
    store.write_as(&keys[..30], 0, [records(&keys[..10]), vec![7; 20 * RECORD_BYTES]].concat());
    store.settle();
    store.write_as(&keys, 10, records(&keys[10..]));
    assert_eq!(store.read(&keys, 0), records(&keys));
    drop(store);
    assert_eq!(Store::open(dir.path(), 1_000).read(&keys, 0), records(&keys));
}

#[test]
fn a_prompts_later_chunks_are_evicted_first() {
    let dir = tempdir().unwrap();
    let keys = chunk(1, 1, 192);
    let store = Store::open(dir.path(), 192);
    let parts = keys.chunks(64).map(|keys| (part(keys, 0), records(keys).into()));
    store.ask(ToStore::Write(parts.collect()));
    store.write(&chunk(2, 1, 64));
    assert_eq!(store.held(&keys), 128);
}

#[test]
fn a_stuck_disk_delays_nothing_but_its_own_hits_and_the_queues_stay_bounded() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path(), 100_000);
    let (old, new) = (chunk(1, 1, 64), chunk(2, 1, 64));
    store.write(&old);
    store.settle();
    let stuck = store.0.disk.write();
    let waiting: Vec<_> = (0..5_000).map(|_| store.ask_to_read(&old, 0)).collect();
    assert!(store.0.metrics.dropped_reads.get() > 0);
    assert!(store.read(&new, 0).is_empty());
    let large = Bytes::from(vec![1; 64 << 16]);
    for _ in 0..40 {
        store.ask(ToStore::Write(vec![(part(&new, 0), large.clone())]));
    }
    assert!(store.0.metrics.dropped_busy.get() > 0);
    assert_eq!(store.read(&new, 0), large);
    drop(stuck);
    assert!(waiting.iter().all(|answers| answers.recv_timeout(PATIENCE).is_ok()));
}

#[test]
fn the_disk_stays_bounded_through_turnovers_even_with_records_of_a_larger_profile() {
    const BLOCKS: u64 = 50_000;
    for scale in [1, 4] {
        let dir = tempdir().unwrap();
        let store = Store::open(dir.path(), BLOCKS);
        let mut random = fastrand::Rng::with_seed(1);
        for family in 0..15_000 {
            let keys = chunk(family, 0, random.usize(1..=64));
            store.write_as(&keys, 0, records(&keys).repeat(scale));
            if family % 300 == 0 {
                store.settle();
                let files = store.0.folder.file_bytes();
                assert!(files <= disk_bytes(BLOCKS, &ModelSpec::light("m")));
                assert!(fs::metadata(store.0.folder.database()).unwrap().len() < 12 << 20);
            }
        }
        store.settle();
        let held = store.0.metrics.blocks.get() as u64;
        assert!((BLOCKS / scale as u64 * 9 / 10..=BLOCKS).contains(&held), "{held}");
        assert_eq!(store.0.metrics.disk_failures.get(), 0);
    }
}

#[test]
fn a_full_disk_withdraws_everything_and_the_store_carries_on() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path(), 100_000);
    let stuck = store.0.disk.write();
    stuck.as_ref().unwrap().forbid_growth();
    (0..20).for_each(|family| store.write(&chunk(family, 0, 64)));
    drop(stuck);
    let started = Instant::now();
    while store.0.take_events() != [Event::Cleared] || store.held(&chunk(0, 0, 64)) > 0 {
        assert!(started.elapsed() < PATIENCE);
        std::thread::yield_now();
    }
    let keys = chunk(99, 0, 64);
    while store.held(&keys) == 0 {
        assert!(started.elapsed() < PATIENCE);
        store.write(&keys);
    }
    store.settle();
    assert_eq!(store.read(&keys, 0), records(&keys));
}

#[test]
fn a_draining_store_announces_nothing() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path(), 1_000);
    store.write(&chunk(1, 1, 64));
    let shard = store.0.clone();
    drop(store);
    assert_eq!(shard.take_events(), [Event::Cleared]);
    assert_eq!(shard.snapshot().1, []);
}

#[test]
fn empty_and_oversized_records_are_dropped_and_counted() {
    let dir = tempdir().unwrap();
    let (store, keys) = (Store::open(dir.path(), 1_000), chunk(1, 1, 1));
    store.write_as(&keys, 0, Vec::new());
    store.write_as(&keys, 0, vec![0; 65_537]);
    assert_eq!((store.held(&keys), store.0.metrics.dropped_malformed.get()), (0, 2));
}

#[test]
fn a_smaller_size_after_a_restart_keeps_the_newest_blocks() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path(), 1_000);
    (0..10).for_each(|family| store.write(&chunk(family, 0, 64)));
    drop(store);
    let store = Store::open(dir.path(), 128);
    let held = (0..10).filter(|family| store.held(&chunk(*family, 0, 64)) > 0);
    assert_eq!(held.collect::<Vec<_>>(), [8, 9]);
}

#[test]
fn unusable_folders_and_sizes_are_refused_by_name() {
    let dir = tempdir().unwrap();
    let refusal = |blocks| Store::try_open(dir.path(), blocks).err().unwrap().to_string();
    assert!(refusal(u64::MAX).contains("--store-blocks cannot fit"));
    fs::write(dir.path().join("blocks-v2.sqlite"), "").unwrap();
    assert!(refusal(100).contains("holds blocks-v2.sqlite"));
    fs::remove_file(dir.path().join("blocks-v2.sqlite")).unwrap();
    let _first = Store::open(dir.path(), 100);
    assert!(refusal(100).contains("another store is using"));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Offsets lean towards the starts of pages, where SQLite keeps its structure.
    #[test]
    fn a_damaged_file_opens_serves_only_right_records_and_heals(
        flips in prop::collection::vec((0..32_usize, prop_oneof![0..120_usize, 0..16_384_usize], 1..=255_u8), 0..40),
        cut in prop::option::weighted(0.2, any::<usize>()),
    ) {
        let dir = tempdir().unwrap();
        let chunks: Vec<_> = (0..60).map(|n| chunk(n / 3, n, 64)).collect();
        let store = Store::open(dir.path(), 10_000);
        chunks.iter().for_each(|keys| store.write(keys));
        let path = store.0.folder.database();
        drop(store);
        let mut file = fs::read(&path).unwrap();
        let size = file.len();
        for (page, at, bits) in flips {
            file[(page * 16_384 + at) % size] ^= bits;
        }
        file.truncate(cut.map_or(size, |cut| cut % size));
        fs::write(&path, file).unwrap();

        let store = Store::open(dir.path(), 10_000);
        for keys in &chunks {
            let read = store.read(keys, 0);
            prop_assert!(records(keys).starts_with(&read));
            prop_assert!(store.held(keys) <= read.len() / RECORD_BYTES);
        }
        // Damage that a write runs into costs the data, so healing may take several rounds.
        let healed = (0..5).any(|_| {
            chunks.iter().for_each(|keys| store.write(keys));
            store.settle();
            chunks.iter().all(|keys| store.read(keys, 0) == records(keys)) || {
                std::thread::sleep(Duration::from_millis(200));
                false
            }
        });
        prop_assert!(healed);
    }
}
