//! Noticing that an engine's process has ended, even if something else holds its port.

use std::time::Duration;

use quillpath_engine::SaltCheck;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use crate::timing::INTERVAL;
use crate::watch::Watch;

/// Each connection is kept for twice the renewal. Most servers let one say nothing for 5 s or more,
/// so it begins at the second of these, and is halved for a server that does not.
const RENEWALS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(1500)];

impl Watch {
    /// Keeps connections open that overlap in time, and sends nothing on them.
    pub(super) async fn watch_process(&self) {
        let address = self.engine.target.address();
        // Each connection takes one of llama.cpp's threads.
        let is_needed = || self.facts().isolation.check() != SaltCheck::Ignored;
        let mut renewal = RENEWALS[1];
        loop {
            let began = Instant::now();
            // If it cannot be reached, the health checks say so.
            if is_needed()
                && let Ok(mut older) = TcpStream::connect(&address).await
            {
                while is_needed()
                    && let Some(newer) = self.outlast(older, &address, renewal).await
                {
                    older = newer;
                }
                if is_needed() {
                    self.doubt_trial();
                }
                // No connection has lasted for its whole time.
                if began.elapsed() < 3 * renewal {
                    renewal = RENEWALS[0].max(renewal / 2);
                }
            }
            // Whatever holds a dead engine's port may close every connection at once.
            if self.state.lock().pulse.declines() {
                renewal = RENEWALS[1];
            }
            sleep(INTERVAL).await;
        }
    }

    /// Returns the connection's successor, unless the engine has closed either.
    async fn outlast(
        &self,
        mut older: TcpStream,
        address: &str,
        renewal: Duration,
    ) -> Option<TcpStream> {
        let renew = async {
            let mut newer = TcpStream::connect(address).await.ok()?;
            let wait = async {
                sleep(renewal).await;
                // More would fill the backlog of an engine that is frozen.
                _ = self.is_up.subscribe().wait_for(|is_up| *is_up).await;
            };
            tokio::select! {
                biased;
                _ = newer.read_u8() => None,
                () = wait => Some(newer),
            }
        };
        tokio::select! {
            biased;
            _ = older.read_u8() => None,
            newer = renew => newer,
        }
    }
}
