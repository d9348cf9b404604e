//! A copy, in the router's own folder, of the lines that wait for the log's disk.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use parking_lot::{Condvar, Mutex};
use serde::de::IgnoredAny;
use tokio::sync::watch;
use tokio::time::Instant;
use tracing::error;

use super::{INTERVAL, REMINDER, RequestLog, WRITE_TIME, open};

pub struct Spool {
    path: PathBuf,
    work: Mutex<Work>,
    has_work: Condvar,
    /// So many of the log's lines are either written or here.
    kept: watch::Sender<u64>,
}

#[derive(Default)]
struct Work {
    is_wanted: bool,
    /// Until all that was begun has succeeded.
    since: Option<Instant>,
}

impl Spool {
    pub fn new(data: &Path) -> Self {
        let (work, has_work, kept) = Default::default();
        Self { path: data.join("unlogged.jsonl"), work, has_work, kept }
    }

    /// Waits until the first so many `lines` are safe, unless this disk fails or hangs too.
    pub async fn takes(&self, lines: u64) -> bool {
        if self.work.lock().since.is_some_and(|it| it.elapsed() >= WRITE_TIME) {
            return false;
        }
        self.work.lock().is_wanted = true;
        self.has_work.notify_one();
        self.kept.subscribe().wait_for(|&kept| kept >= lines).await.is_ok()
    }

    /// Copies lines while the `log` is in trouble, and removes the copy once it has them all.
    pub fn keep_for(&self, log: &RequestLog) -> ! {
        self.work.lock().since = Some(Instant::now());
        // The log's offset at which the file ends, if there is one.
        let mut end = self.restore(log);
        loop {
            let is_wanted = std::mem::take(&mut self.work.lock().is_wanted);
            let unwritten = log.unwritten.lock();
            let (offset, added) = (unwritten.offset, unwritten.added);
            let from = end.unwrap_or(0).max(offset);
            let is_needed = is_wanted || unwritten.trouble().is_some();
            let lines = is_needed.then(|| unwritten.lines[from - offset..].to_vec());
            drop(unwritten);
            end.take_if(|end| *end <= offset).inspect(|_| _ = std::fs::remove_file(&self.path));
            let is_sound = lines.filter(|it| !it.is_empty()).is_none_or(|lines| {
                let Ok(mut file) = open(&self.path) else { return false };
                // An earlier write may have left half a line.
                let outcome = file.write_all(&[&b"\n"[..], &lines].concat());
                end = Some(from + if outcome.is_ok() { lines.len() } else { 0 });
                outcome.is_ok()
            });
            if is_needed && is_sound {
                self.kept.send_replace(added);
            }
            let mut work = self.work.lock();
            work.since.take_if(|_| is_sound);
            self.has_work.wait_while_for(&mut work, |it| !it.is_wanted, INTERVAL);
            work.since.get_or_insert_with(Instant::now);
        }
    }

    /// Gives the `log` what an earlier run left, and returns the offset at which that ends.
    fn restore(&self, log: &RequestLog) -> Option<usize> {
        let lines = loop {
            match self.lines_missing_from(&log.path) {
                Ok(lines) => break lines?,
                Err(error) => {
                    error!("cannot add {} to the request log: {error}", self.path.display())
                }
            }
            std::thread::sleep(REMINDER);
        };
        let mut unwritten = log.unwritten.lock();
        for line in lines {
            unwritten.lines.extend(line.into_iter().chain(*b"\n"));
            unwritten.added += 1;
        }
        log.has_lines.notify_one();
        Some(unwritten.offset + unwritten.lines.len())
    }

    /// A write that hung may have been made after all. No two requests have the same line.
    fn lines_missing_from(&self, log: &Path) -> io::Result<Option<BTreeSet<Vec<u8>>>> {
        if !self.path.try_exists()? {
            return Ok(None);
        }
        let lines_of = |path| File::open(path).map(|file| BufReader::new(file).split(b'\n'));
        let mut lines: BTreeSet<_> = lines_of(&*self.path)?.collect::<io::Result<_>>()?;
        lines.retain(|line| serde_json::from_slice::<IgnoredAny>(line).is_ok());
        if log.is_file() {
            for line in lines_of(log)? {
                lines.remove(line?.trim_ascii());
            }
        }
        Ok(Some(lines))
    }
}
