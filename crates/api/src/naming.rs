//! From the name that a client gives to what will answer.

use std::sync::Arc;

use hyper::StatusCode;
use quillpath_core::catalog::{Barred, Catalog};
use quillpath_core::ledger::Sense;
use quillpath_core::model::ModelSpec;
use quillpath_core::names::{Names, Needs, Served, Standing};
use quillpath_core::task::Task;
use quillpath_core::{Namespace, Tenant, TenantTag};
use quillpath_node::http::MAX_BODY_BYTES;
use quillpath_prompt::{Body, Prompt};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::error::ApiError;
use super::head::{RequestHead, VERSION};
use super::service::Service;
use super::{Api, Backend, Visit};
use crate::admission::intake::too_large;
use quillpath_tenants::Grant;

pub(super) const NOT_JOINED: &str = "no worker for this model has joined the router";
/// A prompt that is not a chat is told from other sessions' by so many blocks.
const OPENING_BLOCKS: usize = 512;

/// Fails if all of the name's engines serve only other tenants.
pub fn check_tenant(served: &Served, tenant: &Tenant) -> Result<(), ApiError> {
    if served.bars(tenant) {
        let message = Barred::Tenant(tenant.clone()).to_string();
        return Err(ApiError::new(StatusCode::FORBIDDEN, "permission_denied", message).unfit());
    }
    Ok(())
}

/// Fails if the model has engines, and all are known to lack the task.
pub fn check_task(
    catalog: Option<&Catalog>,
    task: Task,
    model: &ModelSpec,
) -> Result<(), ApiError> {
    let is_lacking = match catalog {
        Some(catalog) => catalog.unserved.contains(task),
        None => task != Task::Generate && !model.is_engine(),
    };
    let what = if task == Task::Generate { "completions or chats" } else { task.path() };
    match is_lacking {
        true => {
            Err(ApiError::bad_request(format!("no engine of `{}` serves {what}", model.name))
                .unfit())
        }
        false => Ok(()),
    }
}

/// The session of a request that names none. Tenants that send the same `content` have their own.
pub fn session_by(tenant: &Tenant, content: &[u8]) -> u64 {
    xxh3_64_with_seed(content, tenant.tag().0)
}

/// The session that a body names, or else that of a chat's first question.
pub fn conversation(tenant: &Tenant, body: &Body) -> Option<u64> {
    let hash = body.conversation()?;
    Some(if body.session.is_some() { hash } else { session_by(tenant, &hash.to_le_bytes()) })
}

/// The session of a prompt that is part of no conversation.
pub fn opening(tenant: &Tenant, prompt: &Prompt) -> u64 {
    match prompt.keys().iter().take(OPENING_BLOCKS).next_back() {
        Some(key) => key.short_hash().0,
        None => {
            let tokens = prompt.tail().1.iter().flat_map(|it| it.to_le_bytes());
            session_by(tenant, &Vec::from_iter(tokens))
        }
    }
}

/// Every endpoint draws its version here. A session header goes before the body's `session`.
///
/// Fails if the client asks for a version of the weights that the name does not have.
pub fn needs(
    served: &Served,
    head: &RequestHead,
    session: u64,
    namespace: &Namespace,
) -> Result<Needs, ApiError> {
    let session = head.session.as_deref().map_or(session, |name| TenantTag::of(name).0);
    let Some(version) = &head.version else { return Ok(served.needs(session, namespace)) };
    served.needs_of_version(version, session, namespace).map_err(|others| {
        let others = if others.is_empty() { "none".into() } else { others.join(", ") };
        ApiError::bad_request(format!(
            "{VERSION} asks for `{version:.200}`, but `{}` has these versions: {others}",
            served.name
        ))
        .unfit()
    })
}

/// Fails if the request is to go to another cell, since only that has an engine for it now.
pub fn check_cell(
    served: &Served,
    head: &RequestHead,
    needs: &Needs,
    tenant: &Tenant,
) -> Result<(), ApiError> {
    match head.visit.as_ref().is_some_and(|it| it.refer(served.better_cells(needs, tenant))) {
        true => Err(ApiError::unavailable("only another cell has an engine for this request")),
        false => Ok(()),
    }
}

impl Api {
    /// What a client's `name` stands for, or else the name that does not exist.
    ///
    /// A name that any cell has served never falls to a pattern, whether or not its workers are in
    /// reach. Once it is withdrawn, an alias that spells it out may take it, unless an engine still
    /// lists it.
    pub fn find<'a>(&'a self, names: &Names, name: &'a str) -> Result<Arc<Served>, &'a str> {
        let (own, cells) = (names.get(name), self.cells.get());
        let alias = match own {
            Some(served) if served.standing > Standing::Withdrawn => None,
            _ if names.withheld.contains(name) || cells.is_some_and(|it| it.knows(name)) => None,
            _ if own.is_some() || cells.is_some_and(|it| it.has_known(name)) => {
                self.aliases.iter().find(|alias| alias.name() == Some(name))
            }
            _ => self.aliases.iter().find(|alias| alias.matches(name)),
        };
        let name = alias.map_or(name, |alias| &alias.model);
        // A model's definition outlasts its workers.
        let exists =
            |it: &&Arc<Served>| it.standing > Standing::Withdrawn || it.sense == Sense::Own;
        names.get(name).filter(exists).cloned().ok_or(name)
    }
}

