//! One request's account, from its head to its last byte.

use std::sync::Arc;
use std::time::Duration;

use hyper::Response;
use quillpath_core::Tenant;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::TokenSources;

use super::account::Reservation;
use super::error::{ApiError, Dialect};
use super::format::Shape;
use super::head::Head;
use super::service::Service;
use super::{Observer, Outcome, Reply};
use crate::tenants::Watch;

/// Reports a request's end when dropped, so that one whose client leaves is counted too.
pub struct Tally {
    observer: Arc<dyn Observer>,
    dialect: Dialect,
    pub outcome: Outcome,
    pub record: Record,
    /// These two are held here because a tally lasts exactly as long as its request.
    pub room: Option<Reservation>,
    pub watch: Option<Watch>,
}

#[derive(Default)]
pub struct Record {
    pub tenant: Option<Tenant>,
    pub is_prefetch: bool,
    pub model: Option<Arc<ModelSpec>>,
    pub session: Option<String>,
    pub output_tokens: u32,
}

impl Tally {
    pub fn open<B>(service: &Service<B>, _shape: Shape, head: &Head) -> Self {
        service.observer.received();
        Self {
            observer: service.observer.clone(),
            dialect: head.dialect,
            outcome: Outcome::Cancelled,
            record: Record { tenant: head.tenant.clone(), ..Record::default() },
            room: None,
            watch: None,
        }
    }

    pub async fn unless_removed<T>(&self, work: impl Future<Output = T>) -> Result<T, ApiError> {
        let Some(watch) = &self.watch else { return Ok(work.await) };
        // A client that sends it again is told if its key is gone.
        let removed = || ApiError::unavailable("the request's tenant was removed or purged");
        watch.run_until_cancelled(work).await.ok_or_else(removed)
    }

    /// To be called between pieces of a long answer.
    pub async fn give_way(&self) -> Result<(), ApiError> {
        let Some(room) = &self.room else { return Ok(()) };
        self.unless_removed(room.account.turns.writing.give_way()).await
    }

    pub fn hold_more(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.room.as_mut().map_or(Ok(()), |room| room.hold_more(bytes))
    }

    pub fn began(&mut self, wait: Duration, _worker: &str, sources: TokenSources) {
        if let Some(tenant) = &self.record.tenant {
            self.observer.began(tenant, wait, sources);
        }
    }

    /// `tokens` is how many this response has had in all.
    pub fn count_output(&mut self, tokens: u32) {
        self.record.output_tokens = tokens;
    }

    pub fn end(mut self, outcome: Outcome) {
        self.outcome = outcome;
    }

    pub fn refuse(mut self, error: ApiError) -> Response<Reply> {
        (self.outcome, self.record.output_tokens) = (error.outcome(), 0);
        error.refusal.inspect(|refusal| self.observer.refused(refusal.kind));
        error.response(self.dialect)
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.observer.ended(self.record.tenant.as_ref(), self.outcome, self.record.output_tokens);
    }
}
