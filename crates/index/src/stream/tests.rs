use std::sync::Arc;
use std::time::Duration;

use super::*;
use crate::Index;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{
    Event, ExtentId, Fleet, Incarnation, Member, Repair, Report, ReportBody,
};
use quillpath_core::{BlockKey, ShortHash, Time};

pub const PROMPTS: usize = 4;
pub const PROMPT_BLOCKS: usize = 8;
const NO_LAG: Duration = Duration::ZERO;

pub fn keys(prompt: usize) -> Vec<BlockKey> {
    let key = |block| (1 + (prompt * PROMPT_BLOCKS + block) as u128).wrapping_mul(u128::MAX / 77);
    (0..PROMPT_BLOCKS).map(|block| BlockKey(key(block).to_le_bytes())).collect()
}

/// A worker's memory, holding the start of each of a few unrelated prompts.
#[derive(Default)]
pub struct Cache {
    pub held: [usize; PROMPTS],
    events: Vec<Event>,
}

impl Cache {
    pub fn set(&mut self, prompt: usize, blocks: usize) {
        let (extent, was) = (ExtentId(prompt as u32), self.held[prompt]);
        self.held[prompt] = blocks;
        if blocks > was {
            let short_hashes =
                keys(prompt)[was..blocks].iter().map(|key| key.short_hash()).collect();
            let parent = (was > 0).then_some(extent);
            self.events.push(Event::Stored { extent, parent, start: was as u32, short_hashes });
        } else if blocks < was {
            self.events.push(Event::Evicted { extent, from: blocks as u32 });
        }
    }

    pub fn clear(&mut self) {
        self.held.fill(0);
        self.events.push(Event::Cleared);
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// The contents, with a part's worth of harmless padding after each of the first few events.
    pub fn padded(&self, paddings: usize) -> Vec<Event> {
        let mut copy = Self::default();
        for prompt in 0..PROMPTS {
            copy.set(prompt, self.held[prompt]);
            if prompt < paddings {
                copy.events.push(Event::ChunksEvicted(vec![ShortHash(1); 6144]));
            }
        }
        copy.events
    }
}

/// One node and one router, with messages passed by hand.
struct Pair {
    cache: Cache,
    publisher: Publisher,
    index: Arc<Index>,
    leases: Arc<Leases>,
    intake: Intake,
    now: Time,
}

impl Pair {
    const SLOT: Slot = Slot(0);

    fn in_step() -> Self {
        let (index, leases) = (Arc::new(Index::new(usize::MAX)), Arc::<Leases>::default());
        let mut pair = Self {
            cache: Cache::default(),
            publisher: Publisher::new(Incarnation(1)),
            intake: Intake::new(index.clone(), leases.clone()),
            index,
            leases,
            now: Time::ZERO + Duration::from_secs(100),
        };
        pair.intake.join(Self::SLOT, Incarnation(1));
        pair.set(0, 8);
        assert_eq!(pair.repair(), [Repair::Snapshot]);
        pair.probe();
        assert_eq!(pair.credit(0), 8);
        pair
    }

    fn about_to_lose(batches: u64) -> Self {
        let mut pair = Self::in_step();
        pair.publisher.drop_batches(batches);
        pair
    }

    fn deliver(&mut self, reports: impl IntoIterator<Item = Report>) {
        for report in reports {
            self.intake.receive(Self::SLOT, &report, NO_LAG, self.now);
        }
    }

    fn publish(&mut self, events: Vec<Event>) -> Vec<Report> {
        let mut batches = Vec::new();
        self.publisher.publish(events, |batch| batches.push(batch.clone()));
        batches
    }

    fn set(&mut self, prompt: usize, blocks: usize) {
        self.cache.set(prompt, blocks);
        let events = self.cache.take_events();
        let batches = self.publish(events);
        self.deliver(batches);
    }

    fn probe(&mut self) {
        self.now += PROBE_INTERVAL;
        self.leases.answered(Self::SLOT, self.now);
        self.deliver([self.publisher.echo(self.now)]);
    }

    fn asked(&mut self) -> Vec<Repair> {
        self.intake.repairs(NO_LAG, self.now).into_iter().map(|(_, repair)| repair).collect()
    }

    fn repair(&mut self) -> Vec<Repair> {
        let asked = self.asked();
        for &repair in &asked {
            let reports: Vec<_> = match repair {
                Repair::Replay(from) if let Some(batches) = self.publisher.replay(from) => {
                    batches.cloned().collect()
                }
                _ => self.publisher.snapshot(self.cache.padded(2)).collect(),
            };
            self.deliver(reports);
        }
        asked
    }

