//! `POST /explain`: who holds a prompt's blocks.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use axum::{Json, Router};
use quillpath_core::{BlockKey, Namespace};
use serde::{Deserialize, Serialize};

use super::Failure;
use crate::args::ModelArgs;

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

/// The body of a request to `/explain`.
#[derive(Deserialize)]
pub struct Question {
    tenant: String,
    cache_salt: Option<String>,
    prompt: Vec<u32>,
}

/// The `/explain` of a worker or store. `holds` says which of a prompt's blocks it really has.
pub fn explain_route(
    model: &ModelArgs,
    holds: impl Fn(&[BlockKey]) -> Vec<Holding> + Send + Sync + 'static,
) -> Router {
    let (spec, holds) = (model.spec(), Arc::new(holds));
    let explain = async move |body: Bytes| {
        let question: Question = serde_json::from_slice(&body).map_err(Failure::bad_request)?;
        let namespace = Namespace::new(&question.tenant, &question.cache_salt.unwrap_or_default());
        let keys: Vec<_> = namespace.root(&spec).chain(&question.prompt).collect();
        Ok::<_, Failure>(Json(serde_json::json!({"holders": holds(&keys)})))
    };
    Router::new().route("/explain", post(explain).layer(DefaultBodyLimit::max(16 << 20)))
}
