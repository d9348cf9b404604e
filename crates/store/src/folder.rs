//! A store's folder: its files, its lock, and the room that it may take.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use quillpath_catalog::Filed;

use super::backup::commit;
use super::files::{Files, number_in};
use super::mark;
use super::room::Room;
use super::segment::{options, unless_deleted};
use quillpath_core::stamp::{ClusterId, DiskRole, Stamp};
use quillpath_node::stamp;
use quillpath_node::state::create_folder;

/// A format's version is in its files' names, where damage to a file cannot change it.
const ANY_FORMAT: &str = "blocks-v";
const SEGMENT: &str = "blocks-v2-";
const MAX_SEGMENTS: u32 = u32::MAX / 2;
/// The folder of engines' blocks.
pub const FILES: &str = "blocks-v3";
/// An empty file that earlier releases have left. It means nothing now.
const OVERLAPS: &str = "blocks-v4";
/// Holds a number above that of every segment so far, including those that have been deleted.
pub const NEXT_SEGMENT: &str = "next-segment";
/// An empty file, at which stores without stamps refuse the folder.
pub const MIGRATED: &str = "blocks-v5";
/// The first format. `quillpath migrate` has converted it, so any such file is the operator's copy.
const CONVERTED: &str = "blocks-v1";

/// What the disk has left.
#[derive(Clone, Copy)]
pub struct Free {
    pub bytes: u64,
    pub inodes: u64,
}

pub struct Folder {
    path: PathBuf,
    /// Holds the lock, which the kernel drops however the process ends.
    handle: File,
    pub files: Files,
    /// That of the running store, once the folder's stamp has been checked.
    pub cluster: OnceLock<ClusterId>,
}

impl Folder {
    /// Refuses a folder that is in use or in another format, or whose disk could never hold `room`.
    pub fn open(path: &Path, room: Room) -> Result<Self> {
        let shown = path.display();
        create_folder(path).with_context(|| format!("cannot open the --data folder {shown}"))?;
        let folder = Self::claim(path)?;
        let disk = rustix::fs::fstatvfs(&folder.handle)?;
        let size = disk.f_blocks * disk.f_frsize;
        ensure!(
            room.total() <= size,
            "--store-bytes or --store-blocks cannot fit: it needs {} MB, and the disk of {shown} has {} MB in all",
            room.total() / 1_000_000,
            size / 1_000_000,
        );
        Ok(folder)
    }

    /// Locks a folder that exists, and settles a restore that was interrupted in it.
    pub fn claim(path: &Path) -> Result<Self> {
        let folder = Self::lock(path)?;
        commit::recover(&folder)
            .with_context(|| format!("cannot settle an earlier restore in {}", path.display()))?;
        folder.ensure_known_format().map(|()| folder)
    }

    /// It changes nothing.
    pub fn lock(path: &Path) -> Result<Self> {
        let shown = path.display();
        let handle = File::open(path).with_context(|| format!("cannot open {shown}"))?;
        match handle.try_lock() {
            Ok(()) => Ok(Self {
                path: path.into(),
                handle,
                files: Files::new(path),
                cluster: OnceLock::new(),
            }),
            Err(TryLockError::WouldBlock) => {
                bail!("another store is using {shown}, or a backup or restore is. Stop it first")
            }
            Err(error) => Err(error).with_context(|| format!("cannot lock {shown}")),
        }
    }

    pub fn ensure_known_format(&self) -> Result<()> {
        let is_known = |name: &String| {
            name.starts_with(SEGMENT)
                || name.starts_with(CONVERTED)
                || [FILES, OVERLAPS, MIGRATED].contains(&&**name)
        };
        match self.names(ANY_FORMAT)?.iter().find(|name| !is_known(name)) {
            None => Ok(()),
            Some(name) => bail!(
                "{} holds {name}, which this version of Quillpath cannot read. \
                 It is a cache: empty the folder to go on",
                self.path.display()
            ),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn has_blocks(&self) -> io::Result<bool> {
        Ok(!self.segments()?.is_empty() || !self.files.list_unproven()?.is_empty())
    }

    fn marks(&self) -> io::Result<impl Iterator<Item = u64>> {
        Ok(self
            .names(mark::PREFIX)?
            .into_iter()
            .filter_map(|it| number_in(&it[mark::PREFIX.len()..])))
    }

    /// Lets `blocks-v3` be proved by the mark, or by the files that the heads have `named`.
    pub fn expect_files(&self, named: &[Filed]) -> io::Result<()> {
        self.files.expect(self.marks()?.next(), named);
        Ok(())
    }

    /// For a folder whose blocks have all been erased. The mark in `blocks-v3` goes first, since
    /// without its partner it would pass for another store's.
    pub fn delete_marks(&self) -> io::Result<()> {
        for name in self.marks()?.map(mark::name_of) {
            let root = self.files.root();
            unless_deleted(fs::remove_dir(root.join(&name)))?;
            unless_deleted(File::open(root).and_then(|it| it.sync_all()))?;
            unless_deleted(fs::remove_dir(self.path.join(name)))?;
        }
        Ok(())
    }

    /// The files that hold blocks or describe them, by their paths within the folder. `numbers` are
    /// those of the engines' files.
    pub fn block_files(&self, numbers: Vec<u64>) -> io::Result<Vec<PathBuf>> {
        let segments = self.segments()?.into_iter().flat_map(|it| self.segment_files(it));
        let marks = [OVERLAPS, NEXT_SEGMENT].map(|name| self.path.join(name));
        let is_absent = |path: &PathBuf| {
            path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        };
        let own = segments.chain(marks).filter(|it| !is_absent(it));
        let files = numbers.into_iter();
        let all = own.chain(files.map(|number| self.files.path(Filed { number, bytes: 0 })));
        Ok(all.filter_map(|path| Some(path.strip_prefix(&self.path).ok()?.to_owned())).collect())
    }

    /// The names that begin with `prefix`, in order.
    fn names(&self, prefix: &str) -> io::Result<BTreeSet<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().display().to_string());
        let names = fs::read_dir(&self.path)?.map(name);
        names.filter(|name| name.as_ref().map_or(true, |it| it.starts_with(prefix))).collect()
    }

