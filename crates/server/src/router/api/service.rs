//! The endpoints: from an HTTP request to a backend's request.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use hyper::body::{Body as _, Incoming};
use hyper::header::{ALLOW, CONNECTION, HeaderName, HeaderValue};
use hyper::{Method, Response, StatusCode, Version};
use percent_encoding::percent_decode_str;
use quillpath_core::model::{ModelSpec, OutputToken};
use quillpath_core::wire::{TokenSources, Update};
use quillpath_core::{MAX_PROMPT_TOKENS, Namespace, Tenant};
use quillpath_prompt::{Body, Kind, Pending, Prompt, StreamOptions};
use serde_json::json;
use tokio::time::Instant;

use super::account::{Account, Reservation};
use super::error::ApiError;
use super::format::{Envelope, Shape, Usage, UsageEvents};
use super::head::{Head, header_value};
use super::intake::Upload;
use super::observer::Tally;
use super::offload::{Line, MAX_WAIT, Turns};
use super::output::Output;
use super::resume::Digest;
use super::stop::TOKEN_BYTES;
use super::{Answer, Api, Backend, Observer, RefusalKind, Reply, Request, reply};
use crate::clock;
use crate::http::{self, Connection};

const DEFAULT_MAX_TOKENS: u32 = 16;
/// Tokenising more bytes than this would hold up the other requests of an I/O thread.
const LIGHT_TOKENIZE_BYTES: usize = 16 * 1024;
/// A body this short costs no more than reading it did.
const TINY_BYTES: usize = 2048;
/// A model's name follows it.
const MODEL_PATH: &str = "/v1/models/";
const WORKER: HeaderName = HeaderName::from_static("x-quillpath-worker");
const TOKENS: HeaderName = HeaderName::from_static("x-quillpath-tokens");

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

#[derive(Clone, Copy)]
enum Endpoint {
    Generate(Shape),
    Tokenize,
    Models,
    Health,
}

impl Endpoint {
    fn at(path: &str) -> Option<(Self, Method)> {
        Some(match path {
            "/v1/completions" => (Self::Generate(Shape::Completion), Method::POST),
            "/v1/chat/completions" => (Self::Generate(Shape::Chat), Method::POST),
            "/tokenize" => (Self::Tokenize, Method::POST),
            "/v1/models" => (Self::Models, Method::GET),
            "/health" => (Self::Health, Method::GET),
            _ if path.starts_with(MODEL_PATH) => (Self::Models, Method::GET),
            _ => return None,
        })
    }
}

fn unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

impl<B: Backend> http::Handler for Service<B> {
    type Body = Reply;

    // Boxed, because a connection keeps room for this future for as long as it is open.
    fn handle(
        &self,
        request: hyper::Request<Incoming>,
        connection: Arc<Connection>,
    ) -> impl Future<Output = Response<Reply>> {
        let is_forbidden = self.api.takes_any_key && http::is_from_another_site(&request);
        let (parts, body) = request.into_parts();
        let head = Head::read(&parts.headers, &self.api.tenants);
        let endpoint = Endpoint::at(parts.uri.path());
        let model = parts
            .uri
            .path()
            .strip_prefix(MODEL_PATH)
            .map(|name| percent_decode_str(name).decode_utf8_lossy().into_owned());
        let method = if parts.method == Method::HEAD { Method::GET } else { parts.method };
        let may_leave_unread = !body.is_end_stream() && parts.version != Version::HTTP_2;
        let body = Upload::new(&parts.headers, body);
        Box::pin(async move {
            let mut response = match endpoint {
                _ if is_forbidden => forbidden().response(),
                None => not_found().response(),
                Some((_, allowed)) if allowed != method => wrong_method(&allowed),
                Some((Endpoint::Generate(shape), _)) => {
                    self.generate(shape, &head, body, &connection).await
                }
                Some((Endpoint::Tokenize, _)) => {
                    or_error(self.tokenize(&head, body, &connection).await)
                }
                Some((Endpoint::Models, _)) => or_error(self.models(&head, model.as_deref())),
                Some((Endpoint::Health, _)) => or_error(self.health()),
            };
            // The body may be unread, which ends the connection. Say so, or the client might
            // send its next request on it.
            if may_leave_unread && response.status().is_client_error() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            tracing::debug!(status = response.status().as_u16(), trace = ?head.trace, "responding");
            response.headers_mut().extend(head.trace);
            response
        })
    }
}