    fn credit(&self, prompt: usize) -> u32 {
        let credited = self.leases.is_credited(Self::SLOT, self.now);
        u32::from(credited) * self.index.lookup(&keys(prompt)).overlap(Self::SLOT)
    }
}

#[test]
fn credit_ends_by_itself_when_a_node_goes_silent() {
    let mut pair = Pair::in_step();
    pair.now += LEASE - Duration::from_millis(1);
    assert_eq!(pair.credit(0), 8);
    pair.now += Duration::from_millis(1);
    assert_eq!(pair.credit(0), 0);
    assert!(!pair.leases.is_responsive(Pair::SLOT, pair.now));
}

#[test]
fn an_echo_that_sat_in_a_buffer_gives_no_credit() {
    let mut pair = Pair::in_step();
    let old = pair.publisher.echo(pair.now + PROBE_INTERVAL);
    pair.now += Duration::from_secs(6);
    pair.leases.answered(Pair::SLOT, pair.now);
    pair.deliver([old, pair.publisher.echo(pair.now + LEASE)]);
    assert_eq!(pair.credit(0), 0);
}

#[test]
fn a_closed_link_ends_credit_before_the_indexer_hears_of_it() {
    let mut pair = Pair::in_step();
    pair.leases.link_closed(Pair::SLOT);
    pair.deliver([pair.publisher.echo(pair.now)]);
    assert_eq!(pair.credit(0), 0);
}

#[test]
fn an_idle_node_reveals_a_lost_last_event_at_the_next_probe() {
    let mut pair = Pair::about_to_lose(1);
    pair.set(0, 3);
    assert_eq!(pair.credit(0), 8);
    pair.probe();
    assert_eq!(pair.credit(0), 0);
    assert!(pair.leases.is_responsive(Pair::SLOT, pair.now));
    assert_eq!(pair.repair(), [Repair::Replay(2)]);
    assert_eq!(pair.credit(0), 3);
}

#[test]
fn one_gap_under_churn_causes_one_repair_however_slow() {
    let mut pair = Pair::about_to_lose(1);
    pair.set(1, 1);
    pair.set(1, 2);
    assert_eq!(pair.credit(0), 0);
    assert_eq!(pair.asked(), [Repair::Replay(2)]);
    for blocks in 3..=8 {
        pair.now += Duration::from_secs(2);
        pair.set(1, blocks);
        assert_eq!(pair.asked(), []);
    }
    pair.deliver(pair.publisher.replay(2).unwrap().cloned().collect::<Vec<_>>());
    pair.probe();
    assert_eq!((pair.credit(1), pair.asked()), (8, vec![]));
    assert_eq!(pair.intake.totals().gaps, 1);
}

#[test]
fn a_gap_older_than_the_replay_buffer_is_mended_by_one_snapshot() {
    let mut pair = Pair::about_to_lose(10_000);
    (0..10_000).for_each(|round| pair.set(1, 1 + round % 8));
    assert!(pair.publisher.replay(2).is_none());
    pair.probe();
    assert_eq!(pair.repair().len(), 1);
    pair.set(2, 5);
    assert_eq!((pair.credit(1), pair.credit(2), pair.asked()), (8, 5, vec![]));
}

#[test]
fn a_new_incarnation_does_not_renew_the_old_ones_credit() {
    let mut pair = Pair::in_step();
    (pair.publisher, pair.cache) = (Publisher::new(Incarnation(2)), Cache::default());
    for blocks in 1..=4 {
        pair.set(1, blocks);
        pair.probe();
    }
    assert_eq!((pair.credit(0), pair.credit(1)), (0, 0));
}

#[test]
fn a_node_whose_events_are_always_refused_is_asked_ever_more_rarely() {
    let mut pair = Pair::in_step();
    let mut snapshots = 0;
    for _ in 0..400 {
        let bad = pair.publish(vec![Event::Evicted { extent: ExtentId(99), from: 0 }]);
        pair.deliver(bad);
        assert_eq!(pair.credit(0), 0);
        pair.probe();
        snapshots += pair.repair().len();
    }
    assert!((10..30).contains(&snapshots), "{snapshots} snapshots in five minutes");
}

#[test]
fn a_lagging_router_gives_up_a_stream_and_repairs_it_only_with_time_to_spare() {
    let mut pair = Pair::in_step();
    let late = Duration::from_millis(1500);
    let batch = pair.publish(vec![Event::Evicted { extent: ExtentId(0), from: 2 }]);
    pair.cache.held[0] = 2;
    pair.intake.receive(Pair::SLOT, &batch[0], late, pair.now);
    assert_eq!(pair.credit(0), 0);
    assert_eq!(pair.intake.repairs(late, pair.now), []);
    assert_eq!((pair.repair(), pair.credit(0)), (vec![Repair::Snapshot], 2));
}

fn crowd(nodes: u32) -> Intake {
    let mut intake = Intake::new(Arc::new(Index::new(usize::MAX)), Arc::default());
    (0..nodes).for_each(|slot| intake.join(Slot(slot), Incarnation(1)));
    intake
}

#[test]
fn frozen_nodes_do_not_hold_up_the_repairs_of_others() {
    let (mut intake, mut now) = (crowd(40), Time::ZERO);
    let mut asked = intake.repairs(NO_LAG, now).len();
    assert!(asked < 40);
    while now < Time::ZERO + LEASE {
        now += Duration::from_millis(100);
        asked += intake.repairs(NO_LAG, now).len();
    }
    assert_eq!(asked, 40);
}

#[test]
fn snapshots_that_a_slow_network_holds_up_are_not_joined_by_more() {
    let (mut intake, mut now) = (crowd(100), Time::ZERO);
    let asked = intake.repairs(NO_LAG, now);
    for part in 0..20 {
        now += Duration::from_millis(300);
        let body = ReportBody::Snapshot { part, last: part == 19, events: Vec::new() };
        let report = Report { incarnation: Incarnation(1), sequence: 0, body };
        asked.iter().for_each(|&(slot, _)| intake.receive(slot, &report, NO_LAG, now));
        assert_eq!(intake.repairs(NO_LAG, now).len(), if part == 19 { asked.len() } else { 0 });
    }
}

#[test]
fn a_passing_stall_costs_few_streams_and_a_lasting_one_as_many_as_it_takes() {
    let (mut intake, mut now) = (crowd(1000), Time::ZERO + LEASE);
    let empty = Publisher::new(Incarnation(1)).snapshot(Vec::new()).next().unwrap();
    while let [_, ..] = intake.repairs(NO_LAG, now)[..] {
        (0..1000).for_each(|slot| intake.receive(Slot(slot), &empty, NO_LAG, now));
    }
    let mut abandoned = Vec::new();
    for sequence in 1..=100 {
        let batch = Report { sequence, body: ReportBody::Batch(Vec::new()), ..empty };
        (0..1000).for_each(|slot| intake.receive(Slot(slot), &batch, LEASE, now));
        abandoned.push(intake.totals().abandoned);
        now += Duration::from_millis(50);
    }
    assert!((1..100).contains(&abandoned[3]) && abandoned[99] == 1000, "{abandoned:?}");
}

#[test]
fn a_stores_huge_event_travels_in_small_parts() {
    let chunk_hashes: Vec<_> = (0..100_000).map(ShortHash).collect();
    let parts =
        Publisher::new(Incarnation(1)).snapshot(vec![Event::ChunksStored(chunk_hashes.clone())]);
    let mut arrived = Vec::new();
    for part in parts {
        assert!(part.weight() < 128 << 10);
        let ReportBody::Snapshot { events, last, .. } = part.body else { panic!() };
        for event in events {
            let Event::ChunksStored(piece) = event else { panic!() };
            arrived.extend(piece);
        }
        assert_eq!(last, arrived.len() == chunk_hashes.len());
    }
    assert_eq!(arrived, chunk_hashes);
}

mod partitions {
    use fastrand::Rng;

