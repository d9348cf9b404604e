//! Random histories of starts, stops, partitions and commands, on disks that are wiped, swapped,
//! copied, put back from backups or brought from another cluster.
//!
//! The nodes run the real ledger and rules. The oracle sees the true state of every disk.
//!
//! `QUILLPATH_HISTORIES=100000` runs so many.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use quillpath_control::{Belief, CatchingUp, PurgeReceipt, Seat, believable_news};
use quillpath_core::TenantTag;
use quillpath_core::ledger::{Disk, Here, Ledger, NO_CELL, Seal, Witness};
use quillpath_core::stamp::{ClusterId, DiskId, DiskRole};
use quillpath_core::wire::{Confirmations, Remains};

const STEPS: usize = 120;
const ROUTERS: Range<usize> = 0..3;
const STORES: Range<usize> = 3..5;
const WORKER: usize = 5;
const NODES: usize = 6;
const FOREIGN: TenantTag = TenantTag(u64::MAX);

/// Ways to break a rule, each of which the oracle must catch.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ServesWithAnyLedger,
    TrustsAnyStore,
    NamesConfirm,
    BelievesUnsealed,
    SavesWhileBehind,
    LastRouterSignsOff,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Breach {
    ServesWithoutCommand,
    ConfirmedWithoutDisk,
    ObeysAnotherCluster,
    ServesAlone,
    NeverRecovers,
}

type Verdict = Result<(), Breach>;

#[derive(Clone)]
struct Folder {
    id: DiskId,
    ledger: Ledger,
    /// The node that last ran on it, once that has served from it.
    user: Option<usize>,
    is_backup: bool,
}

struct Run {
    ledger: Ledger,
    catching_up: Option<CatchingUp>,
    /// The routers that it has heard while it was behind.
    heard: Vec<usize>,
}

#[derive(Default)]
struct Node {
    folder: Option<Folder>,
    run: Option<Run>,
    side: bool,
}

#[derive(Debug, Default)]
struct Tally {
    confirmed: u64,
    pending: u64,
    catch_ups: u64,
    /// After a folder was lost or restored, no node in reach knew of a member or a command.
    unknowable: u64,
}

struct World<'a> {
    random: Rng,
    flaw: Option<Flaw>,
    tally: &'a mut Tally,
    here: Here,
    nodes: [Node; NODES],
    /// Folders that are away, each with the node that had it.
    shelf: Vec<(usize, Folder)>,
    confirmed: Vec<TenantTag>,
    commands: u64,
    has_replaced_a_folder: bool,
    has_replaced_a_router_folder: bool,
    stores_have_whole_secret: bool,
    is_excused: bool,
}

fn name(at: usize) -> Arc<str> {
    format!("node-{at}").into()
}

/// Both clusters have one secret, so each can sign anything.
fn sealed(mut ledger: Ledger) -> Ledger {
    ledger.seal = Some(Seal { digest: ledger.digest(), signature: ledger.digest() });
    ledger
}

fn is_signed(seal: &Seal) -> bool {
    seal.signature == seal.digest
}

