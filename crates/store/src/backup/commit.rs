//! Replacing all of a store's files at once, within a folder that may be a mount point.
//!
//! The new files are gathered in a draft, and renaming the draft commits them. [`recover`] does the
//! rest, and runs again whenever the folder is next claimed. So after a kill or a power cut, a store
//! finds either all that it had or all of the backup.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::folder::Folder;
use crate::segment::{unless_deleted, zero_all_but};

const DRAFT: &str = "restore-draft";
/// Earlier releases refuse a folder that has this name in it.
const COMMITTED: &str = "blocks-v5-restore";
/// The new files lie here while any old one may be left.
const WAITING: &str = "waiting";
/// And here once all the old ones have gone.
const ARRIVING: &str = "arriving";
const SCRATCH: &str = "scratch";

/// Dropping it erases it, unless it was committed.
pub struct Draft {
    path: PathBuf,
    folder: PathBuf,
}

impl Draft {
    pub fn begin(folder: &Folder) -> Result<Self> {
        let draft = Self { path: folder.path().join(DRAFT), folder: folder.path().into() };
        [draft.files(), draft.scratch()]
            .iter()
            .try_for_each(fs::create_dir_all)
            .with_context(|| format!("cannot make {}", draft.path.display()))?;
        for home in folder.files.folders().filter(|it| it.is_dir()) {
            // The system compares the mounts before it looks for the file.
            let tried = fs::rename(draft.scratch().join("none"), home.join("none"));
            ensure!(
                !tried.is_err_and(|error| error.kind() == io::ErrorKind::CrossesDevices),
                "{} is on another disk than {}, so its files cannot be replaced at once",
                home.display(),
                draft.folder.display()
            );
        }
        Ok(draft)
    }

    /// What is put here takes the place of the folder's blocks, and of any file of the same name.
    pub fn files(&self) -> PathBuf {
        self.path.join(WAITING)
    }

    /// What is put here is erased.
    pub fn scratch(&self) -> PathBuf {
        self.path.join(SCRATCH)
    }

    pub fn commit(self) -> io::Result<()> {
        let home = self.folder.metadata()?;
        // Otherwise the store's user could not open what root has restored.
        if rustix::process::geteuid().is_root() {
            walk(&self.path, &mut |path, _| lchown(path, Some(home.uid()), Some(home.gid())))?;
        }
        sync_folders(&self.path)?;
        fs::rename(&self.path, self.folder.join(COMMITTED))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = erase(&self.path);
    }
}

/// Finishes a restore that was committed, and erases one that was not. The caller holds the lock.
pub fn recover(folder: &Folder) -> io::Result<()> {
    let committed = folder.path().join(COMMITTED);
    let [waiting, arriving] = [WAITING, ARRIVING].map(|name| committed.join(name));
    if waiting.try_exists()? {
        folder.sync()?;
        folder.block_files()?.iter().try_for_each(|name| erase(&folder.path().join(name)))?;
        folder.files.sync_names()?;
        folder.sync()?;
        fs::rename(waiting, &arriving)?;
    }
    if arriving.try_exists()? {
        File::open(&committed)?.sync_all()?;
        move_into(&arriving, folder.path())?;
        folder.files.sync_names()?;
        folder.sync()?;
    }
    for path in [committed, folder.path().join(DRAFT)] {
        if path.try_exists()? {
            erase(&path)?;
            folder.sync()?;
        }
    }
    Ok(())
}

fn move_into(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
        let home = to.join(entry.file_name());
        if entry.file_type()?.is_dir() && home.is_dir() {
            move_into(&entry.path(), &home)?;
        } else {
            fs::rename(entry.path(), home)?;
        }
    }
    Ok(())
}

/// Deletes a file or a folder. No later purge can reach its blocks, so it overwrites them first.
pub fn erase(path: &Path) -> io::Result<()> {
    unless_deleted(walk(path, &mut |path, found| {
        if found.is_dir() {
            return fs::remove_dir(path);
        }
        // A file that has another name may be part of a backup.
        if found.is_file() && found.nlink() == 1 {
            // A full disk that cannot write in place must not keep the store from starting.
            let file = File::options().write(true).open(path);
            if let Err(error) = file.and_then(|it| zero_all_but(&it, found.len(), [].into_iter())) {
                tracing::warn!("{} is deleted without being overwritten: {error}", path.display());
            }
        }
        fs::remove_file(path)
    }))
}

/// Makes every name under `path` durable.
pub fn sync_folders(path: &Path) -> io::Result<()> {
    walk(path, &mut |path, found| {
        if found.is_dir() { File::open(path)?.sync_all() } else { Ok(()) }
    })
}

/// Visits a folder after what is in it. It follows no link.
fn walk(
    path: &Path,
    visit: &mut impl FnMut(&Path, fs::Metadata) -> io::Result<()>,
) -> io::Result<()> {
    let found = path.symlink_metadata()?;
    if found.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| walk(&entry?.path(), visit))?;
    }
    visit(path, found)
}
