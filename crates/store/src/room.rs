//! How many blocks a store holds, and the disk that they take.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use quillpath_catalog::MEMORY_PER_BLOCK;
use quillpath_core::DIGEST_BYTES;
use quillpath_core::model::ModelSpec;

use quillpath_node::state::create_folder;

/// About the most memory that a store's queues and links take.
const BUFFER_BYTES: u64 = 400_000_000;

/// The disk that a store of this many blocks may use.
pub fn disk_bytes(blocks: u64, model: &ModelSpec) -> u64 {
    Room::new(blocks, model).total()
}

/// The size in blocks of a store that may use `bytes` for them.
pub fn blocks_in(bytes: u64, model: &ModelSpec) -> u64 {
    bytes / Room::new(0, model).per_block
}

/// The disk that the store in `folder` may use: what is free, and what it holds already.
pub fn available_disk(folder: &Path) -> Result<u64> {
    let measure = || -> io::Result<u64> {
        create_folder(folder)?;
        Ok(free_at(folder)? + bytes_in(folder)?)
    };
    measure().with_context(|| format!("cannot measure the disk at {}", folder.display()))
}

/// The disk that each of the stores in these `folders` of `parent` may use, if all get the same.
/// A folder may be a link to another disk, or have one mounted on it.
pub fn disk_for_each(parent: &Path, folders: &[PathBuf]) -> Result<u64> {
    let measure = || -> io::Result<u64> {
        create_folder(parent)?;
        let mut disks = BTreeMap::new();
        for folder in folders {
            let is_there = folder.is_dir();
            let home = if is_there { folder } else { parent };
            let free = (free_at(home)?, 0);
            let (bytes, stores) = disks.entry(home.metadata()?.dev()).or_insert(free);
            *bytes += if is_there { bytes_in(folder)? } else { 0 };
            *stores += 1;
        }
        Ok(disks.into_values().map(|(bytes, stores)| bytes / stores).min().unwrap_or(0))
    };
    measure().with_context(|| format!("cannot measure the disk at {}", parent.display()))
}

fn free_at(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail * disk.f_frsize)
}

/// The folder itself may be a link, but none within it is followed.
pub(super) fn bytes_in(folder: &Path) -> io::Result<u64> {
    Ok(bytes_under(&folder.canonicalize()?))
}

/// What cannot be read, such as a volume's `lost+found`, is not the stores'.
fn bytes_under(path: &Path) -> u64 {
    let Ok(metadata) = path.symlink_metadata() else { return 0 };
    if !metadata.is_dir() {
        return metadata.blocks() * 512;
    }
    fs::read_dir(path).into_iter().flatten().flatten().map(|entry| bytes_under(&entry.path())).sum()
}

/// The most blocks that fit in half of `disk`, and in half of `memory` even if all prompts are short.
/// They leave room for the buffers, but take an eighth of a memory that is too small for those.
pub fn default_blocks(disk: u64, memory: u64, model: &ModelSpec) -> Result<u64> {
    let fits = |blocks| disk_bytes(blocks, model) <= disk / 2;
    let bits = (0..u32::BITS).rev().map(|bit| 1 << bit);
    let fit = bits.fold(0, |fit, bit| if fits(fit | bit) { fit | bit } else { fit });
    ensure!(fit > 0, "a store cannot fit: it has only {} MB of free disk", disk / 1_000_000);
    let spare = memory.saturating_sub(BUFFER_BYTES).clamp(memory / 8, memory / 2);
    Ok(fit.min(spare / MEMORY_PER_BLOCK))
}

/// How a store divides its disk.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// For the segments, and for engines' blocks. Past it, the store moves the runs out of the
    /// emptiest segment and deletes that.
    pub log: u64,
    pub per_block: u64,
}

impl Room {
    pub fn new(blocks: u64, model: &ModelSpec) -> Self {
        // Heads take about 8 bytes a block. The spare third keeps the moving of runs rare.
        let per_block = (u64::from(model.block_bytes) + DIGEST_BYTES as u64 + 8) * 3 / 2;
        Self { log: blocks.saturating_mul(per_block).saturating_add(1 << 20), per_block }
    }

    /// What engines' files leave for the segments, which always have room for those files' heads.
    pub fn log_beside(self, file_bytes: u64) -> u64 {
        self.log.saturating_sub(file_bytes).max(self.log / 16).max(1 << 20)
    }

    pub fn segment(self) -> u64 {
        (self.log / 128).clamp(256 << 10, 256 << 20)
    }

    /// The records that are written at a time.
    pub fn batch(self) -> usize {
        (self.segment() / 4).min(2 << 20) as usize
    }

    /// For one batch past the limit, and for the runs that are moved before their segment goes.
    pub fn spare(self) -> u64 {
        2 * self.segment() + (2 << 20)
    }

    /// The free disk below which a store writes nothing, since it could not empty a segment.
    pub fn least_free(self) -> u64 {
        self.segment() + 2 * self.batch() as u64
    }

    pub fn total(self) -> u64 {
        self.log.saturating_add(self.spare())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_store_of_the_default_size_fits_in_memory_with_its_buffers() {
        for memory in [512 << 20, 1 << 30, 64 << 30] {
            let blocks = default_blocks(1 << 50, memory, &ModelSpec::full("m")).unwrap();
            assert!(blocks > 1_000_000 && blocks * MEMORY_PER_BLOCK + BUFFER_BYTES <= memory);
        }
    }
}
