//! What a bridge counts.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quillpath_core::mirror::{Cause, Counts};
use quillpath_core::wire::Update;

use super::state::State;

type Label = [(&'static str, &'static str); 1];

#[derive(Default)]
pub struct Metrics {
    pub live_batches: Counter,
    pub replayed_batches: Counter,
    pub restarts: Counter,
    pub losses: Counter,
    pub slices: Counter,
    pub client_errors: Counter,
    requests: Family<Label, Counter>,
    predicted: Counter,
    cached: Counter,
    mismatches: Family<Label, Counter>,
    alarm: Family<Label, Gauge>,
    up: Gauge,
    blocks: Gauge,
    jobs: Gauge,
    speed: Gauge<f64, AtomicU64>,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("bridge");
        for (name, help, counter) in [
            ("live_batches", "Event batches that the engine published", &self.live_batches),
            ("replayed_batches", "Event batches that only replay brought", &self.replayed_batches),
            ("engine_restarts", "Restarts of the engine that probes found", &self.restarts),
            ("event_losses", "Gaps in events that replay could not fill", &self.losses),
            ("slices", "Prefixes of cold prompts that were computed ahead", &self.slices),
            ("client_errors", "Requests that the engine found invalid", &self.client_errors),
            ("predicted_cached_tokens", "Tokens expected to hit", &self.predicted),
            ("engine_cached_tokens", "Tokens that hit, by the engine's account", &self.cached),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("engine_up", "Whether the engine is serving", &self.up),
            ("credited_blocks", "Blocks of 16 tokens that are proven cached", &self.blocks),
            ("requests_open", "Requests waiting or being answered", &self.jobs),
        ] {
            registry.register(name, help, gauge.clone());
        }
        registry.register("requests", "Requests, by how they ended", self.requests.clone());
        registry.register("mismatches", "Predictions that were wrong", self.mismatches.clone());
        registry.register(
            "mismatch_alarm",
            "1 while most predictions are wrong",
            self.alarm.clone(),
        );
        registry.register("tokens_per_second", "The engine's prefill speed", self.speed.clone());
    }

    pub fn ended(&self, last: &Update) {
        let outcome = match last {
            Update::Refused(_) => "refused",
            Update::Failed => "failed",
            _ => "relayed",
        };
        self.requests.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn compared(&self, ours: Counts, engine: Counts, cause: Option<Cause>) {
        if let (Some(predicted), Some(cached)) = (ours.cached, engine.cached) {
            self.predicted.inc_by(predicted.into());
            self.cached.inc_by(cached.into());
        }
        if let Some(cause) = cause {
            self.mismatches.get_or_create(&[("cause", cause.label())]).inc();
        }
    }

    pub(super) fn sample(&self, state: &State, is_up: bool) {
        self.up.set(is_up.into());
        self.blocks.set(state.mirror.credited_blocks() as i64);
        self.jobs.set(state.jobs.len() as i64);
        self.speed.set(state.queue.speed().into());
        for cause in Cause::ALL {
            let is_raised = state.alarm.raised() == Some(cause);
            self.alarm.get_or_create(&[("cause", cause.label())]).set(is_raised.into());
        }
    }
}
