//! The store node: one shard of the slower, shared tier.
//!
//! The catalog in memory decides everything, and the disk only keeps each run's records. A store
//! holds no block secret, so records are opaque here and workers check them.

pub mod backup;
mod budget;
mod bulk;
mod cleaning;
mod copies;
mod files;
mod folder;
mod gate;
mod handover;
mod heads;
mod keeping;
mod leaving;
mod log;
mod mark;
mod metrics;
mod owners;
mod parcel;
mod peers;
mod pending;
mod purging;
mod reader;
pub mod retiring;
mod room;
mod segment;
mod service;
mod shard;
mod starts;
mod tag;
#[doc(hidden)]
pub mod testing;
#[cfg(test)]
mod tests;
mod twins;
mod writer;

/// What `quillpath migrate` needs to write blocks into a stopped store's folder.
pub mod disk {
    pub use crate::folder::{Folder, MIGRATED};
    pub use crate::log::Log;
    pub use crate::mark::ensure_not_anothers;
    pub use crate::reader::UNREADABLE_FOR;
    pub use crate::room::Room;
    pub use crate::segment::checksum;
}

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use quillpath_core::model::ModelSpec;
use quillpath_core::stamp::{DiskRole, Pedigree};
use quillpath_core::wire::Role;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub use self::copies::Copies;
use self::peers::Peers;
use self::room::available_disk;
pub use self::room::{blocks_in, default_blocks, disk_bytes, disk_for_each};
use self::service::Service;
use self::shard::{Settings, Shard};
use quillpath_node::admin::{self, Holding, Tier};
use quillpath_node::args::{HolderArgs, ModelArgs, store_size};
use quillpath_node::ledger::set_damaged_ledgers_aside;
use quillpath_node::link::Network;
use quillpath_node::uplink::Uplink;
use quillpath_node::{host, shutdown, stamp};

const DRAIN_LIMIT: Duration = Duration::from_secs(8);
/// The most memory that a run takes, as one of a whole chunk does.
const RUN_MEMORY: usize = 400;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub holder: HolderArgs,

    #[command(flatten)]
    pub model: ModelArgs,

    /// The folder that holds the blocks
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,

    /// The most blocks that this node holds [default: as many as fit in half the free disk and half
    /// the memory, or what the folder holds if that is more]
    #[arg(long, value_name = "B")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    pub store_blocks: Option<u64>,

    /// The size as disk, such as 500GB, which suits the blocks of real engines
    #[arg(long, value_name = "SIZE", value_parser = store_size, conflicts_with = "store_blocks")]
    pub store_bytes: Option<u64>,

    /// The size without --store-blocks, in place of what fits. A folder that holds more keeps it
    #[arg(long, value_name = "B")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    pub default_blocks: Option<u64>,

    #[command(flatten)]
    pub copies: Copies,

    /// Let a purge of any tenant erase all converted blocks that name no tenant
    #[arg(long)]
    pub purge_unowned: bool,

    /// On SIGTERM, the most seconds to spend copying blocks to the stores that stay [default: until
    /// none has arrived for 20 s]
    #[arg(long, value_name = "S")]
    pub handover_s: Option<u32>,
}

impl Args {
    fn settings(&self, spec: &ModelSpec) -> Result<Settings> {
        let memory = host::memory_bytes();
        let chosen = self.store_blocks.or(self.store_bytes.map(|bytes| blocks_in(bytes, spec)));
        let blocks = match chosen.or(self.default_blocks) {
            Some(blocks) => blocks,
            None => default_blocks(available_disk(&self.data)?, memory as u64, spec)?,
        };
        // A size in bytes says nothing of the memory that as many small blocks would take.
        let max_runs = self.store_bytes.map_or(usize::MAX, |_| memory / 2 / RUN_MEMORY);
        let (is_exact, purges_unowned) = (chosen.is_some(), self.purge_unowned);
        Ok(Settings { blocks, max_runs, is_exact, purges_unowned, copies: self.copies })
    }

    /// The longest that the store takes to end after SIGTERM, and a little more.
    pub fn stop_limit(&self) -> Duration {
        Duration::from_secs(u64::from(self.handover_s.unwrap_or(u32::MAX)) + 4) + DRAIN_LIMIT
    }
}

