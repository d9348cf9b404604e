//! Counts a router's requests, for Prometheus and for the live page.

mod counts;
mod export;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::wire::TokenSources;
use quillpath_core::{Tenant, Time};
use serde::{Deserialize, Serialize};

pub use counts::{Interval, Quantiles, Requests, Tokens};

use super::api::{Observer, Outcome, RefusalKind};
use crate::clock;
use counts::Totals;

/// How often [`Metrics::sample`] is called.
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const HISTORY_SAMPLES: usize = 120;
const RECENT_SAMPLES: usize = 10;
/// Without a tenants file any key makes a tenant. Those past this count only towards the totals.
const MAX_TENANTS: usize = 4096;
/// A full table makes room by forgetting tenants that have fallen below this rate.
const IDLE_REQUESTS_PER_SECOND: f32 = 0.001;

pub struct Metrics {
    started: Time,
    counts: Mutex<Counts>,
    /// The totals at each sample, oldest first. Never empty.
    samples: Mutex<VecDeque<(Time, Totals)>>,
}

#[derive(Default)]
struct Counts {
    totals: Totals,
    refusals: [u64; RefusalKind::ALL.len()],
    /// By name, since a name's generations would otherwise export the same series twice.
    tenants: HashMap<String, TenantCounts>,
}

/// One tenant's requests since the router started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TenantCounts {
    /// Averaged over about the last ten seconds.
    pub requests_per_second: f32,
    pub requests: Requests,
    pub prompt_tokens: Tokens,
    pub slowest_first_token_seconds: f32,
    #[serde(skip)]
    sampled_requests: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TenantTraffic {
    pub name: String,
    #[serde(flatten)]
    pub counts: TenantCounts,
}

/// The requests that one router has served.
#[derive(Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub in_flight: u64,
    pub since_start: Interval,
    /// The last ten seconds.
    pub recent: Interval,
    /// Each second of the last two minutes, oldest first.
    pub history: Vec<Interval>,
    pub tenant_count: usize,
    pub busiest_tenants: Vec<TenantTraffic>,
}

impl Metrics {
    pub fn new() -> Arc<Self> {
        let started = clock::now();
        let samples = Mutex::new([(started, Totals::default())].into());
        Arc::new(Self { started, counts: Mutex::default(), samples })
    }

    /// Closes one interval of the history.
    pub fn sample(&self, now: Time) {
        let mut samples = self.samples.lock();
        let seconds = (now - samples[samples.len() - 1].0).as_secs_f32().max(f32::EPSILON);
        let mut counts = self.counts.lock();
        let kept = (-seconds / RECENT_SAMPLES as f32).exp();
        let is_full = counts.tenants.len() >= MAX_TENANTS;
        counts.tenants.retain(|_, tenant| {
            let total = tenant.requests.total();
            let rate = (total - tenant.sampled_requests) as f32 / seconds;
            tenant.sampled_requests = total;
            tenant.requests_per_second = kept * tenant.requests_per_second + (1.0 - kept) * rate;
            !is_full || tenant.requests_per_second >= IDLE_REQUESTS_PER_SECOND
        });
        samples.push_back((now, counts.totals));
        if samples.len() > HISTORY_SAMPLES + 1 {
            samples.pop_front();
        }
    }

    pub fn traffic(&self, now: Time, tenant_limit: usize) -> Traffic {
        let totals = self.counts.lock().totals;
        let mut tenants = self.tenants();
        let tenant_count = tenants.len();
        tenants
            .sort_by(|a, b| b.counts.requests_per_second.total_cmp(&a.counts.requests_per_second));
        tenants.truncate(tenant_limit);

        let samples = Vec::from(self.samples.lock().clone());
        let between = |(from, before): &(Time, Totals), (to, after): &(Time, Totals)| {
            after.since(before, (*to - *from).as_secs_f32())
        };
        let last = samples.len() - 1;
        Traffic {
            in_flight: totals.in_flight(),
            since_start: between(&(self.started, Totals::default()), &(now, totals)),
            recent: between(&samples[last.saturating_sub(RECENT_SAMPLES)], &samples[last]),
            history: samples.windows(2).map(|pair| between(&pair[0], &pair[1])).collect(),
            tenant_count,
            busiest_tenants: tenants,
        }
    }

    fn tenants(&self) -> Vec<TenantTraffic> {
        let counts = self.counts.lock();
        let tenants = counts.tenants.iter();
        tenants.map(|(name, &counts)| TenantTraffic { name: name.clone(), counts }).collect()
    }
}

impl Counts {
    fn tenant(&mut self, tenant: &Tenant) -> Option<&mut TenantCounts> {
        let name = tenant.as_str();
        if self.tenants.len() < MAX_TENANTS && !self.tenants.contains_key(name) {
            self.tenants.insert(name.to_owned(), TenantCounts::default());
        }
        self.tenants.get_mut(name)
    }
}

impl Observer for Metrics {
    fn received(&self) {
        self.counts.lock().totals.received += 1;
    }

    fn began(&self, tenant: &Tenant, wait: Duration, sources: TokenSources) {
        let mut counts = self.counts.lock();
        counts.totals.first_token.add(wait.as_secs_f64());
        counts.totals.prompt_tokens.add(sources);
        if let Some(tenant) = counts.tenant(tenant) {
            tenant.prompt_tokens.add(sources);
            tenant.slowest_first_token_seconds =
                tenant.slowest_first_token_seconds.max(wait.as_secs_f32());
        }
    }

    fn refused(&self, kind: RefusalKind) {
        self.counts.lock().refusals[kind as usize] += 1;
    }

    fn ended(&self, tenant: Option<&Tenant>, outcome: Outcome, output_tokens: u32) {
        let mut counts = self.counts.lock();
        counts.totals.requests.add(outcome);
        counts.totals.output_tokens += u64::from(output_tokens);
        if let Some(tenant) = tenant.and_then(|tenant| counts.tenant(tenant)) {
            tenant.requests.add(outcome);
        }
    }
}
