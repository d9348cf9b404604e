//! Whether an engine shows that no cache lies behind its own.
//!
//! A trial can show that such a cache leaks, but never that it does not: it may keep only longer
//! chunks than the trial's, or be written later. Nor can a list of the caches that we know. So only
//! what an engine positively shows counts, and silence does not.

use bytes::Bytes;
use hyper::Method;
use quillpath_core::offer::EngineKind;
use serde_json::{Value, json};

use super::trial::ATTEMPTS;
use crate::engine::{Counters, Unsuccessful};
use crate::watch::Watch;

/// SGLang's flags that put no cache behind it. A final `*` stands for any ending.
const PLAIN_FLAGS: &str = include_str!("sglang_flags.txt");

/// Why a cache may lie behind an engine.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Doubt {
    #[error("it has a KV connector other than this release's plug-in")]
    Connector,
    #[error("its flag {0} is not known to add no cache")]
    Flag(String),
    #[error("it may draft from a table of all requests' text")]
    Drafts,
    #[error("it does not say what lies behind it")]
    Silent,
}

impl Watch {
    /// None if nothing lies behind the engine, or only our plug-in, whose blocks are named by
    /// tenant. The engine must have computed a prompt.
    pub(super) async fn doubt_backing(&self, kind: EngineKind) -> anyhow::Result<Option<Doubt>> {
        if kind.is_sglang() {
            return Ok(of_sglang(&self.engine.settings(kind).await?));
        }
        Ok(match Counters::read(&self.engine).await?.has_asked_connector() {
            Some(true) if !self.has_only_our_plugin().await? => Some(Doubt::Connector),
            Some(_) => None,
            None => Some(Doubt::Silent),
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
}

fn is_plain(flag: &str) -> bool {
    PLAIN_FLAGS.split_whitespace().any(|plain| match plain.strip_suffix('*') {
        Some(family) => flag.starts_with(family),
        None => flag == plain,
    })
}

/// SGLang has no store unless it is asked for one, and it shows all that it was asked for.
fn of_sglang(settings: &Value) -> Option<Doubt> {
    // One that a program has started shows a Python call instead.
    let Some(command) = settings["launch_command"].as_str().filter(|it| it.starts_with("--"))
    else {
        return Some(Doubt::Silent);
    };
    if settings["speculative_algorithm"].as_str().is_some_and(|it| it.eq_ignore_ascii_case("ngram"))
    {
        return Some(Doubt::Drafts);
    }
    // A flag may be cut short. Its settings have the names of all that this could stand for.
    let is_short_for_plain = |start: &str| {
        let names = settings.as_object().into_iter().flat_map(|it| it.keys());
        PLAIN_FLAGS.split_whitespace().any(|plain| plain.starts_with(start))
            && names
                .map(|it| it.replace('_', "-"))
                .all(|it| !it.starts_with(start) || is_plain(&it))
    };
    let words = command.split_whitespace().map(|it| it.trim_start_matches(['\'', '"']));
    let mut flags = words.filter_map(|it| it.strip_prefix("--")?.split('=').next());
    flags
        .find(|it| !is_plain(it) && !is_short_for_plain(it))
        .map(|it| Doubt::Flag(format!("--{it}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sglang_must_have_been_started_with_plain_flags_only() {
        let doubt = |command: &str| of_sglang(&json!({"launch_command": command}));
        let plain = "--model-path m --tp=2 --random-seed -1 --speculative-num-steps 3";
        assert_eq!(doubt(plain), None);
        let ngram = json!({"launch_command": plain, "speculative_algorithm": "NGRAM"});
        assert_eq!(of_sglang(&ngram), Some(Doubt::Drafts));
        let others = "--enable-lmcache --enable-lm --radix-cache-backend --enable-flexkv --config \
            --enable-hierarchical-cache --hicache-storage-backend \
            --disaggregation-decode-enable-offload-kvcache \
            --enable-unified-cache-external-linker --forward-hooks --not-yet-invented";
        for flag in others.split_whitespace() {
            for spelt in [flag.to_owned(), format!("{flag}=a"), format!("'{flag}=a b'")] {
                assert_eq!(doubt(&format!("{plain} {spelt}")), Some(Doubt::Flag(flag.into())));
            }
        }
        assert_eq!(doubt("Engine(enable_lmcache=True)"), Some(Doubt::Silent));
        assert_eq!(of_sglang(&json!({"hicache_storage_backend": null})), Some(Doubt::Silent));
    }

    #[test]
    fn a_flag_that_is_cut_short_is_plain_only_if_all_that_it_could_mean_is() {
        let doubt = |flag: &str| {
            of_sglang(&json!({"launch_command": format!("--model-path m {flag}"),
                "mem_fraction_static": 0.8, "enable_hicache": true, "enable_http2": false}))
        };
        for plain in ["--mem-frac 0.8", "--enable-htt", "--metrics-server-port 9400"] {
            assert_eq!(doubt(plain), None, "{plain}");
        }
        for other in ["--enable-h", "--enable-hic", "--radix-cache"] {
            assert_eq!(doubt(other), Some(Doubt::Flag(other.into())));
        }
    }
}
