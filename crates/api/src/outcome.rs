//! How a request has ended.

use hyper::StatusCode;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Answered,
    /// Refused with 429.
    Busy,
    /// Refused with 503.
    NoWorker,
    /// The client's fault: any other 4xx.
    Invalid,
    /// A stream ended with `event: error`, an engine answered with a 5xx, or the router stopped.
    Failed,
    /// The client left first.
    #[default]
    Cancelled,
}

impl From<Outcome> for &str {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Answered => "answered",
            Outcome::Busy => "busy",
            Outcome::NoWorker => "no_worker",
            Outcome::Invalid => "invalid",
            Outcome::Failed => "failed",
            Outcome::Cancelled => "cancelled",
        }
    }
}

impl Outcome {
    pub(crate) fn of(status: StatusCode) -> Self {
        match status.as_u16() {
            ..400 => Self::Answered,
            429 => Self::Busy,
            503 => Self::NoWorker,
            400..500 => Self::Invalid,
            _ => Self::Failed,
        }
    }
}
