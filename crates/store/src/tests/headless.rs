//! What has neither a head nor a tag is damage. A purge erases it at once, and nothing else with it.

use std::io::Write;

use fastrand::Rng;
use quillpath_catalog::Filed;

use quillpath_catalog::Arrival;

use super::losses::{Stepped, has};
use super::*;
use crate::tag::Untagged;

const FILE_BYTES: u32 = 4_096;

impl Stepped {
    /// An engine's block.
    pub fn save(&self, tenant: &str, family: u32) {
        let block = ChunkWrite::new(label(tenant), &chunk(family, 0, 1), 0, Bytes::new());
        let fill = |mut file: &fs::File| file.write_all(&[7; FILE_BYTES as usize]);
        self.store.0.receive_file(&block, FILE_BYTES, Arrival::FromWorker, fill).unwrap();
    }

    pub fn files(&self) -> Vec<Filed> {
        self.store.0.state.lock().catalog.files().map(|it| it.1).collect()
    }

    /// Returns whether all purges are confirmed.
    pub fn work(&mut self) -> bool {
        for _ in 0..12 {
            _ = (self.step(u64::MAX), self.store.0.purge(&mut self.disk));
        }
        !self.store.0.is_retiring()
    }
}

pub fn engine_files(data: &Path) -> Vec<PathBuf> {
    files(&data.join("blocks-v3")).iter().flat_map(|folder| files(folder)).collect()
}

pub fn copy(paths: &[PathBuf], from: &Path, to: &Path) {
    for path in paths {
        let home = to.join(path.strip_prefix(from).unwrap());
        fs::create_dir_all(home.parent().unwrap()).and_then(|()| fs::copy(path, home)).unwrap();
    }
}

/// Eight of `acme`'s blocks, of which the second segment has the heads.
pub fn backup() -> (tempfile::TempDir, [PathBuf; 2]) {
    let dir = tempdir().unwrap();
    Store::open(dir.path(), 100_000).write(&chunk(99, 0, 64));
    let mut node = Stepped::open(dir.path(), 100_000);
    (0..8).for_each(|family| node.save("acme", family));
    node.drain();
    let segment = node.store.0.folder.segment_files(1);
    (dir, segment)
}

#[test]
fn a_purge_erases_files_that_were_put_back_under_a_running_store() {
    let _earlier_release = Untagged::begin();
    let ((backup, _), dir) = (backup(), tempdir().unwrap());
    let mut node = Stepped::open(dir.path(), 100_000);
    node.save("globex", 50);
    let mut ledger = Ledger::default();
    // The second time, the files have the numbers of ones that this store has erased.
    for _ in 0..2 {
        copy(&engine_files(backup.path()), backup.path(), dir.path());
        ledger.purge("acme");
        node.store.0.retire(&ledger.retired());
        assert!(node.work());
        assert_eq!((engine_files(dir.path()).len(), node.files().len()), (1, 1));
    }
}

#[test]
fn files_that_a_kill_leaves_without_heads_hold_up_no_purge() {
    let (mut random, dir, mut left) = (Rng::with_seed(1), tempdir().unwrap(), 0);
    for life in 0..60 {
        // It holds some twenty files, so they are evicted and written over.
        let mut node = Stepped::open(dir.path(), 2_000);
        left += engine_files(dir.path()).len() - node.files().len();
        node.store.purge(&format!("stranger-{life}"));
        assert!(node.work(), "life {life}");
        for family in 0..random.u32(..40) {
            node.save(["acme", "globex"][random.usize(..2)], 100 * life + family);
            if random.u8(..4) == 0 {
                node.step(u64::MAX).unwrap();
            }
        }
    }
    assert!(left > 0);
}

