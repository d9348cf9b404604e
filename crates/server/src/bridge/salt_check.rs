//! Trying whether the engine, and any cache behind it, honours `cache_salt`.

use std::time::Duration;

use anyhow::Context;
use quillpath_core::engine::{SaltCheck, trial_salt};
use tokio::time::{Instant, sleep, timeout};

use super::Bridge;
use super::health::TICK;

/// Two whole chunks of LMCache's, and then longer prompts for hybrid models' large blocks.
const PROMPT_TOKENS: [u32; 3] = [600, 2400, 9600];
/// Shared caches are written in the background.
const WRITE_TIME: Duration = Duration::from_millis(200);
/// Others are written only later, so the trial is repeated after pauses that double between these.
const PAUSES: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(600)];
/// A trial waits its turn in a full engine.
const PATIENCE: Duration = Duration::from_secs(120);

impl Bridge {
    /// Tries each run of the engine before it gets requests, and now and then afterwards.
    pub(super) async fn check_salts(&self) {
        let mut has_warned = false;
        loop {
            while !*self.is_up.borrow() || self.state.lock().pulse.declines() {
                sleep(TICK).await;
            }
            tokio::select! {
                Err(error) = self.try_salts() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("cannot try the engine's salts yet: {error:#}");
                    }
                    sleep(Duration::from_millis(500)).await;
                }
                () = self.signals.replaced.notified() => {}
            }
        }
    }

    async fn try_salts(&self) -> anyhow::Result<std::convert::Infallible> {
        let (mut prompt, mut owner, mut pause) = (Vec::new(), 0, PAUSES[0]);
        loop {
            // A busy engine may have evicted the prompt before it was repeated.
            if SaltCheck::judge(owner, 0) == SaltCheck::Unproven {
                (prompt, owner) = self.cache_a_prompt().await?;
            }
            let stranger = self.hit(&trial_salt(fastrand::u64(..)), &prompt).await?;
            if pause == PAUSES[0] {
                self.try_passing(&trial_salt(fastrand::u64(..))).await;
            }
            self.record(SaltCheck::judge(owner, stranger.unwrap_or(0)));
            self.await_next_trial(Instant::now() + pause).await;
            pause = PAUSES[1].min(2 * pause);
        }
    }

    /// Returns the prompt, and the tokens that hit when it was repeated under the same salt.
    async fn cache_a_prompt(&self) -> anyhow::Result<(Vec<u32>, u32)> {
        let longest = self.state.lock().listing.window.map_or(u32::MAX, |window| window / 2);
        let (mut prompt, mut repeat) = (Vec::new(), None);
        for tokens in PROMPT_TOKENS {
            prompt = (0..tokens.min(longest)).map(|_| fastrand::u32(32..256)).collect();
            let salt = trial_salt(fastrand::u64(..));
            self.hit(&salt, &prompt).await?;
            repeat = self.hit(&salt, &prompt).await?;
            if repeat != Some(0) || tokens >= longest {
                break;
            }
        }
        sleep(WRITE_TIME).await;
        Ok((prompt, repeat.unwrap_or(0)))
    }

    /// A trial also times the engine, so one comes early if that is in doubt.
    async fn await_next_trial(&self, due: Instant) {
        loop {
            sleep(PAUSES[0]).await;
            let state = self.state.lock();
            // Nothing can undo that verdict, and each trial displaces a prompt in llama.cpp.
            let is_due = Instant::now() >= due && state.isolation.check() != SaltCheck::Ignored;
            let is_wanted = match state.jobs.is_empty() {
                true if self.args.let_engine_idle => false,
                is_idle => is_due || is_idle && state.queue.doubts_rate(),
            };
            if is_wanted {
                return;
            }
        }
    }

    /// The tokens of a prompt that the engine says it found cached.
    async fn hit(&self, salt: &str, prompt: &[u32]) -> anyhow::Result<Option<u32>> {
        timeout(PATIENCE, self.time_prefill(Some(salt), prompt)).await.context("no answer")?
    }

    fn record(&self, check: SaltCheck) {
        self.change(|state| {
            let before = state.isolation.check();
            state.isolation.record(check);
            let tenant = state.isolation.only_tenant();
            match state.isolation.check() {
                now if now == before => {}
                SaltCheck::Ignored => tracing::warn!(
                    tenant,
                    "the engine, or a cache behind it, ignores cache_salt, so it serves one tenant \
                     only; --tenant says which"
                ),
                SaltCheck::Unproven => tracing::warn!(
                    tenant,
                    "the engine reports no cache hits, so it cannot show that it keeps tenants \
                     apart and serves one only; start vLLM with --enable-prompt-tokens-details or \
                     SGLang with --enable-cache-report"
                ),
                SaltCheck::Honoured | SaltCheck::Pending => {}
            }
            if before == SaltCheck::Pending {
                tracing::info!(model = self.model.name, "the engine is serving");
            }
        });
    }
}
