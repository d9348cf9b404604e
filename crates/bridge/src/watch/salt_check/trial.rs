//! The trial that shows whether an engine's own cache honours `cache_salt`.

use std::time::Duration;

use anyhow::Context;
use quillpath_core::BLOCK_TOKENS;
use quillpath_engine::SaltCheck;
use quillpath_node::clock::now;
use tokio::time::{Instant, sleep, timeout};

use crate::engine::{Counters, Unsuccessful};
use crate::state::{Planted, TRIAL_PATIENCE, is_hit, new_salt, random_tokens};
use crate::timing::TICK;
use crate::watch::Watch;

/// A busy engine may evict a trial's prompt before its end.
pub(super) const ATTEMPTS: usize = 3;
/// The longer prompts are for engines with large blocks.
pub const PROMPT_TOKENS: [u32; 3] = [600, 2400, 9600];
/// So often is a prompt sent while other requests blur the engine's counters.
const BLURRED_ATTEMPTS: usize = 8;
/// The random part of the pause after each such attempt doubles between these.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// vLLM may answer before it has counted.
const COUNTING_TICKS: usize = 10;

/// Where an engine shows its hits.
#[derive(Clone, Copy)]
pub enum Meter {
    Answers,
    Counters,
}

pub fn may_be_too_long(error: &anyhow::Error) -> bool {
    matches!(Unsuccessful::refusal(error), Some(400 | 413 | 422))
}

impl Watch {
    /// A miss proves something only if the prompt was cached at the time. So the owner extends its
    /// prompt, a stranger sends the opening, and the owner must then hit beyond that. The opening
    /// itself could be the stranger's copy.
    pub(super) async fn prove(&self, first: (Planted, Meter)) -> anyhow::Result<SaltCheck> {
        let (mut first, mut attempts, mut blurred) = (Some(first), 0, 0);
        // An attempt whose last hit was hidden by other requests says nothing of the engine.
        while attempts < ATTEMPTS + blurred.min(BLURRED_ATTEMPTS) {
            attempts += 1;
            let planted = if first.is_some() { first.take() } else { self.plant().await? };
            let Some((Planted { salt, prompt }, meter)) = planted else { break };
            let longer = Vec::from_iter(prompt.iter().copied().chain(random_tokens(prompt.len())));
            self.give_way(prompt.len() as u32).await;
            self.send_trial(meter, &salt, &longer).await?;
            self.give_way(prompt.len() as u32).await;
            match self.clear_hit(meter, None, &prompt).await? {
                Some(hit) if is_hit(hit) => {
                    self.state.lock().facts.isolation.note_leak();
                    return Ok(SaltCheck::Ignored);
                }
                Some(_) => {}
                None => continue,
            }
            // This cannot be asked twice, since asking caches it.
            let hit = self.hit(meter, &salt, &longer, blurred).await?;
            blurred += usize::from(hit.is_none());
            if hit.is_some_and(|it| is_hit(it.saturating_sub(prompt.len() as u32))) {
                return Ok(SaltCheck::Honoured);
            }
        }
        Ok(SaltCheck::Unproven)
    }

    /// The shortest prompt that is seen to hit when its owner repeats it, if any is.
    pub(super) async fn plant(&self) -> anyhow::Result<Option<(Planted, Meter)>> {
        for tokens in self.prompt_lengths() {
            let (salt, prompt) = (new_salt(), Vec::from_iter(random_tokens(tokens as usize)));
            self.give_way(tokens).await;
            self.send_trial(Meter::Answers, &salt, &prompt).await?;
            let (meter, hit) = match self.send_trial(Meter::Answers, &salt, &prompt).await? {
                Some(hit) => (Meter::Answers, Some(hit)),
                None if self.counters().await?.count_hits() => {
                    (Meter::Counters, self.clear_hit(Meter::Counters, Some(&salt), &prompt).await?)
                }
                None => break,
            };
            let Some(hit) = hit.filter(|&it| is_hit(it) || !self.engine.forgets_trials()) else {
                break;
            };
            if is_hit(hit) {
                let planted = Planted { salt, prompt };
                if let Meter::Answers = meter {
                    self.state.lock().keepsake.get_or_insert_with(|| planted.clone());
                }
                return Ok(Some((planted, meter)));
            }
        }
        Ok(None)
    }

