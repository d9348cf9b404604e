//! Whether an engine has had any prompt, and how one that has can serve without its cache.

use anyhow::Context;
use bytes::Bytes;
use hyper::Method;
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::offer::EngineKind;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::counters::total;
use super::{PATIENCE, Planted};
use crate::Bridge;
use crate::body::Usage;
use crate::engine::{Engine, read_whole};

/// Each with the least count that could stand for a prompt in the cache. vLLM keeps only whole blocks,
/// and a bridge's probes of one token may reach a new process first.
const COUNTERS: [(&str, usize); 4] = [
    ("vllm:prompt_tokens_total", BLOCK_TOKENS),
    ("vllm:prefix_cache_queries_total", BLOCK_TOKENS),
    ("llamacpp:prompt_tokens_total", 1),
    ("llamacpp:n_decode_total", 1),
];

impl Engine {
    /// A page without which it can serve. An error in its place shows nothing.
    pub(super) async fn optional_page(&self, path: &str) -> anyhow::Result<Bytes> {
        read_whole(self.send(Method::GET, path, &[], Bytes::new()).await?.into_body()).await
    }

    /// Whether it shows that its process has had no prompt. Ask before the bridge sends its own.
    pub async fn is_unused(&self, kind: EngineKind) -> anyhow::Result<bool> {
        let page = self.optional_page("/metrics").await?;
        let page = String::from_utf8_lossy(&page);
        let is_low = |&(name, least): &(_, usize)| Some(total(&page, name, "")? < least as f64);
        let mut signs = Vec::from_iter(COUNTERS.iter().filter_map(is_low));
        if signs.is_empty() {
            signs.extend(is_low(&("vllm:generation_tokens_total", 1)));
        }
        if kind == EngineKind::LlamaCpp {
            // It has counters only with `--metrics`. A slot names its last task, once it has had one.
            let page = self.optional_page("/slots").await?;
            let slots: Vec<Value> = serde_json::from_slice(&page).unwrap_or_default();
            signs.extend(slots.iter().map(|slot| {
                slot["is_processing"] == false && slot["id_task"].as_i64().is_none_or(|it| it < 0)
            }));
        } else if kind.is_sglang() {
            // Its own warm-up takes a few.
            let page = self.optional_page("/v1/loads").await?;
            let page: Value = serde_json::from_slice(&page).unwrap_or_default();
            let ranks = page["loads"].as_array().into_iter().flatten();
            let counts = ranks.map(|it| it["total_prefill_uncached_tokens"].as_u64());
            signs.extend(counts.map(|it| it.is_some_and(|tokens| tokens < BLOCK_TOKENS as u64)));
        }
        Ok(!signs.is_empty() && !signs.contains(&false))
    }
}

impl Bridge {
    /// Finds out whether llama.cpp misses a prompt that it holds, if it is told to.
    pub(super) async fn try_going_cold(&self, held: Option<&Planted>) -> anyhow::Result<()> {
        let mut obeys = true;
        if let Some(Planted { prompt, .. }) = held {
            let model = self.name_at_engine();
            let body =
                json!({"model": model, "prompt": prompt, "max_tokens": 1, "cache_prompt": false});
            let reply = self.engine.ask(Method::POST, "/v1/completions", body.to_string().into());
            let _counted = self.count_own(1);
            let reply = timeout(PATIENCE, reply).await.context("no answer")??;
            obeys = Usage::find(&reply).is_some_and(|it| it.counts.cached.unwrap_or(0) == 0);
        }
        self.change(|state| state.can_go_cold = obeys);
        Ok(())
    }
}
