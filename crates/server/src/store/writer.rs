//! The one thread that changes the disk: it commits batches, keeps within the store's room, and
//! starts afresh when the disk fails.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::disk::Disk;
use super::pending::Pending;
use super::shard::Shard;

/// How long writes gather before a commit, and so about what a crash loses.
const LINGER: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_secs(1);
/// Blocks to evict at a time when pages run out before the count of blocks does.
const SHED_BLOCKS: u64 = 2_048;

impl Shard {
    pub(super) fn serve_writes(&self) {
        loop {
            let mut state = self.state.lock();
            if !state.stopping && !state.pending.fills_a_batch() {
                self.wake_writer.wait_for(&mut state, LINGER);
            }
            let (has_disk, is_idle) = (state.has_disk, state.pending.is_empty());
            if is_idle && state.stopping {
                return;
            }
            drop(state);
            if !has_disk {
                thread::sleep(RETRY);
                if self.open_empty_disk().is_ok() {
                    tracing::info!("the disk can be used again");
                }
            } else if !is_idle && let Err(error) = self.commit() {
                self.start_afresh(&error);
            }
        }
    }

    fn commit(&self) -> Result<()> {
        let disk = self.disk.read();
        let disk = disk.as_ref().expect("only this thread takes the disk away");
        let may_grow = disk.used_bytes()? <= self.page_limit();
        self.update(|state| {
            if !may_grow && !state.pending.has_removals() {
                ensure!(state.catalog.blocks() > 0, "the disk is full");
                state.catalog.evict(SHED_BLOCKS);
            }
            Ok(())
        })?;
        let batch = self.state.lock().pending.next_batch(may_grow);
        let started = Instant::now();
        let failed = disk.commit(&batch)?;
        self.metrics.commit_seconds.observe(started.elapsed().as_secs_f64());
        failed.iter().for_each(|change| self.lose(change.run));
        self.update(|state| state.pending.done(&batch));
        Ok(())
    }

    /// Shrinks as others fill the disk, so that the store evicts before a write fails.
    fn page_limit(&self) -> u64 {
        let files = self.folder.file_bytes();
        self.metrics.disk_bytes.set(files as i64);
        (files + self.folder.free_bytes()).saturating_sub(self.room.spare()).min(self.room.pages)
    }

    /// Opens the database and takes back its runs.
    pub(super) fn open_disk(&self) -> Result<()> {
        let (limit, wanted) = (self.page_limit(), self.room.pages);
        ensure!(limit >= wanted.min(1 << 20), "the disk is full");
        if limit < wanted {
            let percent = limit * 100 / wanted;
            tracing::warn!("the free disk is enough for only {percent}% of --store-blocks");
        }
        let disk = Disk::open(&self.folder, self.room.log())?;
        self.update(|state| disk.scan(|id, head| state.catalog.restore(id, head)))?;
        *self.disk.write() = Some(disk);
        self.state.lock().has_disk = true;
        Ok(())
    }

    fn open_empty_disk(&self) -> Result<()> {
        *self.disk.write() = None;
        self.folder.empty()?;
        self.open_disk()
    }

    /// Gives up all data. Every block can be computed again, and a database that has refused a
    /// write cannot be trusted to take the deletions that would repair it.
    pub(super) fn start_afresh(&self, cause: &anyhow::Error) {
        tracing::error!("the store's disk failed, so it starts again empty: {cause:#}");
        self.metrics.disk_failures.inc();
        self.update(|state| {
            state.catalog.clear();
            (state.pending, state.has_disk) = (Pending::default(), false);
        });
        if let Err(error) = self.open_empty_disk() {
            tracing::error!("writes are dropped until the disk can be used: {error:#}");
        }
    }
}
