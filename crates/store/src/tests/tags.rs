//! What has a tag and no head holds up no purge, and goes only with its tenant or for room.

use quillpath_catalog::Arrival;

use super::headless::{SPOILS, backup, copy, engine_files, purge_beside};
use super::losses::{Stepped, has};
use super::*;

const LARGE_BYTES: usize = 1 << 20;
/// The size of a store that holds sixteen such files and no more.
const SIXTEEN_LARGE: u64 = 130_000;

#[test]
fn no_state_of_the_heads_holds_up_a_purge_or_costs_another_tenant_its_records() {
    for (at, spoil) in (0..1_200).step_by(53).flat_map(|at| SPOILS.map(|it| (at, it))) {
        assert_eq!(purge_beside(|heads| spoil(heads, at))[1], [true; 4], "at {at}");
    }
}

/// Both files are cut, as by a power cut or a damaged disk.
#[test]
fn a_purge_beside_cut_files_is_true_at_once_and_spares_the_others() {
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
    let in_heads = [0, 100, 350, 500, 800, whole[1].len()];
    for cuts in in_records.chain([4 * run]).flat_map(|it| in_heads.map(|heads| [it, heads])) {
        let dir = tempdir().unwrap();
        let homes = paths.each_ref().map(|it| dir.path().join(it.file_name().unwrap()));
        (0..2).for_each(|at| fs::write(&homes[at], &whole[at][..cuts[at]]).unwrap());
        let has_acme = || {
            let bytes = homes.iter().flat_map(fs::read).flatten().collect::<Vec<_>>();
            let has_key = |key: &BlockKey| memchr::memmem::find(&bytes, &key.0[12..]).is_some();
            chunks[0].iter().chain(&chunks[2]).any(has_key)
        };
        let mut node = Stepped::open(dir.path(), 100_000);
        node.store.purge("acme");
        assert!(node.work() && !has_acme(), "cut at {cuts:?}");
        let left = fs::read(&homes[0]).unwrap_or_default();
        for at in [1, 3].into_iter().filter(|at| (at + 1) * run <= cuts[0]) {
            assert!(has(&left, &chunks[at]), "cut at {cuts:?}");
        }
    }
}

#[test]
fn files_without_heads_outlast_restarts_and_other_tenants_purges() {
    let ((backup, segment), dir) = (backup(), tempdir().unwrap());
    let mut node = Stepped::open(dir.path(), 100_000);
    copy(&engine_files(backup.path()), backup.path(), dir.path());
    for tenant in ["globex", "initech"] {
        node.store.purge(tenant);
        assert!(node.work());
        drop(node);
        node = Stepped::open(dir.path(), 100_000);
    }
    drop(node);
    copy(&segment, backup.path(), dir.path());
    assert_eq!(Stepped::open(dir.path(), 100_000).files().len(), 8);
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
fn files_without_heads_make_way_for_new_blocks() {
    let ((backup, _), dir) = (backup(), tempdir().unwrap());
    copy(&engine_files(backup.path()), backup.path(), dir.path());
    let mut node = Stepped::open(dir.path(), 2_000);
    node.work();
    assert_eq!(engine_files(dir.path()).len(), 8);
    let bytes = node.store.0.room.log as u32 - 20_000;
    fs::write(&engine_files(dir.path())[0], vec![7; bytes as usize]).unwrap();
    drop(node);
    let mut node = Stepped::open(dir.path(), 2_000);
    (0..10).for_each(|family| node.save("globex", 100 + family));
    node.work();
    let taken: u64 = engine_files(dir.path()).iter().map(|it| it.metadata().unwrap().len()).sum();
    assert!(node.files().len() == 10 && taken <= node.store.0.room.log, "{taken}");
}

/// A chunk of so many files, each full of the byte `family`.
fn save_large(store: &Store, family: u32, files: usize) -> std::io::Result<()> {
    let (keys, bytes) = (chunk(family, 0, files), vec![family as u8; LARGE_BYTES]);
    (0..files).try_for_each(|at| {
        let block = ChunkWrite::new(label("acme"), &keys[..=at], at as u8, Bytes::new());
        let fill = |mut file: &fs::File| std::io::Write::write_all(&mut file, &bytes);
        store.0.receive_file(&block, LARGE_BYTES as u32, Arrival::FromWorker, fill)
    })
}

#[test]
fn files_without_heads_make_way_only_for_new_blocks() {
    let dir = tempdir().unwrap();
    let mut node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    (0..2).for_each(|family| save_large(&node.store, family, 8).unwrap());
    node.work();
    let [_, path] = node.store.0.folder.segment_files(0);
    drop(node);
    let heads = fs::read(&path).unwrap();
    fs::write(&path, "").unwrap();
    let mut node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    node.store.purge("globex");
    assert!(node.work() && engine_files(dir.path()).len() == 16);
    save_large(&node.store, 2, 8).unwrap();
    node.work();
    let taken = (engine_files(dir.path()).len() * LARGE_BYTES) as u64;
    assert!(taken <= disk_bytes(SIXTEEN_LARGE, &ModelSpec::light("m")), "{taken}");
    assert!(node.store.0.metrics.disk_bytes.get() as u64 >= taken);
    drop(node);
    fs::write(&path, heads).unwrap();
    let node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    let held = [0, 1, 2].map(|family| node.store.held(&chunk(family, 0, 8)));
    // Eight new files and their heads take the room of at most nine.
    assert!(held[0] + held[1] >= 7 && held[2] == 8, "{held:?}");
}

#[test]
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
    drop(node);
    fs::write(&path, heads).unwrap();
    let node = Stepped::open(dir.path(), SIXTEEN_LARGE);
    let [older, newer] = [0, 1].map(|family| node.store.held(&chunk(family, 0, 8)));
    assert!(older + newer >= 8, "{older} and {newer}");
    assert_eq!(newer, 8);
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
fn a_file_that_a_kill_has_cut_short_may_be_any_tenants_so_any_purge_erases_it() {
    let (from, dir) = (tempdir().unwrap(), tempdir().unwrap());
    let block = ChunkWrite::new(label("acme"), &chunk(0, 0, 1), 0, Bytes::new());
    let half = |mut file: &fs::File| {
        std::io::Write::write_all(&mut file, &[7; 2_048])?;
        copy(&engine_files(from.path()), from.path(), dir.path());
        Ok(())
    };
    Stepped::open(from.path(), 100_000)
        .store
        .0
        .receive_file(&block, 4_096, Arrival::FromWorker, half)
        .unwrap();
    let mut node = Stepped::open(dir.path(), 100_000);
    node.store.purge("globex");
    assert!(node.work() && engine_files(dir.path()).is_empty());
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
    assert!(node.work());
}

#[test]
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
    assert!(purge(&mut node));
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
