//! From the name that a client gives to what will answer.

use std::sync::Arc;

use hyper::StatusCode;
use quillpath_core::Tenant;
use quillpath_core::catalog::Barred;
use quillpath_core::ledger::Sense;
use quillpath_core::names::{Names, Served, Standing};

use super::error::ApiError;
use super::service::Service;
use super::{Api, Backend};

pub(super) const NOT_JOINED: &str = "no worker for this model has joined the router";

/// Fails if all of the name's engines serve only other tenants.
pub fn check_tenant(served: &Served, tenant: &Tenant) -> Result<(), ApiError> {
    if served.bars(tenant) {
        let message = Barred::Tenant(tenant.clone()).to_string();
        return Err(ApiError::new(StatusCode::FORBIDDEN, "permission_denied", message));
    }
    Ok(())
}

impl Api {
    /// What a client's `name` stands for, or else the name that does not exist.
    ///
    /// A name that has been served never falls to a pattern, whether or not its workers are in
    /// reach. Once it is withdrawn, an alias that spells it out may take it.
    pub fn find<'a>(&'a self, names: &Names, name: &'a str) -> Result<Arc<Served>, &'a str> {
        let alias = match names.get(name) {
            Some(served) if served.standing > Standing::Withdrawn => None,
            Some(_) => self.aliases.iter().find(|alias| alias.name() == Some(name)),
            None => self.aliases.iter().find(|alias| alias.matches(name)),
        };
        let name = alias.map_or(name, |alias| &alias.model);
        // A model's definition outlasts its workers.
        let exists =
            |it: &&Arc<Served>| it.standing > Standing::Withdrawn || it.sense == Sense::Own;
        names.get(name).filter(exists).cloned().ok_or(name)
    }
}

impl<B: Backend> Service<B> {
    /// As [`Api::find`]. The only model need not be named.
    pub(super) fn resolve(&self, name: Option<&str>) -> Result<Arc<Served>, ApiError> {
        self.resolve_in(&self.backend.names(), name)
    }

    fn resolve_in(&self, names: &Names, name: Option<&str>) -> Result<Arc<Served>, ApiError> {
        let missing = match name.map(|name| self.api.find(names, name)) {
            Some(Ok(served)) => return Ok(served),
            Some(Err(missing)) => Some(missing),
            None if let Some(only) = names.only_model() => return Ok(only.clone()),
            None => None,
        };
        let models = Vec::from_iter(names.models(Standing::Lost).map(|it| &*it.name));
        // Its workers may be yet to connect, and a 404 would tell the client not to retry.
        if models.is_empty() || !self.backend.is_ready() {
            return Err(ApiError::unavailable(NOT_JOINED));
        }
        let models = models.join(", ");
        Err(match missing {
            None => ApiError::bad_request(format!("`model` is required; choose from: {models}")),
            Some(name) => {
                let message =
                    format!("the model `{name:.200}` does not exist; choose from: {models}");
                ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message)
            }
        })
    }

    /// The same for a request whose prompt is to be keyed.
    pub(super) fn resolve_keyed(&self, name: Option<&str>) -> Result<Arc<Served>, ApiError> {
        let names = self.backend.names();
        // With other keys, a stream that is being resumed would look like another request.
        if !names.are_keyed {
            return Err(ApiError::unavailable(NOT_JOINED));
        }
        self.resolve_in(&names, name)
    }

    /// The same for a body, whose text this router must also read as the others do.
    pub(super) fn resolve_for(
        &self,
        body: &quillpath_prompt::Body,
    ) -> Result<Arc<Served>, ApiError> {
        let served = self.resolve_keyed(body.model.as_deref())?;
        if body.needs_tokenizer() && self.backend.has_odd_tokenizer(&served.model) {
            return Err(ApiError::unavailable(
                "this router's tokeniser is not the one that the model is defined with. Correct \
                 its --tokenizer, or run `quillpath redefine` at it",
            ));
        }
        Ok(served)
    }
}
