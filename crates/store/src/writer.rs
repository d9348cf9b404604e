//! The one thread that changes the disk. It appends new runs, keeps within the store's room, and
//! wipes the blocks of tenants that are gone.
//!
//! No error deletes anything. The store serves what it holds, takes no writes, and tries again.
//!
//! Records and files that have no head stay until their room is needed, since the heads may be on
//! their way back from a backup. A purge goes by their tags. What has no tag either may be any
//! tenant's, so a purge erases it, but not while the log is in doubt, unless there is evidence of
//! another cause: the store has noted that it left it so, or heads have failed their checksums.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use foldhash::HashMap;
use parking_lot::MutexGuard;
use quillpath_catalog::{Catalog, Head, Restore, RunId, RunRef};

use super::cleaning::{self, Cleaner};
use super::files::{Unused, jump};
use super::log::Log;
use super::loose::Loose;
use super::migrate;
use super::pending::Pending;
use super::reader::Piece;
use super::shard::{Gone, Settings, Shard, State};

/// How long writes gather before they go to the disk, and so about what a crash loses.
const LINGER: Duration = Duration::from_millis(50);
/// How often what has failed is tried again.
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3_600);
/// Bounds the time for which a step holds the lock.
pub(super) const RUNS_PER_STEP: usize = 1_024;
/// Bounds the time for which erasing files holds up the log.
const FILE_BYTES_PER_STEP: usize = 32 << 20;
/// A segment takes two, and the ledger needs one for its draft.
const INODES_FOR_SEGMENT: u64 = 4;

