//! Random edits and purges, among routers whose files lag and go back, and that pause, restart, lose
//! folders, are cut off and disagree on the time.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::lookalike::Readings;
use super::oracle::{Cache, Told, Truth};
use super::*;
use crate::BlockKey;
use crate::ledger::roster::TIME_TO_GIVE_UP;

const NAMES: [&str; 2] = ["a", "b"];
const ROUTERS: usize = 3;
/// The others are stores.
const NODES: usize = 5;

#[derive(Clone, Copy, Default, PartialEq)]
enum Weather {
    /// Every router reads each edit, and every node hears of each change, before the next.
    #[default]
    Calm,
    /// The same, but news of an edit also reaches the routers that have yet to read it.
    Brisk,
    /// Any fault, but all routers share one file.
    Turns,
    /// Edits keep a key and no folder is lost. Routers read them all in the end, however late.
    Late,
    /// Any fault, but some router reads each edit at once, and news travels often.
    Rough,
    Wild,
}

impl Weather {
    fn is_calm(self) -> bool {
        matches!(self, Self::Calm | Self::Brisk)
    }
}

#[derive(Default)]
struct World {
    rng: Rng,
    weather: Weather,
    files: Vec<File>,
    truths: [Truth; 2],
    nodes: [Node; NODES],
    told: [Told; NODES],
    /// The version that each router has reached, and the keys that it last read for each name.
    versions: [usize; ROUTERS],
    last_keys: [[Keys; 2]; ROUTERS],
    /// The step at which each last saw all of a name's keys replaced, or lost its folder.
    handed_over: [[usize; 2]; ROUTERS],
    numbers: [usize; ROUTERS],
    readings: Readings,
    sides: [bool; NODES],
    total_loss: usize,
    caches: BTreeMap<BlockKey, Cache>,
    step: usize,
}

fn seat(router: usize) -> Seat {
    Seat::at(&router.to_string())
}

impl World {
    fn new(seed: u64, weather: Weather) -> Self {
        let (rng, files) = (Rng::with_seed(seed), vec![file("z0")]);
        let mut world = Self { rng, weather, files, ..Self::default() };
        world.truths.iter_mut().for_each(|truth| truth.list(&Keys::new()));
        (0..NODES).for_each(|node| world.replace(node));
        world
    }

    fn newest(&self) -> usize {
        self.files.len() - 1
    }

    fn replace(&mut self, at: usize) {
        let clock = START + Duration::from_secs(self.rng.u64(..1_000_000));
        (self.nodes[at], self.told[at]) = (Node { clock, ..Node::default() }, Told::default());
        let Node { ledger, roster, .. } = &mut self.nodes[at];
        if at >= ROUTERS {
            return ledger.note_store();
        }
        ledger.found(self.rng.u64(..));
        roster.move_to(Some(seat(at)), ledger);
        self.handed_over[at] = [self.step; 2];
        self.numbers[at] = self.readings.new_router();
        self.last_keys[at] = Default::default();
        self.caches.values_mut().for_each(|cache| _ = cache.witnesses.remove(&at));
        let is_newest = self.rng.bool() || self.weather == Weather::Turns;
        let version = if is_newest { self.newest() } else { self.versions[at] };
        self.read(at, version);
    }

    fn read(&mut self, router: usize, version: usize) {
        let is_newest = version == self.newest();
        (self.versions[router], self.nodes[router].file) = (version, self.files[version].clone());
        for (name, last) in self.last_keys[router].iter_mut().enumerate() {
            let listed = self.files[version].get(NAMES[name]);
            let Some(keys) = listed.filter(|keys| !keys.is_empty() && *keys != last) else {
                continue;
            };
            let is_hand_over = !last.is_empty() && last.is_disjoint(keys);
            if is_hand_over {
                self.handed_over[router][name] = self.step;
            }
            if !is_newest {
                self.truths[name].replayed.extend(keys.iter().map(|&key| (key, self.step)));
            }
            for (root, cache) in self.caches.iter_mut().filter(|it| it.1.name == name) {
                cache.witnesses.retain(|&it| it != router || !is_hand_over);
                if is_newest && let Some(read) = self.told[router].caches.get_mut(root) {
                    read.at_all |= 1 << version;
                    read.as_hand_over |= u128::from(is_hand_over) << version;
                }
            }
            last.clone_from(keys);
        }
        self.wait(router, READING);
    }

