//! Has an engine render a chat without answering it.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use bytes::Bytes;
use hyper::{Method, StatusCode};
use memchr::memmem;
use quillpath_core::offer::EngineKind;
use quillpath_prompt::{probing_function, shows_schema};
use serde_json::{Value, json};

use super::tokenising::worded;
use super::{Engine, Tokenised, Unsuccessful, read_whole};
use crate::work::work_on;

/// vLLM answers gpt-oss's chats through Harmony's library, and only `/tokenize` uses the template.
const HARMONY: &str = "<|channel|>";

impl Engine {
    /// Whether its template prints a tool's schema as it is.
    pub async fn prints_schemas(&self, kind: EngineKind, model: &str) -> anyhow::Result<bool> {
        if let Some(verdict) = self.habits.lock().prints_schemas {
            return Ok(verdict);
        }
        let function: Value = serde_json::from_str(&probing_function())?;
        let chat = json!({"model": model, "tools": [{"type": "function", "function": function}],
            "messages": [{"role": "user", "content": "?"}]});
        let prompt = self.render_trial(kind, model, chat.to_string().into()).await?;
        let verdict = prompt.map(|it| shows_schema(&it));
        self.habits.lock().prints_schemas = verdict;
        Ok(verdict == Some(true))
    }

    /// Whether vLLM answers this model's chats through Harmony's library. It says so when it refuses
    /// the effort `none`. Other models have the same format, and are answered by their template.
    pub async fn uses_harmony(&self, model: &str) -> anyhow::Result<bool> {
        if let Some(verdict) = self.habits.lock().uses_harmony {
            return Ok(verdict);
        }
        let turns = ["user", "assistant", "user"].map(|it| json!({"role": it, "content": "a"}));
        let mut chat = json!({"model": model, "messages": turns});
        let Some(prompt) = self.render(EngineKind::Vllm, model, chat.to_string().into()).await?
        else {
            return Ok(false);
        };
        // Any other model refuses the count, so this takes no step.
        (chat["reasoning_effort"], chat["min_tokens"]) = ("none".into(), i32::MAX.into());
        let verdict = prompt.contains(HARMONY)
            && memmem::find(&self.refusal("/v1/chat/completions", chat).await?, b"Harmony")
                .is_some();
        self.habits.lock().uses_harmony = Some(verdict);
        Ok(verdict)
    }

    /// What it says to a request that it cannot serve.
    pub(super) async fn refusal(&self, path: &'static str, body: Value) -> anyhow::Result<Bytes> {
        let response = self.send(Method::POST, path, &[], body.to_string().into()).await?;
        let status = response.status();
        ensure!(!matches!(status.as_u16(), 408 | 429 | 503), Unsuccessful { path, status });
        read_whole(response.into_body()).await
    }

    /// Renders a chat of the bridge's own, which a sound template may refuse.
    pub(super) async fn render_trial(
        &self,
        kind: EngineKind,
        model: &str,
        chat: Bytes,
    ) -> anyhow::Result<Option<String>> {
        match self.render(kind, model, chat).await {
            // llama.cpp says so if its template raises an error.
            Err(error) if Unsuccessful::status(&error) == Some(500) => Ok(None),
            rendering => rendering,
        }
    }

    pub async fn renders(&self, kind: EngineKind) -> anyhow::Result<bool> {
        let renders = self.renders.load(Relaxed) || self.offers_rendering(kind).await?;
        Ok(self.renders.fetch_or(renders, Relaxed) || renders)
    }

    /// The prompt that `chat` would become, if the engine shows it. An engine that fails, is full
    /// or is shutting down gives an [`Unsuccessful`].
    pub async fn render(
        &self,
        kind: EngineKind,
        model: &str,
        chat: Bytes,
    ) -> anyhow::Result<Option<String>> {
        if !self.renders(kind).await? {
            return Ok(None);
        }
        if kind == EngineKind::LlamaCpp {
            let reply = self.ask_json("/apply-template", chat).await?;
            return Ok(reply["prompt"].as_str().map(str::to_owned));
        }
        #[derive(serde::Deserialize)]
        struct Tokens {
            tokens: Vec<u32>,
        }
        let chat = match kind.is_sglang() {
            true => work_on(chat, move |it| worded(kind, &it, true)).await??.0,
            false => chat,
        };
        let reply = self.ask(Method::POST, "/tokenize", chat).await?;
        let Ok(Tokens { tokens }) = work_on(reply, |it| serde_json::from_slice(&it)).await? else {
            return Ok(None);
        };
        self.detokenize(model, tokens).await
    }

    /// The words in which an engine that renders plain chats refuses to render this one.
    pub async fn objection_to(
        &self,
        kind: EngineKind,
        model: &str,
        chat: Bytes,
    ) -> anyhow::Result<Option<String>> {
        let plain = json!({"model": model, "messages": [{"role": "user", "content": "?"}]});
        if self.render_trial(kind, model, plain.to_string().into()).await?.is_none() {
            return Ok(None);
        }
        let Tokenised::Refused(400, reply) = self.tokenise(kind, model, chat, true).await? else {
            return Ok(None);
        };
        let reply: Value =
            work_on(reply, |it| serde_json::from_slice(&it).unwrap_or_default()).await?;
        // The second is SGLang's.
        Ok(reply["error"]["message"].as_str().or(reply["message"].as_str()).map(str::to_owned))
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

    /// The same on any engine. SGLang leaves special tokens out unless it is told not to.
    pub async fn spell(
        &self,
        kind: EngineKind,
        model: &str,
        tokens: Vec<u32>,
    ) -> anyhow::Result<Option<String>> {
        match kind.is_sglang() {
            true => Ok(self.detokenize_all(model, tokens).await),
            false => self.detokenize(model, tokens).await,
        }
    }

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
    pub(super) async fn offers_rendering(&self, kind: EngineKind) -> anyhow::Result<bool> {
        if kind == EngineKind::LlamaCpp {
            return Ok(self.settings(kind).await?["chat_template"].is_string());
        }
        let path = "/detokenize";
        let status = self.send(Method::GET, path, &[], Bytes::new()).await?.status();
        ensure!(!matches!(status.as_u16(), 408 | 429 | 500 | 502..), Unsuccessful { path, status });
        Ok(status == StatusCode::METHOD_NOT_ALLOWED)
    }
}
