//! A store's folder: its files, its lock, and the room that it may take.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::files::Files;
use super::room::Room;
use super::segment::{options, unless_deleted};
use quillpath_node::state::create_folder;

/// A format's version is in its files' names, where damage to a file cannot change it.
const ANY_FORMAT: &str = "blocks-v";
const SEGMENT: &str = "blocks-v2-";
const MAX_SEGMENTS: u32 = u32::MAX / 2;
/// The folder of engines' blocks. Every store has it, which keeps out releases up to 4998ff3: they
/// would misread those blocks' heads, and delete converted blocks.
const FILES: &str = "blocks-v3";
/// An empty file, present while runs overlap. Earlier releases would delete the newer ones.
const OVERLAPS: &str = "blocks-v4";
/// What release 0.1.0 wrote.
const DATABASE: &str = "blocks-v1.sqlite";
/// The database, and then the files that SQLite keeps beside it.
const DATABASE_SUFFIXES: [&str; 4] = ["", "-wal", "-shm", "-journal"];

/// A number that a store remembers through restarts, in a small file.
#[derive(Clone, Copy)]
pub enum Mark {
    /// Above the number of every segment so far, including those that are away.
    NextSegment,
    /// The segment and the offset of records whose heads are about to be written, if there are any.
    Appending,
    /// The digest of the owners that were gone when a purge last ended.
    LastPurge,
}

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
}

impl Folder {
    /// Refuses a folder that is in use or in another format, or whose disk could never hold `room`.
    pub fn open(path: &Path, room: Room) -> Result<Self> {
        let shown = path.display();
        let handle = create_folder(path).and_then(|()| File::open(path));
        let handle = handle.with_context(|| format!("cannot open the --data folder {shown}"))?;
        handle.try_lock().with_context(|| format!("another store is using {shown}"))?;
        let disk = rustix::fs::fstatvfs(&handle)?;
        let folder = Self { path: path.to_owned(), handle, files: Files::new(path.join(FILES)) };
        let is_known = |name: &String| {
            name.starts_with(SEGMENT)
                || name.starts_with(DATABASE)
                || name == FILES
                || name == OVERLAPS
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

    /// The segments of which either file is there. A copy under a longer name is not one.
    pub fn segments(&self) -> io::Result<BTreeSet<u32>> {
        let number = |name: &String| {
            let number = name[SEGMENT.len()..].split_once('.')?.0.parse().ok()?;
            self.segment_files(number).contains(&self.path.join(name)).then_some(number)
        };
        Ok(self.names(SEGMENT)?.iter().filter_map(number).filter(|&it| it < MAX_SEGMENTS).collect())
    }

    fn mark_file(&self, mark: Mark) -> PathBuf {
        self.path.join(match mark {
            Mark::NextSegment => "next-segment",
            Mark::Appending => "appending",
            Mark::LastPurge => "last-purge",
        })
    }

    pub fn mark(&self, mark: Mark) -> Option<u64> {
        fs::read_to_string(self.mark_file(mark)).ok()?.trim().parse().ok()
    }

    /// It writes in place, which a full disk allows. Neither writes nor purges wait for a mark.
    pub fn set_mark(&self, mark: Mark, value: u64) {
        let file = options().create(true).truncate(false).open(self.mark_file(mark));
        _ = file.and_then(|mut file| file.write_all(format!("{value:020}\n").as_bytes()));
    }

    /// A number that no segment has had. `found` are the [`segments`](Self::segments).
    pub fn next_segment(&self, found: &BTreeSet<u32>) -> u32 {
        let marked = self.mark(Mark::NextSegment).filter(|&it| it < MAX_SEGMENTS.into());
        found.last().map_or(0, |last| last + 1).max(marked.unwrap_or(0) as u32)
    }

    pub fn loose_files(&self) -> PathBuf {
        self.path.join("loose-files")
    }

    pub fn database(&self) -> PathBuf {
        self.path.join(DATABASE)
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

    /// Marks the format, and makes the folder again if somebody has deleted it.
    pub fn create(&self) -> io::Result<()> {
        create_folder(&self.path.join(FILES))
    }

    pub fn mark_overlaps(&self, has_overlaps: bool) -> io::Result<()> {
        let path = self.path.join(OVERLAPS);
        if has_overlaps { fs::write(path, "") } else { unless_deleted(fs::remove_file(path)) }
    }

    /// The database itself goes first, so a crash cannot leave it without its log.
    pub fn delete_database(&self) -> io::Result<()> {
        let names = self.names(DATABASE)?;
        let own = DATABASE_SUFFIXES.map(|suffix| format!("{DATABASE}{suffix}"));
        let mut found = own.iter().filter(|&name| names.contains(name));
        found.try_for_each(|name| unless_deleted(fs::remove_file(self.path.join(name))))?;
        self.sync()
    }
}

impl Drop for Folder {
    /// A child that this process is starting shares the handle for a moment, and so the lock.
    fn drop(&mut self) {
        _ = self.handle.unlock();
    }
}
