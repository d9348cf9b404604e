//! What an engine says that it serves.

use super::replies::NoEngine;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, ensure};
use quillpath_core::offer::{EngineKind, EngineRole, Reasoning, Sample};
use serde::Deserialize;
use serde_json::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Where servers put a model's window in `/v1/models`.
const WINDOW_FIELDS: [&str; 5] =
    ["/max_model_len", "/meta/n_ctx", "/context_length", "/context_window", "/max_context_length"];
/// SGLang's longest prompt is at least so much shorter than its window.
const SGLANG_RESERVE: u32 = 6;
/// Before 1.0, its longest answer ends so much before its window does.
const OLD_SGLANG_MARGIN: u32 = 2;
/// For some models SGLang leaves a few tokens of a prompt out of its count: three for Kimi K3.
const SGLANG_UNCOUNTED: u32 = 8;

/// The tokens at the end of a window that an engine keeps from prompts, and from answers.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Reserve {
    pub from_prompts: u32,
    pub from_answers: u32,
}

#[derive(Clone, Default, PartialEq)]
pub struct Listing {
    pub name: String,
    /// The engine's name for its base model, whichever of its names the bridge offers.
    pub weights: String,
    /// The model that this one is an adapter of.
    base: Option<String>,
    /// If so, a hash of its path.
    own_path: Option<u64>,
    pub kind: EngineKind,
    pub window: Option<u32>,
    pub reserve: Reserve,
    pub sample: Option<Arc<Sample>>,
    /// If the engine may cut a long prompt and not say so, the fewest tokens that it then counts.
    pub cuts_prompts_at: Option<u32>,
    pub aliases: BTreeSet<String>,
    /// Each with a hash of its path.
    pub adapters: BTreeMap<String, u64>,
    /// It lists some, but may mix them with its base model.
    pub withholds_adapters: bool,
    /// The engine's names for other weights than those which the bridge offers.
    pub withheld: BTreeSet<String>,
    /// How many requests llama.cpp runs at once.
    pub slots: Option<u32>,
    /// The tokens that SGLang's tiers behind its GPU hold, or 0 if it does not say.
    pub host_tokens: Option<u64>,
    pub cannot_force_calls: bool,
    /// SGLang says that its answers leave their hits out.
    pub hides_hits: bool,
    pub reasoning: Reasoning,
    /// The role that SGLang was started in, and where decoders find it.
    pub role: Option<EngineRole>,
    pub bootstrap_port: Option<u16>,
    /// SGLang has refused an adapter because it takes none.
    pub(super) has_no_lora: bool,
}

#[derive(Deserialize)]
struct List {
    data: Vec<Card>,
}

#[derive(Deserialize)]
struct Card {
    id: String,
    owned_by: Option<String>,
    /// An adapter's model.
    parent: Option<String>,
    /// llama.cpp lists its other names here.
    aliases: Option<Vec<String>>,
    #[serde(flatten)]
    rest: Value,
}

impl Card {
    fn kind(&self) -> EngineKind {
        match self.owned_by.as_deref() {
            Some("vllm") => EngineKind::Vllm,
            Some("sglang") => EngineKind::Sglang,
            Some("llamacpp") => EngineKind::LlamaCpp,
            _ => EngineKind::Other,
        }
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        [&self.id].into_iter().chain(self.aliases.iter().flatten())
    }

    fn window(&self) -> Option<u32> {
        WINDOW_FIELDS.iter().find_map(|it| self.rest.pointer(it)?.as_u64()?.try_into().ok())
    }

    fn path(&self) -> u64 {
        xxh3_64(self.rest["root"].as_str().unwrap_or(&self.id).as_bytes())
    }

    /// vLLM and SGLang run one model, and `root` is its path. Servers that give another owner may
    /// list several.
    fn has_weights_of(&self, model: &Self) -> bool {
        let runs_one = matches!(model.owned_by.as_deref(), None | Some("vllm" | "sglang"));
        let (root, its_root) = (&self.rest["root"], &model.rest["root"]);
        self.id == model.id || root == its_root && (runs_one || root.is_string())
    }
}

pub(super) fn role_in(settings: &Value) -> Option<EngineRole> {
    settings["disaggregation_mode"].as_str()?.parse().ok()
}

fn sglangs_host_tokens(settings: &Value) -> Option<u64> {
    let is_on = |flag: &str| settings[flag] == true;
    let by_ratio = settings["hicache_ratio"].as_f64().filter(|_| settings["hicache_size"] == 0);
    let by_ratio = by_ratio.zip(settings["max_total_num_tokens"].as_f64()).map(|it| it.0 * it.1);
    let told = settings["hicache_host_total_tokens"].as_f64().or(by_ratio);
    let told =
        told.filter(|_| !is_on("enable_lmcache") && settings["hicache_storage_backend"].is_null());
    (is_on("enable_hierarchical_cache") || is_on("enable_lmcache"))
        .then(|| told.unwrap_or(0.0) as u64)
}

