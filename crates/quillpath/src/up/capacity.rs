//! Whether this host has room for a cluster.

use anyhow::ensure;
use quillpath_node::host;
use quillpath_store as store;
use rustix::process::{Resource, getrlimit};

use super::Args;

/// A router has two connections to each worker and store. This is for its clients and own files.
const SPARE_FILES: u64 = 256;
/// The contexts of as many coding agents as a worker can compute for are 15 times its fast memory,
/// and the store also holds contexts that have ended, until they age out.
const TIMES_FAST_MEMORY: u64 = 32;

pub fn check_open_files(args: &Args) -> anyhow::Result<()> {
    let needed = 2 * (u64::from(args.workers) + u64::from(args.stores)) + SPARE_FILES;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        limit >= needed,
        "{} workers need {needed} open files a process, but the hard limit is {limit}; raise it \
         with `ulimit -n` as root, in limits.conf, or with systemd's LimitNOFILE",
        args.workers
    );
    Ok(())
}

/// Each store's capacity in blocks, given `disk` bytes for all of them.
pub fn blocks_per_store(args: &Args, disk: u64) -> anyhow::Result<u64> {
    let (stores, model) = (u64::from(args.stores), args.model.spec());
    let needs = |share| stores.saturating_mul(store::disk_bytes(share, &model));
    let megabytes = |bytes: u64| bytes / 1_000_000;
    let in_bytes = |bytes| (format!("--store-bytes {bytes}"), store::blocks_in(bytes, &model));
    let in_blocks = |blocks| (format!("--store-blocks {blocks}"), blocks);
    if let Some((flag, blocks)) =
        args.store_bytes.map(in_bytes).or(args.store_blocks.map(in_blocks))
    {
        let share = blocks.div_ceil(stores);
        ensure!(
            needs(share) <= disk,
            "{flag} cannot fit: it needs {} MB of disk, and {} MB are free",
            megabytes(needs(share)),
            megabytes(disk)
        );
        return Ok(share);
    }
    let wanted = match u64::from(args.workers) {
        // The workers are on other hosts, so their memory is unknown.
        0 => u64::MAX,
        workers => {
            let once = TIMES_FAST_MEMORY * workers * u64::from(args.blocks_per_worker);
            (once * stores.min(args.copies.store_copies.into())).div_ceil(stores)
        }
    };
    let memory = host::memory_bytes() as u64 / args.clusters();
    Ok(wanted.min(store::default_blocks(disk / stores, memory / stores, &model)?))
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use quillpath_core::model::ModelSpec;

    use super::*;

    /// The share of each of two stores, on a disk with room for `room` blocks in each.
    fn share(flags: &str, room: u64) -> anyhow::Result<u64> {
        let line = format!("up --dir x --stores 2 {flags}");
        let disk = 2 * store::disk_bytes(room, &ModelSpec::full("any"));
        blocks_per_store(&Args::parse_from(line.split_whitespace()), disk)
    }

    #[test]
    fn the_store_is_32_times_fast_memory_or_half_the_disk() {
        assert_eq!(share("--workers 1", 10_000_000).unwrap(), 3_200_000);
        for flags in ["--workers 1000", "--workers 0"] {
            assert!((4_900_000..=5_000_000).contains(&share(flags, 10_000_000).unwrap()));
        }
    }

    #[test]
    fn a_store_larger_than_the_disk_is_refused() {
        assert_eq!(share("--store-blocks 2000000", 1_000_000).unwrap(), 1_000_000);
        let error = share("--store-blocks 2100000", 1_000_000).unwrap_err();
        assert!(error.to_string().contains("cannot fit"), "{error}");
        assert_eq!(share("--store-bytes 840MB", 1_000_000).unwrap(), 1_000_000);
        let error = share("--store-bytes 1GB", 1_000_000).unwrap_err();
        assert!(error.to_string().contains("--store-bytes 1000000000 cannot fit"), "{error}");
    }
}
