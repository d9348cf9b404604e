//! Finds a request's endpoint, and serves those that need no worker.

use std::sync::Arc;

use futures_util::FutureExt;
use hyper::header::{ALLOW, CONNECTION, HeaderValue, UPGRADE};
use hyper::{Method, Response, StatusCode, Version};
use percent_encoding::percent_decode_str;
use quillpath_core::ledger::Sense;
use quillpath_core::task::Task;
use quillpath_prompt::Kind;
use serde_json::json;
use tokio::time::Instant;

use super::admission::intake::Upload;
use super::body::{self, Reply};
use super::browsers::Welcome;
use super::counting::{COUNTED, path_to_count};
use super::error::{ApiError, Dialect};
use super::format::Shape;
use super::head::{Head, header_value};
use super::prepare::{hold, window};
use super::{Alias, Api, Backend, Observer, Outcome, RefusalKind};
use quillpath_node::http::{self, Connection, Inbound};

/// A model's name follows it.
const MODEL_PATH: &str = "/v1/models/";
/// It follows the path of an endpoint that answers.
pub const PREFETCH: &str = "/prefetch";

pub struct Service<B> {
    pub api: Arc<Api>,
    pub backend: Arc<B>,
    pub observer: Arc<dyn Observer>,
}

impl<B> Clone for Service<B> {
    fn clone(&self) -> Self {
        Self {
            api: self.api.clone(),
            backend: self.backend.clone(),
            observer: self.observer.clone(),
        }
    }
}

pub enum Endpoint {
    Generate(Shape),
    Prefetch(Shape),
    Task(Task),
    Count(Kind),
    Models(Option<String>),
    Health,
    Preflight,
}

impl Endpoint {
    /// Its path in two parts, if another cell could serve it.
    fn path(&self) -> Option<[&'static str; 2]> {
        match self {
            Self::Generate(shape) => Some([shape.path(), ""]),
            Self::Prefetch(shape) => Some([shape.path(), PREFETCH]),
            Self::Task(task) => Some([task.path(), ""]),
            Self::Count(kind) => Some([path_to_count(*kind), ""]),
            Self::Models(_) | Self::Health | Self::Preflight => None,
        }
    }

    pub fn has_cache(&self) -> bool {
        matches!(self, Self::Generate(_) | Self::Prefetch(_) | Self::Task(Task::Infill))
    }

    pub fn at(path: &str, method: &Method) -> Result<Self, ApiError> {
        let shape = |path| Shape::ALL.into_iter().find(|shape| Some(shape.path()) == path);
        let (endpoint, allowed) = match path {
            _ if let Some(shape) = shape(Some(path)) => (Self::Generate(shape), Method::POST),
            _ if let Some(shape) = shape(path.strip_suffix(PREFETCH)) => {
                (Self::Prefetch(shape), Method::POST)
            }
            _ if let Some(task) = Task::at(path) => (Self::Task(task), Method::POST),
            _ if let Some(kind) = COUNTED.into_iter().find(|&it| path_to_count(it) == path) => {
                (Self::Count(kind), Method::POST)
            }
            "/health" => (Self::Health, Method::GET),
            "/v1/models" => (Self::Models(None), Method::GET),
            _ if let Some(name) = path.strip_prefix(MODEL_PATH) => {
                let name = percent_decode_str(name).decode_utf8_lossy().into_owned();
                (Self::Models(Some(name)), Method::GET)
            }
            _ => return Err(not_found(path)),
        };
        match *method == allowed || (*method == Method::HEAD && allowed == Method::GET) {
            true => Ok(endpoint),
            false => Err(wrong_method(&allowed)),
        }
    }
}

impl<B: Backend> http::Handler for Service<B> {
    type Body = Reply;

    // Boxed, because a connection keeps room for this future for as long as it is open.
    fn handle(
        self: Arc<Self>,
        request: hyper::Request<Inbound>,
        connection: Arc<Connection>,
    ) -> impl Future<Output = Response<Reply>> + 'static {
        let welcome = Welcome::of(&request, &self.api.origins);
        let is_foreign = || match welcome {
            Some(_) => http::is_for_another_name(&request),
            None => http::is_from_another_site(&request),
        };
        let endpoint = match self.api.takes_any_key && is_foreign() {
            true => Err(forbidden()),
            false if request.extensions().get::<http::TooLate>().is_some() => Err(stopping()),
            false if welcome.as_ref().is_some_and(|it| it.is_preflight) => Ok(Endpoint::Preflight),
            false if asks_for_websocket(&request) => Err(no_websockets()),
            false => Endpoint::at(request.uri().path(), request.method()),
        };
        let (parts, body) = request.into_parts();
        let mut head = Head::read(&parts);
        // An id spares a request from being shed, and only these endpoints check it.
        head.last_event_id.take_if(|_| !matches!(endpoint, Ok(Endpoint::Generate(_))));
        let is_http1 = parts.version != Version::HTTP_2;
        let may_have_media = matches!(endpoint, Ok(Endpoint::Generate(_) | Endpoint::Prefetch(_)))
            && !self.backend.names().has_only_stand_ins();
        let mut body = Upload::new(&parts, body, may_have_media);
        let (is_notice, dialect) = (matches!(endpoint, Ok(Endpoint::Prefetch(_))), head.dialect);
        connection.set_outlives_client(is_notice);
        let closing = is_notice.then(|| self.api.metering.closing.child_token());
        let responding = connection.clone().dating(Box::pin(async move {
            if self.backend.is_behind() && !matches!(endpoint, Ok(Endpoint::Health)) {
                _ = hold(Instant::now(), || !self.backend.is_behind()).await;
            }
            head.identify(&self.api.tenants).await;
            let response = self.serve(endpoint, &head, &mut body, &connection).await;
            let mut response = response.unwrap_or_else(|error| error.response(head.dialect));
            // A body that is left unread ends the connection. Say so, or the client might send its
            // next request on it.
            if is_http1 && !body.is_read() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            if !is_http1 && let Ok(grant) = &head.grant {
                response.extensions_mut().insert(grant.tenant.clone());
            }
            tracing::debug!(status = response.status().as_u16(), trace = ?head.trace, "responding");
            head.sign(response.headers_mut());
            welcome.into_iter().for_each(|it| it.add_to(response.headers_mut()));
            response
        }));
        let Some(closing) = closing else { return responding.left_future() };
        // A notice has a task of its own from the start, because its client need not stay.
        tokio::spawn(closing.run_until_cancelled_owned(responding))
            .map(move |response| {
                response.ok().flatten().unwrap_or_else(|| stopping().response(dialect))
            })
            .right_future()
    }

    fn turn_away(&self) -> Option<Vec<u8>> {
        self.observer.received();
        self.observer.refused(RefusalKind::Connections);
        self.observer.ended(None, None, Outcome::Busy, 0);
        Some(ApiError::from(RefusalKind::Connections).last_words())
    }
}

