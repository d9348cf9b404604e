//! Random histories, checked against an index that keeps a set of keys for each worker.

use std::collections::BTreeMap;
use std::sync::Barrier;
use std::sync::atomic::Ordering::{Acquire, Release};

use fastrand::Rng;
use foldhash::HashSet;

use super::shards::spread;
use super::*;
use quillpath_core::ShortHash;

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
    let short_hashes = keys.iter().map(|key| key.short_hash()).collect();
    Event::Stored {
        extent: ExtentId(extent),
        parent: parent.map(ExtentId),
        start: start as u32,
        short_hashes,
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
    let mut answers: Vec<_> = (0..workers.len()).map(|slot| (Slot(slot as u32), 7)).collect();
    lookup.overlaps(&mut answers);
    assert_eq!(answers.iter().map(|&(_, overlap)| overlap).collect::<Vec<_>>(), truth);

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
        let evictions = rng.u8(10..50);
        for _ in 0..1500 {
            let slot = rng.usize(..workers.len());
            let event = if rng.u8(..100) == 0 {
                workers[slot] = Worker::default();
                Some(Event::Cleared)
            } else {
                change(&mut workers[slot], &prompts, evictions, rng)
            };
            index.apply(Slot(slot as u32), event.as_slice()).unwrap();
            let keys = &prompts[rng.usize(..prompts.len())];
            let length = if rng.bool() { keys.len() } else { rng.usize(..=keys.len()) };
            check(&index, &workers, &keys[..length], rng);
        }
        let reachable = |worker: &Worker| {
            prompts
                .iter()
                .flat_map(|keys| &keys[..worker.overlap(keys) as usize])
                .collect::<HashSet<_>>()
                .len() as u64
        };
        assert_eq!(index.worker_blocks(), workers.iter().map(reachable).sum::<u64>());
        (0..workers.len()).for_each(|slot| index.forget(Slot(slot as u32)));
        assert_eq!((index.worker_blocks(), index.memory_bytes()), (0, 0), "seed {seed}");
    }
}

#[test]
fn malformed_events_are_refused_without_a_panic() {
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let index = Index::new(UNLIMITED);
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
        assert_eq!((index.worker_blocks(), index.memory_bytes()), (0, 0), "seed {seed}");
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
    assert_eq!(apply(stored(1, Some(0), 3, &keys[3..])), Err(ApplyError::Duplicate(ExtentId(1))));
    assert_eq!(index.apply(Slot(1 << 16), &[]), Err(ApplyError::NoSuchSlot));
    assert_eq!(index.lookup(&keys).overlap(Slot(0)), 5);
}

#[test]
fn stores_are_credited_by_whole_chunks_that_need_not_start_the_prompt() {
    let (index, keys) = (Index::new(UNLIMITED), chain([0; 330]));
    let chunk_hashes: Vec<_> = BlockKey::chunk_hashes(&keys).collect();
    index
        .apply(
            Slot(1),
            &[Event::ChunksStored(vec![chunk_hashes[1], chunk_hashes[2], chunk_hashes[4]])],
        )
        .unwrap();
    index.apply(Slot(2), &[Event::ChunksStored(vec![chunk_hashes[2], chunk_hashes[3]])]).unwrap();
    let lookup = index.lookup(&keys);
    assert_eq!(
        [10, 64, 100, 325].map(|from| lookup.stored_to(from, |_| true)),
        [10, 320, 320, 325]
    );
    assert_eq!(lookup.stored_to(100, |slot| slot == Slot(1)), 192);
    assert_eq!(lookup.stored_past(10, |slot| slot == Slot(1)), [64..192, 256..320]);
    assert_eq!(
        lookup.store_ranges(|_| true),
        [(Slot(1), 64..192), (Slot(1), 256..320), (Slot(2), 128..256)]
    );
    index.apply(Slot(1), &[Event::ChunksEvicted(vec![chunk_hashes[1]])]).unwrap();
    index.forget(Slot(2));
    assert_eq!(
        index.lookup(&keys).store_ranges(|_| true),
        [(Slot(1), 128..192), (Slot(1), 256..320)]
    );
    assert_eq!(index.store_blocks(), 128);
}

