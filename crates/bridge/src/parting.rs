//! Recording how an engine was left, so that its next bridge can tell whether others have used it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use quillpath_core::ledger::Reading;
use quillpath_core::offer::EngineKind;
use quillpath_node::ledger::unix_time;
use tokio::time::{sleep, timeout};

use super::Bridge;
use super::claiming::{BRIEFLY, patiently};
use super::health::TICK;

/// Each record is a change of every node's ledger, so short pauses get none.
const REST: Duration = Duration::from_secs(3);

impl Bridge {
    /// Call before the bridge's first prompt. Routers may have a count of the engine's prompts, and
    /// unless that is withdrawn, the next bridge would take this one for a stranger.
    pub(super) async fn await_last_mark(&self) {
        while self.state.lock().isolation.awaits_mark() {
            sleep(TICK / 10).await;
        }
    }

    /// A bridge that is killed cannot part, so it does whenever llama.cpp rests. Other engines are
    /// sent probes even then.
    pub(super) async fn part_at_rests(&self) {
        loop {
            let posts = self.engine.posts();
            let rests = || {
                let state = self.state.lock();
                (state.listing.kind == EngineKind::LlamaCpp && state.isolation.ignores_salts())
                    && (state.jobs.is_empty() && state.own_requests == 0)
                    && self.engine.posts() == posts
                    && state.isolation.wants_parting()
            };
            sleep(REST).await;
            if rests()
                && let Ok(reading) = patiently("the engine", self.last_reading()).await
                && rests()
            {
                self.state.lock().isolation.note_parting(reading, unix_time());
                self.note_holder();
                while rests() {
                    sleep(TICK).await;
                }
                self.end_rest().await;
            }
        }
    }

    /// If the news is lost in a crash, that costs only the use of the engine's cache.
    pub(super) async fn end_rest(&self) {
        if self.state.lock().isolation.take_parting() {
            _ = timeout(2 * TICK, Box::pin(self.save_history())).await;
        }
    }

    /// Records how an engine is left by its `ranks`, which must send it nothing more.
    pub(super) async fn part(ranks: &[Arc<Self>]) {
        let is_wanted = |it: &&Arc<Self>| it.state.lock().isolation.wants_parting();
        let ranks = Vec::from_iter(ranks.iter().filter(is_wanted));
        let Some(first) = ranks.iter().find(|it| *it.is_up.borrow()) else { return };
        let Ok(reading) = patiently("the engine", first.last_reading()).await else { return };
        let save = async |rank: &&Arc<Self>| {
            rank.state.lock().isolation.note_parting(reading, unix_time());
            _ = timeout(BRIEFLY, rank.save_history()).await;
        };
        join_all(ranks.iter().map(save)).await;
    }

    /// Waits until the engine has counted the prompts that were cancelled.
    async fn last_reading(&self) -> anyhow::Result<Reading> {
        let kind = self.state.lock().listing.kind;
        let mut reading = self.engine.reading(kind).await?;
        // llama.cpp's pages queue behind prompts anyway, and a probe would take a session's slot.
        if kind != EngineKind::LlamaCpp && reading.used.is_some() {
            self.own_prefill(None, &[1]).await?;
        }
        loop {
            sleep(TICK).await;
            let next = self.engine.reading(kind).await?;
            if std::mem::replace(&mut reading, next) == next {
                return Ok(reading);
            }
        }
    }
}