pub async fn run(args: Args) -> Result<()> {
    let mut stop = std::pin::pin!(shutdown::requested());
    let _too_large = survive_size_limit()?;
    let network = Network::new(&args.holder.node.link)?;
    let cluster = network.declared_cluster()?;
    let uplink = args.holder.uplink(&network, Role::Store);

    let mut registry = admin::registry();
    let (spec, reporter) = (network.keyed(args.model.spec()), uplink.clone());
    let changed = move || reporter.changed();
    let open = || {
        let settings = args.settings(&spec)?;
        Shard::open(&args.data, settings, &spec, &mut registry, changed.clone())
    };
    let start = async {
        let stamping = || {
            if stamp::look(&args.data)? == stamp::Folder::Unmigrated {
                // Waiting would not mend this, and neither would a migration.
                mark::ensure_not_anothers(&args.data).or_else(|error| match error.kind() {
                    mark::AWAY => bail!("{error}"),
                    _ => Err(anyhow::Error::from(error)),
                })?;
            }
            stamp::open(&args.data, cluster, DiskRole::Store)
        };
        let disk = once_readable(&args.data, stamping).await?.disk;
        let shard = once_readable(&args.data, open).await?;
        shard.folder.cluster.get_or_init(|| cluster);
        let starts = once_readable(&args.data, || starts::note_start(&args.data)).await?;
        uplink.declare_folder(Pedigree { disk, starts });
        once_readable(&args.data, || set_damaged_ledgers_aside(&args.data)).await?;
        once_readable(&args.data, || uplink.ledger().read_from(&args.data)).await?;
        uplink.ledger().keep_saved();
        once_readable(&args.data, || shard.keep_seeds_in(&args.data)).await?;
        anyhow::Ok(shard)
    };
    let shard = tokio::select! {
        biased;
        shard = start => shard?,
        () = &mut stop => {
            ensure!(
                args.handover_s == Some(0),
                "this store has not opened {}, so it has handed no block over. Keep its disk",
                args.data.display()
            );
            return Ok(());
        }
    };
    let listener = network.listen().await?;
    let peers = Peers::new(&network, &args.holder.name(), uplink.stores());
    let service = Service::new(shard.clone(), peers);
    let unlink = link_to_routers(&uplink, shard.clone())?;
    let folder = shard.folder.clone();
    tokio::spawn(uplink.clone().report_absent_disk(move || folder.files.is_away()));

    let (name, seen, held) = (args.holder.name(), shard.clone(), shard.clone());
    let seeds = move |tag| seen.seeds_of(tag);
    let explain = admin::explain_route(
        spec,
        uplink.ledger().clone(),
        args.model.tokenizer,
        seeds,
        move |prompt| {
            let holding = |blocks: std::ops::Range<usize>| Holding {
                node: name.clone(),
                tier: Tier::Store,
                from_block: blocks.start,
                to_block: blocks.end,
            };
            held.ranges(prompt).into_iter().map(holding).collect()
        },
    );
    let (linked, routes) =
        (uplink.clone(), explain.merge(retiring::route(service.retirement.clone())));
    admin::serve(&args.holder.node, registry, move || linked.is_ready(), routes).await?;
    tracing::info!(blocks = shard.metrics.blocks.get(), "the store is open");

    let stop = async {
        uplink.leave_at(stop).await;
        // A store with nothing to hand over closes its links at once.
        uplink.flush().await;
    };
    let limit = args.handover_s.map(|seconds| Duration::from_secs(seconds.into()));
    let handed_over = service.run(listener, stop, limit, Some(&uplink)).await;
    unlink();
    // Not `spawn_blocking`: the runtime would wait for that without limit on a disk that hangs.
    let (closed, drained) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        shard.close();
        closed.send(())
    });
    if tokio::time::timeout(DRAIN_LIMIT, drained).await.is_err() {
        tracing::warn!("the disk is too slow to drain, so the latest writes may be lost");
    }
    handed_over
}

/// Unhandled, a limit on file size would end the process. Handled, it is a full disk.
fn survive_size_limit() -> io::Result<Signal> {
    signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))
}

/// Tries `open` every second for as long as the system fails it on a folder that exists.
async fn once_readable<T>(folder: &Path, mut open: impl FnMut() -> Result<T>) -> Result<T> {
    let mut logged = String::new();
    loop {
        let error = match open() {
            Err(error) if error.root_cause().is::<io::Error>() && folder.is_dir() => error,
            outcome => return outcome,
        };
        if std::mem::replace(&mut logged, format!("{error:#}")) != logged {
            tracing::error!("{logged}; trying again every second");
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Links on a thread of their own, where no flood of reads can make a heartbeat late. Calling the
/// result closes them.
fn link_to_routers(uplink: &Uplink, shard: Arc<Shard>) -> Result<impl FnOnce() + use<>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (uplink, (unlink, unlinked)) = (uplink.clone(), tokio::sync::oneshot::channel::<()>());
    std::thread::Builder::new().name("uplink".into()).spawn(move || {
        runtime.block_on(async {
            uplink.start(shard);
            _ = unlinked.await;
        });
    })?;
    Ok(|| drop(unlink))
}
