//! A histogram of waits. Unlike the metrics library's, it can be read back and sent to other routers.

use serde::{Deserialize, Serialize};

/// The upper bounds of the buckets, in seconds. The limits that are promised and measured (0.5, 3
/// and 10) are among them. They lie close together below 10, or a quantile would show waits of 6 s
/// as nearly breaking the promise.
const BOUNDS: [f64; 26] = [
    0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5,
    2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 9.0, 10.0, 20.0,
];
/// Those into which quantiles divide the last bucket, which has no bound.
const LONG_BOUNDS: [f64; 14] = [
    25.0, 30.0, 45.0, 60.0, 90.0, 120.0, 180.0, 300.0, 450.0, 600.0, 1200.0, 3600.0, 7200.0,
    86400.0,
];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    counts: [u64; BOUNDS.len() + 1],
    #[serde(default, skip_serializing_if = "are_zero")]
    long_counts: [u64; LONG_BOUNDS.len()],
    pub seconds: f64,
}

fn are_zero(counts: &[u64]) -> bool {
    counts.iter().all(|&it| it == 0)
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
        if seconds > BOUNDS[BOUNDS.len() - 1] {
            let at = LONG_BOUNDS.partition_point(|&bound| bound < seconds);
            self.long_counts[at.min(LONG_BOUNDS.len() - 1)] += 1;
        }
        self.seconds += seconds;
    }

    pub fn add(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(ours, theirs)| *ours += theirs);
        self.long_counts
            .iter_mut()
            .zip(other.long_counts)
            .for_each(|(ours, theirs)| *ours += theirs);
        self.seconds += other.seconds;
    }

    /// Each bucket's upper bound and own count.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        BOUNDS.into_iter().chain([f64::INFINITY]).zip(self.counts).collect()
    }

    /// Interpolates within a bucket, as Prometheus does.
    fn at_rank(&self, mut rank: f64) -> f32 {
        let mut lower = 0.0;
        // An older router says only that its long waits were long.
        let mut long = self.long_counts;
        long[0] += self.counts[BOUNDS.len()].saturating_sub(long.iter().sum());
        let short = BOUNDS.into_iter().zip(self.counts);
        for (upper, count) in short.chain(LONG_BOUNDS.into_iter().zip(long)) {
            let count = count as f64;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_is_shown_at_about_its_length_by_any_router() {
        for seconds in [28.0, 55.0, 400.0, 3000.0] {
            let (mut theirs, mut ours) = (Waits::default(), Waits::default());
            theirs.count(seconds);
            ours.add(&serde_json::from_value(serde_json::json!(theirs)).unwrap());
            let shown = f64::from(ours.quantiles().unwrap().p90);
            assert!((0.8..1.2).contains(&(shown / seconds)), "{shown} for {seconds}");
        }
    }
}
