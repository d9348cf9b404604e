//! What is counted about requests.

use quillpath_core::wire::TokenSources;
use serde::{Deserialize, Serialize};

use crate::router::api::Outcome;

/// The upper bounds of the buckets for the time to first token, in seconds. The limits that are
/// promised and measured (0.5, 3 and 10) are among them. They lie close together below 10, or a
/// quantile would show waits of 6 s as nearly breaking the promise.
const BOUNDS: [f64; 26] = [
    0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5,
    2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 9.0, 10.0, 20.0,
];

/// Requests that have ended, by outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Requests {
    pub answered: u64,
    pub busy: u64,
    pub no_worker: u64,
    pub invalid: u64,
    pub failed: u64,
    pub cancelled: u64,
}

impl Requests {
    pub(super) fn add(&mut self, outcome: Outcome) {
        *match outcome {
            Outcome::Answered => &mut self.answered,
            Outcome::Busy => &mut self.busy,
            Outcome::NoWorker => &mut self.no_worker,
            Outcome::Invalid => &mut self.invalid,
            Outcome::Failed => &mut self.failed,
            Outcome::Cancelled => &mut self.cancelled,
        } += 1;
    }

    pub fn labelled(&self) -> [(&'static str, u64); 6] {
        [
            ("answered", self.answered),
            ("busy", self.busy),
            ("no_worker", self.no_worker),
            ("invalid", self.invalid),
            ("failed", self.failed),
            ("cancelled", self.cancelled),
        ]
    }

    pub fn total(&self) -> u64 {
        self.labelled().iter().map(|(_, count)| count).sum()
    }

    pub fn refused(&self) -> u64 {
        self.busy + self.no_worker
    }

    fn since(&self, earlier: &Self) -> Self {
        Self {
            answered: self.answered - earlier.answered,
            busy: self.busy - earlier.busy,
            no_worker: self.no_worker - earlier.no_worker,
            invalid: self.invalid - earlier.invalid,
            failed: self.failed - earlier.failed,
            cancelled: self.cancelled - earlier.cancelled,
        }
    }
}

/// Prompt tokens, by where the worker got them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tokens {
    pub fast: u64,
    pub peer: u64,
    pub store: u64,
    pub computed: u64,
}

impl Tokens {
    pub(super) fn add(&mut self, sources: TokenSources) {
        self.fast += u64::from(sources.fast);
        self.peer += u64::from(sources.peer);
        self.store += u64::from(sources.store);
        self.computed += u64::from(sources.computed);
    }

    pub fn labelled(&self) -> [(&'static str, u64); 4] {
        [
            ("fast", self.fast),
            ("peer", self.peer),
            ("store", self.store),
            ("computed", self.computed),
        ]
    }

    pub fn total(&self) -> u64 {
        self.fast + self.peer + self.store + self.computed
    }

    fn since(&self, earlier: &Self) -> Self {
        Self {
            fast: self.fast - earlier.fast,
            peer: self.peer - earlier.peer,
            store: self.store - earlier.store,
            computed: self.computed - earlier.computed,
        }
    }
}

/// A histogram of waits. Unlike the metrics library's, it can be read back for the live page.
#[derive(Clone, Copy, Default)]
pub(super) struct Waits {
    counts: [u64; BOUNDS.len() + 1],
    pub seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Quantiles {
    pub p50: f32,
    pub p90: f32,
    pub p99: f32,
}

impl Waits {
    pub fn add(&mut self, seconds: f64) {
        self.counts[BOUNDS.partition_point(|&bound| bound < seconds)] += 1;
        self.seconds += seconds;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Each bucket's upper bound and own count.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        BOUNDS.into_iter().chain([f64::INFINITY]).zip(self.counts).collect()
    }

    /// Interpolates within a bucket, as Prometheus does.
    fn quantile(&self, share: f64) -> f32 {
        let mut rank = share * self.count() as f64;
        let mut lower = 0.0;
        for (upper, count) in BOUNDS.into_iter().zip(self.counts.map(|count| count as f64)) {
            if rank <= count {
                return (lower + (upper - lower) * rank / count) as f32;
            }
            (rank, lower) = (rank - count, upper);
        }
        lower as f32
    }

    fn quantiles_since(&self, earlier: &Self) -> Option<Quantiles> {
        let counts = std::array::from_fn(|at| self.counts[at] - earlier.counts[at]);
        let waits = Self { counts, seconds: self.seconds - earlier.seconds };
        let [p50, p90, p99] =
            (waits.count() > 0).then_some([0.5, 0.9, 0.99])?.map(|share| waits.quantile(share));
        Some(Quantiles { p50, p90, p99 })
    }
}

/// Everything since the router started.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub received: u64,
    pub requests: Requests,
    pub prompt_tokens: Tokens,
    pub output_tokens: u64,
    pub first_token: Waits,
}

impl Totals {
    pub fn in_flight(&self) -> u64 {
        self.received - self.requests.total()
    }

    pub fn since(&self, earlier: &Self, seconds: f32) -> Interval {
        Interval {
            seconds,
            requests: self.requests.since(&earlier.requests),
            prompt_tokens: self.prompt_tokens.since(&earlier.prompt_tokens),
            first_token_seconds: self.first_token.quantiles_since(&earlier.first_token),
        }
    }
}

/// What happened in a stretch of time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub seconds: f32,
    pub requests: Requests,
    pub prompt_tokens: Tokens,
    /// `None` if no answer began.
    pub first_token_seconds: Option<Quantiles>,
}