    fn note_reading(&mut self, router: usize) {
        self.readings.note(
            self.numbers[router],
            self.versions[router],
            &mut self.told[router].past,
        );
    }

    fn wait(&mut self, router: usize, time: Duration) {
        self.note_reading(router);
        let movements = self.nodes[router].watch(time);
        for (name, text) in NAMES.into_iter().enumerate() {
            let is_missing = !self.nodes[router].file.contains_key(text);
            // Routers that never listed it must all have missed it for as long.
            let is_disowned = self.weather.is_calm()
                && self.nodes[..ROUTERS].iter().all(|it| it.roster.has_disowned(text));
            if is_missing && (is_disowned || movements.contains(&(text.into(), Movement::Removed)))
            {
                let own = self.caches.values_mut().filter(|it| it.name == name);
                own.for_each(|it| it.is_deleted |= is_current(it, &self.truths[name]));
                self.truths[name].removed = self.step;
                self.last_keys[router][name].clear();
                self.told[router].removals.insert((name, self.step));
            }
        }
    }

    fn tell(&mut self, from: usize, to: usize) {
        if self.sides[from] == self.sides[to] {
            let (ledger, told) = (self.nodes[from].ledger.clone(), self.told[from].clone());
            self.told[to].merge(&told);
            if self.weather == Weather::Turns {
                self.nodes[to].hear_only(&ledger);
                return;
            }
            self.nodes[to].hear(&ledger);
            if to < ROUTERS {
                self.note_reading(to);
            }
        }
    }

    fn spread(&mut self) {
        (1..NODES).for_each(|node| self.tell(node, 0));
        (1..NODES).for_each(|node| self.tell(0, node));
    }

    fn settle(&mut self) {
        self.sides = [false; NODES];
        for router in 0..ROUTERS {
            while self.weather == Weather::Late && self.versions[router] < self.newest() {
                self.read(router, self.versions[router] + 1);
            }
            self.read(router, self.newest());
            if self.weather == Weather::Brisk {
                self.spread();
            }
        }
        let rounds = match self.weather {
            Weather::Calm | Weather::Brisk | Weather::Late => 2,
            Weather::Rough | Weather::Wild => 3,
            // Routers answer news only when they next read.
            Weather::Turns => 6,
        };
        for _ in 0..rounds {
            self.spread();
            if self.weather == Weather::Turns {
                (0..ROUTERS).for_each(|router| self.wait(router, READING));
            }
            if self.nodes.iter().all(|node| node.ledger.books == self.nodes[0].ledger.books) {
                return;
            }
        }
        panic!("the nodes never agree");
    }

    fn edit(&mut self, name: usize) {
        let (truth, mut file) = (&self.truths[name], self.files.last().unwrap().clone());
        let (new, mut keys) = (key(100 + self.step as u32), truth.newest().keys.clone());
        let earlier = self.rng.choice(truth.circles.keys().copied()).unwrap_or(new);
        let key = if self.rng.u8(..3) == 0 { earlier } else { new };
        let kind = self.rng.u8(..if self.weather == Weather::Late { 5 } else { 9 });
        match kind {
            0..2 => _ = keys.insert(key),
            2..5 => _ = self.rng.choice(keys.clone()).map(|key| keys.remove(&key)),
            5 => keys = [key].into(),
            6 | 7 => keys.clear(),
            _ => {}
        }
        for (at, truth) in self.truths.iter_mut().enumerate() {
            truth.list(&if at == name { keys.clone() } else { Keys::new() });
        }
        _ = if kind == 7 {
            file.remove(NAMES[name])
        } else {
            file.insert(NAMES[name].into(), keys)
        };
        self.files.push(file);
    }

