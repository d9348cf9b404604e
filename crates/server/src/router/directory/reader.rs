//! The thread that reads every stream link.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quillpath_core::stream::report_interval;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The least time between a thread's rounds of work on reports.
///
/// Waking a thread costs several times what a report does, and 2,400 nodes send 48,000 reports a
/// second. So a thread that runs out of them naps, and then takes all that have arrived.
#[derive(Default)]
pub struct Pace(Mutex<Duration>);

impl Pace {
    /// A small fleet's reports are taken at once, and the largest's every 3 ms.
    pub fn suit(&self, nodes: usize) {
        *self.0.lock() = (report_interval(nodes) - report_interval(0)) / 15;
    }

    pub fn nap(&self, last_round: &mut Instant) {
        let period = *self.0.lock();
        std::thread::sleep(period.saturating_sub(last_round.elapsed()));
        *last_round = Instant::now();
    }
}

/// Returns the thread's runtime, and a guard whose drop ends it.
pub fn spawn(pace: Arc<Pace>) -> std::io::Result<(Handle, DropGuard)> {
    let last_round = Mutex::new(Instant::now());
    let nap = move || pace.nap(&mut last_round.lock());
    let runtime = Builder::new_current_thread().enable_all().on_thread_park(nap).build()?;
    let (handle, stop) = (runtime.handle().clone(), CancellationToken::new());
    let stopped = stop.clone().cancelled_owned();
    std::thread::Builder::new().name("streams".into()).spawn(move || runtime.block_on(stopped))?;
    Ok((handle, stop.drop_guard()))
}
