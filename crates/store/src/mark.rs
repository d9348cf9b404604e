//! The proof that `blocks-v3` is the folder in which this store wrote its engines' blocks.
//!
//! It may be a mount or a link, and a disk that is away then looks like an empty one. So before its
//! first file, a store makes an empty folder with a random name both there and beside its segments.
//! Where that *mark* is missing, as after a restore or an upgrade, a file that the heads name is proof
//! too, because files' numbers are random.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use rustix::fs::{AtFlags, Mode, mkdirat, statat, unlinkat};
use rustix::io::Errno;

use super::files::path_of;
use super::folder::FILES;
use super::segment::unless_deleted;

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

/// A store with none has written nothing to `blocks-v3`, so any folder will do.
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
        if proofs.all().next().is_none() { Ok(root) } else { Err(self.away()) }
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
        let (mut proofs, mark) = (self.proofs.write(), quillpath_node::mint::number());
        let name = name_of(mark);
        if !proofs.is_marked(root)? {
            mkdirat(root, &name, Mode::from(0o777))?;
            (root.sync_all().and_then(|()| self.record(&mut proofs, mark)))
                .inspect_err(|_| _ = unlinkat(root, &name, AtFlags::REMOVEDIR))?;
            proofs.files.clear();
            File::open(&self.home)?.sync_all()?;
            unless_deleted(unlinkat(root, NEW_DISK, AtFlags::REMOVEDIR).map_err(Into::into))?;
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