/// What the nodes do.
impl World<'_> {
    fn empty_folder(&mut self) -> Folder {
        let (id, mut ledger) = (self.random.u128(..).to_le_bytes().into(), Ledger::default());
        ledger.cluster = Some(self.here.cluster);
        Folder { id, ledger, user: None, is_backup: false }
    }

    fn disk(&self, at: usize) -> Disk {
        Disk { node: name(at), id: self.nodes[at].folder.as_ref().expect("it has one").id }
    }

    fn seat(&self, at: usize) -> Seat {
        Seat { here: self.here.clone(), disk: self.disk(at), address: name(at) }
    }

    fn run(&mut self, at: usize) -> &mut Run {
        self.nodes[at].run.as_mut().expect("it runs")
    }

    fn serves(&self, at: usize) -> bool {
        self.nodes[at].run.as_ref().is_some_and(|it| it.catching_up.is_none())
    }

    fn reaches(&self, one: usize, other: usize) -> bool {
        let [one, other] = [one, other].map(|it| &self.nodes[it]);
        one.run.is_some() && other.run.is_some() && one.side == other.side
    }

    fn save(&mut self, at: usize) {
        if self.serves(at) || self.flaw == Some(Flaw::SavesWhileBehind) {
            let Node { folder: Some(folder), run: Some(run), .. } = &mut self.nodes[at] else {
                return;
            };
            folder.ledger = run.ledger.clone();
        }
    }

    fn start(&mut self, at: usize) -> Verdict {
        if self.nodes[at].run.is_some() {
            return Ok(());
        }
        let mut ledger =
            self.nodes[at].folder.as_ref().map(|it| it.ledger.clone()).unwrap_or_default();
        ledger.write_as(self.random.u64(..));
        let catching_up = ROUTERS.contains(&at).then(|| CatchingUp::new(&self.seat(at), &ledger));
        self.nodes[at].run = Some(Run { ledger, catching_up, heard: Vec::new() });
        self.review(at)
    }

    fn review(&mut self, at: usize) -> Verdict {
        let Some(Run { ledger, catching_up: Some(state), .. }) = &self.nodes[at].run else {
            return Ok(());
        };
        let is_hasty = self.flaw == Some(Flaw::ServesWithAnyLedger) && ledger.nonce().is_some();
        if state.awaited(&self.seat(at), ledger).is_some() && !is_hasty {
            return Ok(());
        }
        self.tally.catch_ups += 1;
        self.judge_catching_up(at)?;
        // Its clock may show anything.
        let (seat, clock) = (self.seat(at), Duration::from_secs(self.random.u64(..1000)));
        let run = self.run(at);
        run.catching_up = None;
        seat.take(&mut run.ledger, clock);
        self.save(at);
        self.nodes[at].folder.iter_mut().for_each(|it| it.is_backup = false);
        Ok(())
    }

    fn witness(&self, router: usize) -> Witness {
        let run = self.nodes[router].run.as_ref().expect("it runs");
        run.catching_up
            .as_ref()
            .map_or(self.seat(router).witness(&run.ledger, true), CatchingUp::witness)
    }

    /// `at` dials a router. Says whether they are linked.
    fn link(&mut self, at: usize, router: usize) -> Result<bool, Breach> {
        if at == router || !self.reaches(at, router) {
            return Ok(false);
        }
        let (outline, ours) = (self.run(at).ledger.outline(), self.run(router).ledger.clone());
        let theirs = self.run(at).ledger.beyond(&ours.outline());
        let has_whole_secret = !STORES.contains(&at) || self.stores_have_whole_secret;
        let belief = Belief::in_store(&ours, (&theirs, &outline), has_whole_secret, is_signed);
        let (Belief::Proved(news) | Belief::Harmless { news, .. }) = &belief else {
            return Ok(false);
        };
        let witness = match at {
            WORKER => None,
            _ if ROUTERS.contains(&at) => Some(self.witness(at)),
            _ => Some(Witness {
                has_caught_up: self.flaw == Some(Flaw::TrustsAnyStore),
                ..theirs.witness(DiskRole::Store, &self.disk(at))
            }),
        };
        let run = self.run(router);
        run.ledger.merge(news);
        run.heard.push(at);
        run.catching_up.iter_mut().zip(witness).for_each(|(state, it)| state.heard(it));
        self.save(router);
        self.review(router)?;
        if !self.serves(router) && !ROUTERS.contains(&at) {
            return Ok(false);
        }
        if matches!(belief, Belief::Harmless { has_more: true, .. }) {
            self.run(at).ledger.drop_unsealed();
        }
        self.tell(router, at);
        Ok(true)
    }

    /// What a router does for a linked node whenever its ledger or its list changes.
    fn tell(&mut self, router: usize, at: usize) {
        let seat = self.seat(router);
        if self.serves(router) && !self.run(router).ledger.members.disks.lists(&seat.disk) {
            seat.take(&mut self.run(router).ledger, Duration::ZERO);
        }
        if STORES.contains(&at) {
            let disk = self.disk(at);
            seat.enrol_store(&mut self.run(router).ledger, &disk, false);
            self.nodes[at].folder.iter_mut().for_each(|it| it.user = Some(at));
        }
        let ours = self.run(router).ledger.clone();
        let theirs = &mut self.run(at).ledger;
        theirs.merge(&if STORES.contains(&at) { sealed(ours.clone()) } else { ours.clone() });
        if STORES.contains(&at) {
            let news = believable_news(&ours, theirs.news_for(&ours), is_signed);
            self.run(router).ledger.merge(&news);
        }
        self.save(router);
        self.save(at);
    }

    fn link_all(&mut self, router: usize) -> Result<Vec<usize>, Breach> {
        let mut linked = Vec::new();
        for at in 0..NODES {
            linked.extend(self.link(at, router)?.then_some(at));
        }
        Ok(linked)
    }

    fn stop(&mut self, router: usize) -> Verdict {
        let mut heard = Vec::new();
        for at in ROUTERS {
            if self.serves(router) && self.random.bool() && self.link(at, router)? {
                heard.push(self.witness(at));
            }
        }
        let (seat, flaw) = (self.seat(router), self.flaw);
        if self.serves(router) {
            let ledger = &mut self.run(router).ledger;
            if flaw == Some(Flaw::LastRouterSignsOff) {
                ledger.members.disks.strike_disk(&seat.disk);
            }
            seat.leave(ledger, &heard);
            for at in (0..NODES).filter(|&it| it != router) {
                if self.reaches(router, at) && self.random.bool() {
                    let ours = self.run(router).ledger.clone();
                    let news = if STORES.contains(&at) { sealed(ours) } else { ours };
                    self.run(at).ledger.merge(&news);
                    self.save(at);
                }
            }
            self.save(router);
        }
        self.nodes[router].run = None;
        Ok(())
    }

    /// Says whether it is confirmed.
    fn command(&mut self, router: usize) -> Result<bool, Breach> {
        if !self.serves(router) {
            return Ok(false);
        }
        self.commands += 1;
        let (tag, mut answers) = (TenantTag(self.commands), Vec::new());
        self.run(router).ledger.purge_tag(tag);
        // The second round brings back the members that the others know.
        self.link_all(router)?;
        let linked = self.link_all(router)?;
        for at in linked.into_iter().chain([router]) {
            if !self.serves(at) {
                continue;
            }
            let mut answer = Confirmations { by: Some(NO_CELL.into()), ..<_>::default() };
            answer.confirmed.extend((!ROUTERS.contains(&at)).then(|| (name(at), Remains::Nothing)));
            answer.disks.extend((at != WORKER).then(|| self.disk(at)));
            if self.flaw == Some(Flaw::NamesConfirm) {
                let all = self.run(router).ledger.members.disks.listed().filter_map(|it| it.disk());
                answer.disks.extend(all.filter(|it| it.node == name(at)));
            }
            answers.push((NO_CELL.into(), answer));
        }
        let here = self.here.clone();
        let sum = PurgeReceipt::of(answers, &[tag], &self.run(router).ledger.members, &here);
        if !sum.receipt.pending.is_empty() {
            self.tally.pending += 1;
            return Ok(false);
        }
        self.tally.confirmed += 1;
        self.confirmed.push(tag);
        self.judge_confirmation(router, tag).map(|()| true)
    }

    /// The operator wipes the folders that a node had before, and says so.
    fn forget_former_disks(&mut self, at: usize, router: usize) {
        if self.nodes[router].run.is_some() {
            self.shelf.retain(|it| it.0 != at);
            let (here, in_use) = (self.here.clone(), [self.disk(at)]);
            self.run(router).ledger.members.disks.forget((&here, NO_CELL), &name(at), &in_use);
            self.save(router);
        }
    }

    fn replace_folder(&mut self, at: usize, new: Folder, keeps_old: bool) {
        self.has_replaced_a_folder = true;
        self.has_replaced_a_router_folder |= ROUTERS.contains(&at);
        self.nodes[at].run = None;
        let old = self.nodes[at].folder.replace(new);
        self.shelf.extend(old.filter(|_| keeps_old).map(|it| (at, it)));
    }

    /// The stamp has been replaced, and the ledger edited to match.
    fn foreign_folder(&mut self, at: usize) -> Folder {
        let (mut folder, mut theirs) = (self.empty_folder(), Ledger::default());
        theirs.cluster = Some([1; 16].into());
        theirs.found(1, Duration::ZERO);
        theirs.purge_tag(FOREIGN);
        let disk = Disk { node: name(at), id: folder.id };
        theirs.members.disks.list_store([1; 16].into(), &disk);
        folder.ledger = sealed(theirs);
        folder.ledger.cluster = Some(self.here.cluster);
        folder
    }

    fn step(&mut self, kind: usize) -> Verdict {
        let (router, node) = (self.random.usize(ROUTERS), self.random.usize(..NODES));
        let (store, with_folder) = (self.random.usize(STORES), self.random.usize(..STORES.end));
        match kind {
            0 => self.start(node)?,
            1 => _ = self.link(node, router)?,
            2 => _ = self.command(router)?,
            3 => ROUTERS.into_iter().try_for_each(|it| self.review(it))?,
            4 => self.nodes[node].run = None,
            5 => self.stop(router)?,
            6 => {
                let is_healed = self.random.bool();
                self.nodes.iter_mut().for_each(|it| it.side = !is_healed && self.random.bool());
            }
            7 | 8 => {
                let (at, new) = (if kind == 7 { store } else { router }, self.empty_folder());
                let keeps_old = self.random.bool();
                self.replace_folder(at, new, keeps_old);
            }
            9 if !self.shelf.is_empty() => {
                let (at, folder) = self.shelf.swap_remove(self.random.usize(..self.shelf.len()));
                // A backup is copied over its original.
                let keeps_old = self.disk(at).id != folder.id;
                self.replace_folder(at, folder, keeps_old);
            }
            10 => {
                let copy = self.nodes[router].folder.clone().expect("it has one");
                self.shelf.push((router, Folder { is_backup: true, user: None, ..copy }));
            }
            11 => {
                let other = STORES.start + STORES.end - 1 - store;
                let copy = self.nodes[other].folder.clone().expect("it has one");
                let ids = self.shelf.iter().filter(|it| it.0 == store).map(|it| it.1.id);
                if ids.chain([self.disk(store).id]).all(|it| it != copy.id) {
                    self.replace_folder(store, Folder { user: None, ..copy }, true);
                }
            }
            12 => {
                let foreign = self.foreign_folder(store);
                self.replace_folder(store, foreign, true);
            }
            13 => self.forget_former_disks(with_folder, router),
            14 => {
                // Its damaged ledger is moved away, and the stamp stays.
                let Folder { id, user, .. } =
                    self.nodes[router].folder.clone().expect("it has one");
                let blank = Folder { id, user, ..self.empty_folder() };
                self.replace_folder(router, blank, false);
            }
            _ => {}
        }
        let obeys =
            |at: usize| self.nodes[at].run.iter().any(|it| it.ledger.has_record_of(FOREIGN));
        if ROUTERS.into_iter().any(obeys) { Err(Breach::ObeysAnotherCluster) } else { Ok(()) }
    }
}

