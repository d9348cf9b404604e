//! Asking an engine what it serves.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use quillpath_core::offer::{EngineKind, Reasoning, Sample};
use serde_json::Value;
use tokio::time::timeout;

use super::Watch;
use crate::engine::{Listing, Unsuccessful};
use crate::timing::CALL_TIMEOUT;

/// Asking where reasoning is left, or for a sample of tokens, delays a health check by at most this.
const ASKING_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("it now serves {0}, not {1}")]
pub struct OtherModel(String, String);

/// What is asked only until one run of the engine has answered it.
#[derive(Default)]
pub struct Survey {
    settings: Option<Value>,
    reasoning: Option<Reasoning>,
    sample: Option<Arc<Sample>>,
    has_final_sample: bool,
    keeps_adapters_apart: bool,
}

impl Watch {
    /// `first_name` is the engine's own name for the model. SGLang answers to any, so `--model` may
    /// differ.
    pub(super) async fn list(
        &self,
        survey: &mut Survey,
        first_name: &mut Option<String>,
    ) -> anyhow::Result<Listing> {
        let listing = self.engine.listing(Some(&self.model.name)).await?;
        let first = first_name.get_or_insert_with(|| listing.name.clone());
        // Once the engine has listed the name, as an adapter's, nothing else may take it.
        if listing.name == self.model.name {
            first.clone_from(&listing.name);
        }
        ensure!(listing.name == *first, OtherModel(listing.name, first.clone()));
        if survey.settings.is_none() {
            survey.settings = match self.engine.settings(listing.kind).await {
                // An engine can serve without that page, so it is only asked again.
                Err(it) if Unsuccessful::status(&it).is_some_and(|it| it != 503) => None,
                settings => Some(settings?),
            };
        }
        let settings = survey.settings.as_ref();
        let mut listing = listing.refined(&self.model.name, settings.unwrap_or(&Value::Null));
        ensure!(
            listing.role.is_none() || self.args.weights_version.is_some(),
            "a split SGLang cannot show which weights it has. Give --weights-version to the bridges \
             of both sides"
        );
        if survey.reasoning.is_none() {
            survey.reasoning = self.ask_for_reasoning(&listing, settings).await;
        }
        if !survey.has_final_sample {
            let model = listing.name_for(&self.model.name, None);
            let taking = timeout(ASKING_TIMEOUT, self.engine.sample_tokens(&listing, &model));
            let taken = taking.await.ok().and_then(Result::ok);
            survey.has_final_sample = taken.as_ref().is_some_and(|&(_, may_pass)| !may_pass);
            survey.sample = taken.map(|(it, _)| Arc::new(it));
        }
        // An engine that is slow after a silence is most likely the same, and is asked again.
        listing.reasoning = survey.reasoning.unwrap_or(self.facts().listing.reasoning);
        listing.sample = survey.sample.clone();
        if listing.kind == EngineKind::Vllm && !listing.adapters.is_empty() {
            survey.keeps_adapters_apart = survey.keeps_adapters_apart || self.is_off_cpu().await;
            listing.withholds_adapters = !survey.keeps_adapters_apart;
            if listing.withholds_adapters {
                listing.withheld.extend(std::mem::take(&mut listing.adapters).into_keys());
            }
        }
        Ok(listing)
    }

    async fn is_off_cpu(&self) -> bool {
        let asking = timeout(CALL_TIMEOUT / 2, self.engine.shows_accelerator());
        self.args.trust_engine_adapters || matches!(asking.await, Ok(Ok(true)))
    }

    /// It is none if the engine has to be asked again. It serves meanwhile.
    async fn ask_for_reasoning(
        &self,
        listing: &Listing,
        settings: Option<&Value>,
    ) -> Option<Reasoning> {
        if self.args.engine_reasoning.is_some() {
            return self.args.engine_reasoning;
        }
        let model = listing.name_for(&self.model.name, None);
        timeout(ASKING_TIMEOUT, self.engine.reasoning(listing.kind, &model, settings?))
            .await
            .ok()?
            .ok()
    }
}
