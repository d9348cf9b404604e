//! A disk that is away is not an empty one.

use std::os::unix::fs::symlink;

use quillpath_catalog::Arrival;
use quillpath_core::stamp::DiskRole;
use quillpath_node::stamp;
use tempfile::TempDir;

use super::headless::engine_files;
use super::losses::Stepped;
use super::*;
use crate::backup::{back_up, prepare, restore};

/// What is left in the place of `blocks-v3`: nothing, a mount point, a dead link, another store's disk.
const STAND_INS: [fn(&Path); 4] = [
    |_| (),
    |root| fs::create_dir(root).unwrap(),
    |root| symlink("nowhere", root).unwrap(),
    |root| fs::rename(Place::new(true).root(), root).unwrap(),
];

/// A stopped store with four engines' blocks of each of two tenants.
struct Place(TempDir);

impl Place {
    /// Release 0.2.0 left no mark.
    fn new(is_marked: bool) -> Self {
        let place = Self(tempdir().unwrap());
        stamp::write(&place.data(), [1; 16].into(), DiskRole::Store).unwrap();
        let mut node = place.start();
        (0..8).for_each(|it| node.save(["acme", "globex"][it as usize % 2], it));
        node.drain();
        if !is_marked {
            node.store.0.folder.delete_marks().unwrap();
        }
        place
    }

    fn each() -> impl Iterator<Item = (Self, fn(&Path))> {
        STAND_INS.into_iter().flat_map(|it| [true, false].map(|mark| (Self::new(mark), it)))
    }

    fn data(&self) -> PathBuf {
        self.0.path().join("data")
    }

    fn root(&self) -> PathBuf {
        self.data().join("blocks-v3")
    }

    fn start(&self) -> Stepped {
        Stepped::open(&self.data(), 100_000)
    }

    fn unmount(&self, stand_in: fn(&Path)) {
        fs::rename(self.root(), self.0.path().join("disk")).unwrap();
        stand_in(&self.root());
    }

    fn mount(&self) {
        _ = fs::rename(self.root(), self.0.path().join("stand-in"));
        fs::rename(self.0.path().join("disk"), self.root()).unwrap();
    }
}

impl Stepped {
    fn takes_a_save(&self) -> bool {
        let block = ChunkWrite::new(label("globex"), &chunk(99, 0, 1), 0, Bytes::new());
        self.store.0.receive_file(&block, 9, Arrival::FromWorker, |file| file.set_len(9)).is_ok()
    }

    /// How many files open, although any that failed before have done so for long.
    fn readable(&self) -> usize {
        let mut state = self.store.0.state.lock();
        state.unreadable.values_mut().for_each(|since| *since -= UNREADABLE_FOR);
        let runs = Vec::from_iter(state.catalog.files().filter_map(|it| state.catalog.whole(it.0)));
        drop(state);
        runs.iter().filter_map(|run| self.store.0.open_file(run)).count()
    }

    fn work_a_second_later(&mut self) -> bool {
        self.disk.checked -= Duration::from_secs(1);
        self.work()
    }
}

#[test]
fn without_its_disk_a_store_saves_nothing_there_drops_nothing_and_confirms_no_purge() {
    for restarts in [false, true] {
        for (place, stand_in) in Place::each() {
            let running = (!restarts).then(|| place.start());
            place.unmount(stand_in);
            let mut node = running.unwrap_or_else(|| place.start());
            node.store.write_for("globex", &chunk(50, 0, 64));
            node.store.purge("acme");
            assert!(!node.takes_a_save() && !node.work_a_second_later());
            assert_eq!([node.readable(), node.readable(), node.files().len()], [0, 0, 4]);
            place.mount();
            assert!(node.work());
            assert_eq!([node.readable(), engine_files(&place.data()).len()], [4, 4]);
            assert!(node.takes_a_save() && node.store.held(&chunk(50, 0, 64)) == 64);
        }
    }
}

#[test]
fn a_disk_is_still_awaited_after_a_purge_has_erased_every_head_that_named_it() {
    for (place, stand_in) in Place::each() {
        let mut ledger = Ledger::default();
        ["acme", "globex"].into_iter().for_each(|name| ledger.purge(name));
        let confirms = || {
            let mut node = place.start();
            node.store.0.retire(&ledger.retired());
            node.work()
        };
        place.unmount(stand_in);
        assert_eq!([confirms(), confirms()], [false; 2]);
        place.mount();
        assert!(confirms() && engine_files(&place.data()).is_empty());
    }
}

#[test]
fn an_operators_word_gives_a_lost_disk_up_once() {
    let place = Place::new(true);
    let mut node = place.start();
    place.unmount(STAND_INS[1]);
    node.store.purge("acme");
    assert!(!node.work_a_second_later());
    fs::create_dir(place.root().join("new-disk")).unwrap();
    assert!(node.work_a_second_later() && node.takes_a_save());
    assert!(node.files().len() == 1 && !place.root().join("new-disk").exists());
    place.mount();
    assert!(!node.takes_a_save());
}

#[test]
fn a_backup_whose_heads_name_only_lost_files_restores_to_a_working_store() {
    let place = Place::new(true);
    let backup = place.0.path().join("backup");
    place.unmount(|root| fs::create_dir_all(root.join("new-disk")).unwrap());
    place.start().drain();
    back_up(&place.data(), &backup).unwrap();
    restore(&backup, &place.data(), true).unwrap();
    let mut node = place.start();
    node.store.purge("acme");
    assert!(node.work() && node.takes_a_save());
}

#[test]
fn a_backup_fails_without_the_disk() {
    for (place, stand_in) in Place::each() {
        let backup = place.0.path().join("backup");
        place.unmount(stand_in);
        let error = back_up(&place.data(), &backup).unwrap_err();
        assert!(error.to_string().contains("Mount its disk") && !backup.exists());
        place.mount();
        back_up(&place.data(), &backup).unwrap();
        restore(&backup, &place.data(), true).unwrap();
        assert_eq!(place.start().readable(), 8);
    }
}

#[test]
fn a_restore_fills_a_new_disk_and_changes_nothing_beside_a_dead_link_or_anothers_disk() {
    for (place, stand_in) in Place::each() {
        let backup = place.0.path().join("backup");
        back_up(&place.data(), &backup).unwrap();
        place.unmount(stand_in);
        let before = files(&place.data());
        if place.root().is_symlink() {
            let error = restore(&backup, &place.data(), true).unwrap_err();
            assert!(
                format!("{error:#}").contains("leads nowhere") && files(&place.data()) == before
            );
            fs::create_dir(place.data().join("nowhere")).unwrap();
        } else if fs::read_dir(place.root()).is_ok_and(|it| it.count() > 0) {
            let error = restore(&backup, &place.data(), true).unwrap_err();
            assert!(
                format!("{error:#}").contains("another store's") && files(&place.data()) == before
            );
            fs::create_dir(place.root().join("new-disk")).unwrap();
        }
        restore(&backup, &place.data(), true).unwrap();
        let node = place.start();
        assert!(node.readable() == 8 && node.takes_a_save());
    }
}

#[test]
fn a_committed_restore_is_finished_on_a_disk_that_was_mounted_since() {
    let (source, place) = (Place::new(true), Place::new(true));
    let (folder, draft, _) = prepare(&source.data(), &place.data(), true).unwrap();
    draft.commit().unwrap();
    drop(folder);
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    place.unmount(|_| ());
    symlink(&disk, place.root()).unwrap();
    assert_eq!(place.start().readable(), 8);
}
