//! The request log: one line of JSON for each request, with no prompt and no key.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{sleep, timeout};
use tracing::error;

use crate::state::on_own_thread;

const INTERVAL: Duration = Duration::from_millis(250);
/// A write that takes longer is reported as hanging.
const WRITE_TIME: Duration = Duration::from_secs(1);
/// A failure is reported again this often, for as long as it lasts.
const REMINDER: Duration = Duration::from_secs(5);
/// How long a router that stops waits for its last lines to be written.
const LAST_WRITE_TIME: Duration = Duration::from_secs(3);
/// Five seconds of a busy router's lines. A slow disk may lose lines, and never delays a request.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;

pub struct RequestLog {
    path: PathBuf,
    unwritten: Mutex<Unwritten>,
    /// Held while writing, so that lines stay in order.
    writing: Mutex<()>,
}

#[derive(Default)]
struct Unwritten {
    lines: Vec<u8>,
    /// The size of those that a write has taken.
    taken: usize,
    /// The lines dropped since a write last succeeded.
    dropped: u64,
}

fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().append(true).create(true).mode(0o640).open(path)
}

impl RequestLog {
    pub fn open(path: &Path) -> anyhow::Result<Arc<Self>> {
        open(path).with_context(|| format!("cannot write --request-log {}", path.display()))?;
        Ok(Arc::new(Self { path: path.into(), unwritten: Mutex::default(), writing: ().into() }))
    }

    pub fn add(&self, entry: &impl Serialize) {
        let mut line = Vec::with_capacity(512);
        serde_json::to_writer(&mut line, entry).expect("plain data can be written to memory");
        line.push(b'\n');
        let mut unwritten = self.unwritten.lock();
        if unwritten.taken + unwritten.lines.len() < MAX_UNWRITTEN_BYTES {
            return unwritten.lines.extend_from_slice(&line);
        }
        unwritten.dropped += 1;
        if unwritten.dropped == 1 {
            drop(unwritten);
            self.report("too many lines wait, so new ones are dropped");
        }
    }

    pub async fn keep_writing(self: &Arc<Self>) -> ! {
        loop {
            sleep(INTERVAL).await;
            if self.unwritten.lock().lines.is_empty() {
                continue;
            }
            let (mut flush, mut patience) = (pin!(self.flush()), WRITE_TIME);
            let written = loop {
                match timeout(patience, &mut flush).await {
                    Ok(written) => break written,
                    Err(_) => self.report("a write hangs"),
                }
                patience = REMINDER;
            };
            if let Err(error) = written {
                self.report(&error.to_string());
                sleep(REMINDER).await;
            }
        }
    }

    pub async fn close(self: &Arc<Self>) {
        let written = timeout(LAST_WRITE_TIME, self.flush()).await;
        if let Err(error) = written.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            self.report(&format!("{error}; the router stops, and the lines that wait are lost"));
        }
    }

    fn report(&self, problem: &str) {
        let (waiting_bytes, dropped_lines) = {
            let unwritten = self.unwritten.lock();
            (unwritten.taken + unwritten.lines.len(), unwritten.dropped)
        };
        let path = self.path.display();
        error!(waiting_bytes, dropped_lines, "cannot write --request-log {path}: {problem}");
    }

    /// Lines that cannot be written are kept for the next time.
    async fn flush(self: &Arc<Self>) -> io::Result<()> {
        let log = self.clone();
        on_own_thread(move || log.write()).await?
    }

    fn write(&self) -> io::Result<()> {
        let _writing = self.writing.lock();
        let mut lines = {
            let mut unwritten = self.unwritten.lock();
            unwritten.taken = unwritten.lines.len();
            std::mem::take(&mut unwritten.lines)
        };
        let written = self.append(&mut lines);
        let mut unwritten = self.unwritten.lock();
        unwritten.taken = 0;
        unwritten.lines.splice(..0, lines);
        written?;
        let dropped_lines = std::mem::take(&mut unwritten.dropped);
        drop(unwritten);
        if dropped_lines > 0 {
            error!(dropped_lines, "the request log is written again, but has lost lines");
        }
        Ok(())
    }

    /// Removes from `lines` what it writes. The file is opened each time, so that it can be rotated
    /// by renaming.
    fn append(&self, lines: &mut Vec<u8>) -> io::Result<()> {
        while !lines.is_empty() {
            match open(&self.path)?.write(lines)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => _ = lines.drain(..written),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lines_wait_for_a_file_that_cannot_be_written() {
        let folder = tempfile::tempdir().unwrap();
        let log = RequestLog::open(&folder.path().join("log")).unwrap();
        std::fs::remove_dir_all(&folder).unwrap();
        log.add(&1);
        assert!(log.flush().await.is_err());
        log.add(&2);
        std::fs::create_dir(&folder).unwrap();
        log.flush().await.unwrap();
        assert_eq!(std::fs::read_to_string(&log.path).unwrap(), "1\n2\n");
    }
}
