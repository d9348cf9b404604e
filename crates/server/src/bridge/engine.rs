//! An engine's HTTP API.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use quillpath_core::engine::EngineKind;
use quillpath_core::engine::Gauges;

use super::body::Usage;
use super::gauges;

/// The longest unstreamed response, or event of a stream, that is relayed.
pub const MAX_REPLY_BYTES: usize = 16 << 20;

/// The most aliases, and the most adapters, that are offered. Every report of load names them.
const MAX_NAMES: usize = 256;

#[derive(Debug, thiserror::Error)]
#[error("the engine's response is over the limit of {} MiB; ask for a stream", MAX_REPLY_BYTES >> 20)]
pub struct TooLong;

/// What the engine says at `/v1/models`.
#[derive(Clone, Default, PartialEq)]
pub struct Listing {
    pub name: String,
    pub kind: EngineKind,
    pub window: Option<u32>,
    pub aliases: Vec<String>,
    pub adapters: Vec<String>,
}

#[derive(Clone)]
pub struct Engine {
    base: String,
    authorization: Option<HeaderValue>,
    /// The data-parallel rank that requests go to, if there are several.
    pub rank: Option<u16>,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl Engine {
    pub fn new(url: &Uri, key_file: Option<&Path>) -> anyhow::Result<Self> {
        ensure!(
            url.scheme_str() == Some("http"),
            "--engine must be an http:// address, such as http://127.0.0.1:8000"
        );
        let authorization = key_file.map(|path| {
            let key = std::fs::read_to_string(path)
                .with_context(|| format!("cannot read --engine-key-file {}", path.display()))?;
            HeaderValue::try_from(format!("Bearer {}", key.trim()))
                .context("--engine-key-file must hold one line of text")
        });
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            // vLLM closes a connection that is idle for 5 s, and a request could cross with that.
            .pool_idle_timeout(std::time::Duration::from_secs(3))
            .pool_timer(TokioTimer::new())
            .build(connector);
        let url = url.to_string();
        let base = url.trim_end_matches('/').trim_end_matches("/v1").to_owned();
        Ok(Self { base, authorization: authorization.transpose()?, rank: None, client })
    }

    pub fn of_rank(&self, rank: u16) -> Self {
        Self { rank: Some(rank), ..self.clone() }
    }

    /// Dropping the future or the response closes the connection, which stops the engine's work.
    pub async fn send(
        &self,
        method: Method,
        path: &str,
        headers: &[(String, String)],
        body: Bytes,
    ) -> anyhow::Result<Response<Incoming>> {
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.base));
        for (name, value) in headers {
            request = request.header(name, value);
        }
        let mut request = request.body(Full::new(body))?;
        request.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(rank) = self.rank {
            request.headers_mut().insert("x-data-parallel-rank", rank.into());
        }
        if let Some(authorization) = &self.authorization {
            request.headers_mut().insert(AUTHORIZATION, authorization.clone());
        }
        Ok(self.client.request(request).await?)
    }

    /// Makes a request of the bridge's own, which must succeed.
    async fn call(&self, method: Method, path: &str, body: Bytes) -> anyhow::Result<Bytes> {
        let response = self.send(method, path, &[], body).await?;
        let status = response.status();
        let body = read_whole(response.into_body()).await?;
        ensure!(status.is_success(), "{path} answered {status}");
        Ok(body)
    }

    pub async fn check_health(&self) -> anyhow::Result<()> {
        self.call(Method::GET, "/health", Bytes::new()).await.map(drop)
    }

    /// The model of that name if the engine lists it, or else its first, and their other names.
    pub async fn listing(&self, name: Option<&str>) -> anyhow::Result<Listing> {
        #[derive(serde::Deserialize)]
        struct List {
            data: Vec<Card>,
        }
        #[derive(serde::Deserialize)]
        struct Card {
            id: String,
            owned_by: Option<String>,
            /// An adapter's model.
            parent: Option<String>,
            max_model_len: Option<u32>,
        }
        let reply = self.call(Method::GET, "/v1/models", Bytes::new()).await?;
        let mut cards = serde_json::from_slice::<List>(&reply)?.data;
        ensure!(!cards.is_empty(), "/v1/models lists no model");
        let model = cards.remove(cards.iter().position(|it| Some(&*it.id) == name).unwrap_or(0));
        let kind = match model.owned_by.as_deref() {
            Some("vllm") => EngineKind::Vllm,
            Some("sglang") => EngineKind::Sglang,
            _ => EngineKind::Other,
        };
        // If the model is itself an adapter, the other names stand for other weights.
        let others = cards.iter().filter(|_| model.parent.is_none());
        let names = |is_adapter| {
            let cards = others.clone().filter(|card| card.parent.is_some() == is_adapter);
            cards.map(|card| card.id.clone()).take(MAX_NAMES).collect()
        };
        let (aliases, adapters) = (names(false), names(true));
        Ok(Listing { name: model.id.clone(), kind, window: model.max_model_len, aliases, adapters })
    }

    /// Each rank's load. There is none if the engine does not report it.
    pub async fn gauges(&self, kind: EngineKind) -> anyhow::Result<Vec<Gauges>> {
        let (path, parse): (_, fn(&[u8]) -> _) = match kind {
            EngineKind::Sglang => ("/v1/loads", gauges::from_loads),
            _ => ("/metrics", gauges::from_metrics),
        };
        let response = self.send(Method::GET, path, &[], Bytes::new()).await?;
        Ok(parse(&read_whole(response.into_body()).await?))
    }

    /// Has the engine compute and cache a prompt. Returns the tokens that hit, if it says.
    pub async fn prefill(
        &self,
        model: &str,
        salt: Option<&str>,
        prompt: &[u32],
    ) -> anyhow::Result<Option<u32>> {
        #[derive(serde::Serialize)]
        struct Prefill<'a> {
            model: &'a str,
            prompt: &'a [u32],
            max_tokens: u32,
            #[serde(skip_serializing_if = "Option::is_none")]
            cache_salt: Option<&'a str>,
        }
        let body = serde_json::to_vec(&Prefill { model, prompt, max_tokens: 1, cache_salt: salt })?;
        let reply = self.call(Method::POST, "/v1/completions", body.into()).await?;
        Ok(Usage::find(&reply).and_then(|usage| usage.counts.cached))
    }
}

pub async fn read_whole(body: Incoming) -> anyhow::Result<Bytes> {
    match Limited::new(body, MAX_REPLY_BYTES).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => Err(TooLong.into()),
        Err(error) => bail!("cannot read the engine's response: {error}"),
    }
}