/// The oracle.
impl World<'_> {
    fn folders(&self) -> impl Iterator<Item = (usize, &Folder)> {
        let in_place =
            self.nodes.iter().enumerate().filter_map(|(at, it)| Some((at, it.folder.as_ref()?)));
        in_place.chain(self.shelf.iter().map(|(at, it)| (*at, it)))
    }

    fn judge_catching_up(&mut self, at: usize) -> Verdict {
        let Node { folder: Some(own), run: Some(run), .. } = &self.nodes[at] else { return Ok(()) };
        let missed = self.confirmed.iter().find(|&&tag| !run.ledger.has_record_of(tag));
        let Some(&tag) = missed.filter(|_| !self.is_excused) else { return Ok(()) };
        // A router that has lost its folder can wait only for the disks that it is told of.
        let knows_a_holder = self.folders().any(|(other, folder)| {
            let has_spoken =
                ROUTERS.contains(&other) && (other == at || run.heard.contains(&other));
            let disk = Disk { node: name(other), id: folder.id };
            folder.ledger.has_record_of(tag) && run.ledger.members.disks.lists(&disk) && !has_spoken
        });
        let heard = run.heard.iter().filter_map(|&it| self.nodes[it].folder.as_ref());
        let rests_on_a_backup = heard.chain([own]).any(|it| it.is_backup);
        // All who had heard of its listing have lost their folders, so no command waited for it.
        let lists_it = |it: &Folder| it.ledger.members.disks.lists(&self.disk(at));
        let mut holders = self.folders().filter(|it| it.1.ledger.has_record_of(tag));
        let was_unknown = lists_it(own) && !holders.any(|it| lists_it(it.1));
        drop(holders);
        if !self.has_replaced_a_router_folder
            || knows_a_holder && !rests_on_a_backup && !was_unknown
        {
            return Err(Breach::ServesWithoutCommand);
        }
        (self.is_excused, self.tally.unknowable) = (true, self.tally.unknowable + 1);
        Ok(())
    }

    fn judge_confirmation(&mut self, router: usize, tag: TenantTag) -> Verdict {
        // A store's disk counts wherever it is, since it has blocks. A router counts while it serves.
        let stores = self.folders().filter(|(at, it)| it.user == Some(*at));
        let routers = ROUTERS.filter(|&it| self.serves(it));
        let routers = routers.filter_map(|at| Some((at, self.nodes[at].folder.as_ref()?)));
        let lacking = stores.chain(routers).filter(|(_, it)| !it.ledger.has_record_of(tag));
        let lacking = Vec::from_iter(lacking.map(|(at, it)| Disk { node: name(at), id: it.id }));
        if lacking.is_empty() || self.is_excused {
            return Ok(());
        }
        // A member is unknown if all who had heard of it have lost their folders.
        let disks = &self.run(router).ledger.members.disks;
        if lacking.iter().any(|it| disks.lists(it)) || !self.has_replaced_a_folder {
            return Err(Breach::ConfirmedWithoutDisk);
        }
        (self.is_excused, self.tally.unknowable) = (true, self.tally.unknowable + 1);
        Ok(())
    }

    fn heal(&mut self) -> Verdict {
        self.nodes.iter_mut().for_each(|it| it.side = false);
        (0..NODES).try_for_each(|it| self.start(it))?;
        for _ in 0..3 {
            ROUTERS
                .into_iter()
                .try_for_each(|it| self.review(it).and(self.link_all(it).map(drop)))?;
        }
        Ok(())
    }

    /// The operator does what the messages ask. Then all serve, but none starts alone unasked.
    fn settle(&mut self) -> Verdict {
        for store in STORES {
            if self.nodes[store].folder.iter().any(|it| it.ledger.has_record_of(FOREIGN)) {
                let new = self.empty_folder();
                self.replace_folder(store, new, false);
            }
        }
        self.stores_have_whole_secret = true;
        self.heal()?;
        if ROUTERS.into_iter().all(|it| self.run(it).ledger.nonce().is_none()) {
            return Ok(());
        }
        (0..STORES.end).for_each(|at| ROUTERS.for_each(|it| self.forget_former_disks(at, it)));
        self.heal()?;
        (0..STORES.end).for_each(|at| self.forget_former_disks(at, 0));
        if !ROUTERS.into_iter().all(|it| self.serves(it)) || !self.command(0)? {
            return Err(Breach::NeverRecovers);
        }
        // Only one router remains, and the stores die while it restarts.
        [2, 1].into_iter().try_for_each(|it| self.stop(it))?;
        for at in 1..3 {
            let disk = self.disk(at);
            self.run(0).ledger.members.disks.strike_disk(&disk);
        }
        self.stop(0)?;
        STORES.for_each(|it| self.nodes[it].run = None);
        self.start(0)?;
        if self.serves(0) {
            return Err(Breach::ServesAlone);
        }
        for store in STORES {
            let disk = self.disk(store);
            self.run(0).ledger.members.disks.strike_disk(&disk);
        }
        self.review(0)?;
        if self.serves(0) { Ok(()) } else { Err(Breach::NeverRecovers) }
    }
}

