//! One step's figures, and the conditions of a sustained rate.

use std::collections::BTreeMap;
use std::time::Duration;

use quillpath_core::{MAX_PROMPT_TOKENS, Tenant};
use serde::Serialize;

use super::{Ages, Offer, Outcome, Record};
use crate::Fleet;

/// A rate counts as sustained only if it was held this long.
pub const MINIMUM_RUN: Duration = Duration::from_secs(60);
/// The limits on extra wait at p90 and p99, in seconds, and on refusals, in percent.
const P90_LIMIT: f64 = 0.5;
const P99_LIMIT: f64 = 3.0;
const REFUSED_LIMIT: f64 = 0.1;
/// The limit on a token's age at p99, in seconds.
pub(super) const AGE_LIMIT: f64 = 0.25;
/// A request with more never-seen tokens than this is cold.
const COLD_TOKENS: u32 = 4_000;
/// Waits are reported apart for prompts of up to so many tokens.
const PROMPT_SIZES: [u32; 6] = [32_768, 65_536, 98_304, 131_072, 163_840, MAX_PROMPT_TOKENS as u32];
/// Fewer requests than this say little about a tenant's p99.
const ENOUGH_FOR_P99: usize = 100;

/// In seconds, by nearest rank. An endless wait is infinite, which JSON writes as `null`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Quantiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Quantiles {
    pub fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<f64> = values.collect();
        values.sort_unstable_by(f64::total_cmp);
        let at = |percent: usize| {
            let rank = (values.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |index| values[index])
        };
        Self { p50: at(50), p90: at(90), p99: at(99), max: at(100) }
    }
}

/// Mean tokens of an answered request, by where its worker got them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct MeanSources {
    pub fast: f64,
    pub peer: f64,
    pub store: f64,
    pub computed: f64,
    /// Computed tokens over the never-seen tokens of the same requests.
    pub computed_per_never_seen: f64,
    /// The share of prompt tokens that came from any cache.
    pub hit_rate: f64,
    /// The share of cached tokens that came from the serving worker's own memory.
    pub own_memory_share: f64,
}

impl MeanSources {
    fn of<'a>(records: impl Iterator<Item = &'a Record>) -> Option<Self> {
        let (mut count, mut totals) = (0.0, [0.0; 5]);
        for record in records {
            if let Outcome::Answered { sources: Some(s), .. } = record.outcome {
                count += 1.0;
                let tokens = [s.fast, s.peer, s.store, s.computed, record.demand.never_seen];
                totals.iter_mut().zip(tokens).for_each(|(total, n)| *total += f64::from(n));
            }
        }
        let [fast, peer, store, computed, never_seen] = totals.map(|total| total / count);
        let cached = fast + peer + store;
        (count > 0.0).then_some(Self {
            fast,
            peer,
            store,
            computed,
            computed_per_never_seen: computed / never_seen,
            hit_rate: cached / (cached + computed),
            own_memory_share: fast / cached,
        })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct TenantFigures {
    pub tenant: Tenant,
    pub requests: usize,
    pub refused: usize,
    pub first_token_p99: f64,
    pub extra_wait_p99: f64,
}

/// The requests whose prompts are longer than the class before allows.
#[derive(Clone, Debug, Serialize)]
pub struct SizeClass {
    pub up_to_tokens: u32,
    pub requests: usize,
    pub extra_wait: Quantiles,
    pub late_share: f64,
}

/// The requests that are not cold.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CachedTurns {
    pub requests: usize,
    pub refused: usize,
    pub extra_wait: Quantiles,
}

impl CachedTurns {
    pub fn among<'a>(records: impl Iterator<Item = &'a Record> + Clone, fleet: &Fleet) -> Self {
        let cached = records.filter(|record| record.demand.never_seen <= COLD_TOKENS);
        Self {
            requests: cached.clone().count(),
            refused: refused(cached.clone()).count(),
            extra_wait: extra_wait(cached, fleet),
        }
    }
}

