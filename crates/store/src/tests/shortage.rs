//! Engines' files on a disk that has no more space, or no more inodes.

use quillpath_catalog::Filed;

use quillpath_catalog::Arrival;

use super::*;
use crate::folder::Free;

const BYTES: u32 = 1 << 20;

fn add_file(store: &Store, family: u32) -> Filed {
    let (files, keys) = (&store.0.folder.files, chunk(family, 0, 8));
    let (file, write) = (files.name(BYTES), ChunkWrite::new(label("t"), &keys, 0, Bytes::new()));
    crate::files::open_to_write(&files.marked_root().unwrap(), file).unwrap();
    store.0.update(|state| state.catalog.write_filed(&write, file, Arrival::FromWorker)).unwrap();
    file
}

#[test]
fn a_new_file_takes_the_place_of_the_oldest_and_of_nothing_else() {
    let dir = tempdir().unwrap();
    let store = Store::unstarted(dir.path(), 1_000_000);
    let files = [0, 1, 2].map(|family| add_file(&store, family));
    let left = || files.map(|file| store.0.folder.files.path(file).exists());
    let arriving = |files| Free { bytes: files * u64::from(BYTES), inodes: files };
    let roomy = Free { bytes: store.0.room.spare() + 4 * u64::from(BYTES), inodes: u64::MAX };

    store.0.make_disk(BYTES, arriving(4), roomy, false).unwrap();
    // Another store's copy evicts nothing.
    store.0.make_disk(BYTES, arriving(5), roomy, true).unwrap_err();
    assert_eq!(left(), [true; 3]);
    store.0.make_disk(BYTES, arriving(5), roomy, false).unwrap();
    assert_eq!(left(), [false, true, true]);
    store.0.make_disk(BYTES, arriving(1), Free { inodes: 0, ..roomy }, false).unwrap();
    assert_eq!(left(), [false, false, true]);
    assert_eq!(store.0.metrics.disk_failures.get(), 1);
}

#[test]
fn copies_of_files_stay_within_the_size() {
    let dir = tempdir().unwrap();
    let store = Store::unstarted(dir.path(), 200_000);
    (0..30).for_each(|family| _ = add_file(&store, family));
    let copy = ChunkWrite::new(label("t"), &chunk(30, 0, 8), 0, Bytes::new());
    let file = store.0.folder.files.name(BYTES);
    store
        .0
        .update(|state| state.catalog.write_filed(&copy, file, Arrival::Provisional))
        .unwrap_err();
}

#[test]
fn a_shortage_of_open_files_is_never_damage() {
    let dir = tempdir().unwrap();
    let store = Store::unstarted(dir.path(), 200_000);
    add_file(&store, 0);
    let (run, _) = store.0.state.lock().catalog.files().next().unwrap();
    store.0.state.lock().unreadable.insert(run, Instant::now() - UNREADABLE_FOR);
    assert!(!store.0.stays_unreadable(run, &rustix::io::Errno::MFILE.into()));
}

#[test]
fn a_file_that_would_be_refused_evicts_nothing() {
    let dir = tempdir().unwrap();
    let mut stepped = super::losses::Stepped::open(dir.path(), 1_000_000);
    (0..300).for_each(|family| stepped.store.write(&chunk(family, 0, 64)));
    stepped.drain();
    let (store, arriving) = (&stepped.store, Free { bytes: BYTES.into(), inodes: 1 });
    let short = Free { bytes: store.0.room.least_free(), inodes: u64::MAX };
    store.0.make_disk(BYTES, arriving, short, false).unwrap_err();
    assert_eq!(store.0.metrics.evicted_blocks.get(), 0);

    // Only a file frees disk at once, so it goes before older blocks in the log.
    let file = add_file(store, 300);
    store.0.make_disk(BYTES, arriving, short, false).unwrap();
    assert!(!store.0.folder.files.path(file).exists());
    assert!((0..300).all(|family| store.held(&chunk(family, 0, 64)) == 64));
}
