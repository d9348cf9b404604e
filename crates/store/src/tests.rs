mod absent;
mod backups;
mod headless;
mod losses;
mod model;
mod returns;
mod shortage;
mod tags;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use proptest::prelude::*;
use quillpath_catalog::Catalog;
use quillpath_core::ledger::Ledger;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{
    ChunkName, ChunkOffer, ChunkRead, ChunkWrite, Event, FetchId, FromStore, Label, ShortKey,
};
use quillpath_core::{BlockKey, Tenant};
use tempfile::tempdir;

use super::reader::{MAX_QUEUED_JOBS, Reply, UNREADABLE_FOR};
use super::segment::Segment;
use super::shard::{Settings, State};
use super::{Shard, disk_bytes};
use quillpath_node::uplink::Holder;

const RECORD_BYTES: usize = 80;
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Store(Arc<Shard>);

impl Drop for Store {
    fn drop(&mut self) {
        self.0.close();
    }
}

fn sized(blocks: u64) -> Settings {
    Settings {
        blocks,
        max_runs: usize::MAX,
        is_exact: true,
        purges_unowned: false,
        copies: crate::Copies::of(1),
    }
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_done() {
        assert!(started.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Store {
    fn try_open(data: &Path, settings: Settings) -> anyhow::Result<Self> {
        Shard::open(data, settings, &ModelSpec::light("m"), &mut <_>::default(), || ()).map(Self)
    }

    fn open(data: &Path, blocks: u64) -> Self {
        Self::try_open(data, sized(blocks)).unwrap()
    }

    /// The disk's threads do not run.
    fn unstarted(data: &Path, blocks: u64) -> Self {
        let (model, changed) = (ModelSpec::light("m"), Box::new(|| ()));
        Self(Shard::new(data, sized(blocks), &model, &mut <_>::default(), changed).unwrap())
    }

    fn purge(&self, tenant: &str) {
        let mut ledger = Ledger::default();
        ledger.purge(tenant);
        self.0.retire(&ledger.retired());
    }

    fn write_as(&self, keys: &[BlockKey], skip: usize, records: Vec<u8>) {
        self.0.write(
            ChunkWrite::new(Label::default(), keys, skip as u8, records.into()),
            Catalog::write,
        );
    }

    fn write(&self, keys: &[BlockKey]) {
        self.write_as(keys, 0, records(keys));
    }

    fn write_for(&self, tenant: &str, keys: &[BlockKey]) {
        self.0.write(ChunkWrite::new(label(tenant), keys, 0, records(keys).into()), Catalog::write);
    }

    fn read(&self, keys: &[BlockKey], skip: usize) -> Bytes {
        let (reply, answers) = replies();
        self.0.read(FetchId(1), vec![read(keys, skip)], &reply);
        match answers.recv_timeout(PATIENCE).unwrap() {
            FromStore::Records { records, .. } => records,
            other => panic!("unexpected {other:?}"),
        }
    }

    fn held(&self, keys: &[BlockKey]) -> usize {
        self.0.ranges(keys).first().map_or(0, |range| range.end)
    }

    fn settle(&self) {
        let is_busy = |state: &State| !state.pending.is_empty() || state.is_purging;
        wait_until(|| {
            self.0.wake_writer.notify_one();
            !is_busy(&self.0.state.lock())
        });
    }
}

/// A chunk's keys. Its first 20 are shared by the whole family.
fn chunk(family: u32, member: u32, blocks: usize) -> Vec<BlockKey> {
    let token = |at| if at < 20 * 16 { family } else { member };
    BlockKey([0; 16]).chain(&(0..blocks * 16).map(token).collect::<Vec<_>>()).collect()
}

fn read(keys: &[BlockKey], skip: usize) -> ChunkRead {
    ChunkRead { chunk: 0, name: ChunkName::Keys(ShortKey::of(keys)), skip: skip as u8 }
}

fn label(tenant: &str) -> Label {
    Label { owner: Some(Tenant::new(tenant).owner()), reused: false }
}

fn replies() -> (Reply, mpsc::Receiver<FromStore>) {
    let (sender, answers) = mpsc::channel();
    (Arc::new(move |answer| _ = sender.send(answer)), answers)
}

fn files(data: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(data).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    paths
}

fn size_on_disk(data: &Path) -> u64 {
    files(data).iter().flat_map(fs::metadata).map(|file| file.len()).sum()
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
        assert_eq!(store.0.snapshot().1, [Event::ChunksStored(vec![one[63].short_hash()])]);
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
    keys.chunks(64).for_each(|keys| store.write(keys));
    let offer = |keys| ChunkOffer::new(read(keys, 0).name, Label::default());
    store.0.offer_in_use(&keys.chunks(64).map(offer).collect::<Vec<_>>());
    store.write(&chunk(2, 1, 64));
    assert_eq!(store.held(&keys), 128);
}

#[test]
fn a_stuck_disk_delays_nothing_but_its_own_hits_and_the_queues_stay_bounded() {
    let dir = tempdir().unwrap();
    let (old, new) = (chunk(1, 1, 64), chunk(2, 1, 64));
    Store::open(dir.path(), 100_000).write(&old);
    let store = Store::unstarted(dir.path(), 100_000);
    let (stuck, (reply, answers)) = (store.0.open_disk().ok(), replies());
    for _ in 0..=MAX_QUEUED_JOBS {
        store.0.queue(FetchId(1), vec![store.0.find(&read(&old, 0))], &reply);
    }
    assert!(store.0.metrics.dropped_reads.get() > 0);
    assert!(store.read(&new, 0).is_empty());
    let large = Bytes::from(vec![1; 64 << 16]);
    for _ in 0..40 {
        store.0.write(ChunkWrite::new(Label::default(), &new, 0, large.clone()), Catalog::write);
    }
    assert!(store.0.metrics.dropped_busy.get() > 0);
    assert_eq!(store.read(&new, 0), large);
    store.0.start(stuck).unwrap();
    assert!((0..=MAX_QUEUED_JOBS).all(|_| answers.recv_timeout(PATIENCE).is_ok()));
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
                assert!(size_on_disk(dir.path()) <= disk_bytes(BLOCKS, &ModelSpec::light("m")));
            }
        }
        store.settle();
        let held = store.0.metrics.blocks.get() as u64;
        assert!((BLOCKS / scale as u64 * 9 / 10..=BLOCKS).contains(&held), "{held}");
        assert_eq!(store.0.metrics.disk_failures.get(), 0);
    }
}

