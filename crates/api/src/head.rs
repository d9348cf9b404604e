//! The little that the API uses of a request's headers.

use std::sync::Arc;

use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{AUTHORIZATION, HeaderMap, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use quillpath_core::{KeyHash, Tenant};
use quillpath_node::weight;

use super::error::{ApiError, Dialect};
use crate::Visit;
use quillpath_node::http::Outlet;
use quillpath_tenants::{Grant, Tenants, Unserved, Watch};

const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
const TRACE_PARENT: HeaderName = HeaderName::from_static("traceparent");
const TRACE_STATE: HeaderName = HeaderName::from_static("tracestate");
const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
/// Codex names its front end here, as in `codex_exec` or `Codex Desktop`.
const ORIGINATOR: HeaderName = HeaderName::from_static("originator");
pub const VERSION: HeaderName = HeaderName::from_static("x-quillpath-version");
const WEIGHT: HeaderName = HeaderName::from_static("x-quillpath-weight");
const API_KEY: HeaderName = HeaderName::from_static("x-api-key");
const ANTHROPIC_VERSION: HeaderName = HeaderName::from_static("anthropic-version");
/// Where Anthropic's SDKs look for the request's id.
const ANTHROPIC_REQUEST_ID: HeaderName = HeaderName::from_static("request-id");
/// Claude Code's, Codex's, and that of several load generators and gateways.
const SESSION_HEADERS: [&str; 3] = ["x-claude-code-session-id", "session-id", "x-session-affinity"];
pub const NO_TENANTS: &str = "this router cannot check the key until its tenants file is put right";
const NO_PROVIDER: &str = "this router cannot check the token until it reaches its provider";
const MAX_TRACE_HEADER_BYTES: usize = 512;

/// Copied out, because a header's value pins the whole buffer that it was read into.
#[derive(Clone)]
pub struct RequestHead {
    pub grant: Result<Arc<Grant>, Unserved>,
    key: Option<Arc<[u8]>>,
    pub visit: Option<Arc<Visit>>,
    pub dialect: Dialect,
    pub last_event_id: Option<Box<[u8]>>,
    /// The request's id and trace context, which go on to an engine and back to the client.
    pub trace: Vec<(HeaderName, HeaderValue)>,
    pub answer_id: u64,
    pub session: Option<String>,
    pub is_codex: bool,
    /// The only version of the weights that may answer.
    pub version: Option<String>,
    /// A request that comes from another router has none.
    pub outlet: Option<Outlet>,
}

/// A request may wait for a worker, and the router may only then hear what it has missed.
#[derive(Clone)]
pub struct Pass {
    tenants: Arc<Tenants>,
    /// Only in a fleet of cells.
    pub visit: Option<Arc<Visit>>,
}

impl Pass {
    /// Whether the cache of `tenant` still stands.
    pub fn admits_to(&self, tenant: &Tenant) -> bool {
        !self.tenants.has_lost(tenant)
    }
}

impl RequestHead {
    pub fn read(request: &Parts) -> Self {
        let headers = &request.headers;
        let given = |name: HeaderName| {
            headers.get(name).map(HeaderValue::as_bytes).filter(|v| !v.is_empty())
        };
        let key = given(AUTHORIZATION).and_then(|value| {
            let (scheme, key) = value.split_at_checked("Bearer ".len())?;
            scheme.eq_ignore_ascii_case(b"Bearer ").then_some(key.trim_ascii())
        });
        let key = key.or_else(|| given(API_KEY));
        let dialect = match request.uri.path() {
            path if path.starts_with("/v1/messages") => Dialect::Anthropic,
            path if path.starts_with("/v1/models") && given(ANTHROPIC_VERSION).is_some() => {
                Dialect::Anthropic
            }
            _ => Dialect::OpenAi,
        };
        let answer_id = fastrand::u64(..);
        let mut trace: Vec<_> = [REQUEST_ID, TRACE_PARENT, TRACE_STATE]
            .into_iter()
            .filter_map(|name| {
                let value = headers.get(&name)?.to_str().ok()?;
                let fits = (1..=MAX_TRACE_HEADER_BYTES).contains(&value.len());
                Some((name, HeaderValue::from_str(value).ok().filter(|_| fits)?))
            })
            .collect();
        if trace.first().is_none_or(|(name, _)| name != REQUEST_ID) {
            trace.push((REQUEST_ID, header_value(format!("{answer_id:016x}"))));
        }
        Self {
            grant: Err(Unserved::Unlisted),
            key: key.map(Arc::from),
            visit: None,
            dialect,
            last_event_id: given(LAST_EVENT_ID).map(Box::from),
            trace,
            answer_id,
            outlet: request.extensions.get().cloned(),
            version: given(VERSION).map(|name| String::from_utf8_lossy(name).into()),
            is_codex: (given(ORIGINATOR).and_then(|name| name.get(.."codex".len())))
                .is_some_and(|start| start.eq_ignore_ascii_case(b"codex")),
            session: (SESSION_HEADERS.iter())
                .find_map(|name| headers.get(*name)?.to_str().ok().filter(|it| !it.is_empty()))
                .map(str::to_owned),
        }
    }

    /// The headers from which another router can [read](Self::read) all but the key.
    pub fn headers(&self) -> Vec<(String, Bytes)> {
        // Every field is named, so that a new one cannot be forgotten.
        let Self {
            grant: _,
            key: _,
            visit: _,
            dialect: _,
            answer_id: _,
            outlet: _,
            last_event_id,
            trace,
            session,
            is_codex,
            version,
        } = self;
        let others = [
            (LAST_EVENT_ID, last_event_id.as_deref()),
            (HeaderName::from_static(SESSION_HEADERS[0]), session.as_deref().map(str::as_bytes)),
            (VERSION, version.as_deref().map(str::as_bytes)),
            (ORIGINATOR, is_codex.then_some(b"codex")),
        ];
        let others = others.iter().filter_map(|(name, value)| Some((name, (*value)?)));
        let all = trace.iter().map(|(name, value)| (name, value.as_bytes())).chain(others);
        all.map(|(name, value)| (name.to_string(), Bytes::copy_from_slice(value))).collect()
    }

    pub fn forwarded(
        self,
        visit: Arc<Visit>,
        answer_id: u64,
        grant: Arc<Grant>,
        outlet: Option<Outlet>,
    ) -> Self {
        Self { grant: Ok(grant), visit: Some(visit), answer_id, outlet, ..self }
    }

    /// Whether a router that was then lost has let it pass its tenant's limits, and counted it.
    pub fn was_admitted(&self) -> bool {
        self.visit.as_ref().is_some_and(|it| it.is_accepted || it.past.spent.is_admitted)
    }

    /// Whether its client has had the start of the answer from a cell that was then lost.
    pub fn is_accepted(&self) -> bool {
        self.visit.as_ref().is_some_and(|it| it.is_accepted)
    }

    pub fn key_hash(&self) -> Option<KeyHash> {
        self.grant.as_ref().ok()?.key
    }

    pub async fn identify(&mut self, tenants: &Tenants) {
        self.grant = self.look_up(tenants).await;
    }

    async fn look_up(&self, tenants: &Tenants) -> Result<Arc<Grant>, Unserved> {
        if self.visit.is_some() {
            return self.grant.clone();
        }
        tenants.authenticate(self.key.as_deref()).await.map(Arc::new)
    }

    pub fn request_id(&self) -> &str {
        self.traced(REQUEST_ID).unwrap_or_default()
    }

    pub fn trace_id(&self) -> Option<&str> {
        quillpath_trace::trace_id(self.traced(TRACE_PARENT)?)
    }

    fn traced(&self, header: HeaderName) -> Option<&str> {
        self.trace.iter().find(|(name, _)| *name == header)?.1.to_str().ok()
    }

    pub fn engine_headers(&self) -> Vec<(String, String)> {
        let text = |value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()).into_owned();
        self.trace.iter().map(|(name, value)| (name.to_string(), text(value))).collect()
    }

    /// Adds the request's id and trace context to its response.
    pub fn sign(self, response: &mut HeaderMap) {
        response.extend(self.trace);
        match weight::percent() {
            // Another cell's router may have answered, whose weight is none of this balancer's.
            weight::WHOLE => _ = response.remove(WEIGHT),
            percent => _ = response.insert(WEIGHT, u16::from(percent).into()),
        }
        if self.dialect == Dialect::Anthropic {
            response.insert(ANTHROPIC_REQUEST_ID, response[REQUEST_ID].clone());
        }
    }

    pub fn grant(&self) -> Result<&Arc<Grant>, ApiError> {
        self.grant.as_ref().map_err(|&why| self.unauthorised(why))
    }

    pub fn tenant(&self) -> Result<&Tenant, ApiError> {
        Ok(&self.grant()?.tenant)
    }

    pub async fn grant_now(&self, tenants: &Tenants) -> Result<Arc<Grant>, ApiError> {
        self.look_up(tenants).await.map_err(|why| self.unauthorised(why))
    }

    pub fn watch(&self, tenants: &Tenants, tenant: &Tenant) -> Watch {
        tenants.watch(tenant, self.key_hash())
    }

    pub fn pass(&self, tenants: &Arc<Tenants>) -> Pass {
        Pass { tenants: tenants.clone(), visit: self.visit.clone() }
    }

    fn unauthorised(&self, why: Unserved) -> ApiError {
        let message = match (why, &self.key) {
            (Unserved::Unknown, _) => return ApiError::unavailable(NO_TENANTS),
            (Unserved::NoProvider, _) => return ApiError::unavailable(NO_PROVIDER),
            (Unserved::BadToken(why), _) => format!("the token {why}"),
            (Unserved::Removed(next), _) => format!(
                "the API key's tenant was removed; a new holder of its name needs `term = {next}` \
                 in the tenants file"
            ),
            (Unserved::Barred, _) => {
                "the API key's tenant was removed; its entry in the tenants file needs a new id"
                    .into()
            }
            (Unserved::Unlisted, Some(_)) => "the API key belongs to no tenant".into(),
            (Unserved::Unlisted, None) => {
                "no API key; send one as `Authorization: Bearer KEY` or `x-api-key: KEY`".into()
            }
        };
        ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
    }
}

pub fn header_value(text: String) -> HeaderValue {
    HeaderValue::try_from(text).unwrap_or(HeaderValue::from_static("?"))
}
