use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::*;
use quillpath_core::wire::{
    ChunkName, ChunkOffer, ChunkRead, ChunkWrite, Event, FetchId, Keying, Label, SecretId,
    ShortKey, ToStore,
};
use quillpath_core::{BlockKey, CHUNK_BLOCKS, ShortHash, Tenant};

/// With every use counting as a second one, eviction is plainly least recently used first.
const REUSED: Label = Label { owner: None, reused: true };

/// A chain of keys that takes one branch every 16 blocks.
fn chain(branches: &[u32], blocks: usize) -> Vec<BlockKey> {
    let tokens: Vec<u32> = (0..blocks * 16).map(|at| branches[at / 256 % branches.len()]).collect();
    BlockKey([0; 16]).chain(&tokens).collect()
}

fn write(keys: &[BlockKey], skip: usize, bytes: usize) -> ChunkWrite {
    ChunkWrite::new(REUSED, keys, skip as u8, vec![0; bytes].into())
}

fn read(keys: &[BlockKey], skip: usize) -> ChunkRead {
    ChunkRead { chunk: 0, name: ChunkName::Keys(ShortKey::of(keys)), skip: skip as u8 }
}

fn restored(size: u64, heads: impl IntoIterator<Item = Head>) -> Catalog {
    let mut restore = Restore::new(size);
    (0..).zip(heads).for_each(|(offset, head)| restore.add(head, Place { segment: 0, offset }));
    restore.finish()
}

fn held(catalog: &Catalog, keys: &[BlockKey]) -> usize {
    catalog.ranges(keys).first().map_or(0, |range| range.end)
}

fn fold(chunk_hashes: &mut BTreeSet<ShortHash>, events: Vec<Event>) {
    for event in events {
        match event {
            Event::ChunksStored(new) => {
                assert!(new.into_iter().all(|chunk_hash| chunk_hashes.insert(chunk_hash)))
            }
            Event::ChunksEvicted(old) => {
                assert!(old.iter().all(|chunk_hash| chunk_hashes.remove(chunk_hash)))
            }
            other => panic!("unexpected {other:?}"),
        }
    }
}

/// Keeps each run's whole path and time of last use, and searches them all every time.
#[derive(Default)]
struct Naive {
    runs: BTreeMap<RunId, NaiveRun>,
    clock: u64,
}

struct NaiveRun {
    path: Vec<BlockKey>,
    start: usize,
    used: u64,
}

impl Naive {
    fn holder(&self, key: &BlockKey) -> Option<RunId> {
        self.runs.iter().find(|(_, run)| run.path[run.start..].contains(key)).map(|(id, _)| *id)
    }

    fn held(&self, keys: &[BlockKey]) -> usize {
        keys.iter().take_while(|key| self.holder(key).is_some()).count()
    }

    fn touch(&mut self, keys: &[BlockKey]) {
        for key in keys[..self.held(keys)].iter().rev() {
            self.clock += 1;
            let id = self.holder(key).unwrap();
            self.runs.get_mut(&id).unwrap().used = self.clock;
        }
    }

    fn blocks(&self) -> u64 {
        self.runs.values().map(|run| (run.path.len() - run.start) as u64).sum()
    }

    fn keys_of(&self, extracts: &[Extract]) -> Vec<BlockKey> {
        let keys = |extract: &Extract| {
            let run = &self.runs[&extract.run.id];
            run.path[run.start..][extract.blocks.clone()].to_vec()
        };
        extracts.iter().flat_map(keys).collect()
    }

    fn chunk_hashes(&self) -> BTreeSet<ShortHash> {
        self.runs.values().flat_map(|run| BlockKey::chunk_hashes(&run.path)).collect()
    }
}