    /// Those of [`PROMPT_TOKENS`], cut so that twice each fits the engine's window.
    pub(super) fn prompt_lengths(&self) -> Vec<u32> {
        let state = self.state.lock();
        let limits =
            [state.facts.listing.window, state.facts.refused_tokens.map(|tokens| tokens / 2)];
        let window = limits.into_iter().flatten().min().unwrap_or(u32::MAX);
        let longest = (window.saturating_sub(BLOCK_TOKENS as u32) / 2).max(1);
        let mut lengths = PROMPT_TOKENS.map(|tokens| tokens.min(longest)).to_vec();
        lengths.dedup();
        lengths
    }

    /// Sends a prompt until its hit is known: as its `owner`, or else as a new stranger each time.
    async fn clear_hit(
        &self,
        meter: Meter,
        owner: Option<&str>,
        prompt: &[u32],
    ) -> anyhow::Result<Option<u32>> {
        for blurred in 0..BLURRED_ATTEMPTS {
            let salt = owner.map_or_else(new_salt, str::to_owned);
            if let Some(hit) = self.hit(meter, &salt, prompt, blurred).await? {
                return Ok(Some(hit));
            }
        }
        Ok(None)
    }

    /// The tokens of a prompt that the engine found cached, unless other requests have hidden that.
    /// They have `blurred` so many readings before this one.
    async fn hit(
        &self,
        meter: Meter,
        salt: &str,
        prompt: &[u32],
        blurred: usize,
    ) -> anyhow::Result<Option<u32>> {
        if let Meter::Answers = meter {
            // Some engines leave out a count of zero.
            return Ok(self.send_trial(meter, salt, prompt).await?.or(Some(0)));
        }
        let (began, before) = (Instant::now(), self.counters().await?);
        self.send_trial(meter, salt, prompt).await?;
        for _ in 0..COUNTING_TICKS {
            let after = self.counters().await?;
            if after.queries_since(&before) >= Some(prompt.len() as f64) {
                let hit = after.lone_hit_since(&before, prompt.len());
                if hit.is_none() {
                    // Another trial of this engine, as under a second name, would keep in step.
                    let most = PAUSES[0].max(4 * began.elapsed()) * (1 << blurred);
                    sleep(PAUSES[0] + most.min(PAUSES[1]).mul_f64(fastrand::f64())).await;
                }
                return Ok(hit);
            }
            sleep(TICK).await;
        }
        Ok(None)
    }

    async fn counters(&self) -> anyhow::Result<Counters> {
        timeout(TRIAL_PATIENCE, Counters::read(&self.engine)).await.context("no answer")?
    }

    /// Returns the hit that the engine's answer gives.
    async fn send_trial(
        &self,
        meter: Meter,
        salt: &str,
        prompt: &[u32],
    ) -> anyhow::Result<Option<u32>> {
        let send = async |prompt| {
            let reply = async {
                match meter {
                    Meter::Answers => self.time_prefill(Some(salt), prompt).await,
                    // A hit that the answer does not show would pass for great speed.
                    Meter::Counters => self.own_prefill(Some(salt), prompt).await,
                }
            };
            timeout(TRIAL_PATIENCE, reply).await.context("no answer")?
        };
        self.state.lock().queue.begin_trial(now(), prompt.len() as u32);
        let reply = send(prompt).await;
        self.state.lock().queue.end_trial();
        // Not every engine tells its window. If it takes one token, the length was at fault.
        if let Err(error) = &reply
            && may_be_too_long(error)
            && send(&prompt[..1]).await.is_ok()
        {
            self.state.lock().facts.refused_tokens = Some(prompt.len() as u32);
        }
        reply
    }
}
