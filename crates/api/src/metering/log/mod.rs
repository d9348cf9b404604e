//! The request log: one line of JSON for each request, with no prompt and no key.

mod reserve;
mod spool;

use std::fs::{File, OpenOptions};
use std::io::{self, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{OFlags, fcntl_setfl};
use serde::Serialize;
use serde::de::IgnoredAny;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::error;

use self::spool::Spool;
pub use self::spool::hand_over_lines;

/// How often a write that has failed is tried again, and trouble is looked for.
const INTERVAL: Duration = Duration::from_millis(250);
/// A write that takes longer hangs, and no answer waits for it.
const WRITE_TIME: Duration = Duration::from_secs(1);
/// A failure is reported again this often, for as long as it lasts.
const REMINDER: Duration = Duration::from_secs(5);
/// How long a router that stops waits for its last lines to be written.
const LAST_WRITE_TIME: Duration = Duration::from_secs(3);
/// Five seconds of a busy router's lines. Past this, the router takes no new request.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
const LONGEST_LINE: u64 = 1 << 20;
/// A pipe takes a write of up to this size whole, or not at all.
const PIPE_BUF: usize = 4096;

/// A thread of its own writes all the lines that have come since its last write.
pub struct RequestLog {
    path: PathBuf,
    unwritten: Mutex<Unwritten>,
    has_lines: Condvar,
    /// How many lines have been written.
    written: watch::Sender<u64>,
    spool: Option<Spool>,
}

#[derive(Default)]
struct Unwritten {
    lines: Vec<u8>,
    /// The size of all that were written before them.
    offset: usize,
    /// So many of their bytes are in a pipe already, though the write goes on.
    piped: usize,
    /// Those that an earlier run left have been added.
    is_restored: bool,
    /// The rest are left to the next run.
    is_closed: bool,
    /// How many lines have been added, written or not.
    added: u64,
    /// The lines dropped since a write last succeeded.
    dropped: u64,
    writing_since: Option<Instant>,
    /// Of the last write.
    failure: Option<String>,
}

/// How many lines a log has been given, and how many bytes it has written.
#[derive(Clone, Copy, Default)]
struct Progress {
    added: u64,
    offset: usize,
}

impl Unwritten {
    fn progress(&self) -> Progress {
        Progress { added: self.added, offset: self.offset + self.piped }
    }

    fn is_full(&self) -> bool {
        self.lines.len() >= MAX_UNWRITTEN_BYTES
    }

    fn trouble(&self) -> Option<String> {
        let hangs = self.writing_since.is_some_and(|since| since.elapsed() >= WRITE_TIME);
        if hangs { Some("a write hangs".into()) } else { self.failure.clone() }
    }
}

fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().append(true).create(true).mode(0o640).open(path)
}

impl RequestLog {
    /// `data` is the router's own folder.
    pub fn open(path: &Path, data: Option<&Path>) -> anyhow::Result<Arc<Self>> {
        open(path).with_context(|| format!("cannot write --request-log {}", path.display()))?;
        let (unwritten, has_lines, written) = Default::default();
        let spool = data.map(Spool::new);
        let log = Arc::new(Self { path: path.into(), unwritten, has_lines, written, spool });
        let writer = log.clone();
        std::thread::Builder::new().name("request-log".into()).spawn(move || writer.write())?;
        let keeper = log.clone();
        let keep = move || {
            if let Some(spool) = &keeper.spool {
                spool.keep_for(&keeper)
            }
        };
        std::thread::Builder::new().name("request-spool".into()).spawn(keep)?;
        Ok(log)
    }

    /// Whether a new request's line could be kept, in memory and through the end of this process.
    pub fn has_room(&self) -> bool {
        let (is_full, is_in_trouble) = {
            let unwritten = self.unwritten.lock();
            (unwritten.is_full(), unwritten.trouble().is_some())
        };
        !is_full && (!is_in_trouble || self.spool.as_ref().is_some_and(Spool::has_room))
    }