#[test]
fn a_failed_write_loses_nothing_and_the_store_carries_on() {
    let dir = tempdir().unwrap();
    let chunks = [0, 1].map(|family| chunk(family, 0, 64));
    Store::open(dir.path(), 100_000).write(&chunks[0]);
    let store = Store::open(dir.path(), 100_000);
    std::os::unix::fs::symlink("no/such/folder", &store.0.folder.segment_files(1)[0]).unwrap();
    store.write(&chunks[1]);
    store.settle();
    assert_eq!(store.0.metrics.disk_failures.get(), 1);
    drop(store);
    let store = Store::open(dir.path(), 100_000);
    assert!(chunks.iter().all(|keys| store.read(keys, 0) == records(keys)));
}

#[test]
fn a_disk_that_others_fill_evicts_only_as_much_as_is_written() {
    let dir = tempdir().unwrap();
    let store = Store::unstarted(dir.path(), 1_000_000);
    let (mut disk, room) = (store.0.open_disk().unwrap(), store.0.room);
    let mut write = |families: std::ops::Range<u32>, free| {
        for family in families {
            store.write(&chunk(family, 0, 64));
            while store.0.step(&mut disk, free)? {}
        }
        anyhow::Ok(store.0.metrics.blocks.get() / 64)
    };
    assert_eq!(write(0..2_000, u64::MAX).unwrap(), 2_000);
    assert_eq!(write(2_000..2_001, 0).unwrap_err().to_string(), "the disk is full");
    assert!((0..=2_000).all(|family| store.held(&chunk(family, 0, 64)) == 64));
    assert!((1_800..2_100).contains(&write(2_001..3_000, room.least_free()).unwrap()));
    assert!(write(3_000..4_000, u64::MAX).unwrap() >= 2_800);
}

#[test]
fn a_crash_brings_back_few_of_the_evicted_blocks() {
    let dir = tempdir().unwrap();
    let store = Store::unstarted(dir.path(), 64_000);
    let mut disk = store.0.open_disk().unwrap();
    for family in 0..1_400 {
        // The oldest runs stay in use, so their segments are not simply deleted.
        (0..family).step_by(40).for_each(|old| _ = store.0.find(&read(&chunk(old, 0, 1), 0)));
        store.write(&chunk(family, 0, 64));
        while store.0.step(&mut disk, u64::MAX).unwrap() {}
    }
    drop((store, disk));
    assert!((64_000..68_000).contains(&Store::open(dir.path(), 64_000).0.metrics.blocks.get()));
}

