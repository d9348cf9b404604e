//! A copy, in the router's own folder, of the lines that wait for the log's disk.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use jiff::Timestamp;
use parking_lot::{Condvar, Mutex};
use serde::de::IgnoredAny;
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::Instant;
use tracing::error;

use super::reserve::Reserve;
use super::{INTERVAL, Progress, REMINDER, RequestLog, WRITE_TIME, open};

/// A log that was last written this long before the spool's oldest line has none of its lines.
const MOST_LAG: Duration = Duration::from_secs(60);

/// No two requests have the same line.
type Lines = BTreeSet<Vec<u8>>;

pub struct Spool {
    path: PathBuf,
    work: Mutex<Work>,
    has_work: Condvar,
    /// The file has just the lines that waited at this point.
    kept: watch::Sender<Progress>,
}

#[derive(Default)]
struct Work {
    is_wanted: bool,
    /// Until all that was begun has succeeded.
    since: Option<Instant>,
    is_short_of_room: bool,
}

impl Work {
    fn is_stuck(&self) -> bool {
        self.since.is_some_and(|it| it.elapsed() >= WRITE_TIME)
    }
}

impl Spool {
    pub fn new(data: &Path) -> Self {
        let (work, has_work, kept) = Default::default();
        Self { path: data.join("unlogged.jsonl"), work, has_work, kept }
    }

    fn reserve_path(&self) -> PathBuf {
        self.path.with_extension("reserve")
    }

    pub fn has_room(&self) -> bool {
        let work = self.work.lock();
        !work.is_stuck() && !work.is_short_of_room
    }

    /// Waits until the file has caught up with the `log`, unless this disk fails or hangs too.
    pub async fn reaches(&self, log: Progress) -> bool {
        if self.work.lock().is_stuck() {
            return false;
        }
        self.work.lock().is_wanted = true;
        self.has_work.notify_one();
        let has_caught_up = |it: &Progress| it.added >= log.added && it.offset >= log.offset;
        self.kept.subscribe().wait_for(has_caught_up).await.is_ok()
    }

    /// Gives the `log` what an earlier run left. That can take minutes, so new lines do not wait for it.
    pub fn keep_for(&self, log: &RequestLog) -> ! {
        self.work.lock().since = Some(Instant::now());
        let earlier = self.patiently(|| self.read());
        let reserve = self.patiently(|| Reserve::open(&self.reserve_path()));
        let text = earlier.as_ref().map(joined);
        std::thread::scope(|scope| {
            if let Some(lines) = earlier {
                scope.spawn(|| self.restore(log, lines));
            }
            self.follow(log, text, reserve)
        })
    }

    /// Copies lines while the `log` is in trouble, and drops each copy once it has that line.
    fn follow(&self, log: &RequestLog, mut earlier: Option<Vec<u8>>, mut reserve: Reserve) -> ! {
        // The log's offsets of the lines that belong in the file, and whether it has others too.
        let (mut held, mut is_stale) = (0..0_usize, false);
        // It lags behind their end after a write that failed.
        let mut copied_to = 0_usize;
        // The lines before this offset are in the log, the file or the reserve.
        let mut safe_to = 0_usize;
        loop {
            let is_wanted = std::mem::take(&mut self.work.lock().is_wanted);
            let unwritten = log.unwritten.lock();
            let progress @ Progress { offset, .. } = unwritten.progress();
            let waiting = &unwritten.lines[unwritten.piped..];
            let is_just_restored = earlier.take_if(|_| unwritten.is_restored).is_some();
            is_stale |= is_just_restored || held.start < held.end.min(offset);
            let is_needed = is_wanted || is_just_restored || unwritten.trouble().is_some();
            let copied = copied_to.saturating_sub(offset);
            let end = if is_needed { waiting.len() } else { held.end.saturating_sub(offset) };
            let lines = waiting[if is_stale { 0 } else { copied }..end].to_vec();
            drop(unwritten);
            let is_sound = if is_stale {
                self.replace(&[earlier.as_deref().unwrap_or_default(), &lines].concat()).is_ok()
            } else {
                lines.is_empty() || self.append(&lines).is_ok()
            };
            held = offset..offset + end;
            if is_sound {
                (copied_to, is_stale) = (held.end, false);
            }
            if is_sound && earlier.is_none() {
                reserve.clear();
            }
            let unsafe_bytes = held.end.saturating_sub(safe_to.max(offset));
            let is_safe = is_sound
                || unsafe_bytes == 0
                || reserve.keep(&lines[lines.len() - unsafe_bytes..]).is_ok();
            if is_safe {
                safe_to = held.end;
            }
            if is_needed && is_safe {
                self.kept.send_replace(progress);
            }
            let mut work = self.work.lock();
            work.is_short_of_room = !is_safe || !is_sound && reserve.is_low();
            work.since.take_if(|_| is_safe);
            self.has_work.wait_while_for(&mut work, |it| !it.is_wanted, INTERVAL);
            work.since.get_or_insert_with(Instant::now);
        }
    }