    /// A full log drops a line unless it `has_work` to bill. Those are of requests that
    /// it had let in, which bounds them.
    pub fn add(&self, entry: &impl Serialize, has_work: bool) {
        let mut line = Vec::with_capacity(512);
        serde_json::to_writer(&mut line, entry).expect("plain data can be written to memory");
        line.push(b'\n');
        let mut unwritten = self.unwritten.lock();
        if has_work || !unwritten.is_full() {
            unwritten.lines.extend_from_slice(&line);
            unwritten.added += 1;
            self.has_lines.notify_one();
            return;
        }
        unwritten.dropped += 1;
        if unwritten.dropped == 1 {
            drop(unwritten);
            self.report("too many lines wait, so new requests are refused, and get no line");
        }
    }

    /// Waits until the lines so far would outlast this process, unless the spool's disk fails too.
    pub async fn flush(&self) {
        let is_sound = self.unwritten.lock().trouble().is_none();
        if !(is_sound && self.is_written_within(WRITE_TIME).await) {
            self.is_spooled_within(INTERVAL).await;
        }
    }

    async fn is_spooled_within(&self, time: Duration) -> bool {
        let Some(spool) = &self.spool else { return false };
        let progress = self.unwritten.lock().progress();
        timeout(time, spool.reaches(progress)).await == Ok(true)
    }

    async fn is_written_within(&self, time: Duration) -> bool {
        let (added, mut written) = (self.unwritten.lock().added, self.written.subscribe());
        timeout(time, written.wait_for(|&written| written >= added)).await.is_ok()
    }

    /// Reports writes that fail or hang.
    pub async fn watch(&self) -> ! {
        loop {
            let trouble = self.unwritten.lock().trouble();
            trouble.iter().for_each(|problem| self.report(problem));
            sleep(if trouble.is_some() { REMINDER } else { INTERVAL }).await;
        }
    }

    pub async fn close(&self) {
        let is_written = self.is_written_within(LAST_WRITE_TIME).await;
        self.unwritten.lock().is_closed = !is_written;
        // The spool must also drop the lines that have just been written.
        let is_spooled = self.is_spooled_within(WRITE_TIME).await;
        if !is_written {
            let problem = self.unwritten.lock().trouble().unwrap_or("the disk is slow".into());
            let fate = if is_spooled { "kept for its next start" } else { "lost" };
            self.report(&format!(
                "{problem}; the router stops, and the lines that wait are {fate}"
            ));
        }
    }

    fn report(&self, problem: &str) {
        let (waiting_bytes, dropped_lines) = {
            let unwritten = self.unwritten.lock();
            (unwritten.lines.len(), unwritten.dropped)
        };
        let path = self.path.display();
        error!(waiting_bytes, dropped_lines, "cannot write --request-log {path}: {problem}");
    }

    /// Lines that cannot be written are kept for the next time.
    fn write(&self) -> ! {
        loop {
            let mut unwritten = self.unwritten.lock();
            self.has_lines.wait_while(&mut unwritten, |it| it.lines.is_empty() || it.is_closed);
            let (mut lines, added) = (unwritten.lines.clone(), unwritten.added);
            let taken = lines.len();
            unwritten.writing_since = Some(Instant::now());
            let outcome = MutexGuard::unlocked(&mut unwritten, || self.append(&mut lines));
            let written = taken - lines.len();
            if written > 0 {
                unwritten.lines = unwritten.lines.split_off(written);
                unwritten.offset += written;
            }
            (unwritten.writing_since, unwritten.piped) = (None, 0);
            unwritten.failure = outcome.as_ref().err().map(io::Error::to_string);
            if written < taken {
                drop(unwritten);
                std::thread::sleep(INTERVAL);
                continue;
            }
            let dropped_lines = std::mem::take(&mut unwritten.dropped);
            drop(unwritten);
            self.written.send_replace(added);
            if dropped_lines > 0 {
                error!(
                    dropped_lines,
                    "the request log is written again, but lacks the lines of refused requests"
                );
            }
        }
    }