#[test]
fn a_read_that_fails_loses_its_run_only_if_the_error_lasts() {
    let dir = tempdir().unwrap();
    let (store, keys) = (Store::open(dir.path(), 1_000), chunk(0, 0, 64));
    store.write(&keys);
    store.settle();
    // Every read at an offset in a pipe fails.
    let (pipe, mode) = (&store.0.folder.segment_files(9)[0], rustix::fs::Mode::RWXU);
    rustix::fs::mkfifoat(rustix::fs::CWD, pipe, mode).unwrap();
    let mut other = Segment::open(&store.0.folder, 9, |_, _| ()).unwrap().records;
    let mut swap = || std::mem::swap(store.0.state.lock().files.get_mut(&0).unwrap(), &mut other);
    swap();
    assert!(store.read(&keys, 0).is_empty() && store.read(&keys, 0).is_empty());
    swap();
    assert_eq!(store.read(&keys, 0), records(&keys));
    assert!(store.0.state.lock().unreadable.is_empty());
    swap();
    // The timer also ends if nobody asks while the disk is sound.
    assert!(store.read(&keys, 0).is_empty());
    swap();
    wait_until(|| store.0.state.lock().unreadable.is_empty());
    swap();
    assert!(store.read(&keys, 0).is_empty() && store.held(&keys) == 64);
    store.0.state.lock().unreadable.values_mut().for_each(|since| *since -= UNREADABLE_FOR);
    assert!(store.read(&keys, 0).is_empty() && store.held(&keys) == 0);
}

#[test]
fn a_segment_that_cannot_be_opened_costs_no_other_and_is_taken_back() {
    for (segment, file, held) in [(0, 0, [0, 0, 64]), (2, 1, [64, 64, 0])] {
        let dir = tempdir().unwrap();
        // Each has a segment of its own, and the second hangs from the first.
        let chunks = [chunk(0, 0, 64), chunk(0, 1, 64), chunk(1, 0, 64)];
        for (keys, skip) in chunks.iter().zip([0, 20, 0]) {
            Store::open(dir.path(), 1_000).write_as(keys, skip, records(&keys[skip..]));
        }
        let path = Store::open(dir.path(), 1_000).0.folder.segment_files(segment)[file].clone();
        let (aside, later) = (dir.path().join("aside"), chunk(2, 0, 64));
        fs::rename(&path, &aside).and_then(|()| fs::create_dir(&path)).unwrap();
        Store::open(dir.path(), 1_000).write(&later);

        let store = Store::open(dir.path(), 1_000);
        assert_eq!(chunks.each_ref().map(|keys| store.held(keys)), held);
        // A link replaces the folder in one step, where a missing file would be made anew.
        let link = dir.path().join("link");
        std::os::unix::fs::symlink(&aside, &link).unwrap();
        let (cwd, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        rustix::fs::renameat_with(cwd, &link, cwd, &path, exchange).unwrap();
        let all = || chunks.iter().chain([&later]);
        wait_until(|| all().all(|keys| store.held(keys) == 64));
        assert!(all().all(|keys| store.read(keys, 0) == records(keys)));
    }
}

#[test]
fn runs_outlast_the_loss_of_their_heads_under_a_running_store() {
    let dir = tempdir().unwrap();
    let (store, mut kept) = (Store::open(dir.path(), 6_400), Vec::new());
    let [first, heads] = store.0.folder.segment_files(0);
    wait_until(|| {
        // One run in twenty stays in use, so no segment empties by itself.
        let family = 20 * kept.len() as u32;
        (family..family + 20).for_each(|family| store.write(&chunk(family, 0, 64)));
        kept.push(chunk(family, 0, 64));
        store.settle();
        assert!(kept.iter().all(|keys| store.read(keys, 0) == records(keys)));
        _ = fs::remove_file(&heads);
        wait_until(|| store.0.state.lock().takes_writes);
        !first.exists()
    });
    drop(store);
    assert_eq!(Store::open(dir.path(), 6_400).read(&kept[0], 0), records(&kept[0]));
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
    assert_eq!(store.0.metrics.blocks.get(), 640);
    while store.0.update(|state| state.catalog.shrink()) {}
    let held = (0..10).filter(|family| store.held(&chunk(*family, 0, 64)) > 0);
    assert_eq!(held.collect::<Vec<_>>(), [8, 9]);
}

#[test]
fn unusable_folders_and_sizes_are_refused_by_name() {
    let dir = tempdir().unwrap();
    let refusal = |blocks| Store::try_open(dir.path(), sized(blocks)).err().unwrap().to_string();
    assert!(refusal(u64::MAX).contains("--store-blocks cannot fit"));
    fs::write(dir.path().join("blocks-v3.log"), "").unwrap();
    assert!(refusal(100).contains("holds blocks-v3.log"));
    fs::remove_file(dir.path().join("blocks-v3.log")).unwrap();
    let _first = Store::open(dir.path(), 100);
    assert!(refusal(100).contains("another store is using"));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_damaged_file_opens_serves_only_right_records_and_heals(
        flips in prop::collection::vec((any::<usize>(), 1..=255_u8), 0..40),
        which in 0..2_usize,
        cut in prop::option::weighted(0.2, any::<usize>()),
    ) {
        let dir = tempdir().unwrap();
        let chunks: Vec<_> = (0..60).map(|n| chunk(n / 3, n, 64)).collect();
        let store = Store::open(dir.path(), 10_000);
        chunks.iter().for_each(|keys| store.write(keys));
        drop(store);
        let path = files(dir.path()).swap_remove(which);
        let mut file = fs::read(&path).unwrap();
        let size = file.len();
        for (at, bits) in flips {
            file[at % size] ^= bits;
        }
        file.truncate(cut.map_or(size, |cut| cut % size));
        fs::write(&path, file).unwrap();

        let store = Store::open(dir.path(), 10_000);
        for keys in &chunks {
            let read = store.read(keys, 0);
            prop_assert!(records(keys).starts_with(&read));
            prop_assert!(store.held(keys) <= read.len() / RECORD_BYTES);
        }
        chunks.iter().for_each(|keys| store.write(keys));
        drop(store);
        let store = Store::open(dir.path(), 10_000);
        prop_assert!(chunks.iter().all(|keys| store.read(keys, 0) == records(keys)));
    }
}

#[test]
fn runs_that_stay_in_use_are_moved_whole_and_cheaply_and_outlast_a_restart() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path(), 64_000);
    let (mut random, mut kept) = (fastrand::Rng::with_seed(1), Vec::new());
    for family in 0..6_000 {
        let keys = chunk(family, 0, 64);
        store.write(&keys);
        // Runs die at random, which leaves no segment empty by itself.
        kept.push(keys);
        if kept.len() > 900 {
            let keys = kept.swap_remove(random.usize(..900));
            store.0.update(|it| {
                it.catalog.read(&read(&keys, 0)).pop().map(|e| it.catalog.discard(e.run))
            });
        }
        if family % 50 == 0 {
            store.settle();
        }
    }
    store.settle();
    let (new, moved) = (store.0.metrics.new_bytes.get(), store.0.metrics.moved_bytes.get());
    assert!(moved > 0 && new + moved < 2 * 6_000 * 64 * RECORD_BYTES as u64, "{new} {moved}");
    drop(store);
    let store = Store::open(dir.path(), 64_000);
    assert_eq!(store.0.metrics.blocks.get(), 900 * 64);
    assert!(kept.iter().all(|keys| store.read(keys, 0) == records(keys)));
}

