//! The one thread that changes the disk. It appends new runs, keeps within the store's room, wipes
//! the blocks of tenants that are gone, and starts afresh when the disk fails.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quillpath_core::store::{Head, Place, RunRef};
use rustix::io::Errno;

use super::log::Log;
use super::migrate;
use super::pending::Pending;
use super::reader::Piece;
use super::shard::{Shard, State};

/// How long writes gather before they go to the disk, and so about what a crash loses.
const LINGER: Duration = Duration::from_millis(50);
/// How often freed runs are noted on disk, and a disk that failed is tried again.
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3_600);
/// Blocks to evict at a time when the disk runs out before the count of blocks does.
const SHED_BLOCKS: u64 = 2_048;
/// Bounds the time for which a step holds the lock.
const RUNS_PER_STEP: usize = 1_024;
/// Each start begins a segment, so small ones are merged when there are this many too many.
const EXTRA_SEGMENTS: u64 = 256;

pub(super) struct Disk {
    log: Log,
    /// The segment that is being emptied, and its runs that have not been looked at, last first.
    cleaning: Option<(u32, Vec<(Head, Place)>)>,
    freed_written: Instant,
}

/// That is no fault of the disk, so it must not cost the blocks.
fn is_out_of_files(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref().and_then(Errno::from_io_error), Some(Errno::MFILE | Errno::NFILE))
}

impl Shard {
    pub(super) fn serve_writes(&self, mut disk: Option<Disk>) {
        let (mut has_more, mut hour_began) = (true, Instant::now());
        loop {
            let mut state = self.state.lock();
            if !has_more && !state.stopping && state.pending.bytes() < self.room.batch() {
                self.wake_writer.wait_for(&mut state, if disk.is_some() { LINGER } else { SECOND });
            }
            if hour_began.elapsed() >= HOUR {
                hour_began = Instant::now();
                state.catalog.hour_passed();
            }
            if state.stopping && state.pending.is_empty() {
                break;
            }
            drop(state);
            has_more = false;
            match disk.as_mut().map(|disk| self.step(disk)) {
                Some(Ok(is_behind)) => has_more = is_behind,
                Some(Err(error)) if is_out_of_files(&error) => {
                    tracing::warn!("writes wait: {error:#}");
                    disk.iter_mut().for_each(|disk| disk.cleaning = None);
                    std::thread::sleep(SECOND);
                }
                Some(Err(error)) => {
                    drop(disk);
                    disk = self.start_afresh(&error);
                }
                None => {
                    disk = self.open_empty_disk().ok();
                    disk.iter().for_each(|_| tracing::info!("the disk can be used again"));
                }
            }
        }
        if let Some(mut disk) = disk {
            disk.log.write_freed(None);
            _ = disk
                .log
                .sync()
                .inspect_err(|error| tracing::warn!("the last sync failed: {error}"));
        }
    }

    /// Does the most pressing piece of work. Returns whether more is due at once.
    fn step(&self, disk: &mut Disk) -> Result<bool> {
        let freed = std::mem::take(&mut self.state.lock().pending.freed);
        freed.into_iter().for_each(|(place, size)| disk.log.free(place, size));
        if disk.freed_written.elapsed() >= SECOND {
            disk.freed_written = Instant::now();
            disk.log.write_freed(disk.cleaning.as_ref().map(|(number, _)| *number));
        }
        let (bytes, limit) = (disk.log.bytes(), self.limit(disk.log.bytes()));
        self.metrics.disk_bytes.set(bytes as i64);
        let is_scattered = disk.log.len() as u64 > limit / self.room.segment() + EXTRA_SEGMENTS;
        ensure!(limit > 0 || bytes > 0, "the disk is full");
        let has_empty = disk.log.emptiest().is_some_and(|(_, live)| live == 0);
        // Fuller than this, moving runs would cost more than twice what writing them did.
        if disk.log.live_bytes() > limit / 4 * 3 && self.state.lock().catalog.blocks() > 0 {
            self.update(|state| state.catalog.evict(SHED_BLOCKS));
        } else if disk.cleaning.is_some() || has_empty || is_scattered || bytes > limit {
            self.clean(disk)?;
        } else {
            self.write_pending(&mut disk.log)?;
            return self.purge(&mut disk.log);
        }
        Ok(true)
    }

    /// What the segments may take. It shrinks as others fill the disk, so that the store evicts
    /// before a write fails.
    fn limit(&self, used: u64) -> u64 {
        (used + self.folder.free_bytes()).saturating_sub(self.room.spare()).min(self.room.log)
    }

    fn write_pending(&self, log: &mut Log) -> Result<()> {
        let state = self.state.lock();
        let batch = self.batch(&state, state.pending.runs());
        drop(state);
        if !batch.is_empty() {
            let started = Instant::now();
            self.append(log, batch, false)?;
            self.metrics.commit_seconds.observe(started.elapsed().as_secs_f64());
        }
        Ok(())
    }

