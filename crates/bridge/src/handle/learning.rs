//! What a bridge learns of its engine from one answer.

use quillpath_core::Time;
use quillpath_core::{BLOCK_TOKENS, ShortHash};
use quillpath_engine::Counts;
use quillpath_node::clock::now;
use quillpath_splice::Trail;
use std::time::Duration;
use tokio::time::sleep;

use super::Handle;
use crate::engine::Usage;
use crate::state::State;
use quillpath_core::task::Task;

/// The time for new credit to reach routers.
const REPORT_TIME: Duration = Duration::from_millis(20);

/// What is known of a prompt when its request goes to the engine.
#[derive(Clone, Copy, Default)]
pub struct Forecast {
    pub cached: u32,
    /// The part of `cached` that was computed for this request, in slices.
    pub sliced: u32,
    /// What was cached when the engine was first given this request, if that was in an earlier try.
    pub at_first_try: Option<u32>,
    /// The engine is to compute only part of it, so the router's keys and count do not describe it.
    pub is_truncated: bool,
    /// Another engine computes it, and `cached` is what that one held.
    pub is_prefilled: bool,
    pub batch: BatchHits,
}

impl Forecast {
    /// Whether later requests can hit the prompt. What vLLM has copied lies under a salt that is
    /// never used again.
    fn stays_in(&self, state: &State) -> bool {
        state.facts.listing.keeps_prompts()
            && (!self.is_prefilled || state.facts.listing.kind.is_sglang())
    }
}

/// What the engine held of a batch when it was sent.
#[derive(Clone, Copy, Default)]
pub struct BatchHits {
    pub total: u32,
    /// Of any one prompt.
    pub least: u32,
}

impl BatchHits {
    /// The batch's hits, given one prompt's by the engine's count, which may disprove the events.
    pub fn with(self, one: u32) -> u32 {
        if one < self.least { one } else { one.max(self.total) }
    }
}

/// What is kept of an engine's usage, without the message that held it.
pub struct Counted {
    pub counts: Counts,
    pub completion_tokens: u32,
}

impl Counted {
    pub fn of(usage: &Usage) -> Self {
        Self { counts: usage.counts, completion_tokens: usage.completion_tokens }
    }
}

/// What a stream should do about the bridge's other work.
pub struct Outlook {
    /// Other jobs wait for their turns.
    pub is_awaited: bool,
    pub is_leaving: bool,
}

impl Handle {
    pub fn batch_hits(&self, prompts: &[Vec<ShortHash>]) -> BatchHits {
        let mirror = &self.bridge.state.lock().mirror;
        let size = mirror.block_tokens().unwrap_or(1).max(1);
        let hits = prompts.iter().map(|it| (mirror.expect(it) * BLOCK_TOKENS) as u32 / size * size);
        BatchHits { total: hits.clone().sum(), least: hits.min().unwrap_or(0) }
    }

    /// A stream's first event shows that the prompt is computed.
    pub fn note_first_event(&self, now: Time, forecast: Forecast) {
        self.bridge.change(|state| {
            // Requests that share the prompt need not wait for the end of this answer.
            let is_unseen = !state.agrees_on(&self.relay) || !state.mirror.has_events();
            if is_unseen && !forecast.is_truncated && forecast.stays_in(state) {
                state.mirror.served(&self.relay.short_hashes, self.stamp);
            }
            state.queue.began(now, self.ticket);
        });
    }

    /// Notes that the engine has sent so many more events of the answer, which has this `trail`.
    pub fn heard(&self, now: Time, events: u32, trail: Option<&mut Trail>) -> Outlook {
        let mut state = self.bridge.state.lock();
        state.pulse.stepped(now);
        state.queue.heard(now, self.ticket, events);
        if let Some(trail) = trail.filter(|_| self.relay.adapter.is_none()) {
            trail.drop_old_print(state.scales.print.as_ref());
        }
        let is_leaving = state.is_draining();
        Outlook { is_awaited: !state.turns.is_empty(), is_leaving }
    }

    pub fn note_unserved(&self, task: Task) {
        self.bridge.change(|state| state.facts.unserved.insert(task));
    }

    /// A prompt in a slot earns credit only as its answer ends, and an agent's next turn follows
    /// that at once. So the credit is sent ahead of the end.
    pub async fn release_slot(&self) {
        if self.bridge.state.lock().mirror.release(self.stamp) {
            self.bridge.uplink.changed_urgently();
            sleep(REPORT_TIME).await;
        }
    }

    /// Learns from a finished answer. Returns its hits, if the engine counts them.
    pub fn review(&self, usage: Option<&Counted>, forecast: Forecast) -> Option<u32> {
        if forecast.is_prefilled {
            return self.review_decoding(usage, forecast);
        }
        let (relay, metrics) = (&self.relay, &self.bridge.metrics);
        let loaded = self.found().loaded.cached();
        let ours = Counts { prompt: relay.prompt_tokens, cached: Some(forecast.cached) };
        self.bridge.change(|state| {
            state.pulse.stepped(now());
            let engine =
                usage.map(|it| Counts { cached: state.hits(it.counts.cached), ..it.counts });
            if !forecast.is_truncated {
                engine.inspect(|&engine| state.mirror.compare(self.stamp, ours, engine));
                let computed = usage.map_or(0..0, |it| it.counts.computed(ours));
                state.mirror.answered(&relay.short_hashes, self.stamp, computed);
            }
            let (usage, engine) = usage.zip(engine)?;
            state.queue.finished(now(), self.ticket, engine, usage.completion_tokens);
            metrics.answered(ours, engine, usage.completion_tokens);
            if relay.is_rendered && !forecast.is_truncated {
                let wasted_slices = forecast.sliced > 0 && engine.misses_most_of(ours);
                let agreement = state.agreements.entry(relay.path.clone()).or_default();
                agreement.compared(ours.prompt == engine.prompt && !wasted_slices);
                // A cache that engines share explains any hit that another engine would have had.
                let most = relay.cached_anywhere.max(forecast.cached + loaded);
                let cached = engine.cached.map(|hit| hit.clamp(forecast.cached, most));
                let before = state.alarm.raised();
                // A router without the model's tokeniser is not expected to count as the engine does.
                if !relay.is_guessed {
                    metrics.mismatched(state.alarm.compare(Counts { cached, ..ours }, engine));
                }
                match state.alarm.raised() {
                    raised if raised == before => {}
                    Some(cause) => tracing::warn!("cache credit is not exact: {cause}"),
                    None => tracing::info!("routers and the engine agree on cache hits again"),
                }
            }
            engine.cached
        })
    }

    /// Learns from a decoder's answer, whose hits are the prefiller's and say nothing of this engine.
    fn review_decoding(&self, usage: Option<&Counted>, forecast: Forecast) -> Option<u32> {
        let ours = Counts { prompt: self.relay.prompt_tokens, cached: Some(self.held) };
        self.bridge.change(|state| {
            state.pulse.stepped(now());
            let (usage, hashes) = (usage?, &self.relay.short_hashes);
            let uncounted = Counts { cached: None, ..usage.counts };
            if forecast.stays_in(state) {
                state.mirror.answered(hashes, self.stamp, uncounted.computed(ours));
            }
            state.queue.finished(now(), self.ticket, uncounted, usage.completion_tokens);
            self.bridge.metrics.answered(ours, uncounted, usage.completion_tokens);
            state.hits(usage.counts.cached)
        })
    }
}