    /// Removes from `lines` those that it writes whole. The file is opened each time, so that it can
    /// be rotated by renaming.
    fn append(&self, lines: &mut Vec<u8>) -> io::Result<()> {
        let mut file = open(&self.path)?;
        if !file.metadata()?.is_file() {
            let outcome = self.feed(&mut file, lines);
            lines.drain(..self.unwritten.lock().piped);
            return outcome;
        }
        let written = file.write(lines)?;
        if written == lines.len() {
            // The lines are in the file whatever comes of this, and must not be written twice.
            _ = mend_seam(&mut file, lines);
            lines.clear();
            return Ok(());
        }
        let whole = lines[..written].iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        lines.drain(..whole);
        if written > whole {
            take_back(&mut file, written - whole)?;
        }
        Err(io::ErrorKind::StorageFull.into())
    }

    /// Writes a few lines at a time, so that it is known which ones a `pipe` that hangs has taken.
    fn feed(&self, pipe: &mut File, mut lines: &[u8]) -> io::Result<()> {
        while !lines.is_empty() && !self.unwritten.lock().is_closed {
            let mut size = 0;
            for line in lines.split_inclusive(|&byte| byte == b'\n') {
                if size > 0 && size + line.len() > PIPE_BUF {
                    break;
                }
                size += line.len();
            }
            pipe.write_all(&lines[..size])?;
            self.unwritten.lock().piped += size;
            lines = &lines[size..];
        }
        Ok(())
    }
}

/// A kill can cut a write short, and the `lines` just written then continue half a line. That is
/// looked for afterwards, since until then another router may be in the middle of its write.
fn mend_seam(file: &mut File, lines: &[u8]) -> io::Result<()> {
    let start = file.stream_position()? - lines.len() as u64;
    let before = line_before(&File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?, start)?;
    let text = before.trim_ascii_start();
    if text.is_empty() {
        return Ok(());
    }
    if text.starts_with(b"{") && serde_json::from_slice::<IgnoredAny>(text).is_err() {
        return blank(file, start - before.len() as u64, before.len());
    }
    // It lacks only its end, for which the first line makes room.
    let first = lines.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
    file.write_all(first)?;
    blank(file, start + 1, first.len() - 1)
}

/// What lies between `end` and the last line end before it, up to the length of any line.
fn line_before(file: &File, end: u64) -> io::Result<Vec<u8>> {
    let last = |count: u64| {
        let mut bytes = vec![0; count.min(end) as usize];
        file.read_exact_at(&mut bytes, end - count.min(end)).map(|()| bytes)
    };
    let bytes = if last(1)? == b"\n" { Vec::new() } else { last(LONGEST_LINE)? };
    Ok(bytes.rsplit(|&byte| byte == b'\n').next().unwrap_or_default().to_vec())
}

/// Blanks the part of a line that was just written. Cutting the file could take another router's
/// lines too, so that is only for a disk that has no room even to overwrite.
fn take_back(file: &mut File, bytes: usize) -> io::Result<()> {
    let start = file.stream_position()? - bytes as u64;
    blank(file, start, bytes).or_else(|_| file.set_len(start))
}

/// Turns `bytes` from `start` on into spaces at the end of the line before them.
fn blank(file: &File, start: u64, bytes: usize) -> io::Result<()> {
    fcntl_setfl(file, OFlags::empty())?;
    let padding = " ".repeat(bytes);
    match start.checked_sub(1) {
        Some(line_end) => file.write_all_at((padding + "\n").as_bytes(), line_end),
        None => file.write_all_at(padding.as_bytes(), 0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lines_wait_for_a_file_that_cannot_be_written() {
        let folder = tempfile::tempdir().unwrap();
        let log = RequestLog::open(&folder.path().join("log"), None).unwrap();
        std::fs::remove_dir_all(&folder).unwrap();
        log.add(&1, true);
        assert!(!log.is_written_within(INTERVAL).await);
        log.add(&2, true);
        std::fs::create_dir(&folder).unwrap();
        assert!(log.is_written_within(Duration::from_secs(60)).await);
        assert_eq!(std::fs::read_to_string(&log.path).unwrap(), "1\n2\n");
    }
}
