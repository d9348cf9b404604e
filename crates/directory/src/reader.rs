//! The thread that reads every stream link.

use std::sync::Arc;

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::pace::Pace;

/// Returns the thread's runtime, and a guard whose drop ends it.
pub fn spawn(pace: Arc<Pace>) -> std::io::Result<(Handle, DropGuard)> {
    let nap = move || pace.nap();
    let runtime = Builder::new_current_thread().enable_all().on_thread_park(nap).build()?;
    let (handle, stop) = (runtime.handle().clone(), CancellationToken::new());
    let stopped = stop.clone().cancelled_owned();
    std::thread::Builder::new().name("streams".into()).spawn(move || runtime.block_on(stopped))?;
    Ok((handle, stop.drop_guard()))
}
