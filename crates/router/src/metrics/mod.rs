//! Counts a router's own requests, for Prometheus, the live page and other routers.

mod counts;
mod export;
mod misses;
mod resources;
mod tenants;
#[cfg(test)]
mod tests;
mod versions;
mod waits;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::PROMISED_WAIT;
use quillpath_core::model::ModelSpec;
use quillpath_core::{Tenant, Time};
use serde::{Deserialize, Serialize};

pub use counts::{Counts, Interval, Misses, ModelCounts, Requests, Tokens};
pub use misses::{Losses, NodeTag, Sighting};
pub use resources::{Capacity, Shares};
pub use tenants::{TenantTraffic, hastiest, notable};
pub use versions::Versions;
pub use waits::Quantiles;

use counts::slot;
use misses::{Explainer, Trace};
use quillpath_api::{Dispatched, Observer, Outcome, RefusalKind, Served, Start};
use tenants::{Accounts, MINUTE_SAMPLES, Records};

/// How often [`Metrics::sample`] is called.
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
pub const HISTORY_SAMPLES: usize = 120;
const RECENT_SAMPLES: usize = 10;
/// Served prompts that may wait for a sample. Any more are counted, but not by cause.
const MAX_TRACES: usize = 200_000;
/// Prompts of up to so many tokens are promised a first token within their tenant's limit.
const SMALL_PROMPT: usize = 45_000;
/// A client that leaves after so much more than its request's own work has timed out.
const LONG_WAIT_S: f32 = 2.0;
/// The pace that is assumed for an answer that an engine shows only at its end.
const UNSEEN_TOKENS_PER_S: f32 = 50.0;

pub struct Metrics {
    /// All that requests touch. What takes longer is left to the next sample.
    live: Mutex<Live>,
    sampling_mask: AtomicU32,
    /// Locked before `live`.
    past: Mutex<Past>,
    explainer: Mutex<Explainer>,
}

#[derive(Default)]
struct Live {
    in_flight: u64,
    /// Since the last sample.
    counts: Counts,
    traces: Vec<Trace>,
    tenants: Accounts,
    /// By model, as of the last sample.
    fleets: HashMap<String, Capacity>,
}

struct Past {
    sampled_at: Time,
    totals: Counts,
    /// Oldest first.
    samples: VecDeque<Counts>,
    tenants: Records,
}

impl Past {
    fn recent(&self) -> Counts {
        let mut recent = Counts::default();
        self.samples.iter().rev().take(RECENT_SAMPLES).for_each(|sample| recent.extend(sample));
        recent
    }
}

/// What a router has done lately.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub up_seconds: f32,
    pub in_flight: u64,
    /// Since the sample before, and in the last ten seconds.
    pub latest: Counts,
    pub recent: Counts,
    pub sightings: Vec<Sighting>,
    /// In the last minute, since a canary gets few requests.
    #[serde(default)]
    pub versions: Versions,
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
    pub fn new(now: Time) -> Arc<Self> {
        let (live, sampling_mask, explainer, totals, samples, tenants) = Default::default();
        let past = Mutex::new(Past { sampled_at: now, totals, samples, tenants });
        Arc::new(Self { live, sampling_mask, past, explainer })
    }

    /// Closes one interval of the history. It may take milliseconds.
    pub fn sample(&self, now: Time, fleets: &HashMap<String, Capacity>, losses: &Losses) -> Sample {
        // It only rises, since chunks that were not followed would seem never to have been seen.
        let workers = fleets.values().map(|fleet| fleet.workers).sum();
        self.sampling_mask.fetch_max(misses::sampling_mask(workers), Ordering::Relaxed);

        let (traces, mut explainer) =
            (std::mem::take(&mut self.live.lock().traces), self.explainer.lock());
        let (mut explained, mut evicted) = (Counts::default(), HashMap::<_, u64>::default());
        let one_in = u64::from(self.sampling_mask.load(Ordering::Relaxed)) + 1;
        for trace in &traces {
            *evicted.entry(trace.tenant.as_str()).or_default() +=
                one_in * explainer.explain(trace, losses);
            let breaks = &mut slot(&mut explained.models, &trace.model.name).breaks;
            *breaks.entry(trace.break_at).or_default() += u64::from(trace.computed);
        }
        for (model, misses) in explainer.report() {
            slot(&mut explained.models, model).computed_tokens = misses;
        }

        let mut past = self.past.lock();
        let seconds = (now - past.sampled_at).as_secs_f32().max(f32::EPSILON);
        let mut live = self.live.lock();
        live.fleets.clone_from(fleets);
        let activities =
            live.tenants.sample(seconds, |model| fleets.get(model).copied().unwrap_or_default());
        let (mut latest, in_flight) =
            (Counts { seconds, ..std::mem::take(&mut live.counts) }, live.in_flight);
        drop(live);
        past.tenants.extend(seconds, activities, &evicted);
        latest.join(&explained);
        past.sampled_at = now;
        past.totals.extend(&latest);
        past.samples.push_back(latest.clone());
        if past.samples.len() > HISTORY_SAMPLES {
            past.samples.pop_front();
        }
        let (up_seconds, recent) = (past.totals.seconds, past.recent());
        let mut versions = Versions::default();
        past.samples.iter().rev().take(MINUTE_SAMPLES).for_each(|it| versions.add(&it.versions));
        Sample { up_seconds, versions, in_flight, latest, recent, sightings: explainer.take_news() }
    }

    /// Notes the chunks that another router has had served.
    pub fn hear(&self, now: Time, sightings: &[Sighting]) {
        self.explainer.lock().hear(now, sightings);
    }

    /// A worker had computed so many tokens for a request whose client left before its answer began.
    pub fn abandoned(&self, tenant: &Tenant, model: &Arc<ModelSpec>, tokens: u32) {
        let (Live { counts, tenants, .. }, tokens) = (&mut *self.live.lock(), u64::from(tokens));
        slot(&mut counts.models, &model.name).abandoned_tokens += tokens;
        let tenant = tenants.of(tenant.as_str());
        tenant.totals.abandoned_tokens += tokens;
        tenant.of(model).tokens.computed += tokens;
    }

    /// Everything since the router started, and the requests in flight.
    fn totals(&self) -> (Counts, u64) {
        let past = self.past.lock();
        let (mut totals, live) = (past.totals.clone(), self.live.lock());
        totals.extend(&live.counts);
        (totals, live.in_flight)
    }

    pub fn traffic(&self, tenant_limit: usize) -> Traffic {
        let ((totals, in_flight), tenants) = (self.totals(), self.tenants());
        let past = self.past.lock();
        Traffic {
            in_flight,
            since_start: totals.interval(),
            recent: past.recent().interval(),
            history: past.samples.iter().map(Counts::interval).collect(),
            tenant_count: tenants.len(),
            busiest_tenants: notable(tenants, tenant_limit),
        }
    }

    pub fn tenants(&self) -> Vec<TenantTraffic> {
        let past = self.past.lock();
        let unsampled = self.live.lock().tenants.unsampled();
        past.tenants.all(unsampled)
    }
}

