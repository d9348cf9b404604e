//! What an engine shows of its process: which one it is, and how much it has been used.

use bytes::Bytes;
use hyper::Method;
use quillpath_core::offer::EngineKind;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::counters::total;
use super::{Engine, read_whole};

/// Counts that only rise while one process runs. With `--disable-log-stats`, vLLM has only the last.
const COUNTERS: [&str; 4] = [
    "vllm:prompt_tokens_total",
    "vllm:prefix_cache_queries_total",
    "vllm:generation_tokens_total",
    "http_requests_total",
];

/// Later builds of llama.cpp draw the first at random. The others at least differ between servers.
const LLAMA_SIGNS: [&str; 5] =
    ["media_marker", "build_info", "model_path", "total_slots", "default_generation_settings"];

#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// A digest of something that each run has anew.
    pub process: Option<u64>,
    /// It starts at zero, and rises with the prompts.
    pub used: Option<u64>,
}

impl Engine {
    /// A page without which it can serve. An error in its place shows nothing.
    async fn optional_page(&self, path: &str) -> anyhow::Result<String> {
        let reply = self.send(Method::GET, path, &[], Bytes::new()).await?;
        Ok(String::from_utf8_lossy(&read_whole(reply.into_body()).await?).into_owned())
    }

    pub async fn optional_json(&self, path: &str) -> anyhow::Result<Value> {
        Ok(serde_json::from_str(&self.optional_page(path).await?).unwrap_or_default())
    }

    pub async fn reading(&self, kind: EngineKind) -> anyhow::Result<Reading> {
        let (process, used) = tokio::try_join!(self.process(kind), self.used(kind))?;
        Ok(Reading { process, used })
    }

    /// SGLang gives no start time, but draws its seed at random unless it is given one.
    pub async fn process(&self, kind: EngineKind) -> anyhow::Result<Option<u64>> {
        let sign = if kind.is_sglang() {
            let page = self.optional_json("/server_info").await?;
            let (version, command) = (&page["version"], &page["launch_command"]);
            page["random_seed"].as_i64().map(|seed| format!("{seed} {version} {command}"))
        } else if kind == EngineKind::LlamaCpp {
            let page = self.optional_json("/props").await?;
            Some(LLAMA_SIGNS.map(|name| page[name].to_string()).join(" "))
        } else {
            let page = self.optional_page("/metrics").await?;
            total(&page, "process_start_time_seconds", "").map(|it| it.to_string())
        };
        Ok(sign.map(|it| xxh3_64(it.as_bytes())))
    }

    pub async fn used(&self, kind: EngineKind) -> anyhow::Result<Option<u64>> {
        let count = if kind.is_sglang() {
            let page = self.optional_json("/v1/loads").await?;
            let ranks = page["loads"].as_array().filter(|it| !it.is_empty());
            let tokens = |rank: &Value| rank["total_prefill_uncached_tokens"].as_f64();
            ranks.and_then(|it| it.iter().map(tokens).sum())
        } else if kind == EngineKind::LlamaCpp {
            None
        } else {
            let page = self.optional_page("/metrics").await?;
            COUNTERS.iter().find_map(|name| total(&page, name, ""))
        };
        Ok(count.map(|it| it as u64))
    }
}
