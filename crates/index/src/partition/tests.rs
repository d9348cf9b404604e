use std::sync::Arc;

use super::*;
use quillpath_core::BlockKey;
use quillpath_core::wire::{Question, Wanted};

const WORKERS: u32 = 1000;
const TICKS_A_SECOND: usize = 20;

struct Router {
    address: Arc<str>,
    ownership: Ownership,
    coverage: Coverage,
    /// It has these a second after it has chosen them.
    followed: Partitions,
    is_heard: bool,
}

impl Router {
    fn new(number: usize) -> Self {
        let address: Arc<str> = format!("10.0.0.{number}:8002").into();
        let coverage = Coverage { partitions: Partitions::NONE, credited: WORKERS, stores: 0 };
        let (ownership, followed) = (Ownership::new(&address), Partitions::ALL);
        Self { address, ownership, coverage, followed, is_heard: true }
    }
}

struct Routers(Vec<Router>);

impl Routers {
    fn settled(count: usize) -> Self {
        let mut routers = Self((0..count).map(Router::new).collect());
        routers.run(3, |_| ());
        routers
    }

    fn run(&mut self, seconds: usize, mut each_tick: impl FnMut(&mut Self)) {
        for tick in 1..=seconds * TICKS_A_SECOND {
            let heard = self.0.iter().filter(|it| it.is_heard);
            let news: Vec<_> = heard.map(|it| (it.address.clone(), it.coverage)).collect();
            for router in &mut self.0 {
                let others = news.iter().filter(|it| router.is_heard && it.0 != router.address);
                others.for_each(|(address, its)| router.ownership.heard(address, *its));
                router.followed = router.ownership.tick(router.coverage);
                let had = router.coverage.partitions;
                let has = if tick % TICKS_A_SECOND == 0 { Partitions::ALL } else { had };
                router.coverage.partitions = has & router.followed;
            }
            each_tick(self);
        }
    }

    /// The fewest and the most routers that can be asked about a partition.
    fn copies(&self) -> [usize; 2] {
        let heard = || self.0.iter().filter(|it| it.is_heard);
        let count = |p| heard().filter(|it| it.coverage.partitions.contains(p)).count();
        let counts = || Partition::all().map(count);
        [counts().min().unwrap(), counts().max().unwrap()]
    }

    fn followed(&self) -> Vec<Partitions> {
        self.0.iter().map(|it| it.followed).collect()
    }
}

fn prompt(partition: u8) -> [BlockKey; 1] {
    [BlockKey([partition; 16])]
}

#[test]
fn a_few_routers_each_follow_everything_and_ask_nobody() {
    let mut routers = Routers::settled(7);
    assert_eq!(routers.copies(), [7, 7]);
    assert!(routers.0[0].ownership.sources(&prompt(1)).is_empty());
}

#[test]
fn many_routers_share_evenly_and_ask_only_those_that_have_a_partition() {
    let mut routers = Routers::settled(24);
    assert_eq!(routers.copies(), [3, 3]);
    assert!(routers.followed().iter().all(|it| (16..=48).contains(&it.count())));
    for partition in Partition::all() {
        let has = routers.0.iter().filter(|it| it.followed.contains(partition));
        let owners: Vec<_> = has.map(|it| it.address.clone()).collect();
        let Router { address, ownership, .. } = &mut routers.0[0];
        let sources = ownership.sources(&prompt(partition.0));
        assert_eq!(sources.len(), if owners.contains(address) { 0 } else { 3 });
        assert!(sources.iter().all(|source| owners.contains(source)));
    }
}

#[test]
fn partitions_move_to_new_routers_with_no_moment_short_of_copies() {
    let mut routers = Routers::settled(8);
    routers.0.extend((8..20).map(Router::new));
    routers.run(5, |routers| {
        assert!(routers.copies()[0] >= 3);
        let Router { followed, ownership, .. } = &mut routers.0[0];
        let mut others = Partition::all().filter(|&partition| !followed.contains(partition));
        assert!(others.all(|partition| !ownership.sources(&prompt(partition.0)).is_empty()));
    });
    assert_eq!(routers.copies(), [3, 3]);
}