/// Every tenant but the one that offered the most never-seen tokens.
#[derive(Clone, Debug, Serialize)]
pub struct Bystanders {
    pub all_but: Tenant,
    pub refused: usize,
    pub hit_rate: Option<f64>,
    pub extra_wait: Quantiles,
}

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    #[serde(flatten)]
    pub offer: Offer,
    pub share_of_ceiling: f64,
    /// Whether every condition held, for long enough.
    pub sustained: bool,
    /// The conditions that did not hold, apart from the run's length.
    pub breaches: Vec<String>,
    pub answered: usize,
    pub refused: usize,
    pub failed: usize,
    pub wrong: usize,
    pub first_token: Quantiles,
    pub extra_wait: Quantiles,
    /// The share of requests whose extra wait is over the limit for p90.
    pub late_share: f64,
    pub by_prompt_size: Vec<SizeClass>,
    pub cold_requests: usize,
    pub cold_extra_wait: Quantiles,
    pub cached_turns: CachedTurns,
    /// Absent unless answers were paced and streamed.
    pub token_age: Option<Quantiles>,
    /// Shares of the never-seen tokens offered.
    pub refused_token_share: f64,
    pub computed_within_run: f64,
    pub tokens: Option<MeanSources>,
    /// By p99 time to first token, among tenants with 100 requests if there are any.
    pub worst_tenant: Option<TenantFigures>,
    pub bystanders: Option<Bystanders>,
}

impl Summary {
    pub fn of(records: &[Record], duration: Duration, fleet: &Fleet) -> Self {
        Self::with_ages(records, &Ages::default(), duration, fleet)
    }

    pub fn with_ages(records: &[Record], ages: &Ages, duration: Duration, fleet: &Fleet) -> Self {
        let offer = Offer::of(records.iter().map(|r| (r.at, r.demand)), duration, fleet);
        let count = |is: fn(&Outcome) -> bool| records.iter().filter(|r| is(&r.outcome)).count();
        let cold = || records.iter().filter(|r| r.demand.never_seen > COLD_TOKENS);
        let offered = never_seen(records.iter()).max(1) as f64;
        let left_over: f64 = (records.iter())
            .map(|r| f64::from(r.demand.never_seen) - r.computed_by(duration, fleet))
            .sum();
        let mut tenants = BTreeMap::<&Tenant, Vec<&Record>>::new();
        for record in records {
            tenants.entry(&record.tenant).or_default().push(record);
        }
        let mut summary = Self {
            share_of_ceiling: offer.share_of_ceiling(),
            offer,
            sustained: false,
            breaches: Vec::new(),
            answered: count(|outcome| matches!(outcome, Outcome::Answered { .. })),
            refused: refused(records.iter()).count(),
            failed: count(|outcome| matches!(outcome, Outcome::Failed)),
            wrong: count(|outcome| matches!(outcome, Outcome::Wrong)),
            first_token: Quantiles::of(records.iter().map(Record::first_token)),
            extra_wait: extra_wait(records.iter(), fleet),
            late_share: late_share(records.iter(), fleet),
            by_prompt_size: by_prompt_size(records, fleet),
            cold_requests: cold().count(),
            cold_extra_wait: extra_wait(cold(), fleet),
            cached_turns: CachedTurns::among(records.iter(), fleet),
            token_age: ages.quantiles(),
            refused_token_share: never_seen(refused(records.iter())) as f64 / offered,
            computed_within_run: 1.0 - left_over / offered,
            tokens: MeanSources::of(records.iter()),
            worst_tenant: worst_tenant(&tenants, fleet),
            bystanders: bystanders(&tenants, fleet),
        };
        summary.breaches = summary.breaches_with(0.02);
        summary.sustained =
            summary.breaches.is_empty() && duration >= MINIMUM_RUN && !records.is_empty();
        summary
    }

    /// Whether a short step suggests that a full run would hold. Work in progress at the end is a
    /// larger share of a short step, so it may leave as many tokens as a full run may.
    pub fn is_promising(&self) -> bool {
        let shortness = (MINIMUM_RUN.as_secs_f64() / self.offer.seconds).max(1.0);
        self.breaches_with(0.02 * shortness).is_empty()
    }

