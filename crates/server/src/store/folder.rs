//! A store's folder: its files, its lock, and the room that it may take.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::files::Files;
use super::room::Room;

/// A format's version is in its files' names, where damage to a file cannot change it.
const ANY_FORMAT: &str = "blocks-v";
const SEGMENT: &str = "blocks-v2-";
/// The folder of engines' blocks, whose heads an earlier release would misread.
const FILES: &str = "blocks-v3";
/// What release 0.1.0 wrote. SQLite's own files begin with this too.
const DATABASE: &str = "blocks-v1.sqlite";

pub struct Folder {
    path: PathBuf,
    /// Holds the lock, which the kernel drops however the process ends.
    handle: File,
    pub files: Files,
}

impl Folder {
    /// Refuses a folder that is in use or in another format, or whose disk could never hold `room`.
    pub fn open(path: &Path, room: Room) -> Result<Self> {
        let shown = path.display();
        let handle = fs::create_dir_all(path).and_then(|()| File::open(path));
        let handle = handle.with_context(|| format!("cannot open the --data folder {shown}"))?;
        handle.try_lock().with_context(|| format!("another store is using {shown}"))?;
        let disk = rustix::fs::fstatvfs(&handle)?;
        let folder = Self { path: path.to_owned(), handle, files: Files::new(path.join(FILES)) };
        let is_known = |name: &String| {
            name.starts_with(SEGMENT) || name.starts_with(DATABASE) || name == FILES
        };
        if let Some(name) = folder.names(ANY_FORMAT)?.iter().find(|name| !is_known(name)) {
            bail!(
                "{shown} holds {name}, which this version of Quillpath cannot read. \
                 It is a cache: empty the folder to go on"
            );
        }
        let size = disk.f_blocks * disk.f_frsize;
        ensure!(
            room.total() <= size,
            "--store-bytes or --store-blocks cannot fit: it needs {} MB, and the disk of {shown} has {} MB in all",
            room.total() / 1_000_000,
            size / 1_000_000,
        );
        Ok(folder)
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

    pub fn segments(&self) -> io::Result<BTreeSet<u32>> {
        let number = |name: &String| name[SEGMENT.len()..].split_once('.')?.0.parse().ok();
        Ok(self.names(SEGMENT)?.iter().filter_map(number).filter(|&it| it < u32::MAX / 2).collect())
    }

    pub fn database(&self) -> PathBuf {
        self.path.join(DATABASE)
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::fstatvfs(&self.handle)?;
        Ok(disk.f_bavail * disk.f_frsize)
    }

    /// Makes the creation and deletion of files durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    /// In case somebody has deleted it under the running store.
    pub fn create(&self) -> io::Result<()> {
        fs::create_dir_all(&self.path)
    }

    pub fn delete_segments(&self) -> io::Result<()> {
        self.delete(SEGMENT)
    }

    /// The database itself goes first, so a crash cannot leave it without its log.
    pub fn delete_database(&self) -> io::Result<()> {
        self.delete(DATABASE)
    }

    fn delete(&self, prefix: &str) -> io::Result<()> {
        self.names(prefix)?.iter().try_for_each(|name| fs::remove_file(self.path.join(name)))?;
        self.sync()
    }
}
