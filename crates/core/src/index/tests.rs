//! Random histories, checked against an index that keeps a set of keys for each worker.

use std::collections::BTreeMap;

use fastrand::Rng;
use foldhash::HashSet;

use super::*;

const UNLIMITED: usize = usize::MAX;

/// The keys of a prompt that takes the given branch at each position, as the real hash chains them.
fn chain(branches: impl IntoIterator<Item = u64>) -> Vec<BlockKey> {
    let mut state = 1;
    let step = |branch: u64| {
        state = Rng::with_seed(state ^ branch.wrapping_mul(0x9e37_79b9_7f4a_7c15)).u64(..);
        BlockKey(bytemuck::cast([state, 0]))
    };
    branches.into_iter().map(step).collect()
}

/// Prompts that share prefixes of many lengths.
fn prompts(rng: &mut Rng, count: usize, step: usize) -> Vec<Vec<BlockKey>> {
    let mut all: Vec<Vec<u64>> = vec![Vec::new()];
    for _ in 0..count {
        let mut branches = all[rng.usize(..all.len())].clone();
        if rng.u8(..4) > 0 {
            branches.truncate(rng.usize(..=branches.len()));
        }
        branches.extend(std::iter::repeat_n(rng.u64(..), rng.usize(1..=step)));
        all.push(branches);
    }
    all.into_iter().map(chain).collect()
}

fn stored(extent: u32, parent: Option<u32>, start: usize, keys: &[BlockKey]) -> Event {
    let hints = keys.iter().map(|key| key.hint()).collect();
    Event::Stored {
        extent: ExtentId(extent),
        parent: parent.map(ExtentId),
        start: start as u32,
        hints,
    }
}

fn evicted(extent: u32, from: usize) -> Event {
    Event::Evicted { extent: ExtentId(extent), from: from as u32 }
}

/// A worker that evicts anywhere, leaving holes, and reuses extent ids at once.
#[derive(Default)]
struct Worker {
    extents: BTreeMap<u32, (usize, Vec<BlockKey>)>,
    held: foldhash::HashMap<BlockKey, u32>,
}

impl Worker {
    fn overlap(&self, keys: &[BlockKey]) -> u32 {
        keys.iter().take_while(|key| self.held.contains_key(key)).count() as u32
    }

    /// Stores missing blocks of `keys`: at the first gap, or after blocks stranded beyond it.
    fn store(&mut self, rng: &mut Rng, keys: &[BlockKey]) -> Option<Event> {
        let has = |at: usize| self.held.contains_key(&keys[at]);
        let gaps: Vec<_> =
            (0..keys.len()).filter(|&at| !has(at) && (at == 0 || has(at - 1))).collect();
        let start = *rng.choice(&gaps)?;
        let room = (start..keys.len()).take_while(|&at| !has(at)).count();
        let new = &keys[start..start + if rng.bool() { room } else { rng.usize(1..=room) }];
        let parent = start.checked_sub(1).map(|before| self.held[&keys[before]]);
        let ends_here = |id: &u32| self.extents[id].0 + self.extents[id].1.len() == start;
        let unused = (0..).find(|id| !self.extents.contains_key(id))?;
        let id = parent.filter(|id| ends_here(id) && rng.u8(..4) > 0).unwrap_or(unused);
        self.extents.entry(id).or_insert((start, Vec::new())).1.extend(new);
        self.held.extend(new.iter().map(|&key| (key, id)));
        Some(stored(id, parent, start, new))
    }

    fn evict(&mut self, rng: &mut Rng) -> Option<Event> {
        let id = *rng.choice(self.extents.keys())?;
        let (start, keys) = self.extents.get_mut(&id)?;
        let keep = if rng.bool() { 0 } else { rng.usize(..keys.len()) };
        let event = evicted(id, *start + keep);
        for key in keys.drain(keep..) {
            self.held.remove(&key);
        }
        if keep == 0 {
            self.extents.remove(&id);
        }
        Some(event)
    }
}

fn check(index: &Index, workers: &[Worker], keys: &[BlockKey], rng: &mut Rng) {
    let lookup = index.lookup(keys);
    let truth: Vec<_> = workers.iter().map(|worker| worker.overlap(keys)).collect();
    let answers: Vec<_> =
        (0..workers.len()).map(|slot| lookup.overlap(Slot(slot as u32))).collect();
    assert_eq!(answers, truth);

    let (limit, banned) = (rng.usize(..=workers.len()), rng.u32(..5));
    let usable = |slot: Slot| slot.0 % 4 != banned;
    let found = lookup.deepest(limit, rng.u64(..), usable);
    let mut best: Vec<_> =
        (0..).zip(&truth).filter(|&(slot, &n)| n > 0 && usable(Slot(slot))).map(|x| *x.1).collect();
    best.sort_by(|a, b| b.cmp(a));
    best.truncate(limit);
    assert_eq!(found.iter().map(|&(_, depth)| depth).collect::<Vec<_>>(), best);
    assert!(found.iter().all(|&(slot, depth)| usable(slot) && truth[slot.0 as usize] == depth));
    assert_eq!(found.iter().map(|&(slot, _)| slot).collect::<HashSet<_>>().len(), found.len());
}

