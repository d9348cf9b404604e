//! The threads that hold the connections.
//!
//! Waking a thread costs more than reading a batch of tokens. So a connection stays on one thread,
//! and a step uses no more threads than its traffic needs.

use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::client::Pool;

/// A thread with so many open requests naps before it looks for more to read, and so reads many
/// at each wake-up. The nap is part of the waits and ages that are measured.
const CROWDED: usize = 250;
const NAP: Duration = Duration::from_micros(500);

pub struct Crew {
    streams_a_connection: Option<usize>,
    members: Vec<(Handle, Arc<Pool>, DropGuard)>,
    working: usize,
    spawned: usize,
}

impl Crew {
    pub fn new(streams_a_connection: Option<usize>) -> Self {
        Self { streams_a_connection, members: Vec::new(), working: 0, spawned: 0 }
    }

    /// Shares what is spawned from now on among so many threads, up to one for each core.
    pub fn employ(&mut self, threads: usize) -> std::io::Result<()> {
        self.working = threads.clamp(1, thread::available_parallelism().map_or(1, NonZero::get));
        while self.members.len() < self.working {
            let pool = Arc::new(Pool::new(self.streams_a_connection));
            let users = Arc::downgrade(&pool);
            let nap = move || {
                if users.strong_count() > CROWDED {
                    thread::sleep(NAP);
                }
            };
            let runtime = Builder::new_current_thread().enable_all().on_thread_park(nap).build()?;
            let (handle, end) = (runtime.handle().clone(), CancellationToken::new());
            let ended = end.clone().cancelled_owned();
            thread::Builder::new().name("sender".into()).spawn(move || runtime.block_on(ended))?;
            self.members.push((handle, pool, end.drop_guard()));
        }
        Ok(())
    }

    /// Drops all that was spawned.
    pub fn dismiss(&mut self) {
        self.members.clear();
    }

    pub fn spawn<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        task: impl FnOnce(Arc<Pool>) -> F,
    ) {
        self.spawned += 1;
        let (runtime, pool, _) = &self.members[self.spawned % self.working];
        runtime.spawn(task(pool.clone()));
    }
}
