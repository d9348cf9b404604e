//! An open-loop client that checks every answer.
//!
//! [`workload`] and [`measure`] use no sockets or clocks, so the simulator shares them.

mod admin;
mod args;
mod check;
mod client;
pub mod measure;
mod report;
mod request;
mod sender;
mod session;
mod spelling;
mod target;
mod trace;
mod traffic;
pub mod workload;

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};

pub use crate::args::{Args, EXAMPLES};
pub use crate::report::Report;
use crate::report::Run;
pub use crate::request::{Fleet, Request, Segment, mix};
pub use crate::trace::Trace;

/// `quillpath load`. It fails on a wrong answer, and outside a search on a failed request.
pub async fn run(args: Args, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    // Made first, so that a bad path does not cost a whole run.
    let create = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot write {}", path.display()))
    };
    let records = args.records.as_ref().map(create).transpose()?;
    let html = args.report.as_ref().map(create).transpose()?;

    let run = record(args.clone(), stop).await?;
    if let Some(mut file) = records {
        file.write_all(&run.to_bytes()).context("cannot write --records")?;
    }
    let report = Report::of(run);
    let text = if args.json { serde_json::to_string(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    if let Some(mut file) = html {
        file.write_all(report.html()?.as_bytes()).context("cannot write --report")?;
    }
    ensure!(report.wrong == 0, "{} answers were wrong", report.wrong);
    ensure!(args.search || report.failures.is_empty(), "some requests failed");
    Ok(())
}

/// Runs the traffic that `args` describe and reports on it, unless `stop` comes first.
pub async fn report(args: Args, stop: impl Future<Output = ()>) -> anyhow::Result<Report> {
    record(args, stop).await.map(Report::of)
}

async fn record(args: Args, stop: impl Future<Output = ()>) -> anyhow::Result<Run> {
    if !args.merge.is_empty() {
        return Run::merge(&args.merge);
    }
    let interrupted = Arc::new(AtomicBool::new(false));
    let (runtime, flag) = (tokio::runtime::Handle::current(), interrupted.clone());
    let mut session = tokio::task::spawn_blocking(move || session::drive(&args, runtime, &flag));
    tokio::select! {
        run = &mut session => return run?,
        () = stop => interrupted.store(true, Relaxed),
    }
    // It still has to set the workers back to their own speed.
    session.await?
}
