//! One request's account, from its head to its last byte.

use std::sync::Arc;

use hyper::Response;
use quillpath_core::model::ModelSpec;
use quillpath_core::quota::Measure;
use quillpath_core::wire::{EngineUsage, TokenSources};
use quillpath_core::{Tenant, Time};
use serde::Serialize;
use sha2::{Digest, Sha256};

use super::log::RequestLog;
use crate::clock;
use crate::router::api::admission::account::Reservation;
use crate::router::api::error::{ApiError, Dialect};
use crate::router::api::format::Shape;
use crate::router::api::head::Head;
use crate::router::api::service::Service;
use crate::router::api::{Answer, Dispatched, Observer, Outcome, Reply, Request, Served, Start};
use crate::router::quota::Permit;
use crate::tenants::Watch;

/// How far an answer may outrun its estimate before the arbiter is told.
const UNCHARGED_TOKENS: i64 = 256;

/// Reports a request's end when dropped, so that one whose client leaves is counted too.
pub struct Tally {
    observer: Arc<dyn Observer>,
    dialect: Dialect,
    tenant: Option<Tenant>,
    job: Option<Dispatched>,
    /// Kept until an engine has given its own counts.
    unserved: Option<Start>,
    pub outcome: Outcome,
    sources: TokenSources,
    output_tokens: u32,
    /// When the body's last byte was read.
    arrived: Time,
    /// Only if there is a log.
    details: Option<Box<Details>>,
    /// These are held here because a tally lasts exactly as long as its request.
    pub room: Option<Reservation>,
    pub watch: Option<Watch>,
    pub permit: Option<Permit>,
}

/// What only the log needs.
struct Details {
    log: Arc<RequestLog>,
    id: String,
    endpoint: String,
    session: Option<String>,
    model: Option<Arc<ModelSpec>>,
    worker: Option<String>,
    cause: Option<&'static str>,
    router_ms: Option<f64>,
    first_token_ms: Option<f64>,
}

#[derive(Serialize)]
struct Entry<'a> {
    time: String,
    id: &'a str,
    tenant: &'a str,
    session: Option<String>,
    endpoint: &'a str,
    model: Option<&'a str>,
    worker: Option<&'a str>,
    outcome: Outcome,
    cause: Option<&'a str>,
    prompt_tokens: TokenSources,
    output_tokens: u32,
    router_ms: Option<f64>,
    first_token_ms: Option<f64>,
    total_ms: f64,
}

fn millis_since(time: Time) -> f64 {
    (clock::now() - time).as_micros() as f64 / 1000.0
}

