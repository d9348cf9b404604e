//! `POST /purge` and `POST /redefine`: the operator's changes to the ledger.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Parts;
use quillpath_directory::{PurgeReceipt, Receipt};
use quillpath_node::admin::Failure;

const MAX_NAME_BYTES: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct Purge {
    /// Its name, or one of its keys.
    pub tenant: String,
}

#[derive(Serialize, Deserialize)]
pub struct Purged {
    /// Its name. There is none if it is unlisted, since the text may then be a key.
    pub tenant: Option<Arc<str>>,
    /// The router has a tenants file, and the name is not in it. That may be a slip.
    pub unlisted: bool,
    #[serde(flatten)]
    pub receipt: PurgeReceipt,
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
        let tenants = self.api.tenants();
        tenants.fresh(None).await;
        let names = tenants.to_purge(&tenant).map_err(Failure::bad_request)?;
        let unlisted = !tenants.admits(&names[0]);
        let tenant = (!unlisted && names.len() == 1).then(|| names[0].clone());
        tracing::info!(tenant = tenant.as_deref(), "purging a tenant");
        Ok(Purged { tenant, unlisted, receipt: self.directory.purge(names).await })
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
