//! The proof that `blocks-v3` is the folder in which this store wrote its engines' blocks.
//!
//! It may be a mount or a link, and a disk that is away then looks like an empty one. So before its
//! first file, a store makes an empty folder with a random name both there and beside its segments.
//! Where that *mark* is missing, as after a restore or an upgrade, a file that the heads name is proof
//! too, because files' numbers are random. A store that has no proof takes no folder with another's mark.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use rustix::fs::{AtFlags, Dir, Mode, mkdirat, statat, unlinkat};
use rustix::io::Errno;

use super::files::{number_in, path_of};
use super::folder::FILES;

pub const PREFIX: &str = "mark-";
/// An operator makes this in `blocks-v3` to say that the earlier disk is gone for good.
pub const NEW_DISK: &str = "new-disk";
/// The kind of error that a folder without proof gives.
pub const AWAY: ErrorKind = ErrorKind::NotConnected;

pub struct Mark {
    /// The store's folder.
    home: PathBuf,
    proofs: RwLock<Proofs>,
}

/// A store with none has written nothing to `blocks-v3`, so any folder will do that is no other store's.
#[derive(Default)]
struct Proofs {
    /// The number in the name beside the segments. A file with that number proves as much as a mark.
    mark: Option<u64>,
    files: Vec<u64>,
}

impl Proofs {
    /// By their paths within `blocks-v3`.
    fn all(&self) -> impl Iterator<Item = PathBuf> {
        let files = self.mark.iter().chain(&self.files).map(|&number| path_of(number));
        self.mark.map(name_of).into_iter().chain(files)
    }

    fn is_marked(&self, root: &File) -> io::Result<bool> {
        self.mark.map_or(Ok(false), |mark| has(root, &name_of(mark)))
    }
}

pub fn has(root: &File, name: &Path) -> io::Result<bool> {
    match statat(root, name, AtFlags::SYMLINK_NOFOLLOW) {
        Err(Errno::NOENT) => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}

pub fn name_of(mark: u64) -> PathBuf {
    format!("{PREFIX}{mark}").into()
}

fn marks_in(folder: &File) -> io::Result<Vec<u64>> {
    let mut marks = Vec::new();
    for entry in Dir::read_from(folder)? {
        let entry = entry?;
        let number = entry.file_name().to_str().ok().and_then(|it| it.strip_prefix(PREFIX));
        marks.extend(number.and_then(number_in));
    }
    Ok(marks)
}

/// Refuses a store's folder whose `blocks-v3` only another store has marked.
pub fn ensure_not_anothers(home: &Path) -> io::Result<()> {
    match File::open(home.join(FILES)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        root => ensure_free(home, &root?),
    }
}

fn ensure_free(home: &Path, root: &File) -> io::Result<()> {
    let marks = marks_in(root)?;
    let is_own = |mark: &u64| home.join(name_of(*mark)).exists();
    if marks.is_empty() || marks.iter().any(is_own) || has(root, NEW_DISK.as_ref())? {
        return Ok(());
    }
    let root = home.join(FILES);
    let root = root.display();
    let advice = format!(
        "{root} has another store's mark, and two stores there would delete each other's blocks. \
         Give each a folder of its own. If the other is gone for good and its blocks may be \
         deleted, make the folder {root}/{NEW_DISK}"
    );
    Err(io::Error::new(AWAY, advice))
}

impl Mark {
    pub fn new(home: &Path) -> Self {
        Self { home: home.into(), proofs: RwLock::default() }
    }

    /// `mark` is the one beside the segments, and `files` are some that the heads name.
    pub fn expect(&self, mark: Option<u64>, files: Vec<u64>) {
        *self.proofs.write() = Proofs { mark, files };
    }

    /// Whether the store has written to some `blocks-v3`.
    pub fn is_expected(&self) -> bool {
        self.proofs.read().all().next().is_some()
    }

    /// `blocks-v3`, if it is the store's. The handle stays with that folder if another takes its path.
    pub fn open(&self) -> io::Result<File> {
        let root = match File::open(self.home.join(FILES)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(self.away()),
            root => root?,
        };
        let proofs = self.proofs.read();
        for name in proofs.all().chain([NEW_DISK.into()]) {
            if has(&root, &name)? {
                return Ok(root);
            }
        }
        if proofs.all().next().is_some() {
            return Err(self.away());
        }
        ensure_free(&self.home, &root).map(|()| root)
    }

    fn away(&self) -> io::Error {
        let root = self.home.join(FILES);
        let root = root.display();
        let advice = format!(
            "{root} is missing, or is not the folder that this store wrote. Mount its disk or put \
             it back. If that is lost for good, make the folder {root}/{NEW_DISK}"
        );
        io::Error::new(AWAY, advice)
    }

    /// Marks a folder that [`open`](Self::open) gave. The name is new, so no earlier disk has it.
    pub fn lay(&self, root: &File) -> io::Result<()> {
        if self.proofs.read().is_marked(root)? {
            return Ok(());
        }
        let mut proofs = self.proofs.write();
        if proofs.is_marked(root)? {
            return Ok(());
        }
        // Two stores that start together take turns, and the second finds the first one's mark.
        root.lock()?;
        let laid = self.lay_alone(root, &mut proofs);
        root.unlock().and(laid)
    }

    fn lay_alone(&self, root: &File, proofs: &mut Proofs) -> io::Result<()> {
        let make = |name: &Path| mkdirat(root, name, Mode::from(0o777));
        let remove = |name: &Path| unlinkat(root, name, AtFlags::REMOVEDIR);
        if proofs.all().next().is_none() && !has(root, NEW_DISK.as_ref())? {
            ensure_free(&self.home, root)?;
            // After a kill, a mark that was not yet recorded would pass for another store's.
            make(NEW_DISK.as_ref())?;
        }
        let (others, mark) = (marks_in(root)?, quillpath_node::mint::number());
        make(&name_of(mark))?;
        (root.sync_all().and_then(|()| self.record(proofs, mark)))
            .inspect_err(|_| _ = remove(&name_of(mark)))?;
        proofs.files.clear();
        File::open(&self.home)?.sync_all()?;
        if has(root, NEW_DISK.as_ref())? {
            // Should one of their stores come back, it finds its disk away.
            others.into_iter().try_for_each(|it| remove(&name_of(it)))?;
            remove(NEW_DISK.as_ref())?;
            root.sync_all()?;
        }
        Ok(())
    }

    /// Notes a file of an unmarked folder that is away, since a purge may erase every head.
    pub fn note_absence(&self) -> io::Result<()> {
        let mut proofs = self.proofs.write();
        if let Some(&file) = proofs.files.first().filter(|_| proofs.mark.is_none()) {
            self.record(&mut proofs, file)?;
            File::open(&self.home)?.sync_all()?;
        }
        Ok(())
    }

    fn record(&self, proofs: &mut Proofs, mark: u64) -> io::Result<()> {
        let old = self.home.join(name_of(proofs.mark.unwrap_or(mark)));
        fs::create_dir_all(&old)?;
        fs::rename(old, self.home.join(name_of(mark)))?;
        proofs.mark = Some(mark);
        Ok(())
    }
}
