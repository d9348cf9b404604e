//! The router's admin API: `/explain`, `/status`, operators' commands, metrics and the live page.

mod cells;
mod drains;
mod explain;
mod names;
mod nodes;
mod shares;
mod status;
mod tickets;

use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::registry::Registry;
use quillpath_core::catalog::Catalog;
use quillpath_core::model::ModelSpec;
use quillpath_core::names::Names;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Load, TokenSources};
use quillpath_core::{BlockKey, Namespace};

pub use cells::{Forget, Steer};
pub use drains::{Drain, Drained};
pub use names::{Prune, Purge, Purged, Redefine, Redefined, Remove};
pub use nodes::ForgetNode;
pub use quillpath_core::wire::Leftovers;
pub use shares::{Share, Shared};
pub use status::{IndexStatus, Status};
pub use tickets::Ticket;

use super::metrics::Metrics;
use super::monitor::Monitor;
use super::page;
use axum::Extension;
use hyper::ext::ReasonPhrase;
use quillpath_api::Api;
use quillpath_directory::Directory;
use quillpath_node::admin::{self, Failure, Scrape};
use quillpath_node::args::NodeArgs;
use quillpath_node::weight;

/// What the admin API asks of the dispatcher. None of it changes anything.
pub trait Inspect: Send + Sync + 'static {
    fn is_ready(&self) -> bool;

    fn names(&self) -> Arc<Names>;

    fn catalog(&self, model: &ModelSpec) -> Option<Arc<Catalog>>;

    /// The requests that wait at the door.
    fn held(&self) -> usize;

    /// Each worker's latest report.
    fn loads(&self) -> Vec<(Slot, Load)>;

    /// How a prompt of `tokens` tokens, whose blocks have these `keys`, would be routed now.
    fn explain(
        &self,
        model: &ModelSpec,
        namespace: &Namespace,
        keys: &[BlockKey],
        tokens: usize,
    ) -> Reasons;
}

/// What routing weighs beyond the index.
#[derive(Clone, Debug, Default)]
pub struct Reasons {
    /// Blocks that credited workers are computing or copying.
    pub in_flight: Vec<(Slot, Range<u32>)>,
    /// Best first.
    pub candidates: Vec<Candidate>,
}

#[derive(Clone, Debug)]
pub struct Candidate {
    pub slot: Slot,
    /// Where the plan would have the worker get the prompt.
    pub tokens: TokenSources,
    /// The predicted time to the first token.
    pub wait: Duration,
    /// The lowest wins.
    pub score: f32,
    /// It has room, and would begin in time.
    pub admits: bool,
}

/// The parts of a router that the admin API reads.
pub struct Parts {
    pub api: Arc<Api>,
    pub directory: Arc<Directory>,
    pub metrics: Arc<Metrics>,
    pub monitor: Arc<Monitor>,
    pub dispatcher: Arc<dyn Inspect>,
    pub cells: Option<Arc<quillpath_cells::Cells>>,
}

/// Binds the admin address and serves it in the background.
///
/// The metrics of requests, streams and worker load are added to `registry`.
pub async fn serve(
    node: &NodeArgs,
    parts: Parts,
    mut registry: Registry,
) -> anyhow::Result<SocketAddr> {
    let parts = Arc::new(parts);
    parts.directory.register_metrics(&mut registry);
    let scraped = parts.clone();
    admin::on_scrape(&mut registry, move |scrape| scraped.export(scrape));

    let (explained, reported, name) = (parts.clone(), parts.clone(), node.name.clone());
    // At 2,400 workers it takes milliseconds, for which a thread of sockets must not stop.
    let status = async move || {
        let response =
            tokio::task::spawn_blocking(move || Json(reported.status(name)).into_response());
        response.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
    };
    let commands = names::routes(&parts).merge(cells::routes(&parts));
    let commands = commands.route_layer(from_fn_with_state(parts.clone(), once_caught_up));
    let routes = page::routes()
        .merge(commands.merge(nodes::routes(&parts)).route_layer(from_fn(tickets::lapse)))
        .route("/ticket", get(tickets::issue))
        .route("/explain", admin::explain_with(move |question| explained.explain(question)))
        .route("/status", get(status))
        .route("/weight", get(tell_weight));
    let is_ready =
        move || parts.monitor.is_ready() && parts.cells.as_ref().is_none_or(|it| it.is_informed());
    admin::serve(node, registry, is_ready, routes).await
}

/// HAProxy's agent check reads only the first line, and takes a percentage among its words.
async fn tell_weight() -> impl IntoResponse {
    let percent = format!("{}%", weight::percent());
    let reason = ReasonPhrase::try_from(percent.clone()).expect("it is plain text");
    (Extension(reason), percent + "\n")
}

async fn once_caught_up(
    State(parts): State<Arc<Parts>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let outcome = parts.directory.ensure_caught_up().await;
    outcome.map_err(|reason| Failure(StatusCode::SERVICE_UNAVAILABLE, reason))?;
    Ok(next.run(request).await)
}

impl Parts {
    fn export(&self, scrape: &mut Scrape) -> fmt::Result {
        self.metrics.export(scrape)?;
        scrape.gauge(
            "memo_bytes",
            "Memory that the prompt memo uses",
            self.api.memo_bytes() as f64,
        )?;
        scrape.gauge(
            "tenants_file_bad",
            "1 while this router's tenants file has a mistake or cannot be read; /status says where",
            u32::from(self.api.tenants().trouble().fault.is_some()),
        )?;
        scrape.gauge(
            "unreached_providers",
            "Sign-in providers whose signing keys this router cannot get; /status says why",
            self.api.tenants().unreached_providers() as f64,
        )?;
        scrape.gauge(
            "weight_percent",
            "How much of its usual share of requests this router asks its balancer for",
            u32::from(weight::percent()),
        )?;
        self.monitor.view().export(scrape)
    }
}