fn has_timed_out(job: &Dispatched, fleets: &HashMap<String, Capacity>) -> bool {
    let Some((waited, unseen)) = job.left_after.zip(job.unseen_tokens) else { return false };
    let fleet = fleets.get(&job.model.name).copied().unwrap_or_default();
    let own_s = fleet.compute_seconds(job.prompt.tokens) + unseen as f32 / UNSEEN_TOKENS_PER_S;
    let allowed = job.max_wait.saturating_sub(PROMISED_WAIT);
    waited.saturating_sub(allowed).as_secs_f32() >= own_s + LONG_WAIT_S
}

impl Live {
    /// The request is no longer open at this router.
    fn close(&mut self, job: Option<&Dispatched>) {
        self.in_flight -= 1;
        if let Some(job) = job {
            let used = self.tenants.of(job.tenant.as_str()).of(&job.model);
            used.open_requests -= 1;
            used.open_tokens -= job.prompt.tokens as u64;
        }
    }
}

impl Observer for Metrics {
    fn received(&self) {
        self.live.lock().in_flight += 1;
    }

    fn sent(&self, job: &Dispatched) {
        let mut live = self.live.lock();
        let used = live.tenants.of(job.tenant.as_str()).of(&job.model);
        used.open_requests += 1;
        used.open_tokens += job.prompt.tokens as u64;
    }

    fn began(&self, job: &Dispatched, start: &Start) {
        let Live { counts, tenants, .. } = &mut *self.live.lock();
        let tenant = tenants.of(job.tenant.as_str());
        tenant.of(&job.model).tokens += start.sources.into();
        let wait = start.at - job.arrived;
        if job.shows_first_token {
            counts.first_token.count(wait.as_secs_f64());
            counts.versions.of(job).first_token.count(wait.as_secs_f64());
            counts.late += u64::from(job.prompt.tokens <= SMALL_PROMPT && wait > job.max_wait);
            let slowest = &mut tenant.totals.slowest_first_token_seconds;
            *slowest = slowest.max(wait.as_secs_f32());
        } else if job.unseen_tokens.is_some() {
            counts.versions.of(job).unstreamed.count(wait.as_secs_f64());
        }
    }

    fn served(&self, served: &Served<'_>) {
        let trace = Trace::new(served, self.sampling_mask.load(Ordering::Relaxed));
        let (job, tokens) = (served.job, served.sources.into());
        let mut live = self.live.lock();
        slot(&mut live.counts.models, &job.model.name).prompt_tokens += tokens;
        live.tenants.of(job.tenant.as_str()).totals.prompt_tokens += tokens;
        live.counts.versions.of(job).prompt_tokens += tokens;
        if live.traces.len() < MAX_TRACES {
            live.traces.push(trace);
        }
    }

    fn refused(&self, kind: RefusalKind) {
        *slot(&mut self.live.lock().counts.refusals, kind.name()) += 1;
    }

    fn referred(&self, job: Option<&Dispatched>) {
        self.live.lock().close(job);
    }

    fn ended(
        &self,
        tenant: Option<&Tenant>,
        job: Option<&Dispatched>,
        outcome: Outcome,
        output: u32,
    ) {
        let live = &mut *self.live.lock();
        live.close(job);
        let Live { counts, tenants, fleets, .. } = live;
        counts.requests.count(outcome);
        counts.output_tokens += u64::from(output);
        let Some(tenant) = job.map(|job| &job.tenant).or(tenant) else { return };
        let tenant = tenants.of(tenant.as_str());
        tenant.totals.requests.count(outcome);
        if let Some(job) = job {
            let version = counts.versions.of(job);
            let abandoned = u64::from(job.left_after.and(job.unseen_tokens).is_some());
            version.requests.count(outcome);
            version.abandoned += abandoned;
            if let Some(time) =
                job.streamed_for.filter(|_| output > 1 && outcome != Outcome::Failed)
            {
                version.between_tokens.count(time.as_secs_f64() / f64::from(output - 1));
            }
            let model = slot(&mut counts.models, &job.model.name);
            model.requests.count(outcome);
            model.timed_out += u64::from(has_timed_out(job, fleets));
            model.abandoned += abandoned;
        }
    }
}
