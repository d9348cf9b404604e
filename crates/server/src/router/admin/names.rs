//! `POST /purge` and `POST /redefine`: the operator's changes to the ledger.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Parts;
use crate::admin::Failure;
use crate::router::directory::Receipt;

/// Every node keeps a purged name for good.
const MAX_NAME_BYTES: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct Purge {
    pub tenant: String,
}

#[derive(Serialize, Deserialize)]
pub struct Purged {
    /// The router has a tenants file, and the name is not in it. That may be a slip.
    pub unlisted: bool,
    #[serde(flatten)]
    pub receipt: Receipt,
}

#[derive(Serialize, Deserialize)]
pub struct Redefine {
    /// The worker whose definition is the right one.
    pub like: String,
}

#[derive(Serialize, Deserialize)]
pub struct Redefined {
    pub model: String,
    pub definition: String,
    #[serde(flatten)]
    pub receipt: Receipt,
}

pub(super) fn routes(parts: &Arc<Parts>) -> Router {
    let (purging, redefining) = (parts.clone(), parts.clone());
    Router::new()
        .route("/purge", post(async move |body| purging.purge(body).await.map(Json)))
        .route("/redefine", post(async move |body| redefining.redefine(body).await.map(Json)))
}

impl Parts {
    async fn purge(&self, body: Bytes) -> Result<Purged, Failure> {
        let Purge { tenant } = serde_json::from_slice(&body).map_err(Failure::bad_request)?;
        if tenant.len() > MAX_NAME_BYTES {
            return Err(Failure::bad_request(format!("`tenant` is over {MAX_NAME_BYTES} bytes")));
        }
        self.api.tenants().prepare_purge(&tenant).await;
        let receipt = self.directory.purge(&tenant).await;
        Ok(Purged { unlisted: !self.api.tenants().admits(&tenant), receipt })
    }

    async fn redefine(&self, body: Bytes) -> Result<Redefined, Failure> {
        let Redefine { like } = serde_json::from_slice(&body).map_err(Failure::bad_request)?;
        let (spec, receipt) = self.directory.redefine(&like).await.ok_or_else(|| {
            let message = format!("no worker named {like:.128?} is dialling this router");
            Failure(StatusCode::NOT_FOUND, message)
        })?;
        Ok(Redefined { definition: spec.definition().to_string(), model: spec.name, receipt })
    }
}
