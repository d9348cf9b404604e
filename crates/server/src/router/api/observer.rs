//! What the API tells metrics about each request for an answer.

use std::time::Duration;

use hyper::StatusCode;
use quillpath_core::Tenant;
use quillpath_core::wire::TokenSources;

use super::RefusalKind;

/// Hears of requests for answers. It is called on the I/O threads, so it must be quick.
///
/// Every request is `received` once and `ended` once. One that gets a first token `began` between.
pub trait Observer: Send + Sync + 'static {
    fn received(&self) {}

    /// `wait` runs from the request's last byte to its first token.
    fn began(&self, _tenant: &Tenant, _wait: Duration, _sources: TokenSources) {}

    /// The router itself turned the request away. It is `ended` next.
    fn refused(&self, _kind: RefusalKind) {}

    /// `tenant` is `None` if the key was wrong.
    fn ended(&self, _tenant: Option<&Tenant>, _outcome: Outcome, _output_tokens: u32) {}
}

/// Observes nothing.
impl Observer for () {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Answered,
    /// Refused with 429.
    Busy,
    /// Refused with 503.
    NoWorker,
    /// The client's fault: any other 4xx.
    Invalid,
    /// A stream ended with `event: error`, or an engine answered with a 5xx.
    Failed,
    /// The client left first.
    Cancelled,
}

impl Outcome {
    pub(super) fn of(status: StatusCode) -> Self {
        match status.as_u16() {
            ..400 => Self::Answered,
            429 => Self::Busy,
            503 => Self::NoWorker,
            400..500 => Self::Invalid,
            _ => Self::Failed,
        }
    }
}
