//! What has a tag and no head holds up no purge, and goes only with its tenant or for room.

use super::headless::{backup, copy, engine_files, purge_beside_heads};
use super::losses::{Stepped, has};
use super::*;
use crate::log::DOUBT;

const LARGE_BYTES: usize = 1 << 20;
/// The size of a store that holds sixteen such files and no more.
const SIXTEEN_LARGE: u64 = 130_000;

#[test]
fn no_state_of_the_heads_holds_up_a_purge_or_costs_another_tenant_its_records() {
    for (at, time) in (0..1_200).step_by(53).flat_map(|at| [(at, Duration::ZERO), (at, DOUBT)]) {
        for kind in ["cut", "hole", "damage"] {
            let spoil = |heads: &mut Vec<u8>| match kind {
                "cut" => heads.truncate(at),
                "hole" => heads[at..at + 64].fill(0),
                _ => heads[at + 70] ^= 0xff,
            };
            assert_eq!(purge_beside_heads(time, spoil), (true, true), "{kind} at {at}");
        }
    }
}

/// Both files are cut, as by a power cut or a copy that has stalled, and the rest comes much later.
#[test]
fn a_purge_beside_cut_files_is_true_at_once_and_the_copy_can_end_at_any_time() {
    let (from, chunks) = (tempdir().unwrap(), [0, 1, 2, 3].map(|it| chunk(it, 0, 64)));
    let mut node = Stepped::open(from.path(), 100_000);
    for (keys, tenant) in chunks.iter().zip(["acme", "globex"].repeat(2)) {
        node.store.write_for(tenant, keys);
    }
    node.drain();
    let paths = node.store.0.folder.segment_files(0);
    let whole = paths.each_ref().map(|it| fs::read(it).unwrap());
    let run = whole[0].len() / 4;
    let in_records = [0, 1, 9, 25, run / 2].into_iter().flat_map(|it| [it, run + it, 2 * run + it]);
    let in_heads = [0, 100, 500, 800, whole[1].len()];
    for cuts in in_records.chain([4 * run]).flat_map(|it| in_heads.map(|heads| [it, heads])) {
        let dir = tempdir().unwrap();
        let homes = paths.each_ref().map(|it| dir.path().join(it.file_name().unwrap()));
        (0..2).for_each(|at| fs::write(&homes[at], &whole[at][..cuts[at]]).unwrap());
        let has_acme = || {
            let bytes = fs::read(&homes[0]).unwrap();
            let has_key = |key: &BlockKey| memchr::memmem::find(&bytes, &key.0).is_some();
            chunks[0].iter().chain(&chunks[2]).any(has_key)
        };
        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.purge("acme");
        assert!(node.work() && !has_acme(), "cut at {cuts:?}");
        for at in 0..2 {
            let file = fs::File::options().write(true).open(&homes[at]).unwrap();
            let rest = &whole[at][cuts[at]..];
            std::os::unix::fs::FileExt::write_all_at(&file, rest, cuts[at] as u64).unwrap();
            assert!(node.work() && !has_acme(), "cut at {cuts:?}, with file {at}");
            assert!(at == 1 || node.work_after(DOUBT) || node.work_after(DOUBT));
        }
        assert_eq!(chunks.each_ref().map(|it| node.store.held(it)), [0, 64, 0, 64], "{cuts:?}");
        assert!([1, 3].iter().all(|&at| has(&fs::read(&homes[0]).unwrap(), &chunks[at])));
    }
}

#[test]
fn files_without_heads_outlast_any_wait_and_other_tenants_purges() {
    let ((backup, segment), dir) = (backup(), tempdir().unwrap());
    let mut node = Stepped::open(dir.path(), 100_000);
    copy(&engine_files(backup.path()), backup.path(), dir.path());
    for tenant in ["globex", "initech"] {
        node.store.purge(tenant);
        assert!(node.work() && node.work_after(DOUBT) && node.work_after(DOUBT));
        drop(node);
        node = Stepped::open(dir.path(), 100_000);
    }
    copy(&segment, backup.path(), dir.path());
    assert!(node.work());
    assert_eq!(node.files().len(), 8);
}

