//! The admin API that every node serves: readiness, metrics and whatever its role adds.

mod explain;
mod guard;
mod scrape;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use prometheus_client::encoding::{prometheus_text, text};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use quillpath_core::Tenant;
use tokio::sync::Semaphore;
use tower_service::Service;

pub use explain::{Explained, Format, Holding, Question, Tier, explain_route, explain_with};
pub use guard::read_token;
pub use scrape::{Scrape, on_scrape};

use crate::args::{NodeArgs, positive};
use crate::host::OpenFiles;
use crate::http::{self, Connection, Handler, Limits};
use guard::Guard;

/// For a request's body to arrive and be answered.
const REQUEST_TIME: Duration = Duration::from_secs(30);
const NO_SUCH_PATH: &str = "no such path here; only routers have /status and the live page, only \
                            workers /reset_prefix_cache, and /test/ needs --test-hooks";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Binds the node's admin address and serves it in the background.
///
/// `/live`, `/ready` and `/metrics` are added to `routes`. Metrics are served under the names that
/// `registry` gives them, so make it with [`registry`].
pub async fn serve(
    node: &NodeArgs,
    registry: Registry,
    ready: impl Fn() -> bool + Send + Sync + 'static,
    routes: Router,
) -> anyhow::Result<SocketAddr> {
    let guard = Arc::new(Guard::new(node)?);
    let listener = http::bind(node.admin)
        .with_context(|| format!("cannot listen on --admin {}", node.admin))?;
    let address = listener.local_addr()?;
    tracing::info!(%address, "serving the admin API");

    let (registry, ready) = (Arc::new(registry), Arc::new(ready));
    // A router's takes milliseconds at 2,400 workers, for which a thread of sockets must not stop.
    let scrape = async move |headers| {
        let response = tokio::task::spawn_blocking(move || metrics(&registry, &headers));
        response.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
    };
    let app = routes
        .route("/metrics", get(scrape))
        .route("/live", get("live\n"))
        .route("/ready", get(async move || readiness(ready())))
        .fallback(async || Failure(StatusCode::NOT_FOUND, NO_SUCH_PATH.into()))
        .layer(from_fn_with_state(guard, guard::check));
    let limits = Limits {
        connections: OpenFiles::of_process().admin,
        // Longer than Prometheus's default interval, so that it can keep its connection.
        head_time: Duration::from_secs(75),
        write_time: Duration::from_secs(30),
        // The admin API is served until the process ends.
        drain_time: Duration::ZERO,
    };
    let routes = Routes { app, in_flight: Semaphore::new(limits.connections / 2) };
    tokio::spawn(http::serve(listener, None, limits, routes, std::future::pending::<()>()));
    Ok(address)
}

/// Serves axum's routes within the bounds of [`http::serve`].
struct Routes {
    app: Router,
    /// Limits the requests that are not probes, so that a probe always finds a connection.
    in_flight: Semaphore,
}

impl Routes {
    async fn call(&self, request: Request<http::Inbound>, connection: Arc<Connection>) -> Response {
        let _held = match guard::is_open(&request) {
            true => None,
            false => match self.in_flight.try_acquire() {
                Ok(permit) => Some((permit, connection.claim(&Tenant::new("admin")))),
                Err(_) => {
                    let message = "too many admin requests are in flight".into();
                    return Failure(StatusCode::SERVICE_UNAVAILABLE, message).into_response();
                }
            },
        };
        match tokio::time::timeout(REQUEST_TIME, self.app.clone().call(request)).await {
            Ok(Ok(response)) => response,
            Err(_) => {
                let message = format!("the request took over {REQUEST_TIME:?}");
                Failure(StatusCode::REQUEST_TIMEOUT, message).into_response()
            }
        }
    }
}

impl Handler for Routes {
    type Body = Full<Bytes>;

    async fn handle(
        self: Arc<Self>,
        request: Request<http::Inbound>,
        connection: Arc<Connection>,
    ) -> Response<Self::Body> {
        let (head, body) = self.call(request, connection).await.into_parts();
        let body = body.collect().await.expect("admin replies are whole in memory");
        Response::from_parts(head, body.to_bytes().into())
    }
}

/// Reads the body of `/test/speed`.
pub fn speed(body: &[u8]) -> Result<f32, Failure> {
    #[derive(serde::Deserialize)]
    struct Speed {
        speed: f32,
    }
    let Speed { speed } = serde_json::from_slice(body).map_err(Failure::bad_request)?;
    positive(&speed.to_string()).map_err(Failure::bad_request)
}

/// A registry that starts every metric's name with `quillpath_`.
pub fn registry() -> Registry {
    let mut registry = Registry::with_prefix("quillpath");
    let version = ("version".into(), crate::release::current().to_string().into());
    registry.sub_registry_with_label(version).register(
        "build_info",
        "Always 1; the label gives the running version",
        ConstGauge::new(1_i64),
    );
    on_scrape(&mut registry, crate::renewal::export);
    registry
}

/// OpenMetrics goes only to those who ask. Other parsers, `promtool` among them, would take its
/// counters for series without a type.
fn metrics(registry: &Registry, headers: &HeaderMap) -> Response {
    let accepted = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
    let mut body = String::new();
    let (format, written) = if accepted.is_some_and(|types| types.contains("openmetrics-text")) {
        (OPEN_METRICS, text::encode(&mut body, registry))
    } else {
        (PROMETHEUS_TEXT, prometheus_text::encode(&mut body, registry))
    };
    written.expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, format)], body).into_response()
}

fn readiness(is_ready: bool) -> (StatusCode, &'static str) {
    if is_ready {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

/// An admin request that was not served, and why.
#[derive(Debug)]
pub struct Failure(pub StatusCode, pub String);

impl Failure {
    pub fn bad_request(cause: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, cause.to_string())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, axum::Json(serde_json::json!({"error": {"message": self.1}}))).into_response()
    }
}
