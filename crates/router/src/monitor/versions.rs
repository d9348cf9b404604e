//! The versions of a model's weights side by side, for judging a canary.

use quillpath_core::names::Served;
use serde::{Deserialize, Serialize};

use super::NodeStatus;
use crate::metrics::{Quantiles, Requests, Tokens, Versions};

/// One version in the last minute, through all routers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionStatus {
    /// Empty for the engines that name none.
    pub name: String,
    /// Of the sessions. Those that have none take the rest together.
    pub percent: Option<u8>,
    /// Those that take requests.
    pub workers: usize,
    pub requests: Requests,
    pub prompt_tokens: Tokens,
    pub first_token_seconds: Option<Quantiles>,
    /// The mean over its streams.
    pub between_tokens_seconds: Option<f32>,
    /// The requests whose clients left before the answer began.
    #[serde(default)]
    pub abandoned: u64,
    /// Until the end of an engine's unstreamed answer.
    #[serde(default)]
    pub unstreamed_seconds: Option<Quantiles>,
}

impl VersionStatus {
    /// None, unless some engine names its weights.
    pub(super) fn all_of(served: &Served, counts: &Versions, nodes: &[NodeStatus]) -> Vec<Self> {
        let mut versions = served.versions();
        let workers = |version: &str| {
            let ours = nodes.iter().filter(|it| it.model.as_deref() == Some(&*served.name));
            let ours = ours.filter(|it| it.weights.as_deref().unwrap_or_default() == version);
            ours.filter(|it| it.state.takes_requests()).count()
        };
        if !versions.is_empty() && workers("") > 0 {
            versions.insert("", None);
        }
        let status = |(name, percent): (&str, _)| {
            let counts = counts.0.get(&*served.name).and_then(|all| all.get(name));
            let counts = counts.cloned().unwrap_or_default();
            Self {
                name: name.to_owned(),
                percent,
                workers: workers(name),
                requests: counts.requests,
                prompt_tokens: counts.prompt_tokens,
                first_token_seconds: counts.first_token.quantiles(),
                between_tokens_seconds: counts.between_tokens.mean(),
                abandoned: counts.abandoned,
                unstreamed_seconds: counts.unstreamed.quantiles(),
            }
        };
        versions.into_iter().map(status).collect()
    }
}
