//! Takes a request to its endpoint, and serves those that need no worker.

use std::pin::pin;
use std::sync::Arc;

use futures_util::FutureExt;
use hyper::header::{CONNECTION, HeaderValue, UPGRADE};
use hyper::{Method, Response, StatusCode, Version};
use quillpath_core::ledger::Sense;
use quillpath_node::http::{self, Connection, Inbound};
use serde_json::json;
use tokio::time::Instant;

use super::admission::intake::Upload;
use super::body::{self, Reply};
use super::browsers::Welcome;
use super::endpoint::Endpoint;
use super::error::{ApiError, Dialect};
use super::head::RequestHead;
use super::prepare::{hold, window};
use super::service::Service;
use super::{Alias, Backend, Outcome, RefusalKind};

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
        let mut head = RequestHead::read(&parts);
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
            {
                let mut identifying = pin!(async {
                    if self.backend.is_behind() && !matches!(endpoint, Ok(Endpoint::Health)) {
                        _ = hold(Instant::now(), || !self.backend.is_behind()).await;
                    }
                    head.identify(&self.api.tenants).await;
                });
                // A body that does not fit waits in its connection. Otherwise clients with no key could
                // have others refused.
                if body.meanwhile(&self.api.accounts.strangers, &mut identifying).await.is_err() {
                    identifying.await;
                }
            }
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

impl<B: Backend> Service<B> {
    pub async fn serve(
        &self,
        endpoint: Result<Endpoint, ApiError>,
        head: &RequestHead,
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

    fn models(&self, head: &RequestHead, only: Option<&str>) -> Result<Response<Reply>, ApiError> {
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
