//! Keeping the log within its room on the disk.
//!
//! Two rules do it. The runs that are held may fill four fifths of the room, and past that each new
//! one evicts as much as it takes. And when the files outgrow the room, the runs of the emptiest
//! segment move and it is deleted. So blocks go only for newer ones, never for the sake of a segment
//! or of another program.

use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashMap;
use quillpath_catalog::{Head, Place};

use super::log::{Log, Usage};
use super::shard::Shard;
use super::writer::RUNS_PER_STEP;

/// Emptying a fuller segment costs more than four times the room that it gains.
const MOSTLY_HELD: f64 = 0.8;
/// Each start begins a segment, so small ones are merged when there are this many too many.
const EXTRA_SEGMENTS: u64 = 256;
/// A segment that could not be emptied or deleted is passed over for this long.
const SET_ASIDE: Duration = Duration::from_secs(3);

struct Move {
    segment: u32,
    /// The runs that have not been tried, last first.
    runs: Vec<(Head, Place)>,
    /// They are those that the catalog lists. The heads are quicker to read, but may be damaged.
    is_last_pass: bool,
    /// The bytes that are on disk twice until the segment goes.
    copied: u64,
}

pub(super) struct Cleaner {
    moving: Option<Move>,
    set_aside: HashMap<u32, Instant>,
    /// What the held runs may take. It rises with them while there is room, and stays when room
    /// shrinks, be it by another size or profile, or because others fill the disk.
    level: u64,
    /// The size of the files up to which writes do not wait for cleaning.
    bound: u64,
}

impl Cleaner {
    pub fn new(shard: &Shard, log: &Log, file_bytes: u64) -> Result<Self> {
        let percent =
            (log.bytes() + file_bytes + shard.folder.free()?.bytes) * 100 / shard.room.total();
        if percent < 100 {
            tracing::warn!("the free disk is enough for only {percent}% of the store's size");
        }
        let (level, bound) = (log.live_bytes(), log.bytes() + shard.room.batch() as u64);
        Ok(Self { moving: None, set_aside: HashMap::default(), level, bound })
    }

    /// The size of the files past which segments are emptied.
    fn allowance(&self, shard: &Shard, log: &Log) -> u64 {
        let room = shard.room.log_beside(shard.state.lock().catalog.file_bytes());
        room.max((log.live_bytes().min(self.level) as f64 / MOSTLY_HELD) as u64)
    }

    /// Whether the log may grow. If it is far beyond its allowance, it only has to be shrinking.
    pub fn has_room(&mut self, shard: &Shard, log: &Log) -> bool {
        let bytes = log.bytes().saturating_sub(self.moving.as_ref().map_or(0, |it| it.copied));
        let least = self.allowance(shard, log) + shard.room.segment() / 2;
        self.bound = self.bound.min(bytes + shard.room.spare()).max(least);
        bytes <= self.bound
    }

    /// Evicts as much as the latest writes took beyond the room. Returns whether it evicted any.
    pub fn make_way(&mut self, shard: &Shard, log: &Log, free: u64) -> bool {
        let (room, live, mut state) = (shard.room, log.live_bytes(), shard.state.lock());
        let on_disk = |free: u64| free.saturating_add(log.bytes()).saturating_sub(room.spare());
        let allowed = room.log_beside(state.catalog.file_bytes());
        let most = |free| (allowed.min(on_disk(free)) as f64 * MOSTLY_HELD) as u64;
        if free < room.spare() {
            // Others have taken what the runs once had. The slack is for evictions' rounding.
            self.level = self.level.min(live + room.batch() as u64);
        }
        self.level = self.level.max(live.min(most(free)));
        let taken = live + state.pending.disk() + room.batch() as u64;
        state.room_for_copies = self.level.max(most(free)).saturating_sub(taken);
        if live <= self.level {
            return false;
        }
        let unused = state.pending.unused.iter().map(|it| u64::from(it.file.bytes));
        let free = unused.fold(free, u64::saturating_add);
        drop(state);
        let mut excess = live.saturating_sub(self.level.max(most(free)));
        if excess > 0 && on_disk(free) < allowed {
            shard.note_shortage("space");
        }
        let mut evict = |state: &mut _| {
            let freed = if excess > 0 { shard.evict_one(state) } else { 0 };
            excess = excess.saturating_sub(freed);
            freed > 0
        };
        shard.update(|state| (0..RUNS_PER_STEP).take_while(|_| evict(state)).count() > 0)
    }