proptest! {
    #[test]
    fn the_catalog_equals_a_naive_one_and_survives_a_restart(
        capacity in 64..500_u64,
        steps in prop::collection::vec(
            (0..8_u8, prop::array::uniform4(0..2_u32), 1..100_usize, -64..64_isize), 1..80),
    ) {
        let (mut catalog, mut naive) = (Catalog::new(capacity), Naive::default());
        let (mut announced, mut disk) = (BTreeSet::new(), BTreeMap::new());
        for (action, branches, blocks, skip) in steps {
            let keys = chain(&branches, blocks.min(CHUNK_BLOCKS));
            let skip = skip.max(0) as usize % keys.len();
            let (read, write, held) = (read(&keys, skip), write(&keys, skip, 0), naive.held(&keys));
            let wanted = &keys[skip..held.max(skip)];
            match action {
                0 => {
                    let offer = ChunkOffer::new(read.name, REUSED);
                    prop_assert_eq!(catalog.offer(&[offer]), [held as u8]);
                    naive.touch(&keys);
                }
                1 | 2 => {
                    let extracts = catalog.read(&read);
                    let name = ChunkName::Last(keys[keys.len() - 1].short_hash());
                    let is_an_end = naive.runs.values().any(|run| run.path == keys);
                    let by_last = catalog.read(&ChunkRead { name, ..read });
                    prop_assert_eq!(&by_last[..], if is_an_end { &extracts[..] } else { &[] });
                    prop_assert_eq!(naive.keys_of(&extracts), wanted);
                    naive.touch(&keys);
                    if let (2, Some(lost)) = (action, extracts.first()) {
                        let run = &naive.runs[&lost.run.id];
                        let first = run.path[run.start];
                        naive.runs.retain(|_, run| !run.path.contains(&first));
                        prop_assert!(catalog.discard(lost.run) && !catalog.discard(lost.run));
                    }
                }
                _ if held < skip => {
                    let rejected = catalog.write(&write).unwrap_err();
                    prop_assert_eq!(rejected, Rejected::Detached { held: held as u8 });
                }
                _ => {
                    let written = catalog.write(&write).unwrap();
                    prop_assert_eq!(naive.keys_of(&written.replaced), wanted);
                    prop_assert_eq!(written.added.is_some(), held < keys.len() && {
                        let id = written.added.map_or(RunId(u64::MAX), |run| run.id);
                        naive.runs.insert(id, NaiveRun { path: keys.clone(), start: held, used: 0 });
                        naive.touch(&keys);
                        while naive.blocks() > capacity {
                            let oldest = naive.runs.values().map(|run| run.used).min();
                            naive.runs.retain(|_, run| Some(run.used) != oldest);
                        }
                        naive.runs.contains_key(&id)
                    });
                    naive.touch(&keys);
                    disk.extend(written.added.map(|run| (run.id, catalog.head(run).unwrap())));
                }
            }
            for run in catalog.take_removed() {
                disk.remove(&run.id);
            }
            fold(&mut announced, catalog.take_events());
            prop_assert!(disk.keys().eq(naive.runs.keys()));
            prop_assert_eq!(catalog.blocks(), naive.blocks());
            prop_assert_eq!(&announced, &naive.chunk_hashes());
        }
        // A crash while runs are being moved leaves two copies of them.
        let restarted = restored(capacity, disk.values().rev().chain(disk.values()).cloned());
        let mut snapshot = BTreeSet::new();
        fold(&mut snapshot, restarted.snapshot());
        prop_assert_eq!(snapshot, announced);
        for run in naive.runs.values() {
            prop_assert_eq!(held(&restarted, &run.path), run.path.len());
        }
    }

    #[test]
    fn damaged_heads_never_break_the_catalog(
        damage in prop::collection::vec((any::<usize>(), any::<u8>(), 0..4_usize), 12),
        // The larger never fills, so there every chunk must be whole.
        capacity in prop::sample::select(&[200, 10_000_u64][..]),
    ) {
        let mut before = Catalog::new(1_000);
        let chains = (0..12).map(|n| chain(&[n / 8, n / 4, n / 2, n], CHUNK_BLOCKS));
        let mut found = Vec::new();
        for (keys, (at, byte, how)) in chains.clone().zip(damage) {
            let run = before.write(&write(&keys, 0, 0)).unwrap().added.unwrap();
            let mut bytes = postcard::to_stdvec(&before.head(run).unwrap()).unwrap();
            let at = at % bytes.len();
            match how {
                0 => bytes[at] = byte,
                1 => bytes.truncate(at),
                2 => bytes.resize(bytes.len() + at, byte),
                _ => {}
            }
            found.extend(postcard::from_bytes::<Head>(&bytes).ok());
        }
        let mut after = restored(capacity, found);
        while after.shrink() {}
        for keys in chains {
            after.write(&write(&keys, 0, 0)).unwrap();
            // The new run may give way only to its own ancestors, when they fill the catalog.
            let missing = (CHUNK_BLOCKS - held(&after, &keys)) as u64;
            let only_ancestors = after.read(&read(&keys, 0)).len() == after.runs();
            prop_assert!(missing == 0 || only_ancestors && after.blocks() + missing > capacity);
        }
        after.evict(u64::MAX);
        prop_assert_eq!((after.blocks(), after.runs()), (0, 0));
    }
}