#[test]
fn each_purge_erases_its_tenants_files_that_were_put_back_at_once() {
    let ((backup, _), dir, mut ledger) = (backup(), tempdir().unwrap(), Ledger::default());
    let mut node = Stepped::open(dir.path(), 100_000);
    node.save("globex", 50);
    for _ in 0..2 {
        copy(&engine_files(backup.path()), backup.path(), dir.path());
        ledger.purge("acme");
        node.store.0.retire(&ledger.retired());
        assert!(node.work());
        assert_eq!((engine_files(dir.path()).len(), node.files().len()), (1, 1));
    }
}

#[test]
fn a_purge_waits_for_a_file_only_while_it_has_bytes_and_lacks_its_end() {
    let ((backup, _), dir) = (backup(), tempdir().unwrap());
    let file = &engine_files(backup.path())[..1];
    copy(file, backup.path(), dir.path());
    let (home, bytes) = (engine_files(dir.path()).remove(0), fs::read(&file[0]).unwrap());
    fs::write(&home, "").unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.purge("globex");
    assert!(node.work());
    fs::write(&home, &bytes[..100]).unwrap();
    node.store.purge("acme");
    assert!(!node.work());
    fs::write(&home, bytes).unwrap();
    assert!(node.work() && !home.exists());
}

#[test]
fn files_without_heads_make_way_for_new_blocks() {
    let ((backup, _), dir) = (backup(), tempdir().unwrap());
    copy(&engine_files(backup.path()), backup.path(), dir.path());
    let mut node = Stepped::open(dir.path(), 2_000);
    node.work_after(DOUBT);
    assert_eq!(engine_files(dir.path()).len(), 8);
    let bytes = node.store.0.room.log as u32 - 20_000;
    fs::write(&engine_files(dir.path())[0], vec![7; bytes as usize]).unwrap();
    drop(node);
    let mut node = Stepped::open(dir.path(), 2_000);
    (0..10).for_each(|family| node.save("globex", 100 + family));
    node.work_after(DOUBT);
    let taken: u64 = engine_files(dir.path()).iter().map(|it| it.metadata().unwrap().len()).sum();
    assert!(node.files().len() == 10 && taken <= node.store.0.room.log, "{taken}");
}

/// A chunk of so many files, each full of the byte `family`.
fn save_large(store: &Store, family: u32, files: usize) -> std::io::Result<()> {
    let (keys, bytes) = (chunk(family, 0, files), vec![family as u8; LARGE_BYTES]);
    (0..files).try_for_each(|at| {
        let block = ChunkWrite::new(label("acme"), &keys[..=at], at as u8, Bytes::new());
        let fill = |mut file: &fs::File| std::io::Write::write_all(&mut file, &bytes);
        store.0.receive_file(&block, LARGE_BYTES as u32, false, fill)
    })
}

#[test]
fn files_without_heads_make_way_during_a_restore_too_but_only_for_new_blocks() {
    // The second size is too small for what the folder holds.
    for size in [SIXTEEN_LARGE, SIXTEEN_LARGE * 5 / 8] {
        let dir = tempdir().unwrap();
        let mut node = Stepped::open(dir.path(), SIXTEEN_LARGE);
        (0..2).for_each(|family| save_large(&node.store, family, 8).unwrap());
        node.work();
        let [_, path] = node.store.0.folder.segment_files(0);
        drop(node);
        let heads = fs::read(&path).unwrap();
        fs::write(&path, "").unwrap();
        let mut node = Stepped::open(dir.path(), size);
        node.store.purge("globex");
        assert!(node.work() && engine_files(dir.path()).len() == 16);
        save_large(&node.store, 2, 8).unwrap();
        node.work();
        let taken = (engine_files(dir.path()).len() * LARGE_BYTES) as u64;
        assert!(taken <= disk_bytes(SIXTEEN_LARGE, &ModelSpec::light("m")), "{taken}");
        assert!(node.store.0.metrics.disk_bytes.get() as u64 >= taken);
        fs::write(&path, heads).unwrap();
        node.work();
        let held = [0, 1, 2].map(|family| node.store.held(&chunk(family, 0, 8)));
        // Eight new files and their heads take the room of at most nine.
        assert!(held[0] + held[1] >= 7 && held[2] == 8, "{held:?}");
    }
}

