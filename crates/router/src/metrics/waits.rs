//! A histogram of waits. Unlike the metrics library's, it can be read back and sent to other routers.

use serde::{Deserialize, Serialize};

/// The upper bounds of the buckets, in seconds. The limits that are promised and measured (0.5, 3
/// and 10) are among them. They lie close together below 10, or a quantile would show waits of 6 s
/// as nearly breaking the promise.
const BOUNDS: [f64; 26] = [
    0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5,
    2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 9.0, 10.0, 20.0,
];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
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
    pub fn count(&mut self, seconds: f64) {
        self.counts[BOUNDS.partition_point(|&bound| bound < seconds)] += 1;
        self.seconds += seconds;
    }

    pub fn add(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(ours, theirs)| *ours += theirs);
        self.seconds += other.seconds;
    }

    /// Each bucket's upper bound and own count.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        BOUNDS.into_iter().chain([f64::INFINITY]).zip(self.counts).collect()
    }

    /// Interpolates within a bucket, as Prometheus does.
    fn at_rank(&self, mut rank: f64) -> f32 {
        let mut lower = 0.0;
        for (upper, count) in BOUNDS.into_iter().zip(self.counts.map(|count| count as f64)) {
            if rank <= count {
                return (lower + (upper - lower) * rank / count) as f32;
            }
            (rank, lower) = (rank - count, upper);
        }
        lower as f32
    }

    pub fn mean(&self) -> Option<f32> {
        let all: u64 = self.counts.iter().sum();
        (all > 0).then(|| (self.seconds / all as f64) as f32)
    }

    pub fn quantiles(&self) -> Option<Quantiles> {
        let all = self.counts.iter().sum::<u64>() as f64;
        let [p50, p90, p99] =
            (all > 0.0).then_some([0.5, 0.9, 0.99])?.map(|share| self.at_rank(share * all));
        Some(Quantiles { p50, p90, p99 })
    }
}