#[test]
fn fifty_thousand_prompts_may_part_at_one_block() {
    let shared = chain(&[0], 23);
    let prompt = |n| [&shared[..], &[shared[22].child(&[n; 16])]].concat();
    let mut catalog = Catalog::new(1 << 20);
    for n in 0..50_000 {
        catalog.write(&write(&prompt(n), 0, 0)).unwrap();
    }
    assert_eq!(catalog.blocks(), 50_023);
    assert!((0..50_000).all(|n| held(&catalog, &prompt(n)) == 24));
    assert_eq!(held(&catalog, &prompt(50_000)), 23);
}

#[test]
fn ranges_join_across_chunks_and_show_holes() {
    let keys = chain(&[1], 300);
    let mut catalog = Catalog::new(1_000);
    for blocks in [64..128, 128..150, 256..300] {
        catalog.write(&write(&keys[blocks], 0, 0)).unwrap();
    }
    assert_eq!(catalog.ranges(&keys), [64..150, 256..300]);
}

#[test]
fn records_of_another_size_replace_the_run() {
    let keys = chain(&[1], 10);
    let mut catalog = Catalog::new(1_000);
    catalog.write(&write(&keys, 0, 800)).unwrap();
    assert!(catalog.write(&write(&keys[..5], 0, 5 * 272)).unwrap().replaced.is_empty());
    assert_eq!(catalog.read(&read(&keys, 0))[0].bytes(), 0..5 * 272);
}

#[test]
fn malformed_writes_are_rejected() {
    let keys = chain(&[1], 65);
    for (blocks, skip, bytes) in [(0, 0, 0), (65, 0, 65), (3, 3, 0), (3, 9, 80), (3, 0, 80)] {
        let result = Catalog::new(100).write(&ChunkWrite {
            keys: ShortKey::of(&keys[..blocks]),
            ..write(&keys, skip, bytes)
        });
        assert_eq!(result.unwrap_err(), Rejected::Malformed);
    }
}

/// Writes chunks of ten blocks, each named by a number, for a tenant.
fn fill(catalog: &mut Catalog, tenant: &str, reused: bool, chunks: std::ops::Range<u32>) {
    let label = Label { owner: Some(Tenant::new(tenant).owner()), reused };
    for n in chunks {
        catalog.write(&ChunkWrite { label, ..write(&chain(&[n], 10), 0, 0) }).unwrap();
    }
}

fn count_held(catalog: &Catalog, chunks: std::ops::Range<u32>) -> usize {
    chunks.filter(|&n| held(catalog, &chain(&[n], 10)) == 10).count()
}

