//! The one thread that changes the disk. It appends new runs, keeps within the store's room, and
//! wipes the blocks of tenants that are gone.
//!
//! No error deletes anything. The store serves what it holds, takes no writes, and tries again.
//!
//! The folder is the store's own, and is read at the start. What is of no use then stays until its
//! room is needed. It is read again only once a file that could not be opened has been repaired, or if
//! a purge finds that another program has written there.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use parking_lot::MutexGuard;
use quillpath_catalog::{Catalog, Head, Restore, RunId, RunRef};

use super::cleaning::{self, Cleaner};
use super::files::{Unused, jump};
use super::log::Log;
use super::pending::Pending;
use super::reader::Piece;
use super::shard::{Settings, Shard, State};

/// How long writes gather before they go to the disk, and so about what a crash loses.
const LINGER: Duration = Duration::from_millis(50);
/// How often what has failed is tried again.
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3_600);
/// Bounds the time for which a step holds the lock.
pub(super) const RUNS_PER_STEP: usize = 1_024;
/// Bounds the time for which erasing files holds up the log.
pub(super) const FILE_BYTES_PER_STEP: usize = 32 << 20;
/// A segment takes two, and the ledger needs one for its draft.
const INODES_FOR_SEGMENT: u64 = 4;

pub(super) struct Disk {
    pub log: Log,
    cleaner: Cleaner,
    cleaning: Trouble,
    /// After an error, cleaning rests until then.
    pub cleans_from: Instant,
    pub checked: Instant,
    /// The engines' files that no run has, and that nothing has evicted. The oldest is last.
    pub idle: Vec<Unused>,
    /// The folder is read again once the queue is empty.
    pub is_outdated: bool,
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
                state.has_told_shortage = false;
            }
            let is_stopping = state.stopping;
            if is_stopping && (state.pending.is_empty() || disk.is_none()) {
                break;
            }
            drop(state);
            let outcome = match &mut disk {
                Some(disk) => (self.folder.free().map_err(Into::into))
                    .and_then(|free| self.step(disk, free.bytes)),
                None => self.open_disk().map(|opened| disk = Some(opened)).map(|()| true),
            };
            has_more = writes.note(self, "writes", outcome);
            let Some(disk) = &mut disk else { continue };
            self.state.lock().takes_writes = writes.0.is_none() && !disk.is_outdated;
            has_more |= purges.note(self, "purges", self.purge(disk));
            let is_stuck = disk.cleaning.0.is_some() && !self.state.lock().pending.has_changes();
            if is_stopping && (writes.0.is_some() || is_stuck) {
                break;
            }
        }
        if let Some(Err(error)) = disk.as_mut().map(|disk| self.flush(disk)) {
            tracing::warn!("the last sync failed: {error}");
        }
    }

    pub(super) fn flush(&self, Disk { log, .. }: &mut Disk) -> std::io::Result<()> {
        self.take_notes(self.state.lock(), log);
        let purge = self.state.lock().purge();
        log.sync_all(purge.as_ref())
    }

    /// Writes a batch of the queue and takes a step of cleaning, with `free` bytes of free disk.
    /// Returns whether more is due at once.
    pub(super) fn step(&self, disk: &mut Disk, free: u64) -> Result<bool> {
        self.reopen_if_due(disk)?;
        let idle_bytes = self.give_up_idle_files(disk, free);
        let Disk { log, cleaner, .. } = disk;
        // The evictions that made room for a batch reach the disk first, so a kill undoes none.
        let state = self.state.lock();
        let (batch, is_stopping) = (self.batch(&state, state.pending.runs()), state.stopping);
        let purge = state.purge();
        self.take_notes(state, log);
        log.write_notes(purge.as_ref());

        let is_full = free < self.room.least_free();
        let must_wait = is_full || !(cleaner.has_room(self, log) || is_stopping);
        let before = log.bytes();
        let written = if must_wait { Ok(()) } else { self.write_batch(log, batch) };
        let free = free.saturating_sub(log.bytes() - before);
        let mut has_more = !is_full && cleaner.make_way(self, log, free);
        if disk.cleans_from <= Instant::now() {
            let cleaned = self.clean(disk, free, must_wait, is_stopping);
            disk.cleans_from = Instant::now() + SECOND * u32::from(cleaned.is_err());
            has_more |= disk.cleaning.note(self, "clean-ups", cleaned);
        }
        let beside_held_files = (disk.log.bytes() + idle_bytes) as i64;
        self.metrics.disk_bytes.set(beside_held_files + self.metrics.engine_bytes.get());
        written?;
        ensure!(has_more || !is_full, "the disk is full");
        ensure!(has_more || !must_wait, "no segment can be emptied to make room");
        self.sync_for_others(&mut disk.log)?;
        Ok(has_more)
    }

    /// One step of the work that can wait, unless it `is_pressing`. Returns whether there is more.
    fn clean(
        &self,
        Disk { log, cleaner, .. }: &mut Disk,
        free: u64,
        is_pressing: bool,
        is_stopping: bool,
    ) -> Result<bool> {
        let has_unused = self.delete_files(FILE_BYTES_PER_STEP, 0);
        if is_stopping && !is_pressing {
            return Ok(has_unused?);
        }
        Ok(cleaner.step(self, log, free, is_pressing)? || has_unused? || log.sync_inherited()?)
    }

    fn reopen_if_due(&self, disk: &mut Disk) -> Result<()> {
        if disk.checked.elapsed() >= SECOND {
            disk.checked = Instant::now();
            disk.is_outdated |= disk.log.is_repaired() || self.folder.files.has_returned();
        }
        if self.folder.files.is_away() {
            self.update(|state| state.catalog.hide_files());
        }
        let mut state = self.state.lock();
        // A write that came in during the opening would be lost with the old catalog.
        state.takes_writes &= !disk.is_outdated;
        let is_quiet = !state.pending.has_changes() && state.arriving.is_empty();
        drop(state);
        if disk.is_outdated && is_quiet {
            self.leave_unlinked_segments(&mut disk.log)?;
            self.flush(disk)?;
            *disk = self.open_disk()?;
        }
        Ok(())
    }

    /// The files that have no run make way for those that have. Returns the bytes of those that stay.
    fn give_up_idle_files(&self, Disk { log, idle, .. }: &mut Disk, free: u64) -> u64 {
        let mut bytes: u64 = idle.iter().map(|it| u64::from(it.file.bytes)).sum();
        let mut state = self.state.lock();
        let is_short = state.has_told_shortage || free < self.room.spare();
        while (is_short || log.bytes() + state.catalog.file_bytes() + bytes > self.room.log)
            && let Some(unused) = idle.pop()
        {
            bytes -= u64::from(unused.file.bytes);
            state.pending.unused.push_back(unused);
            self.metrics.removed_runs.inc();
        }
        bytes
    }

    /// Moves the runs out of the segments that have lost their files' names, and deletes those.
    pub(super) fn leave_unlinked_segments(&self, log: &mut Log) -> Result<()> {
        while let Some(number) = log.unlinked() {
            log.finish(number);
            let mut runs = self.state.lock().catalog.runs_in(number).into_iter();
            while runs.len() > 0 {
                let state = self.state.lock();
                let held = runs.by_ref().filter_map(|(head, at)| state.catalog.run_at(&head, at));
                let batch = self.batch(&state, held);
                drop(state);
                self.append(log, batch, true)?;
            }
            let is_empty = self.state.lock().catalog.runs_in(number).is_empty();
            ensure!(is_empty, "cannot read {}", self.folder.segment_files(number)[0].display());
            cleaning::delete(self, log, number)?;
        }
        Ok(())
    }

    /// Makes the runs durable that another store is about to delete.
    fn sync_for_others(&self, log: &mut Log) -> Result<()> {
        let state = self.state.lock();
        let (to_sync, unwritten) = (state.to_sync.clone(), state.pending.runs().next());
        drop(state);
        if !to_sync.is_empty() && unwritten.is_none_or(|run| run.id >= to_sync.end) {
            // The other store asks again, and writes need not wait for that.
            log.sync_runs().inspect_err(|_| self.state.lock().to_sync.end = to_sync.start)?;
            self.state.lock().to_sync.start = to_sync.end;
        }
        Ok(())
    }

    /// Tells the log of the runs that have gone, and of those that have been given an owner.
    pub(super) fn take_notes(&self, mut state: MutexGuard<'_, State>, log: &mut Log) {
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

    fn write_batch(&self, log: &mut Log, batch: Vec<(Head, Piece)>) -> Result<()> {
        if !batch.is_empty() {
            let started = Instant::now();
            if log.needs_segment() {
                for _ in self.folder.free()?.inodes..INODES_FOR_SEGMENT {
                    self.free_inode()?;
                }
            }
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
    /// was stays: two workers that computed the same blocks both write them. So does one that cannot
    /// be read. Returns the bytes written.
    pub(super) fn append(
        &self,
        log: &mut Log,
        batch: Vec<(Head, Piece)>,
        must_move: bool,
    ) -> Result<u64> {
        let (mut runs, mut written, mut done) = (Vec::new(), Vec::new(), Vec::new());
        batch.iter().for_each(|(_, piece)| piece.prefetch());
        for (head, piece) in batch {
            done.push((head.id, piece.changes.len()));
            let Ok(Some(records)) = self.read_or_lose(&piece) else { continue };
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
        let mut vacated = Vec::new();
        self.update(|state| {
            if let Some((places, file)) = appended {
                state.files.insert(places[0].segment, file);
                for ((run, size), place) in written.into_iter().zip(places) {
                    let unused = state.catalog.set_place(run, place);
                    vacated.extend(unused.map(|place| (place, size)));
                }
            }
            done.into_iter().for_each(|(id, count)| state.pending.done(id, count));
        });
        vacated.into_iter().for_each(|(place, size)| log.vacate(place, size));
        Ok(log.bytes() - before)
    }

    /// Takes back what the folder holds.
    pub(super) fn open_disk(&self) -> Result<Disk> {
        let Settings { blocks, max_runs, .. } = self.settings;
        let mut restore = Restore::of(Catalog::on_disk(blocks, self.room.per_block, max_runs));
        let found = |head, place| restore.add(head, place);
        let mut log = Log::open(self.folder.clone(), self.room.segment(), found)?;
        self.metrics.damaged_runs.inc_by(log.damaged_segments() as u64);
        restore.skip_ids(jump());
        if !log.is_whole() {
            self.metrics.disk_failures.inc();
        }
        let mut catalog = restore.finish_checking(
            |run| run.place.is_some_and(|at| log.is_intact(run.run.id, at, run.run_bytes)),
            |segment| self.folder.written(segment),
        );
        self.folder.expect_files(&Vec::from_iter(catalog.files().map(|(_, file)| file)))?;
        // A disk that takes no more can still be served from.
        if let Err(error) = self.folder.create() {
            tracing::warn!("cannot complete the folder: {error:#}");
        }
        let mut headless = self.folder.files.reconcile(&mut catalog)?;
        let removed = catalog.take_removed();
        // Otherwise all keep their room, since what they lack may be in a segment that was not read.
        if log.is_whole() {
            let places = removed.iter().filter_map(|run| Some((run.place?, run.size)));
            places.for_each(|(place, size)| log.ignore(place, size));
        } else {
            headless.clear();
        }
        // A chunk's files have neighbouring numbers, so in this order few chunks are broken.
        headless.sort_unstable_by(|one, other| other.cmp(one));
        let owners: HashMap<_, _> =
            removed.iter().filter_map(|run| Some((run.file?.number, run.owner?))).collect();
        let found = headless.into_iter().filter_map(|it| self.folder.files.identify(it).ok());
        let with_owner =
            |it: Unused| Unused { owner: it.owner.or(owners.get(&it.file.number).copied()), ..it };
        let idle = found.map(with_owner).collect();
        let cleaner = Cleaner::new(self, &log, catalog.file_bytes())?;
        let _replaced = self.update(|state| {
            catalog.succeed(&state.catalog);
            (state.pending, state.takes_writes) = (Pending::default(), true);
            state.is_purging |= state.gone != <_>::default();
            (state.to_sync.start, state.unread) = (RunId(0), log.first_unread());
            let files = std::mem::replace(&mut state.files, log.files().collect());
            (std::mem::replace(&mut state.catalog, catalog), files)
        });
        self.reopened.notify_one();
        let (cleaning, now, is_outdated) = (Trouble::default(), Instant::now(), false);
        Ok(Disk { log, cleaner, cleaning, cleans_from: now, checked: now, idle, is_outdated })
    }
}
