//! A client of the nodes' admin API, and what a warm-up asks of the workers.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

use crate::client::{Http, bearer, error_message};
use crate::target::Target;

const TIMEOUT: Duration = Duration::from_secs(10);
const LARGEST_REPLY: usize = 64 << 20;
const AT_ONCE: usize = 64;
const BLOCKS_GAUGE: &str = "quillpath_worker_blocks ";

pub struct AdminClient {
    http: Http<Full<Bytes>>,
    authorization: Option<HeaderValue>,
}

impl AdminClient {
    pub fn new(token_file: Option<&Path>) -> anyhow::Result<Self> {
        let authorization = token_file.map(|path| {
            let cause = || format!("cannot use --admin-token-file {}", path.display());
            let token = std::fs::read_to_string(path).with_context(cause)?;
            bearer(token.trim_start_matches('\u{feff}').trim()).with_context(cause)
        });
        // Idle connections to a thousand nodes would only use up files.
        let http = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        Ok(Self { http, authorization: authorization.transpose()? })
    }

    /// The body of a successful `GET` of `path` from the admin API at the URL `admin`.
    pub async fn get(&self, admin: &str, path: &str) -> anyhow::Result<Bytes> {
        self.call(Method::GET, admin, path, "").await
    }

    /// As [`get`](Self::get), for a `POST` of JSON.
    pub async fn post(&self, admin: &str, path: &str, body: &str) -> anyhow::Result<Bytes> {
        self.call(Method::POST, admin, path, body).await
    }

    async fn call(
        &self,
        method: Method,
        admin: &str,
        path: &str,
        body: &str,
    ) -> anyhow::Result<Bytes> {
        let url = format!("{}{path}", admin.trim_end_matches('/'));
        let mut request =
            Request::builder().method(&method).uri(&url).header(CONTENT_TYPE, "application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let exchange = async {
            let response = self.http.request(request.body(body.to_owned().into())?).await?;
            let (head, body) = response.into_parts();
            let body = Limited::new(body, LARGEST_REPLY).collect().await;
            let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
            ensure!(head.status.is_success(), "{}: {}", head.status, error_message(&body));
            Ok(body)
        };
        let reply = tokio::time::timeout(TIMEOUT, exchange).await;
        reply.context("no answer in time").flatten().with_context(|| format!("{method} {url}"))
    }
}

pub struct Workers {
    client: AdminClient,
    admins: Vec<String>,
}

impl Workers {
    pub fn new(target: &Target) -> anyhow::Result<Self> {
        let client = AdminClient::new(target.admin_token_file.as_deref())?;
        Ok(Self { client, admins: target.worker_admins.clone() })
    }

    /// Returns how many workers took it. Those without `--test-hooks` do not.
    pub async fn set_speed(&self, speed: f64) -> usize {
        let body = serde_json::json!({ "speed": speed }).to_string();
        self.ask_all(Method::POST, "/test/speed", &body).await.iter().flatten().count()
    }

    /// The blocks in the emptiest fast tier, if every worker says how many it holds.
    pub async fn fewest_blocks(&self) -> Option<f64> {
        let blocks = |metrics: anyhow::Result<Bytes>| {
            let metrics = metrics.ok()?;
            let mut lines = str::from_utf8(&metrics).ok()?.lines();
            lines.find_map(|line| line.strip_prefix(BLOCKS_GAUGE)?.parse::<f64>().ok())
        };
        let replies = self.ask_all(Method::GET, "/metrics", "").await;
        replies.into_iter().map(blocks).collect::<Option<Vec<_>>>()?.into_iter().reduce(f64::min)
    }

    async fn ask_all(&self, method: Method, path: &str, body: &str) -> Vec<anyhow::Result<Bytes>> {
        let calls =
            self.admins.iter().map(|admin| self.client.call(method.clone(), admin, path, body));
        stream::iter(calls).buffer_unordered(AT_ONCE).collect().await
    }
}

#[cfg(test)]
mod tests {
    use axum::Json;
    use axum::routing::post;

    use super::*;

    #[tokio::test]
    async fn a_worker_that_takes_only_labelled_json_is_sped_up() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let admins = vec![format!("http://{}", listener.local_addr().unwrap())];
        let hook = post(async |_: Json<serde_json::Value>| ());
        let routes = axum::Router::new().route("/test/speed", hook);
        tokio::spawn(async { axum::serve(listener, routes).await });
        let workers = Workers { client: AdminClient::new(None).unwrap(), admins };
        assert_eq!(workers.set_speed(50.0).await, 1);
    }
}