    use super::*;
    use quillpath_core::wire::ToRouter;
    use quillpath_core::wire::{Partition, Partitions};

    impl Link for Vec<ToRouter> {
        fn send(&mut self, message: ToRouter) {
            self.push(message);
        }

        fn backlog(&self) -> usize {
            0
        }
    }

    fn partition(prompt: usize) -> Partition {
        Partition::of(keys(prompt)[0].short_hash())
    }

    #[test]
    fn whatever_a_router_follows_next_its_credit_is_never_stale_and_is_whole_where_it_says_so() {
        const SLOT: Slot = Slot(0);
        let (mut covered, mut gaps) = (0, 0);
        for seed in 0..200 {
            let (rng, mut cache, mut now) =
                (&mut Rng::with_seed(seed), Cache::default(), Time::ZERO);
            let (index, leases) = (Arc::new(Index::new(usize::MAX)), Arc::<Leases>::default());
            let mut intake = Intake::new(index.clone(), leases.clone());
            let (mut reporter, mut scopes) = (Reporter::new(Incarnation(1)), Scopes::default());
            let (mut wanted, loses_batches) = (Partitions::ALL, seed % 2 == 1);
            reporter.add((), Incarnation(2), Vec::new());
            scopes.join(SLOT, wanted);
            intake.join(SLOT, Incarnation(1));
            for _ in 0..100 {
                now += PROBE_INTERVAL;
                cache.set(rng.usize(..PROMPTS), rng.usize(..=PROMPT_BLOCKS));
                if rng.u8(..4) == 0 {
                    wanted = (0..PROMPTS).filter(|_| rng.bool()).map(partition).collect();
                }
                reporter.drop_batches((loses_batches && rng.u8(..8) == 0).into());
                for (_, repair) in intake.repairs(NO_LAG, now) {
                    let repair = if rng.bool() { repair } else { Repair::Snapshot };
                    reporter.repair((), repair, || (cache.take_events(), cache.padded(2)));
                }
                for _ in scopes.changes(wanted, &leases, now) {
                    reporter.follow((), wanted, || (cache.take_events(), cache.padded(0)));
                }
                while reporter.continue_snapshot(()) {}
                reporter.probed((), now, false);
                reporter.report(now, cache.take_events(), None, true);
                leases.answered(SLOT, now);
                for message in std::mem::take(reporter.links().next().unwrap().1) {
                    let ToRouter::Report(report) = message else { unreachable!() };
                    intake.receive(SLOT, &report, NO_LAG, now);
                }

                let coverage = scopes.coverage(&leases, now);
                assert!(coverage.credited == 1 || loses_batches, "seed {seed}");
                for prompt in (0..PROMPTS).filter(|_| coverage.credited == 1) {
                    let is_covered = coverage.partitions.contains(partition(prompt));
                    let expected = if is_covered { cache.held[prompt] as u32 } else { 0 };
                    assert_eq!(index.lookup(&keys(prompt)).overlap(SLOT), expected, "seed {seed}");
                    covered += expected;
                }
                assert!(coverage.partitions == wanted || loses_batches, "seed {seed}");
            }
            gaps += intake.totals().gaps;
        }
        assert!(covered > 0 && gaps > 0);
    }

