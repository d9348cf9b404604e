//! The request log: one line of JSON for each request, with no prompt and no key.

use std::convert::Infallible;
use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use serde::Serialize;

const INTERVAL: Duration = Duration::from_millis(250);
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
        match unwritten.lines.len() < MAX_UNWRITTEN_BYTES {
            true => unwritten.lines.extend_from_slice(&line),
            false => unwritten.dropped += 1,
        }
    }

    pub async fn keep_writing(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(INTERVAL).await;
            if !self.flush().await {
                tokio::time::sleep(20 * INTERVAL).await;
            }
        }
    }

    /// Lines that cannot be written are kept for the next time.
    pub async fn flush(self: &Arc<Self>) -> bool {
        let log = self.clone();
        tokio::task::spawn_blocking(move || log.write()).await.unwrap_or(false)
    }

    fn write(&self) -> bool {
        let _writing = self.writing.lock();
        let Unwritten { mut lines, dropped } = std::mem::take(&mut *self.unwritten.lock());
        if dropped > 0 {
            tracing::error!(dropped, "the request log cannot keep up, and has lost lines");
        }
        let Err(error) = self.append(&mut lines) else { return true };
        tracing::error!(%error, "cannot write --request-log {}", self.path.display());
        let mut unwritten = self.unwritten.lock();
        lines.append(&mut unwritten.lines);
        unwritten.lines = lines;
        false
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
        assert!(!log.flush().await);
        log.add(&2);
        std::fs::create_dir(&folder).unwrap();
        assert!(log.flush().await);
        assert_eq!(std::fs::read_to_string(&log.path).unwrap(), "1\n2\n");
    }
}