#[test]
fn no_flood_takes_another_tenants_share_until_that_has_left() {
    for (flood_is_reused, share) in [(false, 100), (true, 50)] {
        let mut catalog = Catalog::new(3_000);
        fill(&mut catalog, "small", false, 0..40);
        fill(&mut catalog, "large", false, 100..360);
        fill(&mut catalog, "flood", flood_is_reused, 1_000..4_000);
        assert_eq!(count_held(&catalog, 0..40), 40);
        assert!((99..=100).contains(&count_held(&catalog, 100..360)));

        (0..2).for_each(|_| catalog.hour_passed());
        fill(&mut catalog, "flood", flood_is_reused, 5_000..8_000);
        assert_eq!(count_held(&catalog, 0..40), 40);
        assert!((share - 1..=share).contains(&count_held(&catalog, 100..360)));

        (0..24).for_each(|_| catalog.hour_passed());
        fill(&mut catalog, "flood", flood_is_reused, 4_000..4_300);
        assert_eq!(count_held(&catalog, 4_000..4_300), 300);
    }
}

#[test]
fn idle_tenants_give_way_to_one_that_misses_its_blocks() {
    for (tenants, contexts) in [(290, 20), (290, 240), (2, 270)] {
        let mut catalog = Catalog::new(3_000);
        (0..290).for_each(|n| fill(&mut catalog, &format!("t{}", n % tenants), false, n..n + 1));
        (0..3).for_each(|_| fill(&mut catalog, "active", false, 1_000..1_000 + contexts));
        let held = count_held(&catalog, 1_000..1_000 + contexts) as u32;
        assert!(held >= contexts * 9 / 10, "{held} of {contexts} beside {tenants}");
    }
}

#[test]
fn a_tenant_in_use_keeps_its_share_against_one_that_misses() {
    let mut catalog = Catalog::new(3_000);
    for n in 0..4_000 {
        if n % 200 == 0 {
            fill(&mut catalog, "small", false, n / 200..n / 200 + 1);
        }
        fill(&mut catalog, "loop", false, 1_000 + n % 400..1_001 + n % 400);
    }
    assert_eq!(count_held(&catalog, 0..20), 20);
}

#[test]
fn short_prompts_are_evicted_before_they_outgrow_the_memory() {
    let mut catalog = Catalog::new(40_000);
    (0..40_000).for_each(|n| _ = catalog.write(&write(&chain(&[n], 1), 0, 0)).unwrap());
    assert!((10_000..20_000).contains(&catalog.runs()));
}

/// Another store sends chunks of ten blocks.
fn lend(catalog: &mut Catalog, chunks: std::ops::Range<u32>) {
    chunks.for_each(|n| _ = catalog.write_provisional(&write(&chain(&[n], 10), 0, 0)));
}

#[test]
fn provisional_runs_displace_nothing_and_go_first() {
    let mut catalog = Catalog::new(1_000);
    fill(&mut catalog, "acme", false, 0..90);
    lend(&mut catalog, 100..200);
    assert_eq!([0..90, 100..120, 120..200].map(|it| count_held(&catalog, it)), [90, 20, 0]);
    fill(&mut catalog, "acme", false, 90..100);
    assert_eq!([0..100, 100..110, 110..120].map(|it| count_held(&catalog, it)), [100, 10, 0]);
    catalog.evict(u64::MAX);
    assert_eq!((count_held(&catalog, 0..100), catalog.blocks()), (100, 1_000));
}

#[test]
fn a_full_store_evicts_none_of_its_own_blocks_while_it_has_provisional_ones() {
    let mut catalog = Catalog::new(1_000);
    catalog.release_excess();
    fill(&mut catalog, "acme", false, 0..100);
    lend(&mut catalog, 200..210);
    fill(&mut catalog, "acme", false, 100..106);
    assert_eq!([0..106, 200..204, 204..210].map(|it| count_held(&catalog, it)), [106, 4, 0]);
    fill(&mut catalog, "acme", false, 106..110);
    assert_eq!((catalog.evicted_blocks(), catalog.provisional_blocks()), (0, 0));
    fill(&mut catalog, "acme", false, 110..120);
    assert_eq!((catalog.blocks(), catalog.capacity()), (1_000, 1_000));
}