    /// A segment's records and its heads.
    pub fn segment_files(&self, number: u32) -> [PathBuf; 2] {
        ["records", "heads"].map(|kind| self.path.join(format!("{SEGMENT}{number:08}.{kind}")))
    }

    /// When records were last written to a segment, as Unix time. Zero if that is not known.
    pub fn written(&self, number: u32) -> Duration {
        let time = fs::metadata(&self.segment_files(number)[0]).and_then(|it| it.modified());
        let time = time.unwrap_or(UNIX_EPOCH).min(SystemTime::now());
        time.duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// The segments of which either file is there. A copy under a longer name is not one.
    pub fn segments(&self) -> io::Result<BTreeSet<u32>> {
        let number = |name: &String| {
            let number = name[SEGMENT.len()..].split_once('.')?.0.parse().ok()?;
            self.segment_files(number).contains(&self.path.join(name)).then_some(number)
        };
        Ok(self.names(SEGMENT)?.iter().filter_map(number).filter(|&it| it < MAX_SEGMENTS).collect())
    }

    pub fn marked_segment(&self) -> Option<u32> {
        let text = fs::read_to_string(self.path.join(NEXT_SEGMENT)).ok()?;
        let number = text.strip_suffix('\n')?.parse().ok();
        number.filter(|&it| it < MAX_SEGMENTS)
    }

    /// It writes in place, which a full disk allows. No write waits for the mark.
    pub fn mark_next_segment(&self, number: u32) {
        let file = options().create(true).truncate(false).open(self.path.join(NEXT_SEGMENT));
        _ = file.and_then(|mut file| file.write_all(format!("{number:020}\n").as_bytes()));
    }

    /// A number that no segment has had. `found` are the [`segments`](Self::segments).
    pub fn next_segment(&self, found: &BTreeSet<u32>) -> u32 {
        found.last().map_or(0, |last| last + 1).max(self.marked_segment().unwrap_or(0))
    }

    pub fn free(&self) -> io::Result<Free> {
        let disk = rustix::fs::fstatvfs(&self.handle)?;
        // A file system that has no fixed number of inodes reports none at all.
        let inodes = if disk.f_files == 0 { u64::MAX } else { disk.f_favail };
        Ok(Free { bytes: disk.f_bavail * disk.f_frsize, inodes })
    }

    /// Makes the creation and deletion of files durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    /// Makes `blocks-v3`, and the folder again if somebody has deleted it. It puts nothing in
    /// the place of a `blocks-v3` that may come back.
    pub fn create(&self) -> io::Result<()> {
        let may_return = self.files.mark.is_expected() || self.files.root().is_symlink();
        create_folder(if may_return { &self.path } else { self.files.root() })?;
        if let Some(&cluster) = self.cluster.get()
            && !self.path.join(Stamp::FILE).try_exists()?
        {
            // The next start finds a new disk, as after any wipe.
            stamp::write(&self.path, cluster, DiskRole::Store).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Fails if the folder that was locked still exists, and another has its path.
    pub fn ensure_not_displaced(&self) -> Result<()> {
        let (locked, found) = (self.handle.metadata()?, self.path.metadata()?);
        ensure!(
            locked.nlink() == 0 || (locked.dev(), locked.ino()) == (found.dev(), found.ino()),
            "{} is no longer the folder that this store opened, which may still have blocks. \
             Restart the store",
            self.path.display()
        );
        Ok(())
    }
}

impl Drop for Folder {
    /// A child that this process is starting shares the handle for a moment, and so the lock.
    fn drop(&mut self) {
        _ = self.handle.unlock();
    }
}
