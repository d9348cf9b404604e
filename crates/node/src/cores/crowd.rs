//! The threads for a large fleet's job links.
//!
//! Each of thousands of links brings a few tokens at a time, and waking a thread for them costs
//! several times what reading them does. So a few threads have all those links, and nap between
//! their looks at them.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use tokio::runtime::{Builder, Handle};

/// The nap grows by this for every 240 nodes, up to 2,400. A first token waits about one nap.
const NAP_STEP: Duration = Duration::from_micros(70);
const CORES_A_THREAD: usize = 8;

static STEPS: AtomicU32 = AtomicU32::new(0);

/// Call when the number of nodes may have changed.
pub fn suit(nodes: usize) {
    STEPS.store((nodes / 240).min(10) as u32, Relaxed);
}

/// The runtime for a new link. A small fleet's are served at once, beside the clients.
pub(crate) fn for_link() -> Option<Handle> {
    static THREADS: LazyLock<Vec<Handle>> = LazyLock::new(|| {
        (0..=super::all().len() / CORES_A_THREAD).map_while(|_| start().ok()).collect()
    });
    let is_large = STEPS.load(Relaxed) > 0;
    is_large.then(|| fastrand::choice(&*THREADS).cloned()).flatten().or_else(super::next)
}

fn start() -> io::Result<Handle> {
    let nap = || thread::sleep(NAP_STEP * STEPS.load(Relaxed));
    let runtime = Builder::new_current_thread().enable_all().on_thread_park(nap).build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    thread::Builder::new().name("links".into()).spawn(run)?;
    Ok(handle)
}
