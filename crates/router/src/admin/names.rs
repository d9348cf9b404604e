//! The operator's changes to the ledger: `/purge`, `/remove`, `/prune` and `/redefine`.

use std::sync::Arc;

use axum::extract::RawQuery;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use quillpath_core::wire::Leftovers;
use quillpath_core::{Tenant, TenantId, TenantTag, Term};
use serde::{Deserialize, Serialize};

use super::Parts;
use quillpath_directory::{PurgeReceipt, Receipt, RemovalReceipt};
use quillpath_node::admin::Failure;

const MAX_NAME_BYTES: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct Purge {
    /// Its name, or one of its keys.
    pub tenant: String,
    /// Purge nothing, and answer 400, unless some router or store knows the name.
    #[serde(default)]
    pub if_known: bool,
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
pub struct Remove {
    pub tenant: String,
    /// The entry's.
    #[serde(default)]
    pub term: Term,
    /// The id in force, as `quillpath tenant list` prints it.
    pub id: Option<String>,
    /// Remove nothing, and answer 400, unless this router has a tenants file, and some router or
    /// store knows the name.
    #[serde(default)]
    pub if_known: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Prune {
    pub tags: Vec<TenantTag>,
}

impl Prune {
    /// The most in one request, which every node must confirm in its time.
    pub const MOST_TAGS: usize = 10_000;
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
    let [purging, removing, listing, pruning, redefining, sharing, draining] =
        [(); 7].map(|()| parts.clone());
    Router::new()
        .route("/purge", post(async move |body| purging.purge(body).await.map(Json)))
        .route("/remove", post(async move |body| removing.remove(body).await.map(Json)))
        .route("/leftovers", get(async move |query| listing.leftovers(query).await.map(Json)))
        .route("/prune", post(async move |body| pruning.prune(body).await.map(Json)))
        .route("/redefine", post(async move |body| redefining.redefine(body).await.map(Json)))
        .route("/drain", post(async move |body| draining.drain(body).await.map(Json)))
        .route("/shares", post(async move |body| sharing.share(body).await.map(Json)))
}

impl Parts {
    async fn purge(&self, body: Bytes) -> Result<Purged, Failure> {
        let Purge { tenant, if_known } =
            serde_json::from_slice(&body).map_err(Failure::bad_request)?;
        if tenant.len() > MAX_NAME_BYTES {
            return Err(Failure::bad_request(format!("`tenant` is over {MAX_NAME_BYTES} bytes")));
        }
        let tenants = self.api.tenants();
        tenants.fresh(None).await;
        let names = tenants.to_purge(&tenant).map_err(Failure::bad_request)?;
        let unlisted = !tenants.admits(&names[0]);
        if if_known && !self.directory.knows(names.clone()).await {
            return Err(Failure::bad_request(
                "no router or store that can be reached knows a tenant with that name or key, so \
                 nothing is purged. If it is no slip, add --unlisted",
            ));
        }
        let is_no_secret = names.len() == 1 || *names[0] == *Tenant::OPEN;
        let tenant = (!unlisted && is_no_secret).then(|| names[0].clone());
        tracing::info!(tenant = tenant.as_deref(), "purging a tenant");
        let tags = Vec::from_iter(names.iter().map(|name| TenantTag::of(name)));
        Ok(Purged { tenant, unlisted, receipt: self.directory.purge(&tags).await })
    }

    /// The term is the command's, since this router's file may lag or be ahead.
    async fn remove(&self, body: Bytes) -> Result<RemovalReceipt, Failure> {
        let Remove { tenant, term, id, if_known } =
            serde_json::from_slice(&body).map_err(Failure::bad_request)?;
        if tenant.is_empty() || term >= Term::LAST {
            let problem = format!("give a `tenant`, and a `term` below {}", Term::LAST);
            return Err(Failure::bad_request(problem));
        }
        if if_known && !self.is_its_tenant(&tenant).await {
            return Err(Failure::bad_request(
                "no tenants file or store of this cluster knows that name, so nothing is removed. \
                 Check --admin or --dir. If it is no slip, add --unlisted",
            ));
        }
        // A removal from before names had terms has left its successor in the same one.
        let ledger = self.directory.informed().await;
        let is_barred =
            |id: String| ledger.bars(&ledger.tenant((*tenant).into(), TenantId::parse(&id)));
        if id.is_some_and(is_barred) && self.api.tenants().serves(&tenant) {
            let problem = "an earlier release removed that entry, and its name has another holder \
                           now; delete the entry by hand";
            return Err(Failure(StatusCode::CONFLICT, problem.into()));
        }
        tracing::info!(%term, "removing a tenant");
        Ok(self.directory.remove(tenant.into(), term).await)
    }

    async fn is_its_tenant(&self, name: &str) -> bool {
        let tenants = self.api.tenants();
        if !tenants.has_file() {
            return false;
        }
        if !tenants.admits(name) {
            // It may have been added a moment ago.
            tenants.next_reading().await;
        }
        self.directory.knows(vec![name.into()]).await
    }

    async fn leftovers(&self, RawQuery(query): RawQuery) -> Result<Leftovers, Failure> {
        match query.as_deref() {
            None => Ok(self.directory.leftovers().await),
            Some("cells=all") => Ok(self.directory.leftovers_of_all_cells().await),
            Some(_) => Err(Failure::bad_request("the only query is cells=all")),
        }
    }

    async fn prune(&self, body: Bytes) -> Result<PurgeReceipt, Failure> {
        let Prune { tags } = serde_json::from_slice(&body).map_err(Failure::bad_request)?;
        if tags.len() > Prune::MOST_TAGS {
            return Err(Failure::bad_request(format!("give at most {} tags", Prune::MOST_TAGS)));
        }
        let conflict = |problem: &str| Failure(StatusCode::CONFLICT, problem.into());
        let listed = self.directory.listed_tags().await;
        let listed = listed
            .ok_or_else(|| conflict("this router has no tenants file that it can read whole"))?;
        if tags.iter().any(|tag| listed.contains(tag)) {
            return Err(conflict("this router's tenants file has one of those names"));
        }
        tracing::info!(names = tags.len(), "pruning names that the tenants file lacks");
        Ok(self.directory.purge(&tags).await)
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
