//! What a warm-up asks of the workers' admin API.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Method;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

use crate::client::{Http, bearer};
use crate::target::Target;

const TIMEOUT: Duration = Duration::from_secs(10);
const AT_ONCE: usize = 64;
const BLOCKS_GAUGE: &str = "quillpath_worker_blocks ";

pub struct Workers {
    http: Http<Full<Bytes>>,
    admins: Vec<String>,
    authorization: Option<HeaderValue>,
}

impl Workers {
    pub fn new(target: &Target) -> anyhow::Result<Self> {
        let authorization = target.admin_token_file.as_ref().map(|path| {
            let token = std::fs::read_to_string(path);
            bearer(token.with_context(|| format!("cannot read {}", path.display()))?.trim())
        });
        Ok(Self {
            http: Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http(),
            admins: target.worker_admins.clone(),
            authorization: authorization.transpose()?,
        })
    }

    /// Returns how many workers took it. Those without `--test-hooks` do not.
    pub async fn set_speed(&self, speed: f64) -> usize {
        let body = serde_json::json!({ "speed": speed }).to_string();
        self.ask_all(Method::POST, "/test/speed", body).await.iter().flatten().count()
    }

    /// The blocks in the emptiest fast tier, if every worker says how many it holds.
    pub async fn fewest_blocks(&self) -> Option<f64> {
        let blocks = |metrics: anyhow::Result<Bytes>| {
            let metrics = metrics.ok()?;
            let mut lines = str::from_utf8(&metrics).ok()?.lines();
            lines.find_map(|line| line.strip_prefix(BLOCKS_GAUGE)?.parse::<f64>().ok())
        };
        let replies = self.ask_all(Method::GET, "/metrics", String::new()).await;
        replies.into_iter().map(blocks).collect::<Option<Vec<_>>>()?.into_iter().reduce(f64::min)
    }

    async fn ask_all(
        &self,
        method: Method,
        path: &str,
        body: String,
    ) -> Vec<anyhow::Result<Bytes>> {
        let ask = async |admin: &String| {
            let mut head = hyper::Request::builder().method(&method).uri(format!("{admin}{path}"));
            if let Some(authorization) = &self.authorization {
                head = head.header(AUTHORIZATION, authorization);
            }
            let message =
                head.header(CONTENT_TYPE, "application/json").body(body.clone().into())?;
            let response = self.http.request(message).await?;
            ensure!(response.status().is_success(), "{}", response.status());
            let body = Limited::new(response.into_body(), 16 << 20).collect().await;
            Ok(body.map_err(anyhow::Error::from_boxed)?.to_bytes())
        };
        let in_time = async |admin| tokio::time::timeout(TIMEOUT, ask(admin)).await?;
        stream::iter(&self.admins).map(in_time).buffer_unordered(AT_ONCE).collect().await
    }
}
