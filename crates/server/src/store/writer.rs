//! The one thread that changes the disk. It appends new runs, keeps within the store's room, and
//! wipes the blocks of tenants that are gone.
//!
//! No error deletes anything. The store serves what it holds, takes no writes, and tries again.

use std::time::{Duration, Instant};

use anyhow::Result;
use quillpath_core::store::{Catalog, Head, Removed, Restore, RunRef};

use super::cleaning::Cleaner;
use super::log::Log;
use super::migrate;
use super::pending::Pending;
use super::reader::Piece;
use super::shard::{Settings, Shard, State};

/// How long writes gather before they go to the disk, and so about what a crash loses.
const LINGER: Duration = Duration::from_millis(50);
/// How often freed runs are noted on disk, and what has failed is tried again.
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3_600);
/// Bounds the time for which a step holds the lock.
pub(super) const RUNS_PER_STEP: usize = 1_024;
/// Bounds the time for which erasing files holds up the log.
const FILE_BYTES_PER_STEP: usize = 32 << 20;

pub(super) struct Disk {
    log: Log,
    cleaner: Cleaner,
    checked: Instant,
    /// A segment that could not be opened now can, so the log is read again once the queue is empty.
    is_outdated: bool,
}

impl Disk {
    fn flush(&mut self) -> std::io::Result<()> {
        self.log.sync()?;
        self.log.write_notes(None);
        Ok(())
    }
}

/// Logs and counts an error once, however often it repeats.
#[derive(Default)]
struct Trouble(Option<String>);

impl Trouble {
    /// Returns whether more work is due at once.
    fn note(&mut self, shard: &Shard, work: &str, outcome: Result<bool>) -> bool {
        let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        match &error {
            // The step that failed may be still to come.
            None if matches!(outcome, Ok(true)) => return true,
            _ if error == self.0 => {}
            Some(error) => {
                tracing::error!("{work} wait, and no block is deleted: {error}");
                shard.metrics.disk_failures.inc();
            }
            None => tracing::info!("{work} go on"),
        }
        self.0 = error;
        outcome.unwrap_or(false)
    }
}

impl Shard {
    pub(super) fn serve_writes(&self, mut disk: Option<Disk>) {
        let (mut has_more, mut hour_began) = (true, Instant::now());
        let (mut writes, mut purges) = (Trouble::default(), Trouble::default());
        loop {
            let mut state = self.state.lock();
            let is_due = state.stopping || state.pending.bytes() >= self.room.batch();
            if !has_more && (writes.0.is_some() || !is_due) {
                self.wake_writer
                    .wait_for(&mut state, if writes.0.is_some() { SECOND } else { LINGER });
            }
            if hour_began.elapsed() >= HOUR {
                hour_began = Instant::now();
                state.catalog.hour_passed();
                state.unreadable.clear();
            }
            let is_stopping = state.stopping;
            if is_stopping && state.pending.is_empty() {
                break;
            }
            drop(state);
            let outcome = match &mut disk {
                Some(disk) => (self.folder.free_bytes().map_err(Into::into))
                    .and_then(|free| self.step(disk, free)),
                None => self.open_disk().map(|opened| disk = Some(opened)).map(|()| true),
            };
            has_more = writes.note(self, "writes", outcome);
            let Some(disk) = &mut disk else { continue };
            self.state.lock().takes_writes = writes.0.is_none() && !disk.is_outdated;
            has_more |= purges.note(self, "purges", self.purge(&mut disk.log));
            if is_stopping && writes.0.is_some() {
                break;
            }
        }
        if let Some(Err(error)) = disk.as_mut().map(Disk::flush) {
            tracing::warn!("the last sync failed: {error}");
        }
    }

    /// Does the most pressing piece of work, with `free` bytes of free disk. Returns whether more is
    /// due at once.
    pub(super) fn step(&self, disk: &mut Disk, free: u64) -> Result<bool> {
        if disk.is_outdated && self.state.lock().pending.is_empty() {
            disk.flush()?;
            *disk = self.open_disk()?;
        }
        self.take_notes(&mut disk.log);
        let is_due = disk.checked.elapsed() >= SECOND;
        if is_due || disk.log.needs_notes() {
            disk.log.write_notes(disk.cleaner.segment());
        }
        if is_due {
            disk.checked = Instant::now();
            disk.is_outdated |= disk.log.has_recovered();
        }
        self.metrics.disk_bytes.set(disk.log.bytes() as i64 + self.metrics.engine_bytes.get());
        let has_unused = self.delete_files(FILE_BYTES_PER_STEP, 0)?;
        if disk.cleaner.step(self, &mut disk.log, free)? {
            return Ok(true);
        }
        self.write_pending(&mut disk.log)?;
        let state = self.state.lock();
        let (to_sync, unwritten) = (state.to_sync.clone(), state.pending.runs().next());
        drop(state);
        if !to_sync.is_empty() && unwritten.is_none_or(|run| run.id >= to_sync.end) {
            disk.log.sync()?;
            self.state.lock().to_sync.start = to_sync.end;
        }
        Ok(has_unused)
    }

