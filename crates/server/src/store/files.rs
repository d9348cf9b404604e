//! The records of engines' blocks, each in a numbered file.
//!
//! They are megabytes, so many can be written at once, read with no copy, and deleted without moving
//! others. Their heads are in the log with all the rest. The files are not synced and have no
//! checksum: whoever reads one checks its digest, and reports it if that fails.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::RwLock;
use quillpath_core::Owner;
use quillpath_core::store::{Catalog, Filed};

use super::segment::{options, sync_part, unless_deleted, zero_all_but};
use super::shard::{Shard, State};

/// A folder takes one new or deleted name at a time, so there are many.
const FOLDERS: u64 = 64;

/// A file that no run needs. It is erased if nothing says whose it is.
#[derive(Clone, Copy)]
pub struct Unused {
    pub file: Filed,
    pub owner: Option<Owner>,
}

pub struct Files {
    path: PathBuf,
    next: AtomicU64,
    /// Shared by the threads that have taken a file off the list and not yet deleted it.
    deleting: RwLock<()>,
}

impl Files {
    pub fn new(path: PathBuf) -> Self {
        Self { path, next: AtomicU64::new(0), deleting: RwLock::new(()) }
    }

    fn folder(&self, number: u64) -> PathBuf {
        self.path.join((number % FOLDERS).to_string())
    }

    pub fn path(&self, file: Filed) -> PathBuf {
        self.folder(file.number).join(file.number.to_string())
    }

    pub fn name(&self, bytes: u32) -> Filed {
        Filed { number: self.next.fetch_add(1, Ordering::Relaxed), bytes }
    }

    /// Whether a file that cannot be found has been deleted. Otherwise its whole folder is away.
    pub fn has_folder_of(&self, file: Filed) -> bool {
        self.folder(file.number).is_dir()
    }

    pub fn open_to_write(&self, file: Filed) -> io::Result<File> {
        let open = || options().create(true).truncate(false).open(self.path(file));
        open().or_else(|_| fs::create_dir_all(self.folder(file.number)).and_then(|()| open()))
    }

    pub fn sync(&self, files: &BTreeSet<Filed>) -> io::Result<()> {
        let sync =
            |&file: &Filed| sync_part(&options().open(self.path(file))?, 0..file.bytes.into());
        files.iter().try_for_each(sync)?;
        self.sync_names()
    }

    /// Makes the deletions that have begun durable, as well as new files' names.
    pub fn sync_names(&self) -> io::Result<()> {
        drop(self.deleting.write());
        let mut folders = (0..FOLDERS).map(|it| self.folder(it)).chain([self.path.clone()]);
        folders.try_for_each(|it| unless_deleted(File::open(it).and_then(|it| it.sync_all())))
    }

    /// Drops the runs whose files are missing, apart from those that others hang from. Returns the
    /// files that have no run.
    pub fn reconcile(&self, catalog: &mut Catalog) -> io::Result<Vec<Unused>> {
        let mut is_taken = HashMap::default();
        for folder in 0..FOLDERS {
            let entries = match fs::read_dir(self.folder(folder)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                entries => entries?,
            };
            for entry in entries {
                let number = entry?.file_name().to_str().and_then(number_in);
                is_taken.extend(number.filter(|it| it % FOLDERS == folder).map(|it| (it, false)));
            }
        }
        let mut runs: Vec<_> = catalog.files().collect();
        let last = runs.iter().map(|(_, file)| &file.number).chain(is_taken.keys()).max();
        self.next.fetch_max(last.map_or(0, |last| last.saturating_add(1)), Ordering::Relaxed);
        // A crash can bring back a run whose file a later one has taken over.
        runs.sort_unstable();
        for (run, file) in runs.into_iter().rev() {
            match is_taken.get_mut(&file.number) {
                Some(is_taken @ false) => *is_taken = true,
                Some(true) => _ = catalog.discard(run),
                None => catalog.discard_leaf(run),
            }
        }
        catalog.files().for_each(|(_, file)| _ = is_taken.remove(&file.number));
        let unused = |number| {
            let file = Filed { number, bytes: 0 };
            let bytes = fs::metadata(self.path(file)).map_or(0, |it| it.len() as u32);
            Unused { file: Filed { bytes, ..file }, owner: None }
        };
        Ok(is_taken.into_keys().map(unused).collect())
    }

    fn delete(&self, file: Filed, must_erase: bool) -> io::Result<()> {
        let path = self.path(file);
        if must_erase {
            let file = File::options().write(true).open(&path)?;
            zero_all_but(&file, file.metadata()?.len(), std::iter::empty())?;
        }
        fs::remove_file(path)
    }
}

/// Only a name that the store would have given counts.
fn number_in(name: &str) -> Option<u64> {
    name.parse().ok().filter(|number: &u64| number.to_string() == name)
}

impl Shard {
    /// Deletes about `bytes` of the unused files, but not the `spared` latest. Returns whether more
    /// may be due.
    pub(super) fn delete_files(&self, bytes: usize, spared: usize) -> io::Result<bool> {
        let mut deleted = 0;
        while deleted < bytes {
            let Some(file) = self.delete_file(|state| state.pending.unused.len() > spared)? else {
                return Ok(false);
            };
            deleted += file.bytes as usize;
        }
        Ok(true)
    }

    /// Deletes an unused file, for which it evicts a block if there is none.
    pub(super) fn free_inode(&self) -> io::Result<Option<Filed>> {
        self.note_shortage("inodes");
        self.delete_file(|state| {
            if state.pending.unused.is_empty() {
                state.catalog.evict_file();
                self.take_removed(state);
            }
            true
        })
    }

    /// Deletes the oldest unused file, if it `is_due`. No other writer can take a file that `is_due`
    /// has made unused.
    pub(super) fn delete_file(
        &self,
        is_due: impl FnOnce(&mut State) -> bool,
    ) -> io::Result<Option<Filed>> {
        let _deleting = self.folder.files.deleting.read();
        let next = self.update(|state| {
            let unused = is_due(state).then(|| state.pending.unused.pop_front())??;
            Some((unused, state.is_purging || unused.owner.is_none()))
        });
        let Some((unused, must_erase)) = next else { return Ok(None) };
        unless_deleted(self.folder.files.delete(unused.file, must_erase))
            .inspect_err(|_| self.state.lock().pending.unused.push_back(unused))?;
        Ok(Some(unused.file))
    }
}
