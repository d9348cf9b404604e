//! What a bridge counts.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quillpath_core::wire::Update;
use quillpath_engine::{Cause, Counts, SaltCheck};

use super::state::{Bridge, State};

type Label = [(&'static str, &'static str); 1];

#[derive(Default)]
pub struct Metrics {
    pub live_batches: Counter,
    pub replayed_batches: Counter,
    pub restarts: Counter,
    pub losses: Counter,
    pub slices: Counter,
    pub client_errors: Counter,
    pub engine_errors: Counter,
    pub moves: BlockMetrics,
    output: Counter,
    requests: Family<Label, Counter>,
    predicted: Counter,
    cached: Counter,
    mismatches: Family<Label, Counter>,
    alarm: Family<Label, Gauge>,
    up: Gauge,
    blocks: Gauge,
    jobs: Gauge,
    running: Gauge,
    waiting: Gauge,
    salt_check: Family<Label, Gauge>,
    speed: Gauge<f64, AtomicU64>,
    latency: Gauge<f64, AtomicU64>,
    memory: Gauge<f64, AtomicU64>,
}

/// These count the engine's own blocks, whatever their size.
#[derive(Clone, Default)]
pub struct BlockMetrics {
    loaded: Family<Label, Counter>,
    pub saved: Counter,
    pub lent: Counter,
    pub unsaved: Counter,
    pub damaged: Counter,
    pub slots_in_use: Gauge,
    pub open_saves: Gauge,
    pub declined: Gauge,
    is_moving: Gauge,
}

impl BlockMetrics {
    fn register(&self, registry: &mut Registry) {
        registry.register("loaded_blocks", "Blocks that the engine loaded", self.loaded.clone());
        for (name, help, counter) in [
            ("saved_blocks", "Blocks that stores took", &self.saved),
            ("lent_blocks", "Blocks that the engine gave out for peers", &self.lent),
            ("unfinished_saves", "Prompts that stores did not get whole", &self.unsaved),
            ("damaged_reads", "Reads in which a block failed its check", &self.damaged),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("moves_blocks", "1 while the engine's plug-in is in use", &self.is_moving),
            ("plugin_declined", "1 while the engine's set-up is declined", &self.declined),
            ("open_saves", "Prompts that are being saved or wait to be", &self.open_saves),
            ("staged_blocks", "Blocks in the memory shared with the engine", &self.slots_in_use),
        ] {
            registry.register(name, help, gauge.clone());
        }
    }

    pub fn loaded(&self, from_peers: usize, from_stores: usize) {
        for (source, blocks) in [("peer", from_peers), ("store", from_stores)] {
            self.loaded.get_or_create(&[("source", source)]).inc_by(blocks as u64);
        }
    }
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("bridge");
        self.moves.register(registry);
        for (name, help, counter) in [
            ("live_batches", "Event batches that the engine published", &self.live_batches),
            ("replayed_batches", "Event batches that only replay brought", &self.replayed_batches),
            ("engine_restarts", "Restarts of the engine that probes found", &self.restarts),
            ("event_losses", "Gaps in events that replay could not fill", &self.losses),
            ("slices", "Prefixes of cold prompts that were computed ahead", &self.slices),
            ("client_errors", "Requests that the engine found invalid", &self.client_errors),
            ("engine_errors", "Requests on which the engine failed", &self.engine_errors),
            ("output_tokens", "Tokens in the engine's answers", &self.output),
            ("predicted_cached_tokens", "Tokens expected to hit", &self.predicted),
            ("engine_cached_tokens", "Tokens that hit, by the engine's account", &self.cached),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("engine_up", "Whether the engine is serving", &self.up),
            ("credited_blocks", "Blocks of 16 tokens that are proven cached", &self.blocks),
            ("requests_open", "Requests waiting or being answered", &self.jobs),
            ("engine_running", "Requests that the engine says it is running", &self.running),
            ("engine_waiting", "Requests that wait within the engine", &self.waiting),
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
        registry.register("salt_check", "1 for what the trial showed", self.salt_check.clone());
        for (name, help, gauge) in [
            ("tokens_per_second", "The engine's prefill speed", &self.speed),
            ("latency_seconds", "The engine's time to the first token of a hit", &self.latency),
            ("engine_memory_ratio", "The share of KV memory that requests pin", &self.memory),
        ] {
            registry.register(name, help, gauge.clone());
        }
    }

    pub fn ended(&self, last: &Update) {
        let outcome = match last {
            Update::Refused(_) | Update::Declined(_) => "refused",
            Update::Failed | Update::EngineError(_) => "failed",
            _ => "relayed",
        };
        self.requests.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn answered(&self, ours: Counts, engine: Counts, output_tokens: u32) {
        self.output.inc_by(output_tokens.into());
        if let (Some(predicted), Some(cached)) = (ours.cached, engine.cached) {
            self.predicted.inc_by(predicted.into());
            self.cached.inc_by(cached.into());
        }
    }

    pub fn mismatched(&self, cause: Option<Cause>) {
        if let Some(cause) = cause {
            self.mismatches.get_or_create(&[("cause", cause.label())]).inc();
        }
    }

    /// Counts are summed over the engine's data-parallel ranks, and the rest are their means.
    pub(super) fn sample(&self, ranks: &[Arc<Bridge>]) {
        let states: Vec<_> = ranks.iter().map(|rank| rank.state.lock()).collect();
        let sum = |of: &dyn Fn(&State) -> f64| states.iter().map(|state| of(state)).sum::<f64>();
        let any = |holds: &dyn Fn(&State) -> bool| states.iter().any(|state| holds(state));
        let gauges = |state: &State| state.queue.gauges().unwrap_or_default();
        let count = states.len() as f64;
        let is_answering = ranks.iter().all(|rank| *rank.is_up.borrow());
        self.up.set((is_answering && !any(&|it| it.queue.is_stalled())).into());
        self.moves.is_moving.set(any(&|it| it.queue.moves_blocks()).into());
        self.blocks.set(sum(&|it| it.mirror.credited_blocks() as f64) as i64);
        self.jobs.set(sum(&|it| it.jobs.len() as f64) as i64);
        self.running.set(sum(&|it| gauges(it).running.into()) as i64);
        self.waiting.set(sum(&|it| gauges(it).waiting.into()) as i64);
        self.speed.set(sum(&|it| it.queue.rate().into()) / count);
        self.latency.set(sum(&|it| it.queue.latency().into()) / count);
        self.memory.set(sum(&|it| gauges(it).memory_share.into()) / count);
        for cause in Cause::ALL {
            let is_raised = any(&|it| it.alarm.raised() == Some(cause));
            self.alarm.get_or_create(&[("cause", cause.label())]).set(is_raised.into());
        }
        for check in SaltCheck::ALL {
            let was_found = any(&|it| it.isolation.check() == check);
            self.salt_check.get_or_create(&[("result", check.label())]).set(was_found.into());
        }
    }
}
