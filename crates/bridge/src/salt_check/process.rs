//! Ties a pass to the process that earned it, since a proxy may swap engines with no other sign.

use anyhow::Context;
use quillpath_core::{Namespace, Time};
use quillpath_engine::SaltCheck;
use quillpath_node::clock::now;
use tokio::time::timeout;

use super::counters::total;
use crate::Bridge;
use crate::health::CALL_TIMEOUT;

/// Locked during a reading, so that all who wait for that share the next.
pub type Process = tokio::sync::Mutex<Reading>;

#[derive(Default)]
pub struct Reading {
    asked: Time,
    /// When the process began, if it says.
    began: Option<f64>,
    /// Whose prompt was the last to be let through. Another of theirs can hit no stranger's.
    last: Option<Namespace>,
}

impl Bridge {
    /// Call before the trial of a new process.
    pub(super) async fn identify_process(&self) -> anyhow::Result<()> {
        let began = self.read_start().await?;
        self.process.lock().await.began = began;
        Ok(())
    }

    /// Ends the pass if another process has the address. Call just before a prompt is admitted.
    pub(crate) async fn confirm_process(&self, namespace: &Namespace) -> anyhow::Result<()> {
        let (due, mut reading) = (now(), self.process.lock().await);
        let has_pass = self.state.lock().isolation.check() == SaltCheck::Honoured;
        if reading.began.is_none() || reading.last.as_ref() == Some(namespace) {
            return Ok(());
        }
        if has_pass && reading.asked <= due {
            let asked = now();
            if self.read_start().await? != reading.began {
                self.doubt_trial();
            }
            reading.asked = asked;
        }
        reading.last = Some(namespace.clone());
        Ok(())
    }

    async fn read_start(&self) -> anyhow::Result<Option<f64>> {
        let page = timeout(CALL_TIMEOUT, self.engine.optional_page("/metrics"));
        let page = page.await.context("no answer")??;
        Ok(total(&String::from_utf8_lossy(&page), "process_start_time_seconds", ""))
    }
}
