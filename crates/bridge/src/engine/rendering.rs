//! Has an engine render a chat without answering it.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use bytes::Bytes;
use hyper::{Method, StatusCode};
use memchr::memmem;
use quillpath_core::offer::EngineKind;
use quillpath_prompt::Unprinted;
use serde_json::{Value, json};

use super::{Engine, Unsuccessful, read_whole};
use crate::job::work_on;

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
        Ok(self.render_by_template(kind, model, chat).await?.filter(|it| {
            // llama.cpp answers every chat by its template.
            kind == EngineKind::LlamaCpp || !it.contains(HARMONY)
        }))
    }

    /// Those of a schema's `keywords` whose content its template is seen to leave out.
    pub async fn unprinted(
        &self,
        kind: EngineKind,
        model: &str,
        keywords: Vec<&'static str>,
    ) -> anyhow::Result<Vec<&'static str>> {
        let mut unprinted = Vec::new();
        for keyword in keywords {
            let mut verdict = self.unprinted.lock().get(keyword).copied();
            if verdict.is_none() && self.renders.load(Relaxed) {
                let tool: Value = serde_json::from_slice(&Unprinted::probing_tool(keyword))?;
                let chat = json!({"model": model, "tools": [tool],
                    "messages": [{"role": "user", "content": "?"}]});
                let prompt = self.render_by_template(kind, model, chat.to_string().into()).await?;
                verdict = prompt.map(|it| Unprinted::is_shown_by(&it));
                self.unprinted.lock().extend(verdict.map(|it| (keyword, it)));
            }
            unprinted.extend(verdict.filter(|&it| it).map(|_| keyword));
        }
        Ok(unprinted)
    }

    /// Whether vLLM answers this model's chats through Harmony's library. It says so when it refuses
    /// the effort `none`. Other models have the same format, and are answered by their template.
    pub async fn uses_harmony(&self, model: &str) -> anyhow::Result<bool> {
        let turns = ["user", "assistant", "user"].map(|it| json!({"role": it, "content": "a"}));
        let mut chat = json!({"model": model, "messages": turns});
        let prompt = self.render_by_template(EngineKind::Vllm, model, chat.to_string().into());
        if !prompt.await?.is_some_and(|it| it.contains(HARMONY)) {
            return Ok(false);
        }
        // Any other model refuses the count, so this takes no step.
        (chat["reasoning_effort"], chat["min_tokens"]) = ("none".into(), i32::MAX.into());
        let path = "/v1/chat/completions";
        let response = self.send(Method::POST, path, &[], chat.to_string().into()).await?;
        let status = response.status();
        ensure!(!matches!(status.as_u16(), 408 | 429 | 503), Unsuccessful { path, status });
        Ok(memmem::find(&read_whole(response.into_body()).await?, b"Harmony").is_some())
    }

    async fn render_by_template(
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
        self.detokenize(model, tokens).await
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

    /// The same on SGLang, which leaves special tokens out unless it is told not to.
    pub async fn detokenize_all(&self, model: &str, tokens: Vec<u32>) -> Option<String> {
        let request = json!({"model": model, "tokens": tokens, "skip_special_tokens": false});
        let reply = self.ask_json("/detokenize", request.to_string().into()).await.ok()?;
        reply["text"].as_str().map(str::to_owned)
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
