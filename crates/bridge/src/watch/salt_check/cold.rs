//! Which work llama.cpp can do without its cache, and so without an owner.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use hyper::Method;
use quillpath_core::task::{Task, Tasks};
use quillpath_engine::SaltCheck;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use super::trial::{ATTEMPTS, may_be_too_long};
use crate::engine::{Engine, Unsuccessful, Usage};
use crate::state::{Planted, TRIAL_PATIENCE, is_hit, new_salt, random_tokens};
use crate::watch::Watch;

/// llama.cpp caches single tokens, and by default embeds no more than 512 at once.
const LLAMA_TOKENS: [u32; 2] = [32, 400];
/// A prompt that takes so long is mostly compute, so no longer one is needed.
const TELLING: Duration = Duration::from_millis(200);
/// A repeat has saved no work if it takes this share of a new prompt's time, less the jitter.
const SAME_WORK: f64 = 0.8;
const JITTER: Duration = Duration::from_millis(1);

impl Watch {
    /// Finds the work for which llama.cpp reuses nothing.
    pub(super) async fn try_going_cold(&self, held: Option<&Planted>) -> anyhow::Result<()> {
        if self.args.owner().is_some() {
            return Ok(());
        }
        let (known, mut cold) = (self.facts().isolation.run.cold, Tasks::default());
        if self.engine.task == Task::Generate
            && self.misses_if_told_to(held).await?
            && self.drafts_nothing().await?
        {
            cold.insert(Task::Generate);
            cold.insert(Task::Infill);
        }
        for task in [Task::Embed, Task::Rerank] {
            let finding = match self.repeats_all_work(task).await {
                // Most models serve neither.
                Err(error) if Unsuccessful::refusal(&error).is_some() => Some(false),
                finding => finding.ok().flatten(),
            };
            // A busy engine's times prove nothing, which neither ends a pass nor turns tenants away.
            let is_awaited = task == self.engine.task && self.state.lock().is_retried;
            ensure!(finding.is_some() || !is_awaited, "its times do not show whether it caches");
            if finding.unwrap_or(known.contains(task)) {
                cold.insert(task);
            }
        }
        self.change(|state| state.facts.isolation.run.cold = cold);
        Ok(())
    }

    /// Its drafts may come from a table of all requests' text, which no request can turn off.
    async fn drafts_nothing(&self) -> anyhow::Result<bool> {
        let page = timeout(TRIAL_PATIENCE, self.engine.ask(Method::GET, "/slots", Bytes::new()));
        let page = page.await.context("no answer")??;
        let page: Value = serde_json::from_slice(&page).unwrap_or_default();
        let slots = page.as_array().filter(|it| !it.is_empty());
        Ok(slots.is_some_and(|it| it.iter().all(|slot| slot["speculative"] == false)))
    }

    async fn misses_if_told_to(&self, held: Option<&Planted>) -> anyhow::Result<bool> {
        let Some(Planted { prompt, .. }) = held else { return Ok(true) };
        let model = self.name_at_engine();
        let body =
            json!({"model": model, "prompt": prompt, "max_tokens": 1, "cache_prompt": false});
        let reply = self.engine.ask(Method::POST, "/v1/completions", body.to_string().into());
        let _counted = self.count_own(1);
        let reply = timeout(TRIAL_PATIENCE, reply).await.context("no answer")??;
        Ok(Usage::find(&reply).is_some_and(|it| it.counts.cached.unwrap_or(0) == 0))
    }

    /// Whether a prompt that has just been computed neither hits nor is quicker under another salt.
    /// Delays only add time, so the quickest of each kind are compared. It is none if they leave
    /// that open, as when every one of a kind may have waited behind a client's.
    async fn repeats_all_work(&self, task: Task) -> anyhow::Result<Option<bool>> {
        let tokens = self.telling_length(task).await?;
        let (mut new, mut repeated) = (Duration::MAX, Duration::MAX);
        let (mut was_new_alone, mut was_repeat_alone) = (false, false);
        for attempt in 1..=3 * ATTEMPTS {
            let prompt = Vec::from_iter(random_tokens(tokens));
            let time = self.noting_if_alone(&mut was_new_alone, self.time_stranger(task, &prompt));
            new = new.min(time.await?.0);
            let repeat = self.time_stranger(task, &prompt);
            let (time, has_hit) = self.noting_if_alone(&mut was_repeat_alone, repeat).await?;
            repeated = repeated.min(time);
            let is_quicker = was_new_alone && repeated + TELLING < new / 2;
            let is_as_slow = was_repeat_alone && repeated + JITTER >= new.mul_f64(SAME_WORK);
            if has_hit || attempt >= ATTEMPTS && is_quicker {
                return Ok(Some(false));
            } else if attempt >= ATTEMPTS && is_as_slow {
                return Ok(Some(true));
            }
        }
        Ok(None)
    }

    /// Sets `was_alone` if no client's job was sent to the engine beside the `probe`.
    async fn noting_if_alone<T>(&self, was_alone: &mut bool, probe: impl Future<Output = T>) -> T {
        let admitted = self.change(|state| state.jobs.is_empty().then_some(state.admitted));
        let outcome = probe.await;
        // Until the first verdict, jobs wait in the bridge.
        *was_alone |= self.change(|state| {
            admitted == Some(state.admitted) || state.facts.isolation.check() == SaltCheck::Pending
        });
        outcome
    }

    /// The first length that takes long enough, or else the longest that the engine accepts.
    async fn telling_length(&self, task: Task) -> anyhow::Result<usize> {
        let mut accepted = 0;
        for wanted in LLAMA_TOKENS {
            accepted = wanted as usize;
            let time = loop {
                match self.time_stranger(task, &Vec::from_iter(random_tokens(accepted))).await {
                    // Not every engine tells its window.
                    Err(error) if may_be_too_long(&error) && accepted > 1 => accepted /= 2,
                    outcome => break outcome?.0,
                }
            };
            if time >= TELLING || accepted < wanted as usize {
                break;
            }
        }
        Ok(accepted)
    }

    /// The time of a prompt under a new salt, and whether its answer shows a hit.
    async fn time_stranger(&self, task: Task, prompt: &[u32]) -> anyhow::Result<(Duration, bool)> {
        let (mut engine, model, salt) =
            (Engine::clone(&self.engine), self.name_at_engine(), new_salt());
        engine.task = task;
        let kind = self.facts().listing.kind;
        let (sent, _counted) = (Instant::now(), self.count_own(1));
        let hit = timeout(TRIAL_PATIENCE, engine.probe(kind, &model, Some(&salt), prompt)).await;
        Ok((sent.elapsed(), hit.context("no answer")??.is_some_and(is_hit)))
    }
}
