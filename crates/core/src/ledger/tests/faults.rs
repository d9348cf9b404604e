//! Random edits and purges, among routers that lag, restart, lose folders and disagree on the time.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::*;
use crate::BlockKey;

const NAMES: [&str; 2] = ["a", "b"];
const ROUTERS: usize = 3;
/// The others are stores.
const NODES: usize = 5;

/// What a name truly stands for, to someone who sees everything.
#[derive(Default)]
struct Truth {
    last_keys: Keys,
    /// Counts its holders and purges.
    cache: u32,
    /// Keys that were ever listed together, or beside one such, have the same number.
    circles: BTreeMap<KeyId, u64>,
}

struct Served {
    tenant: Tenant,
    key: KeyId,
    cache: u32,
    first: usize,
}

struct World {
    rng: Rng,
    /// Every router reads each edit, and every node hears of each change, before the next.
    is_calm: bool,
    files: Vec<File>,
    truths: [Truth; 2],
    nodes: [Node; NODES],
    /// The edit that each router has reached.
    versions: [usize; ROUTERS],
    sides: [bool; NODES],
    /// Each purge's name and step, and those that each node has been told of.
    purges: [BTreeSet<(&'static str, usize)>; NODES],
    total_loss: usize,
    served: BTreeMap<BlockKey, Served>,
    step: usize,
}

impl World {
    fn new(seed: u64, is_calm: bool) -> Self {
        let (truths, nodes, versions, sides, purges, served) = Default::default();
        let (rng, files, total_loss, step) = (Rng::with_seed(seed), vec![file("z0")], 0, 0);
        let mut world = Self {
            rng,
            is_calm,
            files,
            truths,
            nodes,
            versions,
            sides,
            purges,
            total_loss,
            served,
            step,
        };
        (0..NODES).for_each(|node| world.replace(node));
        world
    }

    fn replace(&mut self, at: usize) {
        let clock = START + Duration::from_secs(self.rng.u64(..1_000_000));
        self.purges[at].clear();
        self.nodes[at] = Node::default();
        if at < ROUTERS {
            self.nodes[at] = Node::new(self.rng.u64(..), clock);
            self.read(at, self.versions[at]);
        } else {
            self.nodes[at].ledger.note_store();
        }
    }

    fn read(&mut self, router: usize, version: usize) {
        (self.versions[router], self.nodes[router].file) = (version, self.files[version].clone());
        self.nodes[router].wait(READING);
    }

    fn tell(&mut self, from: usize, to: usize) {
        if self.sides[from] == self.sides[to] {
            let (ledger, purges) = (self.nodes[from].ledger.clone(), self.purges[from].clone());
            self.nodes[to].hear(&ledger);
            self.purges[to].extend(purges);
        }
    }

    fn settle(&mut self) {
        self.sides = [false; NODES];
        for _ in 0..2 {
            (0..ROUTERS).for_each(|router| self.read(router, self.files.len() - 1));
            (1..NODES).for_each(|node| self.tell(node, 0));
            (1..NODES).for_each(|node| self.tell(0, node));
        }
    }

    fn edit(&mut self, name: usize) {
        let (truth, mut file) = (&mut self.truths[name], self.files.last().unwrap().clone());
        let (new, mut keys) = (key(100 + self.step as u32), truth.last_keys.clone());
        let earlier = self.rng.choice(truth.circles.keys().copied()).unwrap_or(new);
        let (kind, key) = (self.rng.u8(..8), if self.rng.u8(..4) == 0 { earlier } else { new });
        match kind {
            0..2 => _ = keys.insert(key),
            2..4 => _ = self.rng.choice(keys.clone()).map(|key| keys.remove(&key)),
            4 => keys = [key].into(),
            5 | 6 => keys.clear(),
            _ => {}
        }
        if !keys.is_empty() {
            truth.cache += u32::from(keys.is_disjoint(&truth.last_keys));
            let joined: Vec<_> =
                keys.iter().filter_map(|it| truth.circles.get(it).copied()).collect();
            let circles = truth.circles.values_mut().filter(|circle| joined.contains(circle));
            circles.for_each(|circle| *circle = new.0);
            truth.circles.extend(keys.iter().map(|&key| (key, new.0)));
            truth.last_keys = keys.clone();
        }
        _ = if kind == 6 {
            file.remove(NAMES[name])
        } else {
            file.insert(NAMES[name].into(), keys)
        };
        self.files.push(file);
    }

    fn request(&mut self, router: usize, name: usize) -> Option<Tenant> {
        let key = self.rng.choice(self.nodes[router].file.get(NAMES[name])?.iter().copied())?;
        let (tenant, truth) = (self.nodes[router].serve(NAMES[name]), &self.truths[name]);
        if self.is_calm {
            let mut own = self.served.values().filter(|it| it.cache == truth.cache);
            assert!(own.all(|it| it.tenant.as_str() != NAMES[name] || it.tenant == tenant), "lost");
        }
        let new = Served { tenant: tenant.clone(), key, cache: truth.cache, first: self.step };
        let cache = self.served.entry(root(&tenant)).or_insert(new);
        assert_eq!(truth.circles[&cache.key], truth.circles[&key], "a stranger's cache");
        assert!(!self.is_calm || cache.cache == truth.cache, "an earlier holder's cache");
        let purges = self.purges[router].iter().filter(|it| it.0 == NAMES[name]);
        let last_purge = purges.map(|it| it.1).max().unwrap_or(0);
        assert!(cache.first > last_purge.max(self.total_loss), "a cache that may have been purged");
        Some(tenant)
    }

    fn step(&mut self) {
        self.step += 1;
        let (router, node) = (self.rng.usize(..ROUTERS), self.rng.usize(..NODES));
        let name = self.rng.usize(..NAMES.len());
        match self.rng.u8(..100) {
            0..15 => self.edit(name),
            15..45 => _ = self.request(router, name),
            45..48 => {
                self.nodes[router].ledger.purge(NAMES[name], Duration::ZERO);
                self.purges[router].insert((NAMES[name], self.step));
                self.truths[name].cache += 1;
            }
            48..52 => self.nodes[router].restart(self.rng.u64(..), ClusterId::default()),
            52..55 => self.replace(node),
            55..58 => {
                self.nodes[router].wait(TIME_TO_REMOVE + READING);
                if self.is_calm {
                    // Only a router that saw it go can remove a holder, and the others are as slow.
                    (0..ROUTERS).for_each(|it| _ = self.nodes[it].wait(TIME_TO_REMOVE + READING));
                }
            }
            58..61 => self.sides[node] ^= true,
            61 if !self.is_calm => {
                (0..NODES).for_each(|node| self.replace(node));
                self.total_loss = self.step;
            }
            62..75 => {
                let version = self.rng.usize(self.versions[router]..self.files.len());
                self.read(router, version);
            }
            _ => [(router, node), (node, router)].into_iter().for_each(|it| self.tell(it.0, it.1)),
        }
        if self.is_calm {
            self.settle();
        }
        self.check_erasures();
    }

    fn check_erasures(&mut self) {
        for (node, purges) in self.nodes.iter().zip(&self.purges) {
            for Served { tenant, first, .. } in self.served.values() {
                let is_purged = purges.iter().any(|it| it.0 == tenant.as_str() && it.1 > *first);
                assert!(!is_purged || node.ledger.is_retired(tenant), "a purge was undone");
            }
        }
        for (name, truth) in NAMES.iter().zip(&mut self.truths).filter(|_| self.is_calm) {
            let own = self.served.values().filter(|it| it.tenant.as_str() == *name);
            let (current, earlier): (Vec<_>, Vec<_>) = own.partition(|it| it.cache == truth.cache);
            let is_erased = |it: &&Served| self.nodes[NODES - 1].ledger.is_retired(&it.tenant);
            // A holder that is missing for long is removed, and whoever follows is a new one.
            if current.iter().any(is_erased) {
                assert!(!self.nodes[0].file.contains_key(*name), "a listed holder was erased");
                truth.cache += 1;
            }
            let is_listed = self.nodes[0].file.get(*name).is_some_and(|keys| !keys.is_empty());
            assert!(!is_listed || earlier.iter().all(is_erased), "kept");
        }
    }
}

fn run(seed: u64, is_calm: bool) {
    let mut world = World::new(seed, is_calm);
    (0..300).for_each(|_| world.step());
    world.step += 1;
    world.settle();
    for name in 0..NAMES.len() {
        world.request(0, name);
        world.settle();
        let tenants = BTreeSet::from_iter((0..ROUTERS).map(|router| world.request(router, name)));
        assert_eq!(tenants.len(), 1, "routers that have heard each other disagree");
    }
    assert!(world.nodes.iter().all(|node| node.ledger.books == world.nodes[0].ledger.books));
}

fn run_seeds(seeds: u64, is_calm: bool) {
    for seed in 0..seeds {
        assert!(std::panic::catch_unwind(|| run(seed, is_calm)).is_ok(), "with seed {seed}");
    }
}

#[test]
fn no_fault_gives_a_stranger_a_cache_or_undoes_a_purge() {
    run_seeds(1500, false);
}

#[test]
fn routers_that_keep_up_give_each_holder_exactly_its_own_cache() {
    run_seeds(300, true);
}