/// No node runs yet, and the first router's folder has the first ledger.
fn founded(seed: u64, random: Rng, flaw: Option<Flaw>, tally: &mut Tally) -> World<'_> {
    let here = Here { cluster: ClusterId::from([0; 16]), cell: NO_CELL.into() };
    let mut world = World {
        random,
        flaw,
        tally,
        here,
        nodes: Default::default(),
        shelf: Vec::new(),
        confirmed: Vec::new(),
        commands: 0,
        has_replaced_a_folder: false,
        has_replaced_a_router_folder: false,
        stores_have_whole_secret: flaw == Some(Flaw::BelievesUnsealed),
        is_excused: false,
    };
    (0..STORES.end).for_each(|at| world.nodes[at].folder = Some(world.empty_folder()));
    world.nodes[0].folder.iter_mut().for_each(|it| it.ledger.found(seed, Duration::ZERO));
    world
}

fn history(seed: u64, flaw: Option<Flaw>, tally: &mut Tally) -> Verdict {
    let mut random = Rng::with_seed(seed);
    // Each kind of fault is left out of half of the histories, so that none hides another's effects.
    let faults = [5, 5, 4, 2, 2, 2, 1, 1, 1, 3, 2].map(|it| if random.bool() { it } else { 0 });
    let weights = [24, 24, 10, 4].into_iter().chain(faults).enumerate();
    let kinds = Vec::from_iter(weights.flat_map(|(kind, it)| std::iter::repeat_n(kind, it)));
    let mut world = founded(seed, random, flaw, tally);
    world.start(0)?;
    for _ in 0..STEPS {
        let kind = kinds[world.random.usize(..kinds.len())];
        world.step(kind)?;
    }
    world.settle()
}

