//! The reasons for which a request is turned away, or its answer broken off.

use std::time::Duration;

use hyper::StatusCode;

/// Why a request cannot be answered now, and when it is worth sending again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub kind: RefusalKind,
    /// The API adds jitter.
    pub retry_after: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalKind {
    Queues,
    OverShare,
    Setbacks,
    Congestion,
    TenantLimit,
    Connections,
    Memory,
    Tokenising,
    NoWorker,
    NotReady,
    EngineLost,
    EnginesFailed,
}

impl RefusalKind {
    /// In the order of their declaration.
    pub const ALL: [Self; 12] = [
        Self::Queues,
        Self::OverShare,
        Self::Setbacks,
        Self::Congestion,
        Self::TenantLimit,
        Self::Connections,
        Self::Memory,
        Self::Tokenising,
        Self::NoWorker,
        Self::NotReady,
        Self::EngineLost,
        Self::EnginesFailed,
    ];

    pub fn name(self) -> &'static str {
        self.words().0
    }

    pub fn message(self) -> &'static str {
        self.words().1
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Queues => ("queues", "the workers are too busy to answer in time"),
            Self::OverShare => {
                ("over_share", "the workers are too busy, and this tenant is over its share")
            }
            Self::Setbacks => ("setbacks", "the workers that were tried did not answer in time"),
            Self::Congestion => {
                ("congestion", "messages between the router and its workers are queueing")
            }
            Self::TenantLimit => ("tenant_limit", "this tenant has reached one of its limits"),
            Self::Connections => ("connections", "the router has too many connections"),
            Self::Memory => ("memory", "the router's request memory is full"),
            Self::Tokenising => ("tokenising", "the router is too busy to tokenise in time"),
            Self::NoWorker => ("no_worker", "no worker is available to answer"),
            Self::NotReady => (
                "not_ready",
                "the router is not ready: it has no workers yet, or is catching up with them",
            ),
            Self::EngineLost => ("engine_lost", "the engine that was answering has failed"),
            Self::EnginesFailed => (
                "engines_failed",
                "two engines failed while they had this request, so it is not sent to another",
            ),
        }
    }

    /// The response's status, and the `code` in its body.
    pub(crate) fn status(self) -> (StatusCode, &'static str) {
        match self {
            Self::NoWorker | Self::NotReady => (StatusCode::SERVICE_UNAVAILABLE, "no_worker"),
            Self::EngineLost | Self::EnginesFailed => (StatusCode::BAD_GATEWAY, self.name()),
            Self::TenantLimit => (StatusCode::TOO_MANY_REQUESTS, "rate_limit_exceeded"),
            _ => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
        }
    }
}

impl From<RefusalKind> for Refusal {
    fn from(kind: RefusalKind) -> Self {
        Self { kind, retry_after: Duration::from_secs(1) }
    }
}