    /// Takes no more of `runs` than one batch holds.
    fn batch(&self, state: &State, mut runs: impl Iterator<Item = RunRef>) -> Vec<(Head, Piece)> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < self.room.batch()
            && batch.len() < RUNS_PER_STEP
            && let Some(run) = runs.next()
        {
            let (head, whole) = (state.catalog.head(run), state.catalog.whole(run));
            let (head, whole) = head.zip(whole).expect("the run is held");
            bytes += whole.run_bytes;
            batch.push((head, Piece::new(state, whole)));
        }
        batch
    }

    /// Gives runs a new place, with their changes. Unless it must move, a run that they leave as it
    /// was stays: two workers that computed the same blocks both write them.
    fn append(&self, log: &mut Log, batch: Vec<(Head, Piece)>, must_move: bool) -> Result<()> {
        let (mut runs, mut written, mut done) = (Vec::new(), Vec::new(), Vec::new());
        batch.iter().for_each(|(_, piece)| piece.prefetch());
        for (head, piece) in batch {
            let Some(records) = self.read_or_lose(&piece) else { continue };
            done.push((head.id, piece.changes.len()));
            let before = piece.file.filter(|_| !must_move).and_then(|it| it.read(&piece.extract));
            if before.as_ref() != Some(&records) {
                written.push((piece.extract.run, head.size()));
                runs.push((head, records));
            }
        }
        let before = log.bytes();
        let appended = if runs.is_empty() { None } else { Some(log.append(runs)?) };
        let counter = if must_move { &self.metrics.moved_bytes } else { &self.metrics.new_bytes };
        counter.inc_by(log.bytes() - before);
        self.update(|state| {
            if let Some((places, file)) = appended {
                state.files.insert(places[0].segment, file);
                for ((run, size), place) in written.into_iter().zip(places) {
                    let unused = state.catalog.set_place(run, place);
                    state.pending.freed.extend(unused.map(|place| (place, size)));
                }
            }
            done.into_iter().for_each(|(id, count)| state.pending.done(id, count));
        });
        Ok(())
    }

    /// Moves a batch of runs out of the emptiest segment, and deletes that when none is left.
    fn clean(&self, Disk { log, cleaning, .. }: &mut Disk) -> Result<()> {
        let Some((number, runs)) = cleaning else {
            match log.emptiest() {
                Some((number, 0)) => self.delete(log, number)?,
                Some((number, _)) => {
                    *cleaning = Some((number, log.runs_of(number)?.into_iter().rev().collect()));
                }
                None => log.finish_newest(),
            }
            return Ok(());
        };
        if runs.is_empty() {
            log.sync()?;
            self.delete(log, *number)?;
            *cleaning = None;
            return Ok(());
        }
        let state = self.state.lock();
        let next = std::iter::from_fn(|| runs.pop()).take(RUNS_PER_STEP);
        let batch =
            self.batch(&state, next.filter_map(|(head, at)| state.catalog.run_at(&head, at)));
        drop(state);
        if self.folder.free_bytes() >= 2 * self.room.batch() as u64 {
            return self.append(log, batch, true);
        }
        let runs = batch.iter().map(|(_, piece)| piece.extract.run);
        self.update(|state| runs.for_each(|run| _ = state.catalog.discard(run)));
        Ok(())
    }

    fn delete(&self, log: &mut Log, number: u32) -> Result<()> {
        let file = self.state.lock().files.remove(&number);
        // Closing a deleted file frees its blocks, which is too slow to do under the lock.
        drop(file);
        Ok(log.delete(number)?)
    }

    /// Takes a step towards wiping the tenants that are gone. Returns whether more are needed.
    fn purge(&self, log: &mut Log) -> Result<bool> {
        let state = self.state.lock();
        let Some(gone) = state.is_purging.then(|| state.gone.clone()) else { return Ok(false) };
        drop(state);
        let is_gone = |owner| gone.covers(owner);
        if self.update(|state| state.catalog.purge(is_gone, RUNS_PER_STEP)) || log.scrub(is_gone)? {
            return Ok(true);
        }
        // Segments that were deleted must not come back either.
        self.folder.sync()?;
        self.update(|state| state.is_purging = state.gone != gone);
        Ok(false)
    }

    /// Takes back what the folder holds. Without a disk, the store runs and holds nothing.
    pub(super) fn open_disk(&self) -> Option<Disk> {
        if let Err(error) = migrate::run(&self.folder, self.room) {
            tracing::error!("the store holds nothing until its folder is converted: {error:#}");
            self.metrics.disk_failures.inc();
            return None;
        }
        self.open_log().map_or_else(|error| self.start_afresh(&error), Some)
    }

    fn open_log(&self) -> Result<Disk> {
        let (log, runs) = Log::open(self.folder.clone(), self.room.segment())?;
        let (limit, wanted) = (self.limit(log.bytes()), self.room.log);
        ensure!(limit >= wanted.min(1 << 20), "the disk is full");
        if limit < wanted {
            let percent = limit * 100 / wanted;
            tracing::warn!("the free disk is enough for only {percent}% of --store-blocks");
        }
        self.update(|state| {
            state.catalog.restore(runs);
            (state.files, state.has_disk) = (log.files().collect(), true);
        });
        Ok(Disk { log, cleaning: None, freed_written: Instant::now() })
    }

    /// Only a database that is yet to be converted survives this.
    fn open_empty_disk(&self) -> Result<Disk> {
        self.folder.delete_segments()?;
        if self.state.lock().gone.covers(None) {
            self.folder.delete_database()?;
        }
        migrate::run(&self.folder, self.room)?;
        self.open_log()
    }

    /// Gives up all data. Every block can be computed again, and a disk that has refused a write
    /// cannot be trusted to have kept the ones before.
    fn start_afresh(&self, cause: &anyhow::Error) -> Option<Disk> {
        tracing::error!("the store's disk failed, so it starts again empty: {cause:#}");
        self.metrics.disk_failures.inc();
        let files = self.update(|state| {
            state.catalog.clear();
            (state.pending, state.has_disk) = (Pending::default(), false);
            std::mem::take(&mut state.files)
        });
        drop(files);
        let complain = |error: &anyhow::Error| {
            tracing::error!("writes are dropped until the disk can be used: {error:#}");
        };
        self.open_empty_disk().inspect_err(complain).ok()
    }
}
