//! A store's folder: its files, its lock, and the room that it may take.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quillpath_core::model::ModelSpec;
use quillpath_core::worker::DIGEST_BYTES;

/// The format's version is in the file's name, where damage to the file cannot change it.
const DATABASE: &str = "blocks-v1.sqlite";

/// The disk that a store of this many blocks may use, its log included.
pub fn disk_bytes(blocks: u64, model: &ModelSpec) -> u64 {
    Room::new(blocks, model).total()
}

/// How a store divides its disk.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// For pages in use. Past it the store evicts, even if it holds fewer blocks than it may.
    pub pages: u64,
}

impl Room {
    pub fn new(blocks: u64, model: &ModelSpec) -> Self {
        // Heads take about 7 bytes a block, and pages settle at about three quarters full.
        let per_block = (u64::from(model.block_bytes) + DIGEST_BYTES as u64 + 8) * 3 / 2;
        Self { pages: blocks.saturating_mul(per_block).saturating_add(1 << 20) }
    }

    /// The size at which the log is copied into the database.
    pub fn log(self) -> u64 {
        (self.pages / 32).clamp(1 << 20, 32 << 20)
    }

    /// For the log at its largest, and for the one batch by which pages can overshoot.
    pub fn spare(self) -> u64 {
        4 * self.log() + (32 << 20).min(2 * self.pages.min(1 << 30))
    }

    pub fn total(self) -> u64 {
        self.pages.saturating_add(self.spare())
    }
}

pub struct Folder {
    path: PathBuf,
    /// Holds the lock, which the kernel drops however the process ends.
    handle: File,
}

impl Folder {
    /// Refuses a folder that is in use or in another format, or whose disk could never hold `room`.
    pub fn open(path: &Path, room: Room) -> Result<Self> {
        let shown = path.display();
        let handle = fs::create_dir_all(path).and_then(|()| File::open(path));
        let handle = handle.with_context(|| format!("cannot open the --data folder {shown}"))?;
        handle.try_lock().with_context(|| format!("another store is using {shown}"))?;
        for entry in fs::read_dir(path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with("blocks-v") && !name.starts_with(DATABASE) {
                bail!(
                    "{shown} holds {name}, but this version of Quillpath reads only {DATABASE}. \
                     It is a cache: empty the folder to go on"
                );
            }
        }
        let disk = rustix::fs::fstatvfs(&handle)?;
        let size = disk.f_blocks * disk.f_frsize;
        ensure!(
            room.total() <= size,
            "--store-blocks cannot fit: it needs {} MB, and the disk of {shown} has {} MB in all",
            room.total() / 1_000_000,
            size / 1_000_000,
        );
        Ok(Self { path: path.to_owned(), handle })
    }

    pub fn database(&self) -> PathBuf {
        self.path.join(DATABASE)
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(format!("{DATABASE}-wal"))
    }

    fn files(&self) -> [PathBuf; 3] {
        [self.log(), self.path.join(format!("{DATABASE}-shm")), self.database()]
    }

    pub fn file_bytes(&self) -> u64 {
        self.files().iter().flat_map(fs::metadata).map(|file| file.len()).sum()
    }

    pub fn free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.handle).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }

    /// Deletes the database, which must be closed.
    pub fn empty(&self) -> io::Result<()> {
        fs::create_dir_all(&self.path)?;
        self.files().iter().filter(|file| file.exists()).try_for_each(fs::remove_file)
    }
}
