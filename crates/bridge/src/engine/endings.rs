//! Asks vLLM what ends its answers. Before 0.33, its response does not say that of one with calls.

use std::time::Duration;

use anyhow::bail;
use futures_util::FutureExt;
use hyper::Method;
use quillpath_engine::trial_salt;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout, timeout_at};

use super::learnt::Trial;
use super::{Engine, read_whole};

/// An engine that is full or paused may not reply for minutes.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long an answer waits for a trial if nothing else can show how it ended.
const LONG_PATIENCE: Duration = Duration::from_secs(30);
/// A trial goes on for so long after answers have stopped waiting for it.
const TRIAL_TIME: Duration = Duration::from_secs(600);
/// Cut answers end in any token, and each trial takes a place in the engine's queue.
const MOST_TRIALS: usize = 4;
/// The first release that reports calls only for an answer that stopped of itself.
const TRUE_REASONS_SINCE: [u32; 2] = [0, 33];

/// End tokens are spelt like `<|im_end|>` or `[EOS]`, or have no text.
fn looks_like_an_end(text: &str) -> bool {
    let is_special = text.len() > 3
        && text.contains(char::is_alphabetic)
        && text.starts_with(['<', '['])
        && text.ends_with(['>', ']', '[']);
    let is_in_answer = ["call", "arg", "param", "function", "think", "channel"]
        .iter()
        .any(|it| text.to_lowercase().contains(it));
    text.is_empty() || is_special && !is_in_answer
}

impl Engine {
    /// Whether its finish reason for an answer with calls can be believed.
    pub async fn gives_true_reasons(&self) -> bool {
        matches!(timeout(PATIENCE, self.is_at_least(TRUE_REASONS_SINCE)).await, Ok(Ok(true)))
    }

    /// Whether an answer with calls, whose last token is given, ended of itself. One that
    /// `is_at_limit` seldom has.
    pub async fn has_ended(
        &self,
        model: &str,
        token: u32,
        is_at_limit: bool,
    ) -> anyhow::Result<bool> {
        // There is only one such token, but the engine may have been given another model.
        if self.end_token.lock().known == Some(token) || self.gives_true_reasons().await {
            return Ok(true);
        }
        let trial = self.try_token(model, token, false);
        if let Some(Trial { began, verdict }) = trial
            && let Ok(Some(is_end)) = timeout_at(began + PATIENCE, verdict).await
        {
            return Ok(is_end);
        }
        if self.detokenize(model, vec![token]).await?.is_some_and(|it| !looks_like_an_end(&it)) {
            return Ok(false);
        }
        if self.end_token.lock().known == Some(token) {
            return Ok(true);
        }
        // Its spelling alone is too little to have a call run that may have been cut.
        Ok(match self.try_token(model, token, true) {
            Some(trial) if is_at_limit => {
                timeout(LONG_PATIENCE, trial.verdict).await == Ok(Some(true))
            }
            _ => !is_at_limit,
        })
    }

    /// The token's text, if it is the one that ends answers.
    pub async fn spelling_if_end(&self, model: &str, token: u32) -> anyhow::Result<Option<String>> {
        let text = self.detokenize(model, vec![token]).await?.filter(|it| looks_like_an_end(it));
        if text.is_some()
            && self.end_token.lock().known != Some(token)
            && let Some(Trial { began, verdict }) = self.try_token(model, token, true)
            && timeout_at(began + PATIENCE, verdict).await == Ok(Some(false))
        {
            return Ok(None);
        }
        Ok(text)
    }

    /// Joins or begins a token's trial, unless too many are under way. One that `is_likely` to pass
    /// has places of its own.
    fn try_token(&self, model: &str, token: u32, is_likely: bool) -> Option<Trial> {
        let trials = &mut self.end_token.lock().trials;
        if !trials.contains_key(&token) && trials.len() < MOST_TRIALS * (1 + usize::from(is_likely))
        {
            let (engine, model) = (self.clone(), model.to_owned());
            let task = tokio::spawn(async move {
                let verdict = timeout(TRIAL_TIME, engine.stops_at(&model, token)).await;
                let verdict = verdict.ok().and_then(Result::ok);
                let mut end_token = engine.end_token.lock();
                end_token.trials.remove(&token);
                if verdict == Some(true) {
                    end_token.known = Some(token);
                }
                verdict
            });
            let verdict = task.map(|it| it.ok().flatten()).boxed().shared();
            trials.insert(token, Trial { began: Instant::now(), verdict });
        }
        trials.get(&token).cloned()
    }

    /// Has the model write only that token. It gets room for two, since vLLM 0.11 says `length` of
    /// any answer that is at its limit.
    async fn stops_at(&self, model: &str, token: u32) -> anyhow::Result<bool> {
        let body = json!({"model": model, "prompt": [1], "max_tokens": 2, "return_token_ids": true,
            "allowed_token_ids": [token], "cache_salt": trial_salt(0)});
        let reply = self.ask(Method::POST, "/v1/completions", body.to_string().into()).await?;
        let reply: Value = serde_json::from_slice(&reply).unwrap_or_default();
        let choice = &reply["choices"][0];
        let is_other = choice["token_ids"][0].as_u64().is_some_and(|it| it != u64::from(token));
        match choice["finish_reason"].as_str().filter(|_| !is_other) {
            Some("stop") => Ok(true),
            Some("length") => Ok(false),
            _ => bail!("the engine did not write the token"),
        }
    }

    /// The most tokens that it gives a chat which has `asked` for so many. It names that number
    /// when it refuses a larger `min_tokens`, which takes no step of its model.
    pub async fn most_tokens(&self, model: &str, asked: Option<u32>) -> Option<u32> {
        let body = json!({"model": model, "messages": [{"role": "user", "content": "a"}],
            "max_tokens": asked, "min_tokens": i32::MAX, "cache_salt": trial_salt(0)});
        let refusal = async {
            let sent =
                self.send(Method::POST, "/v1/chat/completions", &[], body.to_string().into());
            read_whole(sent.await?.into_body()).await
        };
        let refusal = timeout(PATIENCE, refusal).await.ok()?.ok()?;
        let (_, rest) = str::from_utf8(&refusal).ok()?.split_once("max_tokens=")?;
        rest.split_once(',')?.0.parse().ok()
    }
}
