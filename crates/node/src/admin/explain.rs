//! `POST /explain`: who holds a prompt's blocks.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::extract::rejection::BytesRejection;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, post};
use axum::{Json, Router};
use quillpath_core::model::ModelSpec;
use quillpath_core::names::Census;
use quillpath_core::{BlockKey, MAX_PROMPT_TOKENS, Namespace, TenantTag};
use quillpath_prompt::{Body, Kind, Tokenizer};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::Semaphore;

use super::Failure;
use crate::http::MAX_BODY_BYTES;
use crate::ledger::SharedLedger;

/// Questions that are worked on at once. Others wait, so that they cannot crowd out real work.
const MAX_QUESTIONS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    Fast,
    Store,
}

/// Blocks `from_block..to_block` of a prompt, in one tier of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Holding {
    pub node: Arc<str>,
    pub tier: Tier,
    pub from_block: usize,
    pub to_block: usize,
}

impl Holding {
    /// The answer of a node that has a prompt's first `to_block` blocks in fast memory.
    pub fn fast(node: &Arc<str>, to_block: usize) -> Vec<Self> {
        let holding = Self { node: node.clone(), tier: Tier::Fast, from_block: 0, to_block };
        Vec::from_iter((to_block > 0).then_some(holding))
    }
}

/// The API whose request a body is taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Completions,
    Chat,
    Messages,
    Responses,
}

/// The fields of a question that say whose it is and how to read it.
#[derive(Deserialize)]
struct Fields<'a> {
    tenant: String,
    api: Option<Format>,
    #[serde(borrow)]
    prompt: Option<&'a RawValue>,
    messages: Option<IgnoredAny>,
    system: Option<IgnoredAny>,
    max_tokens: Option<IgnoredAny>,
    input: Option<IgnoredAny>,
}

impl Fields<'_> {
    /// The APIs that the body may be meant for, the likeliest first.
    fn formats(&self) -> Vec<Format> {
        match self {
            Self { api: Some(format), .. } => vec![*format],
            Self { messages: Some(_), system: Some(_), .. } => vec![Format::Messages],
            // Both APIs take such a body, and may render it differently.
            Self { messages: Some(_), max_tokens: Some(_), .. } => {
                vec![Format::Chat, Format::Messages]
            }
            Self { messages: Some(_), .. } => vec![Format::Chat],
            Self { input: Some(_), .. } => vec![Format::Responses],
            _ => vec![Format::Completions],
        }
    }
}

/// The body of a request to `/explain`: that of a request for an answer, with a `tenant`.
pub struct Question {
    pub namespace: Namespace,
    pub format: Format,
    pub body: Body,
    /// The prompt, if it needs no tokeniser.
    ids: Option<Vec<u32>>,
}

/// An answer to a [`Question`].
pub trait Explained: Serialize + Send + 'static {
    fn holders(&self) -> &[Holding];
}

/// Answers for the reading of the body of which most is held, or else for the likeliest.
fn answer_best<A: Explained>(
    bytes: &Bytes,
    answer: &impl Fn(Question) -> Result<A, Failure>,
) -> Result<A, Failure> {
    let fields: Fields = serde_json::from_slice(bytes).map_err(|error| {
        // The API's own parser words a fault of syntax as clients know it.
        let fault = Body::parse(Kind::Tokenize, bytes.clone()).err();
        fault.map_or_else(|| Failure::bad_request(error), Failure::bad_request)
    })?;
    let depth = |answer: &Result<A, Failure>| {
        answer.as_ref().ok().map(|it| it.holders().iter().map(|held| held.to_block).max())
    };
    (fields.formats().into_iter())
        .map(|format| answer(Question::read(bytes, &fields, format)?))
        .reduce(|best, other| if depth(&other) > depth(&best) { other } else { best })
        .expect("every body has a format")
}

