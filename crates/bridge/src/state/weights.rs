//! Finds out which weights compute a request, before another engine has a part in it.
//!
//! `--weights-version` says so. A probe checks that word, and so runs only under a version.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use quillpath_core::task::Task;
use quillpath_core::weights::{Print, Weights};
use quillpath_core::wire::{Leg, Relay};
use quillpath_node::clock::now;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::scales::Reading;
use super::{Bridge, State};
use crate::engine::{Listing, Subject, TEXTS, VARIANTS};
use crate::timing::INTERVAL;

/// An engine serves after so long without its print, or after the second if requests wait for it.
const HEAD_STARTS: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(2)];
/// After so long a request goes on with what is known, since only a difference is a veto.
const REQUESTS_PATIENCE: Duration = Duration::from_secs(3);
/// A probe waits its turn in a full engine.
const PATIENCE: Duration = Duration::from_secs(120);
/// Weights can be replaced while an engine runs.
const RECHECK: Duration = Duration::from_secs(60);
/// So a stream that begins has them looked at too, unless another did within this time.
const GLANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A new stream goes on with the model's latest print after so long.
const GLANCE_PATIENCE: Duration = Duration::from_secs(1);
/// No rounding moves a glance's log-probabilities by so much, on average.
const MOST_ROUNDING: f64 = 0.4;
/// No print would show less.
const LEAST_CHANGE: f64 = 0.001;

impl Bridge {
    fn takes_print(&self, listing: &Listing) -> bool {
        self.args.weights_version.is_some()
            && listing.can_be_weighed()
            && self.engine.task == Task::Generate
    }

    /// Call before an engine serves, so that its first streams can move too.
    pub async fn weigh_ahead(&self) {
        let is_awaited = self.state.lock().is_retried;
        _ = timeout(HEAD_STARTS[usize::from(is_awaited)], self.check_ahead()).await;
    }

    pub async fn keep_weighing(&self) {
        let mut pause = INTERVAL;
        loop {
            sleep(pause).await;
            let is_due = {
                let state = self.state.lock();
                let may_rest = self.args.let_engine_idle && state.jobs.is_empty();
                let is_old = state.scales.checked_at.is_some_and(|at| now() - at > RECHECK);
                let is_new = !state.scales.is_current() || self.unweighed(&state).is_some();
                self.takes_print(&state.facts.listing)
                    && self.takes_jobs(&state)
                    && (is_new || is_old && !may_rest)
            };
            let has_failed = is_due && self.check_ahead().await.is_err();
            pause = if has_failed { RECHECK.min(2 * pause) } else { INTERVAL };
        }
    }

    async fn check_ahead(&self) -> Result<()> {
        self.check_print(None).await?;
        let next = || self.unweighed(&self.state.lock());
        while let Some(adapter) = next() {
            self.check_print(Some(&adapter)).await?;
        }
        Ok(())
    }

    /// An adapter that has never been probed, on an engine whose requests must wait for prints.
    fn unweighed(&self, state: &State) -> Option<String> {
        let is_wanted =
            state.facts.declared.role.is_some() && self.takes_print(&state.facts.listing);
        let is_new = |it: &&String| !state.scales.readings.contains_key(&Some(it.to_string()));
        state.facts.listing.adapters.keys().filter(|_| is_wanted).find(is_new).cloned()
    }

    /// The weights that will compute a request. Call it just before the engine gets that.
    pub async fn weigh(self: &Arc<Self>, relay: &Relay) -> Weights {
        let Some(version) = &self.args.weights_version else { return Weights::default() };
        let label = |it: &Listing| it.label(version, relay.adapter.as_deref());
        if relay.adapter.is_none() && !self.facts().listing.is_adapter() {
            if let Some(patience) = self.patience_for_check(relay) {
                _ = timeout(patience, self.start_check(None)).await;
            }
            let State { scales, facts, .. } = &*self.state.lock();
            let label = (!scales.is_changing).then(|| label(&facts.listing));
            return Weights { label, print: scales.print.clone().filter(|_| scales.is_current()) };
        }
        // An adapter can be replaced at any time, and vLLM reads its files again after evicting it.
        let checking = self.start_check(relay.adapter.clone());
        let print = async { timeout(REQUESTS_PATIENCE, checking).await.ok()?.ok()?.ok()? };
        let listing = self.engine.listing(Some(&self.model.name));
        let label = async { listing.await.ok().as_ref().map(label) };
        let (label, print) = tokio::join!(label, print);
        Weights { label, print }
    }

