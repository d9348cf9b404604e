//! A run's figures, for people and as JSON.

mod html;
mod run;
#[cfg(test)]
mod tests;
mod text;

use std::collections::BTreeMap;

use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use serde::Serialize;

pub use self::run::{FastTiers, Run, Setup, Step};
pub use self::text::{printable, step_line};
use crate::Fleet;
use crate::args::Shard;
use crate::measure::{CachedTurns, Outcome, Quantiles, Record, Summary};
use crate::sender::ABANDONED;

/// A timeline has one point a second, unless that would be more than this many.
const MOST_MOMENTS: u64 = 600;
/// Sessions take minutes to fill the caches, so only a step this long counts for them.
const SESSIONS_RUN_S: f64 = 300.0;

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub setup: Setup,
    pub fast_tiers: FastTiers,
    /// The highest rate that was sustained, and the position of its step.
    pub sustained_rate: Option<f64>,
    pub sustained_step: Option<usize>,
    /// The most sessions a worker that were sustained.
    pub sustained_sessions: Option<u32>,
    /// These three include the requests that were not timed.
    pub checked: u64,
    pub wrong: u64,
    pub failures: BTreeMap<String, u64>,
    pub warnings: Vec<String>,
    pub steps: Vec<StepReport>,
}

#[derive(Serialize)]
pub struct StepReport {
    pub base_rate: f64,
    /// For each worker.
    pub sessions: Option<u32>,
    #[serde(flatten)]
    pub summary: Summary,
    /// The generator's own, which is part of every wait.
    pub lateness: Quantiles,
    pub resends: u64,
    /// The share of requests that went elsewhere because of a router's weight.
    pub passed_on_share: f64,
    /// Every 429 or 503, even if a retry was then answered, and how long they took to come.
    pub refusals: usize,
    pub refusal_time: Quantiles,
    /// The turns of conversations that had been given up.
    pub not_sent: u64,
    /// Unlike the summary's, these leave out the requests that got no answer.
    pub answered_waits: Option<Waits>,
    pub timeline: Vec<Moment>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Waits {
    pub first_token: Quantiles,
    pub extra_wait: Quantiles,
}

impl Waits {
    fn of_answered<'a>(records: impl Iterator<Item = &'a Record>, fleet: &Fleet) -> Option<Self> {
        let answered: Vec<_> = records.filter(|record| record.first_token().is_finite()).collect();
        (!answered.is_empty()).then(|| Self {
            first_token: Quantiles::of(answered.iter().map(|record| record.first_token())),
            extra_wait: Quantiles::of(answered.iter().map(|record| record.extra_wait(fleet))),
        })
    }
}

/// The requests that were scheduled from `second` until the next moment.
#[derive(Serialize)]
pub struct Moment {
    pub second: u64,
    pub requests: usize,
    pub unanswered: usize,
    /// Those of the unanswered that got a 429 or 503.
    pub refused: usize,
    pub answered_waits: Option<Waits>,
    /// Their never-seen tokens, as a share of the fleet's compute pace.
    pub compute_share: f64,
    /// The same for those that were answered.
    pub answered_compute_share: f64,
    pub cached_turns: CachedTurns,
    pub first_token: Quantiles,
    pub extra_wait: Quantiles,
}

