//! Has an engine render a chat without answering it.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use bytes::Bytes;
use hyper::{Method, StatusCode};
use quillpath_core::engine::EngineKind;
use serde_json::{Value, json};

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
        let post = async |path, body| {
            let reply = self.ask(Method::POST, path, body).await?;
            work_on(reply, |it| serde_json::from_slice::<Value>(&it).unwrap_or_default()).await
        };
        if kind == EngineKind::LlamaCpp {
            return Ok(post("/apply-template", chat).await?["prompt"].as_str().map(str::to_owned));
        }
        #[derive(serde::Deserialize)]
        struct Tokens {
            tokens: Vec<u32>,
        }
        let (reply, model) = (self.ask(Method::POST, "/tokenize", chat).await?, model.to_owned());
        let request = work_on(reply, move |reply| {
            let Tokens { tokens } = serde_json::from_slice(&reply).ok()?;
            Some(json!({"model": model, "tokens": tokens}).to_string())
        });
        let Some(request) = request.await? else { return Ok(None) };
        let reply = post("/detokenize", request.into()).await?;
        // The second is SGLang's.
        let prompt = reply["prompt"].as_str().or(reply["text"].as_str());
        Ok(prompt.filter(|it| !it.contains(HARMONY)).map(str::to_owned))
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