    /// None if the model needs no check. A stream that begins on a busy engine does not wait for
    /// one, and its trail follows that.
    fn patience_for_check(&self, relay: &Relay) -> Option<Duration> {
        let is_moved = !relay.trail.is_empty();
        let is_shared = is_moved || relay.leg != Leg::default();
        let State { scales, jobs, facts, .. } = &mut *self.state.lock();
        let is_due = self.takes_print(&facts.listing)
            && (is_shared || scales.asked_at.is_none_or(|at| now() - at > GLANCE_INTERVAL));
        is_due.then(|| {
            scales.asked_at = Some(now());
            match scales.is_current() {
                true if is_shared => REQUESTS_PATIENCE,
                true if jobs.len() == 1 => GLANCE_PATIENCE,
                false if is_moved => REQUESTS_PATIENCE,
                _ => Duration::ZERO,
            }
        })
    }

    /// The check outlasts a request that cannot wait for it, and so serves later ones.
    fn start_check(self: &Arc<Self>, adapter: Option<String>) -> JoinHandle<Result<Option<Print>>> {
        let bridge = self.clone();
        tokio::spawn(async move { bridge.check_print(adapter.as_deref()).await })
    }

    /// The print of the weights that the engine has now.
    async fn check_print(&self, adapter: Option<&str>) -> Result<Option<Print>> {
        let (due, model, reading) = {
            let mut state = self.state.lock();
            if !self.takes_print(&state.facts.listing) {
                return Ok(None);
            }
            let reading = state.scales.readings.entry(adapter.map(str::to_owned)).or_default();
            let reading = reading.clone();
            (now(), state.facts.listing.name_for(&self.model.name, adapter), reading)
        };
        let mut reading = reading.lock().await;
        if reading.checked_at <= Some(due) {
            self.renew(&mut reading, &model, adapter.is_none()).await?;
        }
        if adapter.is_none() {
            self.change(|state| {
                state.scales.print.clone_from(&reading.print);
                (state.scales.checked_at, state.scales.is_changing) = (reading.checked_at, false);
            });
        }
        Ok(reading.print.clone())
    }

    async fn renew(&self, reading: &mut Reading, model: &str, is_base: bool) -> Result<()> {
        // It stays unchecked if this fails.
        let (asked, mut is_doubted) =
            (now(), reading.checked_at.take() <= self.state.lock().scales.doubted_at);
        if is_doubted {
            reading.slack = 0.0;
        }
        if is_doubted || reading.tags.is_none() {
            let tags = self.chat_tags().await;
            if tags != reading.tags {
                *reading = Reading { tags, ..Reading::default() };
                is_doubted = true;
            }
        }
        let tags = &reading.tags.clone().unwrap_or_default();
        let model = Subject { model, tags };
        let glance = self.counted(1, self.engine.glance(model)).await?;
        let distance = glance.distance(&reading.glance);
        if distance > reading.slack.max(LEAST_CHANGE * glance.0.len() as f64) {
            if is_base && !is_doubted && distance > MOST_ROUNDING * glance.0.len() as f64 {
                // The old print must not be used while the new one is taken.
                self.change(|State { scales, .. }| {
                    (scales.print, scales.checked_at, scales.is_changing) = (None, None, true);
                });
            }
            let print = self.take_print(model).await?;
            match Print::compare(&print, &reading.print) {
                // That much was only this engine's rounding, which changes with its batches.
                Some(true) => reading.slack = 2.0 * distance,
                _ => (reading.print, reading.glance, reading.slack) = (print, glance, 0.0),
            }
        }
        reading.checked_at = Some(asked);
        Ok(())
    }

    /// A gateway may fail all such requests, and the weights are then probed without tags.
    async fn chat_tags(&self) -> Option<String> {
        let kind = self.facts().listing.kind;
        timeout(PATIENCE, self.engine.chat_tags(kind, &self.name_at_engine())).await.ok()?.ok()
    }

    async fn take_print(&self, model: Subject<'_>) -> Result<Option<Print>> {
        let mut texts = Vec::new();
        for text in TEXTS {
            let half = |half| self.counted(VARIANTS, self.engine.odds(model, text, half));
            texts.push((half(0).await?, half(1).await?));
        }
        let print = Print::of_odds(texts.iter().enumerate().flat_map(|(at, (first, second))| {
            (first.0.iter())
                .filter_map(move |(token, &own)| Some((at, &**token, [own, *second.0.get(token)?])))
        }));
        Ok(print.map(|it| it.after(model.tags)))
    }

    async fn counted<T>(&self, prompts: usize, call: impl Future<Output = Result<T>>) -> Result<T> {
        let _counted = self.count_own(prompts as u32);
        timeout(PATIENCE, call).await.context("no answer")?
    }
}