/// One random change to `worker`, which evicts `evictions` times in a hundred.
fn change(
    worker: &mut Worker,
    prompts: &[Vec<BlockKey>],
    evictions: u8,
    rng: &mut Rng,
) -> Option<Event> {
    let keys = &prompts[rng.usize(..prompts.len())];
    if rng.u8(..100) < evictions { worker.evict(rng) } else { worker.store(rng, keys) }
}

#[test]
fn a_prefix_on_thousands_of_workers_is_credited_exactly_as_they_come_and_go() {
    let rng = &mut Rng::with_seed(1);
    // Longer than one run may be.
    let prompts = [chain([0; 100]), chain((0..4200).map(|at| u64::from(at > 50)))];
    let mut workers: Vec<_> = (0..2000).map(|_| Worker::default()).collect();
    let index = Index::new(UNLIMITED);
    for evictions in [0, 40, 100, 100, 20] {
        for turn in 0..6000 {
            let slot = rng.usize(..workers.len());
            let event =
                change(&mut workers[slot], &prompts[..1 + usize::from(slot < 50)], evictions, rng);
            index.apply(Slot(slot as u32), event.as_slice()).unwrap();
            if turn % 500 == 0 {
                prompts.iter().for_each(|keys| check(&index, &workers, keys, rng));
            }
        }
    }
}

#[test]
fn another_routers_answer_stands_in_for_workers_and_if_it_names_them_for_stores() {
    let (index, keys) = (Index::new(UNLIMITED), chain(std::iter::repeat_n(1, 200)));
    index.apply(Slot(0), &[stored(0, None, 0, &keys)]).unwrap();
    index.apply(Slot(9), &[Event::ChunksStored(vec![keys[63].short_hash()])]).unwrap();
    let told_stores = vec![(Slot(7), 0..64), (Slot(8), 64..192)];
    for (stores, ranges) in
        [(None, vec![(Slot(9), 0..64)]), (Some(told_stores.clone()), told_stores)]
    {
        let told = Holdings { workers: vec![(Slot(1), 90), (Slot(2), 40)], stores, is_partial: false };
        let lookup = index.lookup_as_told(&keys, Some(told.into()));
        assert_eq!(lookup.deepest(5, 0, |slot| slot != Slot(1)), [(Slot(2), 40)]);
        assert_eq!([0, 1].map(|slot| lookup.overlap(Slot(slot))), [0, 90]);
        assert_eq!(lookup.store_ranges(|_| true), ranges);
        assert_eq!(lookup.stored_to(10, |_| true), ranges[ranges.len() - 1].1.end);
        assert_eq!(lookup.stored_to(10, |slot| slot != Slot(8)), 64);
        assert!(lookup.is_vouched_for(Slot(2)) && !lookup.is_vouched_for(Slot(0)));
    }
}

#[test]
fn spin_reaches_every_one_of_equal_workers() {
    let (index, keys) = (Index::new(UNLIMITED), chain([0; 200]));
    for slot in 0..100 {
        index.apply(Slot(slot), &[stored(0, None, 0, &keys[..100 + slot as usize])]).unwrap();
    }
    let picks = (0..100).map(|spin| index.lookup(&keys[..100]).deepest(1, spin, |_| true)[0].0);
    assert_eq!(picks.collect::<HashSet<_>>().len(), 100);
}

#[test]
fn a_lookup_does_not_credit_blocks_that_replaced_the_ones_it_matched() {
    let (index, old, new) =
        (Index::new(UNLIMITED), chain([0; 9]), chain([0, 0, 0, 1, 1, 1, 1, 1, 1]));
    let crowd = (10..20).map(Slot);
    crowd.clone().for_each(|slot| index.apply(slot, &[stored(0, None, 0, &old)]).unwrap());
    let lookup = index.lookup(&old);
    crowd.for_each(|slot| index.forget(slot));
    index.apply(Slot(1), &[stored(0, None, 0, &new)]).unwrap();
    assert_eq!((lookup.overlap(Slot(1)), lookup.deepest(2, 0, |_| true)), (3, vec![(Slot(1), 3)]));
}