impl Question {
    fn read(bytes: &Bytes, fields: &Fields<'_>, format: Format) -> Result<Self, Failure> {
        let kind = match format {
            Format::Completions | Format::Chat => Kind::Tokenize,
            Format::Messages => Kind::CountTokens,
            Format::Responses => Kind::Responses,
        };
        let body = Body::parse(kind, bytes.clone()).map_err(Failure::bad_request)?;
        let prompt = fields.prompt.filter(|_| format == Format::Completions);
        let ids = prompt.and_then(|prompt| serde_json::from_str(prompt.get()).ok());
        Ok(Self { namespace: Namespace::new(&fields.tenant, &body.cache_salt), format, body, ids })
    }

    /// The prompt's tokens. `tokenizer` is called only for text.
    pub fn tokens<'a>(
        &mut self,
        model: &ModelSpec,
        tokenizer: impl FnOnce() -> Result<&'a Tokenizer, Failure>,
    ) -> Result<Vec<u32>, Failure> {
        match self.ids.take() {
            Some(ids) if ids.len() <= MAX_PROMPT_TOKENS => Ok(ids),
            _ => Ok(tokenizer()?.encode_for(&self.body, model).map_err(Failure::bad_request)?.ids),
        }
    }

    pub fn keys(&self, model: &ModelSpec, tokens: &[u32]) -> Vec<BlockKey> {
        self.namespace.root(model).chain(tokens).collect()
    }
}

/// Serves `answer` off the I/O threads: tokenising a long prompt would delay heartbeats.
pub fn explain_with<A: Explained>(
    answer: impl Fn(Question) -> Result<A, Failure> + Send + Sync + 'static,
) -> MethodRouter {
    let (answer, turns) = (Arc::new(answer), Arc::new(Semaphore::new(MAX_QUESTIONS)));
    let explain = async move |body: Result<Bytes, BytesRejection>| {
        let bytes = body.map_err(|rejection| {
            let message = format!("send a whole body of at most {} MiB", MAX_BODY_BYTES >> 20);
            Failure(rejection.status(), message)
        })?;
        let turn = turns.acquire_owned().await;
        let work = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            answer_best(&bytes, &*answer).map(Json)
        });
        work.await.map_err(|error| Failure(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
    };
    post(explain).layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

#[derive(Serialize)]
struct Holdings {
    holders: Vec<Holding>,
}

impl Explained for Holdings {
    fn holders(&self) -> &[Holding] {
        &self.holders
    }
}

/// The `/explain` of a worker or store. `seeds` gives those that it has seen for a name, and `holds`
/// says which of a prompt's blocks it really has.
pub fn explain_route(
    spec: ModelSpec,
    ledger: SharedLedger,
    folder: Option<std::path::PathBuf>,
    seeds: impl Fn(TenantTag) -> Vec<u64> + Send + Sync + 'static,
    holds: impl Fn(&[BlockKey]) -> Vec<Holding> + Send + Sync + 'static,
) -> Router {
    // Nothing else on these nodes needs a tokeniser, and a thousand of them may share a machine.
    let tokenizer = OnceLock::new();
    let answer = move |mut question: Question| {
        // A store holds the blocks of every model, whatever its own flags say.
        let names = Census::default().names(&ledger.get());
        let name = question.body.model.as_deref().unwrap_or(&spec.name);
        let served = names.get(name);
        served.iter().for_each(|it| it.divide(&mut question.namespace));
        let keyed = |it: &ModelSpec| ModelSpec { key_seed: spec.key_seed, ..it.clone() };
        let spec = keyed(served.map_or(&spec, |it| &it.model));
        let tokens = question.tokens(&spec, || {
            tokenizer
                .get_or_init(|| Tokenizer::load(folder.as_deref()))
                .as_ref()
                .map_err(|error| Failure(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
        })?;
        let mut holders = Vec::new();
        let keyless = ledger.get().keyless(question.namespace.tenant.as_str().into());
        for seed in BTreeSet::from_iter(seeds(keyless.tag()).into_iter().chain([keyless.seed()])) {
            question.namespace.tenant = keyless.clone().seeded(seed);
            holders.extend(holds(&question.keys(&spec, &tokens)));
        }
        Ok(Holdings { holders })
    };
    Router::new().route("/explain", explain_with(answer))
}