    fn breaches_with(&self, left_over_limit: f64) -> Vec<String> {
        let refused_share = self.refused as f64 / self.offer.requests.max(1) as f64;
        let left_over = 1.0 - self.computed_within_run;
        [
            ("extra wait at p90", self.extra_wait.p90, P90_LIMIT, " s"),
            ("extra wait at p99", self.extra_wait.p99, P99_LIMIT, " s"),
            ("cold requests' extra wait at p90", self.cold_extra_wait.p90, P99_LIMIT, " s"),
            ("refused requests", 100.0 * refused_share, REFUSED_LIMIT, "%"),
            ("refused never-seen tokens", 100.0 * self.refused_token_share, 1.0, "%"),
            ("never-seen tokens left over", 100.0 * left_over, 100.0 * left_over_limit, "%"),
            ("a token's age at p99", self.token_age.unwrap_or_default().p99, AGE_LIMIT, " s"),
            ("failed requests", self.failed as f64, 0.0, ""),
            ("wrong answers", self.wrong as f64, 0.0, ""),
        ]
        .into_iter()
        .filter(|(_, value, limit, _)| value > limit)
        .map(|(name, value, limit, unit)| match unit {
            "" => format!("{name}: {value}"),
            _ if value.is_infinite() => format!("{name}: endless (limit {limit}{unit})"),
            _ => format!("{name}: {value:.2}{unit} (limit {limit}{unit})"),
        })
        .collect()
    }
}

/// The seconds from a fault until the requests of every later second keep the limits on extra wait
/// and refusals. `records` are in order of time.
pub fn recovery_s(records: &[Record], fault: Duration, fleet: &Fleet) -> u64 {
    let later = &records[records.partition_point(|record| record.at < fault)..];
    let second = |record: &Record| (record.at - fault).as_secs();
    let is_bad = |records: &&[Record]| {
        let Quantiles { p90, p99, .. } = extra_wait(records.iter(), fleet);
        let unanswered = records.iter().filter(|r| r.first_token().is_infinite()).count();
        let percent = 100.0 * unanswered as f64 / records.len() as f64;
        p90 > P90_LIMIT || p99 > P99_LIMIT || percent > REFUSED_LIMIT
    };
    let last_bad = later.chunk_by(|a, b| second(a) == second(b)).rfind(is_bad);
    last_bad.map_or(0, |records| second(&records[0]) + 1)
}

fn never_seen<'a>(records: impl Iterator<Item = &'a Record>) -> u64 {
    records.map(|record| u64::from(record.demand.never_seen)).sum()
}

fn refused<'a>(records: impl Iterator<Item = &'a Record>) -> impl Iterator<Item = &'a Record> {
    records.filter(|record| matches!(record.outcome, Outcome::Refused))
}

fn extra_wait<'a>(records: impl Iterator<Item = &'a Record>, fleet: &Fleet) -> Quantiles {
    Quantiles::of(records.map(|record| record.extra_wait(fleet)))
}

fn late_share<'a>(records: impl Iterator<Item = &'a Record> + Clone, fleet: &Fleet) -> f64 {
    let late = records.clone().filter(|record| record.extra_wait(fleet) > P90_LIMIT);
    late.count() as f64 / records.count().max(1) as f64
}

fn by_prompt_size(records: &[Record], fleet: &Fleet) -> Vec<SizeClass> {
    let class = |(above, up_to_tokens): (u32, u32)| {
        let sizes = above + 1..=up_to_tokens;
        let within = || records.iter().filter(|it| sizes.contains(&it.demand.prompt_tokens));
        SizeClass {
            up_to_tokens,
            requests: within().count(),
            extra_wait: extra_wait(within(), fleet),
            late_share: late_share(within(), fleet),
        }
    };
    let classes = [0].into_iter().chain(PROMPT_SIZES).zip(PROMPT_SIZES).map(class);
    classes.filter(|class| class.requests > 0).collect()
}

fn worst_tenant(tenants: &BTreeMap<&Tenant, Vec<&Record>>, fleet: &Fleet) -> Option<TenantFigures> {
    let figures = tenants.iter().map(|(&tenant, records)| TenantFigures {
        tenant: tenant.clone(),
        requests: records.len(),
        refused: refused(records.iter().copied()).count(),
        first_token_p99: Quantiles::of(records.iter().map(|r| r.first_token())).p99,
        extra_wait_p99: extra_wait(records.iter().copied(), fleet).p99,
    });
    figures.max_by(|a, b| {
        let has_enough = |figures: &TenantFigures| figures.requests >= ENOUGH_FOR_P99;
        has_enough(a).cmp(&has_enough(b)).then(a.first_token_p99.total_cmp(&b.first_token_p99))
    })
}