    #[test]
    fn a_stream_goes_on_over_new_links_and_needs_a_snapshot_only_if_an_end_has_forgotten_it() {
        const SLOT: Slot = Slot(0);
        const ROUTER: Incarnation = Incarnation(2);
        for seed in 0..200 {
            let (rng, mut cache, mut now) =
                (&mut Rng::with_seed(seed), Cache::default(), Time::ZERO);
            let (index, leases) = (Arc::new(Index::new(usize::MAX)), Arc::<Leases>::default());
            let mut intake = Intake::new(index.clone(), leases.clone());
            let (mut reporter, forgets) = (Reporter::new(Incarnation(1)), seed % 2 == 1);
            for link in 0..20 {
                let wanted = (0..PROMPTS).filter(|_| rng.bool()).map(partition).collect();
                reporter.add((), ROUTER, Vec::new());
                reporter.follow((), wanted, || (cache.take_events(), cache.padded(0)));
                intake.join(SLOT, Incarnation(1));
                assert!(!leases.is_credited(SLOT, now), "seed {seed}");
                // The link breaks after so many messages. The first and the last are sound.
                let mut left = if link % 19 == 0 { usize::MAX } else { rng.usize(..12) };
                for _ in 0..if link % 19 == 0 { 30 } else { 4 } {
                    now += PROBE_INTERVAL;
                    cache.set(rng.usize(..PROMPTS), rng.usize(..=PROMPT_BLOCKS));
                    for (_, repair) in intake.repairs(NO_LAG, now) {
                        reporter.repair((), repair, || (cache.take_events(), cache.padded(2)));
                    }
                    while reporter.continue_snapshot(()) {}
                    reporter.probed((), now, false);
                    reporter.report(now, cache.take_events(), None, true);
                    leases.answered(SLOT, now);
                    for message in std::mem::take(reporter.links().next().unwrap().1) {
                        let ToRouter::Report(report) = message else { unreachable!() };
                        if let Some(fewer) = left.checked_sub(1) {
                            left = fewer;
                            intake.receive(SLOT, &report, NO_LAG, now);
                        }
                    }
                    let is_confirmed = leases.confirmed_at(SLOT) == Some(now);
                    for prompt in (0..PROMPTS).filter(|_| is_confirmed) {
                        let held = cache.held[prompt] as u32;
                        let expected = if wanted.contains(partition(prompt)) { held } else { 0 };
                        let found = index.lookup(&keys(prompt)).overlap(SLOT);
                        assert_eq!(found, expected, "seed {seed}");
                    }
                }
                assert!(link % 19 != 0 || leases.is_credited(SLOT, now), "seed {seed}");
                reporter.remove(());
                intake.unlink(SLOT);
                cache.set(rng.usize(..PROMPTS), rng.usize(..=PROMPT_BLOCKS));
                reporter.report(now, cache.take_events(), None, true);
                match rng.u8(..6) {
                    0 if forgets => reporter.forget(ROUTER),
                    1 if forgets => intake.leave(SLOT),
                    _ => {}
                }
            }
            assert!(forgets || intake.totals().snapshots == 1, "seed {seed}");
        }
    }

