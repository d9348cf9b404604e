//! The log on standard error. A thread of its own writes it, so a reader that stalls holds up nothing.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::output::remark;

/// Enough for a line about each node of a large fleet at once.
const WAITING_LINES: usize = 4096;
const LAST_LINES: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(next_help_heading = "Logs")]
pub struct LogArgs {
    /// What to log to standard error: a level, or a list such as warn,quillpath_router=debug
    #[arg(long, global = true, value_name = "FILTER", default_value = "warn,quillpath=info")]
    #[arg(value_parser = log_filter)]
    log: Targets,

    /// How to write each event
    #[arg(long, global = true, value_enum, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// A misspelt level would pass for the name of a module, and silence every other.
fn log_filter(text: &str) -> anyhow::Result<Targets> {
    for word in text.split(',').filter(|word| !word.contains('=')) {
        let is_known = word.starts_with("quillpath") || word.parse::<LevelFilter>().is_ok();
        ensure!(is_known, "the levels are off, error, warn, info, debug and trace");
    }
    Ok(text.parse()?)
}

pub fn start(args: &LogArgs) -> WorkerGuard {
    let dropped = Arc::new(OnceLock::new());
    let sink = Sink { dropped: dropped.clone(), reported: 0 };
    let (queue, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES).finish(sink);
    dropped.get_or_init(|| queue.error_counter());
    let lines = tracing_subscriber::fmt::layer().with_writer(queue);
    let lines = match args.log_format {
        LogFormat::Text => lines.with_ansi(stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(args.log.clone()).init();
    guard
}

/// Writes the lines that are still waiting, and then the error. Either can block, so the process
/// waits for them only briefly.
pub fn finish(guard: WorkerGuard, error: Option<anyhow::Error>) {
    let (written, wait) = mpsc::channel();
    thread::spawn(move || {
        drop(guard);
        if let Some(error) = error {
            remark!("error: {error:#}");
        }
        written.send(())
    });
    wait.recv_timeout(LAST_LINES).ok();
}

struct Sink {
    dropped: Arc<OnceLock<ErrorCounter>>,
    reported: usize,
}

impl Write for Sink {
    /// Each call has a whole event, which may be a library's.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let event = crate::passwords::hide(&String::from_utf8_lossy(bytes));
        stderr().write_all(event.as_bytes()).map(|()| bytes.len())
    }

    /// This is called once the queue is empty, so there is room for one more line.
    fn flush(&mut self) -> io::Result<()> {
        let dropped = self.dropped.get().map_or(0, ErrorCounter::dropped_lines);
        let lines = dropped - std::mem::replace(&mut self.reported, dropped);
        if lines > 0 {
            tracing::warn!(lines, "lines of this log were dropped, because it was read too slowly");
        }
        Ok(())
    }
}
