//! Tries an idle vLLM's adapters before their first requests come.

use anyhow::{Result, anyhow};
use quillpath_core::Time;
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_core::weights::Print;
use quillpath_node::clock::now;
use tokio::time::sleep;

use super::Bridge;
use super::engine::Subject;
use super::health::TICK;

/// An engine may list more adapters than it can keep loaded.
const MOST_TRIED: usize = 8;

impl Bridge {
    /// It fails if it has not ended by then, or as soon as a request comes.
    pub(super) async fn try_adapters(&self, until: Time) -> Result<()> {
        while let Some(adapter) = self.untried_adapter() {
            let Some(_alone) = self.shifts.close() else { break };
            let interruption = async {
                while now() < until && self.state.lock().jobs.is_empty() {
                    sleep(TICK).await;
                }
            };
            let outcome = tokio::select! {
                outcome = self.try_adapter(&adapter) => outcome,
                () = interruption => Err(anyhow!("the engine is needed")),
            };
            self.await_last_steps().await?;
            outcome?;
            self.state.lock().scales.tried.insert(adapter);
        }
        Ok(())
    }

    fn untried_adapter(&self) -> Option<String> {
        let state = self.state.lock();
        let is_vllm = state.listing.kind == EngineKind::Vllm && self.engine.task == Task::Generate;
        let mut first = state.listing.adapters.keys().take(MOST_TRIED);
        let untried = first.find(|it| !state.scales.tried.contains(*it));
        untried.filter(|_| is_vllm && state.jobs.is_empty()).cloned()
    }

    async fn try_adapter(&self, adapter: &str) -> Result<()> {
        if !self.has_shifts() && self.changes_model(adapter).await? {
            tracing::warn!(
                "the engine applies adapters to other requests, so they will take turns"
            );
            self.state.lock().scales.mixes_adapters = true;
        }
        // A stream can have its print added later, but a split needs it at once.
        if self.given_role().is_some() {
            self.check_print(Some(adapter)).await?;
        }
        Ok(())
    }

    /// Whether the model has another print while the adapter runs beside it.
    async fn changes_model(&self, adapter: &str) -> Result<bool> {
        let tags = &self.chat_tags().await.unwrap_or_default();
        let model = Subject { model: &self.name_at_engine(), tags };
        let running = async {
            while self
                .counted(1, self.engine.sample(Subject { model: adapter, tags }))
                .await?
                .is_some()
            {
                sleep(TICK).await;
            }
            Ok(None)
        };
        let beside = tokio::select! {
            biased;
            ended = running => ended,
            print = self.take_print(model) => print,
        }?;
        if beside.is_none()
            || Print::compare(&beside, &self.state.lock().scales.print) == Some(true)
        {
            return Ok(false);
        }
        // The model itself may have changed.
        self.await_last_steps().await?;
        Ok(Print::compare(&beside, &self.take_print(model).await?) == Some(false))
    }
}