    fn request(&mut self, router: usize, name: usize) -> Option<Tenant> {
        if self.weather == Weather::Turns {
            self.read(router, self.newest());
        }
        let key = self.rng.choice(self.nodes[router].file.get(NAMES[name])?.iter().copied())?;
        self.note_reading(router);
        let (tenant, truth) = (self.nodes[router].serve(NAMES[name]), &self.truths[name]);
        let (version, told) = (self.versions[router], &mut self.told[router]);
        let (first, mut witnesses) = (self.step, BTreeSet::new());
        // A purge gives the holder a new root, and does not undo what was agreed of it after a
        // hand-over or a stale file.
        let mut earlier = self.caches.values().filter(|it| it.tenant.has_holder_of(&tenant));
        if self.nodes.iter().all(|it| it.ledger.book().seats.is_taken(seat(router)))
            && earlier.all(|it| {
                it.first >= self.handed_over[router][name]
                    || truth.hand_over(it.version).is_none()
                        && !truth.replayed.values().any(|&step| step >= it.first)
            })
        {
            witnesses.insert(router);
        }
        let (purges, removals) = (told.purges_of(name), told.removals.clone());
        let new = Cache {
            tenant: tenant.clone(),
            name,
            key,
            first,
            version,
            past: told.past.clone(),
            purges,
            removals,
            witnesses,
            is_deleted: false,
        };
        self.caches.entry(root(&tenant)).or_insert(new);
        let cache = &self.caches[&root(&tenant)];
        told.caches.entry(root(&tenant)).or_default();
        assert_eq!(truth.circles[&cache.key], truth.circles[&key], "a stranger's cache");
        let is_shown = match self.weather {
            Weather::Turns => truth.hand_over(cache.version).is_some(),
            _ => told.shows_hand_over(cache, truth, version),
        };
        let keys =
            |version: usize| self.files[version].get(NAMES[name]).filter(|it| !it.is_empty());
        let is_excused = || {
            // A purge begins a cache and no holder. A router that has yet to hear of its first request
            // can only go by the holder's last cache that it knows.
            let is_known = |it: &&Cache| told.past.includes(&it.past);
            let own = self.caches.values().filter(|it| it.tenant.has_holder_of(&tenant));
            let known = own.filter(|it| it.first <= cache.first).filter(is_known);
            let may_follow = |cache: &Cache, past| {
                let begun = (&truth.versions[cache.version].keys, &cache.past);
                let earlier = (0..cache.version).filter_map(keys).collect();
                self.readings.may_be_one_holder(begun, past, keys, &earlier)
            };
            // That they have one holder is the ledger's word, and needs a proof too.
            let last = known.max_by_key(|it| it.first);
            let start = last.filter(|it| it.first == cache.first || may_follow(it, &cache.past));
            may_follow(start.unwrap_or(cache), &told.past)
        };
        // A router that saw the hand-over is not outvoted by a file that lags.
        let is_seen = |at| told.caches[&root(&tenant)].as_hand_over >> at & 1 == 1;
        let may_be_excused =
            self.weather == Weather::Turns || !truth.hand_over(cache.version).is_some_and(is_seen);
        assert!(!is_shown || may_be_excused && is_excused(), "an earlier holder's cache");
        let last_purge = told.last_purge(name).max(self.total_loss);
        assert!(cache.first > last_purge, "a cache that may have been purged");
        if self.weather.is_calm() {
            assert!(is_current(cache, truth), "an earlier holder's cache");
            let mut own =
                self.caches.values().filter(|it| it.name == name && is_current(it, truth));
            assert!(own.all(|it| it.tenant == tenant), "a cold cache");
        }
        Some(tenant)
    }

    fn step(&mut self) {
        use Weather::*;
        self.step += 1;
        let (router, node) = (self.rng.usize(..ROUTERS), self.rng.usize(..NODES));
        let name = self.rng.usize(..NAMES.len());
        match (self.rng.u8(..100), self.weather) {
            (0..15, weather) => {
                self.edit(name);
                if weather == Rough && self.rng.u8(..4) == 0 {
                    self.replace(router);
                    self.spread();
                }
                if weather == Rough {
                    self.read(router, self.newest());
                }
            }
            (15..45, _) => _ = self.request(router, name),
            (45..48, Calm | Brisk | Turns | Rough | Wild) => {
                self.nodes[router].ledger.purge(NAMES[name], Duration::ZERO);
                self.told[router].purges.insert((name, self.step));
                self.truths[name].purged = self.step;
            }
            (48..52, _) => self.nodes[router].restart(self.rng.u64(..), ClusterId::default()),
            (52..55, Calm | Brisk | Turns | Rough | Wild) => self.replace(node),
            (55..58, weather) => {
                if weather == Turns {
                    self.read(router, self.newest());
                }
                // Only a router that saw it go can remove a holder, and the others are as slow.
                let waiting = (0..ROUTERS).filter(|&it| it == router || weather.is_calm());
                waiting.for_each(|it| self.wait(it, TIME_TO_REMOVE + READING));
            }
            (58..61, _) => self.sides[node] ^= true,
            (61, Turns | Rough | Wild) => {
                (0..NODES).for_each(|node| self.replace(node));
                self.total_loss = self.step;
            }
            (62, Rough | Wild) => self.read(router, self.versions[router].saturating_sub(1)),
            (62..80, Late) => self.read(router, self.newest().min(self.versions[router] + 1)),
            (62..75, Turns) => self.read(router, self.newest()),
            (63..75, _) => {
                let version = self.rng.usize(self.versions[router]..self.files.len());
                self.read(router, version);
            }
            _ => [(router, node), (node, router)].into_iter().for_each(|it| self.tell(it.0, it.1)),
        }
        match self.weather {
            Calm | Brisk => self.settle(),
            Rough if self.rng.bool() => self.spread(),
            _ => {}
        }
        self.check_erasures();
        if self.weather.is_calm() {
            self.check_erasures_after_an_hour();
        }
    }

