//! The records of engines' blocks, each in a file that is named by its run.
//!
//! They are megabytes, so many can be written at once, read with no copy, and deleted without moving
//! others. Their heads are in the log with all the rest. The files are not synced and have no
//! checksum: whoever reads one checks its digest, and reports it if that fails.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use quillpath_core::store::{Catalog, RunId};

use super::segment::{unless_deleted, zero_all_but};
use super::shard::Shard;

const ARRIVING: &str = "arriving-";

pub struct Files {
    path: PathBuf,
    arrivals: AtomicU64,
    /// Shared by the threads that have taken a file off the list and not yet deleted it.
    deleting: RwLock<()>,
}

impl Files {
    pub fn new(path: PathBuf) -> Self {
        Self { path, arrivals: AtomicU64::new(0), deleting: RwLock::new(()) }
    }

    pub fn of(&self, run: RunId) -> PathBuf {
        self.path.join(run.0.to_string())
    }

    /// A file for a record that has no run yet. The folder is made only now, so that earlier
    /// releases can open a store that has never had an engine's block.
    pub fn create(&self) -> io::Result<(File, PathBuf)> {
        let number = self.arrivals.fetch_add(1, Ordering::Relaxed);
        let path = self.path.join(format!("{ARRIVING}{number}"));
        let file = File::create(&path)
            .or_else(|_| fs::create_dir_all(&self.path).and_then(|()| File::create(&path)))?;
        Ok((file, path))
    }

    /// Makes these runs' files durable.
    pub fn sync(&self, runs: &BTreeSet<RunId>) -> io::Result<()> {
        runs.iter().try_for_each(|&run| File::open(self.of(run))?.sync_data())?;
        self.sync_names()
    }

    /// Makes the deletions that have begun durable, as well as new files' names.
    pub fn sync_names(&self) -> io::Result<()> {
        drop(self.deleting.write());
        unless_deleted(File::open(&self.path).and_then(|folder| folder.sync_all()))
    }

    /// Drops the runs whose files are missing. If `catalog` has all that the log holds, the files
    /// that have no run are erased, because nothing says whose they are.
    pub fn reconcile(&self, catalog: &mut Catalog, is_whole: bool) -> io::Result<()> {
        let mut missing = catalog.filed();
        let entries = match fs::read_dir(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            entries => Some(entries?),
        };
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name().display().to_string();
            let is_stray = match name.parse() {
                Ok(id) => missing.remove(&RunId(id)).is_none() && is_whole,
                Err(_) => name.starts_with(ARRIVING),
            };
            if is_stray {
                delete(&entry.path(), true)?;
            }
        }
        missing.into_values().for_each(|run| _ = catalog.discard(run));
        Ok(())
    }
}

pub fn delete(path: &Path, must_erase: bool) -> io::Result<()> {
    let erase = || {
        let file = File::options().write(true).open(path)?;
        zero_all_but(&file, file.metadata()?.len(), std::iter::empty())
    };
    unless_deleted(if must_erase { erase() } else { Ok(()) }.and_then(|()| fs::remove_file(path)))
}

impl Shard {
    /// Deletes about `bytes` of the files whose runs have gone. Returns whether any may be left.
    pub(super) fn delete_files(&self, bytes: usize) -> io::Result<bool> {
        let mut deleted = 0;
        while deleted < bytes {
            let _deleting = self.folder.files.deleting.read();
            let mut state = self.state.lock();
            let Some((run, size)) = state.pending.doomed.pop() else { return Ok(false) };
            let must_erase = state.is_purging;
            drop(state);
            delete(&self.folder.files.of(run), must_erase)
                .inspect_err(|_| self.state.lock().pending.doomed.push((run, size)))?;
            deleted += size;
        }
        Ok(true)
    }
}