#[test]
fn random_histories_with_holes_match_a_naive_index_and_leave_nothing_behind() {
    for seed in 0..150 {
        let rng = &mut Rng::with_seed(seed);
        let (count, step) = (rng.usize(1..40), [3, 20, 150][seed as usize % 3]);
        let prompts = prompts(rng, count, step);
        let mut workers: Vec<_> =
            (0..[1, 3, 12, 150][seed as usize % 4]).map(|_| Worker::default()).collect();
        let index = Index::new(UNLIMITED);
        let empty = index.memory_bytes();
        let evictions = rng.u8(10..50);
        for _ in 0..1500 {
            let slot = rng.usize(..workers.len());
            let (worker, keys) = (&mut workers[slot], &prompts[rng.usize(..prompts.len())]);
            let event = match rng.u8(..100) {
                0 => {
                    *worker = Worker::default();
                    Some(Event::Cleared)
                }
                n if n < evictions => worker.evict(rng),
                _ => worker.store(rng, keys),
            };
            index.apply(Slot(slot as u32), event.as_slice()).unwrap();
            let keys = &prompts[rng.usize(..prompts.len())];
            let length = if rng.bool() { keys.len() } else { rng.usize(..=keys.len()) };
            check(&index, &workers, &keys[..length], rng);
        }
        assert_eq!(
            index.worker_blocks(),
            workers.iter().map(|worker| worker.held.len() as u64).sum()
        );
        (0..workers.len()).for_each(|slot| index.forget(Slot(slot as u32)));
        assert_eq!((index.worker_blocks(), index.memory_bytes()), (0, empty), "seed {seed}");
    }
}

#[test]
fn malformed_events_are_refused_without_a_panic() {
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let index = Index::new(UNLIMITED);
        let empty = index.memory_bytes();
        // Few distinct keys, in no chained order: they repeat within and between extents.
        let pool = chain([0; 3]);
        let keys =
            |rng: &mut Rng| (0..rng.usize(..5)).map(|_| pool[rng.usize(..3)]).collect::<Vec<_>>();
        let number = |rng: &mut Rng| if rng.u8(..30) == 0 { u32::MAX } else { rng.u32(..5) };
        for _ in 0..1000 {
            let event = match rng.u8(..4) {
                0 => evicted(number(rng), number(rng) as usize),
                1 => stored(number(rng), None, 0, &keys(rng)),
                _ => stored(number(rng), Some(number(rng)), number(rng) as usize, &keys(rng)),
            };
            let _ = index.apply(Slot(rng.u32(..3)), &[event]);
            index.lookup(&keys(rng)).deepest(3, 0, |_| true);
        }
        (0..3).for_each(|slot| index.forget(Slot(slot)));
        assert_eq!((index.worker_blocks(), index.memory_bytes()), (0, empty), "seed {seed}");
    }
}

#[test]
fn refusals_name_their_cause() {
    let (index, keys) = (Index::new(UNLIMITED), chain([0; 10]));
    let apply = |event| index.apply(Slot(0), &[event]);
    apply(stored(0, None, 0, &keys[..5])).unwrap();
    assert_eq!(
        apply(stored(1, Some(7), 5, &keys[5..])),
        Err(ApplyError::UnknownExtent(ExtentId(7)))
    );
    assert_eq!(apply(stored(1, Some(0), 6, &keys[6..])), Err(ApplyError::Misplaced(ExtentId(1))));
    assert_eq!(apply(stored(0, Some(0), 4, &keys[4..])), Err(ApplyError::Misplaced(ExtentId(0))));
    assert_eq!(apply(evicted(0, 6)), Err(ApplyError::Misplaced(ExtentId(0))));
    assert_eq!(index.lookup(&keys).overlap(Slot(0)), 5);
}

#[test]
fn stores_are_credited_by_whole_chunks_that_need_not_start_the_prompt() {
    let (index, keys) = (Index::new(UNLIMITED), chain([0; 330]));
    let marks: Vec<_> = BlockKey::marks(&keys).collect();
    index.apply(Slot(1), &[Event::ChunksStored(vec![marks[1], marks[2], marks[4]])]).unwrap();
    index.apply(Slot(2), &[Event::ChunksStored(vec![marks[2], marks[3]])]).unwrap();
    let lookup = index.lookup(&keys);
    assert_eq!(
        [10, 64, 100, 325].map(|from| lookup.stored_to(from, |_| true)),
        [10, 320, 320, 325]
    );
    assert_eq!(lookup.stored_to(100, |slot| slot == Slot(1)), 192);
    assert_eq!(
        lookup.store_ranges(|_| true),
        [(Slot(1), 64..192), (Slot(1), 256..320), (Slot(2), 128..256)]
    );
    drop(lookup);
    index.apply(Slot(1), &[Event::ChunksEvicted(vec![marks[1]])]).unwrap();
    index.forget(Slot(2));
    assert_eq!(
        index.lookup(&keys).store_ranges(|_| true),
        [(Slot(1), 128..192), (Slot(1), 256..320)]
    );
    assert_eq!(index.store_blocks(), 128);
}
