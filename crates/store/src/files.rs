//! The records of engines' blocks, each in a numbered file.
//!
//! They are megabytes, so many can be written at once, read with no copy, and deleted without moving
//! others. Their heads are in the log with all the rest. The files are not synced and have no
//! checksum: whoever reads one checks its digest, and reports it if that fails. Each ends with a
//! [`Tag`], which is no part of its size.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use quillpath_catalog::{Catalog, Filed};
use quillpath_core::Owner;

use super::awaited::Awaited;
use super::segment::{options, sync_part, unless_deleted, zero_all_but};
use super::shard::{Shard, State};
use super::tag::{TAG_BYTES, Tag};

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
    /// A bit for each folder that has been there.
    known_folders: AtomicU64,
    /// A folder had to be made again, so the files below this number may be in one that is away.
    remade_at: AtomicU64,
    pub awaited: Mutex<Awaited>,
}

/// How far the numbers of runs and of files jump at an opening. Whatever is away has numbers that
/// nothing in the folder tells of, and a random jump misses them all but certainly.
pub fn jump() -> u64 {
    fastrand::u64(1 << 30..1 << 36) * FOLDERS
}

impl Files {
    pub fn new(path: PathBuf) -> Self {
        let (next, deleting, known_folders, remade_at, awaited) = Default::default();
        Self { path, next, deleting, known_folders, remade_at, awaited }
    }

    fn folder(&self, number: u64) -> PathBuf {
        self.path.join((number % FOLDERS).to_string())
    }

    pub fn path(&self, file: Filed) -> PathBuf {
        self.folder(file.number).join(file.number.to_string())
    }

    /// The number that the next file gets.
    pub fn next(&self) -> u64 {
        self.next.load(Ordering::Relaxed)
    }

    pub fn name(&self, bytes: u32) -> Filed {
        Filed { number: self.next.fetch_add(1, Ordering::Relaxed), bytes }
    }

    /// Whether a file that cannot be found has been deleted. Otherwise its whole folder is away.
    pub fn has_folder_of(&self, file: Filed) -> bool {
        self.folder(file.number).is_dir() && file.number >= self.remade_at.load(Ordering::SeqCst)
    }

    fn note_folder(&self, number: u64) {
        self.known_folders.fetch_or(1 << (number % FOLDERS), Ordering::SeqCst);
    }

    /// Whether some file that was missing is there again.
    pub fn has_returns(&self) -> bool {
        let numbers = self.awaited.lock().next_look();
        numbers.into_iter().any(|number| self.path(Filed { number, bytes: 0 }).exists())
    }