pub(super) struct Disk {
    pub log: Log,
    cleaner: Cleaner,
    cleaning: Trouble,
    /// After an error, cleaning rests until then.
    pub cleans_from: Instant,
    pub checked: Instant,
    /// The engines' files that were of no use at the opening, and whose owners are known.
    shelved: Vec<Unused>,
    /// The same for those of which nothing is known.
    unclaimed: Vec<Unused>,
    /// The bytes of those files and of the held runs, when they were found.
    found_bytes: u64,
    /// As it was last written.
    loose: Loose,
    /// Files have come back, so the folder is read again once the queue is empty.
    is_outdated: bool,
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

fn bytes_of(files: &[Unused]) -> u64 {
    files.iter().map(|it| u64::from(it.file.bytes)).sum()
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

    pub(super) fn flush(&self, Disk { log, loose, .. }: &mut Disk) -> std::io::Result<()> {
        self.take_notes(self.state.lock(), log);
        self.list_loose_files(loose);
        let purge = self.state.lock().purge();
        log.sync_all(purge.as_ref())
    }

    /// It comes between taking the notes and writing them, so that a file is listed before it loses
    /// its head.
    fn list_loose_files(&self, written: &mut Loose) {
        let next = self.folder.files.next();
        let loose = Loose::of(&self.state.lock(), next);
        if loose != *written {
            *written = loose.write(&self.folder).map(|()| loose).unwrap_or_default();
        }
    }

    /// Writes a batch of the queue and takes a step of cleaning, with `free` bytes of free disk.
    /// Returns whether more is due at once.
    pub(super) fn step(&self, disk: &mut Disk, free: u64) -> Result<bool> {
        self.take_back_files(disk)?;
        let idle_bytes = self.give_up_idle_files(disk, free);
        let Disk { log, cleaner, loose, .. } = disk;
        // The evictions that made room for a batch reach the disk first, so a kill undoes none.
        let state = self.state.lock();
        let (batch, is_stopping) = (self.batch(&state, state.pending.runs()), state.stopping);
        let purge = state.purge();
        self.take_notes(state, log);
        self.list_loose_files(loose);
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

    /// Reads the folder again if files have come back to it.
    fn take_back_files(&self, disk: &mut Disk) -> Result<()> {
        let mut state = self.state.lock();
        // A write that came in during the opening would be lost with the old catalog.
        state.takes_writes &= !disk.is_outdated;
        let is_quiet = !state.pending.has_changes() && state.arriving.is_empty();
        drop(state);
        if disk.is_outdated && is_quiet {
            self.leave_replaced_segments(&mut disk.log)?;
            self.flush(disk)?;
            *disk = self.open_disk()?;
        }
        if disk.log.has_waited() {
            self.end_doubt(disk);
        }
        if disk.checked.elapsed() >= SECOND {
            self.look_for_returns(disk);
        }
        Ok(())
    }

    /// The files that have no run make way for those that have. While their heads may still come,
    /// only new blocks push them out. Returns the bytes of those that stay.
    fn give_up_idle_files(&self, disk: &mut Disk, free: u64) -> u64 {
        let Disk { log, shelved, unclaimed, found_bytes, .. } = disk;
        if shelved.is_empty() && unclaimed.is_empty() {
            return 0;
        }
        let (mut idle, mut state) = (bytes_of(shelved) + bytes_of(unclaimed), self.state.lock());
        let for_files = if log.is_in_doubt() {
            self.room.log.max(*found_bytes).saturating_sub(log.live_bytes())
        } else if state.has_told_shortage || free < self.room.spare() {
            0
        } else {
            self.room.log.saturating_sub(log.bytes())
        };
        while (for_files == 0 || idle + state.catalog.file_bytes() > for_files)
            && let Some(unused) = unclaimed.pop().or_else(|| shelved.pop())
        {
            idle -= u64::from(unused.file.bytes);
            state.pending.unused.push_back(unused);
            self.metrics.removed_runs.inc();
        }
        idle
    }

    /// Stops waiting for heads, unless a last look shows that a copy is still under way.
    fn end_doubt(&self, disk: &mut Disk) {
        let files = disk.shelved.len() + disk.unclaimed.len();
        let segments = disk.log.usage().filter(|it| it.is_doubtful).count();
        if files + segments > 0 {
            if self.may_get_heads(disk).unwrap_or(true) {
                return disk.log.renew_doubt();
            }
            tracing::info!(files, segments, "nothing more was put back, so what has no use may go");
        }
        disk.log.end_doubt();
        let mut state = self.state.lock();
        // For the strays that have been spared.
        state.is_purging |= state.gone != <_>::default();
    }

    /// Returns whether somebody else has written to a segment.
    fn look_for_returns(&self, disk: &mut Disk) -> bool {
        disk.checked = Instant::now();
        disk.is_outdated |= disk.log.is_outdated() || self.folder.files.has_returns();
        let is_changed = disk.log.look_for_changes();
        disk.is_outdated = disk.is_outdated || self.check_changed_segments(&mut disk.log);
        is_changed
    }

    /// Moves the runs out of the files that have lost their names to others.
    fn leave_replaced_segments(&self, log: &mut Log) -> Result<()> {
        while let Some(number) = log.replaced() {
            self.leave_segment(log, number)?;
        }
        Ok(())
    }

    /// Empties and deletes a segment without reading its heads.
    fn leave_segment(&self, log: &mut Log, number: u32) -> Result<()> {
        log.finish(number);
        let mut runs = self.state.lock().catalog.runs_in(number).into_iter();
        while runs.len() > 0 {
            let state = self.state.lock();
            let held = runs.by_ref().filter_map(|(head, at)| state.catalog.run_at(&head, at));
            let batch = self.batch(&state, held);
            drop(state);
            self.append(log, batch, true)?;
        }
        cleaning::delete(self, log, number)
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
    fn take_notes(&self, mut state: MutexGuard<'_, State>, log: &mut Log) {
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

    /// Takes a step towards wiping the tenants that are gone. Returns whether more are needed.
    pub(super) fn purge(&self, disk: &mut Disk) -> Result<bool> {
        let Some(gone) = self.state.lock().purge() else { return Ok(false) };
        let is_gone = |owner| gone.covers(owner);
        if self.update(|state| state.catalog.purge(is_gone, RUNS_PER_STEP)) {
            return Ok(true);
        }
        // In this order, because a file that stops arriving may join those to be deleted.
        if self.state.lock().arriving.iter().any(|it| is_gone(it.owner)) {
            return Ok(false);
        }
        let has_strays = self.identify_files(disk);
        let theirs = disk.shelved.extract_if(.., |it| is_gone(it.owner));
        self.state.lock().pending.unused.extend(theirs);
        if !(disk.unclaimed.is_empty()
            || disk.log.awaits_heads(&gone)
            || self.may_get_heads(disk)?)
        {
            self.state.lock().pending.unused.extend(disk.unclaimed.drain(..));
        }
        let Disk { log, unclaimed, .. } = disk;
        if self.delete_files(FILE_BYTES_PER_STEP, 0)? {
            return Ok(true);
        }
        // The heads must name every owner that the catalog knows, or a held run could be wiped.
        self.take_notes(self.state.lock(), log);
        let runs_in = |number| self.state.lock().catalog.runs_in(number);
        let has_scrubbed = log.scrub(&gone, runs_in).or_else(|error| {
            // Records that are being copied must not be moved, and taken for damaged.
            let is_changed = log.look_for_changes();
            let number = log.headless(&gone).filter(|_| !is_changed).ok_or(error)?;
            self.leave_segment(log, number).map(|()| true)
        })?;
        if has_scrubbed || !log.is_whole() {
            return Ok(has_scrubbed);
        }
        let holds_back_files = has_strays && !unclaimed.is_empty() && !log.spares_strays(&gone);
        if holds_back_files && !disk.is_outdated {
            self.ensure_all_open(log)?;
        }
        ensure!(
            !log.is_tainted(&gone) && !holds_back_files,
            "some records or files have no head or tag, and may be another tenant's that are being \
             restored. They are erased once the folder has been left alone for ten to twenty minutes"
        );
        // Segments that were deleted must not come back either.
        self.folder.sync()?;
        self.folder.files.sync_names()?;
        ensure!(
            !self.folder.files.awaited.lock().holds_up_purges(),
            "files that must be erased are away with their folder, and have ten minutes to return"
        );
        if !disk.is_outdated && !log.spares_strays(&gone) && self.take_in_files(disk, &gone)? {
            return Ok(false);
        }
        if self.look_for_returns(disk) || disk.is_outdated {
            return Ok(!disk.is_outdated);
        }
        self.ensure_all_open(&disk.log)?;
        disk.log.note_purged(&gone);
        self.update(|state| state.is_purging = state.gone != gone);
        Ok(false)
    }

    /// Shelves the files whose tags have come since. Returns whether it met one that has bytes and
    /// no tag.
    fn identify_files(&self, Disk { shelved, unclaimed, .. }: &mut Disk) -> bool {
        for at in (0..unclaimed.len()).rev() {
            unclaimed[at] = self.folder.files.identify(unclaimed[at].file.number);
            match unclaimed[at] {
                Unused { owner: Some(_), .. } => shelved.push(unclaimed.swap_remove(at)),
                Unused { file, .. } if file.bytes > 0 => return true,
                _ => {}
            }
        }
        false
    }

    /// Sets aside the files that have been put back. Returns whether the purge must deal with any.
    fn take_in_files(&self, disk: &mut Disk, gone: &Gone) -> Result<bool> {
        let mut is_concerned = false;
        for number in self.unknown_files(&[&disk.shelved, &disk.unclaimed])? {
            // Its head is there already.
            disk.is_outdated |= self.folder.files.awaited.lock().has(number);
            disk.log.renew_doubt();
            let found = self.folder.files.identify(number);
            disk.found_bytes += u64::from(found.file.bytes);
            is_concerned |= found.owner.is_none() || gone.covers(found.owner);
            if found.owner.is_some() { &mut disk.shelved } else { &mut disk.unclaimed }.push(found);
        }
        Ok(is_concerned)
    }

    /// Whether anything has been copied in that the store has not read yet.
    fn may_get_heads(&self, disk: &mut Disk) -> Result<bool> {
        if self.look_for_returns(disk) || disk.is_outdated || disk.log.unopened()?.is_some() {
            return Ok(true);
        }
        disk.is_outdated = !self.unknown_files(&[&disk.shelved, &disk.unclaimed])?.is_empty();
        Ok(disk.is_outdated)
    }

    fn ensure_all_open(&self, log: &Log) -> Result<()> {
        if let Some(number) = log.unopened()? {
            let [records, heads] = self.folder.segment_files(number);
            bail!("{} and {} must both be there, or neither", records.display(), heads.display());
        }
        Ok(())
    }

    /// Takes back what the folder holds.
    pub(super) fn open_disk(&self) -> Result<Disk> {
        migrate::run(&self.folder, self.room)?;
        let Settings { blocks, max_runs, .. } = self.settings;
        let mut restore = Restore::of(Catalog::on_disk(blocks, self.room.per_block, max_runs));
        let found = |head, place| restore.add(head, place);
        let mut log = Log::open(self.folder.clone(), self.room.segment(), found)?;
        self.metrics.damaged_runs.inc_by(log.damaged_segments() as u64);
        restore.skip_ids(jump());
        if !log.is_whole() {
            self.metrics.disk_failures.inc();
        }
        let mut catalog = restore.finish_checking(|run| {
            run.place.is_some_and(|at| log.is_intact(run.run.id, at, run.run_bytes))
        });
        // A disk that takes no more can still be served from.
        let has_overlaps = catalog.found_overlaps();
        let marked = self.folder.create().and_then(|()| self.folder.mark_overlaps(has_overlaps));
        if let Err(error) = marked {
            tracing::warn!(
                "cannot mark the folder's format, so run no earlier release on it: {error}"
            );
        }
        let mut owners: HashMap<_, _> = self.folder.files.awaited.lock().owners().collect();
        let mut unclaimed = self.folder.files.reconcile(&mut catalog)?;
        let removed = catalog.take_removed();
        owners.extend(removed.iter().filter_map(|run| Some((run.file?.number, run.owner))));
        let is_named = |it: &mut Unused| owners.contains_key(&it.file.number);
        let with_owner = |it: Unused| Unused { owner: owners[&it.file.number], ..it };
        let mut shelved: Vec<_> = unclaimed.extract_if(.., is_named).map(with_owner).collect();
        // Otherwise they keep their room, since their parents may be in a segment that was not read.
        if log.is_whole() {
            let places = removed.iter().filter_map(|run| Some((run.place?, run.size)));
            places.for_each(|(place, size)| log.shelve(place, size));
        } else {
            unclaimed.clear();
            shelved.clear();
        }
        let loose = Loose::take(&self.folder);
        // A write that was cut short may have left any tenant's bytes under the file's old tag.
        let own = unclaimed.extract_if(.., |it| loose.has(it.file.number));
        let own: Vec<_> = own.map(|it| Unused { owner: None, ..it }).collect();
        shelved.extend(unclaimed.extract_if(.., |it| it.owner.is_some()));
        // The last go first. A chunk's files have neighbouring numbers, so few chunks are broken.
        shelved.sort_unstable_by_key(|it| it.file.number);
        unclaimed.sort_unstable_by_key(|it| it.file.number);
        let found_bytes =
            bytes_of(&shelved) + bytes_of(&unclaimed) + log.live_bytes() + catalog.file_bytes();
        let cleaner = Cleaner::new(self, &log, catalog.file_bytes())?;
        let _replaced = self.update(|state| {
            catalog.succeed(&state.catalog);
            (state.pending, state.takes_writes) = (Pending::default(), true);
            state.pending.unused.extend(own);
            state.is_purging |= state.gone != <_>::default();
            state.to_sync.start = RunId(0);
            let files = std::mem::replace(&mut state.files, log.files().collect());
            (std::mem::replace(&mut state.catalog, catalog), files)
        });
        self.reopened.notify_one();
        let (cleaning, now, is_outdated) = (Trouble::default(), Instant::now(), false);
        Ok(Disk {
            log,
            cleaner,
            cleaning,
            cleans_from: now,
            checked: now,
            shelved,
            unclaimed,
            found_bytes,
            loose: Loose::default(),
            is_outdated,
        })
    }
}
