//! The tasks that keep watch on the engine's health, its models and its load.

use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use quillpath_core::offer::EngineKind;
use quillpath_engine::Gauges;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::survey::{OtherModel, Survey};
use crate::engine::{Listing, MIXES_ADAPTERS, Unsuccessful};
use crate::state::State;
use crate::state::{PROBE, Planted, is_hit};
use crate::timing::{CALL_TIMEOUT, INTERVAL, SEAT_TIMEOUT, TICK, next_multiple};
use crate::watch::Watch;
use quillpath_node::clock::now;

/// Adapters come and go while an engine runs.
const LISTING_INTERVAL: Duration = Duration::from_secs(2);

impl State {
    /// What an idle engine is asked for, if nothing else would show that its credit is still good.
    fn keepsake_to_ask(&self) -> Option<Planted> {
        let is_unwatched = !self.mirror.has_events() && self.mirror.credited_blocks() > 0;
        self.keepsake.as_ref().filter(|_| is_unwatched && self.jobs.is_empty()).cloned()
    }

    /// llama.cpp has gauges only with `--metrics`, and none that counts its slots.
    fn with_slots(&self, gauges: Option<Gauges>) -> Option<Gauges> {
        let Some(slots) = self.facts.listing.slots else { return gauges };
        let sent = self.jobs_in_engine() as u32;
        let (running, waiting) = (sent.min(slots), sent.saturating_sub(slots));
        let gauges = gauges.unwrap_or(Gauges { running, waiting, ..Gauges::default() });
        Some(Gauges { max_running: Some(slots), ..gauges })
    }
}

impl Watch {
    /// Returns if the engine has another model now, and is one of `--engines`.
    pub(super) async fn check_health(&self) {
        let (mut was_failing, mut listed_at) = (false, None::<Instant>);
        let (mut first_name, mut survey, mut surveyed_run) = (None, Survey::default(), None);
        loop {
            // SGLang takes a second over each check, so the pause counts from its start.
            let (asked, next, run) = (now(), Instant::now() + INTERVAL, self.current_run());
            let is_new = was_failing || !self.facts().is_listed;
            // A check that times out keeps what it has found.
            if is_new && surveyed_run.replace(run) != Some(run) {
                survey = Survey::default();
            }
            let check = async {
                if is_new || listed_at.is_none_or(|at| at.elapsed() > LISTING_INTERVAL) {
                    let listing = self.list(&mut survey, &mut first_name).await?;
                    if was_failing
                        && self.engine.rank.is_none()
                        && self.engine.gauges(listing.kind).await?.len() > 1
                    {
                        tracing::warn!(
                            "the engine has gained ranks; restart its bridge to use them"
                        );
                    }
                    self.offer(listing, run, !was_failing);
                    listed_at = Some(Instant::now());
                }
                self.engine.check_health().await
            };
            let checked = tokio::select! {
                biased;
                // What it has found so far is of the last run.
                () = self.signals.replaced.notified() => continue,
                checked = timeout(CALL_TIMEOUT, check) => checked,
            };
            if let Ok(result) = checked {
                surveyed_run = None;
                let follows = self.args.is_listed() && self.args.model.is_none();
                match (&result, std::mem::replace(&mut was_failing, result.is_err())) {
                    (Err(error), _) if follows && error.is::<OtherModel>() => {
                        return tracing::info!("the engine joins again: {error}");
                    }
                    (Err(error), false) => {
                        tracing::warn!("the engine takes no requests: {error:#}");
                        error.is::<OtherModel>().then(|| self.engine_replaced());
                    }
                    (result, true) => {
                        self.engine_replaced();
                        self.state.lock().facts.is_listed = result.is_ok();
                    }
                    (Ok(()), false) => {}
                }
                let mut state = self.state.lock();
                state.pulse.checked(asked, now(), result.is_ok());
                if result.is_err() {
                    state.mirror.doubt(now());
                }
                drop(state);
                self.refresh();
            }
            _ = timeout_at(next, self.signals.replaced.notified()).await;
        }
    }

    /// Takes the listing of a `run`. Only one that `is_sound` may be tried before its health check.
    fn offer(&self, listing: Listing, run: u64, is_sound: bool) {
        let is_stranger = {
            let facts = self.facts();
            facts.is_listed && !facts.listing.is_of_same_engine(&listing)
        };
        if is_stranger {
            self.doubt_engine();
        }
        if self.current_run() != run {
            return;
        }
        if self.state.lock().facts.listing != listing {
            self.change(|state| {
                if listing.withholds_adapters && !state.facts.listing.withholds_adapters {
                    tracing::warn!("{MIXES_ADAPTERS}");
                }
                state.scales.follow(&state.facts.listing, &listing);
                state.facts.listing = listing;
                self.heed(state, &self.uplink.ledger().get());
            });
        }
        self.state.lock().facts.is_listed |= is_sound;
    }