#[test]
#[should_panic(expected = "restore_under_traffic_drops_newest")]
fn the_oldest_files_without_heads_make_way_first() {
    let dir = tempdir().unwrap();
    let mut node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    (0..2).for_each(|family| save_large(&node.store, family, 8).unwrap());
    node.work();
    let [_, path] = node.store.0.folder.segment_files(0);
    drop(node);
    let heads = fs::read(&path).unwrap();
    fs::write(&path, "").unwrap();
    let mut node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    node.work();
    save_large(&node.store, 2, 4).unwrap();
    node.work();
    fs::write(&path, heads).unwrap();
    node.work();
    let [older, newer] = [0, 1].map(|family| node.store.held(&chunk(family, 0, 8)));
    assert!(older + newer >= 8, "{older} and {newer}");
    assert!(newer == 8, "restore_under_traffic_drops_newest");
}

#[test]
fn a_save_that_comes_after_the_last_sync_takes_no_held_blocks_file() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path(), SIXTEEN_LARGE);
    (0..2).for_each(|family| save_large(&store, family, 8).unwrap());
    // Bulk links have threads of their own, which live until the process ends.
    store.0.close();
    _ = save_large(&store, 2, 8);
    drop(store);
    let node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    let first_byte = |file| fs::read(node.store.0.folder.files.path(file)).unwrap()[0];
    let mut families: Vec<_> = node.files().into_iter().map(first_byte).collect();
    families.sort_unstable();
    assert_eq!(families, [[0; 8], [1; 8]].concat());
}

#[test]
fn the_file_of_a_block_that_evicts_itself_is_given_up_only_once() {
    let dir = tempdir().unwrap();
    let mut node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    save_large(&node.store, 0, 17).unwrap();
    assert_eq!(node.store.held(&chunk(0, 0, 17)), 16);
    save_large(&node.store, 1, 1).unwrap();
    node.drain();
    let held = node.files().into_iter().map(|it| node.store.0.folder.files.path(it));
    assert_eq!((held.filter(|it| it.exists()).count(), engine_files(dir.path()).len()), (16, 16));
}

#[test]
fn a_file_that_a_kill_has_cut_short_holds_up_no_purge_without_the_list_of_loose_files() {
    let (from, dir) = (tempdir().unwrap(), tempdir().unwrap());
    let block = ChunkWrite::new(label("acme"), &chunk(0, 0, 1), 0, Bytes::new());
    let half = |mut file: &fs::File| {
        std::io::Write::write_all(&mut file, &[7; 2_048])?;
        copy(&engine_files(from.path()), from.path(), dir.path());
        Ok(())
    };
    Stepped::open(from.path(), 100_000).store.0.receive_file(&block, 4_096, false, half).unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    for (tenant, left) in [("globex", 1), ("acme", 0)] {
        node.store.purge(tenant);
        assert!(node.work());
        assert_eq!(engine_files(dir.path()).len(), left);
    }
}

