//! Finding out whether an engine keeps tenants apart.
//!
//! It does if its own cache honours `cache_salt`, which a [`trial`] shows, and nothing else caches
//! its prompts, which it must [show](backing) unless the operator vouches for what does.

mod backing;
mod cold;
mod drafts;
mod hangups;
mod scorers;
mod trial;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use quillpath_core::PROMISED_WAIT;
use quillpath_core::offer::EngineKind;
use quillpath_core::task::Task;
use quillpath_engine::SaltCheck;
use tokio::time::{Instant, sleep, timeout};

use self::backing::Doubt;
use self::trial::PROMPT_TOKENS;
use crate::state::{TRIAL_PATIENCE, new_salt};
use crate::timing::TICK;
use crate::watch::Watch;

/// Trials are repeated after pauses that double between these.
const PAUSES: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(600)];
/// A pause is at least so many times a trial's compute, beyond the part that no client would miss.
const REST: u32 = 30;
const UNMISSED: Duration = Duration::from_secs(1);

impl Watch {
    /// Tries each run of the engine before it gets requests, and now and then afterwards.
    pub async fn check_salts(&self) {
        tokio::join!(self.try_each_run(), self.watch_process(), self.keep_weighing());
    }

    async fn try_each_run(&self) {
        let mut has_warned = false;
        loop {
            while !*self.is_up.borrow()
                || !self.facts().is_listed
                || self.state.lock().pulse.declines()
            {
                sleep(TICK).await;
            }
            tokio::select! {
                biased;
                () = self.signals.replaced.notified() => {}
                Err(error) = self.try_salts() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("cannot try the engine's salts yet: {error:#}");
                    }
                    sleep(Duration::from_millis(500)).await;
                }
            }
        }
    }

    async fn try_salts(&self) -> anyhow::Result<Infallible> {
        self.identify_process().await?;
        self.weigh_ahead().await;
        let finding = self.examine().await?;
        // A full engine proves nothing, and that verdict would turn every tenant away for good.
        let waits = self.change(|state| state.is_retried && state.facts.isolation.is_shared());
        ensure!(
            !waits || finding != SaltCheck::Unproven,
            "it loses a prompt at once, or reports no hits. Requests wait until it passes again"
        );
        self.record(finding);
        let mut pause = PAUSES[0];
        loop {
            let cost = self.state.lock().queue.time_for(3 * PROMPT_TOKENS[0]);
            let rest = pause.max(REST * cost.saturating_sub(UNMISSED)).min(PAUSES[1]);
            self.await_next_trial(Instant::now() + rest).await;
            let cold = self.facts().isolation.run.cold;
            let has_changed =
                self.record(self.examine().await?) || self.facts().isolation.run.cold != cold;
            pause = if has_changed { PAUSES[0] } else { PAUSES[1].min(2 * pause) };
        }
    }

    async fn examine(&self) -> anyhow::Result<SaltCheck> {
        let (kind, check) =
            self.change(|state| (state.facts.listing.kind, state.facts.isolation.check()));
        self.find_seats().await;
        // No trial can change this verdict, and requests would wait for its prompts.
        if kind == EngineKind::LlamaCpp
            && self.args.owner().is_some()
            && self.state.lock().is_retried
        {
            return Ok(SaltCheck::Ignored);
        }
        if self.engine.task != Task::Generate
            && let Some(verdict) = self.examine_scorer(kind).await?
        {
            return Ok(verdict);
        }
        // This also times the engine.
        let planted = self.plant().await?;
        if check == SaltCheck::Pending {
            let _both = self.count_own(2);
            self.try_passing(&new_salt()).await;
        }
        if kind == EngineKind::LlamaCpp {
            self.try_going_cold(planted.as_ref().map(|it| &it.0)).await?;
            // It reads no salt, and a stranger misses there whenever it is given another slot.
            return Ok(SaltCheck::Ignored);
        }
        let mut doubt = self.unvouched_backing(kind).await?;
        if doubt.is_none() && self.engine.task == Task::Generate && !kind.is_sglang() {
            doubt = self.may_share_drafts().await?.then_some(Doubt::Drafts);
        }
        if let Some(doubt) = doubt {
            if check != SaltCheck::Backed && doubt == Doubt::Drafts {
                tracing::warn!("the engine serves only an owner, since {doubt}");
            } else if check != SaltCheck::Backed {
                tracing::warn!(
                    "a cache that ignores cache_salt may lie behind the engine, since {doubt}. It \
                     serves only an owner; give --trust-engine-cache if there is no such cache"
                );
            }
            return Ok(SaltCheck::Backed);
        }
        match planted {
            Some(planted) => self.prove(planted).await,
            None if self.says_it_has_no_cache(kind).await? => Ok(SaltCheck::Honoured),
            None => Ok(SaltCheck::Unproven),
        }
    }

    /// Why there may be a cache behind the engine for which nobody vouches. An error says nothing
    /// either way.
    async fn unvouched_backing(&self, kind: EngineKind) -> anyhow::Result<Option<Doubt>> {
        let told =
            timeout(TRIAL_PATIENCE, self.doubt_backing(kind)).await.context("no answer").flatten();
        let is_trusted = self.args.trust_engine_cache;
        let doubt = if is_trusted { told.unwrap_or(Some(Doubt::Silent)) } else { told? };
        let had_connector =
            std::mem::replace(&mut self.state.lock().facts.may_have_connector, doubt.is_some());
        if had_connector && self.facts().declared.role.is_some() && self.facts().role().is_none() {
            tracing::warn!("the engine is not set up to split requests, so its role is ignored");
        }
        let doubt = doubt.filter(|it| !is_trusted || *it == Doubt::Drafts);
        let relies_on_salt = doubt.is_some() && self.args.weights_version.is_some();
        self.change(|state| state.facts.isolation.run.relies_on_salt = relies_on_salt);
        Ok(doubt)
    }

    /// A trial also times the engine, so one comes early if that is in doubt.
    async fn await_next_trial(&self, due: Instant) {
        loop {
            // Engines that share a host would seem slow if they were timed together.
            sleep(PAUSES[0].mul_f32(1.0 + fastrand::f32() / 4.0)).await;
            let state = self.state.lock();
            let check = state.facts.isolation.check();
            // Nothing can undo this verdict, and each trial displaces a prompt of llama.cpp's owner.
            // But an engine that was timed badly may get no traffic to correct that.
            let may_go_cold =
                state.facts.listing.kind == EngineKind::LlamaCpp && self.args.owner().is_none();
            let is_final = check == SaltCheck::Ignored && state.admitted > 0 && !may_go_cold;
            let is_due = Instant::now() >= due && !is_final;
            let is_wanted = match state.jobs.is_empty() {
                true if self.args.let_engine_idle => false,
                is_idle => is_due || is_idle && state.queue.doubts_rate(),
            };
            if is_wanted {
                return;
            }
        }
    }

    /// On a slow engine, a routine trial's prompt lets a burst of requests begin first.
    async fn give_way(&self, tokens: u32) {
        let until = Instant::now() + PROMISED_WAIT;
        let is_in_the_way = || {
            let state = self.state.lock();
            state.facts.isolation.check() != SaltCheck::Pending
                && state.queue.time_for(2 * tokens) > UNMISSED
                && state.queue.has_prompts()
        };
        while Instant::now() < until && is_in_the_way() {
            sleep(TICK).await;
        }
    }

    /// Returns whether the verdict has changed.
    fn record(&self, check: SaltCheck) -> bool {
        let has_changed = self.change(|state| {
            let before = state.facts.isolation.check();
            state.facts.isolation.record(check);
            state.is_retried = false;
            self.heed(state, &self.uplink.ledger().get());
            let tenant = state.facts.isolation.only_tenant();
            match state.facts.isolation.check() {
                now if now == before => {}
                SaltCheck::Ignored => tracing::warn!(
                    tenant,
                    "the engine, or a cache behind it, ignores cache_salt, so only an owner may \
                     hit its cache"
                ),
                SaltCheck::Unproven => tracing::warn!(
                    tenant,
                    "the engine's cache hits cannot be seen, or it loses them at once, so it cannot \
                     show that it keeps tenants apart and serves only an owner; start vLLM with \
                     --enable-prompt-tokens-details or SGLang with --enable-cache-report"
                ),
                SaltCheck::Honoured | SaltCheck::Pending | SaltCheck::Backed => {}
            }
            if before == SaltCheck::Pending {
                tracing::info!(model = self.model.name, "the engine is serving");
            }
            if let Some(trouble) = state.facts.isolation.sharing().trouble()
                && before != state.facts.isolation.check()
            {
                tracing::warn!("{trouble}");
            }
            before != state.facts.isolation.check()
        });
        self.renew_record();
        if has_changed {
            self.uplink.changed_urgently();
        }
        has_changed
    }
}
