//! The records of engines' blocks, each in a numbered file.
//!
//! They are megabytes, so many can be written at once, read with no copy, and deleted without moving
//! others. Their heads are in the log with all the rest. The files are not synced and have no
//! checksum: whoever reads one checks its digest, and reports it if that fails. Each ends with a
//! [`Tag`], which is no part of its size.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Context, Result};
use foldhash::HashMap;
use parking_lot::RwLock;
use quillpath_catalog::{Catalog, Filed};
use quillpath_core::Owner;
use quillpath_node::state::create_folder;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, mkdirat, openat, unlinkat};
use rustix::io::Errno;

use super::folder::FILES;
use super::mark::{AWAY, Mark, has, name_of};
use super::segment::{sync_part, unless_deleted, zero_all_but};
use super::shard::{Shard, State};
use super::tag::{TAG_BYTES, Tag};

/// A folder takes one new or deleted name at a time, so there are many.
const FOLDERS: u64 = 64;
/// So many of the files that heads name are looked for in a folder that has no mark.
const PROOFS: usize = 64;

/// A file that no run needs. It is erased if nothing says whose it is.
#[derive(Clone, Copy)]
pub struct Unused {
    pub file: Filed,
    pub owner: Option<Owner>,
}

pub struct Files {
    path: PathBuf,
    pub mark: Mark,
    /// The folder has been away since it was last read, so it may differ from the catalog.
    was_away: AtomicBool,
    next: AtomicU64,
    /// Shared by the threads that have taken a file off the list and not yet deleted it.
    deleting: RwLock<()>,
}

/// How far the numbers of runs and of files jump at an opening. A file that could not be read has
/// numbers that nothing else tells of, and a random jump misses them all but certainly.
pub fn jump() -> u64 {
    fastrand::u64(1 << 30..1 << 36) * FOLDERS
}

impl Files {
    /// `home` is the store's folder.
    pub fn new(home: &Path) -> Self {
        let (was_away, next, deleting) = Default::default();
        Self { path: home.join(FILES), mark: Mark::new(home), was_away, next, deleting }
    }

    pub fn root(&self) -> &Path {
        &self.path
    }

    /// The folders that may hold files, and the one that holds those.
    pub fn folders(&self) -> impl Iterator<Item = PathBuf> + '_ {
        (0..FOLDERS).map(|it| self.path.join(folder_of(it))).chain([self.path.clone()])
    }

    pub fn path(&self, file: Filed) -> PathBuf {
        self.path.join(path_of(file.number))
    }

    pub fn name(&self, bytes: u32) -> Filed {
        Filed { number: self.next.fetch_add(1, Ordering::Relaxed), bytes }
    }

    /// Says what proves the folder: the `mark` beside the segments, or the files that heads have `named`.
    pub fn expect(&self, mark: Option<u64>, named: &[Filed]) {
        let is_marked = mark.is_some_and(|it| self.path.join(name_of(it)).exists());
        let named = named.iter().filter(|_| !is_marked).map(|file| file.number);
        let found = named.clone().filter(|&it| self.path.join(path_of(it)).exists());
        self.mark.expect(mark, found.chain(named).take(PROOFS).collect());
    }

    /// The folder, which it marks if need be, or `None` while that is away.
    fn visit(&self) -> io::Result<Option<File>> {
        // A disk that takes no mark can still be read and emptied. Each visit tries again.
        let marked = |root| match self.mark.lay(&root) {
            Err(error) if error.kind() == AWAY => Err(error),
            _ => Ok(root),
        };
        match self.mark.open().and_then(marked) {
            Err(error) if error.kind() == AWAY => {
                if !self.was_away.swap(true, Ordering::Relaxed) {
                    tracing::error!("engines' blocks are neither read nor saved: {error}");
                }
                _ = self.mark.note_absence();
                Ok(None)
            }
            root => root.map(Some),
        }
    }

    /// It counts as away until it has been read again.
    pub fn is_away(&self) -> bool {
        self.was_away.load(Ordering::Relaxed)
    }

    /// Whether the folder has been away and is back, so that it must be read again.
    pub fn has_returned(&self) -> bool {
        matches!(self.visit(), Ok(Some(_))) && self.was_away.load(Ordering::Relaxed)
    }

    /// A file that is not found has been deleted. One whose whole folder is missing is [`AWAY`].
    pub fn open(&self, file: Filed) -> io::Result<File> {
        let root = self.mark.open()?;
        open_in(&root, file.number, OFlags::RDONLY).or_else(|error| {
            Err(if has(&root, &folder_of(file.number))? { error } else { AWAY.into() })
        })
    }

    /// The folder, ready to take a file.
    pub fn marked_root(&self) -> io::Result<File> {
        if !self.mark.is_expected() {
            create_folder(&self.path)?;
        }
        let root = self.mark.open()?;
        self.mark.lay(&root).map(|()| root)
    }

    pub fn sync(&self, files: &BTreeSet<Filed>) -> io::Result<()> {
        let root = self.mark.open()?;
        let sync = |file: &Filed| {
            sync_part(&open_in(&root, file.number, OFlags::RDWR)?, 0..file.bytes.into())
        };
        files.iter().try_for_each(sync)?;
        self.sync_names()
    }

    /// Makes the deletions that have begun durable, as well as new files' names.
    pub fn sync_names(&self) -> io::Result<()> {
        drop(self.deleting.write());
        self.folders()
            .try_for_each(|it| unless_deleted(File::open(it).and_then(|it| it.sync_all())))
    }

    /// The numbers of the store's files. It fails while their folder is away.
    pub fn list(&self) -> io::Result<Vec<u64>> {
        list_in(&self.mark.open()?)
    }

    /// The numbers of the files in whatever folder has the path now.
    pub fn list_unproven(&self) -> io::Result<Vec<u64>> {
        match File::open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            root => list_in(&root?),
        }
    }

    /// Drops the runs whose files are missing, with those that hang from them. Returns the files
    /// that have no run. While the folder is away, all runs stay.
    pub fn reconcile(&self, catalog: &mut Catalog) -> io::Result<Vec<u64>> {
        self.was_away.store(false, Ordering::Relaxed);
        let found = self.visit()?.as_ref().map(list_in).transpose()?;
        let mut is_taken: HashMap<_, _> = found.iter().flatten().map(|&it| (it, false)).collect();
        let mut runs: Vec<_> = catalog.files().collect();
        let last = runs.iter().map(|(_, file)| &file.number).chain(is_taken.keys()).max();
        let next = last.map_or(0, |last| last.saturating_add(1)).min(u64::MAX / 2);
        self.next.fetch_max(next + jump(), Ordering::Relaxed);
        if found.is_none() {
            return Ok(Vec::new());
        }
        // A crash can bring back a run whose file a later one has taken over.
        runs.sort_unstable();
        for (run, file) in runs.into_iter().rev() {
            match is_taken.get_mut(&file.number) {
                Some(is_taken @ false) => *is_taken = true,
                _ => _ = catalog.discard(run),
            }
        }
        catalog.files().for_each(|(_, file)| _ = is_taken.remove(&file.number));
        Ok(is_taken.into_keys().collect())
    }

    /// What a file that has no head says of itself.
    pub fn identify(&self, number: u64) -> Result<Unused> {
        let path = self.path(Filed { number, bytes: 0 });
        let read = || -> io::Result<_> {
            let file = self.open(Filed { number, bytes: 0 })?;
            let length = file.metadata()?.len();
            let Some(at) = length.checked_sub(TAG_BYTES) else { return Ok((length, None)) };
            Ok(Tag::at(&file, at, number)?.map_or((length, None), |tag| (at, Some(tag.owner))))
        };
        let (bytes, owner) = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Unused { file: Filed { number, bytes: bytes as u32 }, owner })
    }

    /// A file that is away is found again, with no head, when its folder returns.
    fn delete(&self, file: Filed, must_erase: bool) -> io::Result<()> {
        let Some(root) = self.visit()? else { return Ok(()) };
        if must_erase {
            let file = open_in(&root, file.number, OFlags::WRONLY)?;
            zero_all_but(&file, file.metadata()?.len(), std::iter::empty())?;
        }
        Ok(unlinkat(&root, path_of(file.number), AtFlags::empty())?)
    }
}