fn or_error(result: Result<Response<Reply>, ApiError>) -> Response<Reply> {
    result.unwrap_or_else(|error| error.response())
}

fn forbidden() -> ApiError {
    let message = "without --tenants, a router answers only at localhost or an IP address, and \
                   not to pages of other sites";
    ApiError::new(StatusCode::FORBIDDEN, "forbidden_origin", message)
}

fn not_found() -> ApiError {
    let message = "no such path; a router serves /v1/completions, /v1/chat/completions, \
                   /v1/models, /tokenize and /health";
    ApiError::new(StatusCode::NOT_FOUND, "unknown_url", message)
}

fn wrong_method(allowed: &Method) -> Response<Reply> {
    let message = format!("this path takes {allowed} requests");
    let mut response =
        ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message).response();
    response.headers_mut().insert(ALLOW, header_value(allowed.to_string()));
    response
}

/// What is kept of a request's body, besides its prompt.
struct Begun {
    model: Arc<ModelSpec>,
    namespace: Namespace,
    max_tokens: Option<u32>,
    stop: Vec<String>,
    /// `None` if the answer is not streamed.
    stream: Option<StreamOptions>,
    /// Empty unless an engine needs it.
    body: Bytes,
}

/// A request that is ready for a backend, and what its response will need.
struct Prepared {
    request: Request,
    room: Reservation,
    output: Output,
    /// `None` if the answer is not streamed.
    stream: Option<(Digest, UsageEvents)>,
}