#[test]
fn half_a_head_of_any_length_is_erased_with_its_tenant_and_holds_up_no_purge() {
    // A head's length depends on its blocks, its offset, its id and its tenant's name.
    let mut lengths = std::collections::BTreeSet::new();
    for (blocks, earlier) in
        (44..=52).flat_map(|it| [0, 1, 4].map(|earlier| (it, earlier))).cycle().take(2_000)
    {
        let dir = tempdir().unwrap();
        let mut node = Stepped::open(dir.path(), 100_000);
        let tenant = format!("tenant-{}", fastrand::u8(..));
        (0..earlier).for_each(|family| node.store.write_for("globex", &chunk(family, 0, 64)));
        node.drain();
        let [_, heads] = node.store.0.folder.segment_files(0);
        let start = heads.metadata().map_or(0, |it| it.len() as usize);
        node.store.write_for(&tenant, &chunk(9, 0, blocks));
        node.drain();
        drop(node);
        let bytes = fs::read(&heads).unwrap();
        lengths.insert(bytes.len() - start - 6);
        fs::write(&heads, &bytes[..start + 100]).unwrap();
        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.purge(&tenant);
        assert!(node.work(), "a head of {} bytes", bytes.len() - start);
        let left = fs::read(&heads).unwrap_or_default();
        assert!(memchr::memmem::find(&left, &bytes[start + 10..start + 40]).is_none());
        if (255..=257).all(|it| lengths.contains(&it)) {
            return;
        }
    }
    panic!("only heads of {lengths:?} bytes were tried");
}

#[test]
fn the_run_at_a_cut_keeps_its_tag_also_behind_the_gap_of_an_earlier_purge() {
    for kept in [1, 20, 2_000] {
        let (dir, mut ledger) = (tempdir().unwrap(), Ledger::default());
        let mut purge = |node: &mut Stepped, tenant| {
            ledger.purge(tenant);
            node.store.0.retire(&ledger.retired());
            node.work()
        };
        let mut node = Stepped::open(dir.path(), 100_000);
        for (family, tenant) in (0..).zip(["globex", "initech", "acme", "globex"]) {
            node.store.write_for(tenant, &chunk(family, 0, 64));
        }
        node.drain();
        assert!(purge(&mut node, "initech"));
        let [path, _] = node.store.0.folder.segment_files(0);
        drop(node);
        let whole = fs::read(&path).unwrap();
        let start = memchr::memmem::find(&whole, &chunk(2, 0, 1)[0].0).unwrap();
        let is_erased =
            |bytes| fs::read(&path).unwrap()[start..][..bytes].iter().all(|&it| it == 0);
        fs::write(&path, &whole[..start + kept]).unwrap();
        let mut node = Stepped::open(dir.path(), 100_000);
        assert!(purge(&mut node, "acme") && is_erased(kept), "{kept} bytes");
        let mut file = fs::File::options().append(true).open(&path).unwrap();
        std::io::Write::write_all(&mut file, &whole[start + kept..]).unwrap();
        assert!(node.work() && is_erased(64 * RECORD_BYTES), "{kept} bytes");
        assert!(purge(&mut node, "acme") && node.store.held(&chunk(3, 0, 64)) == 64);
    }
}

/// Starts a store on the first parts of a segment that has three tenants' runs, and purges the first
/// two. `cut` gets the lengths of the files after each run. Returns what is held of the last run once
/// the copy has ended after `pause`.
fn held_after_copy(pause: Duration, cut: fn(&[[usize; 2]]) -> [usize; 2]) -> usize {
    let (dir, mut ledger, mut ends) = (tempdir().unwrap(), Ledger::default(), Vec::new());
    let mut node = Stepped::open(dir.path(), 100_000);
    let paths = node.store.0.folder.segment_files(0);
    let tenants = ["acme", "initech", "globex"];
    for (family, tenant) in (0..).zip(tenants) {
        node.store.write_for(tenant, &chunk(family, 0, 64));
        node.drain();
        ends.push(paths.each_ref().map(|it| it.metadata().unwrap().len() as usize));
    }
    drop(node);
    let (whole, cuts) = (paths.each_ref().map(|it| fs::read(it).unwrap()), cut(&ends));
    let mut files = paths.each_ref().map(|it| fs::File::create(it).unwrap());
    let mut write = |at: usize, bytes: &[u8]| std::io::Write::write_all(&mut files[at], bytes);
    (0..2).for_each(|at| write(at, &whole[at][..cuts[at]]).unwrap());
    tenants[..2].iter().for_each(|it| ledger.purge(it));
    let start = || {
        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.0.retire(&ledger.retired());
        assert!(node.work());
        node
    };
    drop(start());
    let mut node = start();
    node.work_after(pause);
    (0..2).for_each(|at| write(at, &whole[at][cuts[at]..]).unwrap());
    node.work();
    node.store.held(&chunk(2, 0, 64))
}