impl Listing {
    /// From the body of `/v1/models`: the model of that name if it is listed, or else the first.
    pub fn parse(reply: &[u8], name: Option<&str>) -> anyhow::Result<Self> {
        let unread = || NoEngine("it is no engine's OpenAI server: /v1/models is no list".into());
        let cards = serde_json::from_slice::<List>(reply).map_err(|_| unread())?.data;
        let (models, adapters): (Vec<_>, Vec<_>) = cards.iter().partition(|it| it.parent.is_none());
        let first =
            models.first().copied().or(cards.first()).context("/v1/models lists no model")?;
        let named = cards.iter().find(|card| card.names().any(|it| Some(&**it) == name));
        ensure!(
            name.is_none() || named.is_some() || models.iter().all(|it| it.has_weights_of(first)),
            NoEngine("/v1/models lists several models, and --model is none of them".into())
        );
        let model = named.unwrap_or(first);
        let own_name = name.filter(|_| named.is_some()).unwrap_or(&model.id).to_owned();
        // vLLM may give a name that it does not list as an adapter's parent.
        let base_of = |adapter: &Card| {
            let base = models.iter().find(|it| Some(&it.id) == adapter.parent.as_ref());
            base.copied().unwrap_or(first)
        };
        let base = if model.parent.is_some() { base_of(model) } else { model };
        let alike = models.iter().find(|it| it.has_weights_of(base)).copied().unwrap_or(base);
        let weights = alike.rest["root"].as_str().unwrap_or(&alike.id).to_owned();
        let is_offered = |it: &Card| match model.parent {
            Some(_) => it.id == model.id,
            None => if it.parent.is_some() { base_of(it) } else { it }.has_weights_of(model),
        };
        let withheld = cards.iter().filter(|it| !is_offered(it)).flat_map(Card::names);
        let (kind, withheld) = (model.kind(), withheld.cloned().collect());
        let listing = Self { name: own_name, weights, kind, withheld, ..Self::default() };
        if model.parent.is_some() {
            // The engine's other names stand for other weights.
            let window = model.window().or(base.window());
            let (kind, own_path) = (base.kind(), Some(model.path()));
            return Ok(Self { base: model.parent.clone(), own_path, kind, window, ..listing });
        }
        let aliases = models.iter().filter(|it| it.has_weights_of(model)).flat_map(|it| it.names());
        let adapters = adapters.iter().filter(|it| base_of(it).has_weights_of(model));
        Ok(Self {
            window: model.window(),
            aliases: aliases.filter(|it| **it != listing.name).cloned().collect(),
            adapters: adapters.map(|it| (it.id.clone(), it.path())).collect(),
            ..listing
        })
    }

    /// No engine changes its kind while it runs.
    pub fn is_of_same_engine(&self, other: &Self) -> bool {
        self.kind == other.kind || self.kind.is_sglang() && other.kind.is_sglang()
    }

    /// A decoder of SGLang's keeps none, unless its events say so.
    pub fn keeps_prompts(&self) -> bool {
        self.role != Some(EngineRole::Decode)
    }

    pub fn is_adapter(&self) -> bool {
        self.base.is_some()
    }

    /// A split SGLang's decoder computes no prompt, and other engines share no answer.
    pub fn can_be_weighed(&self) -> bool {
        self.kind == EngineKind::Vllm || self.kind.is_sglang() && self.role.is_none()
    }

    /// A hash of the model's `version`, and of the path of any adapter that a request uses.
    pub fn label(&self, version: &str, adapter: Option<&str>) -> u64 {
        let path_of =
            |name| self.adapters.get(name).copied().unwrap_or(xxh3_64(str::as_bytes(name)));
        xxh3_64_with_seed(version.as_bytes(), adapter.map(path_of).or(self.own_path).unwrap_or(0))
    }

    /// What to ask the engine for. The client's own word may be an alias that only routers know.
    pub fn name_for(&self, model: &str, adapter: Option<&str>) -> String {
        match (adapter, &self.base) {
            // SGLang answers with the base model unless an adapter is spelt in this way.
            (Some(adapter), _) if self.kind.is_sglang() => format!("{}:{adapter}", self.name),
            (None, Some(base)) if self.kind.is_sglang() => format!("{base}:{}", self.name),
            _ => adapter.unwrap_or(model).to_owned(),
        }
    }