impl Tally {
    pub fn open<B>(service: &Service<B>, shape: Shape, suffix: &str, head: &Head) -> Self {
        service.observer.received();
        let details = service.api.log.clone().map(|log| Details {
            log,
            id: head.request_id().to_owned(),
            endpoint: [shape.path(), suffix].concat(),
            session: head.session.clone(),
            model: None,
            worker: None,
            cause: None,
            router_ms: None,
            first_token_ms: None,
        });
        Self {
            observer: service.observer.clone(),
            dialect: head.dialect,
            tenant: head.tenant.clone(),
            job: None,
            unserved: None,
            outcome: Outcome::Cancelled,
            sources: TokenSources::default(),
            output_tokens: 0,
            arrived: clock::now(),
            details: details.map(Box::new),
            room: None,
            watch: None,
            permit: None,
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

    /// The request is ready for a worker.
    pub fn prepared(&mut self, arrived: Time, model: &Arc<ModelSpec>, session: Option<String>) {
        self.arrived = arrived;
        if let Some(details) = &mut self.details {
            details.session = details.session.take().or(session);
            (details.model, details.router_ms) = (Some(model.clone()), Some(millis_since(arrived)));
        }
    }

    pub fn sent(&mut self, request: &Request) {
        self.observer.sent(self.job.insert(Dispatched::of(request)));
    }

    pub fn began(&mut self, answer: &impl Answer) {
        self.count_prompt(answer.sources());
        if let Some(job) = &self.job {
            self.observer.began(job, self.unserved.insert(Start::of(answer)));
            if !job.model.is_engine() {
                self.served();
            }
        }
        if let Some(details) = &mut self.details {
            details.worker = Some(answer.worker().to_owned());
            details.first_token_ms = Some(millis_since(self.arrived));
        }
    }

    fn served(&mut self) {
        if let (Some(job), Some(start)) = (&self.job, self.unserved.take()) {
            self.observer.served(&Served { job, start, sources: self.sources });
        }
    }

    fn count_prompt(&mut self, sources: TokenSources) {
        self.sources = sources;
        if let Some(permit) = &mut self.permit {
            permit.charge(Measure::ComputedTokens, sources.computed.into());
        }
    }

    pub fn output_tokens(&self) -> u32 {
        self.output_tokens
    }

    /// `tokens` is how many this response has had in all.
    pub fn count_output(&mut self, tokens: u32) {
        self.output_tokens = tokens;
        if let Some(permit) = &mut self.permit
            && i64::from(tokens) >= permit.charged(Measure::OutputTokens) + UNCHARGED_TOKENS
        {
            permit.charge(Measure::OutputTokens, tokens.into());
        }
    }

    /// An engine's own counts replace the router's estimates.
    pub fn correct(&mut self, usage: EngineUsage) {
        let fast = usage.cached.unwrap_or(self.sources.cached()).min(usage.prompt);
        self.count_prompt(TokenSources { fast, computed: usage.prompt - fast, peer: 0, store: 0 });
        self.room.iter().for_each(|room| room.account.note_answer(usage.completion));
        self.count_output(usage.completion);
    }

    pub fn end(mut self, outcome: Outcome) {
        self.outcome = outcome;
    }

    pub fn refuse(mut self, error: ApiError) -> Response<Reply> {
        self.outcome = error.outcome();
        error.refusal.inspect(|refusal| self.observer.refused(refusal.kind));
        if let Some(details) = &mut self.details {
            details.cause = Some(error.cause());
        }
        error.response(self.dialect)
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        let was_refused =
            matches!(self.outcome, Outcome::Busy | Outcome::NoWorker | Outcome::Invalid);
        if was_refused {
            (self.sources, self.output_tokens) = Default::default();
        } else {
            self.served();
        }
        match &mut self.permit {
            Some(permit) if was_refused => permit.refund(),
            // Nobody knows how far an unstreamed answer had got, so its estimate stands.
            Some(_) if self.outcome == Outcome::Cancelled && self.output_tokens == 0 => {}
            Some(permit) => permit.charge(Measure::OutputTokens, self.output_tokens.into()),
            None => {}
        }
        self.observer.ended(
            self.tenant.as_ref(),
            self.job.as_ref(),
            self.outcome,
            self.output_tokens,
        );
        // Without a valid key there is nobody to bill, and anybody could fill the disk.
        let (Some(details), Some(tenant)) = (&self.details, &self.tenant) else { return };
        // Clients put their users' ids in a session's name.
        let digest = |session: &str| {
            let hash = Sha256::new().chain_update(tenant.as_str()).chain_update([0xff]);
            hex::encode(&hash.chain_update(session).finalize()[..8])
        };
        details.log.add(&Entry {
            time: format!("{:.3}", jiff::Timestamp::now()),
            id: &details.id,
            tenant: tenant.as_str(),
            session: details.session.as_deref().map(digest),
            endpoint: &details.endpoint,
            model: details.model.as_ref().map(|model| &model.name[..]),
            worker: details.worker.as_deref(),
            outcome: self.outcome,
            cause: details.cause,
            prompt_tokens: self.sources,
            output_tokens: self.output_tokens,
            router_ms: details.router_ms,
            first_token_ms: details.first_token_ms,
            total_ms: millis_since(self.arrived),
        });
    }
}
