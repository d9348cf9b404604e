//! What the log and a trace say of a request.

use std::sync::Arc;

use quillpath_core::Tenant;
use quillpath_core::wire::{Itinerary, TokenSources};
use quillpath_trace::{Ending, Story, Trace};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Metering;
use super::log::RequestLog;
use crate::Outcome;
use crate::head::RequestHead;

pub(super) const CELL_LINK_LOST: &str = "cell_link_lost";

pub(super) fn time_now() -> String {
    format!("{:.3}", jiff::Timestamp::now())
}

/// A line of the log.
#[derive(Default, Serialize)]
pub(super) struct Entry {
    pub time: String,
    id: String,
    trace_id: Option<String>,
    pub tenant: String,
    key: Option<Arc<str>>,
    person: Option<Arc<str>>,
    pub user: Option<String>,
    /// Clients put their users' ids in a session's name, so only its digest is written.
    #[serde(skip)]
    pub session_name: Option<String>,
    session: Option<String>,
    endpoint: String,
    pub model: Option<String>,
    pub version: Option<String>,
    pub worker: Option<String>,
    pub outcome: Outcome,
    pub cause: Option<&'static str>,
    prompt_tokens: TokenSources,
    pub output_tokens: u32,
    pub router_ms: Option<f64>,
    pub first_token_ms: Option<f64>,
    pub total_ms: f64,
    #[serde(flatten)]
    pub story: Option<Story>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell_try: Option<CellTry>,
    #[serde(skip)]
    pub trace: Option<Trace>,
}

/// Ties together the lines that several routers of a fleet write of one request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CellTry {
    /// Drawn by the first router, since clients may give many requests one id.
    /// It is in halves, which every reader of JSON keeps exact.
    pub request: [u32; 2],
    pub number: u32,
    /// The tokens of this response that came before this line's.
    pub from_token: u32,
    /// The line is no try. It says that the client's stream ended after those tokens.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut: bool,
}

impl CellTry {
    pub(crate) fn of(head: &RequestHead, past: &Itinerary) -> Self {
        Self {
            request: [(head.answer_id >> 32) as u32, head.answer_id as u32],
            number: past.retries + past.unfit.len() as u32,
            from_token: past.tokens,
            is_cut: false,
        }
    }
}

impl Metering {
    /// `None` unless there is a log or an exporter. Without a valid key there is nobody to bill, and
    /// anybody could fill the disk.
    pub(super) fn entry(&self, path: [&str; 2], head: &RequestHead) -> Option<Entry> {
        let is_wanted = self.log.is_some() || self.exporter.is_some();
        let grant = head.grant.as_ref().ok().filter(|_| is_wanted)?;
        let endpoint = path.concat();
        let trace = self.exporter.as_ref().map(|it| it.begin(&endpoint, head.engine_headers()));
        let trace = trace.unwrap_or_else(Trace::without_spans);
        Some(Entry {
            id: head.request_id().to_owned(),
            trace_id: trace.id().or_else(|| head.trace_id().map(String::from)),
            tenant: grant.tenant.to_string(),
            key: grant.key_name.clone(),
            person: grant.person.clone(),
            endpoint,
            session_name: head.session.clone(),
            trace: Some(trace),
            cell_try: head.visit.as_ref().map(|visit| CellTry::of(head, &visit.past)),
            ..Entry::default()
        })
    }

    /// With no other `cause`, its home is out of reach.
    pub(crate) async fn report_cut(
        &self,
        path: &str,
        head: &RequestHead,
        model: Option<&str>,
        cut: CellTry,
        cause: Option<&'static str>,
    ) {
        let Some((entry, log)) = self.entry([path, ""], head).zip(self.log.as_ref()) else {
            return;
        };
        let (time, outcome, cause) = (time_now(), Outcome::Failed, cause.or(Some(CELL_LINK_LOST)));
        let model = model.map(String::from);
        Entry { time, model, outcome, cause, cell_try: Some(cut), ..entry }.add_to(log, true);
        log.flush().await;
    }

    pub(super) fn report(&self, entry: Entry, prompt_tokens: TokenSources) {
        if let Some(trace) = &entry.trace {
            let outcome = entry.outcome.into();
            let has_failed =
                matches!(entry.outcome, Outcome::Busy | Outcome::NoWorker | Outcome::Failed);
            trace.end(Ending {
                tenant: &entry.tenant,
                model: entry.model.as_deref(),
                outcome,
                error: has_failed.then(|| entry.cause.unwrap_or(outcome)),
                cached_tokens: prompt_tokens.cached(),
                computed_tokens: prompt_tokens.computed,
                output_tokens: entry.output_tokens,
            });
        }
        if let Some(log) = &self.log {
            let tokens = [prompt_tokens.cached(), prompt_tokens.computed, entry.output_tokens];
            let has_work = entry.outcome == Outcome::Answered || tokens != [0; 3];
            Entry { prompt_tokens, ..entry }.add_to(log, has_work);
        }
    }
}

impl Entry {
    fn add_to(mut self, log: &RequestLog, has_work: bool) {
        self.session = self.session_name.as_ref().map(|name| {
            let hash = Sha256::new().chain_update(&self.tenant).chain_update([0xff]);
            hex::encode(&hash.chain_update(name).finalize()[..8])
        });
        log.add(&self, has_work);
    }

    /// The name that its key had was the other tenant's to give.
    pub fn pass_to(&mut self, tenant: &Tenant) {
        (self.tenant, self.key, self.person) = (tenant.to_string(), None, None);
    }
}
