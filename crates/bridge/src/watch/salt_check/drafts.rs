//! Whether vLLM's speculation drafts from other requests' answers. It does not show its method.
//!
//! The engine writes a text that no drafter could guess, and then the same text for a stranger.
//! One that takes a step for nearly every token of the repeat has not drafted from the first.

use anyhow::Context;
use hyper::Method;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::engine::{Counters, Unsuccessful};
use crate::state::{TRIAL_PATIENCE, new_salt, random_tokens};
use crate::timing::TICK;
use crate::watch::Watch;

const TOKENS: usize = 20;
/// So many may be guessed by luck. A table of answers gives about half or more.
const LUCKY: usize = 4;
/// A busy engine may join events, count others' drafts, or round the repeat to another text.
const ATTEMPTS: usize = 8;

impl Watch {
    pub(super) async fn may_share_drafts(&self) -> anyhow::Result<bool> {
        if self.state.lock().facts.isolation.run.drafts_apart {
            return Ok(false);
        }
        let accepted = async || {
            let counters = timeout(TRIAL_PATIENCE, Counters::read(&self.engine)).await;
            anyhow::Ok(counters.context("no answer")??.accepted_drafts)
        };
        if accepted().await?.is_none() {
            return Ok(false);
        }
        for _ in 0..ATTEMPTS {
            let (prompt, allowed) =
                (Vec::from_iter(random_tokens(8)), random_tokens(100).collect());
            let first = self.write(&prompt, &allowed).await?.concat();
            let before = accepted().await?;
            let repeat = self.write(&prompt, &allowed).await?;
            // vLLM may answer before it has counted.
            sleep(TICK).await;
            let drafted = accepted().await?.zip(before).map(|(after, before)| after - before);
            // Other requests can only lower the first figure, and only raise the second.
            let took_steps = repeat.len() + LUCKY >= TOKENS
                || drafted.is_some_and(|it| (0.0..=LUCKY as f64).contains(&it));
            if first.len() == TOKENS && repeat.concat() == first && took_steps {
                self.change(|state| state.facts.isolation.run.drafts_apart = true);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The tokens of each event of a new stranger's answer. Penalties keep it from repeating itself.
    async fn write(&self, prompt: &[u32], allowed: &Vec<u32>) -> anyhow::Result<Vec<Vec<u32>>> {
        let body = json!({"model": self.name_at_engine(), "prompt": prompt, "max_tokens": TOKENS,
            "cache_salt": new_salt(), "temperature": 0, "allowed_token_ids": allowed,
            "repetition_penalty": 2, "presence_penalty": 2, "frequency_penalty": 2,
            "ignore_eos": true, "stream": true, "return_token_ids": true});
        let _counted = self.count_own(1);
        let reply = self.engine.ask(Method::POST, "/v1/completions", body.to_string().into());
        let reply = match timeout(TRIAL_PATIENCE, reply).await.context("no answer")? {
            // An engine may fail at this request every time, and must still serve its owner.
            Err(error) if Unsuccessful::status(&error) == Some(500) => return Ok(Vec::new()),
            reply => reply?,
        };
        let events = reply.split(|&it| it == b'\n').filter_map(|line| {
            let mut event: Value = serde_json::from_slice(line.strip_prefix(b"data:")?).ok()?;
            serde_json::from_value(event.pointer_mut("/choices/0/token_ids")?.take()).ok()
        });
        Ok(events.filter(|it: &Vec<u32>| !it.is_empty()).collect())
    }
}
