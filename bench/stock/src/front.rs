//! A proxy for prompts of token ids, with the placement rules that serve as references.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::{get, post};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, Request};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The bytes of a prompt that are hashed: about 7,000 tokens, so past the system prompt and into
/// the repository.
const HASHED_BYTES: usize = 42_000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "IP:PORT")]
    http: SocketAddr,

    /// The engines' URLs. With no other flag they take turns
    #[arg(long, value_delimiter = ',', required = true)]
    engines: Vec<String>,

    /// Hash the prompt's opening, and pass over engines with so many open requests more than 1.25
    /// times the mean
    #[arg(long, value_name = "REQUESTS", conflicts_with = "dynamo")]
    hash_slack: Option<f64>,

    /// Ask this Dynamo selection service, whose worker ids are positions in --engines
    #[arg(long, value_name = "URL")]
    dynamo: Option<String>,
}

struct Front {
    args: Args,
    client: Client<HttpConnector, Full<Bytes>>,
    requests: AtomicUsize,
    open: Vec<AtomicUsize>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(Duration::from_secs(30))
        .build(connector);
    let (address, open) = (args.http, args.engines.iter().map(|_| 0.into()).collect());
    let front = Arc::new(Front { args, client, requests: 0.into(), open });
    let forward = async |State(front): State<Arc<Front>>, body| {
        front.forward(body).await.map_err(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")))
    };
    let routes =
        Router::new().route("/health", get(async || ())).route("/v1/completions", post(forward));
    crate::serve(address, routes.with_state(front)).await
}

/// A request's place on an engine, given up when dropped.
struct Booking {
    front: Arc<Front>,
    engine: usize,
    id: usize,
    has_begun: bool,
}

impl Booking {
    fn tell_dynamo(&self, method: Method, suffix: &str) {
        let Some(dynamo) = &self.front.args.dynamo else { return };
        let (front, url) =
            (self.front.clone(), format!("{dynamo}/reservations/{}{suffix}", self.id));
        tokio::spawn(async move {
            let response = front.send(method, url, Bytes::from_static(b"{}")).await.ok()?;
            response.collect().await.ok()
        });
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        self.front.open[self.engine].fetch_sub(1, Relaxed);
        self.tell_dynamo(Method::DELETE, "");
    }
}

impl Front {
    async fn forward(self: Arc<Self>, body: Bytes) -> anyhow::Result<Response> {
        #[derive(Deserialize)]
        struct Fields<'a> {
            #[serde(borrow)]
            model: &'a RawValue,
            prompt: &'a RawValue,
        }
        let Fields { model, prompt } = serde_json::from_slice(&body)?;
        let id = self.requests.fetch_add(1, Relaxed);
        let engine = match (&self.args.dynamo, self.args.hash_slack) {
            (Some(dynamo), _) => {
                let question = format!(
                    r#"{{"model_name":{model},"selection_id":"{id}","token_ids":{prompt}}}"#
                );
                self.ask_dynamo(dynamo, question).await?
            }
            (None, Some(slack)) => self.hash(prompt.get().as_bytes(), slack),
            (None, None) => id % self.open.len(),
        };
        self.open[engine].fetch_add(1, Relaxed);
        let mut booking = Booking { front: self.clone(), engine, id, has_begun: false };
        let url = format!("{}/v1/completions", self.args.engines[engine]);
        let response = self.send(Method::POST, url, body).await?;
        Ok(response.map(|body| {
            axum::body::Body::new(body.map_frame(move |frame| {
                let booking = &mut booking;
                if !std::mem::replace(&mut booking.has_begun, true) {
                    booking.tell_dynamo(Method::POST, "/prefill_complete");
                }
                frame
            }))
        }))
    }

    /// Rendezvous hashing with bounded loads.
    fn hash(&self, prompt: &[u8], slack: f64) -> usize {
        let key = xxh3_64(&prompt[..prompt.len().min(HASHED_BYTES)]);
        let open: Vec<usize> = self.open.iter().map(|count| count.load(Relaxed)).collect();
        let mean = (open.iter().sum::<usize>() + 1) as f64 / open.len() as f64;
        let has_room = |&engine: &usize| (open[engine] as f64) < 1.25 * mean + slack;
        let weight = |engine: &usize| xxh3_64_with_seed(&engine.to_le_bytes(), key);
        (0..open.len()).filter(has_room).max_by_key(weight).unwrap_or(0)
    }

    async fn ask_dynamo(&self, dynamo: &str, question: String) -> anyhow::Result<usize> {
        let url = format!("{dynamo}/select_and_reserve");
        let response = self.send(Method::POST, url, question.into()).await?;
        let status = response.status();
        let reply: Value = serde_json::from_slice(&response.collect().await?.to_bytes())?;
        ensure!(status.is_success(), "Dynamo answered {status}: {reply}");
        Ok(reply["worker_id"].as_u64().context("Dynamo named no worker")? as usize)
    }

    async fn send(
        &self,
        method: Method,
        url: String,
        body: Bytes,
    ) -> anyhow::Result<Response<Incoming>> {
        let request = Request::builder().method(method).uri(url);
        let request = request.header("content-type", "application/json").body(Full::new(body))?;
        Ok(self.client.request(request).await?)
    }
}