#[test]
fn no_history_undoes_or_falsely_confirms_a_command() {
    let count = std::env::var("QUILLPATH_HISTORIES").map_or(1000, |it| it.parse().unwrap());
    let mut tally = Tally::default();
    let judged = (0..count).map(|seed| (seed, history(seed, None, &mut tally)));
    let breaches = Vec::from_iter(judged.filter(|it| it.1.is_err()));
    println!("{count} histories: {tally:?}");
    assert!(
        breaches.is_empty(),
        "{} breaches: {:?}",
        breaches.len(),
        &breaches[..breaches.len().min(9)]
    );
    assert!([tally.confirmed, tally.pending, tally.catch_ups].iter().all(|&it| it > count));
}

/// Chance seldom finds this, since no router serves on the word of its own folder.
#[test]
fn a_router_that_saved_a_workers_stale_copy_would_mislead_another() {
    let play = |flaw| -> Verdict {
        let mut tally = Tally::default();
        let mut world = founded(0, Rng::with_seed(0), flaw, &mut tally);
        [0, STORES.start, WORKER].into_iter().try_for_each(|it| world.start(it))?;
        world.link_all(0)?;
        world.nodes[WORKER].side = true;
        assert!(world.command(0)?);
        (world.nodes[STORES.start].run, world.nodes[WORKER].side) = (None, false);
        let blank = Folder { id: world.disk(0).id, ..world.empty_folder() };
        world.replace_folder(0, blank, false);
        world.start(0)?;
        world.link(WORKER, 0)?;
        world.nodes[0].run = None;
        [0, 1].into_iter().try_for_each(|it| world.start(it))?;
        world.link(0, 1).map(drop)
    };
    assert_eq!(play(None), Ok(()));
    assert_eq!(play(Some(Flaw::SavesWhileBehind)), Err(Breach::ServesWithoutCommand));
}

#[test]
fn the_oracle_catches_each_flaw() {
    for (flaw, expected) in [
        (Flaw::ServesWithAnyLedger, Breach::ServesWithoutCommand),
        (Flaw::TrustsAnyStore, Breach::ServesWithoutCommand),
        (Flaw::NamesConfirm, Breach::ConfirmedWithoutDisk),
        (Flaw::BelievesUnsealed, Breach::ObeysAnotherCluster),
        (Flaw::LastRouterSignsOff, Breach::ServesWithoutCommand),
    ] {
        let verdict = |seed| history(seed, Some(flaw), &mut Tally::default()).err();
        assert!((0..20_000).filter_map(verdict).any(|it| it == expected), "{flaw:?}, {expected:?}");
    }
}
