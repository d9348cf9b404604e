//! A client of the admin API.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::Request;
use hyper::header::AUTHORIZATION;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use quillpath_server::router::admin::Status;

const TIMEOUT: Duration = Duration::from_secs(5);
const LARGEST_REPLY: usize = 64 << 20;

pub struct AdminClient {
    http: Client<HttpConnector, Empty<Bytes>>,
    token: Option<String>,
}

impl AdminClient {
    pub fn new(token_file: Option<&Path>) -> anyhow::Result<Self> {
        let token = token_file.map(quillpath_server::admin::read_token).transpose()?;
        // Idle connections to a thousand nodes would only use up files.
        let http = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        Ok(Self { http, token })
    }

    /// The body of a successful `GET` of `path` from the admin API at the URL `admin`.
    pub async fn get(&self, admin: &str, path: &str) -> anyhow::Result<Bytes> {
        let url = format!("{}{path}", admin.trim_end_matches('/'));
        let reply = tokio::time::timeout(TIMEOUT, self.fetch(&url)).await;
        reply.context("no answer in time").flatten().with_context(|| format!("GET {url}"))
    }

    pub async fn status(&self, admin: &str) -> anyhow::Result<Status> {
        serde_json::from_slice(&self.get(admin, "/status").await?)
            .with_context(|| format!("{admin} is not a router of this version of Quillpath"))
    }

    async fn fetch(&self, url: &str) -> anyhow::Result<Bytes> {
        let mut request = Request::get(url);
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let (head, body) = self.http.request(request.body(Empty::new())?).await?.into_parts();
        let body = Limited::new(body, LARGEST_REPLY).collect().await;
        let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
        let text = || String::from_utf8_lossy(&body[..body.len().min(200)]);
        ensure!(head.status.is_success(), "{}: {}", head.status, text().trim());
        Ok(body)
    }
}
