//! Purges at every point of a restore. One that is confirmed has left none of its tenant's records,
//! and none ever costs another tenant's.

use std::io::Write;

use super::losses::{Stepped, has};
use super::*;
use crate::log::DOUBT;
use crate::tag::Untagged;

const RECORDS: usize = 0;
const HEADS: usize = 1;

/// The orders in which the files get their halves.
const ORDERS: [&[usize]; 8] = [
    &[RECORDS, RECORDS],
    &[HEADS, HEADS],
    &[RECORDS, RECORDS, HEADS, HEADS],
    &[HEADS, HEADS, RECORDS, RECORDS],
    &[RECORDS, HEADS, RECORDS, HEADS],
    &[RECORDS, HEADS, HEADS, RECORDS],
    &[HEADS, RECORDS, RECORDS, HEADS],
    &[HEADS, RECORDS, HEADS, RECORDS],
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Purge {
    /// It ended before the restore. The backup is from before it, or after.
    Old {
        is_in_backup: bool,
    },
    /// It comes in the middle.
    New,
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Life {
    /// The purge comes before it has looked at the files.
    Unaware,
    Running,
    /// It restarts in the middle.
    Restarted,
    /// It starts in the middle.
    Stopped,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    order: &'static [usize],
    /// How many halves have been copied in the middle.
    copied: usize,
    /// The segment's files had been deleted. Otherwise they are written over.
    was_lost: bool,
    life: Life,
    purge: Purge,
    /// Whether the purged tenant's runs are the even ones or the odd, and so whose run is cut.
    parity: usize,
    /// Otherwise an earlier release has written the segment.
    has_tags: bool,
}

struct Scene {
    dir: tempfile::TempDir,
    node: Option<Stepped>,
    ledger: Ledger,
    paths: [PathBuf; 2],
    purged: Vec<Vec<BlockKey>>,
    others: Vec<Vec<BlockKey>>,
}

impl Scene {
    /// One closed segment, in which the runs of two tenants alternate.
    fn new(parity: usize) -> Self {
        let dir = tempdir().unwrap();
        let mut node = Stepped::open(dir.path(), 100_000);
        let (mut purged, mut others) = (Vec::new(), Vec::new());
        for family in 0..9 {
            let (keys, is_purged) = (chunk(family, 0, 64), family as usize % 2 == parity);
            node.store.write_for(if is_purged { "acme" } else { "globex" }, &keys);
            if is_purged { &mut purged } else { &mut others }.push(keys);
        }
        node.drain();
        let paths = node.store.0.folder.segment_files(0);
        let mut scene =
            Self { dir, node: Some(node), ledger: Ledger::default(), paths, purged, others };
        scene.start();
        scene
    }

    fn node(&mut self) -> &mut Stepped {
        self.node.as_mut().unwrap()
    }

    fn start(&mut self) {
        self.node = None;
        let node = self.node.insert(Stepped::open(self.dir.path(), 100_000));
        node.store.0.retire(&self.ledger.retired());
    }

    /// Returns whether all purges are confirmed.
    fn work(&mut self, looks_first: bool) -> bool {
        let Stepped { store, disk } = self.node();
        for turn in 0..12 {
            if looks_first || turn >= 4 {
                disk.checked -= Duration::from_secs(1);
            }
            _ = (store.0.step(disk, u64::MAX), store.0.purge(disk));
        }
        !store.0.is_retiring()
    }

    /// Returns whether it is confirmed.
    fn purge(&mut self, looks_first: bool) -> bool {
        self.ledger.purge("acme");
        let retired = self.ledger.retired();
        self.node().store.0.retire(&retired);
        let is_confirmed = self.work(looks_first);
        assert!(!is_confirmed || self.on_disk(&self.purged) == 0, "confirmed too early");
        is_confirmed
    }

    fn on_disk(&self, chunks: &[Vec<BlockKey>]) -> usize {
        let bytes: Vec<u8> = files(self.dir.path()).iter().flat_map(fs::read).flatten().collect();
        chunks.iter().filter(|keys| has(&bytes, keys)).count()
    }

    fn expect_others(&mut self) {
        let Stepped { store, .. } = self.node.as_ref().unwrap();
        for keys in &self.others {
            let run = store.0.state.lock().catalog.read(&read(keys, 0)).pop();
            let run = run.expect("another tenant's run is not held");
            let file = store.0.state.lock().files[&run.place.unwrap().segment].clone();
            assert!(file.read(&run).unwrap().is_some_and(|it| it == records(keys)), "zeroed");
        }
    }
}

/// Copies a file as `cp` does, a half at a time.
struct Copy {
    path: PathBuf,
    bytes: Vec<u8>,
    file: Option<fs::File>,
    /// Stands for the file system's clock, which is too coarse for this test.
    time: std::time::SystemTime,
}

impl Copy {
    fn of(path: &PathBuf) -> Self {
        let (bytes, time) = (fs::read(path).unwrap(), std::time::UNIX_EPOCH);
        Self { path: path.clone(), bytes, file: None, time }
    }

    fn advance(&mut self) {
        let (first, second) = self.bytes.split_at(self.bytes.len() / 2);
        let half = if self.file.is_none() { first } else { second };
        let file = self.file.get_or_insert_with(|| fs::File::create(&self.path).unwrap());
        self.time += Duration::from_secs(1);
        file.write_all(half).and_then(|()| file.set_modified(self.time)).unwrap();
    }
}

fn play(case: Case) {
    let _earlier_release = (!case.has_tags).then(Untagged::begin);
    let mut scene = Scene::new(case.parity);
    let mut copies = scene.paths.each_ref().map(Copy::of);
    if case.purge != Purge::New {
        assert!(scene.purge(true));
    }
    if case.purge == (Purge::Old { is_in_backup: true }) {
        copies = scene.paths.each_ref().map(Copy::of);
    }
    if case.was_lost {
        scene.node = None;
        scene.paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        scene.start();
        scene.work(true);
    }
    if case.life == Life::Stopped {
        scene.node = None;
    }
    let (before, after) = case.order.split_at(case.copied);
    for &file in before {
        copies[file].advance();
        if matches!(case.life, Life::Running | Life::Restarted) {
            scene.work(true);
        }
    }
    if matches!(case.life, Life::Restarted | Life::Stopped) {
        scene.start();
    }
    if matches!(case.purge, Purge::Old { .. }) {
        scene.work(true);
    } else {
        let is_confirmed = scene.purge(case.life != Life::Unaware);
        assert!(is_confirmed || !after.is_empty(), "a purge waits for whole files");
    }
    for &file in after {
        copies[file].advance();
        scene.work(true);
    }
    scene.expect_others();
    if case.parity == 0 {
        assert!(
            scene.purge(true) || {
                scene.node().disk.log.let_pass(DOUBT);
                scene.work(true)
            }
        );
    } else {
        scene.node().disk.log.let_pass(DOUBT);
        assert!(scene.work(true));
    }
    assert_eq!(scene.on_disk(&scene.purged), 0);
    scene.start();
    scene.work(true);
    scene.expect_others();
}

fn play_all(purge: Purge) {
    let mut failed = Vec::new();
    for (order, was_lost) in ORDERS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        if was_lost && order.len() < 4 {
            continue;
        }
        for life in [Life::Unaware, Life::Running, Life::Restarted, Life::Stopped] {
            for (copied, parity) in (1..=order.len()).flat_map(|it| [(it, 0), (it, 1)]) {
                for has_tags in [false, true] {
                    let case = Case { order, copied, was_lost, life, purge, parity, has_tags };
                    if std::panic::catch_unwind(|| play(case)).is_err() {
                        failed.push(format!("{case:?}"));
                    }
                }
            }
        }
    }
    assert!(failed.is_empty(), "{} cases fail:\n{}", failed.len(), failed.join("\n"));
}

#[test]
fn a_new_purge_at_any_point_of_a_restore() {
    play_all(Purge::New);
}

#[test]
fn a_second_purge_at_any_point_of_a_restore() {
    play_all(Purge::Both);
}

#[test]
fn an_old_purge_at_any_point_of_a_restore_from_before_it() {
    play_all(Purge::Old { is_in_backup: false });
}

#[test]
fn an_old_purge_at_any_point_of_a_restore_from_after_it() {
    play_all(Purge::Old { is_in_backup: true });
}

#[test]
fn a_purge_gives_up_on_heads_that_never_come() {
    let _earlier_release = Untagged::begin();
    let mut scene = Scene::new(0);
    Copy::of(&scene.paths[HEADS]).advance();
    scene.start();
    assert!(!scene.purge(true));
    assert_eq!(scene.on_disk(&scene.others), scene.others.len());
    scene.node().disk.log.let_pass(DOUBT);
    assert!(scene.work(true));
    assert_eq!(scene.on_disk(&scene.purged), 0);
}