#[test]
fn a_segment_whose_copy_has_brought_only_purged_runs_so_far_is_not_deleted() {
    assert_eq!(held_after_copy(DOUBT, |ends| [0, ends[1][1]]), 64);
    assert_eq!(held_after_copy(Duration::ZERO, |ends| ends[1]), 64);
}

#[test]
#[should_panic(expected = "abandoned_restore_is_erased")]
fn a_segment_outlasts_any_stall_of_its_copy() {
    assert!(held_after_copy(DOUBT, |ends| ends[1]) == 64, "abandoned_restore_is_erased");
}

#[test]
#[should_panic(expected = "corrupt_last_head_blocks_purges")]
fn the_first_bytes_of_a_head_whose_records_are_missing_hold_up_no_purge() {
    let dir = tempdir().unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    let paths = node.store.0.folder.segment_files(0);
    node.store.write_for("acme", &chunk(0, 0, 64));
    node.drain();
    let lengths = paths.each_ref().map(|it| it.metadata().unwrap().len());
    node.store.write_for("globex", &chunk(1, 0, 64));
    node.drain();
    drop(node);
    for (path, length) in paths.iter().zip([lengths[0], lengths[1] + 24]) {
        fs::File::options().write(true).open(path).unwrap().set_len(length).unwrap();
    }
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.purge("acme");
    assert!(node.work(), "corrupt_last_head_blocks_purges");
}

#[test]
#[should_panic(expected = "finished_restore_blocks_purges")]
fn the_second_half_of_a_purged_last_head_holds_up_no_purge() {
    let (dir, mut ledger) = (tempdir().unwrap(), Ledger::default());
    let mut purge = |node: &mut Stepped| {
        ledger.purge("acme");
        node.store.0.retire(&ledger.retired());
        node.work()
    };
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.write_for("globex", &chunk(0, 0, 64));
    node.store.write_for("acme", &chunk(1, 0, 64));
    node.drain();
    let [_, path] = node.store.0.folder.segment_files(0);
    drop(node);
    let whole = fs::read(&path).unwrap();
    let (first, second) = whole.split_at(whole.len() - 150);
    let mut copy = fs::File::create(path).unwrap();
    std::io::Write::write_all(&mut copy, first).unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    assert!(purge(&mut node));
    std::io::Write::write_all(&mut copy, second).unwrap();
    assert!(node.work() && node.store.held(&chunk(0, 0, 64)) == 64);
    assert!(purge(&mut node), "finished_restore_blocks_purges");
}

#[test]
fn a_purge_erases_half_a_head_that_is_all_that_is_left_of_its_tenant() {
    let dir = tempdir().unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.write_for("acme", &chunk(0, 0, 64));
    node.drain();
    let [records, heads] = node.store.0.folder.segment_files(0);
    drop(node);
    let half = fs::read(&heads).unwrap()[..150].to_vec();
    fs::write(&heads, &half).and_then(|()| fs::write(records, "")).unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.purge("acme");
    assert!(node.work());
    assert!(memchr::memmem::find(&fs::read(heads).unwrap(), &half[100..]).is_none());
}