#[test]
fn a_provisional_file_goes_first_even_behind_other_copies() {
    let mut catalog = Catalog::new(1_000_000);
    for (number, arrival) in [(0, crate::Arrival::FromWorker), (1, crate::Arrival::Provisional)] {
        let file = Filed { number: number.into(), bytes: 100 };
        catalog.write_filed(&write(&chain(&[number], 1), 0, 0), file, arrival).unwrap();
    }
    lend(&mut catalog, 10..11);
    catalog.evict_file();
    assert_eq!([0, 1].map(|it| held(&catalog, &chain(&[it], 1))), [1, 0]);
}

#[test]
fn a_move_takes_only_free_room_and_a_removal_the_place_of_the_coldest() {
    let mut catalog = Catalog::new(1_000);
    fill(&mut catalog, "acme", false, 0..99);
    lend(&mut catalog, 100..111);
    let offer = |n| ChunkOffer::new(read(&chain(&[n], 10), 0).name, REUSED);
    assert_eq!(catalog.keep(&[0, 109, 110, 111].map(offer)), [10, 0, 10, 0]);
    assert_eq!((catalog.provisional_blocks(), count_held(&catalog, 0..99)), (90, 99));
    while catalog.adopt() {}
    assert_eq!([1..10, 0..111].map(|it| count_held(&catalog, it)), [0, 100]);
}

#[test]
fn what_a_restart_finds_beyond_the_size_gives_way_only_to_new_blocks() {
    let mut before = Catalog::new(1_000);
    fill(&mut before, "acme", false, 0..100);
    lend(&mut before, 100..110);
    let heads = || before.list(0..before.slots()).filter_map(|it| before.head(it.run));
    assert!(restored(900, heads()).release_excess());

    let mut after = restored(1_000, heads());
    assert!(!after.release_excess());
    assert_eq!(count_held(&after, 0..110), 110);
    fill(&mut after, "acme", false, 200..204);
    assert_eq!([0..8, 8..204].map(|it| count_held(&after, it)), [0, 106]);
    fill(&mut after, "acme", false, 204..220);
    assert_eq!((after.blocks(), after.capacity()), (1_000, 1_000));
}

#[test]
fn a_default_size_follows_what_was_found_down_as_well_as_up() {
    let mut before = Catalog::new(2_000);
    fill(&mut before, "acme", false, 0..110);
    let heads = before.list(0..before.slots()).filter_map(|it| before.head(it.run));
    let mut after = restored(1_000, heads);
    for (given_away, capacity) in [(0, 1_100), (100, 1_000)] {
        after.evict(given_away);
        after.keep_excess();
        after.release_excess();
        assert_eq!(after.capacity(), capacity);
    }
}

#[test]
fn a_default_size_does_not_grow_by_the_copies_that_were_used() {
    let mut catalog = Catalog::new(1_000);
    fill(&mut catalog, "acme", false, 0..100);
    lend(&mut catalog, 200..210);
    (200..210).for_each(|n| _ = catalog.read(&read(&chain(&[n], 10), 0)));
    catalog.keep_excess();
    catalog.release_excess();
    fill(&mut catalog, "acme", false, 100..120);
    assert_eq!((catalog.blocks(), catalog.capacity()), (1_000, 1_000));
}

#[test]
fn what_was_used_once_goes_first_but_keeps_half_of_the_store() {
    let mut catalog = Catalog::new(3_000);
    fill(&mut catalog, "acme", true, 0..50);
    fill(&mut catalog, "acme", false, 50..100);
    (50..75).for_each(|n| _ = catalog.read(&read(&chain(&[n], 10), 0)));
    fill(&mut catalog, "acme", false, 1_000..4_000);
    assert_eq!([0..75, 75..100].map(|chunks| count_held(&catalog, chunks)), [75, 0]);

    fill(&mut catalog, "acme", true, 4_000..4_300);
    fill(&mut catalog, "acme", false, 5_000..5_140);
    assert_eq!(count_held(&catalog, 5_000..5_140), 140);
}

