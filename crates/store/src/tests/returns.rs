//! What a store does beside a damaged segment must not spoil its repair.

use super::losses::{Stepped, has, segments};
use super::*;

/// Forty chunks of `acme`'s, in one segment that is the newest.
fn fill(data: &Path) -> Vec<Vec<BlockKey>> {
    let store = Store::open(data, 100_000);
    let chunks: Vec<_> = (0..40).map(|family| chunk(family, 0, 64)).collect();
    chunks.iter().for_each(|keys| store.write_for("acme", keys));
    chunks
}

/// Cuts a file in two, and returns what puts it back.
fn halve(path: PathBuf) -> impl FnOnce() {
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
    move || fs::write(path, bytes).unwrap()
}

fn await_whole(store: &Store, chunks: &[Vec<BlockKey>]) {
    wait_until(|| chunks.iter().all(|keys| store.held(keys) == 64));
    assert!(chunks.iter().all(|keys| store.read(keys, 0) == records(keys)));
}

fn is_on_disk(data: &Path, keys: &[BlockKey]) -> bool {
    files(data).iter().flat_map(fs::read).any(|bytes| has(&bytes, keys))
}

#[test]
fn writes_beside_a_cut_file_cost_none_of_its_runs() {
    for kind in ["records", "heads"] {
        let dir = tempdir().unwrap();
        let mut chunks = fill(dir.path());
        let restore = halve(segments(dir.path())[0].with_extension(kind));
        let store = Store::open(dir.path(), 100_000);
        chunks.extend((40..80).map(|family| chunk(family, 0, 64)));
        chunks[40..].iter().for_each(|keys| store.write(keys));
        store.settle();
        drop(store);
        restore();
        await_whole(&Store::open(dir.path(), 100_000), &chunks);
    }
}

#[test]
fn the_newest_segment_comes_back_whole_after_writes_and_a_purge_reaches_it() {
    // Earlier releases left no mark, so there the new segment does take the absent one's number.
    for has_mark in [true, false] {
        let dir = tempdir().unwrap();
        let (old, aside) = (fill(dir.path()), tempdir().unwrap());
        let records = segments(dir.path()).remove(0);
        let paths = [records.with_extension("heads"), records];
        let away = |path: &Path| aside.path().join(path.file_name().unwrap());
        paths.iter().for_each(|path| fs::rename(path, away(path)).unwrap());
        if !has_mark {
            fs::remove_file(dir.path().join("next-segment")).unwrap();
        }
        let (store, new) = (Store::open(dir.path(), 100_000), [50, 51].map(|it| chunk(it, 0, 64)));
        store.write_for("globex", &new[0]);
        store.settle();
        assert_eq!(paths[1].exists(), !has_mark);
        paths.iter().rev().for_each(|path| fs::rename(away(path), path).unwrap());
        // It finds that the folder has changed, and reads it again.
        store.purge("initech");
        store.settle();
        await_whole(&store, &old);
        store.write_for("globex", &new[1]);
        store.purge("acme");
        store.settle();
        assert!(!old.iter().any(|keys| is_on_disk(dir.path(), keys)));
        drop(store);
        await_whole(&Store::open(dir.path(), 100_000), &new);
    }
}

#[test]
fn a_folder_in_the_place_of_a_file_is_no_reason_to_read_the_segments_again() {
    let dir = tempdir().unwrap();
    Store::open(dir.path(), 1_000).write(&chunk(0, 0, 64));
    let mut store = Stepped::open(dir.path(), 1_000);
    let heads = segments(dir.path())[0].with_extension("heads");
    fs::remove_file(&heads).and_then(|()| fs::create_dir(&heads)).unwrap();
    (0..20).for_each(|name| fs::write(heads.join(name.to_string().repeat(40)), "").unwrap());
    assert_eq!(store.disk.log.foreign().unwrap(), None);
}

#[test]
fn a_store_takes_no_write_that_reading_its_folder_again_would_lose() {
    let (dir, keys) = (tempdir().unwrap(), chunk(0, 0, 64));
    let mut node = Stepped::open(dir.path(), 1_000);
    let shard = node.store.0.clone();
    shard.folder.segment_files(5).iter().for_each(|path| fs::write(path, "").unwrap());
    node.store.purge("globex");
    shard.purge(&mut node.disk).unwrap();
    // The opening that this leads to stops at a pipe.
    let pipe = dir.path().join("next-segment");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| shard.step(&mut node.disk, u64::MAX).unwrap());
        let _reached = fs::File::options().write(true).open(pipe).unwrap();
        node.store.write_for("acme", &keys);
    });
    assert!(node.store.held(&keys) == 64 || shard.metrics.dropped_no_disk.get() == 1);
}