impl<B: Backend> Service<B> {
    fn health(&self) -> Result<Response<Reply>, ApiError> {
        match self.backend.is_ready() && self.backend.has_workers() {
            true => Ok(reply::json(r#"{"status":"ok"}"#)),
            false => Err(RefusalKind::NotReady.into()),
        }
    }

    fn models(&self, head: &Head, only: Option<&str>) -> Result<Response<Reply>, ApiError> {
        head.tenant()?;
        let describe = |model: &Arc<ModelSpec>| {
            json!({"id": model.name, "object": "model", "created": 0, "owned_by": "quillpath",
                   "max_model_len": MAX_PROMPT_TOKENS})
        };
        if only.is_some() {
            return Ok(reply::json(describe(&self.model(only)?).to_string()));
        }
        let data: Vec<_> = self.backend.models().iter().map(describe).collect();
        Ok(reply::json(json!({"object": "list", "data": data}).to_string()))
    }

    async fn tokenize(
        &self,
        head: &Head,
        body: Upload,
        connection: &Arc<Connection>,
    ) -> Result<Response<Reply>, ApiError> {
        let mut room = self.api.accounts.reserve(head.tenant()?, connection)?;
        let bytes = self.receive(body, &mut room).await?;
        let (service, is_heavy) = (self.clone(), bytes.len() > LIGHT_TOKENIZE_BYTES);
        let work = move || {
            let body = Body::parse(Kind::Tokenize, bytes)?;
            let model = service.model(body.model.as_deref())?;
            let tokens = service.api.encoder(&model.name).tokenizer().encode(&body)?;
            Ok(super::format::token_list(&tokens))
        };
        let list = match is_heavy {
            true => room.account.turns.on_thread(Line::Tokenise, Instant::now(), work).await?,
            false => work()?,
        };
        room.hold(list.capacity())?;
        Ok(reply::long_json(list, room))
    }

    /// Reads a body, and makes room for parsing it.
    async fn receive(&self, body: Upload, room: &mut Reservation) -> Result<Bytes, ApiError> {
        let bytes = body.read(room, self.api.body_time).await?;
        if bytes.len() > TINY_BYTES {
            room.account.turns.reading.give_way().await;
        }
        room.hold(3 * bytes.len())?;
        Ok(bytes)
    }

    fn model(&self, name: Option<&str>) -> Result<Arc<ModelSpec>, ApiError> {
        let models = self.backend.models();
        let found = match name {
            Some(name) => models.iter().find(|model| model.name == name),
            None => models.first().filter(|_| models.len() == 1),
        };
        found.cloned().ok_or_else(|| {
            // Its workers may be yet to connect, and a 404 would tell the client not to retry.
            if models.is_empty() || !self.backend.is_ready() {
                return ApiError::unavailable("no worker for this model has joined the router");
            }
            let served = models.iter().map(|model| &model.name[..]).collect::<Vec<_>>().join(", ");
            match name {
                None => {
                    ApiError::bad_request(format!("`model` is required; choose from: {served}"))
                }
                Some(name) => {
                    let message =
                        format!("the model `{name:.200}` does not exist; choose from: {served}");
                    ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message)
                }
            }
        })
    }

    /// What is parsed is dropped on the same thread, where freeing it is cheapest.
    async fn read(
        &self,
        shape: Shape,
        account: &Account,
        since: Instant,
        bytes: Bytes,
    ) -> Result<(Begun, Pending), ApiError> {
        let tenant = &account.tenant;
        if let Some(body) = Body::parse_if_light(shape.kind(), &bytes)? {
            return self.begin(tenant.clone(), body);
        }
        let (service, owner) = (self.clone(), tenant.clone());
        let work = move || service.begin(owner, Body::parse(shape.kind(), bytes)?);
        account.turns.on_thread(Line::Parse, since, work).await
    }

    fn begin(&self, tenant: Tenant, body: Body) -> Result<(Begun, Pending), ApiError> {
        let model = self.model(body.model.as_deref())?;
        let namespace = Namespace { tenant, salt: body.cache_salt.clone() };
        let pending = self.api.encoder(&model.name).begin(&body, &model, &namespace)?;
        let begun = Begun {
            namespace,
            max_tokens: body.max_tokens,
            stop: body.stop,
            stream: body.stream.then_some(body.stream_options),
            body: if model.is_engine() { body.bytes } else { Bytes::new() },
            model,
        };
        Ok((begun, pending))
    }

    async fn finish(
        &self,
        turns: &Turns,
        since: Instant,
        mut pending: Pending,
    ) -> Result<Prompt, ApiError> {
        if pending.is_heavy() {
            turns.in_steps(since, || pending.step()).await?;
        }
        match pending.is_heavy() {
            true => turns.on_thread(Line::Tokenise, since, || Ok(pending.finish()?)).await,
            false => Ok(pending.finish()?),
        }
    }

    /// Holds a request at a router that has just started, until `is_over`.
    async fn hold(&self, since: Instant, is_over: impl Fn() -> bool) -> Result<(), ApiError> {
        while !is_over() {
            if since.elapsed() >= MAX_WAIT {
                return Err(RefusalKind::NotReady.into());
            }
            // At random, so that the requests do not all go on at once.
            tokio::time::sleep(Duration::from_millis(fastrand::u64(20..100))).await;
        }
        Ok(())
    }

    async fn prepare(
        &self,
        shape: Shape,
        head: &Head,
        body: Upload,
        connection: &Arc<Connection>,
    ) -> Result<Prepared, ApiError> {
        let mut room = self.api.accounts.reserve(head.tenant()?, connection)?;
        let bytes = self.receive(body, &mut room).await?;
        let body_bytes = bytes.len();
        let (arrived, since) = (clock::now(), Instant::now());
        self.hold(since, || self.backend.is_ready() || !self.backend.models().is_empty()).await?;
        let (Begun { model, namespace, max_tokens: asked, stop, stream, body }, pending) =
            self.read(shape, &room.account, since, bytes).await?;
        let max_tokens = asked.unwrap_or(DEFAULT_MAX_TOKENS);
        if head.last_event_id.is_some() && (model.is_engine() || stream.is_none()) {
            return Err(ApiError::bad_request(match stream {
                Some(_) => {
                    "Last-Event-ID cannot resume a real engine's answer, which does not repeat"
                }
                None => "Last-Event-ID resumes a stream, so it needs `stream` to be true",
            }));
        }
        let headers = if model.is_engine() { head.engine_headers() } else { Vec::new() };
        let prompt = Arc::new(self.finish(&room.account.turns, since, pending).await?);
        // With part of the index, it would have workers compute again what others hold. The wait
        // comes after tokenising, so that the memo fills meanwhile.
        self.hold(since, || self.backend.is_ready() || Instant::now() >= self.api.warm_by).await?;
        let stream = stream.map(|options| {
            let root = || namespace.root(&model);
            (Digest::new(shape, root, &prompt, max_tokens, &stop), usage_events(options))
        });
        let resumed_at = match (&stream, &head.last_event_id) {
            (Some((digest, _)), Some(id)) => digest.position(id, max_tokens)?,
            _ => 0,
        };
        let answer_bytes = answer_bytes(&model, max_tokens, stream.is_some());
        let prompt_bytes = size_of_val(prompt.keys()) + size_of_val(prompt.tail().1);
        room.hold(body_bytes + body.len() + prompt_bytes + answer_bytes)?;
        let output = Output::new(max_tokens, stop, resumed_at);
        let (wanted, path) = (output.wanted(), shape.path());
        let request = Request {
            model,
            namespace,
            prompt,
            output: wanted,
            max_tokens: asked,
            is_streamed: stream.is_some(),
            batch: self.api.batching.interval().unwrap_or_default(),
            arrived,
            path,
            headers,
            body,
        };
        Ok(Prepared { request, room, output, stream })
    }

    async fn generate(
        &self,
        shape: Shape,
        head: &Head,
        body: Upload,
        connection: &Arc<Connection>,
    ) -> Response<Reply> {
        let mut tally = Tally::open(self.observer.clone());
        tally.tenant.clone_from(&head.tenant);
        let Prepared { request, room, output, stream } =
            match self.prepare(shape, head, body, connection).await {
                Ok(prepared) => prepared,
                Err(error) => return tally.refuse(error),
            };
        tally.room = Some(room);
        let (model, arrived) = (request.model.clone(), request.arrived);
        let prompt_tokens = request.prompt.token_count() as u32;
        let answer = match self.backend.start(request).await {
            Ok(answer) => answer,
            Err(refusal) => return tally.refuse(refusal.into()),
        };
        let sources = answer.sources();
        tally.began(clock::now() - arrived, sources);
        let worker = header_value(answer.worker().to_owned());
        let envelope = Envelope {
            shape,
            id: head.answer_id,
            created: unix_seconds(),
            model: &model.name,
            usage: Usage { prompt_tokens, cached_tokens: sources.cached() },
        };
        let mut response = match stream {
            _ if model.is_engine() => reply::relayed(answer, tally, &self.api.batching).await,
            Some((digest, usage)) => reply::streamed(
                answer,
                output,
                envelope.events(digest, usage),
                tally,
                &self.api.batching,
            ),
            None => reply::whole(answer, output, envelope, tally).await,
        };
        let TokenSources { fast, peer, store, computed } = sources;
        let sources = format!("fast={fast},peer={peer},store={store},computed={computed}");
        response.headers_mut().extend([(WORKER, worker), (TOKENS, header_value(sources))]);
        response
    }
}

/// The most that an answer takes while its client does not read it.
fn answer_bytes(model: &ModelSpec, max_tokens: u32, is_streamed: bool) -> usize {
    let tokens = max_tokens as usize;
    match (model.is_engine(), is_streamed) {
        (true, _) => 0,
        (false, true) => tokens * size_of::<OutputToken>() + tokens.min(4096) * size_of::<Update>(),
        // The text, and the response that it is copied into.
        (false, false) => tokens * (size_of::<OutputToken>() + 2 * TOKEN_BYTES),
    }
}

fn usage_events(options: StreamOptions) -> UsageEvents {
    match (options.include_usage, options.continuous_usage_stats) {
        (false, _) => UsageEvents::None,
        (true, false) => UsageEvents::Last,
        (true, true) => UsageEvents::All,
    }
}
