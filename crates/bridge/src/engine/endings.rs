//! Asks vLLM what ends its answers. None of its pages says.

use std::time::Duration;

use anyhow::bail;
use hyper::Method;
use quillpath_engine::trial_salt;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{Engine, read_whole};

/// An engine that is full or paused may not reply for minutes.
const PATIENCE: Duration = Duration::from_secs(1);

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
    /// Whether the model ends its answers with `token`, if the engine shows that in time.
    pub async fn is_end_token(&self, model: &str, token: u32) -> Option<bool> {
        if *self.end_token.lock() == Some(token) {
            return Some(true);
        }
        // There is only one such token, but the engine may have been given another model.
        let is_end = timeout(PATIENCE, self.stops_at(model, token)).await.ok()?.ok()?;
        if is_end {
            *self.end_token.lock() = Some(token);
        }
        Some(is_end)
    }

    /// A guess, which is not remembered.
    pub async fn may_be_end_token(&self, model: &str, token: u32) -> anyhow::Result<bool> {
        Ok(self.detokenize(model, vec![token]).await?.is_none_or(|it| looks_like_an_end(&it)))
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