impl Report {
    pub fn of(mut run: Run) -> Self {
        let fleet = run.setup.fleet;
        let mut steps: Vec<_> = run.steps.par_iter().map(|it| StepReport::of(it, &fleet)).collect();
        let Shard { index, count } = run.shard;
        let replayed = |step: &StepReport| {
            let Summary { tokens, answered, .. } = step.summary;
            answered >= 100 && tokens.is_some_and(|tokens| tokens.computed_per_never_seen < 0.9)
        };
        let mut warnings = Vec::new();
        match run.fast_tiers {
            FastTiers::NotFull => {
                warnings.push("some fast tier was not full at the start".to_owned())
            }
            FastTiers::Unverified if run.setup.real_engines.is_some() => warnings
                .push("the engines were not seen to evict, so no rate is called sustained".into()),
            FastTiers::Unverified => warnings.push(
                "the fast tiers were not seen to be full; --cluster lets the workers be asked"
                    .into(),
            ),
            FastTiers::Full | FastTiers::ColdStart => {}
        }
        if count > 1 {
            warnings.push(format!("this is only shard {index}/{count}; --merge gives the whole"));
        } else if steps.iter().any(replayed) {
            warnings.push("the caches had seen these requests before; use another --seed".into());
        }
        if run.generators > 1 && run.steps.iter().any(|step| step.start_at.is_none()) {
            warnings
                .push("the shards had no common --start-at, so may not have run together".into());
        }
        if let Some(count) = run.failures.remove(ABANDONED) {
            warnings.push(format!("an interruption left {count} open requests out of the figures"));
        }
        if run.setup.retries {
            warnings
                .push("with --retry, turns wait for each other, so no rate is sustained".into());
        }
        if run.wrong > 0 {
            warnings.push(format!("{} answers were wrong", run.wrong));
        }
        for step in &mut steps {
            // Each warning so far means that the run is no fair measurement.
            step.summary.sustained &= warnings.is_empty();
            step.summary.sustained &=
                step.sessions.is_none() || step.summary.offer.seconds >= SESSIONS_RUN_S;
        }
        if steps.iter().any(|step| step.lateness.p99 > 0.05) {
            warnings
                .push("the generator was over 50 ms late at p99, which counts as waiting".into());
        }
        if run.was_interrupted {
            warnings.push(
                "the run was interrupted, so its last step may be short and later ones missing"
                    .into(),
            );
        }
        let best = (steps.iter().map(|step| &step.summary).enumerate())
            .filter(|(_, summary)| summary.sustained)
            .max_by(|(_, a), (_, b)| a.offer.rate.total_cmp(&b.offer.rate));
        if best.is_some_and(|(_, summary)| summary.share_of_ceiling > 1.0) {
            warnings.push("the rate is above the ceiling; are --workers and --speed right?".into());
        }
        Self {
            setup: run.setup,
            fast_tiers: run.fast_tiers,
            sustained_rate: best.map(|(_, summary)| summary.offer.rate),
            sustained_step: best.map(|(index, _)| index),
            sustained_sessions: steps
                .iter()
                .filter(|it| it.summary.sustained)
                .filter_map(|it| it.sessions)
                .max(),
            checked: run.checked,
            wrong: run.wrong,
            failures: run.failures,
            warnings,
            steps,
        }
    }

    /// The step of the sustained rate, or else the last.
    pub fn main_step(&self) -> Option<&StepReport> {
        self.sustained_step.map_or(self.steps.last(), |index| self.steps.get(index))
    }
}

impl StepReport {
    fn of(step: &Step, fleet: &Fleet) -> Self {
        let width = step.duration.as_secs().div_ceil(MOST_MOMENTS).max(1);
        let mut moments = BTreeMap::<u64, Vec<&Record>>::new();
        for record in &step.records {
            moments.entry(record.at.as_secs() / width * width).or_default().push(record);
        }
        let fleet_tokens = f64::from(fleet.workers) * fleet.compute_pace() * width as f64;
        let share = |record: &&Record| f64::from(record.demand.never_seen) / fleet_tokens;
        let moment = |(second, records): (u64, Vec<&Record>)| Moment {
            second,
            requests: records.len(),
            unanswered: (records.iter())
                .filter(|record| !matches!(record.outcome, Outcome::Answered { .. }))
                .count(),
            refused: records.iter().filter(|it| matches!(it.outcome, Outcome::Refused)).count(),
            answered_waits: Waits::of_answered(records.iter().copied(), fleet),
            compute_share: records.iter().map(share).sum(),
            answered_compute_share: (records.iter().filter(|it| it.first_token().is_finite()))
                .map(share)
                .sum(),
            cached_turns: CachedTurns::among(records.iter().copied(), fleet),
            first_token: Quantiles::of(records.iter().map(|record| record.first_token())),
            extra_wait: Quantiles::of(records.iter().map(|record| record.extra_wait(fleet))),
        };
        Self {
            base_rate: step.base_rate,
            sessions: step.sessions,
            summary: step.summary(fleet),
            lateness: Quantiles::of(step.lateness.iter().map(|&seconds| seconds.into())),
            resends: step.resends,
            passed_on_share: step.passed_on as f64 / step.records.len().max(1) as f64,
            refusals: step.refusals.len(),
            refusal_time: Quantiles::of(step.refusals.iter().map(|&seconds| seconds.into())),
            not_sent: step.not_sent,
            answered_waits: Waits::of_answered(step.records.iter(), fleet),
            timeline: moments.into_iter().map(moment).collect(),
        }
    }
}
