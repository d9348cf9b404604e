//! What an engine serves, as its bridge finds it. It can change while the bridge runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::chain::BlockKind;
use crate::ledger::Shares;
use crate::task::Tasks;
use crate::weights::Print;
use crate::{Namespace, Tenant};

/// How vLLM, SGLang and llama.cpp name the window that a prompt does not fit.
pub const WINDOW_WORDS: [&str; 6] = [
    "context length",
    "context size",
    "context window",
    "maximum model length",
    "maximum allowed length",
    "prompt is too long",
];

/// Engines turn one request into different tokens.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum EngineKind {
    Vllm,
    Sglang,
    #[default]
    Other,
    /// Its releases before 1.0.
    OldSglang,
    LlamaCpp,
}

impl EngineKind {
    pub fn is_sglang(self) -> bool {
        matches!(self, Self::Sglang | Self::OldSglang)
    }
}

/// An engine's part in a fleet that splits prefill from decoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EngineRole {
    Prefill,
    Decode,
}

impl EngineRole {
    pub fn name(self) -> &'static str {
        ["prefill", "decode"][self as usize]
    }
}

impl std::str::FromStr for EngineRole {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let role = [Self::Prefill, Self::Decode].into_iter().find(|it| it.name() == text);
        role.ok_or("expected prefill or decode")
    }
}

/// Where an engine leaves its model's reasoning. With no parser for it, that is in the answer's text.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Reasoning {
    /// In the text, if that begins with the tag which opens it. Any other text is kept whole, so
    /// this also serves for an engine that does not say.
    #[default]
    Tagged,
    /// In a field of its own.
    Parsed,
    /// In the text, and the prompt has the opening tag unless a request turns thinking off.
    Opened,
    /// The same, only if a request turns thinking on.
    OpenedOnRequest,
    /// The same, whatever a request says.
    AlwaysOpened,
}

/// All that decides how a converted request is written for an engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Manner {
    pub kind: EngineKind,
    pub cannot_force_calls: bool,
    pub reasoning: Reasoning,
}

/// What an engine makes of a few fixed prompts. Routers know its tokeniser by that.
///
/// Each hash is of a prompt's tokens, and is none if the engine would not tell those.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sample {
    pub text: Option<u64>,
    pub chat: Option<u64>,
    pub chat_with_tools: Option<u64>,
    /// Kinds of engine render a chat differently.
    pub kind: EngineKind,
    /// The day on which it was taken, since some templates print the date.
    pub day: u16,
    /// The folder, or the name on Hugging Face, that the engine says its tokeniser is from.
    pub source: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    pub kind: EngineKind,
    /// The most tokens of a prompt and its answer, if the engine says.
    pub window: Option<u32>,
    /// None until the engine has been asked.
    pub sample: Option<Arc<Sample>>,
    /// The model's other names.
    pub aliases: BTreeSet<String>,
    /// LoRA adapters, which clients name in place of the model.
    pub adapters: BTreeSet<String>,
    /// Its template has no tool calls, so it answers in text when one is required.
    pub cannot_force_calls: bool,
    /// The name of the one tenant that it serves, if it does not serve all.
    pub only_tenant: Option<String>,
    /// It has one cache for all that it serves. So it takes no salt, and no other id of its
    /// tenant's name than that of `holder`.
    pub ignores_salts: bool,
    pub holder: Option<Tenant>,
    /// Why its cache or its adapters go unused, and what to do. This is only for advice.
    pub trouble: Option<String>,
    /// The operator's name for its weights.
    pub version: Option<String>,
    /// The percentage of sessions that engines of this version are to take. Those that name none
    /// take the rest.
    pub session_percent: Option<u8>,
    /// Its bridge saves its blocks to the store, and loads them from there and from peers.
    pub moves_blocks: bool,
    /// Its answers are known to leave their hits out, and its bridge follows no events. These are
    /// only for advice.
    pub hides_hits: bool,
    pub lacks_events: bool,
    /// The tasks that it has shown that it does not serve.
    pub unserved: Tasks,
    pub reasoning: Reasoning,
    /// It is known to take no chat's prompt as token ids, so it has to repeat a moved answer from
    /// its start. This is only for advice.
    pub ignores_prompt_ids: bool,
    pub role: Option<EngineRole>,
    /// With a role and a version, a hash of that and of the path of an adapter that is its model.
    pub weights: Option<u64>,
    /// Of its model, if that has been measured. It can only show that two weights differ.
    pub print: Option<Print>,
    /// If it needs a partner, a hash of the path that each of its adapters was loaded from.
    pub adapter_paths: BTreeMap<String, u64>,
    /// Those that it can load.
    pub block_kinds: Vec<BlockKind>,
    /// The engine's names for other weights, which its bridge does not offer. No alias may take one.
    #[serde(default)]
    pub withheld: BTreeSet<String>,
}

/// The `holder` of an engine that serves nobody. No client can be it, so routers prefer any other.
pub const NOBODY: &str = "(nobody)";

pub fn admits(only_tenant: Option<&str>, tenant: &Tenant) -> bool {
    only_tenant.is_none_or(|it| it == tenant.as_str())
}

impl Offer {
    pub fn manner(&self) -> Manner {
        Manner {
            kind: self.kind,
            cannot_force_calls: self.cannot_force_calls,
            reasoning: self.reasoning,
        }
    }

    /// Whether both make the same blocks of a request, so that one can decode from the other's.
    pub fn pairs_with(&self, other: &Self, adapter: Option<&str>) -> bool {
        self.weights.is_some()
            && (self.weights, self.manner()) == (other.weights, other.manner())
            && adapter.is_none_or(|it| self.adapter_paths.get(it) == other.adapter_paths.get(it))
            && Print::compare(&self.print, &other.print) != Some(false)
    }

    /// Whether it can answer only together with an engine of the other role.
    pub fn needs_partner(&self) -> bool {
        self.role.is_some() && self.kind.is_sglang()
    }

    /// An operator's `shares` overrule its own.
    pub fn share(&self, shares: Option<&Shares>) -> Option<(&str, u8)> {
        let version = self.version.as_deref()?;
        Some((version, shares.and_then(|it| it.get(version).copied()).or(self.session_percent)?))
    }

    pub fn keeps_apart(&self, Namespace { tenant, salt }: &Namespace) -> bool {
        !self.ignores_salts
            || salt.is_empty() && self.holder.as_ref().is_none_or(|it| it.has_id_of(tenant))
    }

    /// Whether its one tenant is one that no client can be.
    pub fn is_barred(&self) -> bool {
        self.holder.as_ref().is_some_and(|it| it.as_str() == NOBODY)
    }

    pub fn serves(&self, tenant: &Tenant) -> bool {
        admits(self.only_tenant.as_deref(), tenant)
    }
}