impl<B: Backend> Service<B> {
    /// As [`Api::find`], among the names that `grant` allows. The only model need not be named.
    pub(super) fn resolve(
        &self,
        grant: &Grant,
        name: Option<&str>,
    ) -> Result<Arc<Served>, ApiError> {
        self.resolve_in(&self.backend.names(), grant, name)
    }

    fn resolve_in(
        &self,
        names: &Names,
        grant: &Grant,
        name: Option<&str>,
    ) -> Result<Arc<Served>, ApiError> {
        let found = match name {
            Some(name) => self.api.find(names, name).map_err(Some),
            None => names.only_model().cloned().ok_or(None),
        };
        let allows = |name: &str| grant.bounds.allows(&[Some(name)]);
        let meant = found.as_ref().map_or_else(|&missing| missing, |served| Some(&*served.name));
        let alias = found.as_ref().ok().filter(|served| served.sense == Sense::Alias);
        if !grant.bounds.allows(&[name, meant, alias.map(|served| &*served.model.name)]) {
            let listed = grant.bounds.models.iter().take(1).flat_map(|list| list.iter());
            let allowed = Vec::from_iter(listed.map(String::as_str).filter(|it| allows(it)));
            // The same whether or not it exists, since its name may be another tenant's secret.
            let message = format!("this key may use only these models: {}", allowed.join(", "));
            return Err(ApiError::new(StatusCode::FORBIDDEN, "model_not_allowed", message));
        }
        let missing = match found {
            Ok(served) => return Ok(served),
            Err(missing) => missing,
        };
        let models = names.models(Standing::Lost).map(|it| &*it.name);
        let models = Vec::from_iter(models.filter(|it| allows(it)));
        // Its workers may be yet to connect, and a 404 would tell the client not to retry.
        let is_elsewhere = || {
            self.api
                .cells
                .get()
                .zip(missing)
                .is_some_and(|it| it.0.knows(it.1) || it.0.lacks_names())
        };
        if models.is_empty() || !self.backend.is_ready() || is_elsewhere() {
            return Err(ApiError::unavailable(NOT_JOINED));
        }
        let models = models.join(", ");
        Err(match missing {
            None => {
                ApiError::bad_request(format!("`model` is required; choose from: {models}")).unfit()
            }
            Some(name) if names.withheld.contains(name) => {
                let message = format!(
                    "an engine lists `{name:.200}`, but its bridge withholds it: a bridge offers one \
                     model, and its adapters only if they cannot mix with it; choose from: {models}"
                );
                ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message)
            }
            Some(name) => {
                let message =
                    format!("the model `{name:.200}` does not exist; choose from: {models}");
                ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message)
            }
        })
    }

    /// The same for a request whose prompt is to be keyed. On a `visit`, other cells' engines count.
    pub(super) fn resolve_keyed(
        &self,
        grant: &Grant,
        visit: Option<&Visit>,
        name: Option<&str>,
    ) -> Result<Arc<Served>, ApiError> {
        let names = self.backend.names();
        // With other keys, a stream that is being resumed would look like another request.
        if !names.are_keyed {
            return Err(ApiError::unavailable(NOT_JOINED));
        }
        let Some(visit) = visit else { return self.resolve_in(&names, grant, name) };
        let served = self.resolve_in(&names, grant, name.or(visit.model.as_deref()))?;
        Ok(visit.widen(&names, &served))
    }

    /// The same for a body, whose text this router must also read as the others do.
    pub(super) fn resolve_for(
        &self,
        grant: &Grant,
        visit: Option<&Visit>,
        body: &Body,
    ) -> Result<Arc<Served>, ApiError> {
        let served = self.resolve_keyed(grant, visit, body.model.as_deref())?;
        if body.bytes.len() > MAX_BODY_BYTES
            && !(served.model.is_engine() && body.opaque_parts() > 0)
        {
            return Err(too_large(MAX_BODY_BYTES));
        }
        if body.needs_tokenizer() && self.backend.has_odd_tokenizer(&served.model) {
            return Err(ApiError::unavailable(
                "this router's tokeniser is not the one that the model is defined with. Correct \
                 its --tokenizer, or run `quillpath redefine` at it",
            ));
        }
        Ok(served)
    }
}