fn bystanders(tenants: &BTreeMap<&Tenant, Vec<&Record>>, fleet: &Fleet) -> Option<Bystanders> {
    let (&greediest, _) = tenants.iter().max_by_key(|(_, r)| never_seen(r.iter().copied()))?;
    let others = || {
        let others = tenants.iter().filter(|(tenant, _)| **tenant != greediest);
        others.flat_map(|(_, records)| records.iter().copied())
    };
    (tenants.len() > 1).then(|| Bystanders {
        all_but: greediest.clone(),
        refused: refused(others()).count(),
        hit_rate: MeanSources::of(others()).map(|sources| sources.hit_rate),
        extra_wait: extra_wait(others(), fleet),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::Demand;

    const FLEET: Fleet = Fleet { workers: 2, blocks_per_worker: 1_000, speed: 1.0 };

    fn record(at: f64, never_seen: u32, extra_wait: f64) -> Record {
        let first_token = Duration::from_secs_f64(f64::from(never_seen) / 15_000.0 + extra_wait);
        Record {
            at: Duration::from_secs_f64(at),
            tenant: Tenant::new("a"),
            demand: Demand { prompt_tokens: 40_000, never_seen, ..Demand::default() },
            outcome: Outcome::Answered { first_token, sources: None },
        }
    }

    /// A good minute of 2,000 requests and 600,000 never-seen tokens, and then `more`.
    fn minute_with(more: impl IntoIterator<Item = Record>) -> Summary {
        let good = (0..2_000).map(|i| record(f64::from(i) * 0.029, 300, 0.01));
        Summary::of(&good.chain(more).collect::<Vec<_>>(), MINIMUM_RUN, &FLEET)
    }

    #[test]
    fn a_good_minute_is_sustained_and_a_shorter_run_is_not() {
        let summary = minute_with([]);
        assert!(summary.sustained);
        assert_eq!(summary.offer.ceiling, 100.0);
        assert!(!Summary::of(&[record(0.0, 1, 0.0)], MINIMUM_RUN / 2, &FLEET).sustained);
    }

    #[test]
    fn each_condition_fails_a_run_on_its_own() {
        let ended = |outcome, never_seen| Record { outcome, ..record(1.0, never_seen, 0.0) };
        let cases = [
            ("extra wait at p90", vec![record(1.0, 10, 0.6); 230]),
            ("extra wait at p99", vec![record(1.0, 10, 3.1); 21]),
            ("cold requests", vec![record(1.0, 4_001, 3.1)]),
            ("refused requests", vec![ended(Outcome::Refused, 10); 3]),
            ("refused never-seen", vec![ended(Outcome::Refused, 3_500); 2]),
            ("never-seen tokens left over", vec![record(59.5, 30_000, 0.0)]),
            ("failed", vec![ended(Outcome::Failed, 10)]),
            ("wrong", vec![ended(Outcome::Wrong, 10)]),
        ];
        for (breach, records) in cases {
            let summary = minute_with(records);
            assert!(!summary.sustained);
            assert!(
                matches!(&summary.breaches[..], [only] if only.starts_with(breach)),
                "{breach}"
            );
        }
    }

    #[test]
    fn recovery_lasts_until_the_end_of_the_last_bad_second() {
        let records = [(9.0, 4.0), (10.5, 0.6), (11.5, 0.1), (12.5, 0.6), (13.5, 0.1)];
        let records = records.map(|(at, wait)| record(at, 10, wait));
        assert_eq!(recovery_s(&records, Duration::from_secs(10), &FLEET), 3);
        assert_eq!(recovery_s(&records, Duration::from_secs(13), &FLEET), 0);
    }

    #[test]
    fn a_request_that_ends_after_the_run_counts_for_what_it_must_have_had_computed() {
        assert_eq!(record(59.0, 30_000, 0.5).computed_by(MINIMUM_RUN, &FLEET), 7_500.0);
        assert_eq!(record(59.0, 30_000, 2.0).computed_by(MINIMUM_RUN, &FLEET), 0.0);
    }
}