    pub(super) async fn read_gauges(&self) {
        let (mut asked, mut ended) = (now(), 0);
        loop {
            let asked_before = std::mem::replace(&mut asked, now());
            let kind = self.facts().listing.kind;
            // llama.cpp loads its model again for any page but those of the health checks.
            let may_sleep = self.args.let_engine_idle && kind == EngineKind::LlamaCpp;
            if may_sleep && self.state.lock().jobs.is_empty() {
                self.change(|state| state.queue.observe(now(), state.with_slots(None)));
            } else if let Ok(Ok(ranks)) = timeout(CALL_TIMEOUT, self.engine.gauges(kind)).await {
                let gauges = ranks.into_values().nth(self.engine.rank.unwrap_or(0).into());
                // An engine counts a request whose blocks are on their way as waiting, but it
                // lacks no seat.
                let loading = self.mover.as_ref().map_or(0, |it| it.transfer.reads() as u32);
                self.change(|state| {
                    let mut gauges = state.with_slots(gauges);
                    if let Some(gauges) = &mut gauges {
                        gauges.waiting =
                            gauges.waiting.saturating_sub(loading + state.own_requests);
                        gauges.deferred = gauges.deferred.saturating_sub(loading);
                    }
                    // Only the scheduler moves these. SGLang's health check may be answered for
                    // another rank's, or for none.
                    if let Some((before, after)) = state.queue.gauges().zip(gauges)
                        && (after.progress > before.progress
                            || after.memory_share != before.memory_share)
                    {
                        state.pulse.stepped_since(asked_before, now());
                    }
                    state.pulse.responded(asked, now());
                    state.queue.observe(now(), gauges);
                    // Our plug-in's blocks are credited to stores, and a split's connector keeps none.
                    let may_offload = self.mover.is_none() && state.facts.role().is_none();
                    let gauges = gauges.unwrap_or_default();
                    let host = gauges.host_tokens.filter(|&told| told > 0 || may_offload);
                    let was_busy = ended < state.admitted;
                    ended = state.admitted.saturating_sub(state.jobs.len() as u64);
                    state.mirror.observe(
                        gauges,
                        host.or(state.facts.listing.host_tokens),
                        was_busy,
                    );
                });
            } else if !*self.is_up.borrow() {
                // The last reading counts requests that have gone with the engine.
                self.change(|state| state.queue.observe(now(), None));
            }
            sleep(INTERVAL).await;
        }
    }

    /// Sends turns when they are due, and ends credit on time even when every probe hangs.
    pub(super) async fn keep_time(&self) {
        let mut woke = now();
        loop {
            let wake_at = self.state.lock().queue.wake_at(now());
            let tick = next_multiple(now(), TICK);
            let pause = wake_at.map_or(tick, |at| tick.min(at)) - now();
            let _ = timeout(pause, self.signals.rescheduled.notified()).await;
            let late = (now() - std::mem::replace(&mut woke, now())).saturating_sub(pause);
            if late > TICK {
                self.state.lock().queue.woke_late(now(), late);
            }
            if wake_at.is_some() || !self.state.lock().turns.is_empty() {
                self.change(|_| {});
            }
            self.refresh();
        }
    }

    /// Has an idle scheduler take a step. That proves it alive, and makes it publish a reset of its
    /// cache.
    pub(super) async fn stir(&self) {
        loop {
            let idle_in = self.state.lock().pulse.idle_in(now());
            sleep(TICK.max(idle_in + TICK / 2)).await;
            if !self.state.lock().pulse.is_idle(now()) {
                continue;
            }
            if !matches!(timeout(SEAT_TIMEOUT, self.cause_step()).await, Ok(Ok(()))) {
                sleep(INTERVAL).await;
            }
        }
    }

    async fn cause_step(&self) -> anyhow::Result<()> {
        if self.state.lock().mirror.shares_blocks() {
            let keepsake = self.state.lock().keepsake_to_ask();
            if let Some(keepsake) = keepsake {
                return self.check_memory(keepsake).await;
            }
            return self.time_prefill(None, PROBE).await.map(drop);
        }
        // Any prompt would take a session's slot. The list of slots comes from the scheduler too.
        self.engine.send(Method::GET, "/slots", &[], Bytes::new()).await?;
        self.state.lock().pulse.stepped(now());
        Ok(())
    }

    /// Engines evict in order of use. One that has lost the keepsake has lost what came before it.
    /// If too little has come since to push that out, the engine has been emptied.
    async fn check_memory(&self, Planted { salt, prompt }: Planted) -> anyhow::Result<()> {
        let stamp = self.state.lock().mirror.stamp();
        let hit = self.time_prefill(Some(&salt), &prompt).await.inspect_err(|error| {
            // The engine has come back with a smaller window.
            self.state.lock().keepsake.take_if(|_| Unsuccessful::refusal(error).is_some());
        })?;
        self.change(|state| {
            let (asked, tokens) = std::mem::replace(&mut state.keepsake_age, (stamp, 0));
            // Its memory holds at least one window.
            let memory = state.queue.gauges().and_then(|it| it.memory_tokens);
            let memory = memory.or(state.facts.listing.window.map(u64::from)).unwrap_or(0);
            if !is_hit(hit.unwrap_or(0)) {
                state.mirror.evicted(if tokens < memory / 2 { stamp } else { asked });
            }
        });
        Ok(())
    }
}