    /// Whoever has had the names, and whatever routers know of them.
    fn delete_all(&mut self) {
        self.files.push(file("z0"));
        self.truths.iter_mut().for_each(|truth| truth.list(&Keys::new()));
        self.settle();
        (0..ROUTERS).for_each(|router| self.wait(router, TIME_TO_REMOVE + READING));
        self.settle();
        for cache in self.caches.values().filter(|it| it.first > self.total_loss) {
            let is_known = self.told[0].caches.contains_key(&root(&cache.tenant));
            let is_erased = self.nodes.iter().all(|it| it.ledger.is_retired(&cache.tenant));
            assert!(is_erased || !is_known, "a deleted tenant's cache was kept");
        }
    }

    fn check_erasures(&self) {
        for cache in self.caches.values() {
            let (truth, Cache { tenant, name, .. }) = (&self.truths[cache.name], cache);
            let is_vouched = self.weather == Weather::Late || !cache.witnesses.is_empty();
            for (node, told) in self.nodes.iter().zip(&self.told) {
                let is_erased = node.ledger.is_retired(tenant);
                assert!(is_erased || told.last_purge(*name) < cache.first, "a purge was undone");
                let purges = told.purges_of(*name);
                let is_purged = !purges.is_empty() && purges != cache.purges;
                let is_removed =
                    !told.removals.iter().all(|it| it.0 != *name || cache.removals.contains(it));
                assert!(!is_erased || !is_vouched || is_purged || is_removed, "a wrong erasure");
                if self.weather.is_calm() {
                    // If every router was replaced while the name had no keys, none saw them go.
                    let is_seen = |at| told.caches[&root(tenant)].as_hand_over >> at & 1 == 1;
                    let is_due =
                        cache.is_deleted || truth.hand_over(cache.version).is_some_and(is_seen);
                    assert!(!is_erased || !is_current(cache, truth), "a listed holder was erased");
                    assert!(is_erased || !is_due, "kept");
                }
            }
        }
    }

    /// The keys that the file has for each earlier holder's name, if one of `nodes` keeps its cache.
    fn successors_of_kept(&self, nodes: &[Node]) -> Vec<&Keys> {
        let is_kept = |it: &Cache| nodes.iter().any(|node| !node.ledger.is_retired(&it.tenant));
        let earlier = self.caches.values().filter(|it| !is_current(it, &self.truths[it.name]));
        earlier.filter(|it| is_kept(it)).filter_map(|it| self.keys_of(it)).collect()
    }

    fn keys_of(&self, cache: &Cache) -> Option<&Keys> {
        self.files[self.newest()].get(NAMES[cache.name])
    }

    /// Copies, so that each step is checked before a later purge hides what was kept.
    fn nodes_after_an_hour(&self) -> [Node; NODES] {
        let mut nodes = self.nodes.clone();
        for Node { roster, file, ledger, clock, .. } in &mut nodes[..ROUTERS] {
            for time in [READING, TIME_TO_GIVE_UP] {
                *clock += time;
                roster.review(|| file.iter().collect(), time, ledger, *clock);
            }
        }
        let [first, others @ ..] = &mut nodes;
        others.iter().for_each(|other| first.hear(&other.ledger));
        others.iter_mut().for_each(|other| other.hear(&first.ledger));
        nodes
    }

    fn check_erasures_after_an_hour(&self) {
        let nodes = self.nodes_after_an_hour();
        assert!(self.successors_of_kept(&nodes).into_iter().all(Keys::is_empty), "kept for good");
        for cache in self.caches.values().filter(|it| self.keys_of(it).is_some()) {
            let is_erased = nodes[0].ledger.is_retired(&cache.tenant);
            assert!(
                !is_erased || !is_current(cache, &self.truths[cache.name]),
                "erased by waiting"
            );
        }
    }
}

