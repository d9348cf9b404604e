//! Ties a pass to the process that earned it, since a proxy may swap engines with no other sign.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{FutureExt, select_ok};
use quillpath_core::Namespace;
use quillpath_core::offer::EngineKind;
use quillpath_node::clock::now;
use tokio::time::{sleep, timeout};

use super::{Bridge, Process, TRIAL_PATIENCE, is_hit, new_salt, random_tokens};
use crate::engine::Reading;

/// After so long, a prompt waits neither for another's check nor for a page alone.
const SLOW: Duration = Duration::from_secs(1);

impl Bridge {
    /// Call before a trial. A pass stays with the process that earned it.
    pub async fn identify_process(&self) -> anyhow::Result<()> {
        if self.facts().isolation.has_pass() {
            return Ok(());
        }
        let kind = self.facts().listing.kind;
        let reading =
            timeout(TRIAL_PATIENCE, self.engine.reading(kind)).await.context("no answer")??;
        self.process.known.lock().reading = reading;
        Ok(())
    }

    /// Ends the pass if another process may have the address. Call just before a prompt is admitted.
    pub async fn confirm_process(&self, namespace: &Namespace) -> anyhow::Result<()> {
        let (due, Process { turn, known }) = (now(), &self.process);
        if known.lock().last.as_ref() == Some(namespace) {
            return Ok(());
        }
        let _turn = timeout(SLOW, turn.lock()).await;
        let has_pass = self.facts().isolation.has_pass();
        if has_pass && known.lock().asked <= due {
            let asked = now();
            if !timeout(TRIAL_PATIENCE, self.keeps_pass()).await.context("no answer")?? {
                self.doubt_trial();
            }
            let mut known = known.lock();
            known.asked = known.asked.max(asked);
        }
        known.lock().last = Some(namespace.clone());
        Ok(())
    }

    /// It does if the process is the same. If the engine does not say, or is slow to, it is tried.
    async fn keeps_pass(&self) -> anyhow::Result<bool> {
        let kind = self.facts().listing.kind;
        let Reading { process, used } = self.process.known.lock().reading;
        let by_page = async {
            if process.is_some() {
                return Ok(self.engine.process(kind).await? == process);
            } else if let Some(passes) = self.passes_briefly().await? {
                return Ok(passes);
            }
            let now_used = self.engine.used(kind).await?;
            let known = &mut self.process.known.lock().reading;
            known.used = known.used.max(now_used);
            Ok(now_used >= used)
        };
        let by_trial = async {
            // No miss shows anything of llama.cpp.
            ensure!(process.is_some() && kind != EngineKind::LlamaCpp);
            sleep(SLOW).await;
            self.passes_briefly().await?.context("the engine does not say which process it is")
        };
        Ok(select_ok([by_page.boxed(), by_trial.boxed()]).await?.0)
    }

    /// Whether a stranger misses one block. `None` if the engine's answers have shown no hits.
    async fn passes_briefly(&self) -> anyhow::Result<Option<bool>> {
        let tokens = {
            let state = self.state.lock();
            let block = state.queue.gauges().and_then(|it| it.block_tokens);
            let block = block.or(state.mirror.block_tokens());
            let Some(keepsake) = &state.keepsake else { return Ok(None) };
            // Its last token is always computed, and speculation drops one more block.
            let least = |block: u32| 2 * (block as usize).max(quillpath_core::BLOCK_TOKENS) + 1;
            block.map_or(usize::MAX, least).min(keepsake.prompt.len())
        };
        let (owner, prompt) = (new_salt(), Vec::from_iter(random_tokens(tokens)));
        self.own_prefill(Some(&owner), &prompt).await?;
        Ok(Some(match self.own_prefill(Some(&new_salt()), &prompt).await? {
            Some(hit) => !is_hit(hit),
            // Some engines leave out a count of zero, and others every count.
            None => self.own_prefill(Some(&owner), &prompt).await?.is_some(),
        }))
    }
}
