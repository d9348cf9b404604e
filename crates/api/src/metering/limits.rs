//! Tells a client where it stands with its tenant's limits, in its own SDK's headers.

use std::time::Duration;

use hyper::header::{HeaderName, HeaderValue};
use quillpath_core::quota::{Limits, Measure, Verdict};

use crate::error::{ApiError, Dialect};
use crate::head::header_value;
use crate::{Refusal, RefusalKind};

/// A request that has just been counted counts for this long.
const MINUTE: Duration = Duration::from_secs(60);

/// The headers that say what is left, or the refusal that carries them.
pub fn standing(
    limits: Limits,
    verdict: Verdict,
    dialect: Dialect,
) -> Result<Vec<(HeaderName, HeaderValue)>, ApiError> {
    let headers = headers(limits, verdict, dialect);
    match verdict.refusal {
        Some(cause) => Err(refusal(limits, cause).with_headers(headers)),
        None => Ok(headers),
    }
}

fn headers(limits: Limits, verdict: Verdict, dialect: Dialect) -> Vec<(HeaderName, HeaderValue)> {
    let mut headers = Vec::new();
    for measure in Measure::ALL {
        let Some(limit) = limits.0[measure as usize] else { continue };
        let mut add = |part: &str, value: HeaderValue| {
            let name = match (dialect, noun(measure, dialect)) {
                (Dialect::OpenAi, noun) => format!("x-ratelimit-{part}-{noun}"),
                (Dialect::Anthropic, noun) => format!("anthropic-ratelimit-{noun}-{part}"),
            };
            headers.push((name.try_into().expect("these are plain words"), value));
        };
        add("limit", limit.into());
        add("remaining", verdict.remaining[measure as usize].into());
        if measure != Measure::OpenRequests {
            let refusal = verdict.refusal.filter(|&(cause, _)| cause == measure);
            let wait = refusal.map_or(MINUTE, |(_, wait)| wait);
            add(
                "reset",
                header_value(match dialect {
                    Dialect::OpenAi => format!("{}s", wait.as_secs()),
                    Dialect::Anthropic => format!("{:.0}", jiff::Timestamp::now() + wait),
                }),
            );
        }
    }
    headers
}

fn noun(measure: Measure, dialect: Dialect) -> &'static str {
    match (measure, dialect) {
        (Measure::Requests, _) => "requests",
        (Measure::ComputedTokens, Dialect::OpenAi) => "tokens",
        (Measure::ComputedTokens, Dialect::Anthropic) => "input-tokens",
        (Measure::OutputTokens, _) => "output-tokens",
        (Measure::OpenRequests, _) => "open-requests",
    }
}

fn refusal(limits: Limits, (measure, retry_after): (Measure, Duration)) -> ApiError {
    let limit = limits.0[measure as usize].unwrap_or(u32::MAX);
    let message = format!("this tenant has reached its limit: {} = {limit}", measure.setting());
    ApiError::from(Refusal { kind: RefusalKind::TenantLimit, retry_after }).saying(message)
}