#[test]
fn new_blocks_have_room_beside_the_shares_that_other_tenants_used_once() {
    let mut catalog = Catalog::new(3_000);
    fill(&mut catalog, "acme", true, 0..120);
    for (tenant, first) in [("a", 1_000), ("b", 2_000), ("c", 3_000)] {
        fill(&mut catalog, tenant, false, first..first + 60);
    }
    fill(&mut catalog, "acme", false, 5_000..5_200);
    assert!((58..=62).contains(&count_held(&catalog, 5_000..5_200)));
    assert_eq!(count_held(&catalog, 1_000..3_060), 180);
}

#[test]
fn only_misses_of_evicted_blocks_count_against_capacity() {
    let mut catalog = Catalog::new(100);
    fill(&mut catalog, "acme", false, 0..13);
    for (n, skip) in [(0, 0), (1, 4), (12, 0), (99, 0)] {
        catalog.read(&read(&chain(&[n], 16), skip));
    }
    assert_eq!((catalog.evicted_blocks(), catalog.missed_evicted_blocks()), (30, 16));
}

#[test]
fn an_offer_gives_an_owner_to_blocks_that_had_none() {
    let mut catalog = Catalog::new(100);
    let chunks = [1, 2].map(|n| chain(&[n], 10));
    chunks.iter().for_each(|keys| _ = catalog.write(&write(keys, 0, 0)));
    let label = Label { owner: Some(Tenant::new("acme").owner()), reused: false };
    catalog.offer(&[ChunkOffer::new(read(&chunks[0], 0).name, label)]);
    while catalog.purge(|owner| owner.is_none(), 1) {}
    assert_eq!(chunks.map(|keys| held(&catalog, &keys)), [10, 0]);
}

proptest! {
    /// The receiver may have cut the same chunks into other runs.
    #[test]
    fn runs_that_are_handed_over_are_found_by_their_true_keys(
        steps in prop::collection::vec(
            (0..2_usize, prop::array::uniform4(0..2_u32), 1..=64_usize), 1..30),
    ) {
        let records = |keys: &[BlockKey]| bytemuck::cast_slice::<_, u8>(keys).to_vec();
        let mut stores = [(); 2].map(|()| InMemory::new(10_000));
        let chunks: Vec<_> = steps.iter().map(|(_, path, blocks)| chain(path, *blocks)).collect();
        for ((store, ..), keys) in steps.iter().zip(&chunks) {
            let write = ChunkWrite::new(REUSED, keys, 0, records(keys).into());
            stores[*store].serve(ToStore::Write { id: FetchId(0), chunk: write });
        }
        let [from, to] = &mut stores;
        let mut runs: Vec<_> = from.catalog.list(0..from.catalog.slots()).collect();
        runs.sort_by_key(|listed| std::cmp::Reverse(listed.last_use));
        for Listed { run, .. } in runs {
            let records = from.records[run.slot as usize].clone().into();
            let write = ChunkWrite { records, ..from.catalog.write_of(run).unwrap() };
            to.serve(ToStore::Provisional(write));
        }
        for keys in &chunks {
            let extracts = to.catalog.read(&read(keys, 0));
            let bytes = |it: &Extract| to.records[it.run.slot as usize][it.bytes()].to_vec();
            prop_assert_eq!(extracts.iter().flat_map(bytes).collect::<Vec<_>>(), records(keys));
        }
    }
}

#[test]
fn one_tenants_short_writes_take_nothing_of_anothers_share() {
    let mut catalog = Catalog::new(40_000);
    let mut write = |tenant: &str, seed: u32, blocks: usize| {
        let keys: Vec<_> = BlockKey([0; 16]).chain(&vec![seed; 16 * blocks]).collect();
        let label =
            Label { owner: Some(quillpath_core::Tenant::new(tenant).owner()), reused: false };
        catalog.write(&ChunkWrite::new(label, &keys, 0, vec![0; blocks].into())).unwrap();
        ShortKey::of(&keys)
    };
    let quiet: Vec<_> = (0..300).map(|seed| write("quiet", seed, 64)).collect();
    (1_000..21_000).for_each(|seed| _ = write("short", seed, 1));
    assert!(catalog.evicted_blocks() > 0);
    assert!(quiet.iter().all(|keys| catalog.count(keys) == 64));
}