fn folder_of(number: u64) -> PathBuf {
    (number % FOLDERS).to_string().into()
}

pub fn path_of(number: u64) -> PathBuf {
    folder_of(number).join(number.to_string())
}

/// Blocks can give prompts away, so a new file is for the store's user alone.
fn open_in(root: &File, number: u64, flags: OFlags) -> io::Result<File> {
    Ok(openat(root, path_of(number), flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

/// `root` is the [marked folder](Files::marked_root).
pub fn open_to_write(root: &File, file: Filed) -> io::Result<File> {
    let open = || open_in(root, file.number, OFlags::RDWR | OFlags::CREATE);
    open().or_else(|_| match mkdirat(root, folder_of(file.number), Mode::from(0o777)) {
        Ok(()) | Err(Errno::EXIST) => open(),
        Err(error) => Err(error.into()),
    })
}

fn list_in(root: &File) -> io::Result<Vec<u64>> {
    let (mut numbers, flags) = (Vec::new(), OFlags::DIRECTORY | OFlags::CLOEXEC);
    for folder in 0..FOLDERS {
        let entries = match openat(root, folder_of(folder), flags, Mode::empty()) {
            Err(Errno::NOENT) if !has(root, &folder_of(folder))? => continue,
            opened => Dir::new(opened?)?,
        };
        for entry in entries {
            let number = entry?.file_name().to_str().ok().and_then(number_in);
            numbers.extend(number.filter(|it| it % FOLDERS == folder));
        }
    }
    Ok(numbers)
}

/// With no owner, it overwrites the tag with zeros.
pub fn write_tag(opened: &File, Unused { file, owner }: Unused) -> io::Result<()> {
    let tag = owner.map(|owner| Tag { owner, bytes: 0 }.encode(file.number));
    opened.write_all_at(&tag.unwrap_or_else(|| vec![0; TAG_BYTES as usize]), file.bytes.into())
}

/// Only a name that the store would have given counts.
pub fn number_in(name: &str) -> Option<u64> {
    name.parse().ok().filter(|number: &u64| number.to_string() == name)
}

impl Shard {
    /// The files that are neither in use nor set `aside`: another program has added them, or they
    /// could not be read.
    pub(super) fn unknown_files(&self, aside: &[Unused]) -> io::Result<Vec<u64>> {
        let files = &self.folder.files;
        let (found, state) = (files.list()?, self.state.lock());
        let idle = state.pending.unused.iter().chain(&state.arriving).chain(aside);
        let known = state.catalog.files().map(|(_, file)| file).chain(idle.map(|it| it.file));
        let mut known: Vec<_> = known.map(|file| file.number).collect();
        drop(state);
        known.sort_unstable();
        drop(files.deleting.write());
        let unknown = found.into_iter().filter(|it| known.binary_search(it).is_err());
        let is_deleted = |number| {
            files.open(Filed { number, bytes: 0 }).is_err_and(|it| it.kind() == ErrorKind::NotFound)
        };
        Ok(unknown.filter(|&number| !is_deleted(number)).collect())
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
        unless_deleted(self.folder.files.delete(unused.file, must_erase))
            .inspect_err(|_| self.state.lock().pending.unused.push_back(unused))?;
        Ok(Some(unused.file))
    }
}