#[test]
fn a_purge_wipes_its_tenant_from_disk_and_no_other_even_after_a_restart() {
    for (purges_unowned, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let dir = tempdir().unwrap();
        let settings = Settings { purges_unowned, ..sized(5 * 64) };
        let open = || Store::try_open(dir.path(), settings).unwrap();
        let chunks = [0, 1, 2, 3, 4, 5].map(|family| chunk(family, 0, 64));
        let [evicted, purged, named_purged, unowned, named_other, other] = &chunks;
        let mut store = open();
        store.write_for("acme", evicted);
        store.write_for("acme", purged);
        store.settle();
        store.0.update(|state| state.catalog.evict(1));
        [named_purged, unowned, named_other].into_iter().for_each(|keys| store.write(keys));
        store.write_for("globex", other);
        store.settle();
        for (tenant, keys) in [("acme", named_purged), ("globex", named_other)] {
            store.0.offer_in_use(&[ChunkOffer::new(read(keys, 0).name, label(tenant))]);
        }
        if restarts {
            drop(store);
            store = open();
        }
        let on_disk = || {
            let bytes: Vec<u8> = files(dir.path()).iter().flat_map(fs::read).flatten().collect();
            let has = |part: &[u8]| memchr::memmem::find(&bytes, part).is_some();
            chunks.each_ref().map(|keys| has(&keys[30].0) || has(&keys[0].0[8..]))
        };
        assert_eq!(on_disk(), [true; 6]);

        store.purge("acme");
        store.write_for("acme", evicted);
        store.settle();
        let kept = [false, false, false, !purges_unowned, true, true];
        assert_eq!(chunks.each_ref().map(|keys| store.held(keys) == 64), kept);
        assert_eq!(on_disk(), kept);
        drop(store);
        let store = open();
        assert_eq!(chunks.each_ref().map(|keys| store.read(keys, 0) == records(keys)), kept);
    }
}
