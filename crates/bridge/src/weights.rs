//! Finds out which weights compute a request, before another engine has a part in it.

use anyhow::Result;
use quillpath_core::Time;
use quillpath_core::task::Task;
use quillpath_core::weights::{Print, Weights};
use quillpath_node::clock::now;

use super::Bridge;
use super::engine::Unsuccessful;
use super::job::RelayJob;

/// The latest print of the bridge's model.
#[derive(Default)]
pub struct Measured {
    pub print: Option<Print>,
    asked_at: Option<Time>,
    doubted_at: Option<Time>,
}

impl Measured {
    /// The engine may have other weights now.
    pub fn doubt(&mut self, now: Time) {
        self.doubted_at = Some(now);
    }

    fn is_current(&self) -> bool {
        self.asked_at > self.doubted_at
    }

    fn record(&mut self, asked_at: Time, print: &Option<Print>) {
        if self.asked_at < Some(asked_at) {
            self.asked_at = Some(asked_at);
            // The first was taken before the engine had traffic, which changes its rounding.
            if Print::compare(&self.print, print) != Some(true) {
                self.print.clone_from(print);
            }
        }
    }
}

impl Bridge {
    /// Asks the engine, unless it cannot tell or its operator has. Adapters change under a version.
    pub(super) async fn take_print(&self, adapter: Option<&str>) -> Result<Option<Print>> {
        let model = {
            let listing = &self.state.lock().listing;
            let is_told =
                self.args.weights_version.is_some() && adapter.is_none() && !listing.is_adapter();
            if is_told || !listing.scores_prompts() || self.engine.task != Task::Generate {
                return Ok(None);
            }
            listing.name_for(&self.model.name, adapter)
        };
        let asked_at = now();
        match self.engine.print(&model).await {
            Ok(print) if adapter.is_none() => {
                self.change(|state| state.measured.record(asked_at, &print));
                Ok(print)
            }
            Err(error) if Unsuccessful::status(&error).is_some() => Ok(None),
            print => print,
        }
    }
}

impl RelayJob {
    /// Call it in the job's turn, since it may use the job's seat.
    pub(super) async fn weigh(&self) -> Result<&Weights> {
        // Boxed, so that no other job carries room for it.
        Box::pin(self.weights.get_or_try_init(|| self.find_weights())).await
    }

    async fn find_weights(&self) -> Result<Weights> {
        let (bridge, adapter) = (&self.bridge, self.relay.adapter.as_deref());
        let version = bridge.args.weights_version.as_deref();
        let (is_adapted, mut label, known) = {
            let state = bridge.state.lock();
            (
                adapter.is_some() || state.listing.is_adapter(),
                version.map(|it| state.listing.label(it, adapter)),
                state.measured.is_current().then(|| state.measured.print.clone()),
            )
        };
        // vLLM reads an adapter's files again whenever it has evicted them, and shows nothing of
        // that. Moves are rare, so they ask again too.
        let print = match known.filter(|_| !is_adapted && self.relay.trail.is_empty()) {
            Some(print) => print,
            None => bridge.take_print(adapter).await?,
        };
        if let Some(version) = version.filter(|_| is_adapted && print.is_none()) {
            let listing = bridge.engine.listing(Some(&bridge.model.name)).await?;
            label = Some(listing.label(version, adapter));
        }
        Ok(Weights { label, print })
    }
}