#[test]
fn an_idle_copy_takes_only_free_room_and_is_the_first_to_go() {
    let mut catalog = Catalog::new(40);
    let chains: Vec<_> = (0..7).map(|n| chain(&[n], 10)).collect();
    let put = |catalog: &mut Catalog, admit: Admit, n: usize| {
        admit(catalog, &write(&chains[n], 0, 10)).map(drop)
    };
    let holdings = |catalog: &Catalog| Vec::from_iter(chains.iter().map(|it| held(catalog, it)));
    (0..2).for_each(|n| put(&mut catalog, Catalog::write, n).unwrap());
    (2..4).for_each(|n| put(&mut catalog, Catalog::write_copy(false), n).unwrap());
    assert_eq!(put(&mut catalog, Catalog::write_copy(false), 4), Err(Rejected::Full));
    let offer = |n: usize| [ChunkOffer::new(read(&chains[n], 0).name, REUSED)];
    catalog.offer_copies(&offer(3), false);
    put(&mut catalog, Catalog::write, 5).unwrap();
    assert_eq!(holdings(&catalog), [10, 10, 10, 0, 0, 10, 0]);
    catalog.offer_copies(&offer(2), true);
    put(&mut catalog, Catalog::write_copy(true), 6).unwrap();
    assert_eq!(holdings(&catalog), [0, 10, 10, 0, 0, 10, 10]);
}

#[test]
fn only_workers_uses_are_passed_on() {
    let (mut catalog, keys) = (Catalog::new(100), chain(&[1], 20));
    let offer = [ChunkOffer::new(read(&keys, 0).name, REUSED)];
    catalog.take_used();
    Catalog::write_copy(true)(&mut catalog, &write(&keys[..10], 0, 10)).unwrap();
    catalog.offer_copies(&offer, true);
    assert_eq!(catalog.take_used(), []);
    let run = catalog.write(&write(&keys, 10, 10)).unwrap().added.unwrap();
    catalog.read(&read(&keys, 0));
    catalog.offer_in_use(&offer);
    assert_eq!(catalog.take_used(), [run; 3]);
}

#[test]
fn a_stray_in_a_twin_hides_no_longer_chunk_of_an_unknown_secret() {
    let (secret, old, new) = (SecretId(7), chain(&[1, 2, 2], 48), chain(&[1, 3], 32));
    let is_in_twin = |catalog: &mut Catalog, keys: &[BlockKey], purpose| {
        let plain = ChunkOffer::new(read(keys, 0).name, REUSED);
        catalog.twin_for_worker(&plain, secret, purpose).is_some()
    };
    let with_old = || {
        let mut catalog = restored(1_000, []);
        assert!(catalog.write(&write(&old, 0, 48)).is_ok());
        catalog
    };

    let mut catalog = with_old();
    let stray =
        ChunkWrite { keying: Some(Keying { secret, is_twin: false }), ..write(&new, 0, 32) };
    assert!(catalog.write(&catalog.rename_write(stray)).is_ok());
    assert!(!is_in_twin(&mut catalog, &old, Purpose::Read));
    assert!(is_in_twin(&mut catalog, &new, Purpose::Read));
    // If the old blocks fail their check, the worker's own go to the twin and are read from then on.
    assert!(is_in_twin(&mut catalog, &old, Purpose::Save));
    assert!(catalog.write(&Twin(secret).write(write(&old, 0, 48))).is_ok());
    assert!(is_in_twin(&mut catalog, &old, Purpose::Read));

    // A twin that 0.3.0 made shows that the plain blocks are another secret's.
    let mut catalog = with_old();
    let twin = ChunkWrite { keying: None, ..Twin(secret).write(write(&new, 0, 32)) };
    assert!(catalog.write(&twin).is_ok());
    assert!(is_in_twin(&mut catalog, &old, Purpose::Read));
}