    #[test]
    fn few_workers_change_at_once_and_a_silent_one_gives_up_its_turn() {
        let (mut scopes, leases, now) = (Scopes::default(), Leases::default(), Time::ZERO + LEASE);
        let echo = |slot, sent| {
            leases.answered(slot, sent);
            leases.credit_until(slot, sent + LEASE);
        };
        for slot in (0..100).map(Slot) {
            scopes.join(slot, Partitions::NONE);
            echo(slot, now - PROBE_INTERVAL);
        }
        let first = scopes.changes(Partitions::ALL, &leases, now);
        assert!((1..=50).contains(&first.len()));
        assert_eq!(scopes.changes(Partitions::ALL, &leases, now), []);
        echo(first[0], now);
        leases.link_closed(first[1]);
        assert_eq!(scopes.coverage(&leases, now).partitions, Partitions::NONE);
        assert_eq!(scopes.changes(Partitions::ALL, &leases, now).len(), 2);
    }
}

mod roster {
    use super::*;

    const OLD: Incarnation = Incarnation(1);
    const NEW: Incarnation = Incarnation(2);

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn fleet(stores: &[&str]) -> Fleet {
        let stores = stores.iter().map(|&name| Member { name: name.into(), address: name.into() });
        Fleet { stores: stores.collect(), ..Fleet::default() }
    }

    fn change(roster: &mut Roster, seconds: u64) -> Option<String> {
        roster.changed_stores(at(seconds)).map(|stores| stores.iter().map(|s| &*s.name).collect())
    }

    #[test]
    fn stores_outlast_an_outage_of_all_routers_and_a_partial_list() {
        let mut roster = Roster::default();
        roster.told(OLD, fleet(&["b", "a"]), at(0));
        assert_eq!(change(&mut roster, 0).unwrap(), "ab");
        roster.lost(OLD);
        assert_eq!(change(&mut roster, 600), None);
        roster.told(NEW, fleet(&["a"]), at(600));
        assert_eq!(change(&mut roster, 600), None);
        roster.heard(NEW, at(604));
        assert_eq!(change(&mut roster, 604).unwrap(), "a");
    }

    #[test]
    fn a_store_that_has_withdrawn_goes_even_on_a_new_routers_word() {
        let mut roster = Roster::default();
        roster.told(NEW, fleet(&["a", "b", "c"]), at(0));
        assert_eq!(change(&mut roster, 0).unwrap(), "abc");
        roster.told(NEW, Fleet { withdrawn: fleet(&["b"]).stores, ..fleet(&["a"]) }, at(1));
        roster.told(NEW, fleet(&["a"]), at(1));
        assert_eq!(change(&mut roster, 1).unwrap(), "ac");
    }

    #[test]
    fn a_worker_that_a_new_router_outvotes_forgets_the_stores_at_once() {
        let mut roster = Roster::default();
        roster.told(NEW, fleet(&["a"]), at(0));
        assert_eq!(change(&mut roster, 0).unwrap(), "a");
        roster.told(NEW, Fleet { is_outvoted: true, ..fleet(&[]) }, at(1));
        assert_eq!(change(&mut roster, 1).unwrap(), "");
    }

    #[test]
    fn a_frozen_routers_list_does_not_keep_a_dead_store() {
        let mut roster = Roster::default();
        for router in [OLD, NEW] {
            roster.told(router, fleet(&["a", "b"]), at(0));
            roster.heard(router, at(10));
        }
        assert_eq!(change(&mut roster, 10).unwrap(), "ab");
        roster.told(NEW, fleet(&["a"]), at(11));
        assert_eq!(change(&mut roster, 11), None);
        roster.heard(NEW, at(13));
        assert_eq!(change(&mut roster, 13).unwrap(), "a");
    }
}