#[test]
fn a_restart_moves_nothing_and_a_router_that_stays_away_is_replaced() {
    let mut routers = Routers::settled(12);
    let before = routers.followed();
    routers.0[11].is_heard = false;
    routers.run(5, |routers| assert_eq!(routers.followed(), before));
    routers.0[11] = Router::new(11);
    routers.run(3, |routers| assert_eq!(routers.followed(), before));

    routers.0[11].is_heard = false;
    routers.run(20, |routers| assert!(routers.copies()[0] >= 2 && routers.copies()[1] == 3));
    assert_eq!(routers.copies(), [3, 3]);
    assert_eq!(routers.0[11].followed, Partitions::ALL, "it may only be cut off from routers");
}

#[test]
fn a_router_that_has_lost_credit_asks_and_is_not_asked() {
    let mut routers = Routers::settled(3);
    routers.0[0].coverage.credited = WORKERS / 2;
    routers.0[1].coverage.credited = WORKERS - 5;
    routers.run(1, |_| ());
    for partition in 0..20 {
        let sources = routers.0[0].ownership.sources(&prompt(partition));
        assert_eq!(sources, [2, 1].map(|number| routers.0[number].address.clone()));
    }
    assert!(routers.0[1].ownership.sources(&prompt(1)).is_empty());
    assert!(routers.0[0].ownership.is_whole_fleet(WORKERS, 0));
    assert!(!routers.0[0].ownership.is_whole_fleet(WORKERS / 2, 0));
}

#[test]
fn a_shortage_makes_no_router_follow_more_but_one_that_reaches_no_worker_is_replaced() {
    let mut routers = Routers::settled(8);
    let before = routers.followed();
    routers.0[1..].iter_mut().for_each(|router| router.coverage.credited = 10);
    routers.run(20, |routers| assert_eq!(routers.followed(), before));
    routers.0[7].coverage.credited = 0;
    routers.run(20, |_| ());
    routers.0.pop();
    assert_eq!(routers.copies(), [3, 3]);
}

#[test]
fn routers_that_start_together_load_only_their_shares_and_wait_for_each_other() {
    let mut routers = Routers((0..12).map(Router::new).collect());
    routers.run(2, |routers| {
        assert!(routers.followed().iter().all(|followed| followed.count() < 128));
        assert!(routers.copies()[0] > 0 || !routers.0[0].ownership.covers_all());
    });
    assert!(routers.0[0].ownership.covers_all());
}

#[test]
fn all_follow_a_partition_for_as_long_as_it_has_much_of_the_traffic() {
    let mut routers = Routers::settled(12);
    for (hot_requests, most_copies) in [(5, 3), (50, 12), (0, 3)] {
        routers.run(12, |routers| {
            for Router { ownership, .. } in &mut routers.0 {
                let requests = (1..=50).chain(std::iter::repeat_n(0, hot_requests));
                requests.for_each(|partition| drop(ownership.sources(&prompt(partition))));
            }
        });
        assert_eq!(routers.copies(), [3, most_copies]);
    }
}

#[test]
fn a_question_spells_out_only_what_its_router_has_not_heard() {
    let keys: Vec<_> = BlockKey([1; 16]).chain(&[7; 16 * 1000]).collect();
    let mut openings = Openings::default();
    let mut ask = |blocks: usize, known| {
        let question = Question::new(&keys[..blocks], known, Wanted::default());
        let spelt = openings.spell_out(&question)?;
        assert!(
            spelt
                .iter()
                .map(|it| it.short_hash())
                .eq(keys[..blocks].iter().map(|it| it.short_hash()))
        );
        Ok(question.rest.len())
    };
    assert_eq!(ask(500, usize::MAX), Err(0));
    assert_eq!(ask(500, 0), Ok(500));
    assert!((500..600).step_by(20).all(|blocks| ask(blocks, usize::MAX).unwrap() < 96));
    assert_eq!(ask(1000, usize::MAX), Err(9));
    assert_eq!(ask(1000, 9), Ok(1000 - 9 * 64));
    assert_eq!(ask(5, usize::MAX), Ok(5));
}

#[test]
fn a_fleet_is_not_whole_without_a_store_that_a_peer_has() {
    let mut ownership = Ownership::new("restarted");
    let coverage = Coverage { partitions: Partitions::ALL, credited: WORKERS, stores: 2 };
    ownership.heard(&"peer".into(), coverage);
    assert_eq!([1, 2].map(|stores| ownership.is_whole_fleet(WORKERS, stores)), [false, true]);
}
