//! Has an engine render a chat without answering it.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use bytes::Bytes;
use hyper::{Method, StatusCode};
use quillpath_core::engine::EngineKind;
use serde_json::Value;

use super::{Engine, Unsuccessful};
use crate::bridge::job::work_on;

/// vLLM answers gpt-oss's chats through Harmony's library, and only `/tokenize` uses the template.
const HARMONY: &str = "<|channel|>";

impl Engine {
    /// The prompt that `chat` would become, if the engine shows it. An engine that is full or
    /// shutting down gives an [`Unsuccessful`].
    pub async fn render(
        &self,
        kind: EngineKind,
        model: &str,
        chat: Bytes,
    ) -> anyhow::Result<Option<String>> {
        match self.try_rendering(kind, model, chat).await {
            // llama.cpp says so if its template raises an error, and will say it of the request too.
            Err(error) if Unsuccessful::status(&error) == Some(500) => Ok(None),
            rendering => rendering,
        }
    }

    async fn try_rendering(
        &self,
        kind: EngineKind,
        model: &str,
        chat: Bytes,
    ) -> anyhow::Result<Option<String>> {
        if !self.renders.load(Relaxed) && !self.offers_rendering(kind).await? {
            return Ok(None);
        }
        self.renders.store(true, Relaxed);
        if kind == EngineKind::LlamaCpp {
            let reply = self.ask_json("/apply-template", chat).await?;
            return Ok(reply["prompt"].as_str().map(str::to_owned));
        }
        #[derive(serde::Deserialize)]
        struct Tokens {
            tokens: Vec<u32>,
        }
        let reply = self.ask(Method::POST, "/tokenize", chat).await?;
        let Ok(Tokens { tokens }) = work_on(reply, |it| serde_json::from_slice(&it)).await? else {
            return Ok(None);
        };
        Ok(self.detokenize(model, tokens).await?.filter(|it| !it.contains(HARMONY)))
    }

    /// The text of some tokens, special ones included, if the engine shows it.
    pub async fn detokenize(
        &self,
        model: &str,
        tokens: Vec<u32>,
    ) -> anyhow::Result<Option<String>> {
        let request = format!(r#"{{"model":{},"tokens":{tokens:?}}}"#, Value::from(model));
        let reply = self.ask_json("/detokenize", request.into()).await?;
        // The second is SGLang's.
        Ok(reply["prompt"].as_str().or(reply["text"].as_str()).map(str::to_owned))
    }

    async fn ask_json(&self, path: &'static str, body: Bytes) -> anyhow::Result<Value> {
        let reply = self.ask(Method::POST, path, body).await?;
        work_on(reply, |it| serde_json::from_slice(&it).unwrap_or_default()).await
    }

    /// Found by reading alone, since some servers take any POST for a completion.
    async fn offers_rendering(&self, kind: EngineKind) -> anyhow::Result<bool> {
        if kind == EngineKind::LlamaCpp {
            return Ok(self.settings(kind).await?["chat_template"].is_string());
        }
        let path = "/detokenize";
        let status = self.send(Method::GET, path, &[], Bytes::new()).await?.status();
        ensure!(!matches!(status.as_u16(), 408 | 429 | 503), Unsuccessful { path, status });
        Ok(status == StatusCode::METHOD_NOT_ALLOWED)
    }
}
