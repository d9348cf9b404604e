//! The request counts as Prometheus metrics.

use std::cmp::Reverse;
use std::fmt;

use super::Metrics;
use crate::admin::Scrape;
use crate::router::api::RefusalKind;

/// Only the tenants with the most requests get series of their own.
const LABELLED_TENANTS: usize = 100;

impl Metrics {
    pub fn export(&self, scrape: &mut Scrape) -> fmt::Result {
        let totals = self.counts.lock().totals;
        scrape.counters(
            "requests",
            "Completion and chat requests that have ended",
            totals.requests.labelled().map(|(outcome, count)| ([("outcome", outcome)], count)),
        )?;
        let refusals = self.counts.lock().refusals;
        scrape.counters(
            "refusals",
            "Requests turned away with a 429 or 503",
            RefusalKind::ALL.map(|kind| ([("cause", kind.name())], refusals[kind as usize])),
        )?;
        scrape.gauge("requests_in_flight", "Requests yet to end", totals.in_flight() as f64)?;
        scrape.counters(
            "prompt_tokens",
            "Prompt tokens, by where the worker got them",
            totals.prompt_tokens.labelled().map(|(source, count)| ([("source", source)], count)),
        )?;
        scrape.counter("output_tokens", "Tokens sent to clients", totals.output_tokens)?;
        scrape.histogram(
            "time_to_first_token_seconds",
            "From a request's last byte to its first token",
            totals.first_token.seconds,
            &totals.first_token.buckets(),
        )?;

        let mut tenants = self.tenants();
        tenants.sort_unstable_by_key(|tenant| Reverse(tenant.counts.requests.total()));
        tenants.truncate(LABELLED_TENANTS);
        let tenants = || tenants.iter().map(|tenant| (tenant.name.as_str(), &tenant.counts));
        scrape.counters(
            "tenant_requests",
            "Ended requests of the tenants that sent the most",
            tenants().flat_map(|(name, counts)| {
                let series = counts.requests.labelled().into_iter();
                series.map(move |(outcome, n)| ([("tenant", name), ("outcome", outcome)], n))
            }),
        )?;
        scrape.counters(
            "tenant_prompt_tokens",
            "Prompt tokens of the tenants that sent the most requests",
            tenants().flat_map(|(name, counts)| {
                let series = counts.prompt_tokens.labelled().into_iter();
                series.map(move |(source, n)| ([("tenant", name), ("source", source)], n))
            }),
        )
    }
}
