use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::*;
use crate::wire::{ChunkPart, Event};
use crate::{BlockKey, CHUNK_BLOCKS, Hint, Span};

/// A chain of keys that takes one branch every 16 blocks.
fn chain(branches: &[u32], blocks: usize) -> Vec<BlockKey> {
    let tokens: Vec<u32> = (0..blocks * 16).map(|at| branches[at / 256 % branches.len()]).collect();
    BlockKey([0; 16]).chain(&tokens).collect()
}

fn part(keys: &[BlockKey], skip: usize) -> ChunkPart {
    ChunkPart { span: Span { chunk: 0, keys: keys.to_vec() }, skip: skip as u8 }
}

fn held(catalog: &Catalog, keys: &[BlockKey]) -> usize {
    catalog.ranges(keys).first().map_or(0, |range| range.end)
}

fn fold(marks: &mut BTreeSet<Hint>, events: Vec<Event>) {
    for event in events {
        match event {
            Event::ChunksStored(new) => assert!(new.into_iter().all(|mark| marks.insert(mark))),
            Event::ChunksEvicted(old) => assert!(old.iter().all(|mark| marks.remove(mark))),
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

    fn marks(&self) -> BTreeSet<Hint> {
        self.runs.values().flat_map(|run| BlockKey::marks(&run.path)).collect()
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
            let (part, held) = (part(&keys, skip), naive.held(&keys));
            let wanted = &keys[skip..held.max(skip)];
            match action {
                0 => {
                    prop_assert_eq!(usize::from(catalog.offer(&part.span)), held);
                    naive.touch(&keys);
                }
                1 | 2 => {
                    let extracts = catalog.read(&part);
                    prop_assert_eq!(naive.keys_of(&extracts), wanted);
                    naive.touch(&keys);
                    if let (2, Some(lost)) = (action, extracts.first()) {
                        let run = &naive.runs[&lost.run.id];
                        let first = run.path[run.start];
                        naive.runs.retain(|_, run| !run.path.contains(&first));
                        prop_assert!(catalog.lose(lost.run) && !catalog.lose(lost.run));
                    }
                }
                _ if held < skip => {
                    prop_assert_eq!(catalog.write(&part, 0).unwrap_err(), Rejected::Detached);
                }
                _ => {
                    let written = catalog.write(&part, 0).unwrap();
                    prop_assert_eq!(naive.keys_of(&written.replaced), wanted);
                    prop_assert_eq!(written.added.is_some(), held < keys.len() && {
                        let id = written.added.as_ref().map_or(RunId(u64::MAX), |(run, _)| run.id);
                        naive.runs.insert(id, NaiveRun { path: keys.clone(), start: held, used: 0 });
                        naive.touch(&keys);
                        while naive.blocks() > capacity {
                            let oldest = naive.runs.values().map(|run| run.used).min();
                            naive.runs.retain(|_, run| Some(run.used) != oldest);
                        }
                        naive.runs.contains_key(&id)
                    });
                    naive.touch(&keys);
                    disk.extend(written.added.map(|(run, head)| (run.id, head.encode())));
                }
            }
            for id in catalog.take_removed() {
                disk.remove(&id);
            }
            fold(&mut announced, catalog.take_events());
            prop_assert!(disk.keys().eq(naive.runs.keys()));
            prop_assert_eq!(catalog.blocks(), naive.blocks());
            prop_assert_eq!(&announced, &naive.marks());
        }
        let mut restarted = Catalog::new(capacity);
        for (id, head) in disk {
            restarted.restore(id, Head::decode(&head));
        }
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
        let (mut before, mut after) = (Catalog::new(1_000), Catalog::new(capacity));
        let chains = (0..12).map(|n| chain(&[n / 8, n / 4, n / 2, n], CHUNK_BLOCKS));
        for (keys, (at, byte, how)) in chains.clone().zip(damage) {
            let (run, head) = before.write(&part(&keys, 0), 0).unwrap().added.unwrap();
            let mut bytes = head.encode();
            let at = at % bytes.len();
            match how {
                0 => bytes[at] = byte,
                1 => bytes.truncate(at),
                2 => bytes.resize(bytes.len() + at, byte),
                _ => {}
            }
            after.restore(run.id, Head::decode(&bytes));
        }
        for keys in chains {
            after.write(&part(&keys, 0), 0).unwrap();
            // The new run may give way only to its own ancestors, when they fill the catalog.
            let missing = (CHUNK_BLOCKS - held(&after, &keys)) as u64;
            let only_ancestors = after.read(&part(&keys, 0)).len() == after.runs();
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
        catalog.write(&part(&prompt(n), 0), 0).unwrap();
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
        catalog.write(&part(&keys[blocks], 0), 0).unwrap();
    }
    assert_eq!(catalog.ranges(&keys), [64..150, 256..300]);
}

#[test]
fn records_of_another_size_replace_the_run() {
    let keys = chain(&[1], 10);
    let mut catalog = Catalog::new(1_000);
    catalog.write(&part(&keys, 0), 800).unwrap();
    assert!(catalog.write(&part(&keys[..5], 0), 5 * 272).unwrap().replaced.is_empty());
    assert_eq!(catalog.read(&part(&keys, 0))[0].bytes(), 0..5 * 272);
}

#[test]
fn malformed_writes_are_rejected() {
    let keys = chain(&[1], 65);
    for (blocks, skip, bytes) in [(0, 0, 0), (65, 0, 65), (3, 3, 0), (3, 9, 80), (3, 0, 80)] {
        let result = Catalog::new(100).write(&part(&keys[..blocks], skip), bytes);
        assert_eq!(result.unwrap_err(), Rejected::Malformed);
    }
}
