//! Tells a client where it stands with its own and its tenant's limits, in its SDK's headers.

use std::time::Duration;

use hyper::header::{HeaderName, HeaderValue};
use quillpath_core::quota::{Holder, Limits, Measure, Period, Scope, Verdict, until_midnight};
use quillpath_node::ledger::unix_time;

use crate::error::{ApiError, Dialect};
use crate::head::header_value;
use crate::{Refusal, RefusalKind};

/// A request that has just been counted counts for this long.
const MINUTE: Duration = Duration::from_secs(60);

pub struct Judged {
    pub scope: Scope,
    pub limits: Limits,
    pub verdict: Verdict,
}

impl Judged {
    /// How long it is until there is room under a limit, or until this request ceases to count.
    fn wait(&self, measure: Measure) -> Duration {
        let refusal = self.verdict.refusal.filter(|&(cause, _)| cause == measure);
        match self.scope.1 {
            Period::Minute => refusal.map_or(MINUTE, |(_, wait)| wait),
            Period::Day => until_midnight(unix_time()),
        }
    }

    fn refusal(&self) -> Option<ApiError> {
        let (Scope(holder, period), (measure, _)) = (self.scope, self.verdict.refusal?);
        let (setting, limit) = (measure.setting(period)?, self.limits.0[measure as usize]?);
        let who = match holder {
            Holder::Person => "this person has reached their",
            Holder::Tenant => "this tenant has reached its",
        };
        let next = if period == Period::Day { "; the next day begins at 00:00 UTC" } else { "" };
        let refusal = Refusal { kind: RefusalKind::TenantLimit, retry_after: self.wait(measure) };
        Some(ApiError::from(refusal).saying(format!("{who} limit: {setting} = {limit}{next}")))
    }
}

/// The headers that say what is left, or the refusal that carries them.
pub fn standing(
    all: &[Judged],
    dialect: Dialect,
) -> Result<Vec<(HeaderName, HeaderValue)>, ApiError> {
    match all.iter().find_map(|it| Some((it, it.refusal()?))) {
        Some((it, error)) => Err(error.with_headers(headers(std::slice::from_ref(it), dialect))),
        None => Ok(headers(all, dialect)),
    }
}

/// Where both a person and the tenant have a limit, they give the one with less left.
fn headers(all: &[Judged], dialect: Dialect) -> Vec<(HeaderName, HeaderValue)> {
    let mut headers = Vec::new();
    for (period, measure) in Period::ALL.into_iter().flat_map(|it| Measure::ALL.map(|m| (it, m))) {
        let at = measure as usize;
        let set = all.iter().filter(|it| it.scope.1 == period);
        let set = set.filter_map(|it| Some((it, it.limits.0[at]?)));
        let Some((judged, limit)) = set.min_by_key(|it| it.0.verdict.remaining[at]) else {
            continue;
        };
        let day = if period == Period::Day { "-day" } else { "" };
        let mut add = |part: &str, value: HeaderValue| {
            let name = match (dialect, noun(measure, dialect)) {
                (Dialect::OpenAi, noun) => format!("x-ratelimit-{part}-{noun}{day}"),
                (Dialect::Anthropic, noun) => format!("anthropic-ratelimit-{noun}{day}-{part}"),
            };
            headers.push((name.try_into().expect("these are plain words"), value));
        };
        add("limit", limit.into());
        add("remaining", judged.verdict.remaining[at].into());
        if measure != Measure::OpenRequests {
            let wait = judged.wait(measure);
            add(
                "reset",
                header_value(match dialect {
                    Dialect::OpenAi => format!("{}s", wait.as_secs()),
                    Dialect::Anthropic => format!("{:.0}", jiff::Timestamp::now() + wait),
                }),
            );
        }
    }
    // SDKs would try again a minute later, twice.
    if all.iter().any(|it| it.scope.1 == Period::Day && it.verdict.refusal.is_some()) {
        headers
            .push((HeaderName::from_static("x-should-retry"), HeaderValue::from_static("false")));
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
