//! What an engine shows of its process: which one it is, and how much it has been used.

use bytes::Bytes;
use hyper::Method;
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::ledger::Reading;
use quillpath_core::offer::EngineKind;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::counters::total;
use crate::engine::{Engine, read_whole};

const BLOCK: f64 = BLOCK_TOKENS as f64;
/// Each with its weight in [`Reading::used`]. vLLM keeps only whole blocks, and a bridge's probes of
/// one token may reach a new process first.
const COUNTERS: [(&str, f64); 4] = [
    ("vllm:prompt_tokens_total", 1.0),
    ("vllm:prefix_cache_queries_total", 1.0),
    ("llamacpp:prompt_tokens_total", BLOCK),
    ("llamacpp:n_decode_total", BLOCK),
];
/// Parts of the labels of those requests to vLLM that compute nothing.
const PROMPTLESS: [&str; 4] = ["method=\"GET\"", "handler=\"none\"", "tokenize\"", "/render\""];

impl Engine {
    /// A page without which it can serve. An error in its place shows nothing.
    async fn optional_page(&self, path: &str) -> anyhow::Result<String> {
        let reply = self.send(Method::GET, path, &[], Bytes::new()).await?;
        Ok(String::from_utf8_lossy(&read_whole(reply.into_body()).await?).into_owned())
    }

    pub(super) async fn optional_json(&self, path: &str) -> anyhow::Result<Value> {
        Ok(serde_json::from_str(&self.optional_page(path).await?).unwrap_or_default())
    }

    pub async fn reading(&self, kind: EngineKind) -> anyhow::Result<Reading> {
        let (process, used) = tokio::try_join!(self.process(kind), self.used(kind))?;
        Ok(Reading { process, used })
    }

    /// SGLang and llama.cpp give no start time, but draw these at random unless they are given one.
    pub(super) async fn process(&self, kind: EngineKind) -> anyhow::Result<Option<u64>> {
        let sign = if kind.is_sglang() {
            let page = self.optional_json("/server_info").await?;
            let (version, command) = (&page["version"], &page["launch_command"]);
            page["random_seed"].as_i64().map(|seed| format!("{seed} {version} {command}"))
        } else if kind == EngineKind::LlamaCpp {
            self.optional_json("/props").await?["media_marker"].as_str().map(str::to_owned)
        } else {
            let page = self.optional_page("/metrics").await?;
            total(&page, "process_start_time_seconds", "").map(|it| it.to_string())
        };
        Ok(sign.map(|it| xxh3_64(it.as_bytes())))
    }

    pub(super) async fn used(&self, kind: EngineKind) -> anyhow::Result<Option<u64>> {
        let page = self.optional_page("/metrics").await?;
        let weigh = |&(name, weight): &(_, f64)| Some(total(&page, name, "")? * weight);
        let mut counts = Vec::from_iter(COUNTERS.iter().filter_map(weigh));
        if counts.is_empty() {
            let by_requests = || by_requests(&page).filter(|_| kind == EngineKind::Vllm);
            counts.extend(weigh(&("vllm:generation_tokens_total", BLOCK)).or_else(by_requests));
        }
        if kind == EngineKind::LlamaCpp {
            // It has counters only with `--metrics`. A slot names its last task, once it has had one.
            let slots = self.optional_json("/slots").await?;
            let by_slot = slots.as_array().into_iter().flatten().map(|slot| {
                let tasks = slot["id_task"].as_f64().map_or(0.0, |last| last + 1.0);
                (tasks + f64::from(slot["is_processing"] != false)) * BLOCK
            });
            counts.extend(by_slot.reduce(f64::max));
            // A rise in any must show. The count of tokens leaves out a prompt that was cancelled.
            return Ok(counts.into_iter().map(|it| it as u64).reduce(u64::saturating_add));
        } else if kind.is_sglang() {
            let page = self.optional_json("/v1/loads").await?;
            let ranks = page["loads"].as_array().filter(|it| !it.is_empty());
            let tokens = |rank: &Value| rank["total_prefill_uncached_tokens"].as_f64();
            counts.extend(ranks.and_then(|it| it.iter().map(tokens).sum::<Option<f64>>()));
        }
        Ok(counts.into_iter().map(|it| it as u64).max())
    }
}

/// With `--disable-log-stats`, vLLM counts only HTTP requests.
fn by_requests(page: &str) -> Option<f64> {
    const NAME: &str = "http_requests_total";
    total(page, NAME, "")?;
    let computing = page.lines().filter(|it| !PROMPTLESS.iter().any(|label| it.contains(label)));
    Some(computing.filter_map(|it| total(it, NAME, "")).sum::<f64>() * BLOCK)
}
