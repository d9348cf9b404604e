//! Asks vLLM what ends its answers. None of its pages says.

use std::time::Duration;

use anyhow::bail;
use hyper::Method;
use quillpath_core::engine::trial_salt;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{Engine, Unsuccessful, read_whole};

/// For a question whose likely answer is known. An engine that is paused may never reply.
const PATIENCE: Duration = Duration::from_secs(1);

impl Engine {
    /// Whether the model ends its answers with `token`, if the engine shows that.
    pub async fn is_end_token(&self, model: &str, token: u32) -> anyhow::Result<Option<bool>> {
        let known = *self.end_token.lock();
        let verdict = match known {
            Some(known) if known == token => Some(true),
            // There is only one, but the engine may have been given another model.
            Some(_) => {
                let verdict = timeout(PATIENCE, self.stops_at(model, token)).await;
                Some(matches!(verdict, Ok(Ok(Some(true)))))
            }
            None => self.stops_at(model, token).await?,
        };
        if verdict == Some(true) {
            *self.end_token.lock() = Some(token);
        }
        Ok(verdict)
    }

    /// Has the model write only that token.
    async fn stops_at(&self, model: &str, token: u32) -> anyhow::Result<Option<bool>> {
        let body = json!({"model": model, "prompt": [1], "max_tokens": 1,
            "allowed_token_ids": [token], "cache_salt": trial_salt(0)});
        let reply = match self.ask(Method::POST, "/v1/completions", body.to_string().into()).await {
            // An engine that is dying says the same as one that cannot do this.
            Err(error) if Unsuccessful::status(&error) == Some(500) => {
                return self.check_health().await.map(|()| None);
            }
            reply => serde_json::from_slice::<Value>(&reply?).unwrap_or_default(),
        };
        match reply["choices"][0]["finish_reason"].as_str() {
            None => Ok(None),
            Some("stop") => Ok(Some(true)),
            Some("length") => Ok(Some(false)),
            Some(_) => bail!("the engine is aborting its requests"),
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
