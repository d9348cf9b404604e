//! What tells a good version of a model's weights from a bad one.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::counts::slot;
use super::waits::Waits;
use super::{Requests, Tokens};
use quillpath_api::Dispatched;
use quillpath_node::admin::Scrape;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionCounts {
    pub requests: Requests,
    pub prompt_tokens: Tokens,
    pub first_token: Waits,
    /// The mean of each stream.
    pub between_tokens: Waits,
    /// Those of the cancelled whose clients left before the answer began.
    #[serde(default)]
    pub abandoned: u64,
    /// The whole time of each answer whose first token cannot be seen.
    #[serde(default)]
    pub unstreamed: Waits,
}

/// By model, and then by version. That is empty for workers that name none, and for a request that
/// was refused before it fell to one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Versions(pub BTreeMap<String, BTreeMap<String, VersionCounts>>);

impl Versions {
    pub(super) fn of(&mut self, job: &Dispatched) -> &mut VersionCounts {
        slot(slot(&mut self.0, &job.model.name), job.version.as_deref().unwrap_or_default())
    }

    fn all(&self) -> impl Iterator<Item = (&str, &str, &VersionCounts)> {
        let models = self.0.iter();
        models.flat_map(|(model, all)| all.iter().map(|(version, it)| (&**model, &**version, it)))
    }

    pub fn add(&mut self, other: &Self) {
        for (model, version, theirs) in other.all() {
            let ours = slot(slot(&mut self.0, model), version);
            ours.requests += theirs.requests;
            ours.prompt_tokens += theirs.prompt_tokens;
            ours.first_token.add(&theirs.first_token);
            ours.between_tokens.add(&theirs.between_tokens);
            ours.abandoned += theirs.abandoned;
            ours.unstreamed.add(&theirs.unstreamed);
        }
    }

    pub(super) fn export(&self, scrape: &mut Scrape) -> fmt::Result {
        let all =
            || self.all().map(|(model, name, it)| ([("model", model), ("version", name)], it));
        scrape.counters(
            "version_requests",
            "Requests that have ended, by the version of the weights",
            all().flat_map(|([model, version], it)| {
                it.requests.labelled().map(move |(how, n)| ([model, version, ("outcome", how)], n))
            }),
        )?;
        scrape.counters(
            "version_prompt_tokens",
            "Prompt tokens, by the version of the weights and where the worker got them",
            all().flat_map(|([model, version], it)| {
                let series = it.prompt_tokens.labelled();
                series.map(move |(source, n)| ([model, version, ("source", source)], n))
            }),
        )?;
        scrape.histograms(
            "version_time_to_first_token_seconds",
            "From a request's last byte to its first token, by the version of the weights",
            all().map(|(labels, it)| (labels, it.first_token.seconds, it.first_token.buckets())),
        )?;
        scrape.histograms(
            "version_time_between_tokens_seconds",
            "Each stream's mean time from one token to the next, by the version of the weights",
            all().map(|(labels, it)| {
                (labels, it.between_tokens.seconds, it.between_tokens.buckets())
            }),
        )
    }
}