    /// Takes a step towards smaller files. Returns false if none is needed, or none can be taken.
    /// `is_pressing` says that writes wait for it.
    pub fn step(
        &mut self,
        shard: &Shard,
        log: &mut Log,
        free: u64,
        is_pressing: bool,
    ) -> Result<bool> {
        self.set_aside.retain(|_, since| since.elapsed() < SET_ASIDE);
        let moving = self.moving.as_ref().map(|it| it.segment);
        let is_idle = |it: &Usage| Some(it.number) != moving && !self.is_set_aside(it);
        // A repair may make the rest usable, so only a lack of room deletes it.
        // The last segment stays too, to show that a copy of the folder is complete.
        let last = log.usage().last().map(|it| it.number);
        let is_unused = |it: &Usage| it.live == 0 && !it.has_unusable && Some(it.number) != last;
        let empty = log.usage().filter(is_idle).find(is_unused);
        let (number, outcome) = if let Some(empty) = empty {
            (empty.number, delete(shard, log, empty.number))
        } else if let Some(moving) = self.moving.take() {
            (moving.segment, self.advance(moving, shard, log))
        } else {
            let Some(segment) = self.choose(shard, log, free, is_pressing) else {
                return Ok(false);
            };
            log.finish(segment);
            let runs = log.runs_of(segment).unwrap_or_default().into_iter().rev().collect();
            self.moving = Some(Move { segment, runs, is_last_pass: false, copied: 0 });
            return Ok(true);
        };
        outcome.inspect_err(|_| _ = self.set_aside.insert(number, Instant::now())).map(|()| true)
    }

    fn is_set_aside(&self, segment: &Usage) -> bool {
        self.set_aside.contains_key(&segment.number)
    }

    /// The segment to empty next. Each choice makes the files smaller or fewer, so cleaning ends.
    fn choose(&self, shard: &Shard, log: &Log, free: u64, is_pressing: bool) -> Option<u32> {
        let (room, bytes) = (shard.room, log.bytes());
        let movable = log.usage().filter(|it| it.live <= free && !self.is_set_aside(it));
        let order = |it: &Usage| it.held.to_bits();
        let emptiest = |limit: f64| {
            movable.clone().filter(|it| it.has_dead && it.held < limit).min_by_key(order)
        };
        let is_short = bytes > self.allowance(shard, log) || free < room.spare();
        let is_scattered =
            log.is_whole() && log.len() as u64 > bytes / room.segment() + EXTRA_SEGMENTS;
        // The open segment would only be replaced by its copy.
        let closed = movable.clone().filter(|it| !it.is_open && it.live < room.segment() / 2);
        (is_short.then(|| emptiest(MOSTLY_HELD)).flatten())
            .or_else(|| is_pressing.then(|| emptiest(1.0))?)
            .or_else(|| is_scattered.then(|| closed.min_by_key(|it| (it.has_unusable, it.live)))?)
            .map(|it| it.number)
    }

    /// Moves a batch of runs, or deletes their segment once it has none that is held. After an error
    /// the move is given up.
    fn advance(&mut self, mut moving: Move, shard: &Shard, log: &mut Log) -> Result<()> {
        if log.is_empty(moving.segment) {
            return delete(shard, log, moving.segment);
        }
        if moving.runs.is_empty() {
            moving.runs = shard.state.lock().catalog.runs_in(moving.segment);
            if moving.runs.is_empty() {
                return delete(shard, log, moving.segment);
            }
            if std::mem::replace(&mut moving.is_last_pass, true) {
                // These cannot be read. In time they can, or count as damaged.
                self.set_aside.insert(moving.segment, Instant::now());
                return Ok(());
            }
        }
        let (state, mut unseen) = (shard.state.lock(), moving.runs.iter().rev());
        let next = unseen.by_ref().take(RUNS_PER_STEP);
        let batch =
            shard.batch(&state, next.filter_map(|(head, at)| state.catalog.run_at(head, *at)));
        drop(state);
        moving.copied += shard.append(log, batch, true)?;
        moving.runs.truncate(unseen.len());
        self.moving = Some(moving);
        Ok(())
    }
}

pub(super) fn delete(shard: &Shard, log: &mut Log, number: u32) -> Result<()> {
    let purge = shard.state.lock().purge();
    log.delete(number, purge.as_ref())?;
    let file = shard.state.lock().files.remove(&number);
    // Closing a deleted file frees its blocks, which is too slow to do under the lock.
    drop(file);
    Ok(())
}