#[test]
fn records_that_a_kill_leaves_without_heads_hold_up_no_purge() {
    for written in [0, 2] {
        let (dir, last) = (tempdir().unwrap(), chunk(9, 0, 64));
        let mut node = Stepped::open(dir.path(), 100_000);
        (0..written).for_each(|family| node.store.write_for("globex", &chunk(family, 0, 64)));
        node.drain();
        let folder = node.store.0.folder.clone();
        let paths = folder.segment_files(0);
        let [_, heads] = paths.each_ref().map(|it| it.metadata().map_or(0, |it| it.len()));
        node.store.write_for("acme", &last);
        node.drain();
        fs::File::options().write(true).open(&paths[1]).unwrap().set_len(heads).unwrap();
        let opened = fs::File::open(&paths[0]).unwrap();
        drop((node, folder));

        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.purge("acme");
        assert!(node.work());
        assert!(!has(&losses::contents(&opened), &last));
        assert!((0..written).all(|family| node.store.held(&chunk(family, 0, 64)) == 64));
    }
}

/// Purges a stranger beside four runs of `globex`'s, whose heads are as `spoil` leaves them. That must
/// be confirmed at once. Returns which runs are then held, and which have their records on disk.
pub fn purge_beside(spoil: impl Fn(&mut Vec<u8>)) -> [[bool; 4]; 2] {
    let (dir, chunks) = (tempdir().unwrap(), [0, 1, 2, 3].map(|it| chunk(it, 0, 64)));
    let mut node = Stepped::open(dir.path(), 100_000);
    chunks.iter().for_each(|keys| node.store.write_for("globex", keys));
    node.drain();
    let [records, heads] = node.store.0.folder.segment_files(0);
    drop(node);
    let mut bytes = fs::read(&heads).unwrap();
    spoil(&mut bytes);
    fs::write(&heads, bytes).unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    let held = chunks.each_ref().map(|keys| node.store.held(keys) == 64);
    node.store.purge("acme");
    assert!(node.work());
    assert_eq!(chunks.each_ref().map(|keys| node.store.held(keys) == 64), held);
    let bytes = fs::read(records).unwrap();
    [held, chunks.each_ref().map(|keys| has(&bytes, keys))]
}

/// The ways in which heads are damaged at a place. The last reaches back from their end.
pub const SPOILS: [fn(&mut Vec<u8>, usize); 4] = [
    |heads, at| heads.truncate(at),
    |heads, at| heads[at..at + 64].fill(0),
    |heads, at| heads[at] ^= 1,
    |heads, at| *heads.iter_mut().nth_back(at / 8).unwrap() ^= 0xff,
];

#[test]
fn no_damage_to_heads_holds_up_a_purge_and_it_erases_just_the_records_that_name_nobody() {
    let _earlier_release = Untagged::begin();
    for (at, spoil) in (0..1_100).step_by(53).flat_map(|at| SPOILS.map(|it| (at, it))) {
        let [held, on_disk] = purge_beside(|heads| spoil(heads, at));
        assert!(held == on_disk && held.contains(&false), "at {at}");
    }
}

#[test]
fn a_flipped_bit_in_the_last_head_of_an_engines_file_holds_up_no_purge() {
    let _earlier_release = Untagged::begin();
    let (dir, [_, heads]) = backup();
    let mut bytes = fs::read(&heads).unwrap();
    *bytes.iter_mut().nth_back(10).unwrap() ^= 1;
    fs::write(&heads, bytes).unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.purge("initech");
    assert!(node.work());
    assert_eq!((node.files().len(), engine_files(dir.path()).len()), (7, 7));
}

#[test]
fn a_file_that_cannot_be_read_is_never_deleted_and_holds_up_purges() {
    for is_segment in [false, true] {
        let (dir, [_, heads]) = backup();
        let path = if is_segment { heads } else { dir.path().join("blocks-v3/0/64") };
        _ = fs::remove_file(&path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let before = engine_files(dir.path());
        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.purge("globex");
        assert!(!node.work() && path.is_symlink() && engine_files(dir.path()) == before);
    }
}