    pub fn open_to_write(&self, file: Filed) -> io::Result<File> {
        let open = || options().create(true).truncate(false).open(self.path(file));
        let folder = self.folder(file.number);
        let was_known =
            self.known_folders.load(Ordering::SeqCst) & 1 << (file.number % FOLDERS) != 0;
        let opened = open().or_else(|_| {
            if was_known && !folder.is_dir() {
                self.remade_at.fetch_max(self.next.load(Ordering::Relaxed), Ordering::SeqCst);
            }
            fs::create_dir_all(&folder).and_then(|()| open())
        });
        opened.inspect(|_| self.note_folder(file.number))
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

    /// The numbers of the files that are there.
    fn list(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for folder in 0..FOLDERS {
            let entries = match fs::read_dir(self.folder(folder)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                entries => entries?,
            };
            self.note_folder(folder);
            for entry in entries {
                let number = entry?.file_name().to_str().and_then(number_in);
                numbers.extend(number.filter(|it| it % FOLDERS == folder));
            }
        }
        Ok(numbers)
    }

    /// Drops the runs whose files are missing, with those that hang from them, and awaits the files.
    /// Returns the files that have no run.
    pub fn reconcile(&self, catalog: &mut Catalog) -> io::Result<Vec<Unused>> {
        let mut is_taken: HashMap<_, _> = self.list()?.into_iter().map(|it| (it, false)).collect();
        let mut runs: Vec<_> = catalog.files().collect();
        let last = runs.iter().map(|(_, file)| &file.number).chain(is_taken.keys()).max();
        let next = last.map_or(0, |last| last.saturating_add(1)).min(u64::MAX / 2);
        self.next.fetch_max(next + jump(), Ordering::Relaxed);
        let mut awaited = self.awaited.lock();
        awaited.forget(|number| is_taken.contains_key(number));
        // A crash can bring back a run whose file a later one has taken over.
        runs.sort_unstable();
        for (run, file) in runs.into_iter().rev() {
            match is_taken.get_mut(&file.number) {
                Some(is_taken @ false) => *is_taken = true,
                Some(true) => _ = catalog.discard(run),
                None => {
                    catalog.discard(run);
                    awaited.add(file.number, None, false);
                }
            }
        }
        drop(awaited);
        catalog.files().for_each(|(_, file)| _ = is_taken.remove(&file.number));
        Ok(is_taken.into_keys().map(|number| self.identify(number)).collect())
    }

    /// What a file that has no head says of itself.
    pub fn identify(&self, number: u64) -> Unused {
        let path = self.path(Filed { number, bytes: 0 });
        let length = fs::metadata(&path).map_or(0, |it| it.len());
        let tag = |at| Some((at, Tag::at(&File::open(&path).ok()?, at, number)?.owner));
        let (bytes, owner) = length.checked_sub(TAG_BYTES).and_then(tag).unzip();
        Unused { file: Filed { number, bytes: bytes.unwrap_or(length) as u32 }, owner }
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

/// Call before the file is filled, so that no kill leaves its bytes without a tag.
pub fn write_tag(opened: &File, Unused { file, owner }: Unused) -> io::Result<()> {
    let tag = owner.map(|owner| Tag { owner, bytes: 0 }.encode(file.number));
    opened.write_all_at(&tag.unwrap_or_default(), file.bytes.into())
}

/// Only a name that the store would have given counts.
fn number_in(name: &str) -> Option<u64> {
    name.parse().ok().filter(|number: &u64| number.to_string() == name)
}

impl Shard {
    /// The files that somebody has put back, and that are neither in use nor set `aside`.
    pub(super) fn unknown_files(&self, aside: &[&[Unused]]) -> io::Result<Vec<u64>> {
        let files = &self.folder.files;
        let (found, state) = (files.list()?, self.state.lock());
        let aside = aside.iter().copied().flatten();
        let idle = state.pending.unused.iter().chain(&state.arriving).chain(aside);
        let known = state.catalog.files().map(|(_, file)| file).chain(idle.map(|it| it.file));
        let mut known: Vec<_> = known.map(|file| file.number).collect();
        drop(state);
        known.sort_unstable();
        drop(files.deleting.write());
        let unknown = found.into_iter().filter(|it| known.binary_search(it).is_err());
        Ok(unknown.filter(|&number| files.path(Filed { number, bytes: 0 }).exists()).collect())
    }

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

    pub(super) fn free_inode(&self) -> io::Result<Option<Filed>> {
        self.note_shortage("inodes");
        self.give_up_file()
    }

    /// Deletes an unused file, for which it evicts a block if there is none.
    pub(super) fn give_up_file(&self) -> io::Result<Option<Filed>> {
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
        let files = &self.folder.files;
        match files.delete(unused.file, must_erase) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                // A file that was refused has no owner, and may never have been made.
                let is_away = !files.has_folder_of(unused.file);
                if is_away || unused.owner.is_some() {
                    let Unused { file, owner } = unused;
                    files.awaited.lock().add(file.number, owner, is_away && owner.is_some());
                }
            }
            outcome => {
                outcome.inspect_err(|_| self.state.lock().pending.unused.push_back(unused))?
            }
        }
        Ok(Some(unused.file))
    }
}
