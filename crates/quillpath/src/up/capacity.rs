//! Whether this host has room for a cluster.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, ensure};
use rustix::process::{Resource, getrlimit};

use super::Args;

/// A router or store has a connection to each worker. This is for its clients and own files.
const SPARE_FILES: u64 = 256;

pub fn check_open_files(args: &Args) -> anyhow::Result<()> {
    let needed = u64::from(args.workers) + u64::from(args.stores) + SPARE_FILES;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        limit >= needed,
        "{} workers need {needed} open files a process, but the hard limit is {limit}; raise it \
         with `ulimit -n` as root, in limits.conf, or with systemd's LimitNOFILE",
        args.workers
    );
    Ok(())
}

/// The disk that stores under `folder` may use: what is free, and what they hold already.
pub fn disk_for_stores(folder: &Path) -> anyhow::Result<u64> {
    let measure = || -> std::io::Result<u64> {
        fs::create_dir_all(folder)?;
        let disk = rustix::fs::statvfs(folder)?;
        Ok(disk.f_bavail * disk.f_frsize + bytes_under(folder)?)
    };
    measure().with_context(|| format!("cannot measure the disk at {}", folder.display()))
}

fn bytes_under(path: &Path) -> std::io::Result<u64> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_dir() {
        return Ok(metadata.blocks() * 512);
    }
    fs::read_dir(path)?.map(|entry| bytes_under(&entry?.path())).sum()
}

/// Each store's capacity in blocks, given `disk` bytes for all of them.
pub fn blocks_per_store(args: &Args, block_bytes: u64, disk: u64) -> anyhow::Result<u64> {
    let fit = disk / block_bytes;
    let blocks = match (args.store_blocks, args.workers) {
        (Some(blocks), _) => blocks,
        // The workers are on other hosts, so their memory is unknown.
        (None, 0) => fit / 2,
        (None, workers) => {
            (4 * u64::from(workers) * u64::from(args.blocks_per_worker)).min(fit / 2)
        }
    };
    ensure!(
        blocks <= fit,
        "--store-blocks {blocks} cannot fit: the disk has {} MB free, enough for {fit} blocks",
        disk / 1_000_000
    );
    Ok(blocks / u64::from(args.stores))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn share(flags: &str, disk: u64) -> anyhow::Result<u64> {
        let line = format!("up --dir x --stores 2 --blocks-per-worker 1000 {flags}");
        blocks_per_store(&Args::parse_from(line.split_whitespace()), 100, disk)
    }

    #[test]
    fn the_store_is_four_times_fast_memory_or_half_the_disk() {
        assert_eq!(share("--workers 10", 1 << 40).unwrap(), 20_000);
        assert_eq!(share("--workers 10", 1_000_000).unwrap(), 2_500);
        assert_eq!(share("--workers 0", 1_000_000).unwrap(), 2_500);
    }

    #[test]
    fn a_store_larger_than_the_disk_is_refused() {
        assert_eq!(share("--store-blocks 10000", 1_000_000).unwrap(), 5_000);
        let error = share("--store-blocks 10001", 1_000_000).unwrap_err();
        assert!(error.to_string().contains("cannot fit"), "{error}");
    }
}
