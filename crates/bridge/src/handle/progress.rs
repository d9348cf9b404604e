//! Telling a job's router how it stands, and when it had better go elsewhere.

use anyhow::ensure;
use quillpath_caller::InUse;
use quillpath_core::Time;
use quillpath_core::wire::Leg;
use quillpath_core::wire::{PROGRESS_INTERVAL, Update};
use quillpath_engine::{Advice, WHOLE_PATIENCE};
use quillpath_node::clock::now;
use quillpath_node::link::unanswered_for;
use std::time::Duration;
use tokio::time::{sleep, timeout};

use super::Handle;
use crate::state::State;
use crate::timing::{TICK, next_multiple};

/// How long a stream waits for an engine that shows no life. No other engine can finish it.
const STREAM_PATIENCE: Duration = Duration::from_secs(9);
/// An engine that stood still with its bridge may wake so much later, however young its answers are.
const WAKING_PATIENCE: Duration = Duration::from_secs(3);
/// A connection that is unanswered for so long, while the engine answers on others, seems dropped.
/// Two of the kernel's probes have been lost by then. After as long again it is given up.
const DROPPED: Duration = Duration::from_secs(4);

impl Handle {
    /// Returns only if the engine is lost, or the job has to make way.
    pub async fn show_progress(&self, connections: &InUse) -> anyhow::Result<Update> {
        let (mut is_up, mut own) = (self.bridge.is_up.subscribe(), Duration::ZERO);
        let (mut report_at, mut awaited) = (now() + PROGRESS_INTERVAL, None::<Time>);
        let (mut was_advised, mut dropped_since) = (false, None);
        loop {
            if *is_up.borrow() {
                let _ = timeout(TICK.max(report_at - now()), is_up.wait_for(|is_up| !is_up)).await;
            } else {
                sleep(awaited.map_or(TICK, |until| TICK.min(until - now()))).await;
            }
            let is_unanswered = connections.any(|it| unanswered_for(it) > Some(DROPPED));
            let (mut state, now) = (self.bridge.state.lock(), now());
            let is_streaming = state.streaming.contains(&self.ticket);
            state.pulse.tick(now, true);
            // No trial is on its way, since the engine is dead or has another model.
            if state.pulse.declines()
                && !state.facts.is_listed
                && state.turns.contains_key(&self.ticket)
            {
                drop(state);
                return Ok(self.hand_back());
            }
            let patience = match is_streaming {
                true => STREAM_PATIENCE,
                // It moves as soon as another engine can take it.
                false if state.turns.contains_key(&self.ticket) && state.pulse.is_frozen(now) => {
                    Duration::MAX
                }
                false if !self.relay.client_streams && self.came < state.pulse.woke_at() => {
                    own.clamp(WAKING_PATIENCE, WHOLE_PATIENCE)
                }
                false => own.min(WHOLE_PATIENCE),
            };
            ensure!(!state.pulse.is_lost(now, patience), "the engine stopped answering");
            let seems_dropped = is_unanswered && state.pulse.is_answering(now);
            dropped_since = dropped_since.or(Some(now)).filter(|_| seems_dropped);
            ensure!(
                dropped_since.is_none_or(|it| now - it < DROPPED),
                "the connection was dropped"
            );
            if is_streaming || state.pulse.is_answering(now) {
                // The last review may be from before a pause of the bridge.
                let State { queue, pulse, .. } = &mut *state;
                queue.review(now, pulse);
                own = queue.own_time(now, self.ticket);
            }
            if self.gives_up_copy(&mut state, now) && !is_streaming {
                if (self.bridge.metrics.tickets_missing.inc() + 1).is_power_of_two() {
                    tracing::warn!("a prefiller's blocks did not reach the engine in time");
                }
                return Ok(Update::Unsplit);
            }
            if !is_streaming && state.queue.is_in_the_way(now, self.ticket) {
                drop(state);
                return Ok(self.hand_back());
            }
            // Its router may have put the second ask off, and the next step may be slow too.
            let is_held_up = was_advised && state.queue.is_quiet();
            let advice = state.queue.advice(now, self.ticket, &state.pulse);
            let advice = advice.or(is_held_up.then_some(Advice::AskAnother));
            was_advised |= advice == Some(Advice::AskAnother);
            let news = match advice.filter(|_| !is_streaming) {
                Some(Advice::AskAnother) => Some(Update::Stalled { may_be_cause: true }),
                Some(Advice::AskOthers) => Some(Update::Stalled { may_be_cause: false }),
                Some(Advice::Move(lag)) => Some(Update::Lagging(lag)),
                None if seems_dropped || is_streaming && state.seems_frozen(now) => {
                    Some(Update::Stalled { may_be_cause: true })
                }
                None => (state.queue.lag(now, self.ticket))
                    .or_else(|| self.unmet_for(&state, now))
                    .map(Update::Lagging),
            };
            // Routers take a report that adds little time to mean that the answer has stopped.
            awaited = state.pulse.awaited_until(now).filter(|_| !is_streaming);
            drop(state);
            if awaited.is_none() && now >= report_at {
                report_at = if is_streaming {
                    next_multiple(now, PROGRESS_INTERVAL)
                } else {
                    now + PROGRESS_INTERVAL
                };
                self.router.send(self.id, Update::Progress(own));
            }
            news.into_iter().for_each(|news| self.router.send(self.id, news));
        }
    }

    /// Whether to do without the prefiller's blocks. That is judged once, so no older answer is lost.
    fn gives_up_copy(&self, state: &mut State, now: Time) -> bool {
        self.relay.leg == Leg::Decode
            && (state.jobs.get_mut(&(self.router.id(), self.id)))
                .and_then(|job| job.copy.take_if(|it| it.end <= now))
                .is_some_and(|_| state.queue.awaits_copy())
    }

    /// How long an SGLang's prefiller has waited in vain for its decoder.
    fn unmet_for(&self, state: &State, now: Time) -> Option<Duration> {
        let awaits_decoder = self.relay.leg == Leg::Prefill && state.facts.listing.kind.is_sglang();
        awaits_decoder.then(|| state.queue.unmet_for(now, self.ticket))?
    }
}
