//! A client of the nodes' admin API, and what a warm-up asks of the workers.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use quillpath_core::address::check_port;

use crate::client::{Http, bearer, error_message};
use crate::target::Target;

/// An admin API's status and message, if it has answered with an error.
#[derive(Debug, thiserror::Error)]
#[error("{0}: {1}")]
pub struct Declined(pub StatusCode, String);

const TIMEOUT: Duration = Duration::from_secs(10);
const LARGEST_REPLY: usize = 64 << 20;
const AT_ONCE: usize = 64;
const FILL_CHECK: Duration = Duration::from_millis(250);
const BLOCKS_GAUGE: &str = "quillpath_worker_blocks ";

#[derive(Clone)]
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
        Ok(Self::with(authorization.transpose()?))
    }

    pub(crate) fn with(authorization: Option<HeaderValue>) -> Self {
        // Idle connections to a thousand nodes would only use up files.
        let http = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        Self { http, authorization }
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
            let request = request.body(body.to_owned().into())?;
            check_port(request.uri().authority().map_or("", |it| it.as_str()))
                .map_err(anyhow::Error::msg)?;
            let response = self.http.request(request).await?;
            let (head, body) = response.into_parts();
            let body = Limited::new(body, LARGEST_REPLY).collect().await;
            let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
            ensure!(head.status.is_success(), Declined(head.status, error_message(&body)));
            Ok(body)
        };
        let reply = tokio::time::timeout(TIMEOUT, exchange).await;
        reply.context("no answer in time").flatten().with_context(|| format!("{method} {url}"))
    }
}

#[derive(Clone)]
pub struct Workers {
    client: AdminClient,
    admins: Vec<String>,
}

pub struct Hastened {
    admin: String,
    own_speed: Option<f64>,
}

impl Workers {
    pub fn new(target: &Target) -> anyhow::Result<Self> {
        let client = AdminClient::new(target.admin_token_file.as_deref())?;
        Ok(Self { client, admins: target.worker_admins.clone() })
    }

    /// Returns the workers that took it. Those without `--test-hooks` do not.
    pub async fn set_speed(&self, speed: f64) -> Vec<Hastened> {
        let calls = self.admins.iter().map(|admin| self.set_one_speed(admin, speed));
        all(calls).await.into_iter().flatten().collect()
    }

    /// Gives each worker its own speed again, and `usual` to a bridge, which has none.
    pub async fn restore(&self, workers: &[Hastened], usual: f64) -> anyhow::Result<()> {
        // One lost call among thousands must not end a run.
        let restore = async |it: &Hastened| {
            let call = || self.set_one_speed(&it.admin, it.own_speed.unwrap_or(usual));
            call().await.is_some() || call().await.is_some()
        };
        let is_done = all(workers.iter().map(restore)).await.into_iter().all(|is_done| is_done);
        ensure!(is_done, "some workers did not go back to their own speed");
        Ok(())
    }

    /// Takes each worker from the second of `speeds` to the first once it holds `full` blocks, so that
    /// routers send what is left to the others. Once all are full, it takes them back.
    pub async fn fill_evenly(&self, full: f64, speeds: [f64; 2], is_over: &AtomicBool) {
        let mut filling: Vec<_> = self.admins.iter().map(String::as_str).collect();
        while !filling.is_empty() {
            if is_over.load(Relaxed) {
                return;
            }
            tokio::time::sleep(FILL_CHECK).await;
            let check = async |admin| {
                let is_full = self.blocks(admin).await.is_none_or(|blocks| blocks >= full);
                if is_full {
                    self.set_one_speed(admin, speeds[0]).await;
                }
                (!is_full).then_some(admin)
            };
            filling = all(filling.into_iter().map(check)).await.into_iter().flatten().collect();
        }
        self.set_speed(speeds[1]).await;
    }

    /// Keeps the workers that say that they hold fewer than `full` blocks, and returns how many they
    /// lack together, if there are any.
    pub async fn forget_full(&mut self, full: f64) -> Option<f64> {
        let check = async |admin: &String| {
            let blocks = self.blocks(admin).await.filter(|&blocks| blocks < full)?;
            Some((admin.clone(), full - blocks))
        };
        let lacking: Vec<f64>;
        (self.admins, lacking) =
            all(self.admins.iter().map(check)).await.into_iter().flatten().unzip();
        (!lacking.is_empty()).then(|| lacking.iter().sum())
    }

    /// The blocks in the emptiest fast tier, if every worker says how many it holds.
    pub async fn fewest_blocks(&self) -> Option<f64> {
        let blocks = all(self.admins.iter().map(|admin| self.blocks(admin))).await;
        blocks.into_iter().collect::<Option<Vec<_>>>()?.into_iter().reduce(f64::min)
    }

    async fn set_one_speed(&self, admin: &str, speed: f64) -> Option<Hastened> {
        let body = serde_json::json!({ "speed": speed }).to_string();
        let reply = self.client.post(admin, "/test/speed", &body).await.ok()?;
        let reply: serde_json::Value = serde_json::from_slice(&reply).unwrap_or_default();
        Some(Hastened { admin: admin.into(), own_speed: reply["own_speed"].as_f64() })
    }

    async fn blocks(&self, admin: &str) -> Option<f64> {
        let metrics = self.client.get(admin, "/metrics").await.ok()?;
        let mut lines = str::from_utf8(&metrics).ok()?.lines();
        lines.find_map(|line| line.strip_prefix(BLOCKS_GAUGE)?.parse().ok())
    }
}

async fn all<T>(calls: impl Iterator<Item = impl Future<Output = T>>) -> Vec<T> {
    stream::iter(calls).buffer_unordered(AT_ONCE).collect().await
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
        assert_eq!(workers.set_speed(50.0).await.len(), 1);
    }
}
