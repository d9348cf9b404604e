//! What has neither a head nor a tag is erased at once if the store left it so, and is otherwise kept
//! while in doubt.

use std::io::Write;

use fastrand::Rng;
use quillpath_catalog::Filed;

use super::losses::{Stepped, has};
use super::*;
use crate::folder::Mark;
use crate::log::{DOUBT, REPAIR};
use crate::loose::MAX_WRITING;
use crate::tag::Untagged;

const FILE_BYTES: u32 = 4_096;
const ALMOST: Duration = DOUBT.saturating_sub(Duration::from_secs(60));

impl Stepped {
    /// An engine's block.
    pub fn save(&self, tenant: &str, family: u32) {
        let block = ChunkWrite::new(label(tenant), &chunk(family, 0, 1), 0, Bytes::new());
        let fill = |mut file: &fs::File| file.write_all(&[7; FILE_BYTES as usize]);
        self.store.0.receive_file(&block, FILE_BYTES, false, fill).unwrap();
    }

    pub fn files(&self) -> Vec<Filed> {
        self.store.0.state.lock().catalog.files().map(|it| it.1).collect()
    }

    /// Returns whether all purges are confirmed.
    pub fn work(&mut self) -> bool {
        for _ in 0..12 {
            self.disk.checked -= Duration::from_secs(1);
            _ = (self.step(u64::MAX), self.store.0.purge(&mut self.disk));
        }
        !self.store.0.is_retiring()
    }