    fn append(&self, lines: &[u8]) -> io::Result<()> {
        // An earlier run may have left half a line.
        open(&self.path)?.write_all(&[b"\n", lines].concat())
    }

    fn replace(&self, lines: &[u8]) -> io::Result<()> {
        if lines.is_empty() {
            return if self.path.try_exists()? { fs::remove_file(&self.path) } else { Ok(()) };
        }
        let next = self.path.with_extension("next");
        let mut file = open(&next)?;
        file.set_len(0)?;
        file.write_all(lines).inspect_err(|_| _ = fs::remove_file(&next))?;
        fs::rename(next, &self.path)
    }

    fn read(&self) -> io::Result<Option<Lines>> {
        let (was_spooled, mut lines) = (self.path.try_exists()?, Lines::new());
        for path in [&self.path, &self.reserve_path()] {
            if path.try_exists()? {
                lines.append(&mut lines_of(path)?.collect::<io::Result<_>>()?);
            }
        }
        lines.retain(|line| serde_json::from_slice::<IgnoredAny>(line).is_ok());
        Ok((was_spooled || !lines.is_empty()).then_some(lines))
    }

    /// Gives the `log` the `lines` that it lacks. A write that hung may have been made after all.
    fn restore(&self, log: &RequestLog, mut lines: Lines) {
        self.patiently(|| {
            if log.path.is_file() { drop_lines_of(&log.path, &mut lines) } else { Ok(()) }
        });
        // These are no longer the router's files, so it does not wait for one that it cannot read.
        for rotated in self.rotations_of(&log.path, &lines).unwrap_or_default() {
            _ = drop_lines_of(&rotated, &mut lines);
        }
        let text = joined(&lines);
        let mut unwritten = log.unwritten.lock();
        unwritten.lines.extend(text);
        unwritten.added += lines.len() as u64;
        unwritten.is_restored = true;
        log.has_lines.notify_one();
    }

    /// The files that the `log` may have been renamed to since it took some of the spool's `lines`.
    fn rotations_of(&self, log: &Path, lines: &Lines) -> Option<Vec<PathBuf>> {
        let copied = self.path.metadata().and_then(|it| it.modified()).ok();
        let oldest = lines.iter().filter_map(|it| time_of(it)).chain(copied).min()?;
        let since = oldest.checked_sub(MOST_LAG)?;
        let log = std::path::absolute(log).ok()?;
        let (name, own) = (log.file_name()?.to_str()?, self.path.file_stem()?.to_str()?);
        let is_rotation = |it: &str| it != name && it.starts_with(name) && !it.starts_with(own);
        let is_recent = |it: Metadata| it.is_file() && it.modified().is_ok_and(|at| at >= since);
        let files = fs::read_dir(log.parent()?).ok()?.flatten().filter(|it| {
            it.file_name().to_str().is_some_and(is_rotation) && it.metadata().is_ok_and(is_recent)
        });
        Some(files.map(|it| it.path()).collect())
    }

    fn patiently<T>(&self, mut read: impl FnMut() -> io::Result<T>) -> T {
        loop {
            match read() {
                Ok(it) => return it,
                Err(error) => {
                    error!("cannot add {} to the request log: {error}", self.path.display())
                }
            }
            std::thread::sleep(REMINDER);
        }
    }
}

/// Moves the lines that wait in a router's `folder` to that of its `heir`. Neither may be running.
pub fn hand_over_lines(folder: &Path, heir: &Path) -> io::Result<()> {
    let (spool, heirs) = (Spool::new(folder), Spool::new(heir));
    let Some(lines) = spool.read()? else { return Ok(()) };
    heirs.append(&joined(&lines))?;
    // If this is cut short and repeated, the heir takes each line only once.
    [&*heirs.path, heir].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
    for path in [&spool.path, &spool.reserve_path()] {
        if path.try_exists()? {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

fn time_of(line: &[u8]) -> Option<SystemTime> {
    let entry: Value = serde_json::from_slice(line).ok()?;
    Some(entry["time"].as_str()?.parse::<Timestamp>().ok()?.into())
}

fn lines_of(path: &Path) -> io::Result<io::Split<BufReader<File>>> {
    Ok(BufReader::new(File::open(path)?).split(b'\n'))
}

fn drop_lines_of(path: &Path, lines: &mut Lines) -> io::Result<()> {
    lines_of(path)?.try_for_each(|line| line.map(|it| _ = lines.remove(it.trim_ascii())))
}

fn joined(lines: &Lines) -> Vec<u8> {
    lines.iter().flat_map(|line| line.iter().chain(b"\n")).copied().collect()
}