fn is_current(cache: &Cache, truth: &Truth) -> bool {
    truth.versions[cache.version].holder == truth.newest().holder
        && cache.first > truth.purged.max(truth.removed)
}

fn run(seed: u64, weather: Weather) {
    let mut world = World::new(seed, weather);
    let mut firsts = Vec::new();
    while weather == Weather::Late && firsts.len() < NAMES.len() {
        world.step += 1;
        world.edit(firsts.len());
        world.settle();
        firsts.extend(world.request(0, firsts.len()));
        world.settle();
    }
    (0..300).for_each(|_| world.step());
    world.step += 1;
    world.settle();
    for name in 0..NAMES.len() {
        world.request(0, name);
        world.settle();
        let tenants = BTreeSet::from_iter((0..ROUTERS).map(|router| world.request(router, name)));
        assert_eq!(tenants.len(), 1, "routers that have heard each other disagree");
        let last = tenants.into_iter().flatten().next();
        assert!(
            last.zip(firsts.get(name)).is_none_or(|(last, first)| last == *first),
            "a cold cache"
        );
    }
    if weather.is_calm() {
        world.check_erasures_after_an_hour();
    }
    world.delete_all();
}

/// `LEDGER_SEEDS=12` runs twelve times as many.
fn run_seeds(seeds: u64, weather: Weather) {
    let seeds = seeds * std::env::var("LEDGER_SEEDS").map_or(1, |it| it.parse().unwrap());
    let fails = |&seed: &u64| std::panic::catch_unwind(|| run(seed, weather)).is_err();
    assert_eq!(Vec::from_iter((0..seeds).filter(fails)), [0; 0], "these seeds fail");
}

#[test]
fn no_fault_gives_a_stranger_a_cache_or_undoes_a_purge_or_erases_a_holder_that_a_router_has() {
    run_seeds(1500, Weather::Wild);
}

#[test]
fn a_hand_over_whose_edits_were_each_read_by_some_router_gives_no_cache() {
    run_seeds(1000, Weather::Rough);
}

#[test]
fn routers_that_read_every_edit_however_late_end_with_the_first_cache() {
    run_seeds(500, Weather::Late);
}

#[test]
fn routers_that_keep_up_give_each_holder_exactly_its_own_cache() {
    run_seeds(300, Weather::Calm);
}

#[test]
fn so_they_do_if_news_of_an_edit_is_faster_than_their_files() {
    run_seeds(300, Weather::Brisk);
}

#[test]
fn routers_that_share_a_file_miss_no_hand_over_that_their_readings_prove() {
    run_seeds(1000, Weather::Turns);
}

fn check_each_calm_step(bug: &str, holds: impl Fn(&World) -> bool) {
    for seed in 0..300 {
        let mut world = World::new(seed, Weather::Calm);
        for _ in 0..300 {
            world.step();
            assert!(holds(&world), "{bug}: seed {seed}, step {}", world.step);
        }
    }
}

#[test]
#[should_panic(expected = "replaced_holder_waits_an_hour")]
fn routers_that_keep_up_erase_every_earlier_holder_at_once() {
    check_each_calm_step("replaced_holder_waits_an_hour", |world| {
        world.successors_of_kept(&world.nodes).into_iter().all(Keys::is_empty)
    });
}

#[test]
fn routers_that_keep_up_erase_the_earlier_holders_of_names_without_keys_too() {
    check_each_calm_step("shut_out_name_keeps_earlier_holder", |world| {
        world.successors_of_kept(&world.nodes_after_an_hour()).is_empty()
    });
}

#[test]
fn histories_beyond_the_usual_seeds_hold_too() {
    use Weather::*;
    let histories: [(_, &[_]); 3] = [
        (Rough, &[1543, 2142, 2629]),
        (Wild, &[2606, 5229, 15610]),
        (Turns, &[1393, 2543, 3880, 4503, 4675]),
    ];
    for (weather, seeds) in histories {
        seeds.iter().for_each(|&seed| run(seed, weather));
    }
}

#[test]
#[should_panic(expected = "further_seeds_find_leaks")]
fn so_does_one_in_which_two_routers_each_read_one_side_of_a_hand_over() {
    let failure = std::panic::catch_unwind(|| run(4145, Weather::Turns)).err();
    if let Some(failure) = failure {
        assert_eq!(failure.downcast_ref(), Some(&"an earlier holder's cache"));
        panic!("further_seeds_find_leaks");
    }
}