#[test]
fn past_its_memory_limit_the_index_gives_less_credit_and_never_stale_credit() {
    const LIMIT: usize = 40_000;
    for seed in 0..30 {
        let rng = &mut Rng::with_seed(seed);
        let prompts = prompts(rng, 200, 100);
        let mut workers: Vec<_> = (0..4).map(|_| Worker::default()).collect();
        let index = Index::new(LIMIT);
        let (mut peak, mut short, mut recalled) = (0, false, false);
        for turn in 0..4000 {
            let slot = rng.usize(..workers.len());
            let event =
                change(&mut workers[slot], &prompts, if turn % 2000 < 1200 { 15 } else { 90 }, rng);
            if let Err(error) = index.apply(Slot(slot as u32), event.as_slice()) {
                assert_eq!(error, ApplyError::Incomplete);
                index.forget(Slot(slot as u32));
                (workers[slot], recalled) = (Worker::default(), true);
            }
            peak = peak.max(index.memory_bytes());
            let keys = &prompts[rng.usize(..prompts.len())];
            let (credit, truth) =
                (index.lookup(keys).overlap(Slot(slot as u32)), workers[slot].overlap(keys));
            assert!(credit <= truth, "seed {seed}");
            short |= credit < truth;
        }
        // The event that reaches the limit may double this small index's only table.
        assert!(
            short && recalled && peak < LIMIT * 3 / 2,
            "seed {seed}: {short} {recalled} {peak}"
        );
        (0..4).for_each(|slot| index.forget(Slot(slot)));
        assert_eq!(index.memory_bytes(), 0);
    }
}

#[test]
fn a_store_past_the_memory_limit_loses_credit_for_what_it_evicts() {
    let (index, keys) = (Index::new(1000), chain([0; 64 * 500]));
    let chunk_hashes: Vec<_> = BlockKey::chunk_hashes(&keys).collect();
    index.apply(Slot(0), &[Event::ChunksStored(chunk_hashes.clone())]).unwrap();
    assert!((64..64 * 200).contains(&index.lookup(&keys).stored_to(0, |_| true)));
    assert_eq!(
        index.apply(Slot(0), &[Event::ChunksEvicted(chunk_hashes)]),
        Err(ApplyError::Incomplete)
    );
    assert_eq!((index.store_blocks(), index.memory_bytes()), (0, 0));
}

#[test]
fn stores_give_up_their_room_when_workers_need_it() {
    const LIMIT: usize = 4 << 20;
    let (index, store) = (Index::new(LIMIT), Slot(0));
    let chunks = [Event::ChunksStored((0..400_000).map(|n| ShortHash(spread(n))).collect())];
    index.apply(store, &chunks).unwrap();
    assert!(index.memory_bytes() > LIMIT / 2);

    let mut yields = 0;
    for extent in 0..500 {
        let keys = chain([u64::from(extent); 1000]);
        index.apply(Slot(1), &[stored(extent, None, 0, &keys)]).unwrap();
        if let Err(error) = index.apply(store, &[]) {
            assert_eq!(error, ApplyError::Crowded);
            index.forget(store);
            index.apply(store, &chunks).unwrap();
            yields += 1;
        }
    }
    assert_eq!(index.worker_blocks(), 500_000);
    assert!((1..=4).contains(&yields), "{yields}");
    assert!(index.store_blocks() > 0 && index.memory_bytes() <= LIMIT);
}

/// Each turn drops the last three blocks of the one before, and adds thirteen.
fn conversation(seed: u64, turns: usize) -> Vec<Vec<BlockKey>> {
    let turn = |turn| chain(std::iter::repeat_n(seed, 10 * turn).chain([seed, !seed, 0, 0]));
    (1..=turns).map(turn).collect()
}

fn next_turn(turns: &[Vec<BlockKey>], turn: usize) -> Event {
    let start = if turn == 0 { 0 } else { 10 * turn + 1 };
    stored(turn as u32, (turn as u32).checked_sub(1), start, &turns[turn][start..])
}

#[test]
fn a_conversation_that_branches_at_every_turn_stays_in_one_run() {
    let (index, turns) = (Index::new(UNLIMITED), conversation(1, 100));
    (0..100).for_each(|turn| index.apply(Slot(0), &[next_turn(&turns, turn)]).unwrap());
    assert_eq!(index.lookup(&turns[99]).runs(), 1);
    for keys in &turns {
        assert_eq!(index.lookup(keys).overlap(Slot(0)) as usize, keys.len());
    }
}

