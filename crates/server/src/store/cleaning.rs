//! Keeping the log within its room on the disk.

use anyhow::{Result, ensure};
use quillpath_core::store::{Head, Place};

use super::log::Log;
use super::shard::Shard;
use super::writer::RUNS_PER_STEP;

/// Emptying a fuller segment would cost more than three times the room that it gains.
const MOSTLY_HELD: f64 = 0.75;
/// Blocks to evict at a time when the disk runs out before the count of blocks does.
const SHED_BLOCKS: u64 = 2_048;
/// Each start begins a segment, so small ones are merged when there are this many too many.
const EXTRA_SEGMENTS: u64 = 256;

pub(super) struct Cleaner {
    /// The segment that is being emptied, and its runs that have not been moved, last first.
    moving: Option<(u32, Vec<(Head, Place)>)>,
    /// The log's size when it was opened.
    found: u64,
    /// The log's size when free disk became short. It grows no further, but gives nothing back:
    /// whatever is filling the disk would take that too.
    ceiling: Option<u64>,
}

impl Cleaner {
    pub fn new(shard: &Shard, log: &Log, file_bytes: u64) -> Result<Self> {
        let percent =
            (log.bytes() + file_bytes + shard.folder.free_bytes()?) * 100 / shard.room.total();
        if percent < 100 {
            tracing::warn!("the free disk is enough for only {percent}% of the store's size");
        }
        Ok(Self { moving: None, found: log.bytes(), ceiling: None })
    }

    pub fn segment(&self) -> Option<u32> {
        self.moving.as_ref().map(|(number, _)| *number)
    }

    /// Takes a step towards room for the next write. Returns false if there is room, or no write.
    pub fn step(&mut self, shard: &Shard, log: &mut Log, free: u64) -> Result<bool> {
        let (room, bytes) = (shard.room, log.bytes());
        if self.moving.is_some() {
            return self.move_runs(shard, log).map(|()| true);
        }
        let emptiest = log.emptiest();
        if let Some((number, _)) = emptiest.filter(|&(number, _)| log.is_empty(number)) {
            return delete(shard, log, number).map(|()| true);
        }
        ensure!(free >= room.least_free(), "the disk is full");
        self.ceiling = (free < room.spare()).then(|| self.ceiling.unwrap_or(bytes));
        // A size or a profile that has changed takes no disk from the blocks that are still held.
        let files = shard.state.lock().catalog.file_bytes();
        let allowance = room.log_beside(files).max(self.found.min(log.live_bytes() / 2 * 3));
        let limit = allowance.min(self.ceiling.unwrap_or(u64::MAX));
        let next = match emptiest {
            _ if log.len() as u64 > bytes / room.segment() + EXTRA_SEGMENTS => log.smallest(),
            Some((number, held)) if bytes > limit && held <= MOSTLY_HELD => Some(number),
            _ => None,
        };
        if let Some(number) = next {
            log.finish(number);
            // If its heads cannot be read, `move_runs` finds the runs in the catalog.
            let runs = log.runs_of(number).unwrap_or_default();
            self.moving = Some((number, runs.into_iter().rev().collect()));
            return Ok(true);
        }
        let must_evict = bytes > limit && shard.state.lock().pending.bytes() > 0;
        if must_evict {
            shard.update(|state| state.catalog.evict(SHED_BLOCKS));
        }
        Ok(must_evict)
    }

    /// Moves a batch of runs, or deletes their segment once it has none that is held.
    fn move_runs(&mut self, shard: &Shard, log: &mut Log) -> Result<()> {
        let Some((number, runs)) = &mut self.moving else { return Ok(()) };
        if runs.is_empty() && !log.is_empty(*number) {
            *runs = shard.state.lock().catalog.runs_in(*number);
        }
        if runs.is_empty() {
            log.sync()?;
            delete(shard, log, *number)?;
            self.moving = None;
            return Ok(());
        }
        let (state, mut unseen) = (shard.state.lock(), runs.iter().rev());
        let next = unseen.by_ref().take(RUNS_PER_STEP);
        let batch =
            shard.batch(&state, next.filter_map(|(head, at)| state.catalog.run_at(head, *at)));
        drop(state);
        shard.append(log, batch, true)?;
        runs.truncate(unseen.len());
        Ok(())
    }
}

fn delete(shard: &Shard, log: &mut Log, number: u32) -> Result<()> {
    log.delete(number)?;
    let file = shard.state.lock().files.remove(&number);
    // Closing a deleted file frees its blocks, which is too slow to do under the lock.
    drop(file);
    Ok(())
}
