//! Decides who may use the admin API.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use sha2::{Digest, Sha256};

use super::Failure;
use crate::args::NodeArgs;
use crate::http::is_from_another_site;

const SHORTEST_TOKEN: usize = 16;

/// Paths that reveal nothing: probes carry no token, and the live page must load to ask for one.
const OPEN_PATHS: [&str; 12] = [
    "/live",
    "/ready",
    "/weight",
    "/",
    "/page.css",
    "/page.js",
    "/draw.js",
    "/traffic.js",
    "/nodes.js",
    "/explain.js",
    "/versions.js",
    "/cells.js",
];

pub(super) enum Guard {
    /// Callers show the token with this digest.
    Token([u8; 32]),
    /// Only this machine can connect.
    Loopback,
}

impl Guard {
    pub(super) fn new(node: &NodeArgs) -> anyhow::Result<Self> {
        let Some(path) = &node.admin_token_file else {
            ensure!(
                node.admin.ip().is_loopback(),
                "--admin {} is beyond loopback, so it needs --admin-token-file",
                node.admin
            );
            return Ok(Self::Loopback);
        };
        Ok(Self::Token(Sha256::digest(read_token(path)?).into()))
    }

    fn admit(&self, request: &Request) -> Result<(), Failure> {
        match self {
            Self::Token(digest) => {
                let shown = (request.headers().get(header::AUTHORIZATION))
                    .and_then(|value| value.to_str().ok())
                    .and_then(|value| value.split_once(' '))
                    .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
                    .map_or("", |(_, token)| token.trim());
                verify_slices_are_equal(&Sha256::digest(shown), digest).map_err(|_| {
                    let message = "send the admin token as `Authorization: Bearer TOKEN`";
                    Failure(StatusCode::UNAUTHORIZED, message.into())
                })
            }
            Self::Loopback if !is_from_another_site(request) => Ok(()),
            Self::Loopback => {
                let message = "without --admin-token-file, the admin API answers only at \
                               localhost or an IP address, and not to pages of other sites";
                Err(Failure(StatusCode::FORBIDDEN, message.into()))
            }
        }
    }
}

/// Reads an `--admin-token-file`.
pub fn read_token(path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read --admin-token-file {}", path.display()))?;
    let token = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        token.len() >= SHORTEST_TOKEN && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} must hold a token of at least {SHORTEST_TOKEN} ASCII characters, with no spaces",
        path.display()
    );
    Ok(token.to_owned())
}

pub(super) fn is_open<B>(request: &Request<B>) -> bool {
    let reads = matches!(*request.method(), Method::GET | Method::HEAD);
    reads && OPEN_PATHS.contains(&request.uri().path())
}

pub(super) async fn check(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if !is_open(&request) {
        guard.admit(&request)?;
    }
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(guard: &Guard, headers: &[(&'static str, &str)]) -> Option<u16> {
        let request = Request::builder();
        let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
        guard.admit(&request.body(().into()).unwrap()).err().map(|failure| failure.0.as_u16())
    }

    #[test]
    fn a_token_is_asked_of_every_caller() {
        let guard = Guard::Token(Sha256::digest("a-long-enough-token").into());
        assert_eq!(refusal(&guard, &[("authorization", "Bearer a-long-enough-token")]), None);
        assert_eq!(refusal(&guard, &[("authorization", "Bearer another")]), Some(401));
        assert_eq!(refusal(&guard, &[("host", "localhost")]), Some(401));
    }

    #[test]
    fn loopback_turns_away_pages_of_other_sites() {
        let guard = Guard::Loopback;
        let host = ("host", "127.0.0.1:8001");
        assert_eq!(refusal(&guard, &[host]), None);
        assert_eq!(refusal(&guard, &[host, ("origin", "http://site.example")]), Some(403));
        assert_eq!(refusal(&guard, &[("host", "site.example:8001")]), Some(403));
    }
}