fn stopping() -> ApiError {
    ApiError::unavailable("the router is stopping")
}

fn forbidden() -> ApiError {
    let message = "without --tenants, a router answers only at localhost or an IP address, and \
                   not to pages of other sites unless --allow-origin names them";
    ApiError::new(StatusCode::FORBIDDEN, "forbidden_origin", message)
}

fn asks_for_websocket(request: &hyper::Request<Inbound>) -> bool {
    let upgrade = || request.headers().get(UPGRADE);
    request.method() == Method::GET
        && upgrade().is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"websocket"))
}

/// Codex falls back to HTTP at once on this status, and retries after any other.
fn no_websockets() -> ApiError {
    let message = "a router serves no WebSockets; send a POST request";
    ApiError::new(StatusCode::UPGRADE_REQUIRED, "upgrade_required", message)
}

fn not_found(path: &str) -> ApiError {
    let needs_state = path.starts_with("/v1/responses/") || path.starts_with("/v1/conversations");
    let message = match needs_state {
        true => "a router keeps no stored state; send the whole conversation to /v1/responses",
        false => {
            "no such path; a router serves /v1/completions, /v1/chat/completions, /v1/messages, \
             /v1/responses, /v1/embeddings, /v1/rerank, /v1/models, /infill, /tokenize, \
             /detokenize and /health"
        }
    };
    ApiError::new(StatusCode::NOT_FOUND, "unknown_url", message)
}

fn wrong_method(allowed: &Method) -> ApiError {
    let message = format!("this path takes {allowed} requests");
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
        .with_headers([(ALLOW, header_value(allowed.to_string()))])
}

impl<B: Backend> Service<B> {
    pub async fn serve(
        &self,
        endpoint: Result<Endpoint, ApiError>,
        head: &Head,
        body: &mut Upload,
        connection: &Arc<Connection>,
    ) -> Result<Response<Reply>, ApiError> {
        let endpoint = endpoint?;
        if self.backend.is_behind() {
            return Err(RefusalKind::NotReady.into());
        }
        if let Some(cells) = self.api.cells.get().filter(|_| head.visit.is_none())
            && let Some(path) = endpoint.path()
        {
            let serving = self.serve_in_fleet(cells, (endpoint, path), head, body, connection);
            return Ok(serving.await);
        }
        match endpoint {
            Endpoint::Generate(shape) => Ok(self.generate(shape, head, body, connection).await),
            Endpoint::Prefetch(shape) => Ok(self.prefetch(shape, head, body, connection).await),
            // Boxed, so that other requests carry no room for it.
            Endpoint::Task(task) => Ok(Box::pin(self.task(task, head, body, connection)).await),
            Endpoint::Count(kind) => Ok(Box::pin(self.count(kind, head, body, connection)).await),
            Endpoint::Preflight => Ok(body::json("{}")),
            Endpoint::Models(name) => self.models(head, name.as_deref()),
            Endpoint::Health if let Some(obstacle) = self.api.obstacle() => {
                Err(ApiError::unavailable(obstacle))
            }
            Endpoint::Health if self.backend.is_ready() && self.backend.names().has_workers() => {
                Ok(body::json(r#"{"status":"ok"}"#))
            }
            Endpoint::Health => Err(RefusalKind::NotReady.into()),
        }
    }

    fn models(&self, head: &Head, only: Option<&str>) -> Result<Response<Reply>, ApiError> {
        let grant = head.grant()?;
        let describe = |name: &str| {
            let served = self.resolve(grant, Some(name))?;
            let parent = (served.sense == Sense::Adapter).then_some(&served.model.name);
            let window = window(&served);
            Ok::<_, ApiError>(match head.dialect {
                Dialect::OpenAi => json!({"id": name, "object": "model", "created": 0,
                    "owned_by": "quillpath", "max_model_len": window, "parent": parent}),
                Dialect::Anthropic => json!({"id": name, "type": "model", "display_name": name,
                    "created_at": "1970-01-01T00:00:00Z", "lifecycle": "active",
                    "max_input_tokens": window}),
            })
        };
        if let Some(name) = only {
            return Ok(body::json(describe(name)?.to_string()));
        }
        let served = self.backend.names();
        let mut names = Vec::from_iter(served.listed().iter().map(|it| it.name.to_string()));
        for name in self.api.aliases.iter().filter_map(Alias::name).map(str::to_owned) {
            names.extend((!names.contains(&name)).then_some(name));
        }
        let data: Vec<_> = names.iter().flat_map(|name| describe(name)).collect();
        Ok(body::json(json!({"object": "list", "data": data, "has_more": false}).to_string()))
    }
}