    /// Adds what the engine's [settings](super::Engine::settings) say. `model` is the bridge's.
    pub fn refined(mut self, model: &str, settings: &Value) -> Self {
        // SGLang answers to any name. One that it does not list may be an adapter that it has yet
        // to load, unless it can load none.
        let has_no_lora = self.has_no_lora
            || matches!(settings.get("enable_lora"), Some(Value::Null | Value::Bool(false)));
        if self.kind.is_sglang() && self.name != model && !has_no_lora {
            let Self { name: base, weights, kind, window, aliases, adapters, mut withheld, .. } =
                self;
            withheld.extend(aliases.into_iter().chain(adapters.into_keys()).chain([base.clone()]));
            let (name, base) = (model.to_owned(), Some(base));
            self = Self { name, base, weights, kind, window, withheld, ..Self::default() };
        }
        let number = |path| settings.pointer(path)?.as_u64()?.try_into().ok();
        // llama.cpp divides its context between its slots, and SGLang's memory may hold less than
        // the model's context.
        let limits = ["/default_generation_settings/n_ctx", "/max_total_num_tokens"].map(number);
        self.window = limits.into_iter().chain([self.window]).flatten().filter(|&it| it > 0).min();
        if self.kind.is_sglang() && (settings.is_null() || settings["allow_auto_truncate"] == true)
        {
            let by_window = self.window.map(|it| it.saturating_sub(SGLANG_RESERVE));
            let longest = number("/max_req_input_len").or(by_window);
            self.cuts_prompts_at = longest.map(|it| it.saturating_sub(SGLANG_UNCOUNTED));
        }
        self.role = role_in(settings);
        self.bootstrap_port = number("/disaggregation_bootstrap_port").map(|it: u32| it as u16);
        self.hides_hits = settings["enable_cache_report"] == false;
        self.host_tokens = sglangs_host_tokens(settings);
        self.slots = number("/total_slots");
        self.cannot_force_calls = settings["chat_template_caps"]["supports_tool_calls"] == false;
        if self.kind.is_sglang()
            && settings["version"].as_str().is_some_and(|it| it.starts_with("0."))
        {
            self.kind = EngineKind::OldSglang;
        }
        if self.kind.is_sglang() {
            // EAGLE keeps its drafts among an answer's tokens.
            let [breadth, steps, drafts] = [
                "/speculative_eagle_topk",
                "/speculative_num_steps",
                "/speculative_num_draft_tokens",
            ]
            .map(|path| number(path).unwrap_or(0));
            let drafts = drafts.max(breadth.saturating_mul(steps));
            let margin = if self.kind == EngineKind::OldSglang { OLD_SGLANG_MARGIN } else { 0 };
            self.reserve = Reserve {
                from_prompts: drafts.saturating_add(SGLANG_RESERVE),
                from_answers: drafts.saturating_add(margin),
            };
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse(cards: &Value, name: Option<&str>) -> anyhow::Result<Listing> {
        Listing::parse(json!({"data": cards}).to_string().as_bytes(), name)
    }

    #[test]
    fn only_names_of_the_same_weights_are_aliases() {
        for (owner, roots, aliases) in [
            ("vllm", [Some("/w"), Some("/w")], &["b"][..]),
            ("vllm", [Some("/w"), Some("/other")], &[]),
            ("llamacpp", [None, None], &[]),
            ("library", [None, None], &[]),
        ] {
            let card = |id, root| json!({"id": id, "owned_by": owner, "root": root});
            let cards =
                json!([card("a", roots[0]), card("b", roots[1]), {"id": "x", "parent": "b"}]);
            let listing = parse(&cards, None).unwrap();
            assert_eq!(Vec::from_iter(&listing.aliases), aliases, "{owner}");
            assert_eq!(listing.adapters.len(), aliases.len());
            assert_eq!(Vec::from_iter(&listing.withheld), &["b", "x"][2 * aliases.len()..]);
            assert_eq!(parse(&cards, Some("c")).is_ok(), !aliases.is_empty());
        }
    }

    #[test]
    fn llama_cpps_model_is_found_by_any_of_its_own_names() {
        let card = |id, aliases| json!({"id": id, "owned_by": "llamacpp", "aliases": aliases});
        let cards = json!([card("a", vec!["a", "a2"]), card("b", vec!["b2"])]);
        for (asked, name, alias) in [(None, "a", "a2"), (Some("b2"), "b2", "b")] {
            let listing = parse(&cards, asked).unwrap();
            assert_eq!((&*listing.name, listing.aliases), (name, [alias.to_owned()].into()));
        }
    }

    #[test]
    fn a_name_that_sglang_does_not_list_renames_its_model_only_if_it_takes_no_adapters() {
        let cards = json!([{"id": "base", "owned_by": "sglang"}, {"id": "x", "parent": "base"}]);
        for (settings, spelt) in [
            (json!({"enable_lora": null}), "sql"),
            (json!({"enable_lora": false}), "sql"),
            (json!({"enable_lora": true}), "base:sql"),
            (Value::Null, "base:sql"),
        ] {
            let listing = parse(&cards, Some("sql")).unwrap().refined("sql", &settings);
            assert_eq!(listing.name_for("sql", None), spelt);
            assert_eq!(listing.adapters.is_empty(), spelt != "sql");
        }
    }

    #[test]
    fn an_adapter_that_is_offered_as_the_model_is_spelt_as_its_engine_needs() {
        for (owner, spelt) in [("sglang", "base:sql"), ("vllm", "sql")] {
            let base = json!({"id": "base", "owned_by": owner, "max_model_len": 99});
            let listing =
                parse(&json!([base, {"id": "sql", "parent": "base"}]), Some("sql")).unwrap();
            assert_eq!((&*listing.name_for("sql", None), listing.window), (spelt, Some(99)));
            assert!(listing.aliases.is_empty() && listing.adapters.is_empty());
        }
    }
}