    /// Tells the log of the runs that have gone, and of those that have been given an owner.
    fn take_notes(&self, log: &mut Log) {
        let mut state = self.state.lock();
        for run in std::mem::take(&mut state.pending.labelled) {
            let place = state.catalog.whole(run).and_then(|whole| whole.place);
            if let Some((head, place)) = state.catalog.head(run).zip(place) {
                state.is_purging |= state.gone.covers(head.label.owner);
                log.label(place, head);
            }
        }
        let freed = std::mem::take(&mut state.pending.freed);
        drop(state);
        freed.into_iter().for_each(|(place, size)| log.free(place, size));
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
    pub(super) fn batch(
        &self,
        state: &State,
        mut runs: impl Iterator<Item = RunRef>,
    ) -> Vec<(Head, Piece)> {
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
    pub(super) fn append(
        &self,
        log: &mut Log,
        batch: Vec<(Head, Piece)>,
        must_move: bool,
    ) -> Result<()> {
        let (mut runs, mut written, mut done) = (Vec::new(), Vec::new(), Vec::new());
        batch.iter().for_each(|(_, piece)| piece.prefetch());
        for (head, piece) in batch {
            done.push((head.id, piece.changes.len()));
            let records = match self.read_or_lose(&piece) {
                Ok(Some(records)) => records,
                Err(error) if must_move => return Err(error.into()),
                Ok(None) | Err(_) => continue,
            };
            let before =
                piece.file.filter(|_| !must_move).and_then(|it| it.read(&piece.extract).ok()?);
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

    /// Takes a step towards wiping the tenants that are gone. Returns whether more are needed.
    fn purge(&self, log: &mut Log) -> Result<bool> {
        let state = self.state.lock();
        let Some(gone) = state.is_purging.then(|| state.gone.clone()) else { return Ok(false) };
        drop(state);
        let is_gone = |owner| gone.covers(owner);
        if self.update(|state| state.catalog.purge(is_gone, RUNS_PER_STEP)) {
            return Ok(true);
        }
        // In this order, because a file that stops arriving may join those to be deleted.
        if self.state.lock().arriving.iter().copied().any(is_gone) {
            return Ok(false);
        }
        if self.delete_files(FILE_BYTES_PER_STEP, 0)? {
            return Ok(true);
        }
        // The heads must name every owner that the catalog knows, or a held run could be wiped.
        self.take_notes(log);
        let has_scrubbed = log.scrub(is_gone)?;
        if has_scrubbed || !log.is_whole() {
            return Ok(has_scrubbed);
        }
        // Segments that were deleted must not come back either.
        self.folder.sync()?;
        self.folder.files.sync_names()?;
        self.update(|state| state.is_purging = state.gone != gone);
        Ok(false)
    }

    /// Takes back what the folder holds.
    pub(super) fn open_disk(&self) -> Result<Disk> {
        migrate::run(&self.folder, self.room)?;
        let Settings { blocks, max_runs, .. } = self.settings;
        let mut restore = Restore::of(Catalog::on_disk(blocks, self.room.per_block, max_runs));
        let found = |head, place| restore.add(head, place);
        let log = Log::open(self.folder.clone(), self.room.segment(), found)?;
        if !log.is_whole() {
            restore.reserve_ids_below(log.unused_id());
            self.metrics.disk_failures.inc();
        }
        let mut catalog = restore.finish();
        let (unused, mut pending) =
            (self.folder.files.reconcile(&mut catalog)?, Pending::default());
        let removed = catalog.take_removed();
        // Otherwise they stay on disk, since their parents may be in a segment that was not read.
        if log.is_whole() {
            // A run that was left out may name the file of one that was not.
            removed.into_iter().for_each(|run| pending.remove(Removed { file: None, ..run }));
            pending.unused = unused.into();
        }
        let cleaner = Cleaner::new(self, &log, catalog.file_bytes())?;
        let _replaced = self.update(|state| {
            catalog.succeed(&state.catalog);
            (state.pending, state.takes_writes) = (pending, true);
            state.is_purging |= state.gone != <_>::default();
            let files = std::mem::replace(&mut state.files, log.files().collect());
            (std::mem::replace(&mut state.catalog, catalog), files)
        });
        Ok(Disk { log, cleaner, checked: Instant::now(), is_outdated: false })
    }
}
