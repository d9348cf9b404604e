//! The request counts as Prometheus metrics.

use std::fmt;

use super::{Metrics, notable};
use quillpath_api::RefusalKind;
use quillpath_node::admin::Scrape;

/// Only the heaviest tenants, and a third as many of those that are refused, get series.
const LABELLED_TENANTS: usize = 75;

impl Metrics {
    pub fn export(&self, scrape: &mut Scrape) -> fmt::Result {
        let (totals, in_flight) = self.totals();
        scrape.counters(
            "requests",
            "Completion and chat requests that have ended",
            totals.requests.labelled().map(|(outcome, count)| ([("outcome", outcome)], count)),
        )?;
        let refusals = |cause| totals.refusals.get(cause).copied().unwrap_or(0);
        scrape.counters(
            "refusals",
            "Requests turned away with a 429 or 503",
            RefusalKind::ALL.map(|kind| ([("cause", kind.name())], refusals(kind.name()))),
        )?;
        scrape.gauge("requests_in_flight", "Requests yet to end", in_flight as f64)?;
        scrape.counters(
            "prompt_tokens",
            "Prompt tokens, by where the worker got them",
            totals.interval().prompt_tokens.labelled().map(|(source, n)| ([("source", source)], n)),
        )?;
        let models = || totals.models.iter().map(|(name, counts)| (name.as_str(), counts));
        scrape.counters(
            "cached_tokens",
            "Prompt tokens that came from a cache in any tier",
            models().map(|(name, counts)| {
                ([("model", name)], counts.prompt_tokens.total() - counts.prompt_tokens.computed)
            }),
        )?;
        scrape.counters(
            "computed_tokens",
            "Prompt tokens that were computed, by why no cache gave them",
            models().flat_map(|(name, counts)| {
                let series = counts.computed_tokens.labelled();
                series.map(move |(cause, n)| ([("model", name), ("cause", cause)], n))
            }),
        )?;
        scrape.counters(
            "abandoned_tokens",
            "Prompt tokens that were computed for clients that left before a first token",
            models().map(|(name, counts)| ([("model", name)], counts.abandoned_tokens)),
        )?;
        scrape.counter("output_tokens", "Tokens sent to clients", totals.output_tokens)?;
        scrape.histogram(
            "time_to_first_token_seconds",
            "From a request's last byte to its first token. Engines' unstreamed answers are left out",
            totals.first_token.seconds,
            &totals.first_token.buckets(),
        )?;
        scrape.counter(
            "late_first_tokens",
            "Prompts of up to 45,000 tokens whose first token took over 10 s",
            totals.late,
        )?;
        totals.versions.export(scrape)?;

        let tenants = notable(self.tenants(), LABELLED_TENANTS);
        let tenants = || tenants.iter().map(|tenant| (tenant.name.as_str(), tenant));
        scrape.counters(
            "tenant_requests",
            "Ended requests of the heaviest tenants",
            tenants().flat_map(|(name, tenant)| {
                let series = tenant.requests.labelled();
                series.map(move |(outcome, n)| ([("tenant", name), ("outcome", outcome)], n))
            }),
        )?;
        scrape.counters(
            "tenant_prompt_tokens",
            "Prompt tokens of the heaviest tenants",
            tenants().flat_map(|(name, tenant)| {
                let series = tenant.prompt_tokens.labelled();
                series.map(move |(source, n)| ([("tenant", name), ("source", source)], n))
            }),
        )?;
        scrape.counters(
            "tenant_abandoned_tokens",
            "Abandoned tokens of the heaviest tenants",
            tenants().map(|(name, tenant)| ([("tenant", name)], tenant.abandoned_tokens)),
        )?;
        scrape.gauges(
            "tenant_fleet_ratio",
            "The share of the fleet that a tenant has used through this router in the last minute",
            tenants().flat_map(|(name, tenant)| {
                let series = tenant.share_last_minute.labelled().into_iter();
                let series = series.filter(|(of, _)| *of != "decoding");
                series.map(move |(of, n)| ([("tenant", name), ("resource", of)], f64::from(n)))
            }),
        )
    }
}
