//! What an engine says of caches behind its own.
//!
//! A trial can show that such a cache leaks, but never that it does not: it may keep only longer
//! chunks than the trial's, or be written later.

use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use quillpath_core::offer::EngineKind;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::ATTEMPTS;
use crate::Bridge;
use crate::engine::Unsuccessful;

/// In this time a plug-in that has just taken a step has greeted its bridge.
const GREETING_TIME: Duration = Duration::from_millis(200);

/// vLLM counts here the tokens for which it has asked a KV connector.
const QUERIES: &str = "vllm:external_prefix_cache_queries";
/// SGLang's settings that put a store behind it.
const STORES: [&str; 4] = [
    "hicache_storage_backend",
    "enable_lmcache",
    "enable_flexkv",
    "enable_unified_cache_external_linker",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Backing {
    /// There is none, or only our plug-in, whose blocks are named by tenant.
    Sound,
    Foreign,
    Unknown,
    /// There is a plug-in of an earlier release, which cannot say whether it is alone.
    OldPlugin,
}

impl Bridge {
    /// The engine must have computed a prompt.
    pub(super) async fn backing(&self, kind: EngineKind) -> anyhow::Result<Backing> {
        if kind.is_sglang() {
            return Ok(of_sglang(&self.engine.settings(kind).await?));
        }
        let metrics = self.engine.ask(Method::GET, "/metrics", Bytes::new()).await?;
        Ok(match of_vllm(&String::from_utf8_lossy(&metrics)) {
            Backing::Foreign if self.has_only_our_plugin().await? => Backing::Sound,
            Backing::Foreign if self.has_old_plugin().await => Backing::OldPlugin,
            backing => backing,
        })
    }

    /// The plug-in answers this in a response, since it may not connect for minutes.
    async fn has_only_our_plugin(&self) -> anyhow::Result<bool> {
        let question = json!({"model": self.name_at_engine(), "prompt": [1], "max_tokens": 1,
            "kv_transfer_params": {"quillpath": "alone?"}});
        let body = Bytes::from(question.to_string());
        for _ in 0..ATTEMPTS {
            match self.engine.ask(Method::POST, "/v1/completions", body.clone()).await {
                // Another connector may fail at this question every time.
                Err(error) if Unsuccessful::status(&error) == Some(500) => {}
                reply => {
                    let reply: Value = serde_json::from_slice(&reply?).unwrap_or_default();
                    return Ok(reply["kv_transfer_params"]["quillpath"] == "alone");
                }
            }
        }
        Ok(false)
    }

    async fn has_old_plugin(&self) -> bool {
        let Some(mover) = &self.mover else { return false };
        sleep(GREETING_TIME).await;
        mover.has_old_plugin()
    }
}

fn of_sglang(settings: &Value) -> Backing {
    let is_set = |name: &&str| !matches!(settings[name], Value::Null | Value::Bool(false));
    match settings.get(STORES[0]) {
        _ if STORES.iter().any(is_set) => Backing::Foreign,
        Some(_) => Backing::Sound,
        None => Backing::Unknown,
    }
}

fn of_vllm(metrics: &str) -> Backing {
    let series = metrics.lines().filter_map(|line| line.strip_prefix(QUERIES));
    let counts = series.filter(|rest| !rest.starts_with("_created"));
    let is_used = counts.map(|rest| rest.rsplit(' ').next().map(str::parse) != Some(Ok(0.0)));
    match is_used.max() {
        Some(true) => Backing::Foreign,
        Some(false) => Backing::Sound,
        None => Backing::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_engines_own_word_rules_out_a_cache_behind_it() {
        let page = |count| {
            format!(
                "# HELP {QUERIES}_total a\n{QUERIES}_total{{engine=\"0\"}} 0.0\n\
                 {QUERIES}_total{{engine=\"1\"}} {count}\n{QUERIES}_created{{engine=\"0\"}} 1.7e+09"
            )
        };
        let expected = [Backing::Sound, Backing::Foreign, Backing::Unknown];
        assert_eq!([page("0.0"), page("6e+02"), String::new()].map(|it| of_vllm(&it)), expected);
        let settings = |store: Value| json!({STORES[0]: store, "enable_lmcache": false});
        let told = [settings(Value::Null), settings("file".into()), Value::Null];
        assert_eq!(told.map(|it| of_sglang(&it)), expected);
    }
}
