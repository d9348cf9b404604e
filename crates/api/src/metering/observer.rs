//! What the API tells metrics about each request for an answer.

use std::sync::Arc;
use std::time::Duration;

use quillpath_core::model::ModelSpec;
use quillpath_core::wire::TokenSources;
use quillpath_core::{BlockKey, ShortHash, Tenant, Time};
use quillpath_prompt::Prompt;

use crate::{Answer, Credit, Outcome, RefusalKind, Request};
use quillpath_node::clock;

/// Hears of requests for answers. It is called on the I/O threads, so it must be quick.
///
/// Every request is `received` once and `ended` once. Between them it may be `sent` to the backend,
/// then have `began`, and then have been `served`.
pub trait Observer: Send + Sync + 'static {
    fn received(&self) {}

    fn sent(&self, _job: &Dispatched) {}

    fn began(&self, _job: &Dispatched, _start: &Start) {}

    /// It is known where the prompt came from: at once from a stand-in, at the end from an engine.
    fn served(&self, _served: &Served<'_>) {}

    /// The router itself turned the request away. It is `ended` next.
    fn refused(&self, _kind: RefusalKind) {}

    /// Another cell is to answer it, and count it. This takes the place of `ended`.
    fn referred(&self, _job: Option<&Dispatched>) {}

    /// `tenant` is `None` if the key was wrong, and `job` if it was never sent.
    fn ended(
        &self,
        _tenant: Option<&Tenant>,
        _job: Option<&Dispatched>,
        _: Outcome,
        _output_tokens: u32,
    ) {
    }
}

/// Observes nothing.
impl Observer for () {}

/// A request that has been handed to the backend.
pub struct Dispatched {
    pub tenant: Tenant,
    pub model: Arc<ModelSpec>,
    /// Of the weights that answer it or, until some do, of the only ones that may.
    pub version: Option<Box<str>>,
    pub prompt: Summary,
    /// When its last byte was read.
    pub arrived: Time,
    /// Its tenant's limit on the wait for a token.
    pub max_wait: Duration,
    /// False for a prefetch, and for an engine's unstreamed answer, which begins only as it ends.
    pub shows_first_token: bool,
    /// The tokens that are likely to be made before the client sees any. `None` for a prefetch.
    pub unseen_tokens: Option<u32>,
    /// How long its client had waited, if it left before the answer began.
    pub left_after: Option<Duration>,
    /// From its first token to its end, if the first was seen.
    pub streamed_for: Option<Duration>,
}

/// What metrics need of a prompt, which a long answer must not keep in memory.
pub struct Summary {
    pub tokens: usize,
    pub is_rendered: bool,
    pub chunk_hashes: Vec<ShortHash>,
}

impl Summary {
    pub fn of(prompt: &Prompt) -> Self {
        let chunk_hashes = BlockKey::chunk_hashes(prompt.keys()).collect();
        Self { tokens: prompt.token_count(), is_rendered: prompt.is_rendered(), chunk_hashes }
    }
}

impl Dispatched {
    pub(crate) fn of(request: &Request, likely_tokens: u32) -> Self {
        let Request { namespace, model, prompt, output, is_streamed, arrived, .. } = request;
        let is_seen = *is_streamed || !model.is_engine();
        Self {
            tenant: namespace.tenant.clone(),
            model: model.clone(),
            prompt: Summary::of(prompt),
            arrived: *arrived,
            max_wait: request.max_wait,
            left_after: None,
            streamed_for: None,
            version: request.needs.version().map(Box::from),
            shows_first_token: !output.is_empty() && is_seen,
            unseen_tokens: (!output.is_empty()).then_some(if is_seen { 0 } else { likely_tokens }),
        }
    }
}

/// The beginning of an answer.
#[derive(Clone, Copy)]
pub struct Start {
    pub at: Time,
    pub worker: NodeTag,
    /// For an engine, these may be a prediction.
    pub sources: TokenSources,
    pub credit: Credit,
}

impl Start {
    pub(crate) fn of(answer: &impl Answer) -> Self {
        Self {
            at: clock::now(),
            worker: NodeTag::of(answer.worker()),
            sources: answer.sources(),
            credit: answer.credit(),
        }
    }
}

pub struct Served<'a> {
    pub job: &'a Dispatched,
    pub start: Start,
    pub sources: TokenSources,
}

/// A hash of a node's name, which is the same on every router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct NodeTag(u32);

impl NodeTag {
    pub fn of(name: &str) -> Self {
        Self(crc32fast::hash(name.as_bytes()))
    }
}