    pub fn work_after(&mut self, time: Duration) -> bool {
        self.disk.log.let_pass(time);
        self.work()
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
fn files_that_come_ahead_of_their_heads_outlast_kills_and_purges() {
    let _earlier_release = Untagged::begin();
    let ((backup, segment), dir) = (backup(), tempdir().unwrap());
    let mut node = Stepped::open(dir.path(), 100_000);
    node.save("globex", 50);
    node.drain();
    copy(&engine_files(backup.path()), backup.path(), dir.path());
    for _ in 0..3 {
        drop(node);
        node = Stepped::open(dir.path(), 100_000);
        assert!(node.work());
        node.store.purge("initech");
        assert!(!node.work_after(ALMOST));
    }
    copy(&segment, backup.path(), dir.path());
    assert!(node.work());
    assert_eq!(node.files().len(), 9);
}

#[test]
fn a_copy_that_takes_longer_than_the_doubt_loses_no_file() {
    let _earlier_release = Untagged::begin();
    let ((backup, segment), dir) = (backup(), tempdir().unwrap());
    let files = engine_files(backup.path());
    copy(&files[..1], backup.path(), dir.path());
    let mut node = Stepped::open(dir.path(), 100_000);
    for file in files[1..].chunks(1).chain(segment.chunks(1)) {
        copy(file, backup.path(), dir.path());
        node.work_after(DOUBT);
    }
    assert_eq!(node.files().len(), 8);
}

#[test]
fn a_backups_list_of_loose_files_condemns_none() {
    let (from, dir) = (tempdir().unwrap(), tempdir().unwrap());
    let mut source = Stepped::open(from.path(), 100_000);
    source.drain();
    copy(&[source.store.0.folder.loose_files()], from.path(), dir.path());
    (0..8).for_each(|family| source.save("acme", family));
    source.drain();
    copy(&engine_files(from.path()), from.path(), dir.path());
    Stepped::open(dir.path(), 100_000).work();
    assert_eq!(engine_files(dir.path()).len(), 8);
}

#[test]
fn a_backups_list_of_loose_files_condemns_none_when_copied_over_the_stores_own() {
    let dir = tempdir().unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    node.drain();
    let (list, segment) = (node.store.0.folder.loose_files(), node.store.0.folder.segment_files(0));
    let backup = fs::read(&list).unwrap();
    (0..8).for_each(|family| node.save("acme", family));
    node.drain();
    drop(node);
    segment.iter().for_each(|path| fs::remove_file(path).unwrap());
    // The file system's clock cannot be moved.
    std::thread::sleep(2 * MAX_WRITING);
    fs::write(list, backup).unwrap();
    Stepped::open(dir.path(), 100_000).work();
    assert_eq!(engine_files(dir.path()).len(), 8);
}

#[test]
fn a_purge_erases_files_that_were_put_back_under_a_running_store() {
    let _earlier_release = Untagged::begin();
    let ((backup, _), dir) = (backup(), tempdir().unwrap());
    let mut node = Stepped::open(dir.path(), 100_000);
    node.save("globex", 50);
    assert!(node.work_after(DOUBT));
    let mut ledger = Ledger::default();
    // The second time, the files have the numbers of ones that this store has erased.
    for _ in 0..2 {
        copy(&engine_files(backup.path()), backup.path(), dir.path());
        ledger.purge("acme");
        node.store.0.retire(&ledger.retired());
        assert!(!node.work());
        assert!(node.work_after(DOUBT));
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
        let [offset, heads] = paths.each_ref().map(|it| it.metadata().map_or(0, |it| it.len()));
        node.store.write_for("acme", &last);
        node.drain();
        fs::File::options().write(true).open(&paths[1]).unwrap().set_len(heads).unwrap();
        folder.set_mark(Mark::Appending, offset);
        let opened = fs::File::open(&paths[0]).unwrap();
        drop((node, folder));

        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.purge("acme");
        assert!(node.work());
        assert!(!has(&losses::contents(&opened), &last));
        assert!((0..written).all(|family| node.store.held(&chunk(family, 0, 64)) == 64));
    }
}

/// Purges a stranger beside `globex`'s heads as `spoil` leaves them. Returns whether that is confirmed
/// after `time`, and whether all records are still there.
fn purge_beside(time: Duration, spoil: impl Fn(&mut Vec<u8>)) -> (bool, bool) {
    let _earlier_release = Untagged::begin();
    purge_beside_heads(time, spoil)
}

/// The same with tags, unless they are left out.
pub fn purge_beside_heads(time: Duration, spoil: impl Fn(&mut Vec<u8>)) -> (bool, bool) {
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
    node.store.purge("acme");
    node.work();
    let is_confirmed = node.work_after(time);
    let bytes = fs::read(records).unwrap();
    (is_confirmed, chunks.iter().all(|keys| has(&bytes, keys)))
}

#[test]
fn a_purge_spares_records_while_the_copy_of_their_heads_stalls() {
    for cut in (0..1_100).step_by(53) {
        assert_eq!(purge_beside(ALMOST, |it| it.truncate(cut)), (false, true), "cut at {cut}");
        let hole = |it: &mut Vec<u8>| it[cut..cut + 64].fill(0);
        assert_eq!(purge_beside(ALMOST, hole), (false, true), "hole at {cut}");
    }
}

#[test]
fn a_head_that_fails_its_checksum_holds_up_no_purge() {
    assert_eq!(purge_beside(Duration::ZERO, |it| it[400] ^= 1), (true, false));
}

/// Where each entry of a sound file of heads lies.
fn entries(heads: &[u8]) -> Vec<std::ops::Range<usize>> {
    let entry = |at: usize| {
        let length = u16::from_le_bytes(*heads.get(at..)?.first_chunk()?);
        Some(at..at + 6 + usize::from(length))
    };
    std::iter::successors(entry(0), |last| entry(last.end)).collect()
}

#[test]
fn a_flipped_bit_in_the_last_head_holds_up_no_purge() {
    // In the length, the body and the checksum.
    for at in [1, 2, 100, -3_isize] {
        let flip = |heads: &mut Vec<u8>| {
            let last = entries(heads).pop().unwrap();
            heads[last.start + at.rem_euclid(last.len() as isize) as usize] ^= 4;
        };
        assert_eq!(purge_beside(Duration::ZERO, flip), (true, false), "at {at}");
        assert_eq!(purge_beside_heads(Duration::ZERO, flip), (true, true), "at {at}, with tags");
    }
}

#[test]
fn a_flipped_bit_beside_a_purged_head_holds_up_no_purge() {
    for (flipped, has_tags) in [(1, false), (3, false), (1, true), (3, true)] {
        let _earlier_release = (!has_tags).then(Untagged::begin);
        let (dir, chunks) = (tempdir().unwrap(), [0, 1, 2, 3, 4].map(|it| chunk(it, 0, 64)));
        let mut node = Stepped::open(dir.path(), 100_000);
        for (at, keys) in chunks.iter().enumerate() {
            node.store.write_for(if at == 2 { "initech" } else { "globex" }, keys);
            node.drain();
        }
        let [records, heads] = node.store.0.folder.segment_files(0);
        let at = entries(&fs::read(&heads).unwrap())[flipped].start + 100;
        node.store.purge("initech");
        assert!(node.work());
        drop(node);
        let mut bytes = fs::read(&heads).unwrap();
        bytes[at] ^= 1;
        fs::write(&heads, bytes).unwrap();

        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.purge("acme");
        assert!(node.work(), "head {flipped}");
        let bytes = fs::read(records).unwrap();
        for (at, keys) in chunks.iter().enumerate() {
            assert_eq!(has(&bytes, keys), at != 2 && (has_tags || at != flipped), "run {at}");
        }
    }
}

#[test]
fn a_purge_spares_records_while_a_copy_lacks_either_end_of_the_last_head() {
    for missing in 1..20 {
        let end = |heads: &mut Vec<u8>| {
            let from = heads.iter().rposition(|&byte| byte != 0).unwrap() + 1 - missing;
            heads[from..].fill(0);
        };
        assert_eq!(purge_beside(ALMOST, end), (false, true), "the last {missing}");
        let start = |heads: &mut Vec<u8>| {
            let last = entries(heads).pop().unwrap();
            heads[..last.start + missing].fill(0);
        };
        assert_eq!(purge_beside(ALMOST, start), (false, true), "the first {missing}");
    }
}

#[test]
fn a_flipped_bit_does_not_end_the_wait_for_heads_that_follow_it() {
    let spoil = |heads: &mut Vec<u8>| {
        let second = entries(heads).swap_remove(1);
        heads[second.start + 100] ^= 1;
        heads.truncate(second.end);
    };
    assert_eq!(purge_beside(ALMOST, spoil), (false, true));
}

#[test]
#[should_panic(expected = "corrupt_last_head_blocks_purges")]
fn wider_damage_to_the_last_head_holds_up_a_purge_only_briefly() {
    let spoil = |heads: &mut Vec<u8>| *heads.iter_mut().nth_back(20).unwrap() ^= 0xff;
    assert!(purge_beside(REPAIR, spoil).0, "corrupt_last_head_blocks_purges");
}

#[test]
#[should_panic(expected = "corrupt_last_head_blocks_purges")]
fn a_flipped_bit_in_the_last_head_of_an_engines_file_holds_up_a_purge_only_briefly() {
    let _earlier_release = Untagged::begin();
    let (dir, [_, heads]) = backup();
    let mut bytes = fs::read(&heads).unwrap();
    *bytes.iter_mut().nth_back(10).unwrap() ^= 1;
    fs::write(&heads, bytes).unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.purge("initech");
    node.work();
    assert!(node.work_after(REPAIR), "corrupt_last_head_blocks_purges");
}

#[test]
fn heads_that_are_corrupt_and_cut_hold_up_a_purge_only_briefly() {
    let spoil = |heads: &mut Vec<u8>| {
        heads[100] ^= 1;
        heads.truncate(800);
    };
    assert_eq!(purge_beside(Duration::ZERO, spoil), (false, true));
    assert_eq!(purge_beside(REPAIR, spoil), (true, false));
}

#[test]
fn records_that_were_given_up_are_not_awaited_after_each_start() {
    let _earlier_release = Untagged::begin();
    let dir = tempdir().unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    (0..4).for_each(|family| node.store.write_for("globex", &chunk(family, 0, 64)));
    node.drain();
    let [records, _] = node.store.0.folder.segment_files(0);
    fs::File::options().write(true).open(records).unwrap().set_len(8_000).unwrap();
    for (tenant, time) in [("acme", DOUBT), ("globex", Duration::ZERO)] {
        drop(node);
        node = Stepped::open(dir.path(), 100_000);
        node.store.purge(tenant);
        assert!(node.work_after(time));
    }
}

#[test]
#[should_panic(expected = "abandoned_restore_is_erased")]
fn a_purge_spares_records_however_long_the_copy_of_their_heads_stalls() {
    assert!(purge_beside(DOUBT, |it| it.truncate(400)).1, "abandoned_restore_is_erased");
}
