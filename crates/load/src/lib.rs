//! An open-loop client that checks every answer.
//!
//! [`workload`] and [`measure`] use no sockets or clocks, so the simulator shares them.

mod admin;
mod args;
mod check;
mod client;
mod conversations;
mod crew;
mod engines;
pub mod measure;
mod notice;
mod report;
mod request;
mod sender;
mod session;
mod spelling;
mod start_times;
mod target;
mod trace;
mod traffic;
pub mod workload;
mod zones;

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};

pub use crate::admin::{AdminClient, Declined};
pub use crate::args::{Args, EXAMPLES, positive};
pub use crate::notice::with_notice;
use crate::report::Run;
pub use crate::report::{Report, printable};
pub use crate::request::{Fleet, Request, Segment, mix, tenant_number};
use crate::sender::Interrupted;
pub use crate::trace::Trace;

/// `quillpath load`. It fails on a wrong answer, and outside a search on a failed request.
///
/// A first `stop` ends the traffic and reports on it. A second ends the check of its answers.
pub async fn run(args: Args, stop: impl AsyncFnMut()) -> anyhow::Result<()> {
    let cannot_write = |path: &Path| format!("cannot write {}", path.display());
    for path in args.records.iter().chain(&args.report) {
        try_writing(path).with_context(|| cannot_write(path))?;
    }

    let run = record(args.clone(), stop).await?;
    if let Some(path) = &args.records {
        fs::write(path, run.to_bytes()).with_context(|| cannot_write(path))?;
    }
    let (was_interrupted, report) = (run.was_interrupted, Report::of(run));
    if let Some(path) = &args.report {
        fs::write(path, report.html()?).with_context(|| cannot_write(path))?;
    }
    let text = if args.json { serde_json::to_string(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    ensure!(report.wrong == 0, "{} answers were wrong", report.wrong);
    ensure!(!was_interrupted, Interrupted);
    ensure!(args.search || report.failures.is_empty(), "some requests failed");
    Ok(())
}

/// Finds a bad path before it costs a whole run, and leaves things as they were in case that fails.
fn try_writing(path: &Path) -> std::io::Result<()> {
    match File::create_new(path) {
        Ok(_) => fs::remove_file(path),
        Err(_) => File::options().create(true).append(true).open(path).map(drop),
    }
}

/// Runs the traffic that `args` describe and reports on it, unless `stop` comes first.
pub async fn report(args: Args, stop: impl AsyncFnMut()) -> anyhow::Result<Report> {
    let run = record(args, stop).await?;
    ensure!(!run.was_interrupted, Interrupted);
    Ok(Report::of(run))
}

async fn record(args: Args, mut stop: impl AsyncFnMut()) -> anyhow::Result<Run> {
    if !args.merge.is_empty() {
        return Run::merge(&args.merge);
    }
    let interrupted = Arc::new(AtomicBool::new(false));
    let (runtime, flag) = (tokio::runtime::Handle::current(), interrupted.clone());
    let mut session = tokio::task::spawn_blocking(move || session::drive(&args, runtime, &flag));
    loop {
        tokio::select! {
            run = &mut session => return run?,
            // It still has to set the workers back to their own speed.
            () = stop() => interrupted.store(true, Relaxed),
        }
    }
}