/// One worker's turns set its earlier ends aside, while another takes up and drops those very ends.
#[test]
fn blocks_keep_their_credit_while_they_are_set_aside() {
    let index = &Index::new(UNLIMITED);
    for seed in 0..300 {
        let (turns, done) = (&conversation(seed, 60), &AtomicU64::new(0));
        index.apply(Slot(0), &[next_turn(turns, 0)]).unwrap();
        let latest = || Some(done.load(Acquire) as usize).filter(|&turn| turn < turns.len() - 1);
        let is_held =
            |slot, keys: &[BlockKey]| index.lookup(keys).overlap(slot) == keys.len() as u32;
        let start = &Barrier::new(3);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                start.wait();
                while let Some(turn) = latest() {
                    assert!(is_held(Slot(0), &turns[turn]));
                }
            });
            scope.spawn(|| {
                start.wait();
                while let Some(turn) = latest() {
                    index.apply(Slot(1), &[stored(0, None, 0, &turns[turn])]).unwrap();
                    assert!(is_held(Slot(1), &turns[turn]));
                    index.forget(Slot(1));
                }
            });
            start.wait();
            for turn in 1..turns.len() {
                index.apply(Slot(0), &[next_turn(turns, turn)]).unwrap();
                done.store(turn as u64, Release);
            }
        });
        assert!(turns.iter().all(|keys| is_held(Slot(0), keys)));
        index.forget(Slot(0));
        assert_eq!(index.memory_bytes(), 0);
    }
}

/// Each thread owns a worker, so it knows that worker's right answers while the others cut and
/// regrow the very runs that it reads and writes.
#[test]
fn threads_that_share_runs_each_see_their_own_worker_exactly() {
    for seed in 0..12 {
        let prompts = &prompts(&mut Rng::with_seed(seed), 6, 3);
        let index = &Index::new(UNLIMITED);
        std::thread::scope(|scope| {
            for slot in (0..4).map(Slot) {
                scope.spawn(move || {
                    let (rng, mut worker) =
                        (&mut Rng::with_seed(seed * 4 + u64::from(slot.0)), Worker::default());
                    for _ in 0..20_000 {
                        index
                            .apply(slot, change(&mut worker, prompts, 55, rng).as_slice())
                            .unwrap();
                        let keys = &prompts[rng.usize(..prompts.len())];
                        let (lookup, truth) = (index.lookup(keys), worker.overlap(keys));
                        assert_eq!(lookup.overlap(slot), truth);
                        let found = lookup.deepest(1, 0, |other| other == slot);
                        assert_eq!(found.first().map_or(0, |&(_, depth)| depth), truth);
                    }
                    index.forget(slot);
                });
            }
        });
        assert_eq!((index.worker_blocks(), index.memory_bytes()), (0, 0));
    }
}

#[test]
#[should_panic(expected = "told_credit_has_no_kind")]
fn a_router_that_asks_another_credits_no_store_with_another_kinds_blocks() {
    use quillpath_core::chain::{BlockKind, Layout};

    let keys = Vec::from_iter((0..64).map(|it| BlockKey([it; 16])));
    let (layout, tenant) = (Layout::new(b"", 16, 1).unwrap(), quillpath_core::Tenant::new("acme"));
    let [own, other] = [1, 2].map(|secret_id| BlockKind { layout, secret_id }.namer(&tenant));
    let (peer, new, last) = (Index::new(1 << 26), Index::new(1 << 26), own.name(keys[63]));
    let events =
        [Event::NamesStored(vec![last.name.as_hash()]), Event::ChunksStored(vec![last.last])];
    peer.apply(Slot(1), &events).unwrap();
    let direct = peer.lookup(&keys);
    assert_eq!([other, own].map(|it| direct.loadable_to(0, &[it], |_| true)), [0, 64]);
    let stores = Some(direct.store_ranges(|_| true));
    let answer = quillpath_core::wire::Holdings { workers: Vec::new(), stores, is_partial: false };
    let told = new.lookup_as_told(&keys, Some(answer.into()));
    assert_eq!(told.loadable_to(0, &[other], |_| true), 0, "told_credit_has_no_kind");
}
